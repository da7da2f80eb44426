//! HTTP/1.1 connections to one node.
//!
//! The requesting task drives its connection itself, and a connection is opened only when all others are in use. A
//! general-purpose client has a task per connection and opens spare ones, which at 100,000 requests a second costs
//! more CPU time and exhausts the file descriptors (`journal/load-generator.md`).

use std::pin::pin;
use std::time::{Duration, Instant};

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
/// Below a node's default `--idle-timeout`, so that no request is in transit when the node closes an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_mins(4);

struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    driver: http1::Connection<TokioIo<TcpStream>, Full<Bytes>>,
    idle_start_time: Instant,
}

struct ExchangeError {
    error: hyper::Error,
    /// The request, if none of it was written to the socket. Boxed to keep every request's future small.
    unsent_request: Option<Box<Request<Full<Bytes>>>>,
}

/// The idle connections to one URL.
pub struct ConnectionPool {
    address: String,
    host_header: HeaderValue,
    /// A stack, so that the connections in use stay few and their buffers cached.
    #[expect(
        clippy::vec_box,
        reason = "a connection is large, and moves into and out of every request's future"
    )]
    idle_connections: Mutex<Vec<Box<Connection>>>,
}

impl ConnectionPool {
    /// Creates an empty pool for `[http://]HOST[:PORT]`.
    pub fn new(url: &str) -> Result<Self> {
        let uri: Uri = url.trim().trim_end_matches('/').parse()?;
        ensure!(
            matches!(uri.scheme_str(), None | Some("http")),
            "only the scheme http is supported"
        );
        ensure!(matches!(uri.path(), "" | "/"), "a path is not supported");
        let address = format!(
            "{}:{}",
            uri.host().context("the host is missing")?,
            uri.port_u16().unwrap_or(80)
        );
        Ok(Self {
            host_header: address.parse()?,
            address,
            idle_connections: Mutex::default(),
        })
    }

    /// Sends `request` once. The failure is `Refused` exactly if the request was not sent.
    pub async fn send_request(
        &self,
        mut request: Request<Full<Bytes>>,
    ) -> Result<(StatusCode, Bytes), Failure> {
        request.headers_mut().insert(HOST, self.host_header.clone());
        loop {
            let idle_connection = self.take_idle_connection();
            let is_reused = idle_connection.is_some();
            let connection = match idle_connection {
                Some(connection) => connection,
                None => Box::pin(self.open_connection())
                    .await
                    .map_err(|error| self.describe_failure(FailureKind::Refused, error))?,
            };
            let ExchangeError {
                error,
                unsent_request,
            } = match self.exchange_request(connection, request).await {
                Ok(response) => return Ok(response),
                Err(error) => error,
            };
            match unsent_request {
                Some(unsent_request) if is_reused => request = *unsent_request,
                Some(_) => return Err(self.describe_failure(FailureKind::Refused, error.into())),
                None => {
                    // After a machine has lost power, its idle connections look open, and each would fail a request.
                    self.idle_connections.lock().clear();
                    return Err(self.describe_failure(FailureKind::Unknown, error.into()));
                }
            }
        }
    }

    /// Sends `request` on `connection`, and returns the connection to the pool if it is still open.
    async fn exchange_request(
        &self,
        mut connection: Box<Connection>,
        request: Request<Full<Bytes>>,
    ) -> Result<(StatusCode, Bytes), ExchangeError> {
        let response = connection.sender.try_send_request(request);
        let mut exchange = pin!(async {
            let response = response.await.map_err(|mut error| ExchangeError {
                unsent_request: error.take_message().map(Box::new),
                error: error.into_error(),
            })?;
            let status = response.status();
            let body = response.collect().await.map_err(|error| ExchangeError {
                error,
                unsent_request: None,
            })?;
            Ok((status, body.to_bytes()))
        });
        tokio::select! {
            biased;
            _ = &mut connection.driver => {
                // The response may be complete already. If not, dropping the driver makes it fail.
                drop(connection);
                exchange.await
            }
            result = &mut exchange => result.inspect(|_| {
                connection.idle_start_time = Instant::now();
                self.idle_connections.lock().push(connection);
            }),
        }
    }

    /// Returns the address as `HOST:PORT`.
    pub fn get_address(&self) -> &str {
        &self.address
    }

    fn take_idle_connection(&self) -> Option<Box<Connection>> {
        loop {
            let mut connection = self.idle_connections.lock().pop()?;
            // Polling the driver detects a connection that the server has closed while it was idle, unless the task
            // has used up Tokio's budget of operations per poll. The exchange then returns the request as unsent.
            if connection.idle_start_time.elapsed() < IDLE_TIMEOUT
                && (&mut connection.driver).now_or_never().is_none()
                && connection.sender.is_ready()
            {
                return Some(connection);
            }
        }
    }

    async fn open_connection(&self) -> Result<Box<Connection>> {
        let stream =
            tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(&self.address)).await??;
        stream.set_nodelay(true)?;
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Box::new(Connection {
            sender,
            driver,
            idle_start_time: Instant::now(),
        }))
    }

    fn describe_failure(&self, kind: FailureKind, error: anyhow::Error) -> Failure {
        Failure::new(kind, error.context(self.address.clone()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    const OK_RESPONSE: &str = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n";

    /// Returns a pool with `idle_count` idle connections, and the server's sockets of those.
    async fn create_pool(
        listener: &TcpListener,
        idle_count: usize,
    ) -> Result<(ConnectionPool, Vec<TcpStream>)> {
        let pool = ConnectionPool::new(&listener.local_addr()?.to_string())?;
        let mut sockets = Vec::new();
        for _ in 0..idle_count {
            let connection = pool.open_connection().await?;
            pool.idle_connections.lock().push(connection);
            sockets.push(listener.accept().await?.0);
        }
        Ok((pool, sockets))
    }

    /// Reads one request from `socket`, sends `response` and closes the connection.
    async fn answer_request(socket: TcpStream, response: &str) {
        let mut lines = BufReader::new(socket).lines();
        while lines
            .next_line()
            .await
            .unwrap()
            .is_some_and(|line| !line.is_empty())
        {}
        lines
            .get_mut()
            .write_all(response.as_bytes())
            .await
            .unwrap();
    }

    /// Answers one request on each new connection, and returns the number of those connections.
    fn start_server(listener: TcpListener) -> Arc<AtomicUsize> {
        let connection_count = Arc::new(AtomicUsize::new(0));
        let counter = connection_count.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                counter.fetch_add(1, Relaxed);
                answer_request(socket, OK_RESPONSE).await;
            }
        });
        connection_count
    }

    async fn send_request(pool: &ConnectionPool) -> Result<StatusCode, Failure> {
        pool.send_request(Request::default())
            .await
            .map(|(status, _)| status)
    }

    /// The pool is larger than Tokio's budget of 128 operations per poll.
    #[tokio::test]
    async fn request_succeeds_after_server_closes_large_pool() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (pool, sockets) = create_pool(&listener, 300).await?;
        drop(sockets);
        tokio::time::sleep(Duration::from_millis(100)).await;
        let connection_count = start_server(listener);
        assert_eq!(send_request(&pool).await.unwrap(), StatusCode::OK);
        assert_eq!(connection_count.load(Relaxed), 1);
        Ok(())
    }

    #[tokio::test]
    async fn connection_is_not_reused_after_idle_timeout() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (pool, _sockets) = create_pool(&listener, 1).await?;
        pool.idle_connections.lock()[0].idle_start_time -= IDLE_TIMEOUT;
        assert!(pool.take_idle_connection().is_none());
        Ok(())
    }

    #[tokio::test]
    async fn request_is_not_resent_after_server_has_received_it() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (pool, mut sockets) = create_pool(&listener, 1).await?;
        let connection_count = start_server(listener);
        let (result, ()) = tokio::join!(send_request(&pool), answer_request(sockets.remove(0), ""));
        assert_eq!(
            (result.unwrap_err().kind, connection_count.load(Relaxed)),
            (FailureKind::Unknown, 0)
        );
        Ok(())
    }
}
