//! Converts a page of an export into a record batch.
//!
//! Invariant: import restores the text of every source member. Each value of a typed column is written back as import
//! would write it, and a member whose text differs, or that has no column, is also kept in the `_source` column.

use std::borrow::Cow;
use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::builder::{Int64Builder, StringBuilder};
use arrow_array::{ArrayRef, RecordBatch};
use flate2::Compression;
use flate2::write::GzEncoder;
use freshdex_core::Schema;
use freshdex_core::json::{JsonReader, JsonValue, decode_text, write_integer, write_string};

use super::column::ColumnBuilder;
use crate::arrow_json::{JsonEncoder, write_member_name};
use crate::export_format::{KEY_COLUMN, SOURCE_COLUMN, VERSION_COLUMN};

/// A column has a cell for each row, also for one without a value.
const MAX_BATCH_CELL_COUNT: usize = 1 << 18;

/// What decides the columns of an export.
pub struct PageConverter {
    pub schema: Schema,
    pub multi_valued_fields: Vec<String>,
}

pub struct ConvertedPage {
    pub batch: RecordBatch,
    /// A part of the file's [`crate::export_format::DeleteSection`], or nothing.
    pub compressed_deletes: Vec<u8>,
    /// The length of the prefix of the page that was converted.
    pub converted_bytes: usize,
}

/// A source member that its column may not restore.
struct UncheckedMember<'a> {
    name: Cow<'a, str>,
    json: &'a str,
    column_index: Option<usize>,
}

impl PageConverter {
    /// Converts as many rows of the `_bulk` body `page` as fit into a batch. The batches of all pages have one schema.
    pub fn convert_page(&self, page: &[u8]) -> Result<ConvertedPage> {
        let mut columns = ColumnBuilder::list_members(&self.schema, &self.multi_valued_fields);
        let mut keys = StringBuilder::new();
        let mut versions = Int64Builder::new();
        let mut rows = Vec::new();
        let mut delete_lines = Vec::new();
        let max_row_count = MAX_BATCH_CELL_COUNT / self.schema.fields.len().max(1);
        let mut converted_bytes = 0;
        let mut lines = decode_text(page)?
            .split_inclusive('\n')
            .inspect(|line| converted_bytes += line.len());
        while rows.len() < max_row_count
            && let Some(action_line) = lines.next()
        {
            let action = JsonValue::parse_text(action_line)?;
            let deletion = action.find_member("delete");
            let parameters = deletion
                .or(action.find_member("index"))
                .context("a row has no action")?;
            let key = parameters
                .find_member("_id")
                .context("a row has no [_id]")?
                .expect_text("_id")?;
            let version = parameters
                .find_member("version")
                .context("a row has no [version]")?;
            // A version can be incremented beyond the largest external one.
            let version = version
                .expect_integer("version", 0..=u64::MAX)?
                .try_into()
                .unwrap_or(i64::MAX);
            if deletion.is_some() {
                write_delete(&mut delete_lines, key, version);
                continue;
            }
            keys.append_value(key);
            versions.append_value(version);
            let source = lines.next().context("a row has no source")?;
            rows.push(append_source(&mut columns, source).with_context(|| format!("row [{key}]"))?);
        }
        let finish_column =
            |(name, builder): (String, ColumnBuilder)| Ok((name, builder.finish_array()?, true));
        let columns = columns
            .into_iter()
            .map(finish_column)
            .collect::<Result<Vec<_>>>()?;
        let encoders = columns
            .iter()
            .map(|(_, array, _)| JsonEncoder::new(array))
            .collect::<Result<Vec<_>>>()?;
        let sources = collect_unrestored_members(&encoders, &rows)?;
        drop(encoders);
        let identity_columns: [(_, ArrayRef, _); 2] = [
            (KEY_COLUMN.to_owned(), Arc::new(keys.finish()), false),
            (
                VERSION_COLUMN.to_owned(),
                Arc::new(versions.finish()),
                false,
            ),
        ];
        let columns = identity_columns.into_iter().chain(columns).chain([(
            SOURCE_COLUMN.to_owned(),
            sources,
            true,
        )]);
        Ok(ConvertedPage {
            batch: RecordBatch::try_from_iter_with_nullable(columns)?,
            compressed_deletes: compress_lines(&delete_lines)?,
            converted_bytes,
        })
    }
}

fn write_delete(lines: &mut Vec<u8>, key: &str, version: i64) {
    lines.push(b'{');
    write_member_name(lines, KEY_COLUMN);
    write_string(lines, key);
    write_member_name(lines, VERSION_COLUMN);
    write_integer(lines, version);
    lines.extend_from_slice(b"}\n");
}

fn compress_lines(lines: &[u8]) -> Result<Vec<u8>> {
    if lines.is_empty() {
        return Ok(Vec::new());
    }
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(lines)?;
    Ok(encoder.finish()?)
}

/// Appends one row to every column.
fn append_source<'a>(
    columns: &mut [(String, ColumnBuilder)],
    source: &'a str,
) -> Result<Vec<UncheckedMember<'a>>> {
    let mut unchecked_members = Vec::new();
    let mut has_value = vec![false; columns.len()];
    JsonReader::new(source).read_object(|reader, name| -> Result<()> {
        let start = reader.clone();
        let column_index = columns
            .iter()
            .position(|(column_name, _)| *column_name == name);
        match column_index {
            Some(index) => {
                has_value[index] = true;
                columns[index].1.read_row(reader)?
            }
            None => drop(JsonValue::read_value(reader)?),
        }
        unchecked_members.push(UncheckedMember {
            name,
            json: reader.get_text_since(&start),
            column_index,
        });
        Ok(())
    })?;
    let absent_columns = columns
        .iter_mut()
        .zip(has_value)
        .filter(|(_, has_value)| !has_value);
    absent_columns.for_each(|((_, builder), _)| builder.append_row(&[]));
    Ok(unchecked_members)
}

/// Returns the `_source` column.
fn collect_unrestored_members(
    encoders: &[JsonEncoder<'_>],
    rows: &[Vec<UncheckedMember<'_>>],
) -> Result<ArrayRef> {
    let mut sources = StringBuilder::new();
    let mut source = Vec::new();
    let mut restored_json = Vec::new();
    for (row_index, members) in rows.iter().enumerate() {
        source.clear();
        source.push(b'{');
        for member in members {
            restored_json.clear();
            let encoder = member.column_index.map(|index| &encoders[index]);
            if let Some(encoder) = encoder.filter(|encoder| !encoder.is_null(row_index)) {
                encoder.write_value(&mut restored_json, row_index);
            }
            if restored_json != member.json.as_bytes() {
                write_member_name(&mut source, &member.name);
                source.extend_from_slice(member.json.as_bytes());
            }
        }
        source.push(b'}');
        sources.append_option(Some(decode_text(&source)?).filter(|source| *source != "{}"));
    }
    Ok(Arc::new(sources.finish()))
}
