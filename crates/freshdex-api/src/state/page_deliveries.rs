//! Whether the pages for a scroll's first id have reached their clients.
//!
//! Only the node with the client's connection knows that, and a forwarded call cannot be cancelled. So that node reports
//! the end of each request, and the scroll serves the first id again only once it knows the fate of the previous page.
//!
//! A slow client's page can take long to write. Meanwhile the node reports that the connection is still open. A request
//! that began before such a report is no repetition, and gets the next page.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use freshdex_core::Error;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::pinned_index::HOLDER_RETURN_TIMEOUT;
use freshdex_core::service::ProcessId;
use http::StatusCode;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{Api, BackgroundThread, Call, ContextId, call_process};
use crate::error::ApiError;

const REPORT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A concurrent request waits for about this long while the previous page is written.
const OPEN_REPORT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DeliveryReport {
    pub context_id: ContextId,
    pub request_id: u64,
    pub is_delivered: bool,
}

/// The page of `request_id` is being written, and its connection was open after the allocation of `later_request_id`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OpenConnectionReport {
    pub context_id: ContextId,
    pub request_id: u64,
    pub later_request_id: u64,
}

/// Of two reports of one request, the later one is greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DeliveryState {
    Writing { later_request_id: u64 },
    Ended { is_delivered: bool },
}

/// The reports that a scroll has received, by request id. One can overtake its request.
#[derive(Default)]
pub(super) struct PageDeliveries(watch::Sender<BTreeMap<u64, DeliveryState>>);

impl PageDeliveries {
    pub(super) fn record_report(&self, request_id: u64, state: DeliveryState) {
        self.0.send_modify(|reports| {
            let known_state = reports.entry(request_id).or_insert(state);
            *known_state = state.max(*known_state);
        });
    }

    pub(super) fn has_report(&self, request_id: u64) -> bool {
        self.0.borrow().contains_key(&request_id)
    }

    /// Waits for a state of `earlier_id` that is final, or from after the start of `request_id`. Returns `None` at
    /// `deadline`, or once `request_id` itself has a report.
    pub(super) async fn wait_for_state(
        &self,
        earlier_id: u64,
        request_id: u64,
        deadline: Instant,
    ) -> Option<DeliveryState> {
        let min_state = DeliveryState::Writing {
            later_request_id: request_id,
        };
        let find_state = |reports: &BTreeMap<u64, DeliveryState>| {
            (reports.get(&earlier_id).copied()).filter(|state| *state > min_state)
        };
        let mut receiver = self.0.subscribe();
        let report = receiver
            .wait_for(|reports| find_state(reports).is_some() || reports.contains_key(&request_id));
        _ = tokio::time::timeout_at(deadline.into(), report).await;
        find_state(&self.0.borrow())
    }

    pub(super) fn retain_reports(&self, is_needed: impl Fn(u64) -> bool) {
        (self.0).send_modify(|reports| reports.retain(|id, _| is_needed(*id)));
    }
}

/// Returns an id above those that the process has allocated before.
pub async fn fetch_request_id(api: &Api, process_id: ProcessId) -> Result<u64, ApiError> {
    let reply = call_process(api, process_id, Call::AllocateRequestId).await?;
    serde_json::from_slice(&reply.body).map_err(|error| {
        Error::internal(format!("the request id of a scroll is malformed: {error}")).into()
    })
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

    /// Sends an [`OpenConnectionReport`] in each interval in which `is_connection_open` returns true.
    pub async fn report_open_connection(
        &self,
        api: &Api,
        is_connection_open: impl Fn() -> bool,
    ) -> Infallible {
        let Some(request_id) = self.request_id.filter(|_| self.sends_report) else {
            return std::future::pending().await;
        };
        let process_id = self.context_id.process_id;
        loop {
            tokio::time::sleep(OPEN_REPORT_INTERVAL).await;
            // The id precedes the check, so a report stays true however long it is delayed.
            if let Ok(later_request_id) = fetch_request_id(api, process_id).await
                && is_connection_open()
            {
                let report = OpenConnectionReport {
                    context_id: self.context_id,
                    request_id,
                    later_request_id,
                };
                _ = call_process(api, process_id, Call::ReportOpenConnection(report)).await;
            }
        }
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
