//! Reads a node's status endpoints.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use freshdex_core::service::{ClusterStatus, Health};
use freshdex_transfer::create_client_builder;
use serde::Deserialize;
use serde::de::DeserializeOwned;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The fields of `GET /_cluster/health` that `dev` waits on.
#[derive(Deserialize)]
pub struct ClusterHealth {
    pub status: Health,
    pub number_of_nodes: usize,
}

/// A client of one node.
pub struct NodeClient {
    http_client: reqwest::Client,
    base_url: String,
    api_key: Option<String>,
}

impl NodeClient {
    /// A `url` without a scheme means `http://`.
    pub fn new(url: &str, api_key: Option<String>, ca_cert: Option<&Path>) -> anyhow::Result<Self> {
        let scheme = if url.contains("://") { "" } else { "http://" };
        let base_url = format!("{scheme}{}", url.trim_end_matches('/'));
        let http_client = create_client_builder(ca_cert)?
            .timeout(REQUEST_TIMEOUT)
            .build()?;
        Ok(Self {
            http_client,
            base_url,
            api_key,
        })
    }

    pub async fn get_health(&self) -> anyhow::Result<ClusterHealth> {
        self.get_json("/_cluster/health").await
    }

    pub async fn get_cluster_status(&self) -> anyhow::Result<ClusterStatus> {
        self.get_json("/_freshdex/shards").await
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        let mut request = self.http_client.get(format!("{}{path}", self.base_url));
        if let Some(api_key) = &self.api_key {
            request = request.bearer_auth(api_key);
        }
        let response = request.send().await?;
        // The parsed URL has no password, unlike `base_url`.
        let url = response.url().clone();
        let status = response.status();
        let body = response.text().await?;
        ensure!(
            status.is_success(),
            "GET {url} returned {status}: {}",
            body.trim()
        );
        serde_json::from_str(&body)
            .with_context(|| format!("GET {url} did not return a Freshdex response"))
    }
}
