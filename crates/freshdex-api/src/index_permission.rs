//! The index patterns of an API key.
//!
//! Invariant: a request of a key with patterns uses only indexes and aliases whose names match one of them, and only
//! the scrolls, points in time and tasks that a key without further patterns has opened.

use std::sync::Arc;

use freshdex_core::mapping::validate_index_name;
use freshdex_core::service::Index;
use freshdex_core::source_filter::matches_wildcard;
use http::StatusCode;
use serde::{Deserialize, Serialize};

use crate::error::ApiError;

tokio::task_local! {
    static PERMISSION: IndexPermission;
}

/// The default permits every index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IndexPermission(Option<Arc<Vec<String>>>);

impl IndexPermission {
    /// Parses patterns that are separated by `|`.
    pub fn parse_patterns(text: &str) -> Option<Self> {
        let is_valid = |pattern: &str| validate_index_name(&pattern.replace('*', "a")).is_ok();
        let patterns = Vec::from_iter(text.split('|').map(str::to_owned));
        (patterns.iter().all(|pattern| is_valid(pattern))).then(|| Self(Some(patterns.into())))
    }

    /// Returns the permission of the current request. A background task has the default one.
    pub fn get_current() -> Self {
        PERMISSION.try_with(Self::clone).unwrap_or_default()
    }

    /// Makes this the current permission while `future` is polled.
    pub fn run_request<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        PERMISSION.scope(self, future)
    }

    /// Makes this the current permission while `work` runs on another thread.
    pub fn run_work<T>(self, work: impl FnOnce() -> T) -> T {
        PERMISSION.sync_scope(self, work)
    }

    pub fn is_restricted(&self) -> bool {
        self.0.is_some()
    }

    /// Reverses [`Self::list_patterns`].
    pub fn from_patterns(patterns: &[String]) -> Self {
        Self((!patterns.is_empty()).then(|| patterns.to_vec().into()))
    }

    /// Returns no pattern for a key that is not restricted.
    pub fn list_patterns(&self) -> &[String] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Returns whether `name` is permitted. If it has wildcards, every name that it matches is.
    pub fn permits_name(&self, name: &str) -> bool {
        (self.0.as_deref())
            .is_none_or(|patterns| (patterns.iter()).any(|pattern| matches_wildcard(pattern, name)))
    }

    /// Returns whether this permits everything that `other` does.
    pub fn includes_permission(&self, other: &Self) -> bool {
        match &other.0 {
            Some(patterns) => patterns.iter().all(|pattern| self.permits_name(pattern)),
            None => !self.is_restricted(),
        }
    }

    pub fn check_name(&self, name: &str) -> Result<(), ApiError> {
        match self.permits_name(name) {
            true => Ok(()),
            false => Err(create_name_error(name)),
        }
    }

    /// Fails unless the index that a request has reached through `name` is permitted. The error reveals only `name`.
    pub fn check_index(&self, name: &str, index: &Index) -> Result<(), ApiError> {
        match self.permits_name(&index.definition.name) {
            true => Ok(()),
            false => Err(create_name_error(name)),
        }
    }

    /// Fails if `name` is an alias of one of `indexes` that is not permitted.
    pub fn check_alias(&self, name: &str, indexes: &[Index]) -> Result<(), ApiError> {
        (indexes.iter())
            .filter(|index| index.definition.aliases.contains_key(name))
            .try_for_each(|index| self.check_index(name, index))
    }

    /// Replaces the reason of `error` if it names one of a new index's `aliases` that is not permitted. A template has added that.
    pub fn redact_error<'a>(
        &self,
        error: impl Into<ApiError>,
        aliases: impl IntoIterator<Item = &'a String>,
    ) -> ApiError {
        let error: ApiError = error.into();
        let is_revealed =
            |name: &String| !self.permits_name(name) && error.reason.contains(&format!("[{name}]"));
        if !aliases.into_iter().any(is_revealed) {
            return error;
        }
        let reason = "the index conflicts with an alias of its template that the index patterns of the key do not cover; \
                      a key that covers the alias gets the details";
        ApiError::new(error.status, error.error_type, reason)
    }

    /// Removes the other indexes from a listing. Fails if one of `names` is not permitted, or is an alias of such an index.
    pub fn filter_listing(&self, indexes: &mut Vec<Index>, names: &[&str]) -> Result<(), ApiError> {
        if !self.is_restricted() {
            return Ok(());
        }
        for name in names
            .iter()
            .filter(|name| !name.contains('*') && !name.starts_with('-'))
        {
            self.check_name(name)?;
            self.check_alias(name, indexes)?;
        }
        indexes.retain(|index| self.permits_name(&index.definition.name));
        Ok(())
    }
}

fn create_name_error(name: &str) -> ApiError {
    let reason = format!("the index patterns of the key do not cover [{name:.300}]");
    ApiError::new(StatusCode::FORBIDDEN, "security_exception", reason)
}
