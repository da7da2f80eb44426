//! What a [rebuild](freshdex_core::schema::rebuild) changes in a layout.
//!
//! Invariant: while a rebuild replaces the mirror field of a member, a value is left out of its group only if the next
//! mirror field reproduces it too. Once every row was visited, either field can therefore be the mirror.

use freshdex_core::schema::rebuild::FieldStage;
use freshdex_core::{FieldId, Schema};

use super::{FamilyId, FamilyKind, FieldTarget, Layout, MemberLayout};

#[derive(Debug, Default)]
pub struct RebuildLayout {
    pub is_running: bool,
    /// Whether a rebuild has ever started.
    pub has_started: bool,
    /// Whether one has completed. It has then repaired every row.
    pub has_completed: bool,
    /// Whether the last one has.
    pub is_last_completed: bool,
    /// Whether the mapping has grown during the last one, so that its first pass may have missed fields.
    pub has_concurrent_changes: bool,
    pub pending_fields: Vec<FieldId>,
    pub retired_fields: Vec<FieldId>,
    /// The pending indexes with two fields. A row can need an entry without a value in the pending one.
    pub pending_indexes: Vec<FamilyId>,
}

impl MemberLayout {
    /// Returns the fields that must all reproduce a value that is not stored, if there is such a value.
    #[inline]
    pub fn get_required_mirrors(&self) -> Option<[FieldId; 2]> {
        let mirror_id = self.mirror_field?;
        Some([
            mirror_id,
            self.next_mirror_field.unwrap_or(Some(mirror_id))?,
        ])
    }
}

impl Layout {
    /// Moves the members whose mirror field `schema` has retired to their next one.
    pub(super) fn replace_mirror_fields(&mut self, schema: &Schema) {
        for member in &mut self.members {
            let next_field = member.next_mirror_field.take().flatten();
            if (member.mirror_field)
                .is_some_and(|id| schema.get_field(id).get_stage() == FieldStage::Retired)
            {
                member.mirror_field = next_field;
            }
        }
    }

    pub(super) fn choose_next_mirror_fields(&mut self, schema: &Schema) {
        let Some(pending) = &schema.pending_mapping else {
            return;
        };
        for (member_index, member) in schema.members.iter().enumerate() {
            let has_text = (member.inputs.iter()).any(|input| self.is_text_field(input.field_id));
            let can_mirror = |&field_id: &FieldId| {
                let field = self.get_field(field_id);
                let live_field = schema
                    .get_field(field_id)
                    .with_stage(field_id, FieldStage::Live);
                matches!(field.target, FieldTarget::Attribute(_))
                    && field.members.len() == 1
                    && live_field.keeps_source_values()
                    && !has_text
            };
            let successor = (self.members[member_index].mirror_field)
                .and_then(|id| pending.successors.get(&id));
            self.members[member_index].next_mirror_field =
                successor.map(|id| id.filter(can_mirror));
        }
    }

    /// Returns how many indexes of one field count towards their limit.
    pub(super) fn count_single_field_indexes(&self, schema: &Schema) -> usize {
        let is_counted = |field_id: FieldId| {
            schema.get_field(field_id).get_stage() == FieldStage::Live
                && schema.sort_fields.first() != Some(&field_id)
                && (schema.pending_mapping.as_ref())
                    .is_none_or(|pending| !pending.successors.contains_key(&field_id))
        };
        let families = self.families.iter().filter(|family| {
            matches!(&family.kind, FamilyKind::AttributeIndex { fields, .. } if fields.len() == 1 && is_counted(fields[0]))
        });
        families.count().min(super::MAX_SINGLE_FIELD_INDEX_COUNT)
    }

    /// Sets what depends on the stages that the fields have in `schema`, which is the layout's.
    pub(super) fn assign_stages(&mut self, schema: &Schema) {
        let get_stage = |&field_id: &FieldId| schema.get_field(field_id).get_stage();
        let list_fields = |stage| {
            Vec::from_iter((0..schema.fields.len() as FieldId).filter(|id| get_stage(id) == stage))
        };
        self.rebuild = RebuildLayout {
            is_running: schema.pending_mapping.is_some(),
            has_started: schema
                .changes
                .iter()
                .any(|change| change.replacement.is_some()),
            has_completed: schema.has_replacement_after(0),
            is_last_completed: (schema.changes.iter().rev())
                .find_map(|change| change.replacement.as_ref())
                .is_some_and(|replacement| replacement.analysis.is_some()),
            has_concurrent_changes: (schema.changes.iter().rev())
                .skip_while(|change| change.replacement.is_none())
                .nth(1)
                .is_some_and(|change| change.replacement.is_none()),
            pending_fields: list_fields(FieldStage::Pending),
            retired_fields: list_fields(FieldStage::Retired),
            pending_indexes: Vec::new(),
        };
        for (family_id, family) in self.families.iter_mut().enumerate() {
            if let FamilyKind::AttributeIndex { fields, .. } = &family.kind {
                family.stage = fields.iter().map(get_stage).max().unwrap_or_default();
                if family.stage == FieldStage::Pending && fields.len() > 1 {
                    self.rebuild.pending_indexes.push(family_id);
                }
            }
        }
        for &field_id in &self.rebuild.retired_fields {
            self.fields[usize::from(field_id)].is_in_text_group = false;
        }
        self.changed_fields
            .retain(|id| get_stage(id) != FieldStage::Retired);
    }
}
