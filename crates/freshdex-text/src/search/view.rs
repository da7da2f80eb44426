//! A source as of a searcher's snapshot.

use freshdex_core::{EntryId, Result, Version};

use crate::TextSource;
use crate::budget::Budget;
use crate::postings::ImpactScale;
use crate::prefetch::PrefetchQueue;
use crate::removal::{GROUP_LENGTH, Marks, RemovalGroup};

#[derive(Clone, Copy)]
pub struct SourceView<'a> {
    pub source: &'a TextSource,
    /// Entries from this ordinal on never match.
    pub visible_count: u32,
    pub impact_scale: ImpactScale,
    pub version: Version,
    /// Empty for a memtable, whose groups are not contiguous.
    removal_groups: &'a [RemovalGroup],
}

impl<'a> SourceView<'a> {
    pub fn new(source: &'a TextSource, visible_count: u32, version: Version) -> Self {
        let (impact_scale, removal_groups) = match source {
            TextSource::Memtable(memtable) => {
                let statistics = memtable.get_statistics(visible_count);
                (
                    ImpactScale::new(statistics.compute_average_length()),
                    &[][..],
                )
            }
            TextSource::Segment(segment) => {
                (segment.get_impact_scale(), segment.get_removal_groups())
            }
        };
        Self {
            source,
            visible_count,
            impact_scale,
            version,
            removal_groups,
        }
    }

    #[inline(always)]
    fn load_marks(&self, group_index: u32) -> Marks {
        let group = self.removal_groups.get(group_index as usize);
        group
            .unwrap_or_else(|| self.source.get_removal_group(group_index))
            .load_marks(self.version)
    }

    #[inline]
    pub fn prefetch_marks(&self, ordinal: u32, queue: &mut PrefetchQueue) {
        queue.add_element(self.removal_groups, (ordinal / GROUP_LENGTH) as usize);
    }

    /// Returns nearly all dead entries of a group, and no live one.
    #[inline]
    pub fn get_dead_mask(&self, group_index: u32) -> u64 {
        self.load_marks(group_index).get_dead_mask()
    }

    /// Returns true for nearly every dead entry, and for no live one.
    #[inline]
    pub fn is_known_dead(&self, ordinal: u32) -> bool {
        self.get_dead_mask(ordinal / GROUP_LENGTH) >> (ordinal % GROUP_LENGTH) & 1 == 1
    }

    /// Returns whether a visible entry is live. `is_live` decides what the marks leave open.
    #[inline]
    pub fn is_entry_live(&self, ordinal: u32, is_live: &dyn Fn(EntryId) -> bool) -> bool {
        let marks = self.load_marks(ordinal / GROUP_LENGTH);
        marks.is_entry_live(ordinal, || self.is_marked_entry_live(ordinal, is_live))
    }

    #[inline]
    fn is_marked_entry_live(&self, ordinal: u32, is_live: &dyn Fn(EntryId) -> bool) -> bool {
        let recorded = match self.source {
            TextSource::Segment(segment) => segment
                .removal_versions
                .is_entry_live(ordinal, self.version),
            TextSource::Memtable(_) => None,
        };
        recorded.unwrap_or_else(|| is_live(self.source.get_entry(ordinal)))
    }

    /// Returns the number of tokens of the live entries that their norms omit.
    pub fn sum_rounding_errors(
        &self,
        is_live: &dyn Fn(EntryId) -> bool,
        budget: &Budget,
    ) -> Result<u64> {
        let stored_count = self.source.get_statistics(self.visible_count).token_count;
        let mut sum = stored_count.saturating_sub(
            self.source
                .get_totals(self.visible_count)
                .rounded_token_count,
        );
        for start in (0..self.visible_count).step_by(GROUP_LENGTH as usize) {
            if sum == 0 {
                break;
            }
            let marks = self.load_marks(start / GROUP_LENGTH);
            budget.charge_work(1 + marks.mask.count_ones() as usize)?;
            let sum_errors = |mask| self.sum_group_errors(start, mask, budget);
            let marked_sum = match self.source {
                _ if marks.mask == 0 => continue,
                TextSource::Segment(segment) => {
                    segment.load_marked_errors(start / GROUP_LENGTH, marks.mask, || {
                        sum_errors(marks.mask)
                    })?
                }
                TextSource::Memtable(_) => sum_errors(marks.mask)?,
            };
            let live_mask = self.select_live_entries(start, marks, marks.mask, is_live);
            sum = sum.saturating_sub(marked_sum.saturating_sub(sum_errors(live_mask)?));
        }
        Ok(sum)
    }

    /// Returns the number of live entries among the ascending, visible `ordinals`.
    pub fn count_live_entries(&self, ordinals: &[u32], is_live: &dyn Fn(EntryId) -> bool) -> u64 {
        let count_group = |group: &[u32]| {
            let index = group[0] / GROUP_LENGTH;
            let mask = (group.iter()).fold(0, |mask, ordinal| mask | 1 << (ordinal % GROUP_LENGTH));
            let live_mask = self.select_live_entries(
                index * GROUP_LENGTH,
                self.load_marks(index),
                mask,
                is_live,
            );
            u64::from(live_mask.count_ones())
        };
        (ordinals.chunk_by(|left, right| left / GROUP_LENGTH == right / GROUP_LENGTH))
            .map(count_group)
            .sum()
    }

    /// Returns the live ones among the entries `mask` of the group that begins at `start`.
    #[inline]
    fn select_live_entries(
        &self,
        start: u32,
        marks: Marks,
        mask: u64,
        is_live: &dyn Fn(EntryId) -> bool,
    ) -> u64 {
        self.list_visible_ordinals(start, mask & (marks.mask ^ marks.get_dead_mask()))
            .filter(|&ordinal| self.is_marked_entry_live(ordinal, is_live))
            .fold(mask & !marks.mask, |mask, ordinal| {
                mask | 1 << (ordinal - start)
            })
    }

    /// Iterates over the entries `mask` of the group that begins at `start`.
    fn list_visible_ordinals(&self, start: u32, mask: u64) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)))
            .take_while(|&mask| mask != 0)
            .map(move |mask| start + mask.trailing_zeros())
            .take_while(|&ordinal| ordinal < self.visible_count)
    }

    /// Returns the number of tokens that the norms omit in [`Self::list_visible_ordinals`].
    fn sum_group_errors(&self, start: u32, mask: u64, budget: &Budget) -> Result<u64> {
        let compute_error = |ordinal| {
            let token_count = self.source.count_tokens(ordinal, budget)?;
            Ok(token_count.saturating_sub(self.source.estimate_token_count(ordinal).into()))
        };
        self.list_visible_ordinals(start, mask)
            .map(compute_error)
            .sum()
    }

    /// Returns the size of the postings that [`Self::sum_rounding_errors`] would read, at most.
    pub fn estimate_scan_bytes(&self) -> u64 {
        let TextSource::Segment(segment) = self.source else {
            return 0;
        };
        let size_bytes = segment.get_unscanned_bytes();
        let needs_scan = size_bytes > 0
            && self.source.get_statistics(self.visible_count).token_count
                > self
                    .source
                    .get_totals(self.visible_count)
                    .rounded_token_count
            && (0..self.visible_count.div_ceil(GROUP_LENGTH))
                .any(|index| self.load_marks(index).mask != 0);
        if needs_scan { size_bytes } else { 0 }
    }

    /// If the whole group of `ordinal` is dead, returns the first ordinal after it and the dead groups that follow it.
    #[inline]
    pub fn find_end_of_dead_groups(&self, ordinal: u32) -> Option<u32> {
        let last_group = (ordinal / GROUP_LENGTH..self.visible_count / GROUP_LENGTH)
            .take_while(|&group_index| self.get_dead_mask(group_index) == u64::MAX)
            .last()?;
        Some((last_group + 1) * GROUP_LENGTH)
    }
}
