//! Faults that leave a node running, but slow or half broken, and the check that the other nodes soon serve as before.

use std::time::Duration;

use anyhow::anyhow;
use clap::ValueEnum;
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::{Cluster, Cut, CutMode, Endpoint};
use crate::failover::{find_longest_delay, heal_cluster};
use crate::workload::{RequestClass, Workload};

const REACTION_TIME: Duration = Duration::from_secs(5);
const MEASUREMENT_DURATION: Duration = Duration::from_secs(5);
const STORE_FAULT_DURATION: Duration = Duration::from_secs(10);

/// Ends a node's hold-down, so that its next fault is no relapse and finds it with shards.
const HOLD_DOWN_DURATION: Duration = Duration::from_secs(30);

/// A delay may double, and may reach this in any case.
const MIN_DELAY_LIMIT: Duration = Duration::from_millis(100);
const STORE_FAULT_SEARCH_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Degradation {
    Delay,
    PacketLoss,
    BandwidthLimit,
    SlowPuts,
    FailingPuts,
    FullDisk,
    CpuStarvation,
}

impl Degradation {
    /// The fault lasts until the injector heals all faults.
    pub(crate) fn degrade_node(
        self,
        cluster: &mut Cluster,
        workload: &Workload,
        node: usize,
    ) -> anyhow::Result<()> {
        workload.log_event(format_args!("{self:?} on node {node}"));
        let mode = match self {
            Self::Delay => CutMode::AddLatency(Duration::from_millis(100)),
            Self::PacketLoss => CutMode::LosePackets(5),
            Self::BandwidthLimit => CutMode::LimitBandwidth(20_000),
            Self::SlowPuts => CutMode::DelayPuts(Duration::from_millis(800)),
            Self::FailingPuts => CutMode::FailPuts,
            Self::FullDisk => return cluster.set_disk_failing(node, true),
            Self::CpuStarvation => return cluster.start_throttling(node),
        };
        let from = Endpoint::Node(node);
        let destinations = (0..cluster.options.node_count)
            .map(Endpoint::Node)
            .chain([Endpoint::Store]);
        cluster
            .network
            .add_cuts(destinations.map(|to| Cut { from, to, mode }));
        Ok(())
    }
}

/// Waits for `duration`, and returns its longest write and search delays through the nodes other than `victim`.
async fn measure_delays(
    workload: &Workload,
    victim: Option<usize>,
    duration: Duration,
) -> [Duration; 2] {
    let start = workload.get_time();
    sleep(duration).await;
    let end = workload.get_time();
    // A delay is recorded when it ends, so a class without a recent success is still delayed.
    let last_second = end - Duration::from_secs(1)..end;
    RequestClass::ALL.map(|class| {
        find_longest_delay(workload, class, &last_second, victim)
            .and(find_longest_delay(workload, class, &(start..end), victim))
            .unwrap_or(duration)
    })
}

fn check_delay(workload: &Workload, class: RequestClass, delay: Duration, limit: Duration) {
    let message = format!("longest {class:?} delay {delay:.0?}, with a limit of {limit:.0?}");
    workload.log_event(&message);
    if delay > limit {
        workload.report_unavailability(&anyhow!(message));
    }
}

/// Applies each degradation to the coordinator and to another node, then slows and stalls the store.
pub(crate) async fn check_degradations(
    cluster: &mut Cluster,
    workload: &Workload,
) -> anyhow::Result<()> {
    for degradation in Degradation::value_variants() {
        for offset in [0, 1] {
            let victim = (cluster.get_coordinator().await? + offset) % cluster.options.node_count;
            let usual_delays = measure_delays(workload, Some(victim), MEASUREMENT_DURATION).await;
            degradation.degrade_node(cluster, workload, victim)?;
            sleep(REACTION_TIME).await;
            let delays = measure_delays(workload, Some(victim), MEASUREMENT_DURATION).await;
            for class in RequestClass::ALL {
                let limit = MIN_DELAY_LIMIT.max(2 * usual_delays[class as usize]);
                check_delay(workload, class, delays[class as usize], limit);
            }
            heal_cluster(cluster, workload).await?;
            sleep(HOLD_DOWN_DURATION).await;
        }
    }
    for faults in [json!({"put_latency": "1500ms"}), json!({"outage": "hang"})] {
        let [_, usual_delay] = measure_delays(workload, None, MEASUREMENT_DURATION).await;
        workload.log_event(format_args!("store faults {faults}"));
        cluster.set_store_faults(&faults).await?;
        let [_, delay] = measure_delays(workload, None, STORE_FAULT_DURATION).await;
        check_delay(
            workload,
            RequestClass::Search,
            delay,
            usual_delay + STORE_FAULT_SEARCH_DELAY,
        );
        cluster.set_store_faults(&json!({})).await?;
        heal_cluster(cluster, workload).await?;
    }
    Ok(())
}
