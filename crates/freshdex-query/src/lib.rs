//! Query plans over a shard snapshot, and the merge of shard results.
//!
//! A search runs in three phases: [`search_shard`] on every shard, [`merge_results`] at the gateway, and
//! [`fetch_documents`] for the final hits only.
//!
//! On a shard, `compile` splits the query into a `filter`, which decides whether a row matches, and a `scorer`.
//! Filters read the row directory as of the snapshot, and index entries are checked against it before any top-k
//! cut, so no plan knows about tiers. `rank` holds the general plan and the fast plans that find the hits. Apart
//! from approximate `knn`, the choice of plan changes the cost and never the result.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod aggregation;
mod budget;
mod candidate_cache;
mod compile;
mod completion;
mod context;
mod fetch;
mod filter;
mod function_score;
mod hit_limit;
mod knn;
mod match_list;
mod neighbors;
mod nested;
mod order;
mod phases;
mod rank;
mod results;
mod row_set;
mod scorer;
mod script;
mod search;
mod shape;
mod simd;
mod span;
mod term_lookup;
mod text_statistics;
mod vector_scan;
mod zone;

pub use aggregation::{MAX_BUCKET_COUNT, omit_rare_terms};
pub use budget::{Budget, SharedWork};
pub use candidate_cache::{CandidateCache, CandidateKey};
pub use context::PlanHint;
pub use fetch::{fetch_documents, get_documents, selects_vectors};
pub use hit_limit::choose_hit_limit;
pub use match_list::{MatchList, list_matches};
pub use neighbors::{
    bind_neighbors, compute_affinity_hash, list_clause_requests, list_neighbor_requests,
    list_neighbors,
};
pub use phases::{
    IndexReader, describe_hits, has_more_like_this, resolve_more_like_this, run_phases,
};
pub use results::{
    MergedResult, RankedRow, ShardResult, list_incomplete_shards, merge_deferred_aggregations,
    merge_hits, merge_results,
};
pub use search::{
    QueryClass, classify_request, search_shard, search_shard_with_hint, search_shard_with_limit,
};
pub use shape::hash_request_shape;
pub use term_lookup::{LookupResult, TermLookup, add_lookup_results, look_up_terms};
pub use text_statistics::{check_shared_statistics, collect_text_statistics};
