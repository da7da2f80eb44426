//! Reads request bodies within a size limit, a timeout and the node's memory budget, and keeps the CPU work on large
//! ones away from the I/O threads.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use flate2::bufread::{DeflateDecoder, MultiGzDecoder, ZlibDecoder};
use freshdex_core::Error;
use freshdex_flow::{Credit, CreditPool, inherit_account};
use freshdex_runtime::{contain_panic, is_panic_contained};
use http::StatusCode;
use tokio::sync::Semaphore;

use crate::args::ApiArgs;
use crate::budget::create_budget;
use crate::error::ApiError;
use crate::index_permission::IndexPermission;
use crate::protocol::{Connection, RequestHead};

/// Parsing this many bytes of the reference mix takes about 0.1 ms; see `journal/request-parsing.md`.
const MAX_INLINE_BYTES: usize = 128 << 10;
/// Twice the largest JSON tree of a document, which a worker builds for an upsert or a new field.
const MEMORY_PER_WORKER_BYTES: u64 = 1 << 30;
pub const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

/// The memory of one body, which may not exceed `size_limit_bytes`.
pub struct BodyReservation {
    reservation: Credit,
    size_limit_bytes: u64,
}

impl BodyReservation {
    /// Grows the reservation to at least `size_bytes`.
    fn reserve_bytes(&mut self, size_bytes: u64) -> Result<(), ApiError> {
        if size_bytes > self.size_limit_bytes {
            let reason = format!(
                "request body exceeds the limit of {} bytes",
                self.size_limit_bytes
            );
            return Err(ApiError::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                "content_too_long_exception",
                reason,
            ));
        }
        Ok(self.reservation.reserve_bytes(size_bytes)?)
    }
}

pub struct BodyReader {
    budget: Arc<CreditPool>,
    timeout: Duration,
    /// Bounds the threads, and with them the temporary memory, of [`Self::run_sized_work`].
    worker_permits: Arc<Semaphore>,
    /// The same for [`Self::run_slow_work`].
    slow_worker_permits: Arc<Semaphore>,
    /// The same for [`Self::run_definition_work`].
    definition_worker_permits: Arc<Semaphore>,
}

impl BodyReader {
    pub fn new(args: &ApiArgs) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let memory_share_count = (args.memory_bytes / MEMORY_PER_WORKER_BYTES).max(1);
        let worker_count = core_count.div_ceil(2).min(memory_share_count as usize);
        Self {
            budget: create_budget("request bodies", args.max_in_flight_mib),
            timeout: args.body_timeout,
            worker_permits: Semaphore::new(worker_count).into(),
            slow_worker_permits: Semaphore::new(core_count.div_ceil(2)).into(),
            definition_worker_permits: Semaphore::new(worker_count).into(),
        }
    }

    pub fn get_in_flight_bytes(&self) -> u64 {
        self.budget.get_used_bytes()
    }

    /// Returns the decompressed body. The caller keeps the reservation until it has the response.
    ///
    /// `check_prefix` gets the start of a large compressed body, and can refuse it before the rest is decompressed.
    pub async fn read_body(
        &self,
        head: &RequestHead<'_>,
        connection: &mut Connection,
        size_limit_bytes: u64,
        check_prefix: impl AsyncFnOnce(&[u8]) -> Result<(), ApiError>,
    ) -> Result<(Bytes, Option<BodyReservation>), ApiError> {
        if connection.is_body_finished() {
            return Ok((Bytes::new(), None));
        }
        let declared_bytes = connection.get_declared_bytes();
        let create_decoder = select_decoder(head.content_encoding)?;
        let mut reservation = BodyReservation {
            reservation: self.budget.create_credit(None),
            size_limit_bytes,
        };
        reservation.reserve_bytes(declared_bytes)?;
        let bytes = tokio::time::timeout(self.timeout, collect_parts(connection, &mut reservation))
            .await
            .map_err(|_| {
                let reason = format!("request body did not arrive within {:?}", self.timeout);
                ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout_exception", reason)
            })??;
        if bytes.is_empty() {
            return Ok((bytes, None));
        }
        check_content_type(head.content_type.unwrap_or_default())?;
        let Some(create_decoder) = create_decoder else {
            return Ok((bytes, Some(reservation)));
        };
        // The size after decompression is unknown, so only the first step of a small body runs on this thread.
        let compressed_bytes = bytes.len();
        let mut inflater = Inflater {
            decoder: create_decoder(bytes),
            inflated: Vec::new(),
            reservation,
        };
        let inflate_prefix = move || Ok((inflater.inflate_step()?, inflater));
        let (has_remainder, mut inflater) = self
            .run_sized_work(compressed_bytes, inflate_prefix)
            .await?;
        if !has_remainder {
            return Ok(inflater.into_body());
        }
        check_prefix(&inflater.inflated).await?;
        let inflate_remainder = move || {
            while inflater.inflate_step()? {}
            Ok(inflater.into_body())
        };
        self.run_sized_work(usize::MAX, inflate_remainder).await
    }

    /// Runs `work`, whose CPU time is proportional to `size_bytes`: inline if it is short, else on a worker thread.
    pub async fn run_sized_work<T: Send + 'static>(
        &self,
        size_bytes: usize,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        if size_bytes <= MAX_INLINE_BYTES {
            return work();
        }
        run_on_worker(&self.worker_permits, work).await
    }

    /// Runs `work`, which may take seconds, on a worker thread that [`Self::run_sized_work`] does not wait for.
    pub async fn run_slow_work<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        run_on_worker(&self.slow_worker_permits, work).await
    }

    /// Runs `work`, which may compile analyzers, on a worker thread that no search or write waits for. Its time and memory
    /// are limited, but do not follow from the size of the request.
    pub async fn run_definition_work<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        run_on_worker(&self.definition_worker_permits, work).await
    }
}

async fn run_on_worker<T: Send + 'static>(
    permits: &Arc<Semaphore>,
    work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    let permit = permits.clone().acquire_owned().await;
    // The work inherits its caller's panic policy and permission.
    let is_query = is_panic_contained();
    let permission = IndexPermission::get_current();
    let work = move || permission.run_work(work);
    let run_work = move || {
        // The thread continues if its caller is cancelled, so it holds the permit.
        let _permit = permit;
        if is_query {
            contain_panic(work)
        } else {
            Ok(work())
        }
    };
    let result = tokio::task::spawn_blocking(inherit_account(run_work)).await;
    result
        .unwrap_or_else(|error| Err(format!("worker thread failed: {error}")))
        .map_err(Error::internal)?
}

/// Consumes the unread body of a refused request. Closing the socket instead would reset the connection, and a client
/// that is still sending would see an unknown outcome instead of the refusal.
pub async fn discard_body(connection: &mut Connection) {
    _ = tokio::time::timeout(DISCARD_TIMEOUT, connection.discard_body()).await;
}

async fn collect_parts(
    connection: &mut Connection,
    reservation: &mut BodyReservation,
) -> Result<Bytes, ApiError> {
    let mut buffer = Vec::new();
    let create_error =
        |error| ApiError::illegal_argument(format!("cannot read request body: {error}"));
    while let Some(part) = connection.read_body_part().await.map_err(create_error)? {
        reservation.reserve_bytes((buffer.len() + part.len()) as u64)?;
        if buffer.is_empty() && connection.is_body_finished() {
            return Ok(part);
        }
        buffer.extend_from_slice(&part);
    }
    Ok(buffer.into())
}

type Decoder = Box<dyn Read + Send>;
type CreateDecoder = fn(Bytes) -> Decoder;

struct Inflater {
    decoder: Decoder,
    inflated: Vec<u8>,
    reservation: BodyReservation,
}

impl Inflater {
    /// Decompresses and reserves up to [`MAX_INLINE_BYTES`], and returns whether more can follow.
    fn inflate_step(&mut self) -> Result<bool, ApiError> {
        let step_bytes = (self
            .decoder
            .by_ref()
            .take(MAX_INLINE_BYTES as u64)
            .read_to_end(&mut self.inflated))
        .map_err(|error| {
            ApiError::illegal_argument(format!("request body is not valid gzip or zlib: {error}"))
        })?;
        self.reservation.reserve_bytes(self.inflated.len() as u64)?;
        Ok(step_bytes == MAX_INLINE_BYTES)
    }

    fn into_body(self) -> (Bytes, Option<BodyReservation>) {
        (self.inflated.into(), Some(self.reservation))
    }
}

fn select_decoder(content_encoding: Option<&str>) -> Result<Option<CreateDecoder>, ApiError> {
    match content_encoding.map(str::to_ascii_lowercase).as_deref() {
        None | Some("identity") => Ok(None),
        Some("gzip" | "x-gzip") => Ok(Some(|body| Box::new(MultiGzDecoder::new(body.reader())))),
        Some("deflate" | "zlib") => Ok(Some(|body| match body[..] {
            // Some clients omit the header of RFC 1950.
            [method, flags, ..]
                if method & 0x0f != 8 || u16::from_be_bytes([method, flags]) % 31 != 0 =>
            {
                Box::new(DeflateDecoder::new(body.reader()))
            }
            _ => Box::new(ZlibDecoder::new(body.reader())),
        })),
        Some(encoding) => {
            let reason = format!(
                "Content-Encoding [{encoding:.100}] is not supported, expected gzip or deflate"
            );
            Err(ApiError::new(
                StatusCode::UNSUPPORTED_MEDIA_TYPE,
                "illegal_argument_exception",
                reason,
            ))
        }
    }
}

/// Requires a JSON media type, which a web page cannot send to another origin without a CORS preflight.
fn check_content_type(content_type: &str) -> Result<(), ApiError> {
    let media_type = content_type
        .split(';')
        .next()
        .unwrap_or_default()
        .trim_ascii();
    let subtype = media_type.rsplit(['/', '+']).next().unwrap_or_default();
    let is_json = ["json", "x-ndjson", "ndjson"]
        .iter()
        .any(|name| name.eq_ignore_ascii_case(subtype));
    if is_json
        && media_type
            .get(..12)
            .is_some_and(|prefix| prefix.eq_ignore_ascii_case("application/"))
    {
        return Ok(());
    }
    let reason = format!(
        "Content-Type [{content_type:.100}] is not supported, expected application/json or application/x-ndjson"
    );
    Err(ApiError::new(
        StatusCode::NOT_ACCEPTABLE,
        "illegal_argument_exception",
        reason,
    ))
}
