//! The cluster clock: a node's monotonic clock plus an offset that only grows.
//!
//! Safety needs only a logical clock: a reading exceeds every earlier reading and every observed value. Advancing with
//! real time keeps the nodes' readings close together between messages, so that a batch is rarely ordered behind one
//! that started later and would have to wait for it.

use freshdex_runtime::Time;

/// The wall clock must gain this much on the monotonic clock in one step before the cluster clock follows it.
const MIN_WALL_STEP_MICROS: i64 = 100_000;
/// The most that one step adds: the longest history. The steps of all nodes add up, and a wrong clock's can span decades.
const MAX_WALL_STEP_MICROS: i64 = 35 * 24 * 3600 * 1_000_000;
/// No step moves the clock beyond this reading, which is half of the range of a timestamp.
const MAX_FOLLOWED_MICROS: i64 = 1 << 53;

#[derive(Default)]
pub(crate) struct ClusterClock {
    offset_micros: i64,
    last_micros: u64,
    /// The wall clock minus the monotonic clock, at the last call of [`Self::follow_wall_clock`].
    wall_offset_micros: Option<i64>,
}

impl ClusterClock {
    pub(crate) fn read_micros(&mut self, now: Time) -> u64 {
        self.last_micros = (now.as_micros() as u64)
            .saturating_add_signed(self.offset_micros)
            .max(self.last_micros + 1);
        self.last_micros
    }

    /// Adds the time for which the monotonic clock has stopped since the last call, if `counts_stops`.
    ///
    /// A step backward hides a simultaneous stop. With `counts_backward_steps`, it therefore counts as a stop of its size,
    /// which covers every stop of up to half the real step.
    pub(crate) fn follow_wall_clock(
        &mut self,
        now: Time,
        wall_micros: u64,
        counts_stops: bool,
        counts_backward_steps: bool,
    ) {
        let current = wall_micros as i64 - now.as_micros() as i64;
        let step_micros = current - self.wall_offset_micros.replace(current).unwrap_or(current);
        let is_counted = counts_stops && (step_micros > 0 || counts_backward_steps);
        if is_counted && step_micros.abs() >= MIN_WALL_STEP_MICROS {
            let remaining_micros =
                MAX_FOLLOWED_MICROS - (now.as_micros() as i64 + self.offset_micros);
            self.offset_micros +=
                (step_micros.abs()).min(remaining_micros.clamp(0, MAX_WALL_STEP_MICROS));
        }
    }

    pub(crate) fn observe_micros(&mut self, now: Time, micros: u64) {
        self.offset_micros = self
            .offset_micros
            .max(micros as i64 - now.as_micros() as i64);
        self.last_micros = self.last_micros.max(micros);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn steps_of_the_wall_clock_add_a_limited_time_each_and_in_all() {
        let (mut clock, now) = (ClusterClock::default(), Duration::ZERO);
        let mut readings = (0..5000).map(|step| {
            clock.follow_wall_clock(now, (step % 2) << 52, true, true);
            clock.read_micros(now) as i64
        });
        assert_eq!(readings.nth(2), Some(2 * MAX_WALL_STEP_MICROS));
        assert!(
            (MAX_FOLLOWED_MICROS..MAX_FOLLOWED_MICROS + 5000).contains(&readings.last().unwrap())
        );
    }

    #[test]
    fn reading_exceeds_observed_values_and_advances_with_time() {
        let mut clock = ClusterClock::default();
        let now = Duration::from_secs(1);
        clock.observe_micros(now, 5_000_000);
        clock.observe_micros(now, 10);
        assert_eq!(
            [clock.read_micros(now), clock.read_micros(now)],
            [5_000_001, 5_000_002]
        );
        assert_eq!(clock.read_micros(now * 2), 6_000_000);
    }
}
