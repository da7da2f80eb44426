//! Checks that a response with a 2xx status is the store's answer to the request.
//!
//! The client takes any such response with an ETag for a stored object, and any XML or HTML document for an empty
//! listing. The maintenance page of a proxy is both.

mod html_objects;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use http::{Method, StatusCode};
use object_store::client::{HttpRequest, HttpResponse};
use serde::Deserialize;
use tokio::sync::Mutex;

pub(super) use self::html_objects::HtmlCheckingStore;
use super::location::Provider;
use super::probe::ReadBackProbe;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The requests whose success a node relies on. A deletion without effect leaves only garbage, which is listed again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Operation {
    Put,
    Get,
    List,
}

impl Operation {
    pub(super) fn from_request(request: &HttpRequest) -> Option<Self> {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        match *request.method() {
            Method::PUT => Some(Self::Put),
            Method::GET
                if parameters.any(|parameter| matches!(parameter, "list-type=2" | "comp=list")) =>
            {
                Some(Self::List)
            }
            Method::GET => Some(Self::Get),
            _ => None,
        }
    }
}

/// The variant is the name of the root element.
#[derive(Deserialize)]
enum ListDocument {
    #[serde(rename_all = "PascalCase")]
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
    /// Azure's, which is truncated exactly if it has a marker.
    EnumerationResults {},
}

/// Shared by all clients of one endpoint.
#[derive(Debug)]
pub(super) struct ResponseValidator {
    pub provider: Provider,
    /// Per [`Operation`], whether a valid response has had a request id. Some stores send none.
    has_sent_request_id: [AtomicBool; 3],
    /// Locked while it runs, and for [`PROBE_INTERVAL`] afterward. The probe's own client has none.
    probe: Option<Arc<Mutex<ReadBackProbe>>>,
}

impl ResponseValidator {
    pub(super) fn new(provider: Provider) -> Self {
        Self {
            provider,
            has_sent_request_id: Default::default(),
            probe: None,
        }
    }

    pub(super) fn with_probe(self, probe: ReadBackProbe) -> Self {
        Self {
            probe: Some(Arc::new(probe.into())),
            ..self
        }
    }

    pub(super) fn has_received_request_id(&self) -> bool {
        (self.has_sent_request_id.iter()).any(|flag| flag.load(Relaxed))
    }

    /// Stops requiring request ids if the probe shows that the store itself sends none.
    fn start_probe(self: &Arc<Self>) {
        let Some(Ok(probe)) = self.probe.clone().map(Mutex::try_lock_owned) else {
            return;
        };
        let validator = self.clone();
        tokio::spawn(async move {
            if let Ok(true) = probe.is_store_without_request_ids().await {
                let header = validator.provider.get_request_id_header();
                tracing::warn!("the object store no longer sends the header {header}");
                for flag in &validator.has_sent_request_id {
                    flag.store(false, Relaxed);
                }
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        });
    }

    pub(super) async fn validate_response(
        self: &Arc<Self>,
        operation: Operation,
        response: HttpResponse,
    ) -> Result<HttpResponse> {
        let status = response.status();
        let is_stored = matches!(status, StatusCode::CREATED | StatusCode::NO_CONTENT);
        ensure!(
            status == StatusCode::OK || (operation == Operation::Put && is_stored),
            "its status is {status}"
        );
        let header = self.provider.get_request_id_header();
        let has_request_id = response.headers().contains_key(header);
        let has_sent_request_id = &self.has_sent_request_id[operation as usize];
        if !has_request_id && has_sent_request_id.load(Relaxed) {
            self.start_probe();
            bail!("it lacks the header {header}, which earlier responses had");
        }
        let response = validate_body(operation, response).await?;
        has_sent_request_id.fetch_or(has_request_id, Relaxed);
        Ok(response)
    }
}

async fn validate_body(operation: Operation, response: HttpResponse) -> Result<HttpResponse> {
    if operation == Operation::Get {
        // An object can have any content. `HtmlCheckingStore` tells it from a page.
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    if operation == Operation::Put {
        ensure!(
            body.trim_ascii().is_empty(),
            "it has a body of {} bytes",
            body.len()
        );
    } else if let ListDocument::ListBucketResult {
        is_truncated,
        next_continuation_token,
    } = quick_xml::de::from_reader(&body[..])?
    {
        ensure!(
            !is_truncated || !next_continuation_token.is_empty(),
            "it is truncated and has no NextContinuationToken"
        );
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}
