//! Evaluates a patch whose groups are small enough to be rewritten.
//!
//! The commonest members take a short path: an integer attribute, and a stored member that is alone in its group.
//! Their columns also show that most patches change something, so that no payload is read to detect a `noop`.

use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::operation::{
    MemberDecoder, MemberName, MembersEncoder, SemanticsVersion, SourceValue,
};
use freshdex_core::schema::nested::TaggedIndex;
use freshdex_core::value::{FieldValue, is_object, may_read_as_year};
use freshdex_core::{Result, RowId};
use freshdex_row::{is_same_value, measure_source};
use smallvec::SmallVec;

use super::change::{Outcome, RowChange};
use super::stored_row::StoredRow;
use super::window::BatchItem;
use crate::layout::{
    AttributeId, DirectTarget, FieldTarget, MAX_JSON_BYTES_PER_BYTE, MAX_SMALL_GROUP_BYTES,
};
use crate::read::SourceMember;
use crate::stored::{DeltaHeader, SourceSize};
use crate::{MISSING_CELL, MULTIPLE_CELL, encode_float};

/// Returns whether `patch` needs no large group and no member of a delta, and cannot take the source past the limit.
///
/// Unless `is_measured`, the row may be large although it has no delta.
#[inline]
pub fn is_small_patch(
    row: &StoredRow<'_, '_>,
    patch: &BatchItem<'_, '_>,
    is_measured: bool,
) -> Result<bool> {
    if row.has_child_patches_in(patch.members) || row.needs_whole_row(patch.members)? {
        return Ok(false);
    }
    let layout = row.context.layout;
    let patch_bytes = patch.operation.members.get_encoded_bytes() * MAX_JSON_BYTES_PER_BYTE;
    let Some(free_bytes) =
        MAX_DOCUMENT_BYTES.checked_sub(layout.max_small_source_bytes + patch_bytes)
    else {
        return Ok(false);
    };
    let is_small = match row.has_entry(layout.delta_family) {
        true => avoids_large_members(row, patch.members, free_bytes)?,
        false => is_measured || row.is_small()?,
    };
    Ok(is_small
        && (patch.operation.implied_objects.is_none() || !may_meet_array(row, patch.members)?))
}

impl StoredRow<'_, '_> {
    /// Returns whether only [`RowChange::evaluate_upgrade`] handles a patch of `members`: it has a dotted key of a pending
    /// object, or it may take the row beyond the limit of children.
    #[inline]
    pub fn needs_whole_row(&self, members: &[SourceMember<'_>]) -> Result<bool> {
        let layout = self.context.layout;
        let added_count = self.bound_added_children(members);
        if let Some(row_id) = self.row_id.filter(|_| added_count > 0) {
            let cells = (layout.child_counts.iter())
                .map(|&(_, id)| self.view.get_attribute(id).get_cell(row_id));
            let old_count: usize = (cells.filter(|&cell| cell != MISSING_CELL))
                .map(|cell| TaggedIndex::decode_cell(cell).index as usize)
                .sum();
            if old_count + added_count > layout.child_limit as usize {
                return Ok(true);
            }
        }
        if layout.rebuild.is_running && self.context.semantics >= SemanticsVersion::V5 {
            for &member in members {
                if self.get_evaluator().has_dotted_key(member)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns an upper bound of the children in `members`, or 0 if the validation of the patch has covered their limit.
    #[inline]
    pub fn bound_added_children(&self, members: &[SourceMember<'_>]) -> usize {
        let child_counts = &self.context.layout.child_counts;
        if child_counts.len() < 2 || self.context.semantics < SemanticsVersion::V5 {
            return 0;
        }
        let count_objects = |member: &SourceMember<'_>| match *member {
            (MemberName::Mapped(id), SourceValue::Json(json))
                if child_counts.iter().any(|count| count.0 == id) =>
            {
                json.bytes().filter(|&byte| byte == b'{').count()
            }
            _ => 0,
        };
        members.iter().map(count_objects).sum()
    }
}

/// Returns false if no object of `members` can meet a stored array with an object.
fn may_meet_array(row: &StoredRow<'_, '_>, members: &[SourceMember<'_>]) -> Result<bool> {
    for &(name, _) in members.iter().filter(|member| is_object(member.1)) {
        for member in MemberDecoder::new(row.read_payload(row.context.layout.get_group(name))?) {
            if let (stored_name, SourceValue::Json(json)) = member?
                && stored_name == name
                && json
                    .split_once('[')
                    .is_some_and(|(_, rest)| rest.contains('{'))
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn avoids_large_members(
    row: &StoredRow<'_, '_>,
    members: &[SourceMember<'_>],
    free_bytes: usize,
) -> Result<bool> {
    let layout = row.context.layout;
    if !row.has_small_payload(layout.delta_family)? {
        return Ok(false);
    }
    let (header, delta_members) =
        DeltaHeader::split_payload(row.read_payload(layout.delta_family)?)?;
    if !matches!(header.source_size, SourceSize::Bounded(bound) if bound <= free_bytes) {
        return Ok(false);
    }
    for &member in members {
        if !avoids_large_groups(row, member, delta_members)? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn avoids_large_groups(
    row: &StoredRow<'_, '_>,
    (name, value): SourceMember<'_>,
    delta_members: &[u8],
) -> Result<bool> {
    let layout = row.context.layout;
    let has_small_group = |name| row.has_small_payload(layout.get_group(name));
    let MemberName::Mapped(member_id) = name else {
        return has_small_group(name);
    };
    let member = layout.get_member(member_id);
    if member.direct_target == Some(DirectTarget::Group) && !is_object(value) {
        // The group is overwritten, so its size does not matter.
        return Ok(MemberDecoder::new(delta_members)
            .all(|member| member.is_ok_and(|member| member.0 != name)));
    }
    let input_ids = (member.fields.iter()).flat_map(|&id| &layout.get_field(id).members);
    for &id in input_ids {
        if id != member_id && !has_small_group(MemberName::Mapped(id))? {
            return Ok(false);
        }
    }
    has_small_group(name)
}

/// A member that is stored as the single integer of an attribute, before and after a patch.
struct IntegerPatch {
    attribute_id: AttributeId,
    old_value: i64,
    new_value: i64,
}

impl IntegerPatch {
    #[inline]
    fn find(row: &StoredRow<'_, '_>, row_id: RowId, member: SourceMember<'_>) -> Option<Self> {
        let (MemberName::Mapped(member_id), SourceValue::Integer(new_value)) = member else {
            return None;
        };
        let member = row.context.layout.get_member(member_id);
        let Some(DirectTarget::Integer(attribute_id)) = member.direct_target else {
            return None;
        };
        let field = (row.context.definition.schema).get_field(member.mirror_field?);
        if may_read_as_year(
            field,
            SourceValue::Integer(new_value),
            row.context.semantics,
        ) {
            return None;
        }
        let old_value = row.view.get_attribute(attribute_id).get_cell(row_id);
        // The group may hold another spelling of the value, such as a string.
        let is_mirrored =
            !matches!(old_value, MISSING_CELL | MULTIPLE_CELL) && !row.has_entry(member.group);
        is_mirrored.then_some(Self {
            attribute_id,
            old_value,
            new_value,
        })
    }
}

impl<'a> RowChange<'a> {
    /// Applies `members` over the row's members, merging objects recursively.
    #[inline]
    pub fn evaluate_patch(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        row_id: RowId,
        members: &[SourceMember<'a>],
        detects_noop: bool,
    ) -> Result<Outcome> {
        let layout = row.context.layout;
        let mut general_members = SmallVec::<[SourceMember; 4]>::new();
        let mut lone_members = SmallVec::<[SourceMember; 2]>::new();
        for &(name, value) in members {
            if let Some(patch) = IntegerPatch::find(row, row_id, (name, value)) {
                self.add_integer(&patch);
            } else if is_object(value) {
                general_members.push((name, merge_object(row, name, value)?));
            } else if let MemberName::Mapped(member_id) = name
                && layout.get_member(member_id).direct_target == Some(DirectTarget::Group)
            {
                lone_members.push((name, value));
            } else {
                general_members.push((name, value));
            }
        }
        if !general_members.is_empty() {
            self.evaluate_members(row, &general_members)?;
        }
        if detects_noop
            && self.integers.is_empty()
            && !self.changes_number(row, row_id)
            && has_members(row, &general_members)?
            && has_members(row, &lone_members)?
        {
            return Ok(Outcome::Noop);
        }
        for &(name, value) in &lone_members {
            self.add_entry(layout.get_group(name), |output| {
                MembersEncoder::new(output).push_member(name, value)
            });
        }
        if self.is_large {
            self.record_large_members(row, members)?;
        }
        Ok(Outcome::Changed)
    }

    /// Gives the row a delta, or raises its bound, after `members` have made a group large or a keyword long.
    pub fn record_large_members(
        &mut self,
        row: &StoredRow<'_, '_>,
        members: &[SourceMember<'_>],
    ) -> Result<()> {
        let delta_family = row.context.layout.delta_family;
        let (mut header, delta_members) =
            DeltaHeader::split_payload(row.read_payload(delta_family)?)?;
        if let SourceSize::Bounded(bound) = &mut header.source_size {
            let kept_bytes = self.entries.len() * MAX_SMALL_GROUP_BYTES * MAX_JSON_BYTES_PER_BYTE;
            *bound += kept_bytes
                + measure_source(&row.context.definition.schema, members) * MAX_JSON_BYTES_PER_BYTE;
        }
        self.add_entry(delta_family, |output| {
            header.write_header(output);
            output.extend_from_slice(delta_members);
        });
        Ok(())
    }

    /// Returns whether the column of a numeric field shows that it lacks one of its new values. That of a pending field
    /// shows nothing, because it is empty until the rebuild has visited the row.
    fn changes_number(&self, row: &StoredRow<'_, '_>, row_id: RowId) -> bool {
        let pending_fields = match self.semantics >= SemanticsVersion::V5 {
            true => &row.context.layout.rebuild.pending_fields[..],
            false => &[],
        };
        let mut values =
            (self.values.iter()).filter(|(id, _)| pending_fields.binary_search(id).is_err());
        values.any(|(field_id, value)| {
            let (attribute_id, new_cell) = match (
                row.context.layout.get_field(*field_id).target,
                value.find_single_value(),
            ) {
                (FieldTarget::Attribute(id), Some(FieldValue::Integer(integer))) => (id, *integer),
                (FieldTarget::Attribute(id), Some(FieldValue::Float(float))) => {
                    (id, encode_float(*float))
                }
                _ => return false,
            };
            let old_cell = row.view.get_attribute(attribute_id).get_cell(row_id);
            old_cell != new_cell && old_cell != MULTIPLE_CELL
        })
    }

    #[inline]
    fn add_integer(&mut self, patch: &IntegerPatch) {
        if patch.new_value != patch.old_value {
            self.integers.push((patch.attribute_id, patch.new_value));
        }
    }
}

/// Returns the value of the member `name` after a patch with the object `patch`.
fn merge_object<'a>(
    row: &mut StoredRow<'a, '_>,
    name: MemberName<'_>,
    patch: SourceValue<'a>,
) -> Result<SourceValue<'a>> {
    let Some(old_value) = row.read_member(name)? else {
        return Ok(patch);
    };
    row.get_evaluator().merge_values(old_value, patch)
}

/// Returns whether the row already has the value of each of `members`.
fn has_members(row: &mut StoredRow<'_, '_>, members: &[SourceMember<'_>]) -> Result<bool> {
    for &(name, value) in members {
        match row.read_member(name)? {
            Some(old_value) if is_same_value(old_value, value, row.context.semantics)? => {}
            _ => return Ok(false),
        }
    }
    Ok(true)
}
