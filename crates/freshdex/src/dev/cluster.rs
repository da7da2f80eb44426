//! Starts, watches and stops the processes of a local cluster.
//!
//! No child outlives this process: each exits when its standard input, a pipe from this process, closes. Each is in
//! its own process group, so Ctrl-C reaches only this process, which then stops the nodes before the store.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use freshdex_core::service::Health;
use freshdex_store::{DEFAULT_BUCKET, DurationRange};
use futures::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpSocket;
use tokio::process::{Child, ChildStdin, Command};

use super::settings::Settings;
use crate::client::NodeClient;
use crate::logging::LogArgs;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Recovery of a large table takes unbounded time, so a slow start is reported at this interval instead of failing.
const SLOW_START_INTERVAL: Duration = Duration::from_secs(15);
/// How long the nodes' start is delayed for the store. After that they start anyway, retry and log warnings.
const STORE_START_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between SIGTERM and SIGKILL. Every acknowledged write is already durable.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// The flags that `dev` and `demo` share.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct ClusterArgs {
    /// Number of nodes
    #[arg(long, env = "FRESHDEX_NODES", value_name = "N", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,

    /// Latency of each write to the store
    #[arg(
        long,
        env = "FRESHDEX_PUT_LATENCY",
        value_name = "MIN..MAX",
        default_value = "20ms..80ms"
    )]
    put_latency: DurationRange,

    /// Latency of each read from the store
    #[arg(
        long,
        env = "FRESHDEX_GET_LATENCY",
        value_name = "MIN..MAX",
        default_value = "10ms..30ms"
    )]
    get_latency: DurationRange,

    /// API key for requests to the nodes, if their environment makes them require one
    #[arg(long, env = "FRESHDEX_API_KEY", hide_env_values = true)]
    pub api_key: Option<String>,
}

/// A child process that serves HTTP.
struct Member {
    name: String,
    url: String,
    child: Child,
    /// Kept apart from `child`, whose `wait` would close it.
    _stdin: Option<ChildStdin>,
}

impl Member {
    fn spawn(name: String, address: SocketAddr, command: &mut Command) -> anyhow::Result<Self> {
        command.args(["--listen", &address.to_string()]);
        let mut child = command
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        Ok(Self {
            name,
            url: format!("http://{address}"),
            _stdin: child.stdin.take(),
            child,
        })
    }

    async fn wait_for_exit(&mut self) -> anyhow::Error {
        match self.child.wait().await {
            Ok(status) => anyhow!("{} ended with {status}", self.name),
            Err(error) => anyhow!("cannot wait for {}: {error}", self.name),
        }
    }

    async fn stop(&mut self) {
        if let Some(pid) = self.child.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process(pid, Signal::TERM);
        }
        if tokio::time::timeout(STOP_TIMEOUT, self.child.wait())
            .await
            .is_err()
        {
            let _ = self.child.kill().await;
        }
    }
}

/// A running store and its nodes.
pub struct Cluster {
    store: Member,
    nodes: Vec<Member>,
    data_directory: PathBuf,
    api_key: Option<String>,
    _lock_file: File,
    _port_reservations: Vec<TcpSocket>,
}

impl Cluster {
    /// Starts the processes. Node `i` serves HTTP on `first_port + i`, or on a free port if `first_port` is 0.
    pub async fn spawn(
        args: &ClusterArgs,
        first_port: u16,
        data_directory: &Path,
        logging: &LogArgs,
    ) -> anyhow::Result<Self> {
        let lock_file = lock_directory(data_directory)?;
        let mut settings = Settings::load_or_generate(data_directory)?;
        let addresses = choose_addresses(args.nodes, first_port, settings.store_port)?;
        settings.store_port = addresses.store.port();
        settings.save(data_directory)?;

        let executable = std::env::current_exe()?;
        let create_command = |subcommand: &str| {
            let mut command = Command::new(&executable);
            command
                .args([subcommand, "--exit-with-parent"])
                .args(logging.format_child_flags());
            command.env("AWS_ACCESS_KEY_ID", &settings.access_key_id);
            command
                .env("AWS_SECRET_ACCESS_KEY", &settings.secret_access_key)
                .env_remove("AWS_SESSION_TOKEN");
            command
                .stdin(Stdio::piped())
                .process_group(0)
                .kill_on_drop(true);
            command
        };

        let mut command = create_command("store");
        command
            .arg("--data-dir")
            .arg(data_directory.join("store"))
            .args(["--bucket", DEFAULT_BUCKET]);
        command.args([
            "--put-latency",
            &args.put_latency.to_string(),
            "--get-latency",
            &args.get_latency.to_string(),
        ]);
        let store = Member::spawn("store".into(), addresses.store, &mut command)?;
        let _ =
            tokio::time::timeout(STORE_START_TIMEOUT, wait_until_listening(addresses.store)).await;

        let mut nodes = Vec::new();
        for (index, (http_address, peer_address)) in
            addresses.http.into_iter().zip(addresses.peer).enumerate()
        {
            let node_id = format!("node-{index}");
            let mut command = create_command("node");
            command.args([
                "--node-id",
                &node_id,
                "--peer-listen",
                &peer_address.to_string(),
            ]);
            command.args([
                "--store",
                &format!("s3://{DEFAULT_BUCKET}/dev"),
                "--store-endpoint",
                &store.url,
            ]);
            command
                .arg("--cache-dir")
                .arg(data_directory.join("cache").join(&node_id));
            nodes.push(Member::spawn(node_id, http_address, &mut command)?);
        }
        let data_directory = data_directory.to_owned();
        let api_key = args.api_key.clone();
        Ok(Self {
            store,
            nodes,
            data_directory,
            api_key,
            _lock_file: lock_file,
            _port_reservations: addresses.reservations,
        })
    }

    pub fn list_node_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }

    /// Returns one line for each process, and the data directory.
    pub fn format_summary(&self) -> String {
        let format_member = |member: &Member| {
            format!(
                "{:<8} {}  (pid {})\n",
                member.name,
                member.url,
                member.child.id().unwrap_or_default()
            )
        };
        let lines: String = self
            .nodes
            .iter()
            .chain([&self.store])
            .map(format_member)
            .collect();
        format!("{lines}{:<8} {}", "data", self.data_directory.display())
    }

    /// Returns when every node sees all nodes and every shard has an owner. Fails if a process ends first.
    pub async fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let urls = self.list_node_urls();
        let api_key = self.api_key.clone();
        let wait_for_nodes = async {
            for url in &urls {
                wait_for_node(url, api_key.clone(), urls.len()).await?;
            }
            Ok(())
        };
        let exits = self
            .nodes
            .iter_mut()
            .chain([&mut self.store])
            .map(|member| Box::pin(member.wait_for_exit()));
        tokio::select! {
            result = wait_for_nodes => result,
            (error, ..) = select_all(exits) => Err(error.context("the cluster did not start")),
        }
    }

    /// Returns when the store or every node has ended. The cluster outlives single nodes, so failover can be tried.
    pub async fn wait_for_failure(&mut self) -> anyhow::Error {
        let node_exits = self.nodes.iter_mut().map(async |node| {
            let error = node.wait_for_exit().await;
            tracing::warn!("{error}");
        });
        tokio::select! {
            error = self.store.wait_for_exit() => error,
            _ = join_all(node_exits) => anyhow!("every node has ended"),
        }
    }

    /// Stops the nodes and then the store, each with SIGTERM and after `STOP_TIMEOUT` with SIGKILL.
    pub async fn stop(mut self) {
        join_all(self.nodes.iter_mut().map(Member::stop)).await;
        self.store.stop().await;
    }

    /// Ends every process at once, for a cluster whose data is about to be deleted.
    pub async fn kill(mut self) {
        join_all(
            self.nodes
                .iter_mut()
                .chain([&mut self.store])
                .map(|member| member.child.kill()),
        )
        .await;
    }
}

async fn wait_until_listening(address: SocketAddr) {
    while tokio::net::TcpStream::connect(address).await.is_err() {
        tokio::time::sleep(POLL_INTERVAL / 10).await;
    }
}

async fn wait_for_node(
    url: &str,
    api_key: Option<String>,
    node_count: usize,
) -> anyhow::Result<()> {
    let client = NodeClient::new(url, api_key, None)?;
    let mut report_time = tokio::time::Instant::now() + SLOW_START_INTERVAL;
    loop {
        let reason = match client.get_health().await {
            Ok(health) if health.number_of_nodes < node_count => {
                format!(
                    "{} of {node_count} nodes have joined",
                    health.number_of_nodes
                )
            }
            Ok(health) if health.status == Health::Red => "a shard has no owner".to_owned(),
            Ok(_) => return Ok(()),
            Err(error) => format!("{error:#}"),
        };
        if report_time <= tokio::time::Instant::now() {
            tracing::warn!(url, reason, "still waiting for the cluster");
            report_time += SLOW_START_INTERVAL;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn lock_directory(data_directory: &Path) -> anyhow::Result<File> {
    let lock_file = fs::create_dir_all(data_directory)
        .and_then(|()| File::create(data_directory.join("dev.lock")))
        .with_context(|| format!("cannot write to --data-dir {}", data_directory.display()))?;
    lock_file.try_lock().with_context(|| {
        format!(
            "another cluster is using --data-dir {}",
            data_directory.display()
        )
    })?;
    Ok(lock_file)
}

struct Addresses {
    /// Bound sockets that do not listen. A child can listen on their ports, and the kernel assigns them to no other socket.
    reservations: Vec<TcpSocket>,
    store: SocketAddr,
    http: Vec<SocketAddr>,
    peer: Vec<SocketAddr>,
}

/// Chooses distinct free loopback addresses. The store keeps `previous_store_port` if that is still free.
fn choose_addresses(
    node_count: u16,
    first_port: u16,
    previous_store_port: u16,
) -> anyhow::Result<Addresses> {
    let mut reservations = Vec::new();
    let mut reserve_port = |port: u16| {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
        let address = socket.local_addr();
        reservations.push(socket);
        address
    };
    let mut http = Vec::new();
    for index in 0..node_count {
        let Some(port) = first_port.checked_add(if first_port == 0 { 0 } else { index }) else {
            bail!("--port {first_port} leaves too few ports for {node_count} nodes");
        };
        let describe_failure =
            || format!("node-{index} cannot listen on port {port}; choose another --port");
        http.push(reserve_port(port).with_context(describe_failure)?);
    }
    let store = reserve_port(previous_store_port).or_else(|_| reserve_port(0))?;
    let peer = (0..node_count)
        .map(|_| reserve_port(0))
        .collect::<Result<_, _>>()?;
    Ok(Addresses {
        reservations,
        store,
        http,
        peer,
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn chosen_port_stays_reserved_for_a_listener() {
        let addresses = super::choose_addresses(1, 0, 0).unwrap();
        for address in [addresses.store, addresses.http[0], addresses.peer[0]] {
            let other_socket = tokio::net::TcpSocket::new_v4().unwrap();
            assert!(other_socket.bind(address).is_err());
            std::net::TcpListener::bind(address).unwrap();
        }
    }
}
