//! Object store requests that end with a definite answer.
//!
//! Every request is retried until the store answers, and is hedged while it is slow; the caller cancels it by dropping
//! the future. A conditional PUT that reports a conflict may have been beaten by our own earlier attempt, so the
//! object is read back and compared. Callers therefore make the content of each conditional PUT unique.

use std::future::{Future, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::Result;
use freshdex_runtime::{Executor, Runtime, Time};
use futures::channel::oneshot;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error as StoreError, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};

use crate::envelope::Record;
use crate::hedge_budget::HedgeBudget;

const MAX_CONCURRENT_ATTEMPTS: usize = 4;
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(40);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// The hedge delay grows with the object's size at this rate.
const MIN_BYTES_PER_SECOND: f64 = 16e6;
/// A request with a longer hedge delay moves much data or meets a slow store, and copies would add to the congestion.
/// It has at most two attempts at a time, and the delay doubles whenever one is replaced.
const BULK_HEDGE_DELAY: Duration = Duration::from_millis(400);
const MAX_BULK_HEDGE_DELAY: Duration = Duration::from_secs(16);
/// Without a budget, a request is still repeated after this many hedge delays, because its connection may be dead.
const MAX_DENIED_HEDGE_COUNT: u32 = 8;
/// A LIST or a bulk DELETE is a series of requests.
const SERIES_HEDGE_DELAY: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(2);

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
    pub put_bytes: AtomicU64,
    pub get_requests: AtomicU64,
    pub get_bytes: AtomicU64,
    pub hedged_requests: AtomicU64,
    pub failed_requests: AtomicU64,
    last_answer_micros: AtomicU64,
    last_warning_micros: AtomicU64,
}

/// A set of object stores that share one key space, partitioned by the hash of the key.
#[derive(Clone)]
pub struct Store {
    endpoints: Arc<[Arc<dyn ObjectStore>]>,
    runtime: Runtime,
    counters: Arc<StoreCounters>,
    median_put_micros: Arc<AtomicU64>,
    hedge_budget: Arc<HedgeBudget>,
}

impl Store {
    /// `endpoints` must not be empty, and must not retry by themselves.
    pub fn new(
        endpoints: Vec<Arc<dyn ObjectStore>>,
        runtime: Runtime,
        counters: Arc<StoreCounters>,
    ) -> Self {
        let (median_put_micros, hedge_budget) = (
            Arc::new(AtomicU64::new(50_000)),
            Arc::new(HedgeBudget::new()),
        );
        Self {
            endpoints: endpoints.into(),
            runtime,
            counters,
            median_put_micros,
            hedge_budget,
        }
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

    pub fn get_counters(&self) -> &StoreCounters {
        &self.counters
    }

    /// Returns when any request last received an answer other than a failure.
    pub fn get_last_answer_time(&self) -> Time {
        Duration::from_micros(self.counters.last_answer_micros.load(Relaxed))
    }

    fn route_path(&self, path: &str) -> usize {
        crc32fast::hash(path.as_bytes()) as usize % self.endpoints.len()
    }

    /// Reads an object, or returns `None` if it does not exist. `expected_bytes` only affects hedging.
    pub async fn get_object(&self, path: &str, expected_bytes: usize) -> Option<Versioned<Bytes>> {
        let (endpoint, location) = (&self.endpoints[self.route_path(path)], Path::from(path));
        let attempt = || async {
            self.counters.get_requests.fetch_add(1, Relaxed);
            let response = match endpoint.get(&location).await {
                Err(StoreError::NotFound { .. }) => return Ok(None),
                response => response?,
            };
            let version = UpdateVersion {
                e_tag: response.meta.e_tag.clone(),
                version: response.meta.version.clone(),
            };
            let value = response.bytes().await?;
            self.counters
                .get_bytes
                .fetch_add(value.len() as u64, Relaxed);
            Ok(Some(Versioned { value, version }))
        };
        let object = self
            .run_hedged(
                path,
                expected_bytes,
                self.get_hedge_delay(expected_bytes),
                attempt,
            )
            .await?;
        self.hedge_budget.record_request(object.value.len());
        Some(object)
    }

    /// Writes an object whose path is never written with other content.
    pub async fn put_object(&self, path: &str, content: Bytes) {
        while self
            .send_put(path, &content, PutMode::Overwrite)
            .await
            .is_none()
        {
            self.runtime.sleep(MAX_RETRY_DELAY).await;
        }
    }

    /// Writes an object if its version is `expected`; `None` expects it to be absent.
    pub async fn put_object_if(
        &self,
        path: &str,
        content: Bytes,
        expected: Option<&UpdateVersion>,
    ) -> PutOutcome<Bytes> {
        let mode = expected.cloned().map_or(PutMode::Create, PutMode::Update);
        loop {
            if let Some(version) = self.send_put(path, &content, mode.clone()).await {
                return PutOutcome::Written(version);
            }
            match self.get_object(path, content.len()).await {
                Some(current) if current.value == content => {
                    return PutOutcome::Written(current.version);
                }
                // A 409 reports a concurrent request, which may not have changed the object.
                current if current.as_ref().map(|current| &current.version) == expected => {
                    self.runtime.sleep(MIN_HEDGE_DELAY).await;
                }
                current => return PutOutcome::Conflict(current),
            }
        }
    }

    /// Returns `None` if the store reports a conflict.
    async fn send_put(&self, path: &str, content: &Bytes, mode: PutMode) -> Option<UpdateVersion> {
        let attempt = || self.attempt_put(path, content.clone(), mode.clone());
        let start_time = self.runtime.get_time();
        self.hedge_budget.record_request(content.len());
        let version = self
            .run_hedged(
                path,
                content.len(),
                self.get_hedge_delay(content.len()),
                attempt,
            )
            .await;
        self.record_put_latency(self.runtime.get_elapsed(start_time));
        version
    }

    async fn attempt_put(
        &self,
        path: &str,
        content: Bytes,
        mode: PutMode,
    ) -> object_store::Result<Option<UpdateVersion>> {
        self.counters.put_requests.fetch_add(1, Relaxed);
        self.counters
            .put_bytes
            .fetch_add(content.len() as u64, Relaxed);
        match self.endpoints[self.route_path(path)]
            .put_opts(&Path::from(path), content.into(), mode.into())
            .await
        {
            Err(StoreError::AlreadyExists { .. } | StoreError::Precondition { .. }) => Ok(None),
            result => Ok(Some(result?.into())),
        }
    }

    /// Like [`Self::put_object_if`] for an absent object, but starts with two PUTs at once, of which one may be slow.
    pub(crate) async fn create_object_twice(
        &self,
        path: &str,
        content: Bytes,
    ) -> PutOutcome<Bytes> {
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
        let timeout = self.get_hedge_delay(content.len());
        match self
            .runtime
            .run_with_timeout(timeout, versions.next())
            .await
            .flatten()
        {
            Some(version) => PutOutcome::Written(version),
            None => self.put_object_if(path, content, None).await,
        }
    }

    /// Tries once to create an object, and sends its version if it then holds `content`.
    async fn put_copy(
        self,
        path: String,
        content: Bytes,
        sender: oneshot::Sender<UpdateVersion>,
    ) -> Option<()> {
        let start_time = self.runtime.get_time();
        let mut version = self
            .attempt_put(&path, content.clone(), PutMode::Create)
            .await
            .ok()?;
        self.record_answer();
        self.record_put_latency(self.runtime.get_elapsed(start_time));
        // The copy that created the object can be the slow one.
        if version.is_none() && !sender.is_canceled() {
            let read = self.get_object(&path, content.len());
            let current = self
                .runtime
                .run_with_timeout(self.get_hedge_delay(content.len()), read)
                .await??;
            version = (current.value == content).then_some(current.version);
        }
        sender.send(version?).ok()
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
        let mut objects = Vec::new();
        for endpoint in self.endpoints.iter() {
            let attempt = || endpoint.list(Some(&prefix)).try_collect::<Vec<_>>();
            let listed = self
                .run_hedged(directory, 0, SERIES_HEDGE_DELAY, attempt)
                .await;
            objects.extend(
                listed
                    .into_iter()
                    .map(|object| (object.location.into(), object.size)),
            );
        }
        objects
    }

    /// Lists the names of the directories directly below `directory`, possibly with duplicates.
    pub async fn list_directories(&self, directory: &str) -> Vec<String> {
        let prefix = Path::from(directory);
        let mut names = Vec::new();
        for endpoint in self.endpoints.iter() {
            let attempt = || endpoint.list_with_delimiter(Some(&prefix));
            let listed = self
                .run_hedged(directory, 0, SERIES_HEDGE_DELAY, attempt)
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
        for (endpoint_index, endpoint) in self.endpoints.iter().enumerate() {
            let own_paths: Vec<_> = paths
                .iter()
                .filter(|path| self.route_path(path) == endpoint_index)
                .collect();
            for chunk in own_paths.chunks(1000) {
                let attempt = || async {
                    let locations: Vec<_> = chunk
                        .iter()
                        .map(|path| Ok(Path::from(path.as_str())))
                        .collect();
                    let mut results =
                        endpoint.delete_stream(futures::stream::iter(locations).boxed());
                    while let Some(result) = results.next().await {
                        if !matches!(result, Err(StoreError::NotFound { .. })) {
                            result?;
                        }
                    }
                    Ok(())
                };
                self.run_hedged(chunk[0], 0, SERIES_HEDGE_DELAY, attempt)
                    .await;
            }
        }
    }

    /// A request is hedged at 1.8 times the median PUT latency: 90 ms when latency is uniform in 20-80 ms.
    fn get_hedge_delay(&self, size_bytes: usize) -> Duration {
        let median = Duration::from_micros(self.median_put_micros.load(Relaxed));
        median.mul_f64(1.8).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
            + Duration::from_secs_f64(size_bytes as f64 / MIN_BYTES_PER_SECOND)
    }

    /// Moves the estimate by a fixed fraction toward the sample, which converges to the median whatever the tail is.
    fn record_put_latency(&self, latency: Duration) {
        let median = self.median_put_micros.load(Relaxed);
        let step = median / 128 + 1;
        let is_slower = latency.as_micros() > u128::from(median);
        self.median_put_micros.store(
            if is_slower {
                median + step
            } else {
                median.saturating_sub(step)
            },
            Relaxed,
        );
    }

    /// Starts attempts until one succeeds: after a backoff when one fails, after `hedge_delay` when none answers.
    async fn run_hedged<T, F>(
        &self,
        path: &str,
        size_bytes: usize,
        mut hedge_delay: Duration,
        start_attempt: impl Fn() -> F,
    ) -> T
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let is_bulk = hedge_delay >= BULK_HEDGE_DELAY;
        let (attempt_limit, delay_limit) = if is_bulk {
            (2, MAX_BULK_HEDGE_DELAY)
        } else {
            (MAX_CONCURRENT_ATTEMPTS, MAX_RETRY_DELAY * 2)
        };
        let mut attempts = vec![Box::pin(start_attempt())];
        let mut timer = self.runtime.sleep(hedge_delay);
        let (mut retry_delay, mut denied_count) = (Duration::from_millis(5), 0);
        std::future::poll_fn(|context| {
            loop {
                let finished = attempts
                    .iter_mut()
                    .enumerate()
                    .find_map(|(index, attempt)| match attempt.poll_unpin(context) {
                        Poll::Ready(result) => Some((index, result)),
                        Poll::Pending => None,
                    });
                match finished {
                    Some((_, Ok(value))) => {
                        self.record_answer();
                        return Poll::Ready(value);
                    }
                    Some((index, Err(error))) => {
                        drop(attempts.remove(index));
                        self.report_failure(path, &error);
                        timer = self.runtime.sleep(retry_delay);
                        retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
                    }
                    None => {
                        std::task::ready!(timer.poll_unpin(context));
                        let is_hedge = !attempts.is_empty();
                        if is_hedge
                            && denied_count < MAX_DENIED_HEDGE_COUNT
                            && !self.hedge_budget.charge_hedge(size_bytes)
                        {
                            (denied_count, timer) =
                                (denied_count + 1, self.runtime.sleep(hedge_delay));
                            continue;
                        }
                        denied_count = 0;
                        self.counters
                            .hedged_requests
                            .fetch_add(u64::from(is_hedge), Relaxed);
                        if attempts.len() == attempt_limit {
                            // The first attempt stays, so that a store that is slow for every request still answers.
                            drop(attempts.remove(1));
                            hedge_delay = hedge_delay.max((hedge_delay * 2).min(delay_limit));
                        }
                        attempts.push(Box::pin(start_attempt()));
                        timer = self.runtime.sleep(hedge_delay);
                    }
                }
            }
        })
        .await
    }

    fn record_answer(&self) {
        self.counters
            .last_answer_micros
            .store(self.runtime.get_time().as_micros() as u64, Relaxed);
    }

    fn report_failure(&self, path: &str, error: &StoreError) {
        self.counters.failed_requests.fetch_add(1, Relaxed);
        let last_warning_time =
            Duration::from_micros(self.counters.last_warning_micros.load(Relaxed));
        if self.runtime.get_elapsed(last_warning_time) >= WARNING_INTERVAL {
            self.counters
                .last_warning_micros
                .store(self.runtime.get_time().as_micros() as u64, Relaxed);
            tracing::warn!(path, %error, "object store request failed; retrying");
        }
    }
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
