//! Reads the documents of final hits and of key lookups. Field groups that the filter excludes are not read.

use bytes::Bytes;
use freshdex_core::operation::MemberName;
use freshdex_core::search::{Document, SourceFilter};
use freshdex_core::source_filter::MemberSelection;
use freshdex_core::{Result, RowId};
use freshdex_shard::{RowReader, Snapshot};
use smallvec::SmallVec;

/// The initial capacity of the source buffer per row, which holds a typical listing.
const SOURCE_CAPACITY_BYTES: usize = 1024;

/// Beyond this many rows, the source buffer grows as needed.
const MAX_RESERVED_ROW_COUNT: usize = 32;

/// Returns the documents of `row_ids`, which a search at the snapshot's timestamp has returned.
pub fn fetch_documents(
    snapshot: &Snapshot,
    row_ids: &[RowId],
    source_filter: &SourceFilter,
) -> Result<Vec<Document>> {
    if row_ids.is_empty() {
        return Ok(Vec::new());
    }
    let names = snapshot
        .get_schema()
        .members
        .iter()
        .map(|member| member.name.as_str());
    let members: SmallVec<[_; 16]> = names
        .map(|name| (name, source_filter.select_member(name)))
        .collect();
    let is_selected = |member_id| members[usize::from(member_id)].1 != MemberSelection::Excluded;
    let reserved_row_count = if source_filter.is_disabled {
        0
    } else {
        row_ids.len().min(MAX_RESERVED_ROW_COUNT)
    };
    // All sources share one allocation.
    let mut json = Vec::with_capacity(reserved_row_count * SOURCE_CAPACITY_BYTES);
    let (mut documents, mut end_offsets) = (
        Vec::with_capacity(row_ids.len()),
        SmallVec::<[usize; 32]>::new(),
    );
    RowReader::new(snapshot, is_selected, !source_filter.is_disabled).visit_rows(
        row_ids,
        |row| {
            if !source_filter.is_disabled {
                json.push(b'{');
                for &(member_name, value) in row.members {
                    let (name, selection) = match member_name {
                        MemberName::Mapped(member_id) => members[usize::from(member_id)],
                        MemberName::Unmapped(name) => (name, source_filter.select_member(name)),
                    };
                    source_filter.write_member(&mut json, name, selection, value)?;
                }
                json.push(b'}');
            }
            end_offsets.push(json.len());
            let (document_version, sequence_number) = (row.document_version, row.sequence_number);
            documents.push(Document {
                key: row.key.to_owned(),
                document_version,
                sequence_number,
                source_json: Bytes::new(),
            });
            source_filter.check_size(json.len())
        },
    )?;
    let (json, mut start_offset) = (Bytes::from(json), 0);
    for (document, end_offset) in documents.iter_mut().zip(end_offsets) {
        document.source_json =
            json.slice(std::mem::replace(&mut start_offset, end_offset)..end_offset);
    }
    Ok(documents)
}

/// Returns the document of each key, or `None` for a key that does not exist.
pub fn get_documents(
    snapshot: &Snapshot,
    keys: &[String],
    source_filter: &SourceFilter,
) -> Result<Vec<Option<Document>>> {
    let row_ids: SmallVec<[_; 8]> = keys.iter().map(|key| snapshot.find_row(key)).collect();
    let existing_row_ids: SmallVec<[_; 8]> = row_ids.iter().flatten().copied().collect();
    let mut documents = fetch_documents(snapshot, &existing_row_ids, source_filter)?.into_iter();
    Ok(row_ids
        .iter()
        .map(|row_id| row_id.and_then(|_| documents.next()))
        .collect())
}
