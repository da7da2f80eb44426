//! Sends the new fields of concurrent writes to the coordinator together, which merges each request on its control loop.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::catalog::CatalogChange;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::mapping::NewField;
use freshdex_core::service::{IndexId, Service};
use freshdex_core::{Error, ErrorKind, Result};
use parking_lot::Mutex;

use super::Gateway;
use crate::coordinator::administration::Administration;

/// Writes with new fields wait for up to two delays. They stay below this age, so a short delay causes no further one.
const STARVED_REQUEST_AGE: Duration = Duration::from_secs(5);
const MIN_MERGE_DELAY: Duration = Duration::from_secs(1);
const MAX_MERGE_DELAY: Duration = Duration::from_secs(4);

/// Bounds the time that one request takes on the coordinator's control loop.
const MAX_DOCUMENTS_PER_REQUEST: usize = 1000;

pub(super) type FieldQueues = Mutex<BTreeMap<IndexId, Arc<FieldQueue>>>;

#[derive(Default)]
pub(super) struct FieldQueue {
    documents: Mutex<Vec<Vec<NewField>>>,
    /// Held while a request is in flight.
    sender: tokio::sync::Mutex<()>,
}

impl Gateway {
    /// Lets the next attempts of a starved write commit, after a change of the definition has aborted one.
    pub(super) async fn delay_new_fields(
        &self,
        index_id: IndexId,
        request_age: Duration,
        attempt_duration: Duration,
    ) {
        if request_age >= STARVED_REQUEST_AGE && self.get_cluster_version() >= ClusterVersion::V3 {
            // A change that precedes the delay can abort one more attempt.
            let delay = (attempt_duration * 3).clamp(MIN_MERGE_DELAY, MAX_MERGE_DELAY);
            let call = self.call_coordinator(Administration::DelayMappingMerges(index_id, delay));
            self.runtime.run_with_timeout(MIN_MERGE_DELAY, call).await;
        }
    }

    /// Returns once a request with `documents` has ended. If that was another caller's and failed, this one finds its
    /// fields still missing and calls again.
    pub(super) async fn send_new_fields(
        &self,
        index_id: IndexId,
        documents: Vec<Vec<NewField>>,
    ) -> Result<()> {
        let queue = {
            let mut queues = self.field_queues.lock();
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
            queues.entry(index_id).or_default().clone()
        };
        {
            let mut queued = queue.documents.lock();
            queued.extend(documents);
            queued.truncate(MAX_DOCUMENTS_PER_REQUEST);
        }
        let _sender = queue.sender.lock().await;
        let documents = std::mem::take(&mut *queue.documents.lock());
        if documents.is_empty() {
            return Ok(());
        }
        let result = self
            .change_catalog(CatalogChange::AddNewFields {
                index_id,
                documents,
            })
            .await;
        result.map_err(|error| match error.kind {
            // Whatever has become of its fields, the write has not been sent.
            ErrorKind::OutcomeUnknown => Error::unavailable(error.message),
            _ => error,
        })
    }
}
