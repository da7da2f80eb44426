use freshdex_wal::store::PutLatency;

use super::*;
use crate::rpc::SegmentCounts;

const MS: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
enum Fault {
    DelayMs(u32),
    PutLatencyMs(u32),
    PutFailure,
    SingleSlowPut,
    FullCache,
    OutgoingLoss,
    IncomingLoss,
    ApplyLag,
    StandbyPressure(f32),
}

const FAULTS: [(Fault, Symptom); 8] = [
    (Fault::OutgoingLoss, Symptom::PacketLoss),
    (Fault::IncomingLoss, Symptom::PacketLoss),
    (Fault::StandbyPressure(0.6), Symptom::DownloadLag),
    (Fault::DelayMs(100), Symptom::SlowRoundTrips),
    (Fault::PutLatencyMs(850), Symptom::SlowPuts),
    (Fault::PutFailure, Symptom::PutFailure),
    (Fault::FullCache, Symptom::CacheFailure),
    (Fault::ApplyLag, Symptom::ApplyLag),
];
const DELAY: Fault = Fault::DelayMs(100);

struct TestCluster {
    model: HealthModel,
    node_count: u64,
    now: Time,
    is_overloaded: bool,
}

impl TestCluster {
    fn new(node_count: u64) -> Self {
        Self {
            model: HealthModel::new(Time::ZERO, HealthSummary::default()),
            node_count,
            now: Time::ZERO,
            is_overloaded: false,
        }
    }

    fn create_observation(&self, node: u64, fault: Fault, faulty_nodes: &[u64]) -> Observation {
        let get_delay = |node| match fault {
            Fault::DelayMs(delay_ms) if faulty_nodes.contains(&node) => delay_ms * MS,
            _ => 2 * MS,
        };
        let create_puts = |latency_ms: u32| PutLatency {
            median: Some(latency_ms * MS),
            maximum: Some((latency_ms + 30) * MS),
            pending: Some(latency_ms * MS),
        };
        let peers = (0..self.node_count).filter(|peer| *peer != node);
        let own_fault = faulty_nodes.contains(&node).then_some(fault);
        let count_segments = |peer| SegmentCounts {
            sent_count: 1000,
            lost_count: match fault {
                Fault::OutgoingLoss if faulty_nodes.contains(&node) => 50,
                Fault::IncomingLoss if faulty_nodes.contains(&peer) => 50,
                _ => 1,
            },
        };
        Observation {
            round_trips: peers
                .clone()
                .map(|peer| (NodeId(peer), get_delay(node) + get_delay(peer)))
                .collect(),
            puts: match own_fault {
                Some(Fault::PutLatencyMs(latency_ms)) => create_puts(latency_ms),
                Some(Fault::PutFailure) => PutLatency {
                    pending: Some(3000 * MS),
                    ..PutLatency::default()
                },
                Some(Fault::SingleSlowPut) => PutLatency {
                    pending: Some(3000 * MS),
                    ..create_puts(50)
                },
                _ => create_puts(50),
            },
            is_overloaded: self.is_overloaded,
            has_slower_puts: matches!(
                own_fault,
                Some(Fault::PutLatencyMs(450..) | Fault::PutFailure)
            ),
            has_cache_failure: matches!(own_fault, Some(Fault::FullCache)),
            segment_counts: peers
                .map(|peer| (NodeId(peer), count_segments(peer)))
                .collect(),
        }
    }

    /// Returns the unhealthy nodes after `seconds` in which `faulty_nodes` have `fault`.
    fn run_fault(
        &mut self,
        fault: Fault,
        faulty_nodes: &[u64],
        seconds: impl Into<f64>,
    ) -> Vec<u64> {
        let observations: Vec<_> = (0..self.node_count)
            .map(|node| self.create_observation(node, fault, faulty_nodes))
            .collect();
        let lagging_nodes = faulty_nodes
            .iter()
            .filter(|_| matches!(fault, Fault::ApplyLag));
        let input = HealthInput {
            members: (0..self.node_count).map(NodeId).collect(),
            observations: (0..).map(NodeId).zip(&observations).collect(),
            lacks_put_comparisons: false,
            index_count: 1,
            returned_nodes: Vec::new(),
            lagging_owners: lagging_nodes.copied().map(NodeId).collect(),
            lagging_standbys: BTreeSet::new(),
            standby_pressures: match fault {
                Fault::StandbyPressure(pressure) => faulty_nodes
                    .iter()
                    .map(|node| (NodeId(*node), pressure))
                    .collect(),
                _ => BTreeMap::new(),
            },
        };
        for _ in 0..(seconds.into() * 10.0) as u32 {
            self.now += 100 * MS;
            self.model.update_diagnoses(self.now, &input);
        }
        (0..self.node_count)
            .filter(|node| self.get_severity(*node).is_unhealthy())
            .collect()
    }

    fn get_severity(&self, node: u64) -> Severity {
        self.model.get_summary().get_severity(NodeId(node))
    }
}

#[test]
fn lasting_fault_on_one_node_gets_a_diagnosis_with_its_symptom() {
    for node_count in [3, 4, 8, 32] {
        for (fault, symptom) in FAULTS {
            let mut cluster = TestCluster::new(node_count);
            assert_eq!(cluster.run_fault(fault, &[1], 4), [1], "{symptom:?}");
            let diagnosis = cluster.model.get_summary().diagnoses[&NodeId(1)];
            assert_eq!(diagnosis.symptom, symptom);
            assert_eq!(
                diagnosis.refuses_writes,
                matches!(
                    fault,
                    Fault::DelayMs(_) | Fault::OutgoingLoss | Fault::IncomingLoss
                )
            );
        }
    }
}

#[test]
fn fault_on_most_nodes_gets_no_diagnosis() {
    for faulty_nodes in [&[0, 1, 2][..], &[0, 1, 2, 3]] {
        for (fault, symptom) in FAULTS {
            assert!(
                TestCluster::new(4)
                    .run_fault(fault, faulty_nodes, 60)
                    .is_empty(),
                "{symptom:?}"
            );
        }
    }
}

#[test]
fn small_or_interrupted_slowness_gets_no_diagnosis() {
    let mut cluster = TestCluster::new(8);
    assert!(cluster.run_fault(Fault::DelayMs(50), &[1], 60).is_empty());
    assert!(
        cluster
            .run_fault(Fault::PutLatencyMs(400), &[1], 60)
            .is_empty()
    );
    for node in [1, 2, 1, 2, 1] {
        assert!(cluster.run_fault(DELAY, &[node], 1.5).is_empty());
    }
}

#[test]
fn low_standby_pressure_prolongs_a_diagnosis_but_causes_none() {
    let mut cluster = TestCluster::new(8);
    assert!(
        cluster
            .run_fault(Fault::StandbyPressure(0.2), &[1], 60)
            .is_empty()
    );
    cluster.run_fault(Fault::StandbyPressure(1.0), &[1], 4);
    assert_eq!(
        cluster.run_fault(Fault::StandbyPressure(0.2), &[1], 60),
        [1]
    );
}

#[test]
fn slow_link_between_two_nodes_blames_neither() {
    assert!(TestCluster::new(2).run_fault(DELAY, &[1], 60).is_empty());
}

#[test]
fn diagnoses_for_slowness_are_limited_in_rate_and_number() {
    assert_eq!(TestCluster::new(4).run_fault(DELAY, &[1, 2], 3), [1, 2]);
    let mut cluster = TestCluster::new(8);
    assert_eq!(cluster.run_fault(DELAY, &[1], 3), [1]);
    assert_eq!(cluster.run_fault(DELAY, &[1, 2], 3), [1]);
    assert_eq!(cluster.run_fault(DELAY, &[1, 2, 3], 60), [1, 2]);
    assert_eq!(cluster.run_fault(Fault::PutFailure, &[4], 1), [1, 2, 4]);
}

#[test]
fn relapse_doubles_recovery_and_hold_down() {
    let mut cluster = TestCluster::new(4);
    cluster.run_fault(DELAY, &[1], 3);
    cluster.run_fault(DELAY, &[], 4);
    assert_eq!(cluster.get_severity(1), Severity::HoldDown);
    cluster.run_fault(DELAY, &[1], 3);
    assert_eq!(cluster.run_fault(DELAY, &[], 5), [1]);
    cluster.run_fault(DELAY, &[], 54);
    assert_eq!(cluster.get_severity(1), Severity::HoldDown);
    cluster.run_fault(DELAY, &[], 2);
    assert_eq!(cluster.get_severity(1), Severity::Healthy);
}

#[test]
fn next_coordinator_continues_the_diagnoses() {
    let mut cluster = TestCluster::new(4);
    cluster.run_fault(DELAY, &[1], 3);
    cluster.model = HealthModel::new(cluster.now, cluster.model.get_summary().clone());
    assert_eq!(cluster.run_fault(DELAY, &[], 1), [1]);
}

#[test]
fn slow_link_gets_no_diagnosis_during_an_overload() {
    let mut cluster = TestCluster::new(8);
    cluster.is_overloaded = true;
    assert!(cluster.run_fault(DELAY, &[1], 60).is_empty());
    assert_eq!(cluster.run_fault(Fault::FullCache, &[1], 1), [1]);
}

#[test]
fn node_recovers_within_a_minute_after_many_relapses_and_an_election() {
    let mut cluster = TestCluster::new(4);
    for _ in 0..8 {
        assert_eq!(cluster.run_fault(DELAY, &[1], 3), [1]);
        while !cluster.run_fault(DELAY, &[], 1).is_empty() {}
    }
    cluster.run_fault(DELAY, &[1], 3);
    assert_eq!(cluster.run_fault(DELAY, &[], 23), [1]);
    cluster.model = HealthModel::new(cluster.now, cluster.model.get_summary().clone());
    assert!(cluster.run_fault(DELAY, &[], 30).is_empty());
}

#[test]
fn failure_that_passes_from_node_to_node_leaves_one_ready() {
    let mut cluster = TestCluster::new(3);
    for node in [0, 1, 2, 0, 1, 2] {
        let unhealthy_nodes = cluster.run_fault(Fault::PutFailure, &[node], 1);
        assert!(unhealthy_nodes.contains(&node) && unhealthy_nodes.len() < 3);
    }
}

#[test]
fn symptom_within_the_recovery_period_is_no_relapse() {
    let mut cluster = TestCluster::new(3);
    for node in [0, 1, 2].repeat(4) {
        cluster.run_fault(Fault::FullCache, &[node], 1);
    }
    assert_eq!(cluster.run_fault(Fault::FullCache, &[], 2.5), [2]);
    assert!(cluster.run_fault(Fault::FullCache, &[], 1).is_empty());
}

#[test]
fn slow_put_without_a_lost_comparison_gets_no_diagnosis() {
    assert!(
        TestCluster::new(3)
            .run_fault(Fault::SingleSlowPut, &[1], 60)
            .is_empty()
    );
}

#[test]
fn shared_slowness_that_has_ended_delays_no_diagnosis() {
    for fault in [Fault::PutLatencyMs(2000), Fault::PutFailure] {
        let mut cluster = TestCluster::new(3);
        cluster.run_fault(Fault::PutLatencyMs(2000), &[0, 1, 2], 10);
        assert_eq!(cluster.run_fault(fault, &[1], 2.5), [1]);
    }
}
