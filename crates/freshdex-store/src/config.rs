//! Command-line flags and keys.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Context;

use crate::Faults;

/// The bucket that exists unless `--bucket` names others.
pub const DEFAULT_BUCKET: &str = "freshdex";

/// The flags of `freshdex store`.
#[derive(Clone, Debug, clap::Args)]
pub struct StoreArgs {
    /// Address to serve the S3 API on
    #[arg(
        long,
        env = "FRESHDEX_STORE_LISTEN",
        value_name = "ADDR",
        default_value = "127.0.0.1:9000"
    )]
    pub listen: SocketAddr,

    /// Directory for the objects; created if it is absent
    #[arg(long, env = "FRESHDEX_STORE_DATA_DIR", value_name = "DIR")]
    pub data_dir: PathBuf,

    /// Bucket to serve; repeat the flag for several
    #[arg(
        long = "bucket",
        env = "FRESHDEX_STORE_BUCKET",
        value_name = "NAME",
        value_delimiter = ','
    )]
    #[arg(default_value = DEFAULT_BUCKET)]
    pub buckets: Vec<String>,

    /// Seed for the injected latencies and faults [default: random]
    #[arg(long, env = "FRESHDEX_STORE_SEED", value_name = "N")]
    pub seed: Option<u64>,

    /// The latencies and faults at start.
    #[command(flatten)]
    pub faults: Faults,
}

impl StoreArgs {
    /// Returns flags for a test: a free loopback port, the default bucket, no latency and no faults.
    pub fn new(data_dir: impl Into<PathBuf>) -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            data_dir: data_dir.into(),
            buckets: vec![DEFAULT_BUCKET.to_owned()],
            seed: Some(0),
            faults: Faults::default(),
        }
    }
}

/// The one key pair that the store accepts. It does not implement `Debug`, which keeps the secret out of logs.
#[derive(Clone)]
pub struct Credentials {
    /// The value of `AWS_ACCESS_KEY_ID`.
    pub access_key_id: String,
    /// The value of `AWS_SECRET_ACCESS_KEY`. It is also the Bearer token of the control endpoints.
    pub secret_access_key: String,
}

impl Credentials {
    /// Reads `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`. Both must be set and not empty.
    pub fn read_from_environment() -> anyhow::Result<Self> {
        let read_variable = |name: &str| {
            std::env::var(name)
                .ok()
                .filter(|value| !value.is_empty())
                .with_context(|| {
                    format!(
                        "{name} is not set: the store needs the keys that its clients sign with"
                    )
                })
        };
        Ok(Self {
            access_key_id: read_variable("AWS_ACCESS_KEY_ID")?,
            secret_access_key: read_variable("AWS_SECRET_ACCESS_KEY")?,
        })
    }
}
