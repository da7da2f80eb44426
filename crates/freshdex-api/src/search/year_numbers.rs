//! A JSON number of four digits in a `date` field, which OpenSearch reads as a year.
//!
//! A row that was indexed before semantics version 5 has such a number as milliseconds, and only its source tells it
//! from a real time in the first 10 seconds of 1970. Its shard indexes it again once the cluster has that version.

use std::ops::Bound;

use freshdex_core::date::{DateFormat, Rounding};
use freshdex_core::json::JsonValue;
use freshdex_core::query::Query;
use freshdex_core::query::nested::{ChildScoreMode, NestedQuery};
use freshdex_core::schema::{Field, FieldKind, Schema};
use freshdex_core::search::{SearchRequest, SearchResponse, SortKey, SortTarget};
use freshdex_core::value::{Scalar, YEAR_NUMBERS};
use freshdex_core::{FieldId, Result};

use super::source_values::{create_input_filter, find_hit_with_value};

const PAGE_ROW_COUNT: u32 = 1000;

/// Returns whether `format` reads four digits as a year in a string, but as milliseconds in a number.
pub(super) fn has_ambiguous_years(field: &Field, format: &DateFormat) -> bool {
    field.kind == FieldKind::Date
        && format.reads_numbers_as_millis()
        && format.parse_text("2000", Rounding::Down) != Some(2000)
}

/// Returns `value` as a string if it is a number that stands for a year in `field`, which is read with `format`.
pub(super) fn convert_year_number<'a>(
    field: &Field,
    format: &DateFormat,
    value: &JsonValue<'a>,
) -> Option<JsonValue<'a>> {
    match *value {
        JsonValue::Number(text)
            if text.len() == 4
                && text.parse().is_ok_and(|year| YEAR_NUMBERS.contains(&year))
                && has_ambiguous_years(field, format) =>
        {
            Some(JsonValue::String(text.into()))
        }
        _ => None,
    }
}

/// Returns the key of a row in which `field_id` has a year that was indexed as milliseconds.
pub(crate) async fn find_unrepaired_row<F: Future<Output = Result<SearchResponse>>>(
    schema: &Schema,
    field_id: FieldId,
    execute_search: impl Fn(SearchRequest) -> F,
) -> Result<Option<String>> {
    let field = schema.get_field(field_id);
    let mut request = SearchRequest {
        sort: vec![SortKey {
            target: SortTarget::Key,
            is_descending: false,
            is_missing_first: false,
            mode: None,
        }],
        source_filter: create_input_filter(schema, field_id),
        ..SearchRequest::new(
            create_ambiguous_year_query(schema, field_id),
            PAGE_ROW_COUNT,
        )
    };
    loop {
        let mut hits = execute_search(request.clone()).await?.hits;
        let is_year = |value: &JsonValue<'_>| {
            convert_year_number(field, field.get_date_format(), value).is_some()
        };
        if let Some(hit) = find_hit_with_value(schema, field_id, &hits, is_year)? {
            return Ok(Some(hit.document.key.clone()));
        }
        if hits.len() < PAGE_ROW_COUNT as usize {
            return Ok(None);
        }
        request.search_after = hits.pop().map(|hit| hit.sort_values);
    }
}

/// Returns the query for the rows in which `field_id` may have a year that was indexed as milliseconds.
fn create_ambiguous_year_query(schema: &Schema, field_id: FieldId) -> Query {
    // The first of them is far more often the lowest `TIMESTAMP` of MySQL than the year 1000.
    let [lower, upper] = [YEAR_NUMBERS.start() + 1, *YEAR_NUMBERS.end()]
        .map(|millis| Bound::Included(Scalar::Integer(millis)));
    let query = Query::Range {
        field_id,
        lower,
        upper,
    };
    match schema.find_nested_parent(&schema.get_field(field_id).name) {
        Some(object_id) => Query::Nested(NestedQuery {
            object_id,
            query: Box::new(query),
            score_mode: ChildScoreMode::None,
        }),
        None => query,
    }
}
