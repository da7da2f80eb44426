//! The slowest recent PUT of each node. If the store delays PUTs at random, some node is lucky at any one moment.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshdex_runtime::Time;

use super::HealthInput;
use super::symptoms::OUTLIER_FACTOR;
use crate::catalog::NodeId;

const WINDOW: Duration = Duration::from_secs(15);

/// The store has recovered once most nodes have had only far quicker PUTs for this long. Earlier ones would hide the
/// fault of a single node.
const RECOVERY_WINDOW: Duration = Duration::from_secs(4);

/// A longer PUT has waited for the end of an outage, and says nothing about the store's latency.
const MAX_LATENCY: Duration = Duration::from_secs(5);

/// Per node, the samples that no later one has reached, in descending order of latency.
#[derive(Default)]
pub(super) struct PutHistory(BTreeMap<NodeId, VecDeque<(Time, Duration)>>);

impl PutHistory {
    pub(super) fn record_observations(&mut self, now: Time, input: &HealthInput<'_>) {
        for (&node_id, observation) in &input.observations {
            if let Some(latency) = observation.puts.maximum {
                let latency = latency.min(MAX_LATENCY);
                let samples = self.0.entry(node_id).or_default();
                while samples
                    .pop_back_if(|(_, earlier)| *earlier <= latency)
                    .is_some()
                {}
                samples.push_back((now, latency));
            }
        }
        let max_latencies = self.0.values().map(|samples| samples[0].1);
        let peak_latency = max_latencies.max().unwrap_or_default();
        let has_recovered = |samples: &&VecDeque<(Time, Duration)>| {
            let recent = samples
                .iter()
                .find(|(time, _)| now < *time + RECOVERY_WINDOW);
            recent.is_none_or(|(_, latency)| latency.mul_f32(OUTLIER_FACTOR) < peak_latency)
        };
        let recovered_count = self.0.values().filter(has_recovered).count();
        let window = match recovered_count * 2 > input.members.len() {
            true => RECOVERY_WINDOW,
            false => WINDOW,
        };
        self.0.retain(|_, samples| {
            samples.retain(|(time, _)| now < *time + window);
            !samples.is_empty()
        });
    }

    pub(super) fn find_max_latency(&self, node_id: NodeId) -> Option<Duration> {
        Some(self.0.get(&node_id)?.front()?.1)
    }
}
