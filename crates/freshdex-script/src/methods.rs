//! Element access and the methods of maps, lists and strings. `ctx` and `ctx._source` act as maps.

use freshdex_core::operation::{ScriptError, ScriptErrorKind, SemanticsVersion};

use crate::arithmetic::call_math_function;
use crate::code::{Method, Type};
use crate::heap::{ELEMENT_WORK_BYTES, Origin};
use crate::interpreter::{Member, MemberState, Run};
use crate::value::{ScriptResult, Value, create_argument_error, create_error};
use crate::version_3::CollectionId;

#[cold]
fn create_method_error(receiver: Value<'_>, method: Method) -> ScriptError {
    receiver.create_type_error(
        ScriptErrorKind::IllegalArgumentException,
        &format!("call [{method}] on"),
    )
}

#[cold]
fn create_access_error(container: Value<'_>, key: Value<'_>) -> ScriptError {
    let key = key.format_scalar().unwrap_or_default();
    container.create_type_error(
        ScriptErrorKind::IllegalArgumentException,
        &format!("access [{key:.100}] of"),
    )
}

impl<'a> Run<'_, 'a> {
    fn record_change(&mut self, origin: Origin) {
        match origin {
            Origin::Script
            | Origin::Projection
            | Origin::ReadOnly
            | Origin::Stream(_)
            | Origin::View(_)
            | Origin::SubList { .. }
            | Origin::Array => {}
            Origin::Params => *self.cached_params = None,
            Origin::Member(index) => {
                let member = &mut self.members[index];
                member.state = member.state.max(MemberState::Modified);
            }
        }
    }

    pub fn modify_list(&mut self, index: usize) -> ScriptResult<&mut Vec<Value<'a>>> {
        if self.heap.lists[index].origin == Origin::Projection {
            return Err(create_argument_error(
                "a dotted key is below an array, so its list cannot be changed; change each object instead",
            ));
        }
        if let Origin::ReadOnly | Origin::Stream(_) | Origin::View(_) | Origin::SubList { .. } =
            self.heap.lists[index].origin
        {
            return Err(create_error(
                ScriptErrorKind::UnsupportedOperationException,
                "the collection is a view that does not support this change; copy it with [new ArrayList(...)]",
            ));
        }
        self.record_change(self.heap.lists[index].origin);
        self.accesses.record_change(CollectionId::List(index));
        self.heap.lists[index].structure_version += 1;
        Ok(&mut self.heap.lists[index].content)
    }

    /// Returns the old element at the valid `index`. Unlike other changes, this keeps the sublists of `list` valid.
    pub fn replace_element(
        &mut self,
        list: usize,
        index: usize,
        value: Value<'a>,
    ) -> ScriptResult<Value<'a>> {
        let old_value = std::mem::replace(&mut self.modify_list(list)?[index], value);
        self.heap.lists[list].structure_version -= 1;
        Ok(old_value)
    }

    /// Precedes each change of a map. `removes_key` tells whether the change drops a key of the map, or of a map within it.
    fn modify_map(&mut self, index: usize, removes_key: bool) -> ScriptResult<()> {
        if self.params == Value::Map(index) {
            return Err(create_error(
                ScriptErrorKind::UnsupportedOperationException,
                "[params] cannot be modified",
            ));
        }
        let origin = self.heap.maps[index].origin;
        self.record_change(origin);
        self.accesses.record_change(CollectionId::Map(index));
        self.has_removed_key |= removes_key && matches!(origin, Origin::Member(_));
        self.heap.maps[index].version += 1;
        Ok(())
    }

    fn load_member(&mut self, name: &'a str) -> ScriptResult<Option<Value<'a>>> {
        if let Some(member) = self.members.get(name) {
            return Ok(member.value);
        }
        if self.is_source_cleared {
            return Ok(None);
        }
        let origin = Origin::Member(self.members.len());
        let stored = (self.read_member)(name);
        let value = stored
            .map(|stored| self.heap.import_value(stored, origin))
            .transpose()?;
        self.members.insert(
            name,
            Member {
                value,
                state: MemberState::Unchanged,
            },
        );
        match value {
            Some(value) if self.heap.has_path_rule() => {
                self.heap.bind_entry_paths("", name, value)?
            }
            Some(value) => self.register_objects(name, value),
            None => {}
        }
        Ok(value)
    }

    fn replace_member(&mut self, name: &'a str, value: Option<Value<'a>>) {
        let is_mapped = || self.schema.find_member(name).is_some();
        if self.is_prediction && value.is_none_or(|value| value == Value::Null && is_mapped()) {
            return;
        }
        self.members.insert(
            name,
            Member {
                value,
                state: MemberState::Replaced,
            },
        );
    }

    /// As in OpenSearch, the document of an upsert has neither `_id` nor `_version`.
    fn read_context(&self, key: &str) -> ScriptResult<Option<Value<'a>>> {
        let version = self.row.document_version;
        Ok(match key {
            "_source" => Some(self.source),
            "op" => Some(self.operation),
            "_now" => Some(Value::Long(self.now_millis)),
            "_id" => version.map(|_| Value::String(self.row.key)),
            "_version" => version.map(|version| Value::Long(version as i64)),
            _ => {
                return Err(create_argument_error(format!(
                    "[ctx.{key:.100}] is not supported"
                )));
            }
        })
    }

    pub fn find_entry(
        &mut self,
        map: Value<'a>,
        key: Value<'a>,
    ) -> ScriptResult<Option<Value<'a>>> {
        if map.get_type() != Type::Map {
            return Err(create_access_error(map, key));
        }
        if key.get_type() != Type::String {
            return Ok(None);
        }
        let key = self.heap.read_string(key)?;
        if map == Value::Context {
            return self.read_context(key);
        }
        if self.heap.has_path_rule() {
            return self.read_key(map, key);
        }
        match self.find_literal_key(map, key)? {
            None => self.find_dotted_key(map, key),
            value => Ok(value),
        }
    }

    fn read_entry(&mut self, map: Value<'a>, key: Value<'a>) -> ScriptResult<Option<Value<'a>>> {
        match self.heap.has_path_rule() {
            true => self.find_entry(map, key),
            false => self.read_emulated_entry(map, key),
        }
    }

    /// `map` is a map of the heap or [`Value::Source`].
    pub fn find_literal_key(
        &mut self,
        map: Value<'a>,
        key: &'a str,
    ) -> ScriptResult<Option<Value<'a>>> {
        match map {
            Value::Map(index) => {
                let entries = &self.heap.maps[index].content;
                self.heap.check_key(entries, key)?;
                Ok(entries.get(key).copied())
            }
            _ => self.load_member(key),
        }
    }

    /// Sets or removes `key` in a map of the heap or in [`Value::Source`].
    pub fn store_literal_key(
        &mut self,
        map: Value<'a>,
        key: &'a str,
        value: Option<Value<'a>>,
    ) -> ScriptResult<()> {
        match (map, value) {
            (Value::Map(index), Some(value)) => {
                self.heap.check_key(&self.heap.maps[index].content, key)?;
                let replaces_map =
                    matches!(self.heap.maps[index].content.get(key), Some(Value::Map(_)));
                self.modify_map(index, replaces_map)?;
                self.heap.insert_entry(index, key, value);
            }
            (Value::Map(index), None) => {
                self.heap
                    .count_work(self.heap.maps[index].content.len() * ELEMENT_WORK_BYTES)?;
                self.modify_map(index, true)?;
                self.heap.remove_entry(index, key);
            }
            _ => {
                self.replace_member(key, value);
                self.has_removed_key |= value.is_none();
            }
        }
        Ok(())
    }

    pub fn change_entry(
        &mut self,
        map: Value<'a>,
        key: &'a str,
        value: Option<Value<'a>>,
    ) -> ScriptResult<()> {
        if self.heap.has_path_rule() {
            return self.write_key(map, key, value);
        }
        self.track_change(map, key, value)?;
        self.store_literal_key(map, key, value)
    }

    /// Executes `ctx._source = value`.
    pub fn assign_source(&mut self, value: Value<'a>) -> ScriptResult<()> {
        if value == self.source {
            return Ok(());
        }
        if !self.heap.has_version_3() {
            self.call_method(Value::Source, Method::Clear, [Value::Null; 2])?;
            self.call_method(Value::Source, Method::PutAll, [value, Value::Null])?;
            return Ok(());
        }
        let old_source = std::mem::replace(&mut self.source, value);
        self.copy_removals(old_source, value)?;
        if self.is_prediction && matches!(old_source, Value::Map(_)) {
            // Each assigned map may be the result of its branch.
            self.call_method(Value::Source, Method::PutAll, [old_source, Value::Null])?;
        }
        Ok(())
    }

    /// Returns the index that `key` addresses in a list. In brackets, a negative one counts from the end.
    pub fn resolve_index(
        &self,
        list: usize,
        key: Value<'a>,
        allows_negative: bool,
    ) -> ScriptResult<usize> {
        let length = self.heap.get_elements(list)?.len();
        let mut index = key.expect_int()? as isize;
        if index < 0 && allows_negative {
            index += length as isize;
        }
        let valid_index = usize::try_from(index).ok().filter(|&index| index < length);
        valid_index.ok_or_else(|| {
            create_error(
                ScriptErrorKind::IndexOutOfBoundsException,
                format!("index {index} is out of bounds for length {length}"),
            )
        })
    }

    pub fn get_element(&mut self, container: Value<'a>, key: Value<'a>) -> ScriptResult<Value<'a>> {
        match container {
            Value::List(_) if key == Value::String("length") => {
                self.call_method(container, Method::Size, [Value::Null; 2])
            }
            Value::List(list) if key.get_type() != Type::String => self
                .heap
                .get_element_at(list, self.resolve_index(list, key, true)?),
            Value::Entry(_) | Value::Date(_) => self.call_getter(container, key),
            _ => Ok(self.read_entry(container, key)?.unwrap_or(Value::Null)),
        }
    }

    pub fn set_element(
        &mut self,
        container: Value<'a>,
        key: Value<'a>,
        value: Value<'a>,
    ) -> ScriptResult<()> {
        match (container, key) {
            (Value::Source | Value::Map(_), _) => {
                self.change_entry(container, self.heap.read_string(key)?, Some(value))?
            }
            (Value::List(list), _) if key.get_type() != Type::String => {
                let index = self.resolve_index(list, key, true)?;
                self.replace_element(list, index, value)?;
            }
            (Value::Context, Value::String("op")) => self.operation = value,
            (Value::Context, Value::String("_id")) if self.allows_key_change => {
                self.row.key = match value {
                    Value::Null => {
                        return Err(create_argument_error(
                            "[ctx._id] must not be null".to_owned(),
                        ));
                    }
                    _ => self
                        .heap
                        .create_string(&[&value.format_scalar()?])?
                        .expect_string()?,
                }
            }
            (Value::Context, Value::String("_source")) => self.assign_source(value)?,
            (Value::Context, Value::String(key)) => {
                return Err(create_argument_error(format!(
                    "[ctx.{key:.100}] cannot be assigned a value"
                )));
            }
            _ => return Err(create_access_error(container, key)),
        }
        Ok(())
    }

    pub fn call_method(
        &mut self,
        receiver: Value<'a>,
        method: Method,
        arguments: [Value<'a>; 2],
    ) -> ScriptResult<Value<'a>> {
        match (receiver, method) {
            _ if method.is_static() => call_math_function(method, arguments),
            (Value::Null, _) => Err(create_method_error(receiver, method)),
            (_, Method::Equals) => self.are_equal(receiver, arguments[0]).map(Value::Boolean),
            (_, Method::ToString) => self.concatenate_values(&[receiver]),
            (Value::List(list), Method::Remove | Method::Clear)
                if matches!(self.heap.lists[list].origin, Origin::View(_)) =>
            {
                self.remove_from_view(list, (method == Method::Remove).then_some(arguments[0]))
            }
            (_, Method::CompareTo)
                if receiver.get_type() != Type::String
                    && self.heap.semantics >= SemanticsVersion::V4 =>
            {
                self.compare_values(receiver, arguments[0]).map(Value::Int)
            }
            (Value::List(list), _) | (Value::Optional(list), Method::IsEmpty) => {
                self.call_list_method(list, method, arguments[0])
            }
            (Value::String(_), _) => self.call_string_method(receiver, method, arguments[0]),
            (Value::Map(_) | Value::Source | Value::Context, _) => {
                self.call_map_method(receiver, method, arguments)
            }
            _ => Err(create_method_error(receiver, method)),
        }
    }

    /// Java's `equals`.
    pub fn are_equal(&mut self, left: Value<'a>, right: Value<'a>) -> ScriptResult<bool> {
        match self.heap.has_path_rule() {
            true => self.heap.are_equal(left, right, 0),
            false => self.compare_emulated_values(left, right, 0),
        }
    }

    fn call_map_method(
        &mut self,
        map: Value<'a>,
        method: Method,
        [key, value]: [Value<'a>; 2],
    ) -> ScriptResult<Value<'a>> {
        if matches!(
            (method, map, key),
            (Method::Size | Method::IsEmpty, Value::Source, _) | (Method::PutAll, _, Value::Source)
        ) {
            self.heap.needs_whole_source.set(true);
        }
        let mut result = Value::Null;
        match (method, map) {
            (Method::ContainsKey, _) => {
                result = Value::Boolean(self.read_entry(map, key)?.is_some())
            }
            (Method::Get | Method::GetOrDefault, _) => {
                result = self.read_entry(map, key)?.unwrap_or(value)
            }
            (Method::Put, _) => {
                result = self.find_entry(map, key)?.unwrap_or(Value::Null);
                self.set_element(map, key, value)?;
            }
            (Method::PutIfAbsent, _) => {
                let entry = match self.heap.has_path_rule() {
                    true => self.find_entry(map, key)?,
                    false => self.read_current_entry(map, key)?,
                };
                result = entry.unwrap_or(Value::Null);
                if result == Value::Null {
                    self.set_element(map, key, value)?;
                }
            }
            (Method::PutAll, _) => {
                let Value::Map(other) = key else {
                    return Err(key.create_cast_error(Type::Map));
                };
                match self.heap.has_path_rule() {
                    true => self.copy_entries(other, map)?,
                    false => self.copy_emulated_entries(other, map)?,
                }
            }
            (Method::Remove, Value::Map(_) | Value::Source) => {
                if let Some(old_value) = self.read_entry(map, key)? {
                    self.change_entry(map, key.expect_string()?, None)?;
                    result = old_value;
                }
            }
            (Method::Clear, Value::Map(index)) => {
                self.clear_cancelled_keys(map)?;
                self.modify_map(index, true)?;
                self.heap.clear_entries(index);
            }
            (Method::Clear, Value::Source) => {
                self.clear_cancelled_keys(map)?;
                self.heap
                    .count_work(self.members.len() * ELEMENT_WORK_BYTES)?;
                self.is_source_cleared = true;
                self.members
                    .values_mut()
                    .for_each(|member| member.value = None);
            }
            (Method::Size, Value::Map(index)) => {
                self.heap.record_whole_use(index, map)?;
                result = Value::Int(self.heap.maps[index].content.len() as i32)
            }
            (Method::IsEmpty, Value::Map(index)) => {
                self.heap.record_whole_use(index, map)?;
                result = Value::Boolean(self.heap.maps[index].content.is_empty())
            }
            _ => return Err(create_method_error(map, method)),
        }
        Ok(result)
    }

    pub fn find_index(&self, list: usize, value: Value<'a>) -> ScriptResult<Option<usize>> {
        for (index, &element) in self.heap.get_elements(list)?.iter().enumerate() {
            if self.heap.are_equal(element, value, 0)? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    fn call_list_method(
        &mut self,
        list: usize,
        method: Method,
        argument: Value<'a>,
    ) -> ScriptResult<Value<'a>> {
        let length = self.heap.get_elements(list)?.len();
        Ok(match (method, argument) {
            (Method::Add, _) => {
                self.modify_list(list)?.push(argument);
                Value::Boolean(true)
            }
            (Method::AddAll, Value::List(other)) => {
                let elements = self.heap.get_elements(other)?.into_owned();
                self.heap.count_work(elements.len() * ELEMENT_WORK_BYTES)?;
                self.modify_list(list)?.extend(&elements);
                Value::Boolean(!elements.is_empty())
            }
            (Method::AddAll, _) => return Err(argument.create_cast_error(Type::List)),
            (Method::Clear, _) => {
                self.modify_list(list)?.clear();
                Value::Null
            }
            (Method::Contains, _) => Value::Boolean(self.find_index(list, argument)?.is_some()),
            (Method::IndexOf, _) => Value::Int(
                self.find_index(list, argument)?
                    .map_or(-1, |index| index as i32),
            ),
            (Method::Get, _) => self
                .heap
                .get_element_at(list, self.resolve_index(list, argument, false)?)?,
            (Method::Remove, _) => {
                let index = self.resolve_index(list, argument, false)?;
                self.heap
                    .count_work((length - index) * ELEMENT_WORK_BYTES)?;
                self.modify_list(list)?.remove(index)
            }
            (Method::Size, _) => Value::Int(length as i32),
            (Method::IsEmpty, _) => Value::Boolean(length == 0),
            _ => return Err(create_method_error(Value::List(list), method)),
        })
    }

    /// Searches `receiver` for a `pattern` that is not empty, and that can match half of a surrogate pair.
    fn search_utf16_units(
        &self,
        receiver: Value<'a>,
        method: Method,
        pattern: &str,
    ) -> ScriptResult<Value<'a>> {
        let [units, pattern] =
            [receiver.expect_string()?, pattern].map(|text| self.heap.get_utf16_units(text));
        let find_pattern = || {
            self.heap
                .count_work(units.len().saturating_mul(pattern.len()))?;
            Ok(units
                .windows(pattern.len())
                .position(|window| window == pattern))
        };
        self.heap.count_work(pattern.len())?;
        match method {
            Method::Contains => find_pattern().map(|index| Value::Boolean(index.is_some())),
            Method::IndexOf => {
                find_pattern().map(|index| Value::Int(index.map_or(-1, |index| index as i32)))
            }
            Method::StartsWith => Ok(Value::Boolean(units.starts_with(&pattern))),
            Method::EndsWith => Ok(Value::Boolean(units.ends_with(&pattern))),
            _ => Err(create_method_error(receiver, method)),
        }
    }

    /// Lengths and comparisons are in UTF-16 code units, as in Java.
    fn call_string_method(
        &self,
        receiver: Value<'a>,
        method: Method,
        argument: Value<'a>,
    ) -> ScriptResult<Value<'a>> {
        let text = self.heap.read_string(receiver)?;
        let read_argument = || self.heap.read_string(argument);
        let count_units = |text: &str| text.encode_utf16().count() as i32;
        if let Value::String(other) = argument
            && (self.heap.may_have_surrogate_half(other)
                || (self.heap.may_have_surrogate_half(text)
                    && other.contains(char::REPLACEMENT_CHARACTER)))
            && method != Method::CompareTo
        {
            return self.search_utf16_units(receiver, method, other);
        }
        Ok(match method {
            Method::Length => Value::Int(count_units(text)),
            Method::IsEmpty => Value::Boolean(text.is_empty()),
            Method::Contains => Value::Boolean(text.contains(read_argument()?)),
            Method::StartsWith => Value::Boolean(text.starts_with(read_argument()?)),
            Method::EndsWith => Value::Boolean(text.ends_with(read_argument()?)),
            Method::IndexOf => Value::Int(
                text.find(read_argument()?)
                    .map_or(-1, |offset| count_units(&text[..offset])),
            ),
            Method::CompareTo => {
                let other = read_argument()?;
                let [left_units, right_units] =
                    [text, other].map(|text| self.heap.get_utf16_units(text));
                let mut pairs = left_units.into_iter().zip(right_units);
                Value::Int(match pairs.find(|(left, right)| left != right) {
                    Some((left, right)) => i32::from(left) - i32::from(right),
                    None => count_units(text) - count_units(other),
                })
            }
            _ => return Err(create_method_error(receiver, method)),
        })
    }
}
