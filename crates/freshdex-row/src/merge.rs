//! Merges a patch into a whole row.

use freshdex_core::Result;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::json::JsonValue;
use freshdex_core::operation::{Operation, OperationStatus, SemanticsVersion, SourceValue};
use freshdex_core::value::{is_object, merge_source_values};
use itertools::Itertools;

use crate::array_patch::patch_arrays;
use crate::condition::detects_noop;
use crate::evaluator::{Evaluator, MemberMap};
use crate::source::{SourceMember, is_same_value, measure_source};

impl<'a> Evaluator<'a> {
    /// Applies `patch`, the members of `operation`, to the result of [`Self::upgrade_members`].
    ///
    /// Returns [`OperationStatus::Updated`], or why the row must stay as it was. The patched elements of arrays are added
    /// to `work_bytes`.
    pub fn merge_patch(
        &self,
        members: &mut MemberMap<'a>,
        patch: &[SourceMember<'a>],
        operation: &Operation<'_>,
        measure_old_row: impl FnOnce() -> Result<usize>,
        work_bytes: &mut usize,
    ) -> Result<OperationStatus> {
        let added_paths = &self.list_objects_without_fields(operation)?;
        let mut has_changed = !detects_noop(operation);
        let mut patch = self.rename_members(patch)?;
        if self.semantics >= SemanticsVersion::V3 {
            if operation.implied_objects.is_some() {
                // An array under an old dotted key must be patched, not removed.
                self.nest_dotted_keys(members, added_paths)?;
            }
            has_changed |= self.remove_patched_keys(members, &patch, added_paths)?;
        }
        if let Some(implied_objects) = operation.implied_objects
            && !patch_arrays(
                self,
                members,
                &mut patch,
                implied_objects,
                added_paths,
                work_bytes,
            )?
        {
            return Ok(OperationStatus::RowTooLarge);
        }
        for member in patch {
            has_changed |= self.merge_member(members, member)?;
        }
        if !has_changed {
            return Ok(OperationStatus::Noop);
        }
        self.nest_dotted_keys(members, added_paths)?;
        let new_members = Vec::from_iter(members.iter().map(|(&name, &value)| (name, value)));
        let source_bytes = measure_source(self.schema, &new_members);
        // A row that earlier semantics let grow past the limit accepts the patches that do not enlarge it.
        Ok(
            match source_bytes > MAX_DOCUMENT_BYTES && source_bytes > measure_old_row()? {
                true => OperationStatus::RowTooLarge,
                false => OperationStatus::Updated,
            },
        )
    }

    /// Returns the sorted paths of the objects without fields that dotted keys of the patch `operation` have named.
    ///
    /// A row from before [`SemanticsVersion::V4`] or `dynamic: true` can store such a key literally, and the patch replaces it.
    pub fn list_objects_without_fields(&self, operation: &Operation<'_>) -> Result<Vec<&'a str>> {
        let Some(json) =
            (operation.implied_objects).filter(|_| self.semantics >= SemanticsVersion::V4)
        else {
            return Ok(Vec::new());
        };
        let paths = JsonValue::parse_text(json)?;
        let paths = (paths.list_elements().iter())
            .filter_map(|path| self.schema.objects.get_key_value(path.get_scalar_text()?))
            .map(|(path, _)| path.as_str());
        Ok(paths
            .filter(|path| !self.schema.has_field_below(path, self.semantics))
            .sorted()
            .collect())
    }

    /// Returns the value of a member that has `old_value` after `patch`.
    pub fn merge_values(
        &self,
        old_value: SourceValue<'a>,
        patch: SourceValue<'a>,
    ) -> Result<SourceValue<'a>> {
        // The faster merge loses half of a surrogate pair.
        let has_escape = |value| matches!(value, SourceValue::Json(json) if json.contains(r"\u"));
        if is_object(old_value) && is_object(patch) && (has_escape(old_value) || has_escape(patch))
        {
            let mut node = self.parse_value(old_value)?;
            node.merge_patch(self.parse_value(patch)?);
            return Ok(node.to_value(self.arena));
        }
        let merged_json = merge_source_values(old_value, patch)?;
        Ok(merged_json.map_or(patch, |json| SourceValue::Json(self.arena.alloc_str(&json))))
    }

    /// Applies one member of a patch to `members`, and returns whether that changes a value.
    pub(crate) fn merge_member(
        &self,
        members: &mut MemberMap<'a>,
        (name, patch): SourceMember<'a>,
    ) -> Result<bool> {
        let Some(old_value) = members.insert(name, patch) else {
            return Ok(true);
        };
        members.insert(name, self.merge_values(old_value, patch)?);
        Ok(!is_same_value(old_value, members[&name], self.semantics)?)
    }
}
