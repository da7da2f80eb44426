//! Keeps an index's write queue on a gateway short while more writes arrive than the cluster can take.
//!
//! A standing queue lowers the index's credits to the window and what drains in [`TARGET_DELAY`]. The excess is then
//! refused before it is parsed, instead of after it has waited.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_flow::{CreditLimits, CreditPool, QueueController};
use freshdex_runtime::Time;

use super::BURST_TOLERANCE;

const TARGET_DELAY: Duration = Duration::from_millis(300);
/// Shedding continues this long after a standing queue, because the capacity of an overloaded cluster oscillates.
const SHEDDING_HOLD_PERIOD: Duration = Duration::from_secs(5);
const RECENT_RATE_PERIOD: Duration = Duration::from_secs(1);
const USUAL_RATE_PERIOD: Duration = Duration::from_secs(30);

/// Fewer writes saturate no working link or processor.
const MIN_OVERLOAD_BYTES_PER_SECOND: f64 = 500e3;

pub(crate) fn create_write_credits(limit_bytes: usize) -> Arc<CreditPool> {
    let limits = CreditLimits {
        shared_bytes: limit_bytes as u64,
        reserve_bytes: 2 * limit_bytes as u64,
        max_small_request_bytes: 16 << 10,
    };
    CreditPool::new("pending writes", limits)
}

/// Dropping it lifts the index's limit.
pub(crate) struct WriteAdmission {
    credits: Arc<CreditPool>,
    index_id: IndexId,
    controller: QueueController,
    shedding_end_time: Time,
    update_time: Time,
    /// Since `update_time`.
    acknowledged_bytes: usize,
    recent_rate: MovingRate,
    usual_rate: MovingRate,
}

/// Acknowledged bytes per second, with exponential weights.
#[derive(Default)]
struct MovingRate {
    bytes: f64,
    seconds: f64,
}

impl MovingRate {
    fn record_bytes(&mut self, size_bytes: usize, elapsed: Duration, period: Duration) {
        let decay_factor = period.div_duration_f64(period + elapsed);
        self.bytes = self.bytes * decay_factor + size_bytes as f64;
        self.seconds = self.seconds * decay_factor + elapsed.as_secs_f64();
    }

    fn get_rate(&self) -> f64 {
        self.bytes / self.seconds.max(f64::EPSILON)
    }
}

/// Why the requests in a queue wait.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum WaitCause {
    FullWindow,
    /// A failover or a stall of the store, whose backlog does not show an overload.
    Outage,
}

impl WriteAdmission {
    pub(crate) fn new(credits: Arc<CreditPool>, index_id: IndexId, now: Time) -> Self {
        Self {
            credits,
            index_id,
            controller: QueueController::new(BURST_TOLERANCE),
            shedding_end_time: Time::ZERO,
            update_time: now,
            acknowledged_bytes: 0,
            recent_rate: MovingRate::default(),
            usual_rate: MovingRate::default(),
        }
    }

    pub(crate) fn record_acknowledgement(&mut self, size_bytes: usize) {
        self.acknowledged_bytes += size_bytes;
    }

    /// Returns whether there is a backlog although the throughput has not collapsed, as it would behind a faulty node.
    pub(crate) fn is_overloaded(&self) -> bool {
        let min_rate = MIN_OVERLOAD_BYTES_PER_SECOND.max(self.usual_rate.get_rate() / 2.0);
        self.controller.has_backlog(self.update_time) && self.recent_rate.get_rate() > min_rate
    }

    /// `wait_cause` is `None` if the queue has drained.
    pub(crate) fn update_limit(
        &mut self,
        now: Time,
        wait_cause: Option<WaitCause>,
        window_bytes: usize,
    ) {
        let previous_time = std::mem::replace(&mut self.update_time, now);
        let size_bytes = std::mem::take(&mut self.acknowledged_bytes);
        let elapsed = now - previous_time;
        self.recent_rate
            .record_bytes(size_bytes, elapsed, RECENT_RATE_PERIOD);
        self.usual_rate
            .record_bytes(size_bytes, elapsed, USUAL_RATE_PERIOD);
        let was_shedding = now < self.shedding_end_time;
        let is_shedding = was_shedding || self.controller.is_standing(now);
        if is_shedding && !was_shedding {
            tracing::warn!(
                index_id = self.index_id,
                "an index is overloaded; shedding writes"
            );
        }
        let limit_bytes = is_shedding.then_some(
            window_bytes as u64 + (self.recent_rate.get_rate() * TARGET_DELAY.as_secs_f64()) as u64,
        );
        let has_refused = self.credits.replace_index_limit(self.index_id, limit_bytes);
        let has_backlog = match wait_cause {
            Some(WaitCause::FullWindow) => true,
            Some(WaitCause::Outage) => is_shedding,
            None => has_refused,
        };
        if has_backlog {
            self.controller.record_backlog(previous_time..now);
            if is_shedding {
                self.shedding_end_time = now + SHEDDING_HOLD_PERIOD;
            }
        }
    }
}

impl Drop for WriteAdmission {
    fn drop(&mut self) {
        self.credits.replace_index_limit(self.index_id, None);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_millis(40);
    const REQUEST_BYTES: usize = 40_000;
    const SERVED_COUNT_PER_STEP: usize = 10;
    const WINDOW_BYTES: usize = 20 * REQUEST_BYTES;

    /// Returns each step's count of refused requests, and the delay of the last request that it served.
    fn offer_writes(
        get_offered_count: impl Fn(Time) -> usize,
        outage_end: Time,
    ) -> Vec<(usize, Duration)> {
        let credits = create_write_credits(64 << 20);
        let mut admission = WriteAdmission::new(credits.clone(), 1, Time::ZERO);
        let mut requests = VecDeque::new();
        let run_step = |now: Time| {
            let mut refused_count = 0;
            for _ in 0..get_offered_count(now) {
                if credits.check_admission(1, REQUEST_BYTES as u64).is_err() {
                    refused_count += 1;
                    continue;
                }
                let mut credit = credits.create_credit(Some(1));
                credit.reserve_bytes(REQUEST_BYTES as u64).unwrap();
                requests.push_back((now, credit));
            }
            if now < outage_end {
                admission.update_limit(now, Some(WaitCause::Outage), WINDOW_BYTES);
                return (refused_count, Duration::ZERO);
            }
            let is_full = requests.len() * REQUEST_BYTES >= WINDOW_BYTES;
            let served_count = SERVED_COUNT_PER_STEP.min(requests.len());
            assert!(served_count >= SERVED_COUNT_PER_STEP.min(get_offered_count(now)));
            let (arrival_time, _) = requests.drain(..served_count).next_back().unwrap();
            admission.record_acknowledgement(served_count * REQUEST_BYTES);
            admission.update_limit(now, is_full.then_some(WaitCause::FullWindow), WINDOW_BYTES);
            (refused_count, now - arrival_time)
        };
        (1..=750).map(|step| STEP * step).map(run_step).collect()
    }

    #[test]
    fn overload_is_shed_at_full_throughput_and_short_delay_until_it_ends() {
        let steps = offer_writes(|now| if now.as_secs() < 20 { 30 } else { 5 }, Time::ZERO);
        for (refused_count, delay) in &steps[300..499] {
            assert!(
                *refused_count > 0 && *delay < 2 * TARGET_DELAY,
                "{refused_count} {delay:?}"
            );
        }
        assert!(
            steps[501..]
                .iter()
                .all(|(refused_count, _)| *refused_count == 0)
        );
    }

    #[test]
    fn full_window_is_no_overload_once_the_throughput_has_collapsed() {
        let mut admission = WriteAdmission::new(create_write_credits(64 << 20), 1, Time::ZERO);
        for (steps, acknowledged_bytes, expected) in
            [(1..1500, 400_000, true), (1500..1550, 80_000, false)]
        {
            for step in steps {
                admission.record_acknowledgement(acknowledged_bytes);
                admission.update_limit(STEP * step, Some(WaitCause::FullWindow), WINDOW_BYTES);
            }
            assert_eq!(admission.is_overloaded(), expected);
        }
    }

    #[test]
    fn backlog_of_a_failover_is_not_shed() {
        let steps = offer_writes(|_| 5, Duration::from_secs(3));
        assert!(steps.iter().all(|(refused_count, _)| *refused_count == 0));
    }
}
