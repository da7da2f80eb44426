//! The values that depend on another collection: the entries and views of a map, and sublists.
//!
//! From semantics version 5 on, they show later changes of that collection, as in Java. Before, a view or a sublist is a
//! copy, and an entry looks up its key at each use.

use std::borrow::Cow;

use foldhash::HashMap;
use freshdex_core::operation::ScriptErrorKind;

use crate::heap::{Heap, Origin};
use crate::value::{ScriptResult, Value, create_error};

#[derive(Clone, Copy, PartialEq)]
pub enum ViewPart {
    Keys,
    Values,
    Entries,
}

/// The origin of the result of `keySet`, `values` or `entrySet`.
#[derive(Clone, Copy, PartialEq)]
pub struct View {
    pub map: u32,
    /// A parallel list of the keys.
    pub key_list: u32,
    pub part: ViewPart,
    /// The version of the map that the list's content shows, or `None` if the list does not follow the map.
    pub map_version: Option<u32>,
    /// That of the map when the list was created.
    pub structure_version: u32,
}

#[derive(Clone, Copy)]
pub struct MapEntry<'a> {
    pub map: usize,
    pub key: &'a str,
    /// `Some` once the map has removed the entry.
    pub detached_value: Option<Value<'a>>,
}

#[derive(Default)]
pub struct EntryTable<'a> {
    pub entries: Vec<MapEntry<'a>>,
    /// The indexes of the entries that are still in their maps, by map and key. It is empty before semantics version 5.
    attached_indexes: HashMap<(usize, &'a str), usize>,
}

impl<'a> Heap<'a> {
    pub fn get_entry(&self, index: usize) -> MapEntry<'a> {
        self.entry_table.borrow().entries[index]
    }

    fn create_entry(&self, map: usize, key: &'a str) -> ScriptResult<Value<'a>> {
        self.count_collection(2)?;
        let table = &mut *self.entry_table.borrow_mut();
        let mut index = table.entries.len();
        if self.has_version_5() {
            self.count_work(key.len())?;
            index = *table.attached_indexes.entry((map, key)).or_insert(index);
        }
        if index == table.entries.len() {
            table.entries.push(MapEntry {
                map,
                key,
                detached_value: None,
            });
        }
        Ok(Value::Entry(index))
    }

    /// Lets the entry of `key`, which `map` has removed, keep its last `value`.
    pub fn detach_entry(&mut self, map: usize, key: &'a str, value: Value<'a>) {
        let table = self.entry_table.get_mut();
        if let Some(index) = table.attached_indexes.remove(&(map, key)) {
            table.entries[index].detached_value = Some(value);
        }
    }

    pub fn are_entries_equal(&self, indexes: [usize; 2], depth: u32) -> ScriptResult<bool> {
        let [left, right] = indexes.map(|index| self.get_entry(index));
        self.count_work(left.key.len() + right.key.len())?;
        let [left_value, right_value] = [left, right].map(|entry| {
            let find_value = || self.maps[entry.map].content.get(entry.key).copied();
            (entry.detached_value.or_else(find_value)).unwrap_or(Value::Null)
        });
        Ok(left.key == right.key && self.are_equal(left_value, right_value, depth + 1)?)
    }

    fn list_view_elements(&self, map: usize, part: ViewPart) -> ScriptResult<Vec<Value<'a>>> {
        let create_element = |(key, value): (&'a str, Value<'a>)| match part {
            ViewPart::Keys => Ok(Value::String(key)),
            ViewPart::Values => Ok(value),
            ViewPart::Entries => self.create_entry(map, key),
        };
        let entries = self.maps[map].list_entries().into_iter();
        entries.map(create_element).collect()
    }

    /// Unless the view `follows_map`, it keeps the map's current keys.
    pub fn create_view(
        &mut self,
        map: usize,
        part: ViewPart,
        follows_map: bool,
    ) -> ScriptResult<Value<'a>> {
        let elements = self.list_view_elements(map, part)?;
        self.count_collection(elements.len())?;
        let keys = self.list_view_elements(map, ViewPart::Keys)?;
        let view = View {
            map: map as u32,
            key_list: self.create_list(keys, Origin::ReadOnly).expect_list()? as u32,
            part,
            map_version: follows_map.then_some(self.maps[map].version),
            structure_version: self.maps[map].structure_version,
        };
        Ok(self.create_list(elements, Origin::View(view)))
    }

    /// Returns the origin of `list` if that is a view that follows its map.
    pub fn find_live_view(&self, list: usize) -> Option<View> {
        match self.lists[list].origin {
            Origin::View(view) if view.map_version.is_some() => Some(view),
            _ => None,
        }
    }

    /// Fails from semantics version 5 if `map` has added or removed a key since it had `structure_version`.
    pub fn check_structure(&self, map: usize, structure_version: u32) -> ScriptResult<()> {
        if self.has_version_5() && self.maps[map].structure_version != structure_version {
            return Err(create_error(
                ScriptErrorKind::ConcurrentModificationException,
                "a map has added or removed a key during an iteration or a [compute]; use [removeIf], or iterate over \
                 a copy such as [new ArrayList(map.keySet())]",
            ));
        }
        Ok(())
    }

    /// Returns a list to iterate over. For a view it has the map's current keys.
    pub fn start_iteration(&mut self, value: Value<'a>) -> ScriptResult<Value<'a>> {
        match value {
            Value::List(list) if let Some(view) = self.find_live_view(list) => {
                self.create_view(view.map as usize, view.part, false)
            }
            _ => Ok(value),
        }
    }

    /// Returns the current elements of `list`.
    #[inline]
    pub fn get_elements(&self, list: usize) -> ScriptResult<Cow<'_, [Value<'a>]>> {
        let content = &self.lists[list].content;
        match self.lists[list].origin {
            Origin::View(View {
                map,
                part,
                map_version: Some(version),
                ..
            }) if version != self.maps[map as usize].version => {
                self.count_collection(self.maps[map as usize].content.len())?;
                self.list_view_elements(map as usize, part).map(Cow::Owned)
            }
            Origin::SubList {
                parent,
                start,
                parent_version,
            } => {
                let parent = &self.lists[parent as usize];
                if parent.structure_version != parent_version {
                    return Err(create_error(
                        ScriptErrorKind::ConcurrentModificationException,
                        "a list has changed after [subList]; copy the sublist with [new ArrayList(...)] first",
                    ));
                }
                Ok(parent.content[start as usize..][..content.len()].into())
            }
            _ => Ok(content.into()),
        }
    }

    /// Returns the element of `list` at the valid `index`. An iteration over `values` sees each key's current value.
    pub fn get_element_at(&self, list: usize, index: usize) -> ScriptResult<Value<'a>> {
        if let Origin::View(view) = self.lists[list].origin
            && view.map_version.is_none()
            && self.has_version_5()
        {
            self.check_structure(view.map as usize, view.structure_version)?;
            if view.part == ViewPart::Values {
                let key = self.read_string(self.lists[view.key_list as usize].content[index])?;
                if let Some(&value) = self.maps[view.map as usize].content.get(key) {
                    return Ok(value);
                }
            }
        }
        Ok(self.get_elements(list)?[index])
    }

    /// Returns the origin of the part of `list` that begins at `start`.
    pub fn create_sublist_origin(&self, list: usize, start: usize) -> Origin {
        let (parent, parent_start) = match self.lists[list].origin {
            Origin::SubList { parent, start, .. } => (parent, start),
            Origin::View(_) => return Origin::ReadOnly,
            _ if !self.has_version_5() => return Origin::ReadOnly,
            _ => (list as u32, 0),
        };
        Origin::SubList {
            parent,
            start: parent_start + start as u32,
            parent_version: self.lists[parent as usize].structure_version,
        }
    }

    /// Returns Java's `equals` of two of the heap's lists, or `None` if both are lists in Java too.
    pub fn compare_non_lists(&self, lists: [usize; 2], depth: u32) -> ScriptResult<Option<bool>> {
        use ViewPart::{Entries, Keys, Values};
        if (lists.iter()).any(|&list| self.lists[list].origin == Origin::Array) {
            return Ok(Some(lists[0] == lists[1]));
        }
        let [left, right] = match lists.map(|list| self.find_live_view(list)) {
            [None, None] => return Ok(None),
            [Some(left), Some(right)] => [left, right],
            _ => return Ok(Some(false)),
        };
        let maps = [left.map as usize, right.map as usize];
        let [left_entries, right_entries] = maps.map(|map| &self.maps[map].content);
        Ok(Some(match (left.part, right.part) {
            (Values, _) | (_, Values) => left.part == right.part && left.map == right.map,
            (Entries, Entries) => {
                self.are_equal(Value::Map(maps[0]), Value::Map(maps[1]), depth + 1)?
            }
            (Keys, Keys) => {
                for key in left_entries.keys() {
                    self.count_element(depth)?;
                    self.count_work(key.len())?;
                    if !right_entries.contains_key(key) {
                        return Ok(Some(false));
                    }
                }
                left_entries.len() == right_entries.len()
            }
            _ => left_entries.is_empty() && right_entries.is_empty(),
        }))
    }
}
