//! Finds the values for which a boxed type such as `Double` takes no other type of number.
//!
//! Painless widens a `def` for a boxed type, unless it is the direct result of an operation on a `def`. It also widens a
//! number of a static type, but only for a parameter or a result. A value whose origin is unknown here is widened.

use super::{Compiler, encode_instruction};
use crate::code::{BinaryOperator, Instruction, Method, Type};
use crate::static_types::{TargetType, get_instruction_type};
use crate::syntax::{Expression, Operator, Selector, Suffix};
use crate::value::ScriptResult;

/// The fields of the types other than maps that [`Type::Def`] stands for.
const GETTER_NAMES: [&str; 5] = ["key", "value", "length", "empty", "present"];

impl<'a> Compiler<'a> {
    /// If `declared` is boxed, fails unless the value on the stack has that type or is `null`.
    pub(super) fn emit_boxed_check(&mut self, declared: Type) {
        if declared > Type::Def {
            self.script.has_boxed_check = true;
            if self.checks_boxed_types {
                encode_instruction(&mut self.script.code, Instruction::Convert(declared));
            }
        }
    }

    /// Compiles the `value` of a variable of type `declared`, without its conversion.
    pub(super) fn compile_assigned_value(
        &mut self,
        value: &Expression<'a>,
        declared: Type,
    ) -> ScriptResult<()> {
        if self.compile_expression(value, TargetType::from_declaration(declared))? != Type::Def {
            self.emit_boxed_check(declared);
        }
        Ok(())
    }

    /// Returns whether the last operation of `expression` certainly has a `def` operand, and is not `?.`.
    pub(super) fn is_dynamic_operation(&self, expression: &Expression<'_>) -> bool {
        use BinaryOperator::{Add, Divide, Multiply, Remainder, Subtract};
        let is_def = |operand: &Expression<'_>| match operand {
            Expression::Access(base, suffixes) => {
                self.count_static_suffixes(base, suffixes).is_some()
            }
            _ => self.is_dynamic_operation(operand),
        };
        match expression {
            Expression::Access(base, suffixes) => (self.count_static_suffixes(base, suffixes))
                .and_then(|count| suffixes[count..].last())
                .is_some_and(|suffix| !suffix.is_null_safe),
            Expression::Unary(Instruction::Negate, operand) => is_def(operand),
            Expression::Binary(first, rest) => {
                matches!(
                    rest[0].0,
                    Operator::Strict(Add | Subtract | Multiply | Divide | Remainder)
                ) && (is_def(first) || rest.iter().any(|(_, right)| is_def(right)))
            }
            _ => false,
        }
    }

    /// Returns the number of `suffixes` after which the value is certainly a `def`.
    fn count_static_suffixes(
        &self,
        base: &Expression<'_>,
        suffixes: &[Suffix<'_>],
    ) -> Option<usize> {
        let Expression::Variable(name) = base else {
            return None;
        };
        let base_type = match self.find_global(name) {
            Some(instruction) => get_instruction_type(instruction, Type::Def),
            None => self.find_local(name).ok()?.1,
        };
        let suffix = suffixes.first()?;
        let is_getter = GETTER_NAMES.iter().any(|name| suffix.is_field(name));
        match (base_type, &suffix.selector) {
            (Type::Def, Selector::Key(_)) if suffix.has_dot && !is_getter => Some(0),
            (Type::Map | Type::List, Selector::Key(_)) if !is_getter => Some(1),
            (Type::Map | Type::List, Selector::Call(Method::Get | Method::GetOrDefault, _)) => {
                Some(1)
            }
            _ => None,
        }
    }
}
