//! Reads the rows that decide which values of a batch's updates are mapped.

use std::sync::Arc;

use freshdex_core::search::SourceFilter;
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, Result};

use crate::budget::SourceQuota;
use crate::dispatch::Api;
use crate::write::{RowRequest, StoredRows};

/// If the sources exceed the limit of one read, it returns a part of the rows.
pub async fn read_stored_rows(
    api: &Api,
    index: &Index,
    request: RowRequest,
) -> Result<Arc<StoredRows>> {
    let mut keys = Vec::from_iter(request.keys);
    let source_count = if request.needs_sources { keys.len() } else { 0 };
    let mut quota = SourceQuota::new(&api.response_budget, source_count)?;
    let documents = loop {
        let filter = SourceFilter {
            is_disabled: !request.needs_sources,
            limit_bytes: Some(quota.get_limit_bytes()),
            ..SourceFilter::default()
        };
        match api.service.get_documents(index, keys.clone(), filter).await {
            Err(error) if error.kind == ErrorKind::SourceLimitExceeded => match quota.raise_limit()
            {
                Err(error) if error.kind == ErrorKind::InvalidRequest => {
                    keys.truncate(keys.len() / 2)
                }
                result => result?,
            },
            // A 504 would say that the write may have been applied.
            Err(error) if error.kind == ErrorKind::DeadlineExceeded => {
                return Err(Error::unavailable(error.message));
            }
            result => break result?,
        }
    };
    drop(quota);
    let mut credit = api.response_budget.create_credit(None);
    let sources = documents
        .iter()
        .flatten()
        .map(|document| &document.source_json);
    credit.reserve_bytes(sources.map(|json| json.len() as u64).sum())?;
    Ok(Arc::new(StoredRows {
        documents: keys.into_iter().zip(documents).collect(),
        _credit: credit,
    }))
}
