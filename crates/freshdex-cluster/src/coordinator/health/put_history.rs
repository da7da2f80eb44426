//! The slowest recent PUT of each node. If the store delays PUTs at random, some node is lucky at any one moment.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshdex_runtime::Time;

use super::HealthInput;
use super::symptoms::OUTLIER_FACTOR;
use crate::catalog::NodeId;

const WINDOW: Duration = Duration::from_secs(15);

/// A stall has ended once most nodes have had only far quicker PUTs for this long. Earlier ones would hide the fault
/// of a single node. A store that is slow at random has such periods by chance, so this applies only after a stall.
const RECOVERY_WINDOW: Duration = Duration::from_secs(4);

/// A longer PUT has waited for the end of an outage, and says nothing about the store's latency.
const MAX_LATENCY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct PutHistory {
    /// Per node, the samples that no later one has reached, in descending order of latency.
    samples: BTreeMap<NodeId, VecDeque<(Time, Duration)>>,
    /// Until then, samples can be the result of a stall of the whole store.
    stall_expiry_time: Time,
}

impl PutHistory {
    pub(super) fn record_observations(&mut self, now: Time, input: &HealthInput<'_>) {
        if input.is_store_stalled() {
            self.stall_expiry_time = now + WINDOW;
        }
        for (&node_id, observation) in &input.observations {
            if let Some(latency) = observation.puts.maximum {
                let latency = latency.min(MAX_LATENCY);
                let samples = self.samples.entry(node_id).or_default();
                while samples
                    .pop_back_if(|(_, earlier)| *earlier <= latency)
                    .is_some()
                {}
                samples.push_back((now, latency));
            }
        }
        let max_latencies = self.samples.values().map(|samples| samples[0].1);
        let peak_latency = max_latencies.max().unwrap_or_default();
        let has_recovered = |samples: &&VecDeque<(Time, Duration)>| {
            let recent = samples
                .iter()
                .find(|(time, _)| now < *time + RECOVERY_WINDOW);
            recent.is_none_or(|(_, latency)| latency.mul_f32(OUTLIER_FACTOR) < peak_latency)
        };
        let recovered_count = self.samples.values().filter(has_recovered).count();
        let window = match now < self.stall_expiry_time && recovered_count * 2 > input.members.len()
        {
            true => RECOVERY_WINDOW,
            false => WINDOW,
        };
        self.samples.retain(|_, samples| {
            samples.retain(|(time, _)| now < *time + window);
            !samples.is_empty()
        });
    }

    pub(super) fn find_max_latency(&self, node_id: NodeId) -> Option<Duration> {
        Some(self.samples.get(&node_id)?.front()?.1)
    }
}
