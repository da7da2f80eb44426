//! A growable array whose elements never move, so that readers need no lock.

use std::sync::OnceLock;

/// The page size doubles after this many pages, so at most a fifth of a large array is unused.
const PAGES_PER_SIZE: usize = 4;
/// Enough for every `u32` index.
const PAGE_COUNT: usize = (33 - PAGES_PER_SIZE.ilog2() as usize) * PAGES_PER_SIZE;
/// The table of pages is allocated in two parts, so that the memtable of a rarely used field stays small.
const FIRST_TABLE_LENGTH: usize = 12;

type Page<T> = OnceLock<Box<[T]>>;
type PageTable<T, const LENGTH: usize> = OnceLock<Box<[Page<T>; LENGTH]>>;

#[inline]
fn get_page<T, const LENGTH: usize>(table: &PageTable<T, LENGTH>, index: usize) -> &Page<T> {
    &table.get_or_init(|| Box::new([const { OnceLock::new() }; LENGTH]))[index]
}

/// An array of atomics with `u32` indexes. Pages are allocated on first use.
///
/// Page sizes and boundaries are multiples of `MIN_PAGE_LENGTH` elements, which is a power of two.
pub struct PagedArray<T, const MIN_PAGE_LENGTH: usize> {
    first_pages: PageTable<T, FIRST_TABLE_LENGTH>,
    other_pages: PageTable<T, { PAGE_COUNT - FIRST_TABLE_LENGTH }>,
}

impl<T: Default, const MIN_PAGE_LENGTH: usize> PagedArray<T, MIN_PAGE_LENGTH> {
    pub fn new() -> Self {
        Self {
            first_pages: OnceLock::new(),
            other_pages: OnceLock::new(),
        }
    }

    /// Returns the elements from `index` to the end of its page.
    #[inline]
    pub fn get_slice(&self, index: u32) -> &[T] {
        let index = index as usize + MIN_PAGE_LENGTH * PAGES_PER_SIZE;
        let page_bits = index.ilog2() - PAGES_PER_SIZE.ilog2();
        let size_class = (page_bits - MIN_PAGE_LENGTH.ilog2()) as usize;
        let page_index = size_class * PAGES_PER_SIZE + (index >> page_bits) % PAGES_PER_SIZE;
        let page = match page_index.checked_sub(FIRST_TABLE_LENGTH) {
            Some(other_index) => get_page(&self.other_pages, other_index),
            None => get_page(&self.first_pages, page_index),
        };
        &page.get_or_init(|| (0..1usize << page_bits).map(|_| T::default()).collect())
            [index & ((1 << page_bits) - 1)..]
    }

    #[inline]
    pub fn get_element(&self, index: u32) -> &T {
        &self.get_slice(index)[0]
    }

    pub fn create_reader(&self) -> PageReader<'_, T, MIN_PAGE_LENGTH> {
        PageReader {
            array: self,
            start: 0,
            elements: &[],
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        let first_pages = self.first_pages.get().map_or(&[][..], |pages| &pages[..]);
        let other_pages = self.other_pages.get().map_or(&[][..], |pages| &pages[..]);
        let pages = first_pages
            .iter()
            .chain(other_pages)
            .map_while(OnceLock::get);
        let page_bytes: usize = pages.map(|page| size_of_val(&**page)).sum();
        size_of_val(first_pages) + size_of_val(other_pages) + page_bytes
    }
}

/// Remembers the last page, for ascending indexes.
pub struct PageReader<'a, T, const MIN_PAGE_LENGTH: usize> {
    array: &'a PagedArray<T, MIN_PAGE_LENGTH>,
    start: u32,
    elements: &'a [T],
}

impl<'a, T: Default, const MIN_PAGE_LENGTH: usize> PageReader<'a, T, MIN_PAGE_LENGTH> {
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
