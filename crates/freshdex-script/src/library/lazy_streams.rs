//! Streams and optionals from semantics version 5 on. As in Java, a step only records itself, and the terminal operation
//! passes one element at a time through all steps.

use freshdex_core::operation::ScriptErrorKind;

use super::create_receiver_error;
use crate::builtin::Builtin;
use crate::code::Type;
use crate::heap::{ELEMENT_WORK_BYTES, Origin};
use crate::interpreter::Run;
use crate::value::{ScriptResult, Value, create_argument_error, create_error};

/// Bounds the recursion over the steps of all streams that are running.
const MAX_ACTIVE_STEP_COUNT: usize = 100;

#[derive(Clone, Copy)]
pub(crate) struct StreamStep<'a> {
    builtin: Builtin,
    /// A list or a stream.
    input: Value<'a>,
    argument: Value<'a>,
    /// The list of the variables that a lambda in `argument` has captured.
    captured_list: usize,
    element_type: Type,
}

/// Receives an element, and returns whether it accepts another.
type Sink<'sink, 'run, 'a> =
    &'sink mut dyn FnMut(&mut Run<'run, 'a>, Value<'a>) -> ScriptResult<bool>;

impl<'run, 'a> Run<'run, 'a> {
    pub(super) fn create_stream(
        &mut self,
        builtin: Builtin,
        input: Value<'a>,
        argument: Value<'a>,
        element_type: Type,
    ) -> ScriptResult<Value<'a>> {
        let variables = match argument {
            Value::Lambda(..) => self.control.get_frame_locals().to_vec(),
            _ => Vec::new(),
        };
        let captured_list =
            (self.create_counted_list(variables, Origin::ReadOnly)?).expect_list()?;
        self.heap.stream_steps.push(StreamStep {
            builtin,
            input,
            argument,
            captured_list,
            element_type,
        });
        Ok(Value::Stream(self.heap.stream_steps.len() - 1))
    }

    pub(super) fn invoke_lazy_method(
        &mut self,
        stream: usize,
        builtin: Builtin,
        argument: Value<'a>,
    ) -> ScriptResult<Value<'a>> {
        use Builtin::*;
        let receiver = Value::Stream(stream);
        let input_type = self.heap.stream_steps[stream].element_type;
        let element_type = match builtin {
            Stream => Type::Def,
            MapToInt => Type::Int,
            MapToLong => Type::Long,
            MapToDouble | Average => Type::Double,
            _ => input_type,
        };
        match builtin {
            Limit | Skip if argument.expect_long()? < 0 => Err(create_argument_error(format!(
                "the argument of [{}] must not be negative",
                builtin.get_name()
            ))),
            _ if builtin.is_stream_step() => {
                self.create_stream(builtin, receiver, argument, element_type)
            }
            ForEach => {
                self.visit_elements(receiver, &mut |run, element| {
                    run.call_lambda(argument, &[element]).map(|_| true)
                })?;
                Ok(Value::Null)
            }
            AnyMatch | AllMatch | NoneMatch => {
                let is_exhausted = self.visit_elements(receiver, &mut |run, element| {
                    let is_match = run.call_lambda(argument, &[element])?.expect_boolean()?;
                    Ok(is_match == (builtin == AllMatch))
                })?;
                Ok(Value::Boolean(is_exhausted != (builtin == AnyMatch)))
            }
            FindFirst => {
                let mut first = None;
                self.visit_elements(receiver, &mut |_, element| {
                    first = Some(element);
                    Ok(false)
                })?;
                self.create_optional(first, element_type)
            }
            Count if let Some(count) = self.find_known_count(stream)? => Ok(Value::Long(count)),
            Count | Sum | Collect | Average | Min | Max => {
                let elements = self.collect_elements(receiver)?;
                let is_nan = |element: &&Value<'a>| element.expect_double().is_ok_and(f64::is_nan);
                if (builtin, input_type) == (Min, Type::Double)
                    && let Some(&nan) = elements.iter().find(is_nan)
                {
                    return self.create_optional(Some(nan), element_type);
                }
                if (builtin, input_type) == (Average, Type::Long) && !elements.is_empty() {
                    let add_long = |sum: i64, element: &Value<'a>| {
                        element.expect_long().map(|long| sum.wrapping_add(long))
                    };
                    let average =
                        elements.iter().try_fold(0, add_long)? as f64 / elements.len() as f64;
                    return self.create_optional(Some(Value::Double(average)), element_type);
                }
                let list = self.create_counted_list(elements, Origin::Stream(input_type))?;
                let result = self.invoke_stream_method(builtin, &[list, argument])?;
                match builtin {
                    Average | Min | Max => {
                        let element = self.read_elements(result)?.pop();
                        self.create_optional(element, element_type)
                    }
                    _ => Ok(result),
                }
            }
            _ => Err(create_receiver_error(receiver, builtin)),
        }
    }

    /// Returns the number of elements if no step has to run for it. Java's `count` then runs none.
    fn find_known_count(&self, stream: usize) -> ScriptResult<Option<i64>> {
        let (mut input, mut start, mut end) = (Value::Stream(stream), 0_i64, i64::MAX);
        while let Value::Stream(stream) = input {
            self.heap.count_work(ELEMENT_WORK_BYTES)?;
            let step = self.heap.stream_steps[stream];
            match step.builtin {
                Builtin::Filter | Builtin::FlatMap | Builtin::Distinct => return Ok(None),
                Builtin::Limit => end = end.min(step.argument.expect_long()?),
                Builtin::Skip => {
                    let count = step.argument.expect_long()?;
                    (start, end) = (start.saturating_add(count), end.saturating_add(count));
                }
                _ => {}
            }
            input = step.input;
        }
        let length = self.heap.get_elements(input.expect_list()?)?.len() as i64;
        Ok(Some((length.min(end) - start).max(0)))
    }

    fn collect_elements(&mut self, input: Value<'a>) -> ScriptResult<Vec<Value<'a>>> {
        let mut elements = Vec::new();
        self.visit_elements(input, &mut |_, element| {
            elements.push(element);
            Ok(true)
        })?;
        Ok(elements)
    }

    /// Passes the elements of a list or a stream to `sink`, and returns false if that has refused further ones.
    pub(super) fn visit_elements(
        &mut self,
        input: Value<'a>,
        sink: Sink<'_, 'run, 'a>,
    ) -> ScriptResult<bool> {
        if let Value::Stream(stream) = input {
            if self.control.active_step_count == MAX_ACTIVE_STEP_COUNT {
                return Err(create_argument_error(format!(
                    "script exceeds the limit of {MAX_ACTIVE_STEP_COUNT} nested steps of streams"
                )));
            }
            self.control.active_step_count += 1;
            self.heap.count_work(ELEMENT_WORK_BYTES)?;
            let is_exhausted = self.run_step(self.heap.stream_steps[stream], sink)?;
            self.control.active_step_count -= 1;
            return Ok(is_exhausted);
        }
        let list = self.heap.start_iteration(input)?.expect_list()?;
        let length = self.heap.get_elements(list)?.len();
        for index in 0..length {
            self.heap.count_work(ELEMENT_WORK_BYTES)?;
            if !sink(self, self.heap.get_element_at(list, index)?)? {
                return Ok(false);
            }
            self.check_length(list, length)?;
        }
        Ok(true)
    }

    /// Returns the list of the elements that the `sorted` `step` yields.
    fn sort_input(&mut self, step: StreamStep<'a>) -> ScriptResult<Value<'a>> {
        let mut elements = self.collect_elements(step.input)?;
        self.run_with_captures(step.captured_list, |run| {
            run.sort_elements(&mut elements, step.argument)
        })?;
        self.create_counted_list(elements, Origin::ReadOnly)
    }

    fn run_step(&mut self, step: StreamStep<'a>, sink: Sink<'_, 'run, 'a>) -> ScriptResult<bool> {
        use Builtin::*;
        let (mut input, mut remaining_count) = (step.input, 0);
        let mut distinct_list = 0;
        match step.builtin {
            Limit | Skip => remaining_count = step.argument.expect_long()?,
            Distinct => {
                let list = self.create_counted_list(Vec::new(), Origin::Script)?;
                distinct_list = list.expect_list()?;
            }
            Sorted => input = self.sort_input(step)?,
            _ => {}
        }
        if step.builtin == Limit && remaining_count == 0 {
            // `sorted` reads all its input before a later step can refuse an element.
            while let Value::Stream(stream) = input {
                self.heap.count_work(ELEMENT_WORK_BYTES)?;
                let earlier_step = self.heap.stream_steps[stream];
                if earlier_step.builtin == Sorted {
                    self.sort_input(earlier_step)?;
                    break;
                }
                input = earlier_step.input;
            }
            return Ok(true);
        }
        let mut accepts_more = true;
        self.visit_elements(input, &mut |run, element| {
            run.heap.count_work(ELEMENT_WORK_BYTES)?;
            let call_argument = |run: &mut Self| {
                run.run_with_captures(step.captured_list, |run| {
                    run.call_lambda(step.argument, &[element])
                })
            };
            accepts_more = match step.builtin {
                Filter if !call_argument(run)?.expect_boolean()? => true,
                Map | MapToInt | MapToLong | MapToDouble => {
                    let result = call_argument(run)?.convert_to(step.element_type)?;
                    sink(run, result)?
                }
                FlatMap => match call_argument(run)? {
                    Value::Null => true,
                    inner => run.visit_elements(inner, sink)?,
                },
                Distinct if run.find_index(distinct_list, element)?.is_some() => true,
                Distinct => {
                    run.heap.lists[distinct_list].content.push(element);
                    sink(run, element)?
                }
                Skip if remaining_count > 0 => true,
                _ => sink(run, element)?,
            };
            remaining_count -= 1;
            Ok(accepts_more && (step.builtin != Limit || remaining_count > 0))
        })?;
        Ok(accepts_more)
    }

    fn create_optional(
        &mut self,
        element: Option<Value<'a>>,
        element_type: Type,
    ) -> ScriptResult<Value<'a>> {
        if element == Some(Value::Null) {
            return Err(create_error(
                ScriptErrorKind::NullPointerException,
                "the selected element of a stream is null",
            ));
        }
        let list =
            self.create_counted_list(Vec::from_iter(element), Origin::Stream(element_type))?;
        list.expect_list().map(Value::Optional)
    }

    pub(super) fn invoke_optional_method(
        &mut self,
        list: usize,
        builtin: Builtin,
        argument: Value<'a>,
    ) -> ScriptResult<Value<'a>> {
        use Builtin::*;
        let receiver = Value::Optional(list);
        let element_type = match self.heap.lists[list].origin {
            Origin::Stream(element_type) => element_type,
            _ => Type::Def,
        };
        let element = self.heap.lists[list].content.first().copied();
        match (builtin, element) {
            (IsPresent | Unwrap, _) => self.invoke_stream_method(builtin, &[Value::List(list)]),
            (OrElse, _) => Ok(element.unwrap_or(argument.convert_to(element_type)?)),
            (Stream, _) => self.create_stream(Stream, Value::List(list), Value::Null, element_type),
            (ForEach | Filter | Map | FlatMap, None) => Ok(receiver),
            (ForEach | Filter | Map | FlatMap, Some(element)) => {
                match (builtin, self.call_lambda(argument, &[element])?) {
                    (Filter, is_kept) if !is_kept.expect_boolean()? => {
                        self.create_optional(None, element_type)
                    }
                    (Map, Value::Null) => self.create_optional(None, Type::Def),
                    (Map, result) => self.create_optional(Some(result), Type::Def),
                    (FlatMap, result @ Value::Optional(_)) => Ok(result),
                    (FlatMap, result) => Err(result.create_type_error(
                        ScriptErrorKind::ClassCastException,
                        "get an [Optional] from",
                    )),
                    _ => Ok(receiver),
                }
            }
            _ => Err(create_receiver_error(receiver, builtin)),
        }
    }
}
