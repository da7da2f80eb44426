//! Sends the coordinator's publications, and answers a request for a view with the newest one: provisionally at
//! once, and again when the request is confirmed.
//!
//! In a [large cluster](Context::is_large_cluster), progress goes at once only to the nodes that wait for it. The others
//! get it with the lease's next heartbeat.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::IndexId;
use freshdex_runtime::Time;

use super::health::HealthSummary;
use super::index_publications::{DeltaDetails, IndexEntries, PublicationLog};
use super::message::{MemberHeartbeat, PublicationId, Timing, ViewRequest};
use super::schedule::{ClockSample, Validity};
use super::view::{IndexRoutes, Routing, RoutingRevision, RoutingTable, Views};
use super::{CoordinationMessage, Publication, Report};
use crate::catalog::{ClusterState, IndexPublication, NodeId};
use crate::rpc::Context;
use crate::timings::TIMINGS;

/// The longest time between two publications to every member of a small cluster.
const BROADCAST_INTERVAL: Duration = TIMINGS.broadcast_interval;

/// A message with more entries is assumed to arrive for this long, so that it is not repeated with every publication.
const MAX_REPEATED_ENTRY_COUNT: usize = 256;
const LARGE_MESSAGE_TIMEOUT: Duration = Duration::from_millis(200);

pub(crate) struct Publisher {
    publication: Publication<()>,
    log: PublicationLog,
    /// The next publication changes something that every gateway must learn at once.
    has_urgent_change: bool,
    /// The last publication for all members has been sent within the lease.
    is_scheduled: bool,
    /// When the publication's catalog version becomes visible, on the lease clock.
    catalog_visible_time: Option<Time>,
    receivers: BTreeMap<NodeId, Receiver>,
    has_waiting_receiver: bool,
    next_broadcast_time: Time,
    /// The sender and the clock reading of each heartbeat since the last poll.
    heartbeat_readings: Vec<(NodeId, u64)>,
}

#[derive(Default)]
struct Receiver {
    /// The last confirmed one.
    last_request: Option<ClockSample>,
    /// It has this publication or a later one.
    publication_id: PublicationId,
    routing_revision: RoutingRevision,
    /// The last publication that it was sent.
    sent_id: PublicationId,
    /// The last large message, and the end of its timeout.
    large_message: Option<(PublicationId, Time)>,
    is_waiting: bool,
    /// An extension would not give it a view.
    needs_publication: bool,
    /// The requests that have arrived, and those that have been confirmed, since the last poll.
    arrived_requests: Vec<Time>,
    confirmed_requests: Vec<Time>,
}

impl Receiver {
    /// A receiver ignores a delta whose base it lacks.
    fn get_base_id(&mut self, now: Time) -> PublicationId {
        let reported_id = self.publication_id;
        (self.large_message).take_if(|(id, deadline)| *id <= reported_id || now >= *deadline);
        self.large_message.map_or(reported_id, |(id, _)| id)
    }

    /// Keeps the deadline of an earlier message that the receiver has not reported, on which this one depends.
    fn record_large_message(&mut self, now: Time, publication_id: PublicationId) {
        let deadline = (self.large_message).map_or(now + LARGE_MESSAGE_TIMEOUT, |(_, time)| time);
        self.large_message = Some((publication_id, deadline));
    }
}

/// The parts of a message that the receivers with one base share.
type Content = (Arc<Publication<IndexEntries>>, Option<Arc<DeltaDetails>>);

impl Publisher {
    pub(super) fn new(state: &ClusterState, term_start: Timestamp) -> Self {
        Self {
            publication: Publication {
                id: (state.term, 0),
                routing_revision: (state.term, 0),
                catalog_version: state.catalog_version,
                term_start,
                ..Publication::default()
            },
            log: PublicationLog::new((state.term, 0)),
            has_urgent_change: false,
            is_scheduled: false,
            catalog_visible_time: None,
            receivers: BTreeMap::new(),
            has_waiting_receiver: false,
            next_broadcast_time: Time::ZERO,
            heartbeat_readings: Vec::new(),
        }
    }

    pub(super) fn get_published_health(&self) -> &HealthSummary {
        &self.publication.health
    }

    pub(super) fn get_routing(&self) -> Routing {
        Routing {
            revision: self.publication.routing_revision,
            replicas: self.log.get_routes().clone(),
        }
    }

    pub(super) fn find_routes(&self, index_id: IndexId) -> Option<&IndexRoutes> {
        self.log.get_routes().get(&index_id)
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
        if !report.has_only_progress && *report.supported_versions.end() >= ClusterVersion::V5.0 {
            (self.heartbeat_readings).push((report.member.id, report.clock_micros));
        }
    }

    /// Answers the heartbeats since the last poll, whose senders need that to write to an index with a history.
    fn confirm_clocks(&mut self, context: &mut Context, state: &ClusterState, has_lease: bool) {
        let is_confirmed = has_lease
            && context.state.get_cluster_version() >= ClusterVersion::V5
            && state.retention.wall_clock.has_readings();
        for (node_id, report_micros) in self.heartbeat_readings.drain(..).filter(|_| is_confirmed) {
            let message = CoordinationMessage::ClockConfirmation {
                report_micros,
                clock_micros: context.read_clock(),
            };
            context.send_directly(node_id, message);
        }
    }

    /// Sends the node a publication in the next poll, whether or not it is a member.
    pub(super) fn request_publication(&mut self, node_id: NodeId) {
        let receiver = self.receivers.entry(node_id).or_default();
        receiver.is_waiting = true;
        receiver.needs_publication = true;
        self.has_waiting_receiver = true;
    }

    /// Sends a member the newest publication in the next poll, unless it has been sent already.
    pub(super) fn notify_node(&mut self, node_id: NodeId) {
        if let Some(receiver) = self.receivers.get_mut(&node_id)
            && receiver.sent_id < self.publication.id
        {
            receiver.needs_publication = true;
            self.has_waiting_receiver = true;
        }
    }

    pub(super) fn request_provisional_view(&mut self, from: NodeId, request: &ViewRequest) {
        let receiver = self.receivers.entry(from).or_default();
        receiver.arrived_requests.push(request.send_time);
        receiver.routing_revision = request.routing_revision;
        receiver.needs_publication |= request.publication_id != self.publication.id
            || request.routing_revision != self.publication.routing_revision;
        self.has_waiting_receiver = true;
    }

    /// `request` must have been confirmed.
    pub(super) fn receive_request(
        &mut self,
        context: &Context,
        from: NodeId,
        request: &ViewRequest,
    ) {
        let receiver = self.receivers.entry(from).or_default();
        let sample = ClockSample {
            gateway_time: request.send_time,
            coordinator_time: context.lease_now,
        };
        let samples = receiver.last_request.into_iter().chain([sample]);
        receiver.last_request = samples.max_by_key(|sample| sample.gateway_time);
        receiver.routing_revision = request.routing_revision;
        if context.state.get_cluster_version() >= ClusterVersion::V4 {
            receiver.confirmed_requests.push(request.send_time);
        }
        if request.is_waiting {
            receiver.is_waiting = true;
            receiver.needs_publication |= request.publication_id != self.publication.id
                || request.routing_revision != self.publication.routing_revision;
            self.has_waiting_receiver = true;
        }
    }

    fn get_next_id(&self) -> PublicationId {
        (self.publication.get_term(), self.publication.id.1 + 1)
    }

    /// Changes an index in the next publication. `routes` is `None` if the present ones hold for `value` too.
    pub(super) fn update_index(
        &mut self,
        index_id: IndexId,
        value: IndexPublication,
        routes: Option<IndexRoutes>,
    ) {
        let previous = (self.log).update_entry(self.get_next_id(), index_id, value, routes);
        let get_write_state = |value: IndexPublication| {
            (
                value.is_writable,
                value.definition_version,
                value.pressure > 0.0,
            )
        };
        self.has_urgent_change |= previous.map(get_write_state) != Some(get_write_state(value));
    }

    pub(super) fn retain_indexes(&mut self, is_kept: impl Fn(&IndexId) -> bool) {
        self.log.retain_entries(self.get_next_id(), is_kept);
    }

    /// Makes the changes since the last call a publication. `catalog_version` must be durable.
    pub(super) fn complete_publication(
        &mut self,
        context: &Context,
        catalog_version: u64,
        health: &HealthSummary,
    ) {
        let id = self.get_next_id();
        let publication = &mut self.publication;
        let is_urgent = std::mem::take(&mut self.has_urgent_change)
            || catalog_version != publication.catalog_version
            || *health != publication.health;
        if !is_urgent && self.log.change_id < id {
            return;
        }
        if catalog_version != publication.catalog_version {
            self.catalog_visible_time = None;
        }
        publication.id = id;
        publication.catalog_version = catalog_version;
        publication.routing_revision = self.log.routes_change_id;
        publication.health.clone_from(health);
        if is_urgent || !context.is_large_cluster() {
            self.is_scheduled = false;
            self.next_broadcast_time = Time::ZERO;
        }
    }

    pub(super) fn poll_publisher(
        &mut self,
        context: &mut Context,
        state: &ClusterState,
        views: &Views,
        lease_end: Time,
        mut heartbeats: BTreeMap<NodeId, MemberHeartbeat>,
    ) {
        // The poll's own time may precede a pause of the process, and a query of this node after it.
        let has_lease = context.runtime.get_lease_time() < lease_end;
        self.confirm_clocks(context, state, has_lease);
        let is_broadcast = !heartbeats.is_empty()
            || context.now >= self.next_broadcast_time
            || (has_lease && !self.is_scheduled);
        if !is_broadcast && !self.has_waiting_receiver {
            return;
        }
        let validity = has_lease.then(|| Validity::starting_at(context.lease_now));
        if has_lease {
            self.is_scheduled = true;
            self.catalog_visible_time.get_or_insert(context.lease_now);
            views.set_coordinator(true);
        }
        if is_broadcast {
            self.next_broadcast_time = context.now
                + match context.is_large_cluster() {
                    true => TIMINGS.heartbeat_timeout,
                    false => BROADCAST_INTERVAL,
                };
            self.update_receivers(state);
        }
        self.has_waiting_receiver = false;
        let clock_micros = context.read_clock();
        let has_details = context.state.get_cluster_version() >= ClusterVersion::V4;
        let mut contents = BTreeMap::<Option<PublicationId>, Content>::new();
        let routing_table = LazyCell::new(|| {
            let routes = self.log.get_routes().iter();
            Arc::new(RoutingTable {
                revision: self.publication.routing_revision,
                replicas: routes.map(|(id, routes)| (*id, routes.clone())).collect(),
            })
        });
        for (&node_id, receiver) in &mut self.receivers {
            let timing = Timing {
                clock_micros,
                validity,
                last_request: receiver.last_request,
            };
            let confirmed_requests = std::mem::take(&mut receiver.confirmed_requests);
            if has_lease && !confirmed_requests.is_empty() {
                context.send_directly(
                    node_id,
                    CoordinationMessage::ConfirmedRequests(confirmed_requests),
                );
            }
            let is_waiting = std::mem::take(&mut receiver.is_waiting);
            if std::mem::take(&mut receiver.needs_publication) || is_broadcast {
                let base_id = Some(receiver.get_base_id(context.now))
                    .filter(|base_id| self.log.supports_base(*base_id, has_details));
                let (publication, details) = (contents.entry(base_id))
                    .or_insert_with(|| {
                        let entries = self.log.collect_entries(base_id);
                        let details = (base_id.filter(|_| has_details))
                            .map(|base_id| Arc::new(self.log.collect_details(base_id)));
                        (self.publication.replace_indexes(entries), details)
                    })
                    .clone();
                receiver.sent_id = publication.id;
                if has_details && publication.indexes.count_entries() > MAX_REPEATED_ENTRY_COUNT {
                    receiver.record_large_message(context.now, publication.id);
                }
                let needs_routing =
                    has_details || receiver.routing_revision != publication.routing_revision;
                let message = match details {
                    Some(details) => CoordinationMessage::PublicationDelta {
                        publication,
                        details,
                        timing,
                    },
                    None => CoordinationMessage::Publication {
                        publication,
                        routing: needs_routing.then(|| Arc::clone(&routing_table)),
                        timing,
                    },
                };
                let message = match heartbeats.remove(&node_id) {
                    Some(heartbeat) => CoordinationMessage::MemberHeartbeat {
                        heartbeat,
                        publication: Box::new(message),
                    },
                    None => message,
                };
                context.send_directly(node_id, message);
            } else if is_waiting {
                let publication_id = self.publication.id;
                context.send_directly(
                    node_id,
                    CoordinationMessage::Extension {
                        publication_id,
                        timing,
                    },
                );
            }
            for request in receiver.arrived_requests.drain(..).filter(|_| has_lease) {
                let publication_id = self.publication.id;
                context.send_directly(
                    node_id,
                    CoordinationMessage::ProvisionalView {
                        request,
                        publication_id,
                    },
                );
            }
        }
    }

    /// A node that is not a member can still be a gateway.
    fn update_receivers(&mut self, state: &ClusterState) {
        self.receivers.retain(|node_id, receiver| {
            state.members.contains_key(node_id)
                || receiver.is_waiting
                || !receiver.arrived_requests.is_empty()
        });
        for &node_id in state.members.keys() {
            self.receivers.entry(node_id).or_default();
        }
    }
}
