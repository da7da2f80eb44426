//! `_bulk`, and the single-document writes.
//!
//! Invariants: a bulk sends at most one batch to an index. Once it has sent one, no error fails the other batches' items.

use std::borrow::Cow;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use freshdex_core::catalog::Access;
use freshdex_core::json::decode_text;
use freshdex_core::operation::{OperationResult, OperationStatus};
use freshdex_core::service::{
    Index, IndexId, ShardOperations, WriteOrigin, list_shards_with_deletes,
};
use freshdex_core::{Error, Timestamp};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::join_all;
use http::StatusCode;

use super::active_shards::{ActiveShards, wait_for_each_shard};
use super::lookup::{BulkLookup, confirm_error};
use super::resend::ParsedBody;
use super::stored_rows::read_stored_rows;
use super::templates::create_from_templates;
use super::{IndexLookup, Request};
use crate::access::Role;
use crate::error::ApiError;
use crate::response::{JSON_CONTENT_TYPE, Response, create_response};
use crate::route::{Endpoint, Route};
use crate::scheduler::defer_completion;
use crate::state::Api;
use crate::write::{
    Action, ActionMetadata, Batch, BatchResult, Bulk, ItemDecisions, PendingDeletes,
    ResponseFormat, Target, list_returned_fields, renew_delete_leases, run_with_renewals,
};

/// Writing one item of a response takes as long as parsing about this many bytes.
const RESPONSE_ITEM_COST_BYTES: usize = 32;
const WRITE_BLOCK_TYPE: &str = "cluster_block_exception";

/// Fails if `index` has `index.blocks.write`. A commit with an earlier definition fails as outdated.
async fn check_write_block(api: &Api, index: &Index) -> Result<(), ApiError> {
    if !index.definition.schema.settings.blocks_writes() {
        return Ok(());
    }
    let name = &index.definition.name;
    let reason = format!("index [{name}] blocked by: [FORBIDDEN/8/index write (api)];");
    let error = ApiError::new(StatusCode::FORBIDDEN, WRITE_BLOCK_TYPE, reason);
    Err(Box::pin(confirm_error(api, index, error)).await)
}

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
    let lookup = IndexLookup::default();
    if let Ok(index) = lookup
        .resolve_index(api, index_name.as_deref(), Access::Write)
        .await
    {
        api.service.check_write_admission(&index, prefix.len())?;
    }
    Ok(())
}

pub async fn write_bulk(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let api = request.api;
    let (delete_sender, committed_deletes) = unbounded();
    let commit = pin!(commit_bulk(request, &delete_sender));
    run_with_renewals(&*api.service, committed_deletes, commit).await
}

/// Sends the deletes of each committed batch to `delete_sender`.
async fn commit_bulk(
    request: &mut Request<'_>,
    delete_sender: &UnboundedSender<PendingDeletes>,
) -> Result<Response, ApiError> {
    let api = request.api;
    let start_time = request.start_time;
    let format = ResponseFormat::new(
        parse_is_refresh_forced(request)?,
        request.filter_path.as_ref(),
    );
    let body = std::mem::take(&mut request.body);
    let request = &*request;
    let mut lookup = IndexLookup::default();
    let mut bulk = Bulk::default();
    let mut results = Vec::new();
    loop {
        let indexes;
        let mut names = Vec::new();
        (bulk, indexes) = parse_bulk(request, lookup, bulk, &body, &mut names).await?;
        let parsed_body = ParsedBody::new(body.clone(), names);
        let item_count = bulk.get_item_count();
        let batches = &mut bulk.batches[results.len()..];
        let preparations = (batches.iter_mut().zip(indexes))
            .map(|(batch, index)| prepare_index(api, lookup, index, batch, Some(&parsed_body)));
        let mut indexes = join_all(preparations).await;
        // The next parse may group the items differently, so none is committed before it.
        if let Some(outdated) = indexes.iter().find(|index| is_outdated(index)).cloned()
            && lookup.start_repetition()
        {
            let prepared = indexes.iter_mut().filter(|index| index.is_ok());
            prepared.for_each(|index| index.clone_from(&outdated));
        }
        let commits = batches.iter_mut().zip(indexes).map(async |(batch, index)| {
            let batch_bytes = body.len() * batch.get_item_count() / item_count;
            let result = send_batch(request, &index?, batch, batch_bytes, Some(&parsed_body)).await;
            if let Some(deletes) = &batch.pending_deletes {
                _ = delete_sender.unbounded_send(deletes.clone());
            }
            result
        });
        results.extend(join_all(commits).await);
        if !results.iter().any(is_outdated) || !lookup.start_repetition() {
            break;
        }
        bulk.restart_parse(|batch_index| !is_outdated(&results[batch_index]));
        results.retain(|result| !is_outdated(result));
    }
    drop(body);
    renew_delete_leases(&*api.service, &mut bulk.batches, &mut results).await;
    // As in OpenSearch, a name that cannot be written to, such as an alias without a write index, fails only its items.
    let is_resolved = |batch: &Batch| batch.writes_to(batch.get_index_name());
    if let Some(error) = find_common_error(&results)
        && (error.status != StatusCode::BAD_REQUEST || bulk.batches.iter().any(is_resolved))
    {
        return Err(error.clone());
    }
    let cost_bytes = bulk.get_item_count() * RESPONSE_ITEM_COST_BYTES;
    let write = move || Ok(bulk.write_response(&results, format, start_time.elapsed()));
    Ok(create_response(
        StatusCode::OK,
        JSON_CONTENT_TYPE,
        api.body_reader.run_sized_work(cost_bytes, write).await?,
    ))
}

fn is_outdated<T>(result: &Result<T, ApiError>) -> bool {
    result.as_ref().is_err_and(ApiError::is_outdated_definition)
}

/// Parses `body` into `bulk`. Returns that, and the index of each added batch. Adds the resolved names to `names`.
async fn parse_bulk(
    request: &Request<'_>,
    lookup: IndexLookup,
    mut bulk: Bulk,
    body: &Bytes,
    names: &mut Vec<(String, IndexId)>,
) -> Result<(Bulk, Vec<Result<Index, ApiError>>), ApiError> {
    let api = request.api;
    let default_name: Option<Arc<str>> = request.route.index_name.as_deref().map(Arc::from);
    // A refusal of the whole request means that none of it is applied.
    let may_refuse_request = bulk.batches.is_empty();
    bulk.allows_restore = request.role >= Role::Admin;
    bulk.requires_alias = request.parameters.get_flag("require_alias")?;
    let mut indexes = Vec::new();
    let mut lookup = BulkLookup::new(lookup);
    loop {
        // The first step ends at the first action line.
        let is_short_step = indexes.is_empty() && body.starts_with(b"{");
        let size_bytes = match is_short_step {
            true => 0,
            // The cost of a script or an analyzer is not known in advance.
            false
                if bulk.has_stored_rows()
                    || bulk.batches.iter().any(Batch::has_custom_analysis) =>
            {
                usize::MAX
            }
            false => body.len(),
        };
        let step_body = body.clone();
        let step_name = default_name.clone();
        let parse = move || Ok((bulk.parse_items(&step_body, step_name.as_deref())?, bulk));
        let next_name;
        (next_name, bulk) = api.body_reader.run_sized_work(size_bytes, parse).await?;
        let Some(name) = next_name else { break };
        let mut index = lookup.resolve_index(api, &name).await;
        if let Ok(Index { definition, .. }) = &index
            && bulk.has_kept_batch(&definition.name)
        {
            let reason = format!(
                "alias [{name}] has moved to index [{}] after the other items of that index were sent",
                definition.name
            );
            index = Err(Error::unavailable(reason).into());
        }
        if let Ok(index) = &index
            && bulk.batches.is_empty()
        {
            api.service.check_write_admission(index, body.len())?;
        }
        if let Err(error) = &index
            && may_refuse_request
            && !error.is_permanent()
        {
            return Err(error.clone());
        }
        names.extend(index.iter().map(|index| (name.clone(), index.id)));
        let target = create_target(api, &name, &index);
        if bulk.add_target(name, target, body.len()) {
            indexes.push(index);
        }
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
    // The action decides which values of the other parameters are valid.
    if let Some(value) = request.parameters.find_value("op_type") {
        metadata.set_parameter("op_type", value)?;
    }
    for (name, value) in request.parameters.list_values() {
        if ActionMetadata::PARAMETERS.contains(&name) {
            metadata.set_parameter(name, value)?;
        }
    }
    metadata.is_patch_upserted = request.parameters.get_flag("doc_as_upsert")?;
    let body = std::mem::take(&mut request.body);
    let body_bytes = body.len();
    if action != Action::Delete && body_bytes == 0 {
        return Err(ApiError::missing_body());
    }
    let name = request.route.index_name.as_deref().unwrap_or_default();
    let requires_alias = request.parameters.get_flag("require_alias")?;
    let mut lookup = IndexLookup::default();
    let mut stored_rows = None;
    let mut decisions = ItemDecisions::default();
    let mut ignores_prediction = false;
    loop {
        let index = lookup.resolve_index(api, Some(name), Access::Write).await;
        if let Ok(index) = &index {
            api.service.check_write_admission(index, body_bytes)?;
        }
        let mut batch = Batch::new(create_target(api, name, &index), body_bytes, 1);
        let cost_bytes =
            match stored_rows.is_some() || (body_bytes > 0 && batch.has_custom_analysis()) {
                true => usize::MAX,
                false => body_bytes,
            };
        batch.new_fields.use_stored_rows(stored_rows);
        batch.use_decisions(decisions);
        batch.new_fields.ignores_prediction = ignores_prediction;
        if let Err(error) = metadata.check_alias(requires_alias, name, batch.get_index_name()) {
            metadata.set_error(error);
        }
        let body = body.clone();
        let parse = move || {
            batch.push_item(&metadata, decode_text(&body))?;
            Ok((batch, metadata))
        };
        (batch, metadata) = api.body_reader.run_sized_work(cost_bytes, parse).await?;
        let result = commit_batch(request, lookup, index, &mut batch, body_bytes).await;
        let has_changed_row = batch.has_changed_row(&result);
        let is_mispredicted = !ignores_prediction && Batch::has_unmapped_result(&result);
        ignores_prediction |= is_mispredicted;
        if !(is_outdated(&result) || has_changed_row || is_mispredicted)
            || !lookup.start_repetition()
        {
            return batch.write_single_response(&result, format);
        }
        stored_rows = batch
            .new_fields
            .get_stored_rows()
            .filter(|_| !has_changed_row);
        decisions = batch.new_fields.take_decisions();
        metadata.error = None;
    }
}

fn create_target(api: &Api, name: &str, index: &Result<Index, ApiError>) -> Target {
    match index {
        Ok(index) => Target::Index(
            index.definition.clone(),
            api.service.get_cluster_version().get_semantics(),
        ),
        Err(error) => Target::Unresolved {
            name: name.to_owned(),
            error: Box::new(error.clone()),
        },
    }
}

/// Returns the index that `batch` can be committed to. If its index or one of its fields is missing, that is created
/// instead, which makes the batch outdated. So does reading the rows that decide which fields its updates add.
///
/// A cached definition is confirmed before it makes an item invalid or decides the type of a field.
async fn prepare_index(
    api: &Api,
    lookup: IndexLookup,
    index: Result<Index, ApiError>,
    batch: &mut Batch,
    parsed_body: Option<&ParsedBody>,
) -> Result<Index, ApiError> {
    if let Ok(index) = &index {
        check_write_block(api, index).await?;
    }
    let documents = std::mem::take(&mut batch.new_fields.documents);
    if let (Ok(index), Some(stored_rows)) = (&index, batch.new_fields.get_stored_rows())
        && stored_rows.index_id != index.id
    {
        batch.new_fields.use_stored_rows(None);
        return Err(Error::outdated_definition(&index.definition.name).into());
    }
    if let (Ok(index), Some(request)) = (&index, &batch.new_fields.take_row_request()) {
        let read_rows = |index| async move {
            match read_stored_rows(api, &index, request).await {
                Ok(stored_rows) => Ok(stored_rows),
                Err(error) => Err(confirm_error(api, &index, error.into()).await),
            }
        };
        let stored_rows = Box::pin(run_until_current(
            api,
            index.clone(),
            parsed_body,
            read_rows,
        ))
        .await?;
        batch.new_fields.use_stored_rows(Some(stored_rows));
        return Err(Error::outdated_definition(&index.definition.name).into());
    }
    let name = batch.get_index_name();
    match index {
        Ok(mut index) => {
            let needs_confirmation = match documents.is_empty() {
                true => batch.has_invalid_items(),
                false => lookup.may_be_cached(),
            };
            if needs_confirmation {
                let confirm_index = |index| async move {
                    api.service.confirm_index(&index).await?;
                    Ok(index)
                };
                index = Box::pin(run_until_current(api, index, parsed_body, confirm_index)).await?;
            }
            if documents.is_empty() {
                return Ok(index);
            }
            api.service.add_new_fields(index.id, documents).await?;
            batch.new_fields.confirm_decisions();
        }
        Err(error) => {
            let may_create = error.status == StatusCode::NOT_FOUND && batch.needs_index;
            if !may_create || !Box::pin(create_from_templates(api, name)).await? {
                return Err(error);
            }
        }
    }
    Err(Error::outdated_definition(batch.get_index_name()).into())
}

pub async fn commit_batch(
    request: &Request<'_>,
    lookup: IndexLookup,
    index: Result<Index, ApiError>,
    batch: &mut Batch,
    body_bytes: usize,
) -> BatchResult {
    let index = prepare_index(request.api, lookup, index, batch, None).await?;
    send_batch(request, &index, batch, body_bytes, None).await
}

/// `index` is the result of [`prepare_index`].
async fn send_batch(
    request: &Request<'_>,
    index: &Index,
    batch: &mut Batch,
    body_bytes: usize,
    parsed_body: Option<&ParsedBody>,
) -> BatchResult {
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
    let start_time = Instant::now();
    let shard_ids = Vec::from_iter(shards.iter().map(|shard| shard.shard_id));
    let delete_timestamp = parsed_body.map(|_| Arc::new(OnceLock::new()));
    let results = match parsed_body {
        None => send_operations(request, index, shards, 0, None).await?,
        Some(body) => {
            let other_batch_bytes = body.get_size_bytes().saturating_sub(body_bytes);
            let (shards, timestamp) = (&shards, delete_timestamp.as_ref());
            let send_shards = |index| async move {
                send_operations(
                    request,
                    &index,
                    shards.clone(),
                    other_batch_bytes,
                    timestamp,
                )
                .await
            };
            Box::pin(run_until_current(
                request.api,
                index.clone(),
                parsed_body,
                send_shards,
            ))
            .await?
        }
    };
    let shard_ids = list_shards_with_deletes(shard_ids, &results);
    batch.pending_deletes = (!shard_ids.is_empty()).then(|| PendingDeletes {
        index: index.clone(),
        shard_ids,
        commit_timestamp: delete_timestamp.and_then(|timestamp| timestamp.get().copied()),
        start_time,
        grant_time: Instant::now(),
    });
    let mut failures = results
        .iter()
        .flatten()
        .filter(|result| result.status.is_error());
    let failure_count = failures.clone().count() as u64;
    request
        .api
        .metrics
        .record_batch(operation_count, failure_count, body_bytes as u64);
    if failure_count > 0 && failures.any(|result| result.status == OperationStatus::UnmappedField) {
        return Box::pin(map_returned_values(request.api, index, results)).await;
    }
    Ok(results)
}

/// Maps the values that apply has refused, so that the repetition of their operations succeeds.
async fn map_returned_values(
    api: &Api,
    index: &Index,
    results: Vec<Vec<OperationResult>>,
) -> BatchResult {
    let (definition, mut checked_results) = (index.definition.clone(), results.clone());
    let list_fields = move || {
        Ok((
            list_returned_fields(&definition, &mut checked_results),
            checked_results,
        ))
    };
    // The batch is committed, so no error may replace its results. A repetition returns the values again.
    let Ok((documents, results)) = api
        .body_reader
        .run_sized_work(usize::MAX, list_fields)
        .await
    else {
        return Ok(results);
    };
    if !documents.is_empty()
        && let Err(error) = api.service.add_new_fields(index.id, documents).await
    {
        tracing::debug!(index = index.definition.name, %error, "could not map the values that apply has refused");
    }
    Ok(results)
}

/// Repeats `attempt` with each later definition of `index` that is equivalent for `parsed_body`.
async fn run_until_current<T, F>(
    api: &Api,
    mut index: Index,
    parsed_body: Option<&ParsedBody>,
    attempt: impl Fn(Index) -> F,
) -> Result<T, ApiError>
where
    F: Future<Output = Result<T, ApiError>>,
{
    let mut lookup = IndexLookup::default();
    loop {
        let result = attempt(index.clone()).await;
        if let Some(body) = parsed_body
            && is_outdated(&result)
            && lookup.start_repetition()
            && let Some(current) = body.find_equivalent_index(api, &index).await
        {
            index = current;
        } else {
            return result;
        }
    }
}

async fn send_operations(
    request: &Request<'_>,
    index: &Index,
    shards: Vec<ShardOperations>,
    other_batch_bytes: usize,
    delete_timestamp: Option<&Arc<OnceLock<Timestamp>>>,
) -> BatchResult {
    // A bulk can be sent again with a later definition than the prepared one.
    check_write_block(request.api, index).await?;
    let origin = WriteOrigin {
        request_age: request.start_time.elapsed(),
        is_disconnected: request.is_disconnected.clone(),
        other_batch_bytes,
        delete_timestamp: delete_timestamp.cloned(),
    };
    let mut write = request
        .api
        .service
        .write_client_batch(index, shards, origin);
    match defer_completion(Pin::new(&mut write)).await {
        Ok(results) => Ok(results),
        Err(error) => Err(confirm_error(request.api, index, error.into()).await),
    }
}

fn parse_is_refresh_forced(request: &Request<'_>) -> Result<bool, ApiError> {
    Ok(request.parameters.find_text("refresh") != Some("wait_for")
        && request.parameters.get_flag("refresh")?)
}
