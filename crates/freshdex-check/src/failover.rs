//! Measures how long the loss of one node delays the clients of the others.

use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;

use crate::cluster::{CacheFault, Cluster, Signal};
use crate::faults::FaultInjector;
use crate::workload::{RequestClass, Workload};

/// Lets shards move back to a restarted node before the next measurement.
const SETTLE_DURATION: Duration = Duration::from_secs(4);
const FAULT_DURATION: Duration = Duration::from_secs(5);

/// Kills and pauses the coordinator and another node `repetition_count` times each, and prints the longest delays.
pub async fn measure_failover(
    cluster: &mut Cluster,
    workload: &Workload,
    repetition_count: usize,
) -> anyhow::Result<()> {
    let node_count = cluster.options.node_count;
    let cases = [
        ("SIGKILL", false),
        ("SIGKILL", true),
        ("SIGSTOP", false),
        ("SIGSTOP", true),
    ];
    let mut results = cases.map(|_| RequestClass::ALL.map(|_| Vec::new()));
    for repetition in 0..repetition_count {
        for ((signal_name, is_coordinator), result) in cases.into_iter().zip(&mut results) {
            sleep(SETTLE_DURATION).await;
            let offset = if is_coordinator {
                0
            } else {
                1 + repetition % (node_count - 1)
            };
            let target = (cluster.get_coordinator().await? + offset) % node_count;
            workload.log_event(format_args!(
                "{signal_name} of node {target}, coordinator: {is_coordinator}"
            ));
            let start = workload.get_time();
            match signal_name {
                "SIGKILL" => cluster.kill_nodes(&[target], CacheFault::Intact).await?,
                _ => cluster.signal_node(target, Signal::STOP)?,
            }
            sleep(FAULT_DURATION).await;
            let window = start..workload.get_time();
            heal_cluster(cluster, workload).await?;
            for (class, milliseconds) in RequestClass::ALL.into_iter().zip(result) {
                let delay = find_longest_delay(workload, class, &window, Some(target));
                milliseconds.extend(delay.map(|delay| delay.as_millis()));
            }
        }
    }
    println!("Longest delay through the other nodes in each repetition, in ms:");
    for ((signal_name, is_coordinator), [writes, searches]) in cases.into_iter().zip(results) {
        let role = if is_coordinator {
            "the coordinator"
        } else {
            "another node"
        };
        println!("  {signal_name} of {role}: writes {writes:?}, searches {searches:?}");
    }
    Ok(())
}

pub(crate) async fn heal_cluster(cluster: &mut Cluster, workload: &Workload) -> anyhow::Result<()> {
    let mut injector = FaultInjector::new(cluster, workload);
    injector.heal_faults().await?;
    injector.wait_for_recovery().await
}

/// Returns the longest delay that overlaps `window`, through the nodes other than `victim`.
pub(crate) fn find_longest_delay(
    workload: &Workload,
    class: RequestClass,
    window: &Range<Duration>,
    victim: Option<usize>,
) -> Option<Duration> {
    workload.read_report(|report| {
        let delays = report
            .delays
            .iter()
            .filter_map(|delays| delays.find_longest_delay(class, window));
        delays
            .filter(|delay| Some(delay.node) != victim)
            .map(|delay| delay.duration)
            .max()
    })
}
