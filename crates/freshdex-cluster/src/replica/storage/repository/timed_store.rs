//! Store requests that end. A [`Store`] repeats every failed attempt, also for a bucket that is gone or denies access.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::{Error, ErrorKind, Result};
use freshdex_runtime::Runtime;
use freshdex_wal::envelope::Record;
use freshdex_wal::store::PutOutcome;
use freshdex_wal::{Store, Versioned};
use object_store::UpdateVersion;
use parking_lot::Mutex;

use crate::replica::storage::files::create_missing_error;

/// A request fails after this time if attempts at its store have failed meanwhile.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(20);
/// Without failed attempts, a request may be a long listing, or a chunk on a slow link.
const SILENCE_TIMEOUT: Duration = Duration::from_mins(5);
/// The limit of S3 on the keys of one request.
const MAX_DELETED_KEY_COUNT: usize = 1000;

#[derive(Clone)]
pub(in crate::replica::storage) struct TimedStore {
    store: Store,
    runtime: Runtime,
    /// `None` for the cluster's own store, whose outages only delay a copy.
    repository_url: Option<String>,
    last_denial: Arc<Mutex<Option<String>>>,
}

impl TimedStore {
    pub fn new(store: &Store, runtime: &Runtime, repository_url: Option<String>) -> Self {
        let last_denial = Arc::<Mutex<_>>::default();
        let observed = last_denial.clone();
        Self {
            store: store.with_denial_observer(move |message| *observed.lock() = Some(message)),
            runtime: runtime.clone(),
            repository_url,
            last_denial,
        }
    }

    pub fn split_endpoints(&self) -> Vec<Self> {
        let wrap_store = |store| Self {
            store,
            ..self.clone()
        };
        self.store
            .split_endpoints()
            .into_iter()
            .map(wrap_store)
            .collect()
    }

    /// Returns the position of the endpoint that holds `path`.
    pub fn route_path(&self, path: &str) -> usize {
        self.store.route_path(path)
    }

    async fn run_request<T>(
        &self,
        method: &str,
        path: &str,
        request: impl Future<Output = T>,
    ) -> Result<T> {
        let Some(url) = &self.repository_url else {
            return Ok(request.await);
        };
        let count_failures = || self.store.get_counters().failed_requests.load(Relaxed);
        let (mut duration, mut request) = (Duration::ZERO, Box::pin(request));
        while duration < SILENCE_TIMEOUT {
            let (start_time, failure_count) = (self.runtime.get_time(), count_failures());
            let attempt = self.runtime.run_with_timeout(FAILURE_TIMEOUT, &mut request);
            if let Some(value) = attempt.await {
                return Ok(value);
            }
            duration += FAILURE_TIMEOUT;
            // A prefetch makes no attempts while its consumer is busy.
            let was_polled = self.runtime.get_elapsed(start_time) < FAILURE_TIMEOUT * 5 / 4;
            if was_polled && count_failures() > failure_count {
                break;
            }
        }
        let cause = self.last_denial.lock().clone().unwrap_or_else(|| {
            "check that its bucket exists and that the node's credentials allow access".to_owned()
        });
        let message = format!(
            "repository {url} has not completed a {method} of {path} within {duration:?}: {cause}"
        );
        Err(Error::new(ErrorKind::DeadlineExceeded, message))
    }

    /// Fails if the object is missing. `expected_bytes` only affects hedging.
    pub async fn read_object(&self, path: &str, expected_bytes: u64) -> Result<Bytes> {
        let request = self.store.get_object(path, expected_bytes as usize);
        let object = self.run_request("GET", path, request).await?;
        Ok(object.ok_or_else(|| create_missing_error(path))?.value)
    }

    /// Fails if the object is missing.
    pub async fn read_large_record<T: Record + Send + 'static>(&self, path: &str) -> Result<T> {
        let (content, path) = (self.read_object(path, 0).await?, path.to_owned());
        let size_bytes = content.len();
        (self.store)
            .run_codec(size_bytes, move || T::decode_record(&path, &content))
            .await
    }

    pub async fn get_record<T: Record>(&self, path: &str) -> Result<Option<Versioned<T>>> {
        (self.run_request("GET", path, self.store.get_record(path))).await?
    }

    pub async fn put_object(&self, path: &str, content: Bytes) -> Result<()> {
        (self.run_request("PUT", path, self.store.put_object(path, content))).await
    }

    pub async fn put_record_if<T: Record>(
        &self,
        path: &str,
        record: &T,
        expected: Option<&UpdateVersion>,
    ) -> Result<PutOutcome<T>> {
        let request = self.store.put_record_if(path, record, expected);
        self.run_request("PUT", path, request).await?
    }

    pub async fn list_objects(&self, directory: &str) -> Result<Vec<(String, u64)>> {
        (self.run_request("LIST", directory, self.store.list_objects(directory))).await
    }

    pub async fn delete_objects(&self, paths: &[String]) -> Result<()> {
        for group in paths.chunks(MAX_DELETED_KEY_COUNT) {
            (self.run_request("DELETE", &group[0], self.store.delete_objects(group))).await?;
        }
        Ok(())
    }
}
