//! `_index_template` and the legacy `_template`.

use freshdex_core::catalog::{CatalogChange, IndexTemplate, TemplateKind};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::flatten_settings;
use freshdex_core::{Error, ErrorKind, Result};
use http::StatusCode;
use serde_json::{Value, json};

use super::Request;
use crate::error::ApiError;
use crate::index_permission::IndexPermission;
use crate::response::{Response, create_json_response};
use crate::state::Api;

pub async fn put_template(
    request: &mut Request<'_>,
    kind: TemplateKind,
) -> Result<Response, ApiError> {
    let name = request.route.key.as_deref().unwrap_or_default().to_owned();
    let body = request.body.clone();
    if body.is_empty() {
        return Err(ApiError::missing_body());
    }
    // A node that has just started knows the cluster version only once it has the catalog.
    request.api.service.get_templates().await?;
    let cluster_version = request.api.service.get_cluster_version();
    let parse = move || {
        let template = IndexTemplate::parse_body(kind, &name, &body)
            .map_err(|error| ApiError::with_type("mapper_parsing_exception", error))?;
        // From version 4 on, a field whose mapping fits only a stored-only field becomes one.
        if cluster_version < ClusterVersion::V4 {
            template.check_cluster_version(cluster_version)?;
        }
        Ok(template)
    };
    let change = CatalogChange::PutTemplate {
        template: request.api.body_reader.run_definition_work(parse).await?,
        must_be_new: request.parameters.get_flag("create")?,
    };
    request.change_catalog(change).await
}

pub async fn delete_templates(
    request: &mut Request<'_>,
    kind: TemplateKind,
) -> Result<Response, ApiError> {
    let pattern = request.route.key.as_deref().unwrap_or_default().to_owned();
    request
        .change_catalog(CatalogChange::DeleteTemplates { kind, pattern })
        .await
}

pub async fn get_templates(
    request: &mut Request<'_>,
    kind: TemplateKind,
) -> Result<Response, ApiError> {
    let pattern = request.route.key.as_deref();
    let templates = request.api.service.get_templates().await?;
    let mut descriptions = Vec::new();
    for template in templates.list_named(kind, pattern.unwrap_or("*")) {
        descriptions.push((&template.name, describe_template(template)?));
    }
    let missing_name = pattern.filter(|_| descriptions.is_empty());
    let mut response = create_json_response(&match (kind, missing_name) {
        (TemplateKind::Legacy, _) => descriptions.into_iter().collect(),
        (TemplateKind::Composable, Some(name)) if !name.contains('*') => {
            let reason = format!("index template matching [{name:.300}] not found");
            return Err(ApiError::new(
                StatusCode::NOT_FOUND,
                "resource_not_found_exception",
                reason,
            ));
        }
        _ => {
            let create_entry = |(name, template)| json!({"name": name, "index_template": template});
            json!({"index_templates": Value::from_iter(descriptions.into_iter().map(create_entry))})
        }
    });
    if missing_name.is_some() {
        response.status = StatusCode::NOT_FOUND;
    }
    Ok(response)
}

fn describe_template(template: &IndexTemplate) -> Result<Value> {
    let parse_json = |json| JsonValue::parse_text(json).map(convert_value);
    let mut body = parse_json(&template.index_json)?;
    if let Some(settings) = JsonValue::parse_text(&template.index_json)?.find_member("settings") {
        body["settings"] = nest_settings(settings)?;
    }
    if template.kind == TemplateKind::Legacy {
        for key in ["settings", "mappings", "aliases"] {
            body[key] = body.get(key).cloned().unwrap_or(json!({}));
        }
        body["order"] = template.priority.unwrap_or(0).into();
    } else {
        let meta = template.meta_json.as_deref().map(parse_json).transpose()?;
        let index_body = Some(body).filter(|body| *body != json!({}));
        body = json!({"template": index_body, "composed_of": [], "priority": template.priority, "_meta": meta});
    }
    body["index_patterns"] = json!(template.patterns);
    body["version"] = json!(template.version);
    if let Value::Object(members) = &mut body {
        members.retain(|_, value| !value.is_null());
    }
    Ok(body)
}

/// A number beyond the range of `f64` becomes a string.
fn convert_value(value: JsonValue<'_>) -> Value {
    match value {
        JsonValue::Null => Value::Null,
        JsonValue::Boolean(boolean) => boolean.into(),
        JsonValue::Number(text) => text.parse().unwrap_or_else(|_| text.into()),
        JsonValue::String(text) => text.into(),
        JsonValue::Array(elements) => elements.into_iter().map(convert_value).collect(),
        JsonValue::Object(members) => members
            .into_iter()
            .map(|(key, value)| (key, convert_value(value)))
            .collect(),
    }
}

/// Returns `settings` as OpenSearch shows them: strings in nested objects below `index`.
fn nest_settings(settings: &JsonValue<'_>) -> Result<Value> {
    let mut nested = json!({});
    for (key, value) in flatten_settings(settings)? {
        let mut target = &mut nested["index"];
        for segment in key.split('.') {
            if !target.is_object() {
                *target = json!({});
            }
            target = &mut target[segment];
        }
        *target = match value {
            Some(JsonValue::Array(elements)) => {
                elements.iter().map(JsonValue::get_scalar_text).collect()
            }
            _ => value.and_then(JsonValue::get_scalar_text).into(),
        };
    }
    Ok(nested)
}

/// Creates the missing index `name` for a write, if a template matches. Returns whether the index should exist now.
pub async fn create_from_templates(api: &Api, name: &str) -> Result<bool, ApiError> {
    let templates = api.service.get_templates().await?;
    if templates.list_matching(name).is_empty() {
        return Ok(false);
    }
    let name = name.to_owned();
    let cluster_version = api.service.get_cluster_version();
    let parse = move || Ok(templates.parse_index_definition(&name, b"", cluster_version)?);
    let definition = api.body_reader.run_sized_work(usize::MAX, parse).await?;
    let aliases = Vec::from_iter(definition.aliases.keys().cloned());
    match super::index::create_empty_index(api, definition)
        .await
        .map(drop)
    {
        // Whatever has become of the index, the write has not been sent.
        Err(error) if error.kind == ErrorKind::OutcomeUnknown => {
            Err(Error::unavailable(error.message).into())
        }
        Err(error) if error.kind != ErrorKind::IndexAlreadyExists => {
            Err(IndexPermission::get_current().redact_error(error, &aliases))
        }
        _ => Ok(true),
    }
}
