//! Parses the term-level queries: `term`, `terms`, `range`, `ids`, `exists` and `prefix`.

use std::ops::Bound;

use freshdex_core::date::Rounding;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::{check_date_format, create_unsupported_error};
use freshdex_core::query::Query;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::source_filter::matches_wildcard;
use freshdex_core::value::{FieldValue, Scalar, coerce_text, create_value_error};
use freshdex_core::{Error, FieldId, Result};

use super::date_math::parse_date_value;
use super::query::{
    Options, QueryParser, apply_boost, expect_pattern, expect_single_member, is_searchable,
    match_any, parse_boost,
};
use crate::limits::{MAX_TERM_COUNT, check_limit};
use crate::metrics::RequestClass;

/// A value of a query, in the domain of a field's indexed values.
enum Operand {
    /// The lowest indexed integer that is not below the value, and the highest one that is not above it. For a
    /// fraction `first > last`; for a date without a time they are the day's first and last millisecond.
    Integers {
        first: i128,
        last: i128,
    },
    Exact(Scalar),
}

fn parse_operand(field: &Field, value: &JsonValue<'_>) -> Result<Operand> {
    let text = value.expect_text(&field.name)?;
    match field.kind {
        FieldKind::Keyword { .. } => Ok(Operand::Exact(Scalar::String(text.to_owned()))),
        FieldKind::Integer | FieldKind::Long => match text.parse::<i64>() {
            Ok(integer) => Ok(Operand::Integers {
                first: integer.into(),
                last: integer.into(),
            }),
            Err(_) => {
                let float = value.expect_float(&field.name)?.clamp(-1e30, 1e30);
                Ok(Operand::Integers {
                    first: float.ceil() as i128,
                    last: float.floor() as i128,
                })
            }
        },
        FieldKind::Date => Ok(Operand::Integers {
            first: parse_date_value(field, value, Rounding::Down)?.into(),
            last: parse_date_value(field, value, Rounding::Up)?.into(),
        }),
        // These types round the value as they round a document's.
        FieldKind::Boolean
        | FieldKind::Float
        | FieldKind::Double
        | FieldKind::ScaledFloat { .. } => match coerce_text(field, text.into())? {
            Some(FieldValue::Integer(integer)) => Ok(Operand::Integers {
                first: integer.into(),
                last: integer.into(),
            }),
            Some(FieldValue::Float(float)) => Ok(Operand::Exact(Scalar::Float(float))),
            _ => Err(create_value_error(field, text)),
        },
        FieldKind::Text { .. } | FieldKind::Vector { .. } => Err(create_field_type_error(field)),
    }
}

/// Returns the lower or upper bound of a range. An integer bound is always inclusive. `None` excludes every value.
fn parse_bound(
    field: &Field,
    value: &JsonValue<'_>,
    is_lower: bool,
    is_inclusive: bool,
) -> Result<Option<Bound<Scalar>>> {
    let integer = match (parse_operand(field, value)?, is_lower, is_inclusive) {
        (Operand::Exact(scalar), _, true) => return Ok(Some(Bound::Included(scalar))),
        (Operand::Exact(scalar), _, false) => return Ok(Some(Bound::Excluded(scalar))),
        (Operand::Integers { first, .. }, true, true) => first.max(i64::MIN.into()),
        (Operand::Integers { last, .. }, true, false) => (last + 1).max(i64::MIN.into()),
        (Operand::Integers { last, .. }, false, true) => last.min(i64::MAX.into()),
        (Operand::Integers { first, .. }, false, false) => (first - 1).min(i64::MAX.into()),
    };
    Ok(i64::try_from(integer)
        .ok()
        .map(|integer| Bound::Included(Scalar::Integer(integer))))
}

fn create_range(
    field_id: FieldId,
    lower: Option<Bound<Scalar>>,
    upper: Option<Bound<Scalar>>,
) -> Query {
    use Bound::{Excluded, Included, Unbounded};
    let (Some(lower), Some(upper)) = (lower, upper) else {
        return Query::MatchNone;
    };
    match (&lower, &upper) {
        (Unbounded, Unbounded) => Query::Exists { field_id },
        (Included(lowest), Included(highest)) if lowest == highest => Query::Terms {
            field_id,
            values: vec![lowest.clone()],
        },
        (Included(lowest) | Excluded(lowest), Included(highest) | Excluded(highest))
            if lowest >= highest =>
        {
            Query::MatchNone
        }
        _ => Query::Range {
            field_id,
            lower,
            upper,
        },
    }
}

pub(super) fn create_field_type_error(field: &Field) -> Error {
    Error::invalid_request(format!(
        "the type of field [{}] does not support this query",
        field.name
    ))
}

fn parse_keys(values: &[JsonValue<'_>]) -> Result<Query> {
    check_limit("values of [ids] or [terms]", values.len(), MAX_TERM_COUNT)?;
    values
        .iter()
        .map(|value| Ok(value.expect_text("_id")?.to_owned()))
        .collect::<Result<_>>()
        .map(Query::Ids)
}

impl QueryParser<'_> {
    pub(super) fn parse_term(&mut self, body: &JsonValue<'_>) -> Result<Query> {
        let (name, body) = expect_single_member(body, "term")?;
        let (mut options, value) = Options::with_main_value("term", "value", body)?;
        options.take_default("case_insensitive", "false")?;
        options.finish_query(self.create_term_query(name, value)?)
    }

    /// Returns the query for rows in which the field `name` has `value`, without analysis.
    pub(super) fn create_term_query(&mut self, name: &str, value: &JsonValue<'_>) -> Result<Query> {
        if name == "_id" {
            return parse_keys(std::slice::from_ref(value));
        }
        let (field_id, field) = self.find_searchable_field(name)?;
        if let FieldKind::Text { .. } = field.kind {
            self.raise_class(RequestClass::Keyword);
            let tokens = vec![value.expect_text(name)?.to_owned()];
            return Ok(Query::Match {
                field_id,
                tokens,
                minimum_match_count: 1,
            });
        }
        Ok(match parse_operand(field, value)? {
            Operand::Exact(scalar) => Query::Terms {
                field_id,
                values: vec![scalar],
            },
            Operand::Integers { first, last } => {
                let to_bound = |integer| {
                    i64::try_from(integer)
                        .ok()
                        .map(|integer| Bound::Included(Scalar::Integer(integer)))
                };
                create_range(field_id, to_bound(first), to_bound(last))
            }
        })
    }

    pub(super) fn parse_terms(&mut self, body: &JsonValue<'_>) -> Result<Query> {
        let mut fields = body
            .expect_object("terms")?
            .filter(|(key, _)| *key != "boost");
        let (Some((name, values)), None) = (fields.next(), fields.next()) else {
            return Err(body.create_type_error("terms", "an object with exactly one field"));
        };
        let values = values.expect_array(name)?;
        let factor = body.find_member("boost").map_or(Ok(1.0), parse_boost)?;
        if name == "_id" {
            return Ok(apply_boost(parse_keys(values)?, factor));
        }
        check_limit("values of [ids] or [terms]", values.len(), MAX_TERM_COUNT)?;
        let (field_id, _) = self.find_searchable_field(name)?;
        let (mut scalars, mut clauses) = (Vec::with_capacity(values.len()), Vec::new());
        for value in values {
            match self.create_term_query(name, value)? {
                Query::Terms { values, .. } => scalars.extend(values),
                Query::MatchNone => {}
                clause => self.count_clauses(1).map(|()| clauses.push(clause))?,
            }
        }
        let terms = (!scalars.is_empty()).then_some(Query::Terms {
            field_id,
            values: scalars,
        });
        let query = match terms {
            Some(terms) if clauses.is_empty() => terms,
            _ => match_any(clauses.into_iter().chain(terms).collect()),
        };
        Ok(apply_boost(query, factor))
    }

    pub(super) fn parse_range(&mut self, body: &JsonValue<'_>) -> Result<Query> {
        let (name, body) = expect_single_member(body, "range")?;
        let (field_id, field) = self.find_searchable_field(name)?;
        if !field.is_attribute() {
            return Err(create_field_type_error(field));
        }
        let mut options = Options::new("range", body)?;
        options
            .take_optional("format")
            .map_or(Ok(()), check_date_format)?;
        let mut take_bound =
            |is_lower, [inclusive_key, exclusive_key, legacy_key, legacy_flag_key]: [&str; 4]| {
                let legacy_flag = options.take_optional(legacy_flag_key);
                let is_legacy_inclusive =
                    legacy_flag.map_or(Ok(true), |flag| flag.expect_boolean(legacy_flag_key))?;
                match [inclusive_key, exclusive_key, legacy_key]
                    .map(|key| options.take_optional(key))
                {
                    [None, None, None] => Ok(Some(Bound::Unbounded)),
                    [Some(value), None, None] => parse_bound(field, value, is_lower, true),
                    [None, Some(value), None] => parse_bound(field, value, is_lower, false),
                    [None, None, Some(value)] => {
                        parse_bound(field, value, is_lower, is_legacy_inclusive)
                    }
                    _ => Err(Error::invalid_request(format!(
                        "[range] of field [{name}] accepts only one of [{inclusive_key}, {exclusive_key}, {legacy_key}]"
                    ))),
                }
            };
        let lower = take_bound(true, ["gte", "gt", "from", "include_lower"])?;
        let upper = take_bound(false, ["lte", "lt", "to", "include_upper"])?;
        options.finish_query(create_range(field_id, lower, upper))
    }

    pub(super) fn parse_ids(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let query = parse_keys(
            options
                .take_optional("values")
                .map_or(&[], JsonValue::list_elements),
        )?;
        options.finish_query(query)
    }

    /// `field` is a leaf, an object or a pattern.
    pub(super) fn parse_exists(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let name = expect_pattern(options.take_required("field")?, "field")?;
        if name == "_id" {
            return options.finish_query(Query::MatchAll);
        }
        let mut clauses = Vec::new();
        if self.schema.find_field(name).is_none() {
            let child_pattern = format!("{name}.*");
            for (field_id, field) in (0..)
                .zip(&self.schema.fields)
                .filter(|(_, field)| is_searchable(field))
            {
                if matches_wildcard(name, &field.name)
                    || matches_wildcard(&child_pattern, &field.name)
                {
                    clauses.push(Query::Exists { field_id });
                }
            }
            self.count_clauses(clauses.len())?;
        }
        options.finish_query(match clauses[..] {
            [] => Query::Exists {
                field_id: self.find_searchable_field(name)?.0,
            },
            _ => match_any(clauses),
        })
    }

    pub(super) fn parse_prefix(&mut self, body: &JsonValue<'_>) -> Result<Query> {
        let (name, body) = expect_single_member(body, "prefix")?;
        if name == "_id" {
            return Err(create_unsupported_error(name, "prefix"));
        }
        let (field_id, field) = self.find_searchable_field(name)?;
        match field.kind {
            FieldKind::Keyword { .. } => {}
            FieldKind::Text { .. } => self.raise_class(RequestClass::Keyword),
            _ => return Err(create_field_type_error(field)),
        }
        let (mut options, prefix) = Options::with_main_value("prefix", "value", body)?;
        options.take_default("case_insensitive", "false")?;
        options.take_default("rewrite", "constant_score")?;
        options.finish_query(Query::Prefix {
            field_id,
            prefix: prefix.expect_text(name)?.to_owned(),
        })
    }
}
