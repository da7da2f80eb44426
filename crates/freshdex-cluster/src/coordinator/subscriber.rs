//! A node's side of the publications: it turns them into views for queries, and into progress for acknowledgements.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_runtime::Time;

use super::health::HealthSummary;
use super::message::{PublicationId, Timing, ViewRequest};
use super::schedule::ClockBounds;
use super::view::{Routing, RoutingRevision, View};
use super::{CoordinationMessage, CoordinatorHost, Publication};
use crate::catalog::IndexPublication;
use crate::rpc::Context;

/// A request bounds the coordinator's clock less tightly as it ages: by 0.5 ms at this age.
const CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// The least time between two requests for waiting queries, unless a view arrives in between.
const UNANSWERED_REQUEST_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) struct Subscriber {
    host: Arc<CoordinatorHost>,
    publication: Arc<Publication>,
    routing: Arc<Routing>,
    bounds: ClockBounds,
    /// The publications that are not visible yet, each with the time of the lease clock at which it is.
    scheduled: VecDeque<(Time, Arc<Publication>)>,
    visible_id: PublicationId,
    /// The indexes whose highest prepare timestamp has changed, until their replicas are woken.
    pub(crate) written_index_ids: Vec<IndexId>,
    last_request_time: Time,
    next_request_time: Time,
}

impl Subscriber {
    pub(super) fn new(host: Arc<CoordinatorHost>) -> Self {
        Self {
            host,
            publication: Arc::default(),
            routing: Arc::default(),
            bounds: ClockBounds::default(),
            scheduled: VecDeque::new(),
            visible_id: PublicationId::default(),
            written_index_ids: Vec::new(),
            last_request_time: Time::ZERO,
            next_request_time: Time::ZERO,
        }
    }

    pub(super) fn get_publication_id(&self) -> PublicationId {
        self.publication.id
    }

    pub(super) fn get_routing_revision(&self) -> RoutingRevision {
        self.routing.revision
    }

    pub(super) fn get_health(&self) -> &HealthSummary {
        &self.publication.health
    }

    fn adopt_health(&self, context: &mut Context, health: &HealthSummary) {
        let node_ids = health.diagnoses.keys().copied();
        context.unhealthy_nodes = node_ids
            .filter(|node_id| health.is_unhealthy(*node_id))
            .collect();
        let diagnosis = health.find_current_diagnosis(context.node_id);
        self.host.diagnosis.store(diagnosis.map(Arc::new));
    }

    /// `publication` must be of the adopted state's term.
    pub(super) fn receive_publication(
        &mut self,
        context: &mut Context,
        publication: Arc<Publication>,
        routing: Option<Arc<Routing>>,
        timing: Timing,
    ) {
        if publication.id < self.publication.id {
            return;
        }
        if publication.get_term() != self.publication.get_term() {
            self.bounds = ClockBounds::default();
        }
        if let Some(routing) = routing {
            self.routing = routing;
        }
        let publication = match self.publication.indexes.apply_delta(&publication.indexes) {
            Some(indexes) => publication.replace_indexes(indexes),
            None => publication,
        };
        if publication
            .indexes
            .has_index_set_changed(self.publication.id)
        {
            context
                .publications
                .retain(|index_id, _| publication.indexes.get(index_id).is_some());
        }
        for (index_id, received) in publication.indexes.list_changes(self.publication.id) {
            let known = context.publications.entry(index_id).or_default();
            // A new coordinator serves no read until the idle shards have passed its predecessor's timestamps too.
            let highest_prepare_timestamp = received
                .highest_prepare_timestamp
                .max(publication.term_start);
            if known.highest_prepare_timestamp != highest_prepare_timestamp {
                self.written_index_ids.push(index_id);
            }
            *known = IndexPublication {
                read_timestamp: known.read_timestamp,
                // A new coordinator starts from zero, but what its predecessor published stays true.
                settled_through: known.settled_through.max(received.settled_through),
                highest_prepare_timestamp,
                ..*received
            };
        }
        if publication.health != self.publication.health {
            self.adopt_health(context, &publication.health);
        }
        *self.host.publication.write() = Some(publication.clone());
        self.publication = publication;
        self.receive_extension(context, self.publication.id, timing);
    }

    pub(crate) fn receive_extension(
        &mut self,
        context: &mut Context,
        publication_id: PublicationId,
        timing: Timing,
    ) {
        if publication_id != self.publication.id
            || self.publication.get_term() != context.state.term
        {
            return;
        }
        context.observe_clock(timing.clock_micros);
        let Some(validity) = timing.validity else {
            return;
        };
        let publication = self.publication.clone();
        // The coordinator has installed its own view.
        if context.state.coordinator == context.node_id {
            return self.scheduled.push_back((validity.start, publication));
        }
        let validity =
            self.bounds
                .convert_validity(context.lease_now, validity, timing.last_request);
        self.scheduled
            .push_back((validity.visible_time, publication.clone()));
        if self.routing.revision == publication.routing_revision {
            let view = View {
                publication,
                routing: self.routing.clone(),
                validity,
            };
            self.host
                .views
                .install_view(context.lease_now, view, Time::ZERO);
            self.next_request_time = Time::ZERO;
        }
    }

    /// Raises the context's read timestamps to the visible ones, and returns whether any has advanced.
    pub(crate) fn poll_visibility(&mut self, context: &mut Context) -> bool {
        let mut has_advanced = false;
        while let Some((_, publication)) = self
            .scheduled
            .pop_front_if(|(time, _)| context.poll_lease_deadline(*time))
        {
            let previous_id = std::mem::replace(&mut self.visible_id, publication.id);
            for (index_id, visible) in publication.indexes.list_changes(previous_id) {
                if let Some(known) = context.publications.get_mut(&index_id)
                    && visible.read_timestamp > known.read_timestamp
                {
                    known.read_timestamp = visible.read_timestamp;
                    has_advanced = true;
                }
            }
        }
        has_advanced
    }

    pub(super) fn poll_request(&mut self, context: &mut Context) {
        if context.state.revision == 0 || context.state.coordinator == context.node_id {
            return;
        }
        let views = &self.host.views;
        let is_waiting =
            views.is_requested.load(Relaxed) && context.poll_deadline(self.next_request_time);
        if is_waiting {
            views.is_requested.store(false, Relaxed);
            self.next_request_time = context.now + UNANSWERED_REQUEST_INTERVAL;
        } else if context.get_elapsed(self.last_request_time) < CLOCK_SAMPLE_INTERVAL {
            return;
        }
        if !views.take_has_queries() && !is_waiting {
            return;
        }
        self.last_request_time = context.now;
        let request = ViewRequest {
            // The poll's own time may precede the arrival of a waiting query.
            send_time: context.runtime.get_lease_time(),
            publication_id: self.publication.id,
            routing_revision: self.routing.revision,
            is_waiting,
        };
        context.send_directly(
            context.state.coordinator,
            CoordinationMessage::ViewRequest(request),
        );
    }
}
