//! The earlier versions of a schema.
//!
//! A schema only grows: fields, members and inputs are appended, so an id never changes its meaning. The schema records
//! what each change replaced, which determines every earlier version and the storage layout.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::schema::{FieldKind, MemberId};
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
}

impl Schema {
    #[inline]
    pub fn get_version(&self) -> SchemaVersion {
        self.changes.len() as SchemaVersion
    }

    /// Returns the record of a change that has not altered anything yet.
    pub fn create_empty_change(&self) -> SchemaChange {
        SchemaChange {
            field_count: self.fields.len(),
            member_count: self.members.len(),
            ..SchemaChange::default()
        }
    }

    /// Restores the fields and members of `version`.
    pub fn revert_to_version(&mut self, version: SchemaVersion) {
        for change in self.changes.drain(version as usize..).rev() {
            self.fields.truncate(change.field_count);
            self.members.truncate(change.member_count);
            for (member_id, input_count) in change.input_counts {
                self.members[usize::from(member_id)]
                    .inputs
                    .truncate(input_count);
            }
            for (field_id, kind) in change.field_kinds {
                self.fields[usize::from(field_id)].kind = kind;
            }
        }
    }
}
