//! Keeps the shard's limits from refusing a part of a bulk.
//!
//! A bulk is admitted as a whole before it is logged. Its [`BulkRange`] exempts its operations from the limits of
//! [`crate::amplification`], whatever other requests have cost. The exemption ends only if its scripts and patches cost far more
//! than their [forecast](super::forecast), because their rows have changed since in a way that no reservation has excluded.
//! Otherwise it could exhaust the memory at each replay. The cost of a document depends on no row, and never ends it.

use freshdex_core::batch_header::{BatchHeader, BulkRange};
use freshdex_core::operation::{Operation, OperationKind};

use super::forecast::WriteCost;
use crate::layout::MAX_SMALL_GROUP_BYTES;

/// Even an operation without a forecast may cost this multiple of its size, plus the rewrite of its row's small groups.
const FREE_FACTOR: u64 = 64;
const FREE_BYTES_PER_OPERATION: u64 = 8 << 10;
/// A bulk stays exempt up to this multiple of its forecast.
const FORECAST_FACTOR: u64 = 3;

fn compute_allowance(operation: &Operation<'_>) -> u64 {
    FREE_FACTOR * operation.count_logged_bytes() as u64 + FREE_BYTES_PER_OPERATION
}

impl WriteCost {
    /// Returns whether the rewrite of a small group for each member of `patch` can count toward the end of an exemption.
    pub fn may_exceed_allowance(patch: &Operation<'_>) -> bool {
        let member_count = patch.members.clone().map_while(Result::ok).count();
        (member_count * MAX_SMALL_GROUP_BYTES) as u64 > compute_allowance(patch)
    }
}

pub struct BulkLimits {
    /// In descending order, from the current operation on.
    ranges: Vec<BulkRange>,
    /// See [`BatchHeader::output_limit_mib`].
    output_limit_bytes: u64,
    /// Of the last of `ranges`, beyond its allowance.
    used: WriteCost,
    /// Of the last of `ranges`, up to [`WriteCost::FREE_PATCH_COUNT`].
    free_patch_count: usize,
}

impl BulkLimits {
    pub fn new(batch: &[u8], output_limit_bytes: u64) -> Self {
        let mut ranges = BatchHeader::decode_bulk_ranges(batch);
        ranges.reverse();
        Self {
            ranges,
            output_limit_bytes,
            used: WriteCost::default(),
            free_patch_count: 0,
        }
    }

    /// Moves on to the operation `index`, and returns whether it is the first of a bulk.
    #[inline]
    pub fn start_operation(&mut self, index: usize) -> bool {
        let has_ended = |range: &mut BulkRange| {
            range.first_index as usize + range.operation_count as usize <= index
        };
        while self.ranges.pop_if(has_ended).is_some() {}
        let is_first =
            (self.ranges.last()).is_some_and(|range| range.first_index as usize == index);
        if is_first {
            (self.used, self.free_patch_count) = (WriteCost::default(), 0);
        }
        is_first
    }

    #[inline]
    pub fn is_exempt(&self, index: usize) -> bool {
        self.ranges.last().is_some_and(|range| {
            let forecast_bytes = u64::from(range.forecast_output_kib) << 10;
            range.first_index as usize <= index
                && self
                    .used
                    .output_bytes
                    .saturating_sub(FORECAST_FACTOR * forecast_bytes)
                    < self.output_limit_bytes
                && self.used.work_bytes < FORECAST_FACTOR * WriteCost::MAX_WORK_BYTES
                && self.used.result_bytes < FORECAST_FACTOR * WriteCost::MAX_RESULT_BYTES
        })
    }

    #[inline]
    pub fn record_operation(&mut self, operation: &Operation<'_>, cost: WriteCost) {
        if operation.extension.is_none() {
            if !matches!(
                operation.kind,
                OperationKind::Update | OperationKind::Upsert
            ) {
                return;
            } else if self.free_patch_count < WriteCost::FREE_PATCH_COUNT {
                self.free_patch_count += 1;
                return;
            }
        }
        self.used += cost.subtract_allowance(compute_allowance(operation));
    }
}
