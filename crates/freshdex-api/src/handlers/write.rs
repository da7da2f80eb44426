//! `_bulk`, and the single-document writes.

use std::borrow::Cow;
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::json::decode_text;
use freshdex_core::service::Index;
use futures::future::join_all;
use http::StatusCode;

use super::active_shards::{ActiveShards, wait_for_each_shard};
use super::{Request, parse_index_name};
use crate::dispatch::Api;
use crate::error::ApiError;
use crate::response::{JSON_CONTENT_TYPE, Response, create_response};
use crate::route::{Endpoint, Route};
use crate::scheduler::defer_completion;
use crate::write::{Action, ActionMetadata, Batch, BatchResult, Bulk, ResponseFormat, Target};

/// Writing one item of a response takes as long as parsing about this many bytes.
const RESPONSE_ITEM_COST_BYTES: usize = 32;

/// Fails if `prefix` starts the body of a write whose first index admits no large request now. An invalid request
/// passes, because its handler reports that.
pub async fn check_write_prefix(
    api: &Api,
    route: &Route<'_>,
    prefix: &[u8],
) -> Result<(), ApiError> {
    let path_name = route.index_name.as_deref();
    let index_name = match route.endpoint {
        Endpoint::Bulk => Bulk::default()
            .parse_items(prefix, path_name)
            .unwrap_or_default(),
        Endpoint::WriteDocument(_) => path_name.map(str::to_owned),
        _ => return Ok(()),
    };
    if let Ok(name) = parse_index_name(index_name.as_deref())
        && let Ok(index) = api.service.find_cached_index(name).await
    {
        api.service.check_write_admission(&index, prefix.len())?;
    }
    Ok(())
}

pub async fn write_bulk(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let (api, start_time) = (request.api, request.start_time);
    let format = ResponseFormat::new(
        parse_is_refresh_forced(request)?,
        request.filter_path.as_ref(),
    );
    let body = std::mem::take(&mut request.body);
    let body_bytes = body.len();
    let request = &*request;
    let (mut bulk, indexes) = parse_bulk(request, body).await?;
    let item_count = bulk.get_item_count();
    let mut commits = Vec::with_capacity(indexes.len());
    for (batch, index) in bulk.batches.iter_mut().zip(indexes) {
        let batch_bytes = body_bytes * batch.get_item_count() / item_count;
        commits.push(async move { commit_batch(request, &index?, batch, batch_bytes).await });
    }
    let results = join_all(commits).await;
    if let Some(error) = find_common_error(&results) {
        return Err(error.clone());
    }
    let cost_bytes = item_count * RESPONSE_ITEM_COST_BYTES;
    let write = move || Ok(bulk.write_response(&results, format, start_time.elapsed()));
    Ok(create_response(
        StatusCode::OK,
        JSON_CONTENT_TYPE,
        api.body_reader.run_sized_work(cost_bytes, write).await?,
    ))
}

/// Returns the parsed `body`, and the index of each of its batches.
async fn parse_bulk(
    request: &Request<'_>,
    body: Bytes,
) -> Result<(Bulk, Vec<Result<Index, ApiError>>), ApiError> {
    let api = request.api;
    let default_name: Option<Arc<str>> = request.route.index_name.as_deref().map(Arc::from);
    let mut bulk = Bulk::default();
    let mut indexes = Vec::new();
    loop {
        // The first step ends at the first action line.
        let is_short_step = indexes.is_empty() && body.starts_with(b"{");
        let size_bytes = if is_short_step { 0 } else { body.len() };
        let step_body = body.clone();
        let step_name = default_name.clone();
        let parse = move || Ok((bulk.parse_items(&step_body, step_name.as_deref())?, bulk));
        let next_name;
        (next_name, bulk) = api.body_reader.run_sized_work(size_bytes, parse).await?;
        let Some(name) = next_name else { break };
        let index = match parse_index_name(Some(&name)) {
            Ok(name) => api
                .service
                .find_cached_index(name)
                .await
                .map_err(ApiError::from),
            Err(error) => Err(error),
        };
        if let (Ok(index), true) = (&index, indexes.is_empty()) {
            api.service.check_write_admission(index, body.len())?;
        }
        let target = match &index {
            Ok(index) => Target::Index(index.definition.clone()),
            Err(error) if error.is_permanent() => Target::Unresolved {
                name,
                error: Box::new(error.clone()),
            },
            Err(error) => return Err(error.clone()),
        };
        bulk.add_target(target, body.len());
        indexes.push(index);
    }
    if indexes.is_empty() {
        return Err(ApiError::missing_body());
    }
    Ok((bulk, indexes))
}

/// Returns the error that the whole request gets, if every batch failed with its status.
fn find_common_error(results: &[BatchResult]) -> Option<&ApiError> {
    let first_error = results.first()?.as_ref().err()?;
    let has_same_status = |result: &BatchResult| {
        result
            .as_ref()
            .is_err_and(|error| error.status == first_error.status)
    };
    results.iter().all(has_same_status).then_some(first_error)
}

pub async fn write_document(
    request: &mut Request<'_>,
    action: Action,
) -> Result<Response, ApiError> {
    let api = request.api;
    let format = ResponseFormat::new(parse_is_refresh_forced(request)?, None);
    let mut metadata = ActionMetadata::new(
        action,
        request
            .route
            .key
            .take()
            .map(|key| Cow::Owned(key.into_owned())),
    );
    for (name, value) in request.parameters.list_values() {
        if ActionMetadata::PARAMETERS.contains(&name) {
            metadata.set_parameter(name, value)?;
        }
    }
    let body = std::mem::take(&mut request.body);
    let body_bytes = body.len();
    if action != Action::Delete && body_bytes == 0 {
        return Err(ApiError::missing_body());
    }
    let index_name = parse_index_name(request.route.index_name.as_deref())?;
    let index = api.service.find_cached_index(index_name).await?;
    api.service.check_write_admission(&index, body_bytes)?;
    let mut batch = Batch::new(Target::Index(index.definition.clone()), body_bytes, 1);
    let parse = move || {
        batch
            .push_item(&metadata, decode_text(&body))
            .map(|()| batch)
    };
    let mut batch = api.body_reader.run_sized_work(body_bytes, parse).await?;
    let results = commit_batch(request, &index, &mut batch, body_bytes).await?;
    batch.write_single_response(&Ok(results), format)
}

/// `index` is a cached one. Unless a commit shows that it is current, that is confirmed before an item is refused.
async fn commit_batch(
    request: &Request<'_>,
    index: &Index,
    batch: &mut Batch,
    body_bytes: usize,
) -> BatchResult {
    let api = request.api;
    let shards = batch.take_operations();
    let operation_count = shards
        .iter()
        .map(|shard| u64::from(shard.operation_count))
        .sum();
    if operation_count == 0 {
        api.service.confirm_index(index).await?;
        return Ok(Vec::new());
    }
    match ActiveShards::from_parameters(&request.parameters)? {
        None | Some(ActiveShards::AtLeast(0 | 1)) => {}
        Some(required) => {
            Box::pin(wait_for_each_shard(
                request,
                &index.definition.name,
                required,
            ))
            .await?
        }
    }
    let result = defer_completion(Pin::new(&mut api.service.write_batch(index, shards)))
        .await
        .map_err(ApiError::from);
    match &result {
        Ok(_) => api.metrics.record_batch(operation_count, body_bytes as u64),
        Err(error) if error.is_permanent() => api.service.confirm_index(index).await?,
        Err(_) => {}
    }
    result
}

fn parse_is_refresh_forced(request: &Request<'_>) -> Result<bool, ApiError> {
    Ok(request.parameters.find_text("refresh") != Some("wait_for")
        && request.parameters.get_flag("refresh")?)
}
