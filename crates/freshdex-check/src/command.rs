//! The `freshdex check` command.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use humantime::parse_duration;
use reqwest::Method;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::client::Client;
use crate::cluster::{Cluster, ClusterOptions, ExternalStore, Process};
use crate::degradation::check_degradations;
use crate::failover::measure_failover;
use crate::faults::{FaultInjector, FaultKind};
use crate::workload::{Workload, WorkloadOptions};

const BENCH_TIMEOUT: Duration = Duration::from_secs(600);

/// What happens to the local cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Scenario {
    /// Random faults, several at once
    Faults,
    /// The same, while an operator takes snapshots, restores, rebuilds, blocks and reindexes
    Operations,
    /// Kill or pause one node at a time, and print the delays through the others
    Failover,
    /// Make one node at a time slow or half broken, then the store, and limit the delays; takes 13 minutes
    Degradation,
    /// 1% of PUTs take 0.5-2 s; the background load measures the acknowledgement latency
    SlowStore,
}

/// The flags of `freshdex check`.
#[derive(Debug, clap::Args)]
pub struct CheckArgs {
    /// Node of a running cluster, in which no faults are injected; repeat it or separate URLs with commas [default:
    /// start a local cluster]
    #[arg(long, env = "FRESHDEX_URL", num_args = 1.., value_delimiter = ',', hide_env_values = true)]
    url: Vec<String>,
    /// API key with the admin role, sent as a Bearer token
    #[arg(long, env = "FRESHDEX_API_KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// Length of the run. SIGINT or SIGTERM ends it early, with the final reads and the report
    #[arg(long, env = "FRESHDEX_DURATION", default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// Time after which the outcome of a request counts as unknown
    #[arg(long, env = "FRESHDEX_REQUEST_TIMEOUT", default_value = "15s", value_parser = parse_duration)]
    request_timeout: Duration,
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    local: LocalArgs,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Local cluster (without --url)")]
#[group(conflicts_with = "url")]
struct LocalArgs {
    /// What happens to the cluster
    #[arg(long, env = "FRESHDEX_CHECK_SCENARIO", value_enum, default_value_t = Scenario::Faults)]
    scenario: Scenario,
    /// Kinds of faults to inject, separated by commas [default: all]
    #[arg(long, env = "FRESHDEX_CHECK_FAULTS", value_enum, value_delimiter = ',')]
    faults: Vec<FaultKind>,
    /// Repetitions of each case of the failover scenario, which ignores --duration
    #[arg(long, env = "FRESHDEX_CHECK_REPETITIONS", default_value_t = 3)]
    repetitions: usize,
    /// Number of nodes
    #[arg(long, env = "FRESHDEX_NODES", default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..=100))]
    nodes: u8,
    /// The freshdex executable under test [default: this one]
    #[arg(long, env = "FRESHDEX_CHECK_BINARY")]
    binary: Option<PathBuf>,
    /// Flags of each node, separated by spaces
    #[arg(
        long,
        env = "FRESHDEX_CHECK_NODE_FLAGS",
        allow_hyphen_values = true,
        default_value = "--cores=2 --flush-interval=1s --memtable-mib=1"
    )]
    node_flags: String,
    /// Flags of the store, separated by spaces, such as "--put-latency=s3 --limit-key-writes"
    #[arg(
        long,
        env = "FRESHDEX_CHECK_STORE_FLAGS",
        allow_hyphen_values = true,
        conflicts_with = "store"
    )]
    store_flags: Option<String>,
    /// Use a new prefix below this URL of your own store, with the credentials in the environment. Its objects are
    /// not deleted afterward [default: start `freshdex store`]
    #[arg(long, env = "FRESHDEX_CHECK_STORE", value_name = "URL")]
    store: Option<String>,
    /// The nodes' --store-endpoint for --store
    #[arg(
        long,
        env = "FRESHDEX_CHECK_STORE_ENDPOINTS",
        value_name = "URL",
        value_delimiter = ',',
        requires = "store"
    )]
    store_endpoint: Vec<String>,
    /// Run `freshdex bench` as background load with these flags, such as "--rows=20000 --write-rate=2000"
    #[arg(
        long,
        env = "FRESHDEX_CHECK_BENCH_FLAGS",
        allow_hyphen_values = true,
        required_if_eq("scenario", "slow-store")
    )]
    bench_flags: Option<String>,
    /// Directory in which to create the run's directory of data and logs, which is kept if the check fails [default:
    /// the temporary directory]
    #[arg(long, env = "FRESHDEX_CHECK_OUTPUT_DIR")]
    output_dir: Option<PathBuf>,
}

/// Runs the check, and fails if it finds a violation.
pub async fn run(args: CheckArgs) -> anyhow::Result<()> {
    if !args.url.is_empty() {
        return check_running_cluster(&args).await;
    }
    let parent = args
        .local
        .output_dir
        .clone()
        .unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)
        .with_context(|| format!("cannot create --output-dir {}", parent.display()))?;
    let directory = tempfile::Builder::new()
        .prefix("freshdex-check-")
        .tempdir_in(parent)?;
    println!(
        "seed {}; data and logs in {}",
        args.workload.seed,
        directory.path().display()
    );
    let result = check_local_cluster(&args, directory.path().to_owned()).await;
    result.with_context(|| {
        format!(
            "the check failed; its logs are in {}",
            directory.keep().display()
        )
    })
}

/// Runs `scenario` until it ends or the process receives SIGINT or SIGTERM. Returns whether it ended by itself.
async fn run_until_signal(
    scenario: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<bool> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = scenario => result.map(|()| true),
        _ = tokio::signal::ctrl_c() => Ok(false),
        _ = terminate.recv() => Ok(false),
    }
}

async fn run_for_duration(workload: &Workload, duration: Duration) -> anyhow::Result<()> {
    workload.log_event(format_args!("recording in index {}", workload.get_index()));
    tokio::time::sleep(duration).await;
    Ok(())
}

async fn check_running_cluster(args: &CheckArgs) -> anyhow::Result<()> {
    let clients = args
        .url
        .iter()
        .map(|url| Client::new(url, args.api_key.clone(), args.request_timeout));
    let clients = clients.collect::<anyhow::Result<Vec<_>>>()?;
    let workload = Workload::start(clients.clone(), args.workload.clone()).await?;
    let index_path = format!("/{}", workload.get_index());
    run_until_signal(run_for_duration(&workload, args.duration)).await?;
    let report = workload.finish().await;
    println!("{report}");
    report.ensure_passed()?;
    if args.workload.index.is_none() {
        let deletions = clients
            .iter()
            .map(|client| Box::pin(client.send_request(Method::DELETE, &index_path, "")));
        if let Err(failure) = futures::future::select_ok(deletions).await {
            eprintln!("warning: DELETE {index_path} failed: {failure}");
        }
    }
    Ok(())
}

fn split_flags(flags: &str) -> Vec<String> {
    flags.split_whitespace().map(str::to_owned).collect()
}

fn prepare_external_store(local: &LocalArgs) -> anyhow::Result<Option<ExternalStore>> {
    let Some(parent_url) = &local.store else {
        return Ok(None);
    };
    ensure!(
        matches!(
            local.scenario,
            Scenario::Faults | Scenario::Operations | Scenario::Failover
        ) && !local.faults.iter().any(|kind| kind.needs_local_store()),
        "with --store, neither --scenario nor --faults can affect the store or the links to it"
    );
    let url = format!(
        "{}/check-{:016x}",
        parent_url.trim_end_matches('/'),
        rand::random::<u64>()
    );
    println!("objects in {url}");
    Ok(Some(ExternalStore {
        url,
        endpoints: local.store_endpoint.clone(),
    }))
}

async fn check_local_cluster(args: &CheckArgs, directory: PathBuf) -> anyhow::Result<()> {
    let local = &args.local;
    let external_store = prepare_external_store(local)?;
    let mut cluster = Cluster::start(ClusterOptions {
        binary: local
            .binary
            .clone()
            .map_or_else(std::env::current_exe, Ok)?,
        directory,
        node_count: local.nodes.into(),
        store_count: usize::from(external_store.is_none()),
        minio_binary: None,
        store_flags: split_flags(local.store_flags.as_deref().unwrap_or_default()),
        external_store,
        has_proxies: matches!(
            local.scenario,
            Scenario::Faults | Scenario::Operations | Scenario::Degradation
        ),
        has_api_keys: local.scenario == Scenario::Operations,
        node_flags: split_flags(&local.node_flags),
        request_timeout: args.request_timeout,
    })
    .await?;
    let mut bench = match &local.bench_flags {
        Some(flags) => Some(start_bench(&cluster, flags, args.duration).await?),
        None => None,
    };
    let mut workload =
        Workload::start(cluster.get_clients().to_vec(), args.workload.clone()).await?;
    workload.wait_for_progress().await?;
    let result = match local.scenario {
        Scenario::Faults => run_faults(&mut cluster, &workload, args).await,
        Scenario::Operations => {
            workload.start_operations(cluster.get_limited_key());
            run_faults(&mut cluster, &workload, args).await
        }
        Scenario::Failover | Scenario::Degradation => {
            run_single_faults(&mut cluster, &workload, local).await
        }
        Scenario::SlowStore => {
            cluster
                .set_store_faults(&json!({"slow_put_fraction": 0.01}))
                .await?;
            run_until_signal(run_for_duration(&workload, args.duration)).await
        }
    };
    let is_complete = result
        .inspect_err(|error| workload.report_unavailability(error))
        .unwrap_or(false);
    let report = workload.finish().await;
    println!("{report}");
    if let Some(bench) = bench.as_mut().filter(|_| is_complete) {
        let status = bench.wait_for_exit(BENCH_TIMEOUT).await?;
        println!(
            "{}",
            std::fs::read_to_string(cluster.get_log_path("bench-report"))?
        );
        report.ensure_passed()?;
        ensure!(status.success(), "freshdex bench ended with {status}");
    }
    report.ensure_passed()
}

/// Loads the rows before any fault, then starts the measured phase.
async fn start_bench(
    cluster: &Cluster,
    flags: &str,
    duration: Duration,
) -> anyhow::Result<Process> {
    let mut load = cluster.spawn_bench(&split_flags(&format!("{flags} --load-only")))?;
    let status = load.wait_for_exit(BENCH_TIMEOUT).await?;
    ensure!(
        status.success(),
        "freshdex bench {flags} --load-only ended with {status}"
    );
    cluster.spawn_bench(&split_flags(&format!(
        "{flags} --skip-load --duration={}ms",
        duration.as_millis()
    )))
}

async fn run_single_faults(
    cluster: &mut Cluster,
    workload: &Workload,
    local: &LocalArgs,
) -> anyhow::Result<bool> {
    let is_complete = match local.scenario {
        Scenario::Degradation => run_until_signal(check_degradations(cluster, workload)).await?,
        _ => run_until_signal(measure_failover(cluster, workload, local.repetitions)).await?,
    };
    cluster.set_store_faults(&json!({})).await?;
    FaultInjector::new(cluster, workload).heal_faults().await?;
    println!(
        "stragglers found by a coordinator: {}",
        cluster.count_logged_stragglers()?
    );
    Ok(is_complete)
}

async fn run_faults(
    cluster: &mut Cluster,
    workload: &Workload,
    args: &CheckArgs,
) -> anyhow::Result<bool> {
    let mut kinds = args.local.faults.clone();
    if kinds.is_empty() {
        kinds.extend(FaultKind::value_variants());
        kinds.retain(|kind| args.local.store.is_none() || !kind.needs_local_store());
    }
    let mut injector = FaultInjector::new(cluster, workload);
    let is_complete = run_until_signal(async {
        while workload.get_time() < args.duration {
            injector.run_episode(&kinds).await?;
        }
        Ok(())
    })
    .await?;
    injector.heal_faults().await?;
    injector.wait_for_recovery().await?;
    println!(
        "{} faults: {:?}",
        injector.fault_counts.values().sum::<u32>(),
        injector.fault_counts
    );
    println!("longest recovery: {:.1?}", injector.longest_recovery);
    println!(
        "stragglers found by a coordinator: {}",
        cluster.count_logged_stragglers()?
    );
    Ok(is_complete)
}
