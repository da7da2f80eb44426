//! Discards rows whose first sort value lies before `search_after` or after the threshold, before they are offered.
//!
//! Invariant: only rows that the [`Ranker`] would reject are removed, so these tests change the cost and not the hits.

use std::ops::{Bound, RangeInclusive};

use freshdex_core::RowId;
use freshdex_core::search::SortKey;
use freshdex_shard::{Cell, KeyRange, MISSING_CELL, MULTIPLE_CELL};

use super::Ranker;
use super::ranker::{SortCell, SortSource};
use crate::Budget;
use crate::filter::attribute::{Attribute, AttributeFilter};
use crate::filter::keyword_range::KeywordRange;
use crate::order::compare_by_key;
use crate::span::{SpanMasks, combine_masks, count_rows};
use crate::zone::{KeywordOrder, ZoneFilter, ZonePredicate};

/// Fewer rows of a batch, or of a span, are offered without a test of their second sort key.
const MIN_TIED_ROW_COUNT: usize = 16;
const MIN_TIED_SPAN_ROW_COUNT: u32 = 128;

/// The ranges that a scan applies to its spans. Each has its own [`SpanFilter`].
#[derive(Clone, Copy)]
enum RangeKind {
    WithTies,
    WithoutTies,
    SecondKey,
}

pub(super) type SpanFilters<'a> = [Option<Box<SpanFilter<'a>>>; 3];

/// Keeps a zone's rows in a [`CompetitiveRange`] for as long as that range stays the same.
pub(super) struct SpanFilter<'a> {
    bounds: [Option<Option<SortCell<'a>>>; 2],
    keywords: ZoneFilter<'a, KeywordOrder>,
    numbers: AttributeFilter<'a>,
    present_rows: AttributeFilter<'a>,
}

/// The values of one sort key that a further hit can have. An inner `None` is the missing value.
#[derive(Clone, Copy)]
pub(super) struct CompetitiveRange<'a> {
    pub sort_key: &'a SortKey,
    pub source: SortSource<'a>,
    pub first: Option<Option<SortCell<'a>>>,
    pub last: Option<Option<SortCell<'a>>>,
    pub excludes_last: bool,
}

impl<'a> CompetitiveRange<'a> {
    #[inline]
    pub fn contains_value(&self, value: Option<SortCell<'_>>) -> bool {
        let compare =
            |bound| compare_by_key(self.sort_key, value, bound, |left, right| left.cmp(&right));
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
        let first = get_number(self.first);
        let last = get_number(self.last);
        let margin = i64::from(self.excludes_last);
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
        let first = get_string(self.first);
        let last = get_string(self.last);
        if self.sort_key.is_descending {
            KeyRange::new(last, first)
        } else {
            KeyRange::new(first, last)
        }
    }

    /// Returns the range as a predicate on the keywords of `attribute`.
    fn get_keywords(&self, attribute: Attribute<'a>, budget: &'a Budget<'a>) -> KeywordRange<'a> {
        let convert_bound = |bound, is_excluded| match bound {
            Some(Some(SortCell::String(string))) if is_excluded => {
                Bound::Excluded(string.as_bytes())
            }
            Some(Some(SortCell::String(string))) => Bound::Included(string.as_bytes()),
            _ => Bound::Unbounded,
        };
        let first = convert_bound(self.first, false);
        let last = convert_bound(self.last, self.excludes_last);
        let inner_bound = if self.sort_key.is_missing_first {
            self.last
        } else {
            self.first
        };
        KeywordRange {
            attribute,
            budget,
            bounds: match self.sort_key.is_descending {
                _ if inner_bound == Some(None) => (Bound::Unbounded, Bound::Excluded(&[])),
                true => (last, first),
                false => (first, last),
            },
            includes_missing: self.contains_value(None),
        }
    }
}

impl<'a> Ranker<'a> {
    /// Removes rows that are not competitive, at the cost of one cell or key each. The rows must exist.
    pub(super) fn retain_competitive_rows(&self, row_ids: &mut Vec<RowId>) {
        if let Some((_, circle)) = &self.competitive_circle {
            circle.retain_matches(row_ids);
        }
        self.retain_rows_in_range(self.get_competitive_range(false), row_ids);
        self.retain_competitive_ties(row_ids);
    }

    /// Removes the rows that tie with the threshold in the first sort key and follow it in the second.
    pub(super) fn retain_competitive_ties(&self, row_ids: &mut Vec<RowId>) {
        let Some(tie_range) = self
            .get_tie_range()
            .filter(|_| row_ids.len() >= MIN_TIED_ROW_COUNT)
        else {
            return;
        };
        let mut subsequences = [self.get_competitive_range(true), tie_range].map(|range| {
            let mut retained_rows = row_ids.clone();
            self.retain_rows_in_range(range, &mut retained_rows);
            retained_rows.into_iter().peekable()
        });
        let [better_rows, better_ties] = &mut subsequences;
        row_ids.retain(|row_id| {
            better_rows.next_if_eq(row_id).is_some() | better_ties.next_if_eq(row_id).is_some()
        });
    }

    fn retain_rows_in_range(&self, range: CompetitiveRange<'_>, row_ids: &mut Vec<RowId>) {
        let is_nested = matches!(range.source, SortSource::Nested(_));
        let range = range.widen_to_rows();
        let attribute = match range.source {
            _ if range.is_unbounded() => return,
            SortSource::Score
            | SortSource::Derived(_)
            | SortSource::Nested(_)
            | SortSource::Distance(_)
            | SortSource::Script { .. } => return,
            SortSource::Key => {
                return self
                    .snapshot
                    .retain_in_key_range(row_ids, &range.get_keys());
            }
            SortSource::Attribute(attribute) => attribute,
        };
        if attribute.dictionary.is_some() {
            return range
                .get_keywords(attribute, self.context.budget)
                .retain_matches(row_ids);
        }
        let ((lower, upper), contains_missing) =
            (range.get_numbers().into_inner(), range.contains_value(None));
        // Reading a row's list costs a fraction of selecting its children.
        if is_nested {
            let is_in_range = |value: &i64| (lower..=upper).contains(value);
            return attribute.retain_rows_by_values(
                row_ids,
                |_| {},
                |values| values.iter().any(is_in_range) || values.is_empty() && contains_missing,
            );
        }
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
        if let Some((_, circle)) = &self.competitive_circle {
            circle.filter_span(first_block, masks);
        }
        let range = self.get_competitive_range(self.sort_keys.len() == 1);
        let kind = if range.excludes_last {
            RangeKind::WithoutTies
        } else {
            RangeKind::WithTies
        };
        self.retain_span_in_range(kind, range, first_block, masks);
        let Some(tie_range) = self.get_tie_range() else {
            return;
        };
        if count_rows(masks) < MIN_TIED_SPAN_ROW_COUNT {
            return;
        }
        let mut better_ties = SpanMasks::from_slice(masks);
        self.retain_span_in_range(
            RangeKind::WithoutTies,
            self.get_competitive_range(true),
            first_block,
            masks,
        );
        combine_masks(&mut better_ties, masks, |candidates, better_rows| {
            candidates & !better_rows
        });
        if count_rows(&better_ties) >= MIN_TIED_SPAN_ROW_COUNT {
            self.retain_span_in_range(
                RangeKind::SecondKey,
                tie_range,
                first_block,
                &mut better_ties,
            );
        }
        combine_masks(masks, &better_ties, |better_rows, ties| better_rows | ties);
    }

    fn retain_span_in_range(
        &mut self,
        kind: RangeKind,
        range: CompetitiveRange<'a>,
        first_block: u32,
        masks: &mut [u64],
    ) {
        let range = range.widen_to_rows();
        let attribute = match range.source {
            _ if range.is_unbounded() => return,
            SortSource::Score
            | SortSource::Derived(_)
            | SortSource::Nested(_)
            | SortSource::Distance(_)
            | SortSource::Script { .. } => return,
            SortSource::Key => {
                return self.snapshot.retain_span_in_key_range(
                    first_block,
                    masks,
                    &range.get_keys(),
                );
            }
            SortSource::Attribute(attribute) => attribute,
        };
        let context = self.context;
        let filter = self.span_filters[kind as usize].get_or_insert_with(|| {
            let create_filter =
                || AttributeFilter::from_exists(attribute).with_zone_indexes(context);
            Box::new(SpanFilter {
                bounds: [None; 2],
                keywords: ZoneFilter::new(context),
                numbers: create_filter(),
                present_rows: create_filter(),
            })
        });
        let (lower, upper) = range.get_numbers().into_inner();
        if filter.bounds != [range.first, range.last] {
            filter.bounds = [range.first, range.last];
            filter.keywords.discard_matches();
            filter
                .numbers
                .replace_interval((lower <= upper).then_some((lower, upper)));
        }
        if attribute.dictionary.is_some() {
            let keywords = range.get_keywords(attribute, self.context.budget);
            return (filter.keywords).filter_span(&keywords, first_block, masks);
        }
        let candidates = range
            .contains_value(None)
            .then(|| SpanMasks::from_slice(masks));
        filter.numbers.filter_span(first_block, masks);
        if let Some(candidates) = candidates {
            let mut missing_rows = candidates.clone();
            filter
                .present_rows
                .filter_span(first_block, &mut missing_rows);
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
