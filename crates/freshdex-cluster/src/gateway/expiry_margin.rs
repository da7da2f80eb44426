//! Chooses the [margin](freshdex_core::batch_header::BatchHeader::expiry_margin) by which a write postpones the expiry of its deletes.
//!
//! A shard's [steady clock](crate::commit::steady_clock) stops for a write that outlasts its margin, which extends the
//! retention of all other deletes. Every margin is safe, so this is an estimate from the index's recent writes.

use std::collections::BTreeMap;
use std::time::Duration;

use freshdex_core::service::{DELETE_LEASE_DURATION, IndexId};
use freshdex_runtime::Time;
use parking_lot::Mutex;

/// A faster write renews no lease.
const MIN_MARGIN: Duration = DELETE_LEASE_DURATION.checked_div(2).unwrap();
const MAX_MARGIN: Duration = Duration::from_secs(20);
/// A margin ends this long after the last write that took at least half of it.
const MARGIN_LIFETIME: Duration = Duration::from_secs(10);

/// By index, each with its end time.
#[derive(Default)]
pub(super) struct ExpiryMargins(Mutex<BTreeMap<IndexId, (Duration, Time)>>);

impl ExpiryMargins {
    /// Notes that a write to `index_id` has waited for `write_age` since its batch was sent.
    pub(super) fn record_write(&self, index_id: IndexId, write_age: Duration, now: Time) {
        if write_age < MIN_MARGIN {
            return;
        }
        let mut margins = self.0.lock();
        margins.retain(|_, (_, end_time)| *end_time > now);
        let (margin, end_time) = margins.entry(index_id).or_default();
        if write_age >= *margin / 2 {
            (*margin, *end_time) = (write_age.clamp(*margin, MAX_MARGIN), now + MARGIN_LIFETIME);
        }
    }

    pub(super) fn get_margin(&self, index_id: IndexId, now: Time) -> Duration {
        match self.0.lock().get(&index_id) {
            Some(&(margin, end_time)) if end_time > now => margin,
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn margin_follows_the_recent_writes_of_its_index() {
        let margins = ExpiryMargins::default();
        // The second, the duration of the write that ends in it, and the expected margin.
        let cases = [
            (0, SECOND / 4, Duration::ZERO),
            (1, 2 * SECOND, 2 * SECOND),
            (9, SECOND, 2 * SECOND),
            (18, SECOND / 4, 2 * SECOND),
            (19, 60 * SECOND, MAX_MARGIN),
            (28, SECOND, MAX_MARGIN),
            (29, SECOND, SECOND),
            (39, SECOND / 4, Duration::ZERO),
        ];
        for (second, write_age, expected) in cases {
            let now = SECOND * second;
            margins.record_write(1, write_age, now);
            assert_eq!(margins.get_margin(1, now), expected, "at {second} s");
            assert_eq!(margins.get_margin(2, now), Duration::ZERO);
        }
    }
}
