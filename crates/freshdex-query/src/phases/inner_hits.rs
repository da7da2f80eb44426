//! Adds `inner_hits` to the final hits of a search.

use freshdex_core::inner_hits::{InnerHit, InnerHitList, InnerHits};
use freshdex_core::query::nested::{ChildScoreMode, NestedQuery};
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::search::{Hit, SearchRequest, SourceFilter};
use freshdex_core::{Error, FieldId, Result, RowId, ShardId};
use futures::future::try_join_all;

use super::IndexReader;
use super::ranking::match_named_queries;
use crate::{RankedRow, TermLookup};

/// The number of groups that are searched at once.
const CONCURRENT_GROUP_COUNT: usize = 16;

/// Returns, for each of `hits`, one list per element of `requests`, in which those of nested objects come first.
pub(super) async fn list_inner_hits(
    reader: &impl IndexReader,
    request: &SearchRequest,
    requests: &[InnerHits],
    hits: &[RankedRow],
) -> Result<Vec<Vec<InnerHitList>>> {
    if requests.is_empty() || hits.is_empty() {
        return Ok(Vec::new());
    }
    let (nested_requests, group_requests) =
        requests.split_at(requests.partition_point(|request| request.object_id.is_some()));
    let mut lists = list_nested_hits(reader, request, nested_requests, hits).await?;
    let measure_lists = |lists: &[InnerHitList]| -> usize {
        lists.iter().map(InnerHitList::estimate_size_bytes).sum()
    };
    let mut size_bytes = lists.iter().map(|lists| measure_lists(lists)).sum();
    request.source_filter.check_size(size_bytes)?;
    for inner in group_requests {
        let field_id = request
            .collapse_field
            .ok_or_else(|| Error::internal("the inner hits of a group need a collapse field"))?;
        for start in (0..hits.len()).step_by(CONCURRENT_GROUP_COUNT) {
            let hits = &hits[start..hits.len().min(start + CONCURRENT_GROUP_COUNT)];
            let groups = expand_groups(reader, request, field_id, inner, hits).await?;
            size_bytes += measure_lists(&groups);
            request.source_filter.check_size(size_bytes)?;
            for (lists, list) in lists[start..].iter_mut().zip(groups) {
                lists.push(list);
            }
        }
    }
    Ok(lists)
}

/// Returns a query that scores the clauses of `requests` and of their children.
fn combine_queries(requests: &[InnerHits]) -> Query {
    let mut should = Vec::new();
    for request in requests {
        should.extend(request.object_id.map(|object_id| {
            Query::Nested(NestedQuery {
                object_id,
                query: request.query.clone().into(),
                score_mode: ChildScoreMode::Max,
            })
        }));
        should.push(combine_queries(&request.children));
    }
    Query::Bool(BoolQuery {
        should,
        ..BoolQuery::default()
    })
}

async fn list_nested_hits(
    reader: &impl IndexReader,
    request: &SearchRequest,
    requests: &[InnerHits],
    hits: &[RankedRow],
) -> Result<Vec<Vec<InnerHitList>>> {
    let mut lists = vec![Vec::new(); hits.len()];
    if !requests.is_empty() {
        let statistics = match request.statistics {
            ScoringStatistics::Shard => ScoringStatistics::Shard,
            _ => reader.collect_statistics(combine_queries(requests)).await?,
        };
        let (rows, requests) = (list_rows(hits), requests.to_vec());
        let lookup = match statistics {
            ScoringStatistics::Complete(_) => TermLookup::ScoredInnerHits {
                rows,
                requests,
                statistics,
            },
            _ => TermLookup::InnerHits { rows, requests },
        };
        for result in reader.look_up_terms(vec![lookup]).await? {
            for (index, row_lists) in result.inner_hits {
                lists[index as usize] = row_lists;
            }
        }
    }
    Ok(lists)
}

fn list_rows(hits: &[RankedRow]) -> Vec<(ShardId, RowId)> {
    hits.iter().map(|hit| (hit.shard_id, hit.row_id)).collect()
}

/// Searches the group of each of `hits`, whose last sort value is that of `field_id`.
async fn expand_groups(
    reader: &impl IndexReader,
    request: &SearchRequest,
    field_id: FieldId,
    inner: &InnerHits,
    hits: &[RankedRow],
) -> Result<Vec<InnerHitList>> {
    let search_group = |hit: &RankedRow| {
        let query = if inner.query == Query::MatchNone {
            &request.query
        } else {
            &inner.query
        };
        let mut query = BoolQuery {
            must: vec![query.clone()],
            ..BoolQuery::default()
        };
        match hit.sort_values.last().cloned().flatten() {
            Some(value) => query.filter.push(Query::Terms {
                field_id,
                values: vec![value],
            }),
            None => query.must_not.push(Query::Exists { field_id }),
        }
        reader.rank_rows(SearchRequest {
            post_filter: request.post_filter.clone(),
            statistics: request.statistics.clone(),
            sort: inner.sort.clone(),
            count_limit: u64::MAX,
            ..SearchRequest::new(Query::Bool(query), inner.offset + inner.limit)
        })
    };
    // A query is copied only when its search starts, so that the reader can refuse the next one.
    let searches = Vec::from_iter(hits.iter().map(|hit| async { search_group(hit).await }));
    let mut groups = try_join_all(searches).await?;
    for group in &mut groups {
        group
            .hits
            .drain(..group.hits.len().min(inner.offset as usize));
    }
    let rows = Vec::from_iter(groups.iter().flat_map(|group| group.hits.clone()));
    let mut nested_lists = list_nested_hits(reader, request, &inner.children, &rows)
        .await?
        .into_iter();
    let named_queries = Vec::from_iter(inner.named_queries.iter().map(|(_, query)| query.clone()));
    let mut matches = match_named_queries(reader, request, &named_queries, &rows)
        .await?
        .into_iter();
    let lookup = TermLookup::Documents {
        rows: list_rows(&rows),
        source_filter: SourceFilter {
            limit_bytes: request.source_filter.limit_bytes,
            ..inner.source_filter.clone()
        },
    };
    let mut documents = Vec::from_iter(
        reader
            .look_up_terms(vec![lookup])
            .await?
            .into_iter()
            .flat_map(|result| result.documents),
    );
    documents.sort_unstable_by_key(|(index, _)| *index);
    let mut documents = documents.into_iter();
    let mut lists = Vec::new();
    for group in groups {
        let create_hit = |row: RankedRow| {
            let (_, document) = documents
                .next()
                .ok_or_else(|| Error::internal("an inner hit was not fetched"))?;
            let hit = Hit {
                document,
                score: row.score,
                sort_values: row.sort_values.into_vec(),
            };
            Ok(InnerHit {
                hit,
                offsets: Vec::new(),
                matched_queries: matches.next().unwrap_or_default(),
                children: nested_lists.next().unwrap_or_default(),
            })
        };
        lists.push(InnerHitList {
            match_count: group.match_count,
            max_score: group.max_score,
            hits: group
                .hits
                .into_iter()
                .map(create_hit)
                .collect::<Result<_>>()?,
        });
    }
    Ok(lists)
}
