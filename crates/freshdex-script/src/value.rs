//! The values of a running script, with Java's conversions.

use std::borrow::Cow;
use std::fmt::{Debug, LowerExp};

use freshdex_core::FieldId;
use freshdex_core::date::format_date;
use freshdex_core::operation::{ScriptError, ScriptErrorKind};

use crate::code::Type;

pub type ScriptResult<T> = Result<T, ScriptError>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    Null,
    Boolean(bool),
    Int(i32),
    Long(i64),
    Float(f32),
    Double(f64),
    String(&'a str),
    /// The text of a JSON number beyond the range of `long` or `double`, which can only be copied.
    BigNumber(&'a str),
    /// An index of the heap's lists.
    List(usize),
    /// An index of the heap's maps.
    Map(usize),
    /// `ctx`
    Context,
    /// The stored row, which is `ctx._source` until the script assigns that. Its members are read on demand.
    Source,
    /// An entry of a map: an index of the heap's entry table.
    Entry(usize),
    /// An index of the heap's stream steps. Before semantics version 5, a stream or an optional is a list.
    Stream(usize),
    /// The index of a list of the heap that has at most one element.
    Optional(usize),
    /// Has the number of parameters.
    Lambda(u8, CodeRange),
    /// Milliseconds since the epoch, in UTC. Only a search has this variant and the later ones.
    Date(i64),
    /// The cell of a `geo_point`.
    Point(i64),
    /// `doc`
    Document,
    /// `doc[name]`, whose values are those of the current row.
    Field(FieldId),
    /// An index of the columns of a batch, which have one value per row.
    Column(usize),
}

/// The body of a function or a lambda.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CodeRange {
    pub offset: u32,
    pub length: u32,
}

#[cold]
pub fn create_error(kind: ScriptErrorKind, reason: impl Into<String>) -> ScriptError {
    ScriptError {
        kind,
        reason: reason.into(),
    }
}

pub fn create_argument_error(reason: impl Into<String>) -> ScriptError {
    create_error(ScriptErrorKind::IllegalArgumentException, reason)
}

impl<'a> Value<'a> {
    /// Returns an `int` if `integer` fits, as OpenSearch's JSON parser does.
    pub fn from_integer(integer: i64) -> Self {
        i32::try_from(integer).map_or(Self::Long(integer), Self::Int)
    }

    pub fn from_json_number(text: &'a str) -> Self {
        let number = match text.contains(['.', 'e', 'E']) {
            true => (text.parse().ok().filter(|double: &f64| double.is_finite())).map(Self::Double),
            false => text.parse().ok().map(Self::from_integer),
        };
        number.unwrap_or(Self::BigNumber(text))
    }

    pub fn get_type(self) -> Type {
        match self {
            Self::Null
            | Self::BigNumber(_)
            | Self::Entry(_)
            | Self::Stream(_)
            | Self::Optional(_)
            | Self::Lambda(..)
            | Self::Date(_)
            | Self::Point(_)
            | Self::Column(_) => Type::Def,
            Self::Boolean(_) => Type::Boolean,
            Self::Int(_) => Type::Int,
            Self::Long(_) => Type::Long,
            Self::Float(_) => Type::Float,
            Self::Double(_) => Type::Double,
            Self::String(_) => Type::String,
            Self::List(_) | Self::Field(_) => Type::List,
            Self::Map(_) | Self::Context | Self::Source | Self::Document => Type::Map,
        }
    }

    /// Returns the error for an `action` that this value does not support.
    #[cold]
    pub fn create_type_error(self, kind: ScriptErrorKind, action: &str) -> ScriptError {
        let description = match self {
            Self::Null => {
                return create_error(
                    ScriptErrorKind::NullPointerException,
                    format!("cannot {action} null"),
                );
            }
            Self::BigNumber(text) => format!("{text:.40}"),
            Self::Context => "ctx".to_owned(),
            Self::Source => "ctx._source".to_owned(),
            Self::Point(_) => "GeoPoint".to_owned(),
            Self::Entry(_) => "Map.Entry".to_owned(),
            Self::Stream(_) => "Stream".to_owned(),
            Self::Optional(_) => "Optional".to_owned(),
            Self::Date(_) => "ZonedDateTime".to_owned(),
            _ => self.get_type().to_string(),
        };
        create_error(kind, format!("cannot {action} [{description}]"))
    }

    #[cold]
    pub fn create_cast_error(self, target: Type) -> ScriptError {
        self.create_type_error(
            ScriptErrorKind::ClassCastException,
            &format!("get a [{target}] from"),
        )
    }

    /// An explicit cast. An integer wraps around, and a fraction is truncated and saturates.
    pub fn cast_to(self, target: Type) -> ScriptResult<Self> {
        Ok(match (self, target) {
            _ if target == Type::Def || target == self.get_type() => self,
            (Self::Null, Type::String | Type::List | Type::Map) => self,
            (Self::Int(int), _) if target <= Type::Double => {
                Self::Long(int.into()).cast_to(target)?
            }
            (Self::Float(float), _) if target <= Type::Double => {
                Self::Double(float.into()).cast_to(target)?
            }
            (Self::Long(long), Type::Int) => Self::Int(long as i32),
            (Self::Long(long), Type::Float) => Self::Float(long as f32),
            (Self::Long(long), Type::Double) => Self::Double(long as f64),
            (Self::Double(double), Type::Int) => Self::Int(double as i32),
            (Self::Double(double), Type::Long) => Self::Long(double as i64),
            (Self::Double(double), Type::Float) => Self::Float(double as f32),
            _ => return Err(self.create_cast_error(target)),
        })
    }

    /// An implicit conversion, which fails for a narrower type. A boxed type takes no other number.
    pub fn convert_to(self, target: Type) -> ScriptResult<Self> {
        if target > Type::Def {
            return match self == Self::Null || self.get_type() == target.get_unboxed_type() {
                true => Ok(self),
                false => Err(self.create_cast_error(target)),
            };
        }
        if target <= Type::Double && self.get_type() > target {
            return Err(self.create_cast_error(target));
        }
        self.cast_to(target)
    }

    pub fn expect_boolean(self) -> ScriptResult<bool> {
        match self {
            Self::Boolean(boolean) => Ok(boolean),
            _ => Err(self.create_cast_error(Type::Boolean)),
        }
    }

    pub fn expect_int(self) -> ScriptResult<i32> {
        match self {
            Self::Int(int) => Ok(int),
            _ => Err(self.create_cast_error(Type::Int)),
        }
    }

    pub fn expect_long(self) -> ScriptResult<i64> {
        match self {
            Self::Int(int) => Ok(int.into()),
            Self::Long(long) => Ok(long),
            _ => Err(self.create_cast_error(Type::Long)),
        }
    }

    /// Returns the index of a list.
    pub fn expect_list(self) -> ScriptResult<usize> {
        match self {
            Self::List(index) => Ok(index),
            _ => Err(self.create_cast_error(Type::List)),
        }
    }

    #[inline]
    pub fn expect_double(self) -> ScriptResult<f64> {
        match self {
            Self::Int(int) => Ok(int.into()),
            Self::Long(long) => Ok(long as f64),
            Self::Float(float) => Ok(float.into()),
            Self::Double(double) => Ok(double),
            _ => Err(self.create_cast_error(Type::Double)),
        }
    }

    pub fn expect_string(self) -> ScriptResult<&'a str> {
        match self {
            Self::String(text) => Ok(text),
            _ => Err(self.create_cast_error(Type::String)),
        }
    }

    /// Returns Java's `String.valueOf` of a value that is no collection.
    pub fn format_scalar(self) -> ScriptResult<Cow<'a, str>> {
        Ok(match self {
            Self::Null => "null".into(),
            Self::Boolean(boolean) => boolean.to_string().into(),
            Self::Int(int) => int.to_string().into(),
            Self::Long(long) => long.to_string().into(),
            Self::Float(float) => format_float(float).into(),
            Self::Double(double) => format_float(double).into(),
            Self::String(text) | Self::BigNumber(text) => text.into(),
            Self::Date(millis) => format_date(millis).into(),
            _ => return Err(self.create_cast_error(Type::String)),
        })
    }
}

/// Returns the text of a subnormal number whose shortest one has a single digit. Java then prints the nearest two.
pub fn format_subnormal(value: Value<'_>) -> Option<String> {
    let [shortest_text, text] = match value {
        Value::Float(float) if float.is_subnormal() => {
            [format!("{float:E}"), format!("{float:.1E}")]
        }
        Value::Double(double) if double.is_subnormal() => {
            [format!("{double:E}"), format!("{double:.1E}")]
        }
        _ => return None,
    };
    (!shortest_text.contains('.')).then_some(text)
}

/// Returns Java's `Double.toString` or `Float.toString`.
fn format_float(float: impl Into<f64> + Copy + Debug + LowerExp) -> String {
    let magnitude = float.into().abs();
    if magnitude == 0.0 || (1e-3..1e7).contains(&magnitude) {
        return format!("{float:?}");
    }
    let text = format!("{float:e}");
    match text.split_once('e') {
        Some((digits, exponent)) if digits.contains('.') => format!("{digits}E{exponent}"),
        Some((digit, exponent)) => format!("{digit}.0E{exponent}"),
        None => text.replace("inf", "Infinity"),
    }
}
