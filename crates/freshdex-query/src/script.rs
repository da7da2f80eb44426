//! A read-only script that is bound to a snapshot.

use std::cell::RefCell;
use std::sync::Arc;

use freshdex_core::operation::ScriptError;
use freshdex_core::schema::VectorSpace;
use freshdex_core::script::SearchScript;
use freshdex_core::search::SourceFilter;
use freshdex_core::{Error, FieldId, Result, RowId, Schema};
use freshdex_script::{RowSource, ScriptOutput, ScriptRunner, ScriptValue, convert_script_error};
use freshdex_shard::{MISSING_CELL, MULTIPLE_CELL, VectorIndex, decode_float};
use freshdex_vector::ExactScorer;
use smallvec::SmallVec;

use crate::context::SearchContext;
use crate::fetch::fetch_documents;
use crate::filter::attribute::Attribute;
use crate::vector_scan::visit_row_vectors;

/// Estimated cost of one row in a batch. The script reports its actual work.
pub(crate) const SCRIPT_ROW_NANOS: u64 = 20;
const VALUE_NANOS: u64 = 5;
const RUN_NANOS: u64 = 200;
/// More rows do not amortize the interpreter further, and their columns leave the L1 cache.
const MAX_BATCH_ROW_COUNT: usize = 1024;

pub(crate) struct RowScript<'a> {
    context: SearchContext<'a>,
    runner: RefCell<ScriptRunner>,
    uses_score: bool,
    /// The last run that has failed. A plan evaluates such a row again to decide whether it fails the search.
    last_failure: RefCell<Option<FailedRun>>,
}

struct FailedRun {
    row_id: RowId,
    /// The row's `_score` or `_value`.
    input: Option<f64>,
    error: Error,
}

impl<'a> RowScript<'a> {
    pub fn new(context: SearchContext<'a>, script: &Arc<SearchScript>) -> Self {
        Self {
            context,
            runner: RefCell::new(ScriptRunner::new(script.clone())),
            uses_score: script.uses_score,
            last_failure: RefCell::new(None),
        }
    }

    /// Returns the index of the row on which the script has last failed with the same input, and the error.
    fn find_failure(&self, row_ids: &[RowId], inputs: &[f64]) -> Option<(usize, Error)> {
        let failure = self.last_failure.borrow();
        let failure = failure.as_ref()?;
        let index = (0..row_ids.len()).find(|&index| {
            row_ids[index] == failure.row_id && inputs.get(index).copied() == failure.input
        })?;
        Some((index, failure.error.clone()))
    }

    /// Calls `visit` with the index and the result of each row, in their order. `inputs` is empty, or has each row's
    /// `_score` or `_value`. Fails with the first error of an existing row.
    #[inline]
    pub fn visit_results(
        &self,
        row_ids: &[RowId],
        inputs: &[f64],
        mut visit: impl FnMut(usize, ScriptOutput<'_, '_>) -> Result<Result<()>, ScriptError>,
    ) -> Result<()> {
        let failure = self.find_failure(row_ids, inputs);
        let row_ids = &row_ids[..failure.as_ref().map_or(row_ids.len(), |failure| failure.0)];
        let mut runner = self.runner.borrow_mut();
        for start in (0..row_ids.len()).step_by(MAX_BATCH_ROW_COUNT) {
            let range = start..row_ids.len().min(start + MAX_BATCH_ROW_COUNT);
            let inputs = inputs.get(range.clone()).unwrap_or_default();
            runner.run_on_rows(
                &self.context,
                &row_ids[range],
                inputs,
                |index, output| match output.map(|output| visit(start + index, output)) {
                    Ok(Ok(result)) => result,
                    Ok(Err(error)) => self.report_failure(row_ids[start + index], &error),
                    Err(error) => {
                        let row_id = row_ids[start + index];
                        self.report_failure(row_id, error).inspect_err(|error| {
                            self.last_failure.replace(Some(FailedRun {
                                row_id,
                                input: inputs.get(index).copied(),
                                error: error.clone(),
                            }));
                        })
                    }
                },
            )?;
        }
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Returns the result of each row if all are numbers. Otherwise [`Self::visit_results`] finds the cause.
    pub fn find_numbers(&self, row_ids: &[RowId], inputs: &[f64]) -> Option<Vec<f64>> {
        if self.find_failure(row_ids, inputs).is_some() {
            return None;
        }
        let result = (self.runner.borrow_mut()).compute_numbers(&self.context, row_ids, inputs);
        result.unwrap_or_else(|error| {
            self.check_result(Err(error));
            None
        })
    }

    /// Like [`Self::find_numbers`], for results that are single values for which `encode` returns a cell.
    #[inline]
    pub fn find_cells(
        &self,
        row_ids: &[RowId],
        inputs: &[f64],
        encode: impl FnMut(ScriptValue<'_>) -> Option<i64>,
    ) -> Option<Vec<i64>> {
        if self.find_failure(row_ids, inputs).is_some() {
            return None;
        }
        let result =
            (self.runner.borrow_mut()).encode_results(&self.context, row_ids, inputs, encode);
        result.unwrap_or_else(|error| {
            self.check_result(Err(error));
            None
        })
    }

    /// An index scan may apply a filter before it checks that the row exists.
    #[cold]
    fn report_failure(&self, row_id: RowId, error: &ScriptError) -> Result<()> {
        (self.context.snapshot.get_key(row_id)).map_or(Ok(()), |key| {
            Err(convert_script_error(
                &format!("has failed on document [{key}]"),
                error,
            ))
        })
    }

    /// Like [`Self::visit_results`], for each element of a result that is a list, and never for `null`.
    pub fn visit_values(
        &self,
        row_ids: &[RowId],
        inputs: &[f64],
        mut visit: impl FnMut(usize, ScriptValue<'_>) -> Result<()>,
    ) -> Result<()> {
        self.visit_results(row_ids, inputs, |index, output| {
            for value in output.list_values() {
                // A run can return a list of any length at no cost.
                let (value, budget) = (value?, self.context.budget);
                if let Err(error) = budget
                    .charge_work(VALUE_NANOS)
                    .and_then(|()| visit(index, value))
                {
                    return Ok(Err(error));
                }
            }
            Ok(Ok(()))
        })
    }

    /// Returns the inputs of the rows with `scores`.
    pub fn convert_scores(&self, scores: impl Iterator<Item = f32>) -> Vec<f64> {
        match self.uses_score {
            true => scores.map(f64::from).collect(),
            false => Vec::new(),
        }
    }

    /// Returns the value of a `script_score` for each row, given the score of its query. An error fails the search.
    pub fn compute_scores(
        &self,
        row_ids: &[RowId],
        query_scores: impl Iterator<Item = f32>,
    ) -> Vec<f64> {
        let inputs = self.convert_scores(query_scores);
        if let Some(scores) = self.find_numbers(row_ids, &inputs)
            && scores.iter().all(|&score| score >= 0.0)
        {
            return scores;
        }
        let mut scores = vec![0.0; row_ids.len()];
        let result = self.visit_results(row_ids, &inputs, |index, output| {
            match output.expect_number()? {
                score @ 0.0.. => scores[index] = score,
                score => return Err(create_score_error(score)),
            }
            Ok(Ok(()))
        });
        self.check_result(result);
        scores
    }

    /// Sets the score of each row to 1 if the script returns true for it, and otherwise to 0. An error fails the search.
    pub fn test_rows(&self, row_ids: &[RowId], scores: &mut [f32]) {
        let encode_boolean = |value: ScriptValue<'_>| match value {
            ScriptValue::Boolean(boolean) => Some(boolean.into()),
            _ => None,
        };
        scores.fill(0.0);
        for (row_ids, scores) in row_ids
            .chunks(MAX_BATCH_ROW_COUNT)
            .zip(scores.chunks_mut(MAX_BATCH_ROW_COUNT))
        {
            match self.find_cells(row_ids, &[], encode_boolean) {
                Some(cells) => (scores.iter_mut().zip(cells))
                    .for_each(|(score, cell)| *score = cell as i32 as f32),
                None => self.check_result(self.visit_results(row_ids, &[], |index, output| {
                    scores[index] = u8::from(output.expect_boolean()?).into();
                    Ok(Ok(()))
                })),
            }
        }
    }

    /// Fails the search with the error of `result`, for code that cannot return it.
    pub fn check_result(&self, result: Result<()>) {
        if let Err(error) = result {
            self.context.budget.fail_search(|| error);
        }
    }
}

#[cold]
fn create_score_error(score: f64) -> ScriptError {
    ScriptError {
        kind: freshdex_core::operation::ScriptErrorKind::IllegalArgumentException,
        reason: format!("the score of [script_score] is {score}, but must not be negative or NaN"),
    }
}

impl SearchContext<'_> {
    fn open_script_vectors(&self, field_id: FieldId) -> Result<VectorIndex<'_>> {
        (self.snapshot.get_vector_index(field_id)).ok_or_else(|| {
            let name = &self.get_schema().get_field(field_id).name;
            Error::invalid_request(format!("field [{name}] is not an indexed knn_vector field"))
        })
    }
}

impl RowSource for SearchContext<'_> {
    fn get_schema(&self) -> &Schema {
        self.snapshot.get_schema()
    }

    fn report_work(&self, work_bytes: usize) -> Result<()> {
        self.budget.charge_work(RUN_NANOS + work_bytes as u64)
    }

    fn read_key(&self, row_id: RowId) -> &str {
        self.snapshot.get_key(row_id).unwrap_or_default()
    }

    fn read_source(&self, row_id: RowId) -> Result<String> {
        if self.snapshot.get_key(row_id).is_none() {
            return Ok("{}".to_owned());
        }
        let documents = fetch_documents(
            self.snapshot,
            &[row_id],
            &SourceFilter::default(),
            self.budget,
        )?;
        Ok(String::from_utf8_lossy(&documents[0].source_json).into_owned())
    }

    fn visit_values(
        &self,
        field_id: FieldId,
        row_id: RowId,
        visit: &mut dyn FnMut(ScriptValue<'_>),
    ) -> Result<()> {
        let attribute = Attribute::open(self.snapshot, field_id)?;
        let mut keywords = SmallVec::<[&str; 8]>::new();
        attribute.visit_values(
            row_id,
            attribute.column.get_cell(row_id),
            |value| match attribute.dictionary {
                Some(_) => keywords.extend(attribute.get_keyword(value)),
                None if attribute.is_float() => visit(ScriptValue::Float(decode_float(value))),
                None => visit(ScriptValue::Integer(value)),
            },
        );
        keywords.sort_unstable();
        keywords.dedup();
        keywords
            .into_iter()
            .map(ScriptValue::String)
            .for_each(visit);
        Ok(())
    }

    fn read_column(
        &self,
        field_id: FieldId,
        row_ids: &[RowId],
        index: usize,
    ) -> Result<[Vec<i64>; 2]> {
        let attribute = Attribute::open(self.snapshot, field_id)?;
        let mut cells = attribute.read_cells(row_ids);
        let mut counts: Vec<_> = cells
            .iter()
            .map(|&cell| i64::from(cell != MISSING_CELL))
            .collect();
        if attribute.column.may_have_multiple_cells() {
            for ((cell, count), &row_id) in cells.iter_mut().zip(&mut counts).zip(row_ids) {
                if *cell == MULTIPLE_CELL {
                    let values = attribute.column.get_values(row_id);
                    (*count, *cell) =
                        (values.len() as i64, values.get(index).copied().unwrap_or(0));
                }
            }
        }
        if attribute.is_float() {
            cells
                .iter_mut()
                .for_each(|cell| *cell = decode_float(*cell).to_bits() as i64);
        }
        Ok([counts, cells])
    }

    fn read_keywords(
        &self,
        field_id: FieldId,
        row_ids: &[RowId],
        index: usize,
    ) -> Result<Option<Vec<&str>>> {
        let attribute = Attribute::open(self.snapshot, field_id)?;
        let cells = attribute.read_cells(row_ids);
        if index > 0
            || cells
                .iter()
                .any(|&cell| matches!(cell, MISSING_CELL | MULTIPLE_CELL))
        {
            return Ok(None);
        }
        attribute.prefetch_keywords(&cells);
        Ok(cells
            .into_iter()
            .map(|cell| attribute.get_keyword(cell))
            .collect())
    }

    fn compare_vectors(
        &self,
        field_id: FieldId,
        space: VectorSpace,
        query: &[f32],
        row_ids: &[RowId],
    ) -> Result<Vec<f64>> {
        let scorer = ExactScorer::new(space, query);
        let mut results = vec![f64::NAN; row_ids.len()];
        visit_row_vectors(
            &self.open_script_vectors(field_id)?,
            row_ids,
            |index, vector| {
                results[index] = scorer.compute_measure(vector).into();
            },
        );
        Ok(results)
    }

    fn has_vector(&self, field_id: FieldId, row_id: RowId) -> Result<bool> {
        let liveness = self.open_script_vectors(field_id)?.get_liveness();
        Ok(liveness.get_entry(row_id).is_some())
    }
}
