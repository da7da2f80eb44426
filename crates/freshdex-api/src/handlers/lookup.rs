//! Resolves the index of a data request, and repeats the request if the definition changes meanwhile.
//!
//! Invariant: no answer, errors included, rests on a definition that may have been replaced before the request
//! arrived. A successful read or commit proves that a definition is current, and anything else needs a confirmation.

use std::time::{Duration, Instant};

use freshdex_core::ErrorKind;
use freshdex_core::catalog::{Access, resolve_name};
use freshdex_core::service::Index;

use super::parse_index_name;
use crate::error::ApiError;
use crate::index_permission::IndexPermission;
use crate::state::Api;

/// How long a request is repeated while the definition keeps changing.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(30);

/// The attempts of one request. The first uses the node's cached definition.
#[derive(Clone, Copy, Default)]
pub struct IndexLookup {
    first_failure_time: Option<Instant>,
}

impl IndexLookup {
    /// Returns a lookup that never uses the node's cached definition.
    pub fn without_cache() -> Self {
        Self {
            first_failure_time: Some(Instant::now()),
        }
    }

    pub fn may_be_cached(self) -> bool {
        self.first_failure_time.is_none()
    }

    /// Finds the one index that a read addresses.
    pub async fn find_index(self, api: &Api, name: Option<&str>) -> Result<Index, ApiError> {
        self.resolve_index(api, name, Access::Read).await
    }

    pub async fn resolve_index(
        self,
        api: &Api,
        name: Option<&str>,
        access: Access,
    ) -> Result<Index, ApiError> {
        let name = parse_index_name(name)?;
        let permission = IndexPermission::get_current();
        permission.check_name(name)?;
        let index = api
            .service
            .resolve_index(name, access, self.may_be_cached());
        let index = match index.await {
            // The error would tell that an index outside of the key's patterns has the alias too.
            Err(error) if error.kind == ErrorKind::InvalidRequest && permission.is_restricted() => {
                permission.check_alias(name, &api.service.list_indexes().await?)?;
                return Err(error.into());
            }
            result => result?,
        };
        match permission.check_index(name, &index) {
            Ok(()) => Ok(index),
            // The alias may have moved to a permitted index.
            Err(_) => {
                let index = Box::pin(api.service.resolve_index(name, access, false)).await?;
                permission.check_index(name, &index).map(|()| index)
            }
        }
    }

    /// Records that an attempt has used an outdated definition. Returns whether there is time for another.
    pub fn start_repetition(&mut self) -> bool {
        self.first_failure_time
            .get_or_insert_with(Instant::now)
            .elapsed()
            < REPETITION_TIMEOUT
    }

    /// Succeeds if the attempt that has failed with `error` on `index` is to be repeated.
    pub async fn check_failure(
        &mut self,
        api: &Api,
        index: &Index,
        error: ApiError,
    ) -> Result<(), ApiError> {
        match confirm_error(api, index, error).await {
            error if error.is_outdated_definition() && self.start_repetition() => Ok(()),
            error => Err(error),
        }
    }
}

/// Resolves the names of one parse of a bulk. Each uncached lookup waits for a confirmation of the cluster state, so the
/// names after the first such lookup share one listing.
pub(super) struct BulkLookup {
    lookup: IndexLookup,
    has_missed_cache: bool,
    listing: Option<Result<Vec<Index>, ApiError>>,
}

impl BulkLookup {
    pub fn new(lookup: IndexLookup) -> Self {
        Self {
            lookup,
            has_missed_cache: false,
            listing: None,
        }
    }

    pub async fn resolve_index(&mut self, api: &Api, name: &str) -> Result<Index, ApiError> {
        let name = parse_index_name(Some(name))?;
        if !self.has_missed_cache {
            let index = self
                .lookup
                .resolve_index(api, Some(name), Access::Write)
                .await;
            let is_index_name = index
                .as_ref()
                .is_ok_and(|index| index.definition.name == name);
            self.has_missed_cache = !(is_index_name && self.lookup.may_be_cached());
            return index;
        }
        let permission = IndexPermission::get_current();
        permission.check_name(name)?;
        let listing = match &self.listing {
            Some(listing) => listing,
            None => self
                .listing
                .insert(api.service.list_indexes().await.map_err(ApiError::from)),
        };
        let indexes = listing.as_ref().map_err(ApiError::clone)?;
        let index = resolve_name(indexes.iter(), name, Access::Write);
        if matches!(&index, Err(error) if error.kind == ErrorKind::InvalidRequest) {
            permission.check_alias(name, indexes)?;
        }
        let index = index?;
        permission.check_index(name, index).map(|()| index.clone())
    }
}

/// Returns `error`, unless it may rest on the definition of `index` and that cannot be confirmed.
pub async fn confirm_error(api: &Api, index: &Index, error: ApiError) -> ApiError {
    if !error.is_permanent() {
        return error;
    }
    let confirmation = api.service.confirm_index(index).await;
    confirmation.map_or_else(ApiError::from, |()| error)
}
