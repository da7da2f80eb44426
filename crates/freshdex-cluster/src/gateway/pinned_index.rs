//! Pins every shard of an index at one read timestamp, and searches those snapshots later.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshdex_core::export::ExportShard;
use freshdex_core::pinned_index::{HOLDER_RETURN_TIMEOUT, PinnedIndex, Scroll};
use freshdex_core::search::{SearchRequest, SearchResponse};
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, Result, ShardId, Timestamp};
use freshdex_runtime::{Executor, TaskHandle, Time};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};

use super::Gateway;
use super::neighbor_cache::NeighborCache;
use super::scatter::ReadPlan;
use super::scroll::ShardScroll;
use super::stale_reads::Freshness;
use crate::catalog::{NodeDescriptor, NodeId, ShardKey};
use crate::coordinator::view::View;
use crate::replica::export::{ExportReply, ExportRequest};
use crate::replica::pins::{IDLE_TIMEOUT, PinId};
use crate::rpc::index_watch::IndexWatch;
use crate::rpc::{Alternative, create_reply_error};

const RELEASE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct PinnedShards {
    pub gateway: Arc<Gateway>,
    pub plan: ReadPlan,
    pub pin_id: PinId,
    /// The nodes of `plan`.
    holders: Vec<NodeDescriptor>,
    /// `None` for an export, whose pins outlive this value.
    pub renewal_task: Option<TaskHandle>,
    neighbors: NeighborCache,
    index_watch: IndexWatch,
}

impl Gateway {
    /// The descriptions of the shards are empty unless `is_export`.
    pub(super) async fn pin_shards(
        self: &Arc<Self>,
        index: &Index,
        is_export: bool,
    ) -> Result<(PinnedShards, Vec<ExportShard>)> {
        let shard_count = index.definition.get_shard_count();
        let attempt = |view: View| {
            let timestamp = view.publication.find_read_timestamp(index.id);
            self.attempt_pin(
                view,
                index,
                timestamp,
                (0..shard_count).collect(),
                is_export,
            )
        };
        self.retry_while_unavailable(|| self.read_with_view(index, Freshness::Required, attempt))
            .await
    }

    /// Omits the shards that have lost a table file, and those that have no replica for half the query timeout.
    pub(super) async fn pin_served_shards(
        self: &Arc<Self>,
        index: &Index,
    ) -> Result<(PinnedShards, Vec<ExportShard>)> {
        let deadline = self.runtime.get_time() + self.config.query_timeout / 2;
        let attempt = |view: View| {
            let lost_shard_ids: Vec<_> = view.routing.list_lost_shards(index.id).collect();
            let routes = (view.routing.replicas.get(&index.id))
                .filter(|_| self.runtime.get_time() >= deadline);
            let shard_ids: Vec<_> = (0..index.definition.get_shard_count())
                .filter(|shard_id| !lost_shard_ids.contains(shard_id))
                .filter(|&shard_id| {
                    routes.is_none_or(|routes| !routes[shard_id as usize].is_empty())
                })
                .collect();
            // A shard without an owner since the election keeps the index from getting a read timestamp. No write has
            // then been acknowledged in this term, and no earlier one above its start.
            let timestamp = (view.publication.find_read_timestamp(index.id)).or_else(|| {
                let restore_start = self.find_restore_start(index, &shard_ids);
                (routes.is_some() && !shard_ids.is_empty())
                    .then_some(view.publication.term_start.max(restore_start))
            });
            self.attempt_pin(view, index, timestamp, shard_ids, true)
        };
        self.retry_while_unavailable(|| self.read_with_view(index, Freshness::Required, attempt))
            .await
    }

    /// Returns the timestamp from which `shard_ids` have snapshots if the restore of `index` is unfinished, and otherwise
    /// zero. Such an index has had no write, and its shards start at their source's timestamp, which can be in this term.
    fn find_restore_start(&self, index: &Index, shard_ids: &[ShardId]) -> Timestamp {
        let state = self.endpoint.state.load();
        let placements = shard_ids.iter().filter_map(|&shard_id| {
            state.find_placement(ShardKey {
                index_id: index.id,
                shard_id,
            })
        });
        let start_micros = placements.map(|placement| placement.start_micros).max();
        (state.retention.find_restore(index.id).and(start_micros))
            .map_or(Timestamp::ZERO, Timestamp::end_of_micros)
    }

    async fn attempt_pin(
        self: &Arc<Self>,
        view: View,
        index: &Index,
        timestamp: Option<Timestamp>,
        shard_ids: Vec<ShardId>,
        is_export: bool,
    ) -> Result<(PinnedShards, Vec<ExportShard>)> {
        let pin_id = self.runtime.generate_random();
        let now = self.runtime.get_time();
        let plan = self
            .plan_read_at(&view, index, timestamp, shard_ids.into_iter(), now)?
            .with_pin(pin_id);
        let renewal = self.clone().renew_pins(plan.list_node_ids(), pin_id);
        let find_member = |node_id| self.endpoint.state.load().members.get(&node_id).cloned();
        let pinned = PinnedShards {
            gateway: self.clone(),
            holders: plan
                .list_node_ids()
                .into_iter()
                .filter_map(find_member)
                .collect(),
            plan,
            pin_id,
            renewal_task: Some(self.runtime.spawn(Executor::Transfer, renewal)),
            neighbors: NeighborCache::default(),
            index_watch: (self.endpoint.index_watches).watch_index(&self.endpoint.state, index),
        };
        let calls = pinned.plan.assignments.iter().map(|assignment| {
            let request = ExportRequest::Pin {
                pin_id,
                index_id: index.id,
                schema_version: index.definition.schema.get_version(),
                timestamp: pinned.plan.timestamp,
                shard_ids: assignment.shard_ids.clone(),
                is_export,
            };
            self.call_pin_node(assignment.node_id, request)
        });
        let mut shards = Vec::new();
        // Every call finishes first, so that no release overtakes its pin.
        for reply in join_all(calls).await {
            match reply? {
                ExportReply::Shards(descriptions) => shards.extend(descriptions),
                reply => return Err(create_reply_error(&reply)),
            }
        }
        Ok((pinned, shards))
    }

    async fn renew_pins(self: Arc<Self>, node_ids: Vec<NodeId>, pin_id: PinId) {
        loop {
            self.runtime.sleep(IDLE_TIMEOUT / 8).await;
            self.notify_pin_nodes(&node_ids, ExportRequest::Renew(pin_id))
                .await;
        }
    }

    /// Repeats the release until it is confirmed or the pin has expired. A leaked pin holds memory and can delay a drain.
    async fn release_pin(self: Arc<Self>, node_id: NodeId, pin_id: PinId) {
        let start_time = self.runtime.get_time();
        while self.runtime.get_elapsed(start_time) < IDLE_TIMEOUT {
            let is_member = self.endpoint.state.load().members.contains_key(&node_id);
            let release = self.call_pin_node(node_id, ExportRequest::Release(pin_id));
            if is_member && release.await.is_ok() {
                return;
            }
            self.runtime.sleep(RELEASE_RETRY_DELAY).await;
        }
    }

    pub(super) async fn notify_pin_nodes(&self, node_ids: &[NodeId], request: ExportRequest) {
        join_all(
            node_ids
                .iter()
                .map(|&node_id| self.call_pin_node(node_id, request.clone())),
        )
        .await;
    }

    pub(super) async fn call_pin_node(
        &self,
        node_id: NodeId,
        request: ExportRequest,
    ) -> Result<ExportReply> {
        self.replicas
            .call_node(node_id, request, Alternative::None)
            .await
    }

    /// A snapshot exists on one node only. `start_time` is that of the first attempt to read it.
    pub(super) fn check_pin_node(&self, node_id: NodeId, start_time: Time) -> Result<()> {
        if !self.endpoint.state.load().members.contains_key(&node_id) {
            let kind = match self.runtime.get_elapsed(start_time) < HOLDER_RETURN_TIMEOUT {
                true => ErrorKind::Unavailable,
                false => ErrorKind::SnapshotLost,
            };
            return Err(Error::new(
                kind,
                "a node that held the snapshot has left the cluster",
            ));
        }
        Ok(())
    }
}

impl PinnedShards {
    /// Returns `request` with the rows of its `knn` clauses, which are the same in every search of these snapshots.
    pub async fn resolve_neighbors(&self, request: SearchRequest) -> Result<Arc<SearchRequest>> {
        let request = Arc::new(request);
        let cache = Some(&self.neighbors);
        self.retry_read(|| {
            self.gateway
                .resolve_neighbors(&self.plan, request.clone(), cache, false)
        })
        .await
    }

    /// A holder whose name another process has taken does not return.
    fn check_restarts(&self) -> Result<()> {
        let members = &self.gateway.endpoint.state.load().members;
        for holder in self
            .holders
            .iter()
            .filter(|holder| !members.contains_key(&holder.id))
        {
            if members.values().any(|member| member.name == holder.name) {
                let message = format!(
                    "node [{}], which held the snapshot, has restarted",
                    holder.name
                );
                return Err(Error::new(ErrorKind::SnapshotLost, message));
            }
        }
        Ok(())
    }

    /// Repeats `read` while its nodes are unreachable and may return.
    pub async fn retry_read<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let start_time = self.gateway.runtime.get_time();
        let attempt = || async {
            self.check_restarts()?;
            for assignment in &self.plan.assignments {
                self.gateway
                    .check_pin_node(assignment.node_id, start_time)?;
            }
            read().await
        };
        self.gateway.retry_while_unavailable(attempt).await
    }
}

#[async_trait]
impl PinnedIndex for PinnedShards {
    async fn search(&self, request: SearchRequest) -> Result<SearchResponse> {
        let request = self.resolve_neighbors(request).await?;
        let gateway = &self.gateway;
        self.retry_read(|| gateway.search_shards(&self.plan, &request, gateway.runtime.get_time()))
            .await
    }

    fn has_index_ended(&self) -> bool {
        self.index_watch.get().is_some()
    }

    async fn delay_drains(&self) -> Result<()> {
        let call_node = |node_id| {
            self.gateway.call_pin_node(
                node_id,
                ExportRequest::DelayDrain(self.pin_id, self.gateway.endpoint.member.id),
            )
        };
        let call_nodes = || try_join_all(self.plan.list_node_ids().into_iter().map(call_node));
        self.retry_read(call_nodes).await.map(drop)
    }

    async fn open_scroll(
        self: Arc<Self>,
        request: SearchRequest,
        is_ordered: bool,
    ) -> Result<Box<dyn Scroll>> {
        Ok(Box::new(
            ShardScroll::open_scroll(self, request, is_ordered).await?,
        ))
    }
}

impl Drop for PinnedShards {
    fn drop(&mut self) {
        if self.renewal_task.is_none() {
            return;
        }
        for node_id in self.plan.list_node_ids() {
            let release = self.gateway.clone().release_pin(node_id, self.pin_id);
            self.gateway
                .runtime
                .spawn_task(Executor::Request, release.boxed());
        }
    }
}
