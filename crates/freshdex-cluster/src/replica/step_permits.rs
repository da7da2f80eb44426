//! Bounds the postings of the maintenance steps that a node's owners have logged and not yet applied.
//!
//! A step indexes at least one row, and admission pressure counts its postings only afterward. With n-grams, one row per
//! shard can exceed a node's memory. So such a step holds a permit until the pressure includes it.

use std::sync::Arc;
use std::time::Duration;

use freshdex_analysis::MAX_WORK;
use freshdex_core::{FieldId, Schema};
use freshdex_shard::MaintenanceStep;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, TryAcquireError};

use super::write_capacity::compute_output_capacity;
use crate::NodeConfig;

/// A unit of work produces up to two bytes of postings.
const MAX_ROW_OUTPUT_BYTES: u64 = 2 * MAX_WORK;

/// A shard whose oldest batch has been undecided this long takes no permit. It returns its own if another shard is the cause,
/// because that may be red for any time.
pub(super) const BLOCKED_SHARD_DELAY: Duration = Duration::from_secs(2);

/// Returns whether a step with a permit waits for the flushes, which are due from a quarter of the limit on, because the
/// heap has no room for what admission pressure would let it add.
pub(super) fn waits_for_flushes(
    config: &NodeConfig,
    unflushed_bytes: u64,
    heap_bytes: u64,
) -> bool {
    unflushed_bytes > config.max_unflushed_bytes / 4
        && compute_output_capacity(config, heap_bytes) < config.max_unflushed_bytes / 2
}

pub(super) struct StepPermits(Arc<Semaphore>);

impl StepPermits {
    /// Admission pressure stops steps at half of `max_unflushed_bytes`, so those in flight get the other half.
    pub(super) fn new(max_unflushed_bytes: u64) -> Self {
        let permit_count = (max_unflushed_bytes / 2 / MAX_ROW_OUTPUT_BYTES).max(1);
        Self(Arc::new(Semaphore::new(permit_count as usize)))
    }

    /// Returns `None` if `step` needs no permit, and fails if it must wait.
    pub(super) fn acquire_permit(
        &self,
        step: MaintenanceStep,
        schema: &Schema,
    ) -> Result<Option<OwnedSemaphorePermit>, TryAcquireError> {
        let analyzes_rows = !matches!(
            step,
            MaintenanceStep::ExpireDeletes { .. }
                | MaintenanceStep::FoldDeltas { .. }
                | MaintenanceStep::FoldDeltasV3 { .. }
        );
        let is_expanding = |field_id| {
            schema
                .find_expanding_pipeline(field_id as FieldId)
                .is_some()
        };
        (analyzes_rows && (0..schema.fields.len()).any(is_expanding))
            .then(|| self.0.clone().try_acquire_owned())
            .transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_waits_only_for_due_flushes_on_a_tight_heap() {
        let config = NodeConfig {
            max_unflushed_bytes: 256,
            max_heap_bytes: 1024,
            ..NodeConfig::default()
        };
        let sizes = [(65, 600), (64, 1000), (100, 400)];
        assert_eq!(
            sizes.map(|(unflushed, heap)| waits_for_flushes(&config, unflushed, heap)),
            [true, false, false]
        );
    }
}
