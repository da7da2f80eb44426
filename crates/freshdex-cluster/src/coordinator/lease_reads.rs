//! Overlapping GETs of the lease record, which confirm the requests that precede them.

use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::Time;

use super::CoordinatorHost;
use super::store_task::StoreTask;
use super::view::VIEW_TIMEOUT;
use crate::catalog::{LEASE_PATH, LeaseRecord};
use crate::rpc::Context;

/// The GETs overlap, so that a request does not first wait for the end of an earlier one. Slow ones are spread
/// further, to a fraction of the age of the oldest.
const STORE_READ_INTERVAL: Duration = Duration::from_millis(10);
const STORE_READ_AGE_FRACTION: f64 = 0.2;

/// Each GET has a *round*, which the caller chooses in ascending order.
#[derive(Default)]
pub(super) struct LeaseReads {
    /// The last round that a GET has confirmed.
    stored_round: Time,
    /// The GETs in flight, in the order of their rounds.
    store_reads: Vec<StoreRead>,
}

struct StoreRead {
    round: Time,
    start_time: Time,
    task: Option<StoreTask<Option<LeaseRecord>>>,
}

impl LeaseReads {
    pub(super) fn get_stored_round(&self) -> Time {
        self.stored_round
    }

    /// A GET confirms its round if `is_expected` holds for the record. One that is older than `timeout` is cancelled.
    pub(super) fn collect_store_reads(
        &mut self,
        context: &Context,
        timeout: Duration,
        is_expected: impl Fn(&LeaseRecord) -> bool,
    ) {
        self.store_reads.retain_mut(|read| {
            let record = StoreTask::take_result(&mut read.task).flatten();
            if record.is_some_and(|record| is_expected(&record)) {
                self.stored_round = self.stored_round.max(read.round);
            }
            read.task.is_some() && context.get_elapsed(read.start_time) < timeout
        });
        self.cancel_store_reads(self.stored_round);
    }

    /// Cancels the GETs up to and including `last_round`.
    pub(super) fn cancel_store_reads(&mut self, last_round: Time) {
        self.store_reads.retain(|read| read.round > last_round);
    }

    /// Starts a GET, unless one with a later round than `preceding_round` is in flight. Returns whether one is now.
    pub(super) fn poll_store_read(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
        preceding_round: Time,
        start_round: impl FnOnce(&Context) -> Time,
    ) -> bool {
        if let Some((oldest, last)) = self.store_reads.first().zip(self.store_reads.last()) {
            let interval = (last.start_time - oldest.start_time)
                .mul_f64(STORE_READ_AGE_FRACTION)
                .clamp(STORE_READ_INTERVAL, VIEW_TIMEOUT / 2);
            if last.round > preceding_round || !context.poll_deadline(last.start_time + interval) {
                return last.round > preceding_round;
            }
        }
        let task = StoreTask::spawn(host, |host| async move {
            let stored = host.control_store.get_record(LEASE_PATH).await;
            Some(stored.ok()??.value)
        });
        self.store_reads.push(StoreRead {
            round: start_round(context),
            start_time: context.now,
            task: Some(task),
        });
        true
    }
}
