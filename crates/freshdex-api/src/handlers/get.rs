//! Reads by key: `_doc`, `_source` and `_mget`.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::search::{Document, SourceFilter};
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, IndexDefinition};
use futures::future::join_all;
use http::StatusCode;

use super::lookup::confirm_error;
use super::{IndexLookup, Request};
use crate::budget::SourceQuota;
use crate::error::ApiError;
use crate::limits::{MAX_MULTI_GET_COUNT, check_limit};
use crate::response::{JSON_CONTENT_TYPE, JsonBuffer, Response, create_response};
use crate::route::Endpoint;
use crate::search::{FieldOptions, apply_source_option, filter_source};
use crate::state::Api;
use crate::state::{ResponsePlan, build_response};

/// One entry of an `_mget`.
struct Entry {
    index_name: String,
    key: String,
    /// `None` for the filter of the URL.
    filter: Option<SourceFilter>,
    /// Why the entry is not read.
    error: Option<ApiError>,
    /// Set once the entry is read.
    definition: Option<Arc<IndexDefinition>>,
}

type EntryResult = Result<Option<Document>, ApiError>;

pub async fn get_document(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let (mut filter, field_options) = parse_source_parameters(request)?;
    let index = request.find_cached_index().await?;
    let fields = field_options.select_fields(&index.definition, &mut filter)?;
    let key = request.route.key.as_deref().unwrap_or_default();
    let mut quota = SourceQuota::new(&request.api.response_budget, 1);
    let document = fetch_documents(request.api, &index, &[key], &filter, &mut quota, &mut 0)
        .await?
        .pop()
        .flatten();
    if request.route.endpoint == Endpoint::GetSource {
        let reason = || {
            format!(
                "document [{key:.600}] of index [{}] is not found",
                index.definition.name
            )
        };
        let document = document.ok_or_else(|| {
            ApiError::new(
                StatusCode::NOT_FOUND,
                "resource_not_found_exception",
                reason(),
            )
        })?;
        let source = if document.source_json.is_empty() {
            "{}".into()
        } else {
            document.source_json
        };
        return Ok(create_response(StatusCode::OK, JSON_CONTENT_TYPE, source));
    }
    let input_bytes = estimate_size(document.as_ref());
    let status = match document {
        Some(_) => StatusCode::OK,
        None => StatusCode::NOT_FOUND,
    };
    let has_fields = fields.is_some();
    let write = move |output: &mut JsonBuffer, key: &str| {
        write_metadata(
            output.push_identity(&index.definition.name, key),
            document.as_ref(),
        );
        match (&document, &fields) {
            (Some(document), Some(fields)) => {
                fields.write_members(output, &index.definition.schema, document)?
            }
            (Some(document), None) => output.push_source(&document.source_json),
            (None, _) => {}
        }
        output.push_raw("}");
        Ok(())
    };
    if has_fields {
        let key = key.to_owned();
        let plan = plan_response(quota, input_bytes);
        let output = build_response(request.api, plan, move |output| write(output, &key)).await?;
        return Ok(output.into_response(status));
    }
    let mut output = JsonBuffer::with_capacity(input_bytes);
    write(&mut output, key)?;
    Ok(output.into_response(status))
}

fn plan_response(quota: SourceQuota<'_>, input_bytes: usize) -> ResponsePlan {
    ResponsePlan {
        quota: quota.into_memory_quota(),
        input_bytes,
        cost_bytes: input_bytes,
        deadline: None,
    }
}

pub async fn get_many_documents(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let api = request.api;
    let (url_filter, field_options) = parse_source_parameters(request)?;
    let default_name = request.route.index_name.as_deref().map(str::to_owned);
    let body = std::mem::take(&mut request.body);
    let mut entries = api
        .body_reader
        .run_sized_work(body.len(), move || {
            parse_entries(&body, default_name.as_deref())
        })
        .await?;
    // Each index is read once, and so at one timestamp. If entries have their own filters, they are applied here.
    let filters_locally = field_options.names_fields()
        || entries
            .iter()
            .any(|entry| entry.filter != entries[0].filter);
    let shared_filter = match filters_locally {
        true => SourceFilter::default(),
        false => entries[0].filter.as_ref().unwrap_or(&url_filter).clone(),
    };
    let mut quota = SourceQuota::new(&api.response_budget, entries.len());
    let mut lookup = IndexLookup::default();
    let results = loop {
        match fetch_entries(api, lookup, &mut entries, &shared_filter, &mut quota).await {
            // An alias may have moved to an index that was read already, so all entries are read again.
            Err(error) if error.is_outdated_definition() && lookup.start_repetition() => {}
            results => break results?,
        }
    };
    let size_bytes = results
        .iter()
        .map(|result| estimate_size(result.as_ref().ok().and_then(Option::as_ref)))
        .sum();
    let write = move |output: &mut JsonBuffer| {
        output.push_raw(r#"{"docs":["#);
        let mut field_selections = BTreeMap::new();
        for (entry, result) in entries.iter().zip(&results) {
            output.check_budget()?;
            let index_name = entry
                .definition
                .as_ref()
                .map_or(&entry.index_name, |definition| &definition.name);
            output
                .push_separator()
                .push_identity(index_name, &entry.key);
            match &result {
                Ok(document) => write_metadata(output, document.as_ref()),
                Err(error) => error.write_error_member(output.push_raw(",")),
            }
            match (result, &entry.definition) {
                (Ok(Some(document)), Some(definition)) if filters_locally => {
                    let source = output.parse_source(&document.source_json)?;
                    output.push_source(&filter_source(
                        &document.source_json,
                        entry.filter.as_ref().unwrap_or(&url_filter),
                    )?);
                    let select_fields =
                        || field_options.select_fields(definition, &mut SourceFilter::default());
                    if let Some(fields) = field_selections
                        .entry((index_name, definition.version))
                        .or_insert_with(select_fields)
                        .as_ref()
                        .map_err(Clone::clone)?
                    {
                        fields.write_fields(output, &definition.schema, &source);
                    }
                }
                (Ok(Some(document)), _) => output.push_source(&document.source_json),
                _ => {}
            }
            output.push_raw("}");
        }
        output.push_raw("]}");
        Ok(())
    };
    let output = build_response(api, plan_response(quota, size_bytes), write).await?;
    Ok(output.into_response(StatusCode::OK))
}

/// Reads `keys` within what `used_bytes` leaves of `quota`, and adds the size of their sources to `used_bytes`.
async fn fetch_documents(
    api: &Api,
    index: &Index,
    keys: &[&str],
    filter: &SourceFilter,
    quota: &mut SourceQuota<'_>,
    used_bytes: &mut u64,
) -> Result<Vec<Option<Document>>, ApiError> {
    loop {
        let limit_bytes = quota.get_limit_bytes() - *used_bytes;
        let filter = SourceFilter {
            limit_bytes: Some(limit_bytes),
            ..filter.clone()
        };
        match api
            .service
            .get_documents(
                index,
                keys.iter().map(|&key| key.to_owned()).collect(),
                filter,
            )
            .await
        {
            Err(error) if error.kind == ErrorKind::SourceLimitExceeded => quota.raise_limit()?,
            result => {
                let documents = result?;
                *used_bytes += documents
                    .iter()
                    .flatten()
                    .map(|document| document.source_json.len() as u64)
                    .sum::<u64>();
                return Ok(quota.reserve_sources(*used_bytes).map(|()| documents)?);
            }
        }
    }
}

/// Returns one result per entry. An unsupported entry or a missing or closed index fails alone, and any other error fails all.
/// An entry that names an alias gets the name of its index.
async fn fetch_entries(
    api: &Api,
    lookup: IndexLookup,
    entries: &mut [Entry],
    filter: &SourceFilter,
    quota: &mut SourceQuota<'_>,
) -> Result<Vec<EntryResult>, ApiError> {
    let mut positions_by_name = BTreeMap::<&str, Vec<usize>>::new();
    let mut results = vec![Ok(None); entries.len()];
    for (position, entry) in entries.iter().enumerate() {
        if let Some(error) = &entry.error {
            results[position] = Err(error.clone());
            continue;
        }
        positions_by_name
            .entry(&entry.index_name)
            .or_default()
            .push(position);
    }
    let lookups = positions_by_name
        .keys()
        .map(|name| lookup.find_index(api, Some(name)));
    let indexes = join_all(lookups).await;
    let mut groups = BTreeMap::<String, (Index, Vec<usize>)>::new();
    for (index, positions) in indexes.into_iter().zip(positions_by_name.into_values()) {
        let index = match index {
            Err(error) if error.is_permanent() => {
                positions
                    .into_iter()
                    .for_each(|position| results[position] = Err(error.clone()));
                continue;
            }
            result => result?,
        };
        let name = &index.definition.name;
        let (group_index, group_positions) = groups
            .entry(name.clone())
            .or_insert_with(|| (index.clone(), Vec::new()));
        // The read confirms only the definition that it is given, with that one's aliases.
        if (group_index.id, group_index.definition.version) != (index.id, index.definition.version)
        {
            return Err(Error::outdated_definition(name).into());
        }
        group_positions.extend(positions);
    }
    let mut used_bytes = 0;
    for (index, positions) in groups.values() {
        let keys = Vec::from_iter(
            positions
                .iter()
                .map(|&position| entries[position].key.as_str()),
        );
        let documents =
            match fetch_documents(api, index, &keys, filter, quota, &mut used_bytes).await {
                Ok(documents) => documents,
                Err(error) => {
                    let error = confirm_error(api, index, error).await;
                    if !(index.definition.is_closed && error.is_permanent()) {
                        return Err(error);
                    }
                    (positions.iter()).for_each(|&position| results[position] = Err(error.clone()));
                    continue;
                }
            };
        for (&position, document) in positions.iter().zip(documents) {
            results[position] = Ok(document);
        }
    }
    for (index, positions) in groups.into_values() {
        for position in positions {
            entries[position].definition = Some(index.definition.clone());
        }
    }
    Ok(results)
}

fn parse_entries(body: &[u8], default_name: Option<&str>) -> Result<Vec<Entry>, ApiError> {
    if body.is_empty() {
        return Err(ApiError::missing_body());
    }
    let mut entries = Vec::new();
    for (list_name, list) in
        JsonValue::parse_request(decode_text(body)?)?.expect_object("request body")?
    {
        if !matches!(list_name, "ids" | "docs") {
            return Err(create_unsupported_error(list_name, "_mget").into());
        }
        for element in list.expect_array(list_name)? {
            check_limit(
                "documents of [_mget]",
                entries.len() + 1,
                MAX_MULTI_GET_COUNT,
            )?;
            let mut index_name = default_name;
            let mut key = None;
            let mut filter = None;
            let mut error = None;
            if list_name == "ids" {
                key = Some(element.expect_text(list_name)?);
            } else {
                for (name, value) in element.expect_object(list_name)? {
                    match name {
                        "_index" => index_name = Some(value.expect_text(name)?),
                        "_id" => key = Some(value.expect_text(name)?),
                        // The Java client sends the defaults.
                        "routing" | "stored_fields" | "_source" if *value == JsonValue::Null => {}
                        "version" if value.get_scalar_text() == Some("-3") => {}
                        "version_type" if value.get_scalar_text() == Some("internal") => {}
                        "_source" => apply_source_option(
                            filter.insert(SourceFilter::default()),
                            name,
                            value,
                            false,
                        )?,
                        "routing" | "stored_fields" | "version" | "version_type" => {
                            error = Some(create_unsupported_error(name, "_mget").into());
                        }
                        _ => return Err(create_unsupported_error(name, "_mget").into()),
                    }
                }
            }
            let index_name =
                index_name.ok_or_else(|| ApiError::failed_validation("[_index] is missing"))?;
            let key = key.ok_or_else(|| ApiError::failed_validation("[_id] is missing"))?;
            entries.push(Entry {
                index_name: format!("{index_name:.300}"),
                key: key.to_owned(),
                filter,
                error,
                definition: None,
            });
        }
    }
    if entries.is_empty() {
        Err(ApiError::failed_validation("no documents to get"))
    } else {
        Ok(entries)
    }
}

fn parse_source_parameters(
    request: &Request<'_>,
) -> Result<(SourceFilter, FieldOptions), ApiError> {
    let mut field_options = FieldOptions::default();
    let mut filter = SourceFilter::default();
    for (name, value) in request
        .parameters
        .list_values()
        .filter(|(name, _)| name.starts_with("_source"))
    {
        apply_source_option(&mut filter, name, value, true)?;
        field_options.mentions_source = true;
    }
    if let Some(value) = request.parameters.find_value("stored_fields") {
        field_options.set_option("stored_fields", value, true)?;
        filter.is_disabled |= field_options.disables_source();
    }
    Ok((filter, field_options))
}

fn estimate_size(document: Option<&Document>) -> usize {
    192 + document.map_or(0, |document| {
        document.key.len() + document.source_json.len()
    })
}

/// Continues the object that [`JsonBuffer::push_identity`] opened.
fn write_metadata(output: &mut JsonBuffer, document: Option<&Document>) {
    let Some(document) = document else {
        output.push_raw(r#","found":false"#);
        return;
    };
    output
        .push_raw(r#","_version":"#)
        .push_integer(document.document_version);
    output
        .push_sequence_number(document.sequence_number)
        .push_raw(r#","found":true"#);
}
