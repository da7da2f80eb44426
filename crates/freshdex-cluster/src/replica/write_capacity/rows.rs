//! Keeps a write from enlarging a row between the forecast and the apply of another write that rewrites it many times.
//!
//! Invariant: of two writes that conflict, the one that is applied later has started its forecast after the other one has ended.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};

/// A row needs a reservation from either of these on.
const MIN_DEPENDENT_COUNT: u32 = 16;
const MIN_GROWTH_BYTES: u64 = 64 << 10;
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
    #[inline]
    pub(crate) fn needs_reservation(self) -> bool {
        self.dependent_count >= MIN_DEPENDENT_COUNT || self.growth_bytes >= MIN_GROWTH_BYTES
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
    pub(super) fn record_write(&mut self, now: Time, rows: RowUses) {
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
