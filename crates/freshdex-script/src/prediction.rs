//! Predicts the members that a script sets, so that a gateway can map new fields before the script is logged.
//!
//! Every statement runs once, whatever its conditions, on a row that has a sample value in each mapped field.
//! The prediction only decides whether the gateway reads the row, so it may have members that no run sets.

use std::cell::Cell;

use bumpalo::Bump;
use freshdex_core::Schema;
use freshdex_core::json::JsonValue;
use freshdex_core::operation::{ScriptError, SemanticsVersion, SourceValue};
use freshdex_core::schema::{Dynamic, FieldInput, FieldKind, Member};

use crate::code::{Instruction, Method};
use crate::heap::Origin;
use crate::interpreter::Run;
use crate::value::{ScriptResult, Value, create_argument_error};
use crate::{Interpreter, RowMetadata, Script};

/// A noncharacter, which stands for the values of a mapped string field.
const SAMPLE_TEXT: &str = "\u{fdd0}";
/// Stands for any value that only the row can tell, such as an empty list, which has no mapping.
const UNKNOWN_TEXT: &str = "\u{fdd0}?";
/// A prediction can run on a thread that serves connections, so its work is proportional to the size of the request.
const WORK_PER_INPUT_BYTE: usize = 64;
const MIN_WORK_BYTES: usize = 64 << 10;
/// The limit of fields and objects in the samples of one prediction. It exceeds the default `total_fields.limit`.
const MAX_SAMPLE_PATH_COUNT: usize = 1024;

impl Script {
    /// Returns whether the script can reach the top-level member `name`, also through a dotted key.
    pub fn may_use_member(&self, name: &str) -> bool {
        self.has_computed_members
            || (self.member_names.iter()).any(|key| key.split('.').next() == Some(name))
    }

    /// Returns whether the script uses only mapped members that are not objects.
    pub fn names_only_leaves(&self, schema: &Schema) -> bool {
        self.names_only_leaves_besides(schema, None)
    }

    fn names_only_leaves_besides(&self, schema: &Schema, ignored_name: Option<&str>) -> bool {
        let is_leaf = |member: &Member| member.inputs.iter().any(|input| input.path.is_empty());
        let mut names = self
            .member_names
            .iter()
            .filter(|name| Some(name.as_str()) != ignored_name);
        !self.has_computed_members
            && names.all(|name| find_member(schema, name).is_some_and(is_leaf))
    }

    /// Like [`Self::names_only_leaves`], but a keyed loop may also use mapped leaves of the elements of its array.
    fn uses_only_leaves(&self, schema: &Schema) -> bool {
        let array_name = self
            .element_paths
            .first()
            .and_then(|path| path.split('.').next());
        self.names_only_leaves_besides(schema, array_name)
            && self
                .element_paths
                .iter()
                .all(|path| schema.find_field(path).is_some())
    }

    /// Returns the only members that the script reads, if each of its valid effects is a patch.
    pub fn list_patched_members(&self, schema: &Schema) -> Option<Vec<String>> {
        // A patch would merge two objects, where the script replaces one.
        let takes_objects = |name: &String| {
            schema.find_field(name).is_some_and(|field_id| {
                let field = schema.get_field(field_id);
                field.kind == FieldKind::GeoPoint || field.get_options().completion.is_some()
            })
        };
        (self.names_only_leaves(schema)
            && !self.calls_remove
            && !self.member_names.iter().any(takes_objects))
        .then(|| self.member_names.iter().cloned().collect())
    }

    /// Returns the only members that can decide which new fields the script writes, if they are known.
    pub fn list_used_members(&self, schema: &Schema) -> Option<impl Iterator<Item = &str>> {
        (!self.has_computed_members && !self.may_write_old_values(schema)).then(|| {
            self.member_names
                .iter()
                .filter_map(|name| name.split('.').next())
        })
    }

    /// Returns whether a result can have stored values that precede a change of `dynamic`.
    fn may_write_old_values(&self, schema: &Schema) -> bool {
        (self.calls_remove || !self.names_only_leaves(schema)) && schema.has_changed_dynamic()
    }

    /// Returns whether the script can reach an object whose members are only stored, so that no sample has them.
    fn may_read_unmapped_values(&self, schema: &Schema) -> bool {
        let is_used = |path: &str| {
            path.is_empty()
                || self.may_use_member(path.split_once('.').map_or(path, |(name, _)| name))
        };
        schema.objects.iter().any(|(path, object)| {
            (!object.is_enabled || object.dynamic == Some(Dynamic::False)) && is_used(path)
        })
    }

    /// Returns whether [`Self::predict_members`] can miss a member, so that only a run on the row can tell.
    pub fn is_unpredictable(&self, schema: &Schema) -> bool {
        !self.uses_only_leaves(schema)
            && (self.has_unpredictable_keys
                || self.needs_version_4()
                || self.may_read_unmapped_values(schema))
    }

    /// Returns a JSON object with the unmapped members that the script may set. It is `None` if the script names only
    /// mapped fields that are not objects. Fails if only a run on the row can tell.
    pub fn predict_members(
        &self,
        schema: &Schema,
        params_json: &str,
    ) -> Result<Option<String>, ScriptError> {
        if self.may_write_old_values(schema) {
            return Err(create_argument_error(
                "the script can write values that precede [dynamic]",
            ));
        }
        if self.uses_only_leaves(schema) {
            return Ok(None);
        }
        if self.needs_version_4() {
            return Err(create_argument_error(
                "the script has a loop, a function or a method that samples cannot stand in for",
            ));
        }
        let arena = Bump::new();
        let mut remaining_path_count = MAX_SAMPLE_PATH_COUNT;
        let is_limit_exceeded = Cell::new(false);
        let mut read_sample = |name| {
            let sample = create_sample(
                schema,
                find_member(schema, name)?,
                &mut remaining_path_count,
            );
            is_limit_exceeded.set(is_limit_exceeded.get() || sample.is_none());
            Some(SourceValue::Json(arena.alloc_str(&sample?.to_string())))
        };
        let row = RowMetadata {
            key: SAMPLE_TEXT,
            document_version: Some(1),
        };
        let mut interpreter = Interpreter::new(
            self.create_call(params_json, 1),
            schema,
            SemanticsVersion::V3,
            &arena,
        );
        let mut run = interpreter.start_run(row, &mut read_sample)?;
        run.is_prediction = true;
        let code_bytes: usize = self.statements.iter().map(Vec::len).sum();
        run.heap
            .limit_work(MIN_WORK_BYTES + WORK_PER_INPUT_BYTE * (code_bytes + params_json.len()));
        for code in &self.statements {
            run.execute_code(code)?;
        }
        // Another branch may give these valid values.
        run.operation = Value::String("index");
        run.assign_source(Value::Source)?;
        let effect = run.create_effect()?;
        if is_limit_exceeded.get() {
            return Err(create_argument_error(format!(
                "the script uses more than {MAX_SAMPLE_PATH_COUNT} fields and objects"
            )));
        }
        let json = String::from_utf8_lossy(&effect.members_json);
        let mut members =
            JsonValue::parse_source(&json).map_err(|error| create_argument_error(error.message))?;
        retain_unmapped_keys(schema, &mut members, "");
        Ok(Some(members.to_string()))
    }
}

impl<'a> Run<'_, 'a> {
    /// Like [`Self::execute_instruction`], but a sample object also stands for an array of objects, and an instruction
    /// that fails for the samples yields [`UNKNOWN_TEXT`]. Fails for a write into such a value.
    pub fn predict_instruction(&mut self, instruction: Instruction<'a>) -> ScriptResult<u32> {
        use Instruction::{Call, Exchange, Get, Set};
        use Method::{Add, AddAll, Put, PutAll, PutIfAbsent};
        let write_argument_count = match instruction {
            Set | Exchange => Some(2),
            Call(method @ (Add | AddAll | Put | PutAll | PutIfAbsent)) => {
                Some(method.get_argument_count())
            }
            _ => None,
        };
        let receiver = write_argument_count.and_then(|count| self.stack.iter().nth_back(count));
        if matches!(receiver, Some(Value::Null | Value::String(UNKNOWN_TEXT))) {
            return Err(create_argument_error(
                "the script writes into a value that no sample has",
            ));
        }
        let is_sample = |value| matches!(value, Value::Map(index) if matches!(self.heap.maps[index].origin, Origin::Member(_)));
        let is_index = |key| !matches!(key, Value::String(text) if ![SAMPLE_TEXT, UNKNOWN_TEXT].contains(&text));
        let mut reads_sample = false;
        let added_elements = match (instruction, &self.stack[..]) {
            (Get | Call(Method::Get | Method::Remove), &[.., object, key]) if is_sample(object) => {
                if is_index(key) {
                    self.stack.pop();
                    return Ok(0);
                }
                reads_sample = true;
                None
            }
            (Get | Call(Method::Get), [.., Value::Source, _]) => {
                reads_sample = true;
                None
            }
            (Call(Add | AddAll), &[.., object, value]) if is_sample(object) => {
                Some((object, value, 1))
            }
            (Set, &[.., object, Value::Int(_), value]) if is_sample(object) => {
                Some((object, value, 2))
            }
            _ => None,
        };
        if let Some((object, value, argument_count)) = added_elements {
            self.stack.truncate(self.stack.len() - argument_count);
            for element in self.heap.list_maps(value)? {
                self.call_method(object, PutAll, [element, Value::Null])?;
            }
            return Ok(0);
        }
        let result = self.execute_instruction(instruction);
        self.heap.count_work(0)?;
        // A sample lacks the values that are only stored.
        let is_unknown = match result {
            Ok(_) => reads_sample && self.stack.pop_if(|value| *value == Value::Null).is_some(),
            Err(_) => !matches!(instruction, Instruction::JumpIfFalse(_)),
        };
        self.stack
            .extend(is_unknown.then_some(Value::String(UNKNOWN_TEXT)));
        Ok(result.unwrap_or(0))
    }
}

fn find_member<'a>(schema: &'a Schema, name: &str) -> Option<&'a Member> {
    Some(&schema.members[usize::from(schema.find_member(name)?)])
}

/// Returns `None` if `member` has more fields and objects than `remaining_path_count`, which they reduce.
fn create_sample<'a>(
    schema: &'a Schema,
    member: &'a Member,
    remaining_path_count: &mut usize,
) -> Option<JsonValue<'a>> {
    *remaining_path_count = remaining_path_count.checked_sub(member.inputs.len())?;
    let mut values = Vec::new();
    // An object may have no fields yet.
    let prefix = format!("{}.", member.name);
    for path in
        (schema.objects.range(prefix.clone()..)).map_while(|(path, _)| path.strip_prefix(&prefix))
    {
        *remaining_path_count = remaining_path_count.checked_sub(1)?;
        values.push((
            Vec::from_iter(path.split('.')),
            JsonValue::Object(Vec::new()),
        ));
    }
    // A leaf precedes its multi-fields and its `copy_to` targets.
    let has_leaf =
        |input: &&FieldInput| schema.get_field(input.field_id).get_child_role().is_none();
    for input in member.inputs.iter().rev().filter(has_leaf) {
        let leaf = match schema.get_field(input.field_id).kind {
            FieldKind::Keyword { .. }
            | FieldKind::Text { .. }
            | FieldKind::Ip
            | FieldKind::GeoPoint => JsonValue::String(SAMPLE_TEXT.into()),
            FieldKind::Integer | FieldKind::Long => JsonValue::Number("1"),
            FieldKind::Float | FieldKind::Double | FieldKind::ScaledFloat { .. } => {
                JsonValue::Number("1.0")
            }
            FieldKind::Boolean => JsonValue::Boolean(true),
            FieldKind::Date => JsonValue::String("1970-01-01".into()),
            FieldKind::Vector { .. } => JsonValue::Array(vec![JsonValue::Number("1.0")]),
        };
        values.push((input.path.iter().map(String::as_str).collect(), leaf));
    }
    values.sort_by(|left, right| left.0.cmp(&right.0));
    let mut sample = JsonValue::Object(Vec::new());
    for (path, value) in values {
        *path.into_iter().fold(&mut sample, get_or_append_member) = value;
    }
    Some(sample)
}

/// Returns the last member of `parent`, which is first appended unless it is named `key`.
fn get_or_append_member<'v, 'a>(
    parent: &'v mut JsonValue<'a>,
    key: &'a str,
) -> &'v mut JsonValue<'a> {
    match parent {
        JsonValue::Object(members) => {
            if members.last().is_none_or(|(name, _)| name != key) {
                members.push((key.into(), JsonValue::Object(Vec::new())));
            }
            let index = members.len() - 1;
            &mut members[index].1
        }
        leaf => leaf,
    }
}

/// Removes the mapped fields, whose samples need not be valid values.
fn retain_unmapped_keys(schema: &Schema, value: &mut JsonValue<'_>, prefix: &str) {
    match value {
        JsonValue::Object(members) => members.retain_mut(|(key, value)| {
            let path = format!("{prefix}{key}");
            let is_unknown_object =
                matches!(value, JsonValue::String(_)) && schema.objects.contains_key(&path);
            let is_kept = !is_unknown_object && schema.find_field(&path).is_none();
            // Another row can give a value to what is `null` or empty for the samples.
            if !schema.objects.contains_key(&path)
                && value
                    .list_elements()
                    .iter()
                    .all(|element| *element == JsonValue::Null)
            {
                *value = JsonValue::String(SAMPLE_TEXT.into());
            }
            if is_kept {
                retain_unmapped_keys(schema, value, &(path + "."));
            }
            is_kept
        }),
        JsonValue::Array(elements) => {
            for element in elements {
                retain_unmapped_keys(schema, element, prefix);
            }
        }
        _ => {}
    }
}
