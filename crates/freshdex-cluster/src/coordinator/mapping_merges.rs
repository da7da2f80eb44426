//! Merges mappings outside the control loop, which a large one would block for longer than the lease.
//!
//! The merges of one index run in their order of arrival. One whose index has been replaced or got other limits meanwhile runs again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::catalog::CatalogChange;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::{Index, IndexId};
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result};
use freshdex_runtime::Pool;
use tokio::sync::oneshot;

use super::Coordinator;
use super::administration::AdministrationReply;
use super::deferred_replies::EarlierWrites;
use super::store_task::StoreTask;
use crate::rpc::Context;

/// For each index, its next definition if that differs.
type MergeResult = Result<Vec<Option<IndexDefinition>>>;

pub(super) struct MappingMerge {
    change: Arc<CatalogChange>,
    token: u64,
    sender: oneshot::Sender<Result<AdministrationReply>>,
    /// If set, the merge changes nothing and takes this long.
    delay: Option<Duration>,
    /// The input of `task`.
    indexes: Vec<Index>,
    /// `None` while an earlier merge has one of the indexes.
    task: Option<StoreTask<MergeResult>>,
}

fn merge_definition(
    definition: &IndexDefinition,
    change: &CatalogChange,
    cluster_version: ClusterVersion,
) -> Result<Option<IndexDefinition>> {
    let mut merged = match change {
        CatalogChange::AddNewFields { documents, .. } => definition.add_new_fields(documents)?,
        CatalogChange::MergeMappings { mappings_json, .. } => {
            definition.merge_mappings(mappings_json)?
        }
        CatalogChange::Rebuild {
            action, now_millis, ..
        } => definition.apply_rebuild_action(action, *now_millis)?,
        _ => return Ok(None),
    };
    // A rebuild chooses its own version.
    if cluster_version >= ClusterVersion::V5 && !matches!(change, CatalogChange::Rebuild { .. }) {
        merged.schema.raise_analysis_version(&definition.schema);
    }
    if cluster_version >= ClusterVersion::V5 {
        (merged.schema).pack_replacements(definition.schema.get_version());
    }
    Ok((merged != *definition).then_some(merged))
}

impl Coordinator {
    pub(super) fn enqueue_mapping_merge(
        &mut self,
        change: CatalogChange,
        token: u64,
        sender: oneshot::Sender<Result<AdministrationReply>>,
    ) {
        self.mapping_merges.push(MappingMerge {
            indexes: self.list_merged_indexes(&change).unwrap_or_default(),
            change: Arc::new(change),
            token,
            sender,
            delay: None,
            task: None,
        });
        self.start_mapping_merges();
    }

    /// An index has at most one pending delay, so no merge waits for more than one.
    pub(super) fn delay_mapping_merges(&mut self, index_id: IndexId, delay: Duration) {
        let is_delay_of_index = |merge: &MappingMerge| {
            merge.delay.is_some() && merge.indexes.iter().any(|index| index.id == index_id)
        };
        if self.mapping_merges.iter().any(is_delay_of_index) {
            return;
        }
        let change = CatalogChange::AddNewFields {
            index_id,
            documents: Vec::new(),
        };
        self.mapping_merges.push(MappingMerge {
            indexes: self.list_merged_indexes(&change).unwrap_or_default(),
            change: Arc::new(change),
            token: 0,
            sender: oneshot::channel().0,
            delay: Some(delay),
            task: None,
        });
        self.start_mapping_merges();
    }

    fn list_merged_indexes(&self, change: &CatalogChange) -> Result<Vec<Index>> {
        match change {
            CatalogChange::AddNewFields { index_id, .. } => {
                let state = self.state.indexes.get(index_id);
                Ok(Vec::from_iter(state.map(|state| state.index.clone())))
            }
            CatalogChange::MergeMappings { index_names, .. } => index_names
                .iter()
                .map(|name| self.find_named_index(name))
                .collect(),
            &CatalogChange::Rebuild { index_id, .. } => {
                let state = (self
                    .state
                    .indexes
                    .get(&index_id)
                    .filter(|state| !state.is_hidden()))
                .or_else(|| self.state.find_descendant(index_id))
                .ok_or_else(|| {
                    Error::new(
                        ErrorKind::IndexNotFound,
                        "another request has deleted the index",
                    )
                })?;
                Ok(vec![state.index.clone()])
            }
            _ => Ok(Vec::new()),
        }
    }

    fn start_mapping_merges(&mut self) {
        let mut busy_ids = BTreeSet::new();
        for mut merge in std::mem::take(&mut self.mapping_merges) {
            if merge.task.is_none()
                && !merge
                    .indexes
                    .iter()
                    .any(|index| busy_ids.contains(&index.id))
            {
                let indexes = self.list_merged_indexes(&merge.change);
                merge.indexes = indexes.clone().unwrap_or_default();
                let (change, delay) = (merge.change.clone(), merge.delay);
                let cluster_version = self.state.get_cluster_version();
                merge.task = Some(StoreTask::spawn(&self.host, |host| async move {
                    if let Some(delay) = delay {
                        host.runtime.sleep(delay).await;
                        return Ok(Vec::new());
                    }
                    let mut definitions = Vec::new();
                    for index in indexes? {
                        let change = change.clone();
                        let job =
                            move || merge_definition(&index.definition, &change, cluster_version);
                        definitions.push(host.runtime.run_job(Pool::Catalog, job).await?);
                    }
                    Ok(definitions)
                }));
            }
            busy_ids.extend(merge.indexes.iter().map(|index| index.id));
            self.mapping_merges.push(merge);
        }
    }

    pub(super) fn poll_mapping_merges(&mut self, context: &mut Context) {
        let mut has_result = false;
        for mut merge in std::mem::take(&mut self.mapping_merges) {
            let result = StoreTask::take_result(&mut merge.task);
            has_result |= result.is_some();
            let is_current = |index: &Index| self.can_install_mapping(index);
            match result.filter(|_| merge.indexes.iter().all(is_current)) {
                Some(result) => {
                    let reply = self
                        .install_mappings(&merge, result)
                        .map(|()| AdministrationReply::Done);
                    let index_ids = merge.indexes.iter().map(|index| index.id).collect();
                    // No earlier write has a value for a field that dynamic mapping adds.
                    let earlier_writes = match *merge.change {
                        CatalogChange::AddNewFields { .. } => EarlierWrites::Logged,
                        _ => EarlierWrites::Visible,
                    };
                    self.defer_reply(context, index_ids, earlier_writes, reply, merge.sender);
                }
                None => self.mapping_merges.push(merge),
            }
        }
        if has_result {
            self.start_mapping_merges();
        }
    }

    fn can_install_mapping(&self, input: &Index) -> bool {
        self.state.indexes.get(&input.id).is_some_and(|state| {
            let current = &state.index.definition;
            current.version == input.definition.version
                || (!state.is_hidden()
                    && current.schema == input.definition.schema
                    && current.mappings_json == input.definition.mappings_json)
        })
    }

    fn install_mappings(&mut self, merge: &MappingMerge, result: MergeResult) -> Result<()> {
        if self.state.change_tokens.contains(&merge.token) {
            return Ok(());
        }
        for (index, definition) in merge.indexes.iter().zip(result?) {
            if let Some(mut definition) = definition {
                let current = &self.state.indexes[&index.id].index.definition;
                if matches!(*merge.change, CatalogChange::AddNewFields { .. }) {
                    current.check_open()?;
                    // The gateway refuses the write once it has the current definition.
                    if current.schema.settings.blocks_writes() {
                        continue;
                    }
                }
                if current.version != index.definition.version {
                    definition = IndexDefinition {
                        schema: definition.schema,
                        mappings_json: definition.mappings_json,
                        ..IndexDefinition::clone(current)
                    };
                }
                self.replace_definition(index.id, definition);
            }
        }
        // Repeating the new fields of a write has no effect.
        if !matches!(*merge.change, CatalogChange::AddNewFields { .. }) {
            self.record_change_token(merge.token);
        }
        Ok(())
    }
}
