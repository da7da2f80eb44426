//! Finds out at start how an endpoint verifies uploads and deletes objects, and whether it can hold the lease.
//!
//! A store ignores a checksum header that it does not know, so only the refusal of an altered body proves that it
//! verifies one.

use std::time::Duration;

use anyhow::{Context, Result};
use http::StatusCode;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as ConfigKey, Checksum};
use object_store::path::Path;
use object_store::{Error as StoreError, ObjectStore, ObjectStoreExt, PutOptions};

use super::build_client;
use super::transport::{AlteredBody, RateLimitProbe, Refusal, StoreConnector};

const PROBE_BODY: &str = "0";
const ALTERED_PROBE_BODY: &str = "1";
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const ATTEMPTS_PER_WARNING: usize = 10;

/// Random errors do not refuse this many overwrites in a row while they spare the PUTs between them.
const OVERWRITE_ATTEMPT_COUNT: usize = 8;

fn create_probe_path(prefix: &Path) -> Result<Path> {
    let token: u64 = rand::random();
    Ok(Path::parse(format!(
        "{prefix}/cluster/probes/{token:016x}"
    ))?)
}

/// Tells a store that has stopped sending request ids from a proxy that answers in its place.
#[derive(Debug)]
pub(super) struct ReadBackProbe {
    builder: AmazonS3Builder,
    prefix: Path,
}

impl ReadBackProbe {
    pub(super) fn new(builder: AmazonS3Builder, prefix: Path) -> Self {
        Self { builder, prefix }
    }

    /// Returns whether the endpoint stores and returns a new object, with no request id in either response.
    pub(super) async fn is_store_without_request_ids(&self) -> Result<bool> {
        let connector = StoreConnector::default();
        let client = build_client(self.builder.clone().with_http_connector(connector.clone()))?;
        let path = create_probe_path(&self.prefix)?;
        let content = rand::random::<u64>().to_string();
        client.put(&path, content.clone().into()).await?;
        let stored_content = async { client.get(&path).await?.bytes().await }.await;
        drop(client.delete(&path).await);
        Ok(stored_content? == content && !connector.has_received_request_id())
    }
}

/// Returns `builder` with the cheapest checksum that the store verifies, and a way to delete that it supports.
pub(super) async fn adapt_builder(
    builder: &AmazonS3Builder,
    prefix: &Path,
) -> Result<AmazonS3Builder> {
    let path = create_probe_path(prefix)?;
    let (builder, client) = select_checksum(builder, &path).await?;
    let mut control_paths = Vec::new();
    let overwrite_result = check_overwrite_rate(&client, &path, &mut control_paths).await;
    let (builder, client) = select_deletion(builder, client, &path).await?;
    for path in &control_paths {
        retry_request(|| client.delete(path), is_denied).await?;
    }
    overwrite_result.map(|()| builder)
}

/// Deletes `path`, and returns `builder` and its client with the way to delete that has worked.
async fn select_deletion(
    builder: AmazonS3Builder,
    client: AmazonS3,
    path: &Path,
) -> Result<(AmazonS3Builder, AmazonS3)> {
    // A server that does not know DeleteObjects can answer 404 too.
    let is_unsupported =
        |error: &StoreError| is_denied(error) || Refusal::find_cause(error).is_some();
    let Err(bulk_error) = retry_request(|| client.delete(path), is_unsupported).await else {
        return Ok((builder, client));
    };
    let builder = builder.with_disable_bulk_delete(true);
    let client = build_client(builder.clone())?;
    let deletion = retry_request(|| client.delete(path), is_denied).await;
    deletion.context("the object store refuses both DeleteObjects and DeleteObject")?;
    tracing::info!(%bulk_error, "the object store refuses DeleteObjects; deleting objects one by one");
    Ok((builder, client))
}

/// Fails if the store consistently refuses to overwrite an object at once, and accepts a new object each time. `path`
/// must have just been written. Adds the new objects to `control_paths`.
async fn check_overwrite_rate(
    client: &AmazonS3,
    path: &Path,
    control_paths: &mut Vec<Path>,
) -> Result<()> {
    let mut options = PutOptions::default();
    options.extensions.insert(RateLimitProbe);
    let mut refusal_count = 0;
    while let Err(error) = put_probe(client, path, options.clone()).await {
        let control_path = Path::parse(format!("{path}-{}", control_paths.len()))?;
        if put_probe(client, &control_path, options.clone())
            .await
            .is_ok()
        {
            control_paths.push(control_path);
            refusal_count += 1;
        } else {
            refusal_count = 0;
        }
        if refusal_count == OVERWRITE_ATTEMPT_COUNT {
            return Err(error).context(
                "the object store limits the writes per second to one object, as Google Cloud Storage and Cloudflare \
                 R2 do, and the coordinator's lease needs 7",
            );
        }
        put_probe(client, path, PutOptions::default()).await?;
    }
    Ok(())
}

/// Returns the ways to have an upload verified, in ascending order of CPU cost.
fn list_candidates(builder: &AmazonS3Builder) -> Vec<AmazonS3Builder> {
    if builder.get_config_value(&ConfigKey::Checksum).is_some() {
        return vec![builder.clone()];
    }
    vec![
        builder.clone().with_checksum_algorithm(Checksum::CRC64NVME),
        builder.clone().with_checksum_algorithm(Checksum::SHA256),
        builder.clone().with_unsigned_payload(false),
    ]
}

async fn select_checksum(
    builder: &AmazonS3Builder,
    path: &Path,
) -> Result<(AmazonS3Builder, AmazonS3)> {
    let mut unverified_candidate = None;
    let mut last_result = Ok(());
    for candidate in list_candidates(builder) {
        let client = build_client(candidate.clone())?;
        let mut altered_options = PutOptions::default();
        altered_options
            .extensions
            .insert(AlteredBody(ALTERED_PROBE_BODY));
        let (intact_result, altered_result) = tokio::join!(
            put_probe(&client, path, PutOptions::default()),
            put_probe(&client, path, altered_options),
        );
        match (&intact_result, altered_result) {
            (Ok(()), Err(_)) => return Ok((candidate, client)),
            (Ok(()), Ok(())) => _ = unverified_candidate.get_or_insert((candidate, client)),
            (Err(_), _) => last_result = intact_result,
        }
    }
    let Some(candidate) = unverified_candidate else {
        let error = last_result.expect_err("every candidate was refused");
        return Err(error).context("the object store refuses uploads");
    };
    tracing::warn!(
        "the object store verifies no checksum, so it can store an upload that was damaged in transit"
    );
    Ok(candidate)
}

async fn put_probe(client: &AmazonS3, path: &Path, options: PutOptions) -> Result<(), StoreError> {
    let send_put = || client.put_opts(path, PROBE_BODY.into(), options.clone());
    retry_request(send_put, is_refused).await
}

/// A 404 is not final, because the bucket may be created later.
fn is_refused(error: &StoreError) -> bool {
    Refusal::find_cause(error).is_some_and(|refusal| refusal.status != StatusCode::NOT_FOUND)
}

fn is_denied(error: &StoreError) -> bool {
    is_refused(error) || matches!(error, StoreError::PermissionDenied { .. })
}

/// Repeats a request until it succeeds, or fails with an error for which `is_final` holds.
async fn retry_request<T, F: Future<Output = Result<T, StoreError>>>(
    send_request: impl Fn() -> F,
    is_final: impl Fn(&StoreError) -> bool,
) -> Result<(), StoreError> {
    let mut attempt_count = 0;
    loop {
        let error: anyhow::Error = match tokio::time::timeout(ATTEMPT_TIMEOUT, send_request()).await
        {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) if is_final(&error) => return Err(error),
            Ok(Err(error)) => error.into(),
            Err(timeout) => timeout.into(),
        };
        if attempt_count % ATTEMPTS_PER_WARNING == 0 {
            tracing::warn!(%error, "object store request failed; retrying");
        }
        attempt_count += 1;
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
