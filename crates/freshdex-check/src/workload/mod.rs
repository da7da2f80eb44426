//! Runs concurrent clients against a cluster, and checks their history while it grows.

mod clients;
mod delays;
pub(crate) mod generator;
mod new_fields;
mod operations;
mod protocol;
mod report;
mod stock;
mod word_queries;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context as _;
use futures::StreamExt;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use reqwest::Method;
use tokio::task::JoinSet;

pub use self::delays::{Delay, NodeDelays, RequestClass};
pub use self::operations::{LIMITED_KEY_PATTERN, Procedure};
pub use self::report::{Report, RequestCounts};
use crate::checker::{Checker, Violation, ViolationKind};
use crate::client::{Client, Failure};
use crate::history::{Clock, Recorder};
use crate::wait_until;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const AUDIT_CONCURRENCY: usize = 32;

/// The size and the seed of a workload.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadOptions {
    /// Seed of the requests and the faults
    #[arg(long, env = "FRESHDEX_SEED", default_value_t = 1)]
    pub seed: u64,
    /// Index to create, or to reuse from an earlier check, and to keep [default: a new one, deleted if the check passes]
    #[arg(long, env = "FRESHDEX_CHECK_INDEX")]
    pub index: Option<String>,
    /// number_of_shards of the new index. With 8 or fewer, no batch commits by its gateway's decision
    #[arg(long = "shards", env = "FRESHDEX_SHARDS", default_value_t = 16)]
    pub shard_count: u32,
    /// Groups of 16 rows. With more groups, each row stays unchanged for longer
    #[arg(long = "groups", env = "FRESHDEX_CHECK_GROUPS", default_value_t = 128, value_parser = parse_count)]
    pub group_count: usize,
    /// Writers, and also readers, per node
    #[arg(long = "clients", env = "FRESHDEX_CHECK_CLIENTS", default_value_t = 3, value_parser = parse_count)]
    pub client_count: usize,
    /// Time within which the cluster must serve all requests again after a fault has ended
    #[arg(long, env = "FRESHDEX_CHECK_RECOVERY_TIMEOUT", default_value = "60s", value_parser = humantime::parse_duration)]
    pub recovery_timeout: Duration,
}

fn parse_count(text: &str) -> Result<usize, std::num::ParseIntError> {
    text.parse::<std::num::NonZeroU16>()
        .map(|count| count.get().into())
}

/// The state that all tasks of a workload share.
struct Context {
    options: WorkloadOptions,
    clients: Vec<Client>,
    /// Part of every key, so that runs can share an index.
    run_id: u32,
    index: String,
    clock: Clock,
    recorder: Recorder,
    checker: Mutex<Checker>,
    report: Mutex<Report>,
    products: Mutex<Vec<stock::Product>>,
    /// The nodes through which a broken connection is a violation.
    draining_nodes: Mutex<BTreeSet<usize>>,
    next_batch_id: AtomicU64,
    is_stopping: AtomicBool,
}

impl Context {
    fn check_new_operations(&self) {
        let mut checker = self.checker.lock();
        let (operations, watermark) = self.recorder.take_operations();
        let violations = checker.check_operations(operations, watermark);
        let mut report = self.report.lock();
        report.checked_operation_count = checker.checked_operation_count;
        violations
            .into_iter()
            .for_each(|violation| report.add_violation(violation));
    }

    async fn run_checker(self: Arc<Self>) {
        while !self.is_stopping.load(Ordering::Relaxed) {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let context = self.clone();
            tokio::task::spawn_blocking(move || context.check_new_operations())
                .await
                .expect("the checker panicked");
        }
    }

    async fn create_index(&self) -> anyhow::Result<()> {
        let path = format!("/{}", self.index);
        let definition = protocol::build_index_definition(self.options.shard_count);
        let mut clients = self.clients.iter().cycle();
        wait_until(self.options.recovery_timeout, async || {
            let client = clients.next().context("no node URL was given")?;
            match client.send_request(Method::PUT, &path, &definition).await {
                Err(Failure::Invalid(reason)) if reason.contains("resource_already_exists") => {
                    Ok(Ok(()))
                }
                Err(Failure::Invalid(reason)) => Ok(Err(anyhow::anyhow!(reason))),
                result => Ok(Ok(result.map(drop)?)),
            }
        })
        .await
        .flatten()
        .with_context(|| format!("cannot create index {}", self.index))
    }
}

/// Running clients. Dropping it aborts them.
pub struct Workload {
    context: Arc<Context>,
    tasks: JoinSet<()>,
}

impl Workload {
    /// Creates the index and starts the clients of each node in `clients`.
    pub async fn start(clients: Vec<Client>, options: WorkloadOptions) -> anyhow::Result<Self> {
        let clock = Clock::start();
        let run_id = rand::random();
        let context = Arc::new(Context {
            index: options
                .index
                .clone()
                .unwrap_or_else(|| format!("freshdex-check-{run_id}")),
            report: Mutex::new(Report::new(
                clock,
                clients
                    .iter()
                    .map(|client| client.get_url().to_owned())
                    .collect(),
            )),
            recorder: Recorder::new(clock),
            checker: Mutex::default(),
            products: Mutex::new(vec![stock::Product::default()]),
            draining_nodes: Mutex::default(),
            next_batch_id: AtomicU64::new(1),
            is_stopping: AtomicBool::new(false),
            options,
            clients,
            run_id,
            clock,
        });
        context.create_index().await?;
        let mut seeds = StdRng::seed_from_u64(context.options.seed);
        let mut tasks = JoinSet::new();
        for node in 0..context.clients.len() {
            for client_index in 0..context.options.client_count {
                let writer = node * context.options.client_count + client_index;
                tasks.spawn(
                    context
                        .clone()
                        .run_writer(node, writer, StdRng::from_rng(&mut seeds)),
                );
                tasks.spawn(
                    context
                        .clone()
                        .run_reader(node, StdRng::from_rng(&mut seeds)),
                );
            }
            tasks.spawn(
                context
                    .clone()
                    .run_open_loop_reader(node, StdRng::from_rng(&mut seeds)),
            );
            tasks.spawn(context.clone().run_seller(node));
            tasks.spawn(context.clone().run_liveness_probe(node));
        }
        tasks.spawn(context.clone().run_field_additions());
        tasks.spawn(context.clone().run_checker());
        Ok(Self { context, tasks })
    }

    /// Returns the name of the index.
    pub fn get_index(&self) -> &str {
        &self.context.index
    }

    /// Returns the options of the workload.
    pub fn get_options(&self) -> &WorkloadOptions {
        &self.context.options
    }

    /// Returns the time since the start.
    pub fn get_time(&self) -> Duration {
        self.context.clock.get_time()
    }

    /// Reads the report so far.
    pub fn read_report<T>(&self, read: impl FnOnce(&Report) -> T) -> T {
        read(&self.context.report.lock())
    }

    /// Prints a line with the current time.
    pub fn log_event(&self, message: impl std::fmt::Display) {
        println!(
            "{} {message}",
            self.context.clock.format_time(self.get_time())
        );
    }

    /// Records that the cluster hung or that one of its processes failed.
    pub fn report_unavailability(&self, error: &anyhow::Error) {
        let message = format!(
            "at {}: {error:#}",
            self.context.clock.format_time(self.get_time())
        );
        self.context
            .report
            .lock()
            .add_violation(Violation::new(ViolationKind::Unavailable, message));
    }

    /// Records that `node` gets SIGTERM. It must answer every request until [`Self::clear_draining_node`].
    pub fn mark_draining_node(&self, node: usize) {
        self.context.draining_nodes.lock().insert(node);
    }

    /// Permits broken connections through `node` again: before SIGKILL, or after its restart.
    pub fn clear_draining_node(&self, node: usize) {
        self.context.draining_nodes.lock().remove(&node);
    }

    /// Waits until a new write and a new read have succeeded through every node.
    pub async fn wait_for_progress(&self) -> anyhow::Result<()> {
        let start = self.get_time();
        wait_until(self.context.options.recovery_timeout, async || {
            for (node, delays) in self.context.report.lock().delays.iter().enumerate() {
                for class in RequestClass::ALL {
                    anyhow::ensure!(
                        delays.has_success_since(class, start),
                        "no {class:?} succeeded through node {node}"
                    );
                }
            }
            Ok(())
        })
        .await
    }

    /// Stops the clients, reads every row through every index, and checks the rest of the history.
    pub async fn finish(mut self) -> Report {
        let context = self.context.clone();
        context.is_stopping.store(true, Ordering::Relaxed);
        std::mem::take(&mut self.tasks).join_all().await;
        let mut audits = futures::stream::iter(0..context.options.group_count)
            .map(|group| context.audit_group(group))
            .buffer_unordered(AUDIT_CONCURRENCY);
        let timeout = context.options.recovery_timeout;
        while let Ok(Some(())) = tokio::time::timeout(timeout, audits.next())
            .await
            .inspect_err(|_| {
                self.report_unavailability(&anyhow::anyhow!(
                    "no node answered the final reads within {timeout:?}"
                ));
            })
        {}
        if let Err(error) = context.audit_products().await {
            self.report_unavailability(&error);
        }
        context.check_new_operations();
        context.report.lock().clone()
    }
}
