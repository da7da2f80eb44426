//! A JSON number of four digits in a `date` field, which OpenSearch reads as a year.
//!
//! A row indexes such a number as milliseconds, which is part of the stored format. A query that must match the rows that
//! OpenSearch would therefore takes the indexed values of [`YEARS`] for years.

use std::ops::{Bound, RangeInclusive};

use freshdex_core::date::{DateFormat, Rounding, parse_date};
use freshdex_core::json::JsonValue;
use freshdex_core::query::Query;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::value::Scalar;

use super::attribute_query::create_range;
use super::query::{QueryParser, match_any};

const YEARS: RangeInclusive<i64> = 1000..=9999;
/// A query with such a bound, in the first hour of 1970, is about rows that really have those times.
const LITERAL_MILLIS: RangeInclusive<i64> = 999..=3_600_000;

/// Returns whether `format` reads four digits as a year in a string, but as milliseconds in a number.
fn has_ambiguous_years(field: &Field, format: &DateFormat) -> bool {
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
                && text.parse().is_ok_and(|year| YEARS.contains(&year))
                && has_ambiguous_years(field, format) =>
        {
            Some(JsonValue::String(text.into()))
        }
        _ => None,
    }
}

/// Returns the first of [`YEARS`] whose start is after `millis`, or the year after them.
fn find_year_after(millis: i64) -> i64 {
    let year_millis = 365 * 86_400_000;
    // A calendar year is longer, so the estimate is too late after 1970, and at most one year too early before.
    let mut year = (1972 + millis / year_millis).clamp(*YEARS.start(), YEARS.end() + 1);
    while year > *YEARS.start()
        && parse_date(&(year - 1).to_string(), Rounding::Down) > Some(millis)
    {
        year -= 1;
    }
    year
}

impl QueryParser<'_> {
    /// Lets the `term` or `range` `query` on `field` match the rows with a year as a number. That takes up to three
    /// ranges, so it is done only if the query `has_year_number` itself, or selects the rows of a change.
    pub(super) fn match_year_numbers(
        &self,
        field: &Field,
        query: Query,
        has_year_number: bool,
    ) -> Query {
        if !(has_year_number || self.selects_changed_rows())
            || !has_ambiguous_years(field, field.get_date_format())
        {
            return query;
        }
        let get_millis = |bound: &Bound<Scalar>, default| match bound {
            Bound::Included(Scalar::Integer(millis)) => *millis,
            _ => default,
        };
        let (field_id, first, last) = match &query {
            Query::Range {
                field_id,
                lower,
                upper,
            } => (
                *field_id,
                get_millis(lower, i64::MIN),
                get_millis(upper, i64::MAX),
            ),
            Query::Terms { field_id, values } if let [Scalar::Integer(millis)] = values[..] => {
                (*field_id, millis, millis)
            }
            _ => return query,
        };
        let years = find_year_after(first.saturating_sub(1))..=find_year_after(last) - 1;
        let has_no_year = years.is_empty() && (last < *YEARS.start() || first > *YEARS.end());
        if has_no_year || LITERAL_MILLIS.contains(&first) || LITERAL_MILLIS.contains(&last) {
            return query;
        }
        let ranges = [
            first..=last.min(YEARS.start() - 1),
            years,
            first.max(YEARS.end() + 1)..=last,
        ];
        let create_bound = |millis| Some(Bound::Included(Scalar::Integer(millis)));
        let create_clause = |range: RangeInclusive<i64>| {
            create_range(
                field_id,
                create_bound(*range.start()),
                create_bound(*range.end()),
            )
        };
        let clauses = ranges.into_iter().filter(|range| !range.is_empty());
        match_any(clauses.map(create_clause).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn year_after_an_instant_is_exact_at_each_start_of_a_year() {
        for year in YEARS {
            let start_millis = parse_date(&year.to_string(), Rounding::Down).unwrap();
            assert_eq!(find_year_after(start_millis - 1), year);
            assert_eq!(find_year_after(start_millis), year + 1);
        }
        assert_eq!([i64::MIN, i64::MAX].map(find_year_after), [1000, 10_000]);
    }
}
