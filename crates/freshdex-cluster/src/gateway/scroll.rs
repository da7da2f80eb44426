//! Iterates over all matches of a search on pinned snapshots.
//!
//! The gateway queues the next matches without their sources, and each page only fetches. Where the order does not
//! matter, the shards send bitmaps. Otherwise they rank thousands of hits at a time, with the key as the last sort key.
//!
//! Invariant: a scroll ends only after exactly as many hits as the shards have counted.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use freshdex_core::pinned_index::Scroll;
use freshdex_core::query::Query;
use freshdex_core::search::{Hit, SearchRequest, SortKey, SortTarget, SourceFilter};
use freshdex_core::value::Scalar;
use freshdex_core::{Error, Result, RowId, ShardId};
use freshdex_flow::MemoryQuota;
use freshdex_query::{MatchList, MergedResult, RankedRow};
use futures::future::try_join_all;

use super::pinned_index::PinnedShards;
use crate::replica::read::assemble_response;
use crate::replica::read_request::{ReadReply, ShardRead};
use crate::rpc::create_reply_error;

/// The blocks of all shards' bitmaps, 1 MiB.
const MAX_QUEUED_BLOCK_COUNT: usize = 1 << 16;
/// Each ranking visits every match. The first one serves one page, and each later one twice as many hits, up to this.
const MAX_RANKED_HIT_COUNT: u32 = 10_000;

const SCORE_SORT_KEY: SortKey = SortKey {
    target: SortTarget::Score,
    is_descending: true,
    is_missing_first: false,
    mode: None,
};
const TIE_SORT_KEY: SortKey = SortKey {
    target: SortTarget::Key,
    is_descending: false,
    is_missing_first: false,
    mode: None,
};

pub(super) struct ShardScroll {
    shards: Arc<PinnedShards>,
    request: Arc<SearchRequest>,
    order: Order,
    queue: VecDeque<RankedRow>,
    match_count: u64,
    /// The number of matches that have entered the queue so far.
    queued_count: u64,
    /// Covers `request_bytes` and the longest queue so far.
    memory: MemoryQuota,
    request_bytes: usize,
}

enum Order {
    /// The remaining matches of each shard. A hit shows either its score, or its row id as a sort value.
    ByRowId {
        lists: VecDeque<(ShardId, MatchList)>,
        shows_score: bool,
    },
    /// By the sort of the request, of which a hit shows this many keys.
    Ranked { shown_key_count: usize },
}

impl ShardScroll {
    pub async fn open_scroll(
        shards: Arc<PinnedShards>,
        mut request: SearchRequest,
        is_ordered: bool,
    ) -> Result<Self> {
        let shown_key_count = request.sort.len();
        let mut memory = MemoryQuota::new(&shards.gateway.scroll_memory);
        // The caller keeps the highlighted clauses and the aggregations.
        let caller_bytes = estimate_request_bytes(&request);
        memory.reserve_bytes(caller_bytes as u64)?;
        request.count_limit = 0;
        request.aggregations.clear();
        match is_ordered {
            true if shown_key_count == 0 => request.sort.push(SCORE_SORT_KEY),
            true => {}
            false => request.sort.clear(),
        }
        request.sort.push(TIE_SORT_KEY);
        let request = shards.resolve_neighbors(request).await?;
        let PinnedShards { gateway, plan, .. } = &*shards;
        let resolve_request = || gateway.resolve_statistics(plan, &request);
        let request = shards.retry_read(resolve_request).await?;
        let calls =
            (0..plan.count_shards()).map(|shard_id| shards.list_matches(&request, shard_id, 0));
        let lists = try_join_all(calls).await?;
        let request_bytes = caller_bytes + estimate_request_bytes(&request);
        let match_count: u64 = lists.iter().map(|list| list.match_count).sum();
        let page_bytes = match_count.min(request.limit.into()) * size_of::<RankedRow>() as u64;
        memory.reserve_bytes(request_bytes as u64 + page_bytes)?;
        let has_first_score = |list: &MatchList| {
            list.constant_score.is_some() && list.constant_score == lists[0].constant_score
        };
        let are_all_tied = shown_key_count == 0 && lists.iter().all(has_first_score);
        Ok(Self {
            match_count,
            memory,
            request_bytes,
            order: match is_ordered && !are_all_tied {
                true => Order::Ranked { shown_key_count },
                false => Order::ByRowId {
                    lists: (0..).zip(lists).collect(),
                    shows_score: is_ordered,
                },
            },
            shards,
            request,
            queue: VecDeque::new(),
            queued_count: 0,
        })
    }

    /// Queues about `hit_count` further matches. Returns false if the shards have none.
    async fn extend_queue(&mut self, hit_count: u32) -> Result<bool> {
        let shards = &self.shards;
        match &mut self.order {
            Order::ByRowId { lists, shows_score } => {
                let Some((shard_id, list)) = lists.front_mut() else {
                    return Ok(false);
                };
                let score = list.constant_score.filter(|_| *shows_score);
                let create_row = |row_id: RowId| RankedRow {
                    shard_id: *shard_id,
                    row_id,
                    score,
                    sort_values: (!*shows_score)
                        .then_some(Some(Scalar::Integer(row_id.into())))
                        .into_iter()
                        .collect(),
                };
                let old_length = self.queue.len();
                // The shards take turns, which spreads the reads of a page and the writes of a change by query.
                let share = hit_count.div_ceil(shards.plan.count_shards());
                self.queue
                    .extend(list.by_ref().take(share as usize).map(create_row));
                match list.next_row_id {
                    _ if self.queue.len() > old_length => lists.rotate_left(1),
                    Some(row_id) => {
                        *list = shards
                            .list_matches(&self.request, *shard_id, row_id)
                            .await?
                    }
                    None => drop(lists.pop_front()),
                }
            }
            Order::Ranked { shown_key_count } => {
                let ranked_count = self.queued_count.min(MAX_RANKED_HIT_COUNT.into()) as u32;
                Arc::make_mut(&mut self.request).limit = ranked_count.max(hit_count);
                let rank_hits = || {
                    shards
                        .gateway
                        .rank_without_sources(&shards.plan, &self.request, false)
                };
                let mut hits = shards.retry_read(rank_hits).await?.hits;
                let mut reserve_hits = |hits: &[RankedRow]| {
                    let hit_sizes = self
                        .queue
                        .iter()
                        .chain(hits)
                        .map(RankedRow::estimate_memory_bytes);
                    self.memory
                        .reserve_bytes((self.request_bytes + hit_sizes.sum::<usize>()) as u64)
                };
                if reserve_hits(&hits).is_err() {
                    // Scrolls that all wait for memory to read ahead would never release any.
                    hits.truncate((hit_count as usize).saturating_sub(self.queue.len()).max(1));
                    reserve_hits(&hits)?;
                }
                let Some(last_hit) = hits.last() else {
                    return Ok(false);
                };
                Arc::make_mut(&mut self.request).search_after = Some(last_hit.sort_values.to_vec());
                hits.iter_mut()
                    .for_each(|hit| hit.sort_values.truncate(*shown_key_count));
                self.queue.extend(hits);
            }
        }
        Ok(true)
    }
}

/// Returns the size of the values of `request`, and that of the list elements that hold them.
fn estimate_request_bytes(request: &SearchRequest) -> usize {
    let mut size_bytes = postcard::experimental::serialized_size(request).unwrap_or_default();
    request.visit_queries(&mut |query| size_bytes += estimate_element_bytes(query));
    size_bytes
}

fn estimate_element_bytes(query: &Query) -> usize {
    size_of::<Query>()
        + match query {
            Query::Ids(keys) => keys.capacity() * size_of::<String>(),
            Query::Terms { values, .. } => values.capacity() * size_of::<Scalar>(),
            _ => query.list_children().map(estimate_element_bytes).sum(),
        }
}

#[async_trait]
impl Scroll for ShardScroll {
    fn get_match_count(&self) -> u64 {
        self.match_count
    }

    async fn read_page(&mut self, hit_limit: u32, limit_bytes: u64) -> Result<Vec<Hit>> {
        while self.queue.len() < hit_limit as usize && self.queued_count != self.match_count {
            let old_length = self.queue.len();
            let has_matches = self.extend_queue(hit_limit).await?;
            self.queued_count += (self.queue.len() - old_length) as u64;
            if !has_matches || self.queued_count > self.match_count {
                return Err(Error::internal(format!(
                    "a scroll has found {} of {} matches",
                    self.queued_count, self.match_count
                )));
            }
        }
        let hits: Vec<_> = self
            .queue
            .iter()
            .take(hit_limit as usize)
            .cloned()
            .collect();
        let filter = SourceFilter {
            limit_bytes: Some(limit_bytes),
            ..self.request.source_filter.clone()
        };
        let PinnedShards { gateway, plan, .. } = &*self.shards;
        let fetch_documents = || async {
            let mut documents = vec![None; hits.len()];
            gateway
                .fetch_missing_documents(plan, &filter, &hits, &mut documents)
                .await?;
            Ok(documents)
        };
        let documents = self.shards.retry_read(fetch_documents).await?;
        Ok(assemble_response(
            MergedResult {
                hits,
                ..MergedResult::default()
            },
            documents,
        )?
        .hits)
    }

    fn skip_hits(&mut self, hit_count: usize) {
        self.queue.drain(..hit_count);
    }
}

impl PinnedShards {
    async fn list_matches(
        &self,
        request: &Arc<SearchRequest>,
        shard_id: ShardId,
        first_row_id: RowId,
    ) -> Result<MatchList> {
        let plan = &self.plan;
        let assignment = (plan.assignments.iter())
            .find(|assignment| assignment.shard_ids.contains(&shard_id))
            .expect("a pinned plan has every shard");
        let read = ShardRead::Match {
            shard_id,
            request: request.clone(),
            first_row_id,
            block_limit: MAX_QUEUED_BLOCK_COUNT / plan.count_shards() as usize,
        };
        match self
            .retry_read(|| self.gateway.read_from_node(plan, assignment, read.clone()))
            .await?
        {
            ReadReply::Matches(list) => Ok(list),
            reply => Err(create_reply_error(&reply)),
        }
    }
}
