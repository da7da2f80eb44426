//! An HTTP client of several nodes, with failover between them.
//!
//! Invariant: a write is sent at most once. It moves to another node only if no connection was established.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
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
const READINESS_INTERVAL: Duration = Duration::from_millis(500);
const READINESS_TIMEOUT: Duration = Duration::from_secs(2);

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
    is_ready: AtomicBool,
}

/// A client of all `--url`s.
pub struct HttpClient {
    nodes: Vec<Node>,
    redirect_count: AtomicUsize,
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
                is_ready: true.into(),
            });
        }
        let authorization = args
            .api_key
            .as_ref()
            .map(|key| HeaderValue::try_from(format!("Bearer {key}")));
        Ok(Self {
            nodes,
            redirect_count: AtomicUsize::new(0),
            authorization: authorization
                .transpose()
                .context("--api-key is not a valid header value")?,
        })
    }

    /// Polls each node's readiness endpoint until the client is dropped. Requests avoid a node that answers 503 or not at all.
    pub fn start_readiness_checks(self: &Arc<Self>) {
        for node in 0..self.nodes.len() {
            tokio::spawn(Self::poll_readiness(Arc::downgrade(self), node));
        }
    }

    async fn poll_readiness(client: Weak<Self>, node: usize) {
        while let Some(client) = client.upgrade() {
            let request = (Method::GET, "/_freshdex/ready", Bytes::new());
            let result = client.send_to_node(node, request, READINESS_TIMEOUT).await;
            let is_ready =
                result.is_ok_and(|response| response.status != StatusCode::SERVICE_UNAVAILABLE);
            client.get_node(node).is_ready.store(is_ready, Relaxed);
            drop(client);
            tokio::time::sleep(READINESS_INTERVAL).await;
        }
    }

    /// Spreads the requests of a node that is not ready over all ready ones, so that no neighbor gets twice the load.
    fn choose_node(&self, preferred_node: usize) -> usize {
        let is_ready = |node: &usize| self.get_node(*node).is_ready.load(Relaxed);
        let is_available = |node: &usize| self.get_node(*node).health.lock().is_available();
        let mut candidates =
            (preferred_node..preferred_node + self.nodes.len()).filter(is_available);
        let mut ready_nodes = candidates.clone().filter(is_ready);
        let offset = if is_ready(&preferred_node) {
            0
        } else {
            self.redirect_count.fetch_add(1, Relaxed) % ready_nodes.clone().count().max(1)
        };
        ready_nodes
            .nth(offset)
            .or_else(|| candidates.next())
            .unwrap_or(preferred_node)
    }

    /// Returns the number of URLs.
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Sends a request to `preferred_node`, or to another node that is ready, responsive and without a recent failure. A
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
            let node = self.choose_node(preferred_node);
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// Returns the URL of a server that answers the requests of one connection with `status`.
    async fn start_server(status: u16) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            let response = format!("HTTP/1.1 {status} \r\ncontent-length: 0\r\n\r\n");
            let mut lines = BufReader::new(listener.accept().await?.0).lines();
            while let Some(line) = lines.next_line().await? {
                if line.is_empty() {
                    lines.get_mut().write_all(response.as_bytes()).await?;
                }
            }
            anyhow::Ok(())
        });
        url
    }

    #[tokio::test]
    async fn requests_of_a_node_that_is_not_ready_are_spread_over_the_others() {
        let urls = futures::future::join_all([200, 503, 200].map(start_server)).await;
        let client = Arc::new(HttpClient::new(&BenchArgs::new(urls)).unwrap());
        client.start_readiness_checks();
        let wait_for_check = async {
            while client.nodes[1].is_ready.load(Relaxed) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), wait_for_check)
            .await
            .unwrap();
        let nodes = [0, 1, 1, 2].map(|node| client.choose_node(node) % 3);
        assert_eq!(nodes, [0, 2, 0, 2]);
    }
}
