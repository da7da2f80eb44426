//! The fraction of the recent time in which a replica has had an apply job.

use std::time::Duration;

use freshdex_runtime::Time;

const HALF_LIFE: Duration = Duration::from_millis(400);

/// An owner that falls behind always has a job. A standby above this fraction is therefore less than twice as fast.
const SATURATION_THRESHOLD: f32 = 0.5;

#[derive(Default)]
pub(super) struct ApplyUtilization {
    busy_fraction: f32,
    is_busy: bool,
    update_time: Time,
}

impl ApplyUtilization {
    /// `is_busy` holds from `now` until the next call.
    pub(super) fn record_state(&mut self, now: Time, is_busy: bool) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.update_time, now));
        let sample = f32::from(std::mem::replace(&mut self.is_busy, is_busy));
        let weight = (-elapsed.div_duration_f32(HALF_LIFE)).exp2();
        self.busy_fraction = sample + (self.busy_fraction - sample) * weight;
    }

    pub(super) fn is_saturated(&self) -> bool {
        self.busy_fraction > SATURATION_THRESHOLD
    }
}
