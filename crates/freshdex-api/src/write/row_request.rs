//! Selects the rows, and the members of those, that the dry run of a batch needs.

use std::collections::{BTreeMap, BTreeSet};

use freshdex_core::Schema;
use freshdex_core::json::JsonValue;
use freshdex_core::operation::Condition;
use freshdex_script::Script;

use super::dry_run::{ItemRequest, RowPriority, UpdateParts};
use super::{InlineScript, validate_document};

/// Beyond this many members, whole sources are read.
const MAX_READ_MEMBER_COUNT: usize = 64;

/// The rows that must be read before a batch is parsed again.
#[derive(Clone, Default, PartialEq)]
pub struct RowRequest {
    pub keys: BTreeSet<String>,
    /// Rows that are only searched for dotted keys, unless they are in `keys` too. They never displace one of `keys` from
    /// the limits of the read or of the dry run.
    pub optional_keys: BTreeSet<String>,
    /// Those of `keys` that a script with an unmapped value changes. Their sources are read first.
    pub scripted_keys: BTreeSet<String>,
    /// Those of `keys` whose sources precede even those.
    pub priorities: BTreeMap<String, RowPriority>,
    /// The text of each script that has given a row [`RowPriority::FirstPredicted`].
    skipped_scripts: BTreeSet<String>,
    /// The members that the batch's scripts use.
    pub member_names: BTreeSet<String>,
    pub needs_whole_sources: bool,
    /// Whether the versions of remembered deletes can decide what an item writes.
    pub needs_deletes: bool,
    /// During an upgrade, the condition of each upsert with an external version, by its key and the lowest `_version`
    /// that it conflicts with.
    pub upsert_conditions: BTreeMap<(String, u64), Condition>,
}

impl RowRequest {
    pub(super) fn has_keys(&self) -> bool {
        !self.keys.is_empty() || !self.optional_keys.is_empty()
    }

    /// Returns the members to read, or `None` for all.
    pub fn get_read_members(&self) -> Option<&BTreeSet<String>> {
        (!self.needs_whole_sources).then_some(&self.member_names)
    }

    /// Raises the priority of the row of `item`, whose script the dry run has skipped, if that is likely to add a field.
    pub(super) fn add_skipped_script(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
    ) -> Option<()> {
        let body = JsonValue::parse_source(item.source).ok()?;
        let parts = UpdateParts::from_body(&body, item);
        let script = parts.script?;
        let has_unmapped_input =
            (parts.upsert.filter(|_| parts.is_upsert_scripted)).is_some_and(|upsert| {
                validate_document(schema, item.semantics, &upsert.to_string()).is_err()
            });
        if has_unmapped_input
            || (InlineScript::parse_value(script).ok()?).predicts_new_field(schema, item.semantics)
        {
            let text = (script
                .find_member("source")
                .or(script.find_member("inline")))
            .unwrap_or(script);
            let priority = match self.skipped_scripts.insert(text.to_string()) {
                true => RowPriority::FirstPredicted,
                false => RowPriority::Predicted,
            };
            let entry = self
                .priorities
                .entry(item.key.to_owned())
                .or_insert(priority);
            *entry = priority.max(*entry);
        }
        Some(())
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
