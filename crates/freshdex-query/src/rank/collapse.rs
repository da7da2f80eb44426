//! `collapse`: the first hit of each of the first groups.
//!
//! Invariant: a threshold is the first hit of some group, and is preceded by hits of `hit_limit - 1` other groups. So
//! every plan skips rows by it as it does without groups.

use std::cmp::Ordering;

use foldhash::HashMap;
use freshdex_core::search::SortValue;
use freshdex_core::{Error, FieldId, Result, RowId};
use freshdex_shard::{MISSING_CELL, MULTIPLE_CELL};

use super::top_buffer::TopBuffer;
use crate::context::SearchContext;
use crate::filter::attribute::Attribute;

pub(super) struct Groups<'a, T> {
    context: SearchContext<'a>,
    attribute: Attribute<'a>,
    hit_limit: usize,
    /// The rows without a value are one group.
    first_hits: HashMap<Option<i64>, T>,
    /// The changes of `first_hits` since the last selection.
    change_count: usize,
}

impl<'a, T: Clone> Groups<'a, T> {
    pub fn new(context: SearchContext<'a>, field_id: FieldId, hit_limit: usize) -> Result<Self> {
        Ok(Self {
            context,
            attribute: Attribute::open(context.snapshot, field_id)?,
            hit_limit,
            first_hits: HashMap::default(),
            change_count: 0,
        })
    }

    pub fn clear_hits(&mut self) {
        self.first_hits.clear();
    }

    pub fn read_value(&self, row_id: RowId) -> SortValue {
        self.read_group(row_id)
            .map(|cell| self.attribute.decode_cell(cell))
    }

    fn read_group(&self, row_id: RowId) -> Option<i64> {
        let values = match self.attribute.column.get_cell(row_id) {
            MISSING_CELL => return None,
            MULTIPLE_CELL => self.attribute.column.get_values(row_id),
            value => return Some(value),
        };
        if values.first() != values.last() {
            self.context.budget.fail_search(|| {
                Error::invalid_request(format!(
                    "[collapse] needs at most one value per document, but [{}] has several in field [{}]",
                    self.context.snapshot.get_key(row_id).unwrap_or_default(),
                    self.attribute.name
                ))
            });
        }
        values.first().copied()
    }

    /// Offers the `hit` of a row, and returns whether enough has changed to repay [`Self::select_hits`].
    pub fn offer_hit(
        &mut self,
        row_id: RowId,
        hit: T,
        compare: impl Fn(&T, &T) -> Ordering,
    ) -> bool {
        let group = self.read_group(row_id);
        if self
            .first_hits
            .get(&group)
            .is_none_or(|first| compare(&hit, first).is_lt())
        {
            self.first_hits.insert(group, hit);
            self.change_count += 1;
        }
        self.change_count.min(self.first_hits.len()) >= self.hit_limit
    }

    /// Returns the hits so far, and forgets the groups that follow them.
    pub fn select_hits(&mut self, compare: impl Fn(&T, &T) -> Ordering) -> TopBuffer<T> {
        let mut hits = TopBuffer::new(self.hit_limit);
        self.first_hits
            .values()
            .for_each(|hit| hits.offer_item(hit.clone(), &compare));
        hits.tighten_threshold(&compare);
        if let Some(threshold) = hits.get_threshold() {
            self.first_hits
                .retain(|_, hit| compare(hit, threshold).is_le());
        }
        self.change_count = 0;
        hits
    }
}
