//! The functions of a `function_score` query, which turn the scores of its inner query into its own.
//!
//! Invariant: for one row, the result never falls as the inner score or the factor rises, so it preserves upper bounds.
//! Functions with a script have no bound.

mod children;
mod field_function;

use freshdex_core::query::function_score::{FieldFunction, FunctionScore, ScoreMode};
use freshdex_core::{Error, Result, RowId};
use freshdex_shard::MISSING_CELL;

pub(crate) use self::children::ChildFunctions;
use self::field_function::{evaluate_function, find_max_factor};
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::BLOCK_NANOS;
use crate::filter::attribute::Attribute;
use crate::script::RowScript;

/// Estimated cost of reading a cell and evaluating a function of it.
const FUNCTION_NANOS: u64 = 15;

struct Function<'a> {
    filter: Filter<'a>,
    weight: f64,
    /// An upper bound on the value before the weight.
    max_value: f64,
    field_function: Option<(Attribute<'a>, FieldFunction)>,
    script: Option<RowScript<'a>>,
}

pub(crate) struct ScoreFunctions<'a> {
    functions: Vec<Function<'a>>,
    score_mode: ScoreMode,
    boost_mode: ScoreMode,
    max_boost: f64,
    context: SearchContext<'a>,
}

/// The functions that apply to one row.
#[derive(Clone, Copy, Default)]
struct Accumulator {
    value: Option<f64>,
    weight_sum: f64,
}

impl Accumulator {
    #[inline]
    fn add_value(&mut self, mode: ScoreMode, value: f64, weight: f64) {
        let value = value.min(f32::MAX.into()) * weight;
        self.value = Some(
            self.value
                .map_or(value, |earlier| combine_values(mode, earlier, value)),
        );
        self.weight_sum += weight;
    }

    #[inline]
    fn compute_factor(self, mode: ScoreMode) -> f64 {
        match (mode, self.value) {
            (_, None) => 1.0,
            (ScoreMode::Sum | ScoreMode::Average, _) if self.weight_sum == 0.0 => 1.0,
            (ScoreMode::Average, Some(sum)) => sum / self.weight_sum,
            (_, Some(value)) => value,
        }
    }
}

impl<'a> ScoreFunctions<'a> {
    /// `filters` are those of `query`, compiled.
    pub fn new(
        context: SearchContext<'a>,
        query: &FunctionScore,
        filters: Vec<Filter<'a>>,
    ) -> Result<Self> {
        let mut functions = Vec::with_capacity(filters.len());
        for (function, filter) in query.functions.iter().zip(filters) {
            let open_attribute = |(field_id, function)| {
                Attribute::open(context.snapshot, field_id).map(|attribute| (attribute, function))
            };
            let script = match &function.field_function {
                Some((_, FieldFunction::Script(script))) => Some(RowScript::new(context, script)),
                _ => None,
            };
            let field_function = function.field_function.clone().filter(|_| script.is_none());
            functions.push(Function {
                filter: filter.guard_failures(context.budget),
                weight: function.weight.into(),
                max_value: match function.field_function {
                    Some((_, FieldFunction::ValueFactor(_))) => f64::MAX,
                    _ => 1.0,
                },
                field_function: field_function.map(open_attribute).transpose()?,
                script,
            });
        }
        Ok(Self {
            functions,
            score_mode: query.score_mode,
            boost_mode: query.boost_mode,
            max_boost: query.max_boost.into(),
            context,
        })
    }

    /// Finds the highest values of the attributes, if that is cheap beside scoring every text match of `filter`.
    pub fn tighten_bounds(&mut self, filter: &Filter<'_>) -> Result<()> {
        let text_nanos: u64 = filter
            .list_text_clauses()
            .iter()
            .map(|clause| clause.estimate_cost_nanos())
            .sum();
        if !self.context.chooses_index(
            text_nanos > u64::from(self.context.snapshot.get_block_count()) * BLOCK_NANOS,
        ) {
            return Ok(());
        }
        for function in &mut self.functions {
            if let Some((attribute, FieldFunction::ValueFactor(factor))) = function.field_function
                && let Some(max_value) = find_max_factor(self.context, attribute, factor)?
            {
                function.max_value = max_value;
            }
        }
        Ok(())
    }

    pub fn has_script(&self) -> bool {
        self.functions
            .iter()
            .any(|function| function.script.is_some())
    }

    pub fn has_fallible_filter(&self) -> bool {
        (self.functions.iter()).any(|function| function.filter.can_fail())
    }

    pub fn can_fail(&self) -> bool {
        let has_value = |function: &Function<'_>| function.field_function.is_some();
        self.has_script() || self.has_fallible_filter() || self.functions.iter().any(has_value)
    }

    pub fn estimate_row_nanos(&self) -> u64 {
        let estimate_function =
            |function: &Function<'_>| FUNCTION_NANOS * (function.filter.count_leaves() + 1);
        self.functions.iter().map(estimate_function).sum()
    }

    /// Replaces the inner score of each row with its final one.
    pub fn apply_functions(&self, row_ids: &[RowId], scores: &mut [f32]) {
        let apply_factor = self.create_factor_function();
        let factors = self.compute_factors(row_ids, scores);
        for (score, factor) in scores.iter_mut().zip(factors) {
            *score = apply_factor(*score, factor);
        }
    }

    /// Returns the combined value of the functions for each row. An invalid function value fails the search; while failures
    /// are suppressed, it counts as the highest value. Only a script needs the `inner_scores`.
    pub fn compute_factors(&self, row_ids: &[RowId], inner_scores: &[f32]) -> Vec<f64> {
        let mut accumulators = vec![Accumulator::default(); row_ids.len()];
        let mut values = Vec::new();
        for function in &self.functions {
            let (mut matching_rows, mut positions) = function.filter.locate_matches(row_ids);
            match &function.field_function {
                Some((attribute, function)) => evaluate_function(
                    *attribute,
                    function,
                    &matching_rows,
                    self.context.budget,
                    &mut values,
                ),
                None if let Some(script) = &function.script => {
                    if self.score_mode == ScoreMode::First {
                        // The script may fail for a row that does not use it.
                        positions.retain(|&position| accumulators[position].value.is_none());
                        matching_rows = positions
                            .iter()
                            .map(|&position| row_ids[position])
                            .collect();
                    }
                    let scores = positions.iter().map(|&position| inner_scores[position]);
                    values = script.compute_scores(&matching_rows, scores);
                }
                None => values = vec![1.0; positions.len()],
            }
            for (position, mut value) in positions.into_iter().zip(values.iter().copied()) {
                let accumulator = &mut accumulators[position];
                if value.is_nan() || value < 0.0 {
                    let is_used =
                        self.score_mode != ScoreMode::First || accumulator.value.is_none();
                    // An index scan may apply a filter before it checks that the row exists.
                    if is_used && self.context.snapshot.get_key(row_ids[position]).is_some() {
                        self.context.budget.fail_search(|| {
                            self.create_value_error(function, row_ids[position], value)
                        });
                    }
                    value = f64::MAX;
                }
                accumulator.add_value(self.score_mode, value, function.weight);
            }
        }
        let compute_factor = |accumulator: Accumulator| accumulator.compute_factor(self.score_mode);
        accumulators.into_iter().map(compute_factor).collect()
    }

    /// Returns an upper bound on the valid results of [`Self::compute_factors`].
    pub fn compute_max_factor(&self) -> f64 {
        let compute_max_value = |function: &Function<'_>| {
            let max_value = function.max_value;
            match self.score_mode {
                ScoreMode::Average => max_value,
                ScoreMode::Multiply if !function.filter.is_all() => {
                    (max_value * function.weight).max(1.0)
                }
                _ => max_value * function.weight,
            }
        };
        let max_values = self.functions.iter().map(compute_max_value);
        let max_factor: f64 = match self.score_mode {
            ScoreMode::Multiply => return max_values.product(),
            ScoreMode::Sum => max_values.sum(),
            _ => max_values.fold(0.0, f64::max),
        };
        max_factor.max(1.0)
    }

    /// Returns the function from an inner score and a factor to the final score.
    #[inline]
    pub fn create_factor_function(&self) -> impl Fn(f32, f64) -> f32 + Copy + use<> {
        let Self {
            boost_mode,
            max_boost,
            ..
        } = *self;
        let scale = if boost_mode == ScoreMode::Average {
            0.5
        } else {
            1.0
        };
        move |inner_score, factor| {
            let score =
                scale * combine_values(boost_mode, factor.min(max_boost), inner_score.into());
            // A negative zero would sort below a positive one.
            (score as f32).abs().min(f32::MAX)
        }
    }

    fn create_value_error(&self, function: &Function<'_>, row_id: RowId, value: f64) -> Error {
        let key = self.context.snapshot.get_key(row_id).unwrap_or_default();
        let problem = match function.field_function {
            Some((attribute, FieldFunction::ValueFactor(factor)))
                if factor.missing.is_none()
                    && attribute.column.get_cell(row_id) == MISSING_CELL =>
            {
                format!("has no value in field [{}]; set [missing]", attribute.name)
            }
            _ => format!("gets the score {value}, which must not be negative or NaN"),
        };
        Error::invalid_request(format!(
            "[field_value_factor] failed: document [{key}] {problem}"
        ))
    }
}

/// Returns the sum for an average.
#[inline]
fn combine_values(mode: ScoreMode, first: f64, second: f64) -> f64 {
    match mode {
        ScoreMode::Multiply => first * second,
        ScoreMode::Sum | ScoreMode::Average => first + second,
        ScoreMode::First => first,
        ScoreMode::Min => first.min(second),
        ScoreMode::Max => first.max(second),
    }
}
