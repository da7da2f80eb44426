//! The earlier versions of a schema.
//!
//! Fields and members are only appended, so an id never changes its meaning. So are inputs, except by a
//! [rebuild](super::rebuild). The schema records what each change replaced, which determines every earlier version and
//! the storage layout.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::encoding::{deserialize_added_member, is_default};
use super::rebuild::Replacement;
use crate::schema::{FieldKind, MemberId, ObjectMapping};
use crate::{FieldId, Schema};

/// The number of changes since the index was created.
pub type SchemaVersion = u32;

/// The state before one change of a schema.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SchemaChange {
    pub field_count: usize,
    pub member_count: usize,
    /// The input counts of the members whose values are indexed differently after the change.
    pub input_counts: BTreeMap<MemberId, usize>,
    /// The fields that got another `ignore_above`.
    pub field_kinds: BTreeMap<FieldId, FieldKind>,
    /// The objects that were added, or got another `dynamic`.
    pub objects: BTreeMap<String, Option<ObjectMapping>>,
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub replacement: Option<Box<Replacement>>,
}

impl Schema {
    #[inline]
    pub fn get_version(&self) -> SchemaVersion {
        self.changes.len() as SchemaVersion
    }

    /// Returns the first version in which a member has the input at `input_index`.
    pub fn find_input_version(&self, member_id: MemberId, input_index: usize) -> SchemaVersion {
        let input = &self.members[usize::from(member_id)].inputs[input_index];
        let mut position = Some(input_index);
        let lacks_input = |previous: &SchemaChange| {
            if let Some(inputs) =
                (previous.replacement.as_ref()).and_then(|parts| parts.inputs.get(&member_id))
            {
                position = inputs.iter().position(|other| other == input);
            }
            let count = previous.input_counts.get(&member_id).unwrap_or(&usize::MAX);
            usize::from(member_id) >= previous.member_count
                || position.is_none_or(|index| index >= *count)
        };
        let last_version = self.changes.iter().rposition(lacks_input);
        last_version.map_or(0, |version| version as SchemaVersion + 1)
    }

    /// Returns the record of a change that has not altered anything yet.
    pub fn create_empty_change(&self) -> SchemaChange {
        SchemaChange {
            field_count: self.fields.len(),
            member_count: self.members.len(),
            ..SchemaChange::default()
        }
    }

    /// Runs `change` as the schema's next version. There is none if it fails or alters nothing.
    pub fn apply_change<T, E>(
        &mut self,
        change: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let version = self.get_version();
        self.changes.push(self.create_empty_change());
        let result = change(self);
        if result.is_err() || self.changes.last() == Some(&self.create_empty_change()) {
            self.revert_to_version(version);
        }
        result
    }

    /// Restores the fields, members and objects of `version`, which are all that applying an operation depends on.
    pub fn revert_to_version(&mut self, version: SchemaVersion) {
        self.unpack_replacements(version);
        self.revert_changes(version);
    }

    /// Like [`Self::revert_to_version`], but leaves empty what the replacements have packed.
    pub(super) fn revert_changes(&mut self, version: SchemaVersion) {
        for change in self.changes.split_off(version as usize).into_iter().rev() {
            self.field_index
                .truncate_entries(&mut self.fields, change.field_count);
            self.member_index
                .truncate_entries(&mut self.members, change.member_count);
            for (member_id, input_count) in change.input_counts {
                self.members[usize::from(member_id)]
                    .inputs
                    .truncate(input_count);
            }
            for (field_id, kind) in change.field_kinds {
                self.fields[usize::from(field_id)].kind = kind;
            }
            if let Some(replacement) = change.replacement {
                self.revert_replacement(*replacement);
            }
            for (path, object) in change.objects {
                match object {
                    Some(object) => self.objects.insert(path, object),
                    None => self.objects.remove(&path),
                };
            }
        }
    }
}
