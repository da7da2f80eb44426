//! A zone's distinct completions in the byte order of their keys. Any range of them can be listed from the best one on.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{ControlFlow, Range};

use freshdex_core::value::completion::CompletionEntry;
use freshdex_shard::KeywordId;

use super::keyword_order::sort_keywords;
use super::{ZoneContent, ZoneValues};
use crate::Budget;
use crate::filter::attribute::Attribute;
use crate::row_set::BATCH_ROW_COUNT;

/// The number of entries per element of [`CompletionOrder::block_ranks`].
const BLOCK_LENGTH: usize = 64;

pub(crate) struct CompletionOrder {
    /// Per entry, and once more at the end: the offset of its key in `key_text`.
    key_starts: Box<[u32]>,
    key_text: Box<[u8]>,
    /// Per entry: its position by descending weight, then by input, and then by keyword.
    ranks: Box<[u32]>,
    /// The lowest rank of each block.
    block_ranks: Box<[u32]>,
    /// By rank.
    entries: Box<[IndexedCompletion]>,
    row_offsets: Box<[u16]>,
    pub has_contexts: bool,
}

#[derive(Clone)]
pub(crate) struct IndexedCompletion {
    index: u32,
    pub weight: f32,
    /// The dictionary can have reused it if all rows of the entry are stale.
    pub keyword_id: KeywordId,
    rows: Range<u32>,
}

impl ZoneContent for CompletionOrder {
    const SLOT_NUMBER: usize = 3;
    const VALUE_NANOS: u64 = 150;

    fn build_index(
        zone: ZoneValues,
        attribute: Attribute<'_>,
        budget: &Budget<'_>,
    ) -> Option<Self> {
        let mut keywords = Vec::with_capacity(zone.values.len());
        for ids in zone.values.chunks(BATCH_ROW_COUNT) {
            budget.charge_work(10 * ids.len() as u64).ok()?;
            attribute.prefetch_keywords(ids);
            keywords.extend(
                ids.iter()
                    .map(|&id| attribute.get_keyword(id).unwrap_or_default()),
            );
        }
        let (items, run_ends) = sort_keywords(
            &Vec::from_iter(keywords.iter().map(|keyword| keyword.as_bytes())),
            budget,
        )?;
        let mut row_offsets = Vec::from_iter(
            items
                .iter()
                .map(|&(_, index)| zone.row_offsets[index as usize]),
        );
        let (mut key_starts, mut key_text) = (vec![0], Vec::new());
        // The byte order of an entry's sort text is that of the ranks.
        let (mut sort_starts, mut sort_text) = (vec![0], Vec::new());
        let (mut entries, mut has_contexts, mut start) = (Vec::new(), false, 0);
        for end in run_ends.into_iter().filter(|&end| end > 0) {
            let rows = std::mem::replace(&mut start, end)..end;
            let value_index = items[rows.start as usize].1 as usize;
            budget
                .charge_work(50 + 10 * rows.len() as u64 + keywords[value_index].len() as u64)
                .ok()?;
            let entry = CompletionEntry::decode_keyword(keywords[value_index])?;
            let (index, weight) = (entries.len() as u32, entry.weight as f32);
            has_contexts |= entry.list_contexts().next().is_some();
            row_offsets[rows.start as usize..end as usize].sort_unstable();
            key_text.extend_from_slice(entry.key.as_bytes());
            key_starts.push(key_text.len().try_into().ok()?);
            for part in [
                &(!weight.to_bits()).to_be_bytes(),
                entry.input.as_bytes(),
                &[0],
                &index.to_be_bytes(),
            ] {
                sort_text.extend_from_slice(part);
            }
            sort_starts.push(sort_text.len());
            entries.push(IndexedCompletion {
                index,
                weight,
                keyword_id: zone.values[value_index] as KeywordId,
                rows,
            });
        }
        let sort_texts = Vec::from_iter(
            sort_starts
                .windows(2)
                .map(|starts| &sort_text[starts[0]..starts[1]]),
        );
        let (ranked_items, _) = sort_keywords(&sort_texts, budget)?;
        let mut ranks = vec![0; entries.len()];
        (0..)
            .zip(&ranked_items)
            .for_each(|(rank, &(_, index))| ranks[index as usize] = rank);
        Some(Self {
            key_starts: key_starts.into(),
            key_text: key_text.into(),
            block_ranks: ranks.chunks(BLOCK_LENGTH).map(find_minimum).collect(),
            ranks: ranks.into(),
            entries: ranked_items
                .iter()
                .map(|&(_, index)| entries[index as usize].clone())
                .collect(),
            row_offsets: row_offsets.into(),
            has_contexts,
        })
    }

    fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.key_starts)
            + self.key_text.len()
            + size_of_val(&*self.ranks)
            + size_of_val(&*self.entries)
            + size_of_val(&*self.row_offsets)
    }

    fn get_value_count(&self) -> usize {
        self.row_offsets.len()
    }
}

#[inline]
fn find_minimum(ranks: &[u32]) -> u32 {
    ranks.iter().copied().fold(u32::MAX, u32::min)
}

/// Returns the first of `indexes` that fails `is_before`, which holds for a prefix of them.
#[inline]
fn find_partition(
    Range { mut start, mut end }: Range<usize>,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if is_before(middle) {
            (middle + 1, end)
        } else {
            (start, middle)
        };
    }
    start
}

impl CompletionOrder {
    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        &self.key_text[self.key_starts[index] as usize..self.key_starts[index + 1] as usize]
    }

    /// Returns the lowest and the highest weight.
    pub fn get_weight_bounds(&self) -> [f32; 2] {
        [self.entries.last(), self.entries.first()]
            .map(|entry| entry.map_or(0.0, |entry| entry.weight))
    }

    /// Ascending.
    pub fn get_rows(&self, entry: &IndexedCompletion) -> &[u16] {
        &self.row_offsets[entry.rows.start as usize..entry.rows.end as usize]
    }

    /// Returns the indexes of the keys that start with `prefix`.
    pub fn find_prefix(&self, prefix: &[u8]) -> Range<usize> {
        let start = find_partition(0..self.ranks.len(), |index| self.get_key(index) < prefix);
        start..self.find_run_end(start..self.ranks.len(), |key| key.starts_with(prefix))
    }

    /// Returns those of `indexes` whose key has `byte` at `depth`. The keys share all earlier bytes.
    pub fn find_byte(&self, indexes: Range<usize>, depth: usize, byte: u8) -> Range<usize> {
        let start = find_partition(indexes.clone(), |index| {
            self.get_key(index).get(depth) < Some(&byte)
        });
        start..self.find_run_end(start..indexes.end, |key| key.get(depth) == Some(&byte))
    }

    /// Returns the first of `indexes` whose key fails `is_in_run`, in steps that double.
    #[inline]
    pub fn find_run_end(&self, indexes: Range<usize>, is_in_run: impl Fn(&[u8]) -> bool) -> usize {
        let is_before = |index| is_in_run(self.get_key(index));
        let (mut start, mut step) = (indexes.start, 1);
        while start + step < indexes.end && is_before(start + step) {
            (start, step) = (start + step, 4 * step);
        }
        find_partition(start..indexes.end.min(start + step), is_before)
    }

    /// Returns `u32::MAX` if `indexes` is empty.
    #[inline]
    fn find_best_rank(&self, Range { start, end }: Range<usize>) -> u32 {
        let blocks = start.div_ceil(BLOCK_LENGTH)..end / BLOCK_LENGTH;
        if blocks.is_empty() {
            return find_minimum(&self.ranks[start..end]);
        }
        let (head, tail) = (
            &self.ranks[start..blocks.start * BLOCK_LENGTH],
            &self.ranks[blocks.end * BLOCK_LENGTH..end],
        );
        find_minimum(&[head, &self.block_ranks[blocks], tail].map(find_minimum))
    }

    /// Visits the entries at `indexes` with their keys, by ascending rank, until `visit` breaks.
    pub fn visit_best_entries(
        &self,
        indexes: Range<usize>,
        mut visit: impl FnMut(&IndexedCompletion, &[u8]) -> ControlFlow<()>,
    ) {
        let create_item = |range: Range<usize>| {
            Reverse((self.find_best_rank(range.clone()), range.start, range.end))
        };
        let mut ranges = BinaryHeap::new();
        let mut next_item = Some(create_item(indexes));
        while let Some(Reverse((rank, start, end))) = next_item
            && let Some(entry) = self.entries.get(rank as usize)
            && visit(entry, self.get_key(entry.index as usize)).is_continue()
        {
            let parts = [start..entry.index as usize, entry.index as usize + 1..end];
            ranges.extend(
                parts
                    .into_iter()
                    .filter(|part| !part.is_empty())
                    .map(create_item),
            );
            next_item = ranges.pop();
        }
    }
}
