//! What differs between the clients of S3, Azure Blob Storage and Google Cloud Storage.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum as S3Checksum};
use object_store::azure::{AzureConfigKey, AzureCredentialProvider, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};

use super::checksum::{Checksum, ChecksumHeader};
use super::credentials::{PrefetchedCredentials, RejectionSignal};
use super::endpoint::Dialect;
use super::location::Provider;
use super::transport::StoreConnector;

/// The longest request, which is the transfer of one 8 MiB chunk. Slow requests are hedged long before this.
const REQUEST_TIMEOUT: &str = "60s";
const R2_HOST_SUFFIX: &str = ".r2.cloudflarestorage.com";

/// `object_store` requires a name even where no request uses one. No Azure account can have a hyphen in its name.
const UNUSED_ACCOUNT_NAME: &str = "unused-account";

/// Environment variables, by name and value.
pub(super) type Variables = [(String, String)];

#[derive(Clone, Debug)]
pub(super) enum ClientBuilder {
    S3(Box<AmazonS3Builder>),
    /// With the credentials that sign a request again after a checksum has been added.
    Azure(Box<MicrosoftAzureBuilder>, AzureCredentialProvider),
    Google(Box<GoogleCloudStorageBuilder>),
}

impl ClientBuilder {
    /// Sends no request. With `requires_keys`, fails unless `variables` hold credentials, because the client would
    /// otherwise ask an instance metadata address for them.
    pub(super) fn from_variables(
        provider: Provider,
        bucket: &str,
        variables: &Variables,
        requires_keys: bool,
        rejections: &RejectionSignal,
    ) -> Result<Self> {
        match provider {
            Provider::S3 => configure_s3(bucket, variables, requires_keys, rejections),
            Provider::Azure => configure_azure(bucket, variables, requires_keys, rejections),
            Provider::Google => configure_google(bucket, variables, requires_keys, rejections),
        }
    }

    pub(super) fn with_endpoint(self, url: &str) -> Self {
        match self {
            Self::S3(builder) => {
                let builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, url);
                Self::S3(builder.with_allow_http(true).into())
            }
            Self::Azure(builder, credentials) => {
                let builder = builder.with_use_emulator(false).with_endpoint(url.into());
                Self::Azure(builder.with_allow_http(true).into(), credentials)
            }
            Self::Google(builder) => {
                let key = GoogleConfigKey::Client(ClientConfigKey::AllowHttp);
                Self::Google(builder.with_base_url(url).with_config(key, "true").into())
            }
        }
    }

    /// Returns the ways to have an upload verified, in ascending order of CPU cost.
    pub(super) fn list_checksums(&self) -> &'static [Checksum] {
        use Checksum::*;
        match self {
            Self::S3(builder) => match builder.get_config_value(&AmazonS3ConfigKey::Checksum) {
                Some(_) => &[Configured],
                None => &[
                    S3Crc64,
                    S3Sha256,
                    S3SignedPayload,
                    Header(ChecksumHeader::Md5),
                ],
            },
            Self::Azure(..) => &[
                Header(ChecksumHeader::AzureCrc64),
                Header(ChecksumHeader::Md5),
            ],
            Self::Google(_) => &[
                Header(ChecksumHeader::GoogleCrc32c),
                Header(ChecksumHeader::Md5),
            ],
        }
    }

    /// Returns whether the store documents a limit of one write per second and key. It can tolerate a short burst, so
    /// a test would miss that limit.
    pub(super) fn has_documented_key_limit(&self) -> bool {
        match self {
            Self::S3(builder) => (builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
                .or(builder.get_config_value(&AmazonS3ConfigKey::Endpoint))
                .and_then(|url| url.parse::<http::Uri>().ok())
                .and_then(|uri| uri.host().map(str::to_ascii_lowercase))
                .is_some_and(|host| host.ends_with(R2_HOST_SUFFIX)),
            Self::Azure(..) => false,
            Self::Google(_) => true,
        }
    }

    /// Returns whether the endpoint's URL selects the bucket, so that the client ignores the bucket's name.
    pub(super) fn has_bucket_in_endpoint(&self) -> bool {
        use AmazonS3ConfigKey as Key;
        let Self::S3(builder) = self else {
            return false;
        };
        // The spellings that `object_store` accepts.
        let is_true =
            |text: String| ["1", "true", "on", "yes", "y"].contains(&&*text.to_ascii_lowercase());
        (builder.get_config_value(&Key::VirtualHostedStyleRequest)).is_some_and(is_true)
            && [Key::S3Endpoint, Key::Endpoint]
                .iter()
                .any(|key| builder.get_config_value(key).is_some())
    }

    pub(super) fn build_client(
        self,
        bucket: &str,
        dialect: Dialect,
        connector: StoreConnector,
    ) -> object_store::Result<Arc<dyn ObjectStore>> {
        Ok(match self {
            Self::S3(builder) => {
                let mut builder = match dialect.checksum {
                    Checksum::S3Crc64 => builder.with_checksum_algorithm(S3Checksum::CRC64NVME),
                    Checksum::S3Sha256 => builder.with_checksum_algorithm(S3Checksum::SHA256),
                    Checksum::S3SignedPayload => builder.with_unsigned_payload(false),
                    Checksum::Configured | Checksum::Header(_) => *builder,
                };
                if dialect.deletes_singly {
                    builder = builder.with_disable_bulk_delete(true);
                }
                let builder = builder.with_bucket_name(bucket);
                Arc::new(builder.with_http_connector(connector).build()?)
            }
            Self::Azure(builder, credentials) => {
                let connector = connector.with_azure_credentials(credentials);
                let builder = builder.with_container_name(bucket);
                Arc::new(builder.with_http_connector(connector).build()?)
            }
            Self::Google(builder) => {
                let mut builder = builder.with_bucket_name(bucket);
                if dialect.deletes_singly {
                    builder = builder.with_disable_bulk_delete(true);
                }
                Arc::new(builder.with_http_connector(connector).build()?)
            }
        })
    }
}

/// A node retries and hedges by itself.
fn create_retry_config() -> RetryConfig {
    RetryConfig {
        max_retries: 0,
        ..RetryConfig::default()
    }
}

fn find_variable<'a>(variables: &'a Variables, name: &str) -> Option<&'a str> {
    let variable = variables.iter().find(|(other, _)| other == name);
    variable.map(|(_, value)| value.as_str())
}

/// Passes each variable that starts with `prefix` and is a configuration key to `set_value`.
fn apply_variables<'a, Builder, Key: std::str::FromStr>(
    mut builder: Builder,
    variables: &'a Variables,
    prefix: &str,
    set_value: impl Fn(Builder, Key, &'a str) -> Builder,
) -> Builder {
    for (name, value) in variables {
        if name.starts_with(prefix)
            && let Ok(key) = name.to_ascii_lowercase().parse()
        {
            builder = set_value(builder, key, value);
        }
    }
    builder
}

fn configure_s3(
    bucket: &str,
    variables: &Variables,
    requires_keys: bool,
    rejections: &RejectionSignal,
) -> Result<ClientBuilder> {
    use AmazonS3ConfigKey as Key;
    let builder = AmazonS3Builder::new()
        .with_retry(create_retry_config())
        .with_config(Key::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT)
        .with_unsigned_payload(true);
    let mut builder = apply_variables(builder, variables, "AWS_", AmazonS3Builder::with_config)
        .with_bucket_name(bucket);
    let is_set = |key| builder.get_config_value(&key).is_some();
    if !(is_set(Key::AccessKeyId) && is_set(Key::SecretAccessKey)) {
        ensure!(
            !requires_keys,
            "--store-endpoint needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        );
        let source_builder = builder.clone();
        let create_source = move || Ok(source_builder.clone().build()?.credentials().clone());
        let credentials = PrefetchedCredentials::wrap_source(rejections, create_source)
            .context("cannot configure the S3 client")?;
        builder = builder.with_credentials(credentials);
    }
    Ok(ClientBuilder::S3(builder.into()))
}

/// Applies the variables of the Azure CLI, which `object_store` does not know.
fn apply_azure_cli_variables(
    mut builder: MicrosoftAzureBuilder,
    variables: &Variables,
) -> MicrosoftAzureBuilder {
    let connection_string = find_variable(variables, "AZURE_STORAGE_CONNECTION_STRING");
    let find_setting = |name: &str| {
        let settings = connection_string.unwrap_or_default().split(';');
        settings
            .filter_map(|setting| setting.trim().split_once('='))
            .find_map(|(other, value)| other.eq_ignore_ascii_case(name).then_some(value))
    };
    let account = find_setting("AccountName").or(find_variable(variables, "AZURE_STORAGE_ACCOUNT"));
    let access_key = find_setting("AccountKey").or(find_variable(variables, "AZURE_STORAGE_KEY"));
    let default_endpoint = (account.zip(find_setting("EndpointSuffix")))
        .map(|(account, suffix)| format!("https://{account}.blob.{suffix}"));
    let endpoint = (find_setting("BlobEndpoint").or(default_endpoint.as_deref()))
        .map(|url| url.trim_end_matches('/'));
    for (key, value) in [
        (AzureConfigKey::AccountName, account),
        (AzureConfigKey::AccessKey, access_key),
        (
            AzureConfigKey::SasKey,
            find_setting("SharedAccessSignature"),
        ),
        (AzureConfigKey::Endpoint, endpoint),
        (
            AzureConfigKey::MsiEndpoint,
            find_variable(variables, "IDENTITY_ENDPOINT"),
        ),
    ] {
        if let Some(value) = value {
            builder = builder.with_config(key, value);
        }
    }
    builder.with_allow_http(endpoint.is_some_and(|url| url.starts_with("http://")))
}

fn configure_azure(
    container: &str,
    variables: &Variables,
    requires_keys: bool,
    rejections: &RejectionSignal,
) -> Result<ClientBuilder> {
    use AzureConfigKey as Key;
    let builder = apply_azure_cli_variables(MicrosoftAzureBuilder::new(), variables)
        .with_retry(create_retry_config())
        .with_config(Key::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT);
    let builder = apply_variables(
        builder,
        variables,
        "AZURE_",
        MicrosoftAzureBuilder::with_config,
    )
    .with_container_name(container);
    let is_set = |key| builder.get_config_value(&key).is_some();
    let has_principal = is_set(Key::ClientId)
        && is_set(Key::AuthorityId)
        && (is_set(Key::ClientSecret) || is_set(Key::FederatedTokenFile));
    let has_keys = (has_principal
        || [Key::AccessKey, Key::SasKey, Key::Token]
            .into_iter()
            .any(is_set))
        && builder.get_config_value(&Key::CredentialType).as_deref() != Some("managed_identity");
    ensure!(
        has_keys || !requires_keys,
        "--store-endpoint needs one of the environment variables AZURE_STORAGE_ACCOUNT_KEY, \
         AZURE_STORAGE_CONNECTION_STRING and AZURE_STORAGE_SAS_TOKEN, or those of a service principal, and uses no \
         managed identity"
    );
    // The name is part of the default endpoint, and of a signature with the account's key.
    let uses_account_name =
        !has_keys || is_set(Key::AccessKey) || !(requires_keys || is_set(Key::Endpoint));
    let builder = match is_set(Key::AccountName) {
        true => builder,
        false if uses_account_name => {
            bail!("--store az:// needs the environment variable AZURE_STORAGE_ACCOUNT_NAME")
        }
        false => builder.with_account(UNUSED_ACCOUNT_NAME),
    };
    let source_builder = builder.clone();
    let create_source = move || Ok(source_builder.clone().build()?.credentials().clone());
    let credentials = PrefetchedCredentials::wrap_source(rejections, create_source)
        .context("cannot configure the Azure client")?;
    let builder = builder.with_credentials(credentials.clone());
    Ok(ClientBuilder::Azure(builder.into(), credentials))
}

fn configure_google(
    bucket: &str,
    variables: &Variables,
    requires_keys: bool,
    rejections: &RejectionSignal,
) -> Result<ClientBuilder> {
    use GoogleConfigKey as Key;
    let builder = GoogleCloudStorageBuilder::new()
        .with_retry(create_retry_config())
        .with_config(Key::Client(ClientConfigKey::AllowHttp), "false")
        .with_config(Key::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT);
    let builder = apply_variables(
        builder,
        variables,
        "GOOGLE_",
        GoogleCloudStorageBuilder::with_config,
    )
    .with_bucket_name(bucket);
    let keys = [
        Key::ApplicationCredentials,
        Key::ServiceAccount,
        Key::ServiceAccountKey,
        Key::BearerToken,
    ];
    ensure!(
        !requires_keys
            || keys
                .iter()
                .any(|key| builder.get_config_value(key).is_some()),
        "--store-endpoint needs one of the environment variables GOOGLE_APPLICATION_CREDENTIALS, \
         GOOGLE_SERVICE_ACCOUNT_KEY and GOOGLE_BEARER_TOKEN"
    );
    let source_builder = builder.clone();
    let create_source = move || Ok(source_builder.clone().build()?.credentials().clone());
    let credentials = PrefetchedCredentials::wrap_source(rejections, create_source)
        .context("cannot configure the GCS client")?;
    Ok(ClientBuilder::Google(
        builder.with_credentials(credentials).into(),
    ))
}
