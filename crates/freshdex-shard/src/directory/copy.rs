//! Builds a second directory with the same rows while the first one changes.
//!
//! A directory never shrinks. Its copy has only the row ids, keyword ids and cells that are in use, and forgets at
//! which versions entries were removed and row ids were freed.

use std::sync::Arc;

use freshdex_core::{EntryId, Result, Version};

use super::{
    BLOCK_ROW_COUNT, CommitPoint, DirectoryLoader, DirectoryUpdater, DirectoryWriter,
    get_first_change_after, write_row_record,
};
use crate::layout::STATE_COLUMN;
use crate::memory::list_bits;

/// The number of rows whose cache misses overlap.
const WINDOW_ROW_COUNT: usize = 32;

pub struct DirectoryCopy {
    pub writer: DirectoryWriter,
    /// That of the last copied commit point.
    version: Version,
}

impl DirectoryCopy {
    pub fn new(point: &CommitPoint) -> Result<Self> {
        let view = point.get_view();
        let records = (view, view.find_used_row_id_bound(point.row_id_bound));
        let loader = DirectoryLoader::new(point.directory.layout.clone(), records);
        let (writer, _) = loader.finish_load(point.version)?;
        Ok(Self {
            writer,
            version: point.version,
        })
    }

    /// Advances to a later `point` of the same directory. Returns the number of rows that have changed.
    pub fn copy_changes(&mut self, point: &CommitPoint) -> Result<usize> {
        let layout = &point.directory.layout;
        let directory = self.writer.get_directory().extend_layout(layout.clone());
        self.writer.replace_directory(Arc::new(directory));
        self.writer.text_totals = point.text_totals.clone();

        let view = point.get_view();
        let changes = list_changes(point, self.version);
        let mut updater = DirectoryUpdater::new(&mut self.writer, layout);
        let mut record = Vec::new();
        for window in changes.chunks(WINDOW_ROW_COUNT) {
            let row_ids = window.iter().map(|entry| entry.row_id);
            view.prefetch_rows(row_ids.clone());
            updater.writer.get_view().prefetch_rows(row_ids);
            for &entry in window {
                record.clear();
                write_row_record(view, entry.row_id, &mut record);
                updater.replace_row(entry, &record)?;
            }
        }
        while self.writer.reclaim_garbage() > 0 {}
        self.version = point.version;
        Ok(changes.len())
    }
}

/// Returns the last change of each row that has changed after `version` and up to `point`, in version order.
fn list_changes(point: &CommitPoint, version: Version) -> Vec<EntryId> {
    let directory = &point.directory;
    let mut changes = Vec::new();
    let blocks = 0..point.row_id_bound.div_ceil(BLOCK_ROW_COUNT as u32);
    for block in blocks.filter(|&block| {
        directory.block_changes.load_word(block) >= get_first_change_after(version)
    }) {
        for offset in list_bits(directory.find_changed_rows(block, version)) {
            let row_id = block * BLOCK_ROW_COUNT as u32 + offset;
            let state = point.get_view().read_stamp(STATE_COLUMN, row_id);
            changes.push(EntryId {
                row_id,
                version: state.get_version(),
            });
        }
    }
    changes.retain(|entry| entry.version > version);
    changes.sort_unstable_by_key(|entry| entry.version);
    changes
}
