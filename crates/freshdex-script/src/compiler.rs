//! Compiles a syntax tree into code.

use std::collections::BTreeSet;

use freshdex_core::operation::ScriptError;

use crate::code::{Instruction, Method, ScriptCall, Type};
use crate::parser::parse_script;
use crate::syntax::{Assignment, Expression, Operator, Selector, Statement, Suffix};
use crate::value::{ScriptResult, create_argument_error};

const MAX_LOCAL_COUNT: usize = 256;

/// A compiled script.
#[derive(Debug, Default)]
pub struct Script {
    code: Vec<u8>,
    /// The code of each declaration and expression statement, in all branches.
    pub(crate) statements: Vec<Vec<u8>>,
    /// The members of `ctx._source` that literals name.
    pub(crate) member_names: BTreeSet<String>,
    /// Whether `ctx._source` is used in another way too.
    pub(crate) has_computed_members: bool,
    pub(crate) calls_remove: bool,
}

impl Script {
    pub fn compile_text(text: &str) -> Result<Self, ScriptError> {
        let mut compiler = Compiler::default();
        compiler.compile_block(&parse_script(text)?)?;
        Ok(compiler.script)
    }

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
    /// The variables in scope, by slot.
    locals: Vec<(&'a str, Type)>,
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

impl<'a> Compiler<'a> {
    fn emit_instruction(&mut self, instruction: Instruction<'_>) {
        encode_instruction(&mut self.script.code, instruction);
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

    fn capture_expression(&mut self, expression: &Expression<'a>) -> ScriptResult<Vec<u8>> {
        self.capture_code(|compiler| compiler.compile_expression(expression))
    }

    fn compile_block(&mut self, statements: &[Statement<'a>]) -> ScriptResult<()> {
        let local_count = self.locals.len();
        for statement in statements {
            self.compile_statement(statement)?;
        }
        self.locals.truncate(local_count);
        Ok(())
    }

    fn compile_statement(&mut self, statement: &Statement<'a>) -> ScriptResult<()> {
        let start = self.script.code.len();
        match statement {
            Statement::Expression(expression) if !has_side_effect(expression) => {
                return Err(create_argument_error(
                    "not a statement: the result of an expression is not used",
                ));
            }
            Statement::Expression(expression) => self.compile_expression(expression)?,
            Statement::Declaration(declared, name, value) => {
                self.compile_declaration(*declared, name, value.as_ref())?
            }
            Statement::If(branches, otherwise) => return self.compile_if(branches, otherwise),
            Statement::Return(value) => {
                value
                    .iter()
                    .try_for_each(|value| self.compile_expression(value))?;
                self.emit_instruction(Instruction::Return);
                return Ok(());
            }
        }
        self.emit_instruction(Instruction::Pop);
        let code = self.script.code[start..].to_vec();
        self.script.statements.push(code);
        Ok(())
    }

    fn compile_if(
        &mut self,
        branches: &[(Expression<'a>, Vec<Statement<'a>>)],
        otherwise: &[Statement<'a>],
    ) -> ScriptResult<()> {
        let mut compiled_branches = Vec::new();
        for (condition, block) in branches {
            let condition = self.capture_expression(condition)?;
            let block = self.capture_code(|compiler| compiler.compile_block(block))?;
            compiled_branches.push((condition, block));
        }
        let mut code = self.capture_code(|compiler| compiler.compile_block(otherwise))?;
        for (condition, block) in compiled_branches.into_iter().rev() {
            code = [
                condition,
                join_branches(Instruction::JumpIfFalse, block, &code),
            ]
            .concat();
        }
        self.script.code.extend(code);
        Ok(())
    }

    fn compile_declaration(
        &mut self,
        declared: Type,
        name: &'a str,
        value: Option<&Expression<'a>>,
    ) -> ScriptResult<()> {
        if matches!(name, "ctx" | "params" | "Math") || self.find_local(name).is_ok() {
            return Err(create_argument_error(format!(
                "variable [{name:.100}] is already defined"
            )));
        }
        if self.locals.len() == MAX_LOCAL_COUNT {
            return Err(create_argument_error(format!(
                "script exceeds the limit of {MAX_LOCAL_COUNT} variables"
            )));
        }
        match (value, declared) {
            (Some(value), _) => self.compile_expression(value)?,
            (None, Type::Boolean) => self.emit_instruction(Instruction::Boolean(false)),
            (None, _) if declared <= Type::Double => self.emit_instruction(Instruction::Int(0)),
            (None, _) => self.emit_instruction(Instruction::Null),
        }
        self.emit_instruction(Instruction::Convert(declared));
        self.emit_instruction(Instruction::StoreLocal(self.locals.len() as u8));
        self.locals.push((name, declared));
        Ok(())
    }

    /// Returns the slot and the type of a variable.
    fn find_local(&self, name: &str) -> ScriptResult<(u8, Type)> {
        let slot = self.locals.iter().position(|local| local.0 == name);
        slot.map(|slot| (slot as u8, self.locals[slot].1))
            .ok_or_else(|| create_argument_error(format!("cannot resolve symbol [{name:.100}]")))
    }

    fn compile_expression(&mut self, expression: &Expression<'a>) -> ScriptResult<()> {
        let last_instruction = match expression {
            Expression::Constant(instruction) => *instruction,
            Expression::String(text) => Instruction::String(text),
            Expression::Variable("ctx") => {
                self.script.has_computed_members = true;
                Instruction::Context
            }
            Expression::Variable("params") => Instruction::Params,
            Expression::Variable(name) => Instruction::LoadLocal(self.find_local(name)?.0),
            Expression::List(elements) => {
                for element in elements {
                    self.compile_expression(element)?;
                }
                Instruction::NewList(elements.len() as u32)
            }
            Expression::Map(entries) => {
                for (key, value) in entries {
                    self.compile_expression(key)?;
                    self.compile_expression(value)?;
                }
                Instruction::NewMap(entries.len() as u32)
            }
            Expression::Unary(instruction, operand) => {
                self.compile_expression(operand)?;
                *instruction
            }
            Expression::Binary(first, rest) => {
                self.compile_expression(first)?;
                return (rest.iter())
                    .try_for_each(|(operator, right)| self.compile_operator(*operator, right));
            }
            Expression::Conditional(operands) => {
                let [condition, then, otherwise] = &**operands;
                self.compile_expression(condition)?;
                let then = self.capture_expression(then)?;
                let otherwise = self.capture_expression(otherwise)?;
                let code = join_branches(Instruction::JumpIfFalse, then, &otherwise);
                self.script.code.extend(code);
                return Ok(());
            }
            Expression::Access(base, suffixes) => {
                return self.compile_access(base, suffixes, suffixes.len());
            }
            Expression::Assignment(assignment) => return self.compile_assignment(assignment),
        };
        self.emit_instruction(last_instruction);
        Ok(())
    }

    /// The left operand is on the stack.
    fn compile_operator(&mut self, operator: Operator, right: &Expression<'a>) -> ScriptResult<()> {
        let encode = |instruction| {
            let mut code = Vec::new();
            encode_instruction(&mut code, instruction);
            code
        };
        let mut right = self.capture_expression(right)?;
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
            Operator::Elvis => {
                let replacement = [encode(Instruction::Pop), right].concat();
                join_branches(Instruction::JumpIfNull, Vec::new(), &replacement)
            }
        });
        Ok(())
    }

    /// Compiles `base` with the first `suffix_count` of its `suffixes`.
    fn compile_access(
        &mut self,
        base: &Expression<'a>,
        suffixes: &[Suffix<'a>],
        suffix_count: usize,
    ) -> ScriptResult<()> {
        let mut remaining_suffixes = &suffixes[..suffix_count];
        let mut has_static_receiver = false;
        match (base, &suffixes[0].selector) {
            (Expression::Variable("ctx"), Selector::Key(Expression::String(key))) => {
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
                }
            }
            (Expression::Variable("Math"), Selector::Call(..)) => {
                self.emit_instruction(Instruction::Null);
                has_static_receiver = true;
            }
            _ => self.compile_expression(base)?,
        }
        for suffix in remaining_suffixes {
            let is_static = std::mem::take(&mut has_static_receiver);
            let code = self
                .capture_code(|compiler| compiler.compile_selector(&suffix.selector, is_static))?;
            self.script
                .code
                .extend(match suffix.is_null_safe && !is_static {
                    true => join_branches(Instruction::JumpIfNull, code, &[]),
                    false => code,
                });
        }
        Ok(())
    }

    fn compile_selector(&mut self, selector: &Selector<'a>, is_static: bool) -> ScriptResult<()> {
        match selector {
            Selector::Key(key) => {
                self.compile_expression(key)?;
                self.emit_instruction(Instruction::Get);
            }
            Selector::Call(method, arguments) => {
                if arguments.len() != method.get_argument_count() || is_static != method.is_static()
                {
                    return Err(create_argument_error(format!(
                        "method [{method}/{}] is not supported here",
                        arguments.len()
                    )));
                }
                for argument in arguments {
                    self.compile_expression(argument)?;
                }
                self.script.calls_remove |= *method == Method::Remove;
                self.emit_instruction(Instruction::Call(*method));
            }
        }
        Ok(())
    }

    fn compile_assignment(&mut self, assignment: &Assignment<'a>) -> ScriptResult<()> {
        if let Expression::Variable(name) = assignment.target {
            return self.compile_local_assignment(name, assignment);
        }
        if let Expression::Access(base, suffixes) = &assignment.target
            && let Some(Suffix {
                is_null_safe: false,
                selector: Selector::Key(key),
            }) = suffixes.last()
        {
            self.compile_access(base, suffixes, suffixes.len() - 1)?;
            self.compile_expression(key)?;
            self.compile_new_value(assignment, &[Instruction::DuplicatePair, Instruction::Get])?;
            self.emit_instruction(match assignment.returns_old_value {
                true => Instruction::Exchange,
                false => Instruction::Set,
            });
            return Ok(());
        }
        Err(create_argument_error(
            "invalid assignment: the left side cannot be assigned a value",
        ))
    }

    fn compile_local_assignment(
        &mut self,
        name: &str,
        assignment: &Assignment<'a>,
    ) -> ScriptResult<()> {
        let (slot, declared) = self.find_local(name)?;
        if assignment.returns_old_value {
            self.emit_instruction(Instruction::LoadLocal(slot));
        }
        self.compile_new_value(assignment, &[Instruction::LoadLocal(slot)])?;
        self.emit_instruction(Instruction::Convert(declared));
        self.emit_instruction(Instruction::StoreLocal(slot));
        if assignment.returns_old_value {
            self.emit_instruction(Instruction::Pop);
        }
        Ok(())
    }

    /// Compiles the value that `assignment` stores. `load_old_value` pushes the value of its target.
    fn compile_new_value(
        &mut self,
        assignment: &Assignment<'a>,
        load_old_value: &[Instruction<'_>],
    ) -> ScriptResult<()> {
        let Some(operator) = assignment.operator else {
            return self.compile_expression(&assignment.value);
        };
        for &instruction in load_old_value {
            self.emit_instruction(instruction);
        }
        self.compile_expression(&assignment.value)?;
        self.emit_instruction(Instruction::Compound(operator));
        Ok(())
    }
}

fn has_side_effect(expression: &Expression<'_>) -> bool {
    match expression {
        Expression::Assignment(_) => true,
        Expression::Access(_, suffixes) => {
            (suffixes.last()).is_some_and(|suffix| matches!(suffix.selector, Selector::Call(..)))
        }
        _ => false,
    }
}
