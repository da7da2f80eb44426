//! Selects the rows, and the members of those, that the dry run of a batch needs.

use std::collections::BTreeSet;

use freshdex_core::Schema;
use freshdex_core::json::JsonValue;
use freshdex_row::{has_point_object, may_have_point_object};
use freshdex_script::Script;

use super::item::ItemRequest;
use super::{InlineScript, validate_document};

/// Beyond this many members, whole sources are read.
const MAX_READ_MEMBER_COUNT: usize = 64;

/// The rows that must be read before a batch is parsed again.
#[derive(Clone, Default, PartialEq)]
pub struct RowRequest {
    pub keys: BTreeSet<String>,
    /// Those of `keys` that a script with an unmapped value changes. Their sources are read first.
    pub scripted_keys: BTreeSet<String>,
    /// Those whose script a dry run has skipped, and which is likely to add a field. Their sources precede even those, and
    /// they have a limit of work of their own.
    pub priority_keys: BTreeSet<String>,
    /// The members that the batch's scripts use.
    pub member_names: BTreeSet<String>,
    pub needs_whole_sources: bool,
    /// Whether the versions of remembered deletes can decide what an item writes.
    pub needs_deletes: bool,
}

impl RowRequest {
    /// Returns the members to read, or `None` for all.
    pub fn get_read_members(&self) -> Option<&BTreeSet<String>> {
        (!self.needs_whole_sources).then_some(&self.member_names)
    }

    /// Gives priority to the row of `item`, whose script the dry run has skipped, if that is likely to add a field.
    pub(super) fn add_skipped_script(&mut self, schema: &Schema, item: ItemRequest<'_>) {
        let is_unmapped = |upsert: JsonValue<'_>| {
            validate_document(schema, item.semantics, &upsert.to_string()).is_err()
        };
        if let Some(parts) = item.parse_update()
            && let Some(Ok(inline)) = parts.script.as_ref().map(InlineScript::parse_value)
            && (inline.predicts_new_field(schema, item.semantics)
                || parts.upsert.is_some_and(is_unmapped))
        {
            self.priority_keys.insert(item.key.to_owned());
        }
    }

    /// Requests the sources if `item` patches a point, because that patch is valid only together with the stored point.
    #[inline]
    pub(super) fn add_point_patch(&mut self, schema: &Schema, item: ItemRequest<'_>) {
        let body_members = item.source.get(1..).unwrap_or_default();
        if !self.needs_whole_sources
            && let Some(first_object) = body_members.find('{').map(|start| &body_members[start..])
            && may_have_point_object(schema, first_object.as_bytes())
            && let Some(patch) = item.parse_update().and_then(|parts| parts.patch)
        {
            self.needs_whole_sources = has_point_object(schema, &patch.to_string());
        }
    }

    pub(super) fn add_script(&mut self, schema: &Schema, item: ItemRequest<'_>, script: &Script) {
        // The version depends on earlier deletes, and on whether an earlier patch is a `noop`.
        if item.index > 0 && item.source.contains("_version") {
            self.needs_deletes = true;
            self.needs_whole_sources = true;
        }
        // No source has this member, so a script that names none runs on an empty object.
        if self.member_names.is_empty() {
            self.member_names.insert("_id".to_owned());
        }
        match script.list_used_members(schema) {
            Some(names) if self.member_names.len() <= MAX_READ_MEMBER_COUNT => {
                for name in names {
                    if !self.member_names.contains(name) {
                        self.member_names.insert(name.to_owned());
                    }
                }
            }
            _ => self.needs_whole_sources = true,
        }
    }
}
