//! The storage of a memtable's occurrence lists and long terms.
//!
//! A list is a chain of chunks of 4, 8, ... 256, 256, ... words, each aligned to its length. The first word of a chunk
//! is the address after the previous one, plus 1 if both have the same length. The first chunk has no such link.
//! Words are written once, before the [`ListState`] that includes them is published.

use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;

use super::paged_array::{MIN_PAGE_LENGTH, PagedArray};
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_element};
use crate::sync::atomic::AtomicU32;

const MIN_CHUNK_LENGTH: u32 = 4;
const MAX_CHUNK_LENGTH: u32 = MIN_PAGE_LENGTH as u32;
const SIZE_CLASS_COUNT: u8 = (MAX_CHUNK_LENGTH / MIN_CHUNK_LENGTH).ilog2() as u8 + 1;
/// An occurrence is one word, `ordinal << POSITION_BITS | position`, or `ESCAPE`, ordinal and position.
const POSITION_BITS: u32 = 10;
const ESCAPE: u32 = u32::MAX;
/// The cost of following a link, in words.
const CHUNK_WORK: usize = 32;

/// One token of one entry.
#[derive(Clone, Copy)]
pub struct Occurrence {
    pub ordinal: u32,
    pub position: u32,
}

/// The end of a list, in 40 bits. The default is an empty list.
#[derive(Clone, Copy, Default)]
pub struct ListState {
    /// The address after the last word.
    end: u32,
    /// The number of chunks, up to `SIZE_CLASS_COUNT`.
    size_class: u8,
}

impl ListState {
    pub const BITS: u32 = 40;

    #[inline]
    pub fn from_bits(bits: u64) -> Self {
        Self {
            end: bits as u32,
            size_class: (bits >> 32) as u8,
        }
    }

    /// Returns a number that grows with the logarithm of the list's length, up to a limit.
    #[inline]
    pub fn get_size_class(self) -> u8 {
        self.size_class
    }

    #[inline]
    pub fn to_bits(self) -> u64 {
        u64::from(self.size_class) << 32 | u64::from(self.end)
    }
}

#[inline]
fn get_chunk_length(size_class: u8) -> u32 {
    (MIN_CHUNK_LENGTH / 2) << size_class
}

#[inline]
fn prefetch_words(words: &[AtomicU32]) {
    for index in (0..words.len()).step_by(CACHE_LINE_BYTES / size_of::<u32>()) {
        prefetch_element(words, index);
    }
}

pub struct Arena {
    words: PagedArray<AtomicU32>,
}

/// The writer's allocation state. Each block of `MAX_CHUNK_LENGTH` words holds chunks of one length.
#[derive(Default)]
pub struct Allocator {
    next_block: u32,
    /// By the base-2 logarithm of the chunk length.
    next_chunks: [u32; MAX_CHUNK_LENGTH.ilog2() as usize + 1],
}

impl Allocator {
    /// `length` must be a power of two up to `MAX_CHUNK_LENGTH`.
    #[inline]
    fn allocate_chunk(&mut self, length: u32) -> u32 {
        let next_chunk = &mut self.next_chunks[length.ilog2() as usize];
        if next_chunk.is_multiple_of(MAX_CHUNK_LENGTH) {
            *next_chunk = self.next_block;
            self.next_block = self
                .next_block
                .checked_add(MAX_CHUNK_LENGTH)
                .expect("a memtable is frozen long before it has 16 GiB");
        }
        *next_chunk += length;
        *next_chunk - length
    }
}

impl Arena {
    pub fn new() -> Self {
        Self {
            words: PagedArray::new(),
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.words.get_size_bytes()
    }

    /// Requests the cache line of the list's last word.
    #[inline]
    pub fn prefetch_list(&self, list: ListState) {
        prefetch_element(self.words.get_slice(list.end.saturating_sub(1)), 0);
    }

    #[inline]
    pub fn append_occurrence(
        &self,
        allocator: &mut Allocator,
        list: &mut ListState,
        occurrence: Occurrence,
    ) {
        let Occurrence { ordinal, position } = occurrence;
        if position < 1 << POSITION_BITS && ordinal < ESCAPE >> POSITION_BITS {
            self.append_word(allocator, list, ordinal << POSITION_BITS | position);
        } else {
            [ESCAPE, ordinal, position]
                .into_iter()
                .for_each(|word| self.append_word(allocator, list, word));
        }
    }

    #[inline(always)]
    fn append_word(&self, allocator: &mut Allocator, list: &mut ListState, word: u32) {
        if list.end & (get_chunk_length(list.size_class) - 1) == 0 {
            let size_class = SIZE_CLASS_COUNT.min(list.size_class + 1);
            let address = allocator.allocate_chunk(get_chunk_length(size_class));
            let link = list.end | u32::from(size_class == list.size_class);
            self.words.get_element(address).store(link, Relaxed);
            *list = ListState {
                end: address + u32::from(size_class > 1),
                size_class,
            };
        }
        self.words.get_element(list.end).store(word, Relaxed);
        list.end += 1;
    }

    /// Returns the words of the list's last chunk, and the list without that chunk.
    #[inline]
    pub fn split_last_chunk(&self, list: ListState) -> Option<(&[AtomicU32], ListState)> {
        let previous_class = list.size_class.checked_sub(1)?;
        let chunk = self.get_last_chunk(list);
        if previous_class == 0 {
            return Some((chunk, ListState::default()));
        }
        prefetch_words(chunk);
        let link = chunk[0].load(Relaxed);
        Some((
            &chunk[1..],
            ListState {
                end: link & !1,
                size_class: previous_class + (link & 1) as u8,
            },
        ))
    }

    /// Returns the words of the list's chunks, last chunk first.
    #[inline]
    fn list_chunks<E>(
        &self,
        mut list: ListState,
        charge_work: impl Fn(usize) -> Result<(), E>,
    ) -> Result<SmallVec<[&[AtomicU32]; 32]>, E> {
        let mut chunks = SmallVec::new();
        while let Some((chunk, rest)) = self.split_last_chunk(list) {
            chunks.push(chunk);
            list = rest;
            charge_work(CHUNK_WORK)?;
        }
        Ok(chunks)
    }

    /// Replaces the content of `ordinals` with the ordinal of each occurrence of the list. Returns false, and leaves
    /// unspecified content, if the list has an escaped occurrence.
    pub fn read_ordinals<E>(
        &self,
        mut list: ListState,
        ordinals: &mut Vec<u32>,
        charge_work: impl Fn(usize) -> Result<(), E>,
    ) -> Result<bool, E> {
        ordinals.clear();
        while let Some((chunk, rest)) = self.split_last_chunk(list) {
            list = rest;
            self.prefetch_last_chunk(list);
            charge_work(CHUNK_WORK + 2 * chunk.len())?;
            let start = ordinals.len();
            ordinals.extend(
                chunk
                    .iter()
                    .rev()
                    .map(|word| word.load(Relaxed) >> POSITION_BITS),
            );
            if ordinals[start..].contains(&(ESCAPE >> POSITION_BITS)) {
                return Ok(false);
            }
        }
        ordinals.reverse();
        Ok(true)
    }

    /// Requests all cache lines of the list's last chunk.
    #[inline]
    pub fn prefetch_last_chunk(&self, list: ListState) {
        if list.size_class > 0 {
            prefetch_words(self.get_last_chunk(list));
        }
    }

    /// Includes the link. The list must not be empty.
    #[inline]
    fn get_last_chunk(&self, list: ListState) -> &[AtomicU32] {
        let start = (list.end - 1) & !(get_chunk_length(list.size_class) - 1);
        &self.words.get_slice(start)[..(list.end - start) as usize]
    }

    /// Replaces the content of `occurrences` with the list, in the order of appending.
    pub fn read_occurrences<E>(
        &self,
        list: ListState,
        occurrences: &mut Vec<Occurrence>,
        charge_work: impl Fn(usize) -> Result<(), E>,
    ) -> Result<(), E> {
        let chunks = self.list_chunks(list, &charge_work)?;
        occurrences.clear();
        occurrences.reserve(chunks.iter().map(|chunk| chunk.len()).sum());
        let mut has_escape = false;
        let mut resolved_count = 0;
        for chunk in chunks.iter().rev() {
            charge_work(chunk.len())?;
            occurrences.extend(chunk.iter().map(|word| {
                let word = word.load(Relaxed);
                has_escape |= word == ESCAPE;
                Occurrence {
                    ordinal: word >> POSITION_BITS,
                    position: word % (1 << POSITION_BITS),
                }
            }));
            resolved_count = match has_escape {
                true => resolve_escapes(occurrences, resolved_count),
                false => occurrences.len(),
            };
            has_escape = resolved_count < occurrences.len();
        }
        Ok(())
    }

    /// Stores a term, which has at most 765 bytes, and returns its address.
    pub fn store_term(&self, allocator: &mut Allocator, term: &[u8]) -> u32 {
        let address =
            allocator.allocate_chunk((1 + term.len().div_ceil(4) as u32).next_power_of_two());
        let words = self.words.get_slice(address);
        words[0].store(term.len() as u32, Relaxed);
        for (word, bytes) in words[1..].iter().zip(term.chunks(4)) {
            word.store(
                bytes
                    .iter()
                    .rev()
                    .fold(0, |word, &byte| word << 8 | u32::from(byte)),
                Relaxed,
            );
        }
        address
    }

    pub fn read_term(&self, address: u32) -> impl Iterator<Item = u8> {
        let words = self.words.get_slice(address);
        words[1..]
            .iter()
            .flat_map(|word| word.load(Relaxed).to_le_bytes())
            .take(words[0].load(Relaxed) as usize)
    }
}

/// Replaces each three elements from index `start` on that were decoded from `ESCAPE`, ordinal and position with their
/// one occurrence. Returns the index of an incomplete triple at the end, or else the new length.
#[cold]
fn resolve_escapes(occurrences: &mut Vec<Occurrence>, start: usize) -> usize {
    let encode_word =
        |occurrence: Occurrence| occurrence.ordinal << POSITION_BITS | occurrence.position;
    let mut input_index = start;
    let mut output_index = start;
    loop {
        let (occurrence, word_count) = match occurrences[input_index..] {
            [first, ..] if encode_word(first) != ESCAPE => (first, 1),
            [_, ordinal, position, ..] => {
                let ordinal = encode_word(ordinal);
                let position = encode_word(position);
                (Occurrence { ordinal, position }, 3)
            }
            _ => break,
        };
        occurrences[output_index] = occurrence;
        input_index += word_count;
        output_index += 1;
    }
    occurrences.drain(output_index..input_index);
    output_index
}
