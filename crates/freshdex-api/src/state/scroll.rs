//! Scrolls. The id of a scroll names a page, so a repeated request gets the same hits and does not skip any.
//!
//! OpenSearch's id never changes, and some clients keep sending the first one. That id therefore always means the next
//! page. If a client repeats it and then continues with later ids, it has lost a page, and the scroll fails. If that was the
//! last page, no later id follows, so there the sign of a lost response is that the client has replaced a persistent connection.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use freshdex_core::phases::SearchPhases;
use freshdex_core::pinned_index::{HOLDER_RETURN_TIMEOUT, PinnedIndex, Scroll};
use freshdex_core::query::Query;
use freshdex_core::search::{Hit, PhaseResults, SearchRequest, SearchResponse};
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind};
use http::StatusCode;
use serde::{Deserialize, Serialize};

use super::Api;
use super::ContextId;
use super::page_deliveries::{DeliveryState, PageDeliveries};
use super::write_search_response;
use crate::budget::SourceQuota;
use crate::budget::reserve_response;
use crate::error::ApiError;
use crate::response::Response;
use crate::search::{ResponseFormat, Search};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ScrollId {
    pub context_id: ContextId,
    /// 0 is the page of the search that opens the scroll.
    pub page_number: u64,
}

impl ScrollId {
    pub fn parse_text(text: &str) -> Option<Self> {
        let (context_id, page_number) = text.rsplit_once(':')?;
        Some(Self {
            context_id: ContextId::parse_text(context_id)?,
            page_number: page_number.parse().ok()?,
        })
    }

    pub fn is_first(self) -> bool {
        self.page_number == 1
    }
}

impl fmt::Display for ScrollId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.context_id, self.page_number)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageRequest {
    pub id: ScrollId,
    pub keep_alive: Option<Duration>,
    /// `rest_total_hits_as_int`
    pub is_total_integer: bool,
}

/// One HTTP request with the first id, which a node may forward several times.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct FirstIdRequest {
    /// Allocated in ascending order by the scroll's process.
    pub request_id: u64,
    pub is_connection_reused: bool,
}

pub(super) fn allocate_request_id() -> u64 {
    static NEXT_REQUEST_ID: AtomicU64 = AtomicU64::new(0);
    NEXT_REQUEST_ID.fetch_add(1, Relaxed)
}

pub struct ScrollContext {
    index: Index,
    pub pinned: Arc<dyn PinnedIndex>,
    scroll: Box<dyn Scroll>,
    /// What the named queries need.
    phases: Option<Box<SearchPhases>>,
    format: ResponseFormat,
    hit_limit: u32,
    /// The response without its hits. The first page takes its aggregations.
    summary: SearchResponse,
    /// The page at the position of `scroll`.
    page_number: u64,
    /// The size of that page, once it was returned.
    returned_hit_count: Option<usize>,
    /// The request that has that page, until its [report](super::page_deliveries) is processed.
    unreported_request_id: Option<u64>,
    /// The requests whose pages the scroll has passed while they were being written, until their delivery is reported.
    writing_request_ids: BTreeSet<u64>,
    /// Set if no report follows that page. The requests with a lower id began before it was returned.
    return_request_id: Option<u64>,
    /// Whether such a request has arrived. It may be a repetition or a concurrent request, which need different pages.
    has_ambiguous_request: bool,
    /// When that page was last returned.
    return_time: Instant,
    has_repeated_first_id: bool,
    /// The latest one.
    first_id_request: Option<FirstIdRequest>,
    /// Whether the first id has only come on new connections since it returned its own page on a reused one.
    has_reconnected: bool,
}

impl ScrollContext {
    pub async fn open_scroll(
        api: &Api,
        index: Index,
        mut search: Search,
    ) -> Result<Self, ApiError> {
        let pinned = api.service.clone().pin_index(&index).await?;
        let phases = search.request.phases.take();
        let mut summary = SearchResponse::default();
        if !search.request.aggregations.is_empty() {
            summary = pinned
                .search(SearchRequest {
                    limit: 0,
                    ..search.request.clone()
                })
                .await?;
        }
        let hit_limit = search.request.limit;
        let scroll = pinned
            .clone()
            .open_scroll(search.request, !search.is_unordered)
            .await?;
        summary.match_count = scroll.get_match_count();
        Ok(Self {
            index,
            pinned,
            scroll,
            phases,
            format: search.format,
            hit_limit,
            summary,
            page_number: 0,
            returned_hit_count: None,
            unreported_request_id: None,
            writing_request_ids: BTreeSet::new(),
            return_request_id: None,
            has_ambiguous_request: false,
            return_time: Instant::now(),
            has_repeated_first_id: false,
            first_id_request: None,
            has_reconnected: false,
        })
    }

    fn move_to_page(&mut self, id: ScrollId) -> Result<(), ApiError> {
        if self.has_repeated_first_id && !id.is_first() {
            return Err(id
                .context_id
                .create_lost_error("a repeated request has skipped a page")
                .into());
        }
        if (id.is_first() || id.page_number == self.page_number + 1)
            && let Some(hit_count) = self.returned_hit_count.take()
        {
            self.scroll.skip_hits(hit_count);
            self.page_number += 1;
            self.has_repeated_first_id = id.is_first() && self.page_number > 1;
        }
        if !id.is_first() && id.page_number != self.page_number {
            return Err(ApiError::illegal_argument(format!(
                "scroll id [{id}] is outdated; send the one of the last response"
            )));
        }
        Ok(())
    }

    /// Like [`Self::move_to_page`], unless `request` has moved the scroll already.
    fn move_once(&mut self, id: ScrollId, request: FirstIdRequest) -> Result<(), ApiError> {
        let previous = self.first_id_request;
        if previous == Some(request) {
            return Ok(());
        }
        // The client may have given up on a request that was delayed, and would miss its page.
        if previous.is_some_and(|previous| previous.request_id > request.request_id) {
            let mut error = ApiError::illegal_argument("the scroll has served a later request");
            error.status = StatusCode::CONFLICT;
            return Err(error);
        }
        self.has_ambiguous_request |= self.returned_hit_count > Some(0)
            && (self.return_request_id).is_some_and(|return_id| request.request_id < return_id);
        if self.has_ambiguous_request {
            let reason =
                "a request has overlapped one whose node does not report the delivery of its page";
            return Err(id.context_id.create_lost_error(reason).into());
        }
        // Beyond the page that the first id names, the client keeps that id, and must get the empty page on any connection.
        let has_lost_connection = previous.is_some_and(|previous| previous.is_connection_reused)
            && self.page_number == id.page_number
            && self.returned_hit_count > Some(0);
        self.has_reconnected =
            !request.is_connection_reused && (self.has_reconnected || has_lost_connection);
        self.first_id_request = Some(request);
        self.move_to_page(id)
    }

    /// Waits for the reports of the pages before that of `request_id`. Takes back the latest page if it was not
    /// delivered, and fails if an earlier one was not.
    async fn settle_pages(
        &mut self,
        deliveries: &PageDeliveries,
        context_id: ContextId,
        request_id: u64,
        deadline: Instant,
    ) -> Result<(), ApiError> {
        let check_abandonment = || match deliveries.has_report(request_id) {
            true => Err(Error::unavailable("the client has abandoned the request")),
            false => Ok(()),
        };
        let unsettled_ids = (self.writing_request_ids.iter()).chain(&self.unreported_request_id);
        let earlier_ids = Vec::from_iter(unsettled_ids.copied().filter(|id| *id < request_id));
        for earlier_id in earlier_ids {
            let state = (deliveries.wait_for_state(earlier_id, request_id, deadline)).await;
            check_abandonment()?;
            let state = state.ok_or_else(|| {
                context_id.create_lost_error(
                    "a node has not reported whether it has delivered the previous page",
                )
            })?;
            let latest_id = self.unreported_request_id.take_if(|id| *id == earlier_id);
            match state {
                DeliveryState::Writing { .. } => _ = self.writing_request_ids.insert(earlier_id),
                DeliveryState::Ended { is_delivered: true } => {
                    self.writing_request_ids.remove(&earlier_id);
                }
                DeliveryState::Ended { .. } if latest_id.is_some() => {
                    self.returned_hit_count = None
                }
                DeliveryState::Ended { .. } => {
                    let reason = "a page was not delivered, and a concurrent request has passed it";
                    return Err(context_id.create_lost_error(reason).into());
                }
            }
        }
        Ok(check_abandonment()?)
    }

    async fn run_hit_phases(&self, hits: &[Hit]) -> Result<Option<Box<PhaseResults>>, ApiError> {
        let Some(phases) = &self.phases else {
            return Ok(None);
        };
        let keys = hits.iter().map(|hit| hit.document.key.clone()).collect();
        let mut request = SearchRequest::new(Query::Ids(keys), hits.len() as u32);
        request.source_filter.is_disabled = true;
        request.phases = Some(phases.clone());
        let response = self.pinned.search(request).await?;
        let mut results = response.phase_results.unwrap_or_default();
        let keys = response.hits.iter().map(|hit| &hit.document.key);
        let mut inner_hits = BTreeMap::from_iter(keys.clone().zip(results.inner_hits));
        results.inner_hits = (hits.iter())
            .map(|hit| inner_hits.remove(&hit.document.key).unwrap_or_default())
            .collect();
        let mut matches = BTreeMap::from_iter(keys.zip(results.matched_queries));
        results.matched_queries = hits
            .iter()
            .map(|hit| matches.remove(&hit.document.key).unwrap_or_default())
            .collect();
        Ok(Some(results))
    }

    /// Returns the page at the position of the scroll.
    pub async fn read_page(
        &mut self,
        api: &Api,
        request: PageRequest,
        start_time: Instant,
    ) -> Result<Response, ApiError> {
        let mut quota = SourceQuota::new(&api.response_budget, self.hit_limit as usize);
        let hits = loop {
            match self
                .scroll
                .read_page(self.hit_limit, quota.get_limit_bytes())
                .await
            {
                Err(error) if error.kind == ErrorKind::SourceLimitExceeded => {
                    quota.raise_limit()?
                }
                result => break result?,
            }
        };
        let hit_count = hits.len();
        if hit_count == 0 && self.has_reconnected {
            let cause = "its first id was repeated after a reconnect, which may have skipped the last page; \
                         send the id of the last response";
            return Err(request.id.context_id.create_lost_error(cause).into());
        }
        if self.page_number == 0 && self.format.is_sorted_by_score() {
            self.summary.max_score = hits.first().and_then(|hit| hit.score);
        }
        let page = SearchResponse {
            phase_results: self.run_hit_phases(&hits).await?,
            hits,
            aggregations: std::mem::take(&mut self.summary.aggregations),
            ..self.summary.clone()
        };
        let format = self
            .format
            .for_scroll_page(self.page_number, request.is_total_integer);
        let mut output = write_search_response(
            api,
            self.index.clone(),
            format,
            page,
            quota,
            start_time,
            None,
        )
        .await?;
        let next_id = ScrollId {
            page_number: self.page_number + 1,
            ..request.id
        };
        output
            .push_raw(r#","_scroll_id":"#)
            .push_string(&next_id.to_string())
            .push_raw("}");
        let mut response = output.into_response(StatusCode::OK);
        reserve_response(&api.response_budget, &mut response)?;
        self.returned_hit_count = Some(hit_count);
        self.return_time = Instant::now();
        Ok(response)
    }
}

pub struct SharedScroll {
    context: tokio::sync::Mutex<ScrollContext>,
    /// Outside the lock, whose holder can wait for a report.
    deliveries: PageDeliveries,
}

impl From<ScrollContext> for SharedScroll {
    fn from(context: ScrollContext) -> Self {
        Self {
            context: context.into(),
            deliveries: PageDeliveries::default(),
        }
    }
}

pub(super) fn record_delivery(
    api: &Api,
    context_id: ContextId,
    request_id: u64,
    state: DeliveryState,
) -> Result<(), ApiError> {
    let scroll = (api.contexts.scrolls).use_context(context_id, |current| current)?;
    scroll.deliveries.record_report(request_id, state);
    Ok(())
}

/// With `expects_report`, the page counts as returned only once the node of `origin` has reported its delivery.
pub(super) async fn read_scroll_page(
    api: &Api,
    request: PageRequest,
    origin: Option<FirstIdRequest>,
    expects_report: bool,
) -> Result<Response, ApiError> {
    let (id, arrival_time) = (request.id, Instant::now());
    let replace_keep_alive = |current| request.keep_alive.unwrap_or(current);
    let scroll = (api.contexts.scrolls).use_context(id.context_id, replace_keep_alive)?;
    let mut context = scroll.context.lock().await;
    match origin {
        Some(origin) => {
            let deadline = arrival_time.max(context.return_time) + HOLDER_RETURN_TIMEOUT;
            let deliveries = &scroll.deliveries;
            (context.settle_pages(deliveries, id.context_id, origin.request_id, deadline)).await?;
            context.move_once(id, origin)?;
            deliveries.retain_reports(|id| {
                id >= origin.request_id || context.writing_request_ids.contains(&id)
            });
        }
        None => {
            context.move_to_page(id)?;
            // A later id shows that the client has the page.
            context.unreported_request_id = None;
        }
    }
    let page = context.read_page(api, request, Instant::now()).await?;
    context.unreported_request_id =
        (origin.filter(|_| expects_report)).map(|origin| origin.request_id);
    context.return_request_id = (origin.is_some() && !expects_report).then(allocate_request_id);
    Ok(page)
}
