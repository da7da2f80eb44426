//! The phases of a run: warm-up, an optional idle period, and the measurement. Each is a whole number of seconds.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};

use crate::args::BenchArgs;

/// Time for the threads to start, so that the first requests are on schedule.
const START_DELAY: Duration = Duration::from_millis(200);

/// Converts between instants and microseconds from the start of the warm-up.
#[derive(Clone, Copy)]
pub struct Timeline {
    start: Instant,
    warmup_seconds: u64,
    idle_seconds: u64,
    duration_seconds: u64,
}

impl Timeline {
    /// Creates a timeline that starts at `--start-at`, or else immediately.
    pub fn new(args: &BenchArgs) -> Result<Self> {
        let delay = match args.start_at {
            None => START_DELAY,
            Some(start_at) => Duration::from_secs(start_at)
                .checked_sub(SystemTime::now().duration_since(UNIX_EPOCH)?)
                .filter(|delay| delay.as_secs() < 86_400)
                .with_context(|| {
                    format!("--start-at {start_at} has passed or is more than a day ahead")
                })?,
        };
        let [warmup_seconds, idle_seconds, duration_seconds] =
            [args.warmup, args.shape.idle, args.duration]
                .map(|duration| duration.as_secs_f64().ceil() as u64);
        Ok(Self {
            start: Instant::now() + delay,
            warmup_seconds,
            idle_seconds,
            duration_seconds,
        })
    }

    /// Returns the current time, which is 0 before the start.
    pub fn get_elapsed_micros(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Returns the instant at `micros`.
    pub fn get_instant(&self, micros: u64) -> Instant {
        self.start + Duration::from_micros(micros)
    }

    /// Sleeps until the start of `second`.
    pub async fn sleep_until_second(&self, second: u64) {
        tokio::time::sleep_until(self.get_instant(second * 1_000_000).into()).await;
    }

    /// Returns the seconds of the measurement.
    pub fn get_measured_seconds(&self) -> Range<u64> {
        let start = self.warmup_seconds + self.idle_seconds;
        start..start + self.duration_seconds
    }

    /// Returns the send time of a request after `load_seconds` under load, or `None` if that is past the end.
    pub fn schedule_request(&self, load_seconds: f64) -> Option<u64> {
        let idle_seconds = if load_seconds < self.warmup_seconds as f64 {
            0
        } else {
            self.idle_seconds
        };
        let seconds = load_seconds + idle_seconds as f64;
        (seconds < self.get_measured_seconds().end as f64).then_some((seconds * 1e6) as u64)
    }
}
