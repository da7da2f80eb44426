//! An unbounded array of atomic words that never moves an element.
//!
//! Segments double in size and are allocated at their first write, so an unused array costs no memory and growth
//! never copies. A word that was never written is zero.

use std::sync::atomic::AtomicUsize;

use memmap2::MmapMut;
use parking_lot::Mutex;

use super::prefetch_line;
use super::sync::{AtomicPtr, AtomicU64, Ordering, get_zero_words};

const FIRST_SEGMENT_BITS: u32 = 6;
/// Segment `n` has `2^n` words, so those below [`FIRST_SEGMENT_BITS`] are unused.
pub(super) const SEGMENT_COUNT: usize = 33;
pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

#[expect(
    dead_code,
    reason = "the fields own the memory that `AtomicArray::segments` points to"
)]
pub(super) enum Allocation {
    Heap(Vec<AtomicU64>),
    Mapped(MmapMut),
}

/// Words indexed by `u32`. Loads acquire and stores release.
pub struct AtomicArray {
    segments: [AtomicPtr<AtomicU64>; SEGMENT_COUNT],
    allocations: Mutex<Vec<Allocation>>,
}

impl Default for AtomicArray {
    fn default() -> Self {
        Self {
            segments: std::array::from_fn(|_| AtomicPtr::default()),
            allocations: Mutex::default(),
        }
    }
}

/// Returns the segment of `index` and its offset in that segment.
#[inline(always)]
pub(super) fn locate_word(index: u32) -> (usize, usize) {
    let position = u64::from(index) + (1 << FIRST_SEGMENT_BITS);
    let segment = position.ilog2() as usize;
    (segment, position as usize ^ get_segment_length(segment))
}

#[inline]
pub(super) fn get_segment_length(segment: usize) -> usize {
    1 << segment
}

impl AtomicArray {
    /// Returns the words from `index` to the end of its segment, which is a multiple of 64, if they are allocated.
    #[inline(always)]
    pub fn get_words(&self, index: u32) -> Option<&[AtomicU64]> {
        let (segment, offset) = locate_word(index);
        let start = self.segments[segment].load(Ordering::Acquire);
        // SAFETY: a published segment has `get_segment_length` initialized words, more than `offset`, and lives as
        // long as `self`.
        (!start.is_null()).then(|| unsafe {
            std::slice::from_raw_parts(start.add(offset), get_segment_length(segment) - offset)
        })
    }

    /// Returns a word to load from. Without a segment that is a constant zero, which later stores do not change.
    #[inline(always)]
    pub fn find_word(&self, index: u32) -> &AtomicU64 {
        let (segment, offset) = locate_word(index);
        let start = self.segments[segment].load(Ordering::Acquire);
        if start.is_null() {
            std::hint::cold_path();
            return &get_zero_words()[0];
        }
        // SAFETY: as in `get_words`. Indexing its slice would add a bounds check to every read of the directory.
        unsafe { &*start.add(offset) }
    }

    #[inline(always)]
    pub fn load_word(&self, index: u32) -> u64 {
        self.find_word(index).load(Ordering::Acquire)
    }

    /// Loads consecutive words from `index` on, and locates each segment once.
    #[inline]
    pub fn load_words(&self, mut index: u32, mut output: &mut [u64]) {
        while !output.is_empty() {
            let words = self.get_words(index).unwrap_or_default();
            let (values, remainder) = output.split_at_mut(words.len().clamp(1, output.len()));
            values[0] = 0;
            values
                .iter_mut()
                .zip(words)
                .for_each(|(value, word)| *value = word.load(Ordering::Acquire));
            index += values.len() as u32;
            output = remainder;
        }
    }

    #[inline(always)]
    pub fn store_word(&self, index: u32, value: u64) {
        let words = self
            .get_words(index)
            .unwrap_or_else(|| self.allocate_segment(index));
        words[0].store(value, Ordering::Release);
    }

    #[inline(always)]
    pub fn prefetch_word(&self, index: u32) {
        prefetch_line(self.find_word(index));
    }

    #[cold]
    fn allocate_segment(&self, index: u32) -> &[AtomicU64] {
        let (segment, _) = locate_word(index);
        let mut allocations = self.allocations.lock();
        if self.segments[segment].load(Ordering::Acquire).is_null() {
            let (start, allocation) = allocate_words(get_segment_length(segment));
            allocations.push(allocation);
            self.segments[segment].store(start, Ordering::Release);
        }
        self.get_words(index)
            .expect("the segment was published under the lock")
    }
}

/// Returns the first of `word_count` zeroed words, and their owner.
///
/// Large allocations are aligned alike, so the cells of one row in all columns would compete for one cache set. Each
/// allocation therefore starts at another offset.
pub(super) fn allocate_words(word_count: usize) -> (*mut AtomicU64, Allocation) {
    const LINE_WORD_COUNT: usize = 8;
    /// Odd, so that consecutive allocations get distinct sets at every cache level.
    const OFFSET_STEP_LINE_COUNT: usize = 37;
    const MAX_OFFSET_LINE_COUNT: usize = 1024;
    static ALLOCATION_COUNT: AtomicUsize = AtomicUsize::new(0);

    let mut offset = 0;
    if word_count >= 4 * MAX_OFFSET_LINE_COUNT * LINE_WORD_COUNT {
        let line_count = ALLOCATION_COUNT.fetch_add(1, Ordering::Relaxed) * OFFSET_STEP_LINE_COUNT;
        offset = line_count % MAX_OFFSET_LINE_COUNT * LINE_WORD_COUNT;
    }
    if let Some(mut mapping) = map_huge_pages(word_count * size_of::<u64>()) {
        return (
            mapping
                .as_mut_ptr()
                .cast::<AtomicU64>()
                .wrapping_add(offset),
            Allocation::Mapped(mapping),
        );
    }
    let mut words: Vec<_> = (0..offset + word_count)
        .map(|_| AtomicU64::new(0))
        .collect();
    (
        words.as_mut_ptr().wrapping_add(offset),
        Allocation::Heap(words),
    )
}

/// Maps `size_bytes` in huge pages and one more huge page's worth in small ones. Each becomes resident when it is
/// written. Returns `None` below the size of a huge page.
fn map_huge_pages(size_bytes: usize) -> Option<MmapMut> {
    if size_bytes < HUGE_PAGE_BYTES {
        return None;
    }
    let mapping = MmapMut::map_anon(size_bytes + HUGE_PAGE_BYTES).ok()?;
    // The allocator does not see this memory.
    freshdex_runtime::record_allocation(size_bytes as i64);
    // Without transparent huge pages the advice fails, and only the TLB miss rate differs.
    #[cfg(target_os = "linux")]
    let _ = mapping.advise_range(memmap2::Advice::HugePage, 0, size_bytes);
    Some(mapping)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_returns_stored_word_or_zero_in_heap_and_mapped_segments() {
        let array = AtomicArray::default();
        let indexes = [0, 63, 64, 191, 192, 1 << 20];
        indexes
            .iter()
            .for_each(|&index| array.store_word(index, u64::from(index) + 1));
        for index in indexes {
            assert_eq!(array.load_word(index), u64::from(index) + 1);
        }
        assert_eq!(
            [1, 5000, (1 << 20) + 1, u32::MAX].map(|index| array.load_word(index)),
            [0; 4]
        );
        let mut words = [1; 500];
        array.load_words(60, &mut words);
        assert!(
            (60..)
                .zip(words)
                .all(|(index, word)| word == array.load_word(index))
        );
        assert_eq!(array.get_words(128).unwrap().len(), 64);
    }
}
