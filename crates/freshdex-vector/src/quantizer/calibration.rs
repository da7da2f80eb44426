//! The calibrated bound on how far a search probes.
//!
//! A search probes cells until their relative gap ([`ProbeSequence::compute_relative_gap`]) exceeds a threshold.
//! Training finds the exact neighbors of held-out vectors within the sample and picks the threshold that covers
//! [`TARGET_RECALL`] of them. The threshold follows a power law in the *neighbor share*, `k` divided by the number of
//! accepted rows, so one calibration serves every `k`, filter and later table size.

use freshdex_core::EntryId;
use freshdex_core::schema::VectorSpace;
use serde::{Deserialize, Serialize};

use super::centroids::PointSet;
use super::probe::TransformedQuery;
use super::{CellProbe, Encoder, ProbeSequence, Quantizer};
use crate::exact::decode_components;
use crate::kernels::distance::compute_inner_product;
use crate::kernels::{LANE_COUNT, Lanes, flatten_lanes};
use crate::store::{VectorStore, visit_vectors};

const TARGET_RECALL: f32 = 0.972;
const QUERY_COUNT: usize = 512;
/// Bounds the exact searches to about half a second.
const MAX_POINT_COMPONENT_COUNT: usize = 1 << 25;
/// The two values of `k` through which the power law is fitted.
const NEIGHBOR_COUNTS: [usize; 2] = [8, 64];
/// Applies if the first round found nearly all neighbors, which says nothing about selective filters.
const MIN_THRESHOLD: f32 = 0.75;
/// Bounds on the fitted exponent for smaller and for larger shares, so that a poor fit errs toward more probes.
const MAX_SMALL_SHARE_EXPONENT: f32 = 0.2;
const MIN_LARGE_SHARE_EXPONENT: f32 = 0.17;

#[derive(Debug, Serialize, Deserialize)]
pub struct Calibration {
    neighbor_share: f32,
    threshold: f32,
    exponent: f32,
}

impl Calibration {
    /// Probes every cell.
    pub const EXHAUSTIVE: Self = Self {
        neighbor_share: 1.0,
        threshold: f32::INFINITY,
        exponent: 0.0,
    };

    pub fn compute_threshold(&self, neighbor_share: f32) -> f32 {
        let ratio = neighbor_share / self.neighbor_share;
        let exponent = if ratio < 1.0 {
            self.exponent.clamp(0.0, MAX_SMALL_SHARE_EXPONENT)
        } else {
            self.exponent.max(MIN_LARGE_SHARE_EXPONENT)
        };
        self.threshold * ratio.powf(exponent)
    }
}

pub fn get_max_point_count(code_dimension: usize) -> usize {
    MAX_POINT_COMPONENT_COUNT / code_dimension
}

/// Calibrates `quantizer` with the vectors of `holdout` as queries against those of `points`. The centroids must not
/// have been trained on either, because a training point is easier to find than a later row.
pub fn calibrate_probes(
    quantizer: &Quantizer,
    holdout: &[EntryId],
    points: &[EntryId],
    vectors: &dyn VectorStore,
) -> Calibration {
    let points = &points[..points
        .len()
        .min(get_max_point_count(quantizer.get_code_dimension()))];
    let mut queries = Vec::new();
    visit_vectors(
        vectors,
        quantizer.get_dimension(),
        &holdout[..holdout.len().min(QUERY_COUNT)],
        |_, vector| {
            queries.push(TransformedQuery::new(
                quantizer,
                &decode_components(vector).collect::<Vec<_>>(),
            ));
        },
    );
    let neighbor_lists = find_neighbors(quantizer, &queries, points, vectors);
    if queries.is_empty()
        || neighbor_lists
            .iter()
            .any(|neighbors| neighbors.len() < NEIGHBOR_COUNTS[1])
    {
        return Calibration::EXHAUSTIVE;
    }

    let mut relative_gaps = [Vec::new(), Vec::new()];
    let mut encoder = Encoder::new(quantizer);
    for (query, neighbors) in queries.into_iter().zip(neighbor_lists) {
        let entries: Vec<EntryId> = neighbors.iter().map(|(_, entry)| *entry).collect();
        let mut cells = Vec::new();
        visit_vectors(vectors, quantizer.get_dimension(), &entries, |_, vector| {
            cells.extend(encoder.assign_cells(quantizer, vector));
        });
        let key_offset = query.key_offset;
        let mut sequence = ProbeSequence::new(quantizer, query);
        let (probes, neighbor_ranks) =
            probe_until_found(&mut sequence, &cells, quantizer.get_copy_count());
        for (relative_gaps, neighbor_count) in relative_gaps.iter_mut().zip(NEIGHBOR_COUNTS) {
            let neighbor_key = neighbors[neighbor_count - 1].0 + key_offset;
            // A search stops at the first gap above its threshold, and gaps do not quite ascend.
            let mut max_gap = 0.0f32;
            let update_max_gap = |probe| {
                max_gap = max_gap.max(sequence.compute_relative_gap(probe, neighbor_key));
                max_gap
            };
            let max_gaps: Vec<f32> = probes.iter().map(update_max_gap).collect();
            relative_gaps.extend(
                neighbor_ranks
                    .iter()
                    .take(neighbor_count)
                    .map(|rank| max_gaps[*rank]),
            );
        }
    }
    let [threshold, wide_threshold] = relative_gaps.map(|mut gaps| {
        let index = (gaps.len() as f32 * TARGET_RECALL) as usize;
        gaps.select_nth_unstable_by(index, f32::total_cmp)
            .1
            .clamp(MIN_THRESHOLD, f32::MAX)
    });
    Calibration {
        neighbor_share: NEIGHBOR_COUNTS[0] as f32 / points.len() as f32,
        threshold,
        exponent: (wide_threshold / threshold)
            .log((NEIGHBOR_COUNTS[1] / NEIGHBOR_COUNTS[0]) as f32),
    }
}

/// Returns for each query its nearest points in ascending order, with their squared distances (for the inner product, minus
/// their squared norms).
fn find_neighbors(
    quantizer: &Quantizer,
    queries: &[TransformedQuery],
    points: &[EntryId],
    vectors: &dyn VectorStore,
) -> Vec<Vec<(f32, EntryId)>> {
    let query_rows: Vec<f32> = queries
        .iter()
        .flat_map(|query| flatten_lanes(&query.vector))
        .copied()
        .collect();
    let query_set: PointSet = PointSet::new(&query_rows, 1.0, quantizer.get_code_dimension());
    let mut neighbor_lists = vec![Vec::new(); queries.len()];
    let mut limits = vec![f32::INFINITY; queries.len()];
    let mut transformed = quantizer.allocate_vector();
    let mut distances = Vec::<Lanes>::new();
    let is_inner_product = quantizer.get_space() == VectorSpace::InnerProduct;
    visit_vectors(
        vectors,
        quantizer.get_dimension(),
        points,
        |point_index, vector| {
            quantizer.transform_vector(vector, &mut transformed);
            distances.clear();
            query_set.append_distances(flatten_lanes(&transformed), &mut distances);
            let squared_norm = if is_inner_product {
                compute_inner_product(vector, vector)
            } else {
                0.0
            };
            for (chunk_index, (lanes, limits)) in distances
                .iter()
                .zip(limits.chunks_mut(LANE_COUNT))
                .enumerate()
            {
                // Almost no point is a neighbor, so a branch-free test of 16 queries comes first.
                if lanes
                    .0
                    .iter()
                    .zip(&*limits)
                    .fold(true, |is_far, (distance, limit)| {
                        is_far & (distance - squared_norm >= *limit)
                    })
                {
                    continue;
                }
                for ((distance, limit), neighbors) in lanes
                    .0
                    .iter()
                    .zip(limits)
                    .zip(&mut neighbor_lists[chunk_index * LANE_COUNT..])
                {
                    let distance = distance - squared_norm;
                    if distance < *limit {
                        let index = neighbors.partition_point(|(other, _)| *other <= distance);
                        neighbors.insert(index, (distance, points[point_index]));
                        neighbors.truncate(NEIGHBOR_COUNTS[1]);
                        *limit = neighbors
                            .get(NEIGHBOR_COUNTS[1] - 1)
                            .map_or(f32::INFINITY, |(distance, _)| *distance);
                    }
                }
            }
        },
    );
    neighbor_lists
}

/// Returns the probes of `sequence` until it has reached each vector, which has `copy_count` of `cells`, and the rank
/// at which it first did.
fn probe_until_found(
    sequence: &mut ProbeSequence,
    cells: &[usize],
    copy_count: usize,
) -> (Vec<CellProbe>, Vec<usize>) {
    let mut ranks = vec![None; cells.len() / copy_count];
    let mut probes = Vec::new();
    let mut round = Vec::new();
    while ranks.contains(&None) {
        sequence.take_cells(&mut round);
        for probe in round.iter().filter(|probe| cells.contains(&probe.cell)) {
            for index in (0..cells.len()).filter(|index| cells[*index] == probe.cell) {
                ranks[index / copy_count].get_or_insert(probe.rank as usize);
            }
        }
        probes.extend_from_slice(&round);
    }
    (probes, ranks.into_iter().flatten().collect())
}
