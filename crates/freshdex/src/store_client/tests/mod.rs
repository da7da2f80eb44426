//! The clients against a mock server on loopback.

mod mock_store;
mod probes;

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use freshdex_wal::store::PacingRate;
use http::request::Parts;
use http::{Method, Response};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use object_store::client::HttpConnector;
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStoreExt, PutOptions};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use self::mock_store::MockStore;
use super::location::Provider;
use super::transport::StoreConnector;
use super::*;

const DELETE_RESULT: &str = "<DeleteResult><Deleted><Key>key</Key></Deleted></DeleteResult>";

type Requests = Arc<Mutex<Vec<Parts>>>;
type Headers = &'static [(&'static str, &'static str)];
type Answer = (u16, &'static str);

/// Leaves the answer to a correct [`MockStore`].
const FORWARD: Answer = (0, "");

/// Starts a server that answers with `select_answer`, and returns a factory for it and the requests that it receives.
async fn start_server(
    variables: &[(&str, &str)],
    select_answer: impl Fn(&Parts, &[u8]) -> Answer + Copy + Send + Sync + 'static,
) -> (ClientFactory, Requests) {
    start_server_with_headers(variables, move |request, body| {
        (select_answer(request, body), &[])
    })
    .await
}

async fn start_server_with_headers(
    variables: &[(&str, &str)],
    select_answer: impl Fn(&Parts, &[u8]) -> (Answer, Headers) + Copy + Send + Sync + 'static,
) -> (ClientFactory, Requests) {
    let store = MockStore::default();
    let (url, requests) =
        serve_requests(move |request, body| match select_answer(request, &body) {
            (FORWARD, _) => store.answer_request(request, body),
            ((status, body), headers) => {
                let response = Response::builder().status(status).header("ETag", "\"1\"");
                let response = (headers.iter()).fold(response, |response, (name, value)| {
                    response.header(*name, *value)
                });
                response.body(body.into()).unwrap()
            }
        })
        .await;
    let overridden_url = format!("{url}/overridden");
    let variables = [
        &S3_KEYS[..],
        &[("AWS_ENDPOINT_URL_S3", &overridden_url)],
        variables,
    ]
    .concat();
    (
        create_factory("s3://bucket", &[url], &variables).unwrap(),
        requests,
    )
}

const S3_KEYS: [(&str, &str); 2] = [
    ("AWS_ACCESS_KEY_ID", "id"),
    ("AWS_SECRET_ACCESS_KEY", "secret"),
];

/// Sends no request.
fn create_factory(
    store: &str,
    endpoints: &[String],
    variables: &[(&str, &str)],
) -> anyhow::Result<ClientFactory> {
    let options = StoreOptions {
        store: store.parse()?,
        store_endpoint: endpoints.to_vec(),
    };
    let variables = variables
        .iter()
        .map(|(name, value)| (name.to_string(), value.to_string()));
    ClientFactory::from_variables(&options, &Vec::from_iter(variables))
}

/// Starts a server, and returns its URL and the requests that it receives.
async fn serve_requests(
    answer_request: impl Fn(&Parts, Bytes) -> Response<Bytes> + Send + Sync + 'static,
) -> (String, Requests) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let requests = Requests::default();
    let state = Arc::new((requests.clone(), answer_request));
    let service =
        hyper::service::service_fn(move |request: http::Request<hyper::body::Incoming>| {
            let state = state.clone();
            async move {
                let (requests, answer_request) = &*state;
                let (head, body) = request.into_parts();
                let response = answer_request(&head, body.collect().await?.to_bytes());
                requests.lock().unwrap().push(head);
                Ok::<_, hyper::Error>(response.map(Full::new))
            }
        });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let builder = hyper::server::conn::http1::Builder::new();
            tokio::spawn(builder.serve_connection(TokioIo::new(stream), service.clone()));
        }
    });
    (url, requests)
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
    let (factory, requests) = start_server(&variables, |_, _| FORWARD).await;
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
        "content-md5",
    ] {
        let has_checksum = move |request: &Parts| {
            let value = request.headers.get(header);
            value.is_some_and(|value| value != "UNSIGNED-PAYLOAD")
        };
        let verify_checksum =
            move |request: &Parts, body: &[u8]| match has_checksum(request) && body == b"1" {
                true => (400, "<Error><Code>BadDigest</Code></Error>"),
                false => FORWARD,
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
            _ => FORWARD,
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
    for (put_status, expected_text) in [(501, "refuses uploads"), (FORWARD.0, "DeleteObject")] {
        let deny_deletion = move |request: &Parts, _: &[u8]| match request.method {
            Method::PUT => (put_status, ""),
            Method::GET => FORWARD,
            _ => (403, "<Error><Code>AccessDenied</Code></Error>"),
        };
        let (mut factory, _) = start_server(&[], deny_deletion).await;
        let error = factory.probe_endpoints().await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error:#}");
    }
}

#[tokio::test]
async fn probe_waits_for_store_that_throttles_all_keys() {
    static PUT_COUNT: AtomicU32 = AtomicU32::new(0);
    let throttle_puts = |request: &Parts, body: &[u8]| match request.method {
        Method::PUT if body == b"1" => (400, "<Error><Code>BadDigest</Code></Error>"),
        Method::PUT => match PUT_COUNT.fetch_add(1, Relaxed) {
            put_index @ ..24 if put_index % 3 != 0 => (503, ""),
            _ => FORWARD,
        },
        _ => FORWARD,
    };
    let (mut factory, _) = start_server(&[], throttle_puts).await;
    factory.probe_endpoints().await.unwrap();
    assert!(!factory.limits_key_writes());
}

/// Returns whether a PUT, a paced PUT, a GET and a LIST of `key` succeed.
async fn send_each_request(factory: &ClientFactory, key: &str) -> [bool; 4] {
    let client = factory.create_clients().unwrap().remove(0);
    let path = Path::from(key);
    let mut paced_options = PutOptions::default();
    paced_options.extensions.insert(PacingRate {
        bytes_per_second: 1e9,
    });
    [
        client.put(&path, "body".into()).await.is_ok(),
        (client.put_opts(&path, "body".into(), paced_options).await).is_ok(),
        client.get(&path).await.is_ok(),
        client.list_with_delimiter(Some(&path)).await.is_ok(),
    ]
}

fn create_success(request: &Parts) -> Answer {
    match request.method {
        Method::PUT => (200, ""),
        Method::GET => (200, "<ListBucketResult></ListBucketResult>"),
        _ => (200, DELETE_RESULT),
    }
}

const LAST_MODIFIED: (&str, &str) = ("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT");

#[tokio::test]
async fn redirect_is_a_failure_and_is_not_followed() {
    for status in [301, 302, 303, 307, 308] {
        let redirect_request = move |request: &Parts, _: &[u8]| -> (Answer, Headers) {
            match request.uri.path() {
                "/maintenance" => (create_success(request), &[LAST_MODIFIED]),
                _ => ((status, ""), &[("Location", "/maintenance")]),
            }
        };
        let (factory, requests) = start_server_with_headers(&[], redirect_request).await;
        assert_eq!(
            send_each_request(&factory, "key").await,
            [false; 4],
            "{status}"
        );
        assert_eq!(requests.lock().unwrap().len(), 4);
    }
}

#[tokio::test]
async fn success_status_without_an_s3_answer_is_a_failure() {
    const HTML_HEADERS: Headers = &[LAST_MODIFIED, ("Content-Type", "text/html; charset=utf-8")];
    const TRUNCATED_LIST: &str =
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
    for (answer, headers, is_object) in [
        (
            (200, "<html><body>Back soon</body></html>"),
            HTML_HEADERS,
            false,
        ),
        ((202, ""), &[LAST_MODIFIED], false),
        (
            (200, "<Error><Code>InternalError</Code></Error>"),
            &[LAST_MODIFIED],
            true,
        ),
        ((200, TRUNCATED_LIST), &[LAST_MODIFIED], true),
    ] {
        let (factory, _) = start_server_with_headers(&[], move |_, _| (answer, headers)).await;
        let expected = [false, false, is_object, false];
        assert_eq!(
            send_each_request(&factory, "key").await,
            expected,
            "{answer:?}"
        );
    }
}

#[tokio::test]
async fn html_response_is_an_object_only_if_the_store_lists_it() {
    const HTML_HEADERS: Headers = &[
        LAST_MODIFIED,
        ("Content-Type", "text/html; charset=utf-8"),
        ("x-amz-request-id", "1"),
    ];
    const CONTENT: &str = "<p>>";
    for (listed_key, size_bytes, etag, is_object) in [
        ("files/0", 4, "&quot;1&quot;", true),
        ("files/0", 4, "1", true),
        ("files/0", 4, "2", false),
        ("files/0", 5, "1", false),
        ("files/1", 4, "1", false),
    ] {
        let listing: &str = format!(
            "<ListBucketResult><Contents><Key>{listed_key}</Key><Size>{size_bytes}</Size><ETag>{etag}</ETag>\
             <LastModified>2026-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>"
        )
        .leak();
        let select_answer = move |request: &Parts, _: &[u8]| -> (Answer, Headers) {
            match request.uri.query() {
                Some(_) => ((200, listing), &[]),
                None => ((200, CONTENT), HTML_HEADERS),
            }
        };
        let (factory, _) = start_server_with_headers(&[], select_answer).await;
        let client = factory.create_clients().unwrap().remove(0);
        match client.get(&Path::from("files/0")).await {
            Ok(result) => assert!(
                is_object && result.bytes().await.unwrap() == CONTENT,
                "{listing}"
            ),
            Err(error) => assert!(
                !is_object && matches!(error, object_store::Error::Generic { .. }),
                "{listing}: {error}"
            ),
        }
    }
}

#[tokio::test]
async fn answer_without_the_request_id_of_earlier_ones_is_a_failure() {
    let select_answer = |request: &Parts, _: &[u8]| -> (Answer, Headers) {
        match request.uri.to_string().contains("intercepted") {
            true => (create_success(request), &[LAST_MODIFIED]),
            false => (
                create_success(request),
                &[LAST_MODIFIED, ("x-amz-request-id", "1")],
            ),
        }
    };
    let (factory, _) = start_server_with_headers(&[], select_answer).await;
    for (key, expected) in [("key", true), ("intercepted", false), ("key", true)] {
        assert_eq!(send_each_request(&factory, key).await, [expected; 4]);
    }
}

#[tokio::test]
async fn store_that_stops_sending_request_ids_is_accepted_after_a_probe() {
    static PROBE_BODY: Mutex<&str> = Mutex::new("");
    let select_answer = |request: &Parts, body: &[u8]| -> (Answer, Headers) {
        let uri = request.uri.to_string();
        if uri.contains("original") {
            return (
                create_success(request),
                &[LAST_MODIFIED, ("x-amz-request-id", "1")],
            );
        }
        let mut probe_body = PROBE_BODY.lock().unwrap();
        match (uri.contains("/probes/"), &request.method) {
            (true, &Method::PUT) => *probe_body = String::from_utf8(body.into()).unwrap().leak(),
            (true, &Method::GET) => return ((200, *probe_body), &[LAST_MODIFIED]),
            _ => {}
        }
        (create_success(request), &[LAST_MODIFIED])
    };
    let (factory, _) = start_server_with_headers(&[], select_answer).await;
    assert_eq!(send_each_request(&factory, "original").await, [true; 4]);
    assert!(!send_each_request(&factory, "key").await[0]);
    let recovery = async { while send_each_request(&factory, "key").await != [true; 4] {} };
    let result = tokio::time::timeout(std::time::Duration::from_secs(20), recovery).await;
    result.expect("responses without a request id are still refused");
}

#[tokio::test]
async fn proxy_without_request_ids_that_stores_nothing_fails_the_probe() {
    let select_answer = |request: &Parts, _: &[u8]| -> (Answer, Headers) {
        match request.uri.to_string().contains("original") {
            true => (
                create_success(request),
                &[LAST_MODIFIED, ("x-amz-request-id", "1")],
            ),
            false => (create_success(request), &[LAST_MODIFIED]),
        }
    };
    let (factory, requests) = start_server_with_headers(&[], select_answer).await;
    assert_eq!(send_each_request(&factory, "original").await, [true; 4]);
    let is_probe =
        |request: &&Parts| request.method == Method::PUT && request.uri.path().contains("/probes/");
    let two_probes = async {
        while requests.lock().unwrap().iter().filter(is_probe).count() < 2 {
            assert_eq!(send_each_request(&factory, "key").await, [false; 4]);
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    let result = tokio::time::timeout(std::time::Duration::from_secs(20), two_probes).await;
    result.expect("the probe was not repeated");
}

#[tokio::test]
async fn cancelled_conditional_put_keeps_its_connection_until_a_timeout() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/key", listener.local_addr().unwrap());
    let options = ClientOptions::new()
        .with_allow_http(true)
        .with_timeout_disabled();
    let client = StoreConnector::new(
        Arc::new(ResponseValidator::new(Provider::S3)),
        Default::default(),
    )
    .connect(&options)
    .unwrap();
    for condition in ["if-none-match", "if-match"] {
        let request = http::Request::put(&url).header(condition, "*");
        let request = request.body("body".to_owned().into()).unwrap();
        let receive_request = async {
            let (stream, _) = listener.accept().await.unwrap();
            stream.readable().await.unwrap();
            stream
        };
        let start_time = tokio::time::Instant::now();
        let mut stream = tokio::select! {
            response = client.execute(request) => panic!("unexpected {response:?}"),
            stream = receive_request => stream,
        };
        stream.read_to_end(&mut Vec::new()).await.unwrap();
        assert!(
            start_time.elapsed() >= transport::CANCELLED_PUT_TIMEOUT,
            "{condition}"
        );
    }
}
