//! Discards rows whose first sort value lies before `search_after` or after the threshold, before they are offered.
//!
//! Invariant: only rows that the [`Ranker`] would reject are removed, so these tests change the cost and not the hits.

use std::ops::RangeInclusive;

use freshdex_core::RowId;
use freshdex_core::search::SortKey;
use freshdex_shard::{Cell, KeyRange, MISSING_CELL, MULTIPLE_CELL};

use super::Ranker;
use super::ranker::{SortCell, SortSource};
use crate::filter::attribute::Attribute;
use crate::order::compare_by_key;
use crate::span::{SpanMasks, combine_masks};

/// The values of the first sort key that a further hit can have. An inner `None` is the missing value.
#[derive(Clone, Copy)]
pub(super) struct CompetitiveRange<'a> {
    pub sort_key: SortKey,
    pub first: Option<Option<SortCell<'a>>>,
    pub last: Option<Option<SortCell<'a>>>,
    pub excludes_last: bool,
}

impl CompetitiveRange<'_> {
    #[inline]
    fn contains_value(&self, value: Option<SortCell<'_>>) -> bool {
        let compare =
            |bound| compare_by_key(&self.sort_key, value, bound, |left, right| left.cmp(&right));
        self.last
            .map(compare)
            .is_none_or(|ordering| ordering.is_lt() || ordering.is_eq() && !self.excludes_last)
            && self.first.is_none_or(|first| compare(first).is_ge())
    }

    fn is_unbounded(&self) -> bool {
        self.first.is_none() && self.last.is_none()
    }

    /// Returns an interval that contains the range's numbers.
    fn get_numbers(&self) -> RangeInclusive<Cell> {
        let get_number = |bound| {
            if let Some(Some(SortCell::Number(number))) = bound {
                Some(number)
            } else {
                None
            }
        };
        let (first, last, margin) = (
            get_number(self.first),
            get_number(self.last),
            i64::from(self.excludes_last),
        );
        match self.sort_key.is_descending {
            true => {
                last.map_or(i64::MIN, |last| last.saturating_add(margin))
                    ..=first.unwrap_or(i64::MAX)
            }
            false => {
                first.unwrap_or(i64::MIN)
                    ..=last.map_or(i64::MAX, |last| last.saturating_sub(margin))
            }
        }
    }

    /// Returns a range that contains the range's strings.
    fn get_keys(&self) -> KeyRange {
        let get_string = |bound| {
            if let Some(Some(SortCell::String(string))) = bound {
                Some(string)
            } else {
                None
            }
        };
        let (first, last) = (get_string(self.first), get_string(self.last));
        if self.sort_key.is_descending {
            KeyRange::new(last, first)
        } else {
            KeyRange::new(first, last)
        }
    }

    /// Returns a test of keyword cells that remembers the ids outside the range, which only narrows.
    fn create_keyword_test(
        &self,
        attribute: Attribute<'_>,
        rejected_ids: &mut Vec<bool>,
    ) -> impl FnMut(Cell) -> bool {
        rejected_ids.resize(
            attribute
                .dictionary
                .map_or(0, |dictionary| dictionary.get_id_bound()) as usize,
            false,
        );
        let contains_missing = self.contains_value(None);
        move |cell| match rejected_ids.get_mut(cell as usize) {
            Some(true) => false,
            Some(is_rejected) => {
                *is_rejected =
                    !self.contains_value(attribute.get_keyword(cell).map(SortCell::String));
                !*is_rejected
            }
            None => cell != MISSING_CELL || contains_missing,
        }
    }
}

impl Ranker<'_> {
    /// Removes rows that are not competitive, at the cost of one cell or key each. The rows must exist.
    pub(super) fn retain_competitive_rows(&mut self, row_ids: &mut Vec<RowId>) {
        let range = self.get_competitive_range(false);
        let SortSource::Attribute(attribute) = self.sources[0] else {
            return self.retain_competitive_keys(row_ids);
        };
        if range.is_unbounded() {
            return;
        }
        if attribute.dictionary.is_some() {
            let mut is_competitive =
                range.create_keyword_test(attribute, &mut self.rejected_keywords);
            return attribute.retain_rows(row_ids, |_, cell| is_competitive(cell));
        }
        let ((lower, upper), contains_missing) =
            (range.get_numbers().into_inner(), range.contains_value(None));
        attribute.retain_rows(row_ids, |_, cell| match cell {
            MISSING_CELL => contains_missing,
            cell => (cell == MULTIPLE_CELL) | (lower <= cell) & (cell <= upper),
        });
    }

    /// Like [`Self::retain_competitive_rows`], but only under a sort by `_id`.
    pub(super) fn retain_competitive_keys(&self, row_ids: &mut Vec<RowId>) {
        let range = self.get_competitive_range(false);
        if matches!(self.sources[0], SortSource::Key) && !range.is_unbounded() {
            self.snapshot
                .retain_in_key_range(row_ids, &range.get_keys());
        }
    }

    /// Under a sort by an attribute or `_id`, removes rows that are not competitive from the span `masks`. Spans must come in
    /// the order of ties, so that under a single sort key a row has to beat the threshold.
    pub(super) fn retain_competitive_span(&mut self, first_block: u32, masks: &mut [u64]) {
        let range = self.get_competitive_range(self.sort_keys.len() == 1);
        let attribute = match self.sources[0] {
            _ if range.is_unbounded() => return,
            SortSource::Score => return,
            SortSource::Key => {
                return self.snapshot.retain_span_in_key_range(
                    first_block,
                    masks,
                    &range.get_keys(),
                );
            }
            SortSource::Attribute(attribute) => attribute,
        };
        if attribute.dictionary.is_some() {
            let mut is_competitive =
                range.create_keyword_test(attribute, &mut self.rejected_keywords);
            return attribute.filter_span(first_block, masks, |_, cell| is_competitive(cell));
        }
        let candidates = range
            .contains_value(None)
            .then(|| SpanMasks::from_slice(masks));
        let (lower, upper) = range.get_numbers().into_inner();
        attribute
            .column
            .skip_blocks_outside_range(first_block, masks, lower, upper);
        attribute
            .column
            .retain_in_range(first_block, masks, lower, upper);
        if let Some(candidates) = candidates {
            let mut missing_rows = candidates.clone();
            attribute
                .column
                .retain_in_range(first_block, &mut missing_rows, i64::MIN, i64::MAX);
            combine_masks(
                &mut missing_rows,
                &candidates,
                |present_rows, candidates| candidates & !present_rows,
            );
            combine_masks(masks, &missing_rows, |mask, missing_rows| {
                mask | missing_rows
            });
        }
    }
}
