//! The requests that run in the process that holds a context.

use std::time::{Duration, Instant};

use bytes::Bytes;
use freshdex_core::pinned_index::HOLDER_RETURN_TIMEOUT;
use freshdex_core::service::ProcessId;
use freshdex_core::{Error, ErrorKind};
use futures::future::join_all;
use http::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Api;
use super::page_deliveries::{DeliveryReport, DeliveryState, OpenConnectionReport};
use super::point_in_time::{list_points_in_time, search_point_in_time};
use super::scroll::{allocate_request_id, read_scroll_page, record_delivery};
use super::{ContextId, FirstIdRequest, PageRequest};
use crate::error::{ApiError, add_error_header};
use crate::index_permission::IndexPermission;
use crate::response::{JSON_CONTENT_TYPE, Response, create_json_response, create_response};

const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// An id of `None` selects all. The calls that close or list contexts answer with a JSON array.
#[derive(Clone, Serialize, Deserialize)]
pub enum Call {
    ReadScroll(PageRequest),
    CloseScrolls(Option<ContextId>),
    SearchPointInTime {
        id: ContextId,
        keep_alive: Option<Duration>,
        url_query: String,
        body: Bytes,
    },
    ClosePointsInTime(Option<ContextId>),
    ListPointsInTime,
    /// Waits up to `timeout` for the task's completion, and fails if that takes longer.
    GetTask {
        id: ContextId,
        timeout: Option<Duration>,
    },
    /// Lists the running tasks whose action matches one of the comma-separated patterns.
    ListTasks {
        id: Option<ContextId>,
        action_patterns: String,
        cancels: bool,
    },
    /// An idempotent form of [`Self::ReadScroll`] for the first id.
    ReadNextPage(PageRequest, FirstIdRequest),
    /// Returns an id for [`FirstIdRequest`].
    AllocateRequestId,
    /// A call of a key with index patterns.
    Restricted(IndexPermission, Box<Call>),
    /// A [`Self::ReadNextPage`] that a [`Self::ReportDelivery`] follows. From cluster version 5, or within one process.
    ReadReportedPage(PageRequest, FirstIdRequest),
    ReportDelivery(DeliveryReport),
    /// Precedes a [`Self::ReportDelivery`] if the page takes long to write.
    ReportOpenConnection(OpenConnectionReport),
}

/// Fails with status 404 if the process has left the cluster, and with 503 if the call may or may not have run.
pub async fn call_process(
    api: &Api,
    process_id: ProcessId,
    call: Call,
) -> Result<Response, ApiError> {
    if process_id == api.service.get_process_id() {
        return serve_call(api, call).await;
    }
    let timeout = match call {
        Call::ReadScroll(_)
        | Call::ReadNextPage(..)
        | Call::ReadReportedPage(..)
        | Call::ReportDelivery(_)
        | Call::ReportOpenConnection(_)
        | Call::AllocateRequestId
        | Call::SearchPointInTime { .. } => HOLDER_RETURN_TIMEOUT,
        _ => Duration::ZERO,
    };
    let deadline = Instant::now() + timeout;
    check_membership(api, process_id, deadline).await?;
    let permission = IndexPermission::get_current();
    let call = match permission.is_restricted() {
        true => Call::Restricted(permission, call.into()),
        false => call,
    };
    let encoded_call = postcard::to_stdvec(&call).map_err(create_encoding_error)?;
    let reply = api
        .service
        .call_process(process_id, encoded_call.into())
        .await;
    if reply.is_err() {
        check_membership(api, process_id, deadline).await?;
    }
    let reply = reply?;
    let (status, body): (u16, &[u8]) =
        postcard::from_bytes(&reply).map_err(create_encoding_error)?;
    let status = StatusCode::from_u16(status).map_err(create_encoding_error)?;
    let response = create_response(status, JSON_CONTENT_TYPE, reply.slice_ref(body));
    Ok(add_error_header(response))
}

/// Waits until `deadline` for an absent process.
///
/// This node's list may be outdated, so only the coordinator's shows that a process has left.
async fn check_membership(
    api: &Api,
    process_id: ProcessId,
    deadline: Instant,
) -> Result<(), Error> {
    let service = &api.service;
    while !service.list_process_ids().contains(&process_id) && Instant::now() < deadline {
        tokio::time::sleep(MEMBERSHIP_POLL_INTERVAL).await;
    }
    if service.list_process_ids().contains(&process_id)
        || service
            .fetch_members()
            .await?
            .absence_revisions
            .contains_key(&process_id)
    {
        return Ok(());
    }
    Err(Error::new(
        ErrorKind::SnapshotLost,
        format!("node [{process_id:x}], which held the search context, has left the cluster"),
    ))
}

/// Concatenates the arrays that `call` returns in every process, or only in that of `id`.
pub async fn call_all_processes(
    api: &Api,
    id: Option<ContextId>,
    call: Call,
) -> Result<Vec<Value>, ApiError> {
    let process_ids = match id {
        Some(id) => vec![id.process_id],
        None => Vec::from_iter(
            api.service
                .fetch_members()
                .await?
                .absence_revisions
                .into_keys(),
        ),
    };
    let calls = process_ids
        .into_iter()
        .map(|process_id| call_process(api, process_id, call.clone()));
    let mut elements = Vec::new();
    for result in join_all(calls).await {
        let response = match result {
            // The tasks of a process end when it leaves the cluster, and its other contexts expire.
            Err(error) if error.status == StatusCode::NOT_FOUND => continue,
            result => result?,
        };
        elements.extend(
            serde_json::from_slice::<Vec<Value>>(&response.body).map_err(create_encoding_error)?,
        );
    }
    Ok(elements)
}

fn create_encoding_error(error: impl std::fmt::Display) -> Error {
    Error::internal(format!("a forwarded call is malformed: {error}"))
}

pub(super) async fn serve_encoded_call(
    api: &Api,
    encoded_call: &[u8],
) -> freshdex_core::Result<Bytes> {
    let call = postcard::from_bytes(encoded_call).map_err(create_encoding_error)?;
    let response = serve_call(api, call)
        .await
        .unwrap_or_else(|error| error.to_response());
    let reply = postcard::to_stdvec(&(response.status.as_u16(), response.body))
        .map_err(create_encoding_error)?;
    Ok(reply.into())
}

async fn serve_call(api: &Api, call: Call) -> Result<Response, ApiError> {
    let contexts = &api.contexts;
    let format_ids = |ids: Vec<ContextId>| Value::from_iter(ids.iter().map(ContextId::to_string));
    let body = match call {
        Call::ReadScroll(request) => return read_scroll_page(api, request, None, false).await,
        Call::ReadNextPage(request, origin) => {
            return read_scroll_page(api, request, Some(origin), false).await;
        }
        Call::ReadReportedPage(request, origin) => {
            return read_scroll_page(api, request, Some(origin), true).await;
        }
        Call::ReportDelivery(report) => {
            let is_delivered = report.is_delivered;
            let state = DeliveryState::Ended { is_delivered };
            record_delivery(api, report.context_id, report.request_id, state)?;
            Value::Null
        }
        Call::ReportOpenConnection(report) => {
            let later_request_id = report.later_request_id;
            let state = DeliveryState::Writing { later_request_id };
            record_delivery(api, report.context_id, report.request_id, state)?;
            Value::Null
        }
        Call::SearchPointInTime {
            id,
            keep_alive,
            url_query,
            body,
        } => {
            return search_point_in_time(api, id, keep_alive, &url_query, body).await;
        }
        Call::Restricted(permission, call) => {
            return Box::pin(permission.run_request(serve_call(api, *call))).await;
        }
        Call::AllocateRequestId => json!(allocate_request_id()),
        Call::CloseScrolls(id) => format_ids(contexts.scrolls.remove_contexts(id)),
        Call::ClosePointsInTime(id) => format_ids(contexts.points_in_time.remove_contexts(id)),
        Call::ListPointsInTime => list_points_in_time(api),
        Call::GetTask { id, timeout } => contexts.tasks.describe_task(id, timeout).await?,
        Call::ListTasks {
            id,
            action_patterns,
            cancels,
        } => json!(contexts.tasks.list_tasks(id, &action_patterns, cancels)),
    };
    Ok(create_json_response(&body))
}
