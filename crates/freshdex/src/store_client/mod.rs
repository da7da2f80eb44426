//! Builds object store clients from the store options and the `AWS_*`, `AZURE_*` or `GOOGLE_*` environment variables.

mod checksum;
mod credentials;
mod endpoint;
mod http_client;
mod location;
mod pacing;
mod probe;
mod provider;
#[cfg(test)]
mod tests;
mod transport;
mod validation;

use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use freshdex_runtime::Runtime;
use freshdex_wal::Store;
use freshdex_wal::store::StoreCounters;
use object_store::ObjectStore;

use self::credentials::RejectionSignal;
use self::endpoint::Endpoint;
use self::location::StoreLocation;
use self::probe::ReadBackProbe;
use self::provider::{ClientBuilder, Variables};
use self::validation::ResponseValidator;

#[derive(Args)]
pub struct StoreOptions {
    /// The bucket and prefix that hold all of the cluster's data: s3://BUCKET/PREFIX, az://CONTAINER/PREFIX or
    /// gs://BUCKET/PREFIX
    #[arg(long, env = "FRESHDEX_STORE", value_name = "URL")]
    store: StoreLocation,

    /// A compatible server to use instead of AWS, Azure or Google Cloud. Repeat it, in the same order on every node, to
    /// spread the objects over several servers
    #[arg(
        long,
        env = "FRESHDEX_STORE_ENDPOINTS",
        value_name = "URL",
        value_delimiter = ','
    )]
    store_endpoint: Vec<String>,
}

impl StoreOptions {
    pub fn get_url(&self) -> String {
        let StoreLocation {
            provider,
            bucket,
            prefix,
        } = &self.store;
        format!("{}{bucket}/{prefix}", provider.get_scheme())
    }
}

/// The configuration of each endpoint, or of the provider's own service if there is none.
#[derive(Clone)]
pub struct ClientFactory {
    endpoints: Vec<Endpoint>,
}

impl ClientFactory {
    /// Must be called on a Tokio runtime, which then refreshes the credentials.
    pub fn new(options: &StoreOptions) -> anyhow::Result<Self> {
        let variables: Vec<_> = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
            .collect();
        Self::from_variables(options, &variables)
    }

    fn from_variables(options: &StoreOptions, variables: &Variables) -> anyhow::Result<Self> {
        let mut variables = variables.to_vec();
        variables.retain(|(_, value)| !value.is_empty());
        let location = &options.store;
        let requires_keys = !options.store_endpoint.is_empty();
        let rejections = RejectionSignal::default();
        let common = ClientBuilder::from_variables(
            location.provider,
            &location.bucket,
            &variables,
            requires_keys,
            &rejections,
        )?;
        let mut builders = Vec::new();
        for url in &options.store_endpoint {
            ensure!(
                url.starts_with("http://") || url.starts_with("https://"),
                "--store-endpoint {url} must start with http:// or https://"
            );
            builders.push(common.clone().with_endpoint(url.trim_end_matches('/')));
        }
        if builders.is_empty() {
            builders.push(common);
        }
        let create_endpoint = |builder| {
            let endpoint = Endpoint::new(builder, location.clone(), rejections.clone());
            let validator = ResponseValidator::new(location.provider)
                .with_probe(ReadBackProbe(endpoint.clone()));
            Endpoint {
                validator: Arc::new(validator),
                ..endpoint
            }
        };
        Ok(Self {
            endpoints: builders.into_iter().map(create_endpoint).collect(),
        })
    }

    /// Fails if the requests of [`Self::with_location`] for `url` would go to the bucket of `--store` instead.
    pub fn check_bucket_reachable(&self, url: &str) -> anyhow::Result<()> {
        let bucket = self.with_location(url)?.endpoints.remove(0).location.bucket;
        let is_reachable = |endpoint: &Endpoint| {
            endpoint.location.bucket == bucket || !endpoint.builder.has_bucket_in_endpoint()
        };
        ensure!(
            self.endpoints.iter().all(is_reachable),
            "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST, the endpoint reaches only the bucket of --store, and not \
             {bucket:?}; unset that variable, and remove the bucket's name from the endpoint"
        );
        Ok(())
    }

    /// Returns a factory for the bucket and prefix of `url`, with the same endpoints, credentials and test results.
    ///
    /// `url` may come from a client. It cannot change the host that is contacted.
    pub fn with_location(&self, url: &str) -> anyhow::Result<Self> {
        let location: StoreLocation =
            (url.parse()).with_context(|| format!("invalid URL {url:?}"))?;
        let provider = self.endpoints[0].location.provider;
        ensure!(
            location.provider == provider,
            "{url:?} must start with {}, as --store does",
            provider.get_scheme()
        );
        let bucket = location.bucket.as_bytes();
        ensure!(
            bucket[0].is_ascii_alphanumeric()
                && (bucket.iter())
                    .all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(byte)),
            "the bucket name of {url:?} must be a letter or digit, and then letters, digits, dots, underscores or hyphens"
        );
        let mut factory = self.clone();
        for endpoint in &mut factory.endpoints {
            endpoint.location = location.clone();
        }
        Ok(factory)
    }

    /// Writes to each endpoint to find out its dialect, and fails if one cannot be used safely. Waits for as long as
    /// one is unreachable.
    pub async fn probe_endpoints(&mut self) -> anyhow::Result<()> {
        let probes = self.endpoints.iter_mut().map(probe::probe_endpoint);
        futures::future::try_join_all(probes).await.map(drop)
    }

    /// Returns whether an endpoint accepts only one write per second to each key.
    pub fn limits_key_writes(&self) -> bool {
        (self.endpoints.iter()).any(|endpoint| endpoint.dialect.limits_key_writes)
    }

    /// Each call opens its own connections. The stores of one process must share `counters`.
    pub fn create_store(
        &self,
        runtime: Runtime,
        counters: Arc<StoreCounters>,
    ) -> anyhow::Result<Store> {
        let store = Store::new(self.create_clients()?, runtime, counters);
        Ok(store.with_key_write_limit(self.limits_key_writes()))
    }

    fn create_clients(&self) -> anyhow::Result<Vec<Arc<dyn ObjectStore>>> {
        self.endpoints.iter().map(Endpoint::create_client).collect()
    }
}
