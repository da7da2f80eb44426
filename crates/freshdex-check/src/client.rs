//! An HTTP client that classifies failures as `docs/api.md` does, and never retries by itself.

use std::fmt;
use std::time::Duration;

use reqwest::{Method, StatusCode, header};
use serde_json::Value;

/// Why a request did not succeed.
#[derive(Debug)]
pub enum Failure {
    /// No connection was established, so the request was not sent.
    NotSent(String),
    /// 429 or 503 with `Retry-After`: not applied, ever.
    Refused(StatusCode, String),
    /// 408, 504 or a timeout.
    Unknown(String),
    /// The connection ended without a complete response, so the outcome is unknown too.
    Disconnected(String),
    /// Any other error status, or a body that is not JSON.
    Invalid(String),
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Refused(status, body) => write!(formatter, "{status}: {body}"),
            Self::NotSent(reason)
            | Self::Unknown(reason)
            | Self::Disconnected(reason)
            | Self::Invalid(reason) => formatter.write_str(reason),
        }
    }
}

impl std::error::Error for Failure {}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        let classify = if error.is_connect() {
            Self::NotSent
        } else if error.is_timeout() {
            Self::Unknown
        } else {
            Self::Disconnected
        };
        classify(format!("{:#}", anyhow::Error::new(error)))
    }
}

/// A client of one server.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    url: String,
    bearer_token: Option<String>,
    timeout: Duration,
}

impl Client {
    /// Creates a client whose requests fail after `timeout`.
    pub fn new(url: &str, bearer_token: Option<String>, timeout: Duration) -> anyhow::Result<Self> {
        let is_http =
            reqwest::Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"));
        anyhow::ensure!(
            is_http,
            "URL {url:?} is invalid; expected http://HOST:PORT or https://HOST:PORT"
        );
        let http = reqwest::Client::builder()
            .no_proxy()
            .retry(reqwest::retry::never())
            .build()?;
        Ok(Self {
            http,
            url: url.trim_end_matches('/').to_owned(),
            bearer_token,
            timeout,
        })
    }

    /// Returns the server's base URL.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns a client of the same server with another timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            ..self.clone()
        }
    }

    /// Returns a client of the same server with another API key.
    pub fn with_bearer_token(&self, bearer_token: &str) -> Self {
        Self {
            bearer_token: Some(bearer_token.to_owned()),
            ..self.clone()
        }
    }

    /// Sends a GET request.
    pub async fn get_json(&self, path: &str) -> Result<Value, Failure> {
        self.send_request(Method::GET, path, "").await
    }

    /// Sends a POST request. An empty `body` is omitted.
    pub async fn post_json(&self, path: &str, body: impl ToString) -> Result<Value, Failure> {
        self.send_request(Method::POST, path, body).await
    }

    /// Sends a request and returns the body of a 2xx response, or of a 404 for a missing document.
    pub async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: impl ToString,
    ) -> Result<Value, Failure> {
        let mut request = self
            .http
            .request(method, format!("{}{path}", self.url))
            .timeout(self.timeout);
        let body = body.to_string();
        if !body.is_empty() {
            request = request
                .header(header::CONTENT_TYPE, "application/json")
                .body(body);
        }
        if let Some(token) = &self.bearer_token {
            request = request.bearer_auth(token);
        }
        let response = request.send().await?;
        let status = response.status();
        let has_retry_after = response.headers().contains_key(header::RETRY_AFTER);
        let text = response.text().await?;
        match (status.as_u16(), serde_json::from_str::<Value>(&text)) {
            (200..300, Ok(body)) => Ok(body),
            (404, Ok(body)) if body["found"] == false => Ok(body),
            (429 | 503, _) if has_retry_after => Err(Failure::Refused(status, text)),
            (429 | 503, _) => Err(Failure::Invalid(format!(
                "{path}: {status} without Retry-After: {text}"
            ))),
            (408 | 504, _) => Err(Failure::Unknown(format!("{path}: {status}: {text}"))),
            _ => Err(Failure::Invalid(format!("{path}: {status}: {text}"))),
        }
    }
}
