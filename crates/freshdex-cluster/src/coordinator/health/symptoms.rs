//! Compares the members' observations. What most nodes share is no symptom: moving shards would not help.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshdex_wal::store::PutLatency;
use serde::{Deserialize, Serialize};

use crate::catalog::NodeId;

/// An outlier exceeds the median of the other nodes by this factor, and by a margin.
const OUTLIER_FACTOR: u32 = 3;
const ROUND_TRIP_MARGIN: Duration = Duration::from_millis(60);
const PUT_MARGIN: Duration = Duration::from_millis(400);
const PUT_FAILURE_MARGIN: Duration = Duration::from_millis(900);

/// While one node's PUTs take this long, every node measures its own for the comparison.
pub(crate) const PROBE_THRESHOLD: Duration = Duration::from_millis(250);

/// Above this, a standby's memtables cost the whole index most of its write window.
const MAX_STANDBY_PRESSURE: f32 = 0.5;

/// A single observer cannot tell a slow peer from its own slow link.
const MIN_OBSERVER_COUNT: usize = 2;

/// What one node has measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Observation {
    /// The median round trip to each peer that it pings.
    pub round_trips: BTreeMap<NodeId, Duration>,
    pub has_packet_loss: bool,
    pub puts: PutLatency,
    pub has_cache_failure: bool,
    /// The admission pressure that would drain the queue on its link.
    pub link_pressure: f32,
}

impl Observation {
    pub(super) fn get_put_latency(&self) -> Option<Duration> {
        self.puts.median.max(self.puts.pending)
    }

    /// Returns the latency within which the store has answered every recent PUT.
    fn get_put_bound(&self) -> Option<Duration> {
        match self.puts.maximum {
            Some(_) => self.puts.maximum.max(self.puts.pending),
            None => self.puts.pending.map(|_| Duration::MAX),
        }
    }
}

/// In descending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Symptom {
    PutFailure,
    CacheFailure,
    SlowRoundTrips,
    PacketLoss,
    SlowPuts,
    DownloadLag,
    ApplyLag,
}

impl Symptom {
    pub(crate) fn get_description(self) -> &'static str {
        match self {
            Self::PutFailure => "the object store accepts the other nodes' PUTs, and not its own",
            Self::CacheFailure => "its cache disk is full or fails writes",
            Self::SlowRoundTrips => "it answered pings far more slowly than the other nodes",
            Self::PacketLoss => "it lost packets, and so answered more slowly than the other nodes",
            Self::SlowPuts => "it wrote to the object store far more slowly than the other nodes",
            Self::DownloadLag => "it downloaded flushed files far more slowly than the other nodes",
            Self::ApplyLag => "it applied writes far more slowly than the other nodes",
        }
    }

    /// Returns whether the node stops writes, which load on a working node does not explain.
    pub(super) fn is_failure(self) -> bool {
        matches!(self, Self::PutFailure | Self::CacheFailure)
    }
}

#[derive(Default)]
pub(crate) struct HealthInput<'a> {
    pub members: BTreeSet<NodeId>,
    /// Of the members that have reported lately.
    pub observations: BTreeMap<NodeId, &'a Observation>,
    /// The owners that apply batches more slowly than a standby of theirs.
    pub lagging_owners: BTreeSet<NodeId>,
    pub lagging_standbys: BTreeSet<NodeId>,
    /// Per node, the highest admission pressure of a standby whose owner has none.
    pub standby_pressures: BTreeMap<NodeId, f32>,
}

/// Returns the lower median.
pub(super) fn find_median<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(|left, right| {
        left.partial_cmp(right).unwrap_or(std::cmp::Ordering::Equal)
    });
    values.get(values.len().saturating_sub(1) / 2).copied()
}

/// Returns the nodes whose value is far above the median of the other nodes' `references`.
fn list_outliers(
    values: &BTreeMap<NodeId, Duration>,
    references: &BTreeMap<NodeId, Duration>,
    margin: Duration,
) -> Vec<NodeId> {
    let is_outlier = |node_id: NodeId, value: Duration| {
        let others = references.iter().filter(|(other, _)| **other != node_id);
        find_median(others.map(|(_, reference)| *reference))
            .is_some_and(|median| value - margin > median && value / OUTLIER_FACTOR > median)
    };
    values
        .iter()
        .filter(|(node_id, value)| **value > margin && is_outlier(**node_id, **value))
        .map(|(node_id, _)| *node_id)
        .collect()
}

impl HealthInput<'_> {
    fn collect_values(
        &self,
        get_value: impl Fn(&Observation) -> Option<Duration>,
    ) -> BTreeMap<NodeId, Duration> {
        self.observations
            .iter()
            .filter_map(|(node_id, observation)| Some((*node_id, get_value(observation)?)))
            .collect()
    }

    /// Returns the median of the peers' round trips to `node_id`. A slow observer finds every peer slow, so the result
    /// is also at most the third longest.
    fn find_round_trip(&self, node_id: NodeId) -> Option<Duration> {
        let observations = self.observations.values();
        let mut round_trips: Vec<_> = observations
            .filter_map(|observation| observation.round_trips.get(&node_id))
            .collect();
        round_trips.sort_unstable();
        let count = round_trips.len();
        (count >= MIN_OBSERVER_COUNT)
            .then(|| *round_trips[((count - 1) / 2).min(count.saturating_sub(3))])
    }

    /// Returns the members for which `has_symptom` holds, unless they are several and over `1 / divisor` of all.
    fn list_minority(&self, divisor: usize, has_symptom: impl Fn(&NodeId) -> bool) -> Vec<NodeId> {
        let mut node_ids: Vec<_> = self.members.iter().copied().filter(has_symptom).collect();
        let member_count = self.members.len();
        if node_ids.len() == member_count || node_ids.len() > (member_count / divisor).max(1) {
            node_ids.clear();
        }
        node_ids
    }

    pub(super) fn find_symptoms(&self) -> BTreeMap<NodeId, BTreeSet<Symptom>> {
        let round_trips = (self.members.iter())
            .filter_map(|&node_id| Some((node_id, self.find_round_trip(node_id)?)))
            .collect();
        let pending_ages = self.collect_values(|observation| observation.puts.pending);
        let put_latencies = self.collect_values(Observation::get_put_latency);
        let put_bounds = self.collect_values(Observation::get_put_bound);
        let cache_failures = self.list_minority(2, |node_id| {
            self.observations
                .get(node_id)
                .is_some_and(|observation| observation.has_cache_failure)
        });
        let lossy_nodes = self.list_minority(4, |node_id| {
            self.observations
                .get(node_id)
                .is_some_and(|observation| observation.has_packet_loss)
        });
        // Under a uniform overload, about half of the replicas are behind their counterparts.
        let lagging_owners = self.list_minority(4, |node_id| self.lagging_owners.contains(node_id));
        let pressured_standbys = self.list_minority(4, |node_id| {
            self.standby_pressures.get(node_id) > Some(&MAX_STANDBY_PRESSURE)
        });
        let mut symptoms = BTreeMap::<_, BTreeSet<_>>::new();
        for (symptom, node_ids) in [
            (
                Symptom::PutFailure,
                list_outliers(&pending_ages, &put_bounds, PUT_FAILURE_MARGIN),
            ),
            (Symptom::CacheFailure, cache_failures),
            (
                Symptom::SlowRoundTrips,
                list_outliers(&round_trips, &round_trips, ROUND_TRIP_MARGIN),
            ),
            (
                Symptom::SlowPuts,
                list_outliers(&put_latencies, &put_bounds, PUT_MARGIN),
            ),
            (Symptom::PacketLoss, lossy_nodes),
            (Symptom::DownloadLag, pressured_standbys),
            (Symptom::ApplyLag, lagging_owners),
        ] {
            for node_id in node_ids {
                symptoms.entry(node_id).or_default().insert(symptom);
            }
        }
        symptoms
    }
}
