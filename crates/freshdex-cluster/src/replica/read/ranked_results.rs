//! Caches the candidates of `knn` clauses, and withholds results for which the gateway has no memory yet.

use std::collections::BTreeMap;

use freshdex_core::query::Query;
use freshdex_core::schema::{FieldKind, Schema};
use freshdex_core::search::SearchRequest;
use freshdex_core::{Error, Result, ShardId};
use freshdex_query::{Budget, CandidateKey, ShardResult, list_matches};
use freshdex_shard::Snapshot;
use parking_lot::Mutex;

use super::PinnedRead;
use crate::catalog::ShardKey;
use crate::replica::read_request::{ReadReply, ShardRead};

/// A `knn` clause whose candidates are cached.
pub(super) struct CachedClause {
    /// Omits `date_filter`.
    request_hash: u128,
    /// The clause's filter if `now` can give it other values on each page. A shard identifies it by its matches.
    date_filter: Option<SearchRequest>,
    /// The key of each shard that has been searched.
    keys: Mutex<BTreeMap<ShardId, CandidateKey>>,
}

impl CachedClause {
    /// Returns `None` unless `read` searches one `knn` clause of a query.
    pub(super) fn from_read(read: &ShardRead, schema: &Schema) -> Option<Self> {
        let ShardRead::Rank {
            request, options, ..
        } = read
        else {
            return None;
        };
        if !options.is_row_selection() {
            return None;
        }
        let mut request = SearchRequest::clone(request);
        let Query::Knn { filter, .. } = &mut request.query else {
            return None;
        };
        let date_filter = filter.take_if(|filter| may_depend_on_time(filter, schema));
        let encoded_request = postcard::to_stdvec(&(request, options.hit_limit)).ok()?;
        Some(Self {
            request_hash: CandidateKey::hash_request(&encoded_request),
            date_filter: date_filter.map(|filter| SearchRequest::new(*filter, 0)),
            keys: Mutex::default(),
        })
    }
}

fn may_depend_on_time(query: &Query, schema: &Schema) -> bool {
    match query {
        Query::Range { field_id, .. } | Query::Terms { field_id, .. } => {
            matches!(schema.get_field(*field_id).kind, FieldKind::Date)
        }
        Query::FunctionScore(_) => true,
        _ => query
            .list_children()
            .any(|child| may_depend_on_time(child, schema)),
    }
}

impl PinnedRead {
    pub(super) fn find_candidates(
        &self,
        shard_id: ShardId,
        snapshot: &Snapshot,
        budget: &Budget<'_>,
    ) -> Result<Option<ShardResult>> {
        let Some(clause) = &self.cached_clause else {
            return Ok(None);
        };
        let mut request_hash = clause.request_hash;
        if let Some(filter) = &clause.date_filter {
            let matches = list_matches(snapshot, shard_id, filter, 0, usize::MAX, budget)?;
            let encoded =
                postcard::to_stdvec(&(request_hash, matches.get_blocks())).map_err(|error| {
                    Error::internal(format!("cannot encode the matches of a filter: {error}"))
                })?;
            request_hash = CandidateKey::hash_request(&encoded);
        }
        let (index_id, state) = (self.index_id, self.host.endpoint.state.load());
        let Some(placement) = state.find_placement(ShardKey { index_id, shard_id }) else {
            return Ok(None);
        };
        let key = CandidateKey {
            request_hash,
            index_id,
            epoch: placement.epoch,
            shard_id,
        };
        clause.keys.lock().insert(shard_id, key);
        let cache = self.host.candidate_cache.lock();
        Ok(cache.find_result(key, snapshot.get_version()))
    }

    /// Returns what the gateway gets for `reply`, whose reads have been verified.
    pub(super) fn finish_reply(&self, reply: ReadReply) -> ReadReply {
        let ReadReply::Ranked { results, .. } = &reply else {
            return reply;
        };
        let size_bytes = reply.estimate_result_bytes();
        let is_too_large = self
            .result_limit_bytes
            .is_some_and(|limit| size_bytes > limit);
        for (result, snapshot) in results.iter().zip(&self.snapshots) {
            let (index_id, shard_id) = (self.index_id, result.get_shard_id());
            if let Some(clause) = &self.cached_clause
                && let Some(&key) = clause.keys.lock().get(&shard_id)
            {
                let mut cache = self.host.candidate_cache.lock();
                cache.insert_result(key, snapshot.get_version(), result.clone());
            }
            if is_too_large && !self.has_pin {
                (self.host).retain_snapshot(
                    ShardKey { index_id, shard_id },
                    self.timestamp,
                    snapshot,
                );
            }
        }
        match is_too_large {
            true => ReadReply::ResultsTooLarge { size_bytes },
            false => reply,
        }
    }
}
