//! Records the coordinator's clocks while there is a history, and compares its wall clock with the store's.

use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use freshdex_core::Timestamp;
use freshdex_runtime::Executor;
use futures::FutureExt;

use crate::catalog::measured_time::TimeMeter;
use crate::catalog::wall_clock::ClockReading;
use crate::coordinator::{Coordinator, CoordinatorEvent, CoordinatorHost};

/// Only the modification time of this object matters.
const CLOCK_PATH: &str = "cluster/clock";
/// A store truncates its modification times to this.
const STORE_CLOCK_RESOLUTION: Duration = Duration::from_secs(1);
/// A longer comparison is too inexact.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns how far the wall clock is ahead of the store's, in microseconds.
async fn measure_store_lead(host: &CoordinatorHost) -> Option<i64> {
    let (runtime, store) = (&host.runtime, host.control_store.without_tracking());
    let start_micros = runtime.get_wall_clock_micros();
    let request = async {
        store
            .put_object(CLOCK_PATH, Bytes::from_static(b"clock"))
            .await;
        store.get_modification_time(CLOCK_PATH).await
    };
    let store_time = runtime
        .run_with_timeout(COMPARISON_TIMEOUT, request)
        .await??;
    let store_micros =
        (store_time.duration_since(UNIX_EPOCH).ok()? + STORE_CLOCK_RESOLUTION / 2).as_micros();
    let duration_micros = runtime.get_wall_clock_micros().checked_sub(start_micros)?;
    // The process may have been paused, or its wall clock may have stepped.
    (Duration::from_micros(duration_micros) <= COMPARISON_TIMEOUT)
        .then(|| (start_micros + duration_micros / 2) as i64 - store_micros as i64)
}

impl Coordinator {
    pub(in crate::coordinator) fn record_clock_reading(&mut self) {
        let retention = &self.state.retention;
        if retention.list_windows().next().is_none() {
            self.time_meter = None;
            return;
        }
        let now = self.host.runtime.get_time();
        let reading = ClockReading {
            wall_micros: self.host.runtime.get_wall_clock_micros(),
            cluster_micros: self.clock_timestamp.to_micros(),
        };
        let needs_reading = retention.wall_clock.needs_reading(reading);
        let renewed_interval = self.renewal.get_durable().record.value.measured_interval;
        let create_meter =
            || TimeMeter::new(&retention.measured_time, renewed_interval, reading, now);
        (self.time_meter.get_or_insert_with(create_meter)).add_reading(reading, now);
        if needs_reading {
            self.edit_retention().wall_clock.add_reading(reading);
        }
        if !self.has_version_5() {
            return;
        }
        self.compare_store_clock();
        // No catalog has a reading without its interval.
        if let Some(meter) = &mut self.time_meter
            && (needs_reading || meter.has_unexported_change())
        {
            let starts = self
                .state
                .retention
                .list_windows()
                .map(|(_, other)| other.start);
            let measured = meter.export_intervals(now, starts.min().unwrap_or(Timestamp::ZERO));
            self.edit_retention().measured_time = measured;
        }
    }

    /// Returns the highest timestamp that the durable catalog converts to its time, if no later one is ever stored.
    pub(in crate::coordinator) fn find_history_limit(&self) -> Option<Timestamp> {
        let retention = &self.renewal.get_durable().state.retention;
        let wall_micros = self.host.runtime.get_wall_clock_micros();
        let limit = retention.wall_clock.find_visibility_limit(wall_micros)?;
        let jump = (self.time_meter.as_ref())
            .and_then(|meter| meter.find_unstored_jump(&retention.measured_time));
        Some(jump.map_or(limit, |jump| jump.min(limit)))
    }

    fn compare_store_clock(&self) {
        let Some(result) = self
            .time_meter
            .as_ref()
            .and_then(TimeMeter::start_comparison)
        else {
            return;
        };
        let host = self.host.clone();
        let comparison = async move {
            match measure_store_lead(&host).await {
                Some(lead_micros) => _ = result.set(lead_micros),
                None => host.runtime.sleep(RETRY_DELAY).await,
            }
            host.send_event(CoordinatorEvent::Wake);
        };
        (self.host.runtime).spawn_task(Executor::Control, comparison.boxed());
    }
}
