//! Reads requests from one socket and writes their responses.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use freshdex_core::json::write_integer;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use super::head::{RequestHead, create_size_error, create_syntax_error};
use crate::error::ApiError;
use crate::limits::{MAX_HEAD_BYTES, MAX_HEADER_COUNT};
use crate::response::Response;

/// The size of a read for which the connection has no buffer.
const STACK_BUFFER_BYTES: usize = 16 << 10;
/// A body up to this size is copied behind its head, which costs less than a vectored write.
const MAX_COPIED_BODY_BYTES: usize = 16 << 10;
/// The limit of a chunk's size line and of a trailer.
const MAX_LINE_BYTES: usize = 4 << 10;
/// After this many reads and requests a connection yields, so that a fast client cannot occupy its thread.
const STEPS_PER_YIELD: u8 = 32;

pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// What the input continues with.
#[derive(Clone, Copy, PartialEq)]
enum InputState {
    Head,
    SizedBody {
        remaining_bytes: u64,
    },
    ChunkSize,
    ChunkData {
        remaining_bytes: u64,
    },
    ChunkEnd,
    Trailer {
        trailer_count: usize,
    },
    /// The input was malformed, so the start of the next request is unknown.
    Invalid,
}

/// Bytes of HTTP, without those of TLS.
#[derive(Default)]
pub struct Traffic {
    pub received_bytes: usize,
    pub sent_bytes: usize,
}

pub struct Connection {
    stream: Stream,
    /// Received and not yet consumed.
    input: BytesMut,
    state: InputState,
    /// The client waits for `100 Continue` before it sends the body.
    awaits_continue: bool,
    is_keep_alive: bool,
    is_head_request: bool,
    step_count: u8,
    /// Whether a response has been sent.
    pub is_reused: bool,
    /// Whether a part of the last response has not been written to the socket.
    pub has_unsent_response: bool,
    traffic: Traffic,
    /// Set when the input ends during [`Self::run_watched`].
    pub is_disconnected: Arc<AtomicBool>,
}

impl Connection {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            input: BytesMut::new(),
            state: InputState::Head,
            awaits_continue: false,
            is_keep_alive: false,
            is_head_request: false,
            step_count: 0,
            is_reused: false,
            has_unsent_response: false,
            traffic: Traffic::default(),
            is_disconnected: Arc::default(),
        }
    }

    /// Makes the current thread's runtime watch the socket. If that fails, the previous thread keeps doing so.
    pub fn register_socket(&mut self) {
        let socket = match &mut self.stream {
            Stream::Left(socket) => socket,
            Stream::Right(stream) => stream.get_mut().0,
        };
        // A TLS stream cannot give its socket up, but it accepts a duplicate.
        let descriptor = socket.as_fd().try_clone_to_owned();
        if let Ok(duplicate) =
            descriptor.and_then(|descriptor| TcpStream::from_std(descriptor.into()))
        {
            *socket = duplicate;
        }
    }

    /// Returns the next head up to its empty line, or `None` if the connection has ended.
    pub async fn read_head(&mut self) -> Result<Option<Vec<u8>>, ApiError> {
        self.is_keep_alive = false;
        self.is_head_request = false;
        if self.input.is_empty() {
            self.input = BytesMut::new();
        } else {
            self.count_step().await;
        }
        let mut scanned_bytes = 0;
        loop {
            let blank_bytes = self
                .input
                .iter()
                .take_while(|byte| matches!(byte, b'\r' | b'\n'))
                .count();
            self.input.advance(blank_bytes);
            let input = &self.input[..self.input.len().min(MAX_HEAD_BYTES)];
            let mut line_ends =
                memchr::memchr_iter(b'\n', &input[scanned_bytes..]).map(|at| scanned_bytes + at);
            if let Some(end) =
                line_ends.find(|&end| matches!(input[..end], [.., b'\n'] | [.., b'\n', b'\r']))
            {
                let head = input[..=end].to_vec();
                self.input.advance(head.len());
                return Ok(Some(head));
            }
            if input.len() == MAX_HEAD_BYTES {
                return Err(create_size_error());
            }
            // Another protocol, such as TLS, may never send an empty line.
            if scanned_bytes == 0 && !input.is_empty() {
                RequestHead::parse_bytes(input)?;
            }
            scanned_bytes = input.len();
            if self.receive_input().await.is_err() {
                return Ok(None);
            }
        }
    }

    /// Parses the result of [`Self::read_head`], and prepares to read that request's body.
    pub fn start_request<'a>(&mut self, head_bytes: &'a [u8]) -> Result<RequestHead<'a>, ApiError> {
        let head = RequestHead::parse_bytes(head_bytes)?
            .ok_or_else(|| create_syntax_error("incomplete head"))?;
        self.state = match head.content_length {
            Some(remaining_bytes @ 1..) => InputState::SizedBody { remaining_bytes },
            _ if head.is_chunked => InputState::ChunkSize,
            _ => InputState::Head,
        };
        self.awaits_continue = head.expects_continue;
        self.is_keep_alive = head.is_keep_alive;
        self.is_head_request = head.method == "HEAD";
        Ok(head)
    }

    /// Returns the traffic since the previous call.
    pub fn take_traffic(&mut self) -> Traffic {
        std::mem::take(&mut self.traffic)
    }

    pub fn is_body_finished(&self) -> bool {
        self.state == InputState::Head
    }

    /// Returns the unread part of `Content-Length`, or 0 for a chunked body.
    pub fn get_declared_bytes(&self) -> u64 {
        if let InputState::SizedBody { remaining_bytes } = self.state {
            remaining_bytes
        } else {
            0
        }
    }

    /// Returns the next part of the body. One with a `Content-Length` is a single part, for which the caller has
    /// reserved [`Self::get_declared_bytes`].
    pub async fn read_body_part(&mut self) -> io::Result<Option<Bytes>> {
        if std::mem::take(&mut self.awaits_continue) && self.input.is_empty() {
            self.stream
                .write_all(b"HTTP/1.1 100 Continue\r\n\r\n")
                .await?;
            self.stream.flush().await?;
        }
        let missing_bytes = |connection: &Self| {
            (connection.get_declared_bytes() as usize).saturating_sub(connection.input.len())
        };
        while missing_bytes(self) > 0 {
            // A read that does not fill the buffer tells Tokio that the socket is empty, which saves a system call.
            self.input.reserve(missing_bytes(self) + 1);
            self.count_step().await;
            let received_bytes = self.stream.read_buf(&mut self.input).await?;
            self.traffic.received_bytes += received_bytes;
            check_received_bytes(received_bytes)?;
        }
        self.read_available_part().await
    }

    /// Consumes the body without storing it, unless the client has not started to send it.
    pub async fn discard_body(&mut self) {
        while !self.awaits_continue && matches!(self.read_available_part().await, Ok(Some(_))) {}
    }

    /// Consumes the input until the client closes the connection.
    pub async fn discard_input(&mut self) {
        self.input = BytesMut::new();
        while self.receive_input().await.is_ok() {
            self.input.clear();
        }
    }

    async fn read_available_part(&mut self) -> io::Result<Option<Bytes>> {
        loop {
            match self.state {
                InputState::Head => return Ok(None),
                InputState::Invalid => return Err(io::Error::other("malformed chunked encoding")),
                _ if self.input.is_empty() => self.receive_input().await?,
                InputState::SizedBody { remaining_bytes } => {
                    let (part, remaining_bytes) = self.take_input(remaining_bytes);
                    let is_last = remaining_bytes == 0;
                    self.state = if is_last {
                        InputState::Head
                    } else {
                        InputState::SizedBody { remaining_bytes }
                    };
                    return Ok(Some(part));
                }
                InputState::ChunkData { remaining_bytes } => {
                    let (part, remaining_bytes) = self.take_input(remaining_bytes);
                    let is_last = remaining_bytes == 0;
                    self.state = if is_last {
                        InputState::ChunkEnd
                    } else {
                        InputState::ChunkData { remaining_bytes }
                    };
                    return Ok(Some(part));
                }
                state => {
                    match memchr::memchr(b'\n', &self.input[..self.input.len().min(MAX_LINE_BYTES)])
                    {
                        Some(end) => {
                            self.state = parse_chunk_line(state, &self.input[..=end]);
                            self.input.advance(end + 1);
                        }
                        None if self.input.len() >= MAX_LINE_BYTES => {
                            self.state = InputState::Invalid
                        }
                        None => self.receive_input().await?,
                    }
                }
            }
        }
    }

    /// Returns up to `limit_bytes` of the input, and how much of that limit remains.
    fn take_input(&mut self, limit_bytes: u64) -> (Bytes, u64) {
        match limit_bytes.checked_sub(self.input.len() as u64) {
            Some(remaining_bytes) => (std::mem::take(&mut self.input).freeze(), remaining_bytes),
            None => {
                let part = self.input.split_to(limit_bytes as usize).freeze();
                // A pipelined request must not keep a large body's memory after that body's reservation has ended.
                if part.len() > STACK_BUFFER_BYTES {
                    self.input = self.input[..].into();
                }
                (part, 0)
            }
        }
    }

    /// Appends at least one byte to the input, and holds no buffer while it waits.
    async fn receive_input(&mut self) -> io::Result<()> {
        self.count_step().await;
        poll_fn(|context| self.poll_input(context)).await
    }

    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut storage = [MaybeUninit::uninit(); STACK_BUFFER_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
        self.input.extend_from_slice(buffer.filled());
        self.traffic.received_bytes += buffer.filled().len();
        Poll::Ready(check_received_bytes(buffer.filled().len()))
    }

    /// Asks the kernel whether the input has ended, which the runtime may not have noticed yet, as after a pause.
    pub fn has_input_ended(&mut self) -> bool {
        let (socket, session) = match &mut self.stream {
            Stream::Left(socket) => return is_input_end(peek_input(socket)),
            Stream::Right(stream) => stream.get_mut(),
        };
        // The client's closing alert precedes the end of the socket's input. The session keeps any other input.
        loop {
            match session.process_new_packets() {
                Ok(state) if state.peer_has_closed() => return true,
                Ok(_) if !session.wants_read() => return false,
                Ok(_) => {}
                Err(_) => return true,
            }
            match session.read_tls(&mut &*SockRef::from(&*socket)) {
                Ok(1..) => {}
                result => return is_input_end(result),
            }
        }
    }

    /// Returns a function that asks the kernel whether the connection is open, also while a response is being written.
    /// It returns false in doubt: unread input may be a closing alert of TLS, and the process may have no free descriptor.
    pub fn create_open_check(&self) -> impl Fn() -> bool + use<> {
        let socket = match &self.stream {
            Stream::Left(socket) => socket,
            Stream::Right(stream) => stream.get_ref().0,
        };
        let duplicate = socket.as_fd().try_clone_to_owned();
        move || {
            duplicate.as_ref().is_ok_and(|socket| {
                peek_input(socket).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
            })
        }
    }

    /// Runs `handler`, and meanwhile watches for the end of the input. A large pipelined request hides that.
    pub fn run_watched<F: Future>(
        &mut self,
        mut handler: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            let poll = handler.as_mut().poll(context);
            while poll.is_pending()
                && self.input.len() < STACK_BUFFER_BYTES
                && !self.is_disconnected.load(Relaxed)
                && let Poll::Ready(result) = self.poll_input(context)
            {
                self.is_disconnected.store(result.is_err(), Relaxed);
            }
            poll
        })
    }

    async fn count_step(&mut self) {
        self.step_count = (self.step_count + 1) % STEPS_PER_YIELD;
        if self.step_count == 0 {
            poll_fn(|context| Poll::Ready(context.waker().clone()))
                .await
                .wake();
            futures::pending!();
        }
    }

    /// Sends `response`, and returns whether another request can follow. With `is_last`, none does.
    pub async fn send_response(&mut self, response: Response, is_last: bool) -> io::Result<bool> {
        self.is_reused = true;
        let is_reusable = self.is_keep_alive && self.is_body_finished() && !is_last;
        let body = if self.is_head_request {
            &[]
        } else {
            &response.body[..]
        };
        let (copied_body, separate_body) = body.split_at(if body.len() <= MAX_COPIED_BODY_BYTES {
            body.len()
        } else {
            0
        });
        let mut output = Vec::with_capacity(192 + copied_body.len());
        write_head(&mut output, &response, is_reusable);
        output.extend_from_slice(copied_body);
        self.traffic.sent_bytes += output.len() + separate_body.len();
        self.has_unsent_response = true;
        match separate_body {
            [] => self.stream.write_all(&output).await?,
            _ => {
                self.stream
                    .write_all_buf(&mut Buf::chain(&output[..], separate_body))
                    .await?
            }
        }
        // A TLS stream buffers the end of the response.
        self.stream.flush().await?;
        self.has_unsent_response = false;
        if !is_reusable {
            self.stream.shutdown().await?;
        }
        Ok(is_reusable)
    }
}

fn peek_input(socket: &impl AsFd) -> io::Result<usize> {
    SockRef::from(socket).peek(&mut [MaybeUninit::uninit()])
}

fn is_input_end(read_result: io::Result<usize>) -> bool {
    match read_result {
        Ok(byte_count) => byte_count == 0,
        Err(error) => error.kind() != io::ErrorKind::WouldBlock,
    }
}

fn check_received_bytes(byte_count: usize) -> io::Result<()> {
    if byte_count == 0 {
        Err(io::ErrorKind::UnexpectedEof.into())
    } else {
        Ok(())
    }
}

/// Returns the state after `line`, a line of the chunked encoding that is not data.
fn parse_chunk_line(state: InputState, line: &[u8]) -> InputState {
    match (state, line) {
        (InputState::ChunkSize, [first, ..]) if first.is_ascii_hexdigit() => {
            match httparse::parse_chunk_size(line) {
                Ok(httparse::Status::Complete((_, 0))) => InputState::Trailer { trailer_count: 0 },
                Ok(httparse::Status::Complete((_, remaining_bytes))) => {
                    InputState::ChunkData { remaining_bytes }
                }
                _ => InputState::Invalid,
            }
        }
        (InputState::ChunkEnd, b"\r\n") => InputState::ChunkSize,
        (InputState::Trailer { .. }, b"\r\n") => InputState::Head,
        (InputState::Trailer { trailer_count }, [.., b'\r', b'\n'])
            if trailer_count < MAX_HEADER_COUNT =>
        {
            InputState::Trailer {
                trailer_count: trailer_count + 1,
            }
        }
        _ => InputState::Invalid,
    }
}

fn write_head(output: &mut Vec<u8>, response: &Response, is_reusable: bool) {
    let mut push_texts = |texts: &[&str]| {
        texts
            .iter()
            .for_each(|text| output.extend_from_slice(text.as_bytes()))
    };
    push_texts(&[
        "HTTP/1.1 ",
        response.status.as_str(),
        " ",
        response.status.canonical_reason().unwrap_or_default(),
    ]);
    for (name, value) in &response.extra_headers {
        push_texts(&["\r\n", name, ": ", value]);
    }
    push_texts(&[
        "\r\nconnection: ",
        if is_reusable { "keep-alive" } else { "close" },
    ]);
    push_texts(&[
        "\r\ncontent-type: ",
        response.content_type,
        "\r\ncontent-length: ",
    ]);
    write_integer(output, response.body.len() as u64);
    output.extend_from_slice(b"\r\n\r\n");
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::net::TcpListener;
    use tokio_rustls::rustls::pki_types::PrivateKeyDer;
    use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto};
    use tokio_rustls::{TlsAcceptor, TlsConnector, client};

    use super::*;
    use crate::response::create_json_response;

    async fn open_tls_connection() -> (Connection, client::TlsStream<TcpStream>) {
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(certified.signing_key.serialize_der().into());
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![certified.cert.der().clone()], key)
            .unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(certified.cert.der().clone()).unwrap();
        let client_config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client_socket = TcpStream::connect(listener.local_addr().unwrap()).await;
        let (server_socket, _) = listener.accept().await.unwrap();
        let (server_stream, client_stream) = tokio::join!(
            TlsAcceptor::from(Arc::new(server_config)).accept(server_socket),
            TlsConnector::from(Arc::new(client_config))
                .connect("localhost".try_into().unwrap(), client_socket.unwrap())
        );
        let stream = Stream::Right(Box::new(server_stream.unwrap()));
        (Connection::new(stream), client_stream.unwrap())
    }

    #[tokio::test]
    async fn response_in_the_tls_buffer_counts_as_unsent() {
        let (mut connection, _client_stream) = open_tls_connection().await;
        connection.is_keep_alive = true;
        // The client reads nothing. Each response fits in the TLS buffer, so only its flush can block.
        let body = "x".repeat(8 << 10).into();
        loop {
            let send = connection.send_response(create_json_response(&body), false);
            let Some(result) = tokio::task::unconstrained(send).now_or_never() else {
                break;
            };
            assert!(result.unwrap() && !connection.has_unsent_response);
        }
        assert!(connection.has_unsent_response);
    }

    /// Blocks the thread, so that the runtime notices no input meanwhile.
    fn wait_for_socket_input(connection: &Connection) {
        let is_open = connection.create_open_check();
        while is_open() {
            std::thread::yield_now();
        }
    }

    #[tokio::test]
    async fn closing_alert_of_tls_ends_the_input() {
        let (mut connection, mut client_stream) = open_tls_connection().await;
        assert!(!connection.has_input_ended());
        client_stream.get_mut().1.send_close_notify();
        client_stream.flush().await.unwrap();
        wait_for_socket_input(&connection);
        assert!(connection.has_input_ended());
    }

    #[tokio::test]
    async fn check_for_the_end_of_the_input_keeps_a_pipelined_tls_request() {
        let (mut connection, mut client_stream) = open_tls_connection().await;
        let head = b"GET / HTTP/1.1\r\n\r\n";
        client_stream.write_all(head).await.unwrap();
        client_stream.flush().await.unwrap();
        wait_for_socket_input(&connection);
        assert!(!connection.has_input_ended());
        assert_eq!(connection.read_head().await.unwrap().unwrap(), head);
    }
}
