//! Brings a loaded directory up to date with later row records.

use freshdex_core::{EntryId, Error, Result};

use super::record::{RecordPart, RowKind, decode_record};
use super::{DirectoryWriter, Stamp, hash_key};
use crate::layout::{ColumnId, DELETE_EXPIRY_COLUMN, DOCUMENT_VERSION_COLUMN, Layout};

/// Replaces rows by records, with the same result as a load of those records. The directory has no readers.
pub struct DirectoryUpdater<'a> {
    pub writer: &'a mut DirectoryWriter,
    layout: &'a Layout,
    /// The columns that a record has as [`RecordPart::Cell`], unless they are zero.
    plain_columns: Vec<ColumnId>,
    /// Of the current record, by column id.
    cells: Vec<u64>,
    /// Of the current record, by attribute id.
    values: Vec<Vec<i64>>,
    has_used_free_ids: bool,
}

impl<'a> DirectoryUpdater<'a> {
    pub fn new(writer: &'a mut DirectoryWriter, layout: &'a Layout) -> Self {
        let mut plain_columns = layout.stamp_columns.clone();
        plain_columns.extend([
            DOCUMENT_VERSION_COLUMN,
            DELETE_EXPIRY_COLUMN,
            layout.get_delta_column(),
        ]);
        Self {
            writer,
            layout,
            plain_columns,
            cells: vec![0; layout.columns.len()],
            values: vec![Vec::new(); layout.attributes.len()],
            has_used_free_ids: false,
        }
    }

    /// Returns whether the row is a remembered delete. Fails unless versions ascend, or if `record` is malformed.
    pub fn replace_row(&mut self, entry: EntryId, record: &[u8]) -> Result<bool> {
        let EntryId { row_id, version } = entry;
        let mut key = None;
        let mut current_attribute_id = 0;
        let kind = decode_record(self.layout, version, record, |part| match part {
            RecordPart::Key(text) => key = Some(text),
            RecordPart::Cell(column_id, bits) => self.cells[column_id] = bits,
            RecordPart::ValueCount(attribute_id, _) => current_attribute_id = attribute_id,
            RecordPart::Number(value) => self.values[current_attribute_id].push(value),
            RecordPart::Keyword(attribute_id, keyword) => {
                self.values[attribute_id].push(self.writer.acquire_keyword(attribute_id, keyword))
            }
        });
        let writer = &mut *self.writer;
        let kind = kind
            .filter(|_| version > writer.version)
            .ok_or_else(|| Error::internal(format!("row record of {entry:?} is malformed")))?;

        writer.extend_row_ids(row_id);
        if writer.get_view().get_key(row_id) != key {
            // The commit stores both staged keys, in this order.
            writer.stage_key_removal(row_id);
            if let Some(key) = key {
                writer.stage_key(row_id, key, hash_key(key));
                self.has_used_free_ids = true;
            }
        }
        for &column_id in &self.plain_columns {
            let bits = std::mem::take(&mut self.cells[column_id]);
            if bits != writer.get_view().read_bits(column_id, row_id) {
                writer.stage_bits(column_id, bits);
            }
        }
        for (attribute_id, values) in self.values.iter_mut().enumerate() {
            writer.stage_attribute(attribute_id, row_id, values);
            values.clear();
        }
        writer.commit_row(row_id, Stamp::new(version, kind == RowKind::Existing));
        Ok(kind == RowKind::RememberedDelete)
    }

    pub fn finish_update(self) {
        if self.has_used_free_ids {
            self.writer.remove_used_ids();
        }
    }
}
