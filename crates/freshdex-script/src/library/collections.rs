//! The methods of lists, maps and their entries.

use std::ops::Range;

use freshdex_core::operation::{ScriptError, ScriptErrorKind};

use super::create_receiver_error;
use crate::builtin::Builtin;
use crate::code::Method;
use crate::heap::{ELEMENT_WORK_BYTES, Entries, Origin};
use crate::interpreter::Run;
use crate::value::{ScriptResult, Value, create_argument_error, create_error};
use crate::views::{View, ViewPart};

#[cold]
fn create_modification_error() -> ScriptError {
    create_error(
        ScriptErrorKind::ConcurrentModificationException,
        "a list has changed its size during an iteration; use [removeIf], or iterate over a copy",
    )
}

/// Returns `start..end` if that is within `0..length`.
pub(super) fn resolve_range(
    start: Value<'_>,
    end: Value<'_>,
    length: usize,
) -> ScriptResult<Range<usize>> {
    let (start, end) = (start.expect_int()?, end.expect_int()?);
    if start < 0 || start > end || end as usize > length {
        return Err(create_error(
            ScriptErrorKind::IndexOutOfBoundsException,
            format!("the range from {start} to {end} is out of bounds for length {length}"),
        ));
    }
    Ok(start as usize..end as usize)
}

impl<'a> Run<'_, 'a> {
    pub(super) fn invoke_collection_method(
        &mut self,
        builtin: Builtin,
        operands: &[Value<'a>],
    ) -> ScriptResult<Value<'a>> {
        use Builtin::*;
        Ok(match (builtin, operands) {
            (HasNext, &[length, initial_length, index]) => match index != length {
                true if length != initial_length => return Err(create_modification_error()),
                has_next => Value::Boolean(has_next),
            },
            (CopyList, &[Value::Int(_)]) => self.create_counted_list(Vec::new(), Origin::Script)?,
            (CopyMap, &[source]) => {
                self.heap.count_collection(0)?;
                let map = self
                    .heap
                    .create_hash_map(Entries::default(), Origin::Script);
                self.call_method(map, Method::PutAll, [source, Value::Null])?;
                map
            }
            (GetKey, &[Value::Entry(entry)]) => Value::String(self.heap.get_entry(entry).key),
            (GetValue | SetValue, &[Value::Entry(index), ..]) => {
                let entry = self.heap.get_entry(index);
                let (map, key) = (Value::Map(entry.map), Value::String(entry.key));
                match (entry.detached_value, operands.get(1)) {
                    (Some(old_value), Some(&value)) => {
                        self.heap.entry_table.get_mut().entries[index].detached_value = Some(value);
                        old_value
                    }
                    (Some(value), None) => value,
                    (None, Some(&value)) => self.call_method(map, Method::Put, [key, value])?,
                    (None, None) => self.get_element(map, key)?,
                }
            }
            (_, &[Value::List(list), ref arguments @ ..]) => {
                self.invoke_list_method(list, builtin, arguments)?
            }
            (_, &[map @ (Value::Map(_) | Value::Source), ref arguments @ ..]) => {
                self.invoke_map_method(map, builtin, arguments)?
            }
            _ => return Err(create_receiver_error(operands[0], builtin)),
        })
    }

    fn invoke_list_method(
        &mut self,
        list: usize,
        builtin: Builtin,
        arguments: &[Value<'a>],
    ) -> ScriptResult<Value<'a>> {
        use Builtin::*;
        let receiver = Value::List(list);
        let length = self.heap.get_elements(list)?.len();
        Ok(match (builtin, arguments) {
            (RemoveIf, &[lambda]) => self.remove_elements(list, |run, element| {
                run.call_lambda(lambda, &[element])?.expect_boolean()
            })?,
            (RemoveAll | RetainAll, &[other]) => {
                let other = other.expect_list()?;
                self.remove_elements(list, |run, element| {
                    Ok(run.find_index(other, element)?.is_some() == (builtin == RemoveAll))
                })?
            }
            (SetElement, &[index, value]) => {
                let index = self.resolve_index(list, index, false)?;
                self.replace_element(list, index, value)?
            }
            (Insert, &[index, value]) => {
                let moved_range = resolve_range(index, Value::Int(length as i32), length)?;
                self.heap
                    .count_work(moved_range.len() * ELEMENT_WORK_BYTES)?;
                self.modify_list(list)?.insert(moved_range.start, value);
                Value::Null
            }
            (ForEach | ReplaceAll, &[lambda]) if self.heap.has_version_5() => {
                let mut index = 0;
                let map = (self.heap.find_live_view(list)).map(|view| view.map as usize);
                let structure = map.map(|map| (map, self.heap.maps[map].structure_version));
                self.visit_elements(receiver, &mut |run, element| {
                    let result = run.call_lambda(lambda, &[element])?;
                    if builtin == ReplaceAll {
                        run.check_length(list, length)?;
                        run.replace_element(list, index, result)?;
                        index += 1;
                    }
                    Ok(true)
                })?;
                if let Some((map, structure_version)) = structure {
                    self.heap.check_structure(map, structure_version)?;
                }
                match builtin {
                    ForEach => receiver,
                    _ => Value::Null,
                }
            }
            (Sort | Reverse | ReplaceAll, _) => {
                let lambda = arguments.first().copied().unwrap_or(Value::Null);
                let mut elements = self.read_elements(receiver)?;
                match builtin {
                    Sort => self.sort_elements(&mut elements, lambda)?,
                    Reverse => elements.reverse(),
                    _ => elements = self.map_elements(elements, lambda)?,
                }
                self.check_length(list, length)?;
                *self.modify_list(list)? = elements;
                Value::Null
            }
            (ContainsAll, &[other]) => {
                for element in self.read_elements(other)? {
                    if self.find_index(list, element)?.is_none() {
                        return Ok(Value::Boolean(false));
                    }
                }
                Value::Boolean(true)
            }
            (SubList, &[start, end]) => {
                let range = resolve_range(start, end, length)?;
                let origin = self.heap.create_sublist_origin(list, range.start);
                self.create_counted_list(self.heap.get_elements(list)?[range].to_vec(), origin)?
            }
            (ForEach, &[lambda]) => {
                self.map_elements(self.read_elements(receiver)?, lambda)?;
                self.check_length(list, length)?;
                Value::Null
            }
            (CopyList, []) => {
                self.create_counted_list(self.read_elements(receiver)?, Origin::Script)?
            }
            _ => return Err(create_receiver_error(receiver, builtin)),
        })
    }

    pub(super) fn map_elements(
        &mut self,
        elements: Vec<Value<'a>>,
        lambda: Value<'a>,
    ) -> ScriptResult<Vec<Value<'a>>> {
        elements
            .into_iter()
            .map(|element| self.call_lambda(lambda, &[element]))
            .collect()
    }

    pub(super) fn check_length(&self, list: usize, expected_length: usize) -> ScriptResult<()> {
        match self.heap.get_elements(list)?.len() == expected_length {
            true => Ok(()),
            false => Err(create_modification_error()),
        }
    }

    /// Returns whether an element was removed. A view also removes its entry from the map.
    fn remove_elements(
        &mut self,
        list: usize,
        mut is_removed: impl FnMut(&mut Self, Value<'a>) -> ScriptResult<bool>,
    ) -> ScriptResult<Value<'a>> {
        if let Some(view) = self.heap.find_live_view(list) {
            let map = view.map as usize;
            let (mut entries, mut has_removed) =
                (self.heap.maps[map].list_entries().into_iter(), false);
            let elements = self
                .heap
                .start_iteration(Value::List(list))?
                .expect_list()?;
            self.visit_elements(Value::List(elements), &mut |run, element| {
                let structure_version = run.heap.maps[map].structure_version;
                if let Some((key, _)) = entries.next()
                    && is_removed(run, element)?
                {
                    run.heap.check_structure(map, structure_version)?;
                    run.change_entry(Value::Map(map), key, None)?;
                    // An iteration continues after its own removal.
                    if let Origin::View(view) = &mut run.heap.lists[elements].origin {
                        view.structure_version = run.heap.maps[map].structure_version;
                    }
                    has_removed = true;
                }
                Ok(true)
            })?;
            return Ok(Value::Boolean(has_removed));
        }
        let elements = self.read_elements(Value::List(list))?;
        let flags = (elements.iter().map(|&element| is_removed(self, element)))
            .collect::<ScriptResult<Vec<_>>>()?;
        self.check_length(list, flags.len())?;
        if !flags.contains(&true) {
            return Ok(Value::Boolean(false));
        }
        let retain_elements = |elements: &mut Vec<Value<'a>>| {
            let mut flags = flags.iter();
            elements.retain(|_| flags.next() == Some(&false));
        };
        if let Origin::View(View { map, key_list, .. }) = self.heap.lists[list].origin {
            let keys = self.read_elements(Value::List(key_list as usize))?;
            for (key, _) in keys
                .into_iter()
                .zip(&flags)
                .filter(|(_, is_removed)| **is_removed)
            {
                self.change_entry(Value::Map(map as usize), key.expect_string()?, None)?;
            }
            retain_elements(&mut self.heap.lists[key_list as usize].content);
            retain_elements(&mut self.heap.lists[list].content);
        } else {
            retain_elements(self.modify_list(list)?);
        }
        Ok(Value::Boolean(true))
    }

    /// Removes the first element that equals `value` from a view, or else all elements.
    pub fn remove_from_view(
        &mut self,
        list: usize,
        value: Option<Value<'a>>,
    ) -> ScriptResult<Value<'a>> {
        let found_index = value
            .map(|value| self.find_index(list, value))
            .transpose()?;
        let mut indexes = 0..;
        self.remove_elements(list, |_, _| {
            Ok(found_index.is_none_or(|found_index| found_index == indexes.next()))
        })
    }

    fn invoke_map_method(
        &mut self,
        map: Value<'a>,
        builtin: Builtin,
        arguments: &[Value<'a>],
    ) -> ScriptResult<Value<'a>> {
        use Builtin::*;
        if let (ComputeIfAbsent | ComputeIfPresent | Compute | Merge, &[key, .., lambda]) =
            (builtin, arguments)
        {
            let old_value = self.get_element(map, key)?;
            let mut structure = None;
            if let Value::Map(index) = map {
                let state = &mut self.heap.maps[index];
                structure = Some((index, state.structure_version));
                if let Some(order) =
                    (state.hash_order.as_mut()).filter(|_| builtin != ComputeIfPresent)
                {
                    order.grow_if_full();
                }
            }
            let new_value = match (builtin, old_value == Value::Null) {
                (ComputeIfAbsent, false) | (ComputeIfPresent, true) => return Ok(old_value),
                (ComputeIfAbsent, true) => self.call_lambda(lambda, &[key])?,
                (Merge, true) => arguments[1],
                (Merge, false) => self.call_lambda(lambda, &[old_value, arguments[1]])?,
                _ => self.call_lambda(lambda, &[key, old_value])?,
            };
            if let Some((index, structure_version)) = structure {
                self.heap.check_structure(index, structure_version)?;
                self.heap.maps[index].prepends_keys = true;
            }
            match new_value {
                Value::Null if builtin == ComputeIfAbsent => {}
                Value::Null => drop(self.call_method(map, Method::Remove, [key, Value::Null])?),
                _ => self.set_element(map, key, new_value)?,
            }
            if let Some((index, _)) = structure {
                self.heap.maps[index].prepends_keys = false;
            }
            return Ok(new_value);
        }
        let Value::Map(index) = map else {
            self.heap.needs_whole_source.set(true);
            return Err(create_argument_error(
                "[ctx._source] was not read as a whole",
            ));
        };
        self.heap.record_whole_use(index, map)?;
        let has_version_5 = self.heap.has_version_5();
        (self.heap).count_collection(2 * self.heap.maps[index].content.len())?;
        match (builtin, arguments) {
            (KeySet, _) => self.heap.create_view(index, ViewPart::Keys, has_version_5),
            (Values, _) => self
                .heap
                .create_view(index, ViewPart::Values, has_version_5),
            (EntrySet, _) => self
                .heap
                .create_view(index, ViewPart::Entries, has_version_5),
            (ContainsValue, &[value]) => {
                let values = self.heap.maps[index].content.values().copied().collect();
                let values = self.heap.create_list(values, Origin::ReadOnly);
                self.call_method(values, Method::Contains, [value, Value::Null])
            }
            (ForEach | ReplaceAll, &[lambda]) => {
                let structure_version = self.heap.maps[index].structure_version;
                for (key, mut value) in self.heap.maps[index].list_entries() {
                    if has_version_5 {
                        self.heap.count_work(key.len())?;
                        value = *self.heap.maps[index].content.get(key).unwrap_or(&value);
                    }
                    let key = Value::String(key);
                    let result = self.call_lambda(lambda, &[key, value])?;
                    self.heap.check_structure(index, structure_version)?;
                    if builtin == ReplaceAll {
                        self.set_element(map, key, result)?;
                    }
                }
                Ok(match builtin {
                    ForEach if has_version_5 => map,
                    _ => Value::Null,
                })
            }
            _ => Err(create_receiver_error(map, builtin)),
        }
    }
}
