//! Fetches read timestamps from the coordinator.
//!
//! Invariant: a query uses a view that was read, within the coordinator's lease, after the query started. It then
//! covers every acknowledged write and everything that an earlier query has seen.

use std::sync::Arc;

use freshdex_core::{Error, Result};
use freshdex_runtime::Time;
use tokio::sync::{mpsc, oneshot};

use super::call::{Alternative, create_reply_error};
use crate::message::{Reply, Request, Routing, ViewTimestamps};
use crate::node::Shared;

pub(crate) type ViewRequests = mpsc::UnboundedSender<oneshot::Sender<Result<View>>>;

#[derive(Clone)]
pub(crate) struct View {
    pub timestamps: Arc<ViewTimestamps>,
    pub routing: Arc<Routing>,
}

pub(crate) struct LeasedView {
    pub expiry_time: Time,
    pub view: View,
}

impl Shared {
    pub(super) fn load_leased_view(&self) -> Option<View> {
        let leased = self.leased_view.read();
        leased
            .as_ref()
            .filter(|leased| self.runtime.get_time() < leased.expiry_time)
            .map(|leased| leased.view.clone())
    }

    pub(crate) async fn fetch_view(&self) -> Result<View> {
        if let Some(view) = self.load_leased_view() {
            return Ok(view);
        }
        let (sender, receiver) = oneshot::channel();
        drop(self.view_requests.send(sender));
        receiver
            .await
            .unwrap_or_else(|_| Err(Error::unavailable("the node is stopping")))
    }

    /// Serves all waiting queries with one call. A query that arrives during a call waits for the next one.
    pub(crate) async fn run_view_fetcher(
        self: Arc<Self>,
        mut requests: mpsc::UnboundedReceiver<oneshot::Sender<Result<View>>>,
    ) {
        let (mut waiters, mut known) = (Vec::new(), Arc::<Routing>::default());
        while requests.recv_many(&mut waiters, usize::MAX).await > 0 {
            let (coordinator, request) = (
                self.state.load().coordinator,
                Request::View {
                    known_routing: known.revision,
                },
            );
            let view = match self
                .call_node(coordinator, request, Alternative::Successor)
                .await
            {
                Ok(Reply::View {
                    timestamps,
                    routing,
                }) => {
                    known = routing.unwrap_or(known);
                    Ok(View {
                        timestamps,
                        routing: known.clone(),
                    })
                }
                Ok(reply) => Err(create_reply_error(&reply)),
                Err(error) => Err(Error::new(
                    error.kind,
                    format!("cannot reach a coordinator: {error}"),
                )),
            };
            waiters
                .drain(..)
                .for_each(|waiter| drop(waiter.send(view.clone())));
        }
    }
}
