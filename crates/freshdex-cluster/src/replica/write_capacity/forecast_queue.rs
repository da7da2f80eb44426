//! Divides a node's threads for forecasts among its indexes. A forecast can take seconds, and holds memory meanwhile.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result};
use freshdex_runtime::{Pool, Runtime};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// The threads that remain for the other indexes while two use all of theirs.
const SPARE_THREAD_COUNT: usize = 2;
/// All concurrent forecasts but one share the largest output of a write, divided by this.
const SHARED_OUTPUT_DIVISOR: u64 = 4;

pub(crate) struct ForecastQueue {
    runtime: Runtime,
    index_thread_count: usize,
    node_thread_count: usize,
    node_permits: Arc<Semaphore>,
    /// Has one permit, for the forecast that may exceed [`Self::compute_output_share`].
    large_output_permits: Arc<Semaphore>,
    index_permits: Mutex<BTreeMap<IndexId, Weak<Semaphore>>>,
}

impl ForecastQueue {
    pub(crate) fn new(runtime: Runtime) -> Self {
        let index_thread_count = runtime.get_core_count().div_ceil(2);
        let node_thread_count = 2 * index_thread_count + SPARE_THREAD_COUNT;
        Self {
            runtime,
            index_thread_count,
            node_thread_count,
            node_permits: Semaphore::new(node_thread_count).into(),
            large_output_permits: Semaphore::new(1).into(),
            index_permits: Mutex::default(),
        }
    }

    /// Returns the output that each concurrent forecast of stored rows may reach. It keeps up to that much in memory.
    pub(super) fn compute_output_share(&self, max_output_bytes: u64) -> u64 {
        max_output_bytes / SHARED_OUTPUT_DIVISOR / self.node_thread_count as u64
    }

    /// Like [`Self::run_forecast`], but only one such forecast runs at a time.
    pub(super) async fn run_large_forecast<T: Send + 'static>(
        &self,
        index_id: IndexId,
        timeout: Duration,
        forecast: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.large_output_permits.clone().acquire_owned();
        let permit = self.wait_for_permits(timeout, permit).await?;
        let job = move || {
            let _permit = permit;
            forecast()
        };
        self.run_forecast(index_id, timeout, job).await
    }

    async fn wait_for_permits<T>(
        &self,
        timeout: Duration,
        permits: impl Future<Output = T>,
    ) -> Result<T> {
        let permits = self.runtime.run_with_timeout(timeout, permits).await;
        permits.ok_or_else(|| {
            Error::overloaded(format!(
                "the write waited {timeout:?} behind the cost estimates of earlier bulks"
            ))
        })
    }

    fn get_index_permits(&self, index_id: IndexId) -> Arc<Semaphore> {
        let mut index_permits = self.index_permits.lock();
        let existing_permits = index_permits.get(&index_id).and_then(Weak::upgrade);
        existing_permits.unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(self.index_thread_count));
            index_permits.retain(|_, permits| permits.strong_count() > 0);
            index_permits.insert(index_id, Arc::downgrade(&permits));
            permits
        })
    }

    /// Fails if `forecast` has not started within `timeout`. Dropping the future cancels it only until then.
    pub(crate) async fn run_forecast<T: Send + 'static>(
        &self,
        index_id: IndexId,
        timeout: Duration,
        forecast: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let acquire_permits = async {
            let index_permit = self.get_index_permits(index_id).acquire_owned().await;
            let node_permit = self.node_permits.clone().acquire_owned().await;
            (index_permit, node_permit)
        };
        let permits = self.wait_for_permits(timeout, acquire_permits).await?;
        let job = move || {
            let _permits = permits;
            forecast()
        };
        // That pool has no queue, and the priority of queries.
        self.runtime.run_job(Pool::Search, job).await
    }
}
