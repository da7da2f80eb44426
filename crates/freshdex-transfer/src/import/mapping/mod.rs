//! Proposes a mapping from the types of columns and the values of rows.
//!
//! A mapping is immutable, so the proposal summarizes every row of the input: a field that appears late, or
//! a fraction after a million integers, would otherwise be unsearchable or truncated.

mod columns;
mod kinds;

use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use freshdex_core::json::{JsonValue, write_string};
use freshdex_core::mapping::{DEFAULT_FIELD_LIMIT, MAX_VECTOR_DIMENSION};
use indexmap::IndexMap;

use self::kinds::*;
use super::row::Row;

const MAX_FIELD_COUNT: usize = DEFAULT_FIELD_LIMIT as usize;

/// The levels of a field in a mapping.
const MAX_PATH_LENGTH: usize = 20;

/// Shorter arrays of numbers are values of a numeric field, such as sizes or coordinates.
const MIN_VECTOR_DIMENSION: usize = 8;

/// Arrays of different lengths are probably damaged vectors if the longest has this length.
const MIN_EMBEDDING_DIMENSION: usize = 32;

fn is_mappable_name(name: &str) -> bool {
    !name.split('.').any(str::is_empty) && name.split('.').count() <= MAX_PATH_LENGTH
}

/// The value of `--field-type`.
#[derive(Clone)]
pub struct FieldType {
    path: String,
    type_name: String,
}

impl FromStr for FieldType {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (path, type_name) = text.rsplit_once('=').context("expected FIELD=TYPE")?;
        Ok(Self {
            path: path.to_owned(),
            type_name: type_name.to_owned(),
        })
    }
}

/// What is known about one field. Shapes of disjoint rows can be merged in any grouping.
#[derive(Default)]
pub struct Shape {
    kinds: Kinds,
    /// The kinds of the Parquet columns that have no value. Writers choose their types arbitrarily.
    empty_column_kinds: Kinds,
    /// The shortest and the longest array that is not empty; a value outside of an array counts as length 1.
    length_range: Option<(usize, usize)>,
    /// The start of the first string that is not a number, a boolean or an ISO 8601 date.
    first_string: Option<String>,
    first_padded_fraction: Option<String>,
    /// Bit `n` is set if a quoted number has `n` decimals.
    decimal_counts: u64,
    /// Whether a list has a number whose digits matter, so that it is no vector.
    has_amounts: bool,
    /// Replaces the proposed type.
    type_name: Option<String>,
    members: IndexMap<String, Shape>,
}

impl Shape {
    pub fn observe_row(&mut self, row: &Row<'_>) {
        for (name, json) in &row.members {
            self.observe_json(name, json);
        }
    }

    pub fn observe_json(&mut self, name: &str, json: &str) {
        // An invalid member is reported with its row when the server refuses it.
        if let Ok(value) = JsonValue::parse_text(json) {
            self.observe_member(name, &value);
        }
    }

    pub fn observe_partition(&mut self, name: &str, json: &str) {
        self.observe_json(name, json);
        if json.starts_with('"') {
            self.get_member(name).kinds |= DECLARED_STRING;
        }
    }

    /// Different ids are different rows, so an id such as `"1.10"` is a string.
    pub fn mark_id_field(&mut self, name: &str) {
        if let Some(member) = self
            .find_member(name)
            .filter(|member| member.kinds & PADDED_FRACTION != 0)
        {
            member.kinds |= DECLARED_STRING;
        }
    }

    pub fn set_field_type(&mut self, FieldType { path, type_name }: &FieldType) -> Result<()> {
        let member = self
            .find_member(path)
            .with_context(|| format!("--field-type: the input has no field [{path}]"))?;
        *member = Self {
            type_name: Some(type_name.clone()),
            ..Self::default()
        };
        Ok(())
    }

    fn observe_member(&mut self, name: &str, value: &JsonValue<'_>) {
        // One member beyond the limit is kept, so that the proposal can report it.
        if self.members.len() > MAX_FIELD_COUNT && !self.members.contains_key(name) {
            return;
        }
        self.get_member(name).observe_field(value);
    }

    fn observe_field(&mut self, value: &JsonValue<'_>) {
        if *value != JsonValue::Null {
            self.extend_length_range(value.list_elements().len());
            self.observe_value(value);
        }
    }

    fn observe_string(&mut self, text: &str) {
        let kinds = classify_string(text);
        if kinds & (KEYWORD | TEXT | LOCALIZED_DATE) != 0 {
            self.first_string
                .get_or_insert_with(|| format!("{text:.40}"));
        }
        if kinds & PADDED_FRACTION != 0 {
            self.first_padded_fraction
                .get_or_insert_with(|| format!("{text:.40}"));
        }
        if kinds & QUOTED_NUMBER != 0
            && let Some((_, decimals)) = text.trim_ascii().split_once('.')
        {
            self.decimal_counts |= 1 << decimals.len().min(63);
        }
        self.kinds |= kinds;
    }

    fn observe_value(&mut self, value: &JsonValue<'_>) {
        self.kinds |= match value {
            JsonValue::Null => 0,
            JsonValue::Boolean(_) => BOOLEAN,
            JsonValue::Number(text) => classify_number(text) | BARE_NUMBER,
            JsonValue::String(text) => return self.observe_string(text),
            JsonValue::Array(elements) => {
                if elements
                    .iter()
                    .any(|element| matches!(element, JsonValue::Array(_)))
                {
                    self.kinds |= NESTED_ARRAY;
                }
                let parse_number =
                    |element: &JsonValue<'_>| element.get_scalar_text()?.parse().ok();
                self.has_amounts = self.has_amounts
                    || (elements.iter().filter_map(parse_number))
                        .any(|number| is_precise_amount(number, elements.len()));
                return elements
                    .iter()
                    .for_each(|element| self.observe_value(element));
            }
            JsonValue::Object(members) => {
                members
                    .iter()
                    .for_each(|(name, value)| self.observe_member(name, value));
                OBJECT
            }
        };
    }

    /// Gives each field without any value the type of its columns.
    pub fn complete_empty_fields(&mut self) {
        if self.kinds & !NESTED_ARRAY == 0 {
            self.kinds |= self.empty_column_kinds;
        }
        self.members
            .values_mut()
            .for_each(Self::complete_empty_fields);
    }

    fn find_member(&mut self, path: &str) -> Option<&mut Shape> {
        path.split('.')
            .try_fold(self, |shape, name| shape.members.get_mut(name))
    }

    /// A dotted name is a path, as it is in a mapping.
    fn get_member(&mut self, name: &str) -> &mut Shape {
        if let Some((parent_name, remainder)) = name.split_once('.')
            && is_mappable_name(name)
        {
            let parent = self.get_member(parent_name);
            parent.kinds |= OBJECT;
            return parent.get_member(remainder);
        }
        let index = self.members.get_index_of(name);
        let index = index.unwrap_or_else(|| {
            self.members
                .insert_full(name.to_owned(), Shape::default())
                .0
        });
        &mut self.members[index]
    }

    fn extend_length_range(&mut self, length: usize) {
        if length == 0 {
            return;
        }
        let (shortest, longest) = self.length_range.unwrap_or((length, length));
        self.length_range = Some((shortest.min(length), longest.max(length)));
    }

    /// Adds what `later` has observed. Fails once a mapping could not hold the fields, which bounds the memory.
    pub fn merge_shape(&mut self, later: Shape) -> Result<()> {
        self.merge_unchecked(later);
        ensure!(
            self.count_fields() <= MAX_FIELD_COUNT,
            "the input has more than {MAX_FIELD_COUNT} fields; choose those to index with --mapping"
        );
        Ok(())
    }

    fn merge_unchecked(&mut self, later: Shape) {
        self.kinds |= later.kinds;
        self.empty_column_kinds |= later.empty_column_kinds;
        self.decimal_counts |= later.decimal_counts;
        self.has_amounts |= later.has_amounts;
        self.first_padded_fraction = self
            .first_padded_fraction
            .take()
            .or(later.first_padded_fraction);
        self.first_string = self.first_string.take().or(later.first_string);
        later
            .length_range
            .into_iter()
            .flat_map(<[usize; 2]>::from)
            .for_each(|length| self.extend_length_range(length));
        for (name, member) in later.members {
            self.get_member(&name).merge_unchecked(member);
        }
        if self.kinds & OPAQUE != 0 {
            self.members.clear();
        }
    }

    fn count_fields(&self) -> usize {
        self.members
            .values()
            .map(|member| member.count_fields().max(1))
            .sum()
    }

    /// Describes each field whose proposed type may not be the intended one, and fails if a type is ambiguous.
    /// `prefix` is the path of this object.
    pub fn list_warnings(&self, prefix: &str) -> Result<Vec<String>> {
        let mut warnings = Vec::new();
        for (name, member) in &self.members {
            let path = format!("{prefix}{name}");
            warnings.extend(
                member
                    .find_problem(&path)?
                    .map(|problem| format!("field [{path}] {problem}")),
            );
            warnings.extend(member.list_warnings(&format!("{path}."))?);
        }
        Ok(warnings)
    }

    fn find_problem(&self, path: &str) -> Result<Option<String>> {
        let has_any = |kinds: Kinds| self.kinds & kinds != 0;
        if has_any(OBJECT) && has_any(!(OBJECT | OPAQUE | NESTED_ARRAY)) {
            return Ok(Some(
                "mixes objects with other values, so it is stored and not indexed".to_owned(),
            ));
        }
        if let Some(text) = &self.first_string
            && (has_any(BARE_NUMBER | DATE) || !has_any(KEYWORD | TEXT))
        {
            return Ok(Some(format!(
                "has numbers or dates, but is indexed as a string: {text:?} is not a number or an ISO 8601 date"
            )));
        }
        if has_any(DATE) && has_any(BLANK) {
            return Ok(Some(
                "has dates, but is indexed as a string: a blank string is not a date".to_owned(),
            ));
        }
        if has_any(BOOLEAN) && has_any(BLANK) && self.has_only(BOOLEAN) {
            return Ok(Some(
                "has booleans, but is indexed as a string: a blank string would match [false]"
                    .to_owned(),
            ));
        }
        if let Some(text) = &self.first_padded_fraction
            && !has_any(BARE_NUMBER)
            && self.has_only(INTEGER | FRACTION | PADDED_FRACTION)
        {
            // Numbers are printed with a fixed count of decimals or without trailing zeros, unlike "1.9" and "1.10".
            if self.decimal_counts.count_ones() == 1 {
                bail!(
                    "field [{path}] is ambiguous: {text:?} can be a number or a label such as a version; \
                     pass --field-type {path}=double or --field-type {path}=keyword"
                );
            }
            return Ok(Some(format!(
                "is indexed as a string, because {text:?} would lose digits as a number"
            )));
        }
        if has_any(WIDE_INTEGER) && self.has_only(INTEGER | WIDE_INTEGER) {
            return Ok(Some(
                "has integers beyond the range of [long], so it is indexed as a string".to_owned(),
            ));
        }
        let (shortest, longest) = self.length_range.unwrap_or_default();
        if self.has_amounts
            && shortest == longest
            && longest >= MIN_VECTOR_DIMENSION
            && has_any(FRACTION)
        {
            return Ok(Some(
                "has numbers that would lose digits in a [knn_vector], so it is not one".to_owned(),
            ));
        }
        let is_ragged = shortest < longest && longest >= MIN_EMBEDDING_DIMENSION;
        Ok(
            (is_ragged && has_any(FRACTION) && self.has_only(INTEGER | FRACTION)).then(|| {
                format!(
                    "has arrays of {shortest} to {longest} numbers, so it is not a [knn_vector]"
                )
            }),
        )
    }

    /// Ignores how the values are spelled and nested.
    fn has_only(&self, kinds: Kinds) -> bool {
        self.kinds & !(kinds | NOTATION) == 0
    }

    pub fn has_fields(&self) -> bool {
        !self.members.is_empty()
    }

    /// Returns the body of `PUT /{index}`, with one line per top-level field.
    pub fn propose_index(&self) -> String {
        let lines: Vec<_> = self
            .list_properties(true)
            .map(|property| format!("\n  {property}"))
            .collect();
        format!(
            "{{\"mappings\": {{\"dynamic\": false, \"properties\": {{{}\n}}}}}}",
            lines.join(",")
        )
    }

    fn list_properties(&self, is_top_level: bool) -> impl Iterator<Item = String> {
        let members = self
            .members
            .iter()
            .filter(|(name, _)| is_mappable_name(name));
        members.filter_map(move |(name, member)| {
            let mut quoted_name = Vec::new();
            write_string(&mut quoted_name, name);
            let mapping = member.propose_field(is_top_level && !name.contains('.'))?;
            Some(format!(
                "{}: {mapping}",
                String::from_utf8_lossy(&quoted_name)
            ))
        })
    }

    /// Returns `None` for a field that is only stored: it has no value, or no type accepts all of its values.
    fn propose_field(&self, can_be_vector: bool) -> Option<String> {
        if let Some(type_name) = &self.type_name {
            return Some(format!(r#"{{"type": {}}}"#, serde_json::json!(type_name)));
        }
        let can_be_vector = can_be_vector && self.kinds & NESTED_ARRAY == 0 && !self.has_amounts;
        let fractions = if self.kinds & BARE_NUMBER == 0 {
            FRACTION
        } else {
            FRACTION | PADDED_FRACTION
        };
        let epoch_millis = if self.kinds & QUOTED_NUMBER == 0 {
            INTEGER
        } else {
            0
        };
        let vector_dimension = self.length_range.filter(|&(shortest, longest)| {
            shortest == longest
                && (MIN_VECTOR_DIMENSION..=MAX_VECTOR_DIMENSION as usize).contains(&longest)
        });
        let type_name = match self.kinds & !NOTATION {
            0 if self.kinds & BLANK != 0 => "keyword",
            OBJECT if self.kinds & BLANK == 0 => {
                let properties: Vec<_> = self.list_properties(false).collect();
                return (!properties.is_empty())
                    .then(|| format!(r#"{{"properties": {{{}}}}}"#, properties.join(", ")));
            }
            kinds if kinds == 0 || kinds & (OBJECT | OPAQUE) != 0 => return None,
            BOOLEAN if self.kinds & BLANK == 0 => "boolean",
            INTEGER => "long",
            kinds
                if kinds & fractions != 0 && self.has_only(INTEGER | WIDE_INTEGER | fractions) =>
            {
                match vector_dimension.filter(|_| can_be_vector) {
                    Some((dimension, _)) => {
                        return Some(format!(
                            r#"{{"type": "knn_vector", "dimension": {dimension}, "space_type": "l2"}}"#
                        ));
                    }
                    None => "double",
                }
            }
            kinds
                if kinds & DATE != 0
                    && self.kinds & BLANK == 0
                    && self.has_only(DATE | DECLARED_STRING | epoch_millis) =>
            {
                "date"
            }
            kinds if kinds & TEXT != 0 => {
                return Some(
                    r#"{"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}"#.into(),
                );
            }
            _ => "keyword",
        };
        Some(format!(r#"{{"type": "{type_name}"}}"#))
    }
}
