//! Chooses how many HTTP threads serve connections.
//!
//! A thread that sleeps between requests pays for a wake-up and for cold caches on each of them, so a few busy threads
//! use less CPU time than many idle ones. See `journal/busy-threads.md`.

use std::time::Duration;

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// The count doubles after one sample above this utilization.
const SATURATED_UTILIZATION: f64 = 0.85;

/// The count shrinks if fewer threads would have stayed below this utilization, on average over [`SHRINK_SAMPLE_COUNT`] samples.
const TARGET_UTILIZATION: f64 = 0.55;
const SHRINK_SAMPLE_COUNT: u32 = 40;

pub struct ThreadCountController {
    max_count: usize,
    active_count: usize,
    load_sum: f64,
    sample_count: u32,
}

impl ThreadCountController {
    pub fn new(max_count: usize) -> Self {
        Self {
            max_count,
            active_count: max_count,
            load_sum: 0.0,
            sample_count: 0,
        }
    }

    /// `load` is the mean number of busy threads since the last sample. Returns the number of threads to use.
    pub fn record_load(&mut self, load: f64) -> usize {
        self.load_sum += load;
        self.sample_count += 1;
        if load > SATURATED_UTILIZATION * self.active_count as f64 {
            self.active_count = self.max_count.min(self.active_count * 2);
        } else if self.sample_count == SHRINK_SAMPLE_COUNT {
            let mean_load = self.load_sum / f64::from(self.sample_count);
            let required_count = (mean_load / TARGET_UTILIZATION).ceil() as usize;
            self.active_count = required_count.clamp(1, self.active_count);
        } else {
            return self.active_count;
        }
        self.load_sum = 0.0;
        self.sample_count = 0;
        self.active_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers `demand` threads of work for `sample_count` samples, and returns the final count.
    fn offer_load(controller: &mut ThreadCountController, demand: f64, sample_count: u32) -> usize {
        for _sample in 0..sample_count {
            controller.record_load(demand.min(controller.active_count as f64));
        }
        controller.active_count
    }

    #[test]
    fn count_shrinks_slowly_to_the_demand_and_grows_within_three_samples() {
        let controller = &mut ThreadCountController::new(8);
        assert_eq!(offer_load(controller, 1.0, SHRINK_SAMPLE_COUNT - 1), 8);
        assert_eq!(offer_load(controller, 1.0, 1), 2);
        assert_eq!(offer_load(controller, 1.5, SHRINK_SAMPLE_COUNT), 2);
        assert_eq!(offer_load(controller, 0.0, SHRINK_SAMPLE_COUNT), 1);
        assert_eq!(offer_load(controller, 20.0, 3), 8);
        assert_eq!(offer_load(controller, 20.0, SHRINK_SAMPLE_COUNT), 8);
    }
}
