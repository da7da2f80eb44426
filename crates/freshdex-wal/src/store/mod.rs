//! Object store requests that end with a definite answer.
//!
//! Every request is retried until the store answers, and is hedged while it is slow; the caller cancels it by dropping
//! the future. A conditional PUT that reports a conflict may have been beaten by our own earlier attempt, so the
//! object is read back and compared. Callers therefore make the content of each conditional PUT unique.

mod attempts;
mod flows;
mod hedge_budget;
mod key_pacer;
mod limits;
mod pending;
mod put_latency;
mod stalls;
mod tracking;

use std::collections::BTreeSet;
use std::future::{Future, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use freshdex_core::Result;
use freshdex_runtime::{Executor, Pool, Runtime, Time};
use futures::channel::oneshot;
use futures::future::join_all;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    Error as StoreError, Extensions, GetOptions, GetResult, ObjectMeta, ObjectStore, PutMode,
    PutOptions, UpdateVersion,
};
use parking_lot::Mutex;

use self::attempts::{AttemptError, AttemptSchedule, MIN_BYTES_PER_SECOND};
pub use self::flows::FlowBytes;
use self::hedge_budget::HedgeBudget;
pub use self::key_pacer::KEY_WRITE_INTERVAL;
use self::key_pacer::KeyPacer;
pub use self::limits::RequestClass;
use self::limits::RequestLimits;
use self::pending::PendingRequests;
pub use self::put_latency::PutLatency;
use self::put_latency::PutTracker;
pub use self::tracking::{RequestDescriptor, RequestTracker, StoreOperation, TrackedRequest};
use crate::envelope::Record;
use crate::shared_reader::SharedObjectCache;

/// Returns a version that no object has, which makes a condition false.
pub fn create_unused_version() -> UpdateVersion {
    UpdateVersion {
        e_tag: Some("\"ffffffffffffffffffffffffffffffff\"".into()),
        // The generation, on Google Cloud Storage.
        version: Some("1".into()),
    }
}

/// Starts the last part of the path of an object that [`Store::send_put_probe`] may leave behind.
pub const PUT_PROBE_PREFIX: &str = "/put-probe-";

/// The limit of S3 on the keys of one DeleteObjects request.
const MAX_DELETED_KEY_COUNT: usize = 1000;

/// How long a copy of a duplicated PUT can count toward the request limit.
const COPY_TIMEOUT: Duration = Duration::from_secs(3);

/// The duration of a larger PUT shows the bandwidth of a connection, which the other nodes' small PUTs are no reference
/// for. Its further bytes count as latency only below this rate.
const LARGE_PUT_BYTES: usize = 1 << 20;
const LARGE_PUT_BYTES_PER_SECOND: f64 = 250e3;

/// A value together with the store's version of the object that holds it.
#[derive(Clone, Debug)]
pub struct Versioned<T> {
    pub value: T,
    pub version: UpdateVersion,
}

/// The result of a conditional PUT.
#[derive(Debug)]
pub enum PutOutcome<T> {
    Written(UpdateVersion),
    /// The object holds this other content, or was deleted.
    Conflict(Option<Versioned<T>>),
}

/// Counts attempts, including retries and hedges.
#[derive(Default)]
pub struct StoreCounters {
    pub put_requests: AtomicU64,
    pub put_bytes: FlowBytes,
    pub get_requests: AtomicU64,
    pub get_bytes: FlowBytes,
    pub hedged_requests: AtomicU64,
    pub failed_requests: AtomicU64,
    pending_requests: PendingRequests,
    key_pacer: KeyPacer,
    last_answer_micros: AtomicU64,
    last_warning_micros: AtomicU64,
}

/// A request extension that asks the HTTP client to spread a body evenly over time.
#[derive(Clone, Copy, Debug)]
pub struct PacingRate {
    pub bytes_per_second: f64,
}

type DenialObserver = dyn Fn(String) + Send + Sync;
type RestartObserver = dyn Fn() + Send + Sync;

/// A set of object stores that share one key space, partitioned by the hash of the key.
#[derive(Clone)]
pub struct Store {
    endpoints: Arc<[Arc<dyn ObjectStore>]>,
    runtime: Runtime,
    counters: Arc<StoreCounters>,
    median_put_micros: Arc<AtomicU64>,
    put_tracker: Arc<PutTracker>,
    pending_reads: Arc<RequestTracker>,
    pending_writes: Arc<RequestTracker>,
    job_requests: Option<Arc<RequestTracker>>,
    hedge_budget: Arc<HedgeBudget>,
    limits: Arc<RequestLimits>,
    pub(crate) shared_objects: Arc<SharedObjectCache>,
    class: RequestClass,
    pacing_rate: Option<PacingRate>,
    denial_observer: Option<Arc<DenialObserver>>,
    restart_observer: Option<Arc<RestartObserver>>,
    limits_key_writes: bool,
}

impl Store {
    /// `endpoints` must not be empty and must not retry by themselves. Their `NotFound` must mean `NoSuchKey`,
    /// and their refusal of a PUT for the limit per key should be `AlreadyExists`.
    pub fn new(
        endpoints: Vec<Arc<dyn ObjectStore>>,
        runtime: Runtime,
        counters: Arc<StoreCounters>,
    ) -> Self {
        Self {
            endpoints: endpoints.into(),
            runtime,
            counters,
            median_put_micros: Arc::new(AtomicU64::new(50_000)),
            put_tracker: Arc::default(),
            pending_reads: Arc::default(),
            pending_writes: Arc::default(),
            job_requests: None,
            hedge_budget: Arc::new(HedgeBudget::new()),
            limits: Arc::new(RequestLimits::new()),
            shared_objects: Arc::default(),
            class: RequestClass::General,
            pacing_rate: None,
            denial_observer: None,
            restart_observer: None,
            limits_key_writes: false,
        }
    }

    /// With `limits_key_writes`, a PUT waits for [`KEY_WRITE_INTERVAL`] after the last one to its key by any store with
    /// the same counters.
    pub fn with_key_write_limit(self, limits_key_writes: bool) -> Self {
        Self {
            limits_key_writes,
            ..self
        }
    }

    /// Returns the least time between two writes to one key, which is zero on most stores.
    pub fn get_key_write_interval(&self) -> Duration {
        KEY_WRITE_INTERVAL * u32::from(self.limits_key_writes)
    }

    async fn wait_for_key(&self, path: &str) {
        while self.limits_key_writes
            && let Some(delay) = (self.counters.key_pacer).find_delay(path, self.runtime.get_time())
        {
            self.runtime.sleep(delay).await;
        }
    }

    fn record_key_write(&self, path: &str) {
        if self.limits_key_writes {
            (self.counters.key_pacer).record_write(path, self.runtime.get_time());
        }
    }

    /// Returns the same store, with requests that count toward the limit of `class`.
    pub fn with_class(&self, class: RequestClass) -> Self {
        Self {
            class,
            ..self.clone()
        }
    }

    /// Returns the same store, with each upload and download limited to `pacing_rate`.
    pub fn with_pacing_rate(&self, pacing_rate: Option<PacingRate>) -> Self {
        Self {
            pacing_rate,
            ..self.clone()
        }
    }

    /// Returns the same store, which passes the error of each attempt that gets 401 or 403 to `observer`, and retries.
    pub fn with_denial_observer(&self, observer: impl Fn(String) + Send + Sync + 'static) -> Self {
        Self {
            denial_observer: Some(Arc::new(observer)),
            ..self.clone()
        }
    }

    /// Returns the same store, which calls `observer` whenever the oldest running attempt of a request fails. The failure
    /// of a later attempt does not count, because the request can still end with the answer to the oldest one.
    pub fn with_restart_observer(&self, observer: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            restart_observer: Some(Arc::new(observer)),
            ..self.clone()
        }
    }

    /// Returns the same store, with requests that count toward neither its latency nor its pending reads and writes.
    pub fn without_tracking(&self) -> Self {
        Self {
            put_tracker: Arc::default(),
            pending_reads: Arc::default(),
            pending_writes: Arc::default(),
            ..self.clone()
        }
    }

    fn create_extensions(&self) -> Extensions {
        let mut extensions = Extensions::new();
        if let Some(rate) = self.pacing_rate {
            extensions.insert(rate);
        }
        extensions
    }

    /// Returns one store per endpoint, for objects that every endpoint holds.
    pub fn split_endpoints(&self) -> Vec<Self> {
        self.endpoints
            .iter()
            .map(|endpoint| Self {
                endpoints: Arc::new([endpoint.clone()]),
                ..self.clone()
            })
            .collect()
    }

    /// Returns the endpoint that holds `path`, unless that holds `other_path` too.
    pub fn find_separate_endpoint(&self, path: &str, other_path: &str) -> Option<Self> {
        let index = self.route_path(path);
        (index != self.route_path(other_path)).then(|| self.split_endpoints().swap_remove(index))
    }

    /// Encodes or decodes an object of about `size_bytes`, without blocking the caller's thread for long.
    pub async fn run_codec<T: Send + 'static>(
        &self,
        size_bytes: usize,
        codec: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        const MAX_INLINE_BYTES: usize = 1 << 20;
        match size_bytes > MAX_INLINE_BYTES {
            true => self.runtime.run_job(Pool::Catalog, codec).await,
            false => codec(),
        }
    }

    pub fn get_counters(&self) -> &StoreCounters {
        &self.counters
    }

    /// Returns when any request last received an answer other than a failure.
    pub fn get_last_answer_time(&self) -> Time {
        Duration::from_micros(self.counters.last_answer_micros.load(Relaxed))
    }

    /// Returns for how long requests have been sent without any answer, or zero if none is pending.
    pub fn get_wait_duration(&self) -> Duration {
        let start_time = self.counters.pending_requests.find_wait_start();
        start_time.map_or(Duration::ZERO, |time| self.runtime.get_elapsed(time))
    }

    /// Covers this store and its clones.
    pub fn get_put_latency(&self) -> PutLatency {
        self.put_tracker.get_latency(self.runtime.get_time())
    }

    /// Makes a single attempt at a PUT with a false `If-Match`, and returns whether the store has answered it.
    ///
    /// Some stores ignore that condition for an absent object. The PUT therefore repeats the `stored` content of `path`.
    /// Without that, it goes to an unused path in the same directory and on the same endpoint, which is deleted again.
    pub async fn send_put_probe(&self, path: &str, stored: Option<Bytes>) -> bool {
        let directory = path.rsplit_once('/').map_or("", |(directory, _)| directory);
        let unused_path = (0..)
            .map(|number| format!("{directory}{PUT_PROBE_PREFIX}{number}"))
            .find(|candidate| self.route_path(candidate) == self.route_path(path))
            .filter(|_| stored.is_none());
        let mode = PutMode::Update(create_unused_version());
        let (path, content) = (
            unused_path.as_deref().unwrap_or(path),
            stored.unwrap_or_default(),
        );
        let result = self.send_put(path, &content, mode).await;
        if let Ok(Some(_)) = result {
            self.delete_objects(unused_path.as_slice()).await;
        }
        result.is_ok()
    }

    /// Returns the GETs and LISTs of this store and its clones.
    pub fn get_pending_reads(&self) -> &RequestTracker {
        &self.pending_reads
    }

    /// Like [`Self::get_pending_reads`], for PUTs.
    pub fn get_pending_writes(&self) -> &RequestTracker {
        &self.pending_writes
    }

    /// Returns since when the oldest PUT of this store and its clones has been due, retries included.
    pub fn find_put_wait_start(&self) -> Option<Time> {
        self.put_tracker.find_oldest_start_time()
    }

    fn get_put_due_time(&self, size_bytes: usize) -> Time {
        let excess_bytes = size_bytes.saturating_sub(LARGE_PUT_BYTES);
        let transfer_time = Duration::from_secs_f64(
            size_bytes as f64 / MIN_BYTES_PER_SECOND
                + excess_bytes as f64 / LARGE_PUT_BYTES_PER_SECOND,
        );
        self.runtime.get_time() + transfer_time
    }

    /// Returns the position of the endpoint that holds `path`.
    pub fn route_path(&self, path: &str) -> usize {
        crc32fast::hash(path.as_bytes()) as usize % self.endpoints.len()
    }

    /// Reads an object. `expected_bytes` only affects hedging.
    ///
    /// `None` means that the store reports no such key, which does not prove that the object never existed.
    pub async fn get_object(&self, path: &str, expected_bytes: usize) -> Option<Versioned<Bytes>> {
        let attempt = || self.send_get(path).err_into();
        let schedule = self.get_schedule(expected_bytes);
        let object = self
            .run_read(StoreOperation::Get, path, schedule, attempt)
            .await?;
        self.hedge_budget.record_request(object.value.len());
        Some(object)
    }

    async fn start_get(&self, path: &str) -> object_store::Result<Option<GetResult>> {
        self.counters.get_requests.fetch_add(1, Relaxed);
        let endpoint = &self.endpoints[self.route_path(path)];
        let options = GetOptions {
            extensions: self.create_extensions(),
            ..GetOptions::default()
        };
        match endpoint.get_opts(&Path::from(path), options).await {
            Err(StoreError::NotFound { .. }) => Ok(None),
            response => response.map(Some),
        }
    }

    async fn send_get(&self, path: &str) -> object_store::Result<Option<Versioned<Bytes>>> {
        let Some(response) = self.start_get(path).await? else {
            return Ok(None);
        };
        let version = UpdateVersion {
            e_tag: response.meta.e_tag.clone(),
            version: response.meta.version.clone(),
        };
        let value = response.bytes().await?;
        self.counters.get_bytes.record_object(path, value.len());
        Ok(Some(Versioned { value, version }))
    }

    /// Returns when an object was written, by the store's clock.
    pub async fn get_modification_time(&self, path: &str) -> Option<SystemTime> {
        let attempt = || self.start_get(path).err_into();
        let read = self.run_read(StoreOperation::Get, path, self.get_schedule(0), attempt);
        Some(read.await?.meta.last_modified.into())
    }

    /// Writes an object whose path is never written with other content.
    pub async fn put_object(&self, path: &str, content: Bytes) {
        let attempt = || async {
            let version = self.send_put(path, &content, PutMode::Overwrite).await?;
            version.ok_or(AttemptError::Contended)
        };
        self.wait_for_key(path).await;
        self.run_put(path, content.len(), attempt).await;
        self.record_key_write(path);
    }

    /// Writes an object that nobody reads, to measure the store. A refusal for the limit per key is an answer too.
    pub async fn put_probe_object(&self, path: &str, content: Bytes) {
        let attempt = || async {
            let version = self.send_put(path, &content, PutMode::Overwrite).await?;
            let is_answered = version.is_some() || self.limits_key_writes;
            is_answered.then_some(()).ok_or(AttemptError::Contended)
        };
        self.run_put(path, content.len(), attempt).await;
    }

    /// Writes an object if its version is `expected`; `None` expects it to be absent.
    pub async fn put_object_if(
        &self,
        path: &str,
        content: Bytes,
        expected: Option<&UpdateVersion>,
    ) -> PutOutcome<Bytes> {
        self.wait_for_key(path).await;
        let (outcome, _) = self.put_and_read_back(path, content, expected).await;
        if matches!(outcome, PutOutcome::Written(_)) {
            self.record_key_write(path);
        }
        outcome
    }

    /// Like [`Self::put_object_if`] for a key that is written once, and also returns whether the outcome is from a read after a conflict.
    pub(crate) async fn put_and_read_back(
        &self,
        path: &str,
        content: Bytes,
        expected: Option<&UpdateVersion>,
    ) -> (PutOutcome<Bytes>, bool) {
        let mode = expected.cloned().map_or(PutMode::Create, PutMode::Update);
        let attempt = || async {
            match self.send_put(path, &content, mode.clone()).await? {
                Some(version) => Ok((PutOutcome::Written(version), false)),
                None => Ok((self.resolve_conflict(path, &content, expected).await?, true)),
            }
        };
        self.run_put(path, content.len(), attempt).await
    }

    async fn run_put<T, F>(&self, path: &str, size_bytes: usize, attempt: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let descriptor = RequestDescriptor::new(StoreOperation::Put, path, size_bytes);
        let _job_guard = self.track_job_request(&descriptor);
        let _permit = self.limits.acquire_permit(self.class, path).await;
        let start_time = self.runtime.get_time();
        self.hedge_budget.record_request(size_bytes);
        let schedule = self.get_schedule(size_bytes);
        let due_time = self.get_put_due_time(size_bytes);
        let pending = self.put_tracker.start_put(due_time);
        let _guard = self
            .pending_writes
            .track_request(descriptor, start_time, due_time);
        let outcome = self.run_attempts(path, schedule, attempt).await;
        pending.finish_put(self.runtime.get_time());
        self.record_put_latency(self.runtime.get_elapsed(start_time));
        outcome
    }

    /// Returns `None` if the store reports a conflict.
    async fn send_put(
        &self,
        path: &str,
        content: &Bytes,
        mode: PutMode,
    ) -> object_store::Result<Option<UpdateVersion>> {
        self.counters.put_requests.fetch_add(1, Relaxed);
        self.counters.put_bytes.record_object(path, content.len());
        let is_update = matches!(mode, PutMode::Update(_));
        let options = PutOptions {
            mode,
            extensions: self.create_extensions(),
            ..PutOptions::default()
        };
        match self.endpoints[self.route_path(path)]
            .put_opts(&Path::from(path), content.clone().into(), options)
            .await
        {
            Err(StoreError::AlreadyExists { .. } | StoreError::Precondition { .. }) => Ok(None),
            // Only the S3 client reports an absent object as a failed precondition.
            Err(StoreError::NotFound { .. }) if is_update => Ok(None),
            result => Ok(Some(result?.into())),
        }
    }

    /// Reads an object back after its conditional PUT has reported a conflict.
    async fn resolve_conflict(
        &self,
        path: &str,
        content: &Bytes,
        expected: Option<&UpdateVersion>,
    ) -> Result<PutOutcome<Bytes>, AttemptError> {
        // MinIO closes the connection after a conflict, so only a repeated GET succeeds, and not a repeated PUT.
        let attempt = || self.send_get(path).err_into();
        let schedule = self.get_schedule(content.len());
        match self.run_attempts(path, schedule, attempt).await {
            Some(current) if current.value == content => Ok(PutOutcome::Written(current.version)),
            current if current.as_ref().map(|current| &current.version) == expected => {
                Err(AttemptError::Contended)
            }
            current => Ok(PutOutcome::Conflict(current)),
        }
    }

    /// Like [`Self::put_and_read_back`] for an absent object, but starts with two PUTs at once, of which one may be slow.
    pub(crate) async fn create_object_twice(
        &self,
        path: &str,
        content: Bytes,
    ) -> (PutOutcome<Bytes>, bool) {
        let send_copy = || {
            let (sender, receiver) = oneshot::channel();
            // A task of its own lets the slower copy finish, because cancelling a request closes its connection.
            let put = self
                .clone()
                .put_copy(path.to_owned(), content.clone(), sender);
            self.runtime
                .spawn_task(Executor::Control, put.map(drop).boxed());
            receiver
        };
        let mut versions = FuturesUnordered::from_iter([send_copy(), send_copy()])
            .filter_map(|sent| ready(sent.ok()));
        let timeout = self.get_schedule(content.len()).hedge_delay;
        match self
            .runtime
            .run_with_timeout(timeout, versions.next())
            .await
            .flatten()
        {
            Some((version, is_read_back)) => (PutOutcome::Written(version), is_read_back),
            None => self.put_and_read_back(path, content, None).await,
        }
    }

    /// Tries once to create an object, and sends its version if it then holds `content`.
    async fn put_copy(
        self,
        path: String,
        content: Bytes,
        sender: oneshot::Sender<(UpdateVersion, bool)>,
    ) -> Option<()> {
        let _permit = self.limits.acquire_permit(self.class, &path).await;
        let start_time = self.runtime.get_time();
        let put = self.send_put(&path, &content, PutMode::Create);
        let answer = self.runtime.run_with_timeout(COPY_TIMEOUT, put).await?;
        let mut version = answer.ok()?;
        self.record_answer();
        self.record_put_latency(self.runtime.get_elapsed(start_time));
        // The copy that created the object can be the slow one.
        let is_read_back = version.is_none();
        if is_read_back && !sender.is_canceled() {
            let timeout = self.get_schedule(content.len()).hedge_delay;
            let read = self.runtime.run_with_timeout(timeout, self.send_get(&path));
            let current = read.await?.ok()??;
            version = (current.value == content).then_some(current.version);
        }
        sender.send((version?, is_read_back)).ok()
    }

    /// Reads and decodes a record.
    pub async fn get_record<T: Record>(&self, path: &str) -> Result<Option<Versioned<T>>> {
        decode_versioned(path, self.get_object(path, 0).await)
    }

    /// Writes a record if its version is `expected`; `None` expects it to be absent.
    pub async fn put_record_if<T: Record>(
        &self,
        path: &str,
        record: &T,
        expected: Option<&UpdateVersion>,
    ) -> Result<PutOutcome<T>> {
        Ok(
            match self
                .put_object_if(path, record.encode_record(), expected)
                .await
            {
                PutOutcome::Written(version) => PutOutcome::Written(version),
                PutOutcome::Conflict(current) => {
                    PutOutcome::Conflict(decode_versioned(path, current)?)
                }
            },
        )
    }

    /// Lists the path and size of every object below `directory`, in no particular order.
    pub async fn list_objects(&self, directory: &str) -> Vec<(String, u64)> {
        let prefix = Path::from(directory);
        self.list_endpoints(directory, None, |endpoint| endpoint.list(Some(&prefix)))
            .await
    }

    /// Like [`Self::list_objects`], for the paths that sort after `offset`.
    pub async fn list_objects_after(&self, directory: &str, offset: &str) -> Vec<(String, u64)> {
        let prefix = Path::from(directory);
        let list_endpoint = |endpoint: &dyn ObjectStore| {
            endpoint.list_with_offset(Some(&prefix), &Path::from(offset))
        };
        let mut objects = self
            .list_endpoints(directory, Some(offset), list_endpoint)
            .await;
        // Azurite ignores the offset.
        objects.retain(|(path, _)| path.as_str() > offset);
        objects
    }

    async fn list_endpoints(
        &self,
        directory: &str,
        offset: Option<&str>,
        list_endpoint: impl Fn(&dyn ObjectStore) -> BoxStream<'static, object_store::Result<ObjectMeta>>,
    ) -> Vec<(String, u64)> {
        let list_endpoint = &list_endpoint;
        let requests = self.endpoints.iter().map(|endpoint| {
            let attempt = move || list_endpoint(endpoint).try_collect::<Vec<_>>().err_into();
            let offset = offset.map(str::to_owned);
            let operation = StoreOperation::ListObjects { offset };
            self.run_read(operation, directory, AttemptSchedule::LIST, attempt)
        });
        let objects = join_all(requests).await.into_iter().flatten();
        objects
            .map(|object| (object.location.into(), object.size))
            .collect()
    }

    /// Lists the names of the directories directly below `directory`, possibly with duplicates.
    pub async fn list_directories(&self, directory: &str) -> Vec<String> {
        let prefix = Path::from(directory);
        let mut names = Vec::new();
        for endpoint in self.endpoints.iter() {
            let attempt = || endpoint.list_with_delimiter(Some(&prefix)).err_into();
            let listed = self
                .run_read(
                    StoreOperation::ListDirectories,
                    directory,
                    AttemptSchedule::LIST,
                    attempt,
                )
                .await;
            names.extend(
                listed
                    .common_prefixes
                    .iter()
                    .filter_map(Path::filename)
                    .map(str::to_owned),
            );
        }
        names
    }

    /// Deletes objects. A missing object is not an error.
    pub async fn delete_objects(&self, paths: &[String]) {
        self.delete_objects_before(paths, Time::MAX).await;
    }

    /// Like [`Self::delete_objects`], but starts no attempt after `deadline`. Returns whether all objects are deleted.
    ///
    /// A process that was paused past its deadline thus does not act on what it knew before.
    pub async fn delete_objects_before(&self, paths: &[String], deadline: Time) -> bool {
        for (endpoint_index, endpoint) in self.endpoints.iter().enumerate() {
            let own_paths: Vec<_> = paths
                .iter()
                .filter(|path| self.route_path(path) == endpoint_index)
                .map(|path| Path::from(path.as_str()))
                .collect();
            for chunk in own_paths.chunks(MAX_DELETED_KEY_COUNT) {
                let remaining_paths = Mutex::new(chunk.iter().cloned().collect());
                let attempt = || async {
                    if self.runtime.get_time() >= deadline {
                        return Ok(false);
                    }
                    send_delete(endpoint, &remaining_paths).await?;
                    Ok(true)
                };
                let request = self.run_request(chunk[0].as_ref(), AttemptSchedule::DELETE, attempt);
                if !request.await {
                    return false;
                }
            }
        }
        true
    }
}

/// DeleteObjects reports a result for each key, so `remaining_paths` keeps only those that failed.
async fn send_delete(
    endpoint: &dyn ObjectStore,
    remaining_paths: &Mutex<BTreeSet<Path>>,
) -> object_store::Result<()> {
    let paths = remaining_paths.lock().clone();
    let mut results = endpoint.delete_stream(stream::iter(paths).map(Ok).boxed());
    let mut outcome = Ok(());
    while let Some(result) = results.next().await {
        match result {
            Ok(path) => drop(remaining_paths.lock().take(&path)),
            Err(StoreError::NotFound { .. }) => {}
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

fn decode_versioned<T: Record>(
    path: &str,
    object: Option<Versioned<Bytes>>,
) -> Result<Option<Versioned<T>>> {
    let Some(Versioned { value, version }) = object else {
        return Ok(None);
    };
    Ok(Some(Versioned {
        value: T::decode_record(path, &value)?,
        version,
    }))
}
