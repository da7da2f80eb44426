//! Row records: the stored form of the directory.
//!
//! A record holds all cells of one row, so the newest record of each row id rebuilds the directory without reading
//! any other family. The record of a freed row id is empty; it shadows the older ones until the id is reused.
//! Records are written by the flush from a commit point, not by the apply path. See `docs/formats/table.md`.

use std::io::{self, Write};

use freshdex_core::{EntryId, Version};
use serde::{Deserialize, Serialize};

use super::{DirectoryView, KeywordId, Stamp};
use crate::layout::{AttributeId, ColumnId, DELETE_EXPIRY_COLUMN, DOCUMENT_VERSION_COLUMN, Layout};

#[inline]
fn write_value(output: &mut impl Write, value: impl Serialize) -> io::Result<()> {
    postcard::to_io(&value, output).map(drop).map_err(io::Error::other)
}

#[inline]
fn read_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let (value, remainder) = postcard::take_from_bytes(input).ok()?;
    *input = remainder;
    Some(value)
}

/// Appends the record of `entry`, which is the row's last change in `view`.
pub fn write_row_record(view: DirectoryView<'_>, entry: EntryId, output: &mut Vec<u8>) -> io::Result<()> {
    let (layout, row_id) = (view.get_layout(), entry.row_id);
    let Some(key) = view.get_key(row_id) else { return Ok(()) };
    let delete_expiry = view.read_bits(DELETE_EXPIRY_COLUMN, row_id);
    write_value(output, (key, view.read_bits(DOCUMENT_VERSION_COLUMN, row_id), delete_expiry))?;
    if delete_expiry != 0 {
        return Ok(());
    }
    for &column_id in &layout.stamp_columns {
        let stamp = view.read_stamp(column_id, row_id);
        write_value(output, if stamp.is_present() { entry.version - stamp.get_version() + 1 } else { 0 })?;
    }
    for column in (0..layout.attributes.len()).map(|attribute_id| view.get_attribute(attribute_id)) {
        let values = column.get_values(row_id);
        write_value(output, values.len())?;
        for &value in values.iter() {
            match column.get_dictionary() {
                Some(dictionary) => write_value(output, dictionary.get_value(value as KeywordId).unwrap_or_default())?,
                None => write_value(output, value)?,
            }
        }
    }
    Ok(())
}

/// One part of a decoded record.
pub(super) enum RecordPart<'a> {
    Key(&'a str),
    Cell(ColumnId, u64),
    /// The number of values of an attribute that has any. They follow as numbers or keywords.
    ValueCount(AttributeId, usize),
    Number(i64),
    Keyword(AttributeId, &'a str),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum RowKind {
    Existing,
    RememberedDelete,
    Free,
}

/// Calls `visit` with each part of the record that was written at `version`. Returns `None` if it is malformed.
#[inline]
pub(super) fn decode_record<'a>(
    layout: &Layout,
    version: Version,
    mut record: &'a [u8],
    mut visit: impl FnMut(RecordPart<'a>),
) -> Option<RowKind> {
    if record.is_empty() {
        return Some(RowKind::Free);
    }
    visit(RecordPart::Key(read_value(&mut record)?));
    visit(RecordPart::Cell(DOCUMENT_VERSION_COLUMN, read_value(&mut record)?));
    let delete_expiry = read_value(&mut record)?;
    if delete_expiry != 0 {
        visit(RecordPart::Cell(DELETE_EXPIRY_COLUMN, delete_expiry));
        return record.is_empty().then_some(RowKind::RememberedDelete);
    }
    for &column_id in &layout.stamp_columns {
        if let Some(distance) = read_value::<Version>(&mut record)?.checked_sub(1) {
            visit(RecordPart::Cell(column_id, Stamp::new(version.checked_sub(distance)?, true).0));
        }
    }
    for (attribute_id, attribute) in layout.attributes.iter().enumerate() {
        let value_count = read_value(&mut record)?;
        if value_count > 0 {
            visit(RecordPart::ValueCount(attribute_id, value_count));
        }
        for _ in 0..value_count {
            visit(match attribute.is_keyword {
                true => RecordPart::Keyword(attribute_id, read_value(&mut record)?),
                false => RecordPart::Number(read_value(&mut record)?),
            });
        }
    }
    record.is_empty().then_some(RowKind::Existing)
}
