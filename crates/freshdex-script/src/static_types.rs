//! The types that Painless gives expressions at compile time. [`Type::Def`] stands for any type that has no effect on
//! the code.

use crate::builtin::Builtin;
use crate::code::{BinaryOperator, Instruction, Method, Type};
use crate::syntax::{Operator, Selector, Suffix};

/// Whether the context of an expression converts it to a declared type, which may be `def`. The branches of a
/// conditional are promoted to a common type only if it does not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TargetType {
    Declared,
    Inferred,
    /// Like `Declared`, with this boxed type.
    Boxed(Type),
}

impl TargetType {
    /// Returns the context of a value for a variable, a parameter or a result of type `declared`.
    pub fn from_declaration(declared: Type) -> Self {
        match declared > Type::Def {
            true => Self::Boxed(declared),
            false => Self::Declared,
        }
    }

    /// Returns the context of a key, an argument or an assigned value of a receiver.
    pub fn from_receiver(receiver_type: Type) -> Self {
        match receiver_type {
            Type::Def => Self::Inferred,
            _ => Self::Declared,
        }
    }
}

/// Returns the common type of two operands or branches.
pub fn promote_types(left: Type, right: Type) -> Type {
    match left.max(right) {
        wider if wider <= Type::Double || left == right => wider,
        _ => Type::Def,
    }
}

/// Returns the type of a literal, or of a unary operator or a cast with `operand_type`.
pub fn get_instruction_type(instruction: Instruction<'_>, operand_type: Type) -> Type {
    match instruction {
        Instruction::Boolean(_) | Instruction::Not | Instruction::InstanceOf(_) => Type::Boolean,
        Instruction::Int(_) => Type::Int,
        Instruction::Long(_) => Type::Long,
        Instruction::Float(_) => Type::Float,
        Instruction::Double(_) => Type::Double,
        Instruction::String(_) => Type::String,
        Instruction::NewList(_) => Type::List,
        Instruction::NewMap(_) | Instruction::Context | Instruction::Params => Type::Map,
        Instruction::Cast(target) => target,
        _ => operand_type,
    }
}

pub fn get_operator_type(operator: Operator, left: Type, right: Type) -> Type {
    use BinaryOperator::{Add, Divide, Multiply, Remainder, Subtract};
    match operator {
        Operator::Strict(Add) if left == Type::String || right == Type::String => Type::String,
        Operator::Strict(Add | Subtract | Multiply | Divide | Remainder) | Operator::Elvis => {
            promote_types(left, right)
        }
        _ => Type::Boolean,
    }
}

/// Returns the type after `suffix`, and that of its elements if it is a stream of a declared collection. `stream_type`
/// is the latter for the receiver.
pub fn get_suffix_type(
    receiver_type: Type,
    stream_type: Option<Type>,
    suffix: &Suffix<'_>,
) -> (Type, Option<Type>) {
    let builtin = match &suffix.selector {
        Selector::Invoke(name, _) => Builtin::find_by_name(name, true),
        _ => None,
    };
    let element_type = match (builtin, stream_type) {
        (Some(Builtin::HashCode), None) if receiver_type != Type::Def => return (Type::Int, None),
        (Some(Builtin::Stream), None) if receiver_type == Type::List => Type::Def,
        (Some(Builtin::Count), Some(_)) => return (Type::Long, None),
        (Some(Builtin::Sum), Some(element_type)) => return (element_type, None),
        (Some(Builtin::Stream), Some(_)) => Type::Def,
        (Some(Builtin::MapToInt), Some(_)) => Type::Int,
        (Some(Builtin::MapToLong), Some(_)) => Type::Long,
        (Some(Builtin::MapToDouble), Some(_)) => Type::Double,
        (Some(builtin), Some(element_type)) if builtin.is_stream_step() => element_type,
        _ => return (get_member_type(receiver_type, suffix), None),
    };
    (Type::Def, Some(element_type))
}

fn get_member_type(receiver_type: Type, suffix: &Suffix<'_>) -> Type {
    use Method::{CompareTo, IndexOf, Length, Round, Size, ToString};
    match (receiver_type, &suffix.selector) {
        (_, Selector::Call(Round, _)) => Type::Long,
        (_, Selector::Call(method, _)) if method.is_static() => Type::Double,
        (Type::Def, _) => Type::Def,
        (_, Selector::Call(CompareTo | IndexOf | Length | Size, _)) => Type::Int,
        (_, Selector::Call(ToString, _)) => Type::String,
        (Type::List, _) if suffix.is_field("length") => Type::Int,
        _ => Type::Def,
    }
}
