//! Builds a node's S3 clients from its options.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};

/// The longest request, which is the transfer of one 8 MiB chunk. Slow requests are hedged long before this.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug, PartialEq)]
pub struct StoreLocation {
    bucket: String,
    prefix: object_store::path::Path,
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
            prefix: object_store::path::Path::parse(prefix)?,
        })
    }
}

/// Returns one client per endpoint, or one for AWS S3 if there are none. Each call opens its own connections.
pub fn create_clients(
    location: &StoreLocation,
    endpoints: &[String],
) -> anyhow::Result<Vec<Arc<dyn ObjectStore>>> {
    let mut builders = Vec::new();
    for endpoint in endpoints {
        ensure!(
            endpoint.starts_with("http://") || endpoint.starts_with("https://"),
            "--store-endpoint {endpoint} must start with http:// or https://"
        );
        // Without static keys the client would ask an instance metadata address for credentials.
        let read_variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let (Some(key_id), Some(secret)) = (
            read_variable("AWS_ACCESS_KEY_ID"),
            read_variable("AWS_SECRET_ACCESS_KEY"),
        ) else {
            bail!(
                "--store-endpoint needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            );
        };
        let mut builder = AmazonS3Builder::new()
            .with_client_options(
                ClientOptions::new()
                    .with_allow_http(true)
                    .with_timeout(REQUEST_TIMEOUT),
            )
            .with_endpoint(endpoint.trim_end_matches('/'))
            .with_access_key_id(key_id)
            .with_secret_access_key(secret);
        if let Some(region) = read_variable("AWS_REGION") {
            builder = builder.with_region(region);
        }
        if let Some(token) = read_variable("AWS_SESSION_TOKEN") {
            builder = builder.with_token(token);
        }
        builders.push(builder);
    }
    if endpoints.is_empty() {
        builders.push(AmazonS3Builder::from_env());
    }
    let build_client = |builder: AmazonS3Builder| {
        // The node retries and hedges by itself, and every object carries its own checksum.
        let builder = builder
            .with_retry(RetryConfig {
                max_retries: 0,
                ..RetryConfig::default()
            })
            .with_unsigned_payload(true);
        let client = builder
            .with_bucket_name(&location.bucket)
            .build()
            .context("cannot configure the S3 client")?;
        Ok(Arc::new(PrefixStore::new(client, location.prefix.clone())) as Arc<dyn ObjectStore>)
    };
    builders.into_iter().map(build_client).collect()
}
