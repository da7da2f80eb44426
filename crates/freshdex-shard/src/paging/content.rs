//! The bytes of an opened table file, divided into regions.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};

use super::readahead::CHUNK_BYTES;
use super::{Priority, Readahead, Region};

/// The bytes that the readers of a table file see.
#[derive(Clone)]
pub struct FileContent {
    /// In file order. A region that neither queries nor patches read has no priority.
    regions: SmallVec<[(Option<Priority>, Arc<Region>); 2]>,
}

impl FileContent {
    pub(crate) fn for_index(content: Bytes, priority: Priority) -> Self {
        Self {
            regions: smallvec![(Some(priority), Arc::new(Region::new(content)))],
        }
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
