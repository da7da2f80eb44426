//! Decides when each replica is polled, so that a node's work follows its active indexes.
//!
//! A replica is polled after each of its events and messages, at its own deadlines, and on a timer. Once it is settled, the
//! timer backs off, and with it the replica's watermarks, stream heartbeats, reports and housekeeping. Timers expire at
//! multiples of their interval, so the replicas of a node share wake-ups and packets.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_runtime::Time;

use crate::catalog::ShardKey;
use crate::flow::HEARTBEAT_INTERVAL;

const ACTIVE_POLL_INTERVAL: Duration = Duration::from_millis(25);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(50);

/// A settled replica's interval doubles this many times from [`HEARTBEAT_INTERVAL`], to 1.6 s.
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// Returns an interval that is at most `settled_duration`, unless that is very short.
fn get_settled_interval(settled_duration: Duration) -> Duration {
    let heartbeat_count = settled_duration.as_millis() / HEARTBEAT_INTERVAL.as_millis();
    let exponent = heartbeat_count.max(1).ilog2().min(MAX_BACKOFF_EXPONENT);
    HEARTBEAT_INTERVAL * (1 << exponent)
}

/// Returns the first multiple of `interval` after `now`.
fn get_next_multiple(now: Time, interval: Duration) -> Time {
    let remainder_nanos = now.as_nanos() % interval.as_nanos();
    now + interval - Duration::from_nanos(remainder_nanos as u64)
}

/// What changes when a replica or its index has work.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ReplicaProgress {
    /// Of the whole index.
    pub highest_prepare_timestamp: Timestamp,
    pub received_through: Timestamp,
    pub manifest_revision: u64,
}

#[derive(Default)]
struct Timers {
    poll_time: Time,
    housekeeping_time: Time,
    progress_time: Time,
    progress: Option<ReplicaProgress>,
}

#[derive(Default)]
pub(super) struct PollSchedule {
    timers: BTreeMap<ShardKey, Timers>,
    queue: BTreeSet<(Time, ShardKey)>,
    woken_keys: Vec<ShardKey>,
    pub unsettled_keys: BTreeSet<ShardKey>,
}

impl PollSchedule {
    pub(super) fn wake_replica(&mut self, key: ShardKey) {
        self.woken_keys.push(key);
    }

    /// Wakes a replica, and ends its backoff.
    pub(super) fn activate_replica(&mut self, key: ShardKey) {
        self.timers.entry(key).or_default().progress = None;
        self.unsettled_keys.insert(key);
        self.wake_replica(key);
    }

    pub(super) fn remove_replica(&mut self, key: ShardKey) {
        self.unsettled_keys.remove(&key);
        if let Some(timers) = self.timers.remove(&key) {
            self.queue.remove(&(timers.poll_time, key));
        }
    }

    /// Returns the replicas to poll. The caller must pass each to [`Self::finish_poll`].
    pub(super) fn take_due_keys(&mut self, now: Time) -> Vec<ShardKey> {
        let mut keys = std::mem::take(&mut self.woken_keys);
        while self.get_next_time() <= now
            && let Some((_, key)) = self.queue.pop_first()
        {
            keys.push(key);
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    pub(super) fn get_next_time(&self) -> Time {
        self.queue.first().map_or(Time::MAX, |(time, _)| *time)
    }

    /// Returns whether the replica's housekeeping is due, which the caller must then perform.
    pub(super) fn start_housekeeping(&mut self, now: Time, key: ShardKey) -> bool {
        let timers = self.timers.entry(key).or_default();
        let is_due = now >= timers.housekeeping_time;
        if is_due {
            timers.housekeeping_time = get_next_multiple(now, HOUSEKEEPING_INTERVAL);
        }
        is_due
    }

    /// `progress` is `None` while the replica waits for something. `deadline` is the earliest that it has polled.
    pub(super) fn finish_poll(
        &mut self,
        now: Time,
        key: ShardKey,
        progress: Option<ReplicaProgress>,
        deadline: Time,
    ) {
        let timers = self.timers.entry(key).or_default();
        if progress != timers.progress {
            timers.progress = progress;
            timers.progress_time = now;
            match progress {
                Some(_) => self.unsettled_keys.remove(&key),
                None => self.unsettled_keys.insert(key),
            };
        }
        let interval = match progress {
            Some(_) => get_settled_interval(now - timers.progress_time),
            None => ACTIVE_POLL_INTERVAL,
        };
        let poll_time = deadline.min(get_next_multiple(now, interval));
        if poll_time != timers.poll_time {
            self.queue.remove(&(timers.poll_time, key));
            self.queue.insert((poll_time, key));
            timers.poll_time = poll_time;
        }
    }
}
