//! A node's implementation of the operations that the REST layer calls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshdex_core::aggregation::{Aggregation, AggregationResult};
use freshdex_core::catalog::{Access, CatalogChange, Templates};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::export::{Export, ExportCursor, ExportId, ExportPage};
use freshdex_core::mapping::{NewField, SettingsUpdate};
use freshdex_core::operation::OperationResult;
use freshdex_core::pinned_index::PinnedIndex;
use freshdex_core::schema::rebuild::RebuildProgress;
use freshdex_core::search::{Document, SearchRequest, SearchResponse, SourceFilter};
use freshdex_core::service::{
    CallHandler, ClusterStatus, Index, IndexId, MemberList, NodeStatistics, ProcessId,
    ReportSource, Service, ShardOperations, TierStatistics, WriteOrigin, list_shards_with_deletes,
};
use freshdex_core::snapshot::SnapshotService;
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result, ShardId, Timestamp};
use tokio::sync::oneshot;

use super::Gateway;
use super::admission::Admission;
use super::delete_lease::DeleteLease;
use super::expansion::has_expanding_text;
use super::forwarding::ForwardedCall;
use super::write_request::{WriteReply, WriteRequest};
use crate::catalog::{NodeId, ShardKey};
use crate::coordinator::administration::{Administration, AdministrationReply};
use crate::replica::requests::{MaintenanceGoal, MaintenanceRequest, TiersRequest};
use crate::rpc::{Alternative, create_reply_error};
use crate::timings::TIMINGS;

const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Counted per write request beside its operations, which bounds the number of tiny requests too.
const REQUEST_OVERHEAD_BYTES: usize = 512;

impl Gateway {
    pub(super) async fn call_coordinator(
        &self,
        request: Administration,
    ) -> Result<AdministrationReply> {
        let coordinator = self.endpoint.state.load().coordinator;
        self.endpoint
            .call_node(
                &self.coordinator,
                coordinator,
                request,
                Alternative::Successor,
            )
            .await
    }

    /// Each change can be repeated safely. One that was sent and not answered may have been made.
    pub(super) async fn change_cluster(
        &self,
        request: Administration,
    ) -> Result<AdministrationReply> {
        // Above the coordinator's own deadline for fencing, which it cannot report without the store.
        let timeout = self.config.write_timeout * 5 / 2;
        let change = self.send_cluster_change(request);
        let reply = self.runtime.run_with_timeout(timeout, change).await;
        reply.unwrap_or_else(|| {
            let message =
                format!("the coordinator has not confirmed the change within {timeout:?}");
            Err(Error::new(ErrorKind::OutcomeUnknown, message))
        })
    }

    async fn send_cluster_change(
        &self,
        mut request: Administration,
    ) -> Result<AdministrationReply> {
        let start_time = self.runtime.get_time();
        loop {
            let state = self.load_current_state().await?;
            let is_expiring = request.get_change_token().is_some();
            let mut copy_count = 0;
            let attempt = || {
                copy_count += 1;
                let call = self.call_coordinator(match is_expiring {
                    true => Administration::Expiring {
                        catalog_version: state.catalog_version,
                        request: Box::new(request.clone()),
                    },
                    false => request.clone(),
                });
                if let Administration::DeleteIndex { is_repeated, .. } = &mut request {
                    *is_repeated = true;
                }
                call
            };
            match self.retry_while_unavailable(attempt).await {
                Ok(AdministrationReply::Expired) => {}
                Err(error) if error.kind == ErrorKind::Unavailable => {
                    return Err(Error::new(ErrorKind::OutcomeUnknown, error.message));
                }
                result => return result,
            }
            let error =
                Error::overloaded("too many other requests have changed the catalog meanwhile");
            if copy_count > 1 {
                return Err(error.into_partial_failure("the change was sent"));
            }
            if self.runtime.get_elapsed(start_time) >= self.config.query_timeout {
                return Err(error);
            }
        }
    }

    pub(super) async fn submit_write(
        &self,
        index: &Index,
        operations: Option<Vec<ShardOperations>>,
        mut origin: WriteOrigin,
    ) -> Result<WriteReply> {
        self.coordinator
            .check_health(|diagnosis| diagnosis.refuses_writes)?;
        let mut size_bytes = REQUEST_OVERHEAD_BYTES
            + operations
                .iter()
                .flatten()
                .map(|shard| shard.encoded.len())
                .sum::<usize>();
        let mut credit = self.write_credits.create_credit(Some(index.id));
        let mut _expansion_permit = None;
        if let Some(operations) = &operations {
            credit.reserve_bytes(size_bytes as u64)?;
            if self.get_cluster_version() < ClusterVersion::V5
                && has_expanding_text(&index.definition.schema, operations)
            {
                let start_time = self.runtime.get_time();
                let expansion_bytes = Box::pin(self.weigh_expansion(index, operations)).await?;
                _expansion_permit = Box::pin(self.admit_expansion(expansion_bytes)).await?;
                size_bytes += expansion_bytes;
                origin.request_age += self.runtime.get_elapsed(start_time);
            }
        }
        let (reply, receiver) = oneshot::channel();
        let (arrival_time, request_age) = (self.runtime.get_time(), origin.request_age);
        let round = self.commit_confirmation.request_round();
        let shard_ids = Vec::from_iter(operations.iter().flatten().map(|shard| shard.shard_id));
        let delete_timestamp = origin.delete_timestamp.take();
        let mut request = WriteRequest {
            index_id: index.id,
            definition_version: index.definition.version,
            operations,
            staged_parts: BTreeMap::new(),
            restaging: None,
            size_bytes,
            admission: Admission::default(),
            arrival_time,
            origin,
            reply,
        };
        let uploads = match self.needs_staging(&request) {
            true => Some(Box::pin(self.stage_and_post_request(index, request)).await?),
            false => {
                self.admit_request(index, &mut request).await?;
                self.write_inbox.post_write_request(request);
                None
            }
        };
        let result = receiver.await;
        if let Ok(Err(error)) = &result
            && error.kind == ErrorKind::OutdatedDefinition
        {
            if let Some(uploads) = uploads {
                self.retain_uploads(uploads);
            }
            let attempt_duration = self.runtime.get_elapsed(arrival_time);
            Box::pin(self.delay_new_fields(index.id, request_age, attempt_duration)).await;
        }
        let reply = result.unwrap_or_else(|_| {
            Err(Error::new(
                ErrorKind::OutcomeUnknown,
                "the node is stopping",
            ))
        })?;
        let shard_ids = list_shards_with_deletes(shard_ids, &reply.results);
        let delete_timestamp = delete_timestamp.filter(|_| !shard_ids.is_empty());
        let lease = DeleteLease::new(
            index,
            shard_ids,
            Some(reply.commit_timestamp),
            reply.send_time,
        );
        let confirmation = self.confirm_commit(index, round, reply.send_time);
        Box::pin(self.run_with_lease(lease, confirmation)).await?;
        if let Some(timestamp) = delete_timestamp {
            _ = timestamp.set(reply.commit_timestamp);
        }
        Ok(reply)
    }

    /// Starts again on the children if the index is split meanwhile.
    async fn run_maintenance(&self, index: &Index, goal: MaintenanceGoal) -> Result<()> {
        let mut index = index.clone();
        while let Err(error) = self.maintain_shards(&index, goal).await {
            let state = self.endpoint.state.load();
            index = state.find_descendant(index.id).ok_or(error)?.index.clone();
        }
        Ok(())
    }

    /// Freezes every shard, and waits until each owner has reached `goal` that far. Returns the freeze's timestamp.
    pub(super) async fn maintain_shards(
        &self,
        index: &Index,
        goal: MaintenanceGoal,
    ) -> Result<Timestamp> {
        let freeze_timestamp = self.freeze_shards(index).await?;
        (self.wait_for_goal(index, goal, freeze_timestamp)).await?;
        Ok(freeze_timestamp)
    }

    /// Returns the timestamp of a freeze of all shards.
    pub(super) async fn freeze_shards(&self, index: &Index) -> Result<Timestamp> {
        let freeze = self.submit_write(index, None, WriteOrigin::default());
        Ok(freeze.await?.commit_timestamp)
    }

    /// Waits until `goal` holds on every shard for the writes up to `freeze_timestamp`.
    pub(super) async fn wait_for_goal(
        &self,
        index: &Index,
        goal: MaintenanceGoal,
        freeze_timestamp: Timestamp,
    ) -> Result<()> {
        let wait_for_shard = |shard_id| async move {
            let key = ShardKey {
                index_id: index.id,
                shard_id,
            };
            let get_progress = || async {
                let state = self.endpoint.state.load_full();
                let placement = state
                    .find_placement(key)
                    .ok_or_else(|| Error::index_not_found(&index.definition.name))?;
                let owner = placement
                    .owner
                    .ok_or_else(|| Error::unavailable(format!("shard {shard_id} has no owner")))?;
                self.replicas
                    .call_node(
                        owner,
                        MaintenanceRequest {
                            key,
                            goal,
                            through: freeze_timestamp,
                        },
                        Alternative::None,
                    )
                    .await
            };
            while !self.retry_while_unavailable(get_progress).await? {
                self.runtime.sleep(PROGRESS_POLL_INTERVAL).await;
            }
            Ok(())
        };
        futures::future::try_join_all((0..index.definition.get_shard_count()).map(wait_for_shard))
            .await
            .map(drop)
    }
}

#[async_trait]
impl Service for Gateway {
    async fn create_index(&self, definition: IndexDefinition) -> Result<Index> {
        self.check_definition(&definition).await?;
        self.check_analyzer_memory(None, &definition)?;
        let token = self.runtime.generate_random();
        let index = match self
            .change_cluster(Administration::CreateIndex {
                definition: Arc::new(definition),
                token,
            })
            .await?
        {
            AdministrationReply::Index(index) => index,
            reply => return Err(create_reply_error(&reply)),
        };
        let is_writable = || {
            let publication = self.coordinator.publication.read().clone();
            publication
                .as_ref()
                .and_then(|publication| publication.indexes.get(&index.id))
                .is_some_and(|index| index.is_writable)
        };
        // The index exists whether or not its shards start in time, and requests to it wait for them.
        let start_time = self.runtime.get_time();
        while !is_writable() && self.runtime.get_elapsed(start_time) < self.config.write_timeout {
            self.runtime.sleep(PROGRESS_POLL_INTERVAL).await;
        }
        Ok(index)
    }

    async fn delete_index(&self, index_name: &str) -> Result<()> {
        let index = self.find_index(index_name).await?;
        if index.definition.name != index_name {
            return Err(Error::index_not_found(index_name));
        }
        self.change_cluster(Administration::DeleteIndex {
            index_id: index.id,
            is_repeated: false,
        })
        .await
        .map(drop)
    }

    async fn find_index(&self, index_name: &str) -> Result<Index> {
        self.resolve_index(index_name, Access::Read, false).await
    }

    async fn find_cached_index(&self, index_name: &str) -> Result<Index> {
        self.resolve_index(index_name, Access::Read, true).await
    }

    async fn resolve_index(
        &self,
        name: &str,
        access: Access,
        may_be_cached: bool,
    ) -> Result<Index> {
        if may_be_cached
            && let Ok(index) = (self.name_cache).resolve_name(&self.endpoint.state.load(), name, access)
            // Owners may not know of a swap that reads already follow.
            && (access == Access::Read || index.definition.name == name)
        {
            return Ok(index.clone());
        }
        let state = match access {
            Access::Read => Box::pin(self.load_readable_state()).await?,
            Access::Write => Box::pin(self.load_current_state()).await?,
        };
        self.name_cache.resolve_name(&state, name, access).cloned()
    }

    async fn change_catalog(&self, change: CatalogChange) -> Result<()> {
        let token = self.runtime.generate_random();
        self.change_cluster(Administration::ChangeCatalog { change, token })
            .await
            .map(drop)
    }

    async fn add_new_fields(&self, index_id: IndexId, documents: Vec<Vec<NewField>>) -> Result<()> {
        self.check_new_fields(index_id, &documents)?;
        self.send_new_fields(index_id, documents).await
    }

    async fn read_rebuild_progress(&self, index: &Index) -> Result<Vec<RebuildProgress>> {
        self.read_shard_progress(index).await
    }

    async fn get_templates(&self) -> Result<Arc<Templates>> {
        Ok(self.load_readable_state().await?.templates.clone())
    }

    async fn list_indexes(&self) -> Result<Vec<Index>> {
        Ok(self
            .load_readable_state()
            .await?
            .list_visible_indexes()
            .map(|state| state.index.clone())
            .collect())
    }

    fn check_write_admission(&self, index: &Index, size_bytes: usize) -> Result<()> {
        self.coordinator
            .check_health(|diagnosis| diagnosis.refuses_writes)?;
        // The operations are smaller than their JSON, so they may be charged to the account of small requests.
        self.write_credits
            .check_admission(index.id, size_bytes as u64 / 4)?;
        self.write_credits
            .check_admission(index.id, (size_bytes + REQUEST_OVERHEAD_BYTES) as u64)
    }

    async fn write_batch(
        &self,
        index: &Index,
        shards: Vec<ShardOperations>,
    ) -> Result<Vec<Vec<OperationResult>>> {
        self.write_client_batch(index, shards, WriteOrigin::default())
            .await
    }

    async fn write_client_batch(
        &self,
        index: &Index,
        shards: Vec<ShardOperations>,
        origin: WriteOrigin,
    ) -> Result<Vec<Vec<OperationResult>>> {
        index.definition.check_open()?;
        if shards.is_empty() {
            return Ok(Vec::new());
        }
        if !self.is_schema_adopted(index) {
            return Box::pin(self.write_to_all_shards(index, shards, origin)).await;
        }
        Ok(self
            .submit_write(index, Some(shards), origin)
            .await?
            .results)
    }

    async fn renew_delete_lease(
        &self,
        index: &Index,
        shard_ids: Vec<ShardId>,
        commit_timestamp: Option<Timestamp>,
        write_age: Duration,
    ) -> Result<()> {
        let send_time = self.runtime.get_time().saturating_sub(write_age);
        let lease = DeleteLease::new(index, shard_ids, commit_timestamp, send_time);
        self.run_with_lease(lease, async { Ok(()) }).await
    }

    fn get_cluster_version(&self) -> ClusterVersion {
        self.endpoint.state.load().get_cluster_version()
    }

    fn count_stale_reads(&self) -> u64 {
        self.coordinator.stale_read_count.load(Relaxed)
    }

    fn is_ready_for_stale_reads(&self) -> bool {
        self.can_read_stale()
    }

    fn check_readiness(&self) -> Result<()> {
        self.coordinator.check_health(|_| true)
    }

    async fn get_documents(
        &self,
        index: &Index,
        keys: Vec<String>,
        filter: SourceFilter,
    ) -> Result<Vec<Option<Document>>> {
        index.definition.check_open()?;
        self.read_keys(index, keys, filter).await
    }

    async fn search(&self, index: &Index, request: SearchRequest) -> Result<SearchResponse> {
        index.definition.check_open()?;
        self.search_index(index, request).await
    }

    async fn merge_aggregations(
        &self,
        aggregations: Vec<Aggregation>,
        partials: Vec<Bytes>,
    ) -> Result<Vec<AggregationResult>> {
        self.merge_index_aggregations(aggregations, partials).await
    }

    async fn pin_index(self: Arc<Self>, index: &Index) -> Result<Arc<dyn PinnedIndex>> {
        index.definition.check_open()?;
        Ok(Arc::new(self.pin_shards(index, false).await?.0))
    }

    async fn open_export(self: Arc<Self>, index: &Index, skips_red_shards: bool) -> Result<Export> {
        index.definition.check_open()?;
        self.pin_export(index, skips_red_shards).await
    }

    async fn read_export_page(&self, cursor: ExportCursor) -> Result<ExportPage> {
        self.fetch_export_page(cursor).await
    }

    async fn close_export(&self, export_id: ExportId) {
        self.unpin_export(export_id).await;
    }

    async fn update_settings(&self, index_name: &str, update: &SettingsUpdate) -> Result<Index> {
        self.change_settings(index_name, update).await
    }

    async fn flush_index(&self, index: &Index) -> Result<()> {
        self.run_maintenance(index, MaintenanceGoal::Flush).await
    }

    async fn force_merge(&self, index: &Index) -> Result<()> {
        self.run_maintenance(index, MaintenanceGoal::Merge).await
    }

    async fn purge_index(&self, index: &Index) -> Result<()> {
        self.check_purge(index).await?;
        self.run_maintenance(index, MaintenanceGoal::Fold).await?;
        // A rebuild can have started before the shards have folded their rows.
        self.check_purge(index).await?;
        self.run_maintenance(index, MaintenanceGoal::Purge).await
    }

    fn get_snapshot_service(&self) -> Result<&dyn SnapshotService> {
        Ok(self)
    }

    async fn set_merges_paused(&self, is_paused: bool) -> Result<()> {
        self.change_cluster(Administration::SetMergesPaused(is_paused))
            .await
            .map(drop)
    }

    async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        self.fetch_cluster_status().await
    }

    fn get_process_id(&self) -> ProcessId {
        self.endpoint.member.id.0
    }

    async fn wait_for_removed_gateways(&self, index: &Index) -> Result<()> {
        if self.endpoint.state.load().get_cluster_version() < ClusterVersion::V5 {
            return Ok(());
        }
        // An owner that knows of the removal accepts a prepare of up to this age. The barrier covers the other owners.
        self.runtime.sleep(TIMINGS.member_timeout).await;
        let attempt = || self.call_coordinator(Administration::WaitForBarrier(index.id));
        let (barrier, timeout) = (
            self.retry_while_unavailable(attempt),
            self.config.query_timeout,
        );
        match self.runtime.run_with_timeout(timeout, barrier).await {
            Some(Ok(_)) => Ok(()),
            _ => Err(Error::unavailable(format!(
                "the last writes of a node that has left the cluster are still undecided after {timeout:?}"
            ))),
        }
    }

    async fn fetch_members(&self) -> Result<MemberList> {
        let attempt = || self.call_coordinator(Administration::ListMembers);
        match self.retry_while_unavailable(attempt).await? {
            AdministrationReply::Members(members) => Ok(members),
            reply => Err(create_reply_error(&reply)),
        }
    }

    fn get_replica_limit(&self) -> usize {
        self.config.max_replica_count
    }

    fn list_process_ids(&self) -> Vec<ProcessId> {
        self.endpoint
            .state
            .load()
            .members
            .keys()
            .map(|node_id| node_id.0)
            .collect()
    }

    fn set_call_handler(&self, handler: CallHandler) {
        self.call_handler.get_or_init(|| handler);
    }

    async fn call_process(&self, process_id: ProcessId, call: Bytes) -> Result<Bytes> {
        self.endpoint
            .call_node(
                &self.call_handler,
                NodeId(process_id),
                ForwardedCall(call),
                Alternative::None,
            )
            .await
    }

    fn set_report_source(&self, source: ReportSource) {
        self.report_source.get_or_init(|| source);
    }

    async fn collect_node_reports(&self) -> BTreeMap<String, Option<String>> {
        self.fetch_node_reports().await
    }

    async fn read_shard_tiers(&self, index: &Index, shard_id: ShardId) -> Option<TierStatistics> {
        let key = ShardKey {
            index_id: index.id,
            shard_id,
        };
        let owner = self.endpoint.state.load().find_placement(key)?.owner?;
        self.replicas
            .call_node(owner, TiersRequest(key), Alternative::None)
            .await
            .ok()
    }

    fn get_node_statistics(&self) -> NodeStatistics {
        let publication = self.coordinator.publication.read().clone();
        let pressures = publication
            .iter()
            .flat_map(|publication| publication.indexes.values())
            .map(|index| index.pressure);
        let congestion = self.replicas.transfer_throttle.get_congestion();
        let store_answer_time = self.replicas.control_store.get_last_answer_time();
        let store_silence = self.runtime.get_elapsed(store_answer_time);
        let page_cache = self.replicas.cache.get_page_cache();
        let paging = page_cache.map_or_else(Default::default, |cache| cache.get_statistics());
        let gauges = [
            (
                "store_wait_seconds",
                self.replicas
                    .control_store
                    .get_wait_duration()
                    .as_secs_f64(),
            ),
            ("store_silence_seconds", store_silence.as_secs_f64()),
            (
                "pending_write_bytes",
                self.write_credits.get_used_bytes() as f64,
            ),
            (
                "pending_queries",
                self.replicas.query_scheduler.count_pending_queries() as f64,
            ),
            (
                "packet_loss_ratio",
                self.coordinator.get_packet_loss_ratio().into(),
            ),
            ("open_replicas", self.replicas.storages.load().size() as f64),
            (
                "unflushed_bytes",
                self.replicas.get_unflushed_bytes() as f64,
            ),
            ("open_exports", self.replicas.pins.lock().len() as f64),
            (
                "running_flushes",
                self.metrics.running_flushes.get_count() as f64,
            ),
            (
                "running_merges",
                self.metrics.running_merges.get_count() as f64,
            ),
            ("resident_file_bytes", paging.resident_bytes as f64),
            ("copied_file_bytes", paging.copied_bytes as f64),
            ("locked_file_bytes", paging.locked_bytes as f64),
            ("paged_file_bytes", paging.paged_bytes as f64),
            ("paged_index_bytes", paging.paged_index_bytes as f64),
            (
                "write_pressure",
                f64::from(pressures.fold(congestion.write_pressure, f32::max)),
            ),
            ("transfer_chunk_limit", f64::from(congestion.chunk_limit)),
            (
                "is_coordinator",
                f64::from(u8::from(self.coordinator.views.is_coordinator())),
            ),
        ];
        let mut counters = self
            .metrics
            .collect_counters(self.replicas.control_store.get_counters());
        counters.extend(self.endpoint.network.collect_counters());
        NodeStatistics {
            node_id: self.endpoint.member.name.clone(),
            counters,
            gauges: gauges.into(),
        }
    }
}
