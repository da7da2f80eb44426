//! Selection of the first `limit` items of a stream, in amortized constant time per item.

use std::cmp::Ordering;

/// Buffers up to twice `limit` items and then keeps the better half. Every call must pass the same order.
pub(crate) struct TopBuffer<T> {
    limit: usize,
    /// Once `has_threshold`, `items[limit - 1]` is preceded by `limit - 1` items.
    items: Vec<T>,
    has_threshold: bool,
}

impl<T> TopBuffer<T> {
    /// `limit` must be positive.
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            items: Vec::with_capacity(limit.min(64)),
            has_threshold: false,
        }
    }

    /// Returns an item that every item of the final selection precedes or equals.
    #[inline]
    pub fn get_threshold(&self) -> Option<&T> {
        self.has_threshold.then(|| &self.items[self.limit - 1])
    }

    #[inline]
    pub fn offer_item(&mut self, item: T, compare: impl Fn(&T, &T) -> Ordering) {
        if self
            .get_threshold()
            .is_some_and(|threshold| compare(&item, threshold).is_ge())
        {
            return;
        }
        self.items.push(item);
        if self.items.len()
            == if self.has_threshold {
                2 * self.limit
            } else {
                self.limit
            }
        {
            self.tighten_threshold(compare);
        }
    }

    /// Makes the threshold the last item of the current selection, if that is complete.
    pub fn tighten_threshold(&mut self, compare: impl Fn(&T, &T) -> Ordering) {
        if self.items.len() >= self.limit {
            self.items.select_nth_unstable_by(self.limit - 1, compare);
            self.items.truncate(self.limit);
            self.has_threshold = true;
        }
    }

    /// Returns a superset of the selection, in no particular order.
    pub fn get_items(&self) -> &[T] {
        &self.items
    }

    pub fn get_item_count(&self) -> usize {
        self.items.len().min(self.limit)
    }

    pub fn into_sorted_items(mut self, compare: impl Fn(&T, &T) -> Ordering) -> Vec<T> {
        self.items.sort_unstable_by(compare);
        self.items.truncate(self.limit);
        self.items
    }
}
