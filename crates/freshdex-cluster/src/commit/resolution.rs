//! Decides when a participant asks the others about an undecided batch.
//!
//! The gateway asks first and announces what it learns, which takes messages in proportion to the participants. Their
//! own requests take the square of that, and a slow cluster must not add them to its load. So they wait for a multiple
//! of the observed commit latency and back off, unless the batch has no gateway any more (`journal/many-nodes.md`).

use std::time::Duration;

use freshdex_runtime::Time;

use crate::timings::TIMINGS;

/// The time between two checks for overdue batches, and between two requests about a batch without a gateway.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(400);

/// The timeout of a batch whose gateway is not a member.
pub(super) const ORPHAN_TIMEOUT: Duration = Duration::from_millis(300);

/// The range of the timeout of any other batch. It starts after the gateway's first status request.
const MIN_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_TIMEOUT: Duration = Duration::from_millis(2000);
const TIMEOUT_PER_LATENCY: u32 = 3;

/// The prepares of a batch above this size may arrive as far apart as their transfer takes at this rate.
const MAX_SMALL_BATCH_BYTES: usize = 2 << 20;
const MIN_TRANSFER_BYTES_PER_SECOND: f64 = 1e6;

/// Returns what the timeout of a batch of `size_bytes` adds for its transfer. A request aborts a prepare that is still
/// in transit.
pub(super) fn estimate_transfer_duration(size_bytes: usize) -> Duration {
    let seconds =
        size_bytes.saturating_sub(MAX_SMALL_BATCH_BYTES) as f64 / MIN_TRANSFER_BYTES_PER_SECOND;
    Duration::from_secs_f64(seconds).min(TIMINGS.max_prepare_age)
}

/// The mean latency follows about this many of the latest batches.
const LATENCY_SAMPLE_COUNT: u32 = 64;

#[derive(Default)]
pub(super) struct ResolutionTimer {
    mean_latency: Duration,
    next_check_time: Time,
    next_request_time: Time,
    request_interval: Duration,
}

impl ResolutionTimer {
    /// `latency` is the time from a prepare's arrival to its outcome.
    pub(super) fn record_latency(&mut self, latency: Duration) {
        let sum = self.mean_latency * (LATENCY_SAMPLE_COUNT - 1) + latency.min(MAX_TIMEOUT);
        self.mean_latency = sum / LATENCY_SAMPLE_COUNT;
    }

    pub(super) fn get_timeout(&self) -> Duration {
        (self.mean_latency * TIMEOUT_PER_LATENCY).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    /// Returns whether a check is due, which the caller must then make.
    pub(super) fn start_check(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_check_time;
        if is_due {
            self.next_check_time = now + CHECK_INTERVAL;
        }
        is_due
    }

    /// Returns whether requests about the batches that exceed the timeout are due, which the caller must then send.
    pub(super) fn start_requests(&mut self, now: Time, oldest_batch_age: Duration) -> bool {
        if oldest_batch_age < self.get_timeout() {
            self.request_interval = Duration::ZERO;
            return false;
        }
        if now < self.next_request_time {
            return false;
        }
        self.request_interval =
            (self.request_interval * 2).clamp(CHECK_INTERVAL, MAX_REQUEST_INTERVAL);
        self.next_request_time = now + self.request_interval;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn timeout_follows_the_latency_within_its_range() {
        let mut timer = ResolutionTimer::default();
        for (latency_ms, expected_ms) in [(300, 899), (60_000, 2000), (80, 400)] {
            (0..1000).for_each(|_| timer.record_latency(latency_ms * MS));
            assert_eq!(timer.get_timeout().as_millis(), expected_ms);
        }
    }

    #[test]
    fn requests_back_off_until_no_batch_is_overdue() {
        let mut timer = ResolutionTimer::default();
        for start_ms in [0, 5000] {
            let ages_ms = (0..1600).step_by(50);
            let request_ages_ms: Vec<u32> = ages_ms
                .filter(|&age_ms| timer.start_requests((start_ms + age_ms) * MS, age_ms * MS))
                .collect();
            assert_eq!(request_ages_ms, [400, 450, 550, 750, 1150, 1550]);
        }
    }
}
