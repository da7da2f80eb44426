//! The result of one shard, and the merge of all shards' results at the gateway.

use std::cmp::Ordering;

use bytes::Bytes;
use freshdex_core::query::Query;
use freshdex_core::search::{AggregationResult, SearchRequest, SortValue};
use freshdex_core::{Result, RowId, ShardId};
use serde::{Deserialize, Serialize};

use crate::Budget;
use crate::aggregation::merge_aggregations;
use crate::order::{compare_sort_values, get_sort_keys};

/// A hit whose source has not been fetched yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankedRow {
    pub shard_id: ShardId,
    /// Valid in any snapshot of the shard at the search's timestamp, on any replica.
    pub row_id: RowId,
    /// `None` if the sort does not use the score.
    pub score: Option<f32>,
    /// One value per key of the request's `sort`.
    pub sort_values: Vec<SortValue>,
}

/// One shard's part of a search result; the input of [`merge_results`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardResult {
    pub(crate) shard_id: ShardId,
    /// The first `offset + limit` hits, in order.
    pub(crate) hits: Vec<RankedRow>,
    pub(crate) match_count: u64,
    pub(crate) max_score: Option<f32>,
    /// The encoded partial results.
    pub(crate) aggregations: Bytes,
}

impl ShardResult {
    /// Returns the shard's first `offset + limit` hits, of which the final hits are a subset.
    pub fn get_hits(&self) -> &[RankedRow] {
        &self.hits
    }
}

/// A search result without sources. The fields mean the same as in `SearchResponse`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct MergedResult {
    pub hits: Vec<RankedRow>,
    pub match_count: u64,
    pub max_score: Option<f32>,
    pub aggregations: Vec<AggregationResult>,
}

/// Combines one result per shard. The outcome does not depend on the order of `shard_results`.
pub fn merge_results(
    request: &SearchRequest,
    mut shard_results: Vec<ShardResult>,
) -> Result<MergedResult> {
    shard_results.sort_unstable_by_key(|result| result.shard_id);
    let match_limit = get_neighbor_count(&request.query).map_or(u64::MAX, u64::from);
    let match_count = shard_results
        .iter()
        .map(|result| result.match_count)
        .sum::<u64>();
    let max_score = shard_results
        .iter()
        .filter_map(|result| result.max_score)
        .reduce(f32::max);

    let mut hits: Vec<_> = shard_results
        .iter_mut()
        .flat_map(|result| std::mem::take(&mut result.hits))
        .collect();
    hits.sort_by(|left, right| compare_hits(request, left, right));
    hits.truncate((u64::from(request.offset) + u64::from(request.limit)).min(match_limit) as usize);
    hits.drain(..hits.len().min(request.offset as usize));

    let partial_aggregations = shard_results.iter().map(|result| &result.aggregations[..]);
    Ok(MergedResult {
        hits,
        match_count: match_count
            .min(match_limit)
            .min(request.count_limit.saturating_add(1)),
        max_score,
        aggregations: merge_aggregations(
            &request.aggregations,
            partial_aggregations,
            &Budget::unlimited(),
        )?,
    })
}

/// Returns the best `row_count` hits of some shards, which are their likeliest to be among the final hits.
pub fn select_best_hits<'a>(
    request: &SearchRequest,
    shard_results: &'a [ShardResult],
    row_count: usize,
) -> Vec<&'a RankedRow> {
    let mut hits: Vec<_> = shard_results
        .iter()
        .flat_map(|result| result.hits.iter().take(row_count))
        .collect();
    hits.sort_by(|left, right| {
        compare_hits(request, left, right).then(left.shard_id.cmp(&right.shard_id))
    });
    hits.truncate(row_count);
    hits
}

/// Sorts are stable, so ties keep the order of shards and each shard's own order.
fn compare_hits(request: &SearchRequest, left: &RankedRow, right: &RankedRow) -> Ordering {
    if request.sort.is_empty() {
        right
            .score
            .unwrap_or_default()
            .total_cmp(&left.score.unwrap_or_default())
    } else {
        compare_sort_values(
            get_sort_keys(request),
            &left.sort_values,
            &right.sort_values,
        )
    }
}

/// Returns `k` of a top-level `knn` query, which bounds the hits of all shards together.
pub(crate) fn get_neighbor_count(query: &Query) -> Option<u32> {
    match query {
        Query::Knn { neighbor_count, .. } => Some(*neighbor_count),
        Query::Boost { query, .. } => get_neighbor_count(query),
        _ => None,
    }
}
