//! The connections of both commands, which are reset when they close.
//!
//! After an ordinary close, the kernel retransmits an undelivered bulk, which could then revert the rows of a later
//! import. `reqwest` cannot set `SO_LINGER`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Request, Response, StatusCode};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::{Client, Error};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};
use tower::timeout::Timeout;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, ServiceExt};
use tower_http::follow_redirect::FollowRedirect;
use tower_http::follow_redirect::policy::{
    Action, Attempt, PolicyExt, Standard, clone_body_fn, redirect_fn,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(300);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// Ends a connection whose data or keepalive probes stay unacknowledged.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(30);

type Body = Full<Bytes>;

pub struct Transport(BoxCloneSyncService<Request<Body>, Response<hyper::body::Incoming>, Error>);

/// Returns whether a redirect keeps the request. Any other turns a write into a GET, whose success says nothing about it.
pub fn keeps_request(status: StatusCode) -> bool {
    matches!(
        status,
        StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT
    )
}

/// Returns whether the request of `error` was not sent, because its connection failed to open.
pub fn is_connect_error(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(Error::is_connect)
}

/// With `ca_cert`, the client trusts only the certificates in that PEM file.
pub fn create_tls_config(ca_cert: Option<&Path>) -> Result<ClientConfig> {
    let builder =
        ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?;
    let Some(path) = ca_cert else {
        return Ok(builder.with_platform_verifier()?.with_no_client_auth());
    };
    let pem =
        std::fs::read(path).with_context(|| format!("cannot read --ca-cert {}", path.display()))?;
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(&pem) {
        roots.add(certificate?)?;
    }
    ensure!(
        !roots.is_empty(),
        "--ca-cert {} has no PEM certificate",
        path.display()
    );
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}

impl Transport {
    pub fn new(ca_cert: Option<&Path>) -> Result<Self> {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
        connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
        connector.set_tcp_user_timeout(Some(TCP_USER_TIMEOUT));
        let disable_linger = |stream: Result<TokioIo<TcpStream>, _>| -> Result<_, BoxError> {
            let stream = stream?;
            stream.inner().set_zero_linger()?;
            Ok(stream)
        };
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(create_tls_config(ca_cert)?)
            .https_or_http()
            .enable_http1()
            .wrap_connector(connector.map_result(disable_linger));
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .build(Timeout::new(connector, CONNECT_TIMEOUT).map_future(Box::pin));
        let choose_action = |attempt: &Attempt<'_>| match keeps_request(attempt.status()) {
            true => Ok::<_, Error>(Action::Follow),
            false => Ok(Action::Stop),
        };
        let policy = Standard::default()
            .and::<_, Body, Error>(redirect_fn(choose_action))
            .and::<_, Body, Error>(clone_body_fn(|body: &Body| Some(body.clone())));
        Ok(Self(BoxCloneSyncService::new(FollowRedirect::with_policy(
            client, policy,
        ))))
    }

    pub async fn send_request(&self, request: Request<Bytes>) -> Result<Response<Bytes>> {
        let exchange = async {
            let (head, body) = self
                .0
                .clone()
                .oneshot(request.map(Full::new))
                .await?
                .into_parts();
            Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
        };
        (tokio::time::timeout(RESPONSE_TIMEOUT, exchange).await)
            .with_context(|| format!("no response within {RESPONSE_TIMEOUT:?}"))?
    }
}
