//! The short path for the commonest members of a patch: an integer attribute, and a stored member that is alone in
//! its group. It stages the same cells and entries as the general path, to which it leaves every other case.

use freshdex_core::EntryId;
use freshdex_core::operation::{MemberName, MembersEncoder, SourceValue};
use freshdex_core::value::is_object;

use super::row::RowWriter;
use crate::layout::{DirectTarget, Layout};
use crate::read::SourceMember;

impl RowWriter {
    /// Stages one member of a patch and returns true, or changes nothing and returns false.
    #[inline]
    pub(super) fn stage_direct_member(
        &mut self,
        layout: &Layout,
        entry: EntryId,
        member: SourceMember<'_>,
    ) -> bool {
        let (name @ MemberName::Mapped(member_id), value) = member else {
            return false;
        };
        let member = layout.get_member(member_id);
        match (member.direct_target, value) {
            (Some(DirectTarget::Integer(attribute_id)), SourceValue::Integer(integer)) => {
                // The group may hold an earlier value of the member, such as a string, which must be removed.
                if self
                    .directory
                    .get_view()
                    .get_liveness(member.group)
                    .get_entry(entry.row_id)
                    .is_some()
                {
                    return false;
                }
                let has_changed =
                    self.directory
                        .stage_inline_number(attribute_id, entry.row_id, integer);
                if has_changed == Some(true) {
                    self.stage_index_entries(layout, attribute_id, entry);
                }
                has_changed.is_some()
            }
            (Some(DirectTarget::Group), _) if !is_object(value) => {
                self.payload_buffer.clear();
                MembersEncoder::new(&mut self.payload_buffer).push_member(name, value);
                self.memtables
                    .get_stored(member.group)
                    .append_entry(entry, &self.payload_buffer);
                self.stage_entry(layout, member.group, entry);
                true
            }
            _ => false,
        }
    }
}
