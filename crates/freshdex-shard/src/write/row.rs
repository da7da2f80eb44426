//! Writes an evaluated change into directory cells and memtable entries. Nothing here can fail.

use freshdex_core::schema::nested::{
    ChildRole, TaggedIndex, TextSpan, get_owners_id, get_values_id,
};
use freshdex_core::schema::rebuild::FieldStage;
use freshdex_core::value::FieldValue;
use freshdex_core::{EntryId, FieldId};
use itertools::Itertools;
use smallvec::SmallVec;

use super::change::RowChange;
use super::field_values::FieldValues;
use super::unmapped_names::{MAX_OVERWRITTEN_BYTES, UnmappedNames};
use crate::directory::{AttributeColumn, DirectoryWriter, Stamp};
use crate::layout::{
    AttributeId, FamilyId, FamilyKind, FieldTarget, Layout, ROWS_FAMILY, UNMAPPED_FAMILY,
};
use crate::memtables::Memtables;
use crate::stored::DeltaHeader;
use crate::{Cell, IndexKey, KeywordId, MISSING_CELL, MULTIPLE_CELL, encode_float};

/// What an entry of an attribute index counts as in [`RowWriter::commit_row`], whatever its size in memory.
pub(super) const INDEX_ENTRY_BYTES: usize = 32;

/// Beyond this, the pending entries are appended before their batch ends.
const MAX_PENDING_ENTRY_COUNT: usize = 1 << 16;

struct PendingEntry {
    index: FamilyId,
    attribute_id: AttributeId,
    key: IndexKey,
    entry: EntryId,
}

pub struct RowWriter {
    pub directory: DirectoryWriter,
    pub memtables: Memtables,
    pub unmapped_names: UnmappedNames,
    /// Is set when a delta with a member, or the patch of a child, is written.
    pub has_written_delta: bool,
    /// The attribute indexes whose key the staged change modifies.
    changed_indexes: Vec<FamilyId>,
    /// Committed entries whose first key component is still a cell. See [`Self::append_index_entries`].
    pending_entries: Vec<PendingEntry>,
    staged_bytes: usize,
    /// The work of all analyses so far. Its growth during an operation is the same on every replica.
    pub analysis_work: u64,
    /// The size of all payloads, values, index entries and postings so far. Its growth is the same on every replica too.
    pub output_bytes: u64,
    cell_buffer: Vec<Cell>,
}

impl RowWriter {
    pub fn new(directory: DirectoryWriter, memtables: Memtables) -> Self {
        Self {
            directory,
            memtables,
            unmapped_names: UnmappedNames::default(),
            has_written_delta: false,
            changed_indexes: Vec::new(),
            pending_entries: Vec::new(),
            staged_bytes: 0,
            analysis_work: 0,
            output_bytes: 0,
            cell_buffer: Vec::new(),
        }
    }

    #[inline]
    pub fn stage_change(&mut self, layout: &Layout, entry: EntryId, change: &RowChange<'_>) {
        for &(attribute_id, integer) in &change.integers {
            match self
                .directory
                .stage_inline_number(attribute_id, entry.row_id, integer)
            {
                Some(_) => self.stage_index_entries(layout, attribute_id, entry),
                None => self.stage_attribute(
                    layout,
                    attribute_id,
                    entry,
                    [FieldValue::Integer(integer)].iter(),
                ),
            }
        }
        for (family_id, range) in &change.entries {
            let payload = &change.payloads[range.clone()];
            if *family_id == UNMAPPED_FAMILY
                && !(change.has_all_unmapped && payload.len() <= MAX_OVERWRITTEN_BYTES)
            {
                self.unmapped_names.record_payload(entry.row_id, payload);
            }
            self.has_written_delta |= *family_id == layout.delta_family
                && DeltaHeader::split_payload(payload)
                    .is_ok_and(|(_, members)| !members.is_empty());
            match payload {
                [] => self.stage_removal(layout, *family_id, entry),
                payload => {
                    self.staged_bytes += payload.len();
                    self.memtables
                        .get_stored(*family_id)
                        .append_entry(entry, payload);
                    self.stage_entry(layout, *family_id, entry);
                }
            }
        }
        let mut remaining_values = &change.values[..];
        for &field_id in &change.fields {
            let start = remaining_values
                .iter()
                .take_while(|(id, _)| *id < field_id)
                .count();
            let end = remaining_values
                .iter()
                .take_while(|(id, _)| *id <= field_id)
                .count();
            let values = remaining_values[start..end].iter().map(|(_, value)| value);
            if let [(_, FieldValues::Cells(cells))] = &remaining_values[start..end]
                && let attribute_id = layout.get_attribute_id(field_id)
                && layout.attributes[attribute_id].child_role != Some(ChildRole::Spans)
            {
                self.cell_buffer.clone_from(cells);
                self.stage_cell_buffer(layout, attribute_id, entry);
            } else if values
                .clone()
                .all(|values| values.find_single_value().is_some())
            {
                let values =
                    values.map(|values| values.find_single_value().expect("each one is single"));
                self.stage_field(layout, entry, field_id, values);
            } else {
                let mut extracted = Vec::new();
                values.for_each(|values| values.append_to(field_id, &mut extracted));
                self.stage_field(layout, entry, field_id, extracted.iter());
            }
            if layout.get_field(field_id).has_child_values
                && let FieldTarget::Text { index } = layout.get_field(field_id).target
            {
                let later_values = (end > start).then(|| &remaining_values[end..]);
                self.stage_spans(layout, entry, (field_id, index), later_values);
            }
            remaining_values = &remaining_values[end..];
        }
    }

    /// Stages the spans of a nested text field that was just staged. If it has an entry, `later_values` are the values of
    /// the change that follow its own.
    #[inline(never)]
    fn stage_spans(
        &mut self,
        layout: &Layout,
        entry: EntryId,
        (field_id, index): (FieldId, FamilyId),
        later_values: Option<&[(FieldId, FieldValues<'_>)]>,
    ) {
        let spans = later_values.map_or(Vec::new(), |values| {
            let mut owners = Vec::new();
            for (id, values) in values
                .iter()
                .take_while(|(id, _)| *id == get_owners_id(field_id))
            {
                values.append_to(*id, &mut owners);
            }
            self.memtables
                .get_text(index)
                .list_spans(|value_index| match owners.get(value_index) {
                    Some(&FieldValue::Integer(cell)) => TaggedIndex::decode_cell(cell).index,
                    _ => value_index as u32,
                })
        });
        let mut cells = Vec::from_iter(spans.into_iter().map(TextSpan::encode_cell));
        self.staged_bytes += size_of_val(&cells[..]);
        let attribute_id = layout.get_attribute_id(get_values_id(field_id));
        self.directory
            .stage_attribute(attribute_id, entry.row_id, &mut cells);
    }

    /// Stages all values of one field.
    fn stage_field<'a>(
        &mut self,
        layout: &Layout,
        entry: EntryId,
        field_id: FieldId,
        mut values: impl ExactSizeIterator<Item = &'a FieldValue<'a>>,
    ) {
        match layout.get_field(field_id).target {
            FieldTarget::None => {}
            FieldTarget::Attribute(id)
                if layout.attributes[id].child_role == Some(ChildRole::Spans) => {}
            FieldTarget::Attribute(attribute_id) => {
                self.stage_attribute(layout, attribute_id, entry, values)
            }
            FieldTarget::Text { index } | FieldTarget::Vector { index, .. }
                if values.len() == 0 =>
            {
                self.stage_removal(layout, index, entry);
            }
            FieldTarget::Text { index } => {
                let texts = values.filter_map(|value| match value {
                    FieldValue::String(text) => Some(&**text),
                    _ => None,
                });
                let texts: SmallVec<[_; 8]> = texts.collect();
                self.staged_bytes += texts.iter().map(|text| text.len() + 1).sum::<usize>();
                self.record_removal(index, entry);
                let (posting_bytes, work) = freshdex_analysis::measure_work(|| {
                    self.memtables.append_text(index, entry, &texts)
                });
                self.output_bytes += posting_bytes;
                self.analysis_work += work;
                self.stage_entry(layout, index, entry);
            }
            FieldTarget::Vector { vectors, index } => {
                if let Some(FieldValue::Vector(vector)) = values.next() {
                    self.staged_bytes += vector.len();
                    self.memtables
                        .get_stored(vectors)
                        .append_entry(entry, vector);
                    self.memtables.get_vector(index).append_bytes(entry, vector);
                    self.stage_entry(layout, index, entry);
                }
            }
        }
    }

    fn stage_attribute<'a>(
        &mut self,
        layout: &Layout,
        attribute_id: AttributeId,
        entry: EntryId,
        values: impl Iterator<Item = &'a FieldValue<'a>>,
    ) {
        self.cell_buffer.clear();
        for value in values {
            self.cell_buffer.push(match value {
                FieldValue::Integer(integer) => *integer,
                FieldValue::Float(float) => encode_float(*float),
                FieldValue::String(keyword) => {
                    self.staged_bytes += keyword.len();
                    self.directory.acquire_keyword(attribute_id, keyword)
                }
                FieldValue::Vector(_) => unreachable!("a vector field is not an attribute"),
            });
        }
        self.stage_cell_buffer(layout, attribute_id, entry);
    }

    #[inline]
    fn stage_cell_buffer(&mut self, layout: &Layout, attribute_id: AttributeId, entry: EntryId) {
        self.staged_bytes += size_of_val(&self.cell_buffer[..]);
        if self
            .directory
            .stage_attribute(attribute_id, entry.row_id, &mut self.cell_buffer)
        {
            self.stage_index_entries(layout, attribute_id, entry);
        }
    }

    /// Gives the row a new entry in each index of a changed attribute.
    #[inline]
    fn stage_index_entries(&mut self, layout: &Layout, attribute_id: AttributeId, entry: EntryId) {
        for &index in &layout.attributes[attribute_id].indexes {
            self.stage_index_entry(layout, index, entry);
        }
    }

    #[inline]
    pub fn stage_index_entry(&mut self, layout: &Layout, index: FamilyId, entry: EntryId) {
        if !self.changed_indexes.contains(&index) {
            self.changed_indexes.push(index);
            self.stage_entry(layout, index, entry);
        }
    }

    /// Makes `entry` the row's live entry in a family.
    #[inline]
    fn stage_entry(&mut self, layout: &Layout, family_id: FamilyId, entry: EntryId) {
        self.directory.stage_bits(
            layout.families[family_id].stamp_column,
            Stamp::new(entry.version, true).0,
        );
    }

    /// Reports to the memtables that `entry` ends the row's live entry in a family. Returns false if there is none.
    #[inline]
    fn record_removal(&mut self, family_id: FamilyId, entry: EntryId) -> bool {
        let liveness = self.directory.get_view().get_liveness(family_id);
        let Some(old_entry) = liveness.get_entry(entry.row_id) else {
            return false;
        };
        self.memtables.record_removal(family_id, old_entry);
        true
    }

    /// Leaves the row without a live entry in a family.
    #[inline]
    fn stage_removal(&mut self, layout: &Layout, family_id: FamilyId, entry: EntryId) {
        if self.record_removal(family_id, entry) {
            self.directory.stage_bits(
                layout.families[family_id].stamp_column,
                Stamp::new(entry.version, false).0,
            );
        }
    }

    /// Commits the staged change, and indexes the attribute values that the row now has.
    ///
    /// Returns the bytes of the payloads, texts, values and index entries of the change, which are the same on every replica.
    pub fn commit_row(&mut self, layout: &Layout, entry: EntryId, is_present: bool) -> usize {
        self.directory
            .commit_row(entry.row_id, Stamp::new(entry.version, is_present));
        self.memtables
            .get_stored(ROWS_FAMILY)
            .append_entry(entry, &[]);
        for position in 0..self.changed_indexes.len() {
            if self.pending_entries.len() > MAX_PENDING_ENTRY_COUNT {
                self.append_index_entries();
            }
            let (view, index) = (self.directory.get_view(), self.changed_indexes[position]);
            let FamilyKind::AttributeIndex { attributes, .. } = &layout.families[index].kind else {
                continue;
            };
            if layout.families[index].stage == FieldStage::Retired {
                continue;
            }
            let second_component = attributes.get(1).map(|&id| view.get_attribute(id)).map_or(
                0,
                |column| match column.get_cell(entry.row_id) {
                    cell @ (MISSING_CELL | MULTIPLE_CELL) => cell,
                    value => encode_key_component(column, value),
                },
            );
            let column = view.get_attribute(attributes[0]);
            for &value in column.get_values(entry.row_id).iter().dedup() {
                self.pending_entries.push(PendingEntry {
                    index,
                    attribute_id: attributes[0],
                    key: [value, second_component],
                    entry,
                });
                self.staged_bytes += INDEX_ENTRY_BYTES;
            }
        }
        self.changed_indexes.clear();
        self.output_bytes += self.staged_bytes as u64;
        std::mem::take(&mut self.staged_bytes)
    }

    /// Completes the committed rows before their batch ends. Reading the hashes of all their keywords in one loop
    /// overlaps the cache misses, and no keyword id is reused within a batch.
    pub fn append_index_entries(&mut self) {
        let view = self.directory.get_view();
        for PendingEntry {
            attribute_id, key, ..
        } in &mut self.pending_entries
        {
            key[0] = encode_key_component(view.get_attribute(*attribute_id), key[0]);
        }
        for PendingEntry {
            index, key, entry, ..
        } in self.pending_entries.drain(..)
        {
            self.memtables.get_ordered(index).append_entry(key, entry);
        }
    }
}

#[inline]
fn encode_key_component(column: AttributeColumn<'_>, value: i64) -> i64 {
    column
        .get_dictionary()
        .map_or(value, |dictionary| dictionary.get_hash(value as KeywordId))
}
