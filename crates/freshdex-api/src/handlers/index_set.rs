//! Runs one search or count on the indexes that an expression selects.
//!
//! Each index is read at its own timestamp, which is as fresh as that of a search of it alone.

use std::time::{Duration, Instant};

use bytes::Bytes;
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind};
use futures::future::join_all;
use http::StatusCode;
use tokio::time::timeout_at;

use super::IndexLookup;
use super::lookup::confirm_error;
use super::selection::{SelectionOptions, is_single_name, parse_patterns, select_indexes};
use crate::budget::SourceQuota;
use crate::error::ApiError;
use crate::metrics::RequestClass;
use crate::parameters::Parameters;
use crate::response::JsonBuffer;
use crate::search::{
    IndexResult, MergedResults, ResponseFormat, SearchScope, parse_count_body,
    parse_optional_object,
};
use crate::state::{
    Api, ResponsePlan, SearchOverrides, build_response, check_year_numbers, execute_search,
    parse_body, run_search,
};

/// The indexes of one search that are read at the same time.
const INDEX_CONCURRENCY: usize = 16;
/// Each of them has a parsed copy of the body, so a large body lowers their number.
const MAX_CONCURRENT_BODY_BYTES: usize = 4 << 20;

fn create_timeout_error(timeout: Duration) -> Error {
    let message = format!(
        "the search of several indexes exceeded [timeout] or --query-timeout of {timeout:?}"
    );
    Error::new(ErrorKind::DeadlineExceeded, message)
}

/// A search or a count, before its indexes are known.
pub(super) struct IndexSetSearch<'a> {
    pub api: &'a Api,
    pub expression: Option<&'a str>,
    pub options: SelectionOptions,
    pub body: Bytes,
    pub parameters: &'a Parameters,
    pub statistics: Option<ScoringStatistics>,
    pub is_count: bool,
    pub start_time: Instant,
}

impl IndexSetSearch<'_> {
    /// Returns the response without its closing brace.
    pub async fn run_search(&self, class: &mut RequestClass) -> Result<JsonBuffer, ApiError> {
        let mut lookup = IndexLookup::default();
        loop {
            let result = match self.find_single_index(lookup).await? {
                Some((index, scope)) => self.search_one_index(index, scope, class).await,
                None => Box::pin(self.search_selection(class)).await,
            };
            match result {
                Err(error) if error.is_outdated_definition() && lookup.start_repetition() => {}
                result => return result,
            }
        }
    }

    /// Returns `None` if only a listing can tell the indexes.
    async fn find_single_index(
        &self,
        lookup: IndexLookup,
    ) -> Result<Option<(Index, SearchScope)>, ApiError> {
        if !is_single_name(self.expression) || self.options.ignores_missing_names {
            return Ok(None);
        }
        match lookup.find_index(self.api, self.expression).await {
            Ok(index) => {
                let scope = SearchScope::new(&index.definition, self.expression);
                Ok(Some((index, scope)))
            }
            // The name is an alias of several indexes.
            Err(error) if error.status == StatusCode::BAD_REQUEST => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn create_overrides(&self, scope: SearchScope) -> SearchOverrides<'static> {
        SearchOverrides {
            statistics: self.statistics.clone(),
            pinned: None,
            scope,
        }
    }

    async fn search_one_index(
        &self,
        index: Index,
        scope: SearchScope,
        class: &mut RequestClass,
    ) -> Result<JsonBuffer, ApiError> {
        if self.is_count {
            return Box::pin(self.merge_indexes(vec![(index, scope)], class)).await;
        }
        let search = run_search(
            self.api,
            index.clone(),
            self.body.clone(),
            self.parameters.clone(),
            self.create_overrides(scope),
            self.start_time,
            class,
        );
        match search.await {
            Err(error) => Err(Box::pin(confirm_error(self.api, &index, error)).await),
            output => output,
        }
    }

    async fn search_selection(&self, class: &mut RequestClass) -> Result<JsonBuffer, ApiError> {
        let patterns = parse_patterns(self.expression)?.unwrap_or_else(|| vec!["*"]);
        let indexes = self.api.service.list_indexes().await?;
        match <[_; 1]>::try_from(select_indexes(indexes, &patterns, self.options)?) {
            Ok([(index, scope)]) => self.search_one_index(index, scope, class).await,
            Err(selection) => self.merge_indexes(selection, class).await,
        }
    }

    async fn read_index(
        &self,
        index: &Index,
        scope: &SearchScope,
    ) -> Result<(IndexResult, RequestClass, SourceQuota<'_>), ApiError> {
        let api = self.api;
        let mut class = RequestClass::Other;
        let (format, response, quota) = if self.is_count {
            let search = parse_body(api, index, scope, self.body.clone(), parse_count_body).await?;
            class = search.class;
            check_year_numbers(api, index, None, &search).await?;
            let response = api.service.search(index, search.request).await?;
            let quota = SourceQuota::new(&api.response_budget, 0);
            (search.format, response, quota)
        } else {
            let overrides = self.create_overrides(scope.clone());
            let search = execute_search(
                api,
                index,
                &self.body,
                self.parameters,
                &overrides,
                &mut class,
            );
            let search = search.await?;
            (search.format, search.response, search.quota)
        };
        let result = IndexResult {
            definition: index.definition.clone(),
            format,
            response,
        };
        Ok((result, class, quota))
    }

    async fn merge_indexes(
        &self,
        selection: Vec<(Index, SearchScope)>,
        class: &mut RequestClass,
    ) -> Result<JsonBuffer, ApiError> {
        let api = self.api;
        let mut merged = MergedResults::default();
        let mut quota = SourceQuota::new(&api.response_budget, 0);
        let concurrency =
            (MAX_CONCURRENT_BODY_BYTES / self.body.len().max(1)).clamp(1, INDEX_CONCURRENCY);
        let start_time = Instant::now();
        // The first reads have this deadline themselves, and their errors say what they have waited for.
        let mut timeout = None::<Duration>;
        for chunk in selection.chunks(concurrency) {
            let reads = chunk
                .iter()
                .map(|(index, scope)| self.read_index(index, scope));
            let reads = match timeout {
                None => join_all(reads).await,
                Some(timeout) => timeout_at((start_time + timeout).into(), join_all(reads))
                    .await
                    .map_err(|_| create_timeout_error(timeout))?,
            };
            let mut results = Vec::new();
            let mut index_quotas = Vec::new();
            for ((index, _), read) in chunk.iter().zip(reads) {
                let (result, index_quota);
                (result, *class, index_quota) = match read {
                    Ok(read) => read,
                    Err(error) => return Err(confirm_error(api, index, error).await),
                };
                let request_timeout = result.format.merged_timeout.unwrap_or(api.query_timeout);
                timeout = Some(request_timeout.min(api.query_timeout));
                results.push(result);
                index_quotas.push(index_quota);
            }
            merged.add_results(results)?;
            drop(index_quotas);
            quota.reserve_sources(merged.estimate_size_bytes() as u64)?;
        }
        if selection.is_empty() {
            parse_optional_object(&self.body)?
                .expect_object("request body")
                .map(drop)?;
        }
        if self.is_count {
            let mut output = JsonBuffer::with_capacity(128);
            output
                .push_raw(r#"{"count":"#)
                .push_integer(merged.get_match_count())
                .push_raw(",")
                .push_shards(merged.get_shard_count());
            return Ok(output);
        }
        merged.merge_aggregations(&*api.service).await?;
        let input_bytes = merged.estimate_size_bytes();
        let plan = ResponsePlan {
            quota: quota.into_memory_quota(),
            input_bytes,
            cost_bytes: input_bytes,
            deadline: timeout
                .map(|timeout| start_time + timeout)
                .filter(|_| selection.len() > concurrency),
        };
        let empty_format =
            ResponseFormat::for_no_index(self.parameters.get_flag("rest_total_hits_as_int")?);
        let start_time = self.start_time;
        let write = move |output: &mut JsonBuffer| {
            merged.write_response(output.push_raw("{"), &empty_format, start_time.elapsed())
        };
        build_response(api, plan, write).await
    }
}
