//! Parses the body and the URL parameters of a change by query.

use freshdex_core::catalog::{StoredOnlyFields, Templates};
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::search::SourceFilter;
use freshdex_core::service::Index;
use freshdex_core::{Error, IndexDefinition, Schema};

use super::reindex::Destination;
use crate::error::ApiError;
use crate::parameters::Parameters;
use crate::search::{Search, SearchScope, parse_optional_object, parse_search};
use crate::state::Progress;
use crate::write::InlineScript;

const DEFAULT_BATCH_ROW_COUNT: u32 = 1000;
const MAX_BATCH_ROW_COUNT: u32 = 10_000;

pub struct ChangeByQuery {
    pub index: Index,
    /// `Some` in a `_reindex`.
    pub(super) destination: Option<Destination>,
    pub(super) is_delete: bool,
    pub(super) script: Option<InlineScript>,
    /// Whether whole sources are read, and not only the members that the script names.
    pub(super) reads_whole_source: bool,
    /// `conflicts=proceed`
    pub(super) proceeds_on_conflict: bool,
    /// `max_docs`
    pub(super) row_limit: u64,
    /// `scroll_size`, or else the body's `size`.
    pub(super) batch_row_count: u32,
    /// `requests_per_second`
    pub(super) rows_per_second: Option<f64>,
    /// They apply to each batch.
    pub(super) parameters: Parameters,
}

/// Parses the search for the rows of a change. Fails if it depends on values that are only stored.
fn parse_selection(
    definition: &IndexDefinition,
    scope: &SearchScope,
    templates: &Templates,
    body: &[u8],
    is_ranked: bool,
) -> freshdex_core::Result<Search> {
    let scope = &SearchScope {
        is_change: true,
        ..scope.clone()
    };
    let parse_body = |schema: &Schema| parse_search(schema, body, &Parameters::default(), scope);
    let mut search = parse_body(&definition.schema)?;
    if search
        .request
        .phases
        .take()
        .is_some_and(|phases| phases.hybrid.is_some())
    {
        return Err(create_unsupported_error("hybrid", "a change by query"));
    }
    if let Some(name) = &search.overridden_bound_field {
        return Err(Error::invalid_request(format!(
            "[range] on [{name}] has a null or another key that overrides a bound of the same side, \
             which would change other rows; send one bound per side"
        )));
    }
    if let Some(description) = search.ambiguous_operand {
        return Err(Error::invalid_request(format!(
            "a change by query cannot select rows by {description}"
        )));
    }
    let mut fields = StoredOnlyFields::from_definition(definition)?;
    fields.add_template_fields(templates, &definition.name)?;
    let schema = &definition.schema;
    let patterns = search.list_field_patterns(schema);
    fields.check_search(schema, &patterns, |schema| parse_body(schema).map(drop))?;
    fields.check_selection(&search.request.query, is_ranked)?;
    Ok(search)
}

impl ChangeByQuery {
    pub(super) fn new(index: Index, parameters: Parameters) -> Self {
        Self {
            index,
            destination: None,
            is_delete: false,
            script: None,
            reads_whole_source: false,
            proceeds_on_conflict: false,
            row_limit: u64::MAX,
            batch_row_count: DEFAULT_BATCH_ROW_COUNT,
            rows_per_second: None,
            parameters,
        }
    }

    pub fn get_written_index(&self) -> &Index {
        (self.destination.as_ref()).map_or(&self.index, |destination| &destination.index)
    }

    /// `body` has only the members of a search. The options must have been set.
    pub(super) fn parse_search(
        &self,
        scope: &SearchScope,
        templates: &Templates,
        body: &JsonValue<'_>,
    ) -> Result<Search, ApiError> {
        // The parsed sort is also empty for `_score`.
        let has_sort = (body.find_member("sort"))
            .is_some_and(|sort| *sort != JsonValue::Null && !sort.list_elements().is_empty());
        let is_ranked = has_sort && self.row_limit != u64::MAX;
        let mut search = parse_selection(
            &self.index.definition,
            scope,
            templates,
            body.to_string().as_bytes(),
            is_ranked,
        )
        .map_err(|error| ApiError::with_type("parsing_exception", error))?;
        // With `max_docs`, the order of `sort: _doc` selects the rows.
        search.is_unordered &= self.row_limit == u64::MAX;
        search.is_unordered |= !has_sort;
        Ok(search)
    }

    /// Returns the change, and the search for its rows.
    pub fn parse_request(
        index: Index,
        scope: &SearchScope,
        templates: &Templates,
        is_delete: bool,
        body: &[u8],
        parameters: Parameters,
    ) -> Result<(Self, Search), ApiError> {
        let mut change = Self {
            is_delete,
            ..Self::new(index, parameters.clone())
        };
        let (body, body_json) = (parse_optional_object(body)?, decode_text(body)?);
        let mut search_members = Vec::new();
        for (key, value) in body.expect_object("request body")? {
            match key {
                "query" | "slice" if *value == JsonValue::Null => {
                    return Err(value.create_type_error(key, "an object").into());
                }
                "query" | "slice" | "sort" => search_members.push((key.into(), value.clone())),
                "script" if !is_delete => {
                    change.script = Some(InlineScript::parse_member(value, body_json)?)
                }
                "_source" if is_delete && value.expect_boolean(key) == Ok(false) => {}
                "conflicts" | "max_docs" | "size" => change.set_option(key, value)?,
                _ => return Err(create_unsupported_error(key, "a change by query").into()),
            }
        }
        for (key, value) in parameters.list_values() {
            change.set_option(key, value)?;
        }
        if is_delete && body.find_member("query").is_none() {
            return Err(ApiError::failed_validation("[query] is missing"));
        }
        let mut search =
            change.parse_search(scope, templates, &JsonValue::Object(search_members))?;
        let schema = &change.index.definition.schema;
        let member_names = match &change.script {
            // A row may have values that precede `dynamic: true`. A restored index has no history that would tell.
            _ if !is_delete && schema.may_add_fields() => None,
            Some(script) => script.script.list_patched_members(schema),
            None => Some(Vec::new()),
        };
        match member_names {
            Some(includes) => {
                search.request.source_filter = SourceFilter {
                    is_disabled: includes.is_empty(),
                    includes,
                    ..SourceFilter::default()
                };
            }
            None => change.reads_whole_source = true,
        }
        Ok((change, search))
    }

    pub(super) fn set_option(
        &mut self,
        key: &str,
        value: &JsonValue<'_>,
    ) -> freshdex_core::Result<()> {
        match (key, value.expect_text(key)?) {
            ("conflicts", text @ ("abort" | "proceed")) => {
                self.proceeds_on_conflict = text == "proceed"
            }
            ("conflicts", _) => return Err(value.create_type_error(key, "[abort] or [proceed]")),
            ("max_docs", _) => {
                let row_limit = value.expect_integer(key, 1..=u64::MAX)?;
                if ![u64::MAX, row_limit].contains(&self.row_limit) {
                    return Err(Error::invalid_request(format!(
                        "[max_docs] is set to two different values, [{}] and [{row_limit}]",
                        self.row_limit
                    )));
                }
                self.row_limit = row_limit;
            }
            ("scroll_size" | "size", _) => {
                self.batch_row_count = value.expect_integer(key, 1..=MAX_BATCH_ROW_COUNT)?
            }
            ("requests_per_second", _) => {
                self.rows_per_second = match value.expect_float(key)? {
                    -1.0 => None,
                    rate if rate > 0.0 => Some(rate),
                    _ => return Err(value.create_type_error(key, "above 0, or -1")),
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn create_progress(&self, match_count: u64) -> Progress {
        Progress {
            total: match_count.min(self.row_limit),
            requests_per_second: self.rows_per_second.unwrap_or(-1.0),
            ..Progress::default()
        }
    }
}
