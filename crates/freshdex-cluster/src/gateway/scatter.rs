//! The gateway's side of a read: chooses replicas, sends one request per node and phase, and retries as a whole.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::schema::history::SchemaVersion;
use freshdex_core::search::{Document, SearchRequest, SearchResponse, SourceFilter};
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, Result, ShardId, Timestamp};
use freshdex_query::compute_affinity_hash;
use freshdex_runtime::Time;
use futures::future::{join_all, try_join_all};

use super::Gateway;
use super::stale_reads::Freshness;
use crate::catalog::NodeId;
use crate::coordinator::view::View;
use crate::flow::read_window::ReadPermits;
use crate::metrics::Counter;
use crate::replica::ReplicaHost;
use crate::replica::client_read::ClientRead;
use crate::replica::doc_value_request::DocValueRequest;
use crate::replica::pins::PinId;
use crate::replica::read::{group_by_shard, restore_order};
use crate::replica::read_request::{ReadReply, ReadRequest, ShardRead};
use crate::rpc::{Alternative, CallGroup, Request, create_reply_error};

const MAX_RETRY_DELAY: Duration = Duration::from_millis(25);

/// Lets a short read succeed in the last attempt before the query timeout.
const MIN_PHASE_TIMEOUT: Duration = Duration::from_millis(100);

/// Only a query this young leaves a silent replica early. On an overloaded cluster many replicas are briefly silent,
/// and repeated restarts would keep it overloaded.
const REPLICA_SWITCH_PERIOD: Duration = Duration::from_millis(100);

/// The queries of a view prefer the same replica until it has about this many more pending calls than another.
const MAX_GROUPED_CALLS: usize = 12;

/// The timestamp and the replicas of one attempt.
pub(super) struct ReadPlan {
    index_id: u64,
    schema_version: SchemaVersion,
    pub timestamp: Timestamp,
    pub pin_id: Option<PinId>,
    /// The end of the query timeout. The plan of a pin outlives its request, and has none.
    deadline: Option<Time>,
    /// Whether all pages of the query go to the same replicas, which cache the candidates of its `knn` clauses.
    pub has_affinity: bool,
    /// A spared node can have several, except in the plan of a pin.
    pub assignments: Vec<Assignment>,
    calls: Arc<CallGroup>,
}

impl ReadPlan {
    /// Returns the plan that reads the snapshots of a pin, which only the assigned nodes have. A node creates all of its
    /// snapshots with one request.
    pub fn with_pin(mut self, pin_id: PinId) -> Self {
        self.pin_id = Some(pin_id);
        self.deadline = None;
        for assignment in std::mem::take(&mut self.assignments) {
            self.merge_assignment(Assignment {
                alternative: Alternative::None,
                hedge_node_id: None,
                ..assignment
            });
        }
        self
    }

    fn merge_assignment(&mut self, assignment: Assignment) {
        let mut merged = self.assignments.iter_mut();
        match merged.find(|other| other.node_id == assignment.node_id) {
            Some(other) => other.shard_ids.extend(assignment.shard_ids),
            None => self.assignments.push(assignment),
        }
    }

    pub fn list_node_ids(&self) -> Vec<NodeId> {
        self.assignments
            .iter()
            .map(|assignment| assignment.node_id)
            .collect()
    }

    /// Returns the filter for each node, if all of them together could otherwise send much more than the limit of `filter`.
    /// They get twice the limit in all, which the caller has reserved for the sources and their response.
    pub fn divide_source_limit(&self, filter: &SourceFilter) -> Option<SourceFilter> {
        const MIN_SHARE_BYTES: u64 = 1 << 20;
        let limit_bytes = filter.limit_bytes?;
        let share_bytes = limit_bytes
            .checked_mul(2)?
            .checked_div(self.assignments.len() as u64)?
            .max(MIN_SHARE_BYTES);
        (share_bytes < limit_bytes).then(|| SourceFilter {
            limit_bytes: Some(share_bytes),
            ..filter.clone()
        })
    }

    pub fn count_shards(&self) -> u32 {
        self.assignments
            .iter()
            .map(|assignment| assignment.shard_ids.len() as u32)
            .sum()
    }
}

pub(super) struct Assignment {
    pub node_id: NodeId,
    pub shard_ids: Vec<ShardId>,
    alternative: Alternative,
    /// A third node that has all of `shard_ids`.
    hedge_node_id: Option<NodeId>,
}

impl Gateway {
    /// Repeats `attempt` while it reports `Unavailable`, for up to the query timeout.
    pub(crate) async fn retry_while_unavailable<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl FnMut() -> F,
    ) -> Result<T> {
        self.retry_with_timeout(self.config.query_timeout, attempt)
            .await
    }

    /// Like [`Self::retry_while_unavailable`], for up to `timeout`.
    pub(super) async fn retry_with_timeout<T, F: Future<Output = Result<T>>>(
        &self,
        timeout: Duration,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let start_time = self.runtime.get_time();
        let mut delay = Duration::ZERO;
        loop {
            match attempt().await {
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && self.runtime.get_elapsed(start_time) < timeout =>
                {
                    self.metrics.add_count(Counter::QueryRetries, 1);
                    self.runtime.sleep(delay).await;
                    delay = (delay * 2 + Duration::from_millis(1)).min(MAX_RETRY_DELAY);
                }
                result => return result,
            }
        }
    }

    async fn retry_read<T, F: Future<Output = Result<T>>>(
        &self,
        index: &Index,
        permits: &ReadPermits,
        shard_count: u32,
        attempt: impl Fn(View) -> F,
    ) -> Result<T> {
        self.retry_while_unavailable(|| async {
            let read = pin!(self.read_with_view(index, Freshness::Preferred, &attempt));
            let has_peers = self.endpoint.state.load().members.len() > 1;
            permits
                .run_read(&self.runtime, has_peers.then_some(shard_count), read)
                .await
        })
        .await
    }

    /// Covers the shards with few nodes, this one first, so that a search needs few messages.
    pub(super) fn plan_read(
        &self,
        view: &View,
        index: &Index,
        shard_ids: impl Iterator<Item = ShardId>,
        start_time: Time,
    ) -> Result<ReadPlan> {
        let timestamp = view.publication.find_read_timestamp(index.id);
        self.plan_read_at(view, index, timestamp, shard_ids, start_time)
    }

    /// Like [`Self::plan_read`], for a read at `timestamp`, which is `None` while the index recovers.
    pub(super) fn plan_read_at(
        &self,
        view: &View,
        index: &Index,
        timestamp: Option<Timestamp>,
        shard_ids: impl Iterator<Item = ShardId>,
        start_time: Time,
    ) -> Result<ReadPlan> {
        let name = &index.definition.name;
        let (timestamp, routes) = timestamp
            .zip(view.routing.replicas.get(&index.id))
            .ok_or_else(|| Error::unavailable(format!("index [{name}] is recovering")))?;
        let may_switch_replica = self.runtime.get_elapsed(start_time) < REPLICA_SWITCH_PERIOD;
        let mut remaining: Vec<_> = shard_ids.collect();
        (view.routing).check_tables(index, |shard_id| remaining.contains(shard_id))?;
        // Placement puts neighboring shards on the same node, so starting after a local one leaves no gaps.
        let is_local =
            |shard_id: &ShardId| routes[*shard_id as usize].contains(&self.endpoint.member.id);
        let first_local = remaining.iter().position(is_local).unwrap_or(0);
        remaining.rotate_left(first_local);
        // A shard's only replica takes part in every search, so it is spared the shards that have another. The
        // neighbors of a lost node would otherwise get twice their load.
        let sole_replicas = LazyCell::new(|| {
            routes
                .iter()
                .filter(|replicas| replicas.len() == 1)
                .map(|replicas| replicas[0])
                .collect::<BTreeSet<_>>()
        });
        let is_sole_replica = |node_id: NodeId| sole_replicas.contains(&node_id);
        let mut assignments = Vec::new();
        while let Some(&shard_id) = remaining.first() {
            let replicas = &routes[shard_id as usize];
            let count_shards = |node_id: &NodeId| {
                remaining
                    .iter()
                    .filter(|id| routes[**id as usize].contains(node_id))
                    .count()
            };
            let node_id = if is_local(&shard_id) {
                self.endpoint.member.id
            } else {
                let mut ranks = view.replica_ranks.lock();
                let rank_replica = |node_id: &&NodeId| {
                    let pending_count = self.endpoint.count_pending_calls(**node_id);
                    let create_rank = || (pending_count, self.runtime.generate_random());
                    (
                        self.endpoint.is_suspected(**node_id),
                        is_sole_replica(**node_id),
                        self.endpoint.is_in_other_zone(**node_id),
                        Reverse(count_shards(node_id)),
                        // This leaves a stalled or busy node within a few queries.
                        pending_count / MAX_GROUPED_CALLS,
                        *ranks.entry(**node_id).or_insert_with(create_rank),
                    )
                };
                *replicas.iter().min_by_key(rank_replica).ok_or_else(|| {
                    Error::unavailable(format!(
                        "shard {shard_id} of index [{name}] has no replica that is caught up"
                    ))
                })?
            };
            let is_suspected =
                node_id != self.endpoint.member.id && self.endpoint.is_suspected(node_id);
            let is_spared =
                is_suspected || (node_id != self.endpoint.member.id && is_sole_replica(node_id));
            let is_assigned = |id: &mut ShardId| {
                let replicas = &routes[*id as usize];
                *id == shard_id
                    || (replicas.contains(&node_id) && (!is_spared || replicas.len() == 1))
            };
            let shard_ids: Vec<_> = remaining.extract_if(.., is_assigned).collect();
            let has_alternative = may_switch_replica
                && !is_suspected
                && shard_ids.iter().any(|id| routes[*id as usize].len() > 1);
            let alternative = if has_alternative {
                Alternative::Replica
            } else {
                Alternative::None
            };
            let can_hedge = |other_id: &NodeId| {
                *other_id != node_id
                    && shard_ids
                        .iter()
                        .all(|id| routes[*id as usize].contains(other_id))
            };
            let hedge_node_id = replicas
                .iter()
                .copied()
                .find(can_hedge)
                .filter(|_| has_alternative && !is_local(&shard_id));
            assignments.push(Assignment {
                node_id,
                shard_ids,
                alternative,
                hedge_node_id,
            });
        }
        // The local read runs inline, so it comes last: the other nodes then work meanwhile.
        assignments.sort_by_key(|assignment| assignment.node_id == self.endpoint.member.id);
        Ok(ReadPlan {
            index_id: index.id,
            schema_version: index.definition.schema.get_version(),
            timestamp,
            pin_id: None,
            deadline: Some(start_time + self.config.query_timeout),
            has_affinity: false,
            assignments,
            calls: Arc::default(),
        })
    }

    /// Assigns each shard of `plan` to the replica that every gateway derives from `affinity_hash`, without a hedge.
    fn apply_affinity(&self, plan: &mut ReadPlan, view: &View, affinity_hash: u64) {
        for assignment in std::mem::take(&mut plan.assignments) {
            for shard_id in assignment.shard_ids {
                let rank_replica = |node_id: &NodeId| {
                    let is_suspected =
                        *node_id != self.endpoint.member.id && self.endpoint.is_suspected(*node_id);
                    (is_suspected, hash_node_id(*node_id, affinity_hash))
                };
                let replicas = &view.routing.replicas[&plan.index_id][shard_id as usize];
                let node_id = (replicas.iter().copied().min_by_key(rank_replica))
                    .unwrap_or(assignment.node_id);
                let alternative = match replicas.len() > 1 && !rank_replica(&node_id).0 {
                    true => assignment.alternative,
                    false => Alternative::None,
                };
                plan.merge_assignment(Assignment {
                    node_id,
                    shard_ids: vec![shard_id],
                    alternative,
                    hedge_node_id: None,
                });
            }
        }
        plan.has_affinity = true;
    }

    pub(super) async fn read_from_node(
        &self,
        plan: &ReadPlan,
        assignment: &Assignment,
        read: ShardRead,
    ) -> Result<ReadReply> {
        let request = ReadRequest {
            index_id: plan.index_id,
            schema_version: plan.schema_version,
            timestamp: plan.timestamp,
            pin_id: plan.pin_id,
            read,
        };
        let timeout = (plan.deadline).map(|deadline| {
            deadline
                .saturating_sub(self.runtime.get_time())
                .max(MIN_PHASE_TIMEOUT)
        });
        // A later phase expects retained snapshots on the assigned node.
        let may_hedge = !request.read.retains_snapshots();
        if let Some(filter) = request.read.get_source_filter()
            && !filter.doc_value_fields.is_empty()
        {
            let field_ids = filter.doc_value_fields.clone();
            let call = self.call_replica(
                plan,
                assignment,
                ClientRead::new(DocValueRequest { request, field_ids }, timeout),
                may_hedge,
            );
            return Box::pin(call).await.map(ReadReply::from);
        }
        self.call_replica(
            plan,
            assignment,
            ClientRead::new(request, timeout),
            may_hedge,
        )
        .await
    }

    async fn call_replica<R: Request<Server = ReplicaHost> + Clone>(
        &self,
        plan: &ReadPlan,
        assignment: &Assignment,
        request: R,
        may_hedge: bool,
    ) -> Result<R::Reply> {
        if assignment.node_id == self.endpoint.member.id {
            // Boxed, because the futures of the other nodes would have its size too.
            return Box::pin(request.handle_request(&self.replicas)).await;
        }
        let Some(hedge_node_id) = assignment.hedge_node_id.filter(|_| may_hedge) else {
            let mut call = self
                .endpoint
                .start_call(assignment.node_id, request, Some(&plan.calls));
            return call.wait_for_reply(assignment.alternative).await;
        };
        let choose_second = || {
            let is_usable = !self.endpoint.is_suspected(hedge_node_id);
            self.metrics
                .add_count(Counter::HedgedReads, is_usable.into());
            is_usable.then_some(hedge_node_id)
        };
        self.endpoint
            .call_with_hedge(assignment.node_id, request, &plan.calls, choose_second)
            .await
    }

    /// Sends each group to the node that reads its shard, and returns the groups' documents.
    pub(super) async fn read_documents<T: Clone>(
        &self,
        plan: &ReadPlan,
        groups: &[(ShardId, Vec<T>)],
        filter: &Arc<SourceFilter>,
        create_read: impl Fn(Vec<(ShardId, Vec<T>)>, Arc<SourceFilter>) -> ShardRead,
    ) -> Result<Vec<(ShardId, Vec<Option<Document>>)>> {
        let read_node = |node_index: usize, filter| {
            let assignment = &plan.assignments[node_index];
            let own_groups: Vec<_> = groups
                .iter()
                .filter(|(shard_id, _)| assignment.shard_ids.contains(shard_id))
                .cloned()
                .collect();
            let shard_ids: Vec<_> = own_groups.iter().map(|(shard_id, _)| *shard_id).collect();
            let read = create_read(own_groups, filter);
            async move {
                if shard_ids.is_empty() {
                    return Ok(Vec::new());
                }
                match self.read_from_node(plan, assignment, read).await? {
                    ReadReply::Documents(documents) => {
                        Ok(shard_ids.into_iter().zip(documents).collect())
                    }
                    reply => Err(create_reply_error(&reply)),
                }
            }
        };
        if plan.assignments.len() == 1 {
            return read_node(0, filter.clone()).await;
        }
        let node_indexes = 0..plan.assignments.len();
        let Some(node_filter) = plan.divide_source_limit(filter).map(Arc::new) else {
            let calls = node_indexes.map(|index| read_node(index, filter.clone()));
            return Ok(try_join_all(calls).await?.into_iter().flatten().collect());
        };
        let calls = node_indexes.map(|index| read_node(index, node_filter.clone()));
        let mut documents: Vec<(ShardId, Vec<Option<Document>>)> = Vec::new();
        let mut repeated_indexes = Vec::new();
        for (index, result) in join_all(calls).await.into_iter().enumerate() {
            match result {
                Err(error) if error.kind == ErrorKind::SourceLimitExceeded => {
                    repeated_indexes.push(index)
                }
                result => documents.extend(result?),
            }
        }
        // The nodes above their share take turns, each with what remains of the limit.
        for index in repeated_indexes {
            let received = documents
                .iter()
                .flat_map(|(_, documents)| documents)
                .flatten();
            let used_bytes: usize = received.map(|document| document.get_payload_bytes()).sum();
            filter.check_size(used_bytes)?;
            let filter = SourceFilter {
                limit_bytes: filter.limit_bytes.map(|limit| limit - used_bytes as u64),
                ..SourceFilter::clone(filter)
            };
            documents.extend(read_node(index, filter.into()).await?);
        }
        Ok(documents)
    }

    pub(crate) async fn read_keys(
        &self,
        index: &Index,
        keys: Vec<String>,
        filter: SourceFilter,
    ) -> Result<Vec<Option<Document>>> {
        let shard_ids: Vec<_> = keys
            .iter()
            .map(|key| index.definition.route_key(key))
            .collect();
        let groups = group_by_shard(shard_ids.iter().copied().zip(keys));
        let filter = Arc::new(filter);
        let start_time = self.runtime.get_time();
        let groups = &groups;
        let filter = &filter;
        let attempt = |view| async move {
            let shard_ids = groups.iter().map(|(shard_id, _)| *shard_id);
            let plan = self.plan_read(&view, index, shard_ids, start_time)?;
            self.read_documents(&plan, groups, filter, |keys, filter| ShardRead::Get {
                keys,
                filter,
            })
            .await
        };
        let documents = self
            .retry_read(index, &self.read_window.gets, groups.len() as u32, attempt)
            .await?;
        Ok(restore_order(shard_ids.into_iter(), documents).collect())
    }

    pub(crate) async fn search_index(
        &self,
        index: &Index,
        request: SearchRequest,
    ) -> Result<SearchResponse> {
        let request = Arc::new(request);
        let start_time = self.runtime.get_time();
        self.retry_read(
            index,
            &self.read_window.searches,
            index.definition.get_shard_count(),
            |view| self.attempt_search(view, index, &request, start_time),
        )
        .await
    }

    async fn attempt_search(
        &self,
        view: View,
        index: &Index,
        request: &Arc<SearchRequest>,
        start_time: Time,
    ) -> Result<SearchResponse> {
        let shard_count = index.definition.get_shard_count();
        let plan = &mut self.plan_read(&view, index, 0..shard_count, start_time)?;
        if let Some(affinity_hash) = compute_affinity_hash(request) {
            self.apply_affinity(plan, &view, affinity_hash);
        }
        self.search_shards(plan, request, start_time).await
    }
}

fn hash_node_id(node_id: NodeId, salt: u64) -> u64 {
    (node_id.0 ^ salt).wrapping_mul(salt | 1)
}
