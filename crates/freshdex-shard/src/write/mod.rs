//! The apply path: decodes a batch, evaluates each operation completely and then changes its row.
//!
//! Invariant: results, versions and row ids depend only on the logged batches and freezes, never on what is
//! flushed, merged or released. Every replica therefore computes the same ones.

mod bulk_limits;
mod change;
mod child_patch;
mod cleanup;
mod extension;
mod field_values;
mod forecast;
mod group_cache;
mod indexed_text;
mod keyword_prefetch;
mod large_patch;
mod lookahead;
mod maintenance;
mod operation;
mod page_prefetch;
mod patch;
mod read_cost;
mod rebuild;
mod repair;
mod row;
mod stored_row;
mod unmapped_names;
mod upgrade;
mod value_meter;
mod window;
mod year_repair;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bumpalo::Bump;
use freshdex_core::batch_header::BatchHeader;
use freshdex_core::integrity::ReadErrorMonitor;
use freshdex_core::operation::{
    OperationDecoder, OperationResult, OperationStatus, SemanticsVersion,
};
use freshdex_core::schema::DeleteRetention;
use freshdex_core::{EntryId, Error, IndexDefinition, Result, RowId, Timestamp, Version};
use freshdex_row::KeyState;

pub use cleanup::DirectoryRebuild;
pub use forecast::{WriteCost, forecast_documents};
pub use maintenance::MaintenanceStep;

use crate::Shard;
use crate::context::ShardContext;
use crate::directory::DirectoryWriter;
use crate::layout::{
    DELETE_EXPIRY_COLUMN, DOCUMENT_VERSION_COLUMN, Layout, MAX_SMALL_GROUP_BYTES, STATE_COLUMN,
};
use crate::manifest::{FlushPoint, FoldProgress, SchemaPoint};
use crate::memtables::Memtables;
use crate::sources::SourceLists;
use bulk_limits::BulkLimits;
use lookahead::Lookahead;
use row::RowWriter;
use window::Window;

/// An operation adds at most one remembered delete, so this rate keeps up and bounds the delay of a batch.
const EXPIRIES_PER_OPERATION: usize = 2;
const MAX_VERSIONS_PER_OPERATION: u64 = 1 + EXPIRIES_PER_OPERATION as u64;

/// The logged times of a batch or a freeze.
#[derive(Clone, Copy, Debug)]
pub struct BatchTime {
    /// Orders the batches. It can jump ahead, so it measures no duration.
    pub commit_timestamp: Timestamp,
    /// The shard's own clock, by which deletes expire. It never advances faster than real time, and its origin is
    /// arbitrary.
    pub steady_time: Timestamp,
}

/// A batch that was logged without a steady time has its commit timestamp as one.
impl From<Timestamp> for BatchTime {
    fn from(commit_timestamp: Timestamp) -> Self {
        Self {
            commit_timestamp,
            steady_time: commit_timestamp,
        }
    }
}

/// What all operations of one batch read.
#[derive(Clone, Copy)]
struct BatchContext<'a> {
    definition: &'a IndexDefinition,
    layout: &'a Layout,
    sources: &'a SourceLists,
    /// That of the current operation or maintenance step.
    semantics: SemanticsVersion,
}

/// The batch that is being applied.
struct Batch<'a> {
    context: BatchContext<'a>,
    lookahead: Lookahead<'a>,
    delete_retention: DeleteRetention,
    /// See [`BatchHeader::expiry_margin`].
    expiry_margin: Duration,
    /// Whether the batch was encoded with an earlier schema than the shard has.
    is_outdated: bool,
    /// See [`BatchHeader::output_limit_mib`].
    output_limit_bytes: u64,
    bulk_limits: BulkLimits,
    /// The buffers of the current operation.
    arena: Bump,
    payloads: Vec<u8>,
    /// What the current operation changes besides its members.
    child_edits: Option<child_patch::ChildEdits>,
    /// The size of the details in the results so far.
    detail_bytes: usize,
    /// The key and the status of each operation that the client will repeat.
    refused_keys: BTreeMap<&'a str, OperationStatus>,
}

/// The only writer of a shard.
pub struct ShardWriter {
    shard: Arc<Shard>,
    /// With the schema of `schema.version`.
    context: Arc<ShardContext>,
    schema: SchemaPoint,
    newest_definition: Arc<IndexDefinition>,
    rows: RowWriter,
    /// The last assigned version.
    version: Version,
    /// The timestamp of the last batch or freeze.
    timestamp: Timestamp,
    frozen_timestamp: Timestamp,
    /// The highest steady time of any batch or freeze.
    steady_time: Timestamp,
    /// See [`crate::TableManifest::get_unmeasured_version`].
    unmeasured_version: Version,
    /// The rows that hold only the key and the version of a delete, in the order in which they expire.
    remembered_deletes: BTreeMap<(Timestamp, Version), RowId>,
    fold: FoldProgress,
    /// See [`FlushPoint::repair_cursor`].
    repair_cursor: RowId,
    /// See [`FlushPoint::year_cursor`].
    year_cursor: RowId,
    /// The rows below it have no value of a retired field. It is not stored, so a restart repeats that scan.
    retired_cursor: RowId,
    /// Why the last step of the repair pass has stopped at its cursor.
    rebuild_failure: Option<String>,
    /// Whether the last step that moved rows has left more to move.
    is_moving: bool,
    min_unused_id_count: u32,
    rebuild: Option<cleanup::RebuildOutput>,
}

impl ShardWriter {
    pub(crate) fn new(
        shard: Arc<Shard>,
        context: Arc<ShardContext>,
        newest_definition: Arc<IndexDefinition>,
        directory: DirectoryWriter,
        memtables: Memtables,
        remembered_deletes: Vec<EntryId>,
    ) -> Self {
        let remembered_deletes = (remembered_deletes.iter())
            .map(|entry| {
                (
                    (read_delete_expiry(&directory, entry.row_id), entry.version),
                    entry.row_id,
                )
            })
            .collect();
        let manifest = &shard.get_table().manifest;
        let flushed = manifest.flushed;
        let writer = Self {
            min_unused_id_count: shard.get_options().min_unused_id_count,
            shard,
            context,
            schema: flushed.schema,
            newest_definition,
            rows: RowWriter::new(directory, memtables),
            version: flushed.version,
            timestamp: flushed.timestamp,
            frozen_timestamp: flushed.timestamp,
            steady_time: manifest.get_steady_time(),
            unmeasured_version: manifest.get_unmeasured_version(),
            remembered_deletes,
            fold: flushed.fold,
            repair_cursor: flushed.repair_cursor,
            year_cursor: flushed.year_cursor,
            retired_cursor: 0,
            rebuild_failure: None,
            is_moving: false,
            rebuild: None,
        };
        writer.publish_rebuild_progress();
        writer
    }

    /// Applies a list of encoded operations in order and makes them visible together at the commit timestamp.
    ///
    /// An error means corrupt input or files. The batch stays invisible, and the shard must be reopened.
    pub fn apply_batch(
        &mut self,
        time: impl Into<BatchTime>,
        encoded_operations: &[u8],
    ) -> Result<Vec<OperationResult>> {
        self.apply_operations(time.into(), encoded_operations)
    }

    fn apply_operations(
        &mut self,
        time: BatchTime,
        encoded_operations: &[u8],
    ) -> Result<Vec<OperationResult>> {
        let (header, _) = BatchHeader::split_batch(encoded_operations);
        if header.schema_version > self.schema.version {
            self.raise_schema_version(header.schema_version)?;
        }
        let output_limit_bytes =
            (header.output_limit_mib).map_or(u64::MAX, |limit_mib| u64::from(limit_mib) << 20);
        self.run_batch(time, |writer, context| {
            let mut batch = Batch {
                context,
                lookahead: Lookahead::new(encoded_operations),
                is_outdated: header.schema_version < writer.schema.version,
                output_limit_bytes,
                bulk_limits: BulkLimits::new(encoded_operations, output_limit_bytes),
                delete_retention: context
                    .definition
                    .resolve_delete_retention(header.updated_delete_retention),
                expiry_margin: header.expiry_margin,
                arena: Bump::new(),
                payloads: Vec::with_capacity(MAX_SMALL_GROUP_BYTES),
                child_edits: None,
                detail_bytes: 0,
                refused_keys: BTreeMap::new(),
            };
            let mut decoder = OperationDecoder::new(encoded_operations);
            let mut window = Window::new();
            let mut results = Vec::new();
            while window.decode_operations(&mut decoder, context.layout)? {
                window.prefetch_rows(&writer.rows, context, |_, _| {});
                results.reserve(window.list_operations().len());
                for item in window.list_operations() {
                    writer.expire_deletes(context.layout, EXPIRIES_PER_OPERATION);
                    results.push(writer.apply_item(&mut batch, &item)?);
                }
                writer.rows.append_index_entries();
            }

            Ok(results)
        })
    }

    /// Makes the changes of `change_rows` visible together at the commit timestamp.
    fn run_batch<T>(
        &mut self,
        time: BatchTime,
        change_rows: impl FnOnce(&mut Self, BatchContext<'_>) -> Result<T>,
    ) -> Result<T> {
        let commit_timestamp = time.commit_timestamp;
        if commit_timestamp <= self.timestamp {
            return Err(Error::internal(format!(
                "commit timestamp {commit_timestamp:?} does not follow the applied timestamp {:?}",
                self.timestamp
            )));
        }
        if self.timestamp == self.frozen_timestamp {
            self.shard.record_first_write(commit_timestamp);
        }
        let sources = self.shard.timeline.lock().get_newest_sources().clone();
        self.rows.directory.reclaim_garbage();
        // No timestamp follows this one, so after an early return no batch can publish the partial changes.
        self.timestamp = Timestamp::MAX;
        self.steady_time = self.steady_time.max(time.steady_time);

        let shard = self.shard.clone();
        let shard_context = self.context.clone();
        let context = BatchContext {
            definition: &shard_context.definition,
            layout: &shard_context.directory.layout,
            sources: &sources,
            semantics: SemanticsVersion::CURRENT,
        };
        // A payload can become unreadable after it has been verified.
        let read_errors = ReadErrorMonitor::default();
        let output = change_rows(self, context)?;
        read_errors.check_read_errors()?;
        if std::mem::take(&mut self.rows.has_written_delta) {
            self.fold.record_delta_write(commit_timestamp);
        }

        let _text_removals = shard.text_removals.commit_batch(
            &shard.timeline,
            self.rows.memtables.take_text_changes(),
            self.version,
            &mut self.rows.directory.text_totals,
        );
        let point = self
            .rows
            .directory
            .finish_batch(commit_timestamp, self.version);
        self.shard.timeline.lock().push_point(point);
        self.timestamp = commit_timestamp;
        self.publish_rebuild_progress();
        Ok(output)
    }

    /// Ends the active memtables at the commit timestamp, which is not before the last batch, so that they can be
    /// flushed. Every replica freezes at the same timestamps.
    pub fn freeze_memtables(&mut self, time: impl Into<BatchTime>) {
        let BatchTime {
            commit_timestamp,
            steady_time,
        } = time.into();
        if commit_timestamp < self.timestamp || commit_timestamp == self.frozen_timestamp {
            return;
        }
        self.timestamp = commit_timestamp;
        self.frozen_timestamp = commit_timestamp;
        self.steady_time = self.steady_time.max(steady_time);
        self.shard.amplification.reset_excess();
        let layout = &self.context.directory.layout;
        self.rows.memtables = Memtables::new(layout, &self.shard.get_table(), self.version + 1);
        let end = FlushPoint {
            timestamp: commit_timestamp,
            version: self.version,
            steady_time: Some(self.steady_time),
            schema: self.schema,
            fold: self.fold,
            repair_cursor: self.repair_cursor,
            year_cursor: self.year_cursor,
        };
        self.shard
            .rotate_memtables(end, self.rows.memtables.list_readers());
    }

    fn assign_version(&mut self, row_id: RowId) -> EntryId {
        self.version += 1;
        EntryId {
            row_id,
            version: self.version,
        }
    }

    /// Frees the rows of the oldest expired deletes. Each takes a version, like any other change of a row.
    fn expire_deletes(&mut self, layout: &Layout, max_count: usize) {
        for _ in 0..max_count {
            let Some((&(expiry, _), &row_id)) = self.remembered_deletes.first_key_value() else {
                return;
            };
            if expiry > self.steady_time {
                return;
            }
            self.remembered_deletes.pop_first();
            let entry = self.assign_version(row_id);
            self.free_row(layout, entry);
        }
    }

    fn free_row(&mut self, layout: &Layout, entry: EntryId) {
        self.rows.directory.stage_key_removal(entry.row_id);
        self.rows.directory.stage_bits(DELETE_EXPIRY_COLUMN, 0);
        self.rows.commit_row(layout, entry, false);
    }

    fn read_key_state(&self, row_id: RowId) -> KeyState {
        let view = self.rows.directory.get_view();
        let state = view.read_stamp(STATE_COLUMN, row_id);
        let document_version = view.read_bits(DOCUMENT_VERSION_COLUMN, row_id);
        if state.is_present() {
            KeyState::Exists {
                document_version,
                sequence_number: view.get_sequence_number(row_id),
            }
        } else if read_delete_expiry(&self.rows.directory, row_id) <= self.steady_time {
            KeyState::Unknown
        } else {
            KeyState::Deleted { document_version }
        }
    }
}

fn read_delete_expiry(directory: &DirectoryWriter, row_id: RowId) -> Timestamp {
    Timestamp(directory.get_view().read_bits(DELETE_EXPIRY_COLUMN, row_id))
}
