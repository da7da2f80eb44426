//! A [`Service`] that records its calls and returns scripted results.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use async_trait::async_trait;
use freshdex_core::catalog::{Access, AliasOperation, CatalogChange, Templates, resolve_name};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::export::{Export, ExportCursor, ExportId, ExportPage};
use freshdex_core::mapping::SettingsUpdate;
use freshdex_core::operation::{
    MemberDecoder, MemberName, OperationDecoder, OperationKind, OperationResult, OperationStatus,
    SemanticsVersion,
};
use freshdex_core::pinned_index::PinnedIndex;
use freshdex_core::search::{Document, SearchRequest, SearchResponse, SourceFilter};
use freshdex_core::service::{
    CallHandler, ClusterStatus, Health, Index, MemberList, NodeStatistics, ProcessId, Service,
    ShardOperations, ShardStatus, TierStatistics, WriteOrigin,
};
use freshdex_core::value::{extract_field_values, write_source_json};
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result, Schema, Timestamp};
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock};

use crate::mock_rows::MockRows;

type CallHook = Box<dyn FnMut(&mut State) + Send>;

#[derive(Default)]
pub struct State {
    /// Runs before each lookup of a name, listing of indexes, read by key, write, deletion of an index and change of the catalog.
    pub call_hook: Option<CallHook>,
    pub templates: Arc<Templates>,
    pub pinned_index: Option<Arc<dyn PinnedIndex>>,
    /// What the owner of each shard answers.
    pub shard_tiers: Option<TierStatistics>,
    pub has_unknown_sizes: bool,
    /// The last revision of the cluster state that lacked this process, or 0.
    pub absence_revision: u64,
    /// The number of next calls of `fetch_members` whose list lacks this process.
    pub absent_fetch_count: u32,
    /// Makes `fetch_members` hang.
    pub is_partitioned: bool,
    /// The results of the next calls to process 1, which only `fetch_members` lists, and only while there are some.
    pub call_replies: VecDeque<Result<bytes::Bytes>>,
    /// The calls to process 1 that close a scroll or report a delivery. They take no reply from `call_replies`.
    pub scroll_reports: Vec<bytes::Bytes>,
    /// Makes `list_process_ids` list process 1 too.
    pub knows_other_process: bool,
    pub call_handler: Option<CallHandler>,
    pub write_origins: Vec<WriteOrigin>,
    /// The operations of the first shard of each write, refused ones included.
    pub write_attempts: Vec<bytes::Bytes>,
    /// What the cached lookup returns instead of the current index.
    pub outdated_index: Option<Index>,
    /// The index whose writes fail the admission check.
    pub overloaded_index_name: Option<&'static str>,
    pub indexes: BTreeMap<String, Index>,
    /// The sorted result of [`describe_operations`] for each batch.
    pub batches: Vec<Vec<String>>,
    /// The thread that submitted each batch.
    pub write_threads: Vec<std::thread::ThreadId>,
    pub searches: Vec<SearchRequest>,
    pub get_filters: Vec<SourceFilter>,
    pub get_keys: Vec<Vec<String>>,
    pub admin_calls: Vec<String>,
    /// Returned by writes, reads, changes of indexes and the cluster status.
    pub error: Option<Error>,
    /// The results of keys that are not `Updated`.
    pub statuses: BTreeMap<&'static str, OperationStatus>,
    /// Decide the result of each operation, instead of `statuses`. Reads do not use them.
    pub written_rows: Option<MockRows>,
    pub search_response: SearchResponse,
    /// The health of the next calls; then green.
    pub health_sequence: VecDeque<Health>,
    /// Makes the cluster status list no nodes.
    pub is_outside_cluster: bool,
    /// `None` stands for the newest version.
    pub cluster_version: Option<ClusterVersion>,
    /// The semantics version of each written operation.
    pub semantics_versions: Vec<SemanticsVersion>,
}

#[derive(Default)]
pub struct MockService {
    pub state: Mutex<State>,
    /// Writes and searches wait while a test holds the write lock.
    pub pause_lock: RwLock<()>,
    pub write_started: Notify,
    pub write_finished: Notify,
}

/// Returns one line per operation, and asserts that each can be applied.
pub fn describe_operations(definition: &IndexDefinition, shard: &ShardOperations) -> Vec<String> {
    let descriptions: Vec<String> = OperationDecoder::new(&shard.encoded)
        .map(|operation| {
            let operation = operation.unwrap();
            assert_eq!(definition.route_key(operation.key), shard.shard_id);
            let source = format_members(&definition.schema, operation.members.clone());
            let mut description = format!(
                "{} {:?} {:?} {source}",
                operation.key, operation.kind, operation.condition
            );
            if operation.kind == OperationKind::Upsert {
                description += &format!(
                    " else {}",
                    format_members(&definition.schema, operation.members.get_upsert_document())
                );
            }
            description
        })
        .collect();
    assert_eq!(descriptions.len(), shard.operation_count as usize);
    descriptions
}

fn format_members(schema: &Schema, members: MemberDecoder<'_>) -> String {
    let format_member = |(name, value)| {
        let name = match name {
            MemberName::Unmapped(name) => name,
            MemberName::Mapped(member_id) => {
                extract_field_values(
                    schema,
                    member_id,
                    value,
                    SemanticsVersion::CURRENT,
                    |_, _| {},
                )
                .unwrap();
                &schema.members[usize::from(member_id)].name
            }
        };
        let mut json = Vec::new();
        write_source_json(&mut json, value);
        serde_json::from_slice::<serde::de::IgnoredAny>(&json).unwrap();
        format!("{name}={}", String::from_utf8(json).unwrap())
    };
    format!(
        "({})",
        members
            .map(Result::unwrap)
            .map(format_member)
            .collect::<Vec<_>>()
            .join(" ")
    )
}

impl MockService {
    fn run_call_hook(&self) {
        let mut state = self.state.lock();
        if let Some(mut hook) = state.call_hook.take() {
            hook(&mut state);
            state.call_hook = Some(hook);
        }
    }

    fn check_error(&self) -> Result<()> {
        self.state.lock().error.clone().map_or(Ok(()), Err)
    }

    /// Fails like a cluster for an index that has been deleted or changed.
    fn check_definition(&self, index: &Index) -> Result<()> {
        let name = &index.definition.name;
        match self.state.lock().indexes.get(name) {
            Some(current) if current == index => Ok(()),
            Some(current) if current.id == index.id => Err(Error::outdated_definition(name)),
            _ => Err(Error::index_not_found(name)),
        }
    }

    fn record_admin_call(&self, description: String) -> Result<()> {
        self.state.lock().admin_calls.push(description);
        Ok(())
    }
}

#[async_trait]
impl Service for MockService {
    async fn create_index(&self, definition: IndexDefinition) -> Result<Index> {
        let indexes = &mut self.state.lock().indexes;
        if indexes.contains_key(&definition.name) {
            return Err(Error::new(ErrorKind::IndexAlreadyExists, "index exists"));
        }
        let index = Index {
            id: indexes.len() as u64,
            definition: Arc::new(definition),
        };
        indexes.insert(index.definition.name.clone(), index.clone());
        Ok(index)
    }

    async fn get_templates(&self) -> Result<Arc<Templates>> {
        Ok(self.state.lock().templates.clone())
    }

    async fn change_catalog(&self, change: CatalogChange) -> Result<()> {
        self.run_call_hook();
        self.check_error()?;
        if let CatalogChange::UpdateAliases(actions) = &change
            && let [action] = &actions[..]
            && action.operation == AliasOperation::RemoveIndex
        {
            let indexes = &mut self.state.lock().indexes;
            indexes.retain(|name, _| !action.indexes.contains(name));
        }
        if let CatalogChange::MergeMappings { index_names, .. } = &change {
            for name in index_names {
                self.find_index(name).await?;
            }
        }
        let CatalogChange::AddNewFields {
            index_id,
            documents,
        } = change
        else {
            return self.record_admin_call(format!("{change:?}"));
        };
        for index in self
            .state
            .lock()
            .indexes
            .values_mut()
            .filter(|index| index.id == index_id)
        {
            index.definition = Arc::new(index.definition.add_new_fields(&documents)?);
        }
        Ok(())
    }

    async fn delete_index(&self, index_name: &str) -> Result<()> {
        self.run_call_hook();
        self.check_error()?;
        self.state
            .lock()
            .indexes
            .remove(index_name)
            .map(drop)
            .ok_or_else(|| Error::index_not_found(index_name))
    }

    async fn find_index(&self, index_name: &str) -> Result<Index> {
        self.state
            .lock()
            .indexes
            .get(index_name)
            .cloned()
            .ok_or_else(|| Error::index_not_found(index_name))
    }

    async fn find_cached_index(&self, index_name: &str) -> Result<Index> {
        let outdated_index = self.state.lock().outdated_index.clone();
        match outdated_index.filter(|index| index.definition.name == index_name) {
            Some(index) => Ok(index),
            None => self.find_index(index_name).await,
        }
    }

    async fn resolve_index(
        &self,
        name: &str,
        access: Access,
        may_be_cached: bool,
    ) -> Result<Index> {
        self.run_call_hook();
        if may_be_cached && let Ok(index) = self.find_cached_index(name).await {
            return Ok(index);
        }
        resolve_name(self.state.lock().indexes.values(), name, access).cloned()
    }

    async fn list_indexes(&self) -> Result<Vec<Index>> {
        self.run_call_hook();
        Ok(self.state.lock().indexes.values().cloned().collect())
    }

    fn check_write_admission(&self, index: &Index, _size_bytes: usize) -> Result<()> {
        if self.state.lock().overloaded_index_name == Some(&index.definition.name) {
            return Err(Error::overloaded("pending writes exceed the limit"));
        }
        Ok(())
    }

    fn get_cluster_version(&self) -> ClusterVersion {
        (self.state.lock().cluster_version).unwrap_or(ClusterVersion::CURRENT)
    }

    async fn write_batch(
        &self,
        index: &Index,
        shards: Vec<ShardOperations>,
    ) -> Result<Vec<Vec<OperationResult>>> {
        self.run_call_hook();
        self.write_started.notify_one();
        drop(self.pause_lock.read().await);
        self.check_definition(index)?;
        self.check_error()?;
        let mut state = self.state.lock();
        state.write_threads.push(std::thread::current().id());
        let mut batch: Vec<_> = shards
            .iter()
            .flat_map(|shard| describe_operations(&index.definition, shard))
            .collect();
        batch.sort();
        state.batches.push(batch);
        let operations = shards
            .iter()
            .flat_map(|shard| OperationDecoder::new(&shard.encoded));
        state
            .semantics_versions
            .extend(operations.map(|operation| operation.unwrap().semantics));
        self.write_finished.notify_one();
        if let Some(rows) = &mut state.written_rows {
            let apply_shard = |shard: &ShardOperations| {
                rows.apply_operations(&index.definition.schema, &shard.encoded)
            };
            return Ok(shards.iter().map(apply_shard).collect());
        }
        // The sequence number is the length of the key, which lets a test match results to items.
        let create_result = |key: &str| OperationResult {
            status: state
                .statuses
                .get(key)
                .copied()
                .unwrap_or(OperationStatus::Updated),
            document_version: 2,
            sequence_number: key.len() as u64,
            detail: None,
        };
        let create_results = |shard: &ShardOperations| {
            OperationDecoder::new(&shard.encoded)
                .map(Result::unwrap)
                .map(|operation| create_result(operation.key))
                .collect()
        };
        Ok(shards.iter().map(create_results).collect())
    }

    async fn write_client_batch(
        &self,
        index: &Index,
        shards: Vec<ShardOperations>,
        origin: WriteOrigin,
    ) -> Result<Vec<Vec<OperationResult>>> {
        self.state.lock().write_origins.push(origin);
        self.state
            .lock()
            .write_attempts
            .push(shards[0].encoded.clone());
        self.write_batch(index, shards).await
    }

    async fn get_documents(
        &self,
        index: &Index,
        keys: Vec<String>,
        filter: SourceFilter,
    ) -> Result<Vec<Option<Document>>> {
        self.run_call_hook();
        self.check_definition(index)?;
        assert!(keys != ["panic"], "injected fault");
        self.check_error()?;
        let documents: Vec<_> = keys
            .iter()
            .map(|key| (key != "missing").then(|| create_document(key)))
            .collect();
        filter.check_size(
            documents
                .iter()
                .flatten()
                .map(|document| document.source_json.len())
                .sum(),
        )?;
        self.state.lock().get_filters.push(filter);
        self.state.lock().get_keys.push(keys);
        Ok(documents)
    }

    async fn search(&self, index: &Index, request: SearchRequest) -> Result<SearchResponse> {
        self.check_definition(index)?;
        drop(self.pause_lock.read().await);
        self.check_error()?;
        let mut state = self.state.lock();
        let hits = &state.search_response.hits;
        request
            .source_filter
            .check_size(hits.iter().map(|hit| hit.document.source_json.len()).sum())?;
        state.searches.push(request);
        Ok(state.search_response.clone())
    }

    async fn pin_index(self: Arc<Self>, _: &Index) -> Result<Arc<dyn PinnedIndex>> {
        let pinned_index = self.state.lock().pinned_index.clone();
        pinned_index.ok_or_else(|| Error::invalid_request("the service cannot pin an index"))
    }

    async fn open_export(self: Arc<Self>, _: &Index, _: bool) -> Result<Export> {
        Err(Error::invalid_request("the mock service has no exports"))
    }

    async fn read_export_page(&self, _: ExportCursor) -> Result<ExportPage> {
        Err(Error::invalid_request("the mock service has no exports"))
    }

    async fn close_export(&self, _: ExportId) {}

    async fn update_settings(&self, index_name: &str, update: &SettingsUpdate) -> Result<Index> {
        self.run_call_hook();
        self.check_error()?;
        let mut index = self.find_index(index_name).await?;
        index.definition = Arc::new(update.apply_update(&index.definition)?);
        let indexes = &mut self.state.lock().indexes;
        indexes.insert(index_name.to_owned(), index.clone());
        Ok(index)
    }

    async fn flush_index(&self, index: &Index) -> Result<()> {
        self.record_admin_call(format!("flush {}", index.definition.name))
    }

    async fn purge_index(&self, index: &Index) -> Result<()> {
        self.record_admin_call(format!("purge {}", index.definition.name))
    }

    async fn force_merge(&self, index: &Index) -> Result<()> {
        self.record_admin_call(format!("merge {}", index.definition.name))
    }

    async fn set_merges_paused(&self, is_paused: bool) -> Result<()> {
        self.record_admin_call(format!("paused {is_paused}"))
    }

    async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        self.check_error()?;
        let health = self
            .state
            .lock()
            .health_sequence
            .pop_front()
            .unwrap_or(Health::Green);
        let nodes = vec!["node-a".to_owned(), "node-b".to_owned()];
        let create_shard = |shard: usize| ShardStatus {
            reason: None,
            index: "shop".to_owned(),
            shard: shard as u32,
            health,
            epoch: 3,
            owner: Some(nodes[shard].clone()),
            standbys: vec![nodes[1 - shard].clone()],
            recoveries: Vec::new(),
            recovering_standbys: Vec::new(),
            has_unknown_sizes: self.state.lock().has_unknown_sizes,
            unassigned_standby_count: 0,
            has_failed_owner: false,
            read_timestamp: Timestamp::ZERO,
            tiers: TierStatistics {
                row_count: 10,
                base_bytes: 768,
                merge_lag_seconds: 1.5,
                ..TierStatistics::default()
            },
        };
        let shards = (0..2).map(create_shard).collect();
        let coordinator = nodes[0].clone();
        let nodes = if self.state.lock().is_outside_cluster {
            Vec::new()
        } else {
            nodes
        };
        Ok(ClusterStatus {
            node_states: BTreeMap::new(),
            health,
            reason: None,
            coordinator,
            term: 1,
            cluster_version: 2,
            nodes,
            merges_paused: false,
            shards,
        })
    }

    async fn read_shard_tiers(
        &self,
        _: &Index,
        _: freshdex_core::ShardId,
    ) -> Option<TierStatistics> {
        self.state.lock().shard_tiers
    }

    async fn fetch_members(&self) -> Result<MemberList> {
        if self.state.lock().is_partitioned {
            std::future::pending::<()>().await;
        }
        let mut state = self.state.lock();
        if state.absent_fetch_count > 0 {
            state.absent_fetch_count -= 1;
            return Ok(MemberList::default());
        }
        let absence_revision = state.absence_revision;
        let other_member = (!state.call_replies.is_empty()).then_some((1, 0));
        Ok(MemberList {
            revision: absence_revision + 1,
            absence_revisions: other_member
                .into_iter()
                .chain([(0, absence_revision)])
                .collect(),
        })
    }

    fn list_process_ids(&self) -> Vec<ProcessId> {
        (0..=self.state.lock().knows_other_process.into()).collect()
    }

    fn set_call_handler(&self, handler: CallHandler) {
        self.state.lock().call_handler = Some(handler);
    }

    async fn call_process(&self, _: ProcessId, call: bytes::Bytes) -> Result<bytes::Bytes> {
        const CLOSE_SCROLLS: u8 = 1;
        const REPORT_DELIVERY: u8 = 11;
        let mut state = self.state.lock();
        if matches!(call[0], CLOSE_SCROLLS | REPORT_DELIVERY) {
            state.scroll_reports.push(call);
            return Ok(postcard::to_stdvec(&(200u16, "[]")).unwrap().into());
        }
        state.call_replies.pop_front().unwrap()
    }

    fn get_node_statistics(&self) -> NodeStatistics {
        NodeStatistics {
            node_id: "node-a".to_owned(),
            counters: [("store_put_requests".to_owned(), 7)].into(),
            gauges: [("queue", 0.5)].into(),
        }
    }
}

pub fn create_document(key: &str) -> Document {
    let source_json = r#"{"price":5,"size":{"width":1,"unit":"cm"}}"#.into();
    Document {
        key: key.to_owned(),
        document_version: 2,
        sequence_number: 9,
        source_json,
        doc_values: None,
    }
}
