//! A mapped file whose pages can be replaced by a verified copy in anonymous memory, and back, at the same address.
//!
//! The kernel reads a mapped page from the disk again after each eviction, so verifying it proves nothing about later
//! reads. A private file mapping would not do either: truncating the file discards its copied pages too.

use std::io;
use std::sync::{Arc, OnceLock, Weak};

use freshdex_shard::{CopyState, FileReference};
use parking_lot::Mutex;

use super::pages::{HUGE_PAGE_BYTES, Pages};
use super::retired_copies::RetiredCopies;

/// The checksum reads each part of a copy while that is in the CPU's cache.
const COPY_STEP_BYTES: usize = 128 << 10;

/// The copy of a smaller file is never released, which saves one of the process's 65,530 mappings.
const MIN_RELEASABLE_BYTES: usize = 256 << 10;

/// Returns a copy of `source`, or `InvalidData` unless that has the content of `file`.
fn copy_file(
    source: &[u8],
    file: &FileReference,
    retired_copies: &RetiredCopies,
) -> io::Result<Pages> {
    let length = match source.len() {
        length @ ..HUGE_PAGE_BYTES => length,
        length => length.next_multiple_of(HUGE_PAGE_BYTES),
    };
    let mut hasher = crc32fast::Hasher::new();
    let pages = Pages::create_anonymous(length, |bytes| {
        for offset in (0..source.len()).step_by(COPY_STEP_BYTES) {
            if length >= HUGE_PAGE_BYTES && offset.is_multiple_of(HUGE_PAGE_BYTES) {
                retired_copies.free_page();
            }
            let range = offset..source.len().min(offset + COPY_STEP_BYTES);
            bytes[range.clone()].copy_from_slice(&source[range.clone()]);
            hasher.update(&bytes[range]);
        }
    })?;
    file.verify_checksum(source.len() as u64, hasher.finalize())
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.message))?;
    Ok(pages)
}

pub(super) struct CopyableMapping {
    pub memory: Pages,
    /// Set after the copy is in place, and cleared before it is released.
    pub copy_state: CopyState,
    /// The file's own pages while a releasable copy replaces them. Each change holds the lock.
    file_pages: Mutex<Option<Pages>>,
    /// Set by the first copy.
    retired_copies: OnceLock<Weak<RetiredCopies>>,
}

impl CopyableMapping {
    pub(super) fn new(memory: Pages) -> Self {
        Self {
            memory,
            copy_state: CopyState::default(),
            file_pages: Mutex::default(),
            retired_copies: OnceLock::new(),
        }
    }

    pub(super) fn is_releasable(&self) -> bool {
        self.memory.len() >= MIN_RELEASABLE_BYTES
    }

    /// Fails with `InvalidData` unless the mapping has the content of `file`.
    pub(super) fn create_copy(
        &self,
        file: &FileReference,
        retired_copies: &Arc<RetiredCopies>,
    ) -> io::Result<()> {
        let mut file_pages = self.file_pages.lock();
        if self.copy_state.is_copied() {
            return Ok(());
        }
        // A paged file would be read page by page.
        self.memory.enable_readahead()?;
        let copy = copy_file(&self.memory, file, retired_copies)?;
        self.retired_copies
            .get_or_init(|| Arc::downgrade(retired_copies));
        if self.is_releasable() {
            // The duplicate would inherit a lock.
            self.memory.unlock_pages()?;
            *file_pages = Some(self.memory.duplicate_file_mapping()?);
        }
        // SAFETY: the copy has the bytes of the mapping, unless the disk has altered the file, as it can under any mapping.
        unsafe { copy.replace_pages(&self.memory) };
        self.copy_state.mark_copied();
        Ok(())
    }

    /// Does nothing while the copy is being created or is pinned.
    pub(super) fn release_copy(&self) {
        if let Some(mut file_pages) = self.file_pages.try_lock()
            && let Some(pages) = file_pages.take_if(|_| self.copy_state.try_release_copy())
        {
            // SAFETY: as in `create_copy`.
            unsafe { pages.replace_pages(&self.memory) };
        }
    }

    /// Unmaps the file, and retires its copy.
    pub(super) fn close_mapping(self) {
        if let Some(retired_copies) = self.retired_copies.get().and_then(Weak::upgrade)
            && self.copy_state.is_copied()
        {
            retired_copies.add_copy(self.memory);
        }
    }
}
