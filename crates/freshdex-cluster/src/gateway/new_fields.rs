//! Sends the new fields of concurrent writes to the coordinator together, which merges each request on its control loop.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::catalog::CatalogChange;
use freshdex_core::mapping::NewField;
use freshdex_core::service::{IndexId, Service};
use freshdex_core::{Error, ErrorKind, Result};
use parking_lot::Mutex;

use super::Gateway;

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
