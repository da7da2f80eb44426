//! The candidates that a node's shards have found for recent `knn` clauses.
//!
//! A flush, a merge or a training changes which neighbors the approximate search misses. The pages of one query agree
//! because a shard answers a repeated clause from here for as long as none of its rows changes.

use std::collections::BTreeMap;

use freshdex_core::ShardId;
use freshdex_core::Version;
use freshdex_core::service::IndexId;

use crate::ShardResult;

/// An estimate of the memory of an entry without its hits.
const ENTRY_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CandidateKey {
    pub index_id: IndexId,
    pub shard_id: ShardId,
    /// A repair can reuse the versions of lost writes, but only in a later epoch.
    pub epoch: u64,
    /// See [`Self::hash_request`].
    pub request_hash: u128,
}

impl CandidateKey {
    /// Returns the `request_hash` of a serialized search.
    pub fn hash_request(encoded_request: &[u8]) -> u128 {
        xxhash_rust::xxh3::xxh3_128(encoded_request)
    }
}

struct Entry {
    /// The version of the snapshot that was searched.
    version: Version,
    result: ShardResult,
    last_use: u64,
}

/// Above its size limit, it evicts the least recently used entries.
pub struct CandidateCache {
    entries: BTreeMap<CandidateKey, Entry>,
    keys_by_last_use: BTreeMap<u64, CandidateKey>,
    use_count: u64,
    size_bytes: usize,
    limit_bytes: usize,
}

impl CandidateCache {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            entries: BTreeMap::new(),
            keys_by_last_use: BTreeMap::new(),
            use_count: 0,
            size_bytes: 0,
            limit_bytes,
        }
    }

    /// Returns the result for a snapshot with `version`.
    pub fn find_result(&self, key: CandidateKey, version: Version) -> Option<ShardResult> {
        let entry = self.entries.get(&key)?;
        (entry.version == version).then(|| entry.result.clone())
    }

    /// Makes `result` the most recently used entry.
    pub fn insert_result(&mut self, key: CandidateKey, version: Version, result: ShardResult) {
        self.remove_entry(key);
        self.use_count += 1;
        self.size_bytes += ENTRY_BYTES + result.estimate_memory_bytes();
        self.keys_by_last_use.insert(self.use_count, key);
        let entry = Entry {
            version,
            result,
            last_use: self.use_count,
        };
        self.entries.insert(key, entry);
        while self.size_bytes > self.limit_bytes
            && let Some((_, key)) = self.keys_by_last_use.pop_first()
        {
            self.remove_entry(key);
        }
    }

    fn remove_entry(&mut self, key: CandidateKey) {
        if let Some(entry) = self.entries.remove(&key) {
            self.keys_by_last_use.remove(&entry.last_use);
            self.size_bytes -= ENTRY_BYTES + entry.result.estimate_memory_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_stays_until_its_shard_changes_or_it_is_the_least_recently_used() {
        let create_key = |request_hash| CandidateKey {
            index_id: 1,
            shard_id: 0,
            epoch: 1,
            request_hash,
        };
        let mut cache = CandidateCache::new(2 * ENTRY_BYTES);
        for request_hash in [1, 2, 1, 3] {
            cache.insert_result(create_key(request_hash), 7, ShardResult::default());
        }
        let is_cached = |(request_hash, version)| {
            cache
                .find_result(create_key(request_hash), version)
                .is_some()
        };
        assert_eq!(
            [(1, 7), (2, 7), (3, 7), (3, 8)].map(is_cached),
            [true, false, true, false]
        );
    }
}
