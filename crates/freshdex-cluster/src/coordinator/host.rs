//! What a node's candidate and heartbeat share with their tasks and with request handlers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result};
use freshdex_runtime::{Runtime, Time};
use freshdex_wal::Store;
use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

use super::Publication;
use super::administration::{Administration, AdministrationReply};
use super::health::Diagnosis;
use super::view::{QueryGroup, Routing, ViewContent, Views};
use crate::catalog::NodeId;
use crate::rpc::EventSink;

/// A request for a view is repeated at this interval, in case a message was lost.
const REQUEST_RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// The first repetition also waits for an ordinary GET if the answer needs one, because it would cause another.
const STORE_READ_DURATION: Duration = Duration::from_millis(30);

pub(crate) enum CoordinatorEvent {
    /// A store request has finished, or a query needs a view.
    Wake,
    /// A query waits for the owners of the index.
    IndexNeeded(IndexId),
    Administration {
        request: Administration,
        reply: oneshot::Sender<Result<AdministrationReply>>,
    },
}

pub(crate) struct CoordinatorHost {
    pub publication: RwLock<Option<Arc<Publication>>>,
    /// The last one received. Unlike that of a view, it is not confirmed.
    pub routing: ArcSwap<Routing>,
    pub views: Views,
    /// Only kept for stale reads.
    pub last_confirmed_view: ArcSwapOption<ViewContent>,
    pub stale_read_count: AtomicU64,
    /// When a lease holder sent the last publication or extension that this node has received.
    pub last_contact_time: Mutex<Time>,
    /// Set while this node is unhealthy.
    pub(super) diagnosis: ArcSwapOption<Diagnosis>,
    /// The `f32` of [`Self::get_packet_loss_ratio`].
    pub(super) loss_ratio_bits: AtomicU32,
    /// The processes that are known to use this node's store. Messages of any other are ignored.
    pub verified_peers: ArcSwap<BTreeSet<NodeId>>,
    /// Why the stored cluster state cannot be used.
    pub(super) state_error: RwLock<Option<Error>>,
    pub(super) join_error: RwLock<Option<Error>>,
    pub(super) control_store: Store,
    pub(super) transfer_store: Store,
    pub(super) runtime: Runtime,
    event_sink: EventSink<CoordinatorEvent>,
}

impl CoordinatorHost {
    pub(crate) fn new(
        runtime: Runtime,
        control_store: Store,
        transfer_store: Store,
        event_sink: EventSink<CoordinatorEvent>,
    ) -> Self {
        Self {
            publication: RwLock::default(),
            routing: ArcSwap::default(),
            views: Views::default(),
            last_confirmed_view: ArcSwapOption::empty(),
            stale_read_count: AtomicU64::new(0),
            last_contact_time: Mutex::default(),
            diagnosis: ArcSwapOption::empty(),
            loss_ratio_bits: AtomicU32::new(0),
            verified_peers: ArcSwap::default(),
            state_error: RwLock::default(),
            join_error: RwLock::default(),
            control_store,
            transfer_store,
            runtime,
            event_sink,
        }
    }

    pub(crate) fn send_event(&self, event: CoordinatorEvent) {
        (self.event_sink)(event);
    }

    /// Makes the control loop ask the coordinator for a publication, and returns the group that shares the request.
    pub(crate) fn request_view(&self) -> Arc<QueryGroup> {
        let (group, needs_poll) = self.views.register_query(self.runtime.get_lease_time());
        if needs_poll {
            self.send_event(CoordinatorEvent::Wake);
        }
        group
    }

    /// Waits until `find_answer` returns a value, which it must once the request of `group` or a later one is answered.
    pub(crate) async fn wait_for_answer<T>(
        &self,
        group: &QueryGroup,
        needs_store: bool,
        get_timeout: impl Fn() -> Duration,
        find_answer: impl Fn() -> Option<T>,
    ) -> Result<T> {
        let arrival_time = self.runtime.get_lease_time();
        let mut retry_time =
            arrival_time + REQUEST_RETRY_INTERVAL + STORE_READ_DURATION * u32::from(needs_store);
        loop {
            let change = group.changed.notified();
            if let Some(answer) = find_answer() {
                return Ok(answer);
            }
            let now = self.runtime.get_lease_time();
            if now >= arrival_time + get_timeout() {
                return Err(self.explain_outage());
            }
            if now >= retry_time {
                retry_time = now + REQUEST_RETRY_INTERVAL;
                self.request_view();
            }
            self.runtime
                .run_with_timeout(retry_time - now, change)
                .await;
        }
    }

    /// Returns the fraction of the packets to its peers that this node has lost lately.
    pub(crate) fn get_packet_loss_ratio(&self) -> f32 {
        f32::from_bits(self.loss_ratio_bits.load(Relaxed))
    }

    /// Fails if this node is unhealthy, and `is_relevant` holds for its diagnosis.
    pub(crate) fn check_health(&self, is_relevant: impl FnOnce(&Diagnosis) -> bool) -> Result<()> {
        match self
            .diagnosis
            .load()
            .as_deref()
            .filter(|diagnosis| is_relevant(diagnosis))
        {
            Some(diagnosis) => Err(Error::unavailable(format!(
                "the node is unhealthy: {}; use another node",
                diagnosis.symptom.get_description()
            ))),
            None => Ok(()),
        }
    }

    /// Returns the error for a request that needs a coordinator while this node has none.
    pub(crate) fn explain_outage(&self) -> Error {
        if let Some(error) = &*self.join_error.read() {
            return error.clone();
        }
        let store_wait_seconds = self.control_store.get_wait_duration().as_secs();
        match &*self.state_error.read() {
            Some(error) => Error::unavailable(format!("cannot read the cluster state: {error}")),
            None if store_wait_seconds > 0 => Error::unavailable(format!(
                "the object store has not answered this node for {store_wait_seconds} s, and no coordinator has confirmed its lease"
            )),
            None => Error::unavailable("the node reaches no coordinator that holds the lease"),
        }
    }
}
