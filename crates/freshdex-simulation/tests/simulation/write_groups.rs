//! Write requests that reach a gateway together, which its control loop collects on a timer.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{SECOND, Topology, run_directed};

#[test]
fn every_write_is_acknowledged_whatever_the_sizes_and_gaps_of_groups() {
    run_directed(
        6,
        Topology {
            node_count: 2,
            shard_count: 2,
            standby_count: 1,
        },
        async |fixture| {
            let workload = &fixture.workload;
            let mut writes = Vec::new();
            for _group in 0..20 {
                let group_size = workload.cluster.random.choose_element(&[1, 5, 6, 12]);
                writes.extend((0..group_size).map(|_| workload.send_write(&fixture.owner)));
                sleep(Duration::from_millis(
                    workload.cluster.random.choose_element(&[0, 1, 2, 50]),
                ))
                .await;
            }
            let outcomes = timeout(2 * SECOND, join_all(writes)).await?;
            ensure!(
                outcomes.iter().all(|is_acknowledged| *is_acknowledged),
                "a write failed"
            );
            Ok(())
        },
    );
}
