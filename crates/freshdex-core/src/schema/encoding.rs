//! Encodes an index definition for messages, whose format has no names and so cannot gain members.
//!
//! A definition that cluster version 3 can represent keeps that version's encoding. Any other is sent as an empty name
//! and its JSON text. So a member that a later version adds has the attributes
//! `#[serde(default, skip_serializing_if = "is_default", deserialize_with = "deserialize_added_member")]`, and a case in
//! [`IndexDefinition::find_version_4_feature`].

use serde::de::value::SeqAccessDeserializer;
use serde::de::{DeserializeSeed, Error as _, IntoDeserializer, SeqAccess, Visitor};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{FieldKind, IndexDefinition, Schema};
use crate::date::DateFormat;

pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Reads nothing from a message, which has the member only within JSON text.
pub fn deserialize_added_member<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    match deserializer.is_human_readable() {
        true => T::deserialize(deserializer),
        false => Ok(T::default()),
    }
}

impl Schema {
    /// Describes a part of the schema that cluster version 3 cannot represent.
    pub fn find_version_4_feature(&self) -> Option<String> {
        // A copy of an index has the replacements of its source, but not the task.
        if self.rebuild_task.is_some()
            || self
                .changes
                .iter()
                .any(|change| change.replacement.is_some())
        {
            return Some("[rebuild]".to_owned());
        }
        let key = (self.settings.values.keys().next().map(String::as_str))
            .or((!is_default(&self.settings.analysis)).then_some("analysis"));
        if let Some(key) = key {
            return Some(format!("setting [index.{key}]"));
        }
        if (self.dynamic_rules.date_formats.iter().flatten()).any(DateFormat::has_time_of_day) {
            return Some("a time of day in [dynamic_date_formats]".to_owned());
        }
        if let Some((path, _)) = self
            .objects
            .iter()
            .find(|(_, object)| object.nested.is_some())
        {
            return Some(format!("the [nested] type of [{path}]"));
        }
        let field = self.fields.iter().find(|field| {
            field.options.is_some()
                || matches!(field.kind, FieldKind::GeoPoint | FieldKind::Ip)
                || field
                    .date_format
                    .as_deref()
                    .is_some_and(DateFormat::has_time_of_day)
        })?;
        Some(format!("the mapping of field [{}]", field.name))
    }
}

impl IndexDefinition {
    /// Describes a part of the definition that cluster version 3 cannot represent.
    pub fn find_version_4_feature(&self) -> Option<String> {
        (self.is_closed.then(|| "[_close]".to_owned()))
            .or_else(|| {
                (self.history_retention).map(|_| "setting [index.history_retention]".into())
            })
            .or_else(|| {
                let mut aliases = self.aliases.iter();
                let (name, _) = aliases.find(|(_, alias)| alias.filter_json.is_some())?;
                Some(format!("the [filter] of alias [{name}]"))
            })
            .or_else(|| self.schema.find_version_4_feature())
    }

    pub(crate) fn decode_definition<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => deserializer.deserialize_tuple(usize::MAX, MessageVisitor),
        }
    }
}

impl Serialize for IndexDefinition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() || self.find_version_4_feature().is_none() {
            return Self::serialize(self, serializer);
        }
        ("", serde_json::to_string(self).map_err(S::Error::custom)?).serialize(serializer)
    }
}

struct MessageVisitor;

impl<'de> Visitor<'de> for MessageVisitor {
    type Value = IndexDefinition;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an index definition")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut members: A) -> Result<IndexDefinition, A::Error> {
        let name: Option<String> = members.next_element()?;
        if name.as_deref() == Some("") {
            let json: String = members.next_element()?.unwrap_or_default();
            return serde_json::from_str(&json).map_err(A::Error::custom);
        }
        IndexDefinition::deserialize(SeqAccessDeserializer::new(NamedMembers { name, members }))
    }
}

/// The members of a definition whose name has been read.
struct NamedMembers<A> {
    name: Option<String>,
    members: A,
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for NamedMembers<A> {
    type Error = A::Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, A::Error> {
        match self.name.take() {
            Some(name) => seed.deserialize(name.into_deserializer()).map(Some),
            None => self.members.next_element_seed(seed),
        }
    }
}
