//! The owner's side of a [lease](crate::gateway::delete_lease) to acknowledge deletes.

use std::sync::Arc;

use freshdex_core::{Error, ErrorKind, Result};
use freshdex_wal::Epoch;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::segment_upload::fence_replaced_members;
use super::{AddressedEvent, EventSender, ReplicaEvent, ReplicaHost, ReplicaSet};
use crate::catalog::ShardKey;
use crate::commit::steady_clock::LeaseTerms;
use crate::rpc::{Context, Request, RequestKind};

/// The epochs that have granted a request.
pub(super) type Grantors = Vec<(EventSender, Epoch)>;

/// To the owner of `keys`. From cluster version 5.
#[derive(Serialize, Deserialize)]
pub(crate) struct DeleteLeaseRequest {
    pub keys: Vec<ShardKey>,
    pub terms: LeaseTerms,
    /// The owner must confirm its epochs, because the sender's cluster state may be outdated.
    pub needs_confirmation: bool,
}

impl Request for DeleteLeaseRequest {
    const KIND: RequestKind = RequestKind::DeleteLease;
    type Reply = ();
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<()> {
        let Some(&key) = self.keys.first() else {
            return Ok(());
        };
        let needs_confirmation = self.needs_confirmation;
        let (sender, grant) = oneshot::channel();
        (host.event_sink)(AddressedEvent {
            key,
            generation: 0,
            event: ReplicaEvent::DeleteLeaseRequested(self, sender),
        });
        let grantors = (grant.await).map_err(|_| Error::unavailable("the node is stopping"))??;
        if needs_confirmation && fence_replaced_members(host, &grantors, false).await > 0 {
            return Err(create_owner_error(key));
        }
        Ok(())
    }
}

fn create_owner_error(key: ShardKey) -> Error {
    Error::unavailable(format!("the node does not own shard {}", key.shard_id))
}

impl ReplicaSet {
    pub(super) fn grant_delete_lease(
        &mut self,
        context: &Context,
        request: &DeleteLeaseRequest,
    ) -> Result<Grantors> {
        let grant_lease = |&key: &ShardKey| {
            let (owner, _) = (self.find_owner(key)).ok_or_else(|| create_owner_error(key))?;
            let epoch = owner.participant.grant_delete_lease(context, request.terms);
            let epoch = epoch.ok_or_else(|| {
                let message = format!("its gc_deletes may have passed on shard {}", key.shard_id);
                Error::new(ErrorKind::OutcomeUnknown, message)
            })?;
            Ok((owner.events.clone(), epoch))
        };
        request.keys.iter().map(grant_lease).collect()
    }
}
