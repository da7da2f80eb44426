//! Freshdex's own endpoints: samples node and shard statistics every second, and pauses merges.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::future::join_all;
use http::Method;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::args::BenchArgs;
use crate::report::measurement::{ByName, ServerSecond};
use crate::target::HttpClient;
use crate::timeline::Timeline;

/// Below the sampling interval, so that a frozen node does not delay the next sample.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Deserialize)]
struct NodeStatistics {
    node_id: String,
    process_cpu_seconds: f64,
    resident_bytes: u64,
    anonymous_bytes: u64,
    counters: ByName<u64>,
}

#[derive(Deserialize)]
struct ShardList {
    shards: Vec<ShardStatistics>,
}

#[derive(Deserialize)]
struct ShardStatistics {
    index: String,
    memtable_entries: Option<u64>,
    run_entries: Option<u64>,
    merge_lag_seconds: Option<f64>,
}

/// A client of the `/_freshdex` endpoints, on connections of its own.
pub struct ClusterMonitor<'a> {
    args: &'a BenchArgs,
    client: HttpClient,
    timeline: Timeline,
}

impl<'a> ClusterMonitor<'a> {
    /// Creates the monitor of `args.urls`.
    pub fn new(args: &'a BenchArgs, timeline: Timeline) -> Result<Self> {
        Ok(Self {
            args,
            client: HttpClient::new(args)?,
            timeline,
        })
    }

    /// Returns one sample per measured second, or none if no node has statistics.
    pub async fn sample_statistics(&self) -> Vec<ServerSecond> {
        let measured = self.timeline.get_measured_seconds();
        let mut previous_by_node = HashMap::new();
        let mut samples = Vec::new();
        for second in measured.start..=measured.end {
            self.timeline.sleep_until_second(second).await;
            let node_requests = (0..self.client.get_node_count())
                .map(|node| self.fetch_json(node, "/_freshdex/stats"));
            let shard_request = self.fetch_json::<ShardList>(second as usize, "/_freshdex/shards");
            let (nodes, shard_list) = tokio::join!(join_all(node_requests), shard_request);
            let mut sample = ServerSecond::default();
            for node in nodes.into_iter().flatten() {
                add_node_increase(&mut sample, node, &mut previous_by_node);
            }
            if let Some(ShardList { mut shards }) = shard_list {
                shards.retain(|shard| shard.index == self.args.index);
                sample.merge_lag_seconds = shards
                    .iter()
                    .filter_map(|shard| shard.merge_lag_seconds)
                    .reduce(f64::max);
                sample.backlog_entries = shards
                    .iter()
                    .flat_map(|shard| [shard.memtable_entries, shard.run_entries])
                    .sum();
            }
            samples.push(sample);
        }
        // The first sample is only the baseline of the counters.
        if previous_by_node.is_empty() {
            Vec::new()
        } else {
            samples.split_off(1)
        }
    }

    /// Pauses and resumes merges as `--pause-merges-at` and `--pause-merges-for` say, resuming at the end at the latest.
    pub async fn pause_merges(&self) -> Result<()> {
        let Some(pause_at) = self.args.pause_merges_at else {
            return Ok(());
        };
        let measured = self.timeline.get_measured_seconds();
        for (action, offset) in [
            ("pause", pause_at),
            (
                "resume",
                pause_at.saturating_add(self.args.pause_merges_for),
            ),
        ] {
            self.timeline
                .sleep_until_second(
                    measured
                        .start
                        .saturating_add(offset.as_secs())
                        .min(measured.end),
                )
                .await;
            let path = format!("/_freshdex/merges/{action}");
            let request = (Method::POST, path.as_str(), Bytes::new());
            let response = self
                .client
                .send_request(0, request, true, self.args.request_timeout)
                .await;
            let body = response.and_then(|response| response.into_success_body());
            body.map_err(|failure| anyhow!("POST {path} failed: {}", failure.message))?;
            eprintln!("merges {action}d");
        }
        Ok(())
    }

    async fn fetch_json<T: DeserializeOwned>(&self, node: usize, path: &str) -> Option<T> {
        let response = self
            .client
            .send_to_node(node, (Method::GET, path, Bytes::new()), SAMPLE_TIMEOUT)
            .await
            .ok()?;
        serde_json::from_slice(&response.into_success_body().ok()?).ok()
    }
}

/// Adds to `sample` what `node` has done since its previous statistics.
fn add_node_increase(
    sample: &mut ServerSecond,
    node: NodeStatistics,
    previous_by_node: &mut HashMap<String, NodeStatistics>,
) {
    sample.resident_bytes = sample.resident_bytes.max(node.resident_bytes);
    sample.anonymous_bytes = sample.anonymous_bytes.max(node.anonymous_bytes);
    // A node that has restarted has lower totals; its first statistics are a new baseline.
    let previous = previous_by_node.get(&node.node_id);
    if let Some(previous) =
        previous.filter(|previous| previous.process_cpu_seconds <= node.process_cpu_seconds)
    {
        sample.cpu_seconds += node.process_cpu_seconds - previous.process_cpu_seconds;
        for (name, value) in &node.counters {
            let increase = value.saturating_sub(previous.counters.get(name).copied().unwrap_or(0));
            *sample.counters.entry(name.clone()).or_default() += increase;
        }
    }
    previous_by_node.insert(node.node_id.clone(), node);
}
