//! The bytes of an opened table file, divided into regions.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::Result;
use smallvec::{SmallVec, smallvec};

use super::readahead::CHUNK_BYTES;
use super::{Priority, Readahead, Region};
use crate::{CopyState, FileReference};

/// The bytes that the readers of a table file see.
#[derive(Clone)]
pub struct FileContent {
    /// In file order. A region that neither queries nor patches read has no priority.
    regions: SmallVec<[(Option<Priority>, Arc<Region>); 2]>,
    pub copy_state: CopyState,
}

impl FileContent {
    pub(crate) fn for_index(content: Bytes, priority: Priority) -> Self {
        Self {
            regions: smallvec![(Some(priority), Arc::new(Region::new(content)))],
            copy_state: CopyState::default(),
        }
    }

    pub(crate) fn with_copy_state(self, copy_state: CopyState) -> Self {
        Self { copy_state, ..self }
    }

    /// `payloads` is a prefix of `content`.
    pub(crate) fn for_stored_segment(
        content: Bytes,
        payloads: Arc<Region>,
        priority: Option<Priority>,
    ) -> Self {
        let entries = content.slice(payloads.get_size_bytes()..);
        let mut file = Self::for_index(entries, Priority::Index);
        if payloads.get_size_bytes() > 0 {
            file.regions.insert(0, (priority, payloads));
        }
        file
    }

    pub(super) fn list_queried_regions(&self) -> impl Iterator<Item = (Priority, &Arc<Region>)> {
        let regions = self.regions.iter();
        regions.filter_map(|(priority, region)| Some(((*priority)?, region)))
    }

    /// Fails unless the bytes have the checksum of `file`.
    pub(crate) fn verify_file(&self, file: &FileReference) -> Result<()> {
        let checksum = self.extend_checksum(0, 0..file.size_bytes as usize);
        file.verify_checksum(file.size_bytes, checksum)
    }

    /// Continues the CRC-32 `checksum` with the bytes of `range`, and leaves the page cache as it was.
    pub fn extend_checksum(&self, checksum: u32, mut range: Range<usize>) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
        for (_, region) in &self.regions {
            let size_bytes = region.get_size_bytes();
            let part = range.start.min(size_bytes)..range.end.min(size_bytes);
            range = range.start - part.start..range.end - part.end;
            let mut readahead = Readahead::new(region, part.clone());
            for chunk in region.get_bytes()[part].chunks(CHUNK_BYTES) {
                readahead.announce_read(chunk);
                hasher.update(chunk);
            }
        }
        hasher.finalize()
    }
}
