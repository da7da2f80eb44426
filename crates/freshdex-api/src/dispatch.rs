//! Takes one request through admission, its handler and the response options.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::service::Service;
use http::StatusCode;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use hyper::body::Incoming;

use crate::ApiArgs;
use crate::access::{AccessPolicy, check_role};
use crate::admission::ReadAdmission;
use crate::body::{BodyReader, discard_body};
use crate::budget::MemoryBudget;
use crate::error::ApiError;
use crate::filter_path::FilterPath;
use crate::handlers::{Request, run_handler};
use crate::limits::MAX_SMALL_BODY_BYTES;
use crate::metrics::{Metrics, RequestClass};
use crate::parameters::Parameters;
use crate::queue_delay::WakeClock;
use crate::response::{JSON_CONTENT_TYPE, JsonBuffer, Response};
use crate::route::{Endpoint, resolve_route};

/// The state that all requests share.
pub struct Api {
    pub service: Arc<dyn Service>,
    pub metrics: Metrics,
    pub body_reader: BodyReader,
    /// Separate from the budget of bodies, so that slow readers cannot block writes.
    pub response_budget: Arc<MemoryBudget>,
    access_policy: AccessPolicy,
    read_admission: ReadAdmission,
    max_bulk_bytes: u64,
}

impl Api {
    pub fn new(service: Arc<dyn Service>, args: &ApiArgs, listen_address: SocketAddr) -> anyhow::Result<Self> {
        Ok(Self {
            service,
            metrics: Metrics::new(),
            body_reader: BodyReader::new(args),
            response_budget: MemoryBudget::new("responses", args.max_in_flight_mib),
            access_policy: AccessPolicy::new(args, listen_address)?,
            read_admission: ReadAdmission::new(Instant::now()),
            max_bulk_bytes: u64::from(args.max_body_mib) << 20,
        })
    }

    pub async fn handle_request(&self, request: http::Request<Incoming>, wake_clock: &WakeClock) -> Response {
        let start_time = Instant::now();
        let (head, mut body) = request.into_parts();
        let mut class = RequestClass::Other;
        let result = self.run_request(&head, &mut body, start_time, wake_clock, &mut class).await;
        self.metrics.record_request(class, start_time.elapsed(), result.as_ref().err().map(|error| error.status));
        let error = match result {
            Ok(response) => return response,
            Err(error) => error,
        };
        match error.status {
            StatusCode::INTERNAL_SERVER_ERROR => tracing::error!(?class, reason = ?error.reason, "request failed"),
            StatusCode::REQUEST_TIMEOUT => return error.to_response(),
            _ => {}
        }
        discard_body(&head.headers, &mut body).await;
        error.to_response()
    }

    async fn run_request(
        &self,
        head: &Parts,
        body: &mut Incoming,
        start_time: Instant,
        wake_clock: &WakeClock,
        class: &mut RequestClass,
    ) -> Result<Response, ApiError> {
        let route = resolve_route(&head.method, head.uri.path());
        let is_page = route.as_ref().is_ok_and(|route| matches!(route.endpoint, Endpoint::GetAsset(_)));
        self.access_policy.check_origin(&head.headers, is_page)?;
        let role = self.access_policy.authenticate_request(&head.headers)?;
        let route = route?;
        let endpoint = route.endpoint;
        *class = RequestClass::from_endpoint(endpoint);
        check_role(role, endpoint.get_required_role())?;

        let query = head.uri.query().unwrap_or_default();
        let parameters = Parameters::parse_query(query, endpoint.list_parameters(), head.uri.path())?;
        let is_pretty = parameters.get_flag("pretty")?;
        let filter_path = parameters.find_text("filter_path").map(FilterPath::parse_parameter).transpose()?;
        let size_limit_bytes = if endpoint == Endpoint::Bulk { self.max_bulk_bytes } else { MAX_SMALL_BODY_BYTES };
        if matches!(endpoint, Endpoint::Bulk | Endpoint::WriteDocument(_)) {
            self.service.check_write_admission()?;
        }
        let admit_read = || self.read_admission.admit_read(start_time, wake_clock.get_queue_delay(start_time));
        let read_permit = endpoint.is_read().then(admit_read).transpose()?;
        let (body, _reservation) = self.body_reader.read_body(&head.headers, body, size_limit_bytes).await?;

        let mut request = Request { api: self, route, parameters, filter_path, body, start_time, class };
        let mut response = run_handler(&mut request).await?;
        let filter_path = request.filter_path;
        if (is_pretty || filter_path.is_some()) && response.headers()[CONTENT_TYPE] == JSON_CONTENT_TYPE {
            let size_bytes = response.body().len();
            let reformat = move || {
                reformat_json(&mut response, filter_path.as_ref(), is_pretty);
                Ok(response)
            };
            response = self.body_reader.run_sized_work(size_bytes, reformat).await?;
        }
        // A 429 promises that nothing was applied, so only the response to a read can be refused.
        if read_permit.is_some() {
            *response.body_mut() = self.response_budget.reserve_response(std::mem::take(response.body_mut()))?;
        }
        Ok(response)
    }
}

/// Applies `filter_path` and `pretty`. The request has taken effect by now, so a response that embeds a source at the
/// nesting limit, and so exceeds that limit, is sent unchanged instead of failing.
fn reformat_json(response: &mut Response, filter_path: Option<&FilterPath>, is_pretty: bool) {
    let Ok(mut value) = decode_text(response.body()).and_then(JsonValue::parse_text) else { return };
    if let Some(filter_path) = filter_path {
        filter_path.filter_response(&mut value);
    }
    let mut output = JsonBuffer::with_capacity(response.body().len());
    output.push_value(&value, is_pretty.then_some(0)).push_raw(if is_pretty { "\n" } else { "" });
    *response.body_mut() = output.into_bytes();
}
