//! Applies the objects and the `dynamic` modes of a running rebuild to the values that the live mapping does not map.
//!
//! A rebuild detects no fields. A value that only its mapping would map dynamically does not fit that mapping, because
//! searches would miss it after the switch.

use super::join_path;
use super::new_fields::{collect_values, create_empty_name_error, create_unmapped_error};
use super::rebuild_target::is_enabled_object;
use crate::json::{JsonValue, decode_text};
use crate::operation::{MemberName, SourceValue};
use crate::schema::rebuild::PendingMapping;
use crate::schema::{Dynamic, ObjectMapping};
use crate::value::{create_object_error, create_pending_write_error, write_source_json};
use crate::{Error, Result, Schema};

impl Schema {
    /// Returns whether the running rebuild adds an object or changes one, which includes the root.
    #[inline]
    pub fn has_pending_objects(&self) -> bool {
        (self.pending_mapping.as_ref()).is_some_and(|pending| !pending.objects.is_empty())
    }

    /// Fails if a stored member has a value without a field, which only the mapping of the running rebuild would map.
    pub fn check_stored_member(&self, name: MemberName<'_>, value: SourceValue<'_>) -> Result<()> {
        let name = match name {
            MemberName::Mapped(member_id) => match self.members.get(usize::from(member_id)) {
                Some(member) => &member.name,
                // The ids of an operation's own parts name no member.
                None => return Ok(()),
            },
            MemberName::Unmapped(name) => name,
        };
        ObjectChecker::new(self, false)
            .map_or(Ok(()), |checker| checker.check_source_member(name, value))
    }

    /// Like [`Self::check_stored_member`], for a write. It also fails if that mapping refuses a shape or an unmapped key.
    #[cold]
    pub(crate) fn check_written_member(&self, name: &str, value: SourceValue<'_>) -> Result<()> {
        ObjectChecker::new(self, true)
            .map_or(Ok(()), |checker| checker.check_source_member(name, value))
            .map_err(create_pending_write_error)
    }

    /// Like [`Self::check_written_member`], for a parsed value.
    pub(super) fn check_written_value(&self, name: &str, value: &JsonValue<'_>) -> Result<()> {
        ObjectChecker::new(self, true)
            .map_or(Ok(()), |checker| checker.check_root_member(name, value))
            .map_err(create_pending_write_error)
    }
}

/// The effective `dynamic` of one object in each mapping. That of a disabled object is [`Dynamic::False`].
#[derive(Clone, Copy)]
struct DynamicModes {
    live: Dynamic,
    pending: Dynamic,
}

impl DynamicModes {
    fn is_only_pending_dynamic(self) -> bool {
        let maps_values = |mode| matches!(mode, Dynamic::True | Dynamic::StrictAllowTemplates);
        maps_values(self.pending) && !maps_values(self.live)
    }
}

struct ObjectChecker<'a> {
    schema: &'a Schema,
    pending: &'a PendingMapping,
    /// A stored row keeps a value that the new mapping refuses, as it does after `PUT _mapping`.
    is_write: bool,
}

impl<'a> ObjectChecker<'a> {
    fn new(schema: &'a Schema, is_write: bool) -> Option<Self> {
        let pending =
            (schema.pending_mapping.as_deref()).filter(|_| schema.has_pending_objects())?;
        Some(Self {
            schema,
            pending,
            is_write,
        })
    }

    fn find_object(&self, path: &str) -> Option<ObjectMapping> {
        let live = self.schema.objects.get(path).copied();
        let Some(&object) = self.pending.objects.get(path) else {
            return live;
        };
        // `PUT _mapping` can have set a mode that the rebuild does not set.
        let live_dynamic = live
            .filter(|live| live.is_enabled)
            .and_then(|live| live.dynamic);
        Some(ObjectMapping {
            dynamic: object.dynamic.or(live_dynamic),
            ..object
        })
    }

    fn check_source_member(&self, name: &str, value: SourceValue<'_>) -> Result<()> {
        if self.schema.find_field(name).is_some() {
            return Ok(());
        }
        let mut json = Vec::new();
        write_source_json(&mut json, value);
        self.check_root_member(name, &JsonValue::parse_text(decode_text(&json)?)?)
    }

    fn check_root_member(&self, name: &str, value: &JsonValue<'_>) -> Result<()> {
        let modes = DynamicModes {
            live: self.schema.get_root_dynamic(),
            pending: (self.find_object("").and_then(|root| root.dynamic)).unwrap_or(Dynamic::True),
        };
        self.check_member("", modes, name, value)
    }

    /// `key` may be dotted. `modes` are those of the object at `parent_path`.
    fn check_member(
        &self,
        parent_path: &str,
        modes: DynamicModes,
        key: &str,
        value: &JsonValue<'_>,
    ) -> Result<()> {
        let (name, remainder) = key
            .split_once('.')
            .map_or((key, None), |(name, remainder)| (name, Some(remainder)));
        if name.is_empty() && self.is_write && modes.pending != Dynamic::False {
            return Err(create_empty_name_error(key, parent_path));
        }
        let path = join_path(parent_path, name);
        if name.is_empty() || self.schema.find_pending_field(&path).is_some() {
            return Ok(());
        }
        let pending = match self.find_object(&path) {
            Some(object) if object.is_enabled => object.dynamic.unwrap_or(modes.pending),
            Some(_) => return Ok(()),
            None if self.schema.find_field(&path).is_some() => return Ok(()),
            None if modes.is_only_pending_dynamic() && has_scalar(value) => {
                return Err(create_unindexed_error(&join_path(parent_path, key)));
            }
            None if !self.is_write => return Ok(()),
            None => {
                let implied_object = JsonValue::Object(Vec::new());
                let own_value = remainder.map_or(value, |_| &implied_object);
                match self.check_unmapped_value(&path, modes.pending, own_value)? {
                    Some(dynamic) => dynamic,
                    None => return Ok(()),
                }
            }
        };
        let live = match self.schema.objects.get(&path) {
            Some(object) if object.is_enabled => object.dynamic.unwrap_or(modes.live),
            Some(_) => Dynamic::False,
            None => modes.live,
        };
        let modes = DynamicModes { live, pending };
        match remainder {
            Some(key) => self.check_member(&path, modes, key, value),
            None => self.check_object(&path, modes, value),
        }
    }

    fn check_object(&self, path: &str, modes: DynamicModes, value: &JsonValue<'_>) -> Result<()> {
        match value {
            JsonValue::Object(members) => (members.iter())
                .try_for_each(|(key, value)| self.check_member(path, modes, key, value)),
            JsonValue::Array(elements) => {
                (elements.iter()).try_for_each(|element| self.check_object(path, modes, element))
            }
            JsonValue::Null => Ok(()),
            _ if !self.is_write && !modes.is_only_pending_dynamic() => Ok(()),
            _ if modes.pending == Dynamic::False && !self.pending.objects.contains_key(path) => {
                Ok(())
            }
            _ => Err(create_object_error(path)),
        }
    }

    /// Returns the mode of the object that a dynamic template would map at `path`, if it restricts its members too.
    fn check_unmapped_value(
        &self,
        path: &str,
        dynamic: Dynamic,
        value: &JsonValue<'_>,
    ) -> Result<Option<Dynamic>> {
        let mut values = Vec::new();
        collect_values(value, &mut values);
        let (first_value, later_values) = match (dynamic, values.split_first()) {
            (Dynamic::Strict, _) => return Err(create_unmapped_error(path)),
            (Dynamic::StrictAllowTemplates, Some(values)) => values,
            _ => return Ok(None),
        };
        let rules = &self.pending.dynamic_rules;
        if matches!(value, JsonValue::Array(_)) && rules.choose_vector_mapping(path)?.is_some() {
            return Ok(None);
        }
        let json = (rules.choose_common_mapping(path, first_value, later_values, true)?)
            .ok_or_else(|| create_unmapped_error(path))?;
        let mapping = JsonValue::parse_text(&json)?;
        if !is_enabled_object(&mapping) {
            return Ok(None);
        }
        super::check_path_length(path)?;
        let own_dynamic = mapping.find_member("dynamic").map(Dynamic::parse_value);
        Ok(Some(own_dynamic.transpose()?.unwrap_or(dynamic)))
    }
}

fn has_scalar(value: &JsonValue<'_>) -> bool {
    match value {
        JsonValue::Null => false,
        JsonValue::Object(members) => members.iter().any(|(_, value)| has_scalar(value)),
        JsonValue::Array(elements) => elements.iter().any(has_scalar),
        _ => true,
    }
}

fn create_unindexed_error(path: &str) -> Error {
    Error::invalid_request(format!(
        "field [{path:.300}] has no mapping, and a rebuild detects no types; add the field to the rebuild's [properties], \
         or rebuild with [dynamic: false], then set [dynamic] with [PUT _mapping] and call [_update_by_query]"
    ))
}
