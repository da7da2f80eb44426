//! Reads and changes aliases.

use std::collections::BTreeSet;

use freshdex_core::catalog::{
    Alias, AliasAction, AliasOperation, AliasTable, CatalogChange, is_selected, matches_name,
};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::service::Index;
use freshdex_core::source_filter::matches_wildcard;
use freshdex_core::{Error, Result};
use http::StatusCode;
use serde_json::{Value, json};

use super::Request;
use crate::error::ApiError;
use crate::index_permission::IndexPermission;
use crate::limits::{MAX_NAME_BYTES, MAX_PATTERN_COUNT, check_limit};
use crate::response::{Response, create_json_response};
use crate::route::Endpoint;
use crate::search::check_alias_filter;

/// Bounds the time that one request takes on the coordinator.
const MAX_NAME_COUNT: usize = 1000;
const MAX_BODY_BYTES: usize = 256 << 10;
const MAX_CHECKED_BYTES: usize = 4 << 20;

pub(super) fn describe_aliases<'a>(
    aliases: impl Iterator<Item = (&'a String, &'a Alias)>,
) -> Value {
    let describe_alias = |alias: &Alias| {
        let mut description = json!({});
        if let Some(filter_json) = &alias.filter_json {
            description["filter"] = serde_json::from_str(filter_json).unwrap_or_default();
        }
        if let Some(flag) = alias.is_write_index {
            description["is_write_index"] = flag.into();
        }
        description
    };
    let permission = IndexPermission::get_current();
    aliases
        .filter(|(name, _)| permission.permits_name(name))
        .map(|(name, alias)| (name, describe_alias(alias)))
        .collect()
}

/// Returns the alias patterns of the path.
pub(super) fn parse_patterns<'r>(request: &'r Request<'_>) -> Result<Vec<&'r str>, ApiError> {
    let expression = request.route.key.as_deref().filter(|name| *name != "_all");
    let patterns: Vec<_> = expression.unwrap_or("*").split(',').collect();
    check_limit("alias names", patterns.len(), MAX_PATTERN_COUNT)?;
    IndexPermission::get_current().filter_listing(&mut Vec::new(), &patterns)?;
    Ok(patterns)
}

pub(super) fn list_matches<'a>(
    index: &'a Index,
    patterns: &[&str],
) -> impl Iterator<Item = (&'a String, &'a Alias)> {
    let aliases = index.definition.aliases.iter();
    let permission = IndexPermission::get_current();
    aliases.filter(move |(name, _)| {
        permission.permits_name(name)
            && is_selected(patterns, |pattern| matches_wildcard(pattern, name))
    })
}

pub async fn get_aliases(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let patterns = parse_patterns(request)?;
    let indexes = request.list_indexes().await?;
    let mut body = json!({});
    for index in &indexes {
        if request.route.key.is_none() || list_matches(index, &patterns).next().is_some() {
            body[&index.definition.name]["aliases"] =
                describe_aliases(list_matches(index, &patterns));
        }
    }
    let is_missing = |name: &&str| {
        !name.contains('*')
            && !name.starts_with('-')
            && indexes
                .iter()
                .all(|index| !index.definition.aliases.contains_key(*name))
    };
    let mut missing_names: Vec<_> = patterns.iter().copied().filter(is_missing).collect();
    if missing_names.is_empty() {
        return Ok(create_json_response(&body));
    }
    missing_names.sort_unstable();
    let noun = if missing_names.len() == 1 {
        "alias"
    } else {
        "aliases"
    };
    body["error"] = format!("{noun} [{}] missing", missing_names.join(",")).into();
    body["status"] = StatusCode::NOT_FOUND.as_u16().into();
    let mut response = create_json_response(&body);
    response.status = StatusCode::NOT_FOUND;
    Ok(response)
}

/// `POST /_aliases`, and `PUT` or `DELETE /{index}/_alias/{name}`.
pub async fn update_aliases(request: &mut Request<'_>) -> Result<Response, ApiError> {
    check_limit(
        "bytes in a change of aliases",
        request.body.len(),
        MAX_BODY_BYTES,
    )?;
    let text = decode_text(&request.body)?.trim_ascii();
    let body = JsonValue::parse_request(if text.is_empty() { "{}" } else { text })?;
    let split_names = |names: Option<&str>| {
        names
            .unwrap_or_default()
            .split(',')
            .map(str::to_owned)
            .collect()
    };
    let parse_path_action = |operation| {
        let action = AliasAction {
            indexes: split_names(request.route.index_name.as_deref()),
            aliases: split_names(request.route.key.as_deref()),
            operation,
        };
        parse_action(action, &body)
    };
    let mut actions = match request.route.endpoint {
        Endpoint::PutAlias => vec![parse_path_action(AliasOperation::Add(Alias::default()))?],
        Endpoint::DeleteAlias => vec![parse_path_action(AliasOperation::Remove {
            must_exist: None,
        })?],
        _ => parse_actions(&body)?,
    };
    let names = actions
        .iter()
        .flat_map(|action| action.indexes.iter().chain(&action.aliases));
    for (position, name) in names.enumerate() {
        check_limit("names in a change of aliases", position + 1, MAX_NAME_COUNT)?;
        check_limit("bytes in a name", name.len(), MAX_NAME_BYTES)?;
    }
    let permission = IndexPermission::get_current();
    if permission.is_restricted() {
        let indexes = request.api.service.list_indexes().await?;
        let restrict = move || {
            for action in &mut actions {
                restrict_action(&permission, action, indexes.clone())?;
            }
            Ok(actions)
        };
        actions = (request.api.body_reader)
            .run_sized_work(usize::MAX, restrict)
            .await?;
    }
    let aliases = actions.iter().flat_map(|action| &action.aliases);
    check_alias_targets(request, aliases).await?;
    check_filters(request, &actions).await?;
    request
        .change_catalog(CatalogChange::UpdateAliases(actions))
        .await
}

/// Leaves `action` with only patterns that `permission` covers, because the coordinator expands them among all `indexes`.
fn restrict_action(
    permission: &IndexPermission,
    action: &mut AliasAction,
    mut indexes: Vec<Index>,
) -> Result<(), ApiError> {
    let expand_all = |name| if name == "_all" { "*" } else { name };
    for name in action.aliases.iter().filter(|name| !name.starts_with('-')) {
        permission.check_name(expand_all(name.as_str()))?;
    }
    let patterns = Vec::from_iter(action.indexes.iter().map(|name| expand_all(name.as_str())));
    permission.filter_listing(&mut indexes, &patterns)?;
    let is_covered =
        |pattern: &&str| permission.permits_name(pattern.strip_prefix('-').unwrap_or(pattern));
    let mut table = AliasTable::new(indexes.iter().map(|index| &*index.definition));
    for aliases in table.0.values_mut() {
        aliases.retain(|name, _| permission.permits_name(name));
    }
    let mut names = table.match_indexes(&action.indexes)?;
    if patterns.iter().all(is_covered) {
        return Ok(());
    }
    // Unlike a name, a pattern of the key stays right if an index is created or deleted before the change.
    let mut restricted = Vec::new();
    if !patterns.iter().any(|pattern| pattern.starts_with('-')) {
        for key_pattern in permission.list_patterns() {
            let name_count = names.len();
            if (patterns.iter()).any(|pattern| matches_name(pattern, key_pattern)) {
                names.retain(|name| table.1.contains(*name) || !matches_name(key_pattern, name));
            }
            restricted.extend((names.len() < name_count).then(|| key_pattern.clone()));
        }
    }
    restricted.extend(names.into_iter().cloned());
    action.indexes = restricted;
    Ok(())
}

/// Fails if one of `patterns` matches an alias of an index that the key may not use. A change of that alias could
/// redirect the requests of other clients.
pub(super) async fn check_alias_targets(
    request: &Request<'_>,
    patterns: impl Iterator<Item = &String>,
) -> Result<(), ApiError> {
    let permission = IndexPermission::get_current();
    if !permission.is_restricted() {
        return Ok(());
    }
    let (own_indexes, other_indexes): (Vec<_>, _) = (request.api.service.list_indexes().await?)
        .into_iter()
        .partition(|index| permission.permits_name(&index.definition.name));
    let own_aliases = BTreeSet::from_iter(
        own_indexes
            .iter()
            .flat_map(|index| index.definition.aliases.keys()),
    );
    for pattern in patterns {
        // A wildcard only removes aliases that a permitted index has.
        let is_match = |name: &String| {
            name == pattern || (matches_wildcard(pattern, name) && own_aliases.contains(name))
        };
        for index in &other_indexes {
            if index.definition.aliases.keys().any(is_match) {
                permission.check_index(pattern, index)?;
            }
        }
    }
    Ok(())
}

/// Fails unless each added filter is valid on each of its indexes.
async fn check_filters(request: &Request<'_>, actions: &[AliasAction]) -> Result<(), ApiError> {
    let has_filter =
        |action: &AliasAction| matches!(action.operation, AliasOperation::AddWithFilter(..));
    if !actions.iter().any(has_filter) {
        return Ok(());
    }
    let api = request.api;
    let indexes = api.service.list_indexes().await?;
    (api.service.get_cluster_version()).check_feature(ClusterVersion::V4, "a filtered alias")?;
    let actions = actions.to_vec();
    let check = move || {
        let table = AliasTable::new(indexes.iter().map(|index| &*index.definition));
        let mut checked_bytes = 0;
        for action in &actions {
            let AliasOperation::AddWithFilter(_, filter_json) = &action.operation else {
                continue;
            };
            let names = table.match_indexes(&action.indexes)?;
            checked_bytes += names.len() * filter_json.len();
            check_limit("bytes in added filters", checked_bytes, MAX_CHECKED_BYTES)?;
            for definition in indexes.iter().map(|index| &index.definition) {
                if names.contains(&definition.name) {
                    check_alias_filter(&definition.schema, &action.aliases[0], filter_json)?;
                }
            }
        }
        Ok(())
    };
    api.body_reader.run_sized_work(usize::MAX, check).await
}

fn parse_actions(body: &JsonValue<'_>) -> Result<Vec<AliasAction>> {
    let mut actions = Vec::new();
    for (key, elements) in body.expect_object("request body")? {
        if key != "actions" {
            return Err(create_unsupported_error(key, "_aliases"));
        }
        for element in elements.expect_array(key)? {
            for (name, parameters) in element.expect_object(key)? {
                let operation = match name {
                    "add" => AliasOperation::Add(Alias::default()),
                    "remove" => AliasOperation::Remove { must_exist: None },
                    "remove_index" => AliasOperation::RemoveIndex,
                    _ => return Err(create_unsupported_error(name, key)),
                };
                let action = AliasAction {
                    indexes: Vec::new(),
                    aliases: Vec::new(),
                    operation,
                };
                actions.push(parse_action(action, parameters)?);
            }
        }
    }
    if actions.is_empty() {
        return Err(Error::invalid_request("[actions] must not be empty"));
    }
    Ok(actions)
}

fn parse_action(mut action: AliasAction, parameters: &JsonValue<'_>) -> Result<AliasAction> {
    let needs_alias = action.operation != AliasOperation::RemoveIndex;
    for (key, value) in parameters.expect_object("alias action")? {
        let names = value
            .list_elements()
            .iter()
            .map(|name| name.expect_text(key).map(str::to_owned));
        match (key, &mut action.operation) {
            ("index" | "indices", _) => action.indexes = names.collect::<Result<_>>()?,
            ("alias" | "aliases", _) if needs_alias => {
                action.aliases = names.collect::<Result<_>>()?
            }
            ("must_exist", AliasOperation::Remove { must_exist }) => {
                *must_exist = Some(value.expect_boolean(key)?)
            }
            (_, AliasOperation::Add(alias)) => alias.set_parameter(key, value)?,
            _ => return Err(create_unsupported_error(key, "alias action")),
        }
    }
    if action.indexes.is_empty() || (needs_alias && action.aliases.is_empty()) {
        return Err(Error::invalid_request(
            "an alias action needs [index] and, except for [remove_index], [alias]",
        ));
    }
    if let AliasOperation::Add(alias) = &mut action.operation
        && let Some(filter_json) = alias.filter_json.take()
    {
        action.operation = AliasOperation::AddWithFilter(alias.clone(), filter_json);
    }
    Ok(action)
}
