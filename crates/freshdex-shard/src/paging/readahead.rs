//! Sequential reads of a paged region, in which each page would otherwise wait for the disk by itself.

use std::collections::VecDeque;
use std::ops::Range;

use super::region::{Region, evict_pages, measure_cached_fraction, request_pages};

pub(super) const CHUNK_BYTES: usize = 512 << 10;
/// The reads of queries queue behind at most this much of one scan.
const LEAD_BYTES: usize = 2 << 20;
/// A scan may announce a batch of payloads before it reads the first.
const LAG_BYTES: usize = 16 << 20;

/// Requests the pages ahead of a reader. Behind it, and when it is dropped, it evicts the chunks that were mostly absent
/// before, so that a scan displaces almost nothing.
pub struct Readahead<'a> {
    /// Empty if the region is resident.
    unrequested: &'a [u8],
    /// Oldest first.
    borrowed_chunks: VecDeque<&'a [u8]>,
}

impl<'a> Readahead<'a> {
    pub fn new(region: &'a Region, range: Range<usize>) -> Self {
        Self {
            unrequested: match region.is_paged() {
                true => &region.get_bytes()[range],
                false => &[],
            },
            borrowed_chunks: VecDeque::new(),
        }
    }

    /// Announces a read of `bytes`, which follow those of earlier calls in the region's file.
    #[inline]
    pub fn announce_read(&mut self, bytes: &[u8]) {
        if !self.unrequested.is_empty() && !bytes.is_empty() {
            self.move_window(bytes.as_ptr().addr(), bytes.len());
        }
    }

    fn move_window(&mut self, address: usize, length: usize) {
        while !self.unrequested.is_empty()
            && self.unrequested.as_ptr().addr() < address + length + LEAD_BYTES
        {
            let chunk_bytes = self.unrequested.len().min(CHUNK_BYTES);
            let (chunk, remainder) = self.unrequested.split_at(chunk_bytes);
            self.unrequested = remainder;
            let is_skipped = remainder.as_ptr().addr() <= address;
            if !is_skipped {
                self.request_chunk(chunk);
            }
        }
        let is_passed = |chunk: &mut &[u8]| chunk.as_ptr().addr() + LAG_BYTES < address;
        while let Some(chunk) = self.borrowed_chunks.pop_front_if(is_passed) {
            evict_pages(chunk);
        }
    }

    fn request_chunk(&mut self, chunk: &'a [u8]) {
        let cached_fraction = measure_cached_fraction(chunk);
        if cached_fraction < 0.5 {
            self.borrowed_chunks.push_back(chunk);
        }
        if cached_fraction < 1.0 {
            request_pages(chunk);
        }
    }
}

impl Drop for Readahead<'_> {
    fn drop(&mut self) {
        self.borrowed_chunks.drain(..).for_each(evict_pages);
    }
}
