//! Whether the pages for a scroll's first id have reached their clients.
//!
//! Only the node with the client's connection knows that, and a forwarded call cannot be cancelled. So that node reports
//! the end of each request, and the scroll serves the first id again only once it knows the fate of the previous page.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::pinned_index::HOLDER_RETURN_TIMEOUT;
use http::StatusCode;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{Api, BackgroundThread, Call, ContextId, call_process};

const REPORT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DeliveryReport {
    pub context_id: ContextId,
    pub request_id: u64,
    pub is_delivered: bool,
}

/// The reports that a scroll has received, by request id. One can overtake its request.
#[derive(Default)]
pub(super) struct PageDeliveries(watch::Sender<BTreeMap<u64, bool>>);

impl PageDeliveries {
    pub(super) fn record_report(&self, report: DeliveryReport) {
        (self.0).send_modify(|reports| _ = reports.insert(report.request_id, report.is_delivered));
    }

    /// Returns whether the request has delivered its page, or `None` without a report.
    pub(super) fn find_report(&self, request_id: u64) -> Option<bool> {
        self.0.borrow().get(&request_id).copied()
    }

    /// Returns once one of `request_ids` has a report, or at `deadline`.
    pub(super) async fn wait_for_report(&self, request_ids: &[u64], deadline: Instant) {
        let mut receiver = self.0.subscribe();
        let report =
            receiver.wait_for(|reports| request_ids.iter().any(|id| reports.contains_key(id)));
        _ = tokio::time::timeout_at(deadline.into(), report).await;
    }

    pub(super) fn remove_reports_before(&self, request_id: u64) {
        (self.0).send_modify(|reports| reports.retain(|id, _| *id >= request_id));
    }
}

/// Sends the report of a request with the first id when it is dropped.
pub struct DeliveryGuard {
    background: BackgroundThread,
    context_id: ContextId,
    /// Unset for a node that may not know the report. Its scroll is closed instead if a page may be lost.
    pub sends_report: bool,
    /// The request that may have moved the scroll.
    pub request_id: Option<u64>,
    is_delivered: bool,
}

impl DeliveryGuard {
    pub fn new(api: &Api, context_id: ContextId) -> Self {
        Self {
            background: api.background.clone(),
            context_id,
            sends_report: context_id.process_id == api.service.get_process_id()
                || api.service.get_cluster_version() >= ClusterVersion::V5,
            request_id: None,
            is_delivered: false,
        }
    }

    pub fn report_delivery(mut self) {
        self.is_delivered = true;
    }
}

impl Drop for DeliveryGuard {
    fn drop(&mut self) {
        let (context_id, is_delivered) = (self.context_id, self.is_delivered);
        let call = match self.request_id {
            Some(request_id) if self.sends_report => Call::ReportDelivery(DeliveryReport {
                context_id,
                request_id,
                is_delivered,
            }),
            Some(_) if !is_delivered => Call::CloseScrolls(Some(context_id)),
            _ => return,
        };
        self.background.spawn_job(async move |api| {
            let deadline = Instant::now() + HOLDER_RETURN_TIMEOUT;
            while let Err(error) = call_process(&api, context_id.process_id, call.clone()).await
                && error.status == StatusCode::SERVICE_UNAVAILABLE
                && Instant::now() < deadline
            {
                tokio::time::sleep(REPORT_RETRY_DELAY).await;
            }
        });
    }
}
