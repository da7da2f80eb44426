//! A JSON tree that borrows from its text and keeps the order of keys.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use super::{JsonReader, MAX_NESTING_DEPTH, write_string};
use crate::{Error, Result};

/// The deepest nesting of a query or a mapping, whose parsers need much more per level than those of documents.
const MAX_REQUEST_DEPTH: u32 = 64;

/// The members of an object. Keys are unique.
pub type JsonMembers<'a> = Vec<(Cow<'a, str>, JsonValue<'a>)>;

#[derive(Clone, Debug, Default, PartialEq)]
pub enum JsonValue<'a> {
    #[default]
    Null,
    Boolean(bool),
    /// The number's original text.
    Number(&'a str),
    String(Cow<'a, str>),
    Array(Vec<JsonValue<'a>>),
    Object(JsonMembers<'a>),
}

impl<'a> JsonValue<'a> {
    /// Parses exactly one value. Duplicate keys and nesting beyond [`MAX_NESTING_DEPTH`] are errors.
    pub fn parse_text(text: &'a str) -> Result<Self> {
        Self::parse_with_limit::<MAX_NESTING_DEPTH>(text)
    }

    /// Like [`Self::parse_text`], for a document or an update body. The nesting limit applies to each member of the document.
    pub fn parse_source(text: &'a str) -> Result<Self> {
        Self::parse_with_limit::<{ MAX_NESTING_DEPTH + 2 }>(text)
    }

    /// Like [`Self::parse_text`], with the lower nesting limit of searches and index definitions.
    pub fn parse_request(text: &'a str) -> Result<Self> {
        Self::parse_with_limit::<MAX_REQUEST_DEPTH>(text)
    }

    fn parse_with_limit<const MAX_DEPTH: u32>(text: &'a str) -> Result<Self> {
        let mut reader = JsonReader::new(text);
        let value = Self::read_nested_value::<MAX_DEPTH>(&mut reader, 0)?;
        reader.expect_end()?;
        Ok(value)
    }

    /// Reads the next value of `reader`.
    pub fn read_value(reader: &mut JsonReader<'a>) -> Result<Self> {
        Self::read_nested_value::<MAX_NESTING_DEPTH>(reader, 0)
    }

    fn read_nested_value<const MAX_DEPTH: u32>(
        reader: &mut JsonReader<'a>,
        depth: u32,
    ) -> Result<Self> {
        Ok(match reader.peek_byte() {
            Some(b'"') => Self::String(reader.read_string()?),
            Some(b'{' | b'[') if depth == MAX_DEPTH => {
                return Err(Error::invalid_request(format!(
                    "JSON nesting exceeds the limit of {depth} levels"
                )));
            }
            Some(b'{') => {
                let mut members = JsonMembers::new();
                reader.read_object(|reader, key| {
                    Self::read_nested_value::<MAX_DEPTH>(reader, depth + 1)
                        .map(|value| members.push((key, value)))
                })?;
                if members.len() > 1 {
                    check_unique_keys(members.iter().map(|(key, _)| key.as_ref()))?;
                }
                Self::Object(members)
            }
            Some(b'[') => {
                let mut elements = Vec::new();
                reader.read_array(|reader| {
                    Self::read_nested_value::<MAX_DEPTH>(reader, depth + 1)
                        .map(|value| elements.push(value))
                })?;
                Self::Array(elements)
            }
            Some(b't') if reader.consume_literal("true") => Self::Boolean(true),
            Some(b'f') if reader.consume_literal("false") => Self::Boolean(false),
            Some(b'n') if reader.consume_literal("null") => Self::Null,
            _ => Self::Number(reader.read_number()?.0),
        })
    }

    /// Appends this value as compact JSON text.
    pub fn write_json(&self, output: &mut Vec<u8>) {
        match self {
            Self::Null => output.extend_from_slice(b"null"),
            Self::Boolean(_) | Self::Number(_) => {
                output.extend(self.get_scalar_text().unwrap_or_default().bytes())
            }
            Self::String(string) => write_string(output, string),
            Self::Array(elements) => {
                output.push(b'[');
                for (index, element) in elements.iter().enumerate() {
                    output.extend((index > 0).then_some(b','));
                    element.write_json(output);
                }
                output.push(b']');
            }
            Self::Object(members) => {
                output.push(b'{');
                for (index, (key, value)) in members.iter().enumerate() {
                    output.extend((index > 0).then_some(b','));
                    write_string(output, key);
                    output.push(b':');
                    value.write_json(output);
                }
                output.push(b'}');
            }
        }
    }

    /// Sorts the members of each object by their keys, so that `==` ignores their order.
    pub fn sort_keys(&mut self) {
        match self {
            Self::Array(elements) => elements.iter_mut().for_each(Self::sort_keys),
            Self::Object(members) => {
                members.sort_by(|left, right| left.0.cmp(&right.0));
                members.iter_mut().for_each(|member| member.1.sort_keys());
            }
            _ => {}
        }
    }

    /// Merges `patch` into this value: objects merge recursively, and any other value is replaced.
    pub fn merge_patch(&mut self, patch: Self) {
        match (self, patch) {
            (Self::Object(members), Self::Object(patch_members)) => {
                let indexes: BTreeMap<_, _> = members
                    .iter()
                    .map(|(key, _)| key.clone())
                    .zip(0..)
                    .collect();
                for (key, value) in patch_members {
                    match indexes
                        .get(&key)
                        .and_then(|&index: &usize| members.get_mut(index))
                    {
                        Some((_, existing)) => existing.merge_patch(value),
                        None => members.push((key, value)),
                    }
                }
            }
            (value, patch) => *value = patch,
        }
    }

    /// Returns the value of `key` if this is an object that has it.
    pub fn find_member(&self, key: &str) -> Option<&Self> {
        let Self::Object(members) = self else {
            return None;
        };
        members
            .iter()
            .find(|(name, _)| name == key)
            .map(|(_, value)| value)
    }

    pub fn find_member_mut(&mut self, key: &str) -> Option<&mut Self> {
        let Self::Object(members) = self else {
            return None;
        };
        Some(&mut members.iter_mut().find(|(name, _)| name == key)?.1)
    }

    /// Returns the value of `key`, which is first set to `default` if it is absent.
    ///
    /// # Panics
    /// If this is not an object.
    pub fn get_or_insert_member(
        &mut self,
        key: impl Into<Cow<'a, str>>,
        default: Self,
    ) -> &mut Self {
        let Self::Object(members) = self else {
            panic!("only an object has members");
        };
        let key = key.into();
        let position = members
            .iter()
            .position(|(name, _)| *name == key)
            .unwrap_or(members.len());
        if position == members.len() {
            members.push((key, default));
        }
        &mut members[position].1
    }

    pub fn remove_member(&mut self, key: &str) -> Option<Self> {
        let Self::Object(members) = self else {
            return None;
        };
        let position = members.iter().position(|(name, _)| name == key)?;
        Some(members.remove(position).1)
    }

    /// Like [`Self::expect_object`], but takes the members.
    pub fn into_members(self, parameter: &str) -> Result<JsonMembers<'a>> {
        match self {
            Self::Object(members) => Ok(members),
            _ => Err(self.create_type_error(parameter, "an object")),
        }
    }

    /// Returns the elements of an array, or any other value as a list of one.
    pub fn list_elements(&self) -> &[Self] {
        if let Self::Array(elements) = self {
            elements
        } else {
            std::slice::from_ref(self)
        }
    }

    /// Returns the text of a string, number or boolean.
    pub fn get_scalar_text(&self) -> Option<&str> {
        match self {
            Self::Boolean(boolean) => Some(if *boolean { "true" } else { "false" }),
            Self::Number(text) => Some(text),
            Self::String(text) => Some(text),
            Self::Null | Self::Array(_) | Self::Object(_) => None,
        }
    }

    /// Returns the error for a `parameter` that has this value instead of `expected`.
    #[cold]
    pub fn create_type_error(&self, parameter: &str, expected: &str) -> Error {
        Error::invalid_request(format!(
            "[{parameter:.100}] must be {expected}, found [{self:.100}]"
        ))
    }

    /// Iterates over the members of an object. Like the other `expect_` methods, its error names `parameter`.
    pub fn expect_object(
        &self,
        parameter: &str,
    ) -> Result<impl ExactSizeIterator<Item = (&str, &Self)> + use<'_, 'a>> {
        let Self::Object(members) = self else {
            return Err(self.create_type_error(parameter, "an object"));
        };
        Ok(members.iter().map(|(key, value)| (key.as_ref(), value)))
    }

    pub fn expect_array(&self, parameter: &str) -> Result<&[Self]> {
        if let Self::Array(elements) = self {
            Ok(elements)
        } else {
            Err(self.create_type_error(parameter, "an array"))
        }
    }

    /// Returns the text of a string, number or boolean.
    pub fn expect_text(&self, parameter: &str) -> Result<&str> {
        self.get_scalar_text()
            .ok_or_else(|| self.create_type_error(parameter, "a string"))
    }

    /// Returns a boolean, quoted or not.
    pub fn expect_boolean(&self, parameter: &str) -> Result<bool> {
        match self.get_scalar_text() {
            Some(text) if text.eq_ignore_ascii_case("true") => Ok(true),
            Some(text) if text.eq_ignore_ascii_case("false") => Ok(false),
            _ => Err(self.create_type_error(parameter, "true or false")),
        }
    }

    /// Returns a finite number, quoted or not.
    pub fn expect_float(&self, parameter: &str) -> Result<f64> {
        let float = self
            .get_scalar_text()
            .and_then(|text| text.parse::<f64>().ok());
        float
            .filter(|float| float.is_finite())
            .ok_or_else(|| self.create_type_error(parameter, "a finite number"))
    }

    /// Returns an integer, quoted or not, within `range`.
    pub fn expect_integer<T>(
        &self,
        parameter: &str,
        range: std::ops::RangeInclusive<T>,
    ) -> Result<T>
    where
        T: std::str::FromStr + PartialOrd + fmt::Display,
    {
        let integer = self
            .get_scalar_text()
            .and_then(|text| text.strip_suffix(".0").unwrap_or(text).parse().ok());
        integer
            .filter(|integer| range.contains(integer))
            .ok_or_else(|| {
                self.create_type_error(
                    parameter,
                    &format!("an integer from {} to {}", range.start(), range.end()),
                )
            })
    }
}

/// Formats compact JSON text. A precision truncates it.
impl fmt::Display for JsonValue<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut json = Vec::new();
        self.write_json(&mut json);
        formatter.pad(&String::from_utf8_lossy(&json))
    }
}

/// Fails if a key occurs twice.
pub(crate) fn check_unique_keys<'k>(keys: impl Iterator<Item = &'k str>) -> Result<()> {
    let mut keys: smallvec::SmallVec<[&str; 16]> = keys.collect();
    keys.sort_unstable_by_key(|key| (key.len(), *key));
    keys.windows(2)
        .find(|pair| pair[0] == pair[1])
        .map_or(Ok(()), |pair| Err(create_duplicate_key_error(pair[0])))
}

#[cold]
pub(crate) fn create_duplicate_key_error(key: &str) -> Error {
    Error::invalid_request(format!("duplicate field [{key:.100}]"))
}
