//! When a publication becomes visible. No I/O.
//!
//! A coordinator of this release makes each publication visible at once. One of an earlier release, during a rolling
//! upgrade, lets queries use a publication until its `end` without asking. An answer or acknowledgement that depends on
//! the next publication must therefore wait for that one's `start`.

use std::time::Duration;

use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};

use super::lease::CLOCK_RATE_MARGIN;

/// A gateway of an earlier release uses a publication only if it ends after the gateway's request was received.
const MIN_VALIDITY: Duration = Duration::from_micros(1);

/// On the coordinator's lease clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Validity {
    pub send_time: Time,
    pub start: Time,
    pub end: Time,
}

/// The clock readings at the two ends of one request for a view.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockSample {
    pub gateway_time: Time,
    pub coordinator_time: Time,
}

impl Validity {
    pub(super) fn starting_at(now: Time) -> Self {
        Self {
            send_time: now,
            start: now,
            end: now + MIN_VALIDITY,
        }
    }

    /// Returns a time on the clock of `receive_time` at which the start has certainly passed.
    pub(super) fn get_visible_time(self, receive_time: Time) -> Time {
        receive_time
            + self
                .start
                .saturating_sub(self.send_time)
                .mul_f64(CLOCK_RATE_MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn publication_is_visible_on_arrival_unless_it_starts_after_it_was_sent() {
        for (start_ms, expected_ms) in [(90, 7000), (100, 7000), (120, 7021)] {
            let validity = Validity {
                start: start_ms * MS,
                ..Validity::starting_at(100 * MS)
            };
            assert_eq!(validity.get_visible_time(7000 * MS), expected_ms * MS);
        }
    }
}
