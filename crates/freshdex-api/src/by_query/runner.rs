//! Runs a change by query in rounds of concurrent batches.
//!
//! It yields to clients' writes: the rounds grow only while their batches are admitted and quick, and after a refused or
//! slow one, the task pauses and continues with a single batch.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use freshdex_core::operation::OperationStatus;
use freshdex_core::pinned_index::Scroll;
use freshdex_core::search::Hit;
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind};
use futures::future::join_all;
use http::StatusCode;
use tokio::time::sleep;

use super::ChangeByQuery;
use super::edit::{Edit, create_edits};
use super::membership::MembershipMonitor;
use crate::error::ApiError;
use crate::handlers::{IndexLookup, Request, commit_batch};
use crate::limits::MAX_RESPONSE_BYTES;
use crate::metrics::RequestClass;
use crate::state::Api;
use crate::state::Task;
use crate::write::{Batch, Target};

const MAX_ROUND_BATCH_COUNT: u32 = 8;
/// The batches of a round start this far apart, so that clients' writes are applied between them.
const BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// A batch is slow if it takes longer than this, and twice as long as the fastest one.
const SLOW_BATCH_DURATION: Duration = Duration::from_millis(250);
/// The most bytes of sources in a batch of several rows, and about the most bytes of writes in a round.
const MAX_BATCH_BYTES: usize = 4 << 20;
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// How long a refused read or write is repeated.
const RETRY_TIMEOUT: Duration = Duration::from_secs(300);

struct Runner<'a> {
    api: &'a Api,
    change: Arc<ChangeByQuery>,
    task: &'a Task,
    membership: MembershipMonitor<'a>,
}

pub async fn run_change(
    api: &Api,
    change: ChangeByQuery,
    mut scroll: Box<dyn Scroll>,
    task: &Task,
    start_revision: u64,
) -> Result<(), ApiError> {
    let runner = Runner {
        api,
        change: Arc::new(change),
        task,
        membership: MembershipMonitor::new(&*api.service, start_revision),
    };
    tokio::select! {
        result = runner.run_rounds(&mut *scroll) => result,
        never = runner.membership.poll_coordinator() => never,
    }
}

/// The client has not opened the snapshot, so its loss is no 404. Another attempt takes a new one.
pub fn convert_snapshot_error(error: Error) -> ApiError {
    match error.kind {
        ErrorKind::SnapshotLost => Error::unavailable(error.message).into(),
        _ => error.into(),
    }
}

fn may_have_applied(error: &ApiError) -> bool {
    matches!(
        error.status,
        StatusCode::INTERNAL_SERVER_ERROR | StatusCode::GATEWAY_TIMEOUT
    )
}

pub(super) fn is_refusal(error: &ApiError) -> bool {
    matches!(
        error.status,
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
    )
}

fn measure_edits(edits: &[Arc<Edit>]) -> usize {
    edits.iter().map(|edit| edit.get_size_bytes()).sum()
}

impl Runner<'_> {
    /// Ends early if the task is cancelled.
    async fn pause_task(&self, duration: Duration) {
        self.task
            .cancellation
            .run_until_cancelled(sleep(duration))
            .await;
    }

    async fn throttle_task(&self, delay: Duration) {
        let start_time = Instant::now();
        self.task.progress.lock().throttled_until_millis = delay.as_millis() as u64;
        let removal = &self.membership.removal;
        removal.run_until_cancelled(self.pause_task(delay)).await;
        let mut progress = self.task.progress.lock();
        progress.throttled_until_millis = 0;
        progress.throttled_millis += start_time.elapsed().as_millis() as u64;
    }

    /// Waits before the next attempt of a step that began at `start_time`, or fails with its `error`.
    async fn wait_for_retry(&self, error: ApiError, start_time: Instant) -> Result<(), ApiError> {
        if !is_refusal(&error) || start_time.elapsed() > RETRY_TIMEOUT {
            return Err(error);
        }
        self.pause_task(start_time.elapsed().clamp(SLOW_BATCH_DURATION, MAX_PAUSE))
            .await;
        Ok(())
    }

    async fn run_rounds(&self, scroll: &mut dyn Scroll) -> Result<(), ApiError> {
        let mut remaining_count = scroll.get_match_count();
        let mut batch_count = 1;
        // A script can give several rows one `ctx._id`. The last one must be written last.
        let is_ordered = self.change.destination.is_some() && self.change.script.is_some();
        let max_batch_count = if is_ordered { 1 } else { MAX_ROUND_BATCH_COUNT };
        let mut fastest_duration = Duration::MAX;
        while !self.is_finished(remaining_count) {
            let start_time = Instant::now();
            let batches = self
                .read_round(scroll, batch_count, &mut remaining_count)
                .await?;
            let edit_count = batches.iter().map(Vec::len).sum();
            let writes = (0..)
                .zip(batches)
                .map(|(index, edits)| self.write_batch(edits, BATCH_INTERVAL * index));
            // Every write finishes first, so that the counters are complete after an error.
            let mut slowest_duration = Duration::ZERO;
            let mut durations = join_all(writes).await;
            // An unknown outcome takes precedence over other errors.
            durations.sort_by_key(|duration| !duration.as_ref().is_err_and(may_have_applied));
            for duration in durations {
                let duration = duration?;
                fastest_duration = fastest_duration.min(duration);
                slowest_duration = slowest_duration.max(duration);
            }
            if self.is_finished(remaining_count) {
                break;
            }
            let is_slow =
                slowest_duration > SLOW_BATCH_DURATION.max(fastest_duration.saturating_mul(2));
            let yield_delay = if is_slow {
                slowest_duration.min(MAX_PAUSE)
            } else {
                Duration::ZERO
            };
            let delay = yield_delay.max(self.compute_throttle_delay(edit_count, start_time));
            batch_count = max_batch_count.min(batch_count * 2);
            if !delay.is_zero() {
                batch_count = if is_slow { 1 } else { batch_count.div_ceil(2) };
                self.throttle_task(delay).await;
            }
        }
        let progress = self.task.progress.lock();
        let changed_count = progress.count_changed_rows();
        let is_complete = changed_count + progress.noops + progress.version_conflicts
            >= scroll.get_match_count()
            || changed_count >= self.change.row_limit
            || progress.failure_status.is_some();
        match self.api.shutdown.is_cancelled() && !is_complete {
            true => Err(ApiError::node_stopping()),
            false => Ok(()),
        }
    }

    fn is_finished(&self, remaining_count: u64) -> bool {
        let progress = self.task.progress.lock();
        remaining_count == 0
            || progress.count_changed_rows() >= self.change.row_limit
            || progress.failure_status.is_some()
            || self.task.cancellation.is_cancelled()
    }

    /// Returns how much longer a round of `edit_count` writes must take because of `requests_per_second`.
    fn compute_throttle_delay(&self, edit_count: usize, start_time: Instant) -> Duration {
        let seconds = self
            .change
            .rows_per_second
            .map_or(0.0, |rate| edit_count as f64 / rate);
        Duration::try_from_secs_f64(seconds)
            .unwrap_or(Duration::MAX)
            .saturating_sub(start_time.elapsed())
    }

    /// Returns up to `batch_count` batches that are not empty.
    async fn read_round(
        &self,
        scroll: &mut dyn Scroll,
        batch_count: u32,
        remaining_count: &mut u64,
    ) -> Result<Vec<Vec<Arc<Edit>>>, ApiError> {
        let mut edit_limit = self.change.row_limit - self.task.progress.lock().count_changed_rows();
        let mut batches = Vec::new();
        let mut size_bytes = 0;
        for _ in 0..batch_count {
            if edit_limit == 0
                || size_bytes >= MAX_BATCH_BYTES
                || self.is_finished(*remaining_count)
            {
                break;
            }
            let hits = self
                .read_hits(
                    scroll,
                    edit_limit.min(self.change.batch_row_count.into()) as u32,
                )
                .await?;
            let change = self.change.clone();
            // The cost of a script is not known in advance.
            let cost_bytes = if change.script.is_some() || change.reads_whole_source {
                usize::MAX
            } else {
                0
            };
            let (edits, hit_count) = self
                .api
                .body_reader
                .run_sized_work(cost_bytes, move || create_edits(&change, &hits))
                .await?;
            scroll.skip_hits(hit_count);
            *remaining_count -= hit_count as u64;
            edit_limit -= edits.len() as u64;
            let mut progress = self.task.progress.lock();
            progress.batches += 1;
            progress.noops += (hit_count - edits.len()) as u64;
            let edits = Vec::from_iter(edits.into_iter().map(Arc::new));
            size_bytes += measure_edits(&edits);
            batches.extend(Some(edits).filter(|edits| !edits.is_empty()));
        }
        Ok(batches)
    }

    /// Returns no hit only if the task is cancelled.
    async fn read_hits(
        &self,
        scroll: &mut dyn Scroll,
        mut hit_limit: u32,
    ) -> Result<Vec<Hit>, ApiError> {
        let start_time = Instant::now();
        while !self.task.cancellation.is_cancelled() {
            let limit_bytes = if hit_limit > 1 {
                MAX_BATCH_BYTES as u64
            } else {
                MAX_RESPONSE_BYTES
            };
            match scroll.read_page(hit_limit, limit_bytes).await {
                Ok(hits) => return Ok(hits),
                Err(error) if error.kind == ErrorKind::SourceLimitExceeded && hit_limit > 1 => {
                    hit_limit = hit_limit.div_ceil(4)
                }
                Err(error) if error.kind == ErrorKind::SnapshotLost => {
                    return Err(convert_snapshot_error(error));
                }
                Err(error) => {
                    self.wait_for_retry(error.into(), start_time).await?;
                    self.task.progress.lock().retries.search += 1;
                }
            }
        }
        Ok(Vec::new())
    }

    /// Writes `edits` after `delay`, repeats those that are refused, and returns how long that took.
    async fn write_batch(
        &self,
        mut edits: Vec<Arc<Edit>>,
        delay: Duration,
    ) -> Result<Duration, ApiError> {
        sleep(delay).await;
        let start_time = Instant::now();
        let mut max_edit_count = edits.len();
        while !self.task.cancellation.is_cancelled() {
            let edit_count = edits.len().min(max_edit_count);
            let outcomes = match self.membership.has_left_cluster().await {
                Ok(true) => {
                    let reason =
                        "the task has ended, because its node was removed from the cluster";
                    return Err(Error::unavailable(reason).into());
                }
                // The reply may have been held by a partition.
                Ok(false) if self.membership.is_unconfirmed.load(Relaxed) => Err(
                    Error::unavailable("the coordinator has not confirmed this node's membership")
                        .into(),
                ),
                Ok(false) => self.commit_edits(&edits[..edit_count]).await,
                Err(error) => Err(error.into()),
            };
            let error = match outcomes {
                Ok(outcomes) => self.record_outcomes(&mut edits, outcomes),
                Err(error) if error.exceeds_write_capacity() && edit_count > 1 => {
                    max_edit_count = edit_count / 2;
                    continue;
                }
                Err(error) => Some(error),
            };
            let error = match error {
                Some(error) => error,
                None if edits.is_empty() => break,
                None => continue,
            };
            self.wait_for_retry(error, start_time).await?;
            self.task.progress.lock().retries.bulk += 1;
        }
        Ok(start_time.elapsed())
    }

    /// Keeps only the `edits` that were refused or have no outcome yet, and returns the error of a refused one.
    fn record_outcomes(
        &self,
        edits: &mut Vec<Arc<Edit>>,
        outcomes: Vec<Result<OperationStatus, ApiError>>,
    ) -> Option<ApiError> {
        let mut progress = self.task.progress.lock();
        let mut refusal = None;
        let unsent_edits = edits.split_off(outcomes.len());
        for (edit, outcome) in std::mem::take(edits).into_iter().zip(outcomes) {
            match outcome {
                Err(error) if is_refusal(&error) => {
                    refusal = Some(error);
                    edits.push(edit);
                }
                outcome => progress.record_outcome(&self.change, &edit.key, outcome),
            }
        }
        edits.extend(unsent_edits);
        refusal
    }

    async fn find_index(&self, lookup: IndexLookup) -> Result<Index, ApiError> {
        let written_index = self.change.get_written_index();
        let index_name = &written_index.definition.name;
        let index = lookup.find_index(self.api, Some(index_name)).await?;
        // The sequence numbers of another index with the same name would be taken for those of the snapshot.
        if index.get_original_id() != written_index.get_original_id() {
            return Err(Error::index_not_found(index_name).into());
        }
        Ok(index)
    }

    /// Returns the outcomes of as many of the first `edits` as fit in one batch, which is at least one.
    async fn commit_edits(
        &self,
        edits: &[Arc<Edit>],
    ) -> Result<Vec<Result<OperationStatus, ApiError>>, ApiError> {
        let api = self.api;
        let class = &mut RequestClass::Other;
        let mut request = Request::for_batch(api, self.change.parameters.clone(), class);
        request.is_disconnected = self.membership.is_unconfirmed.clone();
        let size_bytes = measure_edits(edits);
        let mut lookup = IndexLookup::default();
        loop {
            let index = self.find_index(lookup).await?;
            api.service.check_write_admission(&index, size_bytes)?;
            let definition = index.definition.clone();
            let semantics = api.service.get_cluster_version().get_semantics();
            let mut batch = Batch::new(
                Target::Index(definition.clone(), semantics),
                size_bytes,
                edits.len(),
            );
            let edits = edits.to_vec();
            let encode = move || {
                for edit in edits {
                    edit.add_to_batch(&mut batch, &definition.schema, semantics)?;
                    if batch.is_analysis_large() {
                        break;
                    }
                }
                Ok(batch)
            };
            let mut batch = api.body_reader.run_sized_work(size_bytes, encode).await?;
            match commit_batch(&request, lookup, Ok(index), &mut batch, size_bytes).await {
                Err(error) if error.is_outdated_definition() && lookup.start_repetition() => {}
                Err(error) if error.status == StatusCode::GATEWAY_TIMEOUT => {
                    lookup.start_repetition();
                    return Err(match self.find_index(lookup).await {
                        // After a 504, clients would repeat the change on the next index of that name.
                        Err(deletion) if deletion.status == StatusCode::NOT_FOUND => ApiError {
                            status: StatusCode::INTERNAL_SERVER_ERROR,
                            ..deletion
                        },
                        _ => error,
                    });
                }
                result => return Ok(batch.list_statuses(result?)),
            }
        }
    }
}
