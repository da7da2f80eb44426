//! The control flow of a run: jumps, functions, lambdas and their variables.
//!
//! Invariant: each repetition of code counts its bytes as work, so the work limit bounds the time of every run.

use freshdex_core::operation::{ScriptErrorKind, SemanticsVersion};

use crate::code::Instruction;
use crate::heap::MAX_WORK_BYTES;
use crate::interpreter::{Run, create_code_error};
use crate::value::{CodeRange, ScriptResult, Value, create_argument_error};

/// The offset at which a script or a lambda continues after it has returned.
pub const END_OFFSET: usize = usize::MAX;
const MAX_CALL_DEPTH: usize = 100;
/// The work of an iteration or a call, besides its code.
const REPETITION_WORK_BYTES: usize = 32;

/// The state of a caller.
#[derive(Clone, Copy)]
struct Frame {
    return_offset: usize,
    first_local: usize,
    local_count: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Control<'a> {
    pub code: &'a [u8],
    /// The variables of all active functions.
    pub locals: Vec<Value<'a>>,
    first_local: usize,
    frames: Vec<Frame>,
    functions: Vec<CodeRange>,
    repetition_count: usize,
    /// The steps of streams that are running.
    pub active_step_count: usize,
}

impl<'a> Control<'a> {
    pub fn load_local(&self, slot: u8) -> Value<'a> {
        let index = self.first_local + usize::from(slot);
        self.locals.get(index).copied().unwrap_or(Value::Null)
    }

    /// Returns the variables of the current function.
    pub fn get_frame_locals(&self) -> &[Value<'a>] {
        &self.locals[self.first_local..]
    }

    pub fn store_local(&mut self, slot: u8, value: Value<'a>) {
        let index = self.first_local + usize::from(slot);
        if index >= self.locals.len() {
            self.locals.resize(index + 1, Value::Null);
        }
        self.locals[index] = value;
    }

    /// Returns the instruction at `offset` and the offset of its end, or `None` at the end of the run.
    #[inline]
    pub fn decode_instruction(
        &self,
        offset: usize,
    ) -> ScriptResult<Option<(Instruction<'a>, usize)>> {
        if offset == self.code.len() || offset == END_OFFSET {
            return Ok(None);
        }
        let bytes = self.code.get(offset..).ok_or_else(create_code_error)?;
        let (instruction, remainder) =
            postcard::take_from_bytes(bytes).map_err(|_| create_code_error())?;
        Ok(Some((instruction, self.code.len() - remainder.len())))
    }
}

impl<'a> Run<'_, 'a> {
    pub fn execute_code(&mut self, code: &'a [u8]) -> ScriptResult<()> {
        self.control.code = code;
        self.execute_from(0).map_err(|mut error| {
            let count = self.control.repetition_count;
            if count > 0 && self.heap.work_bytes.get() > MAX_WORK_BYTES {
                error.reason +=
                    &format!(", after {count} iterations and calls; a loop may be endless");
            }
            error
        })
    }

    fn execute_from(&mut self, mut offset: usize) -> ScriptResult<()> {
        while let Some((instruction, end)) = self.control.decode_instruction(offset)? {
            offset = self.execute_step(instruction, end)?;
        }
        Ok(())
    }

    /// Executes `instruction`, which ends at `end`, and returns the offset of the next one.
    #[inline]
    pub fn execute_step(
        &mut self,
        instruction: Instruction<'a>,
        end: usize,
    ) -> ScriptResult<usize> {
        let create_range = |length| CodeRange {
            offset: end as u32,
            length,
        };
        let skipped_bytes = match instruction {
            Instruction::Return => return Ok(END_OFFSET),
            _ if self.is_prediction => self.predict_instruction(instruction)?,
            _ if instruction.needs_version_4() && self.heap.semantics < SemanticsVersion::V4 => {
                return Err(create_code_error());
            }
            Instruction::Branch(bytes) => {
                let distance = i32::from_le_bytes(bytes) as isize;
                if distance < 0 {
                    self.count_repetition(distance.unsigned_abs())?;
                }
                return end
                    .checked_add_signed(distance)
                    .ok_or_else(create_code_error);
            }
            Instruction::Function(length) => {
                self.control.functions.push(create_range(length));
                length
            }
            Instruction::Lambda(parameter_count, length) => {
                self.stack
                    .push(Value::Lambda(parameter_count, create_range(length)));
                length
            }
            Instruction::CallFunction(index) => {
                let body = *(self.control.functions.get(usize::from(index)))
                    .ok_or_else(create_code_error)?;
                self.push_frame(body, end)?;
                self.control.first_local = self.control.locals.len();
                return Ok(body.offset as usize);
            }
            Instruction::ReturnValue => {
                let frame = self.control.frames.pop().ok_or_else(create_code_error)?;
                self.control.locals.truncate(frame.local_count);
                self.control.first_local = frame.first_local;
                return Ok(frame.return_offset);
            }
            _ if self.row_reader.is_some() && self.execute_row_access(instruction)? => 0,
            _ => self.execute_instruction(instruction)?,
        };
        Ok(end + skipped_bytes as usize)
    }

    pub fn call_lambda(
        &mut self,
        lambda: Value<'a>,
        arguments: &[Value<'a>],
    ) -> ScriptResult<Value<'a>> {
        let Value::Lambda(parameter_count, body) = lambda else {
            return Err(
                lambda.create_type_error(ScriptErrorKind::ClassCastException, "get a lambda from")
            );
        };
        if usize::from(parameter_count) != arguments.len() {
            return Err(create_argument_error(format!(
                "the lambda has {parameter_count} parameters, expected {}",
                arguments.len()
            )));
        }
        self.stack.extend_from_slice(arguments);
        self.push_frame(body, END_OFFSET)?;
        self.execute_from(body.offset as usize)?;
        self.pop_value()
    }

    /// Calls `run_lambdas` with the elements of the heap's list `captured_list` as the current variables.
    pub fn run_with_captures<T>(
        &mut self,
        captured_list: usize,
        run_lambdas: impl FnOnce(&mut Self) -> ScriptResult<T>,
    ) -> ScriptResult<T> {
        let variables = &self.heap.lists[captured_list].content;
        self.heap.count_work(variables.len())?;
        let local_count = self.control.locals.len();
        self.control.locals.extend_from_slice(variables);
        let first_local = std::mem::replace(&mut self.control.first_local, local_count);
        let result = run_lambdas(self);
        self.control.locals.truncate(local_count);
        self.control.first_local = first_local;
        result
    }

    fn push_frame(&mut self, body: CodeRange, return_offset: usize) -> ScriptResult<()> {
        if self.control.frames.len() == MAX_CALL_DEPTH {
            return Err(create_argument_error(format!(
                "script exceeds the limit of {MAX_CALL_DEPTH} nested calls; a recursion may be endless"
            )));
        }
        self.control.frames.push(Frame {
            return_offset,
            first_local: self.control.first_local,
            local_count: self.control.locals.len(),
        });
        self.count_repetition(body.length as usize)
    }

    fn count_repetition(&mut self, code_bytes: usize) -> ScriptResult<()> {
        self.control.repetition_count += 1;
        self.heap.count_work(REPETITION_WORK_BYTES + code_bytes)?;
        self.report_work()
    }
}
