//! Runs a directed test twice: with reads that the store confirms, which is the default, and with `--trust-voters`.

use anyhow::Result;
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::create_node_config;

use crate::{Fixture, Topology};

pub(crate) fn create_voter_config() -> NodeConfig {
    NodeConfig {
        trusts_voters: true,
        ..create_node_config()
    }
}

pub(crate) fn run_directed(
    seed_count: u64,
    topology: Topology,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    run_directed_with_config(seed_count, topology, &create_node_config(), scenario);
}

pub(crate) fn run_directed_with_config(
    seed_count: u64,
    topology: Topology,
    config: &NodeConfig,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    for trusts_voters in [false, true] {
        println!("trusts_voters: {trusts_voters}");
        let config = NodeConfig {
            trusts_voters,
            ..config.clone()
        };
        crate::run_directed_with_config(seed_count, topology, &config, &scenario);
    }
}

/// For a promise that holds only with the option.
pub(crate) fn run_directed_with_voters(
    seed_count: u64,
    topology: Topology,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    crate::run_directed_with_config(seed_count, topology, &create_voter_config(), scenario);
}
