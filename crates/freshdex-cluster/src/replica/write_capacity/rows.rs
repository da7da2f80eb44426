//! Keeps a write from enlarging a row between the forecast and the apply of another write that rewrites it many times.
//!
//! Invariant: of two writes that conflict, the one that is applied later has started its forecast after the other one has ended.
//! Conflicting writes get their reservations in the order of their [`Priority`], so none starves.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};

/// A write reserves its rows of a shard from either of these on, however it spreads them over the rows.
const MIN_DEPENDENT_COUNT: u32 = 16;
const MIN_GROWTH_BYTES: u64 = 64 << 10;
/// Apply allows each operation this much output beyond its forecast.
const MIN_ROW_GROWTH_BYTES: u64 = 8 << 10;
/// Two writes conflict if the growth of their rows can add more than this to their output.
const MAX_ERROR_BYTES: u64 = 2 << 20;

/// What one write does to one row.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RowUse {
    /// The number of operations whose cost follows the row's size.
    pub dependent_count: u32,
    pub growth_bytes: u64,
}

impl RowUse {
    /// Returns whether the row is part of its write's reservation, if there is one.
    #[inline]
    pub(crate) fn may_conflict(self) -> bool {
        self.dependent_count > 1 || self.growth_bytes >= MIN_ROW_GROWTH_BYTES
    }

    /// `rows` are those of one write and one shard that [may conflict](Self::may_conflict).
    pub(crate) fn needs_reservation(rows: impl Iterator<Item = Self>) -> bool {
        let (mut dependent_count, mut growth_bytes) = (1, 0);
        for row in rows {
            dependent_count += row.dependent_count.saturating_sub(1);
            growth_bytes += row.growth_bytes;
        }
        dependent_count >= MIN_DEPENDENT_COUNT || growth_bytes >= MIN_GROWTH_BYTES
    }
}

/// The wall clock of a write's first attempt, and a random number. The lowest comes first. All nodes use the same order,
/// so two writes never wait for each other.
pub(crate) type Priority = (u64, u64);

/// The writes that have had a conflict and will ask again, each with its rows and its expiry time.
#[derive(Default)]
pub(super) struct WaitingWrites(BTreeMap<Priority, (RowUses, Time)>);

impl WaitingWrites {
    pub(super) fn record_write(&mut self, priority: Priority, rows: RowUses, expiry_time: Time) {
        self.0.insert(priority, (rows, expiry_time));
    }

    pub(super) fn remove_write(&mut self, priority: Priority) {
        self.0.remove(&priority);
    }

    pub(super) fn forget_writes(&mut self, now: Time) {
        self.0.retain(|_, (_, expiry_time)| *expiry_time > now);
    }

    pub(super) fn list_earlier_writes(&self, priority: Priority) -> impl Iterator<Item = &RowUses> {
        self.0.range(..priority).map(|(_, (rows, _))| rows)
    }
}

/// By index and key.
pub(super) type RowUses = BTreeMap<(IndexId, String), RowUse>;

/// Returns a key of `dependent` if the growth of the rows by `enlarging` invalidates its forecast.
fn find_invalidated_row<'a>(dependent: &'a RowUses, enlarging: &RowUses) -> Option<&'a str> {
    let mut error_bytes = 0;
    let mut rows = dependent.iter().filter(|(_, row)| row.dependent_count > 1);
    let exceeds_limit = |(key, row): &(&(IndexId, String), &RowUse)| {
        // One rewrite costs no more than the enlarging write has reserved for itself.
        let growth_bytes = enlarging.get(key).map_or(0, |other| other.growth_bytes);
        error_bytes += u64::from(row.dependent_count - 1) * growth_bytes;
        error_bytes > MAX_ERROR_BYTES
    };
    rows.find(exceeds_limit).map(|(key, _)| key.1.as_str())
}

/// The rows of the writes that a running forecast may have missed, with their end times, in ascending order.
#[derive(Default)]
pub(super) struct EndedWrites(VecDeque<(Time, RowUses)>);

impl EndedWrites {
    pub(super) fn record_write(&mut self, now: Time, mut rows: RowUses) {
        // Bulks of patches can name many rows that they hardly enlarge.
        rows.retain(|_, row| {
            RowUse::needs_reservation([*row].into_iter())
                || row.growth_bytes >= MIN_ROW_GROWTH_BYTES
        });
        self.0.extend((!rows.is_empty()).then_some((now, rows)));
    }

    pub(super) fn forget_writes(&mut self, now: Time, lifetime: Duration) {
        while (self
            .0
            .pop_front_if(|(end_time, _)| *end_time + lifetime < now))
        .is_some()
        {}
    }

    /// Returns the key of a row through which a write with `rows` conflicts with a running one, or with one that has
    /// ended since `forecast_time`.
    pub(super) fn find_conflict<'a>(
        &self,
        rows: &'a RowUses,
        forecast_time: Time,
        running_writes: impl Iterator<Item = &'a RowUses>,
    ) -> Option<&'a str> {
        let mut ended =
            (self.0.iter().rev()).take_while(|(end_time, _)| *end_time >= forecast_time);
        (running_writes.filter(|other| !other.is_empty()))
            .find_map(|other| {
                find_invalidated_row(rows, other).or(find_invalidated_row(other, rows))
            })
            .or_else(|| ended.find_map(|(_, other)| find_invalidated_row(rows, other)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_rows(key: &str, dependent_count: u32, growth_bytes: u64) -> RowUses {
        let row = RowUse {
            dependent_count,
            growth_bytes,
        };
        [((1, key.to_owned()), row)].into()
    }

    #[test]
    fn running_writes_conflict_only_if_one_enlarges_what_the_other_rewrites() {
        let (scripts, document) = (create_rows("a", 600, 600), create_rows("a", 0, 1 << 20));
        let has_conflict = |rows, other| {
            let conflict =
                EndedWrites::default().find_conflict(rows, Time::ZERO, [other].into_iter());
            conflict.is_some()
        };
        assert!(has_conflict(&scripts, &document) && has_conflict(&document, &scripts));
        let other_document = create_rows("b", 0, 1 << 20);
        assert!(!has_conflict(&scripts, &other_document));
        assert!(!has_conflict(&scripts, &scripts) && !has_conflict(&document, &document));
    }

    #[test]
    fn ended_write_invalidates_only_earlier_forecasts() {
        let (mut ended, end_time) = (EndedWrites::default(), Time::ZERO + Duration::from_secs(1));
        ended.record_write(end_time, create_rows("a", 0, 1 << 20));
        let scripts = create_rows("a", 600, 0);
        let conflicts = [Time::ZERO, end_time + Duration::from_millis(1)]
            .map(|forecast_time| ended.find_conflict(&scripts, forecast_time, std::iter::empty()));
        assert_eq!(conflicts, [Some("a"), None]);
    }
}
