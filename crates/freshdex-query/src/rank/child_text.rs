//! The plan for a sort by the score of a `nested` query, which one text clause determines.

use std::rc::Rc;

use freshdex_core::Result;
use freshdex_core::query::nested::ChildScoreMode;
use freshdex_core::search::SortTarget;

use super::Ranker;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::IndexPath;
use crate::row_set::retain_rows;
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
    let is_own = |conjunct: &Filter<'a>| matches!(conjunct, Filter::Nested(other) if Rc::ptr_eq(clause, other));
    // If the text does not decide the matches, a separate count would evaluate the children again.
    let needs_count = filter.get_conjuncts().iter().any(is_own) && !ranker.has_aggregations();
    let count_limit =
        Some(ranker.get_needed_match_count()).filter(|&limit| needs_count && limit > 0);
    let other_filter = filter.remove_conjuncts(|conjunct| {
        is_own(conjunct)
            || (clause.row_filter.get_conjuncts().iter()).any(|own| own.is_same_leaf(conjunct))
    });
    let other_path = IndexPath::plan_cheapest(context.snapshot, &other_filter);
    let is_cheaper = other_path.is_none_or(|path| {
        posting_count * POSTING_NANOS < path.cost_nanos + path.candidate_count * ROW_NANOS
    });
    if !context.chooses_index(is_cheaper) {
        return Ok(false);
    }
    let filter = Filter::from_conjuncts([other_filter, Filter::Nested(clause.clone())]);
    // The score of the last hit, and the lowest score of the text that can reach it.
    let (mut last_score, mut min_text_score, mut match_count) = (0.0, 0.0, 0);
    text.query.visit_competitive_rows(|row_ids, bounds| {
        let (mut row_ids, positions) = filter.locate_matches(row_ids);
        match_count += row_ids.len() as u64;
        let mut bounds = positions.into_iter().map(|position| bounds[position]);
        retain_rows(&mut row_ids, |_| bounds.next() >= Some(min_text_score));
        ranker.offer_rows(&row_ids);
        if let Some(min_score) = ranker.find_last_score().filter(|&score| score > last_score) {
            last_score = min_score;
            min_text_score =
                find_lowest_score(|score| boost_score(bound_score(score), factor) < min_score);
        }
        match count_limit {
            Some(limit) if match_count <= limit => 0.0,
            _ => min_text_score,
        }
    })?;
    ranker.match_count = count_limit.map(|limit| match_count.min(limit.saturating_add(1)));
    context.budget.check_never_exceeded().map(|()| true)
}
