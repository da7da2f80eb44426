//! Store requests that end. A [`Store`] repeats every failed attempt, also for a bucket that is gone or denies access.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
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

/// A request fails once its own attempts have kept failing for this time.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(20);
/// Without failed attempts, a request may be a long listing, or a chunk on a slow link.
const SILENCE_TIMEOUT: Duration = Duration::from_mins(5);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The limit of S3 on the keys of one request.
const MAX_DELETED_KEY_COUNT: usize = 1000;

#[derive(Clone)]
pub(in crate::replica::storage) struct TimedStore {
    store: Store,
    runtime: Runtime,
    /// `None` for the cluster's own store, whose outages only delay a copy.
    repository_url: Option<String>,
    retries_denials: bool,
}

impl TimedStore {
    pub fn new(store: &Store, runtime: &Runtime, repository_url: Option<String>) -> Self {
        Self {
            store: store.clone(),
            runtime: runtime.clone(),
            repository_url,
            retries_denials: true,
        }
    }

    /// Returns the same store for reads that the caller can do without. They fail soon after a 401 or 403, and
    /// not with [`ErrorKind::DeadlineExceeded`].
    pub fn without_denial_retries(&self) -> Self {
        Self {
            retries_denials: false,
            ..self.clone()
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

    async fn run_request<F: Future>(
        &self,
        method: &str,
        path: &str,
        create_request: impl FnOnce(Store) -> F,
    ) -> Result<F::Output> {
        let Some(url) = &self.repository_url else {
            return Ok(create_request(self.store.clone()).await);
        };
        let last_denial = Arc::new(Mutex::new(None));
        let has_restarted = Arc::new(AtomicBool::new(false));
        let (denial, flag) = (last_denial.clone(), has_restarted.clone());
        let store = (self.store)
            .with_denial_observer(move |message| *denial.lock() = Some(message))
            .with_restart_observer(move || flag.store(true, Relaxed));
        let mut request = Box::pin(create_request(store));
        // The intervals are counted, not measured, because a prefetch makes no attempts while its consumer is busy.
        let (mut duration, mut failure_start) = (Duration::ZERO, None);
        while duration < SILENCE_TIMEOUT {
            let attempt = self.runtime.run_with_timeout(CHECK_INTERVAL, &mut request);
            if let Some(value) = attempt.await {
                return Ok(value);
            }
            let interval_start = duration;
            duration += CHECK_INTERVAL;
            if has_restarted.swap(false, Relaxed)
                && (duration >= *failure_start.get_or_insert(interval_start) + FAILURE_TIMEOUT
                    || (!self.retries_denials && last_denial.lock().is_some()))
            {
                break;
            }
        }
        let denial = last_denial.lock().take();
        let kind = match denial.is_some() && !self.retries_denials {
            true => ErrorKind::Unavailable,
            false => ErrorKind::DeadlineExceeded,
        };
        let cause = denial.unwrap_or_else(|| {
            "check that its bucket exists and that the node's credentials allow access".to_owned()
        });
        let message = format!(
            "repository {url} has not completed a {method} of {path} within {duration:?}: {cause}"
        );
        Err(Error::new(kind, message))
    }

    /// Fails if the object is missing. `expected_bytes` only affects hedging.
    pub async fn read_object(&self, path: &str, expected_bytes: u64) -> Result<Bytes> {
        let request =
            |store: Store| async move { store.get_object(path, expected_bytes as usize).await };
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
        let request = |store: Store| async move { store.get_record(path).await };
        self.run_request("GET", path, request).await?
    }

    pub async fn put_object(&self, path: &str, content: Bytes) -> Result<()> {
        let request = |store: Store| async move { store.put_object(path, content).await };
        self.run_request("PUT", path, request).await
    }

    pub async fn put_record_if<T: Record>(
        &self,
        path: &str,
        record: &T,
        expected: Option<&UpdateVersion>,
    ) -> Result<PutOutcome<T>> {
        let request =
            |store: Store| async move { store.put_record_if(path, record, expected).await };
        self.run_request("PUT", path, request).await?
    }

    pub async fn list_objects(&self, directory: &str) -> Result<Vec<(String, u64)>> {
        let request = |store: Store| async move { store.list_objects(directory).await };
        self.run_request("LIST", directory, request).await
    }

    pub async fn delete_objects(&self, paths: &[String]) -> Result<()> {
        for group in paths.chunks(MAX_DELETED_KEY_COUNT) {
            let request = |store: Store| async move { store.delete_objects(group).await };
            self.run_request("DELETE", &group[0], request).await?;
        }
        Ok(())
    }
}
