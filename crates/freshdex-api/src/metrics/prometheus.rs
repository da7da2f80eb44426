//! The Prometheus text format of `GET /metrics`.
//!
//! A node reports only the shards that it owns, so that a sum over all nodes counts each shard once.

use std::fmt::{Display, Write};
use std::sync::atomic::Ordering;

use freshdex_core::service::{ClusterStatus, Health, ShardStatus};

use super::histogram::Histogram;
use super::{CLASS_NAMES, FAILURE_NAMES, Report};

/// Returns the exposition. `status` is `None` if the node cannot get the cluster status.
pub fn format_prometheus(report: &Report<'_>, status: Option<&ClusterStatus>) -> String {
    let mut output = Exposition::default();
    let classes = || CLASS_NAMES.into_iter().zip(&report.metrics.classes);
    output.start_family(
        "request_duration_seconds",
        "histogram",
        "Latency of the requests that did not fail.",
    );
    for (name, class) in classes() {
        output.write_histogram(&[("class", name)], &class.latency_micros, 1e6);
    }
    output.start_family(
        "request_failures_total",
        "counter",
        "Refused and failed requests.",
    );
    for (name, class) in classes() {
        for (reason, count) in FAILURE_NAMES.into_iter().zip(&class.failure_counts) {
            output.write_sample(
                "",
                &[("class", name), ("reason", reason)],
                count.load(Ordering::Relaxed),
            );
        }
    }
    output.start_family(
        "batch_operations",
        "histogram",
        "Operations per committed batch.",
    );
    output.write_histogram(&[], &report.metrics.batch_sizes, 1.0);
    output.write_single(
        "process_cpu_seconds_total",
        "counter",
        "CPU time of the process.",
        report.process_cpu_seconds,
    );
    output.write_single(
        "resident_bytes",
        "gauge",
        "Resident memory, with mapped cache files.",
        report.resident_bytes,
    );
    output.write_single(
        "anonymous_bytes",
        "gauge",
        "Resident memory that is not backed by files.",
        report.anonymous_bytes,
    );
    for (name, value) in &report.node.counters {
        output.write_single(
            &format!("{}_total", name.trim_end_matches("_total")),
            "counter",
            "",
            value,
        );
    }
    for (name, value) in &report.node.gauges {
        output.write_single(name, "gauge", "", value);
    }
    output.write_single(
        "cluster_reachable",
        "gauge",
        "1 if the node has the cluster status.",
        u8::from(status.is_some()),
    );
    if let Some(status) = status {
        write_cluster(&mut output, status, &report.node.node_id);
    }
    output.text
}

fn write_cluster(output: &mut Exposition, status: &ClusterStatus, node_id: &str) {
    output.write_single("cluster_nodes", "gauge", "Live nodes.", status.nodes.len());
    output.write_single(
        "cluster_term",
        "gauge",
        "Increases when the coordinator changes.",
        status.term,
    );
    output.write_single(
        "cluster_merges_paused",
        "gauge",
        "1 while merges are paused.",
        u8::from(status.merges_paused),
    );
    output.start_family(
        "cluster_shards",
        "gauge",
        "Shards of the cluster, by health.",
    );
    for (name, health) in [
        ("green", Health::Green),
        ("yellow", Health::Yellow),
        ("red", Health::Red),
    ] {
        output.write_sample(
            "",
            &[("health", name)],
            status
                .shards
                .iter()
                .filter(|shard| shard.health == health)
                .count(),
        );
    }
    let mut write_shards =
        |name, help, list_values: fn(&ShardStatus) -> Vec<(&'static str, f64)>| {
            output.start_family(name, "gauge", help);
            for shard in status
                .shards
                .iter()
                .filter(|shard| shard.owner.as_deref() == Some(node_id))
            {
                for (tier, value) in list_values(shard) {
                    let labels = [
                        ("index", shard.index.as_str()),
                        ("shard", &shard.shard.to_string()),
                        ("tier", tier),
                    ];
                    output.write_sample("", &labels[..if tier.is_empty() { 2 } else { 3 }], value);
                }
            }
        };
    write_shards("shard_rows", "Live rows.", |shard| {
        vec![("", shard.tiers.row_count as f64)]
    });
    write_shards(
        "shard_epoch",
        "Increases when the owner changes.",
        |shard| vec![("", shard.epoch as f64)],
    );
    write_shards(
        "shard_merge_lag_seconds",
        "Age of the oldest write that is not in the base.",
        |shard| vec![("", shard.tiers.merge_lag_seconds)],
    );
    write_shards(
        "shard_tier_entries",
        "Index entries per tier, live or not.",
        |ShardStatus { tiers, .. }| {
            label_tiers([
                tiers.memtable_entries,
                tiers.run_entries,
                tiers.base_entries,
            ])
        },
    );
    write_shards(
        "shard_tier_bytes",
        "Size of each tier.",
        |ShardStatus { tiers, .. }| {
            label_tiers([tiers.memtable_bytes, tiers.run_bytes, tiers.base_bytes])
        },
    );
}

fn label_tiers(values: [u64; 3]) -> Vec<(&'static str, f64)> {
    ["memtable", "run", "base"]
        .into_iter()
        .zip(values.map(|value| value as f64))
        .collect()
}

#[derive(Default)]
struct Exposition {
    text: String,
    family_name: String,
}

impl Exposition {
    fn start_family(&mut self, name: &str, metric_type: &str, help: &str) {
        self.family_name = format!(
            "freshdex_{}",
            name.replace(|character: char| !character.is_ascii_alphanumeric(), "_")
        );
        if !help.is_empty() {
            _ = writeln!(self.text, "# HELP {} {help}", self.family_name);
        }
        _ = writeln!(self.text, "# TYPE {} {metric_type}", self.family_name);
    }

    fn write_sample(&mut self, suffix: &str, labels: &[(&str, &str)], value: impl Display) {
        let escape = |value: &str| {
            value
                .replace('\\', r"\\")
                .replace('"', "\\\"")
                .replace('\n', r"\n")
        };
        let labels: Vec<String> = labels
            .iter()
            .map(|(name, value)| format!("{name}=\"{}\"", escape(value)))
            .collect();
        let labels = if labels.is_empty() {
            String::new()
        } else {
            format!("{{{}}}", labels.join(","))
        };
        _ = writeln!(self.text, "{}{suffix}{labels} {value}", self.family_name);
    }

    fn write_single(&mut self, name: &str, metric_type: &str, help: &str, value: impl Display) {
        self.start_family(name, metric_type, help);
        self.write_sample("", &[], value);
    }

    /// Divides the recorded values by `divisor`.
    fn write_histogram(&mut self, labels: &[(&str, &str)], histogram: &Histogram, divisor: f64) {
        let bounds = histogram
            .upper_bounds
            .iter()
            .map(|&bound| (bound as f64 / divisor).to_string());
        let mut total_count = 0;
        for (bound, count) in bounds
            .chain(["+Inf".to_owned()])
            .zip(histogram.list_counts())
        {
            total_count += count;
            self.write_sample(
                "_bucket",
                &[labels, &[("le", &bound)]].concat(),
                total_count,
            );
        }
        self.write_sample("_sum", labels, histogram.get_sum() as f64 / divisor);
        self.write_sample("_count", labels, total_count);
    }
}
