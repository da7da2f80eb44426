//! The HTTP layer below the S3 client.
//!
//! The client reports every 404 as an absent object, also `NoSuchBucket` and a proxy's error page. This layer lets only
//! `NoSuchKey` through, and turns the others into failures, which are retried.

use async_trait::async_trait;
use freshdex_wal::store::PacingRate;
use http::StatusCode;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;

use super::pacing::{PacedUploader, pace_download};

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

#[derive(Debug)]
pub(super) struct StoreConnector;

impl HttpConnector for StoreConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        let uploader =
            PacedUploader::new(options).map_err(|error| object_store::Error::Generic {
                store: "S3",
                source: error.into(),
            })?;
        Ok(HttpClient::new(StoreService { client, uploader }))
    }
}

#[derive(Debug)]
struct StoreService {
    client: HttpClient,
    uploader: PacedUploader,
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
        let response = match request.extensions_mut().remove::<PacingRate>() {
            None => self.client.execute(request).await?,
            Some(rate) if request.body().is_empty() => {
                pace_download(self.client.execute(request).await?, rate)
            }
            Some(rate) => self.uploader.send_request(request, rate).await?,
        };
        let status = response.status();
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
