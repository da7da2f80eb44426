//! The setting of a history is acknowledged only once the start of that history is durable.

use anyhow::ensure;
use freshdex_simulation::runner::run_long_simulation;
use freshdex_simulation::snapshots::Operator;
use tokio::time::{Instant, sleep};

use crate::each_confirmation::create_voter_config;
use crate::{SECOND, assert_seeds_pass};

/// Without `trusts_voters`, the deletion waits for a GET, during which the history can start.
#[test]
fn history_covers_a_deletion_that_waits_for_no_get() {
    assert_seeds_pass(8, |seed| {
        run_long_simulation(seed, async |random| {
            let operator =
                Operator::start_configured_cluster(random, create_voter_config()).await?;
            let workload = &operator.workload;
            let gateway = workload.cluster.choose_gateway().await;
            ensure!(workload.send_write(&gateway).await, "the write failed");
            let receipts = workload.read_receipts(&gateway, 0).await?;
            operator.set_history_retention("1h").await?;
            operator.delete_index(&operator.get_original_name()).await?;
            sleep(2 * SECOND).await;
            let name = operator.restore_time(Instant::now()).await?;
            operator.check_copy(&name).await?;
            workload.check_with_receipts(&receipts)
        })
    });
}
