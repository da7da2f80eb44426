//! The coordinator's lease, and the election that follows when it is not renewed.
//!
//! The lease record is replaced by conditional PUT. Its holder counts the lease from before it sent the PUT, and
//! every other node counts from when it first learned of that record, so two leases never overlap as long as clock
//! rates differ by less than [`CLOCK_RATE_MARGIN`]. Only the freshness of reads depends on this; writes never do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Result;
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_wal::Versioned;
use freshdex_wal::envelope::{Format, Record};
use freshdex_wal::store::PutOutcome;
use serde::{Deserialize, Serialize};

use super::losses::Losses;
use super::{Coordinator, CoordinatorEvent, CoordinatorHost};
use crate::catalog::{ClusterState, NodeId};
use crate::metrics::Counter;
use crate::rpc::Context;

pub(crate) const LEASE_PATH: &str = "cluster/state";

pub(super) const LEASE_DURATION: Duration = Duration::from_millis(1400);
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_millis(300);
const CLOCK_RATE_MARGIN: f64 = 1.05;

/// A node reads the record once it has not heard of a renewal for this long.
const SUSPICION_DELAY: Duration = Duration::from_millis(550);
const READ_INTERVAL: Duration = Duration::from_millis(150);

/// A node that has released the lease leaves it to the others for this long. If it is cut off and they are slower to
/// read and replace the record, it wins again and removes them all.
const RESIGNATION_DELAY: Duration = LEASE_DURATION;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseRecord {
    /// Grows with every write, across terms.
    pub renewal: u64,
    /// No read timestamp published under this record exceeds it, so a successor starts its clock here.
    pub clock_limit_micros: u64,
    /// The holder has stopped serving read timestamps, so a successor need not wait.
    pub is_released: bool,
    pub state: Arc<ClusterState>,
}

impl Record for LeaseRecord {
    const FORMAT: Format = Format {
        magic: *b"FDXC",
        version: 1,
    };
}

pub(crate) enum LeaseEvent {
    /// The record as a read or a failed conditional write found it.
    Found(Result<Option<Versioned<LeaseRecord>>>),
    Written {
        send_time: Time,
        record: Versioned<LeaseRecord>,
    },
}

/// Every node's part in elections. It holds the [`Coordinator`] while this node is one.
pub(crate) struct Candidate {
    host: Arc<CoordinatorHost>,
    coordinator: Option<Coordinator>,
    /// The one read or write of the record that is in flight.
    request: Option<TaskHandle>,
    /// The record as last read or written; the inner `None` means that the cluster is new.
    stored: Option<Option<Versioned<LeaseRecord>>>,
    newest_renewal: u64,
    newest_renewal_time: Time,
    last_publication_time: Time,
    next_read_time: Time,
    candidacy_time: Time,
    /// When each member was last heard, as far as this node knows from before its election.
    last_heard_times: BTreeMap<NodeId, Time>,
    losses: Losses,
}

impl Candidate {
    pub(crate) fn new(host: Arc<CoordinatorHost>) -> Self {
        Self {
            host,
            coordinator: None,
            request: None,
            stored: None,
            newest_renewal: 0,
            newest_renewal_time: Time::ZERO,
            last_publication_time: Time::ZERO,
            next_read_time: Time::ZERO,
            candidacy_time: Time::ZERO,
            last_heard_times: BTreeMap::new(),
            losses: Losses::default(),
        }
    }

    pub(crate) fn get_coordinator(&mut self) -> Option<&mut Coordinator> {
        self.coordinator.as_mut()
    }

    pub(crate) fn observe_publication(&mut self, now: Time, lease_renewal: u64) {
        self.last_publication_time = now;
        self.last_heard_times.clear();
        self.observe_renewal(now, lease_renewal);
    }

    fn observe_renewal(&mut self, now: Time, renewal: u64) {
        if renewal > self.newest_renewal {
            (self.newest_renewal, self.newest_renewal_time) = (renewal, now);
        }
    }

    pub(crate) fn observe_state(&mut self, context: &mut Context, previous: &ClusterState) {
        self.losses
            .observe_change(context.now, previous, &context.state);
        if self
            .coordinator
            .as_ref()
            .is_some_and(|coordinator| coordinator.get_term() < context.state.term)
        {
            self.request = None;
            self.step_down();
        }
    }

    /// After a pause of this process, the silence of other nodes says nothing about them.
    pub(crate) fn restart_failure_detection(&mut self, now: Time) {
        self.last_publication_time = now;
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.membership.restart_timers(now);
        }
    }

    fn step_down(&mut self) {
        if self.coordinator.take().is_some() {
            *self.host.leased_view.write() = None;
            tracing::info!("no longer the coordinator");
        }
    }

    /// Returns the state that the event has shown to be durable.
    pub(crate) fn handle_event(
        &mut self,
        context: &mut Context,
        event: LeaseEvent,
    ) -> Option<Arc<ClusterState>> {
        self.request = None;
        let record = match event {
            LeaseEvent::Found(found) => {
                self.step_down();
                self.next_read_time = context.now + READ_INTERVAL;
                found
                    .inspect_err(|error| {
                        self.stored = None;
                        self.next_read_time += LEASE_DURATION;
                        context.metrics.add_count(Counter::CorruptObjects, 1);
                        tracing::error!(%error, "cannot read the cluster state");
                    })
                    .ok()?
            }
            LeaseEvent::Written { send_time, record } => {
                self.accept_written_record(context, send_time, &record.value);
                Some(record)
            }
        };
        let record = self.stored.insert(record).as_ref()?.value.clone();
        self.observe_renewal(context.now, record.renewal);
        Some(record.state)
    }

    fn accept_written_record(
        &mut self,
        context: &mut Context,
        send_time: Time,
        record: &LeaseRecord,
    ) {
        if record.is_released {
            self.candidacy_time = context.now + RESIGNATION_DELAY;
            return;
        }
        if self.coordinator.is_none() && record.state.term >= context.state.term {
            let previous = self
                .stored
                .as_ref()
                .and_then(Option::as_ref)
                .map(|stored| &stored.value);
            let mut last_heard_times = std::mem::take(&mut self.last_heard_times);
            if let Some(previous) = previous.filter(|_| self.last_publication_time > Time::ZERO) {
                last_heard_times
                    .entry(previous.state.coordinator)
                    .or_insert(self.last_publication_time);
            }
            tracing::info!(term = record.state.term, "elected coordinator");
            context.metrics.add_count(Counter::Elections, 1);
            self.coordinator = Some(Coordinator::new(
                context,
                self.host.clone(),
                record,
                previous,
                &last_heard_times,
                self.losses.clone(),
            ));
        }
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.extend_lease(context, send_time, record);
        }
    }

    pub(crate) fn poll_candidate(&mut self, context: &mut Context, is_draining: bool) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.poll_coordinator(context);
        }
        if self.request.is_some() {
            return;
        }
        let Some(coordinator) = &mut self.coordinator else {
            return self.poll_election(context, is_draining);
        };
        if coordinator.should_resign(context) {
            let (state, last_heard_times) = (
                coordinator.get_state(),
                coordinator.membership.list_last_heard_times(),
            );
            self.step_down();
            self.last_heard_times = last_heard_times;
            self.write_record(context, state, true);
        } else if coordinator.is_write_due(context) {
            let state = coordinator.get_state();
            self.write_record(context, state, false);
        }
    }

    fn poll_election(&mut self, context: &mut Context, is_draining: bool) {
        let expiry_time = self.newest_renewal_time + LEASE_DURATION.mul_f64(CLOCK_RATE_MARGIN);
        let vacant_state = match &self.stored {
            Some(None) if context.state.revision == 0 => Some(ClusterState::default()),
            Some(Some(Versioned { value, .. })) if value.renewal == self.newest_renewal => {
                (value.is_released || context.poll_deadline(expiry_time))
                    .then(|| ClusterState::clone(&value.state))
            }
            _ => None,
        };
        // A draining coordinator is about to release the lease, and every moment of vacancy delays searches.
        let is_suspected = context.get_elapsed(self.newest_renewal_time) >= SUSPICION_DELAY
            || context.state.draining.contains(&context.state.coordinator);
        if let Some(mut state) =
            vacant_state.filter(|_| !is_draining && context.now >= self.candidacy_time)
        {
            state.revision += 1;
            state.term += 1;
            state.coordinator = context.node_id;
            super::membership::add_member(&mut state, &context.endpoint.member);
            context.observe_clock(context.runtime.get_wall_clock_micros());
            self.write_record(context, Arc::new(state), false);
        } else if is_suspected && context.now >= self.next_read_time {
            let host = self.host.clone();
            self.request = Some(context.runtime.spawn(Executor::Control, async move {
                host.send_event(CoordinatorEvent::Lease(LeaseEvent::Found(
                    host.control_store.get_record(LEASE_PATH).await,
                )));
            }));
        }
    }

    fn write_record(&mut self, context: &mut Context, state: Arc<ClusterState>, is_released: bool) {
        let previous = self.stored.clone().flatten();
        let (renewal, previous_limit_micros) = previous.as_ref().map_or((0, 0), |stored| {
            (stored.value.renewal, stored.value.clock_limit_micros)
        });
        if self.coordinator.is_none() && !is_released {
            context.observe_clock(previous_limit_micros);
        }
        let clock_limit_micros =
            previous_limit_micros.max(context.read_clock() + LEASE_DURATION.as_micros() as u64);
        let value = LeaseRecord {
            renewal: renewal + 1,
            clock_limit_micros,
            is_released,
            state,
        };
        let (host, send_time) = (self.host.clone(), context.now);
        self.request = Some(context.runtime.spawn(Executor::Control, async move {
            let expected = previous.as_ref().map(|stored| &stored.version);
            let event = match host
                .control_store
                .put_record_if(LEASE_PATH, &value, expected)
                .await
            {
                Ok(PutOutcome::Written(version)) => LeaseEvent::Written {
                    send_time,
                    record: Versioned { value, version },
                },
                Ok(PutOutcome::Conflict(current)) => LeaseEvent::Found(Ok(current)),
                Err(error) => LeaseEvent::Found(Err(error)),
            };
            host.send_event(CoordinatorEvent::Lease(event));
        }));
    }
}
