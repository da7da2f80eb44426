//! A growable array whose elements never move, so that readers need no lock.

use std::sync::OnceLock;

/// Page sizes and boundaries are multiples of this number of elements.
pub const MIN_PAGE_LENGTH: usize = 256;
/// The page size doubles after this many pages, so at most a fifth of a large array is unused.
const PAGES_PER_SIZE: usize = 4;
const FIRST_INDEX: usize = MIN_PAGE_LENGTH * PAGES_PER_SIZE;
/// Enough for every `u32` index.
const PAGE_COUNT: usize = (33 - FIRST_INDEX.ilog2() as usize) * PAGES_PER_SIZE;

/// An array of atomics with `u32` indexes. Pages are allocated on first use.
pub struct PagedArray<T> {
    pages: [OnceLock<Box<[T]>>; PAGE_COUNT],
}

impl<T: Default> PagedArray<T> {
    pub fn new() -> Self {
        Self {
            pages: [const { OnceLock::new() }; PAGE_COUNT],
        }
    }

    /// Returns the elements from `index` to the end of its page.
    #[inline]
    pub fn get_slice(&self, index: u32) -> &[T] {
        let index = index as usize + FIRST_INDEX;
        let page_bits = index.ilog2() - PAGES_PER_SIZE.ilog2();
        let size_class = (page_bits - MIN_PAGE_LENGTH.ilog2()) as usize;
        let page = &self.pages[size_class * PAGES_PER_SIZE + (index >> page_bits) % PAGES_PER_SIZE];
        &page.get_or_init(|| (0..1usize << page_bits).map(|_| T::default()).collect())
            [index & ((1 << page_bits) - 1)..]
    }

    #[inline]
    pub fn get_element(&self, index: u32) -> &T {
        &self.get_slice(index)[0]
    }

    pub fn create_reader(&self) -> PageReader<'_, T> {
        PageReader {
            array: self,
            start: 0,
            elements: &[],
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.pages
            .iter()
            .map_while(OnceLock::get)
            .map(|page| size_of_val(&**page))
            .sum()
    }
}

/// Remembers the last page, for ascending indexes.
pub struct PageReader<'a, T> {
    array: &'a PagedArray<T>,
    start: u32,
    elements: &'a [T],
}

impl<'a, T: Default> PageReader<'a, T> {
    #[inline]
    pub fn get_element(&mut self, index: u32) -> &'a T {
        if let Some(element) = self.elements.get(index.wrapping_sub(self.start) as usize) {
            return element;
        }
        self.start = index;
        self.elements = self.array.get_slice(index);
        &self.elements[0]
    }
}
