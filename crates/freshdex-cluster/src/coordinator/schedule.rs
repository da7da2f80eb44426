//! When a publication is valid, on the coordinator's clock and on a gateway's. No I/O.
//!
//! A publication promises that nothing newer becomes visible before its `end`, and becomes visible itself at its
//! `start`, which is the previous one's `end`. A query that arrives before the end may use it without asking, and an
//! answer or acknowledgement that depends on it waits for the start. Clock rates must differ by less than
//! [`CLOCK_RATE_MARGIN`]; the clocks need not be synchronized.

use std::time::Duration;

use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};

use super::lease::CLOCK_RATE_MARGIN;

/// On the coordinator's lease clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Validity {
    pub send_time: Time,
    pub start: Time,
    pub end: Time,
}

/// One term's sequence of validities.
#[derive(Default)]
pub(super) struct Schedule {
    last_end: Option<Time>,
}

impl Schedule {
    /// Returns the validity of the next publication, or `None` outside the lease. Any `duration` is safe.
    pub(super) fn schedule_publication(
        &mut self,
        now: Time,
        duration: Duration,
        lease_end: Time,
    ) -> Option<Validity> {
        if now >= lease_end {
            return None;
        }
        let start = self.last_end.unwrap_or(now);
        let end = start.max(lease_end.min(now + duration));
        self.last_end = Some(end);
        Some(Validity {
            send_time: now,
            start,
            end,
        })
    }

    pub(super) fn get_last_end(&self) -> Time {
        self.last_end.unwrap_or_default()
    }
}

/// The clock readings at the two ends of one message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockSample {
    pub gateway_time: Time,
    pub coordinator_time: Time,
}

impl ClockSample {
    /// For a message to the gateway: returns a gateway time by which the coordinator's clock has reached `time`.
    fn get_latest_time(&self, time: Time) -> Time {
        self.gateway_time
            + time
                .saturating_sub(self.coordinator_time)
                .mul_f64(CLOCK_RATE_MARGIN)
    }

    /// For a message to the coordinator: returns a gateway time before which that clock has not reached `time`.
    fn get_earliest_time(&self, time: Time) -> Time {
        if time <= self.coordinator_time {
            return Time::ZERO;
        }
        self.gateway_time + (time - self.coordinator_time).div_f64(CLOCK_RATE_MARGIN)
    }

    /// For a message to the coordinator: returns whether no permitted clock rates explain both it and `publication`.
    fn contradicts_sample(&self, publication: &Self) -> bool {
        self.gateway_time > publication.get_latest_time(self.coordinator_time)
            || self.get_earliest_time(publication.coordinator_time) > publication.gateway_time
    }
}

/// A [`Validity`] on a gateway's lease clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct LocalValidity {
    /// The start has certainly passed at this time.
    pub visible_time: Time,
    /// The end has certainly not passed before this time.
    pub expiry_time: Time,
}

impl Validity {
    pub(super) fn to_coordinator_validity(self) -> LocalValidity {
        LocalValidity {
            visible_time: self.start,
            expiry_time: self.end,
        }
    }
}

/// A gateway's tightest bounds on the clock of one term's coordinator.
#[derive(Default)]
pub(super) struct ClockBounds {
    publication_sample: Option<ClockSample>,
    request_sample: Option<ClockSample>,
    has_warned: bool,
}

impl ClockBounds {
    /// Converts a validity that arrived at `now`, with the times of one of this gateway's requests.
    pub(super) fn convert_validity(
        &mut self,
        now: Time,
        validity: Validity,
        request: Option<ClockSample>,
    ) -> LocalValidity {
        let Validity {
            send_time,
            start,
            end,
        } = validity;
        let received = ClockSample {
            gateway_time: now,
            coordinator_time: send_time,
        };
        // After a clock has stopped or drifted, an older sample looks tighter than all later ones, and is wrong.
        let outdated_request =
            (self.request_sample).take_if(|known| known.contradicts_sample(&received));
        let outdated_publication = (self.publication_sample)
            .take_if(|known| request.is_some_and(|request| request.contradicts_sample(known)));
        if (outdated_request.or(outdated_publication)).is_some() && !self.has_warned {
            self.has_warned = true;
            tracing::warn!(
                "the monotonic clock of this node or of the coordinator has stopped or has a wrong rate"
            );
        }
        let request = request.filter(|request| !request.contradicts_sample(&received));
        let publication_sample = match self.publication_sample {
            Some(known) if known.get_latest_time(send_time) < now => known,
            _ => received,
        };
        self.publication_sample = Some(publication_sample);
        let request_samples = self.request_sample.into_iter().chain(request);
        self.request_sample = request_samples.max_by_key(|sample| sample.get_earliest_time(end));
        LocalValidity {
            visible_time: publication_sample.get_latest_time(start),
            expiry_time: self
                .request_sample
                .map_or(Time::ZERO, |sample| sample.get_earliest_time(end)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn publications_follow_each_other_within_the_lease() {
        let mut schedule = Schedule::default();
        let mut publish = |now_ms: u32, duration_ms: u32, lease_end_ms: u32| {
            let validity =
                schedule.schedule_publication(now_ms * MS, duration_ms * MS, lease_end_ms * MS)?;
            Some((validity.start.as_millis(), validity.end.as_millis()))
        };
        assert_eq!(publish(10, 4, 500), Some((10, 14)));
        assert_eq!(publish(11, 0, 500), Some((14, 14)));
        assert_eq!(publish(12, 4, 15), Some((14, 15)));
        assert_eq!(publish(15, 4, 15), None);
        assert_eq!(publish(90, 4, 500), Some((15, 94)));
    }

    #[test]
    fn local_validity_is_conservative_for_any_delays_and_permitted_rates() {
        let mut random = SmallRng::seed_from_u64(1);
        for rate in [0.953, 1.0, 1.049] {
            let read_gateway_clock = |time: Time| Duration::from_secs(77) + time.mul_f64(rate);
            let mut bounds = ClockBounds::default();
            let mut now = Time::ZERO;
            for _ in 0..2000 {
                let [request_time, receive_time, send_time, arrival_time] = [(); 4].map(|()| {
                    now += Duration::from_micros(1 << random.random_range(0..16));
                    now
                });
                let request = ClockSample {
                    gateway_time: read_gateway_clock(request_time),
                    coordinator_time: receive_time,
                };
                let validity = Validity {
                    send_time,
                    start: send_time + 2 * MS,
                    end: send_time + 4 * MS,
                };
                let local = bounds.convert_validity(
                    read_gateway_clock(arrival_time),
                    validity,
                    Some(request),
                );
                assert!(local.visible_time >= read_gateway_clock(validity.start));
                assert!(local.expiry_time <= read_gateway_clock(validity.end));
                assert!(
                    local.expiry_time > request.gateway_time,
                    "a query that prompted the request must be served"
                );
            }
        }
    }

    #[test]
    fn error_of_a_stopped_or_drifting_clock_does_not_accumulate() {
        let gateway_clocks: [fn(Time) -> Time; 4] = [
            |time| time.mul_f64(0.8),
            |time| time.mul_f64(1.2),
            |time| time.min(1000 * MS) + time.saturating_sub(2000 * MS),
            |time| time + time.clamp(1000 * MS, 1001 * MS) * 1000,
        ];
        for read_gateway_clock in gateway_clocks {
            let mut bounds = ClockBounds::default();
            for send_time in (1..10).chain(21..30).map(|step| step * 100 * MS) {
                let request = ClockSample {
                    gateway_time: read_gateway_clock(send_time - MS),
                    coordinator_time: send_time,
                };
                let validity = Validity {
                    send_time,
                    start: send_time + 2 * MS,
                    end: send_time + 4 * MS,
                };
                let now = read_gateway_clock(send_time + MS);
                let local = bounds.convert_validity(now, validity, Some(request));
                assert!(local.visible_time >= read_gateway_clock(validity.start));
                assert!(local.expiry_time <= read_gateway_clock(validity.end));
            }
        }
    }

    #[test]
    fn delayed_messages_do_not_loosen_the_bounds() {
        let mut bounds = ClockBounds::default();
        let create_validity = |send_time| Validity {
            send_time,
            start: 121 * MS,
            end: 142 * MS,
        };
        let prompt = ClockSample {
            gateway_time: 100 * MS,
            coordinator_time: 100 * MS,
        };
        let delayed = ClockSample {
            gateway_time: 101 * MS,
            coordinator_time: 110 * MS,
        };
        let first = bounds.convert_validity(100 * MS, create_validity(100 * MS), Some(prompt));
        let second = bounds.convert_validity(120 * MS, create_validity(110 * MS), Some(delayed));
        assert_eq!(first, second);
    }
}
