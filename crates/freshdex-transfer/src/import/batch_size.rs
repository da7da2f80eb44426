//! Chooses how many rows of a Parquet file are decoded at once.

use std::fs::File;
use std::sync::Arc;

use anyhow::Result;
use parquet::basic::Type as PhysicalType;
use parquet::column::page::{Page, PageReader};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;

use super::input::CHUNK_BYTES;

const MAX_BATCH_ROW_COUNT: i64 = 2048;
/// Bounds a batch in which every value is the longest of its dictionary.
const MAX_DECODED_BYTES: i64 = 16 << 20;

/// Returns the row count of a batch with the `columns` of `group`. Repeated values are encoded only once.
pub fn choose_batch_row_count<'a>(
    file: &Arc<File>,
    group: &RowGroupMetaData,
    columns: impl Iterator<Item = &'a ColumnChunkMetaData>,
) -> usize {
    let decoded_bytes = columns
        .map(|column| estimate_decoded_bytes(file, column))
        .fold(0, i64::saturating_add);
    let count_rows = |limit_bytes: i64, group_bytes: i64| {
        limit_bytes / (group_bytes / group.num_rows().max(1)).max(1)
    };
    count_rows(CHUNK_BYTES as i64, group.total_byte_size())
        .min(count_rows(MAX_DECODED_BYTES, decoded_bytes))
        .clamp(1, MAX_BATCH_ROW_COUNT) as usize
}

fn estimate_decoded_bytes(file: &Arc<File>, column: &ColumnChunkMetaData) -> i64 {
    let value_bytes = match column.column_type() {
        // The reader of the rows reports a damaged page, with its row number.
        PhysicalType::BYTE_ARRAY => read_max_dictionary_bytes(file, column).unwrap_or(0),
        _ => column.column_descr().type_length().into(),
    };
    (value_bytes.max(8).saturating_mul(column.num_values()))
        .max(column.unencoded_byte_array_data_bytes().unwrap_or(0))
}

/// Returns the length of the longest entry of the column's dictionary, or 0 without one.
fn read_max_dictionary_bytes(file: &Arc<File>, column: &ColumnChunkMetaData) -> Result<i64> {
    let mut pages = SerializedPageReader::new(file.clone(), column, 0, None)?;
    let mut max_bytes = 0;
    if let Some(Page::DictionaryPage { buf, .. }) = pages.get_next_page()? {
        let mut entries = &buf[..];
        while let Some((length, remainder)) = entries.split_first_chunk() {
            let length = u32::from_le_bytes(*length);
            max_bytes = max_bytes.max(length);
            entries = remainder.get(length as usize..).unwrap_or_default();
        }
    }
    Ok(max_bytes.into())
}
