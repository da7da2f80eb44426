//! A list that grows by chunks, so that it never needs the memory for a copy of itself.

use std::ops::{Index, IndexMut, Range};

/// Exceeds the longest range that a trie appends, which is a term of 64 KiB.
const CHUNK_LENGTH: usize = 1 << 17;

/// Only the ranges that [`Self::append_range`] has returned, and their parts, can be indexed. Each is within one chunk.
pub struct ChunkedList<T> {
    /// Each has an unused last index, so an empty range at the end of an appended one belongs to the same chunk.
    chunks: Vec<Vec<T>>,
}

impl<T> Default for ChunkedList<T> {
    fn default() -> Self {
        Self {
            chunks: vec![Vec::new()],
        }
    }
}

impl<T: Clone + Default> ChunkedList<T> {
    pub fn get_size_bytes(&self) -> usize {
        self.chunks
            .iter()
            .map(|chunk| size_of_val(&chunk[..]))
            .sum()
    }

    /// Appends `length` default elements. Returns `None` if they exceed a chunk, or their indexes 32 bits.
    pub fn append_range(&mut self, length: usize) -> Option<Range<usize>> {
        if self.chunks.last()?.len() + length >= CHUNK_LENGTH {
            u32::try_from(self.chunks.len() * CHUNK_LENGTH)
                .ok()
                .filter(|_| length < CHUNK_LENGTH)?;
            self.chunks.push(Vec::with_capacity(CHUNK_LENGTH));
        }
        let first_index = (self.chunks.len() - 1) * CHUNK_LENGTH;
        let chunk = self.chunks.last_mut()?;
        let offset = chunk.len();
        chunk.resize(offset + length, T::default());
        Some(first_index + offset..first_index + offset + length)
    }

    /// Returns the elements from `start` to the end of its chunk.
    pub fn get_chunk_tail(&self, start: usize) -> &[T] {
        &self.chunks[start / CHUNK_LENGTH][start % CHUNK_LENGTH..]
    }

    /// Returns the first index of an element from `start` on.
    pub fn find_element(&self, start: usize) -> Option<usize> {
        let next_chunk_index = start / CHUNK_LENGTH + 1;
        match self.get_chunk_tail(start).is_empty() {
            true => {
                (next_chunk_index < self.chunks.len()).then_some(next_chunk_index * CHUNK_LENGTH)
            }
            false => Some(start),
        }
    }
}

impl<T> Index<usize> for ChunkedList<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.chunks[index / CHUNK_LENGTH][index % CHUNK_LENGTH]
    }
}

impl<T> IndexMut<usize> for ChunkedList<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.chunks[index / CHUNK_LENGTH][index % CHUNK_LENGTH]
    }
}

impl<T> Index<Range<usize>> for ChunkedList<T> {
    type Output = [T];

    #[inline]
    fn index(&self, range: Range<usize>) -> &[T] {
        &self.chunks[range.start / CHUNK_LENGTH][range.start % CHUNK_LENGTH..][..range.len()]
    }
}

impl<T> IndexMut<Range<usize>> for ChunkedList<T> {
    #[inline]
    fn index_mut(&mut self, range: Range<usize>) -> &mut [T] {
        &mut self.chunks[range.start / CHUNK_LENGTH][range.start % CHUNK_LENGTH..][..range.len()]
    }
}
