//! The Prometheus text format of `GET /metrics`.
//!
//! A node reports only the shards that it owns, so that a sum over all nodes counts each shard once. Each scrape has its
//! own registry, so a shard that has moved leaves no series behind.

use std::collections::BTreeMap;

use freshdex_core::service::{ClusterStatus, Health, NodeStatus, ShardStatus};
use prometheus::{CounterVec, GaugeVec, Opts, Registry, Result, TextEncoder};

use super::Report;
use super::families::{QUERY_CPU_PREFIX, find_labeled_family, get_help};

/// Returns the exposition. `status` is `None` if the node cannot get the cluster status.
pub fn format_prometheus(report: &Report<'_>, status: Option<&ClusterStatus>) -> Result<String> {
    let mut samples = Samples::default();
    samples.add_report(report)?;
    samples.add_gauge("cluster_reachable", &[], status.is_some().into())?;
    if let Some(status) = status {
        samples.add_cluster(status, &report.node.node_id)?;
    }
    let registry = Registry::new_custom(Some("freshdex".to_owned()), None)?;
    registry.register(Box::new(report.metrics.latency_family.clone()))?;
    registry.register(Box::new(report.metrics.failure_family.clone()))?;
    registry.register(Box::new(report.metrics.batch_sizes.clone()))?;
    for family in samples.counters.into_values() {
        registry.register(Box::new(family))?;
    }
    for family in samples.gauges.into_values() {
        registry.register(Box::new(family))?;
    }
    TextEncoder::new().encode_to_string(&registry.gather())
}

/// The values that are measured outside the Prometheus library, by family name.
#[derive(Default)]
struct Samples<'a> {
    counters: BTreeMap<&'a str, CounterVec>,
    gauges: BTreeMap<&'a str, GaugeVec>,
}

impl<'a> Samples<'a> {
    fn add_counter(&mut self, name: &'a str, labels: &[(&str, &str)], value: f64) -> Result<()> {
        let (label_names, label_values): (Vec<_>, Vec<_>) = labels.iter().copied().unzip();
        if !self.counters.contains_key(name) {
            let options = Opts::new(format!("{name}_total"), get_help(name));
            self.counters
                .insert(name, CounterVec::new(options, &label_names)?);
        }
        self.counters[name]
            .get_metric_with_label_values(&label_values)?
            .inc_by(value);
        Ok(())
    }

    fn add_gauge(&mut self, name: &'a str, labels: &[(&str, &str)], value: f64) -> Result<()> {
        let (label_names, label_values): (Vec<_>, Vec<_>) = labels.iter().copied().unzip();
        if !self.gauges.contains_key(name) {
            let options = Opts::new(name, get_help(name));
            self.gauges
                .insert(name, GaugeVec::new(options, &label_names)?);
        }
        self.gauges[name]
            .get_metric_with_label_values(&label_values)?
            .set(value);
        Ok(())
    }

    fn add_report(&mut self, report: &'a Report<'_>) -> Result<()> {
        self.add_counter("process_cpu_seconds", &[], report.process_cpu_seconds)?;
        self.add_gauge("resident_bytes", &[], report.resident_bytes as f64)?;
        self.add_gauge("anonymous_bytes", &[], report.anonymous_bytes as f64)?;
        let index_cache_bytes = freshdex_core::index_cache::INDEX_CACHE.get_size_bytes();
        self.add_gauge("index_cache_bytes", &[], index_cache_bytes as f64)?;
        for (name, &value) in &report.node.counters {
            let labeled_family = find_labeled_family(name);
            if let Some((family, label_value)) = labeled_family {
                let labels = [(family.label, label_value)];
                self.add_counter(family.name, &labels, value as f64 / family.divisor)?;
            }
            if labeled_family.is_none() || name.starts_with(QUERY_CPU_PREFIX) {
                self.add_counter(name, &[], value as f64)?;
            }
        }
        for (name, &value) in &report.node.gauges {
            self.add_gauge(name, &[], value)?;
        }
        Ok(())
    }

    fn add_cluster(&mut self, status: &ClusterStatus, node_id: &str) -> Result<()> {
        self.add_gauge("cluster_nodes", &[], status.nodes.len() as f64)?;
        self.add_gauge("cluster_term", &[], status.term as f64)?;
        self.add_gauge("cluster_merges_paused", &[], status.merges_paused.into())?;
        for (name, health) in [
            ("green", Health::Green),
            ("yellow", Health::Yellow),
            ("red", Health::Red),
        ] {
            let shards = status.shards.iter().filter(|shard| shard.health == health);
            self.add_gauge("cluster_shards", &[("health", name)], shards.count() as f64)?;
        }
        for (node, NodeStatus { state, .. }) in &status.node_states {
            let state = state.to_string();
            self.add_gauge(
                "cluster_node_state",
                &[("node", node), ("state", &state)],
                1.0,
            )?;
        }
        let is_owned = |shard: &&ShardStatus| shard.owner.as_deref() == Some(node_id);
        let mut owned_shards = status.shards.iter().filter(is_owned);
        owned_shards.try_for_each(|shard| self.add_shard(shard))
    }

    fn add_shard(&mut self, shard: &ShardStatus) -> Result<()> {
        let tiers = &shard.tiers;
        let shard_id = shard.shard.to_string();
        let index_label = ("index", shard.index.as_str());
        let shard_label = ("shard", shard_id.as_str());
        let labels = [index_label, shard_label];
        self.add_gauge("shard_epoch", &labels, shard.epoch as f64)?;
        self.add_gauge("shard_rows", &labels, tiers.row_count as f64)?;
        self.add_gauge("shard_merge_lag_seconds", &labels, tiers.merge_lag_seconds)?;
        for (tier, entry_count, size_bytes) in [
            ("memtable", tiers.memtable_entries, tiers.memtable_bytes),
            ("run", tiers.run_entries, tiers.run_bytes),
            ("base", tiers.base_entries, tiers.base_bytes),
        ] {
            let labels = [index_label, shard_label, ("tier", tier)];
            self.add_gauge("shard_tier_entries", &labels, entry_count as f64)?;
            self.add_gauge("shard_tier_bytes", &labels, size_bytes as f64)?;
        }
        Ok(())
    }
}
