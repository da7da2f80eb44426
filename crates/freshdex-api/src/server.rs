//! Accepts connections, bounds their number, assigns each to an HTTP thread, and drains them at shutdown.

use std::io;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use freshdex_core::service::Service;
use freshdex_runtime::spawn_http_thread;
use futures::FutureExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;

use crate::ApiArgs;
use crate::dispatch::Api;
use crate::worker::{Command, Server, run_worker};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long idle connections stay open after shutdown begins, so that a request in transit still gets its response.
const IDLE_GRACE_PERIOD: Duration = Duration::from_secs(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping it ends the thread.
struct WorkerHandle {
    commands: mpsc::UnboundedSender<Command>,
    /// Each connection of the thread holds a reference.
    connection_counter: Arc<()>,
}

/// Serves the REST API on `thread_count` new threads until `shutdown` completes. Then stops accepting, answers with
/// `Connection: close`, and returns when the requests in flight are finished.
pub async fn serve(
    listener: TcpListener,
    service: Arc<dyn Service>,
    args: &ApiArgs,
    thread_count: NonZeroUsize,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let listen_address = listener.local_addr()?;
    args.validate(listen_address)?;
    let server = Arc::new(Server {
        api: Api::new(service, args, listen_address)?,
        tls_acceptor: args.load_tls_acceptor()?,
        idle_timeout: args.idle_timeout,
        is_draining: AtomicBool::new(false),
    });
    let workers = (0..thread_count.get()).map(|_| start_worker(server.clone())).collect::<io::Result<Vec<_>>>()?;
    let connection_permits = Arc::new(Semaphore::new(args.max_connections as usize));
    let mut shutdown = pin!(shutdown);
    loop {
        tokio::select! {
            biased;
            () = &mut shutdown => break,
            connection = accept_connection(&listener, &connection_permits) => assign_connection(&workers, connection),
        }
    }
    server.is_draining.store(true, Ordering::Relaxed);
    // Closing the listener resets the connections in its backlog, so they are served too.
    while let Some(connection) =
        tokio::task::unconstrained(accept_connection(&listener, &connection_permits)).now_or_never()
    {
        assign_connection(&workers, connection);
    }
    drop(listener);
    _ = timeout(IDLE_GRACE_PERIOD, connection_permits.acquire_many(args.max_connections)).await;
    workers.iter().for_each(|worker| drop(worker.commands.send(Command::CloseIdleConnections)));
    if timeout(DRAIN_TIMEOUT, connection_permits.acquire_many(args.max_connections)).await.is_err() {
        tracing::warn!(timeout = ?DRAIN_TIMEOUT, "HTTP connections are still open after the drain timeout");
    }
    Ok(())
}

fn start_worker(server: Arc<Server>) -> io::Result<WorkerHandle> {
    let (commands, receiver) = mpsc::unbounded_channel();
    spawn_http_thread(|| run_worker(server, receiver))?;
    Ok(WorkerHandle { commands, connection_counter: Arc::default() })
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

/// Passes the socket to the thread with the fewest connections.
fn assign_connection(workers: &[WorkerHandle], (socket, permit): (TcpStream, OwnedSemaphorePermit)) {
    let worker = workers.iter().min_by_key(|worker| Arc::strong_count(&worker.connection_counter));
    if let (Some(worker), Ok(socket)) = (worker, socket.into_std()) {
        let connection_counter = worker.connection_counter.clone();
        drop(worker.commands.send(Command::ServeSocket { socket, permit, connection_counter }));
    }
}
