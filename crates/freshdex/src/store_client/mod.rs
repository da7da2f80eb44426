//! Builds S3 clients from the store options and the `AWS_*` environment variables.

mod credentials;
mod http_client;
mod pacing;
mod probe;
#[cfg(test)]
mod tests;
mod transport;
mod validation;

use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};

use self::credentials::PrefetchedCredentials;
use self::probe::ReadBackProbe;
use self::transport::StoreConnector;

/// The longest request, which is the transfer of one 8 MiB chunk. Slow requests are hedged long before this.
const REQUEST_TIMEOUT: &str = "60s";

#[derive(Args)]
pub struct StoreOptions {
    /// The bucket and prefix that hold all of the cluster's data
    #[arg(long, env = "FRESHDEX_STORE", value_name = "s3://BUCKET/PREFIX")]
    store: StoreLocation,

    /// An S3-compatible server to use instead of AWS. Repeat it, in the same order on every node, to spread the
    /// objects over several servers
    #[arg(
        long,
        env = "FRESHDEX_STORE_ENDPOINTS",
        value_name = "URL",
        value_delimiter = ','
    )]
    store_endpoint: Vec<String>,
}

/// `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug, PartialEq)]
struct StoreLocation {
    bucket: String,
    prefix: Path,
}

impl std::str::FromStr for StoreLocation {
    type Err = anyhow::Error;

    fn from_str(url: &str) -> anyhow::Result<Self> {
        let path = url
            .strip_prefix("s3://")
            .context("expected s3://BUCKET/PREFIX")?;
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        ensure!(!bucket.is_empty(), "the bucket name is empty");
        Ok(Self {
            bucket: bucket.to_owned(),
            prefix: Path::parse(prefix)?,
        })
    }
}

/// The configuration of each endpoint, or of AWS S3 if there is none.
pub struct ClientFactory {
    builders: Vec<AmazonS3Builder>,
    prefix: Path,
}

impl ClientFactory {
    /// Must be called on a Tokio runtime, which then refreshes the credentials.
    pub fn new(options: &StoreOptions) -> anyhow::Result<Self> {
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        Self::from_variables(options, variables)
    }

    fn from_variables(
        options: &StoreOptions,
        variables: impl Iterator<Item = (String, String)>,
    ) -> anyhow::Result<Self> {
        let mut common = configure_builder(variables).with_bucket_name(&options.store.bucket);
        let has_keys = [ConfigKey::AccessKeyId, ConfigKey::SecretAccessKey]
            .iter()
            .all(|key| common.get_config_value(key).is_some());
        if !has_keys {
            // Without static keys the client can ask an instance metadata address for credentials.
            ensure!(
                options.store_endpoint.is_empty(),
                "--store-endpoint needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            );
            let source = build_client(common.clone())?.credentials().clone();
            common = common.with_credentials(Arc::new(PrefetchedCredentials::new(source)));
        }
        let mut builders = Vec::new();
        for endpoint in &options.store_endpoint {
            ensure!(
                endpoint.starts_with("http://") || endpoint.starts_with("https://"),
                "--store-endpoint {endpoint} must start with http:// or https://"
            );
            let builder = common.clone().with_allow_http(true);
            builders
                .push(builder.with_config(ConfigKey::S3Endpoint, endpoint.trim_end_matches('/')));
        }
        if builders.is_empty() {
            builders.push(common);
        }
        let add_connector = |builder: AmazonS3Builder| {
            let probe = ReadBackProbe::new(builder.clone(), options.store.prefix.clone());
            builder.with_http_connector(StoreConnector::with_probe(probe))
        };
        Ok(Self {
            builders: builders.into_iter().map(add_connector).collect(),
            prefix: options.store.prefix.clone(),
        })
    }

    /// Writes to each endpoint to find out how it verifies uploads and deletes objects. Waits for as long as one is
    /// unreachable.
    pub async fn probe_endpoints(&mut self) -> anyhow::Result<()> {
        let probes =
            (self.builders.iter()).map(|builder| probe::adapt_builder(builder, &self.prefix));
        self.builders = futures::future::try_join_all(probes).await?;
        Ok(())
    }

    /// Returns one client per endpoint. Each call opens its own connections.
    pub fn create_clients(&self) -> anyhow::Result<Vec<Arc<dyn ObjectStore>>> {
        let create_client = |builder: &AmazonS3Builder| {
            let client = PrefixStore::new(build_client(builder.clone())?, self.prefix.clone());
            Ok(Arc::new(client) as Arc<dyn ObjectStore>)
        };
        self.builders.iter().map(create_client).collect()
    }
}

/// Applies every `AWS_*` variable that is not empty.
fn configure_builder(variables: impl Iterator<Item = (String, String)>) -> AmazonS3Builder {
    // A node retries and hedges by itself.
    let retry_config = RetryConfig {
        max_retries: 0,
        ..RetryConfig::default()
    };
    let mut builder = AmazonS3Builder::new()
        .with_retry(retry_config)
        .with_config(ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT)
        .with_unsigned_payload(true);
    for (name, value) in variables {
        if name.starts_with("AWS_")
            && !value.is_empty()
            && let Ok(key) = name.to_ascii_lowercase().parse()
        {
            builder = builder.with_config(key, value);
        }
    }
    builder
}

fn build_client(builder: AmazonS3Builder) -> anyhow::Result<object_store::aws::AmazonS3> {
    builder.build().context("cannot configure the S3 client")
}
