//! Exports: pins a snapshot of every shard at one read timestamp, and pages through the rows.
//!
//! A pinned snapshot is detached from its shard, so its memory does not grow with the write rate or with the duration
//! of the export. It exists on one node only: if that node stops, the export fails. See `journal/export-snapshot.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::export::{ExportCursor, ExportId, ExportPage, ExportShard};
use freshdex_core::search::SourceFilter;
use freshdex_core::service::IndexId;
use freshdex_core::{Error, FieldId, Result, ShardId, Timestamp};
use freshdex_query::fetch_documents;
use freshdex_runtime::{Executor, Pool, TaskHandle, Time, contain_panic};
use freshdex_shard::Snapshot;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::ReplicaHost;
use crate::catalog::ShardKey;
use crate::rpc::{Request, RequestKind};

/// The most exports that pin snapshots on one node.
const MAX_EXPORT_COUNT: usize = 4;
/// A node releases an export when no page has been read from it for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A page ends once it has this size. It is small because it shares a connection with query messages.
const PAGE_BYTES: usize = 1 << 20;
/// Rows that are fetched together.
const FETCH_ROW_COUNT: usize = 8;

/// A request to the node that holds, or is to hold, snapshots of an export.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ExportRequest {
    Pin {
        export_id: ExportId,
        index_id: IndexId,
        timestamp: Timestamp,
        shard_ids: Vec<ShardId>,
    },
    ReadPage(ExportCursor),
    Release(ExportId),
}

/// The exports that pin snapshots on this node.
pub(crate) type PinnedExports = Mutex<BTreeMap<ExportId, PinnedExport>>;

pub(crate) struct PinnedExport {
    /// Empty while the snapshots are being detached.
    snapshots: BTreeMap<ShardId, Snapshot>,
    last_use_time: Time,
    _expiry_task: TaskHandle,
}

pub(crate) fn create_lost_error(export_id: ExportId) -> Error {
    Error::invalid_request(format!(
        "export [{export_id}] is not open: it was closed, it was idle for {IDLE_TIMEOUT:?}, or one of its nodes stopped"
    ))
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ExportReply {
    Shards(Vec<ExportShard>),
    Page(ExportPage),
    Released,
}

impl Request for ExportRequest {
    const KIND: RequestKind = RequestKind::Export;
    type Reply = ExportReply;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<ExportReply> {
        host.handle_export_request(self).await
    }
}

impl ReplicaHost {
    pub(super) async fn handle_export_request(
        self: &Arc<Self>,
        request: ExportRequest,
    ) -> Result<ExportReply> {
        match request {
            ExportRequest::Pin {
                export_id,
                index_id,
                timestamp,
                shard_ids,
            } => {
                let get_snapshot = |shard_id| {
                    Ok((
                        shard_id,
                        self.find_storage(ShardKey { index_id, shard_id })?
                            .get_snapshot(timestamp)?,
                    ))
                };
                let snapshots = shard_ids
                    .into_iter()
                    .map(get_snapshot)
                    .collect::<Result<_>>()?;
                self.pin_snapshots(export_id, snapshots)
                    .await
                    .map(ExportReply::Shards)
            }
            ExportRequest::ReadPage(cursor) => {
                let snapshot = self
                    .exports
                    .lock()
                    .get_mut(&cursor.export_id)
                    .and_then(|export| {
                        export.last_use_time = self.runtime.get_time();
                        export.snapshots.get(&cursor.shard_id).cloned()
                    });
                let snapshot = snapshot.ok_or_else(|| create_lost_error(cursor.export_id))?;
                let _permit = (self.query_permits.try_acquire()).map_err(|_| {
                    Error::overloaded("the node has its limit of pending expensive queries")
                })?;
                self.runtime
                    .run_job(Pool::Scan, move || {
                        contain_panic(|| read_page(&snapshot, cursor)).map_err(Error::internal)?
                    })
                    .await
                    .map(ExportReply::Page)
            }
            ExportRequest::Release(export_id) => {
                self.release_export(export_id);
                Ok(ExportReply::Released)
            }
        }
    }

    async fn pin_snapshots(
        self: &Arc<Self>,
        export_id: ExportId,
        snapshots: Vec<(ShardId, Snapshot)>,
    ) -> Result<Vec<ExportShard>> {
        self.register_export(export_id)?;
        let jobs = snapshots.into_iter().map(|(shard_id, snapshot)| {
            self.runtime.run_job(Pool::Scan, move || {
                snapshot.detach_from_shard().map(|copy| (shard_id, copy))
            })
        });
        let snapshots = try_join_all(jobs.collect::<Vec<_>>()).await?;
        let describe_shard = |&(shard_id, ref snapshot): &(ShardId, Snapshot)| {
            let is_multi_valued = |field_id: &FieldId| {
                snapshot
                    .get_attribute(*field_id)
                    .is_some_and(|column| column.may_have_multiple_cells())
            };
            let field_ids = 0..snapshot.get_schema().fields.len() as FieldId;
            ExportShard {
                first_cursor: ExportCursor {
                    export_id,
                    node_id: self.endpoint.member.id.0,
                    shard_id,
                    row_id: 0,
                },
                row_count: snapshot.get_row_count(),
                multi_valued_fields: field_ids.filter(is_multi_valued).collect(),
            }
        };
        let shards = snapshots.iter().map(describe_shard).collect();
        let mut exports = self.exports.lock();
        let export = exports
            .get_mut(&export_id)
            .ok_or_else(|| create_lost_error(export_id))?;
        (export.snapshots, export.last_use_time) =
            (snapshots.into_iter().collect(), self.runtime.get_time());
        Ok(shards)
    }

    /// Counts the export against the limit, and starts its idle timeout.
    fn register_export(self: &Arc<Self>, export_id: ExportId) -> Result<()> {
        let mut exports = self.exports.lock();
        if exports.len() >= MAX_EXPORT_COUNT {
            let name = &self.endpoint.member.name;
            return Err(Error::overloaded(format!(
                "node [{name}] has its limit of {MAX_EXPORT_COUNT} open exports"
            )));
        }
        let (weak_host, runtime) = (Arc::downgrade(self), self.runtime.clone());
        let expire_when_idle = async move {
            while let Some(delay) = weak_host
                .upgrade()
                .and_then(|host| host.release_if_idle(export_id))
            {
                runtime.sleep(delay).await;
            }
        };
        let export = PinnedExport {
            snapshots: BTreeMap::new(),
            last_use_time: self.runtime.get_time(),
            _expiry_task: self.runtime.spawn(Executor::Request, expire_when_idle),
        };
        exports.insert(export_id, export);
        Ok(())
    }

    /// Returns the time until the idle timeout, or `None` if the export is released.
    fn release_if_idle(&self, export_id: ExportId) -> Option<Duration> {
        let idle_duration = self
            .runtime
            .get_elapsed(self.exports.lock().get(&export_id)?.last_use_time);
        if idle_duration < IDLE_TIMEOUT {
            return Some(IDLE_TIMEOUT - idle_duration);
        }
        tracing::warn!(export_id, "releasing an export at its idle timeout");
        self.release_export(export_id);
        None
    }

    fn release_export(&self, export_id: ExportId) {
        let export = self.exports.lock().remove(&export_id);
        if let Some(export) = export {
            // Freeing the directory copies takes time proportional to the row count.
            self.runtime
                .spawn_job(Pool::Scan, Box::new(move || drop(export)));
        }
    }
}

fn read_page(snapshot: &Snapshot, cursor: ExportCursor) -> Result<ExportPage> {
    let mut row_ids = cursor.row_id..snapshot.get_row_id_bound();
    let mut documents = Vec::new();
    let mut deletes = Vec::new();
    let mut size_bytes = 0;
    while size_bytes < PAGE_BYTES && !row_ids.is_empty() {
        let mut fetched_ids = Vec::with_capacity(FETCH_ROW_COUNT);
        for row_id in row_ids.by_ref().take(FETCH_ROW_COUNT) {
            if snapshot.contains_row(row_id) {
                fetched_ids.push(row_id);
            } else if let Some(delete) = snapshot.find_remembered_delete(row_id) {
                size_bytes += size_of_val(&delete) + delete.key.len();
                deletes.push(delete);
            }
        }
        for document in fetch_documents(snapshot, &fetched_ids, &SourceFilter::default())? {
            size_bytes += size_of_val(&document) + document.key.len() + document.source_json.len();
            documents.push(document);
        }
    }
    Ok(ExportPage {
        documents,
        deletes,
        next_cursor: row_ids
            .next()
            .map(|row_id| ExportCursor { row_id, ..cursor }),
    })
}
