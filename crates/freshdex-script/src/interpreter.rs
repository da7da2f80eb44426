//! Runs code against one row at a time. It reads only the members that the script uses, and changes nothing itself.

use std::collections::BTreeMap;

use bumpalo::Bump;
use freshdex_core::document::has_conflicting_spellings;
use freshdex_core::json::{JsonReader, JsonValue};
use freshdex_core::operation::{ScriptError, SemanticsVersion, SourceValue};
use freshdex_core::value::is_object;
use freshdex_core::{Error, Schema};

use crate::arithmetic::{apply_numeric_operator, is_number, negate_number};
use crate::builtin::MAX_OPERAND_COUNT;
use crate::code::{BinaryOperator, Instruction, ScriptCall, Type};
use crate::control::Control;
use crate::effect::{Effect, Removal};
use crate::heap::{Entries, Heap, Origin};
use crate::search::RowReader;
use crate::value::{ScriptResult, Value, create_argument_error};
use crate::version_3::{Accesses, DottedKeys};

/// The members of `ctx` that describe the row.
#[derive(Clone, Copy, Debug)]
pub struct RowMetadata<'a> {
    pub key: &'a str,
    /// `None` for the document of an upsert.
    pub document_version: Option<u64>,
}

/// Returns the stored value of a top-level member.
pub(crate) type MemberReader<'run, 'a> = &'run mut dyn FnMut(&'a str) -> Option<SourceValue<'a>>;

/// Runs one call any number of times. Its parameters are parsed once.
pub struct Interpreter<'a> {
    pub(crate) call: ScriptCall<'a>,
    pub(crate) heap: Heap<'a>,
    /// `None` before the first run, and after a run that has changed them.
    pub(crate) params: Option<ParsedParams<'a>>,
    /// Whether the script may assign `ctx._id`. No logged script may.
    pub allows_key_change: bool,
    /// Whether the objects of an existing row are `HashMap`s, as in OpenSearch outside of an update. Those of an upsert's
    /// document always are.
    pub has_hashed_source: bool,
}

/// The parameters, which are the first collections of the heap.
#[derive(Clone, Copy)]
pub(crate) struct ParsedParams<'a> {
    value: Value<'a>,
    list_count: usize,
    map_count: usize,
}

impl<'a> Interpreter<'a> {
    /// `arena` receives the strings that the runs create.
    pub fn new(
        call: ScriptCall<'a>,
        schema: &'a Schema,
        semantics: SemanticsVersion,
        arena: &'a Bump,
    ) -> Self {
        Self {
            call,
            heap: Heap::new(arena, schema, semantics),
            params: None,
            allows_key_change: false,
            has_hashed_source: false,
        }
    }

    /// Returns the bytes that the last run has parsed, compared, created and written, also if it failed.
    pub fn get_work_bytes(&self) -> usize {
        self.heap.work_bytes.get()
    }

    /// Returns whether the result of [`Self::run_on_members`] must be replaced by that of [`Self::repeat_on_whole_source`].
    pub fn needs_whole_source(&self) -> bool {
        self.heap.has_version_3() && self.heap.needs_whole_source.get()
    }

    /// Returns whether [`Self::run_on_members`] has found a stored dotted key. Its result must then be replaced by that
    /// of [`Self::run_on_source`].
    pub fn has_found_dotted_key(&self) -> bool {
        self.heap.has_stored_dotted_key
    }

    /// Runs the script again with `ctx._source` as an ordinary map. The work of all runs is added.
    ///
    /// A row does not keep the order of its top-level members. From semantics version 5, the script therefore fails
    /// if the reverse order gives it another effect.
    pub fn repeat_on_whole_source(
        &mut self,
        row: RowMetadata<'a>,
        source_json: &'a str,
    ) -> Result<Effect<'a>, ScriptError> {
        let effect = self.run_on_source_map(row, source_json, false)?;
        if self.heap.has_version_5()
            && !effect.is_equivalent(&self.run_on_source_map(row, source_json, true)?)
        {
            return Err(create_argument_error(
                "the result of the script depends on the order of the members of [ctx._source], which a row does \
                 not keep; iterate over a sorted list of its keys",
            ));
        }
        Ok(effect)
    }

    fn run_on_source_map(
        &mut self,
        row: RowMetadata<'a>,
        source_json: &'a str,
        is_reversed: bool,
    ) -> ScriptResult<Effect<'a>> {
        let work_bytes = self.get_work_bytes();
        let effect = self.compute_effect(row, &mut |_| None, |run| {
            run.source = run
                .heap
                .import_value(SourceValue::Json(source_json), Origin::Script)?;
            if is_reversed && let Value::Map(index) = run.source {
                run.heap.maps[index].reverse_keys();
            }
            if run.heap.has_path_rule() {
                run.heap.bind_paths("", run.source)?;
            } else if let Value::Map(index) = run.source {
                run.register_map("", index);
            }
            Ok(())
        });
        self.heap.work_bytes.update(|total| total + work_bytes);
        effect
    }

    /// Reads only the members that the script names, in a row without a top-level dotted key of a mapped object.
    /// See [`Self::needs_whole_source`].
    pub fn run_on_members(
        &mut self,
        row: RowMetadata<'a>,
        read_member: &mut dyn FnMut(&'a str) -> Option<SourceValue<'a>>,
    ) -> Result<Effect<'a>, ScriptError> {
        self.compute_effect(row, read_member, |_| Ok(()))
    }

    /// Runs the script after `prepare_run`.
    fn compute_effect(
        &mut self,
        row: RowMetadata<'a>,
        read_member: MemberReader<'_, 'a>,
        prepare_run: impl Fn(&mut Run<'_, 'a>) -> ScriptResult<()>,
    ) -> ScriptResult<Effect<'a>> {
        if !self.heap.has_path_rule() {
            return self.compute_emulated_effect(row, read_member, prepare_run);
        }
        let code = self.call.code;
        let mut run = self.start_run(row, read_member)?;
        prepare_run(&mut run)?;
        run.execute_code(code)?;
        run.create_effect()
    }

    /// Like [`Self::run_on_members`], for any source that is a JSON object.
    pub fn run_on_source(
        &mut self,
        row: RowMetadata<'a>,
        source_json: &'a str,
    ) -> Result<Effect<'a>, ScriptError> {
        let mut members = BTreeMap::new();
        let result = JsonReader::new(source_json).read_object(|reader, name| {
            let start = reader.clone();
            JsonValue::read_value(reader)?;
            members.insert(
                name,
                SourceValue::Json(reader.get_text_since(&start).trim_start()),
            );
            Ok::<(), Error>(())
        });
        result.map_err(|error| create_argument_error(error.message))?;
        let read_member = &mut |name| members.get(name).copied();
        let effect = self.compute_effect(row, read_member, |run| {
            run.heap.has_stored_dotted_key =
                members.keys().any(|name| match run.heap.has_path_rule() {
                    true => run.heap.is_path_key("", name),
                    false => run.is_dotted_key("", name),
                });
            Ok(())
        });
        if self.needs_whole_source() {
            return self.repeat_on_whole_source(row, source_json);
        }
        let mut effect = effect?;
        if let Removal::Merged(names) = &effect.removal
            && self.has_found_dotted_key()
            && (names.iter().filter_map(|name| name.split('.').next()))
                .any(|name| self.heap.schema.objects.contains_key(name))
        {
            // A patch has the unchanged values of its members too, and would replace their other spellings.
            let new_json = (effect.create_source(source_json))
                .map_err(|error| create_argument_error(error.message))?;
            let sources = [source_json.as_bytes(), &new_json];
            (self.heap.work_bytes).update(|total| total + source_json.len() + new_json.len());
            if (sources.iter())
                .any(|json| has_conflicting_spellings(self.heap.schema, self.heap.semantics, json))
            {
                effect.removal = Removal::Members(names.clone());
            }
        }
        Ok(effect)
    }

    pub(crate) fn start_run<'run>(
        &'run mut self,
        row: RowMetadata<'a>,
        read_member: MemberReader<'run, 'a>,
    ) -> ScriptResult<Run<'run, 'a>> {
        let heap = &mut self.heap;
        heap.work_bytes.set(0);
        heap.needs_whole_source.set(false);
        heap.has_stored_dotted_key = false;
        heap.has_hashed_source = self.has_hashed_source || row.document_version.is_none();
        heap.key_uses.take();
        heap.entry_table.take();
        heap.stream_steps.clear();
        heap.lists
            .truncate(self.params.map_or(0, |params| params.list_count));
        heap.maps
            .truncate(self.params.map_or(0, |params| params.map_count));
        let params = match self.params {
            Some(params) => params,
            None => *self.params.insert(ParsedParams {
                value: heap
                    .import_value(SourceValue::Json(self.call.params_json), Origin::Params)?,
                list_count: heap.lists.len(),
                map_count: heap.maps.len(),
            }),
        };
        Ok(Run {
            schema: heap.schema,
            heap,
            source: Value::Source,
            dotted_keys: DottedKeys::default(),
            accesses: Accesses::default(),
            cached_params: &mut self.params,
            params: params.value,
            now_millis: self.call.now_millis,
            row,
            read_member,
            operation: Value::String(if row.document_version.is_some() {
                "index"
            } else {
                "create"
            }),
            members: Default::default(),
            is_source_cleared: false,
            has_removed_key: false,
            is_prediction: false,
            allows_key_change: self.allows_key_change,
            stack: Vec::with_capacity(8),
            control: Control::default(),
            row_reader: None,
        })
    }
}

/// A top-level member that the script has used.
pub(crate) struct Member<'a> {
    pub value: Option<Value<'a>>,
    pub state: MemberState,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MemberState {
    Unchanged,
    /// A collection within the stored value has changed.
    Modified,
    /// The stored value is replaced or removed.
    Replaced,
}

/// The state of one run.
pub(crate) struct Run<'run, 'a> {
    pub heap: &'run mut Heap<'a>,
    pub schema: &'a Schema,
    /// `ctx._source`
    pub source: Value<'a>,
    /// This and `accesses` stay empty from semantics version 4 on.
    pub dotted_keys: DottedKeys<'a>,
    pub accesses: Accesses<'a>,
    pub cached_params: &'run mut Option<ParsedParams<'a>>,
    pub params: Value<'a>,
    pub now_millis: i64,
    pub row: RowMetadata<'a>,
    pub read_member: MemberReader<'run, 'a>,
    /// `ctx.op`
    pub operation: Value<'a>,
    pub members: indexmap::IndexMap<&'a str, Member<'a>, foldhash::fast::RandomState>,
    /// Whether the source has lost all members that `members` lacks.
    pub is_source_cleared: bool,
    /// Whether a stored key, at any depth, may be gone.
    pub has_removed_key: bool,
    /// A prediction neither removes a member nor sets it to `null`, because another branch may have given it a value.
    pub is_prediction: bool,
    pub allows_key_change: bool,
    pub stack: Vec<Value<'a>>,
    pub control: Control<'a>,
    /// `Some` in a search.
    pub row_reader: Option<RowReader<'run, 'a>>,
}

#[cold]
pub(crate) fn create_code_error() -> ScriptError {
    create_argument_error("the code of the script is malformed")
}

impl<'a> Run<'_, 'a> {
    pub fn pop_value(&mut self) -> ScriptResult<Value<'a>> {
        self.stack.pop().ok_or_else(create_code_error)
    }

    fn peek_values<const COUNT: usize>(&self) -> ScriptResult<[Value<'a>; COUNT]> {
        self.stack
            .last_chunk()
            .copied()
            .ok_or_else(create_code_error)
    }

    fn pop_values<const COUNT: usize>(&mut self) -> ScriptResult<[Value<'a>; COUNT]> {
        let values = self.peek_values()?;
        self.stack.truncate(self.stack.len() - COUNT);
        Ok(values)
    }

    fn pop_elements(&mut self, count: usize) -> ScriptResult<Vec<Value<'a>>> {
        let start = self
            .stack
            .len()
            .checked_sub(count)
            .ok_or_else(create_code_error)?;
        Ok(self.stack.split_off(start))
    }

    /// Returns the number of bytes of code to skip.
    pub fn execute_instruction(&mut self, instruction: Instruction<'a>) -> ScriptResult<u32> {
        let result = match instruction {
            Instruction::Null => Value::Null,
            Instruction::Boolean(boolean) => Value::Boolean(boolean),
            Instruction::Int(int) => Value::Int(int),
            Instruction::Long(long) => Value::Long(long),
            Instruction::Float(float) => Value::Float(float),
            Instruction::Double(double) => Value::Double(double),
            Instruction::String(text) => Value::String(text),
            Instruction::Context => Value::Context,
            Instruction::Source => self.source,
            Instruction::Params => self.params,
            Instruction::NewList(count) => {
                self.heap.count_collection(count as usize)?;
                let elements = self.pop_elements(count as usize)?;
                self.heap.create_list(elements, Origin::Script)
            }
            Instruction::NewMap(count) => {
                self.heap.count_collection(2 * count as usize)?;
                let mut entries = Entries::default();
                for &[key, value] in self.pop_elements(2 * count as usize)?.as_chunks().0 {
                    let key = self.heap.read_string(key)?;
                    self.heap.check_key(&entries, key)?;
                    entries.insert(key, value);
                }
                self.heap.create_hash_map(entries, Origin::Script)
            }
            Instruction::LoadLocal(slot) => self.control.load_local(slot),
            Instruction::StoreLocal(slot) => {
                let value = self.pop_value()?;
                self.control.store_local(slot, value);
                value
            }
            Instruction::Pop => return self.pop_value().map(|_| 0),
            Instruction::DuplicatePair => {
                let [first, second] = self.peek_values()?;
                self.stack.push(first);
                second
            }
            Instruction::Get => {
                let [container, key] = self.pop_values()?;
                self.get_element(container, key)?
            }
            Instruction::Set | Instruction::Exchange => {
                let [container, key, value] = self.pop_values()?;
                let result = match instruction {
                    Instruction::Set => value,
                    _ => self.get_element(container, key)?,
                };
                self.set_element(container, key, value)?;
                result
            }
            Instruction::Negate => negate_number(self.pop_value()?)?,
            Instruction::Not => Value::Boolean(!self.pop_value()?.expect_boolean()?),
            Instruction::Binary(operator) => {
                let [left, right] = self.pop_values()?;
                self.apply_operator(operator, left, right)?
            }
            Instruction::Compound(operator) => {
                let [left, right] = self.pop_values()?;
                self.apply_operator(operator, left, right)?
                    .cast_to(left.get_type())?
            }
            Instruction::Cast(target) => self.pop_value()?.cast_to(target)?,
            // Each for-each loop converts its list.
            Instruction::Convert(Type::List) => {
                let list = self.pop_value()?.convert_to(Type::List)?;
                self.heap.start_iteration(list)?
            }
            Instruction::Convert(target) => self.pop_value()?.convert_to(target)?,
            Instruction::Call(method) => {
                let mut arguments = [Value::Null; 2];
                for argument in arguments[..method.get_argument_count()].iter_mut().rev() {
                    *argument = self.pop_value()?;
                }
                let receiver = self.pop_value()?;
                self.call_method(receiver, method, arguments)?
            }
            Instruction::KeyedLoop(_) => return Ok(0),
            Instruction::Jump(skipped_bytes) => return Ok(skipped_bytes),
            Instruction::JumpIfFalse(skipped_bytes) => {
                let is_true = self.pop_value()?.expect_boolean()?;
                return Ok(if is_true { 0 } else { skipped_bytes });
            }
            Instruction::JumpIfNull(skipped_bytes) => {
                let is_null = self.peek_values()? == [Value::Null];
                return Ok(if is_null { skipped_bytes } else { 0 });
            }
            Instruction::Invoke(builtin, operand_count) => {
                let mut buffer = [Value::Null; MAX_OPERAND_COUNT];
                let operands = buffer
                    .get_mut(..operand_count.into())
                    .ok_or_else(create_code_error)?;
                for operand in operands.iter_mut().rev() {
                    *operand = self.pop_value()?;
                }
                self.invoke_builtin(builtin, operands)?
            }
            Instruction::InstanceOf(class) => {
                let value = self.pop_value()?;
                Value::Boolean(self.is_instance(value, class)?)
            }
            _ => return Err(create_code_error()),
        };
        self.stack.push(result);
        Ok(0)
    }

    fn apply_operator(
        &mut self,
        operator: BinaryOperator,
        left: Value<'a>,
        right: Value<'a>,
    ) -> ScriptResult<Value<'a>> {
        use BinaryOperator::{Add, Equal, NotEqual};
        match (operator, left, right) {
            (Add, Value::String(_), _) | (Add, _, Value::String(_)) => {
                self.concatenate_values(&[left, right])
            }
            (Equal | NotEqual, _, _) if !is_number(left) || !is_number(right) => {
                let is_equal = self.are_equal(left, right)?;
                Ok(Value::Boolean(is_equal == (operator == Equal)))
            }
            _ => apply_numeric_operator(operator, left, right),
        }
    }

    pub fn create_effect(mut self) -> ScriptResult<Effect<'a>> {
        let operation = self.operation.expect_string()?;
        match self.heap.has_path_rule() {
            true => self.remove_other_spellings()?,
            false => self.nest_dotted_keys()?,
        }
        if self.source != Value::Source {
            let mut members_json = Vec::new();
            match (self.source, operation) {
                (Value::Map(index), "index" | "create") => {
                    let mut entries = self.heap.maps[index].list_entries().into_iter();
                    self.heap.write_object(&mut members_json, &mut entries, 0)?
                }
                (source, "index" | "create") => return Err(source.create_cast_error(Type::Map)),
                _ => members_json.extend_from_slice(b"{}"),
            }
            return Ok(Effect {
                key: self.row.key,
                operation,
                members_json,
                removal: Removal::All,
            });
        }
        self.members
            .retain(|_, member| member.state != MemberState::Unchanged);
        let mut members_json = Vec::with_capacity(64);
        let mut entries = self
            .members
            .iter()
            .filter_map(|(&name, member)| Some((name, member.value?)));
        self.heap.write_object(&mut members_json, &mut entries, 0)?;
        let mut replaces_object = |(&name, member): (&&'a str, &Member<'a>)| {
            member.state == MemberState::Replaced
                && matches!(member.value, Some(Value::Map(_)))
                && (self.read_member)(name).is_some_and(is_object)
        };
        let names = self.members.keys().copied().collect();
        let removal = if self.is_source_cleared {
            Removal::All
        } else if self.has_removed_key || self.members.iter().any(&mut replaces_object) {
            Removal::Members(names)
        } else {
            Removal::Merged(names)
        };
        Ok(Effect {
            key: self.row.key,
            operation,
            members_json,
            removal,
        })
    }
}
