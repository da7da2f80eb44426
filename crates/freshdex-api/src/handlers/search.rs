//! `_search`, `_count` and `_msearch`.

use bytes::Bytes;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::scoring::ScoringStatistics;
use futures::future::join_all;
use http::StatusCode;

use super::Request;
use super::index_set::IndexSetSearch;
use super::selection::SelectionOptions;
use crate::error::ApiError;
use crate::hints::check_hint;
use crate::limits::{MAX_MULTI_SEARCH_COUNT, MAX_RESPONSE_BYTES, check_limit};
use crate::metrics::RequestClass;
use crate::response::{JsonBuffer, Response};
use crate::route::{Endpoint, INDEX_OPTIONS, SEARCH_HINTS};
use crate::search::parse_search_type;

/// The searches of one `_msearch` that run at the same time.
const MULTI_SEARCH_CONCURRENCY: usize = 8;

/// The header line of one search of `_msearch`. It overrides the URL.
#[derive(Clone, Default)]
struct SearchHeader {
    index_name: Option<String>,
    options: SelectionOptions,
    statistics: Option<ScoringStatistics>,
}

/// Handles `_search` without a scroll or a point in time, and `_count`.
pub async fn search_indexes(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let search = IndexSetSearch {
        api: request.api,
        expression: request.route.index_name.as_deref(),
        options: SelectionOptions::from_parameters(&request.parameters)?,
        body: request.body.clone(),
        parameters: &request.parameters,
        statistics: None,
        is_count: request.route.endpoint == Endpoint::Count,
        start_time: request.start_time,
    };
    let mut output = search.run_search(request.class).await?;
    output.push_raw("}");
    Ok(output.into_response(StatusCode::OK))
}

pub async fn run_many_searches(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let api = request.api;
    let parameters = &request.parameters;
    let start_time = request.start_time;
    let body = std::mem::take(&mut request.body);
    let searches = api
        .body_reader
        .run_sized_work(body.len(), move || split_searches(&body))
        .await?;
    let default_name = request.route.index_name.as_deref();
    let run_entry = |(header, body): (Header, Bytes)| async move {
        let header = header?;
        let search = IndexSetSearch {
            api,
            expression: header.index_name.as_deref().or(default_name),
            options: header.options,
            body,
            parameters,
            statistics: header.statistics,
            is_count: false,
            start_time,
        };
        search.run_search(&mut RequestClass::Other).await
    };
    let mut output = JsonBuffer::with_capacity(4096);
    let mut reservation = api.response_budget.create_credit(None);
    output.push_raw(r#"{"responses":["#);
    for chunk in searches.chunks(MULTI_SEARCH_CONCURRENCY) {
        for result in run_concurrent_searches(chunk, run_entry).await {
            let size_bytes =
                output.get_size_bytes() + result.as_ref().map_or(0, JsonBuffer::get_size_bytes);
            check_limit(
                "bytes in the response of [_msearch]",
                size_bytes,
                MAX_RESPONSE_BYTES as usize,
            )?;
            let result = result.map(JsonBuffer::into_bytes);
            reservation.reserve_bytes(size_bytes as u64)?;
            match result {
                Ok(members) => drop(
                    output
                        .push_separator()
                        .push_raw(members)
                        .push_raw(r#","status":200}"#),
                ),
                Err(error) => error.write_body(output.push_separator()),
            }
        }
    }
    output
        .push_raw(r#"],"took":"#)
        .push_integer(start_time.elapsed().as_millis() as u64)
        .push_raw("}");
    Ok(output.into_response(StatusCode::OK))
}

/// Concurrent searches can exhaust a budget by themselves, so each refused one runs again alone, until that fails too.
async fn run_concurrent_searches<T: Clone, F: Future<Output = Result<JsonBuffer, ApiError>>>(
    searches: &[T],
    run_entry: impl Fn(T) -> F,
) -> Vec<F::Output> {
    let is_refused = |result: &F::Output| matches!(result, Err(error) if error.status == StatusCode::TOO_MANY_REQUESTS);
    let mut results = join_all(searches.iter().cloned().map(&run_entry)).await;
    for (search, result) in searches.iter().zip(&mut results) {
        if searches.len() > 1 && is_refused(result) {
            *result = run_entry(search.clone()).await;
            if is_refused(result) {
                break;
            }
        }
    }
    results
}

/// A header of `_msearch`, or why its search fails.
type Header = Result<SearchHeader, ApiError>;

/// Returns the header and the body of each search. A blank line is an empty header if a search follows directly.
fn split_searches(body: &Bytes) -> Result<Vec<(Header, Bytes)>, ApiError> {
    let is_blank = |line: &[u8]| decode_text(line).is_ok_and(|text| text.trim_ascii().is_empty());
    let mut lines = body
        .trim_ascii_end()
        .split(|&byte| byte == b'\n')
        .peekable();
    // OpenSearch skips a leading line break. It is an empty header only if the next line is none.
    if (lines.clone().nth(1))
        .is_some_and(|line| body[0] == b'\n' && (is_blank(line) || parse_header(line).is_ok()))
    {
        lines.next();
    }
    // `{}` is a header or a search. If the lines alternate as OpenSearch requires, their positions decide.
    let are_lines_paired = lines.clone().count().is_multiple_of(2)
        && lines
            .clone()
            .take(2 * MAX_MULTI_SEARCH_COUNT)
            .enumerate()
            .all(|(position, line)| match position % 2 {
                0 => is_blank(line) || parse_header(line).is_ok(),
                _ => !is_blank(line),
            });
    let mut searches = Vec::new();
    while let Some(header) = lines.next() {
        if !are_lines_paired
            && is_blank(header)
            && lines
                .peek()
                .is_none_or(|line| is_blank(line) || parse_header(line).is_ok())
        {
            continue;
        }
        check_limit(
            "searches of [_msearch]",
            searches.len() + 1,
            MAX_MULTI_SEARCH_COUNT,
        )?;
        let header = if is_blank(header) {
            Ok(SearchHeader::default())
        } else {
            parse_header(header)?
        };
        let search = lines.find(|line| !is_blank(line));
        let search = search.ok_or_else(|| {
            ApiError::failed_validation("the last header of [_msearch] has no search line")
        })?;
        searches.push((header, body.slice_ref(search)));
    }
    if searches.is_empty() {
        Err(ApiError::missing_body())
    } else {
        Ok(searches)
    }
}

/// Fails if `line` is not a header, because the lines after it could then be paired wrongly.
fn parse_header(line: &[u8]) -> freshdex_core::Result<Header> {
    let mut header = SearchHeader::default();
    let mut first_error = None;
    for (key, value) in
        JsonValue::parse_text(decode_text(line)?)?.expect_object("_msearch header")?
    {
        let result = match (key, value.list_elements()) {
            ("index", names) => (names.iter().map(|name| name.expect_text(key)))
                .collect::<Result<Vec<_>, _>>()
                // As in OpenSearch, an empty list replaces the indexes of the URL by all.
                .map(|names| {
                    header.index_name = Some(match names.is_empty() {
                        true => "_all".to_owned(),
                        false => names.join(","),
                    })
                }),
            ("search_type", _) => {
                parse_search_type(value).map(|statistics| header.statistics = Some(statistics))
            }
            ("routing", _) => Err(create_unsupported_error(key, "_msearch header")),
            _ if SEARCH_HINTS.contains(&key) || INDEX_OPTIONS.contains(&key) => {
                check_hint(Endpoint::MultiSearch, key, value)
                    .and_then(|()| header.options.set_option(key, value))
            }
            _ => return Err(create_unsupported_error(key, "_msearch header")),
        };
        first_error = first_error.or(result.err());
    }
    Ok(first_error.map_or(Ok(header), |error| Err(error.into())))
}
