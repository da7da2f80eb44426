//! The plan for a sort by the score of a `nested` query, which one text clause determines.

use freshdex_core::Result;
use freshdex_core::query::nested::ChildScoreMode;
use freshdex_core::search::SortTarget;

use super::Ranker;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::IndexPath;
use crate::scorer::{Scorer, boost_score, find_lowest_score};

/// Estimated cost of bounding one posting, and of scoring one row's children.
const POSTING_NANOS: u64 = 8;
const ROW_NANOS: u64 = 150;

/// Ranks the matches of `filter`. Returns false, with `ranker` empty, if the plan does not apply.
pub(crate) fn rank_by_child_text<'a>(
    context: SearchContext<'a>,
    filter: &Filter<'a>,
    ranker: &mut Ranker<'a>,
) -> Result<bool> {
    let first_key = &ranker.sort_keys[0];
    let (clause, factor) = match ranker
        .scorer
        .filter(|_| first_key.target == SortTarget::Score && first_key.is_descending)
    {
        Some(Scorer::Nested(clause)) => (clause, 1.0),
        Some(Scorer::Boost { factor, scorer }) if let Scorer::Nested(clause) = &**scorer => {
            (clause, *factor)
        }
        _ => return Ok(false),
    };
    // In the other modes, no row scores more than its best child.
    let scoring_text =
        (clause.node.find_scoring_text()).filter(|_| clause.score_mode != ChildScoreMode::Sum);
    let Some((text, bound_score)) = scoring_text else {
        return Ok(false);
    };
    let Some(posting_count) = text.query.count_lead_postings() else {
        return Ok(false);
    };
    let other_filter = filter.remove_conjuncts(|conjunct| !conjunct.list_text_clauses().is_empty());
    let other_path = IndexPath::plan_cheapest(context.snapshot, &other_filter);
    let is_cheaper = other_path.is_none_or(|path| {
        posting_count * POSTING_NANOS < path.cost_nanos + path.candidate_count * ROW_NANOS
    });
    if !context.chooses_index(is_cheaper) {
        return Ok(false);
    }
    let mut min_scores = (0.0, 0.0);
    text.query.visit_competitive_rows(|row_ids| {
        filter.retain_matches(row_ids);
        ranker.offer_rows(row_ids);
        if let Some(min_score) = ranker
            .find_last_score()
            .filter(|&score| score > min_scores.0)
        {
            min_scores = (
                min_score,
                find_lowest_score(|score| boost_score(bound_score(score), factor) < min_score),
            );
        }
        min_scores.1
    })?;
    context.budget.check_never_exceeded().map(|()| true)
}
