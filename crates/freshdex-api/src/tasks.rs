//! `_update_by_query`, `_delete_by_query`, `_reindex` and `_tasks`.

use std::sync::Arc;

use freshdex_core::catalog::{StoredOnlyFields, Templates};
use freshdex_core::mapping::parse_duration;
use freshdex_core::service::Index;
use http::StatusCode;
use serde_json::json;

use crate::by_query::{
    ChangeByQuery, check_uncertain_rows, convert_snapshot_error, find_destination,
    parse_index_names, report_failure, run_change, wait_for_membership,
};
use crate::error::ApiError;
use crate::handlers::Request;
use crate::rebuild;
use crate::response::{Response, create_json_response};
use crate::route::Endpoint;
use crate::search::{Search, SearchScope};
use crate::state::{
    Api, Call, ContextId, call_all_processes, call_process, check_year_numbers,
    create_missing_task_error, resolve_search,
};

/// Answers a change by query of a missing index, under `ignore_unavailable`.
fn create_empty_response(
    is_delete: bool,
    waits_for_completion: bool,
) -> Result<Response, ApiError> {
    if !waits_for_completion {
        return Err(ApiError::illegal_argument(
            "[ignore_unavailable] is not supported for a missing index with [wait_for_completion: false]",
        ));
    }
    let mut body = json!({
        "took": 0, "timed_out": false, "total": 0, "deleted": 0, "batches": 0, "version_conflicts": 0, "noops": 0,
        "retries": {"bulk": 0, "search": 0}, "throttled_millis": 0, "requests_per_second": -1.0,
        "throttled_until_millis": 0, "failures": [],
    });
    if !is_delete {
        body["updated"] = 0.into();
    }
    Ok(create_json_response(&body))
}

/// Returns the templates that the parse of a change of `index` needs, and the cost of that parse.
async fn prepare_parse(
    request: &Request<'_>,
    index: &Index,
    scope: &SearchScope,
) -> Result<(Arc<Templates>, usize), ApiError> {
    Ok(
        match StoredOnlyFields::may_lack_markers(&index.definition.schema) {
            true => (request.api.service.get_templates().await?, usize::MAX),
            false => (
                Default::default(),
                request.body.len() + scope.get_filter_bytes(),
            ),
        },
    )
}

pub async fn start_reindex(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let api = request.api;
    let body = request.body.clone();
    let parse_names = move || parse_index_names(&body);
    let [source_name, destination_name] = (api.body_reader)
        .run_sized_work(request.body.len(), parse_names)
        .await?;
    let index = request.find_named_index(&source_name).await?;
    let scope = SearchScope::new(&index.definition, [source_name.as_str()]);
    let (templates, cost_bytes) = prepare_parse(request, &index, &scope).await?;
    let indexes = [index, find_destination(api, &destination_name).await?];
    let (body, parameters) = (request.body.clone(), request.parameters.clone());
    let parse =
        move || ChangeByQuery::parse_reindex(indexes, &scope, &templates, &body, parameters);
    let (change, search) = api.body_reader.run_sized_work(cost_bytes, parse).await?;
    start_task(request, change, search).await
}

pub async fn start_change_by_query(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let api = request.api;
    let waits_for_completion = request.parameters.find_flag("wait_for_completion")? != Some(false);
    let is_delete = request.route.endpoint == Endpoint::DeleteByQuery;
    let may_lack_index = request.parameters.get_flag("ignore_unavailable")?
        && request.parameters.find_flag("allow_no_indices")? != Some(false);
    let index = match request.find_cached_index().await {
        Err(error) if error.status == StatusCode::NOT_FOUND && may_lack_index => {
            return create_empty_response(is_delete, waits_for_completion);
        }
        Ok(index) if index.definition.is_closed && may_lack_index => {
            api.service.confirm_index(&index).await?;
            return create_empty_response(is_delete, waits_for_completion);
        }
        index => index?,
    };
    let scope = request.create_scope(&index);
    let body = request.body.clone();
    let parameters = request.parameters.clone();
    let (templates, cost_bytes) = prepare_parse(request, &index, &scope).await?;
    let parse = move || {
        ChangeByQuery::parse_request(index, &scope, &templates, is_delete, &body, parameters)
    };
    let (change, search) = api.body_reader.run_sized_work(cost_bytes, parse).await?;
    start_task(request, change, search).await
}

/// The snapshot is taken before the response, so a task never selects a row that is written after it.
async fn start_task(
    request: &mut Request<'_>,
    change: ChangeByQuery,
    search: Search,
) -> Result<Response, ApiError> {
    let api = request.api;
    let waits_for_completion = request.parameters.find_flag("wait_for_completion")? != Some(false);
    let endpoint = request.route.endpoint;
    let search = resolve_search(api, &change.index, search).await?;
    let start_revision = wait_for_membership(&*api.service).await?;
    let is_retry_safe = !waits_for_completion || change.is_idempotent(&search.request.query);
    let open_scroll = async {
        let pinned = api.service.clone().pin_index(&change.index).await?;
        pinned.delay_drains().await?;
        check_year_numbers(api, &change.index, Some(&*pinned), &search).await?;
        check_uncertain_rows(&change.index.definition, &pinned, &search.request.query).await?;
        pinned
            .open_scroll(search.request, !search.is_unordered)
            .await
    };
    let scroll = open_scroll.await.map_err(convert_snapshot_error)?;

    let index_name = &change.index.definition.name;
    let (action, description) = match endpoint {
        Endpoint::Reindex => (
            "indices:data/write/reindex",
            format!(
                "reindex from [{index_name}] to [{}]",
                change.get_written_index().definition.name
            ),
        ),
        Endpoint::DeleteByQuery => (
            "indices:data/write/delete/byquery",
            format!("delete-by-query [{index_name}]"),
        ),
        _ => (
            "indices:data/write/update/byquery",
            format!("update-by-query [{index_name}]"),
        ),
    };
    let written_id = change.get_written_index().get_original_id();
    let id = ContextId::generate_task_id(api.service.get_process_id(), written_id);
    let progress = change.create_progress(scroll.get_match_count());
    let task = api.contexts.tasks.add_task(
        id,
        action,
        description,
        progress,
        api.shutdown.child_token(),
    )?;
    let running_task = task.clone();
    api.background.spawn_job(async move |api| {
        let result = run_change(&api, change, scroll, &running_task, start_revision).await;
        let changed_count = running_task.progress.lock().count_changed_rows();
        running_task.complete_task(
            result
                .err()
                .map(|error| report_failure(error, changed_count, is_retry_safe)),
        );
        if waits_for_completion {
            api.contexts.tasks.remove_task(id);
        }
    });
    if !waits_for_completion {
        return Ok(create_json_response(&json!({"task": id.to_string()})));
    }
    // Rows may change from here on, so no error may repeat the request.
    request.unconfirmed_index = None;
    let mut body = task.wait_for_response().await?;
    if let Some(members) = body.as_object_mut() {
        members.retain(|name, _| match name.as_str() {
            "created" => endpoint == Endpoint::Reindex,
            "updated" => endpoint != Endpoint::DeleteByQuery,
            _ => true,
        });
    }
    let status = task.progress.lock().get_response_status();
    Ok(Response {
        status,
        ..create_json_response(&body)
    })
}

fn parse_task_id(text: &str) -> Result<ContextId, ApiError> {
    ContextId::parse_text(text).ok_or_else(|| match text.contains(':') {
        true => create_missing_task_error(text),
        false => ApiError::illegal_argument(format!("malformed task id [{text:.100}]")),
    })
}

/// Waits until the task `id`, whose node has left the cluster, changes no more rows.
async fn wait_for_last_batches(api: &Api, id: ContextId) -> Result<(), ApiError> {
    for index in api.service.list_indexes().await? {
        if id.may_write_index(index.get_original_id()) {
            api.service.wait_for_removed_gateways(&index).await?;
        }
    }
    Ok(())
}

pub async fn get_task(request: &Request<'_>) -> Result<Response, ApiError> {
    let text = request.route.key.as_deref().unwrap_or_default();
    let timeout = parse_duration(
        "timeout",
        request.parameters.find_text("timeout").unwrap_or("30s"),
    )?;
    let timeout = request
        .parameters
        .get_flag("wait_for_completion")?
        .then_some(timeout);
    if let Some(task_number) = rebuild::parse_task_id(text) {
        return rebuild::get_task(request.api, task_number, timeout).await;
    }
    let id = parse_task_id(text)?;
    match call_process(request.api, id.process_id, Call::GetTask { id, timeout }).await {
        Err(error) if error.status == StatusCode::NOT_FOUND => {
            if id.process_id != request.api.service.get_process_id() {
                wait_for_last_batches(request.api, id).await?;
            }
            Err(create_missing_task_error(text))
        }
        result => result,
    }
}

/// Also cancels the listed tasks if that is the endpoint.
pub async fn list_tasks(request: &mut Request<'_>) -> Result<Response, ApiError> {
    if let Some(task_number) = request
        .route
        .key
        .as_deref()
        .and_then(rebuild::parse_task_id)
    {
        return rebuild::cancel_task(request, task_number).await;
    }
    let id = request
        .route
        .key
        .as_deref()
        .map(parse_task_id)
        .transpose()?;
    let call = Call::ListTasks {
        id,
        action_patterns: request
            .parameters
            .find_text("actions")
            .unwrap_or("*")
            .to_owned(),
        cancels: request.route.endpoint == Endpoint::CancelTasks,
    };
    let tasks = call_all_processes(request.api, id, call).await?;
    let mut body = json!({"nodes": {}});
    if let Some(id) = id.filter(|_| tasks.is_empty()) {
        let members = request.api.service.fetch_members().await?;
        if !members.absence_revisions.contains_key(&id.process_id) {
            wait_for_last_batches(request.api, id).await?;
        }
        let cause = create_missing_task_error(&id.to_string()).describe_cause();
        body["node_failures"] = json!([{"type": "failed_node_exception", "reason": cause["reason"], "caused_by": cause}]);
    }
    for task in tasks {
        let node = task["node"].as_str().unwrap_or_default().to_owned();
        let task_id = format!("{node}:{}", task["id"]);
        body["nodes"][node]["tasks"][task_id] = task;
    }
    Ok(create_json_response(&body))
}
