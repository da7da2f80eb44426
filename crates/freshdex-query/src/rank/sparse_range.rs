//! Remembers the few matches in a long range of sort values, such as the prices that a category has left.
//!
//! Every entry of that range is live and fails the filter, so an index scan cannot skip it by itself. The hits of the
//! search that had to pass it are all of its matches, and later searches check only those and the changed blocks.

use std::sync::Arc;

use freshdex_core::{Result, RowId};
use freshdex_shard::{CachedMatches, Snapshot};

use super::Ranker;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::BLOCK_NANOS;
use crate::filter::attribute::{Attribute, AttributeFilter, Interval};
use crate::row_set::iterate_mask;
use crate::span::{SpanMasks, list_spans};

/// These bound the memory of one cached range to 8 KiB.
const MAX_ROW_COUNT: usize = 1024;
const MAX_KEY_LENGTH: usize = 512;

/// The sort values that a search's hits can have, and the rest of its filter.
pub(super) struct SortRange<'a> {
    attribute: Attribute<'a>,
    values: Interval,
    filter: Filter<'a>,
    filter_key: Vec<i64>,
}

impl<'a> SortRange<'a> {
    /// `values` lies within the conjuncts of `filter` on `attribute`. Returns `None` if the matches cannot be cached.
    pub fn new(attribute: Attribute<'a>, values: Interval, filter: &Filter<'a>) -> Option<Self> {
        let filter = filter.remove_attribute_conjuncts(|conjunct| {
            conjunct.attribute.field_id == attribute.field_id && conjunct.intervals.len() == 1
        });
        let mut filter_key = vec![attribute.field_id.into()];
        append_key(&filter, &mut filter_key)?;
        (!attribute.column.may_have_multiple_cells()).then_some(Self {
            attribute,
            values,
            filter,
            filter_key,
        })
    }

    /// Returns cached matches that cover some of the values.
    pub fn find_matches(&self, snapshot: &Snapshot) -> Option<Arc<CachedMatches>> {
        let matches = snapshot.get_match_cache().find_matches(&self.filter_key)?;
        let (lower, upper) = matches.values;
        (lower.max(self.values.0) <= upper.min(self.values.1)).then_some(matches)
    }

    /// Offers all matches whose sort values `cached` covers, and brings it up to date.
    pub fn offer_matches(
        &self,
        context: SearchContext<'a>,
        cached: &CachedMatches,
        ranker: &mut Ranker<'_>,
    ) -> Result<()> {
        let SearchContext {
            snapshot, budget, ..
        } = context;
        let cache = snapshot.get_match_cache();
        let create_filter = |values| AttributeFilter::from_interval(self.attribute, Some(values));
        let filter = Filter::from_conjuncts([
            self.filter.clone(),
            Filter::from_attribute(context, create_filter(cached.values)),
        ]);
        let hit_filter = create_filter(self.values);
        let mut row_ids = Vec::new();
        let mut batch = Vec::new();
        for span in list_spans(snapshot.get_block_count()) {
            let mut masks = SpanMasks::from_elem(u64::MAX, span.len());
            cache.retain_candidates(cached, span.start, &mut masks);
            let block_count = masks.iter().filter(|&&mask| mask != 0).count() as u64;
            if block_count == 0 {
                continue;
            }
            filter.scan_span(snapshot, span.start, &mut masks);
            batch.clear();
            batch.extend(
                span.zip(masks)
                    .flat_map(|(block, mask)| iterate_mask(block, mask)),
            );
            if row_ids.len() <= MAX_ROW_COUNT {
                row_ids.extend_from_slice(&batch);
            }
            let scan_nanos = block_count * BLOCK_NANOS * filter.count_leaves();
            budget.charge_work(scan_nanos + batch.len() as u64 * ranker.estimate_row_nanos())?;
            hit_filter.retain_matches(&mut batch);
            ranker.retain_competitive_rows(&mut batch);
            ranker.offer_rows(&batch);
        }
        self.insert_matches(context, cached.values, row_ids)
    }

    /// Caches the hits of `ranker`, to which all matches were offered.
    pub fn save_hits(&self, ranker: &mut Ranker<'_>) -> Result<()> {
        // Rows that tie with `search_after` or with the last hit may be missing.
        let mut exclusive_bounds = [ranker.get_search_after_number(), None];
        if ranker.find_last_score().is_some() {
            exclusive_bounds[1] = ranker.get_threshold_number();
            if exclusive_bounds[1].is_none() {
                return Ok(());
            }
        }
        if ranker.has_search_after() && exclusive_bounds[0].is_none() {
            return Ok(());
        }
        if ranker.sort_keys[0].is_descending {
            exclusive_bounds.reverse();
        }
        let lower = exclusive_bounds[0].map_or(Some(i64::MIN), |bound| bound.checked_add(1));
        let upper = exclusive_bounds[1].map_or(Some(i64::MAX), |bound| bound.checked_sub(1));
        let Some((lower, upper)) = lower.zip(upper) else {
            return Ok(());
        };
        let values = (lower.max(self.values.0), upper.min(self.values.1));
        let mut row_ids = ranker.list_rows();
        AttributeFilter::from_interval(self.attribute, Some(values)).retain_matches(&mut row_ids);
        row_ids.sort_unstable();
        self.insert_matches(ranker.context, values, row_ids)
    }

    /// Fails if the search has failed, because its predicates and its ranker may then have dropped matches.
    fn insert_matches(
        &self,
        context: SearchContext<'_>,
        mut values: Interval,
        mut row_ids: Vec<RowId>,
    ) -> Result<()> {
        context.budget.check_never_exceeded()?;
        let snapshot = context.snapshot;
        if row_ids.len() > MAX_ROW_COUNT || values.0 > values.1 {
            values = (i64::MAX, i64::MIN);
            row_ids = Vec::new();
        }
        snapshot.get_match_cache().insert_matches(CachedMatches {
            filter_key: self.filter_key.clone(),
            values,
            version: snapshot.get_version(),
            row_ids,
        });
        Ok(())
    }
}

/// Appends an unambiguous encoding of `filter`. Returns `None` if that is too long, or if it reads more than cells.
fn append_key(filter: &Filter<'_>, key: &mut Vec<i64>) -> Option<()> {
    // An attribute starts with its field id, and an operator with a negative number.
    let (tag, operands) = match filter {
        Filter::Attribute(filter) => {
            key.extend([
                filter.attribute.field_id.into(),
                filter.intervals.len() as i64,
            ]);
            let bounds = filter
                .intervals
                .iter()
                .flat_map(|&(lower, upper)| [lower, upper]);
            key.extend(bounds.take(MAX_KEY_LENGTH));
            return (key.len() <= MAX_KEY_LENGTH).then_some(());
        }
        Filter::Not(filter) => (-1, std::slice::from_ref(&**filter)),
        Filter::And(filters) => (-2, &filters[..]),
        Filter::AtLeast {
            match_count,
            filters,
        } => (-3 - i64::from(*match_count), &filters[..]),
        _ => return None,
    };
    key.extend([tag, operands.len() as i64]);
    operands
        .iter()
        .try_for_each(|operand| append_key(operand, key))
}
