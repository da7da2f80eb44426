//! Turns the members of one operation into directory cells and memtable entries.
//!
//! A group or an index gets a new entry only if the operation names one of its members, and text, vectors and
//! attribute indexes only if the value differs. Each new payload is complete, so there are no delta chains.

use std::borrow::Cow;

use bumpalo::Bump;
use freshdex_core::operation::{
    MemberDecoder, MemberName, MembersEncoder, SemanticsVersion, SourceValue,
};
use freshdex_core::schema::MemberId;
use freshdex_core::value::{FieldValue, extract_field_values, is_object, merge_source_values};
use freshdex_core::{EntryId, FieldId, IndexDefinition, Result, RowId, Timestamp};
use itertools::{EitherOrBoth, Itertools};
use smallvec::SmallVec;

use super::Memtables;
use crate::directory::{AttributeColumn, DirectoryWriter, Stamp};
use crate::layout::{
    AttributeId, FamilyId, FamilyKind, FieldTarget, Layout, ROWS_FAMILY, TEXT_FAMILY,
};
use crate::read::{SourceMember, get_member_order, is_mirrored, read_group, read_mirror};
use crate::sources::SourceLists;
use crate::{Cell, KeywordId, MISSING_CELL, MULTIPLE_CELL, encode_float};

/// What all operations of one batch share.
#[derive(Clone, Copy)]
pub struct BatchContext<'a> {
    pub definition: &'a IndexDefinition,
    pub layout: &'a Layout,
    pub sources: &'a SourceLists,
    pub commit_timestamp: Timestamp,
}

/// The members of one operation, and what they contribute to each field.
struct Change<'a> {
    entry: EntryId,
    /// Members that the operation does not name are removed, not kept.
    is_replacement: bool,
    /// In the order of `decode_members`.
    members: &'a [SourceMember<'a>],
    values: SmallVec<[(FieldId, FieldValue<'a>); 12]>,
    /// The members of the text group whose value differs from the stored one.
    changed_text_members: SmallVec<[MemberId; 4]>,
    /// Holds decompressed payloads.
    arena: &'a Bump,
    /// The group that was read last and its payload before the change, so that a patch decodes it once.
    old_group: Option<(FamilyId, &'a [u8])>,
}

pub struct RowWriter {
    pub directory: DirectoryWriter,
    pub memtables: Memtables,
    /// The attribute indexes whose key the staged change modifies.
    changed_indexes: Vec<FamilyId>,
    pub(super) payload_buffer: Vec<u8>,
    cell_buffer: Vec<Cell>,
}

impl RowWriter {
    pub fn new(directory: DirectoryWriter, memtables: Memtables) -> Self {
        Self {
            directory,
            memtables,
            changed_indexes: Vec::new(),
            payload_buffer: Vec::new(),
            cell_buffer: Vec::new(),
        }
    }

    /// Stages `members` as the row's only members.
    pub fn replace_members(
        &mut self,
        context: BatchContext<'_>,
        entry: EntryId,
        members: &[SourceMember<'_>],
    ) -> Result<()> {
        self.stage_members(context, entry, members, true)
    }

    /// Stages `members` over the row's current members, merging objects recursively.
    pub fn patch_members(
        &mut self,
        context: BatchContext<'_>,
        entry: EntryId,
        members: &[SourceMember<'_>],
    ) -> Result<()> {
        let members: SmallVec<[SourceMember; 4]> = members
            .iter()
            .copied()
            .filter(|&member| !self.stage_direct_member(context.layout, entry, member))
            .collect();
        let members = &members[..];
        if members.is_empty() {
            return Ok(());
        }
        if !members.iter().any(|(_, value)| is_object(*value)) {
            return self.stage_members(context, entry, members, false);
        }
        let merged_objects = self.merge_objects(context, entry.row_id, members)?;
        let merged_members = members.iter().zip(&merged_objects);
        let merged_members = merged_members
            .map(|(&(name, value), json)| (name, json.as_deref().map_or(value, SourceValue::Json)));
        self.stage_members(context, entry, &merged_members.collect_vec(), false)
    }

    /// Returns, for each member, its merged JSON text if both its current and its new value are objects.
    fn merge_objects(
        &self,
        context: BatchContext<'_>,
        row_id: RowId,
        members: &[SourceMember<'_>],
    ) -> Result<Vec<Option<String>>> {
        let (mut merged_objects, arena) = (Vec::with_capacity(members.len()), Bump::new());
        for members in members.chunk_by(|left, right| {
            context.layout.get_group(left.0) == context.layout.get_group(right.0)
        }) {
            let payload = match members.iter().any(|(_, value)| is_object(*value)) {
                true => read_group(
                    self.directory.get_view(),
                    context.sources,
                    context.layout.get_group(members[0].0),
                    row_id,
                    &arena,
                )?,
                false => &[],
            };
            let old_members: Vec<_> = MemberDecoder::new(payload).try_collect()?;
            for &(name, value) in members {
                let position = old_members
                    .binary_search_by_key(&get_member_order(name), |old| get_member_order(old.0));
                merged_objects.push(position.map_or(Ok(None), |index| {
                    merge_source_values(old_members[index].1, value)
                })?);
            }
        }
        Ok(merged_objects)
    }

    fn stage_members<'a>(
        &mut self,
        context: BatchContext<'a>,
        entry: EntryId,
        members: &'a [SourceMember<'a>],
        is_replacement: bool,
    ) -> Result<()> {
        let (layout, arena) = (context.layout, &Bump::new());
        let mut change = Change {
            entry,
            is_replacement,
            members,
            values: SmallVec::new(),
            changed_text_members: SmallVec::new(),
            arena,
            old_group: None,
        };
        let mut fields: SmallVec<[FieldId; 16]> = SmallVec::new();
        // A mirrored member has no value here, which removes it from its group.
        let mut updates: SmallVec<[(MemberName, Option<SourceValue>); 4]> = SmallVec::new();
        for members in
            members.chunk_by(|left, right| layout.get_group(left.0) == layout.get_group(right.0))
        {
            updates.clear();
            for &(name, value) in members {
                let is_mirrored = match name {
                    MemberName::Mapped(member_id) => {
                        layout
                            .get_member(member_id)
                            .fields
                            .iter()
                            .for_each(|&field_id| fields.push(field_id));
                        change.extract_values(context, member_id, value)?
                    }
                    MemberName::Unmapped(_) => false,
                };
                updates.push((name, (!is_mirrored).then_some(value)));
            }
            self.stage_group(
                context,
                &mut change,
                layout.get_group(members[0].0),
                &updates,
            )?;
        }
        if is_replacement {
            let has_member = |group| {
                members
                    .binary_search_by_key(&group, |(name, _)| layout.get_group(*name))
                    .is_ok()
            };
            layout
                .list_groups()
                .filter(|&group| !has_member(group))
                .for_each(|group| self.stage_removal(layout, group, entry));
            fields = (0..layout.fields.len() as FieldId).collect();
        } else {
            fields.sort_unstable();
            fields.dedup();
            for &field_id in fields
                .iter()
                .filter(|&&field_id| layout.get_field(field_id).members.len() > 1)
            {
                self.read_kept_values(context, &mut change, field_id)?;
            }
        }

        change.values.sort_by_key(|(field_id, _)| *field_id);
        let mut remaining_values = &change.values[..];
        for field_id in fields {
            let value_count = remaining_values
                .iter()
                .take_while(|value| value.0 == field_id)
                .count();
            let values;
            (values, remaining_values) = remaining_values.split_at(value_count);
            self.stage_field(
                context,
                &change,
                field_id,
                values.iter().map(|(_, value)| value),
            )?;
        }
        Ok(())
    }

    /// Adds the values that `field_id` takes from members that the patch does not name.
    fn read_kept_values<'a>(
        &self,
        context: BatchContext<'a>,
        change: &mut Change<'a>,
        field_id: FieldId,
    ) -> Result<()> {
        let (layout, schema, view) = (
            context.layout,
            &context.definition.schema,
            self.directory.get_view(),
        );
        for &member_id in &layout.get_field(field_id).members {
            let name = MemberName::Mapped(member_id);
            if change.members.iter().any(|member| member.0 == name) {
                continue;
            }
            let payload = self.read_old_payload(context, change, layout.get_group(name))?;
            let stored_member = MemberDecoder::new(payload)
                .filter_ok(|member| member.0 == name)
                .next()
                .transpose()?;
            if let Some((_, value)) = stored_member {
                extract_field_values(
                    schema,
                    member_id,
                    value,
                    SemanticsVersion::CURRENT,
                    |id, value| {
                        change
                            .values
                            .extend((id == field_id).then_some((id, value)));
                    },
                )?;
            } else if let Some(value) = read_mirror(
                schema,
                (view, context.sources),
                change.entry.row_id,
                member_id,
                change.arena,
            )? {
                extract_field_values(
                    schema,
                    member_id,
                    value,
                    SemanticsVersion::CURRENT,
                    |id, value| {
                        change
                            .values
                            .extend((id == field_id).then(|| (id, convert_to_owned(value))));
                    },
                )?;
            }
        }
        Ok(())
    }

    #[inline]
    fn read_old_payload<'a>(
        &self,
        context: BatchContext<'a>,
        change: &mut Change<'a>,
        group: FamilyId,
    ) -> Result<&'a [u8]> {
        if let Some((_, payload)) = change.old_group.filter(|old_group| old_group.0 == group) {
            return Ok(payload);
        }
        let payload = read_group(
            self.directory.get_view(),
            context.sources,
            group,
            change.entry.row_id,
            change.arena,
        )?;
        change.old_group = Some((group, payload));
        Ok(payload)
    }

    /// Stages the payload of `group` after `updates`, which are in payload order.
    fn stage_group<'a>(
        &mut self,
        context: BatchContext<'a>,
        change: &mut Change<'a>,
        group: FamilyId,
        updates: &[(MemberName<'_>, Option<SourceValue<'_>>)],
    ) -> Result<()> {
        let is_covered = change.is_replacement
            || matches!(context.layout.families[group].kind, FamilyKind::Members { member_count } if member_count == updates.len());
        let old_payload = match is_covered && group != TEXT_FAMILY {
            true => &[],
            false => self.read_old_payload(context, change, group)?,
        };
        self.payload_buffer.clear();
        let mut encoder = MembersEncoder::new(&mut self.payload_buffer);
        let mut write_member =
            |name, old_value: Option<SourceValue>, new_value: Option<SourceValue>| {
                new_value.inspect(|&value| encoder.push_member(name, value));
                if let (TEXT_FAMILY, MemberName::Mapped(member_id)) = (group, name)
                    && old_value != new_value
                {
                    change.changed_text_members.push(member_id);
                }
            };
        if old_payload.is_empty() {
            updates
                .iter()
                .for_each(|&(name, value)| write_member(name, None, value));
        } else {
            MemberDecoder::new(old_payload).process_results(|old_members| {
                let compare_names = |old: &SourceMember, new: &&(MemberName, _)| {
                    get_member_order(old.0).cmp(&get_member_order(new.0))
                };
                old_members
                    .merge_join_by(updates, compare_names)
                    .for_each(|pair| match pair {
                        EitherOrBoth::Left((name, old)) => {
                            write_member(name, Some(old), (!change.is_replacement).then_some(old))
                        }
                        EitherOrBoth::Right(&(name, new)) => write_member(name, None, new),
                        EitherOrBoth::Both((name, old), &(_, new)) => {
                            write_member(name, Some(old), new)
                        }
                    });
            })?;
        }
        if self.payload_buffer.is_empty() {
            self.stage_removal(context.layout, group, change.entry);
        } else if self.payload_buffer != old_payload {
            self.memtables
                .get_stored(group)
                .append_entry(change.entry, &self.payload_buffer);
            self.stage_entry(context.layout, group, change.entry);
        }
        Ok(())
    }

    /// Stages all values of one field.
    fn stage_field<'a>(
        &mut self,
        context: BatchContext<'_>,
        change: &Change<'_>,
        field_id: FieldId,
        mut values: impl ExactSizeIterator<Item = &'a FieldValue<'a>>,
    ) -> Result<()> {
        let (layout, entry, field) = (
            context.layout,
            change.entry,
            context.layout.get_field(field_id),
        );
        match field.target {
            FieldTarget::None => {}
            FieldTarget::Attribute(attribute_id) => {
                self.stage_attribute(layout, attribute_id, entry, values)
            }
            FieldTarget::Text { index } | FieldTarget::Vector { index, .. }
                if values.len() == 0 =>
            {
                self.stage_removal(layout, index, entry);
            }
            FieldTarget::Text { index } => {
                if field
                    .members
                    .iter()
                    .any(|member_id| change.changed_text_members.contains(member_id))
                {
                    let texts = values.filter_map(|value| match value {
                        FieldValue::String(text) => Some(&**text),
                        _ => None,
                    });
                    let liveness = self.directory.get_view().get_liveness(index);
                    if let Some(old_entry) = liveness.get_entry(entry.row_id) {
                        self.memtables.record_removal(index, old_entry);
                    }
                    self.memtables
                        .append_text(index, entry, &texts.collect::<SmallVec<[_; 8]>>());
                    self.stage_entry(layout, index, entry);
                }
            }
            FieldTarget::Vector { vectors, index } => {
                if let Some(FieldValue::Vector(vector)) = values.next()
                    && read_group(
                        self.directory.get_view(),
                        context.sources,
                        vectors,
                        entry.row_id,
                        change.arena,
                    )? != &**vector
                {
                    self.memtables
                        .get_stored(vectors)
                        .append_entry(entry, vector);
                    self.memtables.get_vector(index).append_bytes(entry, vector);
                    self.stage_entry(layout, index, entry);
                }
            }
        }
        Ok(())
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
                    self.directory.acquire_keyword(attribute_id, keyword)
                }
                FieldValue::Vector(_) => unreachable!("a vector field is not an attribute"),
            });
        }
        if self
            .directory
            .stage_attribute(attribute_id, entry.row_id, &mut self.cell_buffer)
        {
            self.stage_index_entries(layout, attribute_id, entry);
        }
    }

    /// Gives the row a new entry in each index of a changed attribute.
    #[inline]
    pub(super) fn stage_index_entries(
        &mut self,
        layout: &Layout,
        attribute_id: AttributeId,
        entry: EntryId,
    ) {
        for &index in &layout.attributes[attribute_id].indexes {
            if !self.changed_indexes.contains(&index) {
                self.changed_indexes.push(index);
                self.stage_entry(layout, index, entry);
            }
        }
    }

    /// Makes `entry` the row's live entry in a family.
    #[inline]
    pub(super) fn stage_entry(&mut self, layout: &Layout, family_id: FamilyId, entry: EntryId) {
        self.directory.stage_bits(
            layout.families[family_id].stamp_column,
            Stamp::new(entry.version, true).0,
        );
    }

    /// Leaves the row without a live entry in a family.
    #[inline]
    fn stage_removal(&mut self, layout: &Layout, family_id: FamilyId, entry: EntryId) {
        let liveness = self.directory.get_view().get_liveness(family_id);
        if let Some(old_entry) = liveness.get_entry(entry.row_id) {
            self.memtables.record_removal(family_id, old_entry);
            self.directory.stage_bits(
                layout.families[family_id].stamp_column,
                Stamp::new(entry.version, false).0,
            );
        }
    }

    /// Commits the staged change, and indexes the attribute values that the row now has.
    pub fn commit_row(&mut self, layout: &Layout, entry: EntryId, is_present: bool) {
        self.directory
            .commit_row(entry.row_id, Stamp::new(entry.version, is_present));
        self.memtables
            .get_stored(ROWS_FAMILY)
            .append_entry(entry, &[]);
        let view = self.directory.get_view();
        for index in self.changed_indexes.drain(..) {
            let FamilyKind::AttributeIndex { attributes, .. } = &layout.families[index].kind else {
                continue;
            };
            let second_component = attributes.get(1).map(|&id| view.get_attribute(id)).map_or(
                0,
                |column| match column.get_cell(entry.row_id) {
                    cell @ (MISSING_CELL | MULTIPLE_CELL) => cell,
                    value => encode_key_component(column, value),
                },
            );
            let column = view.get_attribute(attributes[0]);
            for &value in column.get_values(entry.row_id).iter().dedup() {
                let key = [encode_key_component(column, value), second_component];
                self.memtables.get_ordered(index).append_entry(key, entry);
            }
        }
    }
}

impl<'a> Change<'a> {
    /// Adds the field values of a member, and returns whether its mirror field reproduces it.
    #[inline]
    fn extract_values(
        &mut self,
        context: BatchContext<'_>,
        member_id: MemberId,
        value: SourceValue<'a>,
    ) -> Result<bool> {
        let (schema, member) = (
            &context.definition.schema,
            context.layout.get_member(member_id),
        );
        let mut has_mirror_value = false;
        if !member.fields.is_empty() {
            extract_field_values(
                schema,
                member_id,
                value,
                SemanticsVersion::CURRENT,
                |field_id, field_value| {
                    if context.layout.get_field(field_id).target != FieldTarget::None {
                        has_mirror_value |= member.mirror_field == Some(field_id);
                        self.values.push((field_id, field_value));
                    }
                },
            )?;
        }
        Ok(has_mirror_value
            && member
                .mirror_field
                .is_some_and(|id| is_mirrored(schema.get_field(id).kind, value)))
    }
}

#[inline]
fn encode_key_component(column: AttributeColumn<'_>, value: i64) -> i64 {
    column
        .get_dictionary()
        .map_or(value, |dictionary| dictionary.get_hash(value as KeywordId))
}

fn convert_to_owned(value: FieldValue<'_>) -> FieldValue<'static> {
    match value {
        FieldValue::Integer(integer) => FieldValue::Integer(integer),
        FieldValue::Float(float) => FieldValue::Float(float),
        FieldValue::String(text) => FieldValue::String(Cow::Owned(text.into_owned())),
        FieldValue::Vector(vector) => FieldValue::Vector(Cow::Owned(vector.into_owned())),
    }
}
