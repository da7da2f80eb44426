//! One HTTP thread, which serves its connections. Between two requests a connection can move to another thread.
//!
//! A disconnect does not cancel a request, whose steps may hold memory or have effects. It only ends waits, and makes
//! the gateway refuse a write that it has not sent yet.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slab::Slab;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{MissedTickBehavior, timeout};

use crate::admission::ThreadAdmission;
use crate::body::DISCARD_TIMEOUT;
use crate::error::ApiError;
use crate::handlers::create_disconnection_error;
use crate::protocol::{Connection, Stream};
use crate::response::Response;
use crate::scheduler::Scheduler;
use crate::state::Api;
use crate::state::{Call, ContextId, DeliveryGuard, call_process};

const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Replaces [`DISCARD_TIMEOUT`] at shutdown, which a client that does not watch its idle connections delays by that much.
const SHUTDOWN_DISCARD_TIMEOUT: Duration = Duration::from_millis(500);
/// Connections have no timers. All of them are woken this many times per idle timeout instead.
const IDLE_CHECKS_PER_TIMEOUT: u32 = 16;

/// The state that all threads share.
pub struct Server {
    pub api: Arc<Api>,
    pub idle_timeout: Duration,
    /// Responses carry `Connection: close`.
    pub is_draining: AtomicBool,
    /// Set by each request that ends while `is_draining` is set.
    pub has_recent_request: AtomicBool,
    /// Has a further reference for each running request that arrived while `is_draining` was set.
    pub late_requests: Arc<()>,
    pub workers: Vec<mpsc::WeakUnboundedSender<Command>>,
    /// Connections belong on this many of the first threads.
    pub active_thread_count: AtomicUsize,
    /// The duration of all threads' passes since it was last sampled.
    pub busy_nanos: AtomicU64,
    /// Dense indexes spread even a few connections evenly.
    pub connection_indexes: Mutex<Slab<()>>,
}

impl Server {
    pub fn assign_socket(self: &Arc<Self>, socket: TcpStream, permit: OwnedSemaphorePermit) {
        let slot = ConnectionSlot {
            server: self.clone(),
            index: self.connection_indexes.lock().insert(()),
            _permit: permit,
        };
        self.api.metrics.connection_count.fetch_add(1, Relaxed);
        if let Ok(socket) = socket.into_std() {
            self.send_command(slot.get_thread_index(), Command::ServeSocket(socket, slot));
        }
    }

    fn send_command(&self, thread_index: usize, command: Command) {
        if let Some(worker) = self.workers[thread_index].upgrade() {
            drop(worker.send(command));
        }
    }
}

/// Counts a connection as open until it is dropped.
pub struct ConnectionSlot {
    server: Arc<Server>,
    index: usize,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionSlot {
    fn get_thread_index(&self) -> usize {
        self.index % self.server.active_thread_count.load(Relaxed)
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.server.connection_indexes.lock().remove(self.index);
        self.server
            .api
            .metrics
            .connection_count
            .fetch_sub(1, Relaxed);
    }
}

pub enum Command {
    ServeSocket(std::net::TcpStream, ConnectionSlot),
    /// From another thread, which has answered its last request.
    ResumeConnection(Connection, ConnectionSlot),
    /// Each connection that waits for a request gets a 503 and is closed.
    CloseIdleConnections,
}

struct Worker {
    server: Arc<Server>,
    thread_index: usize,
    admission: ThreadAdmission,
    pass_start_time: Cell<Instant>,
    is_closing: Cell<bool>,
}

/// Serves connections until `commands` closes.
pub async fn run_worker(
    server: Arc<Server>,
    thread_index: usize,
    mut commands: mpsc::UnboundedReceiver<Command>,
) {
    let mut idle_checks = tokio::time::interval(
        (server.idle_timeout / IDLE_CHECKS_PER_TIMEOUT).max(Duration::from_millis(1)),
    );
    idle_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let worker = &Worker {
        server,
        thread_index,
        admission: ThreadAdmission::new(Instant::now()),
        pass_start_time: Cell::new(Instant::now()),
        is_closing: Cell::new(false),
    };
    let mut scheduler = Scheduler::default();
    let run_passes = poll_fn(|context| {
        while let Poll::Ready(command) = commands.poll_recv(context) {
            match command {
                Some(Command::ServeSocket(socket, slot)) => {
                    scheduler.spawn_task(Box::pin(worker.serve_socket(socket, slot)))
                }
                Some(Command::ResumeConnection(mut connection, slot)) => {
                    connection.register_socket();
                    scheduler.spawn_task(Box::pin(worker.serve_requests(connection, slot)));
                }
                Some(Command::CloseIdleConnections) => {
                    worker.is_closing.set(true);
                    scheduler.wake_all_tasks();
                }
                None => return Poll::Ready(()),
            }
        }
        while idle_checks.poll_tick(context).is_ready() {
            scheduler.wake_all_tasks();
        }
        let start_time = Instant::now();
        worker.pass_start_time.set(start_time);
        scheduler.run_pass(start_time);
        let duration = start_time.elapsed();
        worker
            .server
            .busy_nanos
            .fetch_add(duration.as_nanos() as u64, Relaxed);
        worker.admission.finish_pass(
            start_time + duration,
            duration,
            scheduler.is_round_finished(),
        );
        scheduler.register_waker(context.waker());
        Poll::Pending
    });
    // Tokio's budget of operations per poll would end every long pass early.
    tokio::task::unconstrained(run_passes).await;
}

impl Worker {
    async fn serve_socket(&self, socket: std::net::TcpStream, slot: ConnectionSlot) {
        match Box::pin(self.open_stream(socket)).await {
            Ok(stream) => self.serve_requests(Connection::new(stream), slot).await,
            Err(error) => tracing::debug!(%error, "cannot start an HTTP connection"),
        }
    }

    async fn open_stream(&self, socket: std::net::TcpStream) -> io::Result<Stream> {
        socket.set_nodelay(true)?;
        let socket = TcpStream::from_std(socket)?;
        Ok(match self.server.api.credentials.tls_acceptor.load_full() {
            None => Stream::Left(socket),
            Some(acceptor) => Stream::Right(Box::new(
                timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??,
            )),
        })
    }

    async fn serve_requests(&self, mut connection: Connection, slot: ConnectionSlot) {
        loop {
            let thread_index = slot.get_thread_index();
            if thread_index != self.thread_index {
                return self
                    .server
                    .send_command(thread_index, Command::ResumeConnection(connection, slot));
            }
            let head = self
                .wait_for_client(pin!(connection.read_head()), &self.is_closing)
                .await;
            let result = match head {
                Some(Ok(Some(head_bytes))) => {
                    self.serve_request(&mut connection, &head_bytes).await
                }
                Some(Err(error)) => Err(error),
                // A request may be in transit. Its client takes this for the response, and can send it elsewhere.
                None if self.is_closing.get() => Err(ApiError::node_stopping()),
                Some(Ok(None)) | None => return,
            };
            let has_unread_input = result.is_err() || !connection.is_body_finished();
            let is_last = has_unread_input || self.server.is_draining.load(Relaxed);
            let mut response = result.unwrap_or_else(|error| error.to_response());
            let outcome = match (response.advanced_scroll_id, response.delivery.take()) {
                (Some(id), Some(delivery)) => {
                    let delivery = (delivery.downcast::<DeliveryGuard>())
                        .expect("a response's delivery is a DeliveryGuard");
                    let send = self.send_page(&mut connection, response, is_last, id, *delivery);
                    Box::pin(send).await
                }
                _ => {
                    let send = pin!(connection.send_response(response, is_last));
                    self.wait_for_client(send, &Cell::new(false)).await
                }
            };
            let traffic = connection.take_traffic();
            self.server.api.metrics.record_traffic(traffic);
            match outcome {
                Some(Ok(true)) => {}
                Some(Ok(false)) if is_last => break,
                _ => return,
            }
        }
        // Closing with unread input, such as a pipelined request, resets the connection and discards the unsent response.
        let discard_timeout = if self.is_closing.get() {
            SHUTDOWN_DISCARD_TIMEOUT
        } else {
            DISCARD_TIMEOUT
        };
        self.wait_for_client(
            pin!(timeout(discard_timeout, connection.discard_input())),
            &Cell::new(false),
        )
        .await;
    }

    /// Sends a page for the first id of the scroll `id`. It counts as delivered once all of it is written to the socket.
    async fn send_page(
        &self,
        connection: &mut Connection,
        response: Response,
        is_last: bool,
        id: ContextId,
        delivery: DeliveryGuard,
    ) -> Option<io::Result<bool>> {
        let is_cancelled = &Cell::new(false);
        let is_connection_open = connection.create_open_check();
        // The first write to a connection that the client has closed still succeeds.
        if connection.has_input_ended() {
            // The next request gets the page, so a client that has closed only its sending side must not get it too.
            drop((delivery, response));
            let response = create_disconnection_error().to_response();
            let send = pin!(connection.send_response(response, is_last));
            return self.wait_for_client(send, is_cancelled).await;
        }
        let outcome = {
            let send = pin!(connection.send_response(response, is_last));
            tokio::select! {
                biased;
                outcome = self.wait_for_client(send, is_cancelled) => outcome,
                never = delivery.report_open_connection(&self.server.api, is_connection_open) => match never {},
            }
        };
        if connection.has_unsent_response {
            drop(delivery);
            self.close_scroll(id).await;
        } else {
            delivery.report_delivery();
        }
        outcome
    }

    /// Ends a scroll whose page for the first id was sent only in part.
    async fn close_scroll(&self, id: ContextId) {
        let call = Call::CloseScrolls(Some(id));
        if let Err(error) = call_process(&self.server.api, id.process_id, call).await {
            tracing::warn!(
                reason = error.reason,
                "cannot close a scroll whose page was not sent"
            );
        }
    }

    /// Fails only if the head is malformed.
    async fn serve_request(
        &self,
        connection: &mut Connection,
        head_bytes: &[u8],
    ) -> Result<Response, ApiError> {
        let server = &self.server;
        let _late_request =
            (server.is_draining.load(Relaxed)).then(|| server.late_requests.clone());
        let head = connection.start_request(head_bytes)?;
        let response = (server.api)
            .handle_request(&head, connection, &self.admission)
            .await;
        if server.is_draining.load(Relaxed) {
            server.has_recent_request.store(true, Relaxed);
        }
        Ok(response)
    }

    /// Returns `None` if `transfer` is pending after the idle timeout, or while `is_cancelled` is set.
    fn wait_for_client<F: Future>(
        &self,
        mut transfer: Pin<&mut F>,
        is_cancelled: &Cell<bool>,
    ) -> impl Future<Output = Option<F::Output>> {
        let start_time = self.pass_start_time.get();
        poll_fn(move |context| match transfer.as_mut().poll(context) {
            Poll::Pending if is_cancelled.get() => Poll::Ready(None),
            Poll::Pending if self.pass_start_time.get() - start_time > self.server.idle_timeout => {
                Poll::Ready(None)
            }
            poll => poll.map(Some),
        })
    }
}
