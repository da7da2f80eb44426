//! One function per endpoint. Each parses its request completely before it calls the service.

mod active_shards;
pub mod aliases;
pub mod analyze;
pub mod cat;
pub mod cluster;
pub mod export;
pub mod get;
pub mod index;
mod index_set;
mod lookup;
pub mod pipelines;
mod repositories;
mod resend;
mod restores;
pub mod scroll;
pub mod search;
mod selection;
pub mod snapshots;
pub mod statistics;
mod stored_rows;
pub mod templates;
mod waits;
pub mod write;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use bytes::Bytes;
use freshdex_core::Error;
use freshdex_core::catalog::CatalogChange;
use freshdex_core::mapping::validate_index_name;
use freshdex_core::service::Index;
use serde_json::json;

pub use self::lookup::IndexLookup;
use self::selection::{SelectionOptions, is_single_name, parse_patterns, resolve_patterns};
pub use self::waits::{create_disconnection_error, run_until_shutdown};
pub use self::write::{check_write_prefix, commit_batch};
use crate::access::Role;
use crate::error::ApiError;
use crate::filter_path::FilterPath;
use crate::metrics::RequestClass;
use crate::parameters::Parameters;
use crate::response::{Response, create_json_response};
use crate::route::{Endpoint, Route};
use crate::search::SearchScope;
use crate::state::Api;

/// An admitted request.
pub struct Request<'a> {
    pub api: &'a Api,
    pub role: Role,
    pub route: Route<'a>,
    pub parameters: Parameters,
    pub filter_path: Option<FilterPath>,
    pub body: Bytes,
    pub start_time: Instant,
    pub is_disconnected: Arc<AtomicBool>,
    /// Whether the connection has carried an earlier request.
    pub is_connection_reused: bool,
    /// The class under which the request is measured. A search refines it once its query is parsed.
    pub class: &'a mut RequestClass,
    /// A cached index that a read has used.
    pub unconfirmed_index: Option<Index>,
    pub lookup: IndexLookup,
}

/// Returns the name of the one index that a data request addresses.
pub fn parse_index_name(name: Option<&str>) -> Result<&str, ApiError> {
    let name = name.unwrap_or("_all");
    if !is_single_name(Some(name)) {
        return Err(ApiError::illegal_argument(format!(
            "the request must name exactly one index, not [{name:.300}]"
        )));
    }
    // An invalid name never reaches the service, where it could become part of an object key.
    validate_index_name(name).map_err(|_| Error::index_not_found(&format!("{name:.300}")))?;
    Ok(name)
}

impl<'a> Request<'a> {
    /// Returns the request as which a change by query commits a batch.
    pub fn for_batch(api: &'a Api, parameters: Parameters, class: &'a mut RequestClass) -> Self {
        Self {
            api,
            role: Role::Write,
            route: Route {
                endpoint: Endpoint::Bulk,
                index_name: None,
                key: None,
            },
            parameters,
            filter_path: None,
            body: Bytes::new(),
            start_time: Instant::now(),
            is_disconnected: Arc::default(),
            is_connection_reused: false,
            class,
            unconfirmed_index: None,
            lookup: IndexLookup::default(),
        }
    }

    /// Finds the index that the path names, without waiting for the cluster. `run_handler` may repeat the caller, which
    /// must therefore leave the body and the parameters in the request.
    pub async fn find_cached_index(&mut self) -> Result<Index, ApiError> {
        let name = self.route.index_name.as_deref();
        let index = self.lookup.find_index(self.api, name).await?;
        self.unconfirmed_index = Some(index.clone());
        Ok(index)
    }

    /// Like [`Self::find_cached_index`], for a `name` from the body.
    pub async fn find_named_index(&mut self, name: &str) -> Result<Index, ApiError> {
        let index = self.lookup.find_index(self.api, Some(name)).await?;
        self.unconfirmed_index = Some(index.clone());
        Ok(index)
    }

    /// Returns the scope of a search of `index`, which the path names.
    pub fn create_scope(&self, index: &Index) -> SearchScope {
        SearchScope::new(&index.definition, self.route.index_name.as_deref())
    }

    async fn change_catalog(&self, change: CatalogChange) -> Result<Response, ApiError> {
        self.api.service.change_catalog(change).await?;
        Ok(create_json_response(&json!({"acknowledged": true})))
    }

    /// Returns the names, aliases, patterns and exclusions of the path, or `None` for all indexes.
    fn parse_index_patterns(&self) -> Result<Option<Vec<&str>>, ApiError> {
        Ok(parse_patterns(self.route.index_name.as_deref())?)
    }

    /// Returns the indexes that the path selects, by name.
    async fn list_indexes(&self) -> Result<Vec<Index>, ApiError> {
        let patterns = self.parse_index_patterns()?.unwrap_or_else(|| vec!["*"]);
        let options =
            SelectionOptions::from_parameters(&self.parameters)?.with_defaults(self.route.endpoint);
        let selection =
            resolve_patterns(self.api.service.list_indexes().await?, &patterns, options)?;
        Ok(selection.into_iter().map(|(index, _)| index).collect())
    }
}
