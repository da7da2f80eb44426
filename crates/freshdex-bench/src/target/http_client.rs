//! An HTTP client of several nodes, with failover between them.
//!
//! Invariant: a write is sent at most once. It moves to another node only if no connection was established.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Method, Request, StatusCode};
use http_body_util::Full;
use parking_lot::Mutex;

use super::connection_pool::ConnectionPool;
use super::{Failure, FailureKind};
use crate::args::BenchArgs;

/// Requests avoid a node that has answered nothing for this long, so that a frozen node cannot hold every connection.
const UNRESPONSIVE_THRESHOLD: Duration = Duration::from_millis(250);
/// Time for which requests avoid a node after a connection to it has failed.
const NODE_BACKOFF: Duration = Duration::from_secs(1);

/// A complete HTTP response.
pub struct Response {
    pub status: StatusCode,
    pub body: Bytes,
}

impl Response {
    /// Returns the body of a 2xx response, or the failure that the status means.
    pub fn into_success_body(self) -> Result<Bytes, Failure> {
        if self.status.is_success() {
            return Ok(self.body);
        }
        let message = format!("{}: {}", self.status, String::from_utf8_lossy(&self.body));
        Err(Failure::new(classify_status(self.status.as_u16()), message))
    }
}

/// Returns the meaning of an error status of a request or a bulk item.
pub fn classify_status(status: u16) -> FailureKind {
    match status {
        408 | 409 | 429 | 503 => FailureKind::Refused,
        400..500 => FailureKind::Rejected,
        _ => FailureKind::Unknown,
    }
}

#[derive(Default)]
struct NodeHealth {
    last_failure: Option<Instant>,
    /// The send time of the first request after the latest response.
    waiting_since: Option<Instant>,
}

impl NodeHealth {
    fn is_available(&self) -> bool {
        self.last_failure
            .is_none_or(|failed_at| failed_at.elapsed() > NODE_BACKOFF)
            && self
                .waiting_since
                .is_none_or(|sent_at| sent_at.elapsed() < UNRESPONSIVE_THRESHOLD)
    }
}

struct Node {
    pool: ConnectionPool,
    health: Mutex<NodeHealth>,
}

/// A client of all `--url`s.
pub struct HttpClient {
    nodes: Vec<Node>,
    authorization: Option<HeaderValue>,
}

impl HttpClient {
    /// Validates the URLs and the API key. It opens no connection.
    pub fn new(args: &BenchArgs) -> Result<Self> {
        ensure!(!args.urls.is_empty(), "--url is required");
        let mut nodes = Vec::new();
        for url in &args.urls {
            let pool =
                ConnectionPool::new(url).with_context(|| format!("invalid --url {url:?}"))?;
            nodes.push(Node {
                pool,
                health: Mutex::default(),
            });
        }
        let authorization = args
            .api_key
            .as_ref()
            .map(|key| HeaderValue::try_from(format!("Bearer {key}")));
        Ok(Self {
            nodes,
            authorization: authorization
                .transpose()
                .context("--api-key is not a valid header value")?,
        })
    }

    /// Returns the number of URLs.
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Sends a request to `preferred_node`, or to the next node that is responsive and has not failed recently. A
    /// request with `is_idempotent` is also repeated on another node after a broken connection or a timeout.
    pub async fn send_request(
        &self,
        mut preferred_node: usize,
        request: (Method, &str, Bytes),
        is_idempotent: bool,
        timeout: Duration,
    ) -> Result<Response, Failure> {
        let mut remaining_attempts = self.nodes.len();
        loop {
            let mut candidates = preferred_node..preferred_node + self.nodes.len();
            let node = candidates
                .find(|&node| self.get_node(node).health.lock().is_available())
                .unwrap_or(preferred_node);
            let health = &self.get_node(node).health;
            health.lock().waiting_since.get_or_insert_with(Instant::now);
            let result = self.send_to_node(node, request.clone(), timeout).await;
            *health.lock() = NodeHealth {
                last_failure: result.is_err().then(Instant::now),
                waiting_since: None,
            };
            remaining_attempts -= 1;
            match result {
                Err(failure)
                    if remaining_attempts > 0
                        && (is_idempotent || failure.kind == FailureKind::Refused) =>
                {
                    preferred_node = node + 1;
                }
                result => return result,
            }
        }
    }

    /// Sends (method, path, body) to exactly one node.
    pub async fn send_to_node(
        &self,
        node: usize,
        (method, path, body): (Method, &str, Bytes),
        timeout: Duration,
    ) -> Result<Response, Failure> {
        let pool = &self.get_node(node).pool;
        let content_type = if path.contains("/_bulk") {
            "application/x-ndjson"
        } else {
            "application/json"
        };
        let mut builder = Request::builder().method(method).uri(path);
        builder = builder.header(CONTENT_TYPE, HeaderValue::from_static(content_type));
        if let Some(authorization) = &self.authorization {
            builder = builder.header(AUTHORIZATION, authorization);
        }
        let request = builder
            .body(Full::new(body))
            .map_err(|error| Failure::new(FailureKind::Rejected, error))?;
        let (status, body) = tokio::time::timeout(timeout, pool.send_request(request))
            .await
            .map_err(|_| {
                Failure::new(
                    FailureKind::Unknown,
                    format!("{}: no response within {timeout:?}", pool.get_address()),
                )
            })??;
        Ok(Response { status, body })
    }

    fn get_node(&self, node: usize) -> &Node {
        &self.nodes[node % self.nodes.len()]
    }
}
