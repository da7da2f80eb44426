//! What a node's candidate and heartbeat share with their tasks and with request handlers.

use std::sync::Arc;

use freshdex_core::Result;
use freshdex_runtime::Runtime;
use freshdex_wal::Store;
use parking_lot::RwLock;
use tokio::sync::oneshot;

use super::Publication;
use super::administration::{Administration, AdministrationReply};
use super::election::LeaseEvent;
use super::view::{LeasedView, View};
use crate::rpc::EventSink;

pub(crate) enum CoordinatorEvent {
    Lease(LeaseEvent),
    Administration {
        request: Administration,
        reply: oneshot::Sender<Result<AdministrationReply>>,
    },
}

pub(crate) struct CoordinatorHost {
    pub publication: RwLock<Option<Arc<Publication>>>,
    /// Set while this node is the coordinator.
    pub leased_view: RwLock<Option<LeasedView>>,
    pub(super) control_store: Store,
    pub(super) transfer_store: Store,
    runtime: Runtime,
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
            leased_view: RwLock::default(),
            control_store,
            transfer_store,
            runtime,
            event_sink,
        }
    }

    pub(super) fn send_event(&self, event: CoordinatorEvent) {
        (self.event_sink)(event);
    }

    pub(crate) fn load_leased_view(&self) -> Option<View> {
        let leased = self.leased_view.read();
        leased
            .as_ref()
            .filter(|leased| self.runtime.get_time() < leased.expiry_time)
            .map(|leased| leased.view.clone())
    }
}
