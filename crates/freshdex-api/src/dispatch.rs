//! Takes one request through admission, its handler and the response options.

use std::pin::pin;
use std::time::Instant;

use bytes::Bytes;
use freshdex_flow::{MemoryQuota, ReadAccount};
use freshdex_runtime::ClientContext;
use http::StatusCode;

use crate::access::{Grant, check_role, create_forbidden_error, create_unauthorized_error};
use crate::admission::{ReadPermit, ThreadAdmission};
use crate::body::discard_body;
use crate::budget::{check_overdraft, force_reservation, reserve_response};
use crate::endpoints::run_handler;
use crate::error::ApiError;
use crate::filter_path::FilterPath;
use crate::handlers::{IndexLookup, Request, check_write_prefix};
use crate::limits::MAX_SMALL_BODY_BYTES;
use crate::metrics::{RequestClass, RequestTrace};
use crate::parameters::Parameters;
use crate::protocol::{Connection, RequestHead};
use crate::reformat::reformat_json;
use crate::response::{JSON_CONTENT_TYPE, JsonBuffer, Response};
use crate::response_budget::estimate_tree_bytes;
use crate::route::{Endpoint, resolve_route};
use crate::scheduler::defer_search;
use crate::state::Api;
use crate::state::{ResponsePlan, build_response};

impl Api {
    pub async fn handle_request(
        &self,
        head: &RequestHead<'_>,
        connection: &mut Connection,
        admission: &ThreadAdmission,
    ) -> Response {
        let start_time = Instant::now();
        let mut trace = RequestTrace {
            class: RequestClass::Other,
            read_body: None,
        };
        let stale_read_count = self.service.count_stale_reads();
        let result = self
            .run_request(head, connection, admission, start_time, &mut trace)
            .await;
        let latency = start_time.elapsed();
        let error = result.as_ref().err();
        let error_status = error.map(|error| error.status);
        self.metrics
            .record_request(trace.class, latency, error_status);
        self.request_log
            .record_request(head, &trace, latency, error);
        if error_status.is_some_and(|status| status != StatusCode::REQUEST_TIMEOUT) {
            discard_body(connection).await;
        }
        let mut response = result.unwrap_or_else(|error| error.to_response());
        // This can also mark a fresh response that overlaps a stale one.
        if self.service.count_stale_reads() != stale_read_count {
            response
                .extra_headers
                .push(("freshdex-stale", "true".into()));
        }
        if let Some(opaque_id) = head.opaque_id {
            let header = ("x-opaque-id", opaque_id.to_owned().into());
            response.extra_headers.push(header);
        }
        response
    }

    async fn run_request(
        &self,
        head: &RequestHead<'_>,
        connection: &mut Connection,
        admission: &ThreadAdmission,
        start_time: Instant,
        trace: &mut RequestTrace,
    ) -> Result<Response, ApiError> {
        let route = resolve_route(head.method, head.path);
        let is_page = route
            .as_ref()
            .is_ok_and(|route| matches!(route.endpoint, Endpoint::GetAsset(_)));
        let (Grant { role, indexes }, tenant_id) = {
            let access_policy = self.credentials.access_policy.load();
            access_policy.check_origin(head, is_page)?;
            access_policy.authenticate_request(head)?
        };
        let route = route?;
        let endpoint = route.endpoint;
        trace.class = RequestClass::from_endpoint(endpoint);
        check_role(role, endpoint.get_required_role())?;
        if indexes.is_restricted() && !endpoint.applies_index_patterns() {
            let reason = "the request needs a key without index patterns";
            return Err(match is_page {
                true => create_unauthorized_error(reason),
                false => create_forbidden_error(reason.to_owned()),
            });
        }

        let parameters = Parameters::parse_query(head.query, endpoint, head.path)?;
        let is_pretty = parameters.get_flag("pretty")?;
        let filter_path = parameters
            .find_text("filter_path")
            .map(FilterPath::parse_parameter)
            .transpose()?;
        let size_limit_bytes = if endpoint == Endpoint::Bulk {
            self.max_bulk_bytes
        } else {
            MAX_SMALL_BODY_BYTES
        };
        let is_search = matches!(
            endpoint,
            Endpoint::Search | Endpoint::MultiSearch | Endpoint::Count
        );
        let admission = match is_search {
            true => &admission.searches,
            false => &admission.gets,
        };
        let read_permit = endpoint
            .is_read()
            .then(|| ReadPermit::acquire_permit(admission))
            .transpose()?;
        let check_prefix = async |prefix: &[u8]| {
            indexes
                .clone()
                .run_request(check_write_prefix(self, &route, prefix))
                .await
        };
        let (body, _reservation) = self
            .body_reader
            .read_body(head, connection, size_limit_bytes, check_prefix)
            .await?;
        let is_document_write = matches!(endpoint, Endpoint::Bulk | Endpoint::WriteDocument(_));
        if is_document_write {
            check_overdraft(&self.write_response_budget)?;
        }
        let _tree_quota = match is_document_write || body.is_empty() {
            true => None,
            false => Some(self.reserve_tree(&body).await?),
        };
        trace.read_body = endpoint.is_read().then(|| body.clone());

        let mut request = Request {
            api: self,
            role,
            route,
            parameters,
            filter_path,
            body,
            start_time,
            class: &mut trace.class,
            is_disconnected: connection.is_disconnected.clone(),
            is_connection_reused: connection.is_reused,
            unconfirmed_index: None,
            lookup: IndexLookup::default(),
        };
        let client = ClientContext {
            tenant_id,
            timeout: None,
        };
        let mut response = match (
            &read_permit,
            pin!(indexes.run_request(run_handler(&mut request))),
        ) {
            (Some(permit), handler) => {
                let read = pin!(ReadAccount::default().track_future(handler));
                let read = pin!(client.run_in_context(permit.run_read(read)));
                match is_search {
                    true => defer_search(pin!(connection.run_watched(read))).await?,
                    false => connection.run_watched(read).await?,
                }
            }
            (None, handler) => {
                connection
                    .run_watched(pin!(client.run_in_context(handler)))
                    .await?
            }
        };
        // A 429 promises that nothing was applied, so only a response that the client can request again may be refused.
        let is_refusable = response.advanced_scroll_id.is_none()
            && (endpoint.is_read() || endpoint == Endpoint::ContinueScroll || head.method == "GET");
        let filter_path = request.filter_path;
        if (is_pretty || filter_path.is_some())
            && response.content_type == JSON_CONTENT_TYPE
            && !response.body.is_empty()
        {
            let reformat =
                self.reformat_response(&mut response, filter_path.unwrap_or_default(), is_pretty);
            // Any other response is then sent unchanged.
            if let Err(error) = Box::pin(reformat).await
                && is_refusable
            {
                return Err(error);
            }
        }
        let budget = &self.response_budget;
        match response.advanced_scroll_id {
            None if is_refusable => reserve_response(budget, &mut response)?,
            None => force_reservation(&self.write_response_budget, &mut response),
            // Many pages were requested at once, and all have passed `check_overdraft`.
            Some(id)
                if !response.is_reserved
                    && budget.get_used_bytes() > 2 * budget.get_limits().shared_bytes =>
            {
                return Err(id
                    .create_lost_error("a page exceeded the budget for responses")
                    .into());
            }
            Some(_) => force_reservation(budget, &mut response),
        }
        Ok(response)
    }

    async fn reserve_tree(&self, body: &Bytes) -> Result<MemoryQuota, ApiError> {
        let json = body.clone();
        let estimate = move || Ok(estimate_tree_bytes(&json));
        let tree_bytes = self
            .body_reader
            .run_sized_work(body.len(), estimate)
            .await?;
        let mut quota = MemoryQuota::new(&self.parsed_body_budget);
        quota.reserve_bytes(tree_bytes)?;
        Ok(quota)
    }

    /// Applies `filter_path` and `pretty`. A failure leaves `response` unchanged.
    async fn reformat_response(
        &self,
        response: &mut Response,
        filter_path: FilterPath,
        is_pretty: bool,
    ) -> Result<(), ApiError> {
        let json = response.body.clone();
        let plan = ResponsePlan {
            quota: MemoryQuota::new(&self.response_budget),
            input_bytes: if response.is_reserved { 0 } else { json.len() },
            cost_bytes: json.len(),
            deadline: None,
        };
        let write =
            move |output: &mut JsonBuffer| reformat_json(output, &json, &filter_path, is_pretty);
        response.body = build_response(self, plan, write).await?.into_bytes();
        response.is_reserved = false;
        Ok(())
    }
}
