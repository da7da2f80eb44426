//! Parses the term-level queries: `term`, `terms`, `range`, `ids`, `exists` and `prefix`.

use std::collections::BTreeSet;
use std::ops::Bound;

use freshdex_core::date::DateFormat;
use freshdex_core::ip::encode_block;
use freshdex_core::json::JsonValue;
use freshdex_core::query::Query;
use freshdex_core::schema::placeholder::UNSUPPORTED_METADATA_FIELDS;
use freshdex_core::schema::{Field, FieldKind, METADATA_FIELDS};
use freshdex_core::source_filter::matches_wildcard;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, FieldId, Result};

use super::fields::is_stored;
use super::operand::{Operand, OperandParser};
use super::query::{
    Options, QueryParser, apply_boost, check_field_name, expect_pattern, expect_single_member,
    is_searchable, match_any, parse_boost,
};
use super::year_numbers::convert_year_number;
use crate::limits::{MAX_TERM_COUNT, check_limit};
use crate::metrics::RequestClass;

/// This many values of a `terms` query on a text field form one clause.
const TEXT_VALUES_PER_CLAUSE: usize = 128;

/// Returns whether `field` takes a value from each scalar of a row. Any other type can omit one, by `ignore_above`,
/// `ignore_malformed` or as an empty string.
fn indexes_every_value(field: &Field) -> bool {
    matches!(
        field.kind,
        FieldKind::Keyword { ignore_above: None } | FieldKind::Text { .. }
    ) && field.get_options().completion.is_none()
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
        .map(|value| match value.expect_text("_id")? {
            "" => Err(Error::invalid_request("[_id] must not be empty")),
            key => Ok(key.to_owned()),
        })
        .collect::<Result<_>>()
        .map(Query::Ids)
}

impl QueryParser<'_> {
    pub(super) fn parse_term(&mut self, query: &JsonValue<'_>) -> Result<Query> {
        let (name, body) = expect_single_member(query, "term")?;
        check_field_name(name, "term")?;
        let (mut options, value) = Options::with_main_value("term", "value", body)?;
        if options.take_flag("case_insensitive")? == Some(true) {
            return self.parse_pattern("term", query);
        }
        options.finish_query(self.create_term_query(name, value)?)
    }

    /// Returns the query for rows in which the field `name` has `value`, without analysis.
    pub(super) fn create_term_query(&mut self, name: &str, value: &JsonValue<'_>) -> Result<Query> {
        if name == "_id" {
            return parse_keys(std::slice::from_ref(value));
        }
        if name == "_index" {
            return self.create_index_query(std::slice::from_ref(value));
        }
        let (field_id, field) = self.find_searchable_field(name)?;
        if let FieldKind::Text { .. } = field.kind {
            self.raise_class(RequestClass::Keyword);
            let tokens =
                vec![freshdex_analysis::encode_term(value.expect_text(name)?).into_owned()];
            return Ok(Query::Match {
                field_id,
                tokens,
                minimum_match_count: 1,
            });
        }
        if field.kind == FieldKind::Ip
            && let Some(keywords) = encode_block(value.expect_text(name)?)
        {
            let [lower, upper] = keywords.map(|keyword| Bound::Included(Scalar::String(keyword)));
            return Ok(create_range(field_id, Some(lower), Some(upper)));
        }
        let year = convert_year_number(field, field.get_date_format(), value);
        self.year_number_fields
            .extend(year.is_some().then_some(field_id));
        let value = year.as_ref().unwrap_or(value);
        let operands = OperandParser::new(field, self.clock);
        let operand = operands.parse_operand(value)?;
        if let Some(description) = operands.describe_ambiguity(value, &operand) {
            self.ambiguous_operand = Some(description);
        }
        Ok(match operand {
            Operand::Exact(Scalar::String(text)) if field.options.is_some() => Query::Terms {
                field_id,
                values: vec![Scalar::String(self.normalize_keyword(field_id, &text)?)],
            },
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
            .filter(|(key, value)| *key != "boost" || matches!(value, JsonValue::Array(_)));
        let (Some((name, values)), None) = (fields.next(), fields.next()) else {
            return Err(body.create_type_error("terms", "an object with exactly one field"));
        };
        check_field_name(name, "terms")?;
        let values = values.expect_array(name)?;
        let boost = body.find_member("boost").filter(|_| name != "boost");
        let factor = boost.map_or(Ok(1.0), parse_boost)?;
        if name == "_id" {
            return Ok(apply_boost(parse_keys(values)?, factor));
        }
        if name == "_index" {
            return Ok(apply_boost(self.create_index_query(values)?, factor));
        }
        check_limit("values of [ids] or [terms]", values.len(), MAX_TERM_COUNT)?;
        let (field_id, _) = self.find_searchable_field(name)?;
        let mut scalars = Vec::with_capacity(values.len());
        let mut clauses = Vec::new();
        let mut text_tokens = Vec::new();
        for value in values {
            match self.create_term_query(name, value)? {
                Query::Terms { values, .. } => scalars.extend(values),
                Query::Match { tokens, .. } => text_tokens.extend(tokens),
                Query::MatchNone => {}
                clause => self.count_clauses(1).map(|()| clauses.push(clause))?,
            }
        }
        self.count_clauses(text_tokens.len().div_ceil(TEXT_VALUES_PER_CLAUSE))?;
        clauses.extend(
            text_tokens
                .chunks(TEXT_VALUES_PER_CLAUSE)
                .map(|tokens| Query::Match {
                    field_id,
                    tokens: tokens.to_vec(),
                    minimum_match_count: 1,
                }),
        );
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
        check_field_name(name, "range")?;
        let (field_id, field) = self.find_searchable_field(name)?;
        let is_text = matches!(field.kind, FieldKind::Text { .. });
        if is_text {
            self.raise_class(RequestClass::Keyword);
        } else if !field.is_attribute() {
            return Err(create_field_type_error(field));
        }
        let mut options = Options::new("range", body)?;
        let format = options.take_optional("format");
        let format = format
            .map(|format| DateFormat::compile_text(format.expect_text("format")?))
            .transpose()?;
        let mut operands = OperandParser::new(field, self.clock);
        if let Some(format) = &format {
            operands.dates.format = format;
        }
        let mut take_bound = |is_lower, keys: [&str; 4]| -> Result<_> {
            let [inclusive_key, exclusive_key, legacy_key, legacy_flag_key] = keys;
            options.take_hints(&keys);
            let (mut bound, mut is_inclusive) = (&JsonValue::Null, true);
            let (mut has_any_bound, mut is_legacy_inclusive) = (false, true);
            // `None` for `from` and `to`, which have a flag instead.
            let mut is_key_inclusive = None;
            // As in OpenSearch, each key overrides those that precede it.
            for (key, value) in body.expect_object(name)? {
                if key == inclusive_key || key == exclusive_key {
                    (bound, is_inclusive) = (value, key == inclusive_key);
                    is_key_inclusive = Some(is_inclusive);
                } else if key == legacy_key {
                    (bound, is_key_inclusive) = (value, None);
                } else if key == legacy_flag_key && *value != JsonValue::Null {
                    is_inclusive = value.expect_boolean(key)?;
                    is_legacy_inclusive = is_inclusive;
                }
                has_any_bound |= *bound != JsonValue::Null;
            }
            let is_overridden = match bound {
                JsonValue::Null => has_any_bound,
                _ => is_inclusive != is_key_inclusive.unwrap_or(is_legacy_inclusive),
            };
            if is_overridden {
                self.overridden_bound_field = Some(name.to_owned());
            }
            let year = convert_year_number(field, operands.dates.format, bound);
            self.year_number_fields
                .extend(year.is_some().then_some(field_id));
            let bound = year.as_ref().unwrap_or(bound);
            if *bound == JsonValue::Null {
                return Ok(Some(Bound::Unbounded));
            } else if is_text {
                let token = Scalar::String(bound.expect_text(name)?.to_owned());
                return Ok(Operand::Exact(token).into_bound(is_lower, is_inclusive));
            }
            let operand = match operands.parse_bound(bound)? {
                Operand::Exact(Scalar::String(text)) => {
                    Operand::Exact(Scalar::String(self.normalize_keyword(field_id, &text)?))
                }
                operand => operand,
            };
            if let Some(description) = operands.describe_ambiguity(bound, &operand) {
                self.ambiguous_operand = Some(description);
            }
            Ok(operand.into_bound(is_lower, is_inclusive))
        };
        let lower = take_bound(true, ["gte", "gt", "from", "include_lower"])?;
        let upper = take_bound(false, ["lte", "lt", "to", "include_upper"])?;
        options.finish_query(match (lower, upper) {
            (Some(lower), Some(upper)) if is_text => Query::Range {
                field_id,
                lower,
                upper,
            },
            (lower, upper) => create_range(field_id, lower, upper),
        })
    }

    pub(super) fn parse_ids(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let query = parse_keys(
            options
                .take_nullable("values")
                .map_or(&[], JsonValue::list_elements),
        )?;
        options.finish_query(query)
    }

    /// Fails if `exists` on `pattern` skips a field with `store: true`, which OpenSearch finds without an index.
    fn check_skipped_fields(&self, pattern: &str, skipped_names: &[&str]) -> Result<()> {
        if skipped_names.is_empty() {
            return Ok(());
        }
        let Some(mappings) = self.find_mappings()? else {
            return Ok(());
        };
        match skipped_names.iter().find(|name| is_stored(mappings, name)) {
            Some(name) => Err(Error::invalid_request(format!(
                "[exists] on [{pattern:.300}] covers the field [{name:.300}], which is stored but not searchable; \
                 name the searchable fields instead"
            ))),
            None => Ok(()),
        }
    }

    /// `field` is a leaf, an object or a pattern.
    pub(super) fn parse_exists(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let name = expect_pattern(options.take_required("field")?, "field")?;
        check_field_name(name, "exists")?;
        if matches!(name, "_id" | "_index") {
            return options.finish_query(Query::MatchAll);
        }
        // OpenSearch expands a pattern to its metadata fields too, and then fails or finds every row.
        if name.contains('*')
            && self.selects_changed_rows()
            && let Some(metadata_name) =
                (METADATA_FIELDS.iter().chain(&UNSUPPORTED_METADATA_FIELDS))
                    .find(|metadata_name| matches_wildcard(name, metadata_name))
        {
            return Err(Error::invalid_request(format!(
                "[exists] in a change by query cannot have the pattern [{name:.100}], which matches the metadata field [{metadata_name}]"
            )));
        }
        let mut clauses = Vec::new();
        let is_completion = |field: &Field| field.get_options().completion.is_some();
        if self
            .schema
            .find_field(name)
            .is_none_or(|id| is_completion(self.schema.get_field(id)))
        {
            let child_pattern = format!("{name}.*");
            let (mut skipped_fields, mut parent_names) = (Vec::new(), BTreeSet::new());
            for (field_id, field) in (0..).zip(&self.schema.fields).filter(|(_, field)| {
                matches_wildcard(name, &field.name) || matches_wildcard(&child_pattern, &field.name)
            }) {
                if is_searchable(field) || is_completion(field) {
                    clauses.push(Query::Exists { field_id });
                    if indexes_every_value(field) {
                        parent_names.extend(field.name.rsplit_once('.').map(|(parent, _)| parent));
                    }
                } else if !field.is_hidden() {
                    skipped_fields.push(field);
                }
            }
            // A multi-field stands for its parent only if it has a value whenever that has one.
            skipped_fields.retain(|field| {
                field.null_value.is_some() || !parent_names.contains(field.name.as_str())
            });
            let skipped_names =
                Vec::from_iter(skipped_fields.iter().map(|field| field.name.as_str()));
            self.check_skipped_fields(name, &skipped_names)?;
            self.field_patterns.extend([name.to_owned(), child_pattern]);
            self.count_clauses(clauses.len())?;
        }
        options.finish_query(match clauses[..] {
            [] => Query::Exists {
                field_id: self.find_searchable_field(name)?.0,
            },
            _ => match_any(clauses),
        })
    }
}
