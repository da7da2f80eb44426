//! Handovers while the store delays every node's PUTs.

use anyhow::ensure;
use freshdex_simulation::store::{Method, StoreFault};
use tokio::time::sleep;

use super::FAULT_DURATION;
use crate::{SECOND, Topology, run_directed};

#[test]
#[should_panic(expected = "writes failed during the drain")]
fn known_issue_drain_fails_writes_while_all_puts_take_seconds() {
    let topology = Topology {
        node_count: 4,
        shard_count: 12,
        standby_count: 1,
    };
    run_directed(4, topology, async |fixture| {
        sleep(10 * SECOND).await;
        (fixture.workload.cluster.store).add_rule(FAULT_DURATION, |request| {
            (request.method == Method::Put).then_some(StoreFault::DelayRequest(SECOND * 5 / 2))
        });
        let gateway = fixture.find_coordinator();
        ensure!(
            fixture.workload.send_write(&gateway).await,
            "a write failed before the drain"
        );
        fixture.spawn_drain((gateway.process.machine + 1) % 4);
        let mut writes = Vec::new();
        for _ in 0..40 {
            writes.push(fixture.workload.send_write(&gateway));
            sleep(SECOND / 2).await;
        }
        let mut failed_count = 0;
        for write in writes {
            failed_count += usize::from(!write.await);
        }
        ensure!(
            failed_count == 0,
            "{failed_count} writes failed during the drain"
        );
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}
