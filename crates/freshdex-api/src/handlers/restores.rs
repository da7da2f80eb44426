//! Creates an index from a snapshot, from another index or from the history of one.

use std::collections::BTreeMap;

use freshdex_core::date::format_date;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::{
    SettingsUpdate, create_unsupported_error, parse_aliases, validate_index_name,
};
use freshdex_core::snapshot::{HistoryStatus, RestoreTarget};
use freshdex_core::source_filter::matches_wildcard;
use freshdex_core::{Error, ErrorKind, Result};
use http::StatusCode;
use regex_lite::Regex;
use serde_json::{Value, json};

use super::active_shards::{ActiveShards, wait_for_each_shard};
use super::snapshots::IndexSelection;
use super::{Request, parse_index_name};
use crate::error::ApiError;
use crate::limits::{MAX_NAME_BYTES, check_limit};
use crate::response::{Response, create_json_response};
use crate::search::parse_optional_object;

fn validate_target_name(name: &str) -> Result<(), ApiError> {
    validate_index_name(name)
        .map_err(|error| ApiError::with_type("invalid_index_name_exception", error))
}

/// Returns `None` for an empty object.
fn parse_settings(key: &str, value: &JsonValue<'_>) -> Result<Option<SettingsUpdate>> {
    let has_member = value.expect_object(key)?.next().is_some();
    let update = has_member.then(|| SettingsUpdate::parse_body(value.to_string().as_bytes()));
    Ok(update.transpose()?)
}

/// Converts `$1` to `${1}`, because Java ends a group's number at its last digit.
fn convert_replacement(replacement: &str) -> String {
    let group = Regex::new(r"\$(\d+)").expect("the pattern is valid");
    group.replace_all(replacement, "$${${1}}").into_owned()
}

#[derive(Default)]
struct RestoreOptions {
    selection: IndexSelection,
    rename_pattern: Option<Regex>,
    rename_replacement: Option<String>,
    omits_aliases: bool,
    /// Those to reset come first.
    settings: [Option<SettingsUpdate>; 2],
}

impl RestoreOptions {
    fn parse_body(body: &JsonValue<'_>) -> Result<Self> {
        let mut options = Self::default();
        for (key, value) in body.expect_object("request body")? {
            let get_text = || {
                let text = value.expect_text(key)?;
                check_limit(&format!("bytes in [{key}]"), text.len(), MAX_NAME_BYTES).map(|()| text)
            };
            match key {
                _ if *value == JsonValue::Null => {}
                "rename_pattern" => {
                    let convert_error = |error| Error::invalid_request(format!("[{key}]: {error}"));
                    options.rename_pattern = Some(Regex::new(get_text()?).map_err(convert_error)?);
                }
                "rename_replacement" => {
                    options.rename_replacement = Some(convert_replacement(get_text()?))
                }
                "include_aliases" => options.omits_aliases = !value.expect_boolean(key)?,
                "index_settings" => options.settings[1] = parse_settings(key, value)?,
                "ignore_index_settings" => {
                    let mut resets = BTreeMap::new();
                    for element in value.list_elements() {
                        resets.extend(element.expect_text(key)?.split(',').map(|name| (name, ())));
                    }
                    let json = json!(resets).to_string();
                    options.settings[0] = parse_settings(key, &JsonValue::parse_text(&json)?)?;
                }
                _ => options.selection.set_member(key, value, "restore")?,
            }
        }
        Ok(options)
    }

    fn create_target(&self, source_name: &str) -> Result<RestoreTarget, ApiError> {
        let name = match self
            .rename_pattern
            .as_ref()
            .zip(self.rename_replacement.as_ref())
        {
            Some((pattern, replacement)) => {
                pattern.replace_all(source_name, replacement).into_owned()
            }
            None => source_name.to_owned(),
        };
        validate_target_name(&name)?;
        Ok(RestoreTarget {
            source_name: source_name.to_owned(),
            name,
            settings: self.settings.iter().flatten().cloned().collect(),
            aliases: self.omits_aliases.then(BTreeMap::new),
        })
    }
}

pub async fn restore_snapshot(
    request: &Request<'_>,
    repository_name: &str,
    name: &str,
) -> Result<Response, ApiError> {
    let waits = request.parameters.get_flag("wait_for_completion")?;
    let options = RestoreOptions::parse_body(&parse_optional_object(&request.body)?)?;
    let service = request.api.service.get_snapshot_service()?;
    let snapshots = service.list_snapshots(repository_name).await?.into_iter();
    // Another cluster may have stored a snapshot with the name of a failed one.
    let snapshot = (snapshots.filter(|snapshot| snapshot.name == name))
        .max_by_key(|snapshot| snapshot.end_millis.is_some() && snapshot.failure.is_none())
        .ok_or_else(|| Error::snapshot_not_found(repository_name, name))?;
    if snapshot.end_millis.is_none() || snapshot.failure.is_some() {
        let reason = format!("snapshot [{repository_name}:{name}] is in progress or has failed");
        let error_type = "snapshot_restore_exception";
        return Err(ApiError::new(StatusCode::BAD_REQUEST, error_type, reason));
    }
    let source_names = Vec::from_iter(snapshot.shard_counts.keys());
    let source_names = (options.selection).select_items(source_names, |pattern, name| {
        matches_wildcard(pattern, name)
    })?;
    let targets = source_names.iter().map(|name| options.create_target(name));
    let targets = targets.collect::<Result<Vec<_>, _>>()?;
    let indexes = (service.restore_snapshot(repository_name, snapshot.id, &targets)).await?;
    if !waits {
        return Ok(create_json_response(&json!({"accepted": true})));
    }
    let (mut names, mut shard_count) = (Vec::new(), 0);
    for index in &indexes {
        service.wait_for_restore(index).await?;
        names.push(&index.definition.name);
        shard_count += index.definition.get_shard_count();
    }
    let shards = json!({"total": shard_count, "failed": 0, "successful": shard_count});
    Ok(create_json_response(
        &json!({"snapshot": {"snapshot": name, "indices": names, "shards": shards}}),
    ))
}

/// Parses `settings` and `aliases`. Passes any other member of the body to `set_member`.
fn parse_target(
    request: &Request<'_>,
    source_name: &str,
    name: &str,
    mut set_member: impl FnMut(&str, &JsonValue<'_>) -> Result<()>,
) -> Result<RestoreTarget, ApiError> {
    validate_target_name(name)?;
    let mut target = RestoreTarget {
        source_name: parse_index_name(Some(source_name))?.to_owned(),
        name: name.to_owned(),
        settings: Vec::new(),
        aliases: Some(BTreeMap::new()),
    };
    for (key, value) in parse_optional_object(&request.body)?.expect_object("request body")? {
        match key {
            _ if *value == JsonValue::Null => {}
            "settings" => target.settings.extend(parse_settings(key, value)?),
            "aliases" => target.aliases = Some(parse_aliases(name, value)?),
            _ => set_member(key, value)?,
        }
    }
    let mut aliases = target.aliases.iter().flat_map(BTreeMap::values);
    if aliases.any(|alias| alias.filter_json.is_some()) {
        return Err(
            create_unsupported_error("filter", "the aliases of a clone or a restore").into(),
        );
    }
    Ok(target)
}

pub async fn clone_index(
    request: &Request<'_>,
    source_name: &str,
    name: &str,
) -> Result<Response, ApiError> {
    let target = parse_target(request, source_name, name, |key, _| {
        Err(create_unsupported_error(key, "clone"))
    })?;
    let required_shards = ActiveShards::from_parameters(&request.parameters)?;
    let service = request.api.service.get_snapshot_service()?;
    let index = service.clone_index(&target).await?;
    if !matches!(required_shards, Some(ActiveShards::AtLeast(0))) {
        service.wait_for_restore(&index).await?;
    }
    let has_required_shards = match required_shards {
        Some(required) => wait_for_each_shard(request, name, required).await.is_ok(),
        None => true,
    };
    Ok(create_json_response(
        &json!({"acknowledged": true, "shards_acknowledged": has_required_shards, "index": name}),
    ))
}

fn parse_time(text: &str) -> Result<i64> {
    let time = text.parse::<jiff::Timestamp>().map_err(|_| {
        Error::invalid_request(format!(
            "[time] is [{text:.100}]; expected RFC 3339 with an offset, such as [2027-01-09T14:05:00Z]"
        ))
    })?;
    Ok(time.as_millisecond())
}

pub async fn restore_history(
    request: &Request<'_>,
    source_name: &str,
    name: &str,
) -> Result<Response, ApiError> {
    let waits = request.parameters.find_flag("wait_for_completion")? != Some(false);
    let mut time_millis = None;
    let target = parse_target(request, source_name, name, |key, value| match key {
        "time" => parse_time(value.expect_text(key)?).map(|millis| time_millis = Some(millis)),
        _ => Err(create_unsupported_error(key, "restore")),
    })?;
    let time_millis = time_millis.ok_or_else(|| Error::invalid_request("[time] is missing"))?;
    // The restore flushes its source before it creates the index.
    if (request.api.service.find_index(name).await).is_ok_and(|index| index.definition.name == name)
    {
        let reason = format!("index [{name}] already exists");
        return Err(Error::new(ErrorKind::IndexAlreadyExists, reason).into());
    }
    let service = request.api.service.get_snapshot_service()?;
    let index = service.restore_history(&target, time_millis).await?;
    if waits {
        service.wait_for_restore(&index).await?;
    }
    Ok(create_json_response(
        &json!({"acknowledged": true, "shards_acknowledged": waits, "index": name}),
    ))
}

pub async fn get_histories(request: &Request<'_>) -> Result<Response, ApiError> {
    let describe_history = |status: HistoryStatus| -> Value {
        json!({
            "index": status.index_name,
            "retention_seconds": status.retention.as_secs_f64(),
            "earliest_time": format_date(status.earliest_millis),
            "deletion_time": status.latest_millis.map(format_date),
            "retained_bytes": status.retained_bytes,
        })
    };
    let statuses = request
        .api
        .service
        .get_snapshot_service()?
        .list_histories()
        .await?;
    let histories = Vec::from_iter(statuses.into_iter().map(describe_history));
    Ok(create_json_response(&json!({"histories": histories})))
}

pub async fn delete_history(request: &Request<'_>, name: &str) -> Result<Response, ApiError> {
    let service = request.api.service.get_snapshot_service()?;
    (service.delete_history(parse_index_name(Some(name))?)).await?;
    Ok(create_json_response(&json!({"acknowledged": true})))
}
