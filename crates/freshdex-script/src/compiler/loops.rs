//! Compiles loops, `break` and `continue`.

use super::Compiler;
use crate::builtin::Builtin;
use crate::code::{Instruction, Method, Type, list_instructions};
use crate::static_types::TargetType::{Declared, Inferred};
use crate::syntax::{Expression, Loop, Statement, Variable};
use crate::value::{ScriptResult, create_argument_error};

/// The operands of a `Branch` until the end of its loop is known.
pub(super) const BREAK: [u8; 4] = i32::MAX.to_le_bytes();
pub(super) const CONTINUE: [u8; 4] = (i32::MAX - 1).to_le_bytes();
const REPEAT: [u8; 4] = (i32::MAX - 2).to_le_bytes();
const ENTER: [u8; 4] = (i32::MAX - 3).to_le_bytes();

const BRANCH_BYTES: u32 = 5;

/// The code of the parts of a loop.
struct LoopCode {
    /// Pushes a boolean.
    condition: Vec<u8>,
    body: Vec<u8>,
    increment: Vec<u8>,
    starts_with_body: bool,
}

impl<'a> Compiler<'a> {
    pub(super) fn compile_loop(&mut self, statement: &Loop<'a>) -> ScriptResult<()> {
        let local_count = self.locals.len();
        if let Some(initializer) = &statement.initializer {
            self.compile_statement(initializer, false)?;
        }
        let always = Expression::Constant(Instruction::Boolean(true));
        let condition = statement.condition.as_ref().unwrap_or(&always);
        let code = LoopCode {
            condition: self.capture_expression(condition, Declared)?.0,
            body: self.capture_code(|compiler| compiler.compile_loop_body(&statement.body))?,
            increment: self.capture_code(|compiler| {
                compiler.compile_block(statement.increment.as_slice(), false)
            })?,
            starts_with_body: statement.starts_with_body,
        };
        self.emit_loop(code);
        self.locals.truncate(local_count);
        Ok(())
    }

    /// The state of the iteration is in variables and not in the heap, so the rows of a batch can have different states.
    pub(super) fn compile_for_each(
        &mut self,
        (name, declared): Variable<'a>,
        list: &Expression<'a>,
        body: &[Statement<'a>],
    ) -> ScriptResult<()> {
        use Instruction::{Binary, Call, Cast, Convert, Int, Invoke, LoadLocal, Pop, StoreLocal};
        let local_count = self.locals.len();
        self.compile_expression(list, Inferred)?;
        let list = self.declare_local("", Type::List)?;
        let length = self.declare_local("", Type::Int)?;
        let index = self.declare_local("", Type::Int)?;
        let element = self.declare_local(name, declared)?;
        self.emit_instructions([
            Convert(Type::List),
            StoreLocal(list),
            Call(Method::Size),
            StoreLocal(length),
            Pop,
        ]);
        self.emit_instructions([Int(0), StoreLocal(index), Pop]);
        let code = LoopCode {
            condition: self.capture_code(|compiler| {
                compiler.emit_instructions([
                    LoadLocal(list),
                    Call(Method::Size),
                    LoadLocal(length),
                    LoadLocal(index),
                ]);
                compiler.emit_instruction(Invoke(Builtin::HasNext, 3));
                Ok(())
            })?,
            body: self.capture_code(|compiler| {
                compiler.emit_instructions([LoadLocal(list), LoadLocal(index), Call(Method::Get)]);
                compiler.emit_instructions([Cast(declared), StoreLocal(element), Pop]);
                compiler.compile_loop_body(body)
            })?,
            increment: self.capture_code(|compiler| {
                let add = Binary(crate::code::BinaryOperator::Add);
                compiler.emit_instructions([LoadLocal(index), Int(1), add, StoreLocal(index), Pop]);
                Ok(())
            })?,
            starts_with_body: false,
        };
        self.emit_loop(code);
        self.locals.truncate(local_count);
        Ok(())
    }

    pub(super) fn compile_loop_exit(
        &mut self,
        keyword: &str,
        operand: [u8; 4],
    ) -> ScriptResult<()> {
        if !self.is_in_loop {
            return Err(create_argument_error(format!(
                "[{keyword}] is outside of a loop"
            )));
        }
        self.emit_instruction(Instruction::Branch(operand));
        Ok(())
    }

    pub(super) fn emit_instructions(
        &mut self,
        instructions: impl IntoIterator<Item = Instruction<'static>>,
    ) {
        for instruction in instructions {
            self.emit_instruction(instruction);
        }
    }

    fn compile_loop_body(&mut self, body: &[Statement<'a>]) -> ScriptResult<()> {
        let was_in_loop = std::mem::replace(&mut self.is_in_loop, true);
        self.compile_block(body, false)?;
        self.is_in_loop = was_in_loop;
        Ok(())
    }

    fn emit_loop(&mut self, code: LoopCode) {
        let start = self.script.code.len();
        self.emit_instructions(code.starts_with_body.then_some(Instruction::Branch(ENTER)));
        let condition_offset = self.script.code.len();
        self.script.code.extend(code.condition);
        let length = code.body.len() + code.increment.len();
        self.emit_instruction(Instruction::JumpIfFalse(length as u32 + BRANCH_BYTES));
        let body_offset = self.script.code.len();
        self.script.code.extend(code.body);
        let increment_offset = self.script.code.len();
        self.script.code.extend(code.increment);
        self.emit_instruction(Instruction::Branch(REPEAT));
        // The branches of inner loops are already resolved.
        let resolve_branch = |(instruction, end): (Instruction<'_>, usize)| {
            let target = match instruction {
                Instruction::Branch(ENTER) => body_offset,
                Instruction::Branch(REPEAT) => condition_offset,
                Instruction::Branch(CONTINUE) => increment_offset,
                Instruction::Branch(BREAK) => self.script.code.len(),
                _ => return None,
            };
            Some((start + end, target as i32 - (start + end) as i32))
        };
        let branches: Vec<_> = list_instructions(&self.script.code[start..])
            .filter_map(resolve_branch)
            .collect();
        for (end, distance) in branches {
            self.script.code[end - size_of::<i32>()..end].copy_from_slice(&distance.to_le_bytes());
        }
    }
}
