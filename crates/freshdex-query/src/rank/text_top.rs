//! BM25 top-k through the text index, which skips the postings that cannot reach the threshold.
//!
//! Each text clause lists its best entries that pass the filter, and their rows get their full score. If the best
//! clause determines the order (`match`, `match_phrase`, `multi_match`; see `text_ranking`), a hit is among the top k
//! of that clause, and one round suffices. For sums, further sort keys and `search_after`, the lists grow until no
//! unlisted row can reach the last hit: Fagin's threshold algorithm. With a single text clause, `text_scan` is cheaper
//! than further rounds.

use std::rc::Rc;

use freshdex_core::Result;
use freshdex_core::search::SortTarget;
use smallvec::SmallVec;

use super::Ranker;
use super::text_scan::TextScan;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::IndexPath;
use crate::filter::entry::LiveMatchFilter;
use crate::filter::text::TextClause;
use crate::scorer::Scorer;

/// Below this cost of enumerating the text matches, a filter's index paths are not worth estimating.
const MIN_PLANNING_NANOS: u64 = 50_000;

/// The factor by which the lists grow in each round.
const DEPTH_FACTOR: usize = 6;

/// Estimated cost of one entry of a list in the text index's search.
const LIST_ENTRY_NANOS: u64 = 300;

/// A higher bound for a text score of 1 comes from an unbounded score function, and no list would ever reach it.
const MAX_USEFUL_BOUND: f32 = 1e30;

/// A scored text clause, and an upper bound on its score in the rows that it has not listed.
type ClauseBound<'a> = (&'a Rc<TextClause<'a>>, f32);

/// Ranks the matches of `filter`. Returns false, with `ranker` empty, if the plan does not apply or if the general
/// plan is cheaper.
pub(crate) fn rank_by_text_index<'a>(
    context: SearchContext<'a>,
    filter: &Filter<'a>,
    ranker: &mut Ranker<'a>,
) -> Result<bool> {
    let first_key = ranker.sort_keys[0];
    let Some(scorer) = ranker
        .scorer
        .filter(|_| first_key.target == SortTarget::Score && first_key.is_descending)
    else {
        return Ok(false);
    };
    let mut bounds: SmallVec<[ClauseBound<'a>; 2]> = SmallVec::new();
    let add_clause = &mut |clause| {
        bounds.push((clause, 0.0));
        0.0
    };
    if scorer.compute_bound(add_clause).is_none() || bounds.is_empty() {
        return Ok(false);
    }
    let is_scored =
        |branch: &Filter<'a>| bounds.iter().any(|(clause, _)| is_clause(branch, clause));
    let is_text_conjunct =
        |conjunct: &Filter<'a>| conjunct.get_alternatives().iter().all(is_scored);
    let requires_text = filter.get_conjuncts().iter().any(is_text_conjunct);
    let exhaustive_nanos: u64 = bounds
        .iter()
        .map(|(clause, _)| clause.estimate_cost_nanos())
        .sum();
    let estimate_scoring_nanos = |bounds: &[ClauseBound<'a>], row_count| {
        bounds
            .iter()
            .map(|(clause, _)| clause.estimate_probe_nanos(row_count))
            .sum::<u64>()
    };

    // Under a selective filter the threshold stays low, and the search degrades to checking every text match.
    if exhaustive_nanos >= MIN_PLANNING_NANOS
        && let Some(path) =
            IndexPath::plan_cheapest(context.snapshot, &filter.remove_conjuncts(is_text_conjunct))
        && !context.chooses_index(
            path.cost_nanos + 2 * estimate_scoring_nanos(&bounds, path.candidate_count)
                > exhaustive_nanos,
        )
    {
        return Ok(false);
    }

    let needs_one_round =
        ranker.text_ranking.is_some() && !ranker.has_search_after() && !ranker.is_collapsed();
    if let [(clause, _)] = bounds[..]
        && filter
            .get_conjuncts()
            .iter()
            .any(|conjunct| is_clause(conjunct, clause))
    {
        let residual = filter.remove_conjuncts(|conjunct| is_clause(conjunct, clause));
        if (TextScan {
            context,
            clause,
            scorer,
            residual,
        })
        .rank_matches(ranker, needs_one_round)?
        {
            return Ok(true);
        }
    }
    if scorer.compute_bound(&mut |_| 1.0) >= Some(MAX_USEFUL_BOUND) && !needs_one_round {
        return Ok(false);
    }
    let function_nanos = match scorer {
        Scorer::Functions { functions, .. } => {
            let match_counts = bounds
                .iter()
                .map(|(clause, _)| clause.query.estimate_match_count());
            match_counts.sum::<u64>() * functions.estimate_row_nanos()
        }
        _ => 0,
    };
    let has_final_scores = matches!(scorer, Scorer::Text(_));
    let mut depth = if needs_one_round {
        ranker.hit_limit
    } else {
        ranker.hit_limit * DEPTH_FACTOR
    };
    loop {
        let listed_count = (depth * bounds.len()) as u64;
        let scoring_nanos = if has_final_scores {
            0
        } else {
            estimate_scoring_nanos(&bounds, listed_count)
        };
        let round_nanos = listed_count * LIST_ENTRY_NANOS + scoring_nanos;
        if !context
            .chooses_index(needs_one_round || 2 * round_nanos < exhaustive_nanos + function_nanos)
        {
            return Ok(false);
        }
        let mut row_ids = Vec::new();
        for (clause, bound) in &mut bounds {
            let is_implied = |conjunct: &Filter<'a>| {
                conjunct
                    .get_alternatives()
                    .iter()
                    .any(|branch| is_clause(branch, clause))
            };
            let residual = filter.remove_conjuncts(is_implied);
            let mut entry_filter = LiveMatchFilter {
                liveness: clause.liveness,
                filter: &residual,
            };
            let mut top_entries = clause.query.search_top(depth, &mut entry_filter)?;
            top_entries.retain(|hit| hit.score >= clause.get_min_score());
            *bound = top_entries.get(depth - 1).map_or(0.0, |last| last.score);
            for hit in top_entries {
                if has_final_scores {
                    let tie_rank = ranker.text_ranking.is_some().then_some(hit.entry.version);
                    ranker.offer_row(hit.entry.row_id, hit.score, tie_rank);
                } else {
                    row_ids.push(hit.entry.row_id);
                }
            }
        }
        row_ids.sort_unstable();
        row_ids.dedup();
        ranker.offer_rows(&row_ids);

        let has_listed_all = bounds.iter().all(|&(_, bound)| bound == 0.0);
        let mut clause_bounds = bounds.iter().map(|&(_, bound)| bound);
        let unlisted_bound =
            scorer.compute_bound(&mut |_| clause_bounds.next().unwrap_or_default());
        if has_listed_all && requires_text
            || needs_one_round && ranker.is_full()
            || ranker.find_last_score() > unlisted_bound
        {
            return Ok(true);
        }
        ranker.clear_rows();
        if has_listed_all {
            // The text is optional, and rows without a text match compete.
            return Ok(false);
        }
        depth *= DEPTH_FACTOR;
    }
}

fn is_clause<'a>(filter: &Filter<'a>, clause: &Rc<TextClause<'a>>) -> bool {
    matches!(filter, Filter::Text(text) if Rc::ptr_eq(text, clause))
}
