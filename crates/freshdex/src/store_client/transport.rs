//! The HTTP layer below the client of `object_store`.
//!
//! The client reports every 404 as an absent object, also `NoSuchBucket` and a proxy's error page. This layer lets only
//! `NoSuchKey` and `BlobNotFound` through, and turns the others into failures, which are retried. So are redirects, and responses
//! with a 2xx status that are not from the store.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshdex_wal::store::PacingRate;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::{AUTHORIZATION, ETAG, IF_MATCH, IF_NONE_MATCH};
use http::{HeaderValue, StatusCode};
use object_store::ClientOptions;
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use serde::Deserialize;

use super::checksum::Checksum;
use super::credentials::RejectionSignal;
use super::endpoint::Dialect;
use super::http_client::build_http_client;
use super::pacing::{PacedUploader, pace_download};
use super::validation::{Operation, ResponseValidator};

const REFUSAL_STATUSES: [StatusCode; 5] = [
    // Without `Location`, this is S3's answer to a wrong region.
    StatusCode::MOVED_PERMANENTLY,
    StatusCode::BAD_REQUEST,
    StatusCode::NOT_FOUND,
    StatusCode::METHOD_NOT_ALLOWED,
    StatusCode::NOT_IMPLEMENTED,
];
const RATE_LIMIT_STATUSES: [StatusCode; 2] = [
    StatusCode::TOO_MANY_REQUESTS,
    StatusCode::SERVICE_UNAVAILABLE,
];
/// S3 sends these codes with status 400.
const REJECTED_TOKEN_CODES: [&str; 3] = ["ExpiredToken", "InvalidToken", "TokenRefreshRequired"];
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
#[derive(Clone, Debug)]
pub(super) struct StoreConnector {
    validator: Arc<ResponseValidator>,
    dialect: Dialect,
    azure_credentials: Option<AzureCredentialProvider>,
    rejections: RejectionSignal,
}

impl StoreConnector {
    pub(super) fn new(validator: Arc<ResponseValidator>, dialect: Dialect) -> Self {
        Self {
            validator,
            dialect,
            azure_credentials: None,
            rejections: RejectionSignal::default(),
        }
    }

    pub(super) fn with_rejection_signal(self, rejections: RejectionSignal) -> Self {
        Self { rejections, ..self }
    }

    pub(super) fn with_azure_credentials(self, credentials: AzureCredentialProvider) -> Self {
        Self {
            azure_credentials: Some(credentials),
            ..self
        }
    }

    async fn add_checksum(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        let Checksum::Header(header) = self.dialect.checksum else {
            return Ok(());
        };
        header.add_to_request(request).await?;
        // Only Azure's Shared Key requires that the signature covers the new header.
        let authorization = request.headers().get(AUTHORIZATION);
        let account = authorization.and_then(|value| {
            let (account, _) = value
                .to_str()
                .ok()?
                .strip_prefix("SharedKey ")?
                .split_once(':')?;
            Some(account.to_owned())
        });
        let Some((account, credentials)) = account.zip(self.azure_credentials.as_ref()) else {
            return Ok(());
        };
        request.headers_mut().remove(AUTHORIZATION);
        (credentials.get_credential().await)
            .and_then(|credential| {
                AzureAuthorizer::new(&credential, &account).try_authorize(request)
            })
            .map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))
    }
}

impl HttpConnector for StoreConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let build_client = || {
            build_http_client(options).map_err(|error| object_store::Error::Generic {
                store: "HTTP",
                source: error.into(),
            })
        };
        Ok(HttpClient::new(StoreService {
            client: HttpClient::new(build_client()?),
            uploader: PacedUploader(build_client()?),
            connector: self.clone(),
        }))
    }
}

#[derive(Debug)]
struct StoreService {
    client: HttpClient,
    uploader: PacedUploader,
    connector: StoreConnector,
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

fn adapt_response(dialect: Dialect, operation: Option<Operation>, response: &mut HttpResponse) {
    // The key was written a moment ago, perhaps by an earlier attempt of this request. After a 409 the caller finds
    // that out by reading the object, and need not wait for the limit.
    if dialect.limits_key_writes
        && operation == Some(Operation::Put)
        && response.status() == StatusCode::TOO_MANY_REQUESTS
    {
        *response.status_mut() = StatusCode::CONFLICT;
    }
    // Callers compare the version from a PUT with that from a GET, and R2 sends this header only for the PUT.
    // S3's conditions use only the ETag.
    response.headers_mut().remove("x-amz-version-id");
    // The request's `If-Match` is signed before it gets here, so the quotes are removed where the ETag comes from.
    if dialect.unquotes_etags
        && let Some(etag) = response.headers_mut().get_mut(ETAG)
        && let Ok(text) = etag.to_str()
        && let Ok(unquoted) = HeaderValue::from_str(text.trim_matches('"'))
    {
        *etag = unquoted;
    }
}

fn create_failure(message: String) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(message))
}

#[async_trait]
impl HttpService for StoreService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let StoreConnector {
            validator, dialect, ..
        } = &self.connector;
        let operation = Operation::from_request(&request);
        if operation == Some(Operation::Put) {
            self.connector.add_checksum(&mut request).await?;
        }
        if let Some(AlteredBody(body)) = request.extensions_mut().remove() {
            *request.body_mut() = body.to_owned().into();
        }
        let is_probe = request
            .extensions_mut()
            .remove::<RateLimitProbe>()
            .is_some();
        let mut response = match request.extensions_mut().remove::<PacingRate>() {
            None => send_request(&self.client, request).await?,
            Some(rate) if request.body().is_empty() => {
                pace_download(self.client.execute(request).await?, rate)
            }
            Some(rate) => self.uploader.send_request(request, rate).await?,
        };
        adapt_response(*dialect, operation, &mut response);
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
            let result = validator.validate_response(operation, response).await;
            return result.map_err(|error| {
                create_failure(format!(
                    "the response to {operation:?} is not a valid response of an object store: {error:#}"
                ))
            });
        }
        if matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) {
            self.connector.rejections.notify_one();
        }
        let is_rate_limited = is_probe && RATE_LIMIT_STATUSES.contains(&status);
        let is_refusal = is_rate_limited || REFUSAL_STATUSES.contains(&status);
        if !is_refusal && status != StatusCode::INTERNAL_SERVER_ERROR {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let document = quick_xml::de::from_reader::<_, ErrorDocument>(&body[..]);
        let code = document.map(|document| document.code).unwrap_or_default();
        if REJECTED_TOKEN_CODES.contains(&code.as_str()) {
            self.connector.rejections.notify_one();
        }
        // Azurite answers 500 to a header that it does not implement.
        if code == validator.provider.get_absent_object_code()
            || !(is_refusal || code == "FeatureNotSupported")
        {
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
