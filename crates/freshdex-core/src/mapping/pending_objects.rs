//! Applies the objects and the `dynamic` modes of a running rebuild to the values that the live mapping does not map.

use super::join_path;
use super::new_fields::{collect_values, create_empty_name_error, create_unmapped_error};
use super::rebuild_target::is_enabled_object;
use crate::json::JsonValue;
use crate::schema::rebuild::PendingMapping;
use crate::schema::{Dynamic, ObjectMapping};
use crate::value::{create_object_error, create_pending_write_error};
use crate::{Result, Schema};

impl Schema {
    /// Returns whether the running rebuild adds an object or changes one, which includes the root.
    #[inline]
    pub(crate) fn has_pending_objects(&self) -> bool {
        (self.pending_mapping.as_ref()).is_some_and(|pending| !pending.objects.is_empty())
    }

    /// Fails if the mapping of the running rebuild refuses the shape of the top-level member `name`, or an unmapped key in it.
    #[cold]
    pub(crate) fn check_pending_objects(&self, name: &str, value: &JsonValue<'_>) -> Result<()> {
        let Some(pending) = self.pending_mapping.as_deref() else {
            return Ok(());
        };
        let checker = ObjectChecker {
            schema: self,
            pending,
        };
        let dynamic = checker.find_object("").and_then(|root| root.dynamic);
        (checker.check_member("", dynamic.unwrap_or(Dynamic::True), name, value))
            .map_err(create_pending_write_error)
    }
}

struct ObjectChecker<'a> {
    schema: &'a Schema,
    pending: &'a PendingMapping,
}

impl ObjectChecker<'_> {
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

    /// `key` may be dotted. `dynamic` is that of the object at `parent_path`.
    fn check_member(
        &self,
        parent_path: &str,
        dynamic: Dynamic,
        key: &str,
        value: &JsonValue<'_>,
    ) -> Result<()> {
        let (name, remainder) = key
            .split_once('.')
            .map_or((key, None), |(name, remainder)| (name, Some(remainder)));
        if name.is_empty() && dynamic != Dynamic::False {
            return Err(create_empty_name_error(key, parent_path));
        }
        let path = join_path(parent_path, name);
        if name.is_empty() || self.schema.find_pending_field(&path).is_some() {
            return Ok(());
        }
        let dynamic = match self.find_object(&path) {
            Some(object) if object.is_enabled => object.dynamic.unwrap_or(dynamic),
            Some(_) => return Ok(()),
            None if self.schema.find_field(&path).is_some() => return Ok(()),
            None => {
                let implied_object = JsonValue::Object(Vec::new());
                let own_value = remainder.map_or(value, |_| &implied_object);
                match self.check_unmapped_value(&path, dynamic, own_value)? {
                    Some(dynamic) => dynamic,
                    None => return Ok(()),
                }
            }
        };
        match remainder {
            Some(key) => self.check_member(&path, dynamic, key, value),
            None => self.check_object(&path, dynamic, value),
        }
    }

    fn check_object(&self, path: &str, dynamic: Dynamic, value: &JsonValue<'_>) -> Result<()> {
        match value {
            JsonValue::Object(members) => (members.iter())
                .try_for_each(|(key, value)| self.check_member(path, dynamic, key, value)),
            JsonValue::Array(elements) => {
                (elements.iter()).try_for_each(|element| self.check_object(path, dynamic, element))
            }
            JsonValue::Null => Ok(()),
            _ if dynamic == Dynamic::False && !self.pending.objects.contains_key(path) => Ok(()),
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
