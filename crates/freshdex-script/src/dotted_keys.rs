//! Lets a script use a dotted key of a mapped object (`'size.width'`), which a row stores in its nested form.
//!
//! In OpenSearch the two spellings are independent entries, and scripts move values between them. So a dotted key starts
//! with the stored nested value, and is an entry of its own while the script runs. Its change is applied to the nested
//! form at the end, and never removes a value that the script has assigned there.

use std::collections::{BTreeMap, BTreeSet};

use crate::heap::{ELEMENT_WORK_BYTES, Entries, Origin};
use crate::interpreter::Run;
use crate::value::{ScriptResult, Value, create_argument_error};

/// The index of a map in the heap, or `None` for [`Value::Source`], and a key.
type EntryId<'a> = (Option<usize>, &'a str);

#[derive(Default)]
pub(crate) struct DottedKeys<'a> {
    /// The path of each stored map that is a mapped object.
    object_paths: BTreeMap<usize, &'a str>,
    /// The entries of mapped objects that the script has assigned, with their values before that.
    original_values: BTreeMap<EntryId<'a>, Option<Value<'a>>>,
    /// The dotted keys that the script has set or removed.
    changed_keys: BTreeSet<EntryId<'a>>,
    /// Each key that was read below an array, with the list that it gave and that list's initial elements.
    collected_lists: Vec<(&'a str, Value<'a>, Vec<Value<'a>>)>,
}

fn create_entry_id<'a>(map: Value<'a>, key: &'a str) -> EntryId<'a> {
    match map {
        Value::Map(index) => (Some(index), key),
        _ => (None, key),
    }
}

impl<'a> Run<'_, 'a> {
    /// Records the mapped objects in the stored `value` at `path`.
    pub fn register_objects(&mut self, path: &str, value: Value<'a>) {
        if !self.heap.has_version_3() || !matches!(value, Value::Map(_) | Value::List(_)) {
            return;
        }
        let object = self.schema.objects.get_key_value(path);
        let Some((path, _)) = object.filter(|(_, object)| object.is_enabled) else {
            return;
        };
        let mut values = vec![value];
        while let Some(value) = values.pop() {
            match value {
                Value::List(index) => values.extend(&self.heap.lists[index].content),
                Value::Map(index) => self.register_map(path, index),
                _ => {}
            }
        }
    }

    /// The map at `index` is the mapped object at `path`.
    pub fn register_map(&mut self, path: &'a str, index: usize) {
        self.dotted_keys.object_paths.insert(index, path);
        let separator = if path.is_empty() { "" } else { "." };
        for (key, child) in self.heap.maps[index].content.clone() {
            if matches!(child, Value::Map(_) | Value::List(_)) {
                self.register_objects(&[path, separator, key].concat(), child);
            }
        }
    }

    fn find_object_path(&self, map: Value<'a>) -> Option<&'a str> {
        match map {
            Value::Map(index) => self.dotted_keys.object_paths.get(&index).copied(),
            _ => self.heap.has_version_3().then_some(""),
        }
    }

    /// Splits `key` at its first dot, if a document's key is stored as nested objects there.
    fn split_key(&self, map: Value<'a>, key: &'a str) -> ScriptResult<Option<(&'a str, &'a str)>> {
        let Some(((parent, remainder), path)) = key.split_once('.').zip(self.find_object_path(map))
        else {
            return Ok(None);
        };
        let names: Vec<_> = path.split_terminator('.').chain([parent]).collect();
        let Some(member_id) = self.schema.find_member(names[0]) else {
            return Ok(None);
        };
        let inputs = &self.schema.members[usize::from(member_id)].inputs;
        self.heap.count_work(inputs.len())?;
        let has_field = (inputs.iter()).any(|input| {
            input.path.len() >= names.len() && input.path[..names.len() - 1] == names[1..]
        });
        Ok(has_field.then_some((parent, remainder)))
    }

    /// Returns the value of a `key` that `map` has only in its nested form. Below an array, that is a new list of its objects' values.
    pub fn find_dotted_key(
        &mut self,
        map: Value<'a>,
        key: &'a str,
    ) -> ScriptResult<Option<Value<'a>>> {
        let is_changed = self
            .dotted_keys
            .changed_keys
            .contains(&create_entry_id(map, key));
        let Some((name, remainder)) = self.split_key(map, key)?.filter(|_| !is_changed) else {
            return Ok(None);
        };
        let parent = match self
            .dotted_keys
            .original_values
            .get(&create_entry_id(map, name))
        {
            Some(&original) => original,
            None => self.find_literal_key(map, name)?,
        };
        match parent {
            Some(parent @ Value::Map(_)) => self.find_entry(parent, Value::String(remainder)),
            Some(list @ Value::List(_)) => {
                let mut values = Vec::new();
                let mut has_key = false;
                for object in self.list_stored_objects(list)? {
                    let value = self.find_entry(object, Value::String(remainder))?;
                    has_key |= value.is_some();
                    let elements = match &value {
                        Some(Value::List(index)) => &self.heap.lists[*index].content[..],
                        value => value.as_slice(),
                    };
                    self.heap
                        .count_work(2 * elements.len() * ELEMENT_WORK_BYTES)?;
                    values.extend_from_slice(elements);
                }
                Ok(has_key.then(|| {
                    let list = self.heap.create_list(values.clone(), Origin::Script);
                    self.dotted_keys.collected_lists.push((key, list, values));
                    list
                }))
            }
            _ => Ok(None),
        }
    }

    /// Returns the mapped objects of `list` and of its nested lists, without those that the script has created.
    fn list_stored_objects(&self, list: Value<'a>) -> ScriptResult<Vec<Value<'a>>> {
        let mut objects = Vec::new();
        let mut values = vec![list];
        while let Some(value) = values.pop() {
            match value {
                Value::List(index) => {
                    let elements = &self.heap.lists[index].content;
                    self.heap.count_work(elements.len() * ELEMENT_WORK_BYTES)?;
                    values.extend(elements.iter().rev());
                }
                Value::Map(_) if self.find_object_path(value).is_some() => objects.push(value),
                _ => {}
            }
        }
        Ok(objects)
    }

    /// Is called before the script sets `key` of `map` to `value`, or removes it.
    pub fn track_change(
        &mut self,
        map: Value<'a>,
        key: &'a str,
        value: Option<Value<'a>>,
    ) -> ScriptResult<()> {
        let Some(path) = self.find_object_path(map) else {
            return Ok(());
        };
        let entry_id = create_entry_id(map, key);
        if self.split_key(map, key)?.is_some() {
            // A row that precedes the mapping of the object has the key itself.
            if self.find_literal_key(map, key)?.is_none() {
                self.dotted_keys.changed_keys.insert(entry_id);
            }
        } else if !path.is_empty() || self.schema.objects.contains_key(key) {
            let original = self.find_literal_key(map, key)?;
            let is_same_map = matches!(value, Some(Value::Map(_))) && value == original;
            if value.is_some() && !is_same_map {
                self.dotted_keys
                    .original_values
                    .entry(entry_id)
                    .or_insert(original);
            }
        }
        Ok(())
    }

    /// Applies the changes of dotted keys to their nested forms.
    pub fn nest_dotted_keys(&mut self) -> ScriptResult<()> {
        for (key, list, elements) in &self.dotted_keys.collected_lists {
            if matches!(list, Value::List(index) if self.heap.lists[*index].content != *elements) {
                return Err(create_argument_error(format!(
                    "dotted key [{key:.100}] is below an array, so its list cannot be changed; change each object instead"
                )));
            }
        }
        while let Some((index, key)) = self.dotted_keys.changed_keys.pop_first() {
            let map = index.map_or(Value::Source, Value::Map);
            let value = self.find_literal_key(map, key)?;
            // The row does not have this key, so the effect can remain a patch.
            let has_removed_key = self.has_removed_key;
            self.store_literal_key(map, key, None)?;
            self.has_removed_key = has_removed_key;
            if self.is_prediction && map == Value::Source {
                // A prediction ignores the removal of a member, and both spellings together are an invalid document.
                self.members
                    .entry(key)
                    .and_modify(|member| member.value = None);
            }
            if !self.store_nested_key(map, key, value, false)? && !self.is_prediction {
                return Err(create_argument_error(format!(
                    "dotted key [{key:.100}] conflicts with a value in its nested form"
                )));
            }
        }
        Ok(())
    }

    /// `is_assigned` tells whether the script has assigned `map` or a parent of it. Returns false for a conflict.
    fn store_nested_key(
        &mut self,
        map: Value<'a>,
        key: &'a str,
        value: Option<Value<'a>>,
        is_assigned: bool,
    ) -> ScriptResult<bool> {
        let parts = self.split_key(map, key)?;
        let name = parts.map_or(key, |(name, _)| name);
        let is_assigned = is_assigned
            || self
                .dotted_keys
                .original_values
                .contains_key(&create_entry_id(map, name));
        let new_value = match (parts, self.find_literal_key(map, name)?, value) {
            (Some((_, remainder)), Some(Value::Map(child)), _) => {
                let is_stored =
                    self.store_nested_key(Value::Map(child), remainder, value, is_assigned)?;
                if is_assigned || !self.heap.maps[child].content.is_empty() {
                    return Ok(is_stored);
                }
                None
            }
            (Some((_, remainder)), Some(list @ Value::List(_)), None) => {
                for object in self.list_stored_objects(list)? {
                    let entry_id = create_entry_id(object, remainder);
                    if is_assigned
                        || self.dotted_keys.changed_keys.contains(&entry_id)
                        || self.find_entry(object, Value::String(remainder))?.is_none()
                    {
                        continue;
                    }
                    // An object that precedes the mapping has the dotted key itself.
                    if self.split_key(object, remainder)?.is_some() {
                        self.store_literal_key(object, remainder, None)?;
                    }
                    self.store_nested_key(object, remainder, None, false)?;
                }
                return Ok(true);
            }
            (Some((_, remainder)), None | Some(Value::Null), Some(value)) => {
                let entries = Entries::from_iter([(remainder, value)]);
                Some(self.heap.create_map(entries, Origin::Script))
            }
            (Some(_), _, _) => return Ok(value.is_none()),
            (None, Some(existing), _) if is_assigned => {
                return Ok(value.is_none_or(|value| value == existing));
            }
            (None, _, _) => value,
        };
        self.store_literal_key(map, name, new_value)?;
        Ok(true)
    }
}
