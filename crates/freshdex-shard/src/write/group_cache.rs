//! Keeps large groups decoded, and their members parsed, for the later operations of a batch.
//!
//! A script between two patches of a row ends their combined evaluation, and each patch would parse the stored object
//! again. The content depends only on the batch, so every replica has the same misses and is charged the same work.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bumpalo::Bump;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::operation::{MemberDecoder, MemberName};
use freshdex_core::{Result, RowId, Version};

use super::large_patch::StoredMember;
use super::stored_row::StoredRow;
use crate::layout::FamilyId;
use crate::read::SourceMember;

/// The cache then needs about the memory of one patch of the largest row.
const MAX_CACHED_BYTES: usize = MAX_DOCUMENT_BYTES;
/// This also bounds the number of entries.
const MIN_GROUP_BYTES: usize = 8 << 10;

struct DecodedGroup<'a> {
    members: Vec<SourceMember<'a>>,
    /// By index in `members`.
    parsed_members: BTreeMap<usize, StoredMember<'a>>,
}

self_cell::self_cell!(
    struct OwnedGroup {
        owner: Bump,
        #[covariant]
        dependent: DecodedGroup,
    }
);

struct CacheEntry {
    version: Version,
    payload_bytes: usize,
    /// The index of the batch's last operation on the row.
    last_index: usize,
    group: OwnedGroup,
}

pub enum CacheLookup<'a> {
    Found(&'a StoredMember<'a>),
    /// The member's group lacks it.
    Absent,
    /// The cache does not take the member's group.
    Uncached,
}

#[derive(Default)]
pub struct GroupCache {
    entries: BTreeMap<(RowId, FamilyId), CacheEntry>,
    /// The index of the current operation in its batch.
    pub current_index: usize,
    /// The index of the last operation with the key of the current one.
    pub last_index: usize,
}

impl GroupCache {
    pub fn find_member(
        &mut self,
        row: &mut StoredRow<'_, '_>,
        name: MemberName<'_>,
    ) -> Result<CacheLookup<'_>> {
        let Some(entry) = self.load_group(row, row.context.layout.get_group(name))? else {
            return Ok(CacheLookup::Uncached);
        };
        let members = &entry.group.borrow_dependent().members;
        let Ok(index) = members.binary_search_by(|member| member.0.cmp(&name)) else {
            return Ok(CacheLookup::Absent);
        };
        entry.group.with_dependent_mut(|arena, group| {
            if let Entry::Vacant(entry) = group.parsed_members.entry(index) {
                entry.insert(StoredMember::parse_value(
                    row,
                    group.members[index].1,
                    arena,
                )?);
            }
            Result::<()>::Ok(())
        })?;
        Ok(CacheLookup::Found(
            &entry.group.borrow_dependent().parsed_members[&index],
        ))
    }

    fn load_group(
        &mut self,
        row: &mut StoredRow<'_, '_>,
        family_id: FamilyId,
    ) -> Result<Option<&mut CacheEntry>> {
        let Some(entry_id) = row.find_entry(family_id) else {
            return Ok(None);
        };
        let key = (entry_id.row_id, family_id);
        if let Some(entry) = self
            .entries
            .get(&key)
            .filter(|entry| entry.version == entry_id.version)
        {
            row.record_cached_group(family_id, entry.payload_bytes);
            return Ok(self.entries.get_mut(&key));
        }
        let payload = row.read_group(family_id)?.payload;
        if self.current_index == self.last_index || payload.len() < MIN_GROUP_BYTES {
            return Ok(None);
        }
        self.entries
            .retain(|&other, entry| other != key && entry.last_index > self.current_index);
        let cached_bytes: usize = self.entries.values().map(|entry| entry.payload_bytes).sum();
        if cached_bytes > 0 && cached_bytes + payload.len() > MAX_CACHED_BYTES {
            return Ok(None);
        }
        let group = OwnedGroup::try_new(Bump::new(), |arena| {
            let members =
                MemberDecoder::new(arena.alloc_slice_copy(payload)).collect::<Result<_>>();
            members.map(|members| DecodedGroup {
                members,
                parsed_members: BTreeMap::new(),
            })
        })?;
        Ok(Some(self.entries.entry(key).or_insert(CacheEntry {
            version: entry_id.version,
            payload_bytes: payload.len(),
            last_index: self.last_index,
            group,
        })))
    }
}
