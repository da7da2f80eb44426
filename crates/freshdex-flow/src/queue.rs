//! Tells a standing queue from a burst.

use std::ops::Range;
use std::time::Duration;

/// A backlog has drained once there has been none for this long.
const MAX_BACKLOG_GAP: Duration = Duration::from_millis(150);

/// As in CoDel, a backlog that drains by itself is tolerated, whatever its size. One that stands only adds delay, so
/// its queue then admits no more than it can serve promptly.
///
/// Times are readings of one monotonic clock.
pub struct QueueController {
    burst_tolerance: Duration,
    backlog_period: Option<Range<Duration>>,
}

impl QueueController {
    /// A backlog stands once it has lasted longer than `burst_tolerance`.
    pub const fn new(burst_tolerance: Duration) -> Self {
        Self {
            burst_tolerance,
            backlog_period: None,
        }
    }

    fn find_backlog_start(&self, now: Duration) -> Option<Duration> {
        let period = self.backlog_period.as_ref()?;
        (now <= period.end + MAX_BACKLOG_GAP).then_some(period.start)
    }

    /// Records that requests had to wait, or were shed, during `period`.
    pub fn record_backlog(&mut self, period: Range<Duration>) {
        let start = self
            .find_backlog_start(period.start)
            .unwrap_or(period.start);
        self.backlog_period = Some(start..period.end);
    }

    /// Returns how much longer a backlog can last before it stands.
    pub fn get_remaining_tolerance(&self, now: Duration) -> Duration {
        let start = self.find_backlog_start(now).unwrap_or(now);
        (start + self.burst_tolerance).saturating_sub(now)
    }

    pub fn has_backlog(&self, now: Duration) -> bool {
        self.find_backlog_start(now).is_some()
    }

    pub fn is_standing(&self, now: Duration) -> bool {
        self.find_backlog_start(now)
            .is_some_and(|start| now > start + self.burst_tolerance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn backlog_stands_after_the_tolerance_until_it_drains() {
        let mut controller = QueueController::new(1000 * MS);
        controller.record_backlog(100 * MS..600 * MS);
        assert_eq!(controller.get_remaining_tolerance(700 * MS), 400 * MS);
        controller.record_backlog(700 * MS..1100 * MS);
        assert!(!controller.is_standing(1100 * MS) && controller.is_standing(1200 * MS));
        assert!(!controller.is_standing(1300 * MS));
        controller.record_backlog(1300 * MS..1400 * MS);
        assert_eq!(controller.get_remaining_tolerance(1400 * MS), 900 * MS);
    }
}
