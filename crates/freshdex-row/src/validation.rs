//! The rules of a mapping that a valid patch of a valid row can break, from [`SemanticsVersion::V5`] on.
//!
//! A row that breaks one already, because it precedes the mapping or that version, accepts the patches that add nothing to it.

use std::collections::BTreeSet;

use freshdex_core::json::JsonValue;
use freshdex_core::operation::{MemberName, Operation, SemanticsVersion, SourceValue};
use freshdex_core::schema::FieldKind;
use freshdex_core::value::list_value_errors;
use freshdex_core::value::nested::append_children;
use freshdex_core::value_budget::create_child_limit_error;
use freshdex_core::{Error, Result};
use itertools::Itertools;

use crate::evaluator::{Evaluator, MemberMap};

impl Evaluator<'_> {
    /// Returns why the mapping refuses `new_members`, which the patch `operation` has made of `old_members`.
    pub fn validate_patched_row(
        &self,
        old_members: &MemberMap<'_>,
        new_members: &MemberMap<'_>,
        operation: &Operation<'_>,
    ) -> Result<Option<Error>> {
        if self.semantics < SemanticsVersion::V5 {
            return Ok(None);
        }
        let is_changed = |member_id| {
            let name = MemberName::Mapped(member_id);
            old_members.get(&name) != new_members.get(&name)
        };
        let changed_counts = (self.schema.list_child_counts()).filter(|count| is_changed(count.0));
        if let Some(limit) = changed_counts.map(|(.., limit)| limit).min() {
            let child_count = self.count_children(new_members)?;
            if child_count > limit as usize && child_count > self.count_children(old_members)? {
                return Ok(Some(create_child_limit_error(limit)));
            }
        }
        // The resolution of the patch has validated the points that are not within a stored array.
        for (&name, &value) in new_members
            .iter()
            .filter(|_| operation.implied_objects.is_some())
        {
            if let (MemberName::Mapped(member_id), Some(&old_value)) =
                (name, old_members.get(&name))
                && value != old_value
            {
                let list_errors = |value| {
                    list_value_errors(
                        self.schema,
                        member_id,
                        value,
                        self.semantics,
                        usize::MAX,
                        |input| self.schema.get_field(input.field_id).kind == FieldKind::GeoPoint,
                    )
                };
                let old_messages = BTreeSet::from_iter(
                    list_errors(old_value)?
                        .into_iter()
                        .map(|error| error.message),
                );
                if let Some(error) = (list_errors(value)?.into_iter())
                    .find(|error| !old_messages.contains(&error.message))
                {
                    return Ok(Some(error));
                }
            }
        }
        Ok(None)
    }

    fn count_children(&self, members: &MemberMap<'_>) -> Result<usize> {
        let mut child_count = 0;
        for (member_id, counts) in &self.schema.list_child_counts().chunk_by(|count| count.0) {
            if let Some(SourceValue::Json(json)) = members.get(&MemberName::Mapped(member_id)) {
                let root = JsonValue::parse_text(json)?;
                let mut children = Vec::new();
                for (_, input, _) in counts {
                    append_children(&root, &input.path[..input.path.len() - 1], 0, &mut children);
                }
                child_count += children.len();
            }
        }
        Ok(child_count)
    }
}
