//! The endpoints of scrolls and points in time.

use std::time::{Duration, Instant};

use freshdex_core::Error;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::{create_unsupported_error, parse_duration};
use freshdex_core::pinned_index::HOLDER_RETURN_TIMEOUT;
use http::StatusCode;
use serde_json::{Value, json};

use super::Request;
use crate::access::{Role, check_role};
use crate::budget::check_overdraft;
use crate::error::ApiError;
use crate::limits::{MAX_CLOSED_CONTEXT_COUNT, MAX_KEEP_ALIVE, check_limit};
use crate::response::{Response, create_json_response};
use crate::route::Endpoint;
use crate::search::{SearchScope, parse_optional_object};
use crate::state::parse_search_request;
use crate::state::{
    Call, ContextId, DeliveryGuard, FirstIdRequest, PageRequest, PointInTime, ScrollContext,
    ScrollId, call_all_processes, call_process, check_year_numbers, fetch_request_id,
};

const FORWARDING_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_OPENING_ATTEMPT_COUNT: usize = 3;

fn parse_keep_alive(
    name: &str,
    value: Option<&JsonValue<'_>>,
) -> Result<Option<Duration>, ApiError> {
    let Some(value) = value else { return Ok(None) };
    match parse_duration(name, value.expect_text(name)?)? {
        duration if duration <= MAX_KEEP_ALIVE => Ok(Some(duration)),
        _ => Err(value.create_type_error(name, "at most 24h").into()),
    }
}

fn parse_id<T>(
    name: &str,
    value: &JsonValue<'_>,
    parse_text: fn(&str) -> Option<T>,
) -> Result<T, ApiError> {
    let id = parse_text(value.expect_text(name)?);
    Ok(id.ok_or_else(|| value.create_type_error(name, "an id from an earlier response"))?)
}

/// Returns the members `names`, of which the first is an id, from the body, the URL parameters or the path.
fn read_members<'a, const COUNT: usize>(
    request: &'a Request<'_>,
    names: [&str; COUNT],
) -> Result<[Option<JsonValue<'a>>; COUNT], ApiError> {
    let body = parse_optional_object(&request.body)?;
    if let Some((name, _)) = body
        .expect_object("request body")?
        .find(|(name, _)| !names.contains(name))
    {
        return Err(create_unsupported_error(name, "request body").into());
    }
    let mut members = names.map(|name| {
        body.find_member(name)
            .or(request.parameters.find_value(name))
            .cloned()
    });
    if let (None, Some(id)) = (&members[0], request.route.key.as_deref()) {
        members[0] = Some(JsonValue::String(id.into()));
    }
    Ok(members)
}

/// The client has no id before the first page, so a snapshot that is lost until then is replaced.
pub async fn open_scroll(request: &mut Request<'_>) -> Result<Response, ApiError> {
    for _ in 0..MAX_OPENING_ATTEMPT_COUNT {
        match read_first_page(request).await {
            Err(error) if error.error_type == "search_context_missing_exception" => {}
            result => return result,
        }
    }
    let message =
        format!("the scroll has lost {MAX_OPENING_ATTEMPT_COUNT} snapshots before its first page");
    Err(Error::unavailable(message).into())
}

async fn read_first_page(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let api = request.api;
    let keep_alive = parse_keep_alive("scroll", request.parameters.find_value("scroll"))?;
    let index = request.find_cached_index().await?;
    let scope = request.create_scope(&index);
    let search =
        parse_search_request(api, &index, &request.body, &request.parameters, &scope).await?;
    search
        .validate_scroll()
        .map_err(ApiError::failed_validation)?;
    check_year_numbers(api, &index, None, &search).await?;
    let mut context = ScrollContext::open_scroll(api, index, search).await?;
    let context_id = ContextId::generate_id(api.service.get_process_id());
    let page_request = PageRequest {
        id: ScrollId {
            context_id,
            page_number: 0,
        },
        keep_alive,
        is_total_integer: request.parameters.get_flag("rest_total_hits_as_int")?,
    };
    let response = context
        .read_page(api, page_request, request.start_time)
        .await?;
    let pinned = context.pinned.clone();
    api.contexts.scrolls.insert_context(
        context_id,
        context.into(),
        pinned,
        keep_alive.unwrap_or_default(),
    );
    Ok(response)
}

/// Confirms the node's catalog, in which the index of a context may have ended while the node was cut off. It precedes the
/// call to the context's node, which a client's timeout cannot cancel.
async fn confirm_catalog(request: &Request<'_>) -> Result<(), ApiError> {
    let confirmation = request.api.service.get_templates();
    request.run_until_abandoned(confirmation).await.map(drop)
}

pub async fn continue_scroll(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let [id, keep_alive] = read_members(request, ["scroll_id", "scroll"])?;
    let id = id.ok_or_else(|| ApiError::failed_validation("[scroll_id] is missing"))?;
    let id = parse_id("scroll_id", &id, ScrollId::parse_text)?;
    let page_request = PageRequest {
        id,
        keep_alive: parse_keep_alive("scroll", keep_alive.as_ref())?,
        is_total_integer: request.parameters.get_flag("rest_total_hits_as_int")?,
    };
    confirm_catalog(request).await?;
    if !id.is_first() {
        let call = Call::ReadScroll(page_request);
        let read = call_process(request.api, id.context_id.process_id, call);
        return request.run_until_abandoned(read).await;
    }
    check_overdraft(&request.api.response_budget)?;
    let mut delivery = DeliveryGuard::new(request.api, id.context_id);
    let read = request.run_until_abandoned(read_next_page(request, page_request, &mut delivery));
    // A page that is abandoned does not count as returned, so the client's repetition gets it.
    let result = request.run_while_connected(read).await?;
    // The client may have left while this process was paused.
    request.run_while_connected(async {}).await?;
    let mut pending_delivery: Option<Box<dyn std::any::Any + Send + Sync>> = None;
    match &result {
        Ok(response) if response.status == StatusCode::OK => match has_hits(response) {
            true => pending_delivery = Some(Box::new(delivery)),
            false => delivery.report_delivery(),
        },
        // The scroll's process has refused the request, so there is no lost page to close the scroll for.
        Ok(_) if !delivery.sends_report => delivery.request_id = None,
        _ => {}
    }
    match result {
        // The scroll may have moved, and a repetition with this id would move it again.
        Err(error) if error.status == StatusCode::SERVICE_UNAVAILABLE => {
            Err(id.context_id.create_lost_error(&error.reason).into())
        }
        result => Ok(Response {
            advanced_scroll_id: Some(id.context_id),
            delivery: pending_delivery,
            ..result?
        }),
    }
}

/// Serves the first id of a scroll. It repeats a failed call, because the scroll's process recognizes duplicates.
async fn read_next_page(
    request: &Request<'_>,
    page_request: PageRequest,
    delivery: &mut DeliveryGuard,
) -> Result<Response, ApiError> {
    let service = &request.api.service;
    let id = page_request.id;
    let process_id = id.context_id.process_id;
    let mut pending_call = None;
    let deadline = Instant::now() + HOLDER_RETURN_TIMEOUT;
    // An absent process may still receive an earlier request of the client, which then moves the scroll before this one.
    let mut was_holder_absent = !service.list_process_ids().contains(&process_id);
    loop {
        let may_have_run = pending_call.is_some();
        let attempt = async {
            let call = match pending_call.take() {
                Some(call) => call,
                None => create_next_page_call(request, page_request, delivery).await?,
            };
            call_process(request.api, process_id, pending_call.insert(call).clone()).await
        };
        match attempt.await {
            Err(error)
                if error.status == StatusCode::SERVICE_UNAVAILABLE && Instant::now() < deadline =>
            {
                was_holder_absent = true;
                tokio::time::sleep(FORWARDING_RETRY_DELAY).await;
            }
            // A concurrent request has overtaken this one.
            Ok(Response {
                status: StatusCode::CONFLICT,
                ..
            }) if !may_have_run => pending_call = None,
            Err(error) if error.status == StatusCode::CONFLICT && !may_have_run => {
                pending_call = None
            }
            Ok(response) if was_holder_absent && may_skip_page(&response, id) => {
                let reason = "a request that was repeated during the absence of its node may have skipped a page";
                return Err(id.context_id.create_lost_error(reason).into());
            }
            result => return result,
        }
    }
}

/// A forwarded call cannot be cancelled. Waiting for its id keeps it from a paused process, which would run it after the
/// client's timeout.
async fn create_next_page_call(
    request: &Request<'_>,
    page_request: PageRequest,
    delivery: &mut DeliveryGuard,
) -> Result<Call, ApiError> {
    let process_id = page_request.id.context_id.process_id;
    delivery.request_id = None;
    let request_id = fetch_request_id(request.api, process_id).await?;
    let origin = FirstIdRequest {
        request_id,
        is_connection_reused: request.is_connection_reused,
    };
    delivery.request_id = Some(request_id);
    Ok(match delivery.sends_report {
        true => Call::ReadReportedPage(page_request, origin),
        false => Call::ReadNextPage(page_request, origin),
    })
}

/// Returns whether the client can miss a page after `response`, if an unanswered call has moved the scroll.
fn may_skip_page(response: &Response, id: ScrollId) -> bool {
    matches!(
        response.status,
        StatusCode::TOO_MANY_REQUESTS | StatusCode::CONFLICT
    ) || is_later_page(response, id)
}

/// Returns whether `response` is a page after the one that `id` names. `_scroll_id` is the last member of a page.
fn is_later_page(response: &Response, id: ScrollId) -> bool {
    let next_id = ScrollId {
        page_number: id.page_number + 1,
        ..id
    };
    response.status == StatusCode::OK
        && !response
            .body
            .ends_with(format!("\"{next_id}\"}}").as_bytes())
}

/// Returns whether `response` is a page with hits. After the first page, only `_scroll_id` follows the array of hits.
fn has_hits(response: &Response) -> bool {
    // A scroll id contains no bracket.
    let array_end = response.body.iter().rposition(|&byte| byte == b']');
    response.status == StatusCode::OK
        && array_end.is_some_and(|end| !response.body[..end].ends_with(b"["))
}

/// Returns the ids in the member `name`: an array, or a comma-separated list. `None` is `_all`.
fn list_ids(
    request: &Request<'_>,
    name: &str,
    parse_text: fn(&str) -> Option<ContextId>,
) -> Result<Vec<Option<ContextId>>, ApiError> {
    if request.route.endpoint == Endpoint::CloseAllPointsInTime {
        return Ok(vec![None]);
    }
    let [lists] = read_members(request, [name])?;
    let mut ids = Vec::new();
    for list in lists.iter().flat_map(JsonValue::list_elements) {
        for text in list.expect_text(name)?.split(',') {
            if text == "_all" {
                check_role(request.role, Role::Admin)?;
                return Ok(vec![None]);
            }
            ids.push(Some(parse_id(
                name,
                &JsonValue::String(text.into()),
                parse_text,
            )?));
            check_limit("ids", ids.len(), MAX_CLOSED_CONTEXT_COUNT)?;
        }
    }
    if ids.is_empty() {
        return Err(ApiError::failed_validation(format!("[{name}] is missing")));
    }
    Ok(ids)
}

pub async fn close_scrolls(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let parse_text = |text: &str| Some(ScrollId::parse_text(text)?.context_id);
    let mut freed_count = 0;
    for id in list_ids(request, "scroll_id", parse_text)? {
        freed_count += call_all_processes(request.api, id, Call::CloseScrolls(id))
            .await?
            .len();
    }
    let mut response = create_json_response(&json!({"succeeded": true, "num_freed": freed_count}));
    if freed_count == 0 {
        response.status = StatusCode::NOT_FOUND;
    }
    Ok(response)
}

pub async fn open_point_in_time(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let api = request.api;
    let keep_alive = parse_keep_alive("keep_alive", request.parameters.find_value("keep_alive"))?;
    let keep_alive =
        keep_alive.ok_or_else(|| ApiError::failed_validation("[keep_alive] is missing"))?;
    let index = request.find_cached_index().await?;
    let pinned = api.service.clone().pin_index(&index).await?;
    let id = ContextId::generate_id(api.service.get_process_id());
    let creation_millis = jiff::Timestamp::now().as_millisecond();
    let shard_count = index.definition.get_shard_count();
    let scope = SearchScope {
        pinned_millis: Some(creation_millis),
        ..request.create_scope(&index)
    };
    api.contexts.points_in_time.insert_context(
        id,
        PointInTime {
            index,
            pinned: pinned.clone(),
            scope,
        },
        pinned,
        keep_alive,
    );
    Ok(create_json_response(&json!({
        "pit_id": id.to_string(),
        "_shards": {"total": shard_count, "successful": shard_count, "skipped": 0, "failed": 0},
        "creation_time": creation_millis,
    })))
}

/// Handles a search whose path has no index.
pub async fn search_point_in_time(request: &mut Request<'_>) -> Result<Response, ApiError> {
    if request.parameters.find_value("scroll").is_some() {
        return Err(ApiError::failed_validation(
            "[scroll] needs exactly one index, and no [pit]",
        ));
    }
    let body = request.body.clone();
    let parse = move || parse_point_in_time(&parse_optional_object(&body)?);
    let point = request
        .api
        .body_reader
        .run_sized_work(request.body.len(), parse);
    let Some((id, keep_alive)) = point.await? else {
        return super::search::search_indexes(request).await;
    };
    let call = Call::SearchPointInTime {
        id,
        keep_alive,
        url_query: request.parameters.format_query(),
        body: request.body.clone(),
    };
    confirm_catalog(request).await?;
    call_process(request.api, id.process_id, call).await
}

fn parse_point_in_time(
    body: &JsonValue<'_>,
) -> Result<Option<(ContextId, Option<Duration>)>, ApiError> {
    let Some(point) = body.find_member("pit") else {
        return Ok(None);
    };
    if let Some((name, _)) = point
        .expect_object("pit")?
        .find(|(name, _)| !matches!(*name, "id" | "keep_alive"))
    {
        return Err(create_unsupported_error(name, "pit").into());
    }
    let id = parse_id(
        "id",
        point.find_member("id").unwrap_or(&JsonValue::Null),
        ContextId::parse_text,
    )?;
    let keep_alive = parse_keep_alive("keep_alive", point.find_member("keep_alive"))?;
    Ok(Some((id, keep_alive)))
}

pub async fn close_points_in_time(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let mut closed_ids = Vec::new();
    for id in list_ids(request, "pit_id", ContextId::parse_text)? {
        let open_ids = call_all_processes(request.api, id, Call::ClosePointsInTime(id)).await?;
        closed_ids.extend(id.map_or(open_ids, |id| vec![json!(id.to_string())]));
    }
    let results = closed_ids
        .into_iter()
        .map(|id| json!({"successful": true, "pit_id": id}));
    Ok(create_json_response(
        &json!({"pits": Value::from_iter(results)}),
    ))
}

pub async fn list_points_in_time(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let points = call_all_processes(request.api, None, Call::ListPointsInTime).await?;
    Ok(create_json_response(&json!({"pits": points})))
}
