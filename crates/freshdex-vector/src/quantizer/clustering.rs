//! Two-level k-means. A point is compared with about `sqrt(cell_count)` centroids per level and iteration.

use super::centroids::{CentroidScratch, Centroids, PointSet, StoredGroup};
use super::rotation::generate_random;
use crate::kernels::matrix::add_scaled;
use crate::kernels::select::find_minimum_index;
use crate::kernels::{LANE_COUNT, Lanes};

/// The group count, in multiples of the square root of the cell count. Smaller groups order the cells more precisely.
const GROUP_COUNT_FACTOR: usize = 2;
const GROUP_ITERATION_COUNT: usize = 10;
const CELL_ITERATION_COUNT: usize = 3;
const REFINEMENT_ITERATION_COUNT: usize = 2;
const POINTS_PER_GROUP: usize = 128;

/// Sums of points by cluster.
struct ClusterSums {
    dimension: usize,
    sums: Vec<f32>,
    counts: Vec<u32>,
}

impl ClusterSums {
    fn new(cluster_count: usize, dimension: usize) -> Self {
        Self {
            dimension,
            sums: vec![0.0; cluster_count * dimension],
            counts: vec![0; cluster_count],
        }
    }

    fn add_point(&mut self, cluster: usize, point: &[f32]) {
        add_scaled(
            &mut self.sums[cluster * self.dimension..][..self.dimension],
            point,
            1.0,
        );
        self.counts[cluster] += 1;
    }

    /// Returns the means of the clusters in `range` that are not empty.
    fn compute_means(&self, range: std::ops::Range<usize>) -> Vec<f32> {
        let compute_mean = |cluster: usize| {
            let count = self.counts[cluster] as f32;
            self.sums[cluster * self.dimension..][..self.dimension]
                .iter()
                .map(move |sum| sum / count)
        };
        range
            .filter(|cluster| self.counts[*cluster] > 0)
            .flat_map(compute_mean)
            .collect()
    }
}

fn find_nearest(centroids: &PointSet, point: &[f32], distances: &mut Vec<Lanes>) -> usize {
    distances.clear();
    centroids.append_distances(point, distances);
    find_minimum_index(distances)
}

/// Runs Lloyd's algorithm on `points`, which are in random order. Returns at most `cluster_count` centroids.
fn run_lloyd(
    points: &[f32],
    dimension: usize,
    cluster_count: usize,
    iteration_count: usize,
) -> Vec<f32> {
    let mut centroids = points[..points.len().min(cluster_count * dimension)].to_vec();
    let mut distances = Vec::new();
    for _ in 0..iteration_count {
        let point_set = PointSet::new(&centroids, 1.0, dimension);
        let mut sums = ClusterSums::new(cluster_count, dimension);
        for point in points.chunks_exact(dimension) {
            sums.add_point(find_nearest(&point_set, point, &mut distances), point);
        }
        centroids = sums.compute_means(0..cluster_count);
    }
    centroids
}

fn subtract_centroid(points: &mut [f32], centroid: &[f32]) {
    points
        .chunks_exact_mut(centroid.len())
        .for_each(|point| add_scaled(point, centroid, -1.0));
}

/// Clusters at least one point, in random order, into about `cell_count` cells.
pub fn train_groups(points: &[f32], dimension: usize, cell_count: usize) -> Vec<StoredGroup> {
    let point_count = points.len() / dimension;
    let group_count = (GROUP_COUNT_FACTOR * cell_count.isqrt())
        .next_multiple_of(LANE_COUNT)
        .min(cell_count.div_ceil(LANE_COUNT));
    let group_points = &points[..point_count.min(group_count * POINTS_PER_GROUP) * dimension];
    let group_centroids = run_lloyd(group_points, dimension, group_count, GROUP_ITERATION_COUNT);

    let group_set = PointSet::new(&group_centroids, 1.0, dimension);
    let mut members = vec![Vec::new(); group_centroids.len() / dimension];
    let mut distances = Vec::new();
    for point in points.chunks_exact(dimension) {
        members[find_nearest(&group_set, point, &mut distances)].push(point);
    }

    let mut groups = Vec::new();
    for (centroid, members) in group_centroids.chunks_exact(dimension).zip(&members) {
        if !members.is_empty() {
            let mut offsets = members.concat();
            subtract_centroid(&mut offsets, centroid);
            let group_cell_count = (cell_count * members.len()).div_ceil(point_count);
            let cell_offsets =
                run_lloyd(&offsets, dimension, group_cell_count, CELL_ITERATION_COUNT);
            groups.push(StoredGroup::new(centroid.to_vec(), &cell_offsets));
        }
    }
    for _ in 0..REFINEMENT_ITERATION_COUNT {
        groups = refine_cells(groups, members.iter().flatten().copied());
    }
    groups
}

/// Runs one iteration of Lloyd's algorithm in which points may move to the cells of neighboring groups.
fn refine_cells<'a>(
    groups: Vec<StoredGroup>,
    points: impl Iterator<Item = &'a [f32]>,
) -> Vec<StoredGroup> {
    let centroids = Centroids::new(&groups);
    let mut sums = ClusterSums::new(centroids.get_cell_count(), centroids.get_dimension());
    let mut scratch = CentroidScratch::default();
    for point in points {
        sums.add_point(centroids.find_nearest_cell(point, &mut scratch), point);
    }
    let refine_group = |(group_index, group): (usize, StoredGroup)| {
        let mut cell_offsets = sums.compute_means(centroids.get_cell_range(group_index));
        subtract_centroid(&mut cell_offsets, &group.centroid);
        (!cell_offsets.is_empty()).then(|| StoredGroup::new(group.centroid, &cell_offsets))
    };
    groups
        .into_iter()
        .enumerate()
        .filter_map(refine_group)
        .collect()
}

/// A Fisher-Yates shuffle whose result does not depend on a library's version.
pub fn shuffle_elements<T>(elements: &mut [T], seed: u64) {
    for index in 1..elements.len() {
        elements.swap(
            index,
            (generate_random(seed, index) % (index as u64 + 1)) as usize,
        );
    }
}
