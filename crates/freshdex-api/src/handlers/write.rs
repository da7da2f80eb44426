//! `_bulk`, and the single-document writes.

use std::borrow::Cow;
use std::pin::Pin;

use freshdex_core::json::decode_text;
use freshdex_core::operation::OperationResult;
use freshdex_core::service::Index;
use http::StatusCode;

use super::Request;
use super::active_shards::{ActiveShards, wait_for_each_shard};
use crate::error::ApiError;
use crate::response::{JSON_CONTENT_TYPE, Response, create_response};
use crate::scheduler::defer_completion;
use crate::write::{
    Action, ActionMetadata, Batch, ResponseFormat, find_bulk_index_name, parse_bulk,
};

/// Writing one item of a response takes as long as parsing about this many bytes.
const RESPONSE_ITEM_COST_BYTES: usize = 32;

pub async fn write_bulk(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let (api, start_time) = (request.api, request.start_time);
    let format = ResponseFormat::new(
        parse_is_refresh_forced(request)?,
        request.filter_path.as_ref(),
    );
    let body = std::mem::take(&mut request.body);
    let body_bytes = body.len();
    let default_name = request.route.index_name.take().map(Cow::into_owned);
    let index = request
        .find_cached_index(Some(&find_bulk_index_name(&body, default_name.as_deref())?))
        .await?;
    let definition = index.definition.clone();
    let parse = move || parse_bulk(&definition, default_name.as_deref(), &body);
    let mut batch = api.body_reader.run_sized_work(body_bytes, parse).await?;
    let results = commit_batch(request, &index, &mut batch, body_bytes).await?;
    let cost_bytes = batch.get_item_count() * RESPONSE_ITEM_COST_BYTES;
    let write = move || batch.write_bulk_response(&results, format, start_time.elapsed());
    Ok(create_response(
        StatusCode::OK,
        JSON_CONTENT_TYPE,
        api.body_reader.run_sized_work(cost_bytes, write).await?,
    ))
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
    let index = request.find_cached_index(None).await?;
    let mut batch = Batch::new(index.definition.clone(), body_bytes, 1);
    let parse = move || {
        batch
            .push_item(&metadata, decode_text(&body)?)
            .map(|()| batch)
    };
    let mut batch = api.body_reader.run_sized_work(body_bytes, parse).await?;
    let results = commit_batch(request, &index, &mut batch, body_bytes).await?;
    batch.write_single_response(&results, format)
}

async fn commit_batch(
    request: &mut Request<'_>,
    index: &Index,
    batch: &mut Batch,
    body_bytes: usize,
) -> Result<Vec<Vec<OperationResult>>, ApiError> {
    let api = request.api;
    let shards = batch.take_operations();
    let operation_count = shards
        .iter()
        .map(|shard| u64::from(shard.operation_count))
        .sum();
    if operation_count == 0 {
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
    let results = defer_completion(Pin::new(&mut api.service.write_batch(index, shards))).await?;
    request.unconfirmed_index = None;
    api.metrics.record_batch(operation_count, body_bytes as u64);
    Ok(results)
}

fn parse_is_refresh_forced(request: &Request<'_>) -> Result<bool, ApiError> {
    Ok(request.parameters.find_text("refresh") != Some("wait_for")
        && request.parameters.get_flag("refresh")?)
}
