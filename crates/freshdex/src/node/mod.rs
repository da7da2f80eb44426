//! `freshdex node`: one process of a cluster.

mod repositories;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, value_parser};
use freshdex_api::ApiArgs;
use freshdex_cluster::{
    ClusterIdentity, DiskCache, Node, NodeConfig, NodeDescriptor, NodeId, NodeResources, TcpNetwork,
};
use freshdex_runtime::{Executor, Threads};
use tokio::net::{TcpListener, TcpSocket};

use self::repositories::create_repository_opener;
use crate::process::{
    exit_process, listen_for_reload_signals, listen_for_stop_signal, set_exit_hook,
};
use crate::store_client::{ClientFactory, StoreOptions};

/// An unfinished flush costs only a replay at the next start.
const FINAL_FLUSH_TIMEOUT: Duration = Duration::from_secs(3);
const LISTEN_BACKLOG: u32 = 8192;
const MIN_LIMITED_STORE_GRACE: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct NodeArgs {
    /// This node's name, unique in the cluster. A node that restarts under the same name gets its shards back
    #[arg(long, env = "FRESHDEX_NODE_ID", value_name = "ID")]
    node_id: String,

    /// The group of nodes that can fail together, such as an availability zone. A shard's replicas are placed in
    /// different zones, and searches prefer their own
    #[arg(long, env = "FRESHDEX_ZONE", value_name = "NAME")]
    zone: Option<String>,

    #[command(flatten)]
    store: StoreOptions,

    /// A bucket and prefix below which snapshot repositories may be, reached like --store. Repeat it for several, and
    /// give every node the same list
    #[arg(
        long,
        env = "FRESHDEX_REPOSITORY_PREFIXES",
        value_name = "s3://BUCKET/PREFIX"
    )]
    #[arg(value_delimiter = ',')]
    repository_prefix: Vec<String>,

    /// The address for HTTP clients
    #[arg(
        long,
        env = "FRESHDEX_LISTEN",
        value_name = "ADDR",
        default_value = "127.0.0.1:9200"
    )]
    listen: SocketAddr,

    /// The address for other nodes
    #[arg(
        long,
        env = "FRESHDEX_PEER_LISTEN",
        value_name = "ADDR",
        default_value = "127.0.0.1:9300"
    )]
    peer_listen: SocketAddr,

    /// Where other nodes reach --peer-listen, if not at that address
    #[arg(long, env = "FRESHDEX_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,

    /// A directory for local copies of table files. Losing it loses no data
    #[arg(long, env = "FRESHDEX_CACHE_DIR", value_name = "DIR")]
    cache_dir: PathBuf,

    /// The number of cores to size the thread pools for [default: the cores available]
    #[arg(long, env = "FRESHDEX_CORES", value_name = "COUNT")]
    cores: Option<NonZeroUsize>,

    /// The memory for the heap and for table files together, if nodes share a machine [default: the memory available]
    #[arg(long, env = "FRESHDEX_MEMORY_MIB", value_name = "MIB", value_parser = value_parser!(u32).range(1..))]
    memory_mib: Option<u32>,

    /// The time between a busy shard's WAL PUTs: longer costs less and delays acknowledgements [default: 5ms to 50ms,
    /// about a fifth of the store's median PUT latency]
    #[arg(long, env = "FRESHDEX_WAL_INTERVAL", value_name = "DURATION", value_parser = humantime::parse_duration)]
    wal_interval: Option<Duration>,

    /// Send each WAL PUT twice, which hides a store's slow requests from acknowledgements and doubles the WAL's cost
    #[arg(long, env = "FRESHDEX_DUPLICATE_WAL_PUTS")]
    duplicate_wal_puts: bool,

    /// Flush a shard's memtables when they or their WAL have this size. A shard holds up to twelve times as much while
    /// flushes are slow, and all shards together a quarter of the memory
    #[arg(long, env = "FRESHDEX_MEMTABLE_MIB", value_name = "MIB", value_parser = value_parser!(u32).range(1..=1024))]
    #[arg(default_value_t = (NodeConfig::default().freeze_bytes >> 20) as u32)]
    memtable_mib: u32,

    /// Flush a shard's memtables at this age. With 16 or more indexes, a quiet shard waits 30 times as long, up to 5m
    #[arg(long, env = "FRESHDEX_FLUSH_INTERVAL", value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[arg(default_value = "10s")]
    flush_interval: Duration,

    /// Refuse writes while a shard has this much in runs that are not merged into the base
    #[arg(long, env = "FRESHDEX_MAX_MERGE_BACKLOG_MIB", value_name = "MIB", value_parser = value_parser!(u32).range(1..))]
    #[arg(default_value_t = (NodeConfig::default().max_merge_backlog_bytes >> 20) as u32)]
    max_merge_backlog_mib: u32,

    /// Answer 504 to a query that takes longer
    #[arg(long, env = "FRESHDEX_QUERY_TIMEOUT", value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[arg(default_value = "10s")]
    query_timeout: Duration,

    /// How long the coordinator keeps its lease, and searches with --trust-voters continue, while the store does not answer.
    /// A cluster that has lost all its nodes and cache directories waits this long before it serves again
    #[arg(long, env = "FRESHDEX_STORE_GRACE", value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[arg(default_value = "15s")]
    store_grace: Duration,

    /// Let other nodes confirm this node's gets and searches instead of the store. That saves each a GET, and they continue
    /// for --store-grace in a store outage. They can be stale after a pause that stops the coordinator's monotonic clock
    #[arg(long, env = "FRESHDEX_TRUST_VOTERS")]
    trust_voters: bool,

    /// When a store outage would stop gets and searches, answer them from the last known snapshot, with the header
    /// Freshdex-Stale: true. Such an answer can lack acknowledged writes
    #[arg(long, env = "FRESHDEX_STALE_READS_WITHOUT_STORE")]
    stale_reads_without_store: bool,

    /// After SIGTERM, stop even if the shards have not moved to other nodes within this time
    #[arg(long, env = "FRESHDEX_DRAIN_TIMEOUT", value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[arg(default_value = "5m")]
    drain_timeout: Duration,

    /// For tests of rolling upgrades. Once all nodes have had it, the cluster accepts no node without it
    #[arg(long, hide = true)]
    test_next_cluster_version: bool,

    /// For tests of an upgrade that is not complete. It keeps the cluster at or below this version
    #[arg(long, hide = true, default_value_t = NodeConfig::default().max_cluster_version)]
    test_max_cluster_version: u32,

    #[command(flatten)]
    api: ApiArgs,
}

impl NodeArgs {
    fn validate_options(&self) -> anyhow::Result<()> {
        let is_valid_character =
            |character: char| character.is_ascii_alphanumeric() || "._-".contains(character);
        let zone = self.zone.as_ref().map(|zone| ("--zone", zone));
        for (option, name) in [("--node-id", &self.node_id)].into_iter().chain(zone) {
            ensure!(
                (1..=128).contains(&name.len()) && name.chars().all(is_valid_character),
                "{option} {name:?} must be 1 to 128 letters, digits, dots, underscores or hyphens"
            );
        }
        ensure!(
            self.advertise.is_some() || !self.peer_listen.ip().is_unspecified(),
            "--peer-listen {} names no host, so --advertise is required",
            self.peer_listen
        );
        if let Some(advertise) = &self.advertise {
            let has_port = advertise
                .rsplit_once(':')
                .is_some_and(|(_, port)| port.parse::<u16>().is_ok());
            ensure!(has_port, "--advertise {advertise:?} must be HOST:PORT");
        }
        ensure!(
            self.wal_interval <= Some(Duration::from_millis(250)),
            "--wal-interval must be at most 250ms"
        );
        for (option, duration) in [
            ("--flush-interval", self.flush_interval),
            ("--query-timeout", self.query_timeout),
            ("--store-grace", self.store_grace),
        ] {
            ensure!(
                !duration.is_zero() && duration <= Duration::from_hours(1),
                "{option} must be above 0 and at most 1h"
            );
        }
        self.api.validate(self.listen)
    }

    /// A `--memory-mib` below the needs of an empty node only makes it read its files from the disk.
    fn compute_heap_limit(&self) -> u64 {
        const MIN_HEAP_LIMIT_BYTES: u64 = 512 << 20;
        (self.api.memory_bytes.max(MIN_HEAP_LIMIT_BYTES))
            .min(freshdex_cluster::measure_total_memory())
    }

    fn to_config(&self, core_count: NonZeroUsize) -> NodeConfig {
        // The default limits of pending writes suit 8 cores and 8 GiB.
        let capacity = (core_count.get() as u64).min(self.api.memory_bytes >> 30);
        NodeConfig {
            wal_interval: self.wal_interval,
            duplicates_wal_puts: self.duplicate_wal_puts,
            freeze_bytes: u64::from(self.memtable_mib) << 20,
            max_unflushed_bytes: (self.api.memory_bytes / 4).max(256 << 20),
            max_heap_bytes: self.compute_heap_limit(),
            max_replica_count: crate::process::compute_replica_limit(self.api.memory_bytes),
            freeze_interval: self.flush_interval,
            max_merge_backlog_bytes: u64::from(self.max_merge_backlog_mib) << 20,
            write_capacity_factor: (capacity as f64 / 8.0).max(1.0),
            query_timeout: self.query_timeout,
            max_search_state_bytes: (self.api.memory_bytes / 4).max(128 << 20),
            store_grace: self.store_grace,
            trusts_voters: self.trust_voters,
            allows_stale_reads: self.stale_reads_without_store,
            max_cluster_version: self.test_max_cluster_version,
            supports_next_version: self.test_next_cluster_version,
            ..NodeConfig::default()
        }
    }
}

/// Runs the node until SIGTERM or SIGINT, then drains it. A second signal skips the drain.
pub fn run(mut args: NodeArgs, available_core_count: usize) -> anyhow::Result<()> {
    args.validate_options()?;
    let share_bytes = args.memory_mib.map_or(u64::MAX, |mib| u64::from(mib) << 20);
    args.api.memory_bytes = share_bytes.min(freshdex_cluster::measure_total_memory());
    let max_cache_bytes = args.api.memory_bytes / 4;
    freshdex_core::index_cache::INDEX_CACHE.set_limit_bytes(max_cache_bytes);
    freshdex_text::set_analysis_memory_limit(args.api.memory_bytes / 4);
    crate::allocator::start_shortage_monitor(args.compute_heap_limit(), max_cache_bytes)?;
    args.api.response_timeout = args.query_timeout;
    let core_count = args
        .cores
        .or(NonZeroUsize::new(available_core_count))
        .unwrap_or(NonZeroUsize::MIN);
    let threads =
        Threads::start_with_idle_hook(core_count.get(), crate::allocator::release_thread_pages)?;
    threads
        .get_handle(Executor::Request)
        .block_on(run_node(args, &threads, core_count))
}

async fn run_node(
    args: NodeArgs,
    threads: &Threads,
    core_count: NonZeroUsize,
) -> anyhow::Result<()> {
    let runtime = threads.get_runtime();
    let control = threads.get_handle(Executor::Control);
    let reload_signals = listen_for_reload_signals()?;
    let mut client_factory = ClientFactory::new(&args.store)?;
    let http_socket = bind_socket("--listen", args.listen)?;
    let peer_listener = {
        let _guard = control.enter();
        let socket = bind_socket("--peer-listen", args.peer_listen)?;
        start_listening(socket, "--peer-listen")?
    };

    let mut stop_signal = Box::pin(listen_for_stop_signal()?);
    tokio::select! {
        result = client_factory.probe_endpoints() => result?,
        () = &mut stop_signal => return Ok(()),
    }
    ensure!(
        !client_factory.limits_key_writes() || args.store_grace >= MIN_LIMITED_STORE_GRACE,
        "--store-grace must be at least {MIN_LIMITED_STORE_GRACE:?}, because the object store accepts one write per \
         second to the lease"
    );
    let counters = Arc::default();
    let create_store = || client_factory.create_store(runtime.clone(), Arc::clone(&counters));
    let control_store = create_store()?;
    let transfer_store = create_store()?;
    let repository_opener = create_repository_opener(
        &client_factory,
        &args.store.get_url(),
        args.repository_prefix.clone(),
        runtime.clone(),
    )?;
    let load_identity = {
        let store = control_store.clone();
        let runtime = runtime.clone();
        control.spawn(async move { ClusterIdentity::load_or_create(&store, &runtime).await })
    };
    let identity = tokio::select! {
        identity = load_identity => identity??,
        () = &mut stop_signal => return Ok(()),
    };
    let memory_limit_bytes = args.memory_mib.map(|mib| u64::from(mib) << 20);
    let cache = DiskCache::open(&args.cache_dir, identity.cluster_id, memory_limit_bytes)
        .with_context(|| format!("cannot use --cache-dir {}", args.cache_dir.display()))?;
    let address = args
        .advertise
        .clone()
        .unwrap_or(peer_listener.local_addr()?.to_string());
    let member = NodeDescriptor {
        id: NodeId(runtime.generate_random()),
        name: args.node_id.clone(),
        address,
        zone: args.zone.clone(),
    };
    // The store can delay the steps above without a limit. A client that is refused meanwhile tries another node.
    let http_listener = start_listening(http_socket, "--listen")?;
    tracing::info!(node = member.name, http = %http_listener.local_addr()?, peer = member.address, "node started");

    let config = args.to_config(core_count);
    let versions = config.get_supported_versions();
    let network = TcpNetwork::new(member.clone(), &identity, versions, threads);
    let resources = NodeResources {
        predecessor_ids: cache.register_process(member.id)?,
        member,
        runtime,
        network: network.clone(),
        control_store,
        transfer_store,
        repository_opener,
        cache: Arc::new(cache),
    };
    let node = Node::start(config, resources);
    set_exit_hook(node.create_exit_hook());
    control.spawn(network.accept_connections(peer_listener, node.clone()));

    let handover = async {
        tracing::info!("draining");
        if let Ok(second_signal) = listen_for_stop_signal() {
            tokio::spawn(async {
                second_signal.await;
                exit_process(1)
            });
        }
        match tokio::time::timeout(args.drain_timeout, node.drain_node()).await {
            Ok(()) => {
                let flush = tokio::time::timeout(FINAL_FLUSH_TIMEOUT, node.flush_owned_indexes());
                let is_flushed = matches!(flush.await, Ok(Ok(())));
                tracing::info!(is_flushed, "drained");
            }
            Err(_) => tracing::warn!("stopping before the drain has finished"),
        }
    };
    let server = freshdex_api::serve(
        http_listener,
        node.get_service(),
        &args.api,
        core_count,
        reload_signals,
        stop_signal,
        handover,
    );
    tokio::select! {
        result = server => result,
        error = node.wait_for_failure() => Err(error.into()),
    }
}

fn bind_socket(option: &str, address: SocketAddr) -> anyhow::Result<TcpSocket> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket
        .bind(address)
        .with_context(|| format!("cannot listen on {option} {address}"))?;
    Ok(socket)
}

fn start_listening(socket: TcpSocket, option: &str) -> anyhow::Result<TcpListener> {
    let address = socket.local_addr()?;
    socket
        .listen(LISTEN_BACKLOG)
        .with_context(|| format!("cannot listen on {option} {address}"))
}
