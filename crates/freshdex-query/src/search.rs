//! The search of one shard: hits, the match count and aggregations, each by its cheapest plan.

use std::cell::LazyCell;

use freshdex_core::query::Query;
use freshdex_core::search::SearchRequest;
use freshdex_core::{Result, ShardId};
use freshdex_shard::Snapshot;

use crate::aggregation::{MatchedQuery, collect_aggregations, uses_scores};
use crate::compile::{CompiledQuery, Compiler, compile_secondary_filter};
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::AccessPlan;
use crate::filter::text::ScoreUsage;
use crate::order::uses_score;
use crate::rank::{
    Ranker, rank_by_child_text, rank_by_distance, rank_by_exact_vector, rank_by_ordered_index,
    rank_by_text_index, rank_matches, rank_rows,
};
use crate::{Budget, PlanHint, ShardResult};

/// Searches one shard. Fails with `DeadlineExceeded` once `budget` is exceeded; a result is never partial.
pub fn search_shard(
    snapshot: &Snapshot,
    shard_id: ShardId,
    request: &SearchRequest,
    budget: &Budget<'_>,
) -> Result<ShardResult> {
    search_shard_with_hint(snapshot, shard_id, request, budget, PlanHint::Cheapest)
}

/// Like [`search_shard`], with the choice of plans overridden.
pub fn search_shard_with_hint(
    snapshot: &Snapshot,
    shard_id: ShardId,
    request: &SearchRequest,
    budget: &Budget<'_>,
    plan_hint: PlanHint,
) -> Result<ShardResult> {
    let hit_limit = request.get_window_size();
    search_shard_with_limit(snapshot, shard_id, request, budget, plan_hint, hit_limit)
}

/// Like [`search_shard_with_hint`], but ranks only `hit_limit` hits, which is positive unless the request has none.
pub fn search_shard_with_limit(
    snapshot: &Snapshot,
    shard_id: ShardId,
    request: &SearchRequest,
    budget: &Budget<'_>,
    plan_hint: PlanHint,
    hit_limit: u32,
) -> Result<ShardResult> {
    let context = SearchContext {
        snapshot,
        budget,
        plan_hint,
    };
    let result = run_plans(context, shard_id, request, hit_limit);
    // The indexes report any failure of the budget as an exceeded deadline.
    budget.check_never_exceeded().and(result)
}

fn run_plans(
    context: SearchContext<'_>,
    shard_id: ShardId,
    request: &SearchRequest,
    hit_limit: u32,
) -> Result<ShardResult> {
    let SearchContext {
        snapshot, budget, ..
    } = context;
    let aggregates_scores = uses_scores(&request.aggregations);
    let compiler = Compiler {
        context,
        statistics: &request.statistics,
        score_usage: ScoreUsage::for_ranking(
            hit_limit > 0 && uses_score(request) || aggregates_scores,
        ),
        shard_id,
        object_id: None,
    };
    let CompiledQuery { mut filter, scorer } = compiler.compile_query(&request.query)?;
    filter = filter.guard_failures(budget);
    // With a post filter: the filter of the aggregations, and what a hit must satisfy beyond it.
    let mut filter_parts = None;
    if let Some(query) = &request.post_filter {
        let parts = filter_parts.insert([filter, compile_secondary_filter(context, query)?]);
        filter = Filter::from_conjuncts(parts.clone()).guard_failures(budget);
    }
    let access_plan = LazyCell::new(|| AccessPlan::new(context, &filter));
    let mut result = ShardResult {
        shard_id,
        ..ShardResult::default()
    };

    let mut ranker = (hit_limit > 0)
        .then(|| Ranker::new(context, request, &scorer, hit_limit as usize))
        .transpose()?;
    let is_ranked = match &mut ranker {
        Some(ranker) => {
            let may_use_index = context.plan_hint != PlanHint::ScanOnly;
            let mut is_ranked = rank_by_exact_vector(context, &filter, ranker)?;
            if !is_ranked && may_use_index {
                is_ranked = rank_by_ordered_index(context, &filter, ranker)?;
            }
            if !is_ranked && may_use_index {
                is_ranked = rank_by_distance(context, &filter, ranker)?
                    || rank_by_child_text(context, &filter, ranker)?
                    || rank_by_text_index(context, &filter, ranker)?;
            }
            is_ranked
        }
        None => true,
    };
    let mut known_match_count = filter.is_all().then(|| snapshot.get_row_count().into());
    if is_ranked && (request.count_limit > 0 || !request.aggregations.is_empty()) {
        known_match_count =
            known_match_count.or(ranker.as_ref().and_then(Ranker::get_complete_match_count));
        filter
            .list_text_clauses()
            .iter()
            .filter(|_| !aggregates_scores)
            .for_each(|clause| clause.discard_scores());
    }

    // The match set is kept if counting or aggregating has produced all of it anyway.
    let mut matches = None;
    if !request.aggregations.is_empty() {
        let rows = matches.insert(match &filter_parts {
            Some([query_filter, _]) => AccessPlan::new(context, query_filter).collect_matches()?,
            None => access_plan.collect_matches()?,
        });
        let post_filter = request.post_filter.as_deref();
        result.aggregations = collect_aggregations(
            context,
            MatchedQuery {
                filter: filter_parts.as_ref().map_or(&filter, |parts| &parts[0]),
                scorer: &scorer,
            },
            &request.aggregations,
            post_filter,
            rows,
        )?;
        result.match_count = rows.get_row_count() as u64;
    } else if let Some(match_count) = known_match_count {
        result.match_count = match_count;
    } else if request.count_limit > 0 {
        let match_count = if is_ranked {
            access_plan.count_matches_up_to(request.count_limit)?
        } else {
            matches = access_plan.collect_matches_up_to(request.count_limit)?;
            matches.as_ref().map(|rows| rows.get_row_count() as u64)
        };
        result.match_count = match_count.unwrap_or(request.count_limit.saturating_add(1));
    }

    if let Some(mut ranker) = ranker {
        match &matches {
            _ if is_ranked => {}
            Some(rows) => rank_rows(rows, &mut ranker, budget)?,
            None => rank_matches(context, &filter, &access_plan, &mut ranker)?,
        }
        (result.hits, result.max_score) = ranker.into_hits(shard_id, budget)?;
        result.is_truncated =
            hit_limit < request.get_window_size() && result.hits.len() == hit_limit as usize;
    }
    Ok(result)
}

/// The kind of index that dominates a search's cost, for metrics and scheduling. Ordered by cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum QueryClass {
    Filter,
    Keyword,
    Vector,
    ExactVector,
}

/// Returns the class of the request's most expensive clause.
pub fn classify_request(request: &SearchRequest) -> QueryClass {
    let mut class = QueryClass::Filter;
    request.visit_queries(&mut |query| class = class.max(classify_query(query)));
    class
}

fn classify_query(query: &Query) -> QueryClass {
    match query {
        // The token of a `boolean`.
        Query::Match { tokens, .. } if tokens == &["true"] || tokens == &["false"] => {
            QueryClass::Filter
        }
        Query::Match { .. }
        | Query::Phrase { .. }
        | Query::PhrasePrefix { .. }
        | Query::Fuzzy(_)
        | Query::Synonym { .. }
        | Query::MultiPhrase(_)
        | Query::CrossFieldSynonyms { .. }
        | Query::Pattern { .. }
        | Query::CrossFields { .. } => QueryClass::Keyword,
        Query::Knn { .. } | Query::Neighbors(_) => QueryClass::Vector,
        Query::ExactVector { .. } => QueryClass::ExactVector,
        _ => query
            .list_children()
            .map(classify_query)
            .fold(QueryClass::Filter, Ord::max),
    }
}
