//! Random stops of a monotonic clock, limited only by the clock assumption of `--trust-voters`.

use std::sync::Arc;
use std::time::Duration;

use freshdex_wal::envelope::HEADER_BYTES;
use serde::Deserialize;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::process::Process;
use crate::store::SimulatedStore;

/// Shorter than any PUT, so each version of the lease record is seen before a write can follow it.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Deserialize)]
struct LeaseRecord {
    term: u64,
    holder: Holder,
    voters: Vec<u64>,
    is_released: bool,
}

#[derive(Deserialize)]
struct Holder {
    id: u64,
    name: String,
}

fn read_record(store: &SimulatedStore) -> Option<LeaseRecord> {
    serde_json::from_slice(&store.find_object("cluster/state")?[HEADER_BYTES..]).ok()
}

/// Pauses `process` with its clock for `duration`.
///
/// Nodes that trust the voters assume that the grace passes on the coordinator's clock too. Among them, the clock therefore
/// catches up if a node that is not a voter replaces `process` while that has other voters.
pub(crate) fn stop_clock(cluster: &Cluster, process: Arc<Process>, duration: Duration) {
    process.pause_with_stopped_clock(duration);
    if !cluster.has_node_that_trusts_voters() {
        return;
    }
    let store = cluster.store.clone();
    tokio::spawn(async move {
        let mut previous = read_record(&store);
        loop {
            sleep(POLL_INTERVAL).await;
            let current = read_record(&store);
            if let Some((previous, current)) = previous.as_ref().zip(current.as_ref())
                && current.term > previous.term
                && previous.holder.name == process.machine.to_string()
                && !previous.is_released
                && previous.voters.len() > 1
                && !previous.voters.contains(&current.holder.id)
            {
                return process.advance_clock(duration);
            }
            previous = current;
        }
    });
}
