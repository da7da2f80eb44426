//! Creates, describes, maintains and deletes indexes.

use freshdex_core::catalog::{AliasAction, AliasOperation, CatalogChange, check_replica_limit};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::{
    DEFAULT_FIELD_LIMIT, DEFAULT_RESULT_WINDOW, SettingsError, SettingsUpdate, parse_aliases,
    parse_existing_definition, validate_index_name,
};
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, IndexDefinition, Schema};
use freshdex_flow::MemoryQuota;
use http::StatusCode;
use serde_json::{Value, json};

use super::Request;
use super::active_shards::{ActiveShards, wait_for_each_shard};
use super::aliases::describe_aliases;
use super::selection::{SelectionOptions, resolve_patterns};
use crate::error::ApiError;
use crate::index_permission::IndexPermission;
use crate::response::{JsonBuffer, Response, create_json_response};
use crate::route::Endpoint;
use crate::search::{check_alias_filter, parse_optional_object};
use crate::state::{Api, ResponsePlan, build_response};

/// The most selections of the indexes of one `PUT _mapping`.
const MAX_SELECTION_COUNT: usize = 10;

pub async fn create_index(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let name = request
        .route
        .index_name
        .as_deref()
        .unwrap_or_default()
        .to_owned();
    validate_index_name(&name)
        .map_err(|error| ApiError::with_type("invalid_index_name_exception", error))?;
    let permission = IndexPermission::get_current();
    permission.check_name(&name)?;
    let body = std::mem::take(&mut request.body);
    let parsed_name = name.clone();
    let worker_permission = permission.clone();
    let templates = request.api.service.get_templates().await?;
    let is_restore = request.parameters.get_flag("restore")?;
    let cluster_version = request.api.service.get_cluster_version();
    let parse = move || {
        let definition = match is_restore {
            true => parse_existing_definition(&parsed_name, &body),
            false => templates.parse_index_definition(&parsed_name, &body, cluster_version),
        }
        .map_err(|error| ApiError::with_type("mapper_parsing_exception", error))?;
        for (name, alias) in &definition.aliases {
            if let Some(filter_json) = &alias.filter_json {
                check_alias_filter(&definition.schema, name, filter_json)
                    .map_err(|error| worker_permission.redact_error(error, [name]))?;
            }
        }
        // The key need not cover the aliases of a template, as when a write creates the index.
        let mut requested_aliases = Default::default();
        if worker_permission.is_restricted()
            && let Some(aliases @ JsonValue::Object(_)) =
                parse_optional_object(&body)?.find_member("aliases")
        {
            requested_aliases = parse_aliases(&parsed_name, aliases)?;
        }
        Ok((definition, requested_aliases))
    };
    let api = request.api;
    let (definition, requested_aliases) = match api.body_reader.run_definition_work(parse).await {
        // Connectors create their index at every start, and continue only after this error.
        Err(_)
            if api
                .service
                .find_index(&name)
                .await
                .is_ok_and(|index| index.definition.name == name) =>
        {
            let reason = format!("index [{name}] already exists");
            return Err(Error::new(ErrorKind::IndexAlreadyExists, reason).into());
        }
        result => result?,
    };
    (requested_aliases.keys()).try_for_each(|alias| permission.check_name(alias))?;
    super::aliases::check_alias_targets(request, requested_aliases.keys()).await?;
    let required_shards = ActiveShards::from_parameters(&request.parameters)?;
    let copy_count = 1 + definition.replica_count.unwrap_or(1) as usize;
    if matches!(required_shards, Some(ActiveShards::AtLeast(count)) if count > copy_count) {
        return Err(ApiError::illegal_argument(format!(
            "[wait_for_active_shards] exceeds the {copy_count} replicas of a shard"
        )));
    }
    let aliases = Vec::from_iter(definition.aliases.keys().cloned());
    (create_empty_index(api, definition).await)
        .map_err(|error| permission.redact_error(error, &aliases))?;
    let has_required_shards = match required_shards {
        Some(required) => wait_for_each_shard(request, &name, required).await.is_ok(),
        None => true,
    };
    Ok(create_json_response(
        &json!({"acknowledged": true, "shards_acknowledged": has_required_shards, "index": name}),
    ))
}

/// Creates an index, whose fields get the newest tokens that the cluster supports.
pub(super) async fn create_empty_index(
    api: &Api,
    mut definition: IndexDefinition,
) -> Result<Index, Error> {
    if api.service.get_cluster_version() >= ClusterVersion::V5 {
        definition.schema.raise_analysis_version(&Schema::default());
    }
    api.service.create_index(definition).await
}

pub async fn delete_indexes(request: &mut Request<'_>) -> Result<Response, ApiError> {
    if request
        .route
        .index_name
        .as_deref()
        .is_none_or(|name| name == "_all" || name.contains('*'))
    {
        return Err(ApiError::illegal_argument(
            "deleting indexes by wildcard or [_all] is not supported; name each one",
        ));
    }
    let indexes = request.list_indexes().await?;
    let mut names = request
        .route
        .index_name
        .as_deref()
        .unwrap_or_default()
        .split(',');
    let is_alias = |name: &&str| {
        indexes
            .iter()
            .any(|index| index.definition.aliases.contains_key(*name))
    };
    if let Some(name) = names.find(is_alias) {
        return Err(ApiError::illegal_argument(format!(
            "[{name}] is an alias; name its indexes instead"
        )));
    }
    let service = &request.api.service;
    match &indexes[..] {
        [] => {}
        [index] => service.delete_index(&index.definition.name).await?,
        // One change of the catalog deletes all of them or none.
        _ => {
            let action = AliasAction {
                indexes: indexes
                    .iter()
                    .map(|index| index.definition.name.clone())
                    .collect(),
                aliases: Vec::new(),
                operation: AliasOperation::RemoveIndex,
            };
            service
                .change_catalog(CatalogChange::UpdateAliases(vec![action]))
                .await?
        }
    }
    Ok(create_json_response(&json!({"acknowledged": true})))
}

/// `GET /{index}`, `_mapping` and `_settings`.
pub async fn describe_indexes(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let endpoint = request.route.endpoint;
    let indexes = request.list_indexes().await?;
    // Indexes can share their settings in memory, so the response can be far larger than they are.
    let plan = ResponsePlan {
        quota: MemoryQuota::new(&request.api.response_budget),
        input_bytes: 0,
        cost_bytes: indexes
            .iter()
            .map(|index| index.definition.mappings_json.len())
            .sum(),
        deadline: None,
    };
    let write = move |output: &mut JsonBuffer| write_definitions(output, &indexes, endpoint);
    let output = build_response(request.api, plan, write).await?;
    Ok(output.into_response(StatusCode::OK))
}

fn write_definitions(
    output: &mut JsonBuffer,
    indexes: &[Index],
    endpoint: Endpoint,
) -> Result<(), Error> {
    output.push_raw("{");
    for index in indexes {
        output.check_budget()?;
        output
            .push_separator()
            .push_string(&index.definition.name)
            .push_raw(":{");
        if endpoint == Endpoint::GetIndex {
            let aliases = describe_aliases(index.definition.aliases.iter());
            output
                .push_raw(r#""aliases":"#)
                .push_raw(aliases.to_string());
        }
        if endpoint != Endpoint::GetSettings {
            output
                .push_separator()
                .push_raw(r#""mappings":"#)
                .push_raw(&index.definition.mappings_json);
        }
        if endpoint != Endpoint::GetMapping {
            output
                .push_separator()
                .push_raw(r#""settings":"#)
                .push_raw(describe_settings(index).to_string());
        }
        output.push_raw("}");
    }
    output.push_raw("}");
    Ok(())
}

/// `GET /_cluster/state/metadata`, from which clients learn whether an index is closed.
pub async fn describe_metadata(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let patterns = request.parse_index_patterns()?.unwrap_or_else(|| vec!["*"]);
    let mut options = SelectionOptions::for_any_index();
    for (name, value) in request.parameters.list_values() {
        options.set_option(name, value)?;
    }
    let indexes = request.api.service.list_indexes().await?;
    let mut output = JsonBuffer::with_capacity(4096);
    let permission = IndexPermission::get_current();
    output.push_raw(r#"{"metadata":{"indices":{"#);
    for (index, _) in resolve_patterns(indexes, &patterns, options)? {
        let definition = &index.definition;
        let aliases = (definition.aliases.keys()).filter(|name| permission.permits_name(name));
        output
            .push_separator()
            .push_string(&definition.name)
            .push_raw(r#":{"state":"#)
            .push_string(if definition.is_closed {
                "close"
            } else {
                "open"
            })
            .push_raw(r#","aliases":"#)
            .push_raw(json!(Vec::from_iter(aliases)).to_string())
            .push_raw("}");
    }
    output.push_raw("}}}");
    Ok(output.into_response(StatusCode::OK))
}

pub(super) fn describe_settings(index: &Index) -> Value {
    let definition = &index.definition;
    let mut settings = json!({
        "provided_name": definition.name,
        "uuid": index.get_original_id().to_string(),
        "number_of_shards": definition.get_shard_count().to_string(),
        "number_of_replicas": definition.replica_count.unwrap_or(1).to_string(),
    });
    // Only the default has two durations.
    let retention = definition.get_delete_retention();
    if retention.external == retention.plain {
        settings["gc_deletes"] = format!("{}ms", retention.plain.as_millis()).into();
    }
    if let Some(retention) = definition.history_retention {
        settings["history_retention"] = format!("{}ms", retention.as_millis()).into();
    }
    if let Some(interval) = &definition.refresh_interval {
        settings["refresh_interval"] = json!(interval);
    }
    let schema = &definition.schema;
    if schema.limits.result_window != DEFAULT_RESULT_WINDOW {
        settings["max_result_window"] = schema.limits.result_window.to_string().into();
    }
    if schema.limits.field_count != DEFAULT_FIELD_LIMIT {
        settings["mapping"]["total_fields"]["limit"] = schema.limits.field_count.to_string().into();
    }
    if !schema.sort_fields.is_empty() {
        let names: Vec<&str> = schema
            .sort_fields
            .iter()
            .map(|&field_id| schema.get_field(field_id).name.as_str())
            .collect();
        settings["sort"] = json!({"field": names});
    }
    if !schema.settings.analysis.is_empty() {
        settings["analysis"] = json!(schema.settings.analysis.get_sections());
    }
    for (key, value) in &schema.settings.values {
        *key.split('.')
            .fold(&mut settings, |parent, name| &mut parent[name]) = json!(value);
    }
    json!({"index": settings})
}

/// Changes no index unless the update is valid for all.
pub async fn update_mapping(request: &mut Request<'_>) -> Result<Response, ApiError> {
    if request.body.is_empty() {
        return Err(ApiError::missing_body());
    }
    // A concurrent deletion fails the whole change. The next selection omits that index, or fails if the path names it.
    for _ in 1..MAX_SELECTION_COUNT {
        let indexes = request.list_indexes().await?;
        match merge_mappings(request, indexes).await {
            Err(error) if error.status == StatusCode::NOT_FOUND => {}
            result => return result,
        }
    }
    merge_mappings(request, request.list_indexes().await?).await
}

async fn merge_mappings(request: &Request<'_>, indexes: Vec<Index>) -> Result<Response, ApiError> {
    let body = request.body.clone();
    let cluster_version = request.api.service.get_cluster_version();
    // The coordinator merges again, because a mapping may change meanwhile. It also gets the unchanged indexes, whose
    // mapping other nodes may not use yet.
    let validate = move || {
        let mappings_json = decode_text(&body)?.to_owned();
        let mut index_names = Vec::new();
        for Index { definition, .. } in indexes {
            let merged = definition.merge_mappings(&mappings_json);
            let merged =
                merged.map_err(|error| ApiError::with_type("mapper_parsing_exception", error))?;
            cluster_version.check_definition(&merged)?;
            index_names.push(definition.name.clone());
        }
        Ok(
            (!index_names.is_empty()).then_some(CatalogChange::MergeMappings {
                index_names,
                mappings_json,
            }),
        )
    };
    match request
        .api
        .body_reader
        .run_definition_work(validate)
        .await?
    {
        Some(change) => request.change_catalog(change).await,
        None => Ok(create_json_response(&json!({"acknowledged": true}))),
    }
}

pub async fn update_settings(request: &mut Request<'_>) -> Result<Response, ApiError> {
    if request.body.is_empty() {
        return Err(ApiError::missing_body());
    }
    let (body, reader) = (request.body.clone(), &request.api.body_reader);
    let parse = move || SettingsUpdate::parse_body(&body).map_err(convert_settings_error);
    let update = reader.run_sized_work(request.body.len(), parse).await?;
    let indexes = request.list_indexes().await?;
    // The analyzers that this compiles are shared for as long as `updated` exists.
    let validate = move || {
        let updated = indexes
            .iter()
            .map(|index| update.apply_update(&index.definition));
        let updated = updated
            .collect::<Result<Vec<_>, _>>()
            .map_err(convert_settings_error)?;
        Ok((update, indexes, updated))
    };
    let (update, indexes, updated) = reader.run_definition_work(validate).await?;
    // The coordinator checks one index at a time, which is too late for those before it.
    if indexes.len() > 1 {
        let service = &request.api.service;
        let all_indexes = service.list_indexes().await?;
        check_replica_limit(
            service.list_process_ids().len(),
            service.get_replica_limit(),
            all_indexes.iter().map(|index| &*index.definition),
            indexes
                .iter()
                .map(|index| Some(&*index.definition))
                .zip(&updated),
        )?;
    }
    submit_update(request, &indexes, &update).await?;
    Ok(create_json_response(&json!({"acknowledged": true})))
}

/// Returns whether `error` shows that `index` was deleted after the request had selected it, other than by its name alone.
/// The deletion then counts as having followed the request.
fn is_concurrent_deletion(request: &Request<'_>, index: &Index, error: &Error) -> bool {
    error.kind == ErrorKind::IndexNotFound
        && request.route.index_name.as_deref() != Some(&index.definition.name)
}

async fn submit_update(
    request: &Request<'_>,
    indexes: &[Index],
    update: &SettingsUpdate,
) -> Result<(), ApiError> {
    for (position, index) in indexes.iter().enumerate() {
        let name = &index.definition.name;
        let result = request.api.service.update_settings(name, update).await;
        match result {
            Ok(_) => {}
            Err(error) if is_concurrent_deletion(request, index, &error) => {}
            Err(error) if position == 0 => return Err(error.into()),
            Err(error) => {
                let effect = format!("the {position} indexes before [{name}] were changed");
                return Err(error.into_partial_failure(&effect).into());
            }
        }
    }
    Ok(())
}

/// `_close` and `_open`.
pub async fn set_indexes_closed(
    request: &mut Request<'_>,
    is_closed: bool,
) -> Result<Response, ApiError> {
    let indexes = request.list_indexes().await?;
    submit_update(request, &indexes, &SettingsUpdate::for_state(is_closed)).await?;
    let mut response = json!({"acknowledged": true, "shards_acknowledged": true});
    if is_closed {
        let open_indexes = indexes.iter().filter(|index| !index.definition.is_closed);
        response["shards_acknowledged"] = open_indexes.clone().next().is_some().into();
        response["indices"] = open_indexes
            .map(|index| (&index.definition.name, json!({"closed": true})))
            .collect();
    }
    Ok(create_json_response(&response))
}

fn convert_settings_error(error: SettingsError) -> ApiError {
    let reason = error.to_string();
    match error {
        SettingsError::Empty => ApiError::failed_validation(reason),
        SettingsError::Unknown(_) => {
            ApiError::new(StatusCode::BAD_REQUEST, "settings_exception", reason)
        }
        SettingsError::Static { .. } | SettingsError::Invalid(_) => {
            ApiError::illegal_argument(reason)
        }
    }
}

/// `_flush`, `_forcemerge`, and `_refresh`, which has nothing to do.
pub async fn maintain_indexes(request: &mut Request<'_>) -> Result<Response, ApiError> {
    // Clients send -1 for no limit.
    let has_segment_limit = request
        .parameters
        .find_text("max_num_segments")
        .is_some_and(|count| count != "-1");
    let is_purge = request.parameters.get_flag("only_expunge_deletes")? || has_segment_limit;
    let mut shard_count = 0;
    for index in request.list_indexes().await? {
        let result = match request.route.endpoint {
            Endpoint::Flush => request.api.service.flush_index(&index).await,
            Endpoint::ForceMerge if is_purge => request.api.service.purge_index(&index).await,
            Endpoint::ForceMerge => request.api.service.force_merge(&index).await,
            _ => Ok(()),
        };
        match result {
            Ok(()) => shard_count += index.definition.get_shard_count(),
            Err(error) if is_concurrent_deletion(request, &index, &error) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(create_json_response(
        &json!({"_shards": {"total": shard_count, "successful": shard_count, "failed": 0}}),
    ))
}
