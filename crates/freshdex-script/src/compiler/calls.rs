//! Compiles declared functions, lambdas, and the calls of [`Builtin`] methods.

use super::{Compiler, ScriptKind};
use crate::builtin::{Builtin, find_constant, find_parameter_type};
use crate::code::{Instruction, Type};
use crate::static_types::TargetType::{self, Declared};
use crate::static_types::get_instruction_type;
use crate::syntax::{Expression, Selector, Statement, Variable};
use crate::value::{ScriptResult, create_argument_error};

const MAX_FUNCTION_COUNT: usize = 256;

impl<'a> Compiler<'a> {
    pub(super) fn compile_functions(&mut self) -> ScriptResult<()> {
        if self.functions.len() > MAX_FUNCTION_COUNT {
            return Err(create_argument_error(format!(
                "script exceeds the limit of {MAX_FUNCTION_COUNT} functions"
            )));
        }
        for (index, function) in self.functions.iter().enumerate() {
            let (name, parameters) = (function.name, &function.parameters);
            if self.find_function(name, parameters.len()) != Some(index) {
                return Err(create_argument_error(format!(
                    "function [{name:.100}/{}] is already defined",
                    parameters.len()
                )));
            }
            let body =
                self.capture_body(parameters, function.return_type, &function.body, false)?;
            self.emit_instruction(Instruction::Function(body.len() as u32));
            self.script.code.extend(body);
        }
        Ok(())
    }

    fn find_function(&self, name: &str, argument_count: usize) -> Option<usize> {
        (self.functions.iter()).position(|function| {
            function.name == name && function.parameters.len() == argument_count
        })
    }

    /// Returns the code of a function or a lambda. `return_type` is `None` for `void`.
    fn capture_body(
        &mut self,
        parameters: &[Variable<'a>],
        return_type: Option<Type>,
        body: &[Statement<'a>],
        is_lambda: bool,
    ) -> ScriptResult<Vec<u8>> {
        let outer_state = (self.locals.len(), self.return_type, self.is_in_loop);
        (self.return_type, self.is_in_loop) = (return_type.or(Some(Type::Def)), false);
        let code = self.capture_code(|compiler| {
            for &(name, declared) in parameters.iter().rev() {
                let slot = compiler.declare_local(name, declared)?;
                if is_lambda {
                    compiler.emit_boxed_check(declared);
                }
                compiler.emit_instructions([
                    Instruction::Convert(declared),
                    Instruction::StoreLocal(slot),
                    Instruction::Pop,
                ]);
            }
            compiler.compile_block(body, return_type.is_some())?;
            compiler.compile_return(None, Declared)
        })?;
        self.locals.truncate(outer_state.0);
        (_, self.return_type, self.is_in_loop) = outer_state;
        Ok(code)
    }

    pub(super) fn compile_return(
        &mut self,
        value: Option<&Expression<'a>>,
        target: TargetType,
    ) -> ScriptResult<()> {
        if let Some(value) = value {
            self.compile_expression(value, target)?;
        }
        match self.return_type {
            Some(return_type) => {
                self.emit_instructions(value.is_none().then_some(Instruction::Null));
                self.emit_instructions(
                    (return_type != Type::Def).then_some(Instruction::Convert(return_type)),
                );
                self.emit_instruction(Instruction::ReturnValue);
            }
            None => self.emit_instruction(Instruction::Return),
        }
        Ok(())
    }

    pub(super) fn compile_function_call(
        &mut self,
        name: &str,
        arguments: &[Expression<'a>],
    ) -> ScriptResult<Type> {
        let Some(index) = self.find_function(name, arguments.len()) else {
            return self.compile_builtin(name, false, arguments);
        };
        for (argument, &(_, declared)) in arguments.iter().zip(&self.functions[index].parameters) {
            self.compile_expression(argument, TargetType::from_declaration(declared))?;
        }
        self.emit_instruction(Instruction::CallFunction(index as u8));
        Ok(self.functions[index].return_type.unwrap_or(Type::Def))
    }

    /// Compiles a constant or a static method of `class`.
    pub(super) fn compile_static_member(
        &mut self,
        class: &str,
        selector: &Selector<'a>,
    ) -> ScriptResult<Type> {
        match selector {
            Selector::Key(Expression::String(name))
                if let Some(constant) = find_constant(class, name) =>
            {
                self.emit_instruction(constant);
                Ok(get_instruction_type(constant, Type::Def))
            }
            Selector::Key(Expression::String(name)) => Err(create_argument_error(format!(
                "cannot resolve symbol [{class:.100}.{name:.100}]"
            ))),
            Selector::Key(_) => Err(create_argument_error(format!(
                "cannot resolve symbol [{class:.100}]"
            ))),
            Selector::Call(method, arguments) => {
                self.compile_builtin(&format!("{class}.{method}"), false, arguments)
            }
            Selector::Invoke(name, arguments) => {
                self.compile_builtin(&format!("{class}.{name}"), false, arguments)
            }
        }
    }

    /// If `has_receiver`, that is on the stack.
    pub(super) fn compile_builtin(
        &mut self,
        name: &str,
        has_receiver: bool,
        arguments: &[Expression<'a>],
    ) -> ScriptResult<Type> {
        let operand_count = usize::from(has_receiver) + arguments.len();
        let builtin = Builtin::find_by_name(name, has_receiver)
            .filter(|builtin| builtin.get_operand_counts().contains(&operand_count))
            .filter(|builtin| self.kind != ScriptKind::Update || !builtin.needs_search())
            .ok_or_else(|| {
                create_argument_error(format!(
                    "method [{name:.100}/{}] is not supported here",
                    arguments.len()
                ))
            })?;
        for argument in arguments {
            match argument {
                Expression::Lambda(parameters, body) if parameters.len() <= 2 => {
                    let first_writable_slot =
                        std::mem::replace(&mut self.first_writable_slot, self.locals.len());
                    let body = self.capture_body(parameters, Some(Type::Def), body, true)?;
                    self.first_writable_slot = first_writable_slot;
                    let parameter_count = parameters.len() as u8;
                    self.emit_instruction(Instruction::Lambda(parameter_count, body.len() as u32));
                    self.script.code.extend(body);
                }
                _ => {
                    self.compile_expression(argument, Declared)?;
                    self.emit_instructions(find_parameter_type(name).map(Instruction::Convert));
                }
            }
        }
        self.script.calls_remove |= builtin.may_mutate();
        self.emit_instruction(Instruction::Invoke(builtin, operand_count as u8));
        // Of the names of this builtin, only `each` returns its receiver.
        if builtin == Builtin::ForEach && name != "each" {
            self.emit_instructions([Instruction::Pop, Instruction::Null]);
        }
        Ok(builtin.get_static_type())
    }
}
