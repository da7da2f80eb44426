//! Tracks how long clients waited. A delay runs from a client's first attempt to its next success, so it includes
//! refusals and timeouts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// Only the longest of the delays that start in one interval is kept, which bounds the memory of long runs.
const BUCKET_MILLISECONDS: u128 = 100;

/// The class of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestClass {
    Write,
    Search,
}

impl RequestClass {
    /// Both classes.
    pub const ALL: [Self; 2] = [Self::Write, Self::Search];
}

/// One wait of one client, in time since the start of the run.
#[derive(Clone, Copy, Debug)]
pub struct Delay {
    pub node: usize,
    pub start: Duration,
    pub duration: Duration,
}

/// The delays of the clients of one node.
#[derive(Clone, Default)]
pub struct NodeDelays {
    longest_delays: [BTreeMap<u128, Delay>; 2],
    /// The intervals in which the node itself did not answer `GET /`.
    pub downtimes: Vec<Range<Duration>>,
}

impl NodeDelays {
    pub(crate) fn record_delay(&mut self, class: RequestClass, delay: Delay) {
        let bucket = delay.start.as_millis() / BUCKET_MILLISECONDS;
        let longest = self.longest_delays[class as usize]
            .entry(bucket)
            .or_insert(delay);
        if delay.duration > longest.duration {
            *longest = delay;
        }
    }

    pub(crate) fn record_downtime(&mut self, downtime: Range<Duration>) {
        match self.downtimes.last_mut() {
            Some(last) if last.end >= downtime.start => last.end = downtime.end,
            _ => self.downtimes.push(downtime),
        }
    }

    /// Returns whether a request that started after `time` has succeeded.
    pub(crate) fn has_success_since(&self, class: RequestClass, time: Duration) -> bool {
        self.longest_delays[class as usize]
            .last_key_value()
            .is_some_and(|(_, delay)| delay.start > time)
    }

    /// Returns the longest delay that overlaps `window`, among those during which the node stayed up.
    pub fn find_longest_delay(
        &self,
        class: RequestClass,
        window: &Range<Duration>,
    ) -> Option<Delay> {
        let overlaps_delay = |delay: &Delay, range: &Range<Duration>| {
            delay.start < range.end && range.start < delay.start + delay.duration
        };
        self.longest_delays[class as usize]
            .values()
            .filter(|delay| overlaps_delay(delay, window))
            .filter(|delay| {
                !self
                    .downtimes
                    .iter()
                    .any(|downtime| overlaps_delay(delay, downtime))
            })
            .max_by_key(|delay| delay.duration)
            .copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_delay_excludes_delays_that_overlap_a_downtime() {
        let seconds = Duration::from_secs;
        let mut delays = NodeDelays::default();
        for (start, duration) in [(1, 2), (10, 9), (30, 3)] {
            delays.record_delay(
                RequestClass::Write,
                Delay {
                    node: 0,
                    start: seconds(start),
                    duration: seconds(duration),
                },
            );
        }
        delays.record_downtime(seconds(12)..seconds(13));
        let find_duration = |end| {
            Some(
                delays
                    .find_longest_delay(RequestClass::Write, &(seconds(0)..seconds(end)))?
                    .duration,
            )
        };
        assert_eq!(find_duration(60), Some(seconds(3)));
        assert_eq!(find_duration(20), Some(seconds(2)));
    }
}
