//! Accepts connections, bounds their number, assigns each to an HTTP thread, and drains them at shutdown.
//!
//! Invariant: a shutdown leaves no request with an unknown outcome. A client cannot tell whether a request was applied
//! if its connection is closed without a response, so a new connection is refused before it is established, and an
//! established one ends with a response that has `Connection: close` (`journal/shutdown.md`).

use std::io;
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use freshdex_core::service::Service;
use freshdex_runtime::spawn_http_thread;
use futures::{Stream, StreamExt};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::args::ApiArgs;
use crate::state::Api;
use crate::thread_count::{SAMPLE_INTERVAL, ThreadCountController};
use crate::worker::{Command, Server, run_worker};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long the listener stays open for the TCP handshakes in progress. It exceeds a client's round trip.
const HANDSHAKE_PERIOD: Duration = Duration::from_millis(250);
/// At shutdown, idle connections are closed after this long without a running request on any connection.
const QUIET_PERIOD: Duration = Duration::from_secs(1);
/// Limits the wait for [`QUIET_PERIOD`].
const QUIET_TIMEOUT: Duration = Duration::from_secs(20);
/// Requests without a time limit are ended after half of it. The other half covers their writes in flight.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
const ABSENT_INTERFACE_INDEX: NonZeroU32 = NonZeroU32::new(i32::MAX as u32).unwrap();

/// Serves the REST API on `thread_count` new threads. Each of `reload_signals` reloads the API keys and the certificate.
///
/// When `stop_signal` completes, the readiness endpoint fails and `handover` starts. After that and `--shutdown-delay`,
/// refuses new connections, and returns when the established ones have ended.
pub async fn serve(
    listener: TcpListener,
    service: Arc<dyn Service>,
    args: &ApiArgs,
    thread_count: NonZeroUsize,
    reload_signals: impl Stream<Item = ()> + Send + 'static,
    stop_signal: impl Future<Output = ()>,
    handover: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let listen_address = listener.local_addr()?;
    args.validate(listen_address)?;
    // Dropping the senders ends the threads.
    let (workers, receivers): (Vec<_>, Vec<_>) = (0..thread_count.get())
        .map(|_| mpsc::unbounded_channel())
        .unzip();
    let server = Arc::new(Server {
        api: Api::new(service, args, listen_address)?,
        idle_timeout: args.idle_timeout,
        is_draining: AtomicBool::new(false),
        has_recent_request: AtomicBool::new(false),
        late_requests: Arc::default(),
        workers: workers.iter().map(|sender| sender.downgrade()).collect(),
        active_thread_count: thread_count.get().into(),
        busy_nanos: 0.into(),
        connection_indexes: Default::default(),
    });
    for (thread_index, receiver) in receivers.into_iter().enumerate() {
        let server = server.clone();
        spawn_http_thread(move || run_worker(server, thread_index, receiver))?;
    }
    let connection_permits = Arc::new(Semaphore::new(args.max_connections as usize));
    let api = server.api.clone();
    let reloads = reload_signals.map(move |()| api.credentials.reload_files());
    let _reload_task = AbortOnDropHandle::new(tokio::spawn(reloads.collect::<()>()));
    let start_shutdown = async {
        stop_signal.await;
        server.api.is_stopping.store(true, Relaxed);
        tokio::join!(handover, sleep(args.shutdown_delay));
        if let Err(error) = refuse_new_connections(&listener) {
            tracing::warn!(%error, "cannot refuse new HTTP connections; closing the listener may reset some");
        }
        server.is_draining.store(true, Relaxed);
        sleep(HANDSHAKE_PERIOD).await;
    };
    let accept_connections = async {
        loop {
            let (socket, permit) = accept_connection(&listener, &connection_permits).await;
            server.assign_socket(socket, permit);
        }
    };
    tokio::select! {
        biased;
        () = accept_connections => {}
        () = start_shutdown => {}
        () = adjust_thread_count(&server) => {}
    }
    drop(listener);

    // Each response ends one connection, so a client uses up its pool before it finds that the node has stopped.
    let wait_until_closed = || connection_permits.acquire_many(args.max_connections);
    let quiet_deadline = Instant::now() + QUIET_TIMEOUT;
    while timeout(QUIET_PERIOD, wait_until_closed()).await.is_err()
        && (Arc::strong_count(&server.late_requests) > 1
            || server.has_recent_request.swap(false, Relaxed))
        && Instant::now() < quiet_deadline
    {}
    workers
        .iter()
        .for_each(|worker| drop(worker.send(Command::CloseIdleConnections)));
    _ = timeout(DRAIN_TIMEOUT / 2, wait_until_closed()).await;
    server.api.shutdown.cancel();
    if timeout(DRAIN_TIMEOUT / 2, wait_until_closed())
        .await
        .is_err()
    {
        tracing::warn!(timeout = ?DRAIN_TIMEOUT, "HTTP connections are still open after the drain timeout");
    }
    Ok(())
}

/// Makes `connect` fail with `ECONNREFUSED`, while the backlog and the handshakes in progress can still be accepted.
/// Closing the listener would reset those, after their clients may have sent a request.
///
/// No SYN matches a listener that is bound to an absent interface. Linux 5.7 and later allow that without privileges.
fn refuse_new_connections(listener: &TcpListener) -> io::Result<()> {
    // On Linux this sets `SO_BINDTOIFINDEX`, which applies to IPv6 too.
    SockRef::from(listener).bind_device_by_index_v4(Some(ABSENT_INTERFACE_INDEX))
}

async fn accept_connection(
    listener: &TcpListener,
    permits: &Arc<Semaphore>,
) -> (TcpStream, OwnedSemaphorePermit) {
    let permit = permits
        .clone()
        .acquire_owned()
        .await
        .expect("the semaphore is never closed");
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return (socket, permit),
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn adjust_thread_count(server: &Server) {
    let mut controller = ThreadCountController::new(server.workers.len());
    let mut interval = SAMPLE_INTERVAL;
    loop {
        let start_time = Instant::now();
        sleep(interval).await;
        let busy_time = Duration::from_nanos(server.busy_nanos.swap(0, Relaxed));
        let thread_count = controller.record_load(busy_time.div_duration_f64(start_time.elapsed()));
        server.active_thread_count.store(thread_count, Relaxed);
        // These wake-ups would be an eighth of an idle node's CPU time.
        interval = SAMPLE_INTERVAL
            * if busy_time.is_zero() && thread_count == 1 {
                5
            } else {
                1
            };
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn listener_refuses_new_connection_and_keeps_its_backlog() -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut client = TcpStream::connect(listener.local_addr()?).await?;
        refuse_new_connections(&listener)?;
        let error = TcpStream::connect(listener.local_addr()?)
            .await
            .unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
        client.write_u8(7).await?;
        assert_eq!(listener.accept().await?.0.read_u8().await?, 7);
        Ok(())
    }
}
