//! Finds the retained timestamp for a wall time, and describes the windows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::date::format_date;
use freshdex_core::service::IndexId;
use freshdex_core::snapshot::HistoryStatus;
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result, Timestamp};
use freshdex_runtime::{Pool, Time};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::Gateway;
use super::snapshot_jobs::BLOCKED_FLUSH_RETRY_DELAY;
use crate::catalog::retention::{RestoreSource, Window};
use crate::catalog::timeline::{AmbiguousTime, Timeline};
use crate::catalog::{ClusterState, ShardKey};
use crate::replica::requests::{MaintenanceGoal, MaintenanceRequest};
use crate::replica::storage::history::list_history;
use crate::replica::storage::manifest::Manifest;
use crate::rpc::Alternative;

/// A time may be this far after the present or after a deletion, because the client has another clock.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(30);
const EXTENSION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Measuring a history lists all its objects.
const SIZE_VALIDITY: Duration = Duration::from_mins(1);
const CONCURRENT_MEASUREMENTS: usize = 16;

/// The retained bytes of each index, with the time of the measurement.
pub(super) type HistorySizes = Mutex<BTreeMap<IndexId, (Time, u64)>>;

fn list_started_windows(state: &ClusterState) -> impl Iterator<Item = (IndexId, &Window)> {
    (state.retention.list_windows()).filter(|(_, window)| window.pending_revision.is_none())
}

fn convert_to_wall_millis(timeline: &Timeline, timestamp: Timestamp) -> i64 {
    timeline.convert_to_wall_micros(timestamp).div_ceil(1000) as i64
}

/// Returns the first and the last millisecond of `window`.
fn get_wall_range(timeline: &Timeline, window: &Window) -> (i64, Option<i64>) {
    let convert_timestamp = |timestamp| convert_to_wall_millis(timeline, timestamp);
    (
        convert_timestamp(window.start),
        window.end.map(convert_timestamp),
    )
}

/// Returns the time that `window` retains for at least one more step, unless that precedes the measured time.
fn find_stable_millis(state: &ClusterState, timeline: &Timeline, window: &Window) -> Option<i64> {
    // The stored measurement can be a step old.
    let age = window.duration - (2 * window.get_step()).min(window.duration / 4);
    let timestamp = state.retention.measured_time.find_timestamp(age)?;
    Some(convert_to_wall_millis(
        timeline,
        timestamp.min(window.end.unwrap_or(Timestamp::MAX)),
    ))
}

fn create_ambiguity_error(time_millis: i64, nearest: AmbiguousTime) -> Error {
    let times = [nearest.earlier_micros, nearest.later_micros]
        .into_iter()
        .flatten();
    Error::invalid_request(format!(
        "[time] {} is ambiguous, because a coordinator's wall clock was wrong; the nearest times that are not: [{}]",
        format_date(time_millis),
        Vec::from_iter(times.map(|micros| format_date(micros as i64 / 1000))).join(", ")
    ))
}

/// Returns the index that had the name at `time_millis`, and the timestamp. After its deletion, that is the highest one.
fn find_source(state: &ClusterState, name: &str, time_millis: i64) -> Result<(IndexId, Timestamp)> {
    let windows = list_started_windows(state).filter(|(_, window)| window.index_name == name);
    let windows = Vec::from_iter(windows);
    if windows.is_empty() {
        let kind = match state.find_index(name) {
            Some(_) => ErrorKind::InvalidRequest,
            None => ErrorKind::IndexNotFound,
        };
        let message = format!("index [{name}] has no history; see [index.history_retention]");
        return Err(Error::new(kind, message));
    }
    let timeline = state.retention.create_timeline();
    let timestamp = (timeline.convert_to_timestamp(time_millis.max(0) as u64 * 1000))
        .map_err(|nearest| create_ambiguity_error(time_millis, nearest))?;
    let is_name_in_use = state.list_indexes_with_name(name).next().is_some();
    if let Some((index_id, window)) = windows.iter().rfind(|(_, other)| other.start <= timestamp) {
        match window.end.filter(|end| *end <= timestamp) {
            None => return Ok((*index_id, timestamp)),
            // An alias, or a later index without a history, may have had that name.
            Some(end)
                if timestamp.duration_since(end) > CLOCK_TOLERANCE
                    && (window.name_reuse_timestamp)
                        .map_or(is_name_in_use, |reuse| reuse <= timestamp) => {}
            Some(_) => return Ok((*index_id, Timestamp::MAX)),
        }
    }
    let describe_window = |(_, window): &(_, &Window)| {
        let (start, end) = get_wall_range(&timeline, window);
        let end = end.map_or("now".to_owned(), format_date);
        format!("from {} to {end}", format_date(start))
    };
    Err(Error::invalid_request(format!(
        "[time] {} is outside the history of index [{name}], which is retained {}",
        format_date(time_millis),
        Vec::from_iter(windows.iter().map(describe_window)).join(" and ")
    )))
}

impl Gateway {
    /// Returns the definition and the pin for `time_millis`, once every shard has stored that much or is retired.
    pub(super) async fn flush_history(
        &self,
        index_name: &str,
        time_millis: i64,
    ) -> Result<(Arc<IndexDefinition>, RestoreSource)> {
        let limit_micros =
            self.runtime.get_wall_clock_micros() + CLOCK_TOLERANCE.as_micros() as u64;
        if time_millis > (limit_micros / 1000) as i64 {
            let message = format!("[time] {} is in the future", format_date(time_millis));
            return Err(Error::invalid_request(message));
        }
        let start_time = self.runtime.get_time();
        let (mut cause, mut next_flush_time) = (String::new(), start_time);
        loop {
            let state = self.load_retention_state().await?;
            let (index_id, timestamp) = find_source(&state, index_name, time_millis)?;
            let index = state.indexes.get(&index_id).map(|index| &index.index);
            let manifests = self
                .read_manifests(&state, index_id)
                .await
                .unwrap_or_default();
            let stored_timestamps = manifests.iter().map(Manifest::get_stored_timestamp);
            if index.is_none() || stored_timestamps.min() >= Some(timestamp) {
                // An index that was restored below cluster version 5 can inherit timestamps from after its creation.
                let lacks_point = |other: &Manifest| other.find_restore_point(timestamp).is_none();
                if index.is_some() && manifests.iter().any(lacks_point) {
                    return Err(Error::invalid_request(format!(
                        "[time] {} precedes the first restore point of index [{index_name}]; choose a later time",
                        format_date(time_millis)
                    )));
                }
                let retention = state.retention.clone();
                let find_definition =
                    move || retention.indexes[&index_id].find_definition(timestamp);
                let definition = (self.runtime.run_job(Pool::Catalog, find_definition).await?)
                    .or(index.map(|index| index.definition.clone()))
                    .expect("a window that has ended has the last definition");
                let source = RestoreSource::Index {
                    index_id,
                    timestamp,
                };
                return Ok((definition, source));
            }
            if self.runtime.get_elapsed(start_time) >= FLUSH_TIMEOUT {
                return Err(Error::unavailable(format!(
                    "a shard of index [{index_name}] cannot flush its writes up to {}; repair it, or choose an \
                     earlier time{cause}",
                    format_date(time_millis)
                )));
            }
            let mut is_flushed = false;
            if let Some(index) = index.filter(|_| !state.is_index_closed(index_id))
                && self.runtime.get_time() >= next_flush_time
            {
                match self.maintain_shards(index, MaintenanceGoal::Flush).await {
                    Ok(flushed_timestamp) => is_flushed = flushed_timestamp >= timestamp,
                    Err(error) => {
                        cause = format!(": {}", error.message);
                        if error.kind == ErrorKind::Overloaded {
                            next_flush_time = self.runtime.get_time() + BLOCKED_FLUSH_RETRY_DELAY;
                        }
                    }
                }
            }
            if !is_flushed {
                (self.extend_histories(&state, index_id, &manifests, timestamp)).await;
                self.runtime.sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Asks the owners that lag behind `timestamp` to store their histories up to there, and waits briefly for that.
    async fn extend_histories(
        &self,
        state: &ClusterState,
        index_id: IndexId,
        manifests: &[Manifest],
        timestamp: Timestamp,
    ) {
        // A flush shows that the index's read timestamp has passed it, so no further batch commits below it.
        let is_final =
            (manifests.iter()).any(|other| other.table.get_flushed_timestamp() >= timestamp);
        if !is_final || state.get_cluster_version() < ClusterVersion::V5 {
            return;
        }
        let extend_history = |shard_id| async move {
            let key = ShardKey { index_id, shard_id };
            let request = || MaintenanceRequest {
                key,
                goal: MaintenanceGoal::History,
                through: timestamp,
            };
            while let Some(owner) = state.find_owner(key)
                && self
                    .replicas
                    .call_node(owner, request(), Alternative::None)
                    .await
                    == Ok(false)
            {
                self.runtime.sleep(RETRY_DELAY).await;
            }
        };
        let shards = (0..)
            .zip(manifests)
            .filter(|(_, other)| other.get_stored_timestamp() < timestamp);
        let requests = join_all(
            Vec::from_iter(shards.map(|(shard_id, _)| shard_id))
                .into_iter()
                .map(extend_history),
        );
        self.runtime
            .run_with_timeout(EXTENSION_TIMEOUT, requests)
            .await;
    }

    /// Returns one status for each index, which includes the ancestors that it was split from.
    pub(super) async fn describe_histories(&self) -> Result<Vec<HistoryStatus>> {
        let state = &self.load_readable_state().await?;
        (self.history_sizes.lock())
            .retain(|_, (time, _)| self.runtime.get_elapsed(*time) < SIZE_VALIDITY);
        let index_ids = Vec::from_iter(list_started_windows(state).map(|(id, _)| id));
        let sizes = stream::iter(index_ids).map(|id| self.measure_history(state, id));
        let sizes: Vec<_> = sizes.buffered(CONCURRENT_MEASUREMENTS).collect().await;

        let timeline = state.retention.create_timeline();
        let mut statuses = Vec::<HistoryStatus>::new();
        for ((_, window), retained_bytes) in list_started_windows(state).zip(sizes) {
            let (earliest_millis, latest_millis) = get_wall_range(&timeline, window);
            let stable_millis = find_stable_millis(state, &timeline, window).unwrap_or(i64::MIN);
            let is_ancestor = |other: &&mut HistoryStatus| {
                other.index_name == window.index_name
                    && other.latest_millis == Some(earliest_millis)
            };
            match statuses.iter_mut().rfind(is_ancestor) {
                Some(status) => {
                    status.latest_millis = latest_millis;
                    status.earliest_millis = status.earliest_millis.max(stable_millis);
                    status.retained_bytes += retained_bytes;
                }
                None => statuses.push(HistoryStatus {
                    index_name: window.index_name.clone(),
                    retention: window.duration,
                    earliest_millis: earliest_millis.max(stable_millis),
                    latest_millis,
                    retained_bytes,
                }),
            }
        }
        Ok(statuses)
    }

    async fn measure_history(&self, state: &ClusterState, index_id: IndexId) -> u64 {
        if let Some((_, size_bytes)) = self.history_sizes.lock().get(&index_id) {
            return *size_bytes;
        }
        let manifests = self
            .read_manifests(state, index_id)
            .await
            .unwrap_or_default();
        let is_retired = !state.indexes.contains_key(&index_id);
        let store = self.replicas.transfer_store.without_tracking();
        let measure = async move {
            let mut size_bytes = 0;
            for (shard_id, manifest) in (0..).zip(manifests) {
                let key = ShardKey { index_id, shard_id };
                let current_paths = match is_retired {
                    true => BTreeSet::new(),
                    false => manifest.list_chunk_paths(key),
                };
                let mut chunks = store.list_objects(&key.to_files_directory()).await;
                chunks.retain(|(path, _)| !current_paths.contains(path));
                size_bytes += chunks.iter().map(|(_, size)| size).sum::<u64>();
                let history = list_history(&store, key).await;
                size_bytes += history.iter().map(|object| object.size_bytes).sum::<u64>();
            }
            size_bytes
        };
        let size_bytes = self.run_store_task(measure).await;
        if size_bytes > 0 {
            (self.history_sizes.lock()).insert(index_id, (self.runtime.get_time(), size_bytes));
        }
        size_bytes
    }
}
