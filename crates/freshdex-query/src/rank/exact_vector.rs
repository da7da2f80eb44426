//! The plan of a `knn_score` script: scores the vectors of all matches in the order that is cheapest to read.

use freshdex_core::Result;

use super::Ranker;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::AccessPlan;
use crate::scorer::Scorer;
use crate::vector_scan::score_rows;

/// Ranks the matches of `filter`. Returns false, with `ranker` empty, unless a vector alone determines the score.
pub(crate) fn rank_by_exact_vector(
    context: SearchContext<'_>,
    filter: &Filter<'_>,
    ranker: &mut Ranker<'_>,
) -> Result<bool> {
    let Some(Scorer::Vector { index, scorer }) = ranker.scorer else {
        return Ok(false);
    };
    // Only rows with a vector are scored, so that conjunct need not be evaluated.
    let residual = filter.remove_conjuncts(
        |conjunct| matches!(conjunct, Filter::HasEntry(liveness) if liveness.has_same_entries(&index.get_liveness())),
    );
    let rows = AccessPlan::new(context, &residual).collect_matches()?;
    score_rows(context, index, scorer, &rows, |row_id, score| {
        ranker.offer_scored_row(row_id, scorer.convert_to_script_score(score));
        Some(ranker.get_min_score()? / scorer.convert_to_script_score(1.0))
    })?;
    Ok(true)
}
