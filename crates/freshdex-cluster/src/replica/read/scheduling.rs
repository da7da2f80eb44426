//! Connects a read to the query scheduler: its options, and the budget of each thread that works on it.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash, Hasher};
use std::mem::discriminant;
use std::sync::OnceLock;
use std::time::Duration;

use foldhash::quality::FixedState;
use freshdex_core::integrity::{VerificationMode, run_repeatable_read, suspend_verification};
use freshdex_core::search::SearchRequest;
use freshdex_core::{Error, ErrorKind, Result};
use freshdex_flow::check_read_memory;
use freshdex_query::{
    Budget, QueryClass, SharedWork, classify_request, hash_request_shape, selects_vectors,
};
use freshdex_runtime::{ClientContext, FirstSlice, QueryControl, QueryOptions, contain_panic};
use freshdex_shard::{Priority, Snapshot};

use super::PinnedRead;
use crate::metrics::Counter;
use crate::replica::read_request::{ReadReply, ShardRead};
use crate::rpc::get_call_arrival_time;

const MAX_INLINE_ROWS: usize = 200;
const MAX_INLINE_SOURCE_BYTES: u64 = 1 << 20;
/// Another node's search that has waited this long leaves its thread to the calls behind it, which include gets.
const MAX_INLINE_DELAY: Duration = Duration::from_millis(10);

impl PinnedRead {
    pub(super) fn create_options(&self) -> QueryOptions {
        let ClientContext { tenant_id, timeout } = ClientContext::get_current();
        let row_count = self.count_rows();
        let first_slice = if row_count > MAX_INLINE_ROWS || self.expects_large_sources() {
            FirstSlice::Scheduled
        } else if self.may_read_disk() {
            self.host.metrics.add_count(Counter::QueriesPaged, 1);
            FirstSlice::DiskRead
        } else if self.is_delayed_search() {
            FirstSlice::Scheduled
        } else {
            FirstSlice::Inline
        };
        let mut hasher = FixedState::default().build_hasher();
        (self.index_id, tenant_id, discriminant(&self.read)).hash(&mut hasher);
        (self.snapshots.len(), (row_count / 16).checked_ilog2()).hash(&mut hasher);
        let request = self.get_request();
        let describe_family =
            |request: &SearchRequest| (classify_request(request), request.aggregations.is_empty());
        request.map(describe_family).hash(&mut hasher);
        let family_hash = hasher.finish();
        if let Some(request) = request {
            hash_request_shape(request, &mut hasher);
        }
        QueryOptions {
            tenant_id,
            family_hash,
            shape_hash: hasher.finish(),
            first_slice,
            timeout: timeout.unwrap_or(self.host.config.query_timeout),
        }
    }

    fn get_request(&self) -> Option<&SearchRequest> {
        match &self.read {
            ShardRead::Match { request, .. }
            | ShardRead::LimitedRank { request, .. }
            | ShardRead::Rank { request, .. }
            | ShardRead::Statistics { request, .. }
            | ShardRead::Search { request, .. } => Some(request),
            ShardRead::Get { .. } | ShardRead::Fetch { .. } | ShardRead::Terms { .. } => None,
        }
    }

    /// Returns how many rows the read fetches, which the time slice interrupts only in a source filter.
    fn count_rows(&self) -> usize {
        match &self.read {
            ShardRead::Get { keys, .. } => keys.iter().map(|(_, keys)| keys.len()).sum(),
            ShardRead::Fetch { rows, .. } => rows.iter().map(|(_, rows)| rows.len()).sum(),
            ShardRead::Statistics { .. } | ShardRead::Match { .. } | ShardRead::Terms { .. } => 0,
            ShardRead::Rank { options, .. } | ShardRead::LimitedRank { options, .. } => {
                options.prefetch_count as usize
            }
            ShardRead::Search { request, .. } => request.limit as usize,
        }
    }

    /// A read's source limit is high only if it has many rows, or if an earlier attempt exceeded a lower one.
    fn expects_large_sources(&self) -> bool {
        let filter = self.read.get_source_filter();
        filter.and_then(|filter| filter.limit_bytes) > Some(MAX_INLINE_SOURCE_BYTES)
    }

    fn is_delayed_search(&self) -> bool {
        !matches!(self.read, ShardRead::Get { .. })
            && get_call_arrival_time()
                .is_some_and(|time| self.host.runtime.get_elapsed(time) > MAX_INLINE_DELAY)
    }

    fn may_read_disk(&self) -> bool {
        self.host.is_paged(Priority::Vectors)
            && (self.host.is_paged(Priority::Members) || self.reads_vectors())
    }

    fn reads_vectors(&self) -> bool {
        let ranks_vectors = matches!(&self.read, ShardRead::Rank { request, .. } | ShardRead::Search { request, .. }
            if classify_request(request) >= QueryClass::Vector);
        let source = self.snapshots.first().zip(self.read.get_source_filter());
        ranks_vectors || source.is_some_and(|(snapshot, filter)| selects_vectors(snapshot, filter))
    }

    pub(super) fn run_read(&self, control: &QueryControl<'_>) -> Result<ReadReply> {
        // A further read error in its files would invalidate the replicas that have been opened since.
        self.verify_snapshots()?;
        let read = || self.run_with_budget(control, |budget| self.read_snapshots(budget));
        let metrics = &self.host.metrics;
        let result = contain_panic(|| {
            let result = run_repeatable_read(read);
            metrics.add_count(
                self.choose_cpu_counter(),
                control.get_used_time().as_nanos() as u64,
            );
            result?
        });
        if control.has_used_slot() {
            metrics.add_count(Counter::QueriesDeprioritized, 1);
        }
        self.verify_snapshots()?;
        self.memory.lock().heap_result.clone()?;
        Ok(self.finish_reply(result.map_err(Error::internal)??))
    }

    fn verify_snapshots(&self) -> Result<()> {
        // The replica is opened again, but a pin keeps the corrupt file.
        let kind = match self.has_pin {
            true => ErrorKind::SnapshotLost,
            false => ErrorKind::Unavailable,
        };
        let result = self.snapshots.iter().try_for_each(Snapshot::verify_reads);
        result.map_err(|error| Error::new(kind, error.message))
    }

    fn choose_cpu_counter(&self) -> Counter {
        match (&self.read, self.get_request()) {
            (ShardRead::Get { .. }, _) => Counter::QueryCpuNanosecondsGet,
            (ShardRead::Fetch { .. }, _) => Counter::QueryCpuNanosecondsFetch,
            (ShardRead::Statistics { .. }, _) | (_, None) => Counter::QueryCpuNanosecondsKeyword,
            (_, Some(request)) => match classify_request(request) {
                QueryClass::Filter => Counter::QueryCpuNanosecondsFilter,
                QueryClass::Keyword => Counter::QueryCpuNanosecondsKeyword,
                QueryClass::Vector => Counter::QueryCpuNanosecondsVector,
                QueryClass::ExactVector => Counter::QueryCpuNanosecondsExactVector,
            },
        }
    }

    /// Runs the calling thread's part of the read.
    fn run_with_budget<T>(
        &self,
        control: &QueryControl<'_>,
        work: impl FnOnce(&Budget<'_>) -> T,
    ) -> T {
        let thread_bytes = Cell::new(0);
        let scope = self.account.enter_scope();
        let is_exceeded = || {
            if let Err(error) = check_read_memory() {
                self.memory.lock().heap_result = Err(error);
                return true;
            }
            control.is_slice_over()
                && !scope.exclude_allocations(|| suspend_verification(|| control.yield_slot()))
        };
        let reserve_memory = |size_bytes| {
            check_read_memory()?;
            let mut memory = self.memory.lock();
            let total_bytes = memory.size_bytes - thread_bytes.get() + size_bytes;
            memory.quota.reserve_bytes(total_bytes)?;
            memory.size_bytes = total_bytes;
            thread_bytes.set(size_bytes);
            Ok(())
        };
        let share_work = |max_worker_count, shared_work: SharedWork<'_>, own_work: &dyn Fn()| {
            let (mode, failure) = (VerificationMode::get_current(), OnceLock::new());
            let run_worker = |control: &QueryControl<'_>| {
                let result =
                    contain_panic(|| mode.run_read(|| self.run_with_budget(control, shared_work)));
                if let Err(error) = result.map_err(Error::internal).flatten() {
                    _ = failure.set(error);
                }
            };
            control.share_work(max_worker_count, &run_worker, own_work);
            failure.into_inner().map_or(Ok(()), Err)
        };
        let result = work(
            &Budget::new(&is_exceeded)
                .with_memory_limit(&reserve_memory)
                .with_work_sharing(&share_work, control.get_expected_time()),
        );
        if thread_bytes.get() > 0 {
            self.memory.lock().size_bytes -= thread_bytes.get();
        }
        result
    }
}
