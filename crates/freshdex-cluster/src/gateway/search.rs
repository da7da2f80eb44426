//! The phases of one search across nodes, all at the timestamp of its plan.
//!
//! Most searches need one round trip: each shard ranks its likely share of the hits, and each node adds the sources of
//! its best ones. A shard whose share was too small is asked for all hits, and missing sources are fetched last.

use std::cell::{OnceCell, RefCell};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::aggregation::{Aggregation, AggregationResult};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::search::{Document, SearchRequest, SearchResponse, SourceFilter};
use freshdex_core::{Error, ErrorKind, Result, ShardId};
use freshdex_flow::{MemoryQuota, check_read_memory, inherit_account};
use freshdex_query::{
    Budget, MergedResult, QueryClass, RankedRow, ShardResult, bind_neighbors, choose_hit_limit,
    classify_request, has_more_like_this, list_clause_requests, list_incomplete_shards,
    list_neighbor_requests, list_neighbors, merge_deferred_aggregations, merge_results,
    omit_rare_terms, resolve_more_like_this,
};
use freshdex_runtime::{Pool, Time, contain_panic};
use futures::future::{poll_immediate, try_join, try_join_all};
use parking_lot::Mutex;

use super::Gateway;
use super::neighbor_cache::NeighborCache;
use super::phases::PlanReader;
use super::scatter::{Assignment, ReadPlan};
use crate::metrics::Counter;
use crate::replica::read::{assemble_response, group_by_shard, restore_order};
use crate::replica::read_request::{PrefetchedRows, RankOptions, ReadReply, ShardRead};
use crate::rpc::create_reply_error;

/// From this age on, a search may have lost an attempt because its snapshots were released between two phases.
const SLOW_QUERY_THRESHOLD: Duration = Duration::from_millis(1500);

/// For more hits, the rows that are fetched unnecessarily cost more than a round trip.
const MAX_PREFETCHED_HITS: u32 = 100;

/// The most `knn` clauses of one search that run at once.
const MAX_CONCURRENT_CLAUSES: usize = 8;

/// Merging this many bytes of partial aggregation results takes about as long as a query's first time slice.
const MAX_INLINE_MERGE_BYTES: usize = 256 << 10;
/// The same for its time slice on [`Pool::Query`].
const MAX_QUERY_POOL_MERGE_BYTES: usize = 4 << 20;

/// The other nodes of a phase may together send this fraction of a search's memory limit before it is reserved.
const UNRESERVED_REPLY_DIVISOR: u64 = 8;

/// The memory of a hit in the fetch phase, without its source and sort values: its key and the copies of its `Document`.
const FETCHED_HIT_BYTES: u64 = 1 << 10;

/// Parallel lists with one element per shard.
#[derive(Default)]
struct RankedShards {
    results: Vec<ShardResult>,
    prefetched: Vec<PrefetchedRows>,
    /// Not parallel. They cover the results of other nodes until the merge charges them.
    reservations: Vec<MemoryQuota>,
}

/// Held while a phase searches the gateway's own shards. Large replies are reserved afterward, because the two quotas
/// together could exhaust the pool, and the search would then ask for a retry that fails in the same way.
type LocalSearchLock = tokio::sync::Mutex<()>;

/// The memory for the results that other nodes send in one phase.
struct ReplyQuota {
    quota: MemoryQuota,
    size_bytes: u64,
}

impl ReplyQuota {
    fn charge_bytes(&mut self, size_bytes: u64) -> Result<()> {
        self.size_bytes += size_bytes;
        self.quota.reserve_bytes(self.size_bytes)
    }
}

/// Returns the argument of [`Budget::with_memory_limit`] for a merge.
fn create_memory_limit(quota: MemoryQuota) -> impl Fn(u64) -> Result<()> {
    let quota = RefCell::new(quota);
    move |size_bytes| {
        check_read_memory()?;
        quota.borrow_mut().reserve_bytes(size_bytes)
    }
}

impl RankedShards {
    /// Replaces the elements of the shards that `other` has.
    fn replace_shards(&mut self, other: Self) {
        self.reservations.extend(other.reservations);
        for (result, rows) in other.results.into_iter().zip(other.prefetched) {
            let shard_id = result.get_shard_id();
            if let Some(index) = self
                .results
                .iter()
                .position(|old| old.get_shard_id() == shard_id)
            {
                self.results[index] = result;
                self.prefetched[index] = rows;
            }
        }
    }

    /// Returns the merged result, and for each of its hits the document if it was prefetched.
    fn merge_shards(
        self,
        request: &SearchRequest,
        memory: MemoryQuota,
        is_abandoned: &dyn Fn() -> bool,
    ) -> Result<(MergedResult, Vec<Option<Document>>)> {
        drop(self.reservations);
        let reserve_memory = create_memory_limit(memory);
        let budget = &Budget::new(is_abandoned).with_memory_limit(&reserve_memory);
        let result_sizes = self.results.iter().map(ShardResult::estimate_memory_bytes);
        budget.charge_memory(result_sizes.sum())?;
        let shard_ids = self.results.iter().map(ShardResult::get_shard_id);
        let mut cursors: Vec<_> = shard_ids
            .zip(self.prefetched.into_iter().map(Vec::into_iter))
            .collect();
        cursors.sort_unstable_by_key(|(shard_id, _)| *shard_id);
        let merged = merge_results(request, self.results, budget)?;
        let take_document = |hit: &RankedRow| {
            let index = cursors
                .binary_search_by_key(&hit.shard_id, |(shard_id, _)| *shard_id)
                .ok()?;
            let (_, document) = cursors[index].1.find(|(row_id, _)| *row_id == hit.row_id)?;
            Some(document)
        };
        let documents = merged.hits.iter().map(take_document).collect();
        Ok((merged, documents))
    }
}

impl Gateway {
    pub(super) async fn search_shards(
        &self,
        plan: &ReadPlan,
        request: &Arc<SearchRequest>,
        start_time: Time,
    ) -> Result<SearchResponse> {
        let mut response = self
            .search_without_top_hits(plan, request, start_time)
            .await?;
        if request.has_top_hits() {
            let is_slow = self.runtime.get_elapsed(start_time) >= SLOW_QUERY_THRESHOLD;
            Box::pin(self.fetch_top_hits(plan, request, &mut response, is_slow)).await?;
        }
        Ok(response)
    }

    /// Leaves the documents of `top_hits` empty.
    async fn search_without_top_hits(
        &self,
        plan: &ReadPlan,
        request: &Arc<SearchRequest>,
        start_time: Time,
    ) -> Result<SearchResponse> {
        let is_slow = self.runtime.get_elapsed(start_time) >= SLOW_QUERY_THRESHOLD;
        let request = &self
            .resolve_neighbors(plan, request.clone(), None, is_slow)
            .await?;
        if let Some(phases) = &request.phases {
            let reader = PlanReader {
                gateway: self,
                plan,
                retains_snapshots: is_slow,
            };
            return Box::pin(reader.search_in_phases(request, phases)).await;
        }
        let request = &self.resolve_statistics(plan, request).await?;
        // The snapshots of a slow search may not last for a second attempt.
        if !is_slow
            && plan.count_shards() > 1
            && let Some(request) = omit_rare_terms(request).map(Arc::new)
            && self.endpoint.state.load().get_cluster_version() >= ClusterVersion::V4
        {
            match Box::pin(self.search_resolved(plan, &request, is_slow)).await {
                Err(error) if error.kind == ErrorKind::IncompleteTerms => {}
                result => return result,
            }
        }
        self.search_resolved(plan, request, is_slow).await
    }

    /// Runs a search that has its neighbors and statistics.
    async fn search_resolved(
        &self,
        plan: &ReadPlan,
        request: &Arc<SearchRequest>,
        is_slow: bool,
    ) -> Result<SearchResponse> {
        let shard_count = plan.count_shards();
        let retains_top_hits = is_slow && request.has_top_hits();
        let merges_here = retains_top_hits || request.defers_aggregations;
        if let ([assignment], false) = (&plan.assignments[..], merges_here) {
            let read = ShardRead::Search {
                shard_count,
                request: request.clone(),
            };
            return match self.read_from_node(plan, assignment, read).await? {
                ReadReply::Searched(response) => Ok(response),
                reply => Err(create_reply_error(&reply)),
            };
        }

        // A node leaves out the prefetched rows above its share, and they are fetched after the merge.
        let source_filter = &request.source_filter;
        let divided_request = plan
            .divide_source_limit(source_filter)
            .map(|source_filter| {
                Arc::new(SearchRequest {
                    source_filter,
                    ..SearchRequest::clone(request)
                })
            });
        let request = divided_request.as_ref().unwrap_or(request);

        let needs_single_phase = is_slow || classify_request(request) == QueryClass::ExactVector;
        let window_size = request.get_window_size();
        let mut ranked = if needs_single_phase {
            let create_options = |_: &_| RankOptions {
                retains_snapshots: divided_request.is_some() || retains_top_hits,
                ..RankOptions::new(window_size, window_size)
            };
            self.rank_shards(
                plan,
                request,
                &LocalSearchLock::default(),
                |_| true,
                create_options,
            )
            .await?
        } else {
            self.rank_shares(plan, request).await?
        };

        let incomplete_shard_ids = list_incomplete_shards(request, &ranked.results);
        let is_incomplete = |shard_id| incomplete_shard_ids.contains(&shard_id);
        if !incomplete_shard_ids.is_empty() {
            let create_options =
                |_: &_| RankOptions::new(window_size, choose_prefetch_count(request, 1.0));
            ranked.replace_shards(
                self.rank_shards(
                    plan,
                    request,
                    &LocalSearchLock::default(),
                    is_incomplete,
                    create_options,
                )
                .await?,
            );
        }

        let (merged, mut documents) = self.merge_shards(request, ranked).await?;
        let _fetch_memory = self.reserve_fetch_memory(&merged.hits)?;
        let fetched_shard_ids = self
            .fetch_missing_documents(plan, source_filter, &merged.hits, &mut documents)
            .await?;
        let remote_assignments = plan
            .assignments
            .iter()
            .filter(|assignment| !self.is_local(assignment));
        let mut remote_shard_ids = remote_assignments.flat_map(|assignment| &assignment.shard_ids);
        if remote_shard_ids
            .any(|shard_id| is_incomplete(*shard_id) || fetched_shard_ids.contains(shard_id))
        {
            self.metrics.add_count(Counter::SearchesWithSecondPhase, 1);
        }
        let source_sizes = documents
            .iter()
            .flatten()
            .map(|document| document.get_payload_bytes());
        source_filter.check_size(source_sizes.sum())?;
        assemble_response(merged, documents)
    }

    /// Reserves at most half of a search's limit, so that the estimate alone refuses no search on an idle node.
    pub(super) fn reserve_fetch_memory(&self, hits: &[RankedRow]) -> Result<MemoryQuota> {
        let estimate_hit = |hit: &RankedRow| hit.estimate_memory_bytes() as u64 + FETCHED_HIT_BYTES;
        let size_bytes: u64 = hits.iter().map(estimate_hit).sum();
        let mut quota = MemoryQuota::new(&self.replicas.search_memory);
        quota.reserve_bytes(size_bytes.min(quota.get_limit_bytes() / 2))?;
        Ok(quota)
    }

    /// Merges on the threads on which a query of the same cost would run.
    async fn merge_shards(
        &self,
        request: &Arc<SearchRequest>,
        ranked: RankedShards,
    ) -> Result<(MergedResult, Vec<Option<Document>>)> {
        let size_bytes: usize = ranked
            .results
            .iter()
            .map(ShardResult::get_aggregation_bytes)
            .sum();
        let memory = MemoryQuota::new(&self.replicas.search_memory);
        // Empty histogram buckets are not in the partial results, and each has all children.
        let has_children = (request.aggregations.iter()).any(|parent| !parent.children.is_empty());
        if size_bytes <= MAX_INLINE_MERGE_BYTES && !has_children {
            return ranked.merge_shards(request, memory, &|| false);
        }
        let request = request.clone();
        let merge = move |is_abandoned: &dyn Fn() -> bool| {
            ranked.merge_shards(&request, memory, is_abandoned)
        };
        self.run_merge_job(size_bytes, merge).await
    }

    pub(super) async fn merge_index_aggregations(
        &self,
        aggregations: Vec<Aggregation>,
        partials: Vec<Bytes>,
    ) -> Result<Vec<AggregationResult>> {
        let size_bytes = partials.iter().map(Bytes::len).sum();
        let memory = MemoryQuota::new(&self.replicas.search_memory);
        let merge = move |is_abandoned: &dyn Fn() -> bool| {
            let reserve_memory = create_memory_limit(memory);
            let budget = &Budget::new(is_abandoned).with_memory_limit(&reserve_memory);
            merge_deferred_aggregations(&aggregations, &partials, budget)
        };
        self.run_merge_job(size_bytes, merge).await
    }

    /// Runs `merge` on the pool for `size_bytes` of partial results.
    async fn run_merge_job<T: Send + 'static>(
        &self,
        size_bytes: usize,
        merge: impl FnOnce(&dyn Fn() -> bool) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let pool = if size_bytes <= MAX_QUERY_POOL_MERGE_BYTES {
            Pool::Query
        } else {
            Pool::Scan
        };
        let caller = Arc::new(());
        let weak_caller = Arc::downgrade(&caller);
        let job = move || {
            let heap_error = OnceCell::new();
            let is_abandoned = || match check_read_memory() {
                Ok(()) => weak_caller.strong_count() == 0,
                Err(error) => {
                    _ = heap_error.set(error);
                    true
                }
            };
            let result = contain_panic(|| merge(&is_abandoned));
            heap_error
                .into_inner()
                .map_or(result, |error| Ok(Err(error)))
        };
        self.runtime
            .run_job(pool, inherit_account(job))
            .await
            .map_err(Error::internal)?
    }

    fn is_local(&self, assignment: &Assignment) -> bool {
        assignment.node_id == self.endpoint.member.id
    }

    /// Returns `request` with the rows of each `knn` clause that needs a phase of its own. With the `cache` of a pinned
    /// snapshot, or if `plan` has affinity or `request` has phases, every clause does. It also selects the terms of each
    /// `more_like_this` clause.
    pub(super) async fn resolve_neighbors(
        &self,
        plan: &ReadPlan,
        mut request: Arc<SearchRequest>,
        cache: Option<&NeighborCache>,
        is_slow: bool,
    ) -> Result<Arc<SearchRequest>> {
        if has_more_like_this(&request) {
            let reader = PlanReader {
                gateway: self,
                plan,
                retains_snapshots: is_slow,
            };
            Box::pin(resolve_more_like_this(&reader, Arc::make_mut(&mut request))).await?;
        }
        let resolves_all = cache.is_some() || plan.has_affinity || request.phases.is_some();
        if plan.count_shards() == 1 && !resolves_all {
            return Ok(request);
        }
        loop {
            let clause_requests = match resolves_all {
                true => list_clause_requests(&request.query),
                false => list_neighbor_requests(&request),
            };
            let clause_requests: Vec<_> = clause_requests.into_iter().map(Arc::new).collect();
            if clause_requests.is_empty() {
                return Ok(request);
            }
            let mut results = Vec::new();
            for chunk in clause_requests.chunks(MAX_CONCURRENT_CLAUSES) {
                let searches = chunk.iter().map(|request| async move {
                    let search = async {
                        self.rank_without_sources(plan, request, is_slow)
                            .await
                            .map(list_neighbors)
                    };
                    match cache {
                        Some(cache) => cache.get_neighbors(&request.query, search).await,
                        None => search.await,
                    }
                });
                results.extend(try_join_all(searches).await?);
            }
            bind_neighbors(
                &mut Arc::make_mut(&mut request).query,
                &mut results.into_iter(),
            );
        }
    }

    pub(super) async fn rank_without_sources(
        &self,
        plan: &ReadPlan,
        request: &Arc<SearchRequest>,
        is_slow: bool,
    ) -> Result<MergedResult> {
        let options = RankOptions::for_row_selection(request.limit, is_slow);
        let ranked = self
            .rank_shards(
                plan,
                request,
                &LocalSearchLock::default(),
                |_| true,
                |_| options.clone(),
            )
            .await?;
        Ok(self.merge_shards(request, ranked).await?.0)
    }

    /// Ranks each shard's likely share of the hits.
    ///
    /// The local shards go first. If they finish within their first time slice, their hits tell the other nodes more
    /// precisely which of theirs are worth fetching. Local rows are fetched after the merge, without a round trip.
    async fn rank_shares(
        &self,
        plan: &ReadPlan,
        request: &Arc<SearchRequest>,
    ) -> Result<RankedShards> {
        let shard_count = plan.count_shards();
        let hit_limit = choose_hit_limit(request, shard_count);
        let local_assignment = plan
            .assignments
            .iter()
            .find(|assignment| self.is_local(assignment));
        let is_local =
            |shard_id| local_assignment.is_some_and(|local| local.shard_ids.contains(&shard_id));
        let local_search_lock = &LocalSearchLock::default();
        let rank_remote_shards = |known_results: Option<Arc<Vec<ShardResult>>>| {
            let known_count = known_results.as_ref().map_or(0, |results| results.len());
            let choose_options = move |assignment: &Assignment| {
                let share =
                    (assignment.shard_ids.len() + known_count) as f64 / f64::from(shard_count);
                let options = RankOptions::new(hit_limit, choose_prefetch_count(request, share));
                RankOptions {
                    known_results: known_results.clone().or(options.known_results),
                    ..options
                }
            };
            self.rank_shards(
                plan,
                request,
                local_search_lock,
                move |shard_id| !is_local(shard_id),
                choose_options,
            )
        };
        let mut local_ranking =
            pin!(
                self.rank_shards(plan, request, local_search_lock, is_local, |_| {
                    RankOptions::new(hit_limit, 0)
                })
            );
        // Counts and aggregations take long enough that running them first would delay the search noticeably.
        let goes_first = request.count_limit == 0
            && request.aggregations.is_empty()
            && choose_prefetch_count(request, 1.0) > 0;
        let (local, mut ranked) =
            if goes_first && let Some(local) = poll_immediate(&mut local_ranking).await {
                let mut local = local?;
                let known_results = Arc::new(local.results);
                let remote = rank_remote_shards(Some(known_results.clone())).await?;
                local.results = Arc::unwrap_or_clone(known_results);
                (local, remote)
            } else {
                let (remote, local) = try_join(rank_remote_shards(None), local_ranking).await?;
                (local, remote)
            };
        ranked.results.extend(local.results);
        ranked.prefetched.extend(local.prefetched);
        Ok(ranked)
    }

    /// Sends one request to each node that reads a shard for which `is_selected` holds.
    async fn rank_shards(
        &self,
        plan: &ReadPlan,
        request: &Arc<SearchRequest>,
        local_search_lock: &LocalSearchLock,
        is_selected: impl Fn(ShardId) -> bool,
        choose_options: impl Fn(&Assignment) -> RankOptions,
    ) -> Result<RankedShards> {
        let quota = Mutex::new(ReplyQuota {
            quota: MemoryQuota::new(&self.replicas.search_memory),
            size_bytes: 0,
        });
        let calls = plan.assignments.iter().filter_map(|assignment| {
            let mut shard_ids = assignment.shard_ids.clone();
            shard_ids.retain(|shard_id| is_selected(*shard_id));
            if shard_ids.is_empty() {
                return None;
            }
            let read = ShardRead::Rank {
                shard_ids,
                request: request.clone(),
                options: choose_options(assignment),
            };
            Some(self.rank_within_quota(plan, assignment, read, &quota, local_search_lock))
        });
        let mut ranked = RankedShards::default();
        for reply in try_join_all(calls).await? {
            let ReadReply::Ranked {
                results,
                prefetched,
            } = reply
            else {
                return Err(create_reply_error(&reply));
            };
            ranked.results.extend(results);
            ranked.prefetched.extend(prefetched);
        }
        ranked.reservations.push(quota.into_inner().quota);
        Ok(ranked)
    }

    /// A node whose results exceed its share answers with their size, and is asked again once that is reserved.
    async fn rank_within_quota(
        &self,
        plan: &ReadPlan,
        assignment: &Assignment,
        read: ShardRead,
        quota: &Mutex<ReplyQuota>,
        local_search_lock: &LocalSearchLock,
    ) -> Result<ReadReply> {
        if self.is_local(assignment) {
            let _guard = local_search_lock.lock().await;
            return self.read_from_node(plan, assignment, read).await;
        }
        let share_count = UNRESERVED_REPLY_DIVISOR * plan.assignments.len() as u64;
        let limit_bytes = quota.lock().quota.get_limit_bytes() / share_count;
        let reply = self
            .read_from_node(
                plan,
                assignment,
                read.clone().with_result_limit(limit_bytes),
            )
            .await?;
        if let ReadReply::ResultsTooLarge { size_bytes } = reply {
            drop(local_search_lock.lock().await);
            quota.lock().charge_bytes(size_bytes)?;
            return self.read_from_node(plan, assignment, read).await;
        }
        quota.lock().charge_bytes(reply.estimate_result_bytes())?;
        Ok(reply)
    }

    /// Fills the empty elements of `documents`, which is parallel to `hits`. Returns the shards that it has read.
    pub(super) async fn fetch_missing_documents(
        &self,
        plan: &ReadPlan,
        filter: &SourceFilter,
        hits: &[RankedRow],
        documents: &mut [Option<Document>],
    ) -> Result<Vec<ShardId>> {
        let missing: Vec<_> = hits
            .iter()
            .zip(documents)
            .filter(|(_, document)| document.is_none())
            .collect();
        if missing.is_empty() {
            return Ok(Vec::new());
        }
        let rows = group_by_shard(missing.iter().map(|(hit, _)| (hit.shard_id, hit.row_id)));
        let filter = Arc::new(filter.clone());
        let create_read = |rows, filter| ShardRead::Fetch { rows, filter };
        let groups = self
            .read_documents(plan, &rows, &filter, create_read)
            .await?;
        let fetched: Vec<_> =
            restore_order(missing.iter().map(|(hit, _)| hit.shard_id), groups).collect();
        for ((_, slot), document) in missing.into_iter().zip(fetched) {
            *slot = document;
        }
        Ok(rows.into_iter().map(|(shard_id, _)| shard_id).collect())
    }
}

/// Returns how many of the best hits of `share` of the shards are fetched while they are ranked.
///
/// Keys are spread by hash, so their number of final hits is binomial. Two standard deviations above the mean spare
/// most searches the second round trip.
fn choose_prefetch_count(request: &SearchRequest, share: f64) -> u32 {
    let window_size = request.get_window_size();
    if request.offset > 0 || window_size > MAX_PREFETCHED_HITS {
        return 0;
    }
    let mean = f64::from(window_size) * share;
    let count = mean + 2.0 * (mean * (1.0 - share)).sqrt();
    (count.round() as u32).clamp(window_size.min(1), window_size)
}
