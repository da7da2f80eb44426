//! Decodes a few operations at a time and prefetches what applying them will read.
//!
//! One patch has up to six dependent cache misses: hash slot, columns, key, payload bucket, entry and payload. Each
//! stage is issued for the whole window before the next one waits for it. Prefetching is only a hint: an earlier
//! operation of the window may still change the row.

use std::ops::Range;

use freshdex_core::operation::{
    MemberDecoder, MemberName, Operation, OperationDecoder, OperationKind,
};
use freshdex_core::{EntryId, Error, Result, RowId};
use smallvec::SmallVec;

use super::BatchContext;
use crate::directory::{DirectoryWriter, hash_key};
use crate::layout::{
    DOCUMENT_VERSION_COLUMN, FamilyId, KEY_COLUMN, Layout, MemberLayout, STATE_COLUMN,
};
use crate::memory::prefetch_bytes;
use crate::read::SourceMember;

const WINDOW_OPERATION_COUNT: usize = 32;

/// Appends the members of `decoder` in the order of their groups and, within a group, of its payload.
pub fn decode_members<'a>(
    decoder: MemberDecoder<'a>,
    layout: &Layout,
    members: &mut Vec<SourceMember<'a>>,
) -> Result<()> {
    let start = members.len();
    for member in decoder {
        let (name, value) = member?;
        if let MemberName::Mapped(member_id) = name
            && usize::from(member_id) >= layout.members.len()
        {
            return Err(Error::internal(format!(
                "member id {member_id} is not in the schema"
            )));
        }
        members.push((name, value));
    }
    members[start..].sort_unstable_by(|left, right| layout.compare_members(left.0, right.0));
    Ok(())
}

/// One operation of a window.
pub struct BatchItem<'a, 'window> {
    /// The operation's index in its batch.
    pub index: usize,
    pub operation: &'window Operation<'a>,
    pub key_hash: u64,
    /// In the order of [`decode_members`].
    pub members: &'window [SourceMember<'a>],
}

pub struct Window<'a> {
    /// The number of operations in earlier windows.
    first_index: usize,
    /// Each operation with its key's hash and its range of `members`.
    operations: Vec<(Operation<'a>, u64, Range<usize>)>,
    members: Vec<SourceMember<'a>>,
}

impl<'a> Window<'a> {
    pub fn new() -> Self {
        let members = Vec::with_capacity(6 * WINDOW_OPERATION_COUNT);
        Self {
            first_index: 0,
            operations: Vec::with_capacity(WINDOW_OPERATION_COUNT),
            members,
        }
    }

    /// Replaces the window by the next operations. Returns false at the end of the batch.
    pub fn decode_operations(
        &mut self,
        decoder: &mut OperationDecoder<'a>,
        layout: &Layout,
    ) -> Result<bool> {
        self.first_index += self.operations.len();
        self.operations.clear();
        self.members.clear();
        for operation in decoder.take(WINDOW_OPERATION_COUNT) {
            let (operation, start) = (operation?, self.members.len());
            decode_members(operation.members.clone(), layout, &mut self.members)?;
            let key_hash = hash_key(operation.key);
            self.operations
                .push((operation, key_hash, start..self.members.len()));
        }
        Ok(!self.operations.is_empty())
    }

    pub fn list_operations(&self) -> impl ExactSizeIterator<Item = BatchItem<'a, '_>> {
        self.operations
            .iter()
            .enumerate()
            .map(|(offset, (operation, key_hash, range))| BatchItem {
                index: self.first_index + offset,
                operation,
                key_hash: *key_hash,
                members: &self.members[range.clone()],
            })
    }

    pub fn prefetch_rows(&self, directory: &DirectoryWriter, context: BatchContext<'_>) {
        let view = directory.get_view();
        self.list_operations()
            .for_each(|item| view.prefetch_key_slot(item.key_hash));

        let common_columns = [
            KEY_COLUMN,
            STATE_COLUMN,
            DOCUMENT_VERSION_COLUMN,
            context.layout.get_delta_column(),
        ];
        let mut row_ids: SmallVec<[RowId; WINDOW_OPERATION_COUNT]> = SmallVec::new();
        let mut compared_groups: SmallVec<[(FamilyId, RowId); WINDOW_OPERATION_COUNT]> =
            SmallVec::new();
        for BatchItem {
            operation,
            key_hash,
            members,
            ..
        } in self.list_operations()
        {
            let Some(row_id) = view.predict_row(key_hash) else {
                continue;
            };
            row_ids.push(row_id);
            directory.prefetch_bookkeeping(row_id);
            let members = list_member_layouts(context.layout, members);
            if matches!(
                operation.kind,
                OperationKind::Update | OperationKind::Upsert
            ) {
                let columns = members.clone().flat_map(|member| &member.patch_columns);
                let columns = common_columns.iter().chain(columns);
                columns.for_each(|&column_id| view.prefetch_cell(column_id, row_id));
            } else {
                view.prefetch_row(row_id);
            }
            compared_groups
                .extend(members.filter_map(|member| Some((member.compared_family?, row_id))));
        }

        row_ids.iter().for_each(|&row_id| view.prefetch_key(row_id));
        compared_groups.sort_unstable();
        compared_groups.dedup();
        for groups in compared_groups.chunk_by(|left, right| left.0 == right.0) {
            let liveness = view.get_liveness(groups[0].0);
            let entries: SmallVec<[EntryId; WINDOW_OPERATION_COUNT]> = groups
                .iter()
                .filter_map(|&(_, row_id)| liveness.get_entry(row_id))
                .collect();
            let sources = &context.sources.get_family(groups[0].0).stored;
            sources.locate_payloads(&entries, |payload| {
                prefetch_bytes(payload.unwrap_or_default())
            });
        }
    }
}

fn list_member_layouts<'a>(
    layout: &'a Layout,
    members: &[SourceMember<'_>],
) -> impl Iterator<Item = &'a MemberLayout> + Clone {
    members.iter().filter_map(|(name, _)| match *name {
        MemberName::Mapped(member_id) => Some(layout.get_member(member_id)),
        MemberName::Unmapped(_) => None,
    })
}
