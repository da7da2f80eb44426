//! The clients against a mock server on loopback.

use std::convert::Infallible;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use http::request::Parts;
use http::{Method, Response};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use object_store::ObjectStoreExt;
use tokio::net::TcpListener;

use super::*;

const DELETE_RESULT: &str = "<DeleteResult><Deleted><Key>key</Key></Deleted></DeleteResult>";

type Requests = Arc<Mutex<Vec<Parts>>>;
type Answer = (u16, &'static str);

/// Starts a server that answers with `select_answer`, and returns a factory for it and the requests that it receives.
async fn start_server(
    variables: &[(&str, &str)],
    select_answer: impl Fn(&Parts, &[u8]) -> Answer + Copy + Send + Sync + 'static,
) -> (ClientFactory, Requests) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let requests = Requests::default();
    let received_requests = requests.clone();
    let service =
        hyper::service::service_fn(move |request: http::Request<hyper::body::Incoming>| {
            let requests = received_requests.clone();
            async move {
                let (head, body) = request.into_parts();
                let (status, body) =
                    select_answer(&head, &body.collect().await.unwrap().to_bytes());
                requests.lock().unwrap().push(head);
                let response = Response::builder().status(status).header("ETag", "\"1\"");
                Ok::<_, Infallible>(response.body(Full::<Bytes>::from(body)).unwrap())
            }
        });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let builder = hyper::server::conn::http1::Builder::new();
            tokio::spawn(builder.serve_connection(TokioIo::new(stream), service.clone()));
        }
    });
    let options = StoreOptions {
        store: "s3://bucket".parse().unwrap(),
        store_endpoint: vec![url.clone()],
    };
    let overridden_url = format!("{url}/overridden");
    let common_variables = [
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("AWS_ENDPOINT_URL_S3", &overridden_url),
    ];
    let variables = (common_variables.iter().chain(variables))
        .map(|(name, value)| (name.to_string(), value.to_string()));
    let factory = ClientFactory::from_variables(&options, variables).unwrap();
    (factory, requests)
}

/// Probes the server, and returns the request of an upload that follows.
async fn record_upload(mut factory: ClientFactory, requests: Requests) -> Parts {
    factory.probe_endpoints().await.unwrap();
    let client = factory.create_clients().unwrap().remove(0);
    client.put(&"key".into(), "body".into()).await.unwrap();
    requests.lock().unwrap().pop().unwrap()
}

#[tokio::test]
async fn only_no_such_key_means_absent() {
    for (body, is_absent) in [
        (
            "<?xml version=\"1.0\"?>\n<Error><Code>NoSuchKey</Code><Key>key</Key></Error>",
            true,
        ),
        (
            "<Error><Code>NoSuchBucket</Code><BucketName>NoSuchKey</BucketName></Error>",
            false,
        ),
        ("<html><body>404 Not Found</body></html>", false),
        ("", false),
    ] {
        let (factory, _) = start_server(&[], move |_, _| (404, body)).await;
        let client = factory.create_clients().unwrap().remove(0);
        let error = client.get(&"key".into()).await.unwrap_err();
        let is_not_found = matches!(error, object_store::Error::NotFound { .. });
        assert_eq!(is_not_found, is_absent, "{error}");
    }
}

#[tokio::test]
async fn aws_variables_apply_with_a_store_endpoint() {
    let variables = [
        ("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"),
        ("AWS_SSE_KMS_KEY_ID", "key-1"),
        ("AWS_DEFAULT_REGION", "eu-west-3"),
        ("AWS_REQUEST_PAYER", "true"),
        ("AWS_CHECKSUM_ALGORITHM", "sha256"),
        ("AWS_SESSION_TOKEN", ""),
    ];
    let (factory, requests) = start_server(&variables, |_, _| (200, DELETE_RESULT)).await;
    let Parts { uri, headers, .. } = record_upload(factory, requests).await;
    assert_eq!(uri.path(), "/bucket/key");
    assert_eq!(headers["x-amz-server-side-encryption"], "aws:kms");
    assert_eq!(
        headers["x-amz-server-side-encryption-aws-kms-key-id"],
        "key-1"
    );
    assert_eq!(headers["x-amz-request-payer"], "requester");
    assert!(
        headers["authorization"]
            .to_str()
            .unwrap()
            .contains("eu-west-3")
    );
    assert!(headers.contains_key("x-amz-checksum-sha256"));
    assert!(!headers.contains_key("x-amz-security-token"));
}

#[tokio::test]
async fn upload_has_the_checksum_that_the_store_verifies() {
    for header in [
        "x-amz-checksum-crc64nvme",
        "x-amz-checksum-sha256",
        "x-amz-content-sha256",
    ] {
        let has_checksum = move |request: &Parts| {
            let value = request.headers.get(header);
            value.is_some_and(|value| value != "UNSIGNED-PAYLOAD")
        };
        let verify_checksum =
            move |request: &Parts, body: &[u8]| match has_checksum(request) && body == b"1" {
                true => (400, "<Error><Code>BadDigest</Code></Error>"),
                false => (200, DELETE_RESULT),
            };
        let (factory, requests) = start_server(&[], verify_checksum).await;
        assert!(
            has_checksum(&record_upload(factory, requests).await),
            "{header}"
        );
    }
}

#[tokio::test]
async fn store_without_delete_objects_gets_single_deletions() {
    for status in [400, 404, 405, 501] {
        let refuse_post = move |request: &Parts, _: &[u8]| match request.method {
            Method::POST => (status, ""),
            _ => (200, ""),
        };
        let (mut factory, requests) = start_server(&[], refuse_post).await;
        factory.probe_endpoints().await.unwrap();
        let client = factory.create_clients().unwrap().remove(0);
        client.delete(&"key".into()).await.unwrap();
        let request = requests.lock().unwrap().pop().unwrap();
        assert_eq!(request.method, Method::DELETE);
    }
}

#[tokio::test]
async fn probe_names_the_operation_that_the_store_refuses() {
    for (put_status, expected_text) in [(501, "refuses uploads"), (200, "DeleteObject")] {
        let deny_deletion = move |request: &Parts, _: &[u8]| match request.method {
            Method::PUT => (put_status, ""),
            _ => (403, "<Error><Code>AccessDenied</Code></Error>"),
        };
        let (mut factory, _) = start_server(&[], deny_deletion).await;
        let error = factory.probe_endpoints().await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error:#}");
    }
}

#[tokio::test]
async fn probe_refuses_store_that_limits_overwrites() {
    for status in [429, 503] {
        static PUT_COUNT: AtomicU32 = AtomicU32::new(0);
        let refuse_every_second_put = move |request: &Parts, _: &[u8]| match request.method {
            Method::PUT if PUT_COUNT.fetch_add(1, Relaxed) % 2 == 1 => (status, ""),
            _ => (200, DELETE_RESULT),
        };
        let (mut factory, _) = start_server(&[], refuse_every_second_put).await;
        let error = factory.probe_endpoints().await.unwrap_err();
        assert!(
            error
                .to_string()
                .contains("writes per second to one object"),
            "{error:#}"
        );
    }
}
