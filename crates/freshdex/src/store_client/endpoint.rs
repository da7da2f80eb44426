//! One server of a store, with what the start-up test has found out about it.

use std::sync::Arc;

use anyhow::{Context, Result};
use object_store::ObjectStore;
use object_store::prefix::PrefixStore;

use super::checksum::Checksum;
use super::credentials::RejectionSignal;
use super::location::StoreLocation;
use super::provider::ClientBuilder;
use super::transport::StoreConnector;
use super::validation::{HtmlCheckingStore, ResponseValidator};

/// How a store departs from its provider's protocol. The default is enough for reading.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Dialect {
    pub checksum: Checksum,
    /// `If-Match` holds only for an ETag without its quotes, as on Ceph 16.
    pub unquotes_etags: bool,
    pub deletes_singly: bool,
    /// The store accepts one write per second to each key.
    pub limits_key_writes: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Endpoint {
    pub builder: ClientBuilder,
    pub location: StoreLocation,
    pub dialect: Dialect,
    pub validator: Arc<ResponseValidator>,
    pub rejections: RejectionSignal,
}

impl Endpoint {
    pub(super) fn new(
        builder: ClientBuilder,
        location: StoreLocation,
        rejections: RejectionSignal,
    ) -> Self {
        Self {
            validator: Arc::new(ResponseValidator::new(location.provider)),
            builder,
            location,
            dialect: Dialect::default(),
            rejections,
        }
    }

    /// Each call opens its own connections.
    pub(super) fn create_client(&self) -> Result<Arc<dyn ObjectStore>> {
        let connector = StoreConnector::new(self.validator.clone(), self.dialect)
            .with_rejection_signal(self.rejections.clone());
        let client = (self.builder.clone())
            .build_client(&self.location.bucket, self.dialect, connector)
            .context("cannot configure the object store's client")?;
        Ok(Arc::new(PrefixStore::new(
            HtmlCheckingStore(client),
            self.location.prefix.clone(),
        )))
    }
}
