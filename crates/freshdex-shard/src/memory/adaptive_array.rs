//! An unbounded array of atomic words whose memory follows the number of nonzero ones.
//!
//! It has the segments of an [`AtomicArray`](super::AtomicArray), but each starts *sparse*: as one pointer per chunk
//! of 64 words, to a bitmap and the words that it selects. A segment with enough words becomes dense, and stays so.
//!
//! Invariant: a chunk or a segment that was replaced is not written again. A reader that has loaded its pointer
//! therefore sees values that were current at that load or later.

use std::collections::BTreeMap;
use std::ptr::{self, NonNull};

use parking_lot::Mutex;

use super::atomic_array::{
    Allocation, HUGE_PAGE_BYTES, SEGMENT_COUNT, allocate_words, get_segment_length, locate_word,
};
use super::sync::{
    AtomicPtr, AtomicU64, Ordering, get_zero_words, track_allocation, track_deallocation,
    track_read,
};
use super::{CACHE_LINE_BYTES, list_bits, prefetch_line};

const CHUNK_WORD_COUNT: usize = 64;
/// A chunk with more words gets all of them, which bounds the copies of a sequential fill.
const MAX_PARTIAL_WORD_COUNT: u32 = 8;
/// A segment becomes dense once that takes at most this many words per word of its chunks.
const MAX_DENSE_WORDS_PER_WORD: usize = 32;
/// Is set in the pointer to a dense segment.
const DENSE_TAG: usize = 1;

/// Receives the words of a partial chunk.
pub type WordBuffer = Option<[AtomicU64; CHUNK_WORD_COUNT]>;

/// The words that a chunk stores.
#[derive(Clone, Copy, Default)]
struct Chunk<'a> {
    bitmap: u64,
    words: &'a [AtomicU64],
}

impl<'a> Chunk<'a> {
    /// # Safety
    /// `start` is null, or is the result of [`Self::copy_with_word`] and is not freed during `'a`.
    #[inline]
    unsafe fn from_pointer(start: *const AtomicU64) -> Self {
        if start.is_null() {
            return Self::default();
        }
        track_read(start);
        // SAFETY: the allocation is alive, and has the bitmap and one word per bit.
        unsafe {
            let bitmap = (*start).load(Ordering::Relaxed);
            let words = std::slice::from_raw_parts(start.add(1), bitmap.count_ones() as usize);
            Self { bitmap, words }
        }
    }

    #[inline]
    fn find_word(self, offset: usize) -> Option<&'a AtomicU64> {
        let bit = 1 << (offset % CHUNK_WORD_COUNT);
        (self.bitmap & bit != 0)
            .then(|| &self.words[(self.bitmap & (bit - 1)).count_ones() as usize])
    }

    /// Stores the words at their offsets in `output`.
    #[inline]
    fn expand_words(self, output: &[AtomicU64]) {
        for (offset, word) in list_bits(self.bitmap).zip(self.words) {
            output[offset as usize].store(word.load(Ordering::Acquire), Ordering::Relaxed);
        }
    }

    /// Allocates a chunk that also has `value` at `new_offset`. Returns its start and its word count.
    fn copy_with_word(self, new_offset: usize, value: u64) -> (*mut AtomicU64, usize) {
        let mut bitmap = self.bitmap | 1 << new_offset;
        if bitmap.count_ones() > MAX_PARTIAL_WORD_COUNT {
            bitmap = u64::MAX;
        }
        let load_value = |offset: u32| match self.find_word(offset as usize) {
            Some(word) => word.load(Ordering::Relaxed),
            None if offset as usize == new_offset => value,
            None => 0,
        };
        let word_count = bitmap.count_ones() as usize;
        let mut words = Vec::with_capacity(1 + word_count);
        words.push(AtomicU64::new(bitmap));
        words.extend(list_bits(bitmap).map(load_value).map(AtomicU64::new));
        let start = Box::into_raw(words.into_boxed_slice()).cast::<AtomicU64>();
        track_allocation(start);
        (start, word_count)
    }
}

/// Owns the result of [`Chunk::copy_with_word`].
pub struct OwnedChunk(NonNull<AtomicU64>);

// SAFETY: it owns a boxed slice of atomics, and only frees it.
unsafe impl Send for OwnedChunk {}
// SAFETY: a shared reference gives no access.
unsafe impl Sync for OwnedChunk {}

impl Drop for OwnedChunk {
    fn drop(&mut self) {
        let start = self.0.as_ptr();
        // SAFETY: `self` is the only owner of this boxed slice, whose length follows from its bitmap.
        unsafe {
            let length = 1 + Chunk::from_pointer(start).words.len();
            track_deallocation(&Box::from_raw(ptr::slice_from_raw_parts_mut(start, length)));
        }
    }
}

/// Owns its chunks.
pub struct SparseSegment {
    chunks: Vec<AtomicPtr<AtomicU64>>,
    word_count: usize,
    /// Is above the offset of every stored word.
    end_offset: usize,
}

impl SparseSegment {
    fn new(length: usize) -> Self {
        let chunks: Vec<_> = (0..length / CHUNK_WORD_COUNT)
            .map(|_| AtomicPtr::default())
            .collect();
        track_allocation(chunks.as_ptr());
        Self {
            chunks,
            word_count: 0,
            end_offset: 0,
        }
    }

    fn get_chunk(&self, chunk_index: usize) -> Chunk<'_> {
        // SAFETY: replacing a chunk needs a mutable borrow of `self`.
        unsafe { Chunk::from_pointer(self.chunks[chunk_index].load(Ordering::Relaxed)) }
    }

    /// Returns the chunk that this has replaced, if any.
    fn store_word(&mut self, offset: usize, value: u64) -> Option<OwnedChunk> {
        let chunk = self.get_chunk(offset / CHUNK_WORD_COUNT);
        if let Some(word) = chunk.find_word(offset) {
            word.store(value, Ordering::Release);
            return None;
        }
        let (start, word_count) = chunk.copy_with_word(offset % CHUNK_WORD_COUNT, value);
        self.word_count += word_count - chunk.words.len();
        self.end_offset = self.end_offset.max(offset + 1);
        let old_start = self.chunks[offset / CHUNK_WORD_COUNT].swap(start, Ordering::Release);
        NonNull::new(old_start).map(OwnedChunk)
    }

    /// Of a large dense segment, only the huge pages up to the last written word are resident.
    fn is_dense_enough(&self) -> bool {
        let page_word_count = HUGE_PAGE_BYTES / size_of::<u64>();
        let length = self.chunks.len() * CHUNK_WORD_COUNT;
        let resident_word_count = self
            .end_offset
            .next_multiple_of(page_word_count)
            .min(length);
        resident_word_count <= self.word_count * MAX_DENSE_WORDS_PER_WORD + CHUNK_WORD_COUNT
    }

    /// Returns the first word of a dense copy, and its owner.
    fn copy_to_dense(&self) -> (*mut AtomicU64, Allocation) {
        let length = self.chunks.len() * CHUNK_WORD_COUNT;
        let (start, allocation) = allocate_words(length);
        // SAFETY: `allocation` owns `length` initialized words from `start` on.
        let words = unsafe { std::slice::from_raw_parts(start, length) };
        for (chunk_index, output) in words.chunks(CHUNK_WORD_COUNT).enumerate() {
            self.get_chunk(chunk_index).expand_words(output);
        }
        (start, allocation)
    }
}

impl Drop for SparseSegment {
    fn drop(&mut self) {
        track_deallocation(&self.chunks);
        for chunk in &self.chunks {
            drop(NonNull::new(chunk.load(Ordering::Relaxed)).map(OwnedChunk));
        }
    }
}

/// Memory that a store has replaced, and that readers may still load from.
#[expect(dead_code, reason = "dropping the fields frees them")]
pub enum ReplacedWords {
    Chunk(OwnedChunk),
    Segment(Box<SparseSegment>, Option<OwnedChunk>),
}

#[derive(Default)]
struct Allocations {
    dense_segments: Vec<Allocation>,
    sparse_segments: BTreeMap<usize, SparseSegment>,
}

/// Words indexed by `u32`. Loads acquire and stores release.
pub struct AdaptiveArray {
    /// Each is null, the chunk pointers of a sparse segment, or the words of a dense one plus [`DENSE_TAG`].
    segments: [AtomicPtr<AtomicU64>; SEGMENT_COUNT],
    allocations: Mutex<Allocations>,
}

impl Default for AdaptiveArray {
    fn default() -> Self {
        Self {
            segments: std::array::from_fn(|_| AtomicPtr::default()),
            allocations: Mutex::default(),
        }
    }
}

enum Location<'a> {
    /// The words from the index to the end of its segment.
    Dense(&'a [AtomicU64]),
    /// The argument of [`Chunk::from_pointer`].
    Sparse(*const AtomicU64),
}

impl AdaptiveArray {
    #[inline(always)]
    fn find_location(&self, index: u32) -> Location<'_> {
        let (segment, offset) = locate_word(index);
        let start = self.segments[segment].load(Ordering::Acquire);
        if start.addr() & DENSE_TAG != 0 {
            let length = get_segment_length(segment) - offset;
            // SAFETY: a dense segment has `get_segment_length` initialized words, more than `offset`, and lives as
            // long as `self`. The hint removes a bounds check from every read of the directory.
            return Location::Dense(unsafe {
                std::hint::assert_unchecked(length > 0);
                std::slice::from_raw_parts(start.byte_sub(DENSE_TAG).add(offset), length)
            });
        }
        std::hint::cold_path();
        if start.is_null() {
            return Location::Sparse(ptr::null());
        }
        track_read(start);
        // SAFETY: the segment has a pointer for this chunk. If it was replaced, the caller of `store_word` keeps it.
        let chunk = unsafe {
            &*start
                .cast::<AtomicPtr<AtomicU64>>()
                .add(offset / CHUNK_WORD_COUNT)
        };
        Location::Sparse(chunk.load(Ordering::Acquire))
    }

    /// Returns a word to load from at once.
    #[inline(always)]
    fn find_word(&self, index: u32) -> &AtomicU64 {
        /// # Safety
        /// As for [`Chunk::from_pointer`].
        #[inline(never)]
        unsafe fn search_chunk<'a>(start: *const AtomicU64, index: u32) -> &'a AtomicU64 {
            // SAFETY: guaranteed by the caller.
            let chunk = unsafe { Chunk::from_pointer(start) };
            chunk
                .find_word(index as usize)
                .unwrap_or(&get_zero_words()[0])
        }
        match self.find_location(index) {
            Location::Dense(words) => &words[0],
            Location::Sparse(start) if start.is_null() => &get_zero_words()[0],
            // SAFETY: if the chunk was replaced, the caller of `store_word` keeps it.
            Location::Sparse(start) => unsafe { search_chunk(start, index) },
        }
    }

    #[inline(always)]
    pub fn load_word(&self, index: u32) -> u64 {
        self.find_word(index).load(Ordering::Acquire)
    }

    /// Loads the words at `indexes`. Prefetches overlap three times as many cache misses as the loads alone.
    #[inline]
    pub fn gather_words(&self, mut indexes: impl Iterator<Item = u32>, output: &mut [u64]) {
        const WINDOW_WORD_COUNT: usize = 256;
        // Locating a word takes several times the instructions of loading it, so that is done once.
        let mut words = [&get_zero_words()[0]; WINDOW_WORD_COUNT];
        for window in output.chunks_mut(WINDOW_WORD_COUNT) {
            let mut word_count = 0;
            for (word, index) in words.iter_mut().zip(&mut indexes) {
                *word = self.find_word(index);
                prefetch_line(*word);
                word_count += 1;
            }
            for (value, word) in window.iter_mut().zip(&words[..word_count]) {
                *value = word.load(Ordering::Acquire);
            }
        }
    }

    /// Returns the address to prefetch for [`Self::load_word`].
    #[inline(always)]
    pub fn find_address(&self, index: u32) -> *const AtomicU64 {
        match self.find_location(index) {
            Location::Dense(words) => words.as_ptr(),
            // A prefetch of an unmapped address walks the page tables each time.
            Location::Sparse(start) if start.is_null() => get_zero_words().as_ptr(),
            Location::Sparse(start) => start,
        }
    }

    /// Returns `word_count` words from `index` on, or a copy of them. They must lie in one chunk.
    #[inline(always)]
    pub fn read_words<'a>(
        &'a self,
        index: u32,
        word_count: usize,
        buffer: &'a mut WordBuffer,
    ) -> &'a [AtomicU64] {
        #[inline(never)]
        fn expand_chunk<'a>(chunk: Chunk<'_>, buffer: &'a mut WordBuffer) -> &'a [AtomicU64] {
            let words = buffer.insert(std::array::from_fn(|_| AtomicU64::new(0)));
            chunk.expand_words(words);
            words
        }
        let chunk = match self.find_location(index) {
            Location::Dense(words) => return &words[..word_count],
            // SAFETY: if the chunk was replaced, the caller of `store_word` keeps it.
            Location::Sparse(start) => unsafe { Chunk::from_pointer(start) },
        };
        let words = match chunk.bitmap {
            0 => get_zero_words(),
            u64::MAX => chunk.words,
            _ => expand_chunk(chunk, buffer),
        };
        &words[index as usize % CHUNK_WORD_COUNT..][..word_count]
    }

    /// Prefetches what [`Self::read_words`] reads.
    #[inline]
    pub fn prefetch_words(&self, index: u32, word_count: usize) {
        match self.find_location(index) {
            Location::Dense(words) => {
                let lines = words[..word_count]
                    .iter()
                    .step_by(CACHE_LINE_BYTES / size_of::<u64>());
                lines.for_each(|word| prefetch_line(word));
            }
            Location::Sparse(start) if start.is_null() => {}
            Location::Sparse(start) => prefetch_line(start),
        }
    }

    /// # Safety
    /// The caller keeps the result until no read that has started, and no slice that one has returned, is left.
    #[inline(always)]
    #[must_use]
    pub unsafe fn store_word(&self, index: u32, value: u64) -> Option<ReplacedWords> {
        let Location::Dense(words) = self.find_location(index) else {
            return self.store_under_lock(index, value);
        };
        words[0].store(value, Ordering::Release);
        None
    }

    #[inline(never)]
    fn store_under_lock(&self, index: u32, value: u64) -> Option<ReplacedWords> {
        let allocations = &mut *self.allocations.lock();
        if let Location::Dense(words) = self.find_location(index) {
            words[0].store(value, Ordering::Release);
        }
        if self.load_word(index) == value {
            return None;
        }
        let (segment_index, offset) = locate_word(index);
        let published_start = &self.segments[segment_index];
        let segment = allocations
            .sparse_segments
            .entry(segment_index)
            .or_insert_with(|| {
                let segment = SparseSegment::new(get_segment_length(segment_index));
                published_start.store(segment.chunks.as_ptr().cast_mut().cast(), Ordering::Release);
                segment
            });
        let old_chunk = segment.store_word(offset, value);
        if !segment.is_dense_enough() {
            return old_chunk.map(ReplacedWords::Chunk);
        }
        let (start, allocation) = segment.copy_to_dense();
        allocations.dense_segments.push(allocation);
        published_start.store(start.wrapping_byte_add(DENSE_TAG), Ordering::Release);
        let old_segment = allocations.sparse_segments.remove(&segment_index);
        let old_segment = old_segment.expect("the segment was inserted under the lock");
        Some(ReplacedWords::Segment(Box::new(old_segment), old_chunk))
    }
}

#[cfg(all(test, not(feature = "loom")))]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn reads_equal_a_plain_array_while_chunks_fill_and_segments_become_dense() {
        const LENGTH: u32 = (1 << 15) - 64;
        let mut random = SmallRng::seed_from_u64(1);
        let array = AdaptiveArray::default();
        let mut expected = vec![0; LENGTH as usize];
        let mut sparse_counts = Vec::new();
        for round in 0..40 {
            for step in 0..50 {
                let index = match step {
                    0 => LENGTH - 1 - round,
                    _ => random.random_range(0..LENGTH),
                };
                let value = random.random_range(0..8);
                expected[index as usize] = value;
                // SAFETY: there is no other thread, and no slice is left.
                drop(unsafe { array.store_word(index, value) });
            }
            assert!(
                (0..LENGTH)
                    .map(|index| array.load_word(index))
                    .eq(expected.clone())
            );
            for (index, expected) in (0..).step_by(32).zip(expected.chunks(32)) {
                let mut buffer = None;
                let words = array.read_words(index, 32, &mut buffer);
                assert!(
                    words
                        .iter()
                        .map(|word| word.load(Ordering::Relaxed))
                        .eq(expected.iter().copied())
                );
            }
            sparse_counts.push(array.allocations.lock().sparse_segments.len());
        }
        assert!(
            sparse_counts[12] > 0 && sparse_counts[39] <= 2,
            "{sparse_counts:?}"
        );
        assert_eq!(array.load_word(u32::MAX), 0);
    }
}

#[cfg(all(test, feature = "loom"))]
mod loom_tests {
    use std::sync::Arc;

    use super::*;
    use crate::memory::sync::check_model;

    #[test]
    fn word_keeps_its_value_while_its_chunk_and_its_segment_are_replaced() {
        check_model(2, || {
            let array = Arc::new(AdaptiveArray::default());
            // SAFETY: the results live until the reader has been joined.
            let store_word = |index| unsafe { array.store_word(index, 7) };
            assert!(store_word(70).is_none());
            let shared_array = array.clone();
            let reader = loom::thread::spawn(move || assert_eq!(shared_array.load_word(70), 7));
            let replaced = store_word(65);
            reader.join().unwrap();
            assert!(matches!(replaced, Some(ReplacedWords::Segment(_, Some(_)))));
        });
    }
}
