//! A stored row as the earlier operations of a request will leave it.

use std::collections::{BTreeMap, BTreeSet};

use bumpalo::Bump;
use freshdex_core::Result;
use freshdex_core::operation::{MemberDecoder, Operation, SourceValue};
use freshdex_core::schema::MemberId;
use freshdex_core::search::SourceFilter;
use freshdex_row::{KeyState, MemberMap, RowReader};

use super::composite_index::ValueCounts;
use crate::Snapshot;
use crate::layout::{DOCUMENT_VERSION_COLUMN, FamilyId};
use crate::read::SourceMember;
use crate::write::BatchContext;
use crate::write::extension::CurrentRow;
use crate::write::stored_row::StoredRow;

/// What the earlier operations of a request have done to one key.
#[derive(Default)]
pub struct RowChanges {
    pub state: Option<KeyState>,
    /// Whether the stored row has been replaced or deleted.
    pub hides_stored_row: bool,
    /// Whether the whole row has been written.
    pub is_rewritten: bool,
    /// Each encoded as a list of one member, by its key.
    pub members: BTreeMap<String, Vec<u8>>,
    /// The size of `members`.
    pub written_bytes: usize,
    pub run: PatchRun,
    pub rewrites: GroupRewrites,
    /// Whether a script or a result will read the row, so that objects must be merged.
    pub is_read_later: bool,
    pub has_earlier_operation: bool,
    pub has_later_operation: bool,
    /// Whether a script may have patched a child since the whole row was last written.
    pub has_child_patches: bool,
    /// What scripts have added to the row.
    pub growth_bytes: u64,
    /// The maximum over the operations.
    pub first_value_counts: ValueCounts,
}

/// The large values that consecutive patches of a row have paid for. The shard evaluates such patches at once.
#[derive(Default)]
pub struct PatchRun {
    pub groups: BTreeSet<FamilyId>,
    pub inputs: BTreeSet<MemberId>,
}

/// What makes the large groups of a stored row due for a rewrite.
#[derive(Default)]
pub struct GroupRewrites {
    /// Those whose rewrite has been counted.
    pub counted_groups: BTreeSet<FamilyId>,
    /// By group, what patches have removed from it.
    pub removed_bytes: BTreeMap<FamilyId, usize>,
    pub patch_count: usize,
}

/// A stored row with [`RowChanges::members`].
pub struct ChangedRow<'a, 'view> {
    pub current: CurrentRow<'a, 'view>,
    pub members: &'a BTreeMap<String, Vec<u8>>,
    pub read_bytes: usize,
}

impl<'a> ChangedRow<'a, '_> {
    fn decode_member(&mut self, encoded: &'a [u8]) -> Result<Option<SourceMember<'a>>> {
        self.read_bytes += encoded.len();
        MemberDecoder::new(encoded).next().transpose()
    }

    pub fn read_members(&mut self) -> Result<Vec<SourceMember<'a>>> {
        let mut members: MemberMap<'a> = self.current.stored.read_renamed_members()?;
        for encoded in self.members.values() {
            members.extend(self.decode_member(encoded)?);
        }
        Ok(Vec::from_iter(members))
    }
}

impl<'a> RowReader<'a> for ChangedRow<'a, '_> {
    fn read_member(&mut self, name: &'a str) -> Result<Option<SourceValue<'a>>> {
        match self.members.get(name) {
            Some(encoded) => Ok(self.decode_member(encoded)?.map(|member| member.1)),
            None => self.current.read_member(name),
        }
    }

    fn read_source(&mut self, filter: &SourceFilter) -> Result<String> {
        let members = self.read_members()?;
        let evaluator = self.current.stored.get_evaluator();
        let source_json = evaluator.write_source(&members, filter, &mut self.read_bytes)?;
        self.read_bytes += source_json.len();
        Ok(source_json)
    }

    fn may_have_path_key(&mut self) -> Result<bool> {
        self.current.may_have_path_key()
    }
}

pub fn open_row<'a>(
    snapshot: &'a Snapshot,
    operation: &Operation<'_>,
    hides_stored_row: bool,
    members: &'a BTreeMap<String, Vec<u8>>,
    arena: &'a Bump,
) -> Result<ChangedRow<'a, 'a>> {
    let context = BatchContext {
        definition: snapshot.get_definition(),
        layout: snapshot.get_layout(),
        sources: snapshot.get_sources(),
        semantics: operation.semantics,
    };
    let view = snapshot.get_view();
    let row_id = snapshot
        .find_row(operation.key)
        .filter(|_| !hides_stored_row);
    let state = row_id.map_or(KeyState::Unknown, |row_id| KeyState::Exists {
        document_version: view.read_bits(DOCUMENT_VERSION_COLUMN, row_id),
        sequence_number: view.get_sequence_number(row_id),
    });
    Ok(ChangedRow {
        current: CurrentRow::open_row(StoredRow::new(context, view, row_id, arena), state, false)?,
        members,
        read_bytes: 0,
    })
}
