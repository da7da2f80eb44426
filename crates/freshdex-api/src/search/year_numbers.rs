//! A JSON number of four digits in a `date` field, which OpenSearch reads as a year.
//!
//! A row that was indexed before semantics version 5 has such a number as milliseconds, and only its source tells it
//! from a real time in the first 10 seconds of 1970. Its shard indexes it again once the cluster has that version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use freshdex_core::date::{DateFormat, Rounding};
use freshdex_core::json::JsonValue;
use freshdex_core::query::nested::{ChildScoreMode, NestedQuery};
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::schema::{Field, FieldKind, Schema};
use freshdex_core::search::{Hit, SearchRequest, SearchResponse, SortKey, SortTarget};
use freshdex_core::value::{FieldValue, Scalar, YEAR_NUMBERS, coerce_scalar};
use freshdex_core::{FieldId, Result};

use super::source_values::{create_input_filter, list_source_values};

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
        if let Some(query) = create_unrepaired_row_query(schema, field_id, &hits)? {
            let mut request = SearchRequest::new(query, 1);
            request.source_filter.is_disabled = true;
            if let Some(hit) = execute_search(request).await?.hits.pop() {
                return Ok(Some(hit.document.key));
            }
        }
        if hits.len() < PAGE_ROW_COUNT as usize {
            return Ok(None);
        }
        request.search_after = hits.pop().map(|hit| hit.sort_values);
    }
}

/// Returns the query for those of `hits` in which `field_id` has indexed a year of the source as milliseconds, or `None`
/// if no source has a year.
fn create_unrepaired_row_query(
    schema: &Schema,
    field_id: FieldId,
    hits: &[Hit],
) -> Result<Option<Query>> {
    let field = schema.get_field(field_id);
    let parse_millis = |value: &JsonValue<'_>| match coerce_scalar(field, value) {
        Ok(Some(FieldValue::Integer(millis))) => Some(millis),
        _ => None,
    };
    // By the year, and by its instant if the source also has a time of as many milliseconds as the year.
    let mut keys_by_year = BTreeMap::<_, Vec<String>>::new();
    for hit in hits {
        let values = list_source_values(schema, field_id, hit)?;
        let instants = BTreeSet::from_iter(values.iter().filter_map(parse_millis));
        for value in &values {
            if let Some(JsonValue::String(text)) =
                convert_year_number(field, field.get_date_format(), value)
                && let Ok(year) = text.parse::<i64>()
            {
                let instant = parse_millis(value).filter(|_| instants.contains(&year));
                let keys = keys_by_year.entry((year, instant)).or_default();
                if keys.last() != Some(&hit.document.key) {
                    keys.push(hit.document.key.clone());
                }
            }
        }
    }
    let match_millis = |millis| {
        let values = vec![Scalar::Integer(millis)];
        wrap_in_nested_query(schema, field_id, Query::Terms { field_id, values })
    };
    let should = Vec::from_iter(keys_by_year.into_iter().map(|((year, instant), keys)| {
        Query::Bool(BoolQuery {
            filter: vec![Query::Ids(keys), match_millis(year)],
            must_not: Vec::from_iter(instant.map(match_millis)),
            ..BoolQuery::default()
        })
    }));
    Ok((!should.is_empty()).then(|| {
        Query::Bool(BoolQuery {
            should,
            minimum_should_match: 1,
            ..BoolQuery::default()
        })
    }))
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
    wrap_in_nested_query(schema, field_id, query)
}

/// Returns the query for the rows that match `query` on `field_id` themselves, or with a child.
fn wrap_in_nested_query(schema: &Schema, field_id: FieldId, query: Query) -> Query {
    match schema.find_nested_parent(&schema.get_field(field_id).name) {
        Some(object_id) => Query::Nested(NestedQuery {
            object_id,
            query: Box::new(query),
            score_mode: ChildScoreMode::None,
        }),
        None => query,
    }
}
