//! The remembered deletes of a snapshot.

use freshdex_core::RowId;
use freshdex_core::export::RememberedDelete;

use super::Snapshot;
use crate::layout::DOCUMENT_VERSION_COLUMN;

impl Snapshot {
    /// Returns `None` if the row exists or is free. An expired delete stays until a later write frees its row.
    pub fn find_remembered_delete(&self, row_id: RowId) -> Option<RememberedDelete> {
        let view = self.get_view();
        if view.contains_row(row_id) {
            return None;
        }
        Some(RememberedDelete {
            key: view.get_key(row_id)?.to_owned(),
            document_version: view.read_bits(DOCUMENT_VERSION_COLUMN, row_id),
        })
    }
}
