//! The probes that a query needs beyond the calibrated limit.
//!
//! Calibration describes queries that resemble the rows at training time. For any other query, the ranks of the cells
//! in which its best entries were found show how widely its neighbors are spread, so probing continues to a multiple of
//! their mean. `journal/vector-recall.md` has the measurements behind the constants.

use std::ops::Range;

/// The mean probe rank is that of at least this many entries.
pub const MIN_RANK_SAMPLE_SIZE: usize = 10;

/// The calibrated limit of a typical query is about 7 times the mean rank, so this rarely adds a probe.
const BASE_RANK_FACTOR: f32 = 3.3;
/// Added in proportion to the shard's share of the rows. With many shards, only the very nearest entries matter.
const ROW_SHARE_RANK_FACTOR: f32 = 2.2;

/// Applies if the neighbors are farther than the nearest centroid: the nearer rows are deleted or rejected, or the query
/// lies between clusters.
const DISTANT_NEIGHBOR_RANK_FACTOR: f32 = 7.5;
const DISTANT_NEIGHBOR_RATIOS: Range<f32> = 0.68..0.88;
/// Those ratios hold at this many matching entries per cell and neighbor, and grow with this power of that number.
const REFERENCE_CELL_SIZE_PER_NEIGHBOR: f32 = 5.0;
const CELL_SIZE_EXPONENT: f32 = 0.125;

/// Added if the nearest centroid is much farther than the neighbors, or than it is from a typical row. The query is then
/// in a cluster that training did not see, whose rows are spread over many cells at about the same distance.
const DISTANT_CENTROID_RANK_FACTOR: f32 = 15.0;
const DISTANT_CENTROID_RATIOS: Range<f32> = 1.25..2.0;
const DISTANT_CENTROID_Z_SCORES: Range<f32> = 1.3..3.0;
/// In fewer dimensions, a cluster is spread over fewer cells, and the z-score has less weight.
const FULL_WEIGHT_DIMENSION: f32 = 40.0;
/// Embeddings rarely vary in more directions than this around a centroid.
const MAX_INTRINSIC_DIMENSION: usize = 64;

/// Where a query lies relative to the centroids and to its current neighbors.
pub struct QueryGeometry {
    /// The squared distance of the nearest centroid divided by that of the last neighbor.
    pub centroid_ratio: f32,
    /// The same divided by the squared length of a typical residual at training time.
    pub residual_ratio: f32,
    /// The number of directions in which the centroids vary.
    pub dimension: usize,
    pub cell_size_per_neighbor: f32,
    pub row_share: f32,
}

impl QueryGeometry {
    /// Returns how many times the mean probe rank of its best entries the query probes.
    pub fn compute_rank_factor(&self) -> f32 {
        let relative_cell_size = self.cell_size_per_neighbor / REFERENCE_CELL_SIZE_PER_NEIGHBOR;
        let ratio = self.centroid_ratio / relative_cell_size.powf(CELL_SIZE_EXPONENT);
        let distant_neighbor_weight = 1.0 - compute_weight(ratio, DISTANT_NEIGHBOR_RATIOS);
        let dimension_weight = (self.dimension as f32 / FULL_WEIGHT_DIMENSION)
            .powi(2)
            .min(1.0);
        // The logarithm of the squared length of a Gaussian vector has a variance of about 2 / dimension.
        let z_score = self.residual_ratio.ln()
            * (self.dimension.min(MAX_INTRINSIC_DIMENSION) as f32 / 2.0).sqrt();
        let distant_centroid_weight = compute_weight(ratio, DISTANT_CENTROID_RATIOS)
            .max(dimension_weight * compute_weight(z_score, DISTANT_CENTROID_Z_SCORES));
        let base_factor = BASE_RANK_FACTOR + ROW_SHARE_RANK_FACTOR * self.row_share;
        base_factor
            + (DISTANT_NEIGHBOR_RANK_FACTOR - base_factor) * distant_neighbor_weight
            + DISTANT_CENTROID_RANK_FACTOR * distant_centroid_weight
    }
}

/// Maps `range` linearly to 0..=1, and clamps the result.
fn compute_weight(value: f32, range: Range<f32>) -> f32 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}
