//! A node's side of the publications: it turns them into views for queries, and into progress for acknowledgements.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::IndexId;
use freshdex_runtime::Time;

use super::health::HealthSummary;
use super::index_publications::{DeltaDetails, IndexEntries};
use super::message::{PublicationId, Timing, ViewRequest};
use super::view::{Routing, RoutingRevision, RoutingTable, View, ViewContent};
use super::view_requests::ViewRequestSender;
use super::{CoordinationMessage, CoordinatorHost, Publication};
use crate::catalog::IndexPublication;
use crate::rpc::Context;

/// An index with a history is writable only while the last clock reading from a lease holder is at most this old. The
/// cluster clock may have jumped since, and a write without that jump gets the timestamp of an earlier time. With the
/// clock rate margin, this stays below the 1 s tolerance of a restore.
///
/// A delayed reading can include a jump, and so look new. From cluster version 5, the age therefore also counts from
/// this node's own reading in the last heartbeat that a lease holder has answered.
const MAX_CLOCK_READING_AGE: Duration = Duration::from_millis(750);

pub(crate) struct Subscriber {
    host: Arc<CoordinatorHost>,
    publication: Arc<Publication>,
    routing: Arc<Routing>,
    request_sender: ViewRequestSender,
    /// The indexes that have changed since the last confirmed publication.
    unconfirmed_ids: BTreeSet<IndexId>,
    /// The confirmed read timestamps that the context does not have yet.
    confirmed: Vec<(IndexId, Timestamp)>,
    last_publication_request: (IndexId, Timestamp),
    /// The highest cluster clock reading that a coordinator has sent while it held the lease.
    coordinator_clock_micros: u64,
    /// The highest reading of this node that a lease holder has answered with its own.
    confirmed_report_micros: u64,
    /// The indexes whose `is_writable` in the context is cleared because of [`MAX_CLOCK_READING_AGE`].
    suspended_ids: BTreeSet<IndexId>,
    /// The indexes whose highest prepare timestamp has changed, until their replicas are woken.
    pub(crate) written_index_ids: Vec<IndexId>,
}

/// The routes that accompany a publication.
pub(crate) enum RoutingUpdate {
    Table(Option<Arc<RoutingTable>>),
    Delta(Arc<DeltaDetails>),
}

impl Subscriber {
    pub(super) fn new(host: Arc<CoordinatorHost>) -> Self {
        Self {
            host,
            publication: Arc::default(),
            routing: Arc::default(),
            request_sender: ViewRequestSender::default(),
            confirmed: Vec::new(),
            unconfirmed_ids: BTreeSet::new(),
            last_publication_request: Default::default(),
            coordinator_clock_micros: 0,
            confirmed_report_micros: 0,
            suspended_ids: BTreeSet::new(),
            written_index_ids: Vec::new(),
        }
    }

    /// Returns the newest publication that a delta can have as its base.
    pub(super) fn get_publication_id(&self) -> PublicationId {
        match self.routing.revision == self.publication.routing_revision {
            true => self.publication.id,
            false => PublicationId::default(),
        }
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
        publication: &Publication<IndexEntries>,
        routing: RoutingUpdate,
        timing: Timing,
    ) {
        if publication.id < self.publication.id {
            return;
        }
        let mut indexes = self.publication.indexes.clone();
        let removed_ids = match routing {
            RoutingUpdate::Delta(details) if details.base_id > self.get_publication_id() => return,
            RoutingUpdate::Delta(details) => {
                self.apply_route_changes(publication.routing_revision, &details);
                details.removed_ids.clone()
            }
            RoutingUpdate::Table(table) => {
                if let Some(table) = table.filter(|table| table.revision != self.routing.revision) {
                    self.set_routing(Routing {
                        revision: table.revision,
                        replicas: table.replicas.iter().cloned().collect(),
                    });
                }
                publication.indexes.list_absent_ids(&indexes)
            }
        };
        for index_id in removed_ids {
            indexes.remove_mut(&index_id);
            context.publications.remove(&index_id);
            context.served_index_ids.remove(&index_id);
        }
        for (index_id, received) in publication.indexes.list_changes(self.publication.id) {
            indexes.insert_mut(index_id, received);
            self.unconfirmed_ids.insert(index_id);
            // A lower one can come from a trailing standby's report.
            if received.read_timestamp >= publication.term_start {
                context.served_index_ids.insert(index_id);
            }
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
                ..received
            };
        }
        if publication.health != self.publication.health {
            self.adopt_health(context, &publication.health);
        }
        let publication = publication.replace_indexes(indexes);
        *self.host.publication.write() = Some(publication.clone());
        self.publication = publication;
        self.receive_extension(context, self.publication.id, timing);
    }

    fn apply_route_changes(&mut self, revision: RoutingRevision, details: &DeltaDetails) {
        if revision == self.routing.revision {
            return;
        }
        let mut replicas = self.routing.replicas.clone();
        for index_id in &details.removed_ids {
            replicas.remove_mut(index_id);
        }
        for (index_id, routes) in &details.routes {
            replicas.insert_mut(*index_id, routes.clone());
        }
        self.set_routing(Routing { revision, replicas });
    }

    fn set_routing(&mut self, routing: Routing) {
        self.routing = Arc::new(routing);
        self.host.routing.store(self.routing.clone());
    }

    /// Asks the coordinator of a large cluster for the publication that makes a commit visible.
    pub(crate) fn request_publication(
        &mut self,
        context: &mut Context,
        index_id: IndexId,
        commit_timestamp: Timestamp,
    ) {
        let request = (index_id, commit_timestamp);
        if context.is_large_cluster()
            && context.get_publication(index_id).read_timestamp < commit_timestamp
            && std::mem::replace(&mut self.last_publication_request, request) != request
        {
            let message = CoordinationMessage::PublicationRequest(index_id, commit_timestamp);
            context.send_directly(context.state.coordinator, message);
        }
    }

    pub(crate) fn receive_extension(
        &mut self,
        context: &mut Context,
        publication_id: PublicationId,
        timing: Timing,
    ) {
        if !self.is_current_publication(context, publication_id) {
            return;
        }
        context.observe_clock(timing.clock_micros);
        if timing.validity.is_none() {
            return;
        }
        self.coordinator_clock_micros = self.coordinator_clock_micros.max(timing.clock_micros);
        let age_micros = context
            .read_clock()
            .saturating_sub(self.coordinator_clock_micros);
        *self.host.last_contact_time.lock() = context
            .now
            .saturating_sub(Duration::from_micros(age_micros));
        for index_id in std::mem::take(&mut self.unconfirmed_ids) {
            let index = self.publication.indexes.get(&index_id);
            (self.confirmed).extend(index.map(|index| (index_id, index.read_timestamp)));
        }
        if context.config.allows_stale_reads {
            self.host
                .last_confirmed_view
                .store(Some(self.create_view()));
        }
        if let Some(request) = timing.last_request
            && self.routing.revision == self.publication.routing_revision
        {
            self.host
                .views
                .install_view(request.gateway_time, || self.create_view());
        }
    }

    pub(crate) fn receive_provisional_view(
        &self,
        context: &Context,
        request: Time,
        publication_id: PublicationId,
    ) {
        if self.is_current_publication(context, publication_id)
            && self.routing.revision == self.publication.routing_revision
        {
            self.host
                .views
                .install_provisional_view(request, self.create_view());
        }
    }

    pub(crate) fn receive_confirmations(&self, requests: &[Time]) {
        for &request in requests {
            self.host.views.confirm_request(request);
        }
    }

    pub(crate) fn receive_clock_confirmation(
        &mut self,
        context: &mut Context,
        report_micros: u64,
        clock_micros: u64,
    ) {
        context.observe_clock(clock_micros);
        self.confirmed_report_micros = self.confirmed_report_micros.max(report_micros);
    }

    fn is_current_publication(&self, context: &Context, publication_id: PublicationId) -> bool {
        publication_id == self.publication.id && self.publication.get_term() == context.state.term
    }

    fn create_view(&self) -> View {
        Arc::new(ViewContent {
            publication: self.publication.clone(),
            routing: self.routing.clone(),
            replica_ranks: Default::default(),
        })
    }

    /// Suspends or resumes the writes to the indexes with a history, according to [`MAX_CLOCK_READING_AGE`].
    pub(crate) fn poll_clock_reading_age(&mut self, context: &mut Context) {
        let reading_micros = match context.state.get_cluster_version() >= ClusterVersion::V5 {
            true => (self.coordinator_clock_micros).min(self.confirmed_report_micros),
            false => self.coordinator_clock_micros,
        };
        // The age is a difference of cluster clock readings, so it includes the message's delay and a stop of the monotonic clock.
        let expiry_micros = reading_micros + MAX_CLOCK_READING_AGE.as_micros() as u64;
        if context.state.retention.wall_clock.has_readings() && context.read_clock() > expiry_micros
        {
            for (index_id, _) in context.state.retention.list_windows() {
                if let Some(known) = context.publications.get_mut(&index_id)
                    && std::mem::take(&mut known.is_writable)
                {
                    self.suspended_ids.insert(index_id);
                }
            }
            return;
        }
        while let Some(index_id) = self.suspended_ids.pop_first() {
            if let Some(known) = context.publications.get_mut(&index_id) {
                let published = self.publication.indexes.get(&index_id);
                known.is_writable = published.is_some_and(|index| index.is_writable);
            }
        }
    }

    /// Raises the context's read timestamps to the visible ones, and returns whether any has advanced.
    pub(crate) fn poll_visibility(&mut self, context: &mut Context) -> bool {
        let mut has_advanced = false;
        for (index_id, read_timestamp) in self.confirmed.drain(..) {
            if let Some(known) = context.publications.get_mut(&index_id)
                && read_timestamp > known.read_timestamp
            {
                known.read_timestamp = read_timestamp;
                has_advanced = true;
            }
        }
        has_advanced
    }

    pub(super) fn poll_request(&mut self, context: &mut Context) {
        if context.state.revision == 0 {
            return;
        }
        let create_request = |send_time| ViewRequest {
            send_time,
            publication_id: self.publication.id,
            routing_revision: self.routing.revision,
            is_waiting: true,
        };
        (self.request_sender).poll_requests(context, &self.host, create_request);
    }
}
