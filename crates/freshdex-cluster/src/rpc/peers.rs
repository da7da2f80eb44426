//! What pings reveal about the path to each peer: whether it is broken, its round trip, and how long packets queue on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use super::{Notification, NotificationKind};
use crate::catalog::NodeId;
use crate::timings::TIMINGS;

pub(super) const PING_INTERVAL: Duration = TIMINGS.ping_interval;

/// A path that has left pings unanswered for this long is broken.
const PATH_TIMEOUT: Duration = TIMINGS.path_timeout;

/// The base round trip rises by this much per sample, so that it follows a change of route.
const BASE_DRIFT: Duration = Duration::from_micros(20);

/// A median round trip covers the pings that were sent in this period.
const ROUND_TRIP_WINDOW: Duration = TIMINGS.round_trip_window;
const MIN_SAMPLE_COUNT: usize = 4;

/// In a large cluster, a path on which nothing is overdue gets at most one ping for this many messages.
const MESSAGE_COUNT_PER_PING: u32 = 128;

#[derive(Debug, IntoStaticStr, Serialize, Deserialize)]
pub(crate) enum PathMessage {
    /// With the sender's time, which the pong returns.
    Ping(Time),
    Pong(Time),
}

impl Notification for PathMessage {
    const KIND: NotificationKind = NotificationKind::Path;
}

#[derive(Default)]
pub(crate) struct PeerPaths {
    paths: BTreeMap<NodeId, Path>,
    /// The queueing delays since the last call of [`Self::take_median_delay`].
    recent_delays: Vec<(NodeId, Duration)>,
}

#[derive(Default)]
struct Path {
    last_ping_time: Time,
    /// Since the last ping.
    message_count: u32,
    unanswered_since: Option<Time>,
    /// The round trip without queueing.
    base_round_trip: Option<Duration>,
    /// The send time of each recent ping, and its round trip once it or a later ping has been answered.
    pings: VecDeque<(Time, Option<Duration>)>,
}

impl PeerPaths {
    /// Returns whether `to` is due for a ping, which the caller must then send.
    pub(crate) fn start_ping(&mut self, now: Time, to: NodeId, interval: Duration) -> bool {
        let path = self.paths.entry(to).or_default();
        let is_due = now >= path.last_ping_time + interval;
        if is_due {
            path.last_ping_time = now;
            path.message_count = 0;
            path.unanswered_since.get_or_insert(now);
            path.pings
                .retain(|(send_time, _)| now < *send_time + ROUND_TRIP_WINDOW);
            path.pings.push_back((now, None));
        }
        is_due
    }

    /// Counts a message to `to`, and returns whether the path's traffic or an unanswered ping warrants another ping.
    pub(crate) fn count_message(&mut self, to: NodeId) -> bool {
        let path = self.paths.entry(to).or_default();
        path.message_count = path.message_count.saturating_add(1);
        path.message_count >= MESSAGE_COUNT_PER_PING || path.unanswered_since.is_some()
    }

    pub(crate) fn is_broken(&self, now: Time, to: NodeId) -> bool {
        self.paths
            .get(&to)
            .and_then(|path| path.unanswered_since)
            .is_some_and(|since| now > since + PATH_TIMEOUT)
    }

    pub(crate) fn collect_unreachable_peers(&self, now: Time) -> BTreeSet<NodeId> {
        let peer_ids = self.paths.keys().copied();
        peer_ids
            .filter(|peer_id| self.is_broken(now, *peer_id))
            .collect()
    }

    pub(crate) fn record_pong(&mut self, now: Time, from: NodeId, send_time: Time) {
        let Some(path) = self.paths.get_mut(&from) else {
            return;
        };
        for (time, round_trip) in path.pings.iter_mut().filter(|(time, _)| *time <= send_time) {
            round_trip.get_or_insert(now.saturating_sub(*time));
        }
        let round_trip = now.saturating_sub(send_time);
        let base_round_trip = path
            .base_round_trip
            .map_or(round_trip, |base| round_trip.min(base + BASE_DRIFT));
        let delay = round_trip - base_round_trip;
        path.unanswered_since = None;
        path.base_round_trip = Some(base_round_trip);
        self.recent_delays.push((from, delay));
    }

    /// Returns the queueing delay that most paths to healthy peers share, which is the one on this node's own link.
    pub(crate) fn take_median_delay(&mut self, is_healthy: impl Fn(&NodeId) -> bool) -> Duration {
        let samples = self.recent_delays.drain(..);
        let mut delays: Vec<_> = samples
            .filter(|(peer, _)| is_healthy(peer))
            .map(|(_, delay)| delay)
            .collect();
        delays.sort_unstable();
        delays
            .get(delays.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or_default()
    }

    /// Returns the median round trip to each peer that was pinged lately. An unanswered ping counts with its age.
    pub(crate) fn collect_round_trips(&self, now: Time) -> BTreeMap<NodeId, Duration> {
        let find_median = |path: &Path| {
            let pings = path.pings.iter();
            let mut samples: Vec<_> = pings
                .filter(|(send_time, _)| now < *send_time + ROUND_TRIP_WINDOW)
                .map(|(send_time, round_trip)| round_trip.unwrap_or(now.saturating_sub(*send_time)))
                .collect();
            samples.sort_unstable();
            (samples.len() >= MIN_SAMPLE_COUNT).then(|| samples[samples.len() / 2])
        };
        self.paths
            .iter()
            .filter_map(|(node_id, path)| Some((*node_id, find_median(path)?)))
            .collect()
    }

    pub(crate) fn retain_peers(&mut self, is_member: impl Fn(&NodeId) -> bool) {
        self.paths.retain(|node_id, _| is_member(node_id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pings one peer per element ten times: once at `base_ms`, and then with the element's queueing delay.
    fn measure_paths(base_ms: u64, delays_ms: &[u64]) -> (PeerPaths, Time) {
        let mut paths = PeerPaths::default();
        let mut now = Time::ZERO;
        for round in 0..10 {
            now += PING_INTERVAL;
            for (node_id, delay_ms) in (0..).map(NodeId).zip(delays_ms) {
                assert!(paths.start_ping(now, node_id, PING_INTERVAL));
                let round_trip = Duration::from_millis(base_ms + delay_ms * u64::from(round > 0));
                paths.record_pong(now + round_trip, node_id, now);
            }
        }
        (paths, now)
    }

    fn list_round_trips_ms(paths: &PeerPaths, now: Time) -> Vec<u128> {
        paths
            .collect_round_trips(now)
            .values()
            .map(Duration::as_millis)
            .collect()
    }

    #[test]
    fn distance_counts_as_round_trip_and_not_as_queueing_delay() {
        let (mut paths, now) = measure_paths(150, &[0, 0, 0]);
        assert_eq!(list_round_trips_ms(&paths, now), [150, 150, 150]);
        assert_eq!(paths.take_median_delay(|_| true), Duration::ZERO);
    }

    #[test]
    fn delay_on_one_path_is_attributed_to_its_peer_while_it_is_measured() {
        let (mut paths, now) = measure_paths(1, &[0, 300, 0]);
        assert_eq!(list_round_trips_ms(&paths, now), [1, 301, 1]);
        assert_eq!(paths.take_median_delay(|_| true), Duration::ZERO);
        assert!(
            paths
                .collect_round_trips(now + ROUND_TRIP_WINDOW)
                .is_empty()
        );
    }

    #[test]
    fn delay_on_all_paths_is_attributed_to_this_node() {
        let (mut paths, _) = measure_paths(1, &[200, 300, 200]);
        assert_eq!(paths.take_median_delay(|_| true).as_millis(), 199);
    }

    #[test]
    fn delay_to_unhealthy_peers_is_not_attributed_to_this_node() {
        let (mut paths, _) = measure_paths(1, &[0, 300, 200]);
        assert_eq!(paths.take_median_delay(|peer| peer.0 == 0), Duration::ZERO);
    }

    #[test]
    fn median_round_trip_ignores_stalls_unless_they_take_most_of_the_time() {
        for (stall_ms, period_ms, expected_ms) in [(400, 1000, 5), (450, 500, 255)] {
            let mut paths = PeerPaths::default();
            for send_ms in (1000..3000).step_by(100) {
                let reply_ms = u64::max(send_ms, send_ms / period_ms * period_ms + stall_ms) + 5;
                let send_time = Duration::from_millis(send_ms);
                paths.start_ping(send_time, NodeId(0), PING_INTERVAL);
                paths.record_pong(Duration::from_millis(reply_ms), NodeId(0), send_time);
            }
            assert_eq!(
                list_round_trips_ms(&paths, Duration::from_millis(2999)),
                [expected_ms]
            );
        }
    }
}
