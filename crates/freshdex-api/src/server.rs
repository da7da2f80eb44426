//! Accepts connections, bounds their number and idle time, and drains them at shutdown.
//!
//! A running request is never cancelled, not even when its client disconnects: a commit that is abandoned halfway
//! would delay every later write of its shards until it is resolved.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use freshdex_core::service::Service;
use futures::FutureExt;
use http::HeaderValue;
use http::header::CONNECTION;
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::ApiArgs;
use crate::dispatch::Api;
use crate::limits::MAX_HEAD_BYTES;
use crate::queue_delay::WakeClock;

const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long idle connections stay open after shutdown begins, so that a request in transit still gets its response.
const IDLE_GRACE_PERIOD: Duration = Duration::from_secs(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

struct Server {
    api: Api,
    tls_acceptor: Option<TlsAcceptor>,
    idle_timeout: Duration,
    /// Responses carry `Connection: close`.
    is_draining: AtomicBool,
    /// Becomes true when idle connections must close.
    close_signal: watch::Sender<bool>,
}

/// Serves the REST API until `shutdown` completes. Then stops accepting, answers with `Connection: close`, and returns
/// when the requests in flight are finished.
pub async fn serve(
    listener: TcpListener,
    service: Arc<dyn Service>,
    args: &ApiArgs,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let listen_address = listener.local_addr()?;
    args.validate(listen_address)?;
    let server = Arc::new(Server {
        api: Api::new(service, args, listen_address)?,
        tls_acceptor: args.load_tls_acceptor()?,
        idle_timeout: args.idle_timeout,
        is_draining: AtomicBool::new(false),
        close_signal: watch::Sender::new(false),
    });
    let connection_permits = Arc::new(Semaphore::new(args.max_connections as usize));
    let mut shutdown = pin!(shutdown);
    loop {
        tokio::select! {
            biased;
            () = &mut shutdown => break,
            connection = accept_connection(&listener, &connection_permits) => {
                tokio::spawn(serve_socket(server.clone(), connection));
            }
        }
    }
    server.is_draining.store(true, Ordering::Relaxed);
    // Closing the listener resets the connections in its backlog, so they are served too.
    while let Some(connection) =
        tokio::task::unconstrained(accept_connection(&listener, &connection_permits)).now_or_never()
    {
        tokio::spawn(serve_socket(server.clone(), connection));
    }
    drop(listener);
    _ = timeout(IDLE_GRACE_PERIOD, connection_permits.acquire_many(args.max_connections)).await;
    server.close_signal.send_replace(true);
    if timeout(DRAIN_TIMEOUT, connection_permits.acquire_many(args.max_connections)).await.is_err() {
        tracing::warn!(timeout = ?DRAIN_TIMEOUT, "HTTP connections are still open after the drain timeout");
    }
    Ok(())
}

async fn accept_connection(listener: &TcpListener, permits: &Arc<Semaphore>) -> (TcpStream, OwnedSemaphorePermit) {
    let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return (socket, permit),
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_socket(server: Arc<Server>, (socket, _permit): (TcpStream, OwnedSemaphorePermit)) {
    _ = socket.set_nodelay(true);
    server.api.metrics.connection_count.fetch_add(1, Ordering::Relaxed);
    match &server.tls_acceptor {
        None => serve_stream(&server, socket).await,
        Some(acceptor) => match timeout(TLS_HANDSHAKE_TIMEOUT, Box::pin(acceptor.accept(socket))).await {
            Ok(Ok(stream)) => serve_stream(&server, Box::new(stream)).await,
            Ok(Err(error)) => tracing::debug!(%error, "TLS handshake failed"),
            Err(_) => tracing::debug!("TLS handshake timed out"),
        },
    }
    server.api.metrics.connection_count.fetch_sub(1, Ordering::Relaxed);
}

async fn serve_stream(server: &Server, stream: impl AsyncRead + AsyncWrite + Unpin) {
    // One timer per connection and an atomic store per request replace a timer registration per request.
    let idle_clock = &IdleClock::new();
    let wake_clock = &WakeClock::new();
    let service = service_fn(|request| async move {
        idle_clock.mark_busy();
        let mut response = server.api.handle_request(request, wake_clock).await;
        if server.is_draining.load(Ordering::Relaxed) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        idle_clock.mark_idle();
        Ok::<_, Infallible>(response.map(Full::new))
    });
    // With `half_close`, hyper does not watch for a disconnect during a request, so it never cancels one.
    let mut builder = http1::Builder::new();
    builder.half_close(true).header_read_timeout(None).max_buf_size(MAX_HEAD_BYTES);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let mut idle_timeout = pin!(idle_clock.wait_until_idle_for(server.idle_timeout));
    let mut close_signal = server.close_signal.subscribe();
    tokio::select! {
        biased;
        _ = wake_clock.observe_future(connection.as_mut()) => return,
        () = &mut idle_timeout => return,
        _ = close_signal.wait_for(|is_closing| *is_closing) => {}
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        _ = connection => {}
        () = idle_timeout => {}
    }
}

/// Tracks since when a connection has had no running request.
struct IdleClock {
    origin: Instant,
    /// Milliseconds after `origin`, or `u64::MAX` during a request.
    idle_since_millis: AtomicU64,
}

impl IdleClock {
    fn new() -> Self {
        Self { origin: Instant::now(), idle_since_millis: AtomicU64::new(0) }
    }

    fn mark_busy(&self) {
        self.idle_since_millis.store(u64::MAX, Ordering::Relaxed);
    }

    fn mark_idle(&self) {
        self.idle_since_millis.store(self.origin.elapsed().as_millis() as u64, Ordering::Relaxed);
    }

    async fn wait_until_idle_for(&self, duration: Duration) {
        loop {
            let idle_since = Duration::from_millis(self.idle_since_millis.load(Ordering::Relaxed));
            let idle_time = self.origin.elapsed().saturating_sub(idle_since);
            if idle_time >= duration {
                return;
            }
            tokio::time::sleep(duration - idle_time).await;
        }
    }
}
