//! A server on a loopback port, with the index `shop`, and a client for it.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use freshdex_api::{ApiArgs, serve};
use freshdex_core::IndexDefinition;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::service::Service;
use http::HeaderMap;
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use parking_lot::MutexGuard;
use serde_json::Value;
use tempfile::NamedTempFile;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use crate::mock_service::{MockService, State};

pub const DEFINITION: &str = r#"{"settings":{"number_of_shards":2,"index":{"sort.field":["brand","price"]}},
"mappings":{"dynamic":false,"properties":{"brand":{"type":"keyword"},"price":{"type":"integer"},
"views":{"type":"long"},"rating":{"type":"float"},"cost":{"type":"scaled_float","scaling_factor":100},
"active":{"type":"boolean"},"updated":{"type":"date"},"note":{"type":"keyword","index":false,"doc_values":false},
"title":{"type":"text","copy_to":"text","fields":{"raw":{"type":"keyword","ignore_above":8}}},
"text":{"type":"text","analyzer":"english"},"size":{"properties":{"width":{"type":"double"},"unit":{"type":"keyword"}}},
"embedding":{"type":"knn_vector","dimension":2,"method":{"name":"hnsw","space_type":"cosinesimil"}}}}}"#;

pub fn create_definition() -> IndexDefinition {
    parse_index_definition("shop", DEFINITION.as_bytes()).unwrap()
}

pub struct TestServer {
    pub address: SocketAddr,
    pub service: Arc<MockService>,
    /// Dropping it starts the shutdown.
    pub shutdown_sender: Option<oneshot::Sender<()>>,
    pub task: JoinHandle<anyhow::Result<()>>,
}

#[derive(Debug)]
pub struct TestResponse {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

impl TestResponse {
    #[track_caller]
    pub fn expect_json(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        serde_json::from_str(&self.text).unwrap()
    }

    /// Asserts the status, and that the error's type or reason contains `cause`.
    #[track_caller]
    pub fn assert_error(&self, status: u16, cause: &str) {
        let body = self.expect_json(status);
        let [error_type, reason] =
            ["type", "reason"].map(|key| body["error"][key].as_str().unwrap());
        assert!(
            format!("{error_type}: {reason}").contains(cause),
            "expected [{cause}] in {}",
            self.text
        );
        assert_eq!(
            (&body["status"], &body["error"]["root_cause"][0]["type"]),
            (&status.into(), &error_type.into())
        );
    }
}

impl TestServer {
    pub async fn start() -> Self {
        Self::start_with(ApiArgs::default()).await
    }

    /// Returns a connector that trusts the server's certificate for `localhost`, and the file that the server reads it from.
    pub async fn start_with_tls() -> (Self, TlsConnector, NamedTempFile) {
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let pem_file = NamedTempFile::new().unwrap();
        std::fs::write(
            &pem_file,
            certified.cert.pem() + &certified.signing_key.serialize_pem(),
        )
        .unwrap();
        let path = Some(pem_file.path().to_owned());
        let server = Self::start_with(ApiArgs {
            tls_certificate: path.clone(),
            tls_private_key: path,
            ..ApiArgs::default()
        })
        .await;
        let mut roots = RootCertStore::empty();
        roots.add(certified.cert.der().clone()).unwrap();
        let builder =
            ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
        let config = builder
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        (server, TlsConnector::from(Arc::new(config)), pem_file)
    }

    pub async fn start_with(args: ApiArgs) -> Self {
        let service = Arc::new(MockService::default());
        service.create_index(create_definition()).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (shutdown_sender, shutdown_receiver) = oneshot::channel();
        let served = service.clone();
        let thread_count = NonZeroUsize::new(2).unwrap();
        let shutdown = async { _ = shutdown_receiver.await };
        let task = tokio::spawn(async move {
            serve(
                listener,
                served,
                &args,
                thread_count,
                futures::stream::empty(),
                shutdown,
                async {},
            )
            .await
        });
        Self {
            address,
            service,
            shutdown_sender: Some(shutdown_sender),
            task,
        }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.service.state.lock()
    }

    pub async fn open_socket(&self) -> TcpStream {
        TcpStream::connect(self.address).await.unwrap()
    }

    /// `request_line` is a method and a path.
    pub async fn send_request(&self, request_line: &str, body: impl AsRef<[u8]>) -> TestResponse {
        self.send_with_headers(request_line, &[], body).await
    }

    pub async fn send_with_headers(
        &self,
        request_line: &str,
        headers: &[(&'static str, &str)],
        body: impl AsRef<[u8]>,
    ) -> TestResponse {
        send_on_stream(
            self.open_socket().await,
            request_line,
            headers,
            Bytes::copy_from_slice(body.as_ref()),
        )
        .await
    }
}

pub async fn send_on_stream(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    request_line: &str,
    headers: &[(&'static str, &str)],
    body: Bytes,
) -> TestResponse {
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream))
        .await
        .unwrap();
    tokio::spawn(connection);
    let (method, path) = request_line.split_once(' ').unwrap();
    let mut request = http::Request::builder()
        .method(method)
        .uri(path)
        .body(Full::new(body))
        .unwrap();
    for (name, value) in [
        ("host", "localhost:9200"),
        ("content-type", "application/json"),
    ]
    .iter()
    .chain(headers)
    {
        request.headers_mut().insert(*name, value.parse().unwrap());
    }
    let (head, body) = sender.send_request(request).await.unwrap().into_parts();
    let text = String::from_utf8(body.collect().await.unwrap().to_bytes().into()).unwrap();
    TestResponse {
        status: head.status.as_u16(),
        headers: head.headers,
        text,
    }
}
