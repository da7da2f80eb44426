//! The logged form of a script. Each variant's index is part of the format in `docs/formats/script.md`.

use freshdex_core::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::builtin::Builtin;

const FORMAT_VERSION: u8 = 1;

/// A compiled script with the inputs of one operation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScriptCall<'a> {
    /// `scripted_upsert`: the script also runs on the document that creates a missing row.
    pub runs_on_upsert: bool,
    /// `ctx._now`.
    pub now_millis: i64,
    pub code: &'a [u8],
    /// A JSON object.
    pub params_json: &'a str,
}

impl<'a> ScriptCall<'a> {
    pub fn encode_call(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(self.code.len() + self.params_json.len() + 16);
        output.push(FORMAT_VERSION);
        postcard::to_extend(self, output).expect("a write to memory succeeds")
    }

    pub fn decode_call(encoded: &'a [u8]) -> Result<Self> {
        match encoded {
            [FORMAT_VERSION, call @ ..] => postcard::from_bytes(call)
                .map_err(|error| Error::internal(format!("logged script is malformed: {error}"))),
            _ => Err(Error::internal(format!(
                "logged script has version {:?}, expected {FORMAT_VERSION}",
                encoded.first()
            ))),
        }
    }
}

/// The operand of a jump is the number of bytes that it skips.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Instruction<'a> {
    Null,
    Boolean(bool),
    Int(i32),
    Long(i64),
    Float(f32),
    Double(f64),
    String(&'a str),
    Context,
    Source,
    Params,
    NewList(u32),
    NewMap(u32),
    LoadLocal(u8),
    /// Keeps the value on the stack.
    StoreLocal(u8),
    Pop,
    DuplicatePair,
    /// `container key -> value`
    Get,
    /// `container key value -> value`
    Set,
    /// `container key value -> old value`
    Exchange,
    Negate,
    Not,
    Binary(BinaryOperator),
    /// Like `Binary`, but a number is cast to the type of the left operand.
    Compound(BinaryOperator),
    Cast(Type),
    /// An implicit conversion, which never narrows.
    Convert(Type),
    Call(Method),
    Jump(u32),
    JumpIfFalse(u32),
    /// Keeps the value on the stack.
    JumpIfNull(u32),
    Return,
    /// A jump by a little-endian `i32`, whose fixed width lets the compiler fill it in later.
    ///
    /// This variant and all later ones need semantics version 4.
    Branch([u8; 4]),
    /// Defines the next function, and skips its body of this many bytes. The body pops its arguments.
    Function(u32),
    CallFunction(u8),
    /// Leaves a function or a lambda, whose result is on the stack.
    ReturnValue,
    /// Has the number of parameters and the bytes of the body, which it skips. The body shares the variables of its function.
    Lambda(u8, u32),
    /// Has the number of operands, which includes a receiver.
    Invoke(Builtin, u8),
    InstanceOf(Class),
    /// `doc`
    Document,
    /// `_score` or `_value`
    Input,
    /// An encoded [`crate::KeyedLoop`]. It can only be the first instruction, and has no effect.
    KeyedLoop(&'a [u8]),
}

impl Instruction<'_> {
    pub fn needs_version_4(self) -> bool {
        use Instruction::*;
        matches!(
            self,
            Branch(_)
                | Function(_)
                | CallFunction(_)
                | ReturnValue
                | Lambda(..)
                | Invoke(..)
                | InstanceOf(_)
                | Document
                | Input
                | KeyedLoop(_)
        )
    }

    /// Returns the number of operands of an instruction that computes a value from them.
    pub fn count_operands(self) -> Option<usize> {
        use Instruction::*;
        Some(match self {
            Input => 0,
            Negate | Not | Cast(_) | Convert(_) | InstanceOf(_) => 1,
            Get | Binary(_) | Compound(_) => 2,
            Set | Exchange => 3,
            Call(method) => 1 + method.get_argument_count(),
            Invoke(_, count) => count.into(),
            NewList(count) => count as usize,
            NewMap(count) => 2 * count as usize,
            _ => return None,
        })
    }

    /// Returns whether the instruction can change a collection.
    pub fn may_mutate(self) -> bool {
        use Method::*;
        match self {
            Self::Set | Self::Exchange | Self::Lambda(..) => true,
            Self::Call(method) => matches!(
                method,
                Add | AddAll | Clear | Put | PutAll | PutIfAbsent | Remove
            ),
            Self::Invoke(builtin, _) => builtin.may_mutate(),
            _ => false,
        }
    }
}

/// Iterates over the instructions of compiled `code`, each with the offset of its end.
pub fn list_instructions(code: &[u8]) -> impl Iterator<Item = (Instruction<'_>, usize)> {
    let mut remainder = code;
    std::iter::from_fn(move || {
        let instruction;
        (instruction, remainder) = postcard::take_from_bytes(remainder).ok()?;
        Some((instruction, code.len() - remainder.len()))
    })
}

/// The right side of `instanceof`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::EnumString)]
pub enum Class {
    Integer,
    Long,
    Float,
    Double,
    Number,
    Boolean,
    String,
    #[strum(serialize = "List", serialize = "ArrayList", serialize = "Collection")]
    List,
    #[strum(serialize = "Map", serialize = "HashMap")]
    Map,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
pub enum BinaryOperator {
    #[strum(serialize = "+")]
    Add,
    #[strum(serialize = "-")]
    Subtract,
    #[strum(serialize = "*")]
    Multiply,
    #[strum(serialize = "/")]
    Divide,
    #[strum(serialize = "%")]
    Remainder,
    #[strum(serialize = "==")]
    Equal,
    #[strum(serialize = "!=")]
    NotEqual,
    #[strum(serialize = "<")]
    Less,
    #[strum(serialize = "<=")]
    LessOrEqual,
    #[strum(serialize = ">")]
    Greater,
    #[strum(serialize = ">=")]
    GreaterOrEqual,
}

/// The numeric types come first, in the order of widening.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[strum(serialize_all = "lowercase")]
pub enum Type {
    Int,
    Long,
    Float,
    Double,
    Boolean,
    #[strum(serialize = "String")]
    String,
    #[strum(to_string = "List", serialize = "ArrayList")]
    List,
    #[strum(to_string = "Map", serialize = "HashMap")]
    Map,
    Def,
    /// This variant and the later ones are numbers or `null`. Only a `Convert` from semantics version 5 has them.
    #[strum(to_string = "java.lang.Integer")]
    BoxedInt,
    #[strum(to_string = "java.lang.Long")]
    BoxedLong,
    #[strum(to_string = "java.lang.Float")]
    BoxedFloat,
    #[strum(to_string = "java.lang.Double")]
    BoxedDouble,
}

impl Type {
    pub fn find_boxed_type(class: &str) -> Option<Self> {
        format!("java.lang.{class}").parse().ok()
    }

    pub fn get_unboxed_type(self) -> Self {
        match self {
            Self::BoxedInt => Self::Int,
            Self::BoxedLong => Self::Long,
            Self::BoxedFloat => Self::Float,
            Self::BoxedDouble => Self::Double,
            _ => self,
        }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[strum(serialize_all = "camelCase")]
pub enum Method {
    Add,
    AddAll,
    Clear,
    CompareTo,
    Contains,
    ContainsKey,
    EndsWith,
    Equals,
    Get,
    GetOrDefault,
    IndexOf,
    IsEmpty,
    Length,
    Put,
    PutAll,
    PutIfAbsent,
    Remove,
    Size,
    StartsWith,
    ToString,
    Abs,
    Ceil,
    Floor,
    Max,
    Min,
    Round,
}

impl Method {
    pub fn get_argument_count(self) -> usize {
        use Method::*;
        match self {
            Clear | IsEmpty | Length | Size | ToString => 0,
            GetOrDefault | Put | PutIfAbsent | Max | Min => 2,
            _ => 1,
        }
    }

    /// Returns whether this is a function of `Math`, whose receiver on the stack is `null`.
    pub fn is_static(self) -> bool {
        use Method::*;
        matches!(self, Abs | Ceil | Floor | Max | Min | Round)
    }
}
