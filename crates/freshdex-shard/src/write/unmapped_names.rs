//! Remembers which unmapped members each row has, so that a patch that names all of them need not read their group.
//!
//! It is a cache of this replica, and is empty after opening. No result and no entry may depend on it.

use freshdex_core::RowId;
use freshdex_core::operation::{MemberDecoder, MemberName};
use indexmap::IndexSet;

use crate::memory::prefetch_line;
use crate::read::SourceMember;

/// Rewriting an unchanged group of up to this size costs less than reading it for a comparison.
pub const MAX_OVERWRITTEN_BYTES: usize = 512;
const UNKNOWN_LIST: u8 = u8::MAX;
/// Ends each name in a list. UTF-8 never has this byte.
const TERMINATOR: u8 = 0xFF;

#[derive(Default)]
pub struct UnmappedNames {
    /// Per row: the index in `lists`.
    list_indexes: Vec<u8>,
    /// The first distinct lists of names, each in payload order.
    lists: IndexSet<Box<[u8]>, foldhash::fast::RandomState>,
    list_buffer: Vec<u8>,
}

impl UnmappedNames {
    #[inline]
    pub fn prefetch_row(&self, row_id: RowId) {
        prefetch_line(self.list_indexes.as_ptr().wrapping_add(row_id as usize));
    }

    /// Returns whether the row is known to have exactly the unmapped names of `members`, in a short payload.
    #[inline]
    pub fn has_same_names(&self, row_id: RowId, members: &[SourceMember<'_>]) -> bool {
        let index = self.list_indexes.get(row_id as usize);
        let Some(list) = index.and_then(|&index| self.lists.get_index(index.into())) else {
            return false;
        };
        let remainder = members
            .iter()
            .try_fold(&list[..], |list, (name, _)| match name {
                MemberName::Mapped(_) => Some(list),
                MemberName::Unmapped(name) => list
                    .strip_prefix(name.as_bytes())?
                    .strip_prefix(&[TERMINATOR]),
            });
        remainder.is_some_and(<[u8]>::is_empty)
    }

    /// Must be called when a row's unmapped group gets a `payload` with other names, or an empty or a long one.
    pub fn record_payload(&mut self, row_id: RowId, payload: &[u8]) {
        let index = self.find_or_add_list(payload).unwrap_or(UNKNOWN_LIST);
        if self.list_indexes.len() <= row_id as usize {
            self.list_indexes.resize(row_id as usize + 1, UNKNOWN_LIST);
        }
        self.list_indexes[row_id as usize] = index;
    }

    pub fn truncate_rows(&mut self, row_id_bound: RowId) {
        self.list_indexes.truncate(row_id_bound as usize);
        self.list_indexes.shrink_to_fit();
    }

    fn find_or_add_list(&mut self, payload: &[u8]) -> Option<u8> {
        if !(1..=MAX_OVERWRITTEN_BYTES).contains(&payload.len()) {
            return None;
        }
        self.list_buffer.clear();
        for member in MemberDecoder::new(payload) {
            if let MemberName::Unmapped(name) = member.ok()?.0 {
                self.list_buffer.extend_from_slice(name.as_bytes());
                self.list_buffer.push(TERMINATOR);
            }
        }
        let list = &self.list_buffer[..];
        let index = match self.lists.get_index_of(list) {
            Some(index) => index,
            None if self.lists.len() < UNKNOWN_LIST.into() => self.lists.insert_full(list.into()).0,
            None => return None,
        };
        Some(index as u8)
    }
}
