//! Takes one search from its body to its response.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use freshdex_core::catalog::StoredOnlyFields;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::pinned_index::PinnedIndex;
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::search::SearchResponse;
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, Schema};
use freshdex_flow::run_metered;

use super::{Api, ResponsePlan, build_response};
use crate::budget::SourceQuota;
use crate::error::ApiError;
use crate::index_permission::IndexPermission;
use crate::metrics::RequestClass;
use crate::parameters::Parameters;
use crate::response::JsonBuffer;
use crate::search::year_numbers::find_unrepaired_row;
use crate::search::{ResponseFormat, Search, SearchScope, check_mergeable, parse_search};

/// Writing a response mostly copies sources, which is this many times faster than parsing.
const COPY_SPEED_FACTOR: usize = 8;

#[derive(Default)]
pub struct SearchOverrides<'a> {
    pub statistics: Option<ScoringStatistics>,
    /// The point in time that the search names.
    pub pinned: Option<&'a dyn PinnedIndex>,
    pub scope: SearchScope,
}

/// A search whose response is yet to be written.
pub struct ExecutedSearch<'a> {
    pub format: ResponseFormat,
    pub response: SearchResponse,
    pub quota: SourceQuota<'a>,
    deadline: Option<Instant>,
}

/// Parses and runs one search, and returns its response without the closing brace.
pub async fn run_search(
    api: &Api,
    index: Index,
    body: Bytes,
    parameters: Parameters,
    overrides: SearchOverrides<'_>,
    start_time: Instant,
    class: &mut RequestClass,
) -> Result<JsonBuffer, ApiError> {
    let search = execute_search(api, &index, &body, &parameters, &overrides, class).await?;
    write_search_response(
        api,
        index,
        search.format,
        search.response,
        search.quota,
        start_time,
        search.deadline,
    )
    .await
}

/// Parses and runs one search.
pub async fn execute_search<'a>(
    api: &'a Api,
    index: &Index,
    body: &Bytes,
    parameters: &Parameters,
    overrides: &SearchOverrides<'_>,
    class: &mut RequestClass,
) -> Result<ExecutedSearch<'a>, ApiError> {
    let parse_request = || parse_search_request(api, index, body, parameters, &overrides.scope);
    let search = parse_request().await?;
    if search.has_point_in_time && overrides.pinned.is_none() {
        return Err(ApiError::failed_validation(
            "[pit] is supported only in a [_search] without an index",
        ));
    }
    *class = search.class;
    check_year_numbers(api, index, overrides.pinned, &search).await?;
    let mut request = search.request;
    let mut quota = SourceQuota::new(&api.response_budget, request.limit as usize);
    let start_time = Instant::now();
    let deadline = (search.timeout).and_then(|timeout| start_time.checked_add(timeout));
    let mut timeout = search.timeout;
    let response = loop {
        if let Some(statistics) = &overrides.statistics {
            request.statistics = statistics.clone();
        }
        if overrides.scope.is_one_of_several {
            check_mergeable(&request)?;
        }
        request.source_filter.limit_bytes = Some(quota.get_limit_bytes());
        let execution = match overrides.pinned {
            Some(pinned) => pinned.search(request),
            None => api.service.search(index, request),
        };
        match search_with_timeout(run_metered(execution), start_time, timeout).await {
            Err(error) if error.kind == ErrorKind::SourceLimitExceeded => quota.raise_limit()?,
            result => break result?,
        }
        // The first attempt has the query timeout itself, and its error says what it has waited for.
        timeout = Some(timeout.unwrap_or(Duration::MAX).min(api.query_timeout));
        // Parsing again in this rare case saves every other search a copy of its request.
        request = parse_request().await?.request;
    };
    Ok(ExecutedSearch {
        format: search.format,
        response,
        quota,
        deadline,
    })
}

/// Fails if `search` has a year as a number for a field in which a row may still have one as milliseconds. The two
/// would be compared in different units.
pub async fn check_year_numbers(
    api: &Api,
    index: &Index,
    pinned: Option<&dyn PinnedIndex>,
    search: &Search,
) -> freshdex_core::Result<()> {
    let schema = &index.definition.schema;
    for &field_id in &search.year_number_fields {
        let execute_search = |request| match pinned {
            Some(pinned) => pinned.search(request),
            None => api.service.search(index, request),
        };
        if let Some(key) = find_unrepaired_row(schema, field_id, execute_search).await? {
            return Err(Error::invalid_request(format!(
                "the query has a year as a number for [{}], but row [{key:.100}] has a year there that was indexed \
                 as milliseconds before cluster version 5; wait until the upgraded cluster has indexed it again, or \
                 send the year as a string",
                schema.get_field(field_id).name
            )));
        }
    }
    Ok(())
}

/// Returns the text of `response` without the closing brace.
pub async fn write_search_response(
    api: &Api,
    index: Index,
    format: ResponseFormat,
    response: SearchResponse,
    mut quota: SourceQuota<'_>,
    start_time: Instant,
    deadline: Option<Instant>,
) -> Result<JsonBuffer, ApiError> {
    quota.reserve_sources(response.get_payload_bytes() as u64)?;
    let input_bytes = response.estimate_size_bytes();
    let plan = ResponsePlan {
        quota: quota.into_memory_quota(),
        input_bytes,
        cost_bytes: match format.parses_sources() {
            true => input_bytes,
            false => input_bytes / COPY_SPEED_FACTOR,
        },
        deadline,
    };
    let write = move |output: &mut JsonBuffer| {
        format.write_response(
            output.push_raw("{"),
            &index.definition,
            &response,
            start_time.elapsed(),
        )
    };
    build_response(api, plan, write).await
}

pub async fn parse_search_request(
    api: &Api,
    index: &Index,
    body: &Bytes,
    parameters: &Parameters,
    scope: &SearchScope,
) -> Result<Search, ApiError> {
    let parameters = parameters.clone();
    let parse = move |schema: &Schema, body: &[u8], scope: &SearchScope| {
        parse_search(schema, body, &parameters, scope)
    };
    parse_body(api, index, scope, body.clone(), parse).await
}

pub async fn parse_body(
    api: &Api,
    index: &Index,
    scope: &SearchScope,
    body: Bytes,
    parse: impl Fn(&Schema, &[u8], &SearchScope) -> freshdex_core::Result<Search> + Send + 'static,
) -> Result<Search, ApiError> {
    let definition = index.definition.clone();
    let scope = scope.clone();
    let mut size_bytes = body.len() + scope.get_filter_bytes();
    let stored_only_fields = StoredOnlyFields::find_cached(&definition)?;
    let mut templates = None;
    if (stored_only_fields.as_ref()).is_some_and(|fields| fields.has_unmarked_objects()) {
        let all_templates = api.service.get_templates().await?;
        if !all_templates.list_matching(&definition.name).is_empty() {
            (templates, size_bytes) = (Some(all_templates), usize::MAX);
        }
    }
    let parse_and_check = move || {
        let schema = &definition.schema;
        let parse = |schema: &Schema| match parse(schema, &body, &scope) {
            // Another index may have a field that this mapping lacks and would not add.
            Err(_) if scope.is_one_of_several => {
                parse(&schema.allow_unmapped_fields(), &body, &scope)
            }
            result => result,
        };
        let search = parse(schema)?;
        if let Some(mut fields) = stored_only_fields {
            if let Some(templates) = templates {
                Arc::make_mut(&mut fields).add_template_fields(&templates, &definition.name)?;
            }
            let patterns = search.list_field_patterns(schema);
            fields.check_search(schema, &patterns, |schema| parse(schema).map(drop))?;
        }
        search.select_fields(&definition)
    };
    let work =
        move || parse_and_check().map_err(|error| ApiError::with_type("parsing_exception", error));
    let mut search = api.body_reader.run_sized_work(size_bytes, work).await?;
    if let Some(feature) = search.request.find_version_5_feature() {
        (api.service.get_cluster_version()).check_feature(ClusterVersion::V5, feature)?;
    }
    match search.version_4_feature {
        Some(_) => Box::pin(resolve_search(api, index, search)).await,
        None => {
            search.score_boolean_terms(&index.definition.schema, api.service.get_cluster_version());
            Ok(search)
        }
    }
}

/// Completes what a parsed search needs from the cluster state.
pub async fn resolve_search(
    api: &Api,
    index: &Index,
    mut search: Search,
) -> Result<Search, ApiError> {
    if let Some(feature) = search.version_4_feature {
        api.service
            .get_cluster_version()
            .check_feature(ClusterVersion::V4, feature)?;
    }
    let definition = &index.definition;
    search.score_boolean_terms(&definition.schema, api.service.get_cluster_version());
    let permission = IndexPermission::get_current();
    let is_other_index = |name: &&String| {
        !(permission.permits_name(name) && definition.list_names().any(|own| own == *name))
    };
    if let Some(name) = search.index_names.iter().find(is_other_index) {
        return Err(ApiError::illegal_argument(format!(
            "[_index] of [more_like_this] must be the searched index, not [{name:.300}]"
        )));
    }
    if let Some(name) = search.pipeline_name.take() {
        search.apply_stored_pipeline(&name, &*api.service.get_templates().await?)?;
    }
    Ok(search)
}

async fn search_with_timeout(
    search: impl Future<Output = freshdex_core::Result<SearchResponse>>,
    start_time: Instant,
    timeout: Option<Duration>,
) -> freshdex_core::Result<SearchResponse> {
    let Some(timeout) = timeout else {
        return search.await;
    };
    let create_error = |_| {
        Error::new(
            ErrorKind::DeadlineExceeded,
            format!("search exceeded its [timeout] of {timeout:?}"),
        )
    };
    tokio::time::timeout(timeout.saturating_sub(start_time.elapsed()), search)
        .await
        .map_err(create_error)?
}
