//! The start-up test: finds an endpoint's [`super::endpoint::Dialect`], and refuses one that cannot be used safely.
//!
//! A store ignores a header that it does not know, so only a refusal proves that it verifies a checksum or a condition.

mod conditions;
mod key_limit;
mod requests;

use anyhow::{Context, Result};
use http::StatusCode;
use object_store::{Error as StoreError, ObjectStore, ObjectStoreExt, PutOptions};

use self::requests::{ProbeObjects, is_denied, is_refused, retry_request};
use super::endpoint::Endpoint;
use super::transport::{AlteredBody, Refusal};

const PROBE_BODY: &str = "0";
const ALTERED_PROBE_BODY: &str = "1";

/// Tells a store that has stopped sending request ids from a proxy that answers in its place.
#[derive(Debug)]
pub(super) struct ReadBackProbe(pub Endpoint);

impl ReadBackProbe {
    /// Returns whether the endpoint stores and returns a new object, with no request id in either response.
    pub(super) async fn is_store_without_request_ids(&self) -> Result<bool> {
        let endpoint = Endpoint::new(
            self.0.builder.clone(),
            self.0.location.clone(),
            self.0.rejections.clone(),
        );
        let client = endpoint.create_client()?;
        let path = ProbeObjects::default().create_path();
        let content = rand::random::<u64>().to_string();
        client.put(&path, content.clone().into()).await?;
        let stored_content = async { client.get(&path).await?.bytes().await }.await;
        drop(client.delete(&path).await);
        Ok(stored_content? == content && !endpoint.validator.has_received_request_id())
    }
}

/// Sets the dialect of `endpoint`.
pub(super) async fn probe_endpoint(endpoint: &mut Endpoint) -> Result<()> {
    let objects = ProbeObjects::default();
    select_checksum(endpoint, &objects).await?;
    endpoint.dialect.limits_key_writes = endpoint.builder.has_documented_key_limit()
        || key_limit::detect_key_limit(&endpoint.create_client()?, &objects).await?;
    if let Err(error) = conditions::select_etag_spelling(endpoint, &objects).await {
        objects.try_to_delete(&endpoint.create_client()?).await;
        return Err(error);
    }
    select_deletion(endpoint, &objects).await?;
    tracing::info!(dialect = ?endpoint.dialect, "tested the object store");
    Ok(())
}

/// The clients report a denial of a bulk deletion, or of one of its keys, as [`StoreError::Generic`], with the code only
/// in its text.
fn is_deletion_denied(error: &StoreError) -> bool {
    let text = error.to_string();
    let denial_codes = ["(code: AccessDenied)", "(code: 403)", "403 Forbidden"];
    is_denied(error) || denial_codes.iter().any(|code| text.contains(code))
}

/// Deletes `objects`, in one request if the store supports that.
async fn select_deletion(endpoint: &mut Endpoint, objects: &ProbeObjects) -> Result<()> {
    // A server that does not know DeleteObjects can answer 404 too.
    let is_unsupported =
        |error: &StoreError| is_deletion_denied(error) || Refusal::find_cause(error).is_some();
    let client = endpoint.create_client()?;
    let Err(bulk_error) = retry_request(|| objects.delete_objects(&client), is_unsupported).await
    else {
        return Ok(());
    };
    endpoint.dialect.deletes_singly = true;
    let client = endpoint.create_client()?;
    let deletion = retry_request(|| objects.delete_objects(&client), is_deletion_denied).await;
    deletion.context("the object store refuses both DeleteObjects and DeleteObject")?;
    tracing::info!(%bulk_error, "the object store refuses DeleteObjects; deleting objects one by one");
    Ok(())
}

/// Selects the cheapest checksum that the store verifies.
async fn select_checksum(endpoint: &mut Endpoint, objects: &ProbeObjects) -> Result<()> {
    let mut unverified_checksum = None;
    let mut last_error = None;
    for &checksum in endpoint.builder.list_checksums() {
        endpoint.dialect.checksum = checksum;
        let client = endpoint.create_client()?;
        let path = objects.create_path();
        match retry_request(|| client.put(&path, PROBE_BODY.into()), is_refused).await {
            Ok(_) => {}
            Err(error) if is_refused(&error) => {
                last_error = Some(error);
                continue;
            }
            Err(error) => {
                return Err(error)
                    .context("the object store refuses uploads with these credentials");
            }
        }
        let mut options = PutOptions::default();
        options.extensions.insert(AlteredBody(ALTERED_PROBE_BODY));
        let path = objects.create_path();
        let send_altered_put = || client.put_opts(&path, PROBE_BODY.into(), options.clone());
        if retry_request(send_altered_put, is_denied).await.is_err() {
            return Ok(());
        }
        unverified_checksum.get_or_insert(checksum);
    }
    let Some(checksum) = unverified_checksum else {
        let error = last_error.expect("every checksum was refused");
        let message = match Refusal::find_cause(&error).map(|refusal| refusal.status) {
            Some(StatusCode::MOVED_PERMANENTLY) => {
                "the bucket is in another region; check AWS_REGION and --store-endpoint"
            }
            _ => "the object store refuses uploads",
        };
        return Err(error).context(message);
    };
    tracing::warn!(
        "the object store verifies no checksum, so it can store an upload that was damaged in transit"
    );
    endpoint.dialect.checksum = checksum;
    Ok(())
}
