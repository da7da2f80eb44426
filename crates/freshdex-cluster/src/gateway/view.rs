//! Fetches read timestamps from the coordinator.
//!
//! Invariant: a query uses a view that was read, within the coordinator's lease, after the query started. It then
//! covers every acknowledged write and everything that an earlier query has seen.

use std::sync::Arc;

use freshdex_core::{Error, Result};
use tokio::sync::{mpsc, oneshot};

use super::Gateway;
use crate::coordinator::view::{Routing, View, ViewReply, ViewRequest};
use crate::metrics::Stage;
use crate::rpc::Alternative;

pub(crate) type ViewRequests = mpsc::UnboundedSender<oneshot::Sender<Result<View>>>;

impl Gateway {
    pub(crate) async fn fetch_view(&self) -> Result<View> {
        let _timer = self
            .metrics
            .start_timer(Stage::ReadTimestamp, &self.runtime);
        if let Some(view) = self.coordinator.load_leased_view() {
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
                self.endpoint.state.load().coordinator,
                ViewRequest {
                    known_routing: known.revision,
                },
            );
            let view = match self
                .endpoint
                .call_node(
                    &self.coordinator,
                    coordinator,
                    request,
                    Alternative::Successor,
                )
                .await
            {
                Ok(ViewReply {
                    timestamps,
                    routing,
                }) => {
                    known = routing.unwrap_or(known);
                    Ok(View {
                        timestamps,
                        routing: known.clone(),
                    })
                }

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
