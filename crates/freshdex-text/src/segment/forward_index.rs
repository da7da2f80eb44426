//! The long lists that each entry of a segment is in, so that its removal can update their live counts.
//!
//! It is derived from the postings and kept on the heap. `journal/exact-statistics.md` has its size and the alternatives.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use freshdex_core::integrity::run_verified_read;

use super::TextSegment;
use crate::postings::WINDOW_BITS;
use crate::prefetch::PrefetchQueue;

/// A list is long from one posting per this many entries of its segment, within [`LONG_POSTING_COUNTS`].
const ENTRIES_PER_LONG_POSTING: usize = 8192;
/// Each search counts the live postings of a list that is not long.
pub const LONG_POSTING_COUNTS: RangeInclusive<usize> = 512..=2048;
const MIN_POSTING_BYTES: usize = 4;
/// At most one long list starts in a range of this size.
const MIN_LONG_LIST_BYTES: usize = MIN_POSTING_BYTES * *LONG_POSTING_COUNTS.start();
/// A difference of list ids from this value on takes two bytes, big-endian, with this bit set in the first.
const TWO_BYTE_FLAG: u8 = 0x80;
const MAX_LIST_COUNT: usize = (TWO_BYTE_FLAG as usize) << u8::BITS;
const WINDOW_LENGTH: usize = 1 << WINDOW_BITS;
/// The windows of a part are built together, with one visit of each list.
const WINDOWS_PER_PART: usize = 8;
const PART_LENGTH: usize = WINDOWS_PER_PART * WINDOW_LENGTH;

pub struct ForwardIndex {
    /// The posting count and offset of each list, by id. Longer lists have lower ids, so most differences take one byte.
    lists: Box<[(u32, usize)]>,
    /// The least posting count of a long list.
    min_posting_count: usize,
    /// By offset divided by [`MIN_LONG_LIST_BYTES`]. `u16::MAX` where no indexed list starts.
    list_ids: Box<[u16]>,
    parts: Box<[OnceLock<Box<[Window]>>]>,
}

/// The lists of up to [`WINDOW_LENGTH`] consecutive entries.
struct Window {
    /// The offset in `differences` of each entry, followed by their size.
    starts: Box<[u32]>,
    /// For each entry, the differences between its ascending list ids.
    differences: Box<[u8]>,
}

impl ForwardIndex {
    /// Finds the long lists. [`Self::build_part`] reads their postings.
    pub fn new(segment: &TextSegment) -> Self {
        let min_posting_count = (segment.get_entry_count() as usize / ENTRIES_PER_LONG_POSTING)
            .clamp(*LONG_POSTING_COUNTS.start(), *LONG_POSTING_COUNTS.end());
        let mut lists = read_or_unwind(|| find_long_lists(segment, min_posting_count));
        lists.sort_unstable_by_key(|&list| Reverse(list));
        lists.truncate(MAX_LIST_COUNT);
        let range_counts = lists.iter().map(|list| list.1 / MIN_LONG_LIST_BYTES + 1);
        let mut list_ids = vec![u16::MAX; range_counts.max().unwrap_or(0)];
        for (list_id, (_, offset)) in (0..).zip(&lists) {
            list_ids[offset / MIN_LONG_LIST_BYTES] = list_id;
        }
        let part_count = match lists.is_empty() {
            true => 0,
            false => (segment.get_entry_count() as usize).div_ceil(PART_LENGTH),
        };
        Self {
            lists: lists.into(),
            min_posting_count,
            list_ids: list_ids.into(),
            parts: (0..part_count).map(|_| OnceLock::new()).collect(),
        }
    }

    pub fn get_part_count(&self) -> usize {
        self.parts.len()
    }

    /// Has no effect if the part is built. `segment` has the bytes that [`Self::new`] has read.
    pub fn build_part(&self, segment: &TextSegment, part_index: usize) {
        let read_part = || self.read_part(segment, part_index);
        self.parts[part_index].get_or_init(|| read_or_unwind(read_part));
    }

    fn read_part(&self, segment: &TextSegment, part_index: usize) -> Box<[Window]> {
        let entry_count = segment.get_entry_count() as usize;
        let first_ordinals = (part_index * PART_LENGTH..entry_count).step_by(WINDOW_LENGTH);
        let posting_count: usize = self.list_posting_counts().map(|count| count as usize).sum();
        let capacity = (posting_count / entry_count + 2) * entry_count.min(WINDOW_LENGTH);
        let create_window = |first_ordinal| WindowPostings {
            entry_count: WINDOW_LENGTH.min(entry_count - first_ordinal),
            low_ordinals: Vec::with_capacity(capacity),
            list_ends: Vec::with_capacity(self.lists.len()),
        };
        let mut windows = Vec::from_iter(first_ordinals.take(WINDOWS_PER_PART).map(create_window));
        for &(_, offset) in &self.lists {
            let postings = segment.read_postings_header(offset);
            for (window_index, window) in (part_index * WINDOWS_PER_PART..).zip(&mut windows) {
                postings.read_window(window_index, &segment.verifier, &mut window.low_ordinals);
                window.list_ends.push(window.low_ordinals.len());
            }
        }
        windows.into_iter().map(Window::new).collect()
    }

    /// Yields the posting count of each list, by id.
    pub fn list_posting_counts(&self) -> impl Iterator<Item = u32> {
        self.lists.iter().map(|list| list.0)
    }

    /// Returns `None` unless the list at `list_offset` with `posting_count` is indexed.
    #[inline]
    pub fn find_list_id(&self, list_offset: usize, posting_count: usize) -> Option<usize> {
        if posting_count < self.min_posting_count {
            return None;
        }
        let list_id = *self.list_ids.get(list_offset / MIN_LONG_LIST_BYTES)?;
        (list_id != u16::MAX).then_some(list_id.into())
    }

    #[inline]
    fn get_window(&self, ordinal: u32) -> Option<&Window> {
        let part = self.parts.get(ordinal as usize / PART_LENGTH)?;
        let windows = part.get().expect("all parts are built before a read");
        Some(&windows[ordinal as usize % PART_LENGTH / WINDOW_LENGTH])
    }

    #[inline]
    fn get_differences(&self, ordinal: u32) -> &[u8] {
        self.get_window(ordinal).map_or(&[], |window| {
            let starts = &window.starts[ordinal as usize % WINDOW_LENGTH..];
            &window.differences[starts[0] as usize..starts[1] as usize]
        })
    }

    /// Requests what [`Self::prefetch_list_ids`] reads.
    #[inline]
    pub fn prefetch_start(&self, ordinal: u32, queue: &mut PrefetchQueue) {
        if let Some(window) = self.get_window(ordinal) {
            queue.add_element(&window.starts, ordinal as usize % WINDOW_LENGTH);
        }
    }

    #[inline]
    pub fn prefetch_list_ids(&self, ordinal: u32, queue: &mut PrefetchQueue) {
        queue.add_slice(self.get_differences(ordinal));
    }

    /// Calls `visit` with the id of each list that has a posting of `ordinal`.
    #[inline]
    pub fn visit_list_ids(&self, ordinal: u32, mut visit: impl FnMut(usize)) {
        let differences = self.get_differences(ordinal);
        let (mut offset, mut list_id) = (0, 0);
        while let Some(&first) = differences.get(offset) {
            let extra_length = usize::from(first >= TWO_BYTE_FLAG);
            let high_bits = usize::from(first.saturating_sub(TWO_BYTE_FLAG)) << u8::BITS;
            list_id += high_bits | usize::from(differences[offset + extra_length]);
            offset += 1 + extra_length;
            visit(list_id);
        }
    }
}

/// Other segments share the result, so its bytes are verified before it is stored. A mismatch unwinds the caller's read.
fn read_or_unwind<T>(read: impl FnOnce() -> T) -> T {
    run_verified_read(read).unwrap_or_else(|error| std::panic::resume_unwind(Box::new(error)))
}

/// Reads only the records between those dictionary samples that have room for a long list.
fn find_long_lists(segment: &TextSegment, min_posting_count: usize) -> Vec<(u32, usize)> {
    let mut lists = Vec::new();
    if (segment.get_entry_count() as usize) < min_posting_count {
        return lists;
    }
    let mut samples = segment.get_dictionary().list_samples().peekable();
    while let Some(start) = samples.next() {
        let end = (samples.peek().copied()).unwrap_or(segment.footer.terms_end as usize);
        let mut records = segment.list_records(Some(start));
        let mut record_offset = start;
        while record_offset + MIN_POSTING_BYTES * min_posting_count <= end
            && let Some((_, postings)) = records.next()
        {
            let list_offset = segment.get_list_offset(&postings);
            if postings.get_posting_count() >= min_posting_count {
                lists.push((postings.get_posting_count() as u32, list_offset));
            }
            record_offset = list_offset + postings.get_size_bytes();
        }
    }
    lists
}

impl Window {
    /// Transposes the postings in two passes, of which the first computes the size of each entry.
    fn new(postings: WindowPostings) -> Self {
        let mut starts = vec![0; WINDOW_LENGTH + 1];
        let cursors = starts.last_chunk_mut().expect("one element precedes them");
        postings.visit_differences(cursors, |_, _, _| {});
        let mut size_bytes = 0;
        for cursor in cursors.iter_mut() {
            size_bytes += std::mem::replace(cursor, size_bytes);
        }
        let mut differences = vec![0; size_bytes as usize].into_boxed_slice();
        let output = &mut differences[..];
        postings.visit_differences(cursors, |first_offset, last_offset, difference| {
            let [high, low] = difference.to_be_bytes();
            output[first_offset as usize] = high | TWO_BYTE_FLAG;
            output[last_offset as usize] = low;
        });
        starts.truncate(postings.entry_count + 1);
        Self {
            starts: starts.into(),
            differences,
        }
    }
}

/// The postings of all long lists in one window.
struct WindowPostings {
    entry_count: usize,
    low_ordinals: Vec<[u8; 2]>,
    /// By list id: the index in `low_ordinals` after its postings.
    list_ends: Vec<usize>,
}

impl WindowPostings {
    /// For each posting, advances its entry's cursor over the difference from the entry's previous list id. Calls
    /// `visit` with the offsets of the first and the last byte of the difference, and its value.
    #[inline(never)]
    fn visit_differences(
        &self,
        cursors: &mut [u32; WINDOW_LENGTH],
        mut visit: impl FnMut(u32, u32, u16),
    ) {
        let mut previous_ids = vec![0; WINDOW_LENGTH];
        let mut start = 0;
        for (list_id, &end) in (0u16..).zip(&self.list_ends) {
            for &low in &self.low_ordinals[std::mem::replace(&mut start, end)..end] {
                let index = usize::from(u16::from_le_bytes(low));
                let difference = list_id - std::mem::replace(&mut previous_ids[index], list_id);
                let last_offset = cursors[index] + u32::from(difference >= TWO_BYTE_FLAG.into());
                visit(cursors[index], last_offset, difference);
                cursors[index] = last_offset + 1;
            }
        }
    }
}
