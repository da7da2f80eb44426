//! `freshdex demo`: the reference workload on a temporary cluster, sized by the machine's core count.

use std::time::Duration;

use anyhow::{Context, anyhow};
use freshdex_bench::BenchArgs;

use crate::dev::{Cluster, ClusterArgs};
use crate::logging::LogArgs;
use crate::process::listen_for_stop_signal;

/// Every node, the store and the load generator share the cores, so these are far below one node's capacity.
const ROWS_PER_CORE: u32 = 10_000;
const WRITE_RATE_PER_CORE: u64 = 1500;
/// Keeps the temporary directory and the memory use small on large machines.
const MAX_SIZING_CORE_COUNT: usize = 32;

#[derive(clap::Args)]
pub struct DemoArgs {
    /// Rows to load [default: 10,000 per core, up to 32 cores]
    #[arg(long, env = "FRESHDEX_ROWS", value_name = "N")]
    rows: Option<u32>,

    /// Writes per second [default: 1,500 per core, up to 32 cores]
    #[arg(long, env = "FRESHDEX_WRITE_RATE", value_name = "N")]
    write_rate: Option<u64>,

    /// Length of the measurement
    #[arg(long, env = "FRESHDEX_DURATION", default_value = "40s", value_parser = humantime::parse_duration)]
    duration: Duration,

    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: DemoArgs, core_count: usize, logging: &LogArgs) -> anyhow::Result<()> {
    let stop_signal = listen_for_stop_signal()?;
    let directory = tempfile::Builder::new()
        .prefix("freshdex-demo-")
        .tempdir()?;
    let mut cluster = Cluster::spawn(&args.cluster, 0, directory.path(), logging).await?;

    let sizing_core_count = core_count.min(MAX_SIZING_CORE_COUNT);
    let bench_args = BenchArgs {
        rows: args
            .rows
            .unwrap_or(ROWS_PER_CORE * sizing_core_count as u32),
        write_rate: args
            .write_rate
            .unwrap_or(WRITE_RATE_PER_CORE * sizing_core_count as u64),
        duration: args.duration,
        api_key: args.cluster.api_key,
        ..BenchArgs::new(cluster.list_node_urls())
    };
    let run_workload = async {
        cluster.wait_until_ready().await?;
        eprintln!("{}", cluster.format_summary());
        tokio::select! {
            result = freshdex_bench::run(bench_args) => result,
            error = cluster.wait_for_failure() => Err(error),
        }
    };
    let result = tokio::select! {
        result = run_workload => result,
        () = stop_signal => Err(anyhow!("the demo was interrupted")),
    };
    cluster.kill().await;
    result?;
    directory
        .close()
        .context("cannot delete the temporary directory")?;
    eprintln!("The temporary cluster is deleted. `freshdex dev` starts one that keeps its data.");
    Ok(())
}
