//! Rewrites the dotted keys of a document that are paths to their nested form.
//!
//! Before [`SemanticsVersion::V4`], a key is a path if it starts with an object that has a field. From then on,
//! [`Schema::nests_dotted_keys`] decides.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use crate::json::{
    JsonMembers, JsonReader, JsonValue, create_duplicate_key_error, decode_text, mask_surrogates,
    unmask_surrogates,
};
use crate::mapping::check_path_length;
use crate::operation::{SemanticsVersion, SourceValue};
use crate::value::create_dotted_key_error;
use crate::{Result, Schema};

/// Returns whether nesting the dotted keys of the document `json` would displace a value.
pub fn has_conflicting_spellings(
    schema: &Schema,
    semantics: SemanticsVersion,
    json: &[u8],
) -> bool {
    let Ok(mut document) = decode_text(json).and_then(JsonValue::parse_source) else {
        return false;
    };
    let result =
        Nesting::new(schema, semantics, ConflictPolicy::Refuse).nest_document(&mut document);
    // The objects that were combined can have equal unmapped keys.
    result.is_err() || JsonValue::parse_source(&document.to_string()).is_err()
}

/// Returns the document `json` with its dotted keys nested as by a write, unless they conflict.
pub fn nest_dotted_keys<'a>(
    schema: &Schema,
    semantics: SemanticsVersion,
    json: &'a str,
) -> Cow<'a, str> {
    let nesting = Nesting::new(schema, semantics, ConflictPolicy::OmitNull);
    match nesting.read_nested_json(&mut JsonReader::new(json)) {
        Ok(Some((nested_json, _))) => nested_json.into(),
        _ => json.into(),
    }
}

/// What happens to two values at one path, unless both are objects.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ConflictPolicy {
    Refuse,
    /// Makes an array of them.
    Join,
    /// Keeps an object instead of a `null`, and refuses any other pair.
    OmitNull,
}

pub(super) struct Nesting<'a> {
    schema: &'a Schema,
    semantics: SemanticsVersion,
    policy: ConflictPolicy,
}

impl<'a> Nesting<'a> {
    #[inline]
    pub fn new(schema: &'a Schema, semantics: SemanticsVersion, policy: ConflictPolicy) -> Self {
        Self {
            schema,
            semantics,
            policy,
        }
    }

    /// Returns the prefix of the paths within the member `name` of the object with `prefix`, if a dotted key that starts
    /// with `name` is a path. A prefix is empty or ends with a dot.
    fn find_child_prefix(&self, prefix: &str, name: &str) -> Option<String> {
        let path = [prefix, name].concat();
        let is_nested = match self.semantics >= SemanticsVersion::V4 {
            _ if name.contains('.') => false,
            // No object can have a longer path, and the limit bounds the recursion.
            true if check_path_length(&path).is_ok() => {
                self.schema.nests_dotted_keys(&path, self.semantics)
            }
            _ => self.schema.has_field_below(&path, self.semantics),
        };
        is_nested.then(|| path + ".")
    }

    /// Returns the object that `key` starts with, and the remainder, if `key` is a path.
    fn split_path<'k>(&self, prefix: &str, key: &'k str) -> Option<(&'k str, &'k str)> {
        (key.split_once('.')).filter(|(parent, _)| self.find_child_prefix(prefix, parent).is_some())
    }

    /// Fails with [`crate::ErrorKind::DottedKey`] if the top-level key `name`, or a key within its `value`, is a path.
    #[inline]
    pub fn check_member(&self, name: &str, value: SourceValue<'_>) -> Result<()> {
        match value {
            _ if name.contains('.') => self.check_keys("", name, &JsonValue::Null),
            SourceValue::Json(json)
                if json.starts_with(['{', '['])
                    && json.contains('.')
                    && self.schema.nests_dotted_keys(name, self.semantics) =>
            {
                self.check_keys("", name, &JsonValue::parse_text(json)?)
            }
            _ => Ok(()),
        }
    }

    fn check_keys(&self, prefix: &str, key: &str, value: &JsonValue<'_>) -> Result<()> {
        if self.split_path(prefix, key).is_some() {
            return Err(create_dotted_key_error(key));
        }
        if matches!(value, JsonValue::Object(_) | JsonValue::Array(_))
            && let Some(prefix) = self.find_child_prefix(prefix, key)
        {
            self.check_children(&prefix, value)?;
        }
        Ok(())
    }

    fn check_children(&self, prefix: &str, value: &JsonValue<'_>) -> Result<()> {
        match value {
            JsonValue::Object(members) => {
                (members.iter()).try_for_each(|(key, child)| self.check_keys(prefix, key, child))
            }
            JsonValue::Array(elements) => {
                (elements.iter()).try_for_each(|element| self.check_children(prefix, element))
            }
            _ => Ok(()),
        }
    }

    /// Reads a document. If it has a path key, returns its nested JSON text and its
    /// [implied objects](crate::operation::Operation::implied_objects).
    pub fn read_nested_json(
        &self,
        reader: &mut JsonReader<'_>,
    ) -> Result<Option<(String, Vec<String>)>> {
        let start = reader.clone();
        let mut document = JsonValue::read_value(reader)?;
        let masked_json = mask_surrogates(reader.get_text_since(&start))
            .filter(|_| self.semantics >= SemanticsVersion::V3);
        if let Some(json) = &masked_json {
            document = JsonValue::parse_text(json)?;
        }
        let mut implied_objects = Vec::new();
        if !self.nest_value(&mut document, Some(""), &mut implied_objects)? {
            return Ok(None);
        }
        let json = match masked_json {
            Some(_) => unmask_surrogates(&document.to_string()),
            None => document.to_string(),
        };
        Ok(Some((json, implied_objects)))
    }

    pub fn nest_document(&self, document: &mut JsonValue<'_>) -> Result<()> {
        self.nest_value(document, Some(""), &mut Vec::new())
            .map(drop)
    }

    /// Nests the path keys of `value`, and returns whether there was one. Without a `prefix` it can have none.
    /// `implied_objects` receives the paths of the objects that only dotted keys name, outside of arrays.
    fn nest_value(
        &self,
        value: &mut JsonValue<'_>,
        prefix: Option<&str>,
        implied_objects: &mut Vec<String>,
    ) -> Result<bool> {
        let policy = self.policy;
        let members = match value {
            JsonValue::Object(members) if prefix.is_some() || policy == ConflictPolicy::Join => {
                members
            }
            JsonValue::Array(elements) => {
                return elements.iter_mut().try_fold(false, |found, element| {
                    Ok(found | self.nest_value(element, prefix, &mut Vec::new())?)
                });
            }
            _ => return Ok(false),
        };
        let mut has_dotted_key = false;
        let mut expanded = JsonMembers::new();
        let mut object_indexes = BTreeMap::<String, usize>::new();
        let mut explicit_keys = BTreeSet::new();
        for (mut key, mut value) in members.drain(..) {
            if let Some((parent, child)) = prefix.and_then(|prefix| self.split_path(prefix, &key)) {
                value = JsonValue::Object(vec![(child.to_owned().into(), value)]);
                key = parent.to_owned().into();
                has_dotted_key = true;
            } else {
                explicit_keys.insert(key.clone());
            }
            let index = *object_indexes
                .entry(key.to_string())
                .or_insert(expanded.len());
            match (expanded.get_mut(index), value) {
                (None, value) => expanded.push((key, value)),
                (Some((_, JsonValue::Object(existing))), JsonValue::Object(added)) => {
                    existing.extend(added)
                }
                (Some((_, JsonValue::Array(elements))), value)
                    if policy == ConflictPolicy::Join =>
                {
                    elements.push(value)
                }
                (Some((_, existing)), value) if policy == ConflictPolicy::Join => {
                    *existing = JsonValue::Array(vec![std::mem::take(existing), value])
                }
                (Some((_, JsonValue::Object(_))), JsonValue::Null)
                    if policy == ConflictPolicy::OmitNull => {}
                (Some((_, existing @ JsonValue::Null)), value @ JsonValue::Object(_))
                    if policy == ConflictPolicy::OmitNull =>
                {
                    *existing = value
                }
                (Some(_), _) => return Err(create_duplicate_key_error(&key)),
            }
        }
        for (key, value) in &mut expanded {
            if !matches!(value, JsonValue::Object(_) | JsonValue::Array(_)) {
                continue;
            }
            let child_prefix = prefix.and_then(|prefix| self.find_child_prefix(prefix, key));
            has_dotted_key |= self.nest_value(value, child_prefix.as_deref(), implied_objects)?;
            if !explicit_keys.contains(key) {
                implied_objects.extend(prefix.map(|prefix| [prefix, key].concat()));
            }
        }
        *members = expanded;
        Ok(has_dotted_key)
    }
}
