//! Lets an assignment replace every spelling that a row has stored for its field.
//!
//! A row that precedes the mapping of an object can have a field under several keys, such as `"size.width"` and
//! `"size": {"width": ...}`. Invariant: only a stored value at a path that the script has assigned is dropped.

use super::join_path;
use crate::heap::{ELEMENT_WORK_BYTES, Entries, Origin};
use crate::interpreter::{MemberState, Run};
use crate::value::{ScriptResult, Value};

/// A map, and the path at which the resulting source has it.
#[derive(Clone, Copy)]
struct Object<'a, 'path> {
    map: Value<'a>,
    path: &'path str,
}

impl<'a> Run<'_, 'a> {
    /// Is called after the last instruction, so that the script can read each stored spelling.
    pub fn remove_other_spellings(&mut self) -> ScriptResult<()> {
        if !self.heap.has_stored_dotted_key {
            return Ok(());
        }
        // The script can store one map at several paths, and a removal must affect only one of them.
        self.source = self.copy_tree(self.source, Origin::Script, 0)?;
        for index in 0..self.members.len() {
            if let Some(value) = self.members[index]
                .value
                .filter(|_| self.source == Value::Source)
            {
                self.members[index].value =
                    Some(self.copy_tree(value, Origin::Member(index), 0)?);
            }
        }
        let root = Object {
            map: self.source,
            path: "",
        };
        self.visit_assignments(root, root, 0)
    }

    /// Returns a deep copy of `value`, whose entries have the same origins.
    fn copy_tree(
        &mut self,
        value: Value<'a>,
        origin: Origin,
        depth: u32,
    ) -> ScriptResult<Value<'a>> {
        match value {
            Value::List(index) => {
                let mut elements = self.heap.lists[index].content.clone();
                self.heap.count_element(depth)?;
                self.heap.count_work(elements.len() * ELEMENT_WORK_BYTES)?;
                for element in &mut elements {
                    *element = self.copy_tree(*element, origin, depth + 1)?;
                }
                Ok(self.heap.create_list(elements, origin))
            }
            Value::Map(index) => {
                let mut entries = Entries::from_iter(self.heap.maps[index].list_entries());
                self.heap.count_element(depth)?;
                self.heap
                    .count_work(4 * (1 + entries.len()) * ELEMENT_WORK_BYTES)?;
                for child in entries.values_mut() {
                    *child = self.copy_tree(*child, origin, depth + 1)?;
                }
                let copy = Value::Map(self.heap.maps.len());
                for &key in entries.keys() {
                    self.heap.count_work(key.len())?;
                    self.heap.record_entry_origin(
                        copy,
                        key,
                        self.heap.get_entry_origin(value, key),
                    );
                }
                Ok(self.heap.create_map(entries, origin))
            }
            _ => Ok(value),
        }
    }

    /// `scope` is the innermost array element that contains `object`, or else the source.
    fn visit_assignments(
        &mut self,
        scope: Object<'a, '_>,
        object: Object<'a, '_>,
        depth: u32,
    ) -> ScriptResult<()> {
        let entries: Vec<_> = match object.map {
            Value::Map(index) => self.heap.maps[index].content.clone().into_iter().collect(),
            Value::Source => (self.members.iter())
                .filter(|(_, member)| member.state != MemberState::Unchanged)
                .filter_map(|(&name, member)| Some((name, member.value?)))
                .collect(),
            _ => Vec::new(),
        };
        for (key, value) in entries {
            self.heap.count_element(depth)?;
            let path = &join_path(object.path, key);
            self.heap.count_work(path.len())?;
            let is_object =
                self.schema.objects.contains_key(path) || matches!(value, Value::Map(_));
            if is_object && self.schema.nests_dotted_keys(path, self.heap.semantics) {
                for map in self.heap.list_maps(value)? {
                    let child = Object { map, path };
                    self.visit_assignments(
                        if map == value { scope } else { child },
                        child,
                        depth + 1,
                    )?;
                }
            } else if self.heap.get_entry_origin(object.map, key) != Some(object.path) {
                let start = scope.path.len() + usize::from(!scope.path.is_empty());
                self.remove_stored_spellings(scope, self.heap.arena.alloc_str(&path[start..]), 0)?;
            }
        }
        Ok(())
    }

    /// Removes each stored value at the path `key` below `object`. Returns whether there was one.
    fn remove_stored_spellings(
        &mut self,
        object: Object<'a, '_>,
        key: &'a str,
        depth: u32,
    ) -> ScriptResult<bool> {
        self.heap.count_element(depth)?;
        let Object { map, path } = object;
        let mut has_removed = match self.find_literal_key(map, key)? {
            // The members of an unmapped object are fields that the assignment does not name.
            Some(value) if self.heap.get_entry_origin(map, key) == Some(path) => {
                self.heap.list_maps(value)?.is_empty()
                    || self.schema.find_field(&join_path(path, key)).is_some()
            }
            _ => false,
        };
        if has_removed {
            self.store_literal_key(map, key, None)?;
        }
        for branch in self.list_branches_at(map, path, key)? {
            let path = &join_path(path, branch.name);
            has_removed |= self.remove_from_branch(map, &branch, |run, map| {
                run.remove_stored_spellings(Object { map, path }, branch.remainder, depth + 1)
            })?;
        }
        Ok(has_removed)
    }
}
