//! Caches the candidates of `knn` clauses, and withholds results for which the gateway has no memory yet.

use freshdex_core::ShardId;
use freshdex_core::query::Query;
use freshdex_query::{CandidateKey, ShardResult};
use freshdex_shard::Snapshot;

use super::PinnedRead;
use crate::catalog::ShardKey;
use crate::replica::read_request::{ReadReply, ShardRead};

/// Returns `None` unless `read` searches one `knn` clause of a query.
pub(super) fn hash_clause(read: &ShardRead) -> Option<u128> {
    match read {
        ShardRead::Rank {
            request, options, ..
        } if options.is_row_selection() && matches!(request.query, Query::Knn { .. }) => {
            let encoded_request = postcard::to_stdvec(&(request, options.hit_limit)).ok()?;
            Some(CandidateKey::hash_request(&encoded_request))
        }
        _ => None,
    }
}

impl PinnedRead {
    fn create_candidate_key(&self, shard_id: ShardId) -> Option<CandidateKey> {
        let request_hash = self.clause_hash?;
        let index_id = self.index_id;
        let state = self.host.endpoint.state.load();
        Some(CandidateKey {
            request_hash,
            index_id,
            epoch: state.find_placement(ShardKey { index_id, shard_id })?.epoch,
            shard_id,
        })
    }

    pub(super) fn find_candidates(
        &self,
        shard_id: ShardId,
        snapshot: &Snapshot,
    ) -> Option<ShardResult> {
        let key = self.create_candidate_key(shard_id)?;
        let cache = self.host.candidate_cache.lock();
        cache.find_result(key, snapshot.get_version())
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
            if let Some(key) = self.create_candidate_key(shard_id) {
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
