//! Writes the row records of a flush.

use std::io;
use std::ops::Range;

use freshdex_core::{EntryId, RowId};
use itertools::Itertools;

use super::payloads::choose_record_encoder;
use super::selection::Selection;
use crate::directory::{DirectoryView, write_row_record};
use crate::file_store::FileWriter;
use crate::layout::ROWS_FAMILY;
use crate::memory::prefetch_bytes;
use crate::stored::StoredSegmentWriter;
use crate::table::TableFamily;

/// The number of row records whose cache misses overlap.
const RECORD_WINDOW_ROW_COUNT: usize = 32;
/// A record has the text of all keywords of its row, so the records can be far larger than the memtables.
const MAX_BUFFERED_BYTES: usize = 3 << 20;
const MAX_BUFFERED_ROW_COUNT: usize = 1 << 16;

/// Writes the record of each selected row from the directory.
pub fn write_row_records(
    view: DirectoryView<'_>,
    selections: &[Selection],
    family: &TableFamily,
    output: &mut FileWriter,
) -> io::Result<()> {
    let entries = selections.iter().flat_map(|item| {
        item.list_ordinals()
            .map(|ordinal| item.source.get_entry(ordinal))
    });
    let entries = entries.collect_vec();
    let mut writer = StoredSegmentWriter::new(output, ROWS_FAMILY, entries.len());
    let mut buffer = RecordBuffer::default();
    let mut chosen_encoder = None;
    let mut remaining_entries = &entries[..];
    let mut max_row_count = MAX_BUFFERED_ROW_COUNT;
    while !remaining_entries.is_empty() {
        let (entries, later_entries) =
            remaining_entries.split_at(max_row_count.min(remaining_entries.len()));
        if let Err(fitting_count) = buffer.encode_records(view, entries) {
            max_row_count = fitting_count.div_ceil(2);
            continue;
        }
        let RecordBuffer { records, ranges } = &buffer;
        let encoder = chosen_encoder.get_or_insert_with(|| {
            choose_record_encoder(ranges.iter().map(|range| &records[range.clone()]), family)
        });
        for (entries, ranges) in entries
            .chunks(RECORD_WINDOW_ROW_COUNT)
            .zip(ranges.chunks(RECORD_WINDOW_ROW_COUNT))
        {
            ranges
                .iter()
                .for_each(|range| prefetch_bytes(&records[range.clone()]));
            for (&entry, range) in entries.iter().zip(ranges) {
                let record = &records[range.clone()];
                let payload = encoder
                    .as_mut()
                    .map_or(record, |encoder| encoder.encode_payload(record));
                writer.append_entry(entry, payload)?;
            }
        }
        if records.len() < MAX_BUFFERED_BYTES / 4 {
            max_row_count = MAX_BUFFERED_ROW_COUNT.min(2 * max_row_count);
        }
        remaining_entries = later_entries;
    }
    let encoder = chosen_encoder.flatten();
    writer.finish_segment(encoder.as_ref().map(|encoder| &**encoder.get_table()))
}

#[derive(Default)]
struct RecordBuffer {
    records: Vec<u8>,
    /// The record of each entry.
    ranges: Vec<Range<usize>>,
}

impl RecordBuffer {
    /// Replaces the content by the records of `entries`. If those before the last exceed [`MAX_BUFFERED_BYTES`], fails with
    /// the number of encoded ones, which is positive.
    fn encode_records(
        &mut self,
        view: DirectoryView<'_>,
        entries: &[EntryId],
    ) -> Result<(), usize> {
        // In row order, neighbors share cache lines and pages of the columns. The file needs version order.
        let mut row_order = (0u32..)
            .zip(entries)
            .map(|(index, entry)| u64::from(entry.row_id) << 32 | u64::from(index))
            .collect_vec();
        row_order.sort_unstable();
        self.records.clear();
        self.ranges.resize(entries.len(), 0..0);
        let mut encoded_count = 0;
        for window in row_order.chunks(RECORD_WINDOW_ROW_COUNT) {
            view.prefetch_rows(window.iter().map(|&item| (item >> 32) as RowId));
            for &item in window {
                let start_offset = self.records.len();
                if start_offset > MAX_BUFFERED_BYTES {
                    return Err(encoded_count);
                }
                write_row_record(view, (item >> 32) as RowId, &mut self.records);
                self.ranges[item as u32 as usize] = start_offset..self.records.len();
                encoded_count += 1;
            }
        }
        Ok(())
    }
}
