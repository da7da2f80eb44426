//! Calls between the REST layers of two nodes, for the scrolls, points in time and tasks that one of them holds.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use freshdex_core::service::CallHandler;
use freshdex_core::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::rpc::{Request, RequestKind};

#[derive(Serialize, Deserialize)]
pub(crate) struct ForwardedCall(pub Bytes);

impl Request for ForwardedCall {
    const KIND: RequestKind = RequestKind::Forwarded;
    type Reply = Bytes;
    type Server = OnceLock<CallHandler>;

    fn estimate_reply_bytes(reply: &Bytes) -> usize {
        reply.len()
    }

    async fn handle_request(self, handler: &Arc<Self::Server>) -> Result<Bytes> {
        let handler = handler
            .get()
            .ok_or_else(|| Error::unavailable("the node does not serve clients yet"))?;
        handler(self.0).await
    }
}
