//! Streams and optionals. Each step runs at once and yields a list, and an optional is a list of at most one element.
//!
//! From semantics version 5 on, this has only the methods of lists and the reductions of [`super::lazy_streams`].

use freshdex_core::operation::ScriptErrorKind;

use super::create_receiver_error;
use crate::arithmetic::apply_numeric_operator;
use crate::builtin::Builtin;
use crate::code::{BinaryOperator, Type};
use crate::heap::Origin;
use crate::interpreter::Run;
use crate::value::{ScriptResult, Value, create_error};

/// The compensated sum of Java's `DoubleStream`.
fn sum_doubles(elements: &[Value<'_>]) -> ScriptResult<f64> {
    let (mut sum, mut error, mut simple_sum) = (0.0, 0.0, 0.0);
    for element in elements {
        let double = element.expect_double()?;
        let term = double - error;
        (sum, error) = (sum + term, (sum + term - sum) - term);
        simple_sum += double;
    }
    Ok(Some(sum - error)
        .filter(|sum: &f64| !sum.is_nan())
        .unwrap_or(simple_sum))
}

fn expect_element(element: Option<Value<'_>>) -> ScriptResult<Value<'_>> {
    element.ok_or_else(|| {
        create_error(
            ScriptErrorKind::NoSuchElementException,
            "no value is present",
        )
    })
}

impl<'a> Run<'_, 'a> {
    pub(super) fn invoke_stream_method(
        &mut self,
        builtin: Builtin,
        operands: &[Value<'a>],
    ) -> ScriptResult<Value<'a>> {
        use Builtin::*;
        let (receiver, list) = match operands.first() {
            // The only collector.
            None => return Ok(Value::Null),
            Some(&receiver @ Value::List(list)) => (receiver, list),
            Some(&receiver) => return Err(create_receiver_error(receiver, builtin)),
        };
        let argument = operands.get(1).copied().unwrap_or(Value::Null);
        let mut elements = self.read_elements(receiver)?;
        let mut origin = match self.heap.lists[list].origin {
            origin @ Origin::Stream(_) => origin,
            _ => Origin::Script,
        };
        match builtin {
            Stream => origin = Origin::Stream(Type::Def),
            Filter => {
                let mut flags = self.map_elements(elements.clone(), argument)?.into_iter();
                flags
                    .as_slice()
                    .iter()
                    .try_for_each(|flag| flag.expect_boolean().map(drop))?;
                elements.retain(|_| flags.next() == Some(Value::Boolean(true)));
            }
            Map | MapToInt | MapToLong | MapToDouble => {
                let element_type = match (builtin, origin) {
                    (MapToInt, _) => Type::Int,
                    (MapToLong, _) => Type::Long,
                    (MapToDouble, _) => Type::Double,
                    (_, Origin::Stream(element_type)) => element_type,
                    _ => return Err(create_receiver_error(receiver, builtin)),
                };
                let results = self.map_elements(elements, argument)?.into_iter();
                elements = results
                    .map(|result| result.convert_to(element_type))
                    .collect::<ScriptResult<_>>()?;
                origin = Origin::Stream(element_type);
            }
            FlatMap => {
                for stream in self.map_elements(std::mem::take(&mut elements), argument)? {
                    elements.extend(self.read_elements(stream)?);
                }
            }
            Distinct => {
                let distinct = self
                    .create_counted_list(Vec::new(), origin)?
                    .expect_list()?;
                for element in elements {
                    if self.find_index(distinct, element)?.is_none() {
                        self.heap.lists[distinct].content.push(element);
                    }
                }
                return Ok(Value::List(distinct));
            }
            Sorted => self.sort_elements(&mut elements, argument)?,
            Limit | Skip => {
                let count = super::collections::resolve_range(
                    Value::Int(0),
                    Value::Int(argument.expect_long()?.clamp(-1, elements.len() as i64) as i32),
                    elements.len(),
                )?;
                match builtin {
                    Limit => elements.truncate(count.end),
                    _ => drop(elements.drain(count)),
                }
            }
            AnyMatch | AllMatch | NoneMatch | Find => {
                for element in elements {
                    if self.call_lambda(argument, &[element])?.expect_boolean()?
                        != (builtin == AllMatch)
                    {
                        return Ok(if builtin == Find {
                            element
                        } else {
                            Value::Boolean(builtin == AnyMatch)
                        });
                    }
                }
                return Ok(if builtin == Find {
                    Value::Null
                } else {
                    Value::Boolean(builtin != AnyMatch)
                });
            }
            FindFirst => elements.truncate(1),
            Count => return Ok(Value::Long(elements.len() as i64)),
            Sum => {
                let zero = match origin {
                    Origin::Stream(Type::Double) => {
                        return sum_doubles(&elements).map(Value::Double);
                    }
                    Origin::Stream(Type::Def) => {
                        return Err(create_receiver_error(receiver, builtin));
                    }
                    Origin::Stream(element_type) => Value::Int(0).cast_to(element_type)?,
                    _ => Value::Double(0.0),
                };
                return (elements.into_iter()).try_fold(zero, |sum, term| {
                    apply_numeric_operator(BinaryOperator::Add, sum, term)
                });
            }
            Average if !elements.is_empty() => {
                elements = vec![Value::Double(
                    sum_doubles(&elements)? / elements.len() as f64,
                )]
            }
            Min | Max | MinElement | MaxElement => {
                let sign = if matches!(builtin, Min | MinElement) {
                    -1
                } else {
                    1
                };
                let mut best = None;
                for element in elements {
                    best = match best {
                        Some(best)
                            if self.compare_with(argument, element, best)?.signum() != sign =>
                        {
                            Some(best)
                        }
                        _ => Some(element),
                    };
                }
                if matches!(builtin, MinElement | MaxElement) {
                    return expect_element(best);
                }
                elements = Vec::from_iter(best);
            }
            Collect if origin == Origin::Script => {
                elements = self.map_elements(elements, argument)?
            }
            Collect if argument == Value::Null => origin = Origin::Script,
            IsPresent => return Ok(Value::Boolean(!elements.is_empty())),
            OrElse => return Ok(elements.first().copied().unwrap_or(argument)),
            Unwrap => return expect_element(elements.first().copied()),
            Average => {}
            _ => return Err(create_receiver_error(receiver, builtin)),
        }
        self.create_counted_list(elements, origin)
    }
}
