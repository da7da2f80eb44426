//! The result of a read-only script for one row.

use std::borrow::Cow;

use freshdex_core::operation::{ScriptError, ScriptErrorKind};
use freshdex_core::{Error, Result};

use crate::heap::Heap;
use crate::value::Value;

/// A value that is neither a collection nor `null`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ScriptValue<'a> {
    Boolean(bool),
    Integer(i64),
    Float(f64),
    /// Milliseconds since the epoch.
    Date(i64),
    String(&'a str),
}

impl<'a> ScriptValue<'a> {
    #[inline(always)]
    pub(super) fn from_scalar(value: Value<'a>) -> Option<Self> {
        Some(match value {
            Value::Boolean(boolean) => Self::Boolean(boolean),
            Value::Int(int) => Self::Integer(int.into()),
            Value::Long(long) => Self::Integer(long),
            Value::Float(float) => Self::Float(float.into()),
            Value::Double(double) => Self::Float(double),
            Value::Date(millis) => Self::Date(millis),
            Value::String(text) => Self::String(text),
            _ => return None,
        })
    }

    /// A boolean is 0 or 1, and a date is its milliseconds.
    #[inline]
    pub fn to_number(self) -> Result<f64> {
        match self {
            Self::Boolean(boolean) => Ok(u8::from(boolean).into()),
            Self::Integer(integer) | Self::Date(integer) => Ok(integer as f64),
            Self::Float(float) => Ok(float),
            Self::String(text) => Err(Error::invalid_request(format!(
                "the script must return a number, but returned the string [{text:.100}]"
            ))),
        }
    }

    /// Returns Java's `toString`.
    pub fn to_text(self) -> Cow<'a, str> {
        let value = match self {
            Self::Boolean(boolean) => Value::Boolean(boolean),
            Self::Integer(integer) => Value::Long(integer),
            Self::Float(float) => Value::Double(float),
            Self::Date(millis) => Value::Date(millis),
            Self::String(text) => Value::String(text),
        };
        value.format_scalar().unwrap_or_default()
    }
}

#[derive(Clone, Copy)]
pub struct ScriptOutput<'heap, 'a> {
    pub(super) heap: &'heap Heap<'a>,
    pub(super) value: Value<'a>,
}

impl<'a> ScriptOutput<'_, 'a> {
    #[inline]
    pub fn expect_number(self) -> Result<f64, ScriptError> {
        self.value.expect_double()
    }

    #[inline]
    pub fn expect_boolean(self) -> Result<bool, ScriptError> {
        self.value.expect_boolean()
    }

    #[inline]
    pub fn expect_string(self) -> Result<&'a str, ScriptError> {
        self.value.expect_string()
    }

    /// Returns the elements of a list, or else the result itself.
    #[inline]
    fn get_elements(&self) -> &[Value<'a>] {
        match &self.value {
            Value::List(index) => &self.heap.lists[*index].content,
            value => std::slice::from_ref(value),
        }
    }

    /// Iterates over the elements of a list, or else the result itself. It skips `null`.
    #[inline]
    pub fn list_values(&self) -> impl Iterator<Item = Result<ScriptValue<'a>, ScriptError>> {
        let elements = self
            .get_elements()
            .iter()
            .filter(|value| !matches!(value, Value::Null));
        elements.map(|&value| {
            ScriptValue::from_scalar(value).ok_or_else(|| {
                value.create_type_error(ScriptErrorKind::ClassCastException, "get a value from")
            })
        })
    }

    /// Appends a JSON array with the elements of a list, or else with the result itself.
    pub fn write_array(self, output: &mut Vec<u8>) -> Result<(), ScriptError> {
        output.push(b'[');
        for (index, &element) in self.get_elements().iter().enumerate() {
            output.extend((index > 0).then_some(b','));
            self.heap.write_json(output, element, 0)?;
        }
        output.push(b']');
        Ok(())
    }
}
