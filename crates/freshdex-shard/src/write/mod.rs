//! The apply path: decodes a batch, decides each operation's result and changes the rows.
//!
//! Invariant: results, versions and row ids depend only on the table's logical content and on the batch, never on
//! what is flushed, merged or released. Every replica therefore computes the same ones.

mod condition;
mod direct;
mod memtables;
mod row;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::operation::{
    Operation, OperationDecoder, OperationKind, OperationResult, OperationStatus,
};
use freshdex_core::{EntryId, Error, Result, RowId, Timestamp, Version};

pub(crate) use memtables::Memtables;

use crate::Shard;
use crate::directory::{DirectoryWriter, Stamp};
use crate::layout::{DELETE_EXPIRY_COLUMN, DOCUMENT_VERSION_COLUMN, STATE_COLUMN};
use crate::manifest::FlushPoint;
use crate::read::SourceMember;
use condition::{KeyState, decide_operation, is_external};
use row::{BatchContext, RowWriter};
use window::{Window, decode_members};

/// An operation adds at most one remembered delete, so this rate keeps up and bounds the delay of a batch.
const EXPIRIES_PER_OPERATION: usize = 2;

/// The only writer of a shard.
pub struct ShardWriter {
    shard: Arc<Shard>,
    rows: RowWriter,
    /// The last assigned version.
    version: Version,
    /// The timestamp of the last batch or freeze.
    timestamp: Timestamp,
    frozen_timestamp: Timestamp,
    /// The rows that hold only the key and the version of a delete, in the order in which they expire.
    remembered_deletes: BTreeMap<(Timestamp, Version), RowId>,
}

impl ShardWriter {
    pub(crate) fn new(
        shard: Arc<Shard>,
        directory: DirectoryWriter,
        memtables: Memtables,
        flushed: FlushPoint,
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
        Self {
            shard,
            rows: RowWriter::new(directory, memtables),
            version: flushed.version,
            timestamp: flushed.timestamp,
            frozen_timestamp: flushed.timestamp,
            remembered_deletes,
        }
    }

    /// Applies a list of encoded operations in order and makes them visible together at `commit_timestamp`.
    ///
    /// An error means corrupt input or files. The batch stays invisible, and the shard must be reopened.
    pub fn apply_batch(
        &mut self,
        commit_timestamp: Timestamp,
        encoded_operations: &[u8],
    ) -> Result<Vec<OperationResult>> {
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

        let shard = self.shard.clone();
        let context = BatchContext {
            definition: &shard.context.definition,
            layout: &shard.context.directory.layout,
            sources: &sources,
            commit_timestamp,
        };
        let (mut decoder, mut window) = (OperationDecoder::new(encoded_operations), Window::new());
        let mut results = Vec::new();
        while window.decode_operations(&mut decoder, context.layout)? {
            window.prefetch_rows(&self.rows.directory, context);
            results.reserve(window.list_operations().len());
            for (operation, key_hash, members) in window.list_operations() {
                self.expire_deletes(context);
                results.push(self.apply_operation(context, operation, key_hash, members)?);
            }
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
        Ok(results)
    }

    /// Ends the active memtables at `commit_timestamp`, which is not before the last batch, so that they can be
    /// flushed. Every replica freezes at the same timestamps.
    pub fn freeze_memtables(&mut self, commit_timestamp: Timestamp) {
        if commit_timestamp < self.timestamp || commit_timestamp == self.frozen_timestamp {
            return;
        }
        (self.timestamp, self.frozen_timestamp) = (commit_timestamp, commit_timestamp);
        let layout = &self.shard.context.directory.layout;
        self.rows.memtables = Memtables::new(layout, &self.shard.get_table(), self.version + 1);
        let end = FlushPoint {
            timestamp: commit_timestamp,
            version: self.version,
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
    fn expire_deletes(&mut self, context: BatchContext<'_>) {
        for _ in 0..EXPIRIES_PER_OPERATION {
            let Some((&(expiry, _), &row_id)) = self.remembered_deletes.first_key_value() else {
                return;
            };
            if expiry > context.commit_timestamp {
                return;
            }
            self.remembered_deletes.pop_first();
            let entry = self.assign_version(row_id);
            self.rows.directory.stage_key_removal(row_id);
            self.rows.directory.stage_bits(DELETE_EXPIRY_COLUMN, 0);
            self.rows.commit_row(context.layout, entry, false);
        }
    }

    fn read_key_state(&self, context: BatchContext<'_>, row_id: RowId, state: Stamp) -> KeyState {
        let document_version = self
            .rows
            .directory
            .get_view()
            .read_bits(DOCUMENT_VERSION_COLUMN, row_id);
        if state.is_present() {
            KeyState::Exists {
                document_version,
                sequence_number: state.get_version(),
            }
        } else if read_delete_expiry(&self.rows.directory, row_id) <= context.commit_timestamp {
            KeyState::Unknown
        } else {
            KeyState::Deleted { document_version }
        }
    }

    fn apply_operation(
        &mut self,
        context: BatchContext<'_>,
        operation: &Operation<'_>,
        key_hash: u64,
        members: &[SourceMember<'_>],
    ) -> Result<OperationResult> {
        let view = self.rows.directory.get_view();
        let row = (view.find_hashed_key(operation.key, key_hash))
            .map(|row_id| (row_id, view.read_stamp(STATE_COLUMN, row_id)));
        let key_state = row.map_or(KeyState::Unknown, |(row_id, state)| {
            self.read_key_state(context, row_id, state)
        });
        let (status, document_version) =
            match decide_operation(operation.kind, operation.condition, key_state) {
                Ok(decision) => decision,
                Err(result_without_change) => return Ok(result_without_change),
            };

        let row_id = row.map_or_else(|| self.rows.directory.allocate_row(), |(row_id, _)| row_id);
        let entry = self.assign_version(row_id);
        let is_delete = operation.kind == OperationKind::Delete;
        let directory = &mut self.rows.directory;
        let was_remembered = row.is_some_and(|(_, state)| {
            !state.is_present()
                && (self
                    .remembered_deletes
                    .remove(&(read_delete_expiry(directory, row_id), state.get_version())))
                .is_some()
        });
        if row.is_none() {
            directory.stage_key(row_id, operation.key, key_hash);
        }
        directory.stage_bits(DOCUMENT_VERSION_COLUMN, document_version);
        if is_delete {
            let expiry =
                context
                    .commit_timestamp
                    .saturating_add(match is_external(operation.condition) {
                        true => context.definition.delete_retention,
                        false => context.definition.plain_delete_retention,
                    });
            directory.stage_bits(DELETE_EXPIRY_COLUMN, expiry.0);
            self.remembered_deletes
                .insert((expiry, entry.version), row_id);
        } else if was_remembered {
            directory.stage_bits(DELETE_EXPIRY_COLUMN, 0);
        }

        match (operation.kind, status) {
            (OperationKind::Delete, _) => self.rows.replace_members(context, entry, &[])?,
            (OperationKind::Index | OperationKind::Create, _) => {
                self.rows.replace_members(context, entry, members)?
            }
            (_, OperationStatus::Updated) => self.rows.patch_members(context, entry, members)?,
            _ => {
                let mut document = Vec::new();
                decode_members(
                    operation.members.get_upsert_document(),
                    context.layout,
                    &mut document,
                )?;
                self.rows.replace_members(context, entry, &document)?;
            }
        }
        self.rows.commit_row(context.layout, entry, !is_delete);
        Ok(OperationResult {
            status,
            document_version,
            sequence_number: entry.version,
        })
    }
}

fn read_delete_expiry(directory: &DirectoryWriter, row_id: RowId) -> Timestamp {
    Timestamp(directory.get_view().read_bits(DELETE_EXPIRY_COLUMN, row_id))
}
