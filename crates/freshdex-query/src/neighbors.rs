//! Gives a `knn` clause one set of rows across all shards.
//!
//! Invariant: a shard's candidates depend only on the clause and the snapshot, and the clause matches the best `k`
//! candidates of all shards. If the clause is the whole query and only its ranking is requested, the merge of the hits
//! makes that cut. Any other request first searches each clause by itself, and replaces it with the rows found.

use freshdex_core::query::{Neighbor, Query};
use freshdex_core::search::SearchRequest;

use crate::MergedResult;
use crate::order::is_sorted_by_score;

/// Returns the searches whose results [`bind_neighbors`] needs before `request` can run on several shards. The filter of
/// a clause can contain other clauses, so the caller repeats both steps until there is none.
pub fn list_neighbor_requests(request: &SearchRequest) -> Vec<SearchRequest> {
    let is_cut_by_merge = is_innermost_knn(&request.query)
        && is_sorted_by_score(request)
        && request.aggregations.is_empty()
        && request.post_filter.is_none()
        && request.collapse_field.is_none()
        && request.search_after.is_none();
    if is_cut_by_merge {
        return Vec::new();
    }
    list_clause_requests(&request.query)
}

/// Like [`list_neighbor_requests`], but also for a clause that the merge of the hits would cut.
pub fn list_clause_requests(query: &Query) -> Vec<SearchRequest> {
    let mut requests = Vec::new();
    append_requests(query, &mut requests);
    requests
}

/// Returns a hash that is equal for all pages of one query, if `request` has a `knn` clause and can be one of several pages.
pub fn compute_affinity_hash(request: &SearchRequest) -> Option<u64> {
    let is_only_page = matches!(request.query, Query::Knn { neighbor_count, .. } if neighbor_count <= request.limit)
        && request.offset == 0
        && request.search_after.is_none();
    if is_only_page {
        return None;
    }
    let clause_request = list_clause_requests(&request.query).pop()?;
    let Query::Knn { vector, .. } = &clause_request.query else {
        return None;
    };
    let bytes = Vec::from_iter(vector.iter().flat_map(|component| component.to_le_bytes()));
    Some(xxhash_rust::xxh3::xxh3_64(&bytes))
}

/// Returns the hits of one search of [`list_neighbor_requests`].
pub fn list_neighbors(result: MergedResult) -> Vec<Neighbor> {
    let neighbors = result.hits.iter().map(|hit| Neighbor {
        shard_id: hit.shard_id,
        row_id: hit.row_id,
        score: hit.score.unwrap_or_default(),
    });
    neighbors.collect()
}

/// Replaces the clauses of [`list_neighbor_requests`] with `results`, which have the same order.
pub fn bind_neighbors(query: &mut Query, results: &mut impl Iterator<Item = Vec<Neighbor>>) {
    if !is_innermost_knn(query) {
        for child in query.list_children_mut() {
            bind_neighbors(child, results);
        }
    } else if let Some(neighbors) = results.next() {
        *query = Query::Neighbors(neighbors);
    }
}

fn append_requests(query: &Query, requests: &mut Vec<SearchRequest>) {
    match query {
        Query::Knn { neighbor_count, .. } if is_innermost_knn(query) => {
            requests.push(SearchRequest::new(query.clone(), *neighbor_count));
        }
        _ => query
            .list_children()
            .for_each(|child| append_requests(child, requests)),
    }
}

fn is_innermost_knn(query: &Query) -> bool {
    matches!(query, Query::Knn { .. }) && !query.list_children().any(contains_knn)
}

fn contains_knn(query: &Query) -> bool {
    query.contains_clause(|clause| matches!(clause, Query::Knn { .. }))
}
