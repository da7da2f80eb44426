//! An operator's requests beside the clients' load: snapshots, restores, clones, rebuilds and migrations.
//!
//! A request that timed out can take effect at any later time. Each procedure therefore uses new names, and repeats only
//! those requests whose late effect changes no later answer. After any other timeout it is abandoned.

mod bulks;
mod copies;
mod migration;

use std::sync::Arc;
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Context, Workload};
use crate::checker::{Violation, ViolationKind};
use crate::client::{Client, Failure};

/// The indexes of the key that [`Workload::start_operations`] takes.
pub const LIMITED_KEY_PATTERN: &str = "freshdex-check-*-target";

const REPOSITORY_PATH: &str = "/_snapshot/freshdex-check";
const MIGRATION_TASK_COUNT: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A paused node delays a procedure by this time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A sequence of an operator's requests whose results are checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Procedure {
    /// A snapshot of the clients' index is restored, and read as part of their history.
    Restore,
    /// The same with a clone.
    Clone,
    /// A sort field of the clients' index gets another type.
    Rebuild,
    /// Another index gets a field, a rebuild and a write block under writes, and is reindexed.
    Migration,
}

impl Procedure {
    pub const ALL: [Self; 4] = [Self::Restore, Self::Clone, Self::Rebuild, Self::Migration];
}

impl Workload {
    /// Adds an operator's procedures to the load. They leave indexes and a snapshot repository in the cluster.
    ///
    /// `limited_key` is the secret of an `admin` key that is limited to [`LIMITED_KEY_PATTERN`].
    pub fn start_operations(&mut self, limited_key: &str) {
        let create_operator = || Operator::new(self.context.clone(), self.context.clients.clone());
        self.tasks.spawn(create_operator().run_copies());
        self.tasks.spawn(create_operator().run_rebuilds());
        for task in 0..MIGRATION_TASK_COUNT {
            let clients = self.context.clients.iter();
            let limited_clients = clients.map(|client| client.with_bearer_token(limited_key));
            let tenant = Operator::new(self.context.clone(), limited_clients.collect());
            self.tasks
                .spawn(create_operator().run_migrations(task, tenant));
        }
    }
}

/// Sends each request through the next node. A result of `None` ends the procedure: the run has ended, an outcome is
/// unknown, or a violation has been reported.
struct Operator {
    context: Arc<Context>,
    clients: Vec<Client>,
    node: usize,
}

impl Operator {
    fn new(context: Arc<Context>, clients: Vec<Client>) -> Self {
        Self {
            context,
            clients,
            node: 0,
        }
    }

    fn select_next_client(&mut self) -> Client {
        self.node = (self.node + 1) % self.clients.len();
        self.clients[self.node].with_timeout(REQUEST_TIMEOUT)
    }

    fn report_violation(&self, kind: ViolationKind, message: impl std::fmt::Display) {
        let clock = &self.context.clock;
        let message = format!("at {}: {message}", clock.format_time(clock.get_time()));
        let mut report = self.context.report.lock();
        report.add_violation(Violation::new(kind, message));
    }

    fn check_equal(&self, description: &str, actual: &Value, expected: &Value) {
        if actual != expected {
            let message = format!("{description} is {actual}, expected {expected}");
            self.report_violation(ViolationKind::WrongOperationResult, message);
        }
    }

    fn count_procedure(&self, procedure: Procedure) {
        let mut report = self.context.report.lock();
        *report.procedure_counts.entry(procedure).or_default() += 1;
    }

    /// Returns the response, or the text of an error that a repetition would get too.
    async fn exchange_request(&mut self, request: &Request<'_>) -> Option<Result<Value, String>> {
        while self.context.is_running() {
            let client = self.select_next_client();
            let response =
                client.send_request(request.method.clone(), &request.path, &request.body);
            match response.await {
                Ok(response) => return Some(Ok(response)),
                Err(Failure::Invalid(reason)) => return Some(Err(reason)),
                Err(Failure::Unknown(_) | Failure::Disconnected(_)) if !request.is_repeatable => {
                    break;
                }
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
        None
    }

    /// Returns the response, or `null` after the request's accepted error.
    async fn send_request(&mut self, request: Request<'_>) -> Option<Value> {
        match self.exchange_request(&request).await? {
            Ok(response) => Some(response),
            Err(reason)
                if request
                    .accepted_error
                    .is_some_and(|text| reason.contains(text)) =>
            {
                Some(Value::Null)
            }
            Err(reason) => {
                self.report_violation(ViolationKind::InvalidResponse, reason);
                None
            }
        }
    }

    async fn expect_error(&mut self, request: Request<'_>, expected_text: &str) -> Option<()> {
        let result = self.exchange_request(&request).await?;
        if !result
            .as_ref()
            .is_err_and(|reason| reason.contains(expected_text))
        {
            let mut message = format!(
                "{} lacks the error {expected_text:?}: {result:?}",
                request.path
            );
            message.truncate(message.floor_char_boundary(1000));
            self.report_violation(ViolationKind::WrongOperationResult, message);
        }
        Some(())
    }

    /// Repeats a GET until `is_complete` accepts its response.
    async fn poll_until(&mut self, path: &str, is_complete: fn(&Value) -> bool) -> Option<Value> {
        loop {
            let response = self
                .send_request(Request::new(Method::GET, path, ""))
                .await?;
            if is_complete(&response) {
                return Some(response);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn get_mapping(&mut self, index: &str) -> Option<Value> {
        let request = Request::new(Method::GET, format!("/{index}/_mapping"), "");
        Some(self.send_request(request).await?[index]["mappings"].take())
    }

    async fn delete_index(&mut self, index: &str) -> Option<()> {
        let request = Request::new(Method::DELETE, format!("/{index}"), "");
        let request = request.accept_error("index_not_found_exception");
        self.send_request(request).await.map(drop)
    }

    /// Takes a snapshot of `source`, restores it as `copy`, and deletes the snapshot.
    async fn copy_through_snapshot(&mut self, source: &str, copy: &str) -> Option<()> {
        let repository = json!({"type": "store"});
        self.send_request(Request::new(Method::PUT, REPOSITORY_PATH, repository))
            .await?;
        let path = format!("{REPOSITORY_PATH}/{copy}");
        let request = Request::new(Method::PUT, &path, json!({"indices": source}));
        self.send_request(request.accept_error("already exists"))
            .await?;
        let has_ended = |response: &Value| response["snapshots"][0]["state"] != "IN_PROGRESS";
        let response = self.poll_until(&path, has_ended).await?;
        let snapshot = &response["snapshots"][0];
        let description = format!("the state of {snapshot}");
        self.check_equal(&description, &snapshot["state"], &json!("SUCCESS"));
        let body = json!({"rename_pattern": ".+", "rename_replacement": copy});
        let request = Request::new(Method::POST, format!("{path}/_restore"), body);
        self.send_request(request.accept_error("already exists"))
            .await?;
        self.send_request(Request::new(Method::GET, format!("/{copy}/_count"), ""))
            .await?;
        let request = Request::new(Method::DELETE, &path, "");
        self.send_request(request.accept_error("snapshot_missing_exception"))
            .await
            .map(drop)
    }

    async fn start_rebuild(&mut self, index: &str, body: Value) -> Option<()> {
        let path = format!("/_freshdex/rebuild/{index}?wait_for_completion=false");
        let request = Request::new(Method::POST, path, body);
        self.send_request(request.accept_error("has a running rebuild"))
            .await
            .map(drop)
    }

    async fn wait_for_rebuild(&mut self, index: &str) -> Option<()> {
        let path = format!("/_freshdex/rebuild/{index}");
        let task = self
            .poll_until(&path, |task| task["completed"] == true)
            .await?;
        self.check_equal(
            &format!("the error of {path}"),
            &task["error"],
            &Value::Null,
        );
        Some(())
    }
}

struct Request<'a> {
    method: Method,
    path: String,
    body: String,
    is_repeatable: bool,
    /// A part of the error that a repetition gets if an earlier attempt has taken effect.
    accepted_error: Option<&'a str>,
}

impl<'a> Request<'a> {
    fn new(method: Method, path: impl ToString, body: impl ToString) -> Self {
        Self {
            method,
            path: path.to_string(),
            body: body.to_string(),
            is_repeatable: true,
            accepted_error: None,
        }
    }

    fn accept_error(mut self, text: &'a str) -> Self {
        self.accepted_error = Some(text);
        self
    }

    fn forbid_repetition(mut self) -> Self {
        self.is_repeatable = false;
        self
    }
}
