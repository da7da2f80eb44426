//! The HTTP client of both commands. It repeats a request only if the request was certainly not applied.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use freshdex_core::mapping::validate_index_name;
use percent_encoding::percent_decode_str;
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap};
use reqwest::redirect::Policy;
use reqwest::{Method, StatusCode, Url};

use crate::transport::{Transport, create_tls_config, is_connect_error, keeps_request};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The cluster and the index that a command addresses.
#[derive(clap::Args)]
pub struct ConnectionArgs {
    /// URL of any node; repeat it to spread the requests over several nodes
    #[arg(
        long = "url",
        value_name = "URL",
        env = "FRESHDEX_URL",
        value_delimiter = ',',
        hide_env_values = true
    )]
    #[arg(default_value = "http://127.0.0.1:9200")]
    urls: Vec<String>,

    /// API key, sent as a Bearer token
    #[arg(long, env = "FRESHDEX_API_KEY", hide_env_values = true)]
    api_key: Option<String>,

    /// PEM file of certificates to trust for https, instead of the system's
    #[arg(long, value_name = "FILE", env = "FRESHDEX_CA_CERT")]
    ca_cert: Option<PathBuf>,

    /// Seconds for which a refused request (429, 503 or no connection) is repeated
    #[arg(
        long,
        value_name = "SECONDS",
        env = "FRESHDEX_RETRY_TIMEOUT",
        default_value_t = 300
    )]
    retry_timeout: u64,

    /// Name of the index
    #[arg(value_parser = |name: &str| validate_index_name(name).map(|()| name.to_owned()))]
    pub index: String,
}

pub struct Client {
    transport: Transport,
    base_urls: Vec<String>,
    api_key: Option<String>,
    retry_timeout: Duration,
    request_count: AtomicUsize,
    /// Until a node has answered, a failed connection means a wrong URL and is not repeated for long.
    has_connected: AtomicBool,
}

pub struct Response {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Response {
    /// Returns whether the request needs a shard that has lost a table file, which only an operator repairs.
    pub fn has_lost_table(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
            && serde_json::from_slice::<serde_json::Value>(&self.body)
                .is_ok_and(|body| body["error"]["type"] == "no_shard_available_action_exception")
    }

    /// Fails with the server's reason unless the status is 2xx.
    pub fn check_status(self) -> Result<Self> {
        if self.status.is_success() {
            return Ok(self);
        }
        let body = serde_json::from_slice::<serde_json::Value>(&self.body).unwrap_or_default();
        let text = String::from_utf8_lossy(&self.body);
        bail!(
            "the server returned {}: {:.1000}",
            self.status,
            body["error"]["reason"].as_str().unwrap_or(text.trim())
        )
    }
}

/// The growing delays between the attempts of one request.
pub struct Backoff {
    start_time: Instant,
    timeout: Duration,
    delay: Duration,
}

impl Backoff {
    /// Returns false at once if the retry timeout has passed.
    pub async fn wait_for_retry(&mut self) -> bool {
        if self.start_time.elapsed() >= self.timeout {
            return false;
        }
        tokio::time::sleep(self.delay.mul_f64(rand::random_range(0.5..1.0))).await;
        self.delay = (self.delay * 2).min(MAX_RETRY_DELAY);
        true
    }
}

/// Returns a builder for a client of nodes. With `ca_cert`, it trusts only the certificates in that PEM file.
pub fn create_client_builder(ca_cert: Option<&Path>) -> Result<reqwest::ClientBuilder> {
    let redirect_policy = Policy::custom(|attempt| match keeps_request(attempt.status()) {
        true => Policy::default().redirect(attempt),
        false => attempt.stop(),
    });
    Ok(reqwest::Client::builder()
        .no_proxy()
        .redirect(redirect_policy)
        .tls_backend_preconfigured(create_tls_config(ca_cert)?))
}

impl Client {
    /// A URL without a scheme means `http://`.
    pub fn new(args: &ConnectionArgs) -> Result<Self> {
        let complete_url = |url: &String| {
            format!(
                "{}{}",
                if url.contains("://") { "" } else { "http://" },
                url.trim_end_matches('/')
            )
        };
        Ok(Self {
            transport: Transport::new(args.ca_cert.as_deref())?,
            base_urls: args.urls.iter().map(complete_url).collect(),
            api_key: args.api_key.clone(),
            retry_timeout: Duration::from_secs(args.retry_timeout),
            request_count: AtomicUsize::new(0),
            has_connected: AtomicBool::new(false),
        })
    }

    pub fn create_backoff(&self) -> Backoff {
        Backoff {
            start_time: Instant::now(),
            timeout: self.retry_timeout,
            delay: MIN_RETRY_DELAY,
        }
    }

    /// Returns the first response that is not a refusal, or the last refusal at the retry timeout.
    pub async fn send_request(&self, method: Method, path: &str, body: Bytes) -> Result<Response> {
        let mut backoff = self.create_backoff();
        let mut attempt_count = 0;
        loop {
            let result = self.send_once(method.clone(), path, body.clone()).await;
            attempt_count += 1;
            let is_repeatable = match &result {
                Ok(response) => {
                    self.has_connected.store(true, Relaxed);
                    matches!(
                        response.status,
                        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
                    ) && !response.has_lost_table()
                }
                Err(error) => {
                    (is_connect_error(error) || method == Method::GET)
                        && (self.has_connected.load(Relaxed)
                            || attempt_count < self.base_urls.len())
                }
            };
            if !is_repeatable || !backoff.wait_for_retry().await {
                return result;
            }
        }
    }

    /// Sends one request to the next node.
    async fn send_once(&self, method: Method, path: &str, body: Bytes) -> Result<Response> {
        let base_url =
            &self.base_urls[self.request_count.fetch_add(1, Relaxed) % self.base_urls.len()];
        let mut url = Url::parse(&format!("{base_url}{path}")).context("--url is invalid")?;
        let mut request = hyper::Request::builder()
            .method(method)
            .header(CONTENT_TYPE, "application/json");
        if let Some(api_key) = &self.api_key {
            request = request.header(AUTHORIZATION, format!("Bearer {api_key}"));
        } else if !url.username().is_empty() || url.password().is_some() {
            let credentials = format!("{}:{}", url.username(), url.password().unwrap_or_default());
            let encoded = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&credentials)));
            request = request.header(AUTHORIZATION, format!("Basic {encoded}"));
        }
        // Both fail only for a URL without a host, which has no credentials.
        _ = (url.set_username(""), url.set_password(None));
        let request = request.uri(url.as_str()).body(body)?;
        let (head, body) = (self.transport.send_request(request).await)
            .with_context(|| format!("error sending request for url ({url})"))?
            .into_parts();
        Ok(Response {
            status: head.status,
            headers: head.headers,
            body,
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// Sends one POST to a server that answers with `statuses` in turn, and returns the status that the caller sees.
    async fn send_to_mock(statuses: &'static [u16], retry_timeout: u64) -> u16 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = vec![listener.local_addr().unwrap().to_string()];
        tokio::spawn(async move {
            for status in statuses {
                let mut stream = BufReader::new(listener.accept().await.unwrap().0);
                let mut head = String::new();
                while stream.read_line(&mut head).await.unwrap() > 2 {}
                let status = if head.contains("authorization: Bearer key\r\n") {
                    *status
                } else {
                    401
                };
                let response = format!(
                    "HTTP/1.1 {status} \r\nlocation: /\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
                );
                stream.write_all(response.as_bytes()).await.unwrap();
            }
        });
        let api_key = Some("key".to_owned());
        let client = Client::new(&ConnectionArgs {
            urls,
            api_key,
            ca_cert: None,
            retry_timeout,
            index: String::new(),
        });
        client
            .unwrap()
            .send_request(Method::POST, "/", Bytes::new())
            .await
            .unwrap()
            .status
            .as_u16()
    }

    #[tokio::test]
    async fn send_request_follows_only_redirects_that_keep_the_request() {
        assert_eq!(send_to_mock(&[307, 200], 0).await, 200);
        assert_eq!(send_to_mock(&[303, 200], 0).await, 303);
    }

    #[tokio::test]
    async fn send_request_repeats_only_refusals_and_only_until_the_retry_timeout() {
        assert_eq!(send_to_mock(&[429, 503, 200], 300).await, 200);
        assert_eq!(send_to_mock(&[504, 200], 300).await, 504);
        assert_eq!(send_to_mock(&[429, 200], 0).await, 429);
    }
}
