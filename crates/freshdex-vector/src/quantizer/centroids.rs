//! Two levels of centroids: groups, and within each group the cells of the inverted file.
//!
//! A cell's centroid is defined as its group's centroid plus a scaled `i8` vector, so the compact form that searches
//! read is exact.

use serde::{Deserialize, Serialize};

use crate::kernels::distance::compute_squared_norm;
use crate::kernels::matrix::{Matrix, TileColumn};
use crate::kernels::register::Register;
use crate::kernels::select::{EXCLUDED, clamp_key, find_minimum_index};
use crate::kernels::{
    LANE_COUNT, Lanes, define_kernel, flatten_lanes, flatten_lanes_mut, prefetch_slice,
};

/// The weight of the component of a second residual that is parallel to the first, in addition to its length.
const PARALLEL_RESIDUAL_WEIGHT: f32 = 2.0;
/// The number of nearest groups in which a vector's cell is chosen.
const ASSIGNMENT_GROUP_COUNT: usize = 6;

/// Points in a layout for computing the distances to all of them at once.
pub struct PointSet<C = Lanes> {
    matrix: Matrix<C>,
    scale: f32,
    /// Padded with [`EXCLUDED`].
    squared_norms: Vec<Lanes>,
    point_count: usize,
}

impl<C: TileColumn<Element: Into<f32>>> PointSet<C> {
    /// The points are `scale` times the rows of `elements`.
    pub fn new(elements: &[C::Element], scale: f32, dimension: usize) -> Self {
        let matrix = Matrix::from_rows(elements, dimension);
        let mut squared_norms = vec![Lanes::splat(EXCLUDED); matrix.get_tile_count()];
        for (squared_norm, row) in flatten_lanes_mut(&mut squared_norms)
            .iter_mut()
            .zip(elements.chunks(dimension))
        {
            *squared_norm = clamp_key(
                row.iter()
                    .map(|element| scale * (*element).into())
                    .map(|value| value * value)
                    .sum(),
            );
        }
        Self {
            matrix,
            scale,
            squared_norms,
            point_count: elements.len() / dimension,
        }
    }

    /// Returns the origin as the only point. Its matrix has no tile, so it leaves the products at zero.
    fn new_at_origin(dimension: usize) -> Self {
        Self {
            matrix: Matrix::from_rows(&[], dimension),
            scale: 1.0,
            squared_norms: vec![Lanes::from_fn(
                |lane| if lane == 0 { 0.0 } else { EXCLUDED },
            )],
            point_count: 1,
        }
    }

    /// Appends the squared distance from `query` to each point, padded with [`EXCLUDED`].
    pub fn append_distances(&self, query: &[f32], distances: &mut Vec<Lanes>) {
        let start = distances.len();
        distances.resize(start + self.squared_norms.len(), Lanes::ZERO);
        self.matrix.multiply_vector(query, &mut distances[start..]);
        convert_products(
            &mut distances[start..],
            &self.squared_norms,
            -2.0 * self.scale,
            compute_squared_norm(query),
        );
    }
}

/// Returns `values` as keys, excluded in the lanes that `padded` excludes.
#[inline(always)]
fn convert_to_keys<R: Register>(values: R, padded: R) -> Lanes {
    values
        .clamp_keys()
        .select(padded.compare_at_most(R::splat(f32::MAX)), padded)
        .store()
}

define_kernel! {
    fn convert_products(products: &mut [Lanes], squared_norms: &[Lanes], factor: f32, query_squared_norm: f32) {
        for (products, squared_norms) in products.iter_mut().zip(squared_norms) {
            let squared_norms = R::load(*squared_norms);
            let distances = R::load(*products) * R::splat(factor) + squared_norms + R::splat(query_squared_norm);
            *products = convert_to_keys(distances, squared_norms);
        }
    }
}

/// The stored form of one group.
#[derive(Serialize, Deserialize)]
pub struct StoredGroup {
    pub centroid: Vec<f32>,
    pub scale: f32,
    /// One row per cell.
    pub cell_offsets: Vec<i8>,
}

impl StoredGroup {
    /// Returns a group whose only cell has the origin as its centroid.
    pub fn new_at_origin(dimension: usize) -> Self {
        Self {
            centroid: vec![0.0; dimension],
            scale: 0.0,
            cell_offsets: vec![0; dimension],
        }
    }

    /// Quantizes cell centroids that are given relative to `centroid`.
    pub fn new(centroid: Vec<f32>, cell_offsets: &[f32]) -> Self {
        let scale = cell_offsets
            .iter()
            .fold(0.0f32, |maximum, offset| maximum.max(offset.abs()))
            / 127.0;
        Self {
            centroid,
            scale,
            cell_offsets: cell_offsets
                .iter()
                .map(|offset| (offset / scale).round() as i8)
                .collect(),
        }
    }
}

struct Group {
    first_cell: u32,
    /// Empty in [`Centroids::new_at_origin`].
    centroid: Vec<f32>,
    cells: PointSet<[i8; LANE_COUNT]>,
}

/// Buffers that centroid searches reuse.
#[derive(Default)]
pub struct CentroidScratch {
    group_distances: Vec<Lanes>,
    cell_distances: Vec<Lanes>,
    relative_point: Vec<f32>,
    /// The groups of the last assignment, each with the index of its first element in `cell_distances`.
    searched_groups: Vec<(usize, usize)>,
    nearest_index: usize,
    nearest_centroid: Vec<f32>,
    centroid_distances: Vec<Lanes>,
}

pub struct Centroids {
    group_points: PointSet,
    groups: Vec<Group>,
    cell_count: usize,
    dimension: usize,
}

impl Centroids {
    /// Equals the centroids of [`StoredGroup::new_at_origin`], in a size that does not depend on `dimension`.
    pub fn new_at_origin(dimension: usize) -> Self {
        Self {
            group_points: PointSet::new_at_origin(dimension),
            groups: vec![Group {
                first_cell: 0,
                centroid: Vec::new(),
                cells: PointSet::new_at_origin(dimension),
            }],
            cell_count: 1,
            dimension,
        }
    }

    /// Requires at least one group, and at least one cell in each.
    pub fn new(stored_groups: &[StoredGroup]) -> Self {
        let dimension = stored_groups[0].centroid.len();
        let group_rows: Vec<f32> = stored_groups
            .iter()
            .flat_map(|group| &group.centroid)
            .copied()
            .collect();
        let mut cell_count = 0;
        let mut groups = Vec::with_capacity(stored_groups.len());
        for group in stored_groups {
            let cells = PointSet::new(&group.cell_offsets, group.scale, dimension);
            let first_cell = cell_count as u32;
            cell_count += cells.point_count;
            groups.push(Group {
                first_cell,
                centroid: group.centroid.clone(),
                cells,
            });
        }
        Self {
            group_points: PointSet::new(&group_rows, 1.0, dimension),
            groups,
            cell_count,
            dimension,
        }
    }

    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    pub fn get_cell_count(&self) -> usize {
        self.cell_count
    }

    pub fn get_group_count(&self) -> usize {
        self.groups.len()
    }

    pub fn get_cell_range(&self, group_index: usize) -> std::ops::Range<usize> {
        let group = &self.groups[group_index];
        group.first_cell as usize..group.first_cell as usize + group.cells.point_count
    }

    pub fn append_group_distances(&self, point: &[f32], distances: &mut Vec<Lanes>) {
        self.group_points.append_distances(point, distances);
    }

    /// Prefetches the addresses that [`Self::prefetch_group`] needs.
    pub fn prefetch_group_header(&self, group_index: usize) {
        prefetch_slice(&self.groups[group_index..=group_index]);
    }

    pub fn prefetch_group(&self, group_index: usize) {
        let group = &self.groups[group_index];
        prefetch_slice(&group.centroid);
        prefetch_slice(&group.cells.squared_norms);
        group.cells.matrix.prefetch_tiles();
    }

    /// Appends the squared distance from `point` to each cell of a group, padded with [`EXCLUDED`].
    pub fn append_cell_distances(
        &self,
        group_index: usize,
        point: &[f32],
        relative_point: &mut Vec<f32>,
        distances: &mut Vec<Lanes>,
    ) {
        let group = &self.groups[group_index];
        if group.centroid.is_empty() {
            return group
                .cells
                .append_distances(&point[..self.dimension], distances);
        }
        relative_point.clear();
        relative_point.extend(
            point
                .iter()
                .zip(&group.centroid)
                .map(|(component, center)| component - center),
        );
        group.cells.append_distances(relative_point, distances);
    }

    pub fn find_group_index(&self, cell: usize) -> usize {
        self.groups
            .partition_point(|group| group.first_cell as usize <= cell)
            - 1
    }

    pub fn read_centroid(&self, cell: usize, centroid: &mut [f32]) {
        let group = &self.groups[self.find_group_index(cell)];
        if group.centroid.is_empty() {
            return centroid[..self.dimension].fill(0.0);
        }
        let offsets = group.cells.matrix.get_row(cell - group.first_cell as usize);
        for ((component, center), offset) in centroid.iter_mut().zip(&group.centroid).zip(offsets) {
            *component = center + group.cells.scale * f32::from(offset);
        }
    }

    /// Returns the nearest cell within the groups nearest to `point`.
    pub fn find_nearest_cell(&self, point: &[f32], scratch: &mut CentroidScratch) -> usize {
        let CentroidScratch {
            group_distances,
            cell_distances,
            relative_point,
            searched_groups,
            ..
        } = scratch;
        group_distances.clear();
        self.append_group_distances(point, group_distances);
        searched_groups.clear();
        cell_distances.clear();
        for _ in 0..self.groups.len().min(ASSIGNMENT_GROUP_COUNT) {
            let group_index = find_minimum_index(group_distances);
            flatten_lanes_mut(group_distances)[group_index] = EXCLUDED;
            searched_groups.push((group_index, 0));
            self.prefetch_group_header(group_index);
        }
        for (group_index, _) in &*searched_groups {
            self.prefetch_group(*group_index);
        }
        for (group_index, start) in searched_groups {
            *start = cell_distances.len() * LANE_COUNT;
            self.append_cell_distances(*group_index, point, relative_point, cell_distances);
        }
        scratch.nearest_index = find_minimum_index(cell_distances);
        self.get_searched_cell(scratch, scratch.nearest_index)
    }

    /// Returns a second cell for the point of the last [`Self::find_nearest_cell`]. Requires at least two cells.
    ///
    /// A query misses a near point when it lies beyond the point as seen from the point's centroid. As in SOAR
    /// (spilling with orthogonality-amplified residuals), the second residual should therefore be short and nearly
    /// orthogonal to the first, so that few queries miss both cells.
    pub fn find_second_cell(&self, scratch: &mut CentroidScratch) -> usize {
        let nearest_cell = self.get_searched_cell(scratch, scratch.nearest_index);
        let CentroidScratch {
            cell_distances,
            relative_point,
            nearest_centroid,
            centroid_distances,
            ..
        } = scratch;
        nearest_centroid.resize(self.get_dimension(), 0.0);
        self.read_centroid(nearest_cell, nearest_centroid);
        centroid_distances.clear();
        for (group_index, _) in &scratch.searched_groups {
            self.append_cell_distances(
                *group_index,
                nearest_centroid,
                relative_point,
                centroid_distances,
            );
        }
        let nearest_distance = flatten_lanes(cell_distances)[scratch.nearest_index];
        add_parallel_penalties(cell_distances, centroid_distances, nearest_distance);
        flatten_lanes_mut(cell_distances)[scratch.nearest_index] = EXCLUDED;
        let second_index = find_minimum_index(cell_distances);
        self.get_searched_cell(scratch, second_index)
    }

    fn get_searched_cell(&self, scratch: &CentroidScratch, index: usize) -> usize {
        let searched_groups = &scratch.searched_groups;
        let (group_index, start) =
            searched_groups[searched_groups.partition_point(|(_, start)| *start <= index) - 1];
        self.groups[group_index].first_cell as usize + index - start
    }
}

define_kernel! {
    /// Adds to each squared distance the weighted square of the residual's projection onto the first residual.
    fn add_parallel_penalties(distances: &mut [Lanes], centroid_distances: &[Lanes], nearest_distance: f32) {
        let factor = PARALLEL_RESIDUAL_WEIGHT / (4.0 * nearest_distance.max(f32::MIN_POSITIVE));
        for (distance, centroid_distance) in distances.iter_mut().zip(centroid_distances) {
            // By the law of cosines, twice the inner product of the two residuals.
            let squared_lengths = R::load(*distance);
            let products = squared_lengths + R::splat(nearest_distance) - R::load(*centroid_distance);
            *distance = convert_to_keys(squared_lengths + R::splat(factor) * products * products, squared_lengths);
        }
    }
}
