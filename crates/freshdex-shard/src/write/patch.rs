//! Evaluates a patch of a row without a delta, whose groups are small enough to be rewritten.
//!
//! The commonest members take a short path: an integer attribute, and a stored member that is alone in its group.
//! Their columns also show that most patches change something, so that no payload is read to detect a `noop`.

use freshdex_core::operation::{MemberName, MembersEncoder, SourceValue};
use freshdex_core::value::{is_object, merge_source_values};
use freshdex_core::{Result, RowId};
use smallvec::SmallVec;

use super::change::{Outcome, RowChange};
use super::source::is_same_value;
use super::stored_row::StoredRow;
use crate::layout::{AttributeId, DirectTarget};
use crate::read::SourceMember;
use crate::{MISSING_CELL, MULTIPLE_CELL};

/// A member that is stored as the single integer of an attribute, before and after a patch.
pub struct IntegerPatch {
    pub attribute_id: AttributeId,
    pub old_value: i64,
    pub new_value: i64,
}

impl IntegerPatch {
    #[inline]
    pub fn find(row: &StoredRow<'_, '_>, row_id: RowId, member: SourceMember<'_>) -> Option<Self> {
        let (MemberName::Mapped(member_id), SourceValue::Integer(new_value)) = member else {
            return None;
        };
        let member = row.context.layout.get_member(member_id);
        let Some(DirectTarget::Integer(attribute_id)) = member.direct_target else {
            return None;
        };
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
        if detects_noop
            && self.integers.is_empty()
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
        if !general_members.is_empty() {
            self.evaluate_members(row, &general_members)?;
        }
        if self.is_large {
            self.add_empty_delta(layout, None);
        }
        Ok(Outcome::Changed)
    }

    #[inline]
    pub fn add_integer(&mut self, patch: &IntegerPatch) {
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
    let merged_json = merge_source_values(old_value, patch)?;
    Ok(merged_json.map_or(patch, |json| SourceValue::Json(row.arena.alloc_str(&json))))
}

/// Returns whether the row already has the value of each of `members`.
fn has_members(row: &mut StoredRow<'_, '_>, members: &[SourceMember<'_>]) -> Result<bool> {
    for &(name, value) in members {
        match row.read_member(name)? {
            Some(old_value) if is_same_value(old_value, value)? => {}
            _ => return Ok(false),
        }
    }
    Ok(true)
}
