//! The client tasks. Each one is bound to one node, so a node that hangs cannot stall the clients of the others.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::generator::Generator;
use super::protocol::GroupClient;
use super::{Context, Delay, RequestClass};
use crate::checker::{Violation, ViolationKind};
use crate::client::Failure;
use crate::history::{Event, Outcome};
use crate::model::Batch;
use crate::query::{Answer, Query};

/// Writers contend for a few *active* groups, which change at this interval. The other groups stay unchanged for long
/// enough to be flushed and merged, so both reads and later writes meet rows in every tier.
const ACTIVE_GROUP_MILLISECONDS: u128 = 700;
const ACTIVE_GROUP_COUNT: u64 = 3;
const READ_INTERVAL: Duration = Duration::from_millis(10);
const OPEN_LOOP_READ_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

impl Context {
    pub(super) async fn run_writer(
        self: Arc<Self>,
        node: usize,
        writer: usize,
        mut random: StdRng,
    ) {
        let mut session_numbers = HashMap::<usize, u32>::new();
        let mut wait_start = None;
        while self.is_running() {
            let group = self.choose_active_group(&mut random);
            let snapshot = if random.random_bool(0.2) {
                self.run_query(node, group, Query::Snapshot).await
            } else {
                None
            };
            let id = self.next_batch_id.fetch_add(1, Ordering::Relaxed);
            let items = Generator {
                random: &mut random,
                group_name: &self.format_group_name(group),
            }
            .generate_items(id, &snapshot.unwrap_or_default().hits);
            let session_number = session_numbers.entry(group).or_default();
            let batch = Batch {
                id,
                session: format!("w{writer}_{session_number}"),
                items,
            };
            wait_start.get_or_insert(self.clock.get_time());
            let is_acknowledged = self.run_batch(node, group, batch).await;
            *session_number += u32::from(!is_acknowledged);
            self.finish_attempt(node, RequestClass::Write, &mut wait_start, is_acknowledged)
                .await;
        }
        self.record_delay(node, RequestClass::Write, wait_start);
    }

    pub(super) async fn run_reader(self: Arc<Self>, node: usize, mut random: StdRng) {
        let mut wait_start = None;
        while self.is_running() {
            let (group, query) = self.choose_query(&mut random);
            wait_start.get_or_insert(self.clock.get_time());
            let is_answered = self.run_query(node, group, query).await.is_some();
            self.finish_attempt(node, RequestClass::Search, &mut wait_start, is_answered)
                .await;
            sleep(READ_INTERVAL).await;
        }
        self.record_delay(node, RequestClass::Search, wait_start);
    }

    /// Sends reads without waiting for earlier ones. A paused node thus resumes with requests that are newer than its
    /// replacement's writes, and only those can expose a stale answer.
    pub(super) async fn run_open_loop_reader(self: Arc<Self>, node: usize, mut random: StdRng) {
        let mut reads = JoinSet::new();
        while self.is_running() {
            let (context, (group, query)) = (self.clone(), self.choose_query(&mut random));
            reads.spawn(async move { drop(context.run_query(node, group, query).await) });
            while reads.try_join_next().is_some() {}
            sleep(OPEN_LOOP_READ_INTERVAL).await;
        }
        reads.join_all().await;
    }

    pub(super) async fn run_liveness_probe(self: Arc<Self>, node: usize) {
        let client = self.clients[node].with_timeout(PROBE_TIMEOUT);
        while self.is_running() {
            let start = self.clock.get_time();
            if let Err(Failure::NotSent(_) | Failure::Unknown(_) | Failure::Disconnected(_)) =
                client.get_json("/").await
            {
                let downtime = start.saturating_sub(2 * PROBE_INTERVAL)..self.clock.get_time();
                self.report.lock().delays[node].record_downtime(downtime);
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Reads all of `group` through every index. Nodes that fail are skipped, since they may be gone for good.
    pub(super) async fn audit_group(&self, group: usize) {
        let random = &mut StdRng::seed_from_u64(group as u64);
        let queries = Generator {
            random,
            group_name: &self.format_group_name(group),
        }
        .generate_audit_queries();
        let mut node = group % self.clients.len();
        for query in queries {
            while self.run_query(node, group, query.clone()).await.is_none() {
                node = (node + 1) % self.clients.len();
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    pub(super) fn is_running(&self) -> bool {
        !self.is_stopping.load(Ordering::Relaxed)
    }

    fn choose_active_group(&self, random: &mut StdRng) -> usize {
        let interval = (self.clock.get_time().as_millis() / ACTIVE_GROUP_MILLISECONDS) as u64;
        let slot = interval * ACTIVE_GROUP_COUNT + random.random_range(0..ACTIVE_GROUP_COUNT);
        StdRng::seed_from_u64(self.options.seed.wrapping_add(slot))
            .random_range(0..self.options.group_count)
    }

    fn choose_query(&self, random: &mut StdRng) -> (usize, Query) {
        let any_group = random.random_range(0..self.options.group_count);
        let group = if random.random_bool(0.7) {
            self.choose_active_group(random)
        } else {
            any_group
        };
        (
            group,
            Generator {
                random,
                group_name: &self.format_group_name(group),
            }
            .generate_query(),
        )
    }

    pub(super) fn format_group_name(&self, group: usize) -> String {
        format!("r{}g{group}", self.run_id)
    }

    fn get_group_client(&self, node: usize, group: usize) -> GroupClient<'_> {
        GroupClient {
            client: &self.clients[node],
            index: &self.index,
            group_name: self.format_group_name(group),
        }
    }

    async fn run_batch(&self, node: usize, group: usize, batch: Batch) -> bool {
        let invocation = self.recorder.begin_operation();
        let result = self.get_group_client(node, group).send_batch(&batch).await;
        self.count_result(node, RequestClass::Write, result.as_ref().err());
        let is_acknowledged = result.is_ok();
        let outcome = match result {
            Ok(outcome) => Some(outcome),
            Err(Failure::NotSent(_)) => None,
            Err(Failure::Refused(..)) => Some(Outcome::Refused),
            Err(Failure::Unknown(_) | Failure::Disconnected(_) | Failure::Invalid(_)) => {
                Some(Outcome::Unknown)
            }
        };
        self.recorder.end_operation(
            invocation,
            group,
            node,
            outcome.map(|outcome| Event::Write(batch, outcome)),
        );
        is_acknowledged
    }

    async fn run_query(&self, node: usize, group: usize, query: Query) -> Option<Answer> {
        let invocation = self.recorder.begin_operation();
        let result = self.get_group_client(node, group).send_query(&query).await;
        self.count_result(node, RequestClass::Search, result.as_ref().err());
        let answer = result.ok();
        self.recorder.end_operation(
            invocation,
            group,
            node,
            answer.clone().map(|answer| Event::Read(query, answer)),
        );
        answer
    }

    fn count_result(&self, node: usize, class: RequestClass, failure: Option<&Failure>) {
        let format_failure = |failure| {
            format!(
                "{class:?} through node {node} at {}: {failure}",
                self.clock.format_time(self.clock.get_time())
            )
        };
        let mut report = self.report.lock();
        let counts = &mut report.counts[node][class as usize];
        match failure {
            None => counts.succeeded += 1,
            Some(Failure::NotSent(_)) => counts.not_sent += 1,
            Some(Failure::Refused(..)) => counts.refused += 1,
            Some(Failure::Unknown(_) | Failure::Disconnected(_) | Failure::Invalid(_)) => {
                counts.unknown += 1
            }
        }
        if let Some(failure) = failure {
            report.first_failures[node].get_or_insert_with(|| format_failure(failure));
            let is_draining = self.draining_nodes.lock().contains(&node);
            let prefix = match failure {
                Failure::Invalid(_) => Some(""),
                Failure::Disconnected(_) if is_draining => Some("no response after SIGTERM: "),
                _ => None,
            };
            if let Some(prefix) = prefix {
                let message = format!("{prefix}{}", format_failure(failure));
                report.add_violation(Violation::new(ViolationKind::InvalidResponse, message));
            }
        }
    }

    async fn finish_attempt(
        &self,
        node: usize,
        class: RequestClass,
        wait_start: &mut Option<Duration>,
        is_success: bool,
    ) {
        if is_success {
            self.record_delay(node, class, wait_start.take());
        } else {
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn record_delay(&self, node: usize, class: RequestClass, wait_start: Option<Duration>) {
        if let Some(start) = wait_start {
            let delay = Delay {
                node,
                start,
                duration: self.clock.get_time() - start,
            };
            self.report.lock().delays[node].record_delay(class, delay);
        }
    }
}
