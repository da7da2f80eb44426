//! Forwards the owners' operation results to the gateways.
//!
//! A gateway acknowledges only after a publication, which follows the owners' reports. The results travel with those
//! two messages, so they take no packet from each owner to each gateway. A gateway asks again for lost ones.

use std::collections::BTreeMap;

use freshdex_core::Timestamp;

use super::CoordinationMessage;
use crate::catalog::NodeId;
use crate::commit::BatchResults;
use crate::rpc::Context;

#[derive(Default)]
pub(super) struct ResultRelay {
    by_gateway: BTreeMap<NodeId, Vec<BatchResults>>,
    /// A publication has preceded the results of an owner that lags behind its standby.
    has_late_results: bool,
}

impl ResultRelay {
    /// `read_timestamp` is that of the batch's index.
    pub(super) fn add_results(&mut self, results: BatchResults, read_timestamp: Timestamp) {
        self.has_late_results |= results.commit_timestamp <= read_timestamp;
        let gateway = results.batch_id.gateway;
        self.by_gateway.entry(gateway).or_default().push(results);
    }

    /// `is_publication_due` means that the same poll sends a publication to every gateway.
    pub(super) fn poll_relay(&mut self, context: &mut Context, is_publication_due: bool) {
        if std::mem::take(&mut self.has_late_results) || is_publication_due {
            for (gateway, results) in std::mem::take(&mut self.by_gateway) {
                context.send_directly(gateway, CoordinationMessage::Results(results));
            }
        }
    }
}
