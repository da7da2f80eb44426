//! The methods of strings. Offsets are in UTF-16 code units, as in Java.

use std::borrow::Cow;

use freshdex_core::operation::SemanticsVersion;
use smallvec::SmallVec;

use super::collections::resolve_range;
use super::create_receiver_error;
use crate::builtin::Builtin;
use crate::heap::{ELEMENT_WORK_BYTES, Origin};
use crate::interpreter::Run;
use crate::value::{ScriptResult, Value};

type TextParts<'a> = SmallVec<[Cow<'a, str>; 2]>;

impl<'a> Run<'_, 'a> {
    /// Returns Java's `String.valueOf` of each of `values`, concatenated.
    pub(crate) fn concatenate_values(&mut self, values: &[Value<'a>]) -> ScriptResult<Value<'a>> {
        let mut parts = TextParts::new();
        for &value in values {
            self.append_text(&mut parts, value, 0)?;
        }
        (self.heap).create_string(&SmallVec::<[&str; 2]>::from_iter(
            parts.iter().map(Cow::as_ref),
        ))
    }

    fn append_text(
        &mut self,
        parts: &mut TextParts<'a>,
        value: Value<'a>,
        depth: u32,
    ) -> ScriptResult<()> {
        let formats_collections = self.heap.semantics >= SemanticsVersion::V4;
        let (elements, [start, separator, end]) = match value {
            Value::List(_) if formats_collections => (self.read_elements(value)?, ["[", ", ", "]"]),
            Value::Map(_) | Value::Source if formats_collections => {
                let entries = self.invoke_collection_method(Builtin::EntrySet, &[value])?;
                (self.read_elements(entries)?, ["{", ", ", "}"])
            }
            Value::Entry(_) if formats_collections => {
                let key = self.invoke_collection_method(Builtin::GetKey, &[value])?;
                (
                    vec![
                        key,
                        self.invoke_collection_method(Builtin::GetValue, &[value])?,
                    ],
                    ["", "=", ""],
                )
            }
            _ => return value.format_scalar().map(|text| parts.push(text)),
        };
        self.heap.count_element(depth)?;
        self.heap.count_collection(4 * elements.len())?;
        parts.push(start.into());
        let element_depth = depth + u32::from(!matches!(value, Value::Entry(_)));
        for (index, element) in elements.into_iter().enumerate() {
            parts.extend((index > 0).then_some(separator.into()));
            self.append_text(parts, element, element_depth)?;
        }
        parts.push(end.into());
        Ok(())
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
        let read_argument = |index: usize| self.heap.read_string(operands[index]);
        let result = match builtin {
            Substring => {
                let units = Vec::from_iter(text.encode_utf16());
                let end = operands
                    .get(2)
                    .copied()
                    .unwrap_or(Value::Int(units.len() as i32));
                String::from_utf16_lossy(&units[resolve_range(operands[1], end, units.len())?])
            }
            ToLowerCase => text.to_lowercase(),
            ToUpperCase => text.to_uppercase(),
            Trim => text.trim_matches(|character| character <= ' ').to_owned(),
            Replace => {
                let (pattern, replacement) = (read_argument(1)?, read_argument(2)?);
                self.heap
                    .count_work(text.matches(pattern).count() * replacement.len())?;
                text.replace(pattern, replacement)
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
                return self.create_counted_list(parts, Origin::Script);
            }
            _ => {
                let add_unit =
                    |hash: i32, unit: u16| hash.wrapping_mul(31).wrapping_add(unit.into());
                return Ok(Value::Int(text.encode_utf16().fold(0, add_unit)));
            }
        };
        self.heap.create_string(&[&result])
    }

    fn join_elements(&self, list: Value<'a>, separator: Value<'a>) -> ScriptResult<Value<'a>> {
        let separator = separator.expect_string()?;
        let texts = (self
            .read_elements(list)?
            .into_iter()
            .map(Value::format_scalar))
        .collect::<ScriptResult<Vec<_>>>()?;
        let parts = texts.iter().flat_map(|text| [separator, text]).skip(1);
        self.heap.create_string(&Vec::from_iter(parts))
    }
}
