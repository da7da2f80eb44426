//! `/_snapshot/{repository}/{snapshot}`.

use freshdex_core::catalog::{is_selected, list_required_patterns};
use freshdex_core::date::format_date;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::snapshot::SnapshotDescription;
use freshdex_core::source_filter::matches_wildcard;
use freshdex_core::{Error, ErrorKind, Result};
use http::StatusCode;
use serde_json::{Value, json};

use super::selection::{SelectionOptions, parse_patterns, resolve_patterns};
use super::{Request, repositories, restores};
use crate::error::ApiError;
use crate::limits::{MAX_PATTERN_COUNT, check_limit};
use crate::response::{Response, create_json_response};
use crate::search::parse_optional_object;
use crate::snapshot_route::SnapshotEndpoint;

const MAX_METADATA_BYTES: usize = 1024;

pub async fn run_snapshot_endpoint(
    request: &Request<'_>,
    endpoint: SnapshotEndpoint,
) -> Result<Response, ApiError> {
    use SnapshotEndpoint::*;
    let first = request.route.index_name.as_deref().unwrap_or_default();
    let second = request.route.key.as_deref().unwrap_or_default();
    match endpoint {
        GetRepositories => repositories::get_repositories(request).await,
        PutRepository => repositories::put_repository(request, first).await,
        VerifyRepository => repositories::verify_repository(request, first).await,
        DeleteRepository => repositories::delete_repository(request, first).await,
        GetSnapshots => get_snapshots(request, first, second).await,
        CreateSnapshot => create_snapshot(request, first, second).await,
        DeleteSnapshots => delete_snapshots(request, first, second).await,
        RestoreSnapshot => restores::restore_snapshot(request, first, second).await,
        CloneIndex => restores::clone_index(request, first, second).await,
        GetHistories => restores::get_histories(request).await,
        DeleteHistory => restores::delete_history(request, first).await,
        RestoreHistory => restores::restore_history(request, first, second).await,
    }
}

/// The members that the bodies of a snapshot and of a restore share.
#[derive(Default)]
pub(super) struct IndexSelection {
    /// Empty for all indexes.
    patterns: Vec<String>,
    ignores_missing: bool,
}

impl IndexSelection {
    pub(super) fn set_member(
        &mut self,
        key: &str,
        value: &JsonValue<'_>,
        context: &str,
    ) -> Result<()> {
        match key {
            "indices" => {
                for element in value.list_elements() {
                    let names = element.expect_text(key)?.split(',').map(str::trim);
                    let patterns = names.map(|name| if name == "_all" { "*" } else { name });
                    self.patterns.extend(patterns.map(str::to_owned));
                }
                check_limit("index names", self.patterns.len(), MAX_PATTERN_COUNT)?;
            }
            "ignore_unavailable" => self.ignores_missing = value.expect_boolean(key)?,
            // A snapshot has no templates or pipelines, and always every shard.
            "include_global_state" | "partial" if !value.expect_boolean(key)? => {}
            _ => return Err(create_unsupported_error(key, context)),
        }
        Ok(())
    }

    pub(super) fn select_items<T>(
        &self,
        mut items: Vec<T>,
        is_match: impl Fn(&str, &T) -> bool,
    ) -> Result<Vec<T>> {
        let is_missing =
            |name: &&str| !name.contains('*') && !items.iter().any(|item| is_match(name, item));
        if let Some(name) = list_required_patterns(&self.patterns).find(is_missing)
            && !self.ignores_missing
        {
            return Err(Error::index_not_found(&format!("{name:.300}")));
        }
        items.retain(|item| {
            self.patterns.is_empty()
                || is_selected(&self.patterns, |pattern| is_match(pattern, item))
        });
        Ok(items)
    }
}

fn describe_snapshot(snapshot: &SnapshotDescription) -> Value {
    let shard_count: u32 = snapshot.shard_counts.values().sum();
    let (state, shards) = match (snapshot.end_millis, &snapshot.failure) {
        (None, _) => ("IN_PROGRESS", [0, 0, 0]),
        (_, Some(_)) => ("FAILED", [shard_count, shard_count, 0]),
        (_, None) => ("SUCCESS", [shard_count, 0, shard_count]),
    };
    let end_millis = snapshot.end_millis.unwrap_or(0);
    let mut description = json!({
        "snapshot": snapshot.name,
        "uuid": format!("{:016x}", snapshot.id),
        "indices": Vec::from_iter(snapshot.shard_counts.keys()),
        "data_streams": [],
        "include_global_state": false,
        "state": state,
        "start_time": format_date(snapshot.start_millis),
        "start_time_in_millis": snapshot.start_millis,
        "end_time": format_date(end_millis),
        "end_time_in_millis": end_millis,
        "duration_in_millis": (end_millis - snapshot.start_millis).max(0),
        "failures": [],
        "shards": {"total": shards[0], "failed": shards[1], "successful": shards[2]},
    });
    if let Some(failure) = &snapshot.failure {
        description["reason"] = json!(failure);
    }
    if let Some(metadata_json) = &snapshot.metadata_json {
        description["metadata"] = serde_json::from_str(metadata_json).unwrap_or_default();
    }
    description
}

async fn create_snapshot(
    request: &Request<'_>,
    repository_name: &str,
    name: &str,
) -> Result<Response, ApiError> {
    let error_type = "invalid_snapshot_name_exception";
    repositories::validate_name(name).map_err(|error| ApiError::with_type(error_type, error))?;
    if name != name.to_lowercase() {
        let reason = format!("Invalid snapshot name [{name}], must be lowercase");
        return Err(ApiError::new(StatusCode::BAD_REQUEST, error_type, reason));
    }
    let waits = request.parameters.get_flag("wait_for_completion")?;
    let (mut selection, mut metadata_json) = (IndexSelection::default(), None);
    for (key, value) in parse_optional_object(&request.body)?.expect_object("request body")? {
        match key {
            _ if *value == JsonValue::Null => {}
            "metadata" => {
                let json = value.expect_object(key).map(|_| value.to_string())?;
                check_limit("bytes in [metadata]", json.len(), MAX_METADATA_BYTES)?;
                metadata_json = Some(json);
            }
            _ => selection.set_member(key, value, "snapshot")?,
        }
    }
    let mut patterns = Vec::from_iter(selection.patterns.iter().map(String::as_str));
    patterns.extend(patterns.is_empty().then_some("*"));
    let mut options = SelectionOptions::for_any_index();
    options.ignores_missing_names = selection.ignores_missing;
    let indexes = resolve_patterns(
        request.api.service.list_indexes().await?,
        &patterns,
        options,
    )?;
    let indexes = Vec::from_iter(indexes.into_iter().map(|(index, _)| index));
    let service = request.api.service.get_snapshot_service()?;
    let snapshot_id =
        (service.start_snapshot(repository_name, name, &indexes, metadata_json)).await?;
    if !waits {
        return Ok(create_json_response(&json!({"accepted": true})));
    }
    let snapshot = (service.wait_for_snapshot(repository_name, snapshot_id)).await?;
    Ok(create_json_response(
        &json!({"snapshot": describe_snapshot(&snapshot)}),
    ))
}

/// Returns the snapshots of the cluster itself that `expression` has the exact names of, and its other patterns.
async fn find_cluster_snapshots<'a>(
    request: &Request<'_>,
    repository_name: &str,
    expression: &'a str,
) -> Result<(Vec<SnapshotDescription>, Vec<&'a str>), ApiError> {
    let mut patterns = parse_patterns(Some(expression))?.unwrap_or_else(|| vec!["*"]);
    let service = request.api.service.get_snapshot_service()?;
    let mut snapshots = service.list_cluster_snapshots(repository_name).await?;
    snapshots.retain(|snapshot| patterns.contains(&snapshot.name.as_str()));
    patterns.retain(|pattern| snapshots.iter().all(|snapshot| snapshot.name != *pattern));
    Ok((snapshots, patterns))
}

async fn select_snapshots(
    request: &Request<'_>,
    repository_name: &str,
    expression: &str,
) -> Result<Vec<SnapshotDescription>, ApiError> {
    let patterns = parse_patterns(Some(expression))?.unwrap_or_else(|| vec!["*"]);
    let service = request.api.service.get_snapshot_service()?;
    let mut snapshots = match service.list_snapshots(repository_name).await {
        Ok(snapshots) => snapshots,
        // A snapshot that has failed for the same cause still shows its reason.
        Err(error) => match find_cluster_snapshots(request, repository_name, expression).await? {
            (snapshots, other_patterns) if other_patterns.is_empty() => snapshots,
            _ => return Err(error.into()),
        },
    };
    let is_match = |pattern: &str, snapshot: &SnapshotDescription| match pattern {
        "_current" => snapshot.end_millis.is_none(),
        _ => matches_wildcard(pattern, &snapshot.name),
    };
    let is_missing = |name: &&&str| {
        !name.contains('*')
            && **name != "_current"
            && !snapshots.iter().any(|other| is_match(name, other))
    };
    if let Some(name) = patterns.iter().find(is_missing)
        && !request.parameters.get_flag("ignore_unavailable")?
    {
        return Err(Error::snapshot_not_found(repository_name, name).into());
    }
    snapshots.retain(|snapshot| patterns.iter().any(|pattern| is_match(pattern, snapshot)));
    Ok(snapshots)
}

async fn get_snapshots(
    request: &Request<'_>,
    repository_name: &str,
    expression: &str,
) -> Result<Response, ApiError> {
    let snapshots = select_snapshots(request, repository_name, expression).await?;
    let snapshots = Vec::from_iter(snapshots.iter().map(describe_snapshot));
    Ok(create_json_response(&json!({"snapshots": snapshots})))
}

/// Returns `snapshots` without those of other clusters that `patterns` select only by the name of a snapshot that this
/// cluster has deleted. Such a name counts as missing, because the request may be a repetition of that deletion.
async fn exclude_repeated_names(
    request: &Request<'_>,
    repository_name: &str,
    patterns: &[&str],
    mut snapshots: Vec<SnapshotDescription>,
) -> Result<Vec<SnapshotDescription>, ApiError> {
    let service = request.api.service.get_snapshot_service()?;
    let discarded_ids = service.list_discarded_snapshots(repository_name).await?;
    let is_excluded = |snapshot: &mut SnapshotDescription| {
        let is_wildcard_match =
            |pattern: &&str| pattern.contains('*') && matches_wildcard(pattern, &snapshot.name);
        (discarded_ids.get(&snapshot.name)).is_some_and(|id| *id != snapshot.id)
            && !patterns.iter().any(is_wildcard_match)
    };
    let excluded = Vec::from_iter(snapshots.extract_if(.., is_excluded));
    if let Some(SnapshotDescription { name, .. }) = excluded.first()
        && !request.parameters.get_flag("ignore_unavailable")?
    {
        let message = format!(
            "this cluster's snapshot [{repository_name}:{name}] is already deleted; the one with that name is another \
             cluster's, which a deletion of [{name}*] includes"
        );
        return Err(Error::new(ErrorKind::SnapshotNotFound, message).into());
    }
    Ok(snapshots)
}

async fn delete_snapshots(
    request: &Request<'_>,
    repository_name: &str,
    expression: &str,
) -> Result<Response, ApiError> {
    // OpenSearch takes these for names here.
    if let Some(name) = expression.split(',').find(|name| name.starts_with('_')) {
        return Err(Error::snapshot_not_found(repository_name, name).into());
    }
    // A running or failed snapshot needs no listing, and another cluster may have stored one with the same name.
    let (mut snapshots, patterns) =
        find_cluster_snapshots(request, repository_name, expression).await?;
    if !patterns.is_empty() {
        let stored = select_snapshots(request, repository_name, &patterns.join(",")).await?;
        snapshots
            .extend(exclude_repeated_names(request, repository_name, &patterns, stored).await?);
    }
    let snapshot_ids = Vec::from_iter(snapshots.iter().map(|snapshot| snapshot.id));
    let service = request.api.service.get_snapshot_service()?;
    (service.delete_snapshots(repository_name, &snapshot_ids)).await?;
    Ok(create_json_response(&json!({"acknowledged": true})))
}
