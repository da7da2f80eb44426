//! Chooses how many rows of a Parquet file are decoded at once.

use std::fs::File;
use std::sync::Arc;

use anyhow::Result;
use arrow_array::RecordBatch;
use arrow_schema::ArrowError;
use arrow_select::concat::concat_batches;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::basic::Type as PhysicalType;
use parquet::column::page::{Page, PageReader};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;

use super::input::CHUNK_BYTES;

const MAX_BATCH_ROW_COUNT: i64 = 2048;
/// Bounds a batch in which every value is the longest of its dictionary.
const MAX_DECODED_BYTES: i64 = 16 << 20;

/// A footer shows neither a run of long values nor what a delta encoding expands to, so a batch is decoded in such parts.
const MAX_PART_ROW_COUNT: usize = 16;

/// Ends a batch early once its decoded size reaches [`MAX_DECODED_BYTES`].
pub struct BoundedBatchReader {
    parts: ParquetRecordBatchReader,
    max_part_count: usize,
}

impl BoundedBatchReader {
    /// `has_variable_size` means that a selected column holds strings or lists.
    pub fn new(
        builder: ParquetRecordBatchReaderBuilder<File>,
        max_row_count: usize,
        has_variable_size: bool,
    ) -> Result<Self> {
        let part_row_count = match has_variable_size {
            true => max_row_count.min(MAX_PART_ROW_COUNT),
            false => max_row_count,
        };
        Ok(Self {
            parts: builder.with_batch_size(part_row_count).build()?,
            max_part_count: max_row_count / part_row_count,
        })
    }

    fn read_batch(&mut self) -> Result<Option<RecordBatch>, ArrowError> {
        let (mut parts, mut decoded_bytes) = (Vec::new(), 0);
        while parts.len() < self.max_part_count
            && decoded_bytes < MAX_DECODED_BYTES as usize
            && let Some(part) = self.parts.next().transpose()?
        {
            decoded_bytes += part.get_array_memory_size();
            parts.push(part);
        }
        match parts.len() {
            0 | 1 => Ok(parts.pop()),
            _ => concat_batches(parts[0].schema_ref(), &parts).map(Some),
        }
    }
}

impl Iterator for BoundedBatchReader {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_batch().transpose()
    }
}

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
