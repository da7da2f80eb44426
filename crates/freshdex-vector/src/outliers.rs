//! The cells of one source that hold a vector far from their centroid.
//!
//! Under the inner product, such a vector can be the best match of a query that is near neither it nor its cell, so no
//! order of centroids leads to it. Distances have no such case, and their lists stay empty.

use std::collections::BTreeMap;

use parking_lot::RwLock;

use crate::Quantizer;

/// A cell, and by how much its longest residual exceeds the outlier threshold.
pub(crate) type OutlierCell = (usize, f32);

#[derive(Default)]
pub(crate) struct OutlierCells(RwLock<BTreeMap<usize, f32>>);

impl OutlierCells {
    /// Adds `cell` if its record with `scale` is an outlier.
    pub fn observe_record(&self, quantizer: &Quantizer, cell: usize, scale: f32) {
        if let Some(excess_length) = quantizer.compute_excess_length(cell, scale) {
            let mut cells = self.0.write();
            let max_excess_length = cells.entry(cell).or_default();
            *max_excess_length = max_excess_length.max(excess_length);
        }
    }

    pub fn append_cells(&self, cells: &mut Vec<OutlierCell>) {
        cells.extend(self.0.read().iter().map(|(cell, length)| (*cell, *length)));
    }
}
