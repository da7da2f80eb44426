//! `/_freshdex/rebuild/{index}`, and its task in `_tasks`. The task is in the index's definition, so any node answers.

use std::time::Duration;

use freshdex_core::catalog::CatalogChange;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::json::decode_text;
use freshdex_core::mapping::RebuildAction;
use freshdex_core::schema::rebuild::{RebuildOutcome, RebuildTask};
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind};
use serde_json::{Value, json};

use crate::access::{Role, check_role};
use crate::context_id::ContextId;
use crate::error::ApiError;
use crate::handlers::{IndexLookup, Request};
use crate::index_permission::IndexPermission;
use crate::limits::check_limit;
use crate::response::{Response, create_json_response};
use crate::state::{Api, create_missing_task_error};

/// Takes the place of the node in a task's id.
const NODE_NAME: &str = "rebuild";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REQUEST_BYTES: usize = 4 << 20;

fn get_now_millis() -> u64 {
    jiff::Timestamp::now().as_millisecond() as u64
}

fn format_task_id(task_number: u64) -> String {
    format!("{NODE_NAME}:{task_number}")
}

/// Returns the number of a rebuild's task.
pub fn parse_task_id(text: &str) -> Option<u64> {
    text.strip_prefix(NODE_NAME)?
        .strip_prefix(':')?
        .parse()
        .ok()
}

/// Returns the task with `task_number`, or else the last one of `index`, if the current key covers the patterns of the key
/// that has started it.
fn find_task(index: &Index, task_number: Option<u64>) -> Option<&RebuildTask> {
    let last_task = index.definition.schema.rebuild_task.as_deref()?;
    let mut tasks = std::iter::once(last_task).chain(&last_task.predecessors);
    let task = tasks.find(|task| task_number.is_none_or(|number| task.number == number))?;
    let is_permitted = task.index_patterns.as_deref().is_none_or(|patterns| {
        IndexPermission::get_current()
            .includes_permission(&IndexPermission::from_patterns(patterns))
    });
    is_permitted.then_some(task)
}

/// Returns the task with its index. A copy of an index has the task of its source, and a later id.
async fn fetch_task(api: &Api, task_number: u64) -> Result<(Index, RebuildTask), ApiError> {
    let permission = IndexPermission::get_current();
    let tasks = (api.service.list_indexes().await?.into_iter())
        .filter(|index| permission.permits_name(&index.definition.name))
        .filter_map(|index| {
            let task = find_task(&index, Some(task_number))?.clone();
            Some((index, task))
        });
    (tasks.min_by_key(|(index, _)| index.get_original_id()))
        .ok_or_else(|| create_missing_task_error(&format_task_id(task_number)))
}

async fn wait_for_end(api: &Api, task_number: u64) -> Result<(Index, RebuildTask), ApiError> {
    loop {
        match fetch_task(api, task_number).await {
            Ok((index, task)) if task.end.is_some() => return Ok((index, task)),
            Err(error) if error.status.is_client_error() => return Err(error),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

/// Returns the response of a task that has ended.
fn describe_end(task: &RebuildTask) -> Option<Result<Value, ApiError>> {
    let (end_millis, outcome) = task.end.as_ref()?;
    let reason = match outcome {
        RebuildOutcome::Completed => {
            let took = end_millis.saturating_sub(task.start_millis);
            return Some(Ok(
                json!({"acknowledged": true, "took": took, "task": format_task_id(task.number)}),
            ));
        }
        RebuildOutcome::Cancelled => "it was cancelled",
        RebuildOutcome::Failed(reason) => reason,
    };
    Some(Err(ApiError::illegal_argument(format!(
        "the rebuild has not changed the mapping: {reason}"
    ))))
}

/// Returns the body of `GET /_tasks/{id}` for a task of `index`.
async fn describe_task(api: &Api, index: &Index, task: &RebuildTask) -> Value {
    let name = &index.definition.name;
    let mut status = json!({"attempts": task.attempt_count});
    if task.end.is_none()
        && let Some(pending) = &index.definition.schema.pending_mapping
        && let Ok(shards) = api.service.read_rebuild_progress(index).await
        && shards
            .iter()
            .all(|shard| shard.schema_version >= pending.version)
    {
        status["total"] = json!(
            shards
                .iter()
                .map(|shard| u64::from(shard.total_count))
                .sum::<u64>()
        );
        status["visited"] = json!(
            shards
                .iter()
                .map(|shard| u64::from(shard.visited_count))
                .sum::<u64>()
        );
    }
    let end_millis = task.end.as_ref().map_or_else(get_now_millis, |end| end.0);
    let mut body = json!({"completed": task.end.is_some(), "task": {
        "node": NODE_NAME,
        "id": task.number,
        "type": "persistent",
        "action": "indices:admin/rebuild",
        "status": status,
        "description": format!("rebuild [{name}]"),
        "start_time_in_millis": task.start_millis,
        "running_time_in_nanos": end_millis.saturating_sub(task.start_millis).saturating_mul(1_000_000),
        "cancellable": true,
        "cancelled": matches!(task.end, Some((_, RebuildOutcome::Cancelled))),
        "headers": {},
    }});
    match describe_end(task) {
        Some(Ok(response)) => body["response"] = response,
        Some(Err(error)) => body["error"] = error.describe_cause(),
        None => {}
    }
    body
}

pub async fn start_rebuild(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let api = request.api;
    let waits_for_completion = request.parameters.find_flag("wait_for_completion")? != Some(false);
    // A node that has just started knows the cluster version only once it has the catalog.
    let index = find_index(request).await?;
    (api.service.get_cluster_version()).check_feature(ClusterVersion::V4, "[rebuild]")?;
    check_limit(
        "bytes in the body of a rebuild",
        request.body.len(),
        MAX_REQUEST_BYTES,
    )?;
    let task_number = ContextId::generate_id(0).number;
    let request_json = decode_text(&request.body)?.to_owned();
    let action = match api.service.get_cluster_version() >= ClusterVersion::V5 {
        true => RebuildAction::StartWithPatterns {
            task_number,
            request_json,
            index_patterns: IndexPermission::get_current().list_patterns().to_vec(),
        },
        false => RebuildAction::Start {
            task_number,
            request_json,
        },
    };
    apply_action(api, &index, action).await?;
    let task_id = format_task_id(task_number);
    if !waits_for_completion {
        return Ok(create_json_response(&json!({"task": task_id})));
    }
    let (_, task) = (request
        .run_until_abandoned(wait_for_end(api, task_number))
        .await)
        .map_err(|error| {
            let message = format!(
                "task [{task_id}] has started, and its outcome is unknown: {}",
                error.reason
            );
            Error::new(ErrorKind::OutcomeUnknown, message)
        })?;
    let response = describe_end(&task).expect("the task has ended")?;
    Ok(create_json_response(&response))
}

async fn find_index(request: &Request<'_>) -> Result<Index, ApiError> {
    let name = request.route.index_name.as_deref();
    (IndexLookup::without_cache().find_index(request.api, name)).await
}

async fn apply_action(api: &Api, index: &Index, action: RebuildAction) -> Result<(), Error> {
    let change = CatalogChange::Rebuild {
        index_id: index.id,
        action,
        now_millis: get_now_millis(),
    };
    api.service.change_catalog(change).await
}

/// Answers `GET /_freshdex/rebuild/{index}`.
pub async fn get_rebuild(request: &Request<'_>) -> Result<Response, ApiError> {
    let index = find_index(request).await?;
    let task = find_task(&index, None).ok_or_else(|| {
        create_missing_task_error(&format!("{NODE_NAME} of {}", index.definition.name))
    })?;
    Ok(create_json_response(
        &describe_task(request.api, &index, task).await,
    ))
}

/// With a `timeout`, it first waits for the task's end.
pub async fn get_task(
    api: &Api,
    task_number: u64,
    timeout: Option<Duration>,
) -> Result<Response, ApiError> {
    let (index, task) = match timeout {
        None => fetch_task(api, task_number).await?,
        Some(timeout) => tokio::time::timeout(timeout, wait_for_end(api, task_number))
            .await
            .map_err(|_| {
                let task_id = format_task_id(task_number);
                let message = format!(
                    "task [{task_id}] has not completed within the [timeout] of {timeout:?}"
                );
                Error::new(ErrorKind::DeadlineExceeded, message)
            })??,
    };
    Ok(create_json_response(
        &describe_task(api, &index, &task).await,
    ))
}

/// Returns once the task has ended, which may be by its completion.
pub async fn cancel_task(request: &Request<'_>, task_number: u64) -> Result<Response, ApiError> {
    check_role(request.role, Role::Admin)?;
    loop {
        let (index, task) = fetch_task(request.api, task_number).await?;
        let pending = index.definition.schema.pending_mapping.as_ref();
        let Some(pending) = pending.filter(|_| task.end.is_none()) else {
            let end = wait_for_end(request.api, task_number);
            let (index, task) = match task.end {
                None => request.run_until_abandoned(end).await?,
                Some(_) => (index, task),
            };
            let task = describe_task(request.api, &index, &task).await["task"].take();
            let tasks = json!({"tasks": {format_task_id(task_number): task}});
            return Ok(create_json_response(&json!({"nodes": {NODE_NAME: tasks}})));
        };
        let action = RebuildAction::Abort(pending.version, RebuildOutcome::Cancelled);
        apply_action(request.api, &index, action).await?;
    }
}
