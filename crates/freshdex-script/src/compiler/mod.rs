//! Compiles a syntax tree into code.

mod boxed_types;
mod calls;
mod loops;

use std::collections::BTreeSet;

use freshdex_core::operation::{ScriptError, SemanticsVersion};
use freshdex_core::script::SearchScript;

use crate::code::{BinaryOperator, Instruction, Method, ScriptCall, Type, list_instructions};
use crate::keyed_loop::{MAX_ARRAY_CANDIDATE_COUNT, encode_keyed_loop};
use crate::parser::parse_script;
use crate::static_types::TargetType::{self, Declared, Inferred};
use crate::static_types::{
    get_instruction_type, get_operator_type, get_suffix_type, promote_types,
};
use crate::syntax::{Assignment, Expression, Function, Operator, Selector, Statement, Suffix};
use crate::upgrade_hazards::UpgradeHazards;
use crate::value::{ScriptResult, create_argument_error};

const MAX_LOCAL_COUNT: usize = 256;

/// The use of a script, which decides its variables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ScriptKind {
    /// Has `ctx`, and no result. Each other kind has a result.
    #[default]
    Update,
    /// Has `doc`.
    Row,
    /// Has `doc` and `_score`.
    ScoredRow,
    /// Has `doc` and `_value`.
    Aggregation,
    /// Has only `params`.
    Bucket,
}

/// A compiled script.
#[derive(Debug, Default)]
pub struct Script {
    code: Vec<u8>,
    /// Replaces `code` from semantics version 5, if the script checks a value for a boxed type.
    version_5_code: Option<Vec<u8>>,
    has_boxed_check: bool,
    /// The code of each declaration and expression statement, in all branches.
    pub(crate) statements: Vec<Vec<u8>>,
    /// The members of `ctx._source` that literals name.
    pub(crate) member_names: BTreeSet<String>,
    /// Whether `ctx._source` is used in another way too.
    pub(crate) has_computed_members: bool,
    /// The members that a keyed loop uses of the elements of its array, which the script uses in no other way.
    pub(crate) element_paths: Vec<String>,
    pub(crate) calls_remove: bool,
    /// Whether a run of `statements` on sample values can miss a key that the script writes.
    pub(crate) has_unpredictable_keys: bool,
    needs_version_4: bool,
    pub upgrade_hazards: UpgradeHazards,
}

impl Script {
    pub fn compile_text(text: &str) -> Result<Self, ScriptError> {
        let mut script = Self::compile_kind(text, ScriptKind::Update, false)?;
        if script.has_boxed_check {
            script.version_5_code = Some(Self::compile_kind(text, ScriptKind::Update, true)?.code);
        }
        Ok(script)
    }

    /// Compiles a read-only script. `params_json` is a JSON object.
    pub fn compile_for_search(
        text: &str,
        kind: ScriptKind,
        params_json: String,
    ) -> Result<SearchScript, ScriptError> {
        let code = Self::compile_kind(text, kind, false)?.code;
        let has_instruction = |predicate: fn(Instruction<'_>) -> bool| {
            list_instructions(&code).any(|(instruction, _)| predicate(instruction))
        };
        Ok(SearchScript {
            uses_score: kind == ScriptKind::ScoredRow
                && has_instruction(|instruction| instruction == Instruction::Input),
            may_mutate: has_instruction(|instruction| instruction.may_mutate()),
            code,
            params_json,
        })
    }

    fn compile_kind(
        text: &str,
        kind: ScriptKind,
        checks_boxed_types: bool,
    ) -> Result<Self, ScriptError> {
        let program = parse_script(text)?;
        let mut compiler = Compiler {
            kind,
            checks_boxed_types,
            functions: &program.functions,
            ..Compiler::default()
        };
        compiler.compile_functions()?;
        compiler.compile_block(&program.statements, kind != ScriptKind::Update)?;
        let mut script = compiler.script;
        script.has_unpredictable_keys |= compiler.nested_write_count > 0;
        if kind == ScriptKind::Update
            && let Some((instruction, paths)) =
                (script.member_names.iter().take(MAX_ARRAY_CANDIDATE_COUNT))
                    .find_map(|name| encode_keyed_loop(&program, name))
        {
            script.code.splice(..0, instruction);
            script.element_paths = paths;
        }
        if kind == ScriptKind::Update {
            script.upgrade_hazards.record_code(&script.code);
        }
        script.needs_version_4 =
            list_instructions(&script.code).any(|(instruction, _)| instruction.needs_version_4());
        Ok(script)
    }

    /// Returns whether the script has a loop, a function, or a method that earlier semantics versions lack.
    pub fn needs_version_4(&self) -> bool {
        self.needs_version_4
    }

    /// Returns the code for `semantics`, which an earlier version may be unable to decode.
    pub fn get_code(&self, semantics: SemanticsVersion) -> &[u8] {
        (self.version_5_code.as_ref())
            .filter(|_| semantics >= SemanticsVersion::V5)
            .unwrap_or(&self.code)
    }

    /// The call has the code for the earliest semantics version. See [`Self::get_code`].
    pub fn create_call<'a>(&'a self, params_json: &'a str, now_millis: i64) -> ScriptCall<'a> {
        ScriptCall {
            runs_on_upsert: false,
            now_millis,
            code: &self.code,
            params_json,
        }
    }
}

#[derive(Default)]
struct Compiler<'a> {
    script: Script,
    kind: ScriptKind,
    /// Whether a boxed type refuses another number where Painless does, instead of converting it.
    checks_boxed_types: bool,
    functions: &'a [Function<'a>],
    /// `Some` within a function or a lambda.
    return_type: Option<Type>,
    /// Whether `break` and `continue` are allowed.
    is_in_loop: bool,
    /// The variables in scope, by slot.
    locals: Vec<(&'a str, Type)>,
    /// The lower slots are captured by the current lambda, which cannot assign them.
    first_writable_slot: usize,
    /// The writes that are no statements, and that a condition can therefore skip.
    nested_write_count: usize,
}

fn encode_instruction(output: &mut Vec<u8>, instruction: Instruction<'_>) {
    postcard::to_io(&instruction, output).expect("a write to memory succeeds");
}

/// Returns code that runs `first`, or `second` if the jump that `create_jump` returns is taken.
fn join_branches(
    create_jump: fn(u32) -> Instruction<'static>,
    mut first: Vec<u8>,
    second: &[u8],
) -> Vec<u8> {
    if !second.is_empty() {
        encode_instruction(&mut first, Instruction::Jump(second.len() as u32));
    }
    let mut code = Vec::new();
    encode_instruction(&mut code, create_jump(first.len() as u32));
    code.extend_from_slice(&first);
    code.extend_from_slice(second);
    code
}

/// Returns code that replaces a `null` on the stack by the value that `replacement` pushes.
fn replace_null(replacement: &[u8]) -> Vec<u8> {
    let mut code = Vec::new();
    encode_instruction(&mut code, Instruction::Pop);
    code.extend_from_slice(replacement);
    join_branches(Instruction::JumpIfNull, Vec::new(), &code)
}

/// Returns code that makes a `+` concatenate the `String` on the stack, also if it is `null`.
fn format_null_string() -> Vec<u8> {
    let mut code = Vec::new();
    encode_instruction(&mut code, Instruction::String("null"));
    replace_null(&code)
}

impl<'a> Compiler<'a> {
    fn emit_instruction(&mut self, instruction: Instruction<'_>) {
        let unboxed_instruction = match instruction {
            Instruction::Cast(target) if target > Type::Def => {
                Instruction::Cast(target.get_unboxed_type())
            }
            Instruction::Convert(target) if target > Type::Def => {
                Instruction::Convert(target.get_unboxed_type())
            }
            _ => return encode_instruction(&mut self.script.code, instruction),
        };
        let mut code = Vec::new();
        encode_instruction(&mut code, unboxed_instruction);
        (self.script.code).extend(join_branches(Instruction::JumpIfNull, code, &[]));
    }

    /// Returns the code that `compile` emits, instead of appending it.
    fn capture_code(
        &mut self,
        compile: impl FnOnce(&mut Self) -> ScriptResult<()>,
    ) -> ScriptResult<Vec<u8>> {
        let start = self.script.code.len();
        compile(self)?;
        Ok(self.script.code.split_off(start))
    }

    fn capture_expression(
        &mut self,
        expression: &Expression<'a>,
        target: TargetType,
    ) -> ScriptResult<(Vec<u8>, Type)> {
        let start = self.script.code.len();
        let static_type = self.compile_expression(expression, target)?;
        Ok((self.script.code.split_off(start), static_type))
    }

    /// If `has_result`, an expression at the end of the block is returned.
    fn compile_block(
        &mut self,
        statements: &[Statement<'a>],
        has_result: bool,
    ) -> ScriptResult<()> {
        let local_count = self.locals.len();
        for (index, statement) in statements.iter().enumerate() {
            self.compile_statement(statement, has_result && index + 1 == statements.len())?;
        }
        self.locals.truncate(local_count);
        Ok(())
    }

    fn compile_statement(
        &mut self,
        statement: &Statement<'a>,
        has_result: bool,
    ) -> ScriptResult<()> {
        let start = self.script.code.len();
        match statement {
            // Painless converts such a result only after it has inferred its type.
            Statement::Expression(expression) if has_result => {
                self.compile_return(Some(expression), Inferred)?
            }
            Statement::Expression(expression) if !has_side_effect(expression) => {
                return Err(create_argument_error(
                    "not a statement: the result of an expression is not used",
                ));
            }
            Statement::Expression(expression) => {
                self.compile_expression(expression, Inferred)?;
                self.nested_write_count -= usize::from(expression.is_write());
                self.finish_statement(start);
            }
            Statement::Declaration(declared, variables) => {
                for (name, value) in variables {
                    let start = self.script.code.len();
                    self.compile_declaration(*declared, name, value.as_ref())?;
                    self.finish_statement(start);
                }
            }
            Statement::If(branches, otherwise) => {
                // A branch that does not run can replace the object that gets a new key.
                self.script.has_unpredictable_keys = true;
                self.compile_if(branches, otherwise, has_result)?;
            }
            Statement::Return(value) => {
                let target = self
                    .return_type
                    .map_or(Declared, TargetType::from_declaration);
                self.compile_return(value.as_ref(), target)?
            }
            Statement::Loop(statement) => self.compile_loop(statement)?,
            Statement::ForEach(variable, list, body) => {
                self.compile_for_each(*variable, list, body)?
            }
            Statement::Break => self.compile_loop_exit("break", loops::BREAK)?,
            Statement::Continue => self.compile_loop_exit("continue", loops::CONTINUE)?,
        }
        Ok(())
    }

    /// Discards the value of the statement whose code is at `start`.
    fn finish_statement(&mut self, start: usize) {
        self.emit_instruction(Instruction::Pop);
        let code = self.script.code[start..].to_vec();
        self.script.statements.push(code);
    }

    fn compile_if(
        &mut self,
        branches: &[(Expression<'a>, Vec<Statement<'a>>)],
        otherwise: &[Statement<'a>],
        has_result: bool,
    ) -> ScriptResult<()> {
        let mut compiled_branches = Vec::new();
        for (condition, block) in branches {
            let (condition, _) = self.capture_expression(condition, Declared)?;
            let block = self.capture_code(|compiler| compiler.compile_block(block, has_result))?;
            compiled_branches.push((condition, block));
        }
        let last_block =
            self.capture_code(|compiler| compiler.compile_block(otherwise, has_result))?;
        let mut later_bytes = last_block.len();
        for (condition, block) in compiled_branches.iter_mut().rev() {
            if later_bytes > 0 {
                encode_instruction(block, Instruction::Jump(later_bytes as u32));
            }
            encode_instruction(condition, Instruction::JumpIfFalse(block.len() as u32));
            later_bytes += condition.len() + block.len();
        }
        for (condition, block) in compiled_branches {
            self.script.code.extend(condition.into_iter().chain(block));
        }
        self.script.code.extend(last_block);
        Ok(())
    }

    fn compile_declaration(
        &mut self,
        declared: Type,
        name: &'a str,
        value: Option<&Expression<'a>>,
    ) -> ScriptResult<()> {
        match (value, declared) {
            (Some(value), _) => {
                self.compile_assigned_value(value, declared)?;
            }
            (None, Type::Boolean) => self.emit_instruction(Instruction::Boolean(false)),
            (None, _) if declared <= Type::Double => self.emit_instruction(Instruction::Int(0)),
            (None, _) => self.emit_instruction(Instruction::Null),
        }
        self.emit_instruction(Instruction::Convert(declared));
        let slot = self.declare_local(name, declared)?;
        self.emit_instruction(Instruction::StoreLocal(slot));
        Ok(())
    }

    /// Returns the slot of a new variable. That of an empty `name` is not visible to the script.
    fn declare_local(&mut self, name: &'a str, declared: Type) -> ScriptResult<u8> {
        // A function may get the script's variables as parameters of the same names.
        let is_global = self.return_type.is_none() && self.find_global(name).is_some();
        if is_global || name == "Math" || !name.is_empty() && self.find_local(name).is_ok() {
            return Err(create_argument_error(format!(
                "variable [{name:.100}] is already defined"
            )));
        }
        if self.locals.len() == MAX_LOCAL_COUNT {
            return Err(create_argument_error(format!(
                "script exceeds the limit of {MAX_LOCAL_COUNT} variables"
            )));
        }
        self.locals.push((name, declared));
        Ok((self.locals.len() - 1) as u8)
    }

    /// Returns the instruction that pushes a variable of the script's kind, unless a local one hides that.
    fn find_global(&self, name: &str) -> Option<Instruction<'static>> {
        use ScriptKind::{Aggregation, Row, ScoredRow, Update};
        let instruction = match (name, self.kind) {
            ("params", _) => Instruction::Params,
            ("ctx", Update) => Instruction::Context,
            ("doc", Row | ScoredRow | Aggregation) => Instruction::Document,
            ("_score", ScoredRow) | ("_value", Aggregation) => Instruction::Input,
            _ => return None,
        };
        self.find_local(name).is_err().then_some(instruction)
    }

    /// Returns the slot and the type of a variable.
    fn find_local(&self, name: &str) -> ScriptResult<(u8, Type)> {
        let slot = self.locals.iter().position(|local| local.0 == name);
        slot.map(|slot| (slot as u8, self.locals[slot].1))
            .ok_or_else(|| create_argument_error(format!("cannot resolve symbol [{name:.100}]")))
    }

    /// Returns the static type of `expression`.
    fn compile_expression(
        &mut self,
        expression: &Expression<'a>,
        target: TargetType,
    ) -> ScriptResult<Type> {
        if let TargetType::Boxed(declared) = target
            && self.is_dynamic_operation(expression)
        {
            let static_type = self.compile_expression(expression, Declared)?;
            self.emit_boxed_check(declared);
            return Ok(static_type);
        }
        self.script.has_unpredictable_keys |= expression.has_unpredictable_keys();
        self.nested_write_count += usize::from(expression.is_write());
        self.script.upgrade_hazards.record_expression(expression);
        let mut operand_type = Type::Def;
        let last_instruction = match expression {
            Expression::Constant(instruction) => *instruction,
            Expression::String(text) => Instruction::String(text),
            Expression::Variable(name) if let Some(instruction) = self.find_global(name) => {
                self.script.has_computed_members |= instruction == Instruction::Context;
                instruction
            }
            Expression::Variable(name) => {
                let slot;
                (slot, operand_type) = self.find_local(name)?;
                Instruction::LoadLocal(slot)
            }
            Expression::List(elements) => {
                for element in elements {
                    self.compile_expression(element, Declared)?;
                }
                Instruction::NewList(elements.len() as u32)
            }
            Expression::Map(entries) => {
                for (key, value) in entries {
                    self.compile_expression(key, Declared)?;
                    self.compile_expression(value, Declared)?;
                }
                Instruction::NewMap(entries.len() as u32)
            }
            Expression::Unary(instruction, operand) => {
                let target = match instruction {
                    Instruction::Negate => Inferred,
                    _ => Declared,
                };
                operand_type = self.compile_expression(operand, target)?;
                *instruction
            }
            Expression::Binary(first, rest) => return self.compile_chain(first, rest, target),
            Expression::Conditional(operands) => return self.compile_conditional(operands, target),
            Expression::Access(base, suffixes) => {
                return self.compile_access(base, suffixes, suffixes.len());
            }
            Expression::Assignment(assignment) => return self.compile_assignment(assignment),
            Expression::Call(name, arguments) => {
                return self.compile_function_call(name, arguments);
            }
            Expression::Lambda(..) => {
                return Err(create_argument_error(
                    "a lambda is not allowed as this argument",
                ));
            }
        };
        self.emit_instruction(last_instruction);
        Ok(get_instruction_type(last_instruction, operand_type))
    }

    fn compile_conditional(
        &mut self,
        [condition, then, otherwise]: &[Expression<'a>; 3],
        target: TargetType,
    ) -> ScriptResult<Type> {
        self.compile_expression(condition, Declared)?;
        let (then, then_type) = self.capture_expression(then, target)?;
        let (otherwise, otherwise_type) = self.capture_expression(otherwise, target)?;
        let code = join_branches(Instruction::JumpIfFalse, then, &otherwise);
        self.script.code.extend(code);
        let common_type = promote_types(then_type, otherwise_type);
        if target == Inferred && common_type <= Type::Double && then_type != otherwise_type {
            self.emit_instruction(Instruction::Convert(common_type));
        }
        Ok(common_type)
    }

    fn compile_chain(
        &mut self,
        first: &Expression<'a>,
        rest: &[(Operator, Expression<'a>)],
        target: TargetType,
    ) -> ScriptResult<Type> {
        let target = match rest {
            [(Operator::Elvis, _)] => target,
            _ => Inferred,
        };
        let mut left_type = self.compile_expression(first, target)?;
        // Whether an operand of the next operator is a string that cannot be `null`.
        let mut has_string = matches!(first, Expression::String(_));
        for (operator, right) in rest {
            let (mut code, right_type) = self.capture_expression(right, target)?;
            has_string |= matches!(right, Expression::String(_));
            if !has_string && matches!(operator, Operator::Strict(BinaryOperator::Add)) {
                match (left_type, right_type) {
                    (Type::String, _) => self.script.code.extend(format_null_string()),
                    (_, Type::String) => code.extend(format_null_string()),
                    _ => {}
                }
            }
            self.compile_operator(*operator, code);
            left_type = get_operator_type(*operator, left_type, right_type);
            has_string = left_type == Type::String;
        }
        Ok(left_type)
    }

    /// The left operand is on the stack, and `right` is the code of the other one.
    fn compile_operator(&mut self, operator: Operator, mut right: Vec<u8>) {
        let encode = |instruction| {
            let mut code = Vec::new();
            encode_instruction(&mut code, instruction);
            code
        };
        if matches!(operator, Operator::And | Operator::Or) {
            encode_instruction(&mut right, Instruction::Convert(Type::Boolean));
        }
        self.script.code.extend(match operator {
            Operator::Strict(operator) => [right, encode(Instruction::Binary(operator))].concat(),
            Operator::And => join_branches(
                Instruction::JumpIfFalse,
                right,
                &encode(Instruction::Boolean(false)),
            ),
            Operator::Or => join_branches(
                Instruction::JumpIfFalse,
                encode(Instruction::Boolean(true)),
                &right,
            ),
            Operator::Elvis => replace_null(&right),
        });
    }

    /// Compiles `base` with the first `suffix_count` of its `suffixes`.
    fn compile_access(
        &mut self,
        base: &Expression<'a>,
        suffixes: &[Suffix<'a>],
        suffix_count: usize,
    ) -> ScriptResult<Type> {
        let mut remaining_suffixes = &suffixes[..suffix_count];
        let mut has_static_receiver = false;
        let mut receiver_type = Type::Def;
        match (base, &suffixes[0].selector) {
            (Expression::Variable("ctx"), Selector::Key(Expression::String(key)))
                if self.find_global("ctx").is_some() =>
            {
                let is_source = key == "_source";
                match suffixes.get(1).and_then(Suffix::find_literal_key) {
                    Some(name) if is_source => {
                        self.script.member_names.insert(name.to_owned());
                    }
                    _ => self.script.has_computed_members |= is_source,
                }
                if is_source && suffix_count > 0 {
                    self.emit_instruction(Instruction::Source);
                    remaining_suffixes = &remaining_suffixes[1..];
                } else {
                    self.emit_instruction(Instruction::Context);
                    receiver_type = Type::Map;
                }
            }
            (Expression::Variable("Math"), Selector::Call(..)) => {
                self.emit_instruction(Instruction::Null);
                has_static_receiver = true;
            }
            (Expression::Variable(class), selector)
                if suffix_count > 0
                    && class.starts_with(char::is_uppercase)
                    && self.find_local(class).is_err() =>
            {
                receiver_type = self.compile_static_member(class, selector)?;
                remaining_suffixes = &remaining_suffixes[1..];
            }
            _ => receiver_type = self.compile_expression(base, Inferred)?,
        }
        let is_empty_call = Selector::Call(Method::IsEmpty, Vec::new());
        let mut stream_type = None;
        for suffix in remaining_suffixes {
            let selector = match suffix.is_field("empty") {
                true => &is_empty_call,
                false => &suffix.selector,
            };
            let is_static = std::mem::take(&mut has_static_receiver);
            let target = match is_static {
                true => Declared,
                false => TargetType::from_receiver(receiver_type),
            };
            let code = self
                .capture_code(|compiler| compiler.compile_selector(selector, is_static, target))?;
            (receiver_type, stream_type) = get_suffix_type(receiver_type, stream_type, suffix);
            if suffix.is_null_safe && !is_static {
                self.script
                    .code
                    .extend(join_branches(Instruction::JumpIfNull, code, &[]));
                if receiver_type <= Type::Double {
                    receiver_type = Type::Def;
                }
            } else {
                self.script.code.extend(code);
            }
        }
        Ok(receiver_type)
    }

    fn compile_selector(
        &mut self,
        selector: &Selector<'a>,
        is_static: bool,
        target: TargetType,
    ) -> ScriptResult<()> {
        match selector {
            Selector::Key(key) => {
                self.compile_expression(key, target)?;
                self.emit_instruction(Instruction::Get);
            }
            Selector::Call(method, arguments) => {
                if is_static != method.is_static() {
                    return Err(create_argument_error(format!(
                        "method [{method}/{}] is not supported here",
                        arguments.len()
                    )));
                }
                for argument in arguments {
                    self.compile_expression(argument, target)?;
                }
                // One sample stands for all objects of an array, so these could drop the new key of another.
                self.script.has_unpredictable_keys |=
                    matches!(method, Method::Remove | Method::Clear);
                self.script.calls_remove |= *method == Method::Remove;
                self.emit_instruction(Instruction::Call(*method));
            }
            Selector::Invoke(name, arguments) => drop(self.compile_builtin(name, true, arguments)?),
        }
        Ok(())
    }

    fn compile_assignment(&mut self, assignment: &Assignment<'a>) -> ScriptResult<Type> {
        if let Expression::Variable(name) = assignment.target {
            return self.compile_local_assignment(name, assignment);
        }
        if let Expression::Access(base, suffixes) = &assignment.target
            && let Some(Suffix {
                is_null_safe: false,
                selector: Selector::Key(key),
                ..
            }) = suffixes.last()
        {
            let receiver_type = self.compile_access(base, suffixes, suffixes.len() - 1)?;
            let target = TargetType::from_receiver(receiver_type);
            self.compile_expression(key, target)?;
            if assignment.operator.is_some() {
                self.emit_instruction(Instruction::DuplicatePair);
                self.emit_instruction(Instruction::Get);
            }
            let value_type = self.compile_new_value(assignment, target)?;
            self.emit_instruction(match assignment.returns_old_value {
                true => Instruction::Exchange,
                false => Instruction::Set,
            });
            return Ok(if target == Inferred {
                value_type
            } else {
                Type::Def
            });
        }
        Err(create_argument_error(
            "invalid assignment: the left side cannot be assigned a value",
        ))
    }

    fn compile_local_assignment(
        &mut self,
        name: &str,
        assignment: &Assignment<'a>,
    ) -> ScriptResult<Type> {
        let (slot, declared) = self.find_local(name)?;
        if usize::from(slot) < self.first_writable_slot {
            return Err(create_argument_error(format!(
                "variable [{name:.100}] is read-only in a lambda; use a loop"
            )));
        }
        if assignment.returns_old_value {
            self.emit_instruction(Instruction::LoadLocal(slot));
        }
        if assignment.operator.is_some() {
            self.emit_instruction(Instruction::LoadLocal(slot));
            if declared == Type::String {
                self.script.code.extend(format_null_string());
            }
        }
        match assignment.operator {
            Some(_) => drop(self.compile_new_value(assignment, Declared)?),
            None => self.compile_assigned_value(&assignment.value, declared)?,
        }
        self.emit_instruction(Instruction::Convert(declared));
        self.emit_instruction(Instruction::StoreLocal(slot));
        if assignment.returns_old_value {
            self.emit_instruction(Instruction::Pop);
        }
        Ok(declared)
    }

    /// Compiles the value that `assignment` stores. If it is compound, the value of its target is on the stack.
    fn compile_new_value(
        &mut self,
        assignment: &Assignment<'a>,
        target: TargetType,
    ) -> ScriptResult<Type> {
        let Some(operator) = assignment.operator else {
            return self.compile_expression(&assignment.value, target);
        };
        self.compile_expression(&assignment.value, Inferred)?;
        self.emit_instruction(Instruction::Compound(operator));
        Ok(Type::Def)
    }
}

fn has_side_effect(expression: &Expression<'_>) -> bool {
    match expression {
        Expression::Assignment(_) | Expression::Call(..) => true,
        Expression::Access(_, suffixes) => {
            (suffixes.last()).is_some_and(|suffix| !matches!(suffix.selector, Selector::Key(_)))
        }
        _ => false,
    }
}
