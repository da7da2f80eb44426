//! Sends the coordinator's publications, and extends the newest one for the gateways that have queries.
//!
//! The coordinator waits for no gateway. However long a publication is promised to hold, the next one's
//! acknowledgements wait as long. So it promises nothing while no gateway has queries, and little where asking is cheap.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::service::IndexId;
use freshdex_runtime::Time;

use super::health::HealthSummary;
use super::index_publications::IndexPublications;
use super::message::{PublicationId, Timing, ViewRequest};
use super::schedule::{ClockSample, Schedule};
use super::view::{Routing, RoutingRevision, View, Views};
use super::{CoordinationMessage, Publication, Report};
use crate::catalog::{ClusterState, IndexPublication, NodeId};
use crate::rpc::Context;
use crate::timings::TIMINGS;

/// The time between two messages to a gateway with queries is a round trip, within these bounds. In a large cluster it
/// is longer.
const MIN_EXTENSION_INTERVAL: Duration = Duration::from_millis(2);
const MAX_EXTENSION_INTERVAL: Duration = Duration::from_millis(4);

/// A publication stays valid for two round trips after the next message is due, within these bounds: one is lost to the
/// gateway's uncertainty about the clock and to that message's delay. An acknowledgement waits up to the interval plus
/// this. See `journal/read-timestamps.md`.
const MIN_VALIDITY_LEAD: Duration = Duration::from_millis(2);
const MAX_VALIDITY_LEAD: Duration = Duration::from_millis(8);

/// Below this median round trip, extensions would cost a write far more than they save a query. A gateway then asks
/// whenever its view has expired, and each answer holds for [`REQUESTED_VALIDITY`].
const MIN_ROUND_TRIP_FOR_EXTENSIONS: Duration = Duration::from_micros(800);
const REQUESTED_VALIDITY: Duration = Duration::from_micros(500);

/// A gateway counts as having queries for this long after its last request.
const DEMAND_PERIOD: Duration = Duration::from_millis(30);

/// The longest time between two publications to every member.
const BROADCAST_INTERVAL: Duration = TIMINGS.broadcast_interval;

pub(crate) struct Publisher {
    schedule: Schedule,
    publication: Arc<Publication>,
    routing: Arc<Routing>,
    /// `publication` has been sent within the lease.
    is_scheduled: bool,
    /// When the publication's catalog version becomes visible, on the lease clock.
    catalog_visible_time: Option<Time>,
    receivers: BTreeMap<NodeId, Receiver>,
    median_round_trip: Duration,
    has_slow_round_trips: bool,
    has_waiting_receiver: bool,
    has_queries: bool,
    next_broadcast_time: Time,
    next_extension_time: Time,
}

#[derive(Default)]
struct Receiver {
    last_request: Option<ClockSample>,
    /// It has this publication or a later one.
    publication_id: PublicationId,
    routing_revision: RoutingRevision,
    /// It is sent extensions until then.
    demand_end_time: Time,
    is_waiting: bool,
    /// An extension would not give it a view.
    needs_publication: bool,
}

impl Publisher {
    pub(super) fn new(state: &ClusterState, term_start: Timestamp) -> Self {
        Self {
            schedule: Schedule::default(),
            publication: Arc::new(Publication {
                id: (state.term, 0),
                catalog_version: state.catalog_version,
                term_start,
                indexes: IndexPublications::new((state.term, 0)),
                ..Publication::default()
            }),
            routing: Arc::default(),
            is_scheduled: false,
            catalog_visible_time: None,
            receivers: BTreeMap::new(),
            median_round_trip: MIN_ROUND_TRIP_FOR_EXTENSIONS / 2,
            has_slow_round_trips: false,
            has_waiting_receiver: false,
            has_queries: false,
            next_broadcast_time: Time::ZERO,
            next_extension_time: Time::ZERO,
        }
    }

    /// Returns when the last publication expires, on the lease clock.
    pub(super) fn get_last_end(&self) -> Time {
        self.schedule.get_last_end()
    }

    pub(super) fn get_published_health(&self) -> &HealthSummary {
        &self.publication.health
    }

    /// Returns whether every query from now on sees `catalog_version`.
    pub(super) fn is_catalog_visible(&self, context: &Context, catalog_version: u64) -> bool {
        self.publication.catalog_version >= catalog_version
            && self
                .catalog_visible_time
                .is_some_and(|time| time <= context.lease_now)
    }

    pub(super) fn receive_report(&mut self, report: &Report) {
        let receiver = self.receivers.entry(report.member.id).or_default();
        receiver.routing_revision = report.routing_revision;
        receiver.publication_id = report.publication_id;
    }

    /// Sends the node a publication in the next poll, whether or not it is a member.
    pub(super) fn request_publication(&mut self, node_id: NodeId) {
        let receiver = self.receivers.entry(node_id).or_default();
        receiver.is_waiting = true;
        receiver.needs_publication = true;
        self.has_waiting_receiver = true;
    }

    pub(crate) fn receive_request(
        &mut self,
        context: &Context,
        from: NodeId,
        request: &ViewRequest,
    ) {
        let receiver = self.receivers.entry(from).or_default();
        receiver.last_request = Some(ClockSample {
            gateway_time: request.send_time,
            coordinator_time: context.lease_now,
        });
        receiver.routing_revision = request.routing_revision;
        receiver.demand_end_time = context.now + DEMAND_PERIOD;
        self.has_queries = true;
        if request.is_waiting {
            receiver.is_waiting = true;
            receiver.needs_publication |= request.publication_id != self.publication.id
                || request.routing_revision != self.routing.revision;
            self.has_waiting_receiver = true;
        }
    }

    /// Moves the estimate by a fixed fraction toward the sample, which converges to the median.
    pub(super) fn record_round_trip(&mut self, round_trip: Duration) {
        let step = self.median_round_trip / 8;
        let median = if round_trip > self.median_round_trip {
            self.median_round_trip + step
        } else {
            self.median_round_trip - step
        };
        self.median_round_trip = median.max(MIN_ROUND_TRIP_FOR_EXTENSIONS / 8);
        // The estimate varies by several steps around a constant median, which must not switch the mode.
        let threshold =
            MIN_ROUND_TRIP_FOR_EXTENSIONS / if self.has_slow_round_trips { 2 } else { 1 };
        self.has_slow_round_trips = self.median_round_trip >= threshold;
    }

    /// `catalog_version` must be durable, and `routing` must hold for the read timestamps of `indexes`.
    pub(super) fn set_content(
        &mut self,
        catalog_version: u64,
        indexes: impl Iterator<Item = (IndexId, IndexPublication)>,
        routing: &Arc<Routing>,
        health: &HealthSummary,
    ) {
        let previous = &self.publication;
        let id = (previous.get_term(), previous.id.1 + 1);
        let indexes = previous.indexes.create_successor(id, indexes);
        if catalog_version != previous.catalog_version {
            self.catalog_visible_time = None;
        } else if indexes.is_none()
            && routing.revision == previous.routing_revision
            && *health == previous.health
        {
            return;
        }
        self.publication = Arc::new(Publication {
            id,
            term_start: previous.term_start,
            catalog_version,
            routing_revision: routing.revision,
            indexes: indexes.unwrap_or_else(|| previous.indexes.clone()),
            health: health.clone(),
        });
        self.routing = routing.clone();
        self.is_scheduled = false;
        self.next_broadcast_time = Time::ZERO;
    }

    pub(super) fn poll_publisher(
        &mut self,
        context: &mut Context,
        state: &ClusterState,
        views: &Views,
        lease_end: Time,
    ) {
        let has_lease = context.lease_now < lease_end;
        let is_broadcast =
            context.now >= self.next_broadcast_time || (has_lease && !self.is_scheduled);
        let sends_extensions = self.has_queries && self.has_slow_round_trips;
        let is_extension =
            has_lease && sends_extensions && context.poll_deadline(self.next_extension_time);
        if !is_broadcast && !is_extension && !self.has_waiting_receiver {
            return;
        }
        let interval = (self.median_round_trip)
            .clamp(MIN_EXTENSION_INTERVAL, MAX_EXTENSION_INTERVAL)
            .max(context.get_progress_interval());
        let lead = (self.median_round_trip * 2).clamp(MIN_VALIDITY_LEAD, MAX_VALIDITY_LEAD);
        self.has_queries = self
            .receivers
            .values()
            .any(|receiver| context.now < receiver.demand_end_time);
        let duration = match (self.has_queries, sends_extensions) {
            (false, _) => Duration::ZERO,
            (true, false) => REQUESTED_VALIDITY,
            (true, true) => interval + lead,
        };
        let validity = self
            .schedule
            .schedule_publication(context.lease_now, duration, lease_end);
        if let Some(validity) = validity {
            self.is_scheduled = true;
            self.catalog_visible_time.get_or_insert(validity.start);
            let view = View {
                publication: self.publication.clone(),
                routing: self.routing.clone(),
                validity: validity.to_coordinator_validity(),
            };
            views.install_view(context.lease_now, view, lease_end);
        }
        if is_broadcast {
            self.next_broadcast_time = context.now + BROADCAST_INTERVAL;
            self.update_receivers(context, state);
        }
        if is_broadcast || is_extension {
            self.next_extension_time = context.now + interval;
        }
        if sends_extensions {
            context.poll_deadline(self.next_extension_time);
        }
        self.has_waiting_receiver = false;
        let clock_micros = context.read_clock();
        for (&node_id, receiver) in &mut self.receivers {
            let timing = Timing {
                clock_micros,
                validity,
                last_request: receiver.last_request,
            };
            let is_waiting = std::mem::take(&mut receiver.is_waiting);
            if std::mem::take(&mut receiver.needs_publication) || is_broadcast {
                let publication = match self
                    .publication
                    .indexes
                    .create_delta(receiver.publication_id)
                {
                    Some(delta) if node_id != context.node_id => {
                        self.publication.replace_indexes(delta)
                    }
                    _ => self.publication.clone(),
                };
                let routing = (receiver.routing_revision != self.routing.revision)
                    .then(|| self.routing.clone());
                context.send_directly(
                    node_id,
                    CoordinationMessage::Publication {
                        publication,
                        routing,
                        timing,
                    },
                );
            } else if is_waiting || (is_extension && context.now < receiver.demand_end_time) {
                let publication_id = self.publication.id;
                context.send_directly(
                    node_id,
                    CoordinationMessage::Extension {
                        publication_id,
                        timing,
                    },
                );
            }
        }
    }

    /// A node that is not a member can still be a gateway.
    fn update_receivers(&mut self, context: &Context, state: &ClusterState) {
        self.receivers.retain(|node_id, receiver| {
            state.members.contains_key(node_id)
                || receiver.is_waiting
                || context.now < receiver.demand_end_time
        });
        for &node_id in state.members.keys() {
            self.receivers.entry(node_id).or_default();
        }
    }
}
