//! The methods of strings. Offsets are in UTF-16 code units, as in Java.

use std::borrow::Cow;

use freshdex_core::operation::SemanticsVersion;
use smallvec::SmallVec;

use super::collections::resolve_range;
use super::create_receiver_error;
use crate::builtin::Builtin;
use crate::heap::{ELEMENT_WORK_BYTES, Origin};
use crate::interpreter::Run;
use crate::value::{ScriptResult, Value, create_argument_error};

type TextParts<'a> = SmallVec<[Cow<'a, str>; 2]>;
/// A stack of the values that remain to be formatted, each with its depth.
type PendingValues<'a> = SmallVec<[(Value<'a>, u32); 2]>;

/// Maps the characters that Java's `equalsIgnoreCase` takes as equal to the same one.
fn fold_case(character: char) -> Option<char> {
    let mut uppercase = character.to_uppercase();
    let simple_uppercase = uppercase.next().filter(|_| uppercase.len() == 0);
    simple_uppercase.unwrap_or(character).to_lowercase().next()
}

impl<'a> Run<'_, 'a> {
    /// Returns Java's `String.valueOf` of each of `values`, concatenated.
    ///
    /// It does not recurse: before semantics version 5, only the work limit ends a chain of entries.
    pub(crate) fn concatenate_values(&mut self, values: &[Value<'a>]) -> ScriptResult<Value<'a>> {
        let mut parts = TextParts::new();
        let mut pending_values =
            PendingValues::from_iter(values.iter().rev().map(|&value| (value, 0)));
        while let Some((value, depth)) = pending_values.pop() {
            if !self.expand_collection(&mut pending_values, value, depth)? {
                parts.push(self.heap.format_scalar(value)?);
            }
        }
        (self.heap).create_string(&SmallVec::<[&str; 2]>::from_iter(
            parts.iter().map(Cow::as_ref),
        ))
    }

    /// Pushes the elements and delimiters of `value`, or returns false if it is no collection.
    fn expand_collection(
        &mut self,
        pending_values: &mut PendingValues<'a>,
        value: Value<'a>,
        depth: u32,
    ) -> ScriptResult<bool> {
        let (elements, [start, separator, end]) = match value {
            _ if self.heap.semantics < SemanticsVersion::V4 => return Ok(false),
            Value::List(_) => (self.read_elements(value)?, ["[", ", ", "]"]),
            Value::Map(_) | Value::Source => {
                let entries = self.invoke_collection_method(Builtin::EntrySet, &[value])?;
                (self.read_elements(entries)?, ["{", ", ", "}"])
            }
            Value::Entry(_) => {
                let key = self.invoke_collection_method(Builtin::GetKey, &[value])?;
                (
                    vec![
                        key,
                        self.invoke_collection_method(Builtin::GetValue, &[value])?,
                    ],
                    ["", "=", ""],
                )
            }
            _ => return Ok(false),
        };
        self.heap.count_element(depth)?;
        self.heap.count_collection(4 * elements.len())?;
        let adds_level = match (value, elements.last()) {
            (Value::Entry(_), Some(Value::Entry(_))) => self.heap.has_version_5(),
            _ => !matches!(value, Value::Entry(_)),
        };
        pending_values.push((Value::String(end), depth));
        for (index, element) in elements.into_iter().enumerate().rev() {
            pending_values.push((element, depth + u32::from(adds_level)));
            pending_values.extend((index > 0).then_some((Value::String(separator), depth)));
        }
        pending_values.push((Value::String(start), depth));
        Ok(true)
    }

    pub(super) fn invoke_string_method(
        &mut self,
        builtin: Builtin,
        operands: &[Value<'a>],
    ) -> ScriptResult<Value<'a>> {
        use Builtin::*;
        let text = match (builtin, operands) {
            (Format, &[value]) => return self.concatenate_values(&[value]),
            (Join, &[list, separator]) | (JoinStrings, &[separator, list]) => {
                return self.join_elements(list, separator);
            }
            (HashCode, &[Value::Int(int)]) => return Ok(Value::Int(int)),
            (HashCode, &[Value::Long(long)]) => {
                return Ok(Value::Int((long ^ (long >> 32)) as i32));
            }
            (_, &[receiver @ Value::String(_), ..]) => self.heap.read_string(receiver)?,
            _ => return Err(create_receiver_error(operands[0], builtin)),
        };
        self.check_surrogate_halves(builtin, text, &operands[1..])?;
        let read_argument = |index: usize| self.heap.read_string(operands[index]);
        let result = match builtin {
            Substring => {
                let units = self.heap.get_utf16_units(text);
                let end = operands
                    .get(2)
                    .copied()
                    .unwrap_or(Value::Int(units.len() as i32));
                let range = resolve_range(operands[1], end, units.len())?;
                return self.heap.create_utf16_string(&units[range]);
            }
            ToLowerCase => text.to_lowercase(),
            ToUpperCase => text.to_uppercase(),
            Trim => text.trim_matches(|character| character <= ' ').to_owned(),
            Replace => {
                let (pattern, replacement) = (read_argument(1)?, read_argument(2)?);
                self.heap
                    .count_work(text.matches(pattern).count() * replacement.len())?;
                // It also matches between the halves of a surrogate pair.
                if pattern.is_empty() && self.heap.has_version_5() {
                    let separator = self.heap.get_utf16_units(replacement);
                    let mut units = separator.clone();
                    for unit in self.heap.get_utf16_units(text) {
                        units.push(unit);
                        units.extend(&separator);
                    }
                    return self.heap.create_utf16_string(&units);
                }
                text.replace(pattern, replacement)
            }
            EqualsIgnoreCase if self.heap.has_version_5() && operands[1] != Value::Null => {
                let [left, right] =
                    [text, read_argument(1)?].map(|text| text.chars().map(fold_case));
                return Ok(Value::Boolean(left.eq(right)));
            }
            EqualsIgnoreCase => {
                return Ok(Value::Boolean(
                    operands[1] != Value::Null
                        && text.to_lowercase() == read_argument(1)?.to_lowercase(),
                ));
            }
            SplitOnToken => {
                let parts = match read_argument(1)? {
                    "" => vec![Value::String(text)],
                    token => {
                        self.heap
                            .count_work(text.matches(token).count() * ELEMENT_WORK_BYTES)?;
                        text.split(token).map(Value::String).collect()
                    }
                };
                let origin = match self.heap.has_version_5() {
                    true => Origin::Array,
                    false => Origin::Script,
                };
                return self.create_counted_list(parts, origin);
            }
            _ => return Ok(Value::Int(self.heap.compute_hash(text))),
        };
        self.heap.restore_surrogate_halves(text, &result)
    }

    /// Fails if the result of a method of `text` depends on which half of a surrogate pair a U+FFFD stands for. The other
    /// uses of these methods neither add nor remove a U+FFFD.
    fn check_surrogate_halves(
        &self,
        builtin: Builtin,
        text: &str,
        arguments: &[Value<'a>],
    ) -> ScriptResult<()> {
        let has_half = self.heap.may_have_surrogate_half(text);
        let is_affected = |argument: &Value<'a>| {
            matches!(argument, Value::String(argument) if self.heap.may_have_surrogate_half(argument)
                || (has_half && argument.contains(char::REPLACEMENT_CHARACTER)))
        };
        if (has_half && builtin == Builtin::SplitOnToken) || arguments.iter().any(is_affected) {
            return Err(create_argument_error(format!(
                "[{}] does not support this use of a string with half of a surrogate pair",
                builtin.get_name()
            )));
        }
        Ok(())
    }

    fn join_elements(&self, list: Value<'a>, separator: Value<'a>) -> ScriptResult<Value<'a>> {
        let separator = separator.expect_string()?;
        let texts = (self
            .read_elements(list)?
            .into_iter()
            .map(|value| self.heap.format_scalar(value)))
        .collect::<ScriptResult<Vec<_>>>()?;
        let parts = texts.iter().flat_map(|text| [separator, text]).skip(1);
        self.heap.create_string(&Vec::from_iter(parts))
    }
}
