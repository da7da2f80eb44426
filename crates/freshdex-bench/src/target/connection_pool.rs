//! HTTP/1.1 connections to one node.
//!
//! The requesting task drives its connection itself, and a connection is opened only when all others are in use. A
//! general-purpose client has a task per connection and opens spare ones, which at 100,000 requests a second costs
//! more CPU time and exhausts the file descriptors (`journal/load-generator.md`).

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::FutureExt;
use http::header::HOST;
use http::{HeaderValue, Request, StatusCode, Uri};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;

use super::{Failure, FailureKind};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    driver: http1::Connection<TokioIo<TcpStream>, Full<Bytes>>,
}

/// The idle connections to one URL.
pub struct ConnectionPool {
    address: String,
    host_header: HeaderValue,
    /// A stack, so that the connections in use stay few and their buffers cached.
    #[expect(clippy::vec_box, reason = "a connection is large, and moves into and out of every request's future")]
    idle_connections: Mutex<Vec<Box<Connection>>>,
}

impl ConnectionPool {
    /// Creates an empty pool for `[http://]HOST[:PORT]`.
    pub fn new(url: &str) -> Result<Self> {
        let uri: Uri = url.trim().trim_end_matches('/').parse()?;
        ensure!(matches!(uri.scheme_str(), None | Some("http")), "only the scheme http is supported");
        ensure!(matches!(uri.path(), "" | "/"), "a path is not supported");
        let address = format!("{}:{}", uri.host().context("the host is missing")?, uri.port_u16().unwrap_or(80));
        Ok(Self { host_header: address.parse()?, address, idle_connections: Mutex::default() })
    }

    /// Sends `request` once. The failure is `Refused` exactly if the request was not sent.
    pub async fn send_request(&self, mut request: Request<Full<Bytes>>) -> Result<(StatusCode, Bytes), Failure> {
        request.headers_mut().insert(HOST, self.host_header.clone());
        let mut connection = match self.take_idle_connection() {
            Some(connection) => connection,
            None => Box::pin(self.open_connection())
                .await
                .map_err(|error| self.describe_failure(FailureKind::Refused, error))?,
        };
        let response = connection.sender.send_request(request);
        let mut exchange = pin!(async {
            let response = response.await?;
            hyper::Result::Ok((response.status(), response.collect().await?.to_bytes()))
        });
        let result = tokio::select! {
            biased;
            _ = &mut connection.driver => {
                // The response may be complete already. If not, dropping the driver makes it fail.
                drop(connection);
                exchange.await
            }
            result = &mut exchange => result.inspect(|_| self.idle_connections.lock().push(connection)),
        };
        if result.is_err() {
            // After a machine has lost power, its idle connections look open, and each would fail one more request.
            self.idle_connections.lock().clear();
        }
        result.map_err(|error| self.describe_failure(FailureKind::Unknown, error.into()))
    }

    /// Returns the address as `HOST:PORT`.
    pub fn get_address(&self) -> &str {
        &self.address
    }

    fn take_idle_connection(&self) -> Option<Box<Connection>> {
        loop {
            let mut connection = self.idle_connections.lock().pop()?;
            // Polling the driver detects a connection that the server has closed while it was idle.
            if (&mut connection.driver).now_or_never().is_none() && connection.sender.is_ready() {
                return Some(connection);
            }
        }
    }

    async fn open_connection(&self) -> Result<Box<Connection>> {
        let stream = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(&self.address)).await??;
        stream.set_nodelay(true)?;
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Box::new(Connection { sender, driver }))
    }

    fn describe_failure(&self, kind: FailureKind, error: anyhow::Error) -> Failure {
        Failure::new(kind, error.context(self.address.clone()))
    }
}
