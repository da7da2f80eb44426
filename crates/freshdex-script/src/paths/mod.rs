//! The path rule for dotted keys, from semantics version 4 on.
//!
//! A row stores `"size.width"` in its nested form, and does not record how it was sent. A dotted key of a stored map is
//! therefore a path, which is read and written at once. [`uses`] fails each run that could observe the nesting.
//! A key that the row stores with its dots, and each key of a map that the script has created, is an ordinary entry.
//!
//! Invariant: the script holds no reference to a map that a path passes through, so a path changes only one location.

mod spellings;
mod uses;

pub(crate) use uses::KeyUses;

use crate::heap::{ELEMENT_WORK_BYTES, Entries, Heap, Origin};
use crate::interpreter::Run;
use crate::value::{ScriptResult, Value, create_argument_error};

/// An entry through which a path continues.
struct Branch<'a> {
    name: &'a str,
    value: Value<'a>,
    remainder: &'a str,
}

fn join_path(parent_path: &str, key: &str) -> String {
    let separator = if parent_path.is_empty() { "" } else { "." };
    [parent_path, separator, key].concat()
}

impl<'a> Heap<'a> {
    fn get_path(&self, map: Value<'a>) -> Option<&'a str> {
        match map {
            Value::Map(index) => self.maps[index].path,
            _ => Some(""),
        }
    }

    /// Returns whether a write stores `key` of the object at `parent_path` in its nested form.
    pub fn is_path_key(&self, parent_path: &str, key: &str) -> bool {
        (key.split_once('.')).is_some_and(|(name, _)| {
            self.schema
                .nests_dotted_keys(&join_path(parent_path, name), self.semantics)
        })
    }

    /// Returns the path of `key` in the object at `parent_path`, if paths continue through it.
    fn find_object_path(&self, parent_path: &str, key: &'a str) -> ScriptResult<Option<&'a str>> {
        self.count_work(parent_path.len() + key.len())?;
        let path = match parent_path {
            "" => key,
            _ => self.arena.alloc_str(&join_path(parent_path, key)),
        };
        Ok(self
            .schema
            .nests_dotted_keys(path, self.semantics)
            .then_some(path))
    }

    /// Gives the maps within the stored `value` at `path` their paths.
    pub fn bind_paths(&mut self, path: &'a str, value: Value<'a>) -> ScriptResult<()> {
        match value {
            Value::List(index) => (0..self.lists[index].content.len()).try_for_each(|position| {
                self.bind_paths(path, self.lists[index].content[position])
            }),
            Value::Map(index) => {
                self.maps[index].path = Some(path);
                let entries = std::mem::take(&mut self.maps[index].content);
                let result = (entries.iter())
                    .try_for_each(|(&key, &child)| self.bind_entry_paths(path, key, child));
                self.maps[index].content = entries;
                result
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::bind_paths`], for the stored entry `key` of the object at `parent_path`.
    pub fn bind_entry_paths(
        &mut self,
        parent_path: &str,
        key: &'a str,
        value: Value<'a>,
    ) -> ScriptResult<()> {
        self.has_stored_dotted_key |= self.is_path_key(parent_path, key);
        if matches!(value, Value::Map(_) | Value::List(_))
            && let Some(path) = self.find_object_path(parent_path, key)?
        {
            self.bind_paths(path, value)?;
        }
        Ok(())
    }
}

impl<'a> Run<'_, 'a> {
    /// Returns the value of `key`. Below an array, that is a read-only list of its objects' values.
    pub fn read_key(&mut self, map: Value<'a>, key: &'a str) -> ScriptResult<Option<Value<'a>>> {
        if !self.resolve_key(map, key)? {
            return self.find_literal_key(map, key);
        }
        for branch in self.list_branches(map, key)? {
            self.heap.record_key_use(map, branch.name, Some(key))?;
            let value = match branch.value {
                Value::Map(_) => self.read_key(branch.value, branch.remainder)?,
                _ => self.read_projection(&branch)?,
            };
            if value.is_some() {
                return Ok(value);
            }
        }
        Ok(None)
    }

    fn read_projection(&mut self, branch: &Branch<'a>) -> ScriptResult<Option<Value<'a>>> {
        let mut values: Option<Vec<_>> = None;
        for map in self.heap.list_maps(branch.value)? {
            let Some(value) = self.read_key(map, branch.remainder)? else {
                continue;
            };
            let elements = match value {
                Value::List(index) => &self.heap.lists[index].content,
                _ => std::slice::from_ref(&value),
            };
            self.heap
                .count_work(2 * elements.len() * ELEMENT_WORK_BYTES)?;
            values.get_or_insert_default().extend_from_slice(elements);
        }
        Ok(values.map(|values| self.heap.create_list(values, Origin::Projection)))
    }

    /// Returns the entries of `map` whose names are prefixes of the path `key`. There are several only in a row that
    /// stores a dotted key.
    fn list_branches(&mut self, map: Value<'a>, key: &'a str) -> ScriptResult<Vec<Branch<'a>>> {
        match self.heap.get_path(map) {
            Some(path) => self.list_branches_at(map, path, key),
            None => Ok(Vec::new()),
        }
    }

    fn list_branches_at(
        &mut self,
        map: Value<'a>,
        path: &str,
        key: &'a str,
    ) -> ScriptResult<Vec<Branch<'a>>> {
        let mut branches = Vec::new();
        for (offset, _) in key.match_indices('.') {
            let (name, remainder) = (&key[..offset], &key[offset + 1..]);
            self.heap.count_work(ELEMENT_WORK_BYTES + offset)?;
            if let Some(value) = self.find_literal_key(map, name)?
                && self.heap.find_object_path(path, name)?.is_some()
            {
                branches.push(Branch {
                    name,
                    value,
                    remainder,
                });
            }
        }
        Ok(branches)
    }

    /// Sets `key` to `value`, or removes it.
    pub fn write_key(
        &mut self,
        map: Value<'a>,
        key: &'a str,
        value: Option<Value<'a>>,
    ) -> ScriptResult<()> {
        match (self.resolve_key(map, key)?, value) {
            (false, _) => {
                self.heap.record_entry_origin(map, key, None);
                self.store_literal_key(map, key, value)
            }
            (true, Some(value)) => self.assign_path(map, key, value),
            (true, None) => self.remove_path(map, key).map(drop),
        }
    }

    fn assign_path(&mut self, map: Value<'a>, key: &'a str, value: Value<'a>) -> ScriptResult<()> {
        let (name, remainder) = key.split_once('.').expect("a path has a dot");
        let child = match self.find_literal_key(map, name)? {
            Some(child @ Value::Map(_)) => child,
            None | Some(Value::Null) => self.create_parent(map, name)?,
            Some(Value::List(index)) if self.heap.lists[index].content.is_empty() => {
                self.create_parent(map, name)?
            }
            Some(_) => {
                return Err(create_argument_error(format!(
                    "dotted key [{key:.100}] conflicts with a value in its nested form, because [{name:.100}] is not a single object; assign [{name:.100}] or its elements instead"
                )));
            }
        };
        self.write_key(child, remainder, Some(value))
    }

    fn create_parent(&mut self, map: Value<'a>, name: &'a str) -> ScriptResult<Value<'a>> {
        let child = self.heap.create_map(Entries::default(), Origin::Script);
        let path = self.heap.get_path(map).unwrap_or_default();
        self.heap.bind_entry_paths(path, name, child)?;
        self.store_literal_key(map, name, Some(child))?;
        Ok(child)
    }

    /// Removes each value at the path `key`, and each parent outside of an array that it empties. Returns whether
    /// there was a value.
    fn remove_path(&mut self, map: Value<'a>, key: &'a str) -> ScriptResult<bool> {
        let mut has_removed = false;
        for branch in self.list_branches(map, key)? {
            self.heap.record_key_use(map, branch.name, Some(key))?;
            has_removed |= self.remove_from_branch(map, &branch, |run, child| {
                let is_stored = !run.resolve_key(child, branch.remainder)?
                    && run.find_literal_key(child, branch.remainder)?.is_some();
                if is_stored {
                    run.store_literal_key(child, branch.remainder, None)?;
                }
                Ok(is_stored | run.remove_path(child, branch.remainder)?)
            })?;
        }
        Ok(has_removed)
    }

    /// Calls `remove_values` for each map of `branch`, and removes the branch from `map` if that empties it.
    fn remove_from_branch(
        &mut self,
        map: Value<'a>,
        branch: &Branch<'a>,
        mut remove_values: impl FnMut(&mut Self, Value<'a>) -> ScriptResult<bool>,
    ) -> ScriptResult<bool> {
        let mut has_removed = false;
        for child in self.heap.list_maps(branch.value)? {
            has_removed |= remove_values(self, child)?;
        }
        if has_removed
            && matches!(branch.value, Value::Map(index) if self.heap.maps[index].content.is_empty())
        {
            self.store_literal_key(map, branch.name, None)?;
        }
        Ok(has_removed)
    }

    /// Executes `destination.putAll` with the map at `index`.
    pub fn copy_entries(&mut self, index: usize, destination: Value<'a>) -> ScriptResult<()> {
        let has_entries = destination != Value::Context;
        if has_entries {
            self.heap.record_whole_use(index, destination)?;
        }
        let entries = self.heap.maps[index].list_entries();
        if let Value::Map(destination) = destination
            && let Some(order) = &mut self.heap.maps[destination].hash_order
        {
            order.reserve_keys(entries.len());
        }
        for (key, value) in entries {
            self.heap.count_work(ELEMENT_WORK_BYTES)?;
            let origin = self.heap.get_entry_origin(Value::Map(index), key);
            let origin = origin.filter(|_| has_entries);
            if origin.is_some_and(|path| self.heap.is_path_key(path, key)) {
                // The row stores the key with its dots, so it is an ordinary entry of the copy too.
                self.heap.record_key_use(destination, key, None)?;
            }
            self.set_element(destination, Value::String(key), value)?;
            if origin.is_some() {
                self.heap.record_entry_origin(destination, key, origin);
            }
        }
        Ok(())
    }
}
