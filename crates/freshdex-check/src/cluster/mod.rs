//! A cluster of real processes on this machine (Linux only), controlled through flags, signals and HTTP.
//!
//! Each cluster listens on its own random address in 127.0.0.0/8, with fixed ports below the ephemeral range. A
//! restarted process therefore finds its port free, and clusters can run side by side.

mod cache;
mod process;
mod proxy;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::Rng;
use reqwest::Method;
pub use rustix::process::Signal;
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::task::JoinSet;

pub use self::cache::CacheFault;
pub use self::process::Process;
pub use self::proxy::{Cut, CutMode, Endpoint, Network};
use crate::client::Client;
use crate::wait_until;
use crate::workload::LIMITED_KEY_PATTERN;

/// The bucket of every store.
pub const BUCKET: &str = "freshdex";
/// The prefix of the cluster's objects in the bucket.
pub const STORE_PREFIX: &str = "check";
/// The access key id of every store. The secret is random.
pub const ACCESS_KEY_ID: &str = "freshdex-check";

const NODE_PORT: u16 = 14100;
const PEER_PORT: u16 = 14200;
const PEER_PROXY_PORT: u16 = 14300;
const STORE_PORT: u16 = 14400;
const STORE_PROXY_PORT: u16 = 14500;
const START_TIMEOUT: Duration = Duration::from_secs(120);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// Each node has store proxies of its own, because looking up the source would delay each of its many new connections.
fn get_store_proxy_port(node: usize) -> u16 {
    STORE_PROXY_PORT + 100 * (node as u16 + 1)
}

fn generate_secret() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// The names of the environment variables that configure a store's client start with one of these.
const STORE_VARIABLE_PREFIXES: [&str; 4] = ["AWS_", "AZURE_", "GOOGLE_", "IDENTITY_"];

/// A store that runs already. The nodes reach it without a proxy, with the credentials of this process.
#[derive(Clone, Debug)]
pub struct ExternalStore {
    /// The nodes' `--store`.
    pub url: String,
    /// The nodes' `--store-endpoint`s.
    pub endpoints: Vec<String>,
}

/// The shape of a [`Cluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `freshdex` executable.
    pub binary: PathBuf,
    /// An existing directory for the stores' data, the caches and the logs.
    pub directory: PathBuf,
    pub node_count: usize,
    pub store_count: usize,
    /// A MinIO executable to run instead of `freshdex store`.
    pub minio_binary: Option<PathBuf>,
    /// Further flags of `freshdex store`.
    pub store_flags: Vec<String>,
    /// With it, `store_count` must be 0.
    pub external_store: Option<ExternalStore>,
    /// Whether peer and store connections pass through proxies, which partitions need.
    pub has_proxies: bool,
    /// Whether the nodes require a key. The cluster's clients have one for all indexes; see [`Cluster::get_limited_key`].
    pub has_api_keys: bool,
    /// Further flags of `freshdex node`.
    pub node_flags: Vec<String>,
    /// The timeout of the clients that the cluster returns.
    pub request_timeout: Duration,
}

/// Stores and nodes. Dropping it kills them.
pub struct Cluster {
    pub options: ClusterOptions,
    pub network: Arc<Network>,
    address: Ipv4Addr,
    secret_key: String,
    admin_key: String,
    limited_key: String,
    clients: Vec<Client>,
    stores: Vec<Process>,
    nodes: BTreeMap<usize, Process>,
    proxies: JoinSet<()>,
}

impl Cluster {
    /// Starts the stores and all nodes, and waits until the cluster is green.
    pub async fn start(options: ClusterOptions) -> anyhow::Result<Self> {
        let mut cluster = Self::start_without_nodes(options).await?;
        cluster.start_missing_nodes()?;
        cluster.wait_until_green(START_TIMEOUT).await?;
        Ok(cluster)
    }

    /// Starts only the stores and the proxies.
    pub async fn start_without_nodes(options: ClusterOptions) -> anyhow::Result<Self> {
        let [second, third, fourth] = std::array::from_fn(|_| rand::rng().random_range(1..255));
        let mut cluster = Self {
            options,
            network: Arc::default(),
            address: Ipv4Addr::new(127, second, third, fourth),
            secret_key: generate_secret(),
            admin_key: generate_secret(),
            limited_key: generate_secret(),
            clients: Vec::new(),
            stores: Vec::new(),
            nodes: BTreeMap::new(),
            proxies: JoinSet::new(),
        };
        for node in 0..cluster.options.node_count {
            let url = format!("http://{}", cluster.get_address(NODE_PORT, node));
            let options = &cluster.options;
            let key = options.has_api_keys.then(|| cluster.admin_key.clone());
            let client = Client::new(&url, key, options.request_timeout)?;
            cluster.clients.push(client);
            cluster
                .start_proxy(PEER_PROXY_PORT, PEER_PORT, node, None, Endpoint::Node(node))
                .await?;
        }
        for store in 0..cluster.options.store_count {
            cluster
                .start_proxy(STORE_PROXY_PORT, STORE_PORT, store, None, Endpoint::Store)
                .await?;
            for node in 0..cluster.options.node_count {
                let source = Some(Endpoint::Node(node));
                cluster
                    .start_proxy(
                        get_store_proxy_port(node),
                        STORE_PORT,
                        store,
                        source,
                        Endpoint::Store,
                    )
                    .await?;
            }
        }
        cluster.start_stores().await?;
        Ok(cluster)
    }

    fn get_address(&self, first_port: u16, index: usize) -> SocketAddr {
        (self.address, first_port + index as u16).into()
    }

    async fn start_proxy(
        &mut self,
        port: u16,
        target_port: u16,
        index: usize,
        source: Option<Endpoint>,
        destination: Endpoint,
    ) -> anyhow::Result<()> {
        if self.options.has_proxies {
            let address = self.get_address(port, index);
            let listener = TcpListener::bind(address)
                .await
                .with_context(|| format!("cannot listen on {address}"))?;
            self.proxies.spawn(self.network.clone().run_proxy(
                listener,
                self.get_address(target_port, index),
                source,
                destination,
            ));
        }
        Ok(())
    }

    /// Returns a client of each node, running or not.
    pub fn get_clients(&self) -> &[Client] {
        &self.clients
    }

    /// Returns the secret access key of the stores.
    pub fn get_secret_key(&self) -> &str {
        &self.secret_key
    }

    /// Returns the secret of the API key for [`LIMITED_KEY_PATTERN`].
    pub fn get_limited_key(&self) -> &str {
        &self.limited_key
    }

    /// Returns the URLs under which nodes reach the stores.
    pub fn get_store_urls(&self) -> Vec<String> {
        self.list_store_urls(STORE_PROXY_PORT)
    }

    fn list_store_urls(&self, proxy_port: u16) -> Vec<String> {
        if let Some(store) = &self.options.external_store {
            return store.endpoints.clone();
        }
        let port = if self.options.has_proxies {
            proxy_port
        } else {
            STORE_PORT
        };
        (0..self.options.store_count)
            .map(|store| format!("http://{}", self.get_address(port, store)))
            .collect()
    }

    /// Returns the path of the log of a process, such as `node-0`.
    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.options.directory.join(format!("{name}.log"))
    }

    fn get_cache_directory(&self, node: usize) -> PathBuf {
        self.options.directory.join(format!("cache-{node}"))
    }

    /// Returns a command whose environment has only the store's keys, so that no `FRESHDEX_*` variable reaches it.
    fn build_command(&self, program: &Path, subcommand: &str) -> Command {
        let mut command = Command::new(program);
        command
            .arg(subcommand)
            .env_clear()
            .env("RUST_BACKTRACE", "1");
        if self.options.external_store.is_some() {
            command.envs(std::env::vars_os().filter(|(name, _)| {
                let name = name.to_string_lossy();
                STORE_VARIABLE_PREFIXES
                    .iter()
                    .any(|prefix| name.starts_with(prefix))
            }));
            return command;
        }
        command
            .env("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
            .env("AWS_SECRET_ACCESS_KEY", &self.secret_key);
        command
    }

    /// Starts the stores if they are not running, and waits until they accept connections.
    pub async fn start_stores(&mut self) -> anyhow::Result<()> {
        for store in self.stores.len()..self.options.store_count {
            let address = self.get_address(STORE_PORT, store);
            let name = format!("store-{store}");
            let directory = self.options.directory.join(&name);
            let command = if let Some(minio_binary) = &self.options.minio_binary {
                std::fs::create_dir_all(directory.join(BUCKET))?;
                let mut command = self.build_command(minio_binary, "server");
                command
                    .arg(&directory)
                    .arg(format!("--address={address}"))
                    .env("HOME", &self.options.directory);
                command
                    .env("MINIO_ROOT_USER", ACCESS_KEY_ID)
                    .env("MINIO_ROOT_PASSWORD", &self.secret_key);
                command
                    .env("MINIO_BROWSER", "off")
                    .env("MINIO_UPDATE", "off");
                command
            } else {
                let mut command = self.build_command(&self.options.binary, "store");
                command
                    .arg(format!("--listen={address}"))
                    .args(&self.options.store_flags)
                    .arg("--data-dir")
                    .arg(&directory);
                command
            };
            self.stores
                .push(Process::spawn(command, &self.get_log_path(&name))?);
            wait_until(START_TIMEOUT, async || {
                Ok(TcpStream::connect(address).await?)
            })
            .await
            .with_context(|| format!("{name} does not listen on {address}"))?;
        }
        Ok(())
    }

    /// Sends SIGKILL to the stores.
    pub async fn kill_stores(&mut self) -> anyhow::Result<()> {
        futures::future::try_join_all(self.stores.drain(..).map(Process::kill_and_wait))
            .await
            .map(drop)
    }

    /// Replaces the injected faults of the running stores; see `docs/store.md`.
    pub async fn set_store_faults(&self, faults: &Value) -> anyhow::Result<()> {
        for store in 0..self.stores.len() {
            let url = format!("http://{}", self.get_address(STORE_PORT, store));
            let client = Client::new(&url, Some(self.secret_key.clone()), START_TIMEOUT)?;
            client
                .send_request(Method::PUT, "/_store/faults", faults)
                .await?;
        }
        Ok(())
    }

    /// Returns the command of `node`, with the given `--store-endpoint`s.
    pub fn build_node_command(&self, node: usize, store_urls: &[String]) -> Command {
        let mut command = self.build_command(&self.options.binary, "node");
        command
            .arg(format!("--node-id=node-{node}"))
            .arg(match &self.options.external_store {
                Some(store) => format!("--store={}", store.url),
                None => format!("--store=s3://{BUCKET}/{STORE_PREFIX}"),
            });
        command.args(
            store_urls
                .iter()
                .map(|url| format!("--store-endpoint={url}")),
        );
        command.arg(format!("--listen={}", self.get_address(NODE_PORT, node)));
        command.arg(format!(
            "--peer-listen={}",
            self.get_address(PEER_PORT, node)
        ));
        if self.options.has_proxies {
            command.arg(format!(
                "--advertise={}",
                self.get_address(PEER_PROXY_PORT, node)
            ));
        }
        if self.options.has_api_keys {
            let (admin_key, limited_key) = (&self.admin_key, &self.limited_key);
            let keys = format!("admin:{admin_key},admin[{LIMITED_KEY_PATTERN}]:{limited_key}");
            command.env("FRESHDEX_API_KEYS", keys);
        }
        command
            .arg("--cache-dir")
            .arg(self.get_cache_directory(node))
            .args(&self.options.node_flags);
        command
    }

    /// Starts `freshdex bench` against all nodes. Its report goes to the log `bench-report`.
    pub fn spawn_bench(&self, flags: &[String]) -> anyhow::Result<Process> {
        let mut command = self.build_command(&self.options.binary, "bench");
        if self.options.has_api_keys {
            command.env("FRESHDEX_API_KEY", &self.admin_key);
        }
        command
            .args(
                self.clients
                    .iter()
                    .map(|client| format!("--url={}", client.get_url())),
            )
            .args(flags);
        Process::spawn_with_paths(
            command,
            &self.get_log_path("bench-report"),
            &self.get_log_path("bench"),
        )
    }

    /// Starts `node` if it is not running.
    pub fn start_node(&mut self, node: usize) -> anyhow::Result<()> {
        if !self.nodes.contains_key(&node) {
            let command =
                self.build_node_command(node, &self.list_store_urls(get_store_proxy_port(node)));
            let process = Process::spawn(command, &self.get_log_path(&format!("node-{node}")))?;
            self.network
                .register_node(node, process.get_pid().context("a new process has no pid")?);
            self.nodes.insert(node, process);
        }
        Ok(())
    }

    /// Starts every node that is not running.
    pub fn start_missing_nodes(&mut self) -> anyhow::Result<()> {
        (0..self.options.node_count).try_for_each(|node| self.start_node(node))
    }

    /// Sends `signal` to `node` if it is running.
    pub fn signal_node(&self, node: usize, signal: Signal) -> anyhow::Result<()> {
        self.nodes
            .get(&node)
            .map_or(Ok(()), |process| process.send_signal(signal))
    }

    /// Lets `node` run for only a tenth of the time, if it is running.
    pub fn start_throttling(&mut self, node: usize) -> anyhow::Result<()> {
        self.nodes
            .get_mut(&node)
            .map_or(Ok(()), Process::start_throttling)
    }

    /// Makes the disk of `node` fail or work, if the node is running.
    pub fn set_disk_failing(&self, node: usize, is_failing: bool) -> anyhow::Result<()> {
        self.nodes.get(&node).map_or(Ok(()), |process| {
            process.set_file_writes_failing(is_failing)
        })
    }

    /// Ends the throttling of `node`, which then needs SIGSTOP or SIGCONT to be in a known state.
    pub async fn stop_throttling(&mut self, node: usize) {
        if let Some(process) = self.nodes.get_mut(&node) {
            process.stop_throttling().await;
        }
    }

    /// Counts the stragglers that coordinators have logged. A restart resets `freshdex_stragglers_total`, but not a log.
    pub fn count_logged_stragglers(&self) -> anyhow::Result<usize> {
        let count_in_log = |node| {
            let log = std::fs::read(self.get_log_path(&format!("node-{node}")))?;
            Ok(String::from_utf8_lossy(&log)
                .matches("node is unhealthy; moving its roles")
                .count())
        };
        (0..self.options.node_count).map(count_in_log).sum()
    }

    /// Sends SIGKILL to all of `nodes` at once, then applies `cache_fault` to their caches.
    pub async fn kill_nodes(
        &mut self,
        nodes: &[usize],
        cache_fault: CacheFault,
    ) -> anyhow::Result<()> {
        let processes = nodes.iter().filter_map(|node| self.nodes.remove(node));
        futures::future::try_join_all(processes.map(Process::kill_and_wait)).await?;
        for directory in nodes.iter().map(|node| self.get_cache_directory(*node)) {
            tokio::task::spawn_blocking(move || cache_fault.apply_to_directory(&directory))
                .await??;
        }
        Ok(())
    }

    /// Waits for `node`, which has received SIGTERM, to exit with status 0. Otherwise it is killed.
    pub async fn wait_for_drain(&mut self, node: usize, timeout: Duration) -> anyhow::Result<()> {
        let Some(mut process) = self.nodes.remove(&node) else {
            return Ok(());
        };
        let status = process.wait_for_exit(timeout).await;
        process.kill_and_wait().await?;
        let status = status.with_context(|| format!("node {node} did not drain"))?;
        ensure!(
            status.success(),
            "node {node} ended with {status} after SIGTERM"
        );
        Ok(())
    }

    /// Returns whether `node` has been started, and neither killed nor reaped since.
    pub fn has_node(&self, node: usize) -> bool {
        self.nodes.contains_key(&node)
    }

    /// Reaps the nodes that have exited, except for `ignored_nodes`, and returns their statuses.
    pub fn reap_nodes_except(&mut self, ignored_nodes: &[usize]) -> BTreeMap<usize, ExitStatus> {
        let processes = self
            .nodes
            .iter_mut()
            .filter(|(node, _)| !ignored_nodes.contains(node));
        let statuses: BTreeMap<_, _> = processes
            .filter_map(|(node, process)| Some((*node, process.get_exit_status()?)))
            .collect();
        self.nodes.retain(|node, _| !statuses.contains_key(node));
        statuses
    }

    /// Returns `/_freshdex/shards` from the first running node.
    pub async fn get_shards(&self) -> anyhow::Result<Value> {
        let node = self.nodes.keys().next().context("no node is running")?;
        Ok(self.clients[*node]
            .with_timeout(STATUS_TIMEOUT)
            .get_json("/_freshdex/shards")
            .await?)
    }

    /// Returns the coordinator as the first running node sees it.
    pub async fn get_coordinator(&self) -> anyhow::Result<usize> {
        let shards = self.get_shards().await?;
        (0..self.options.node_count)
            .find(|node| shards["coordinator"] == format!("node-{node}"))
            .context("the cluster has no coordinator")
    }

    /// Waits until every running node reports green health with exactly the running nodes.
    pub async fn wait_until_green(&self, timeout: Duration) -> anyhow::Result<()> {
        wait_until(timeout, async || {
            for node in self.nodes.keys() {
                let health = self.clients[*node]
                    .with_timeout(STATUS_TIMEOUT)
                    .get_json("/_cluster/health")
                    .await;
                let health =
                    health.with_context(|| format!("node {node} does not report its health"))?;
                let is_green =
                    health["status"] == "green" && health["number_of_nodes"] == self.nodes.len();
                ensure!(is_green, "node {node} reports {health}");
            }
            Ok(())
        })
        .await
    }
}
