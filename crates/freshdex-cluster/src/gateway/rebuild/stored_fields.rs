//! Reads all rows for the fields that dynamic mapping gives their stored values under the mapping of a rebuild.
//!
//! The first scan precedes the switch, so that those fields are complete at the switch. The second one follows it, and finds
//! the fields that only writes since the first one have.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Result;
use freshdex_core::export::{Export, ExportPage};
use freshdex_core::json::decode_text;
use freshdex_core::mapping::{RebuildAction, StoredFieldCollector};
use freshdex_core::schema::history::SchemaVersion;
use freshdex_core::schema::rebuild::RebuildOutcome;
use freshdex_core::service::{Index, IndexId};
use freshdex_runtime::{Executor, Pool, TaskHandle};

use crate::gateway::Gateway;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The running scans, by their index and its last rebuild version.
pub(super) type RowScans = BTreeMap<(IndexId, SchemaVersion), TaskHandle>;

/// Returns the last rebuild version of `index`, if its task waits for a scan.
pub(super) fn find_scan_version(index: &Index) -> Option<SchemaVersion> {
    let schema = &index.definition.schema;
    let task = schema.find_running_task()?;
    task.needs_scan.then(|| schema.get_last_rebuild_version())
}

fn add_page(collector: &mut StoredFieldCollector, page: &ExportPage) -> Result<()> {
    (page.documents.iter()).try_for_each(|row| collector.add_row(decode_text(&row.source_json)?))
}

impl Gateway {
    /// Starts the scans that `indexes` wait for, and stops all others.
    pub(super) fn update_row_scans(self: &Arc<Self>, scans: &mut RowScans, indexes: &[Index]) {
        let mut old_scans = std::mem::take(scans);
        for index in indexes {
            if let Some(version) = find_scan_version(index) {
                let key = (index.id, version);
                let task = old_scans.remove(&key).unwrap_or_else(|| {
                    let scan = self.clone().repeat_row_scan(index.id, version);
                    self.runtime.spawn(Executor::Request, scan)
                });
                scans.insert(key, task);
            }
        }
    }

    /// Runs until it is dropped.
    async fn repeat_row_scan(self: Arc<Self>, index_id: IndexId, version: SchemaVersion) {
        loop {
            let index = (self.endpoint.state.load().indexes.get(&index_id))
                .map(|state| state.index.clone())
                .filter(|index| find_scan_version(index) == Some(version));
            if let Some(index) = index
                && let Err(error) = self.scan_rows(&index, version).await
            {
                tracing::debug!(%error, "the rows of a rebuild will be scanned again");
            }
            self.runtime.sleep(RETRY_INTERVAL).await;
        }
    }

    async fn scan_rows(self: &Arc<Self>, index: &Index, version: SchemaVersion) -> Result<()> {
        // This batch follows each one that was validated with an earlier mapping.
        self.commit_empty_batch(index).await?;
        let export = self.pin_export(index, false).await?;
        let result = self.collect_stored_fields(index, version, &export).await;
        self.unpin_export(export.id).await;
        self.apply_rebuild_action(index, result?).await
    }

    /// Returns the action that ends the scan. Fails only if a page cannot be read.
    async fn collect_stored_fields(
        &self,
        index: &Index,
        version: SchemaVersion,
        export: &Export,
    ) -> Result<RebuildAction> {
        let create_abort = |reason| RebuildAction::Abort(version, RebuildOutcome::Failed(reason));
        let definition = index.definition.clone();
        let create_collector = move || StoredFieldCollector::new(&definition);
        let mut collector = match self.runtime.run_job(Pool::Scan, create_collector).await {
            Ok(collector) => collector,
            Err(error) => return Ok(create_abort(error.message)),
        };
        let mut cursors =
            Vec::from_iter(export.shards.iter().rev().map(|shard| shard.first_cursor));
        while let Some(cursor) = cursors.pop() {
            let page = self.fetch_export_page(cursor).await?;
            cursors.extend(page.next_cursor);
            let job = move || (add_page(&mut collector, &page), collector);
            let result;
            (result, collector) = self.runtime.run_job(Pool::Scan, job).await;
            match result {
                Ok(()) => {}
                Err(error) if index.definition.schema.pending_mapping.is_some() => {
                    let reason = format!("the stored values do not fit the new mapping: {error}");
                    return Ok(create_abort(reason));
                }
                Err(error) => {
                    let index = &index.definition.name;
                    tracing::warn!(%error, index, "values that were written during a rebuild stay unmapped");
                    break;
                }
            }
        }
        Ok(RebuildAction::MapStoredValues(version, collector.documents))
    }
}
