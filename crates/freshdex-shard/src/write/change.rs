//! Evaluates what an operation writes: the new payloads of groups and the new values of fields.
//!
//! Evaluation changes nothing, so an operation can still be refused after it. A group or an index gets a new entry only
//! if the operation names one of its members, and text, vectors and attribute indexes only if the value differs.

use std::collections::BTreeSet;
use std::ops::Range;

use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::operation::{
    MemberDecoder, MemberName, MembersEncoder, SemanticsVersion, SourceValue,
};
use freshdex_core::schema::MemberId;
use freshdex_core::value::{
    FieldValue, check_pending_values, extract_charged_fitting_values, extract_charged_values,
    may_read_as_year,
};
use freshdex_core::value_budget::ValueBudget;
use freshdex_core::{Error, FieldId, Result, RowId};
use freshdex_row::measure_source;
use itertools::{EitherOrBoth, Itertools};
use smallvec::SmallVec;

use super::field_values::{DeferredMember, FieldValues, MAX_EXTRACTED_VALUE_COUNT};
use super::stored_row::{Group, StoredRow};
use super::unmapped_names::MAX_OVERWRITTEN_BYTES;
use crate::layout::{
    AttributeId, FamilyId, FamilyKind, FieldTarget, Layout, MAX_SMALL_GROUP_BYTES, TEXT_FAMILY,
    UNMAPPED_FAMILY, is_small_mirror,
};
use crate::read::{SourceMember, is_mirrored};
use crate::stored::{DeltaHeader, SourceSize};

/// The new value of a member in its group. `None` removes it, because its mirror field reproduces it.
pub type GroupUpdate<'a> = (MemberName<'a>, Option<SourceValue<'a>>);

/// The result of evaluating an operation whose condition holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Changed,
    Noop,
    TooLarge,
    /// Only [`RowChange::evaluate_upgrade`] handles the patch: one of its dotted keys may meet a stored array, or it
    /// [needs the whole row](StoredRow::needs_whole_row).
    MeetsArray,
}

/// Everything that one change of a row writes, except its key and versions.
pub struct RowChange<'a> {
    pub semantics: SemanticsVersion,
    /// The attributes that get another single integer.
    pub integers: SmallVec<[(AttributeId, i64); 4]>,
    /// The families that get a new payload, each with its range of `payloads`. An empty one removes the entry.
    pub entries: SmallVec<[(FamilyId, Range<usize>); 4]>,
    pub payloads: &'a mut Vec<u8>,
    /// The fields whose values are replaced by those in `values`.
    pub fields: SmallVec<[FieldId; 16]>,
    pub values: SmallVec<[(FieldId, FieldValues<'a>); 12]>,
    /// The member of each of `values`, until those are sorted.
    value_members: SmallVec<[MemberId; 12]>,
    /// Whether a new group or mirrored member exceeds the limits of a row without a delta.
    pub is_large: bool,
    /// The stored bytes that a later operation of the batch will decode again. They count like written ones.
    pub reread_bytes: usize,
    /// Whether the patch is known to name exactly the row's unmapped members, whose payload is short.
    pub has_all_unmapped: bool,
    /// Whether the repair pass must visit the row, because of an earlier semantics version or a value that fails a rebuild.
    pub needs_repair: bool,
    /// Whether a member has a value that its fields refuse in a new document, such as a dotted key.
    has_invalid_value: bool,
    /// Why the mapping refuses the patched row. The outcome is then [`Outcome::Noop`].
    pub validation_error: Option<Box<Error>>,
    /// Whether the live fields keep their values, so that a mirror field reproduces only what it has already.
    pub keeps_live_fields: bool,
    /// If it is exceeded, `values` is incomplete and the change must be dropped.
    pub value_budget: ValueBudget,
}

impl<'a> RowChange<'a> {
    #[inline]
    pub fn new(semantics: SemanticsVersion, payloads: &'a mut Vec<u8>) -> Self {
        payloads.clear();
        Self {
            semantics,
            integers: SmallVec::new(),
            entries: SmallVec::new(),
            payloads,
            fields: SmallVec::new(),
            values: SmallVec::new(),
            value_members: SmallVec::new(),
            is_large: false,
            reread_bytes: 0,
            has_all_unmapped: false,
            needs_repair: false,
            has_invalid_value: false,
            validation_error: None,
            keeps_live_fields: false,
            value_budget: ValueBudget::UNLIMITED,
        }
    }

    /// Makes `members` the row's only members. The gateway has checked their size.
    pub fn evaluate_replacement(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        members: &[SourceMember<'a>],
    ) -> Result<Outcome> {
        let layout = row.context.layout;
        self.add_members(row, members, true)?;
        if let Some(row_id) = row.row_id {
            for group in layout.list_groups() {
                let is_named = members
                    .binary_search_by_key(&group, |(name, _)| layout.get_group(*name))
                    .is_ok();
                if !is_named && row.has_entry(group) {
                    self.add_entry(group, |_| {});
                }
            }
            // If the operation names the text group, comparing that group has listed the changed text fields.
            let keeps_text = members
                .iter()
                .any(|(name, _)| layout.get_group(*name) == TEXT_FAMILY);
            let field_ids = row.view.list_possible_fields(row_id);
            self.fields
                .extend(field_ids.filter(|&id| !(keeps_text && layout.is_in_text_group(id))));
            if keeps_text {
                self.add_delta_text_fields(row, row_id, members)?;
            }
        }
        let has_dotted_key = self.has_dotted_key(row, members)?;
        let keeps_dotted_keys = has_dotted_key && self.semantics >= SemanticsVersion::V3;
        if keeps_dotted_keys {
            let first_index = self.values.len();
            self.add_dotted_values(row, members)?;
            self.fields
                .extend(self.values[first_index..].iter().map(|value| value.0));
        } else {
            self.needs_repair |= has_dotted_key;
        }
        self.sort_fields();
        self.finish_values(row)?;

        if self.is_large || keeps_dotted_keys {
            let header = DeltaHeader {
                source_size: match keeps_dotted_keys {
                    true => SourceSize::HasDottedKeys,
                    false => classify_size(
                        layout,
                        measure_source(&row.context.definition.schema, members),
                    ),
                },
                wasted_bytes: 0,
            };
            self.add_entry(layout.delta_family, |output| header.write_header(output));
        } else if row.has_entry(layout.delta_family) {
            self.add_entry(layout.delta_family, |_| {});
        }
        Ok(Outcome::Changed)
    }

    /// Lists the text fields whose entries have values from outside the text group: the delta, or dotted keys.
    #[inline]
    fn add_delta_text_fields(
        &mut self,
        row: &StoredRow<'a, '_>,
        row_id: RowId,
        members: &[SourceMember<'a>],
    ) -> Result<()> {
        let layout = row.context.layout;
        let (header, delta_members) =
            DeltaHeader::split_payload(row.read_payload(layout.delta_family)?)?;
        let field_count = self.fields.len();
        if header.source_size == SourceSize::HasDottedKeys {
            self.fields.extend(row.view.list_possible_fields(row_id));
            // A rebuild can have moved a member into the text group without indexing it.
            for (name, _) in members
                .iter()
                .filter(|_| self.semantics >= SemanticsVersion::V5)
            {
                if let &MemberName::Mapped(member_id) = name {
                    self.fields
                        .extend_from_slice(&layout.get_member(member_id).fields);
                }
            }
        }
        for member in MemberDecoder::new(delta_members) {
            if let (MemberName::Mapped(member_id), _) = member? {
                let field_ids = layout.get_member(member_id).fields.iter().copied();
                self.fields
                    .extend(field_ids.filter(|&id| layout.is_in_text_group(id)));
            }
        }
        if self.semantics < SemanticsVersion::V3 {
            self.needs_repair = self.fields.len() > field_count;
            self.fields.truncate(field_count);
        }
        Ok(())
    }

    /// Returns whether `members`, whose values have been added, have a dotted key of a mapped object.
    #[inline]
    fn has_dotted_key(
        &self,
        row: &StoredRow<'a, '_>,
        members: &[SourceMember<'a>],
    ) -> Result<bool> {
        for &member in members {
            let is_candidate = match member.0 {
                MemberName::Mapped(_) => self.has_invalid_value,
                MemberName::Unmapped(name) => name.contains('.'),
            };
            if is_candidate && row.get_evaluator().has_dotted_key(member)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Replaces the values of `members` in a row without a delta, and keeps its other members.
    pub fn evaluate_members(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        members: &[SourceMember<'a>],
    ) -> Result<()> {
        let layout = row.context.layout;
        self.add_members(row, members, false)?;
        self.sort_fields();
        for member_id in self.list_input_members(layout) {
            let name = MemberName::Mapped(member_id);
            let is_named = members
                .binary_search_by(|member| layout.compare_members(member.0, name))
                .is_ok();
            if !is_named && let Some(value) = row.read_member(name)? {
                let first_index = self.values.len();
                self.add_values(row, member_id, value)?;
                // The stored value lacks its child patches, so the values of its other fields may be outdated.
                if self.semantics >= SemanticsVersion::V5 {
                    let field_ids = std::mem::take(&mut self.fields);
                    self.retain_last_values(first_index, |id| field_ids.binary_search(&id).is_ok());
                    self.fields = field_ids;
                }
            }
        }
        self.finish_values(row)
    }

    /// Keeps those of the values from `first_index` on whose field passes `is_kept`. They are all of one member.
    pub fn retain_last_values(&mut self, first_index: usize, is_kept: impl Fn(FieldId) -> bool) {
        let mut kept_count = first_index;
        for index in first_index..self.values.len() {
            if is_kept(self.values[index].0) {
                self.values.swap(kept_count, index);
                kept_count += 1;
            }
        }
        self.values.truncate(kept_count);
        self.value_members.truncate(kept_count);
    }

    /// Gives a stored family the payload that `write_payload` appends.
    #[inline]
    pub fn add_entry(&mut self, family_id: FamilyId, write_payload: impl FnOnce(&mut Vec<u8>)) {
        let start = self.payloads.len();
        write_payload(self.payloads);
        let range = start..self.payloads.len();
        self.is_large |= range.len() > MAX_SMALL_GROUP_BYTES;
        self.entries.push((family_id, range));
    }

    /// Undoes the last [`Self::add_entry`] if it wrote `old_payload`.
    pub fn remove_unchanged_entry(&mut self, old_payload: &[u8]) {
        if let Some((_, range)) = self.entries.last()
            && self.payloads[range.clone()] == *old_payload
        {
            self.payloads.truncate(range.start);
            self.entries.pop();
        }
    }

    /// Adds the groups, fields and values of `members`, which are in the order of [`Layout::compare_members`].
    fn add_members(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        members: &[SourceMember<'a>],
        is_replacement: bool,
    ) -> Result<()> {
        let layout = row.context.layout;
        let mut updates = SmallVec::<[GroupUpdate; 4]>::new();
        for members in
            members.chunk_by(|left, right| layout.get_group(left.0) == layout.get_group(right.0))
        {
            updates.clear();
            for &(name, value) in members {
                let mut is_mirrored = false;
                if let MemberName::Mapped(member_id) = name {
                    let field_ids = layout.get_member(member_id).fields.iter().copied();
                    field_ids
                        .filter(|&id| !layout.is_in_text_group(id))
                        .for_each(|id| self.fields.push(id));
                    is_mirrored = self.add_values(row, member_id, value)?
                        && (!self.keeps_live_fields
                            || row.read_ungrouped_member(name)? == Some(value));
                }
                updates.push((name, (!is_mirrored).then_some(value)));
            }
            self.add_group(
                row,
                layout.get_group(members[0].0),
                &updates,
                is_replacement,
            )?;
        }
        Ok(())
    }

    /// Adds the field values of a member, and returns whether its mirror field reproduces it.
    #[inline]
    pub fn add_values(
        &mut self,
        row: &StoredRow<'a, '_>,
        member_id: MemberId,
        value: SourceValue<'a>,
    ) -> Result<bool> {
        let schema = &row.context.definition.schema;
        let layout = row.context.layout;
        let member = layout.get_member(member_id);
        if member.fields.is_empty() || self.value_budget.is_exceeded() {
            return Ok(false);
        }
        let first_index = self.values.len();
        let mut deferred_fields = BTreeSet::new();
        let sink = |field_id, field_value| match value {
            _ if !layout.has_target(field_id) => {}
            SourceValue::Json(_) if self.values.len() >= MAX_EXTRACTED_VALUE_COUNT => {
                deferred_fields.insert(field_id);
            }
            _ => self.values.push((field_id, FieldValues::One(field_value))),
        };
        let old_budget = self.value_budget;
        let budget = &mut self.value_budget;
        // An earlier schema, another semantics version or a restore may have accepted a value that does not fit.
        if extract_charged_values(schema, member_id, value, self.semantics, budget, sink).is_err()
            && !budget.is_exceeded()
        {
            *budget = old_budget;
            self.has_invalid_value = true;
            self.needs_repair |= layout.rebuild.is_running
                && check_pending_values(schema, member_id, value, self.semantics).is_err();
            self.values.truncate(first_index);
            let values =
                extract_charged_fitting_values(schema, member_id, value, self.semantics, budget)?
                    .into_iter();
            self.values.extend(
                values
                    .filter(|(field_id, _)| layout.has_target(*field_id))
                    .map(|(field_id, value)| (field_id, FieldValues::One(value))),
            );
        } else if let SourceValue::Json(json) = value
            && !deferred_fields.is_empty()
        {
            let member = &*row.arena.alloc(DeferredMember {
                schema,
                member_id,
                json,
                semantics: self.semantics,
            });
            deferred_fields.extend(
                self.values
                    .drain(first_index..)
                    .map(|(field_id, _)| field_id),
            );
            (self.values).extend(
                deferred_fields
                    .into_iter()
                    .map(|id| (id, FieldValues::Deferred(member))),
            );
        }
        self.value_members.truncate(first_index);
        self.value_members.resize(self.values.len(), member_id);
        let reproduces_value = |mirror_id| {
            let field = schema.get_field(mirror_id);
            is_mirrored(field.kind, value)
                && !may_read_as_year(field, value, self.semantics)
                && self.values[first_index..]
                    .iter()
                    .any(|(field_id, _)| *field_id == mirror_id)
        };
        let is_reproduced = member
            .get_required_mirrors()
            .is_some_and(|[mirror_id, next_id]| {
                reproduces_value(mirror_id) && (next_id == mirror_id || reproduces_value(next_id))
            });
        self.is_large |= is_reproduced && !is_small_mirror(value);
        Ok(is_reproduced)
    }

    /// Adds the payload of `group` after `updates`, which are in name order, and the text fields that this changes.
    pub fn add_group(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        group: FamilyId,
        updates: &[GroupUpdate<'a>],
        is_replacement: bool,
    ) -> Result<()> {
        let layout = row.context.layout;
        let names_all_members = match layout.families[group].kind {
            _ if group == UNMAPPED_FAMILY => self.has_all_unmapped,
            FamilyKind::Members { member_count } => member_count == updates.len(),
            _ => false,
        };
        let old_group = match (is_replacement || names_all_members) && group != TEXT_FAMILY {
            true => Group::default(),
            false => row.read_group(group)?,
        };
        let mut text_fields = SmallVec::<[FieldId; 4]>::new();
        self.add_entry(group, |output| {
            let mut encoder = MembersEncoder::new(output);
            for pair in old_group
                .members
                .iter()
                .merge_join_by(updates, |old, new| old.0.cmp(&new.0))
            {
                let (name, old_value, new_value) = match pair {
                    EitherOrBoth::Left(&(name, old)) => {
                        (name, Some(old), (!is_replacement).then_some(old))
                    }
                    EitherOrBoth::Right(&(name, new)) => (name, None, new),
                    EitherOrBoth::Both(&(name, old), &(_, new)) => (name, Some(old), new),
                };
                if let Some(value) = new_value {
                    encoder.push_member(name, value);
                }
                if let (TEXT_FAMILY, MemberName::Mapped(member_id)) = (group, name)
                    && old_value != new_value
                {
                    let field_ids = layout.get_member(member_id).fields.iter().copied();
                    field_ids
                        .filter(|&id| layout.is_in_text_group(id))
                        .for_each(|id| text_fields.push(id));
                }
            }
        });
        text_fields.into_iter().for_each(|id| self.fields.push(id));
        // Another replica may not have read this payload, and all must write the same entries.
        let is_overwritten = group == UNMAPPED_FAMILY
            && old_group.members.len() == updates.len()
            && old_group.payload.len() <= MAX_OVERWRITTEN_BYTES;
        if !is_overwritten && (!old_group.payload.is_empty() || !row.has_entry(group)) {
            self.remove_unchanged_entry(old_group.payload);
        }
        Ok(())
    }

    pub fn sort_fields(&mut self) {
        self.fields.sort_unstable();
        self.fields.dedup();
    }

    /// Returns the members from which the changed fields take values.
    pub fn list_input_members(&self, layout: &Layout) -> SmallVec<[MemberId; 8]> {
        let mut member_ids = SmallVec::new();
        for &field_id in &self.fields {
            layout
                .get_field(field_id)
                .members
                .iter()
                .for_each(|&id| member_ids.push(id));
        }
        member_ids.sort_unstable();
        member_ids.dedup();
        member_ids
    }

    /// Sorts the values by field, and removes the vectors that the row has already from the changed fields.
    pub fn finish_values(&mut self, row: &StoredRow<'a, '_>) -> Result<()> {
        // The positions in a text entry follow this order, so it must not depend on the members that a write names.
        if self.semantics >= SemanticsVersion::V4 && !self.value_members.is_sorted() {
            debug_assert!(self.value_members.len() >= self.values.len());
            let members = self.value_members.drain(..);
            let mut values: SmallVec<[_; 12]> = members.zip(self.values.drain(..)).collect();
            values.sort_by_key(|(member_id, (field_id, _))| (*field_id, *member_id));
            self.values
                .extend(values.into_iter().map(|(_, value)| value));
        }
        self.values.sort_by_key(|(field_id, _)| *field_id);
        for (field_id, value) in &self.values {
            if let FieldValues::One(FieldValue::Vector(vector)) = value
                && let FieldTarget::Vector { vectors, .. } =
                    row.context.layout.get_field(*field_id).target
                && row.read_payload(vectors)? == &**vector
            {
                self.fields.retain(|id| id != field_id);
            }
        }
        Ok(())
    }
}

/// Returns what a delta stores for a source of exactly `source_bytes`. A bound only grows, so a row far from the limit
/// is measured again after patches of at least half the limit.
pub fn classify_size(layout: &Layout, source_bytes: usize) -> SourceSize {
    match layout.max_small_source_bytes + source_bytes <= MAX_DOCUMENT_BYTES / 2 {
        true => SourceSize::Bounded(source_bytes),
        false => SourceSize::Exact(source_bytes),
    }
}
