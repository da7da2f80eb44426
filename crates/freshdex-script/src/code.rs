//! The logged form of a script. Each variant's index is part of the format in `docs/formats/script.md`.

use freshdex_core::{Error, Result};
use serde::{Deserialize, Serialize};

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
