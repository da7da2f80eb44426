//! `hybrid`, `rescore` and `_name`. A later phase names the rows of an earlier one by their ids.

use foldhash::HashMap;
use freshdex_core::aggregation::{AggregationResult, TopHits, add_hit_lists};
use freshdex_core::phases::{Hybrid, Rescorer, SearchPhases};
use freshdex_core::query::function_score::ScoreMode;
use freshdex_core::query::{BoolQuery, Neighbor, Query};
use freshdex_core::search::{Hit, SearchRequest};
use freshdex_core::{Result, RowId, ShardId};
use futures::future::{try_join, try_join_all};
use itertools::Itertools;

use super::IndexReader;
use super::fusion::fuse_rankings;
use crate::{MergedResult, RankedRow};

pub(super) async fn rank_page(
    reader: &impl IndexReader,
    request: &SearchRequest,
    phases: &SearchPhases,
) -> Result<MergedResult> {
    let mut window = SearchRequest {
        offset: 0,
        limit: request.get_window_size(),
        phases: None,
        ..request.clone()
    };
    let rescorers = &phases.rescorers;
    for top_hits in window.list_top_hits_mut() {
        if !rescorers.is_empty() && top_hits.sort.is_empty() {
            (top_hits.offset, top_hits.limit) =
                (0, extend_window(top_hits.get_window_size(), rescorers));
        }
    }
    let mut result = match &phases.hybrid {
        _ if window.limit == 0 => summarize_matches(reader, window).await?,
        Some(hybrid) => rank_hybrid(reader, window, hybrid, rescorers).await?,
        None => rank_with_rescorers(reader, window, rescorers, |_| true).await?,
    };
    if !rescorers.is_empty() {
        rescore_top_hits(reader, request, rescorers, &mut result.aggregations).await?;
    }
    result.hits.truncate(request.get_window_size() as usize);
    result
        .hits
        .drain(..result.hits.len().min(request.offset as usize));
    Ok(result)
}

/// Returns only the count and the aggregations.
async fn summarize_matches(
    reader: &impl IndexReader,
    request: SearchRequest,
) -> Result<MergedResult> {
    if request.aggregations.is_empty()
        && (request.count_limit == 0 || request.query == Query::MatchNone)
    {
        return Ok(MergedResult::default());
    }
    reader
        .rank_rows(SearchRequest {
            limit: 0,
            ..request
        })
        .await
}

async fn rank_hybrid(
    reader: &impl IndexReader,
    request: SearchRequest,
    hybrid: &Hybrid,
    rescorers: &[Rescorer],
) -> Result<MergedResult> {
    let subrequests = Vec::from_iter(request.query.list_children().map(|query| SearchRequest {
        post_filter: request.post_filter.clone(),
        statistics: request.statistics.clone(),
        ..SearchRequest::new(query.clone(), hybrid.depth.unwrap_or(request.limit))
    }));
    // As in OpenSearch, a subquery ranks no row that it scores 0, such as one that matches only its filter.
    let has_score = |hit: &RankedRow| hit.score.is_some_and(|score| score > 0.0);
    let rankings = subrequests
        .into_iter()
        .map(|request| rank_with_rescorers(reader, request, rescorers, has_score));
    let (rankings, mut result) =
        try_join(try_join_all(rankings), summarize_matches(reader, request)).await?;
    result.hits = fuse_rankings(
        &hybrid.fusion,
        rankings.into_iter().map(|ranking| ranking.hits).collect(),
    );
    result.max_score = sort_hits(&mut result.hits);
    Ok(result)
}

/// Returns the best score. Equal scores keep their order.
fn sort_hits(hits: &mut [RankedRow]) -> Option<f32> {
    hits.sort_by(|left, right| {
        right
            .score
            .unwrap_or_default()
            .total_cmp(&left.score.unwrap_or_default())
    });
    hits.first().and_then(|hit| hit.score)
}

fn extend_window(hit_count: u32, rescorers: &[Rescorer]) -> u32 {
    (rescorers.iter().map(|rescorer| rescorer.window_size)).fold(hit_count, u32::max)
}

/// Rescores the window of each bucket's `top_hits` without a sort, and cuts it to the page that `request` asks for.
async fn rescore_top_hits(
    reader: &impl IndexReader,
    request: &SearchRequest,
    rescorers: &[Rescorer],
    results: &mut [AggregationResult],
) -> Result<()> {
    let mut lists = Vec::new();
    add_hit_lists(&request.aggregations, results, &mut lists);
    lists.retain(|(top_hits, _)| top_hits.sort.is_empty());
    for (top_hits, mut results) in lists {
        // The hits are larger than their rows, so freeing them keeps this step from growing the heap.
        let take_rows = |result: &mut &mut TopHits| {
            let hits = result
                .rows
                .iter()
                .zip(std::mem::take(&mut result.response.hits));
            Vec::from_iter(hits.map(|(&(shard_id, row_id), hit)| RankedRow {
                shard_id,
                row_id,
                score: hit.score,
                sort_values: Default::default(),
            }))
        };
        let mut rankings = Vec::from_iter(results.iter_mut().map(take_rows));
        apply_rescorers(reader, request, rescorers, &mut rankings).await?;
        for (result, ranking) in results.into_iter().zip(rankings) {
            let page =
                (ranking.iter().skip(top_hits.offset as usize)).take(top_hits.limit as usize);
            let split_row = |row: &RankedRow| {
                let hit = Hit {
                    document: Default::default(),
                    score: row.score,
                    sort_values: Vec::new(),
                };
                ((row.shard_id, row.row_id), hit)
            };
            (result.rows, result.response.hits) = page.map(split_row).unzip();
            result.response.max_score = ranking.first().and_then(|row| row.score);
        }
    }
    Ok(())
}

/// Omits the hits that fail `is_ranked` before the first of `rescorers`.
async fn rank_with_rescorers(
    reader: &impl IndexReader,
    request: SearchRequest,
    rescorers: &[Rescorer],
    is_ranked: impl Fn(&RankedRow) -> bool,
) -> Result<MergedResult> {
    if rescorers.is_empty() {
        let mut result = reader.rank_rows(request).await?;
        result.hits.retain(is_ranked);
        return Ok(result);
    }
    let limit = extend_window(request.limit, rescorers);
    let mut result = reader
        .rank_rows(SearchRequest {
            limit,
            ..request.clone()
        })
        .await?;
    result.hits.retain(is_ranked);
    apply_rescorers(
        reader,
        &request,
        rescorers,
        std::slice::from_mut(&mut result.hits),
    )
    .await?;
    result.max_score = result.hits.first().and_then(|hit| hit.score);
    result.hits.truncate(request.limit as usize);
    Ok(result)
}

/// Each of `rankings` has its own windows.
async fn apply_rescorers(
    reader: &impl IndexReader,
    request: &SearchRequest,
    rescorers: &[Rescorer],
    rankings: &mut [Vec<RankedRow>],
) -> Result<()> {
    for rescorer in rescorers {
        let window_size = rescorer.window_size as usize;
        let rows = Vec::from_iter(
            rankings
                .iter()
                .flat_map(|hits| hits.iter().take(window_size).cloned()),
        );
        let scores = score_rows(reader, request, rescorer.query.clone(), &rows).await?;
        for (position, hit) in rankings
            .iter_mut()
            .flat_map(|hits| hits.iter_mut().enumerate())
        {
            let first = f64::from(hit.score.unwrap_or_default()) * f64::from(rescorer.query_weight);
            let score = scores
                .get(&(hit.shard_id, hit.row_id))
                .filter(|_| position < window_size)
                .map_or(first, |&second| {
                    let second = f64::from(second) * f64::from(rescorer.rescore_weight);
                    match rescorer.score_mode {
                        ScoreMode::Sum => first + second,
                        ScoreMode::Multiply => first * second,
                        ScoreMode::Average => first.midpoint(second),
                        ScoreMode::Min => first.min(second),
                        ScoreMode::Max => first.max(second),
                        ScoreMode::First => first,
                    }
                });
            hit.score = Some((score as f32).clamp(f32::MIN, f32::MAX));
        }
        for hits in &mut *rankings {
            sort_hits(hits);
        }
    }
    Ok(())
}

/// Returns the scores of those of `rows` that match `query`.
async fn score_rows(
    reader: &impl IndexReader,
    request: &SearchRequest,
    query: Query,
    rows: &[RankedRow],
) -> Result<HashMap<(ShardId, RowId), f32>> {
    if rows.is_empty() {
        return Ok(HashMap::default());
    }
    // Several buckets of an aggregation can have one row.
    let rows = rows.iter().map(|row| (row.shard_id, row.row_id)).unique();
    let neighbors = Vec::from_iter(rows.map(|(shard_id, row_id)| Neighbor {
        shard_id,
        row_id,
        score: 0.0,
    }));
    let row_count = neighbors.len() as u32;
    let query = Query::Bool(BoolQuery {
        must: vec![query],
        filter: vec![Query::Neighbors(neighbors)],
        ..BoolQuery::default()
    });
    let request = SearchRequest {
        statistics: request.statistics.clone(),
        ..SearchRequest::new(query, row_count)
    };
    let hits = reader.rank_rows(request).await?.hits.into_iter();
    Ok(hits
        .map(|hit| ((hit.shard_id, hit.row_id), hit.score.unwrap_or_default()))
        .collect())
}

/// One read tests as many queries as a score has bits.
pub(super) async fn match_named_queries(
    reader: &impl IndexReader,
    request: &SearchRequest,
    queries: &[Query],
    hits: &[RankedRow],
) -> Result<Vec<Vec<u16>>> {
    const BIT_COUNT: usize = f32::MANTISSA_DIGITS as usize;
    let mut matches = vec![Vec::new(); if queries.is_empty() { 0 } else { hits.len() }];
    for (first_index, chunk) in (0..).step_by(BIT_COUNT).zip(queries.chunks(BIT_COUNT)) {
        let should =
            Vec::from_iter(
                chunk
                    .iter()
                    .zip(0..)
                    .map(|(query, bit)| Query::ConstantScore {
                        filter: Box::new(query.clone()),
                        score: (1u32 << bit) as f32,
                    }),
            );
        let query = Query::Bool(BoolQuery {
            should,
            minimum_should_match: 1,
            ..BoolQuery::default()
        });
        let scores = score_rows(reader, request, query, hits).await?;
        for (hit, indexes) in hits.iter().zip(&mut matches) {
            let mask = scores
                .get(&(hit.shard_id, hit.row_id))
                .map_or(0, |&score| score as u64);
            indexes
                .extend(freshdex_core::bitmap::list_bits(mask).map(|bit| first_index + bit as u16));
        }
    }
    Ok(matches)
}
