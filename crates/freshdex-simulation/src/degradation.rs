//! Faults that leave a node running and reporting, but slow or half broken.

use std::time::Duration;

use strum::VariantArray;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::Cluster;
use crate::network::LinkFault;
use crate::store::{Method, StoreFault};

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub enum Degradation {
    /// 100 ms are added to what the node sends.
    Delay,
    /// A fifth of the node's packets are lost, in both directions.
    PacketLoss,
    /// A twentieth of the packets that the node sends are lost.
    OutgoingPacketLoss,
    /// A twentieth of the packets to the node are lost.
    IncomingPacketLoss,
    /// The node sends fewer bytes per second than it needs to.
    BandwidthLimit,
    /// The node's PUTs take 0.8 s longer.
    SlowPuts,
    FailingPuts,
    FullDisk,
    /// The process is stopped for 450 of every 500 ms.
    CpuStarvation,
}

impl Cluster {
    /// Returns when the fault has ended.
    pub async fn degrade_machine(
        &self,
        machine: usize,
        degradation: Degradation,
        duration: Duration,
    ) {
        tracing::info!(machine, ?degradation, ?duration, "degrading");
        let end_time = Instant::now() + duration;
        let machines = self.list_machines();
        let add_put_fault = |fault| {
            self.store.add_rule(duration, move |request| {
                (request.machine == machine && request.method == Method::Put).then_some(fault)
            });
        };
        let add_link_fault = |fault| {
            self.network
                .add_fault(&[machine], &machines, fault, duration)
        };
        match degradation {
            Degradation::Delay => add_link_fault(LinkFault::AddLatency(Duration::from_millis(100))),
            Degradation::PacketLoss => {
                let retransmission = LinkFault::LosePackets(0.2);
                self.network
                    .add_partition(&[machine], &machines, retransmission, duration);
            }
            Degradation::OutgoingPacketLoss => add_link_fault(LinkFault::LosePackets(0.05)),
            Degradation::IncomingPacketLoss => self.network.add_fault(
                &machines,
                &[machine],
                LinkFault::LosePackets(0.05),
                duration,
            ),
            Degradation::BandwidthLimit => add_link_fault(LinkFault::LimitBandwidth(1500.0)),
            Degradation::SlowPuts => {
                add_put_fault(StoreFault::DelayRequest(Duration::from_millis(800)))
            }
            Degradation::FailingPuts => add_put_fault(StoreFault::Fail),
            Degradation::FullDisk => {
                let cache = self.get_cache(machine);
                cache.set_failing(true);
                sleep_until(end_time).await;
                cache.set_failing(false);
            }
            Degradation::CpuStarvation => {
                while Instant::now() < end_time
                    && let Some(node) = self.find_node(machine)
                {
                    node.process.pause_process(Duration::from_millis(450));
                    sleep(Duration::from_millis(500)).await;
                }
            }
        }
        sleep_until(end_time).await;
    }
}
