//! A gateway's side of the commit protocol: forms batches from write requests, collects votes, announces outcomes
//! and acknowledges.
//!
//! Requests that wait together share a batch, which keeps each of them atomic. A request is sent again, under a new
//! batch id, only after a definite abort, so it is never applied twice. A request in the queue is in no undecided
//! batch, so refusing it there means that it is never applied.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::batch_header::{BatchHeader, BulkRange};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::operation::OperationResult;
use freshdex_core::service::{IndexId, ShardOperations};
use freshdex_core::{Error, ErrorKind, ShardId, Timestamp};
use freshdex_flow::CreditPool;
use freshdex_runtime::Time;

use super::Gateway;
use super::catalog_confirmation::CatalogConfirmation;
use super::expansion::{compute_output_budget, compute_output_limit_mib};
use super::inbox::InboxCollector;
use super::write_request::{WriteReply, WriteRequest};
use crate::catalog::{IndexState, ShardKey};
use crate::commit::dispatch::{announce_outcome, get_dispatch_interval, send_decision};
use crate::commit::tally::{StatusRequestSet, Tally};
use crate::commit::{
    Batch, BatchId, BatchResults, BatchStatus, Outcome, Participant, ParticipantMessage, Payload,
};
use crate::coordinator::CoordinatorHost;
use crate::coordinator::view::Routing;
use crate::flow::heap_pressure::EXHAUSTED_MEMORY_PRESSURE;
use crate::flow::write_admission::{WaitCause, WriteAdmission};
use crate::flow::write_window::{EXHAUSTED_DISK_PRESSURE, compute_window_bytes};
use crate::metrics::{Counter, Stage};
use crate::replica::{ReplicaHost, request_takeovers};
use crate::rpc::Context;
use crate::timings::TIMINGS;

/// Requests are added to a batch until it has this size.
const TARGET_BATCH_BYTES: usize = 1 << 20;
const MAX_BATCHES_IN_FLIGHT: usize = 512;

/// The delay after an abort grows while aborts continue, because the other participants log every attempt.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);

/// The gateway asks about a batch that has not finished after this long, and sends no new one after twice as long.
fn get_status_request_delay(context: &Context) -> Duration {
    TIMINGS.get_status_request_delay(context.median_put_latency)
}

const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(40);

/// How long a request waits under full pressure before it is refused.
const OVERLOAD_TIMEOUT: Duration = Duration::from_millis(800);

/// Requests that are read this soon after a pause were probably waiting in a socket during it.
pub(crate) const PAUSE_REFUSAL_PERIOD: Duration = Duration::from_millis(300);

/// How long the undecided batches of a deleted index wait for a refusal, which the cluster state can overtake.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct WriteDispatcher {
    inbox: InboxCollector,
    credits: Arc<CreditPool>,
    coordinator: Arc<CoordinatorHost>,
    replicas: Arc<ReplicaHost>,
    indexes: BTreeMap<IndexId, IndexDispatcher>,
    batch_count: u64,
    /// Requests that the node received before it are refused unless they are committed.
    pause_refusal_time: Time,
    /// Refused only at `pause_refusal_time` or the write timeout, because an immediate retry would be refused too.
    held_requests: Vec<WriteRequest>,
    catalog_confirmation: CatalogConfirmation,
    next_timeout_check_time: Time,
    has_progress: bool,
}

struct IndexDispatcher {
    queue: VecDeque<WriteRequest>,
    /// By sequence.
    batches: BTreeMap<u64, BatchInFlight>,
    bytes_in_flight: usize,
    next_dispatch_time: Time,
    /// The first abort since the last commit.
    first_abort_time: Option<Time>,
    /// When this node learned that the index was deleted or split.
    removal_time: Option<Time>,
    admission: WriteAdmission,
}

struct BatchInFlight {
    requests: Vec<WriteRequest>,
    size_bytes: usize,
    tally: Tally,
    not_before: Timestamp,
    send_time: Time,
    /// About when the participants learned `commit_timestamp`.
    commit_time: Time,
    commit_timestamp: Option<Timestamp>,
    /// Per participant.
    results: Vec<Option<Arc<[OperationResult]>>>,
}

impl WriteDispatcher {
    pub(crate) fn new(gateway: &Gateway) -> Self {
        Self {
            inbox: InboxCollector::new(gateway.write_inbox.clone()),
            credits: gateway.write_credits.clone(),
            coordinator: gateway.coordinator.clone(),
            replicas: gateway.replicas.clone(),
            indexes: BTreeMap::new(),
            batch_count: 0,
            pause_refusal_time: Time::ZERO,
            held_requests: Vec::new(),
            catalog_confirmation: CatalogConfirmation::Complete,
            next_timeout_check_time: Time::ZERO,
            has_progress: false,
        }
    }

    fn enqueue_requests(&mut self, context: &mut Context) {
        for request in self.inbox.collect_requests(context) {
            match request.get_receipt_time() < self.pause_refusal_time {
                true => self.held_requests.push(request),
                false => self
                    .indexes
                    .entry(request.index_id)
                    .or_insert_with(|| {
                        IndexDispatcher::new(WriteAdmission::new(
                            self.credits.clone(),
                            request.index_id,
                            context.now,
                        ))
                    })
                    .insert_request(request),
            }
        }
        // Each further pause postpones `pause_refusal_time`.
        let is_overdue = self.held_requests.first().is_some_and(|request| {
            context.get_elapsed(request.arrival_time) > context.config.write_timeout
        });
        if is_overdue || context.now >= self.pause_refusal_time {
            for request in self.held_requests.drain(..) {
                request.fail_request(create_pause_error());
            }
        }
    }

    /// The clients of a paused node have probably given up and written newer values elsewhere.
    pub(crate) fn refuse_held_requests(&mut self, now: Time) {
        self.pause_refusal_time = now + PAUSE_REFUSAL_PERIOD;
        self.refuse_queued_requests(&create_pause_error());
    }

    /// Sends no batch until the node has a catalog that was current after this call.
    pub(crate) fn start_catalog_confirmation(&mut self) {
        self.catalog_confirmation =
            CatalogConfirmation::AwaitsView(self.coordinator.request_view().preceding_request);
    }

    fn refuse_queued_requests(&mut self, error: &Error) {
        for request in self
            .indexes
            .values_mut()
            .flat_map(|index| index.queue.drain(..))
        {
            request.fail_request(error.clone());
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.indexes.is_empty() && self.held_requests.is_empty()
    }

    pub(crate) fn notify_progress(&mut self) {
        self.has_progress = true;
    }

    pub(crate) fn receive_results(&mut self, context: &mut Context, results: BatchResults) {
        let BatchResults { key, batch_id, .. } = results;
        let status = BatchStatus::Applied(results.commit_timestamp, results.results);
        self.receive_statuses(context, key, [(batch_id, status)]);
        if let Some(index) = self.indexes.get_mut(&key.index_id)
            && let Some(batch) = index.batches.get_mut(&batch_id.sequence)
        {
            batch.commit_time = batch.send_time + results.commit_duration;
        }
    }

    pub(crate) fn receive_statuses(
        &mut self,
        context: &mut Context,
        key: ShardKey,
        statuses: impl IntoIterator<Item = (BatchId, BatchStatus)>,
    ) {
        let Some(index) = self.indexes.get_mut(&key.index_id) else {
            return;
        };
        for (batch_id, status) in statuses {
            // Nothing more can be learned, and an unfinished batch would hold up every later one.
            if matches!(status, BatchStatus::Forgotten)
                && let Some(batch) = index.batches.remove(&batch_id.sequence)
            {
                index.bytes_in_flight -= batch.size_bytes;
                batch.fail_as_unknown(format!(
                    "shard {} no longer remembers the outcome of the write",
                    key.shard_id
                ));
                continue;
            }
            let Some(batch) = index.batches.get_mut(&batch_id.sequence) else {
                continue;
            };
            let outcome = batch
                .tally
                .record_status(key.shard_id, &status)
                .filter(|_| batch.commit_timestamp.is_none());
            if let Some(outcome) = outcome {
                announce_outcome(context, key, batch_id, &batch.tally, outcome);
            } else if let (BatchStatus::Prepared(_), Some(timestamp)) =
                (&status, batch.commit_timestamp)
            {
                send_decision(context, key, batch_id, Outcome::Committed(timestamp));
            }
            if let (BatchStatus::Applied(_, results), Some(position)) =
                (status, batch.tally.find_participant(key.shard_id))
            {
                batch.results[position] = Some(results);
                self.has_progress = true;
            }
            match outcome {
                Some(Outcome::Committed(timestamp)) => {
                    batch.commit_timestamp = Some(timestamp);
                    batch.commit_time = context.now;
                    index.first_abort_time = None;
                }
                Some(Outcome::Aborted) => {
                    context.metrics.add_count(Counter::BatchesAborted, 1);
                    let has_new_owner = batch.tally.has_replaced_epoch(context, key.index_id);
                    index.requeue_batch(context, batch_id.sequence, self.pause_refusal_time);
                    if has_new_owner {
                        continue;
                    }
                    let first_abort_time = *index.first_abort_time.get_or_insert(context.now);
                    let delay = context.get_elapsed(first_abort_time) / 2;
                    index.next_dispatch_time =
                        context.now + delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                }
                None => {}
            }
        }
    }

    pub(crate) fn poll_dispatcher(&mut self, context: &mut Context) {
        self.enqueue_requests(context);
        let has_progress = std::mem::take(&mut self.has_progress);
        let is_timeout_check_due = context.now >= self.next_timeout_check_time;
        if is_timeout_check_due {
            self.next_timeout_check_time = context.now + TIMEOUT_CHECK_INTERVAL;
            if let Err(error) = self
                .coordinator
                .check_health(|diagnosis| diagnosis.refuses_writes)
            {
                self.refuse_queued_requests(&error);
            }
        }
        let is_catalog_confirmed = self.catalog_confirmation.poll_confirmation(
            context,
            &self.coordinator,
            is_timeout_check_due,
        );
        let state = context.state.clone();
        self.indexes.retain(|index_id, index| {
            let Some(index_state) = state.indexes.get(index_id) else {
                index.abandon_requests(context);
                return !index.batches.is_empty();
            };
            if has_progress {
                index.acknowledge_batches(context, *index_id);
            }
            if is_timeout_check_due {
                index.check_timeouts(context, *index_id);
                index.control_queue(context, *index_id, is_catalog_confirmed);
                if !index.queue.is_empty() && !context.get_publication(*index_id).is_writable {
                    request_takeovers(context, *index_id);
                }
            }
            index.refuse_requests_for_lost_shards(&self.coordinator.routing.load(), index_state);
            index.refuse_outdated_requests(context.now, index_state);
            index.refuse_added_data(context, *index_id);
            while is_catalog_confirmed && index.can_dispatch(context, *index_id) {
                self.batch_count += 1;
                let budget_bytes = compute_output_budget(&context.config, &self.replicas);
                index.dispatch_batch(context, index_state, self.batch_count, budget_bytes);
                index.refuse_outdated_requests(context.now, index_state);
            }
            !is_timeout_check_due || !index.queue.is_empty() || !index.batches.is_empty()
        });
    }
}

/// Returns the limit of the bytes in flight, which follows the index's pressure and the congestion of this node's link.
fn get_window_bytes(context: &Context, index_id: IndexId) -> usize {
    let pressure = context
        .get_publication(index_id)
        .pressure
        .max(context.congestion.write_pressure);
    (compute_window_bytes(pressure) as f64 * context.config.write_capacity_factor) as usize
}

/// A node can read a state from the store before the coordinator learns that it is durable. Until then, queries use
/// the previous definition, or the parents of a split, and would miss an acknowledged write.
fn is_writable(context: &Context, index_id: IndexId) -> bool {
    let publication = context.get_publication(index_id);
    publication.is_writable
        && Some(publication.definition_version) >= context.state.find_definition_version(index_id)
}

fn create_abandonment_error() -> Error {
    Error::unavailable("the client closed its connection before the write was sent")
}

fn create_pause_error() -> Error {
    Error::unavailable("the node was paused while it held the request")
}

impl IndexDispatcher {
    fn new(admission: WriteAdmission) -> Self {
        Self {
            queue: VecDeque::new(),
            batches: BTreeMap::new(),
            bytes_in_flight: 0,
            next_dispatch_time: Time::ZERO,
            first_abort_time: None,
            removal_time: None,
            admission,
        }
    }

    /// Keeps the queue in the order of arrival.
    fn insert_request(&mut self, request: WriteRequest) {
        let position = self
            .queue
            .partition_point(|queued| queued.arrival_time <= request.arrival_time);
        self.queue.insert(position, request);
    }

    /// Returns how long the oldest batch has been waiting for its outcome.
    fn get_undecided_duration(&self, context: &Context) -> Duration {
        let oldest = self
            .batches
            .values()
            .next()
            .filter(|batch| batch.commit_timestamp.is_none());
        oldest.map_or(Duration::ZERO, |batch| context.get_elapsed(batch.send_time))
    }

    fn is_stalled(&self, context: &Context) -> bool {
        self.get_undecided_duration(context) > get_status_request_delay(context) * 2
    }

    /// Returns how many more bytes may be in flight.
    fn get_free_window_bytes(&self, context: &Context, index_id: IndexId) -> usize {
        get_window_bytes(context, index_id).saturating_sub(self.bytes_in_flight)
    }

    /// Such a request would abort the others in its batch.
    fn refuse_requests_for_lost_shards(&mut self, routing: &Routing, index: &IndexState) {
        if self.queue.is_empty() || routing.list_lost_shards(index.index.id).next().is_none() {
            return;
        }
        for request in std::mem::take(&mut self.queue) {
            match routing.check_tables(&index.index, |&shard_id| request.needs_shard(shard_id)) {
                Ok(()) => self.queue.push_back(request),
                Err(error) => request.fail_request(error),
            }
        }
    }

    /// While a node's memory or disk is exhausted, the window holds one request. So only the front of the queue needs a check.
    fn refuse_added_data(&mut self, context: &Context, index_id: IndexId) {
        let message = match context.get_publication(index_id).pressure {
            EXHAUSTED_MEMORY_PRESSURE => {
                "a node with a replica of the index has nearly exhausted its memory, so the index accepts only deletes; \
                 if this persists, delete data, or add memory or nodes"
            }
            EXHAUSTED_DISK_PRESSURE => {
                "the cache directory of a node with a shard of the index is nearly full, so the index accepts only deletes; \
                 if this persists, see the reasons of /_cluster/health"
            }
            _ => return,
        };
        while let Some(request) = self.queue.pop_front_if(|request| request.may_add_data()) {
            request.fail_request(Error::overloaded(message));
        }
    }

    /// Also refuses abandoned ones, and returns those that must be staged again. Requests further back in the queue are
    /// checked when they reach its front.
    fn refuse_outdated_requests(&mut self, now: Time, index: &IndexState) {
        let definition = &index.index.definition;
        while let Some(request) = self
            .queue
            .pop_front_if(|request| !request.may_be_sent(now, index))
        {
            if request.is_abandoned(now) {
                request.fail_request(create_abandonment_error());
            } else if request.is_outdated(definition) {
                request.fail_request(Error::outdated_definition(&definition.name));
            } else {
                request.return_for_staging();
            }
        }
    }

    fn can_dispatch(&self, context: &mut Context, index_id: IndexId) -> bool {
        let Some(first) = self.queue.front() else {
            return false;
        };
        is_writable(context, index_id)
            && (self.get_free_window_bytes(context, index_id) > 0 || first.operations.is_none())
            && self.batches.len() < MAX_BATCHES_IN_FLIGHT
            && !self.is_stalled(context)
            && context.poll_deadline(self.next_dispatch_time)
    }

    fn dispatch_batch(
        &mut self,
        context: &mut Context,
        index: &IndexState,
        sequence: u64,
        output_budget_bytes: u64,
    ) {
        let Some(first) = self.queue.pop_front() else {
            return;
        };
        let (mut size_bytes, is_freeze, mut requests) =
            (first.size_bytes, first.operations.is_none(), vec![first]);
        let target_bytes =
            TARGET_BATCH_BYTES.min(self.get_free_window_bytes(context, index.index.id));
        while !is_freeze
            && requests[0].staged_parts.is_empty()
            && size_bytes < target_bytes
            && let Some(request) = self.queue.pop_front_if(|request| {
                request.operations.is_some()
                    && request.staged_parts.is_empty()
                    && request.may_be_sent(context.now, index)
            })
        {
            size_bytes += request.size_bytes;
            requests.push(request);
        }
        let payloads = match is_freeze {
            true => index
                .list_placements()
                .map(|(key, _)| (key.shard_id, Payload::Freeze))
                .collect(),
            false => {
                let output_limit_mib = (context.state.get_cluster_version() >= ClusterVersion::V5)
                    .then(|| compute_output_limit_mib(output_budget_bytes, index));
                concatenate_operations(index, &requests, output_limit_mib)
            }
        };
        let participants: Arc<[_]> = (payloads.iter())
            .map(|&(shard_id, _)| Participant {
                shard_id,
                epoch: index.shards[shard_id as usize].epoch,
            })
            .collect();
        let (id, not_before) = (
            BatchId {
                gateway: context.node_id,
                sequence,
            },
            context.read_clock_timestamp(),
        );
        for (shard_id, payload) in payloads {
            let key = ShardKey {
                index_id: index.index.id,
                shard_id,
            };
            let batch = Batch {
                id,
                participants: participants.clone(),
                payload,
            };
            let definition_version = index.index.definition.version;
            let prepare = match requests[0].find_staged_part(index, shard_id).cloned() {
                Some(part) => ParticipantMessage::StagedPrepare {
                    key,
                    not_before,
                    definition_version,
                    batch,
                    part,
                },
                None => ParticipantMessage::Prepare {
                    key,
                    not_before,
                    definition_version,
                    batch,
                },
            };
            context.send_to_owner(key, prepare);
        }
        if size_bytes < TARGET_BATCH_BYTES {
            self.next_dispatch_time = context.now + get_dispatch_interval(context, index);
        }
        self.bytes_in_flight += size_bytes;
        let (results, tally) = (vec![None; participants.len()], Tally::new(participants));
        let batch = BatchInFlight {
            requests,
            size_bytes,
            tally,
            not_before,
            send_time: context.now,
            commit_time: context.now,
            commit_timestamp: None,
            results,
        };
        self.batches.insert(sequence, batch);
    }

    fn requeue_batch(&mut self, context: &Context, sequence: u64, pause_refusal_time: Time) {
        let Some(batch) = self.batches.remove(&sequence) else {
            return;
        };
        self.bytes_in_flight -= batch.size_bytes;
        for request in batch.requests {
            if request.get_receipt_time() < pause_refusal_time {
                request.fail_request(create_pause_error());
            } else if context.get_elapsed(request.arrival_time) > context.config.write_timeout {
                request.fail_request(Error::unavailable(format!(
                    "every attempt of the write was aborted for {:?}",
                    context.config.write_timeout
                )));
            } else {
                self.insert_request(request);
            }
        }
    }

    fn acknowledge_batches(&mut self, context: &Context, index_id: IndexId) {
        let read_timestamp = context.get_publication(index_id).read_timestamp;
        // A batch commits above its `not_before`, and those ascend with the sequence.
        let end = self
            .batches
            .iter()
            .find(|(_, batch)| batch.not_before >= read_timestamp)
            .map_or(u64::MAX, |(end, _)| *end);
        let is_visible = |_: &u64, batch: &mut BatchInFlight| {
            batch
                .commit_timestamp
                .is_some_and(|timestamp| timestamp <= read_timestamp)
                && batch.results.iter().all(Option::is_some)
        };
        for (_, batch) in self.batches.extract_if(..end, is_visible) {
            context.metrics.add_count(Counter::BatchesCommitted, 1);
            self.bytes_in_flight -= batch.size_bytes;
            self.admission.record_acknowledgement(batch.size_bytes);
            batch.record_stages(context);
            batch.send_results();
        }
    }

    fn check_timeouts(&mut self, context: &mut Context, index_id: IndexId) {
        let write_timeout = context.config.write_timeout;
        let is_expired = |_: &u64, batch: &mut BatchInFlight| {
            context.get_elapsed(batch.send_time) > write_timeout * 2
        };
        for (_, batch) in self.batches.extract_if(.., is_expired) {
            self.bytes_in_flight -= batch.size_bytes;
            batch.fail_as_unknown(format!(
                "the outcome of the write is unknown after {:?}",
                write_timeout * 2
            ));
        }

        let mut status_requests = StatusRequestSet::default();
        let is_overdue = |(_, batch): &(&u64, &BatchInFlight)| {
            context.get_elapsed(batch.send_time) > get_status_request_delay(context)
                || batch.tally.has_replaced_epoch(context, index_id)
        };
        for (&sequence, batch) in self.batches.iter().filter(is_overdue) {
            for (index, participant) in batch.tally.participants.iter().enumerate() {
                let is_answered = if batch.commit_timestamp.is_some() {
                    batch.results[index].is_some()
                } else {
                    batch.tally.has_voted(index)
                };
                if !is_answered {
                    let batch_id = BatchId {
                        gateway: context.node_id,
                        sequence,
                    };
                    status_requests.add_status_request(
                        *participant,
                        batch_id,
                        batch.commit_timestamp.unwrap_or(batch.not_before),
                    );
                }
            }
        }
        status_requests.send_status_requests(context, index_id, None);
    }

    fn control_queue(
        &mut self,
        context: &mut Context,
        index_id: IndexId,
        is_catalog_confirmed: bool,
    ) {
        let publication = context.get_publication(index_id);
        let is_available =
            is_catalog_confirmed && is_writable(context, index_id) && !self.is_stalled(context);
        let window_bytes = get_window_bytes(context, index_id);
        let wait_cause = match is_available {
            true => (self.bytes_in_flight >= window_bytes).then_some(WaitCause::FullWindow),
            false => Some(WaitCause::Outage),
        };
        self.admission
            .update_limit(context.now, wait_cause, window_bytes);
        if self.admission.is_overloaded() {
            context.last_overload_time = Some(context.now);
        }
        for request in std::mem::take(&mut self.queue) {
            if request.is_abandoned(context.now) {
                request.fail_request(create_abandonment_error());
                continue;
            }
            // The flush of a large bulk can outlast the short timeout, which would refuse even a single client's next one.
            let timeout =
                match publication.pressure >= 1.0 && !request.admission.has_large_reservation {
                    true => OVERLOAD_TIMEOUT,
                    false => context.config.write_timeout,
                };
            let has_waiting_predecessor =
                (self.queue.back()).is_some_and(|earlier| !earlier.admission.has_large_reservation);
            if has_waiting_predecessor || context.get_elapsed(request.arrival_time) <= timeout {
                self.queue.push_back(request);
                continue;
            }
            request.fail_request(match is_available {
                true => Error::overloaded(format!(
                    "the write waited {timeout:?} behind earlier writes, flushes or merges"
                )),
                false => Error::unavailable(format!(
                    "a shard of the index accepted no write for {timeout:?}"
                )),
            });
        }
    }

    /// Operations in flight may have been committed, and read, copied or inherited since, so they must not be repeated.
    fn abandon_requests(&mut self, context: &Context) {
        let removal_time = *self.removal_time.get_or_insert(context.now);
        let is_expired = context.get_elapsed(removal_time) >= REFUSAL_TIMEOUT;
        let is_freeze = |batch: &BatchInFlight| batch.requests[0].operations.is_none();
        let is_final = |_: &u64, batch: &mut BatchInFlight| {
            is_expired || batch.commit_timestamp.is_some() || is_freeze(batch)
        };
        for (_, batch) in self.batches.extract_if(.., is_final) {
            match is_freeze(&batch) {
                true => self.queue.extend(batch.requests),
                false => batch.fail_as_unknown(
                    "the index was deleted or split before the outcome of the write was known"
                        .to_owned(),
                ),
            }
        }
        for request in self.queue.drain(..) {
            request.fail_request(Error::new(
                ErrorKind::IndexNotFound,
                "the index was deleted",
            ));
        }
    }
}

/// Returns each shard's operations in request order, in ascending shard order. Those that its owner holds are omitted.
fn concatenate_operations(
    index: &IndexState,
    requests: &[WriteRequest],
    output_limit_mib: Option<u32>,
) -> Vec<(ShardId, Payload)> {
    let header = BatchHeader {
        output_limit_mib,
        expiry_margin: (requests.iter())
            .map(|request| request.admission.expiry_margin)
            .fold(Duration::ZERO, Ord::max),
        ..BatchHeader::new(&index.index.definition)
    };
    let mut parts: BTreeMap<_, (Vec<&Bytes>, Vec<BulkRange>, u32)> = BTreeMap::new();
    for request in requests {
        for (part_index, shard) in request.operations.iter().flatten().enumerate() {
            let (lists, ranges, operation_count) = parts.entry(shard.shard_id).or_default();
            let is_sent = request.find_staged_part(index, shard.shard_id).is_none();
            lists.extend(is_sent.then_some(&shard.encoded));
            let forecast_kib = request.admission.find_forecast_kib(part_index);
            ranges.extend(forecast_kib.map(|forecast_output_kib| BulkRange {
                first_index: *operation_count,
                operation_count: shard.operation_count,
                forecast_output_kib,
            }));
            *operation_count += shard.operation_count;
        }
    }
    let mut payloads = Vec::with_capacity(parts.len());
    for (shard_id, (lists, ranges, _)) in parts {
        let ranges = BatchHeader::encode_bulk_ranges(&ranges);
        let lists = Vec::from_iter(
            (!ranges.is_empty())
                .then_some(&ranges)
                .into_iter()
                .chain(lists),
        );
        payloads.push((shard_id, Payload::Operations(header.encode_batch(&lists))));
    }
    payloads
}

impl BatchInFlight {
    fn record_stages(&self, context: &Context) {
        let request_count = self.requests.len() as u32;
        let queue_durations = self
            .requests
            .iter()
            .map(|request| self.send_time.saturating_sub(request.arrival_time));
        let commit_duration = self.commit_time.saturating_sub(self.send_time);
        let visibility_duration = context.get_elapsed(self.commit_time);
        for (stage, total_duration) in [
            (Stage::WriteQueue, queue_durations.sum()),
            (Stage::WriteCommit, commit_duration * request_count),
            (Stage::WriteVisibility, visibility_duration * request_count),
        ] {
            context
                .metrics
                .record_stage(stage, request_count, total_duration);
        }
    }

    fn fail_as_unknown(self, message: String) {
        let error = Error::new(ErrorKind::OutcomeUnknown, message);
        self.requests
            .into_iter()
            .for_each(|request| request.fail_request(error.clone()));
    }

    /// Splits each participant's results among the requests, in the order of [`concatenate_operations`].
    fn send_results(self) {
        let commit_timestamp = self.commit_timestamp.unwrap_or_default();
        let mut remaining: Vec<&[OperationResult]> = self
            .results
            .iter()
            .flatten()
            .map(|results| &results[..])
            .collect();
        for request in self.requests {
            let take_results = |shard: &ShardOperations| {
                let results = &mut remaining[self.tally.find_participant(shard.shard_id)?];
                Some(
                    results
                        .split_off(..shard.operation_count as usize)?
                        .to_vec(),
                )
            };
            let results: Option<_> = request
                .operations
                .iter()
                .flatten()
                .map(take_results)
                .collect();
            let reply = results.map(|results| WriteReply {
                commit_timestamp,
                send_time: self.send_time,
                results,
            });
            drop(request.reply.send(
                reply.ok_or_else(|| Error::internal("a shard returned too few operation results")),
            ));
        }
    }
}
