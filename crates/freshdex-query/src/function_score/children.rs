//! The functions of a `function_score` query within a `nested` one.

use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::function_score::{FieldFunction, FunctionScore, ScoreMode};
use freshdex_core::{Error, FieldId, Result};
use smallvec::SmallVec;

use super::field_function::evaluate_for_values;
use super::{Accumulator, FUNCTION_NANOS, ScoreFunctions};
use crate::context::SearchContext;
use crate::nested::{ChildBatch, ChildField, ChildNode};

struct ChildFunction<'a> {
    filter: ChildNode<'a>,
    weight: f64,
    field_function: Option<(ChildField<'a>, FieldFunction)>,
}

pub(crate) struct ChildFunctions<'a> {
    functions: Vec<ChildFunction<'a>>,
    /// Has the modes of the query, and no functions.
    modes: ScoreFunctions<'a>,
}

impl<'a> ChildFunctions<'a> {
    /// `filters` are those of `query`, compiled for the children of `object_id`.
    pub fn new(
        context: SearchContext<'a>,
        object_id: FieldId,
        query: &FunctionScore,
        filters: Vec<ChildNode<'a>>,
    ) -> Result<Self> {
        let mut functions = Vec::new();
        for (function, filter) in query.functions.iter().zip(filters) {
            let field_function = match function.field_function.clone() {
                Some((_, FieldFunction::Script(_))) => {
                    return Err(create_unsupported_error("script_score", "nested"));
                }
                Some((field_id, function)) => {
                    Some((ChildField::open(context, field_id, object_id)?, function))
                }
                None => None,
            };
            functions.push(ChildFunction {
                filter,
                weight: function.weight.into(),
                field_function,
            });
        }
        Ok(Self {
            functions,
            modes: ScoreFunctions::new(context, query, Vec::new())?,
        })
    }

    pub fn count_clauses(&self) -> u64 {
        self.functions
            .iter()
            .map(|function| 1 + function.filter.count_clauses())
            .sum()
    }

    /// Replaces the inner score of each matching child in `batch` with its final one.
    pub fn apply_functions(&self, batch: &ChildBatch<'_>, scores: &mut [f32]) {
        let (mode, budget) = (self.modes.score_mode, self.modes.context.budget);
        let mut accumulators = vec![Accumulator::default(); scores.len()];
        for function in &self.functions {
            if budget
                .charge_work(scores.len() as u64 * FUNCTION_NANOS)
                .is_err()
            {
                break;
            }
            let filter_scores = function.filter.compute_scores(batch, budget);
            let mut values = Vec::<SmallVec<[i64; 2]>>::new();
            if let Some((field, _)) = &function.field_function {
                values.resize(scores.len(), SmallVec::new());
                field.visit_runs(batch, |first_child, cells| {
                    values[first_child..]
                        .iter_mut()
                        .zip(cells)
                        .for_each(|(values, &cell)| values.push(cell));
                    // The next function's charge reports a failure.
                    _ = budget.charge_work(cells.len() as u64);
                });
            }
            for (child, accumulator) in accumulators.iter_mut().enumerate() {
                let is_decided = mode == ScoreMode::First && accumulator.value.is_some();
                if is_decided || scores[child] < 0.0 || filter_scores[child] < 0.0 {
                    continue;
                }
                let value = function
                    .field_function
                    .as_ref()
                    .map_or(1.0, |(field, function)| {
                        let value = evaluate_for_values(field.attribute, function, &values[child]);
                        if value.is_nan() || value < 0.0 {
                            self.fail_search(batch, child, field);
                        }
                        value.max(0.0)
                    });
                accumulator.add_value(mode, value, function.weight);
            }
        }
        let apply_factor = self.modes.create_factor_function();
        for (score, accumulator) in scores
            .iter_mut()
            .zip(accumulators)
            .filter(|(score, _)| **score >= 0.0)
        {
            *score = apply_factor(*score, accumulator.compute_factor(mode));
        }
    }

    fn fail_search(&self, batch: &ChildBatch<'_>, child: usize, field: &ChildField<'_>) {
        let row_index = batch
            .starts
            .partition_point(|&start| start as usize <= child)
            - 1;
        // An index scan may apply a filter before it checks that the row exists.
        if let Some(key) = self
            .modes
            .context
            .snapshot
            .get_key(batch.row_ids[row_index])
        {
            self.modes.context.budget.fail_search(|| {
                Error::invalid_request(format!(
                    "[field_value_factor] failed: a child of document [{key}] gets a negative score or NaN from field [{}], or has no value and [missing] is not set",
                    field.attribute.name
                ))
            });
        }
    }
}
