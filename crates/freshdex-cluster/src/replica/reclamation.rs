//! Makes a replica's resource use follow its live data, also without writes.
//!
//! The owner logs the steps that change rows. Every replica frees memory by itself.

use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_runtime::{Pool, Time};
use freshdex_shard::{MaintenanceStep, ShardWriter};

use super::storage::ReplicaStorage;
use crate::rpc::Context;

/// A step writes up to 1 MiB, so this bounds what moves and folds add to the flushes.
const REWRITE_STEP_INTERVAL: Duration = Duration::from_millis(250);
/// The garbage of a batch is freed this long after it, unless a later batch does that.
const CLEANUP_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Reclamation {
    next_rewrite_time: Time,
    next_cleanup_time: Time,
    /// Whether the next apply job calls [`ShardWriter::run_cleanup`].
    pub is_cleanup_due: bool,
}

impl Reclamation {
    /// Returns whether the job that starts now cleans up.
    pub(super) fn start_apply_job(&mut self, now: Time) -> bool {
        self.next_cleanup_time = now + CLEANUP_DELAY;
        std::mem::take(&mut self.is_cleanup_due)
    }

    pub(super) fn check_memory(&mut self, context: &Context, writer: &mut ShardWriter) {
        if let Some(rebuild) = writer.plan_rebuild() {
            context
                .runtime
                .spawn_job(Pool::Merge, Box::new(|| rebuild.run()));
        }
        let is_idle = context.now >= self.next_cleanup_time;
        self.is_cleanup_due = writer.has_finished_rebuild() || (is_idle && writer.has_garbage());
    }

    /// Returns the step that the owner should log. `writer` has applied every batch up to `applied_through`.
    pub(super) fn plan_step(
        &mut self,
        context: &Context,
        storage: &ReplicaStorage,
        writer: &ShardWriter,
        steady_time: Timestamp,
        applied_through: Timestamp,
        is_disk_tight: bool,
    ) -> Option<MaintenanceStep> {
        let mut signals = storage.signals.lock();
        if signals.is_splitting {
            return None;
        }
        let mut fold_through = signals.fold_through;
        let semantics = context.state.get_cluster_version().get_semantics();
        let is_purging = signals.folded_through < fold_through;
        if is_purging && let Some(step) = writer.plan_retired_value_removal(semantics) {
            return Some(step);
        }
        let is_forced = !writer.is_folded_through(fold_through)
            || (is_purging && writer.is_removing_retired_values());
        if !is_forced && applied_through >= fold_through {
            signals.folded_through = fold_through;
        }
        let now = signals.settled_through;
        drop(signals);
        if !is_forced && !writer.is_folded_through(now) {
            fold_through = now.saturating_sub(storage.shard.get_purge_interval());
        }
        let step = writer.plan_maintenance(steady_time, fold_through, semantics)?;
        if is_forced || matches!(step, MaintenanceStep::ExpireDeletes { .. }) {
            return Some(step);
        }
        let is_early = context.now < self.next_rewrite_time && !writer.is_rebuilding();
        // A moved row keeps its space in an inherited file, and takes the space that the rewrite of that file needs.
        let awaits_rewrites = is_disk_tight
            && !writer.is_rebuilding()
            && storage.get_manifest().table.has_inherited_files();
        if is_early || awaits_rewrites || context.state.merges_paused {
            return None;
        }
        self.next_rewrite_time = context.now + REWRITE_STEP_INTERVAL;
        Some(step)
    }
}
