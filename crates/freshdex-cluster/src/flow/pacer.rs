//! Bounds the mean rate of reports and publications, which bounds the coordinator's message rate.
//!
//! Progress comes in bursts, when a slow PUT finishes, and acknowledgements wait for a burst's last message. A fixed
//! gap between messages would delay exactly that one, so this is a token bucket (`journal/commit-latency.md`).

use std::time::Duration;

use freshdex_runtime::Time;

/// How far the messages may run ahead of their mean rate.
const BURST_TOLERANCE: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(crate) struct Pacer {
    /// When the next message would be due without bursts.
    nominal_time: Time,
}

impl Pacer {
    pub(crate) fn get_earliest_time(&self) -> Time {
        self.nominal_time.saturating_sub(BURST_TOLERANCE)
    }

    pub(crate) fn record_message(&mut self, now: Time, mean_interval: Duration) {
        self.nominal_time = self.nominal_time.max(now) + mean_interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pacer_allows_one_burst_and_then_holds_the_mean_interval() {
        let (mut pacer, mut now) = (Pacer::default(), Duration::from_millis(100));
        let mut send_times_ms = Vec::new();
        for _message in 0..6 {
            now = now.max(pacer.get_earliest_time());
            pacer.record_message(now, Duration::from_millis(2));
            send_times_ms.push(now.as_millis());
        }
        assert_eq!(send_times_ms, [100, 100, 100, 102, 104, 106]);
    }
}
