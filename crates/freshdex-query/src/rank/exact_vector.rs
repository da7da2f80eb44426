//! The plan of a `knn_score` script: scores the vectors of all matches in the order that is cheapest to read.

use std::cell::Cell;
use std::ops::ControlFlow;

use freshdex_core::Result;
use freshdex_core::query::Query;

use super::Ranker;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::AccessPlan;
use crate::scorer::{Scorer, boost_score};
use crate::vector_scan::score_rows;

/// The cost of testing a row for a vector, and of offering it.
const OFFER_NANOS: u64 = 20;

/// Ranks the matches of `filter`. Returns false, with `ranker` empty, unless a vector alone determines the score.
pub(crate) fn rank_by_exact_vector(
    context: SearchContext<'_>,
    filter: &Filter<'_>,
    ranker: &mut Ranker<'_>,
) -> Result<bool> {
    // The factor is a power of two, so the minimum score converts back without rounding.
    let (factor, scorer) = match ranker.scorer {
        Some(Scorer::Boost { factor, scorer }) if *factor == Query::EXACT_COSINE_FACTOR => {
            (*factor, Some(&**scorer))
        }
        scorer => (1.0, scorer),
    };
    let Some(Scorer::Vector { index, scorer }) = scorer else {
        return Ok(false);
    };
    // The scan finds only rows with a vector, so that conjunct need not be evaluated.
    let liveness = index.get_liveness();
    let requires_vector = Cell::new(false);
    let residual = filter.remove_conjuncts(|conjunct| {
        let is_implied =
            matches!(conjunct, Filter::HasEntry(other) if other.has_same_entries(&liveness));
        requires_vector.set(requires_vector.get() || is_implied);
        is_implied
    });
    let rows = AccessPlan::new(context, &residual).collect_matches()?;
    let convert_score = |score| boost_score(scorer.convert_to_script_score(score), factor);
    score_rows(context, index, scorer, &rows, |row_id, score| {
        ranker.offer_scored_row(row_id, convert_score(score));
        Some(ranker.get_min_score()? / convert_score(1.0))
    })?;
    if requires_vector.get() || ranker.get_min_score().is_some_and(|score| score > 0.0) {
        return Ok(true);
    }
    let result = rows.visit_batches(|row_ids| {
        for &row_id in row_ids {
            if liveness.get_entry(row_id).is_none() {
                ranker.offer_scored_row(row_id, 0.0);
            }
        }
        match context
            .budget
            .charge_work(row_ids.len() as u64 * OFFER_NANOS)
        {
            Ok(()) => ControlFlow::Continue(()),
            Err(error) => ControlFlow::Break(error),
        }
    });
    result.break_value().map_or(Ok(true), Err)
}
