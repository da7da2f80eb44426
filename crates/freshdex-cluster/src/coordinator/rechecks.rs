//! Paces the updates of the indexes whose publication can change without a report.
//!
//! An idle standby can trail its owner until its next poll, so a large catalog has thousands of those.

use std::collections::BTreeSet;
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_runtime::Time;

/// Up to this many indexes are checked with each update.
const MAX_UNPACED_INDEX_COUNT: usize = 64;
/// About 50 times the duration of one check.
const DELAY_PER_INDEX: Duration = Duration::from_micros(50);

#[derive(Default)]
pub(super) struct Rechecks {
    index_ids: BTreeSet<IndexId>,
    last_check_time: Time,
}

impl Rechecks {
    pub(super) fn set_index(&mut self, index_id: IndexId, needs_check: bool) {
        match needs_check {
            true => self.index_ids.insert(index_id),
            false => self.index_ids.remove(&index_id),
        };
    }

    /// Returns the indexes to check now, and forgets them.
    pub(super) fn take_due_indexes(&mut self, now: Time) -> BTreeSet<IndexId> {
        let paced_count = self.index_ids.len().saturating_sub(MAX_UNPACED_INDEX_COUNT);
        if now < self.last_check_time + DELAY_PER_INDEX * paced_count as u32 {
            return BTreeSet::new();
        }
        self.last_check_time = now;
        std::mem::take(&mut self.index_ids)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_indexes_are_checked_rarely_and_a_few_with_each_update() {
        let (mut rechecks, now) = (Rechecks::default(), Time::from_secs(1));
        for _ in 0..2 {
            rechecks.set_index(7, true);
            assert_eq!(rechecks.take_due_indexes(now), [7].into());
        }
        (0..2064).for_each(|index_id| rechecks.set_index(index_id, true));
        let count_due = |rechecks: &mut Rechecks, millis| {
            (rechecks.take_due_indexes(now + Duration::from_millis(millis))).len()
        };
        assert_eq!(count_due(&mut rechecks, 99), 0);
        assert_eq!(count_due(&mut rechecks, 100), 2064);
    }
}
