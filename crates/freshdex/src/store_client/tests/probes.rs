//! The start-up test and the configuration of each provider. Only the mock servers receive requests.

use freshdex_wal::store::create_unused_version;
use object_store::{Error as StoreError, PutMode};

use super::mock_store::Quirk;
use super::*;

const AZURE_KEYS: [(&str, &str); 2] = [
    ("AZURE_STORAGE_ACCOUNT", "account"),
    ("AZURE_STORAGE_KEY", "a2V5"),
];
const GOOGLE_KEYS: [(&str, &str); 1] = [("GOOGLE_BEARER_TOKEN", "token")];

async fn start_store(quirk: Quirk) -> (String, Arc<MockStore>) {
    let store = Arc::new(MockStore {
        quirk,
        ..MockStore::default()
    });
    let served_store = store.clone();
    let (url, _) =
        serve_requests(move |request, body| served_store.answer_request(request, body)).await;
    (url, store)
}

async fn assert_conditions_hold(factory: &ClientFactory) {
    let client = factory.create_clients().unwrap().remove(0);
    let put_object = async |mode: PutMode| {
        client
            .put_opts(&"key".into(), "body".into(), mode.into())
            .await
    };
    let mode = PutMode::Update(put_object(PutMode::Create).await.unwrap().into());
    assert!(matches!(
        put_object(PutMode::Create).await,
        Err(StoreError::AlreadyExists { .. })
    ));
    put_object(mode.clone()).await.unwrap();
    for mode in [mode, PutMode::Update(create_unused_version())] {
        assert!(matches!(
            put_object(mode).await,
            Err(StoreError::Precondition { .. })
        ));
    }
}

#[tokio::test]
async fn probe_finds_the_spelling_of_if_match_and_leaves_no_object() {
    for quirk in [Quirk::None, Quirk::NeedsUnquotedEtag] {
        let (url, store) = start_store(quirk).await;
        let mut factory = create_factory("s3://bucket/prefix", &[url], &S3_KEYS).unwrap();
        factory.probe_endpoints().await.unwrap();
        assert!(store.objects.lock().unwrap().is_empty());
        assert!(!factory.limits_key_writes());
        assert_conditions_hold(&factory).await;
    }
}

#[tokio::test]
async fn probe_refuses_an_unsafe_store_behind_any_endpoint() {
    for (quirk, expected_text) in [
        (
            Quirk::IgnoresHeader("if-none-match"),
            "4 of 4 concurrent requests with If-None-Match",
        ),
        (
            Quirk::IgnoresHeader("if-match"),
            "4 of 4 concurrent requests with If-Match",
        ),
        (Quirk::RefusesIfMatch, "with quotes and without"),
        (Quirk::ReturnsFirstVersion, "a GET did not return"),
        (Quirk::ListsNothing, "a LIST did not return"),
        (Quirk::ListsNothingAfterOffset, "a LIST with the offset"),
    ] {
        let urls = [start_store(Quirk::None).await.0, start_store(quirk).await.0];
        let mut factory = create_factory("s3://bucket", &urls, &S3_KEYS).unwrap();
        let error = factory.probe_endpoints().await.unwrap_err();
        assert!(
            error.to_string().contains(expected_text),
            "{quirk:?}: {error:#}"
        );
    }
}

#[tokio::test]
async fn probe_detects_a_limit_per_key_whose_429_is_then_a_conflict() {
    let check_status = async |status| {
        let (url, _) = start_store(Quirk::LimitsOverwrites(status)).await;
        let mut factory = create_factory("s3://bucket", &[url], &S3_KEYS).unwrap();
        factory.probe_endpoints().await.unwrap();
        assert!(factory.limits_key_writes());
        let client = factory.create_clients().unwrap().remove(0);
        client.put(&"key".into(), "body".into()).await.unwrap();
        let error = client.put(&"key".into(), "body".into()).await.unwrap_err();
        assert_eq!(
            matches!(error, StoreError::AlreadyExists { .. }),
            status == 429
        );
    };
    tokio::join!(check_status(429), check_status(503));
}

#[tokio::test]
async fn gcs_uses_generations_and_always_has_the_limit_per_key() {
    let (url, store) = start_store(Quirk::IgnoresHeader("if-match")).await;
    let mut factory = create_factory("gs://bucket/prefix", &[url], &GOOGLE_KEYS).unwrap();
    factory.probe_endpoints().await.unwrap();
    assert!(store.objects.lock().unwrap().is_empty());
    assert!(factory.limits_key_writes());
    assert_conditions_hold(&factory).await;
}

#[tokio::test]
async fn put_and_get_return_equal_versions_if_only_the_put_has_a_version_id() {
    let (url, _) = start_store(Quirk::SendsVersionIdOnlyForPut).await;
    let factory = create_factory("s3://bucket", &[url], &S3_KEYS).unwrap();
    let client = factory.create_clients().unwrap().remove(0);
    let written = client.put(&"key".into(), "body".into()).await.unwrap();
    let read = client.get(&"key".into()).await.unwrap().meta;
    assert_eq!((written.e_tag, written.version), (read.e_tag, read.version));
}

#[tokio::test]
async fn probe_reports_a_wrong_region() {
    let answer = (301, "<Error><Code>PermanentRedirect</Code></Error>");
    let (mut factory, _) = start_server(&[], move |_, _| answer).await;
    let error = factory.probe_endpoints().await.unwrap_err();
    assert!(error.to_string().contains("AWS_REGION"), "{error:#}");
}

#[tokio::test]
async fn probe_reports_a_denial_of_each_key_in_a_bulk_deletion() {
    const DENIAL: &str = "<DeleteResult><Error><Key>key</Key><Code>AccessDenied</Code>\
        <Message>Access Denied</Message></Error></DeleteResult>";
    let store = MockStore::default();
    let (url, _) = serve_requests(move |request, body| match request.method {
        Method::POST => {
            // The client requires keys of its request.
            let body = std::str::from_utf8(&body).unwrap();
            let key = body
                .split("<Key>")
                .nth(1)
                .unwrap()
                .split('<')
                .next()
                .unwrap();
            Response::new(DENIAL.replace("key", key).into())
        }
        Method::DELETE => Response::builder().status(403).body(Bytes::new()).unwrap(),
        _ => store.answer_request(request, body),
    })
    .await;
    let mut factory = create_factory("s3://bucket", &[url], &S3_KEYS).unwrap();
    let error = factory.probe_endpoints().await.unwrap_err();
    assert!(error.to_string().contains("DeleteObject"), "{error:#}");
}

#[tokio::test]
async fn r2_is_known_by_its_host_name() {
    for (host, expected) in [
        ("account.eu.r2.cloudflarestorage.com", true),
        ("r2.cloudflarestorage.com.test", false),
    ] {
        let factory =
            create_factory("s3://bucket", &[format!("https://{host}/")], &S3_KEYS).unwrap();
        assert_eq!(
            factory.endpoints[0].builder.has_documented_key_limit(),
            expected
        );
    }
}

#[tokio::test]
async fn only_blob_not_found_means_absent_on_azure() {
    for (code, is_absent) in [("BlobNotFound", true), ("ContainerNotFound", false)] {
        let body = format!(
            "\u{feff}<?xml version=\"1.0\" encoding=\"utf-8\"?><Error><Code>{code}</Code></Error>"
        );
        let answer_request = move |_: &Parts, _| {
            Response::builder()
                .status(404)
                .body(body.clone().into())
                .unwrap()
        };
        let (url, requests) = serve_requests(answer_request).await;
        let connection_string =
            format!("AccountName=account;AccountKey=a2V5MQ==;BlobEndpoint={url}/account/;");
        let variables = [("AZURE_STORAGE_CONNECTION_STRING", &*connection_string)];
        let factory = create_factory("az://container/prefix", &[], &variables).unwrap();
        let client = factory.create_clients().unwrap().remove(0);
        let error = client.get(&"key".into()).await.unwrap_err();
        assert_eq!(
            matches!(error, StoreError::NotFound { .. }),
            is_absent,
            "{error}"
        );
        assert_eq!(
            requests.lock().unwrap()[0].uri.path(),
            "/account/container/prefix/key"
        );
    }
}

#[tokio::test]
async fn store_endpoint_without_keys_is_an_error_for_each_provider() {
    let (url, requests) = serve_requests(|_, _| Response::default()).await;
    let managed_identity = [
        &AZURE_KEYS[..],
        &[("AZURE_CREDENTIAL_TYPE", "managed_identity")],
    ]
    .concat();
    let cases: [(_, &[_], _); 6] = [
        ("s3://bucket", &S3_KEYS[..1], "AWS_SECRET_ACCESS_KEY"),
        (
            "az://container",
            &[AZURE_KEYS[0], ("AZURE_STORAGE_KEY", "")],
            "AZURE_STORAGE_ACCOUNT_KEY",
        ),
        (
            "az://container",
            &[
                AZURE_KEYS[0],
                ("AZURE_CLIENT_ID", "id"),
                ("AZURE_TENANT_ID", "id"),
            ],
            "AZURE_STORAGE_ACCOUNT_KEY",
        ),
        ("az://container", &managed_identity, "no managed identity"),
        (
            "az://container",
            &AZURE_KEYS[1..],
            "AZURE_STORAGE_ACCOUNT_NAME",
        ),
        ("gs://bucket", &S3_KEYS, "GOOGLE_APPLICATION_CREDENTIALS"),
    ];
    for (store, variables, expected_text) in cases {
        let error = create_factory(store, std::slice::from_ref(&url), variables)
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected_text), "{error:#}");
    }
    assert!(requests.lock().unwrap().is_empty());
}

#[tokio::test]
async fn other_location_keeps_the_provider_and_the_endpoint() {
    let (factory, requests) = start_server(&[], |_, _| FORWARD).await;
    for url in [
        "gs://bucket",
        "s3://host:80/prefix",
        "s3://host#/prefix",
        "s3://../prefix",
        "s3://bucket/../prefix",
    ] {
        assert!(factory.with_location(url).is_err(), "{url}");
    }
    let factory = factory.with_location("s3://other/prefix").unwrap();
    assert_eq!(
        record_upload(factory, requests).await.uri.path(),
        "/other/prefix/key"
    );
}

#[tokio::test]
async fn virtual_hosted_endpoint_reaches_no_other_bucket() {
    for (value, is_reachable) in [("true", false), ("1", false), ("false", true)] {
        let variables = [("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", value)];
        let (factory, requests) = start_server(&variables, |_, _| FORWARD).await;
        factory
            .check_bucket_reachable("s3://bucket/backups")
            .unwrap();
        let result = factory.check_bucket_reachable("s3://other/backups");
        assert_eq!(result.is_ok(), is_reachable, "{value}: {result:?}");
        let other = factory.with_location("s3://other/backups").unwrap();
        let upload = record_upload(other, requests).await;
        assert_eq!(upload.uri.path().starts_with("/other/"), is_reachable);
    }
}
