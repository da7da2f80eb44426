//! Compares the members' observations. What most nodes share is no symptom: moving shards would not help.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshdex_wal::store::PutLatency;
use serde::{Deserialize, Serialize};

use super::packet_loss::get_shared_loss_ratio;
use crate::catalog::{MAX_SMALL_CATALOG_INDEX_COUNT, NodeId};
use crate::coordinator::progress::MAX_STANDBY_PRESSURE;
use crate::rpc::SegmentCounts;

/// An outlier exceeds the median of the other nodes by this factor, and by a margin.
const OUTLIER_FACTOR: f32 = 3.0;
const LOSS_RATIO_MARGIN: f32 = 0.02;
const ROUND_TRIP_MARGIN_SECONDS: f32 = 0.06;
/// The coordinator of a large catalog answers later than the other nodes, and so would each successor.
const MARGIN_SECONDS_PER_INDEX: f32 = 20e-6;

/// A node's PUTs fail if one has this age, and none was answered lately.
const PUT_FAILURE_AGE: Duration = Duration::from_millis(900);

/// While most nodes lose packets above this ratio, the pings on the busiest connections wait for retransmissions.
const SHARED_LOSS_RATIO: f32 = 0.01;
const RETRANSMISSION_TIMEOUT_SECONDS: f32 = 0.2;

/// An unhealthy node has little load, so it recovers only within this part of each margin.
const RECOVERY_MARGIN_FRACTION: f32 = 0.33;

/// The store is stalled once it has answered no PUT of most nodes for this long.
const STORE_STALL_THRESHOLD: Duration = Duration::from_secs(2);

/// While one node's PUTs take this long, it compares them with a peer's, and every node probes the store.
pub(crate) const PROBE_THRESHOLD: Duration = Duration::from_millis(250);

/// A single observer cannot tell a slow peer from its own slow link.
const MIN_OBSERVER_COUNT: usize = 2;

/// What one node has measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Observation {
    /// The median round trip to each peer that it pings.
    pub round_trips: BTreeMap<NodeId, Duration>,
    /// What it has sent to each peer lately.
    pub segment_counts: BTreeMap<NodeId, SegmentCounts>,
    pub puts: PutLatency,
    pub has_cache_failure: bool,
    /// It receives more writes than the cluster takes, at an undiminished throughput.
    pub is_overloaded: bool,
    /// The result of [`super::put_comparison`]. The message type carries it, because released nodes decode this struct.
    #[serde(skip)]
    pub has_slower_puts: bool,
}

impl Observation {
    pub(super) fn get_put_latency(&self) -> Option<Duration> {
        self.puts.median.max(self.puts.pending)
    }

    fn has_failing_puts(&self) -> bool {
        self.puts.median.is_none() && self.puts.pending > Some(PUT_FAILURE_AGE)
    }
}

/// In descending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Symptom {
    PutFailure,
    CacheFailure,
    MissedReports,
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
            Self::MissedReports => "it was removed for not reporting, and has returned",
            Self::SlowRoundTrips => "it answered pings far more slowly than the other nodes",
            Self::PacketLoss => "it lost far more packets than the other nodes",
            Self::SlowPuts => "it wrote to the object store far more slowly than the other nodes",
            Self::DownloadLag => "it downloaded flushed files far more slowly than the other nodes",
            Self::ApplyLag => "it applied writes far more slowly than the other nodes",
        }
    }

    /// Returns whether the node stops writes, which load on a working node does not explain.
    pub(super) fn is_failure(self) -> bool {
        matches!(self, Self::PutFailure | Self::CacheFailure)
    }

    pub(super) fn delays_messages(self) -> bool {
        matches!(self, Self::SlowRoundTrips | Self::PacketLoss)
    }

    /// Returns whether a saturated link causes the symptom. Under overload, its load would saturate the next one.
    pub(super) fn can_follow_overload(self) -> bool {
        self.delays_messages() || matches!(self, Self::PutFailure | Self::SlowPuts)
    }

    /// Returns whether a stall of the store causes the symptom too, while requests are repeated and the backlog drains.
    pub(super) fn can_follow_store_stall(self) -> bool {
        matches!(
            self,
            Self::PutFailure | Self::SlowPuts | Self::DownloadLag | Self::ApplyLag
        )
    }
}

#[derive(Default)]
pub(crate) struct HealthInput<'a> {
    pub members: BTreeSet<NodeId>,
    pub index_count: usize,
    /// Below cluster version 4, no node compares its PUTs.
    pub lacks_put_comparisons: bool,
    /// Of the members that have reported lately.
    pub observations: BTreeMap<NodeId, &'a Observation>,
    /// The processes that were removed for their silence, and have joined again since the last input.
    pub returned_nodes: Vec<NodeId>,
    /// The owners that apply batches far more slowly than a standby of theirs.
    pub lagging_owners: BTreeSet<NodeId>,
    pub lagging_standbys: BTreeSet<NodeId>,
    /// Per node, the highest admission pressure of a standby whose downloads or disk are slower than a peer's.
    pub standby_pressures: BTreeMap<NodeId, f32>,
}

/// Returns the lower median.
fn find_median<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(|left, right| {
        left.partial_cmp(right).unwrap_or(std::cmp::Ordering::Equal)
    });
    values.get(values.len().saturating_sub(1) / 2).copied()
}

/// Returns the nodes whose value is far above the median of the other nodes' `references`.
fn list_outliers(
    values: &BTreeMap<NodeId, f32>,
    references: &BTreeMap<NodeId, f32>,
    get_margin: impl Fn(NodeId) -> f32,
) -> Vec<NodeId> {
    let is_outlier = |node_id: NodeId, value: f32| {
        let others = references.iter().filter(|(other, _)| **other != node_id);
        find_median(others.map(|(_, reference)| *reference)).is_some_and(|median| {
            value - get_margin(node_id) > median && value / OUTLIER_FACTOR > median
        })
    };
    values
        .iter()
        .filter(|(node_id, value)| {
            **value > get_margin(**node_id) && is_outlier(**node_id, **value)
        })
        .map(|(node_id, _)| *node_id)
        .collect()
}

impl HealthInput<'_> {
    /// Returns the median of the peers' round trips to `node_id`. A slow observer finds every peer slow, so the result
    /// is also at most the third longest.
    fn find_round_trip(&self, node_id: NodeId, min_observer_count: usize) -> Option<Duration> {
        let observations = self.observations.values();
        let mut round_trips: Vec<_> = observations
            .filter_map(|observation| observation.round_trips.get(&node_id))
            .collect();
        round_trips.sort_unstable();
        let count = round_trips.len();
        (count >= min_observer_count)
            .then(|| *round_trips[((count - 1) / 2).min(count.saturating_sub(3))])
    }

    /// Returns the loss ratio of the paths from `node_id` or of those to it, whichever is higher.
    fn get_loss_ratio(&self, node_id: NodeId) -> f32 {
        let outgoing = (self.observations.get(&node_id).into_iter())
            .flat_map(|observation| observation.segment_counts.values());
        let incoming = (self.observations.values())
            .filter_map(|observation| observation.segment_counts.get(&node_id));
        get_shared_loss_ratio(outgoing.copied()).max(get_shared_loss_ratio(incoming.copied()))
    }

    /// Returns whether several gateways are overloaded. One can be so because of its own slow link.
    pub(super) fn is_overloaded(&self) -> bool {
        let gateways = self
            .observations
            .values()
            .filter(|observation| observation.is_overloaded);
        gateways.count() >= (self.members.len() / 2).max(2)
    }

    pub(super) fn is_store_stalled(&self) -> bool {
        let stalled_nodes = self.observations.values().filter(|observation| {
            let PutLatency {
                maximum, pending, ..
            } = observation.puts;
            maximum.is_none() && pending > Some(STORE_STALL_THRESHOLD)
        });
        stalled_nodes.count() * 2 > self.members.len()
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

    pub(super) fn find_symptoms(
        &self,
        is_unhealthy: impl Fn(NodeId) -> bool,
    ) -> BTreeMap<NodeId, BTreeSet<Symptom>> {
        let list_slow_nodes = |values, references, margin: f32| {
            list_outliers(values, references, |node_id| match is_unhealthy(node_id) {
                true => margin * RECOVERY_MARGIN_FRACTION,
                false => margin,
            })
        };
        let collect_round_trips = |min_observer_count| {
            let find_seconds = |node_id: &NodeId| {
                let round_trip = self.find_round_trip(*node_id, min_observer_count)?;
                Some((*node_id, round_trip.as_secs_f32()))
            };
            self.members.iter().filter_map(find_seconds).collect()
        };
        let round_trips = collect_round_trips(MIN_OBSERVER_COUNT);
        // A starved node sends too few pings to be the second observer of the other two in a cluster of three.
        let reference_round_trips = collect_round_trips(1);
        let observations = self.observations.values();
        let writer_count = observations
            .filter(|other| other.puts.median.is_some())
            .count();
        let blames_failing_puts =
            self.lacks_put_comparisons && writer_count * 2 >= self.members.len();
        let (failing_writers, slow_writers) = self
            .list_minority(2, |node_id| {
                self.observations.get(node_id).is_some_and(|observation| {
                    observation.has_slower_puts
                        || (blames_failing_puts && observation.has_failing_puts())
                })
            })
            .into_iter()
            .partition(|node_id| self.observations[node_id].has_failing_puts());
        let cache_failures = self.list_minority(2, |node_id| {
            self.observations
                .get(node_id)
                .is_some_and(|observation| observation.has_cache_failure)
        });
        let loss_ratios: BTreeMap<_, _> = (self.members.iter())
            .map(|&node_id| (node_id, self.get_loss_ratio(node_id)))
            .collect();
        let index_count = self
            .index_count
            .saturating_sub(MAX_SMALL_CATALOG_INDEX_COUNT);
        let mut round_trip_margin =
            ROUND_TRIP_MARGIN_SECONDS + MARGIN_SECONDS_PER_INDEX * index_count as f32;
        if find_median(loss_ratios.values().copied()) > Some(SHARED_LOSS_RATIO) {
            round_trip_margin += RETRANSMISSION_TIMEOUT_SECONDS;
        }
        // Under a uniform overload, about half of the replicas are behind their counterparts.
        let lagging_owners = self.list_minority(4, |node_id| self.lagging_owners.contains(node_id));
        let pressured_standbys = self.list_minority(4, |node_id| {
            self.standby_pressures.get(node_id) > Some(&MAX_STANDBY_PRESSURE)
        });
        let mut symptoms = BTreeMap::<_, BTreeSet<_>>::new();
        for (symptom, node_ids) in [
            (Symptom::PutFailure, failing_writers),
            (Symptom::CacheFailure, cache_failures),
            (Symptom::MissedReports, self.returned_nodes.clone()),
            (
                Symptom::SlowRoundTrips,
                list_slow_nodes(&round_trips, &reference_round_trips, round_trip_margin),
            ),
            (Symptom::SlowPuts, slow_writers),
            (
                Symptom::PacketLoss,
                list_slow_nodes(&loss_ratios, &loss_ratios, LOSS_RATIO_MARGIN),
            ),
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
