//! What pings reveal about the path to each peer: whether it is broken, and how long packets queue on it.

use std::collections::BTreeMap;
use std::time::Duration;

use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use super::{Notification, NotificationKind};
use crate::catalog::NodeId;

const PING_INTERVAL: Duration = Duration::from_millis(100);

/// A path that has left pings unanswered for this long is broken.
const PATH_TIMEOUT: Duration = Duration::from_millis(400);

/// The base round trip rises by this much per sample, so that it follows a change of route.
const BASE_DRIFT: Duration = Duration::from_micros(20);

/// Bounds the effect of one sample, such as the one after a pause, on the smoothed delay.
const MAX_SMOOTHED_SAMPLE: Duration = Duration::from_millis(400);

/// A peer is slow if its smoothed delay exceeds this and [`SLOW_PEER_FACTOR`] times that of every other peer.
const MIN_SLOW_PEER_DELAY: Duration = Duration::from_millis(120);
const SLOW_PEER_FACTOR: u32 = 3;

/// Only peers that are sent messages are pinged. The delay of another one is out of date after this long.
const DELAY_VALIDITY: Duration = Duration::from_secs(1);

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
    recent_delays: Vec<Duration>,
}

#[derive(Default)]
struct Path {
    last_ping_time: Time,
    unanswered_since: Option<Time>,
    /// The round trip without queueing.
    base_round_trip: Option<Duration>,
    smoothed_delay: Duration,
}

impl PeerPaths {
    /// Returns whether `to` is due for a ping, which the caller must then send.
    pub(crate) fn start_ping(&mut self, now: Time, to: NodeId) -> bool {
        let path = self.paths.entry(to).or_default();
        let is_due = now >= path.last_ping_time + PING_INTERVAL;
        if is_due {
            path.last_ping_time = now;
            path.unanswered_since.get_or_insert(now);
        }
        is_due
    }

    pub(crate) fn is_broken(&self, now: Time, to: NodeId) -> bool {
        self.paths
            .get(&to)
            .and_then(|path| path.unanswered_since)
            .is_some_and(|since| now > since + PATH_TIMEOUT)
    }

    pub(crate) fn record_pong(&mut self, from: NodeId, round_trip: Duration) {
        let Some(path) = self.paths.get_mut(&from) else {
            return;
        };
        let base_round_trip = path
            .base_round_trip
            .map_or(round_trip, |base| round_trip.min(base + BASE_DRIFT));
        let delay = round_trip - base_round_trip;
        (path.unanswered_since, path.base_round_trip) = (None, Some(base_round_trip));
        path.smoothed_delay = (path.smoothed_delay * 7 + delay.min(MAX_SMOOTHED_SAMPLE)) / 8;
        self.recent_delays.push(delay);
    }

    /// Returns the queueing delay that most paths share, which is the one on this node's own link.
    pub(crate) fn take_median_delay(&mut self) -> Duration {
        let mut delays = std::mem::take(&mut self.recent_delays);
        delays.sort_unstable();
        delays
            .get(delays.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or_default()
    }

    /// Returns the peer that answers far more slowly than the others, if there is one.
    pub(crate) fn find_slow_peer(&self, now: Time) -> Option<NodeId> {
        let current_paths = self
            .paths
            .iter()
            .filter(|(_, path)| now < path.last_ping_time + DELAY_VALIDITY);
        let mut delays: Vec<_> = current_paths
            .map(|(node_id, path)| (path.smoothed_delay, *node_id))
            .collect();
        delays.sort_unstable();
        let [.., (second_delay, _), (delay, node_id)] = delays[..] else {
            return None;
        };
        (delay > MIN_SLOW_PEER_DELAY.max(second_delay * SLOW_PEER_FACTOR)).then_some(node_id)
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
        let (mut paths, mut now) = (PeerPaths::default(), Time::ZERO);
        for round in 0..10 {
            now += PING_INTERVAL;
            for (node_id, delay_ms) in (0..).map(NodeId).zip(delays_ms) {
                assert!(paths.start_ping(now, node_id));
                paths.record_pong(
                    node_id,
                    Duration::from_millis(base_ms + delay_ms * u64::from(round > 0)),
                );
            }
        }
        (paths, now)
    }

    #[test]
    fn distance_is_not_queueing_delay() {
        let (mut paths, now) = measure_paths(150, &[0, 0, 0]);
        assert_eq!(
            (paths.find_slow_peer(now), paths.take_median_delay()),
            (None, Duration::ZERO)
        );
    }

    #[test]
    fn delay_on_one_path_is_attributed_to_its_peer_while_it_is_measured() {
        let (mut paths, now) = measure_paths(1, &[0, 300, 0]);
        assert_eq!(
            (paths.find_slow_peer(now), paths.take_median_delay()),
            (Some(NodeId(1)), Duration::ZERO)
        );
        assert_eq!(paths.find_slow_peer(now + DELAY_VALIDITY), None);
    }

    #[test]
    fn delay_on_all_paths_is_attributed_to_this_node() {
        let (mut paths, now) = measure_paths(1, &[200, 300, 200]);
        assert_eq!(
            (
                paths.find_slow_peer(now),
                paths.take_median_delay().as_millis()
            ),
            (None, 199)
        );
    }
}
