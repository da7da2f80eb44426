//! Runs the read-only scripts of a search.
//!
//! Invariant: a row's result is that of a run on this row alone. A batch of rows shares one run only as an optimization,
//! and if that run fails for any reason, each row gets its own.

mod batch;
mod columns;
mod document;
mod output;
mod points;

use std::sync::{Arc, LazyLock};

use bumpalo::Bump;
use freshdex_core::operation::{ScriptError, SemanticsVersion};
use freshdex_core::script::SearchScript;
use freshdex_core::{Error, Result, RowId, Schema};

pub(crate) use self::document::RowReader;
pub use self::document::RowSource;
pub use self::output::{ScriptOutput, ScriptValue};
use crate::code::ScriptCall;
use crate::interpreter::{Interpreter, RowMetadata, Run};
use crate::value::{ScriptResult, Value};

/// The arena is reset once it has this many bytes, and enough to amortize parsing the parameters again.
const MIN_RESET_BYTES: usize = 1 << 20;
const RESET_BYTES_PER_PARAMS_BYTE: usize = 16;

const NO_ROW: RowMetadata<'static> = RowMetadata {
    key: "",
    document_version: None,
};

/// No dotted key is a path in it.
static EMPTY_SCHEMA: LazyLock<Schema> = LazyLock::new(Schema::default);

struct Storage {
    script: Arc<SearchScript>,
    arena: Bump,
}

self_cell::self_cell!(
    struct InterpreterCell {
        owner: Storage,
        #[not_covariant]
        dependent: Interpreter,
    }
);

/// Runs one script any number of times. Its parameters are parsed once.
pub struct ScriptRunner(InterpreterCell);

/// Returns the error of a search whose script has failed in `phase`.
pub fn convert_script_error(phase: &str, error: &ScriptError) -> Error {
    let exception: &str = error.kind.into();
    Error::invalid_request(format!("script {phase}: {exception}: {}", error.reason))
}

impl ScriptRunner {
    pub fn new(script: Arc<SearchScript>) -> Self {
        let storage = Storage {
            script,
            arena: Bump::new(),
        };
        Self(InterpreterCell::new(
            storage,
            |Storage { script, arena }| {
                let call = ScriptCall {
                    runs_on_upsert: false,
                    now_millis: 0,
                    code: &script.code,
                    params_json: &script.params_json,
                };
                Interpreter {
                    has_hashed_source: true,
                    ..Interpreter::new(call, &EMPTY_SCHEMA, SemanticsVersion::CURRENT, arena)
                }
            },
        ))
    }

    fn limit_arena(&mut self) {
        let Storage { script, arena } = self.0.borrow_owner();
        if arena.allocated_bytes()
            > MIN_RESET_BYTES + RESET_BYTES_PER_PARAMS_BYTE * script.params_json.len()
        {
            *self = Self::new(script.clone());
        }
    }

    /// Returns the result of each row, or `None` unless one run yields a number for all. See [`Self::run_on_rows`].
    pub fn compute_numbers(
        &mut self,
        source: &dyn RowSource,
        row_ids: &[RowId],
        inputs: &[f64],
    ) -> Result<Option<Vec<f64>>> {
        if !self.can_share_run(row_ids) {
            return Ok(None);
        }
        self.start_run(source, row_ids, inputs, |run| {
            Ok(run.and_then(batch::compute_numbers).ok())
        })
    }

    /// Like [`Self::compute_numbers`], for results that are single values for which `encode` returns a cell.
    #[inline]
    pub fn encode_results(
        &mut self,
        source: &dyn RowSource,
        row_ids: &[RowId],
        inputs: &[f64],
        mut encode: impl FnMut(ScriptValue<'_>) -> Option<i64>,
    ) -> Result<Option<Vec<i64>>> {
        if !self.can_share_run(row_ids) {
            return Ok(None);
        }
        self.start_run(source, row_ids, inputs, |run| {
            Ok(run
                .and_then(|run| {
                    batch::encode_results(run, |value| encode(ScriptValue::from_scalar(value)?))
                })
                .ok())
        })
    }

    fn can_share_run(&self, row_ids: &[RowId]) -> bool {
        row_ids.len() > 1 && !self.0.borrow_owner().script.may_mutate
    }

    /// Calls `visit` with the index and the result of each of `row_ids`, in their order. `inputs` is empty, or has each
    /// row's `_score` or `_value`. Fails with the first error of `source` or `visit`.
    #[inline]
    pub fn run_on_rows(
        &mut self,
        source: &dyn RowSource,
        row_ids: &[RowId],
        inputs: &[f64],
        mut visit: impl FnMut(usize, Result<ScriptOutput<'_, '_>, &ScriptError>) -> Result<()>,
    ) -> Result<()> {
        if self.can_share_run(row_ids) {
            let is_finished = self.start_run(source, row_ids, inputs, |run| {
                let results = run.and_then(|run| Ok((batch::execute_batch(run)?, run)));
                let Ok((values, run)) = results else {
                    return Ok(false);
                };
                for (index, value) in values.into_iter().enumerate() {
                    visit(
                        index,
                        Ok(ScriptOutput {
                            heap: run.heap,
                            value,
                        }),
                    )?;
                }
                Ok(true)
            })?;
            if is_finished {
                return Ok(());
            }
        }
        for index in 0..row_ids.len() {
            let inputs = inputs.get(index..=index).unwrap_or_default();
            self.start_run(source, &row_ids[index..=index], inputs, |run| {
                let run = match run {
                    Ok(run) => run,
                    Err(error) => return visit(index, Err(&error)),
                };
                let result = run
                    .execute_code(run.control.code)
                    .and_then(|()| run.take_result());
                run.take_source_error().map_or(Ok(()), Err)?;
                visit(
                    index,
                    (result.as_ref()).map(|&value| ScriptOutput {
                        heap: run.heap,
                        value,
                    }),
                )
            })?;
        }
        Ok(())
    }

    #[inline]
    fn start_run<T>(
        &mut self,
        source: &dyn RowSource,
        row_ids: &[RowId],
        inputs: &[f64],
        execute_run: impl FnOnce(ScriptResult<&mut Run<'_, '_>>) -> Result<T>,
    ) -> Result<T> {
        self.limit_arena();
        self.0.with_dependent_mut(|storage, interpreter| {
            let read_member = &mut |_| None;
            let mut run = match interpreter.start_run(NO_ROW, read_member) {
                Ok(run) => run,
                Err(error) => return execute_run(Err(error)),
            };
            run.control.code = &storage.script.code;
            run.row_reader = Some(RowReader::new(source, row_ids, inputs));
            let result = execute_run(Ok(&mut run))?;
            _ = run.report_work();
            run.take_source_error().map_or(Ok(result), Err)
        })
    }

    /// Runs a script without a row, with `variables` in its `params`. Returns a number, a boolean, or `None` for `null`.
    pub fn run_on_variables(
        &mut self,
        variables: &[(&str, f64)],
    ) -> Result<Option<ScriptValue<'static>>> {
        self.limit_arena();
        let result = self.0.with_dependent_mut(|storage, interpreter| {
            let read_member = &mut |_| None;
            let mut run = interpreter.start_run(NO_ROW, read_member)?;
            if let Value::Map(index) = run.params {
                for &(name, number) in variables {
                    let name = &*storage.arena.alloc_str(name);
                    run.heap.insert_entry(index, name, Value::Double(number));
                }
            }
            run.execute_code(&storage.script.code)?;
            Ok(match run.take_result()? {
                Value::Null => None,
                Value::Boolean(boolean) => Some(ScriptValue::Boolean(boolean)),
                value => Some(ScriptValue::Float(value.expect_double()?)),
            })
        });
        result.map_err(|error| convert_script_error("has failed", &error))
    }
}
