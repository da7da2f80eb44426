//! `freshdex dev`: a store and several nodes on this machine, each in its own process.

mod cluster;
mod settings;

use std::path::PathBuf;

pub use cluster::{Cluster, ClusterArgs};

use crate::logging::LogArgs;
use crate::process::listen_for_stop_signal;

#[derive(clap::Args)]
pub struct DevArgs {
    /// HTTP port of the first node; node i uses this port + i. With 0, every node uses a free port
    #[arg(long, env = "FRESHDEX_PORT", default_value_t = 9200)]
    port: u16,

    /// Directory for the store's objects, the nodes' caches and the generated keys
    #[arg(
        long,
        env = "FRESHDEX_DATA_DIR",
        value_name = "DIR",
        default_value = "freshdex-data"
    )]
    data_dir: PathBuf,

    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: DevArgs, logging: &LogArgs) -> anyhow::Result<()> {
    let stop_signal = listen_for_stop_signal()?;
    let mut cluster = Cluster::spawn(&args.cluster, args.port, &args.data_dir, logging).await?;
    let supervise = async {
        cluster.wait_until_ready().await?;
        println!(
            "{}\nThe cluster is ready. Press Ctrl-C to stop it.",
            cluster.format_summary()
        );
        Err(cluster.wait_for_failure().await)
    };
    let result = tokio::select! {
        result = supervise => result,
        () = stop_signal => Ok(()),
    };
    cluster.stop().await;
    result
}
