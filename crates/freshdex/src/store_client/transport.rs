//! The HTTP layer below the S3 client.
//!
//! The client reports every 404 as an absent object, also `NoSuchBucket` and a proxy's error page. This layer lets only
//! `NoSuchKey` through, and turns the others into failures, which are retried. So are redirects, and responses
//! with a 2xx status that are not from the store.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshdex_wal::store::PacingRate;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::StatusCode;
use http::header::{IF_MATCH, IF_NONE_MATCH};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use serde::Deserialize;

use super::http_client::build_http_client;
use super::pacing::{PacedUploader, pace_download};
use super::probe::ReadBackProbe;
use super::validation::{Operation, ResponseValidator};

const REFUSAL_STATUSES: [StatusCode; 4] = [
    StatusCode::BAD_REQUEST,
    StatusCode::NOT_FOUND,
    StatusCode::METHOD_NOT_ALLOWED,
    StatusCode::NOT_IMPLEMENTED,
];
const RATE_LIMIT_STATUSES: [StatusCode; 2] = [
    StatusCode::TOO_MANY_REQUESTS,
    StatusCode::SERVICE_UNAVAILABLE,
];
const MAX_QUOTED_BODY_BYTES: usize = 512;

/// How long a conditional PUT may continue after its caller has dropped it.
pub(super) const CANCELLED_PUT_TIMEOUT: Duration = Duration::from_secs(1);
/// A larger PUT is aborted at once, because it would compete with its hedge for bandwidth.
const MAX_CONTINUED_PUT_BYTES: usize = 1 << 20;

/// The store does not know the request's target, or does not support or accept the request.
#[derive(Debug, thiserror::Error)]
#[error("the store answered {status}: {body:?}")]
pub(super) struct Refusal {
    pub status: StatusCode,
    body: String,
}

impl Refusal {
    /// Returns the refusal that caused `error`.
    pub(super) fn find_cause(error: &object_store::Error) -> Option<&Self> {
        anyhow::Chain::new(error).find_map(|cause| cause.downcast_ref())
    }
}

/// A request extension that replaces the body after its checksum has been computed, to test the store.
#[derive(Clone)]
pub(super) struct AlteredBody(pub &'static str);

/// A request extension that makes a 429 or 503 a [`Refusal`] too.
#[derive(Clone)]
pub(super) struct RateLimitProbe;

#[derive(Deserialize)]
struct ErrorDocument {
    #[serde(rename = "Code")]
    code: String,
}

/// Creates the clients of one endpoint.
#[derive(Clone, Debug, Default)]
pub(super) struct StoreConnector(Arc<ResponseValidator>);

impl StoreConnector {
    pub(super) fn with_probe(probe: ReadBackProbe) -> Self {
        Self(Arc::new(ResponseValidator::with_probe(probe)))
    }

    pub(super) fn has_received_request_id(&self) -> bool {
        self.0.has_received_request_id()
    }
}

impl HttpConnector for StoreConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let build_client = || {
            build_http_client(options).map_err(|error| object_store::Error::Generic {
                store: "S3",
                source: error.into(),
            })
        };
        Ok(HttpClient::new(StoreService {
            client: HttpClient::new(build_client()?),
            uploader: PacedUploader(build_client()?),
            validator: self.0.clone(),
        }))
    }
}

#[derive(Debug)]
struct StoreService {
    client: HttpClient,
    uploader: PacedUploader,
    validator: Arc<ResponseValidator>,
}

/// A request that continues for [`CANCELLED_PUT_TIMEOUT`] if it is dropped before its response.
///
/// MinIO can finish a conditional PUT whose connection has closed, and overwrite one that has succeeded meanwhile.
struct ConditionalPut(Option<BoxFuture<'static, Result<HttpResponse, HttpError>>>);

impl Drop for ConditionalPut {
    fn drop(&mut self) {
        if let Some(response) = self.0.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(tokio::time::timeout(CANCELLED_PUT_TIMEOUT, response));
        }
    }
}

async fn send_request(
    client: &HttpClient,
    request: HttpRequest,
) -> Result<HttpResponse, HttpError> {
    let headers = request.headers();
    let is_conditional = headers.contains_key(IF_MATCH) || headers.contains_key(IF_NONE_MATCH);
    if !is_conditional || request.body().content_length() > MAX_CONTINUED_PUT_BYTES {
        return client.execute(request).await;
    }
    let client = client.clone();
    let mut put = ConditionalPut(None);
    let pending_response = async move { client.execute(request).await };
    let response = put.0.insert(pending_response.boxed()).await;
    put.0 = None;
    response
}

fn create_failure(message: String) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(message))
}

#[async_trait]
impl HttpService for StoreService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(AlteredBody(body)) = request.extensions_mut().remove() {
            *request.body_mut() = body.to_owned().into();
        }
        let is_probe = request
            .extensions_mut()
            .remove::<RateLimitProbe>()
            .is_some();
        let operation = Operation::from_request(&request);
        let response = match request.extensions_mut().remove::<PacingRate>() {
            None => send_request(&self.client, request).await?,
            Some(rate) if request.body().is_empty() => {
                pace_download(self.client.execute(request).await?, rate)
            }
            Some(rate) => self.uploader.send_request(request, rate).await?,
        };
        let status = response.status();
        if status.is_redirection()
            && let Some(location) = response.headers().get(http::header::LOCATION)
        {
            // The query can hold a signature.
            let target = location
                .to_str()
                .unwrap_or_default()
                .split('?')
                .next()
                .unwrap_or_default();
            return Err(create_failure(format!(
                "the store answered {status} with Location {target:?}, and redirects are not followed"
            )));
        }
        if let Some(operation) = operation.filter(|_| status.is_success()) {
            let result = self.validator.validate_response(operation, response).await;
            return result.map_err(|error| {
                create_failure(format!(
                    "the response to {operation:?} is not a valid S3 response: {error:#}"
                ))
            });
        }
        let is_rate_limited = is_probe && RATE_LIMIT_STATUSES.contains(&status);
        if !is_rate_limited && !REFUSAL_STATUSES.contains(&status) {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let document = quick_xml::de::from_reader::<_, ErrorDocument>(&body[..]);
        if document.is_ok_and(|document| document.code == "NoSuchKey") {
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        let body =
            String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BODY_BYTES)]).into_owned();
        Err(HttpError::new(
            HttpErrorKind::Unknown,
            Refusal { status, body },
        ))
    }
}
