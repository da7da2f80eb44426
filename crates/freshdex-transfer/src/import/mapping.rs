//! Proposes a mapping from the types of columns and the values of rows.
//!
//! A mapping is immutable, so the proposal summarizes every line of a JSON Lines file: a field that appears late, or
//! a fraction after a million integers, would otherwise be unsearchable or truncated.

use anyhow::{Result, ensure};
use arrow_schema::{DataType, Fields};
use freshdex_core::date::{Rounding, parse_date};
use freshdex_core::json::{JsonReader, JsonValue, write_string};
use freshdex_core::mapping::{MAX_FIELD_COUNT, MAX_VECTOR_DIMENSION};
use freshdex_core::value::MAX_KEYWORD_BYTES;
use indexmap::IndexMap;

use super::row::{METADATA_MEMBERS, Row};

/// Shorter arrays of numbers are values of a numeric field, such as sizes or coordinates.
const MIN_VECTOR_DIMENSION: usize = 8;

/// The kinds of values that a field has, as a bit set.
type Kinds = u16;
const BOOLEAN: Kinds = 1;
const INTEGER: Kinds = 1 << 1;
const FRACTION: Kinds = 1 << 2;
const DATE: Kinds = 1 << 3;
const KEYWORD: Kinds = 1 << 4;
const TEXT: Kinds = 1 << 5;
const OBJECT: Kinds = 1 << 6;
/// A Parquet map or binary column, which is stored and not indexed.
const OPAQUE: Kinds = 1 << 7;
/// A Parquet string column, which stays a string even if it has only digits.
const DECLARED_STRING: Kinds = 1 << 8;
/// A number without quotes.
const BARE_NUMBER: Kinds = 1 << 9;
/// Such as `03/04/2026` or `4 March 2026`, which a `date` field refuses.
const LOCALIZED_DATE: Kinds = 1 << 10;

/// What is known about one field. Shapes of disjoint rows can be merged in any grouping.
#[derive(Default)]
pub struct Shape {
    kinds: Kinds,
    /// The shortest and the longest array; a value outside of an array counts as length 1.
    length_range: Option<(usize, usize)>,
    /// The start of the first string that is not a number, a boolean or an ISO 8601 date.
    first_string: Option<String>,
    members: IndexMap<String, Shape>,
}

impl Shape {
    pub fn observe_columns(&mut self, fields: &Fields) {
        for field in fields
            .iter()
            .filter(|field| !METADATA_MEMBERS.contains(&field.name().as_str()))
        {
            self.get_member(field.name())
                .observe_type(field.data_type());
        }
    }

    fn observe_type(&mut self, data_type: &DataType) {
        self.kinds |= match data_type {
            DataType::List(element) => return self.observe_type(element.data_type()),
            DataType::Struct(fields) => {
                fields.iter().for_each(|field| {
                    self.get_member(field.name())
                        .observe_type(field.data_type())
                });
                OBJECT
            }
            DataType::Null => 0,
            DataType::Boolean => BOOLEAN,
            DataType::Date32 | DataType::Timestamp(..) => DATE,
            DataType::Decimal128(_, 0) | DataType::Decimal256(_, 0) => INTEGER,
            DataType::Utf8
            | DataType::Time32(_)
            | DataType::Time64(_)
            | DataType::FixedSizeBinary(16) => DECLARED_STRING,
            _ if data_type.is_integer() => INTEGER,
            _ if data_type.is_numeric() => FRACTION,
            _ => OPAQUE,
        };
    }

    pub fn observe_row(&mut self, row: &Row<'_>) {
        for (name, json) in &row.members {
            // An invalid member is reported with its row when the server refuses it.
            if let Ok(value) = JsonValue::parse_text(json) {
                self.observe_member(name, &value);
            }
        }
    }

    fn observe_member(&mut self, name: &str, value: &JsonValue<'_>) {
        // One member beyond the limit is kept, so that the proposal can report it.
        if self.members.len() > MAX_FIELD_COUNT && !self.members.contains_key(name) {
            return;
        }
        let member = self.get_member(name);
        if *value != JsonValue::Null {
            member.extend_length_range(value.list_elements().len());
            member.observe_value(value);
        }
    }

    fn observe_value(&mut self, value: &JsonValue<'_>) {
        self.kinds |= match value {
            JsonValue::Null => 0,
            JsonValue::Boolean(_) => BOOLEAN,
            JsonValue::Number(text) => classify_number(text) | BARE_NUMBER,
            JsonValue::String(text) => {
                let kind = classify_string(text);
                if kind & (KEYWORD | TEXT | LOCALIZED_DATE) != 0 {
                    self.first_string
                        .get_or_insert_with(|| format!("{text:.40}"));
                }
                kind
            }
            JsonValue::Array(elements) => {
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

    fn get_member(&mut self, name: &str) -> &mut Shape {
        let index = self.members.get_index_of(name);
        let index = index.unwrap_or_else(|| {
            self.members
                .insert_full(name.to_owned(), Shape::default())
                .0
        });
        &mut self.members[index]
    }

    fn extend_length_range(&mut self, length: usize) {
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

    /// Describes each field whose proposed type may not be the intended one. `prefix` is the path of this object.
    pub fn list_warnings(&self, prefix: &str) -> Vec<String> {
        let mut warnings = Vec::new();
        for (name, member) in &self.members {
            let has_any = |kinds: Kinds| member.kinds & kinds != 0;
            let problem = match &member.first_string {
                _ if has_any(OBJECT) && has_any(!(OBJECT | OPAQUE)) => Some(
                    "mixes objects with other values, so it is stored and not indexed".to_owned(),
                ),
                Some(text) if has_any(BARE_NUMBER | DATE) || !has_any(KEYWORD | TEXT) => {
                    Some(format!(
                        "has numbers or dates, but is indexed as a string: {text:?} is not a number or an ISO 8601 date"
                    ))
                }
                _ => None,
            };
            warnings.extend(problem.map(|problem| format!("field [{prefix}{name}] {problem}")));
            warnings.extend(member.list_warnings(&format!("{prefix}{name}.")));
        }
        warnings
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
            "{{\"mappings\": {{\"properties\": {{{}\n}}}}}}",
            lines.join(",")
        )
    }

    fn list_properties(&self, is_top_level: bool) -> impl Iterator<Item = String> {
        let members = self
            .members
            .iter()
            .filter(|(name, _)| !name.split('.').any(str::is_empty));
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
        let has_only = |kinds: Kinds| self.kinds & !(kinds | BARE_NUMBER) == 0;
        let vector_dimension = self.length_range.filter(|&(shortest, longest)| {
            shortest == longest
                && (MIN_VECTOR_DIMENSION..=MAX_VECTOR_DIMENSION as usize).contains(&longest)
        });
        let type_name = match self.kinds & !BARE_NUMBER {
            OBJECT => {
                let properties: Vec<_> = self.list_properties(false).collect();
                return (!properties.is_empty())
                    .then(|| format!(r#"{{"properties": {{{}}}}}"#, properties.join(", ")));
            }
            kinds if kinds == 0 || kinds & (OBJECT | OPAQUE) != 0 => return None,
            BOOLEAN => "boolean",
            INTEGER => "long",
            _ if has_only(INTEGER | FRACTION) => match vector_dimension.filter(|_| can_be_vector) {
                Some((dimension, _)) => {
                    return Some(format!(
                        r#"{{"type": "knn_vector", "dimension": {dimension}, "space_type": "l2"}}"#
                    ));
                }
                None => "double",
            },
            kinds
                if kinds & DATE != 0
                    && (has_only(DATE | INTEGER) || has_only(DATE | DECLARED_STRING)) =>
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

fn classify_number(text: &str) -> Kinds {
    if text.parse::<i64>().is_ok() {
        INTEGER
    } else {
        FRACTION
    }
}

/// A quoted value has the kind of the unquoted one. A numeric field reads the empty string as missing.
fn classify_string(text: &str) -> Kinds {
    let is_too_long = text.len() > MAX_KEYWORD_BYTES;
    let text = text.trim_ascii();
    let is_number = || {
        JsonReader::new(text)
            .read_number()
            .is_ok_and(|(number, _)| number.len() == text.len())
    };
    match text.as_bytes() {
        _ if is_too_long => TEXT,
        [] => 0,
        _ if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") => BOOLEAN,
        [_, _, _, _, b'-' | b'/', _, _, b'-' | b'/', ..]
            if parse_date(text, Rounding::Down).is_some() =>
        {
            DATE
        }
        // A hash can look like a number with an exponent, and a long code like an integer that does not fit.
        [b'-' | b'0'..=b'9', ..]
            if is_number() && (text.contains('.') || classify_number(text) == INTEGER) =>
        {
            classify_number(text)
        }
        _ if is_localized_date(text) => LOCALIZED_DATE,
        _ if text.contains(char::is_whitespace) => TEXT,
        _ => KEYWORD,
    }
}

fn is_localized_date(text: &str) -> bool {
    const MAX_DATE_BYTES: usize = "September 30, 2026".len();
    const FORMATS: [&str; 10] = [
        "%d/%m/%Y",
        "%m/%d/%Y",
        "%d.%m.%Y",
        "%d-%m-%Y",
        "%m-%d-%Y",
        "%d-%b-%Y",
        "%d %b %Y",
        "%d %B %Y",
        "%b %d, %Y",
        "%B %d, %Y",
    ];
    let ends_with_year = matches!(
        text.as_bytes(),
        [
            ..,
            b'/' | b'.' | b'-' | b' ',
            b'1' | b'2',
            b'0' | b'9',
            _,
            _
        ]
    );
    ends_with_year
        && text.len() <= MAX_DATE_BYTES
        && FORMATS
            .iter()
            .any(|format| jiff::civil::Date::strptime(format, text).is_ok())
}
