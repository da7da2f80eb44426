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

pub(crate) struct ForecastQueue {
    runtime: Runtime,
    index_thread_count: usize,
    node_permits: Arc<Semaphore>,
    index_permits: Mutex<BTreeMap<IndexId, Weak<Semaphore>>>,
}

impl ForecastQueue {
    pub(crate) fn new(runtime: Runtime) -> Self {
        let index_thread_count = runtime.get_core_count().div_ceil(2);
        Self {
            runtime,
            index_thread_count,
            node_permits: Semaphore::new(2 * index_thread_count + SPARE_THREAD_COUNT).into(),
            index_permits: Mutex::default(),
        }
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
        let permits = self.runtime.run_with_timeout(timeout, acquire_permits);
        let Some(permits) = permits.await else {
            return Err(Error::overloaded(format!(
                "the write waited {timeout:?} behind the cost estimates of earlier bulks"
            )));
        };
        let job = move || {
            let _permits = permits;
            forecast()
        };
        // That pool has no queue, and the priority of queries.
        self.runtime.run_job(Pool::Search, job).await
    }
}
