//! Training, and the rule for when to repeat it.
//!
//! A quantizer that the table has outgrown or drifted from stays usable: searches probe more entries with it.

use freshdex_core::EntryId;
use freshdex_core::schema::VectorSpace;

use super::calibration::{calibrate_probes, get_max_point_count};
use super::centroids::StoredGroup;
use super::clustering::{shuffle_elements, train_groups};
use super::subspace::train_basis;
use super::{
    Baseline, Coordinates, Encoder, Parameters, Quantizer, get_code_dimension, get_record_scale,
};
use crate::VectorSource;
use crate::kernels::distance::{compute_inner_product, compute_squared_norm};
use crate::kernels::matrix::add_scaled;
use crate::kernels::{Lanes, flatten_lanes};
use crate::store::{VectorStore, visit_vectors};

/// Below this row count, scanning all codes is as fast as probing cells.
pub const MIN_TRAINING_ROW_COUNT: u64 = 4096;

const MIN_MEAN_CELL_SIZE: u64 = 32;
const MAX_CELL_COUNT: u64 = 1 << 17;
const SAMPLE_SIZE_PER_CELL: usize = 28;
const MIN_SAMPLE_SIZE_PER_CELL: usize = 12;
/// Bounds the training points to 256 MiB.
const MAX_POINT_COMPONENT_COUNT: usize = 1 << 26;
const SUBSPACE_SAMPLE_SIZE: usize = 2048;
const MAX_HOLDOUT_SIZE: usize = 2048;
const MIN_OUTSIDE_ERROR_WEIGHT: f32 = 0.005;
/// The subspace is discarded if the energy of residuals outside it exceeds this multiple of that inside it.
const MAX_OUTSIDE_ENERGY_RATIO: f32 = 1.0;

const MAX_GROWTH_FACTOR: u64 = 3;
const MAX_SHRINK_FACTOR: u64 = 8;
/// Drift is judged once this share of the rows was written after training, which bounds the re-encoding per write.
const MIN_RECENT_SHARE: f64 = 0.05;
/// From this share on, the two limits below apply. A smaller share needs proportionally longer residuals.
const FULL_RECENT_SHARE: f64 = 0.2;
const MAX_SCALE_DRIFT: f64 = 1.15;
const MAX_COLLISION_DRIFT: f64 = 2.0;

/// Returns `row_count^(2/3)`, within bounds. Smaller cells save little scanning and cost more cache misses.
fn get_target_cell_count(row_count: u64) -> usize {
    let cell_count = (row_count as f64).cbrt().powi(2) as u64;
    cell_count
        .min(row_count / MIN_MEAN_CELL_SIZE)
        .clamp(1, MAX_CELL_COUNT) as usize
}

fn get_clustering_size(row_count: u64) -> usize {
    get_target_cell_count(row_count) * SAMPLE_SIZE_PER_CELL
}

/// Returns the probability that two distinct records share a cell.
fn compute_collision_probability(cell_sizes: &[u64]) -> f64 {
    let count_pairs = |size: u64| size as f64 * (size as f64 - 1.0);
    cell_sizes.iter().copied().map(count_pairs).sum::<f64>()
        / count_pairs(cell_sizes.iter().sum()).max(1.0)
}

/// Sums over vectors that training did not use.
#[derive(Default)]
struct HoldoutSums {
    record_count: f32,
    scale: f32,
    squared_scale: f32,
    /// Inside and outside the subspace.
    residual_energy: [f32; 2],
    error_energy: [f32; 2],
}

impl Quantizer {
    /// Returns how many entries [`Quantizer::train`] expects for a table of `row_count` vectors.
    pub fn get_sample_size(dimension: u32, row_count: u64) -> usize {
        let calibration_size = get_max_point_count(get_code_dimension(dimension));
        let sample_size = MAX_HOLDOUT_SIZE + get_clustering_size(row_count) + calibration_size;
        row_count.min(sample_size as u64) as usize
    }

    /// Trains a quantizer for a table of `row_count` vectors on `sample`, which is spread evenly over the table.
    pub fn train(
        space: VectorSpace,
        dimension: u32,
        sample: &[EntryId],
        vectors: &dyn VectorStore,
        row_count: u64,
        seed: u64,
    ) -> Self {
        let mut sample = sample.to_vec();
        shuffle_elements(&mut sample, seed);
        let (holdout, points) = sample.split_at(MAX_HOLDOUT_SIZE.min(sample.len() / 8));
        // A third of a small sample is reserved for calibration.
        let max_clustering_size = points.len()
            - (points.len() / 3).min(get_max_point_count(get_code_dimension(dimension)));
        let (points, calibration_points) =
            points.split_at(get_clustering_size(row_count).min(max_clustering_size));
        let subspace_points = &points[..points.len().min(SUBSPACE_SAMPLE_SIZE)];

        let mut quantizer = Self::new_untrained(space, dimension);
        quantizer.parameters.mean = quantizer.compute_mean(subspace_points, vectors);
        let centered_points = quantizer.collect_points(subspace_points, vectors);
        let basis = train_basis(&centered_points, get_code_dimension(dimension), seed);

        let mut quantizer = quantizer.train_cells(basis, points, vectors, row_count);
        if let Some(subspace) = &quantizer.subspace {
            let residual_energy @ [inside_energy, outside_energy] =
                quantizer.measure_holdout(holdout, vectors).residual_energy;
            if outside_energy > MAX_OUTSIDE_ENERGY_RATIO * inside_energy
                && subspace.dimension < dimension as usize
            {
                quantizer = quantizer.train_cells(Vec::new(), points, vectors, row_count);
            } else {
                let [inside_variance, outside_variance] =
                    quantizer.divide_by_dimensions(residual_energy);
                let outside_error_weight =
                    (outside_variance / inside_variance).max(MIN_OUTSIDE_ERROR_WEIGHT);
                quantizer = Self::from_parameters(Parameters {
                    outside_error_weight,
                    ..quantizer.parameters
                });
            }
        }
        let mut quantizer = quantizer.measure_statistics(&sample, holdout, vectors, row_count);
        quantizer.parameters.calibration =
            calibrate_probes(&quantizer, holdout, calibration_points, vectors);
        Self::from_parameters(quantizer.parameters)
    }

    /// Returns this quantizer with its error variances, cell norms and drift baseline.
    fn measure_statistics(
        mut self,
        sample: &[EntryId],
        holdout: &[EntryId],
        vectors: &dyn VectorStore,
        row_count: u64,
    ) -> Self {
        let sums = self.measure_holdout(holdout, vectors);
        if self.shaper.is_some() && sums.squared_scale.is_normal() {
            self.parameters.error_variances = self
                .divide_by_dimensions(sums.error_energy)
                .map(|variance| variance / sums.squared_scale);
        }
        let cell_sizes = self.measure_cells(sample, vectors);
        let baseline = Baseline {
            row_count,
            version: sample.iter().map(|entry| entry.version).max().unwrap_or(0),
            mean_scale: sums.scale / sums.record_count.max(1.0),
            collision_probability: compute_collision_probability(&cell_sizes) as f32,
        };
        Self::from_parameters(Parameters {
            baseline,
            ..self.parameters
        })
    }

    fn compute_mean(&self, entries: &[EntryId], vectors: &dyn VectorStore) -> Vec<f32> {
        let mut mean = vec![0.0; self.get_dimension()];
        let mut loaded = self.allocate_vector();
        visit_vectors(vectors, self.get_dimension(), entries, |_, vector| {
            self.load_vector(vector, &mut loaded);
            add_scaled(
                &mut mean,
                flatten_lanes(&loaded),
                1.0 / entries.len() as f32,
            );
        });
        mean
    }

    /// Returns the vectors of `entries` in the space of the centroids, concatenated.
    fn collect_points(&self, entries: &[EntryId], vectors: &dyn VectorStore) -> Vec<f32> {
        let mut points = Vec::with_capacity(entries.len() * self.centroids.get_dimension());
        let mut transformed = self.allocate_vector();
        let mut coordinates = Coordinates::default();
        visit_vectors(vectors, self.get_dimension(), entries, |_, vector| {
            self.transform_vector(vector, &mut transformed);
            points.extend_from_slice(self.project_vector(&transformed, &mut coordinates));
        });
        points
    }

    /// Returns a quantizer with this one's mean, the subspace `basis`, and cells trained on `entries`.
    fn train_cells(
        self,
        basis: Vec<f32>,
        entries: &[EntryId],
        vectors: &dyn VectorStore,
        row_count: u64,
    ) -> Self {
        let point_dimension = if basis.is_empty() {
            self.get_code_dimension()
        } else {
            basis.len() / self.get_code_dimension()
        };
        let groups = vec![StoredGroup::new_at_origin(point_dimension)];
        let quantizer = Self::from_parameters(Parameters {
            basis,
            groups,
            ..self.parameters
        });
        let entries = &entries[..entries
            .len()
            .min(MAX_POINT_COMPONENT_COUNT / point_dimension)];
        let points = quantizer.collect_points(entries, vectors);
        if points.is_empty() {
            return quantizer;
        }
        let max_cell_count = (points.len() / point_dimension).div_ceil(MIN_SAMPLE_SIZE_PER_CELL);
        let groups = train_groups(
            &points,
            point_dimension,
            get_target_cell_count(row_count).min(max_cell_count),
        );
        Self::from_parameters(Parameters {
            groups,
            ..quantizer.parameters
        })
    }

    fn measure_holdout(&self, holdout: &[EntryId], vectors: &dyn VectorStore) -> HoldoutSums {
        let mut sums = HoldoutSums::default();
        let mut encoder = Encoder::new(self);
        let add_energy = |energy: &mut [f32; 2], vector: &[Lanes]| {
            let inside_energy =
                compute_squared_norm(self.project_vector(vector, &mut Coordinates::default()));
            energy[0] += inside_energy;
            energy[1] += (compute_squared_norm(flatten_lanes(vector)) - inside_energy).max(0.0);
        };
        visit_vectors(vectors, self.get_dimension(), holdout, |_, vector| {
            for cell in encoder.assign_cells(self, vector) {
                let scale = get_record_scale(encoder.encode_record(self, cell));
                sums.record_count += 1.0;
                sums.scale += scale;
                sums.squared_scale += scale * scale;
                add_energy(&mut sums.residual_energy, encoder.get_residual());
                add_energy(&mut sums.error_energy, &encoder.compute_error());
            }
        });
        sums
    }

    /// Converts energies inside and outside the subspace to variances per component.
    fn divide_by_dimensions(&self, [inside_energy, outside_energy]: [f32; 2]) -> [f32; 2] {
        let inside_dimension = self.centroids.get_dimension();
        [
            inside_energy / inside_dimension as f32,
            outside_energy / (self.get_code_dimension() - inside_dimension) as f32,
        ]
    }

    /// Returns the cell sizes of a part of `sample`. For the inner product, also sets `cell_squared_norms`.
    fn measure_cells(&mut self, sample: &[EntryId], vectors: &dyn VectorStore) -> Vec<u64> {
        let is_inner_product = self.get_space() == VectorSpace::InnerProduct;
        let cell_count = self.get_cell_count();
        let sample = if is_inner_product {
            sample
        } else {
            &sample[..sample.len().min(cell_count + MAX_HOLDOUT_SIZE)]
        };
        let mut cell_sizes = vec![0; cell_count];
        let mut squared_norms = vec![0.0; cell_count];
        let mut encoder = Encoder::new(self);
        visit_vectors(vectors, self.get_dimension(), sample, |_, vector| {
            let squared_norm = compute_inner_product(vector, vector);
            for cell in encoder.assign_cells(self, vector) {
                cell_sizes[cell] += 1;
                squared_norms[cell] +=
                    (squared_norm - squared_norms[cell]) / cell_sizes[cell] as f32;
            }
        });
        if is_inner_product {
            self.parameters.cell_squared_norms = squared_norms;
        }
        cell_sizes
    }

    /// Returns whether a table of `row_count` live vectors has outgrown this quantizer or drifted from it.
    ///
    /// Drift is measured on the segments among `sources` that this quantizer encoded: their recent residuals are
    /// longer than at training time, or their entries concentrate in fewer cells.
    pub fn needs_retraining(&self, sources: &[VectorSource], row_count: u64) -> bool {
        let baseline = &self.parameters.baseline;
        if row_count < baseline.row_count / MAX_SHRINK_FACTOR
            && baseline.row_count >= MIN_TRAINING_ROW_COUNT
        {
            return true;
        }
        if row_count < MIN_TRAINING_ROW_COUNT {
            return false;
        }
        if row_count >= baseline.row_count.saturating_mul(MAX_GROWTH_FACTOR) {
            return true;
        }
        let segments = sources.iter().filter_map(|source| match source {
            VectorSource::Segment(segment) if segment.get_quantizer().get_id() == self.get_id() => {
                Some(segment)
            }
            _ => None,
        });
        let (recent_count, recent_scale_sum) = segments
            .clone()
            .map(|segment| segment.get_recent_statistics())
            .fold((0.0, 0.0), |sums, (count, scale_sum)| {
                (sums.0 + f64::from(count), sums.1 + scale_sum)
            });
        let recent_share = recent_count / (row_count as f64 * self.get_copy_count() as f64);
        if recent_share < MIN_RECENT_SHARE {
            return false;
        }
        let max_scale_drift =
            1.0 + (MAX_SCALE_DRIFT - 1.0) * (FULL_RECENT_SHARE / recent_share).max(1.0);
        if recent_scale_sum / recent_count > max_scale_drift * f64::from(baseline.mean_scale) {
            return true;
        }
        if recent_share < FULL_RECENT_SHARE {
            return false;
        }
        let count_entries = |cell| {
            segments
                .clone()
                .map(|segment| segment.get_cell_range(cell).len() as u64)
                .sum()
        };
        let cell_sizes: Vec<u64> = (0..self.get_cell_count()).map(count_entries).collect();
        compute_collision_probability(&cell_sizes)
            > MAX_COLLISION_DRIFT * f64::from(baseline.collision_probability)
    }
}
