//! The lists and maps of a running script, and the budget of its work.
//!
//! As in Java, collections are shared by reference, so they can contain themselves. Every traversal has a depth limit
//! and counts as work.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};

use bumpalo::Bump;
use freshdex_core::Schema;
use freshdex_core::json::{JsonReader, JsonValue, MAX_NESTING_DEPTH, write_integer, write_string};
use freshdex_core::operation::{SemanticsVersion, SourceValue};
use freshdex_core::value::write_source_json;

use crate::code::Type;
use crate::hash_order::{HashOrder, compute_string_hash};
use crate::library::StreamStep;
use crate::paths::KeyUses;
use crate::value::{ScriptResult, Value, create_argument_error, format_subnormal};
use crate::views::{EntryTable, View};

/// The most bytes that one run parses, compares, creates and writes.
pub const MAX_WORK_BYTES: usize = 32 << 20;
/// The work that one element of a collection counts as.
pub const ELEMENT_WORK_BYTES: usize = 16;

const REPLACEMENT_UNIT: u16 = char::REPLACEMENT_CHARACTER as u16;

pub type Entries<'a> = indexmap::IndexMap<&'a str, Value<'a>, foldhash::fast::RandomState>;

/// The index of a map in the heap, or `None` for [`Value::Source`], and a key.
pub(crate) type EntryId<'a> = (Option<usize>, &'a str);

pub(crate) fn create_entry_id<'a>(map: Value<'a>, key: &'a str) -> EntryId<'a> {
    match map {
        Value::Map(index) => (Some(index), key),
        _ => (None, key),
    }
}

/// What a change to a collection changes too.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Script,
    Params,
    /// An index of the interpreter's members.
    Member(usize),
    /// The read-only list of the values that a path has below an array.
    Projection,
    /// A list that cannot be changed.
    ReadOnly,
    /// A stream or an optional, which is evaluated at once. The type is that of its elements.
    Stream(Type),
    /// The keys, values or entries of a map.
    View(View),
    /// A read-only range of the list `parent`, which is valid while that has the structure version `parent_version`.
    SubList {
        parent: u32,
        start: u32,
        parent_version: u32,
    },
    /// A Java array, which is no `List`.
    Array,
}

pub struct List<'a> {
    pub content: Vec<Value<'a>>,
    pub origin: Origin,
    /// Counts the changes other than the replacement of one element.
    pub structure_version: u32,
}

pub struct Map<'a> {
    pub content: Entries<'a>,
    pub origin: Origin,
    /// The path of the stored object that the map is, if its dotted keys can be [paths](crate::paths).
    pub path: Option<&'a str>,
    /// Counts the changes.
    pub version: u32,
    /// Counts the changes that add or remove keys.
    pub structure_version: u32,
    /// `None` if the map iterates in the order of `content`, as a stored object does in an update.
    pub hash_order: Option<HashOrder>,
    /// Whether a new key is added by `compute` or `merge`.
    pub prepends_keys: bool,
}

impl<'a> Map<'a> {
    /// Reverses the order in which the keys were inserted.
    pub fn reverse_keys(&mut self) {
        self.content.reverse();
        if let Some(order) = &mut self.hash_order {
            order.reverse_keys();
        }
    }

    /// Returns the entries in the order of an iteration.
    pub fn list_entries(&self) -> Vec<(&'a str, Value<'a>)> {
        let entries = Vec::from_iter(self.content.iter().map(|(&key, &value)| (key, value)));
        match &self.hash_order {
            Some(order) => (order.list_indexes().into_iter())
                .map(|index| entries[index])
                .collect(),
            None => entries,
        }
    }
}

pub struct Heap<'a> {
    pub arena: &'a Bump,
    pub schema: &'a Schema,
    pub lists: Vec<List<'a>>,
    pub maps: Vec<Map<'a>>,
    pub entry_table: RefCell<EntryTable<'a>>,
    pub(crate) stream_steps: Vec<StreamStep<'a>>,
    pub key_uses: RefCell<KeyUses<'a>>,
    pub work_bytes: Cell<usize>,
    /// Whether the run has needed all members of [`Value::Source`] at once.
    pub needs_whole_source: Cell<bool>,
    /// Whether the run has found a dotted key of a mapped object in its row.
    pub has_stored_dotted_key: bool,
    /// Whether the objects of the row are `HashMap`s.
    pub has_hashed_source: bool,
    pub semantics: SemanticsVersion,
    /// The JSON text of each imported string in which U+FFFD may stand for half of a surrogate pair, by its address and length.
    original_texts: RefCell<BTreeMap<(usize, usize), &'a str>>,
    /// Those texts of the value that is being imported, in their order.
    pending_texts: VecDeque<&'a str>,
}

/// Returns the text of each key and string of `json` that has U+FFFD once it is unescaped.
fn list_replaced_strings(mut json: &str) -> VecDeque<&str> {
    let mut texts = VecDeque::new();
    while let Some(offset) = json.find('"') {
        let start = JsonReader::new(&json[offset..]);
        let mut reader = start.clone();
        let Ok(string) = reader.read_string() else {
            break;
        };
        let text = reader.get_text_since(&start);
        texts.extend(string.contains(char::REPLACEMENT_CHARACTER).then_some(text));
        json = &json[offset + text.len()..];
    }
    texts
}

impl<'a> Heap<'a> {
    pub fn new(arena: &'a Bump, schema: &'a Schema, semantics: SemanticsVersion) -> Self {
        Self {
            arena,
            schema,
            lists: Vec::new(),
            maps: Vec::new(),
            entry_table: RefCell::default(),
            stream_steps: Vec::new(),
            key_uses: RefCell::default(),
            work_bytes: Cell::new(0),
            needs_whole_source: Cell::new(false),
            has_stored_dotted_key: false,
            has_hashed_source: false,
            semantics,
            original_texts: RefCell::default(),
            pending_texts: VecDeque::new(),
        }
    }

    pub fn has_version_3(&self) -> bool {
        self.semantics >= SemanticsVersion::V3
    }

    pub fn has_version_5(&self) -> bool {
        self.semantics >= SemanticsVersion::V5
    }

    /// Returns whether dotted keys follow [`crate::paths`] instead of [`crate::version_3`].
    pub fn has_path_rule(&self) -> bool {
        self.semantics >= SemanticsVersion::V4
    }

    /// Counts a new collection. Loops can create any number of them, so this bounds their memory.
    pub fn count_collection(&self, element_count: usize) -> ScriptResult<()> {
        match self.semantics >= SemanticsVersion::V4 {
            true => self.count_work((8 + element_count) * ELEMENT_WORK_BYTES),
            false => Ok(()),
        }
    }

    #[inline]
    pub fn count_work(&self, work_bytes: usize) -> ScriptResult<()> {
        self.work_bytes.update(|total| total + work_bytes);
        if self.work_bytes.get() > MAX_WORK_BYTES {
            return Err(create_argument_error(format!(
                "script exceeds the limit of {MAX_WORK_BYTES} bytes read, compared and written"
            )));
        }
        Ok(())
    }

    /// Lets the run fail after at most `work_bytes` more.
    pub fn limit_work(&self, work_bytes: usize) {
        self.work_bytes
            .update(|total| total.max(MAX_WORK_BYTES.saturating_sub(work_bytes)));
    }

    /// Counts the visit of an element at `depth`.
    pub fn count_element(&self, depth: u32) -> ScriptResult<()> {
        if depth > MAX_NESTING_DEPTH {
            return Err(create_argument_error(format!(
                "a value contains itself, or exceeds the limit of {MAX_NESTING_DEPTH} levels of nesting"
            )));
        }
        self.count_work(ELEMENT_WORK_BYTES)
    }

    /// Returns the text of a string that is about to be hashed or compared.
    pub fn read_string(&self, value: Value<'a>) -> ScriptResult<&'a str> {
        let text = value.expect_string()?;
        self.count_work(text.len())?;
        Ok(text)
    }

    /// Like [`Value::format_scalar`], by the rules of the semantics version.
    pub fn format_scalar(&self, value: Value<'a>) -> ScriptResult<Cow<'a, str>> {
        match format_subnormal(value).filter(|_| self.has_version_5()) {
            Some(text) => Ok(text.into()),
            None => value.format_scalar(),
        }
    }

    /// Fails if `entries` has another key than `key` with the same text, which takes halves of surrogate pairs.
    #[inline]
    pub fn check_key(&self, entries: &Entries<'a>, key: &'a str) -> ScriptResult<()> {
        if self.has_version_5()
            && !self.original_texts.borrow().is_empty()
            && let Some((&other_key, _)) = entries.get_key_value(key)
            && !self.are_equal(Value::String(other_key), Value::String(key), 0)?
        {
            return Err(create_argument_error(
                "the keys of a map cannot differ only in halves of surrogate pairs",
            ));
        }
        Ok(())
    }

    pub fn create_string(&self, parts: &[&str]) -> ScriptResult<Value<'a>> {
        self.count_work(parts.iter().map(|part| part.len()).sum())?;
        let mut text = &*self.arena.alloc_str(&parts.concat());
        if parts
            .iter()
            .any(|part| self.find_original_text(part).is_some())
        {
            let mut json = String::from('"');
            for part in parts {
                let mut quoted = Vec::new();
                self.write_text(&mut quoted, part);
                json += &String::from_utf8_lossy(&quoted[1..quoted.len() - 1]);
            }
            self.count_work(json.len())?;
            let json = &*self.arena.alloc_str(&(json + "\""));
            // Adjacent halves form a pair again.
            if self.has_version_5()
                && let Ok(joined_text) = JsonReader::new(json).read_string()
            {
                text = self.arena.alloc_str(&joined_text);
            }
            if text.contains(char::REPLACEMENT_CHARACTER) || !self.has_version_5() {
                self.record_original_text(text, json);
            }
        }
        Ok(Value::String(text))
    }

    /// Returns the string of the UTF-16 code `units`. It keeps each half of a surrogate pair for a stored value.
    pub fn create_utf16_string(&self, units: &[u16]) -> ScriptResult<Value<'a>> {
        let string = self.create_string(&[&String::from_utf16_lossy(units)])?;
        let is_unpaired = |result: Result<char, _>| result.is_err();
        if self.has_version_5() && char::decode_utf16(units.iter().copied()).any(is_unpaired) {
            let escapes = String::from_iter(units.iter().map(|unit| format!("\\u{unit:04x}")));
            self.count_work(escapes.len())?;
            let json = self.arena.alloc_str(&format!("\"{escapes}\""));
            self.record_original_text(string.expect_string()?, json);
        }
        Ok(string)
    }

    /// Returns whether U+FFFD may stand for half of a surrogate pair in `text`, and the semantics version tells the two apart.
    pub fn may_have_surrogate_half(&self, text: &str) -> bool {
        self.has_version_5() && self.find_original_text(text).is_some()
    }

    /// Returns the code units that `text` has in Java.
    pub fn get_utf16_units(&self, text: &str) -> Vec<u16> {
        let mut units = Vec::from_iter(text.encode_utf16());
        let Some(json) = self
            .find_original_text(text)
            .filter(|_| self.has_version_5())
        else {
            return units;
        };
        // An escape is one unit, as is the U+FFFD that replaces it.
        let (mut characters, mut index) = (json[1..json.len() - 1].chars(), 0);
        while let Some(character) = characters.next() {
            if character == '\\' && characters.next() == Some('u') {
                let digits = String::from_iter(characters.by_ref().take(4));
                if let (Some(unit), Ok(original_unit)) =
                    (units.get_mut(index), u16::from_str_radix(&digits, 16))
                {
                    *unit = original_unit;
                }
            }
            index += character.len_utf16();
        }
        units
    }

    /// Returns the string `result`, which has each U+FFFD of `text` in the same order, with the halves that they stand for.
    pub fn restore_surrogate_halves(&self, text: &str, result: &str) -> ScriptResult<Value<'a>> {
        if !self.may_have_surrogate_half(text) {
            return self.create_string(&[result]);
        }
        let mut original_units = (text.encode_utf16().zip(self.get_utf16_units(text))).filter_map(
            |(unit, original_unit)| (unit == REPLACEMENT_UNIT).then_some(original_unit),
        );
        let units = result.encode_utf16().map(|unit| match unit {
            REPLACEMENT_UNIT => original_units.next().unwrap_or(unit),
            _ => unit,
        });
        self.create_utf16_string(&Vec::from_iter(units))
    }

    fn record_original_text(&self, text: &'a str, json: &'a str) {
        (self.original_texts.borrow_mut()).insert((text.as_ptr().addr(), text.len()), json);
    }

    fn find_original_text(&self, text: &str) -> Option<&'a str> {
        (self
            .original_texts
            .borrow()
            .get(&(text.as_ptr().addr(), text.len())))
        .copied()
    }

    pub fn create_list(&mut self, content: Vec<Value<'a>>, origin: Origin) -> Value<'a> {
        self.lists.push(List {
            content,
            origin,
            structure_version: 0,
        });
        Value::List(self.lists.len() - 1)
    }

    pub fn create_map(&mut self, content: Entries<'a>, origin: Origin) -> Value<'a> {
        self.maps.push(Map {
            content,
            origin,
            path: None,
            version: 0,
            structure_version: 0,
            hash_order: None,
            prepends_keys: false,
        });
        Value::Map(self.maps.len() - 1)
    }

    /// Like [`Self::create_map`], for a map that is a `HashMap` in Painless.
    pub fn create_hash_map(&mut self, content: Entries<'a>, origin: Origin) -> Value<'a> {
        let hash_order = self.has_version_5().then(|| {
            let mut order = HashOrder::default();
            for key in content.keys() {
                order.add_key(self.compute_hash(key), false);
            }
            order
        });
        let index = self.maps.len();
        let map = self.create_map(content, origin);
        self.maps[index].hash_order = hash_order;
        map
    }

    /// Returns Java's `hashCode`.
    pub fn compute_hash(&self, text: &str) -> i32 {
        match self.may_have_surrogate_half(text) {
            true => compute_string_hash(self.get_utf16_units(text)),
            false => compute_string_hash(text.encode_utf16()),
        }
    }

    pub fn insert_entry(&mut self, index: usize, key: &'a str, value: Value<'a>) {
        if self.maps[index].content.insert(key, value).is_some() {
            return;
        }
        let hash = (self.maps[index].hash_order.is_some()).then(|| self.compute_hash(key));
        let map = &mut self.maps[index];
        map.structure_version += 1;
        if let Some((order, hash)) = map.hash_order.as_mut().zip(hash) {
            order.add_key(hash, map.prepends_keys);
        }
    }

    pub fn remove_entry(&mut self, index: usize, key: &'a str) {
        let map = &mut self.maps[index];
        if let Some((position, _, old_value)) = map.content.shift_remove_full(key) {
            map.structure_version += 1;
            if let Some(order) = &mut map.hash_order {
                order.remove_key(position);
            }
            self.detach_entry(index, key, old_value);
        }
    }

    pub fn clear_entries(&mut self, index: usize) {
        let map = &mut self.maps[index];
        map.structure_version += 1;
        if let Some(order) = &mut map.hash_order {
            order.clear_keys();
        }
        for (key, old_value) in std::mem::take(&mut map.content) {
            self.detach_entry(index, key, old_value);
        }
    }

    /// Returns `value` if it is a map, or else the maps of its nested lists.
    pub fn list_maps(&self, value: Value<'a>) -> ScriptResult<Vec<Value<'a>>> {
        let mut objects = Vec::new();
        let mut values = vec![value];
        while let Some(value) = values.pop() {
            match value {
                Value::List(index) => {
                    let elements = &self.lists[index].content;
                    self.count_work(elements.len() * ELEMENT_WORK_BYTES)?;
                    values.extend(elements.iter().rev());
                }
                Value::Map(_) => objects.push(value),
                _ => {}
            }
        }
        Ok(objects)
    }

    pub fn import_value(
        &mut self,
        value: SourceValue<'a>,
        origin: Origin,
    ) -> ScriptResult<Value<'a>> {
        let json = match value {
            SourceValue::Integer(integer) => return Ok(Value::from_integer(integer)),
            SourceValue::String(text) => return Ok(Value::String(text)),
            SourceValue::Json(json) => json,
            SourceValue::Vector(_) => {
                let mut json = Vec::new();
                write_source_json(&mut json, value);
                self.arena.alloc_str(&String::from_utf8_lossy(&json))
            }
        };
        self.count_work(json.len())?;
        let tree =
            JsonValue::parse_text(json).map_err(|error| create_argument_error(error.message))?;
        self.pending_texts = match self.has_version_3() && json.contains("\\u") {
            true => list_replaced_strings(json),
            false => VecDeque::new(),
        };
        self.import_tree(tree, origin)
    }

    fn import_tree(&mut self, tree: JsonValue<'a>, origin: Origin) -> ScriptResult<Value<'a>> {
        self.count_work(ELEMENT_WORK_BYTES)?;
        Ok(match tree {
            JsonValue::Null => Value::Null,
            JsonValue::Boolean(boolean) => Value::Boolean(boolean),
            JsonValue::Number(text) => Value::from_json_number(text),
            JsonValue::String(text) => Value::String(self.import_text(text)),
            JsonValue::Array(trees) => {
                let mut elements = Vec::with_capacity(trees.len());
                for tree in trees {
                    elements.push(self.import_tree(tree, origin)?);
                }
                self.create_list(elements, origin)
            }
            JsonValue::Object(members) => {
                let mut entries =
                    Entries::with_capacity_and_hasher(members.len(), Default::default());
                for (key, tree) in members {
                    entries.insert(self.import_text(key), self.import_tree(tree, origin)?);
                }
                match origin == Origin::Params || self.has_hashed_source {
                    true => self.create_hash_map(entries, origin),
                    false => self.create_map(entries, origin),
                }
            }
        })
    }

    fn import_text(&mut self, text: Cow<'a, str>) -> &'a str {
        let text = match text {
            Cow::Borrowed(text) => text,
            Cow::Owned(text) => self.arena.alloc_str(&text),
        };
        if let Some(json) = self
            .pending_texts
            .pop_front_if(|_| text.contains(char::REPLACEMENT_CHARACTER))
        {
            self.record_original_text(text, json);
        }
        text
    }

    fn write_text(&self, output: &mut Vec<u8>, text: &str) {
        match self.find_original_text(text) {
            Some(json) => output.extend_from_slice(json.as_bytes()),
            None => write_string(output, text),
        }
    }

    /// Java's `equals`, by which numbers of different types differ.
    pub fn are_equal(&self, left: Value<'a>, right: Value<'a>, depth: u32) -> ScriptResult<bool> {
        self.count_element(depth)?;
        match (left, right) {
            (Value::String(left), Value::String(right)) => {
                self.count_work(left.len().min(right.len()))?;
                let has_halves = || {
                    [left, right]
                        .iter()
                        .any(|text| self.may_have_surrogate_half(text))
                };
                Ok(left == right
                    && (!has_halves() || self.get_utf16_units(left) == self.get_utf16_units(right)))
            }
            (Value::Entry(left), Value::Entry(right)) if self.has_version_5() => {
                self.are_entries_equal([left, right], depth)
            }
            (Value::List(left), Value::List(right))
            | (Value::Optional(left), Value::Optional(right)) => {
                if let Some(is_equal) = self.compare_non_lists([left, right], depth)? {
                    return Ok(is_equal);
                }
                let (left, right) = (self.get_elements(left)?, self.get_elements(right)?);
                for (&left, &right) in left.iter().zip(&*right) {
                    if !self.are_equal(left, right, depth + 1)? {
                        return Ok(false);
                    }
                }
                Ok(left.len() == right.len())
            }
            (Value::Map(left), Value::Map(right)) => {
                self.record_whole_use(left, Value::Map(right))?;
                self.record_whole_use(right, Value::Map(left))?;
                let [left, right] = [left, right].map(|index| &self.maps[index].content);
                for (key, &value) in left {
                    self.count_work(key.len())?;
                    match right.get(key) {
                        Some(&other) if self.are_equal(value, other, depth + 1)? => {}
                        _ => return Ok(false),
                    }
                }
                Ok(left.len() == right.len())
            }
            (Value::Source, Value::Map(_)) | (Value::Map(_), Value::Source) => {
                self.needs_whole_source.set(true);
                Ok(false)
            }
            (Value::Float(_), Value::Float(_)) | (Value::Double(_), Value::Double(_))
                if self.has_version_3() =>
            {
                let (left, right) = (left.expect_double()?, right.expect_double()?);
                Ok(left.to_bits() == right.to_bits() || (left.is_nan() && right.is_nan()))
            }
            _ => Ok(left == right),
        }
    }

    /// Appends a JSON object whose values are at `depth`.
    pub fn write_object(
        &self,
        output: &mut Vec<u8>,
        entries: &mut dyn Iterator<Item = (&'a str, Value<'a>)>,
        depth: u32,
    ) -> ScriptResult<()> {
        output.push(b'{');
        for (index, (key, value)) in entries.enumerate() {
            self.count_work(key.len())?;
            output.extend((index > 0).then_some(b','));
            self.write_text(output, key);
            output.push(b':');
            self.write_json(output, value, depth)?;
        }
        output.push(b'}');
        Ok(())
    }

    pub fn write_json(
        &self,
        output: &mut Vec<u8>,
        value: Value<'a>,
        depth: u32,
    ) -> ScriptResult<()> {
        self.count_element(depth)?;
        match value {
            Value::Int(int) => write_integer(output, int),
            Value::List(index) => {
                output.push(b'[');
                for (index, &element) in self.get_elements(index)?.iter().enumerate() {
                    output.extend((index > 0).then_some(b','));
                    self.write_json(output, element, depth + 1)?;
                }
                output.push(b']');
            }
            Value::Map(index) => {
                let mut entries = self.maps[index].list_entries().into_iter();
                self.write_object(output, &mut entries, depth + 1)?;
            }
            Value::Context | Value::Source => {
                self.needs_whole_source.set(true);
                return Err(create_argument_error(
                    "[ctx] and [ctx._source] cannot be stored in a document",
                ));
            }
            _ => self.write_scalar(output, value)?,
        }
        Ok(())
    }

    fn write_scalar(&self, output: &mut Vec<u8>, value: Value<'a>) -> ScriptResult<()> {
        let text = self.format_scalar(value)?;
        self.count_work(text.len())?;
        if matches!(value, Value::String(_) | Value::Date(_))
            || matches!(&*text, "NaN" | "Infinity" | "-Infinity")
        {
            let unescaped_end = output.len() + text.len() + 2;
            self.write_text(output, &text);
            if self.has_version_5() {
                self.count_work(output.len().saturating_sub(unescaped_end))?;
            }
        } else {
            output.extend_from_slice(text.as_bytes());
        }
        Ok(())
    }
}
