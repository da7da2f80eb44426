//! Runs a read on this node's replicas.

mod ranked_results;
mod scheduling;

use std::cell::Cell;
use std::sync::Arc;

use freshdex_core::scoring::TextStatistics;
use freshdex_core::search::{Document, Hit, SearchRequest, SearchResponse, SourceFilter};
use freshdex_core::service::IndexId;
use freshdex_core::{Error, ErrorKind, Result, RowId, ShardId, Timestamp};
use freshdex_flow::{MemoryQuota, ReadAccount};
use freshdex_query::{
    Budget, MergedResult, PlanHint, RankedRow, ShardResult, add_lookup_results, choose_hit_limit,
    collect_text_statistics, fetch_documents, get_documents, list_incomplete_shards, list_matches,
    look_up_terms, merge_hits, merge_results, search_shard, search_shard_with_limit,
};
use freshdex_runtime::QueryFailure;
use freshdex_shard::Snapshot;
use parking_lot::Mutex;
use smallvec::SmallVec;

use self::ranked_results::CachedClause;
use super::ReplicaHost;
use super::read_request::{ReadReply, ReadRequest, ShardRead};
use crate::catalog::ShardKey;

/// A read with the snapshot of each shard that it names, in the same order.
struct PinnedRead {
    host: Arc<ReplicaHost>,
    index_id: IndexId,
    timestamp: Timestamp,
    result_limit_bytes: Option<u64>,
    /// Is set if the results are the candidates of a `knn` clause, which are cached.
    cached_clause: Option<CachedClause>,
    read: ShardRead,
    snapshots: Vec<Snapshot>,
    has_pin: bool,
    memory: Mutex<ReadMemory>,
    /// That of the client's request, if this node is its gateway.
    account: ReadAccount,
}

struct ReadMemory {
    quota: MemoryQuota,
    /// The sum over the threads that work on the read.
    size_bytes: u64,
    /// An error has stopped the read as its deadline would.
    heap_result: Result<()>,
}

impl ReplicaHost {
    pub(crate) async fn execute_read(self: &Arc<Self>, request: ReadRequest) -> Result<ReadReply> {
        let ReadRequest {
            index_id,
            schema_version,
            timestamp,
            pin_id,
            read,
        } = request;
        let (read, result_limit_bytes) = read.split_result_limit();
        let shard_ids: SmallVec<[ShardId; 8]> = match &read {
            ShardRead::Get { keys, .. } => keys.iter().map(|(shard_id, _)| *shard_id).collect(),
            ShardRead::Fetch { rows, .. } => rows.iter().map(|(shard_id, _)| *shard_id).collect(),
            ShardRead::Rank { shard_ids, .. }
            | ShardRead::LimitedRank { shard_ids, .. }
            | ShardRead::Terms { shard_ids, .. }
            | ShardRead::Statistics { shard_ids, .. } => shard_ids[..].into(),
            ShardRead::Match { shard_id, .. } => [*shard_id][..].into(),
            ShardRead::Search { shard_count, .. } => (0..*shard_count).collect(),
        };
        if pin_id.is_none() {
            self.wait_for_snapshots(index_id, &shard_ids, timestamp)
                .await;
        }
        let get_snapshot = |shard_id| {
            if let Some(pin_id) = pin_id {
                return self.find_pinned_snapshot(pin_id, shard_id);
            }
            let key = ShardKey { index_id, shard_id };
            let snapshot = self.find_snapshot(key, timestamp)?;
            if read.retains_snapshots() {
                self.retain_snapshot(key, timestamp, &snapshot);
            }
            self.extend_schema(key, snapshot, schema_version)
        };
        let snapshots: Vec<Snapshot> = shard_ids
            .into_iter()
            .map(get_snapshot)
            .collect::<Result<_>>()?;
        let pinned = PinnedRead {
            host: self.clone(),
            index_id,
            timestamp,
            result_limit_bytes,
            cached_clause: snapshots
                .first()
                .filter(|_| pin_id.is_none())
                .and_then(|snapshot| CachedClause::from_read(&read, snapshot.get_schema())),
            read,
            snapshots,
            has_pin: pin_id.is_some(),
            memory: Mutex::new(ReadMemory {
                quota: MemoryQuota::new(&self.search_memory),
                size_bytes: 0,
                heap_result: Ok(()),
            }),
            account: ReadAccount::get_current(),
        };
        let options = pinned.create_options();
        match (self.query_scheduler)
            .run_query(options, move |control| pinned.run_read(control))
            .await
        {
            Ok(reply) => reply,
            Err(QueryFailure::Shed) => Err(Error::overloaded(
                "the node receives more searches of this cost than their share of its cores can serve",
            )),
            Err(QueryFailure::TimedOut) => Err(Error::new(
                ErrorKind::DeadlineExceeded,
                format!(
                    "the query exceeded its deadline of {:?}",
                    self.config.query_timeout
                ),
            )),
        }
    }
}

impl PinnedRead {
    /// `get_shard_id` takes an index into `snapshots`.
    fn rank_shards(
        &self,
        get_shard_id: impl Fn(usize) -> ShardId + Sync,
        request: &SearchRequest,
        hit_limit: u32,
        budget: &Budget<'_>,
    ) -> Result<Vec<ShardResult>> {
        budget.map_parts(
            self.snapshots.len(),
            budget.get_expected_nanos(),
            |index, budget| {
                let (shard_id, snapshot) = (get_shard_id(index), &self.snapshots[index]);
                if let Some(result) = self.find_candidates(shard_id, snapshot, budget)? {
                    return Ok(result);
                }
                search_shard_with_limit(
                    snapshot,
                    shard_id,
                    request,
                    budget,
                    PlanHint::Cheapest,
                    hit_limit,
                )
            },
        )
    }

    fn read_snapshots(&self, budget: &Budget<'_>) -> Result<ReadReply> {
        let snapshots = self.snapshots.iter();
        // Each shard checks the source limit for itself, and this checks it for all of them.
        let source_bytes = Cell::new(0);
        let check_sources = |filter: &SourceFilter, documents: Vec<Option<Document>>| {
            let added_bytes: usize = documents
                .iter()
                .flatten()
                .map(|document| document.get_payload_bytes())
                .sum();
            source_bytes.set(source_bytes.get() + added_bytes);
            filter.check_size(source_bytes.get()).map(|()| documents)
        };
        let fetch_rows = |snapshot, row_ids: &[RowId], filter: &SourceFilter| {
            check_sources(
                filter,
                fetch_documents(snapshot, row_ids, filter, budget)?
                    .into_iter()
                    .map(Some)
                    .collect(),
            )
        };
        match &self.read {
            ShardRead::Get { keys, filter } => snapshots
                .zip(keys)
                .map(|(snapshot, (_, keys))| {
                    check_sources(filter, get_documents(snapshot, keys, filter, budget)?)
                })
                .collect::<Result<_>>()
                .map(ReadReply::Documents),
            ShardRead::Fetch { rows, filter } => snapshots
                .zip(rows)
                .map(|(snapshot, (_, row_ids))| fetch_rows(snapshot, row_ids, filter))
                .collect::<Result<_>>()
                .map(ReadReply::Documents),
            ShardRead::Match {
                shard_id,
                request,
                first_row_id,
                block_limit,
            } => list_matches(
                &self.snapshots[0],
                *shard_id,
                request,
                *first_row_id,
                *block_limit,
                budget,
            )
            .map(ReadReply::Matches),
            ShardRead::Terms {
                shard_ids, lookups, ..
            } => {
                let look_up_shard = |index: usize, budget: &Budget<'_>| {
                    look_up_terms(&self.snapshots[index], shard_ids[index], lookups, budget)
                };
                let mut sums = Vec::new();
                for results in
                    budget.map_parts(shard_ids.len(), budget.get_expected_nanos(), look_up_shard)?
                {
                    add_lookup_results(&mut sums, results);
                }
                Ok(ReadReply::Terms(sums))
            }
            ShardRead::Statistics { request, .. } => {
                let collect_shard = |index: usize, budget: &Budget<'_>| {
                    collect_text_statistics(&self.snapshots[index], request, budget)
                };
                let mut sum = TextStatistics::default();
                for statistics in
                    budget.map_parts(snapshots.len(), budget.get_expected_nanos(), collect_shard)?
                {
                    sum.add_statistics(statistics);
                }
                Ok(ReadReply::Statistics(sum))
            }
            ShardRead::Rank {
                shard_ids,
                request,
                options,
            }
            | ShardRead::LimitedRank {
                shard_ids,
                request,
                options,
                ..
            } => {
                let results =
                    self.rank_shards(|index| shard_ids[index], request, options.hit_limit, budget)?;
                let known_results = options.known_results.as_deref().into_iter().flatten();
                let best_hits: SmallVec<[_; 16]> =
                    merge_hits(request, results.iter().chain(known_results))
                        .take(options.prefetch_count as usize)
                        .map(|hit| (hit.shard_id, hit.row_id))
                        .collect();
                let mut prefetched = Vec::with_capacity(shard_ids.len());
                for (&shard_id, snapshot) in shard_ids.iter().zip(snapshots) {
                    let row_ids: SmallVec<[_; 16]> = best_hits
                        .iter()
                        .filter(|(id, _)| *id == shard_id)
                        .map(|(_, row_id)| *row_id)
                        .collect();
                    // Prefetched rows may exceed the source limit although the final hits do not.
                    let fetched =
                        fetch_rows(snapshot, &row_ids, &request.source_filter).unwrap_or_default();
                    prefetched.push(
                        row_ids
                            .into_iter()
                            .zip(fetched.into_iter().flatten())
                            .collect(),
                    );
                }
                Ok(ReadReply::Ranked {
                    results,
                    prefetched,
                })
            }
            ShardRead::Search {
                shard_count,
                request,
            } => {
                let hit_limit = choose_hit_limit(request, *shard_count);
                let mut results =
                    self.rank_shards(|index| index as ShardId, request, hit_limit, budget)?;
                for shard_id in list_incomplete_shards(request, &results) {
                    let snapshot = &self.snapshots[shard_id as usize];
                    results[shard_id as usize] = search_shard(snapshot, shard_id, request, budget)?;
                }
                let merged = merge_results(request, results, budget)?;
                let fetch_shard = |(shard_id, row_ids): (ShardId, Vec<RowId>)| {
                    Ok((
                        shard_id,
                        fetch_rows(
                            &self.snapshots[shard_id as usize],
                            &row_ids,
                            &request.source_filter,
                        )?,
                    ))
                };
                let groups =
                    group_by_shard(merged.hits.iter().map(|hit| (hit.shard_id, hit.row_id)));
                let documents = groups.into_iter().map(fetch_shard).collect::<Result<_>>()?;
                let documents =
                    restore_order(merged.hits.iter().map(|hit| hit.shard_id), documents).collect();
                assemble_response(merged, documents).map(ReadReply::Searched)
            }
        }
    }
}

/// Groups values by shard, in ascending shard order and otherwise in their given order.
pub(crate) fn group_by_shard<T>(
    values: impl Iterator<Item = (ShardId, T)>,
) -> Vec<(ShardId, Vec<T>)> {
    let mut groups: Vec<(ShardId, Vec<T>)> = Vec::new();
    for (shard_id, value) in values {
        match groups.binary_search_by_key(&shard_id, |(id, _)| *id) {
            Ok(index) => groups[index].1.push(value),
            Err(index) => groups.insert(index, (shard_id, vec![value])),
        }
    }
    groups
}

/// Reverses [`group_by_shard`]: returns the next document of each shard in `shard_ids`.
pub(crate) fn restore_order(
    shard_ids: impl Iterator<Item = ShardId>,
    groups: Vec<(ShardId, Vec<Option<Document>>)>,
) -> impl Iterator<Item = Option<Document>> {
    let mut groups: SmallVec<[_; 8]> = groups
        .into_iter()
        .map(|(id, documents)| (id, documents.into_iter()))
        .collect();
    groups.sort_unstable_by_key(|(id, _)| *id);
    shard_ids.map(move |shard_id| {
        let index = groups.binary_search_by_key(&shard_id, |(id, _)| *id).ok()?;
        groups[index].1.next()?
    })
}

pub(crate) fn expect_document(row: &RankedRow, document: Option<Document>) -> Result<Document> {
    document.ok_or_else(|| {
        Error::internal(format!(
            "shard {} did not return row {}",
            row.shard_id, row.row_id
        ))
    })
}

/// `documents` has one element per hit.
pub(crate) fn assemble_response(
    merged: MergedResult,
    documents: Vec<Option<Document>>,
) -> Result<SearchResponse> {
    let hits = merged
        .hits
        .into_iter()
        .zip(documents)
        .map(|(row, document)| {
            Ok(Hit {
                document: expect_document(&row, document)?,
                score: row.score,
                sort_values: row.sort_values.into_vec(),
            })
        });
    let MergedResult {
        match_count,
        max_score,
        aggregations,
        ..
    } = merged;
    Ok(SearchResponse {
        hits: hits.collect::<Result<_>>()?,
        match_count,
        max_score,
        aggregations,
        phase_results: None,
    })
}
