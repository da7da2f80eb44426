//! Writes the row records of a flush.

use std::io;

use freshdex_core::RowId;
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
    // In row order, neighbors share cache lines and pages of the columns. The file needs version order.
    let mut row_order = (0u32..)
        .zip(&entries)
        .map(|(index, entry)| u64::from(entry.row_id) << 32 | u64::from(index))
        .collect_vec();
    row_order.sort_unstable();
    let mut records = Vec::new();
    let mut ranges = vec![0..0; entries.len()];
    for window in row_order.chunks(RECORD_WINDOW_ROW_COUNT) {
        view.prefetch_rows(window.iter().map(|&item| (item >> 32) as RowId));
        for &item in window {
            let start_offset = records.len();
            write_row_record(view, (item >> 32) as RowId, &mut records);
            ranges[item as u32 as usize] = start_offset..records.len();
        }
    }
    let mut encoder =
        choose_record_encoder(ranges.iter().map(|range| &records[range.clone()]), family);
    let mut writer = StoredSegmentWriter::new(output, ROWS_FAMILY, entries.len());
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
    writer.finish_segment(encoder.as_ref().map(|encoder| &**encoder.get_table()))
}
