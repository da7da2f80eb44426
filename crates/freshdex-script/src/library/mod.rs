//! Implements each [`Builtin`]. As in [`crate::methods`], the results are Java's, and each visited element counts as work.

mod collections;
mod dates;
mod lazy_streams;
pub(crate) mod numbers;
mod streams;
mod strings;

use freshdex_core::operation::{ScriptError, ScriptErrorKind};

pub(crate) use self::lazy_streams::StreamStep;
use crate::builtin::Builtin;
use crate::code::{Class, Method, Type};
use crate::heap::{ELEMENT_WORK_BYTES, Origin};
use crate::interpreter::{Run, create_code_error};
use crate::value::{ScriptResult, Value, create_argument_error};

#[cold]
fn create_receiver_error(receiver: Value<'_>, builtin: Builtin) -> ScriptError {
    receiver.create_type_error(
        ScriptErrorKind::IllegalArgumentException,
        &format!("call [{}] on", builtin.get_name()),
    )
}

fn has_class(value: Value<'_>, class: Class) -> bool {
    value.get_type()
        == match class {
            Class::Number => {
                return value.get_type() <= Type::Double || matches!(value, Value::BigNumber(_));
            }
            Class::Integer => Type::Int,
            Class::Long => Type::Long,
            Class::Float => Type::Float,
            Class::Double => Type::Double,
            Class::Boolean => Type::Boolean,
            Class::String => Type::String,
            Class::List => Type::List,
            Class::Map => Type::Map,
        }
}

impl<'a> Run<'_, 'a> {
    pub fn is_instance(&self, value: Value<'a>, class: Class) -> ScriptResult<bool> {
        match (value, class) {
            (Value::List(list), Class::List) if self.heap.find_live_view(list).is_some() => {
                // The code does not tell `Collection`, which a view is, from `List`, which it is not.
                Err(create_argument_error(
                    "[instanceof] does not support the result of [keySet], [values] or [entrySet]; copy it with [new ArrayList(...)]",
                ))
            }
            (Value::List(list), _) if self.heap.lists[list].origin == Origin::Array => Ok(false),
            _ => Ok(has_class(value, class)),
        }
    }

    pub fn invoke_builtin(
        &mut self,
        builtin: Builtin,
        operands: &[Value<'a>],
    ) -> ScriptResult<Value<'a>> {
        if !builtin.get_operand_counts().contains(&operands.len()) {
            return Err(create_code_error());
        }
        let argument = operands.get(1).copied().unwrap_or(Value::Null);
        match (operands.first(), builtin) {
            (Some(&Value::Stream(stream)), _) => self.invoke_lazy_method(stream, builtin, argument),
            (Some(&Value::Optional(list)), _) => {
                self.invoke_optional_method(list, builtin, argument)
            }
            (Some(&list @ Value::List(_)), Builtin::Stream) if self.heap.has_version_5() => {
                self.create_stream(builtin, list, argument, Type::Def)
            }
            _ if builtin < Builtin::Stream => self.invoke_collection_method(builtin, operands),
            _ if builtin < Builtin::Substring => self.invoke_stream_method(builtin, operands),
            _ if builtin < Builtin::ParseInt => self.invoke_string_method(builtin, operands),
            _ if builtin < Builtin::ParseDate => self.invoke_number_method(builtin, operands),
            _ => dates::invoke_date_method(builtin, operands),
        }
    }

    /// Evaluates `receiver.name` as `receiver.getName()`.
    pub fn call_getter(&mut self, receiver: Value<'a>, name: Value<'a>) -> ScriptResult<Value<'a>> {
        let name = self.heap.read_string(name)?;
        let builtin = match name {
            "key" => Builtin::GetKey,
            "value" => Builtin::GetValue,
            _ => dates::find_getter(name).ok_or_else(|| {
                create_argument_error(format!("the getter [{name:.100}] is not supported"))
            })?,
        };
        self.invoke_builtin(builtin, &[receiver])
    }

    /// Java's `compareTo`.
    pub fn compare_values(&mut self, left: Value<'a>, right: Value<'a>) -> ScriptResult<i32> {
        let ordering = match (left, right) {
            (Value::String(_), _) => {
                return self
                    .call_method(left, Method::CompareTo, [right, Value::Null])?
                    .expect_int();
            }
            (Value::Boolean(left), Value::Boolean(right)) => left.cmp(&right),
            (Value::Date(left), Value::Date(right)) => left.cmp(&right),
            (Value::Int(_) | Value::Long(_), Value::Int(_) | Value::Long(_)) => {
                left.expect_long()?.cmp(&right.expect_long()?)
            }
            _ => {
                // The sign of a NaN depends on the platform.
                let [left, right] = [left.expect_double()?, right.expect_double()?].map(|double| {
                    if double.is_nan() {
                        f64::NAN.abs()
                    } else {
                        double
                    }
                });
                left.total_cmp(&right)
            }
        };
        Ok(ordering as i32)
    }

    /// Returns a copy of the elements of `list`, which a lambda therefore cannot change.
    fn read_elements(&self, list: Value<'a>) -> ScriptResult<Vec<Value<'a>>> {
        let elements = self.heap.get_elements(list.expect_list()?)?;
        self.heap.count_work(elements.len() * ELEMENT_WORK_BYTES)?;
        Ok(elements.into_owned())
    }

    pub fn create_counted_list(
        &mut self,
        elements: Vec<Value<'a>>,
        origin: Origin,
    ) -> ScriptResult<Value<'a>> {
        self.heap.count_collection(elements.len())?;
        Ok(self.heap.create_list(elements, origin))
    }

    /// `comparator` is a lambda, or `null` for the natural order.
    fn compare_with(
        &mut self,
        comparator: Value<'a>,
        left: Value<'a>,
        right: Value<'a>,
    ) -> ScriptResult<i32> {
        self.heap.count_work(ELEMENT_WORK_BYTES)?;
        match comparator {
            Value::Null => self.compare_values(left, right),
            _ => self.call_lambda(comparator, &[left, right])?.expect_int(),
        }
    }

    /// A stable merge sort. The standard library's may change its comparisons, which count as work, and panics for an
    /// inconsistent `comparator`.
    fn sort_elements(
        &mut self,
        elements: &mut [Value<'a>],
        comparator: Value<'a>,
    ) -> ScriptResult<()> {
        if elements.len() < 2 {
            return Ok(());
        }
        let middle = elements.len() / 2;
        self.sort_elements(&mut elements[..middle], comparator)?;
        self.sort_elements(&mut elements[middle..], comparator)?;
        let left_elements = Vec::from(&elements[..middle]);
        let (mut output_index, mut right_index) = (0, middle);
        for left in left_elements {
            while right_index < elements.len()
                && self.compare_with(comparator, elements[right_index], left)? < 0
            {
                elements[output_index] = elements[right_index];
                (output_index, right_index) = (output_index + 1, right_index + 1);
            }
            elements[output_index] = left;
            output_index += 1;
        }
        Ok(())
    }
}
