//! Ends each running [rebuild](freshdex_core::schema::rebuild) once its shards have visited all rows, or one has failed.
//! From cluster version 5 on, a second pass follows the switch to the new mapping, in which rows enter the fields that were added earlier.
//!
//! The shards' progress is in their logs and the task is in the catalog, so this keeps no state. It runs on the coordinator's
//! node. That only avoids duplicate work: each action names the version that it applies to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::catalog::CatalogChange;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::mapping::RebuildAction;
use freshdex_core::schema::Field;
use freshdex_core::schema::rebuild::{FieldStage, RebuildOutcome, RebuildProgress, UnfitRow};
use freshdex_core::search::SourceFilter;
use freshdex_core::service::{Index, Service, ShardOperations, WriteOrigin};
use freshdex_core::{Error, Result, Timestamp};
use futures::future::{join_all, join3, try_join_all};

use super::Gateway;
use crate::catalog::ShardKey;
use crate::replica::requests::RebuildProgressRequest;
use crate::rpc::Alternative;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
const RETIREMENT_INTERVAL: Duration = Duration::from_secs(1);
const REDACTION_INTERVAL: Duration = Duration::from_secs(15);

/// Returns the number and the reason of the task of `index`, if a row that it still names has failed it.
fn find_unfit_row(index: &Index) -> Option<(u64, &str, UnfitRow<'_>)> {
    let task = index.definition.schema.rebuild_task.as_ref()?;
    let (_, RebuildOutcome::Failed(reason)) = task.end.as_ref()? else {
        return None;
    };
    Some((task.number, reason, UnfitRow::parse_reason(reason)?))
}

fn has_running_rebuild(index: &Index) -> bool {
    let schema = &index.definition.schema;
    schema.pending_mapping.is_some() || schema.find_running_task().is_some()
}

/// Returns whether the last task of `index` has failed or was cancelled.
fn has_aborted_rebuild(index: &Index) -> bool {
    let task = index.definition.schema.rebuild_task.as_ref();
    matches!(
        task.and_then(|task| task.end.as_ref()),
        Some((_, RebuildOutcome::Failed(_) | RebuildOutcome::Cancelled))
    )
}

impl Gateway {
    pub(crate) async fn supervise_rebuilds(self: Arc<Self>) {
        join3(
            self.advance_rebuilds(),
            self.retire_aborted_fields(),
            self.redact_failures(),
        )
        .await;
    }

    /// Removes the key of a deleted row from the reason of a failed task, and the value that an earlier release has put there.
    async fn redact_failures(&self) {
        loop {
            self.runtime.sleep(REDACTION_INTERVAL).await;
            if self.endpoint.state.load().get_cluster_version() < ClusterVersion::V5 {
                continue;
            }
            let indexes = self.list_supervised_indexes(|index| find_unfit_row(index).is_some());
            for index in &indexes {
                let redaction = self.redact_failure(index);
                if let Some(Err(error)) = self
                    .runtime
                    .run_with_timeout(PROGRESS_TIMEOUT, redaction)
                    .await
                {
                    tracing::debug!(%error, "the row of a failed rebuild will be checked again");
                }
            }
        }
    }

    async fn redact_failure(&self, index: &Index) -> Result<()> {
        let Some((task_number, old_reason, mut row)) = find_unfit_row(index) else {
            return Ok(());
        };
        let keys = Vec::from_iter(row.key.map(str::to_owned));
        let filter = SourceFilter {
            is_disabled: true,
            ..SourceFilter::default()
        };
        let documents = self.get_documents(index, keys, filter).await?;
        row.key = row.key.filter(|_| documents.iter().any(Option::is_some));
        let reason = row.format_reason();
        if reason == old_reason {
            return Ok(());
        }
        self.apply_rebuild_action(
            index,
            RebuildAction::Redact {
                task_number,
                reason,
            },
        )
        .await
    }

    async fn advance_rebuilds(&self) {
        loop {
            let indexes = self.list_supervised_indexes(has_running_rebuild);
            if indexes.is_empty() {
                self.endpoint.catalog_signal.notified().await;
                continue;
            }
            let results = join_all(indexes.iter().map(|index| self.advance_rebuild(index))).await;
            for error in results.into_iter().filter_map(Result::err) {
                tracing::debug!(%error, "a rebuild will be checked again");
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the indexes that satisfy `predicate`, or none unless this node is the coordinator.
    fn list_supervised_indexes(&self, predicate: impl Fn(&Index) -> bool) -> Vec<Index> {
        let state = self.endpoint.state.load();
        let is_coordinator = state.coordinator == self.endpoint.member.id;
        let indexes = (state.list_visible_indexes())
            .take_while(|_| is_coordinator)
            .map(|state| &state.index);
        indexes.filter(|index| predicate(index)).cloned().collect()
    }

    /// The catalog does not say whether the shards have adopted the end of a task, so each coordinator ensures it once.
    async fn retire_aborted_fields(&self) {
        // By index, the version of the rebuild whose end its shards have adopted.
        let mut adopted_versions = BTreeMap::new();
        loop {
            self.runtime.sleep(RETIREMENT_INTERVAL).await;
            let get_version = |index: &Index| index.definition.schema.get_last_rebuild_version();
            let mut indexes = self.list_supervised_indexes(has_aborted_rebuild);
            adopted_versions.retain(|id, _| indexes.iter().any(|index| index.id == *id));
            indexes.retain(|index| adopted_versions.get(&index.id) != Some(&get_version(index)));
            let results = join_all(
                indexes
                    .iter()
                    .map(|index| self.retire_pending_fields(index)),
            );
            for (index, result) in indexes.iter().zip(results.await) {
                match result {
                    Ok(()) => _ = adopted_versions.insert(index.id, get_version(index)),
                    Err(error) => {
                        tracing::debug!(%error, "an aborted rebuild will be checked again")
                    }
                }
            }
        }
    }

    /// A shard removes the values of an aborted rebuild only after a batch, and an idle index or a full cache gets none.
    async fn retire_pending_fields(&self, index: &Index) -> Result<()> {
        let commit = self.commit_empty_batch(index);
        let result = self.runtime.run_with_timeout(PROGRESS_TIMEOUT, commit);
        (result.await)
            .unwrap_or_else(|| Err(Error::unavailable("an empty batch has timed out")))
            .map(drop)
    }

    async fn advance_rebuild(&self, index: &Index) -> Result<()> {
        let schema = &index.definition.schema;
        let version = schema.get_last_rebuild_version();
        let shards = self.read_shard_progress(index).await?;
        let action = if shards.iter().any(|shard| shard.schema_version < version) {
            // A shard adopts a version with a batch.
            return self.commit_empty_batch(index).await.map(drop);
        } else if let Some(reason) = shards.iter().find_map(|shard| shard.failure.clone()) {
            let redacted = UnfitRow::parse_reason(&reason).map(|row| row.format_reason());
            RebuildAction::Abort(version, RebuildOutcome::Failed(redacted.unwrap_or(reason)))
        } else if shards.iter().all(|shard| shard.is_complete) {
            // Every later read then sees the complete fields. The batch also follows each one that was validated without
            // them, and such a one makes its shard incomplete again if a value does not fit.
            let timestamp = self.commit_empty_batch(index).await?;
            let shards = self.read_shard_progress(index).await?;
            if !shards
                .iter()
                .all(|shard| shard.is_complete && shard.timestamp >= timestamp)
            {
                return Ok(());
            }
            match schema
                .find_running_task()
                .filter(|_| schema.pending_mapping.is_none())
            {
                Some(task) => RebuildAction::Finish {
                    task_number: task.number,
                },
                None if self.endpoint.state.load().get_cluster_version() >= ClusterVersion::V5 => {
                    RebuildAction::Switch(version)
                }
                None => RebuildAction::Complete(version),
            }
        } else {
            return Ok(());
        };
        self.apply_rebuild_action(index, action).await
    }

    async fn apply_rebuild_action(&self, index: &Index, action: RebuildAction) -> Result<()> {
        self.change_catalog(CatalogChange::Rebuild {
            index_id: index.id,
            action,
            now_millis: self.runtime.get_wall_clock_micros() / 1000,
        })
        .await
    }

    /// Refuses a purge that can keep the values of retired fields. Until cluster version 5, no step removes those during a rebuild.
    pub(super) async fn check_purge(&self, index: &Index) -> Result<()> {
        if self.get_cluster_version() >= ClusterVersion::V5 {
            return Ok(());
        }
        let state = self.load_current_state().await?;
        let index = (state.indexes.get(&index.id)).map_or(index, |state| &state.index);
        let schema = &index.definition.schema;
        let is_retired = |field: &Field| field.get_stage() == FieldStage::Retired;
        if schema.pending_mapping.is_none() || !schema.fields.iter().any(is_retired) {
            return Ok(());
        }
        let feature = format!(
            "a purge of index [{}] during a rebuild that follows another one",
            index.definition.name
        );
        (state.get_cluster_version()).check_feature(ClusterVersion::V5, &feature)
    }

    /// Returns the commit timestamp of a batch on all shards.
    async fn commit_empty_batch(&self, index: &Index) -> Result<Timestamp> {
        let create_part = |shard_id| ShardOperations {
            shard_id,
            operation_count: 0,
            encoded: Bytes::new(),
        };
        let parts = (0..index.definition.get_shard_count())
            .map(create_part)
            .collect();
        let reply = self
            .submit_write(index, Some(parts), WriteOrigin::default())
            .await?;
        Ok(reply.commit_timestamp)
    }

    /// Asks the owner of each shard, without waiting for a failover.
    pub(super) async fn read_shard_progress(&self, index: &Index) -> Result<Vec<RebuildProgress>> {
        let read_progress = |shard_id| async move {
            let key = ShardKey {
                index_id: index.id,
                shard_id,
            };
            let owner = (self.endpoint.state.load().find_owner(key))
                .ok_or_else(|| Error::unavailable(format!("shard {shard_id} has no owner")))?;
            (self
                .replicas
                .call_node(owner, RebuildProgressRequest(key), Alternative::None))
            .await
        };
        let calls = try_join_all((0..index.definition.get_shard_count()).map(read_progress));
        (self.runtime.run_with_timeout(PROGRESS_TIMEOUT, calls).await)
            .unwrap_or_else(|| Err(Error::unavailable("an owner has not reported its progress")))
    }
}
