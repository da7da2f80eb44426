//! The store as the `object_store` crate and an HTTP client see it.

use std::time::Duration;

use bytes::Bytes;
use freshdex_store::{Credentials, DEFAULT_BUCKET, Stats, StoreArgs, StoreHandle, start};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{
    Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig,
};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

const ACCESS_KEY_ID: &str = "test-key";
const SECRET_ACCESS_KEY: &str = "test-secret";

struct Fixture {
    store: StoreHandle,
    client: AmazonS3,
    directory: TempDir,
}

async fn start_store(args: StoreArgs) -> anyhow::Result<StoreHandle> {
    start(
        args,
        Credentials {
            access_key_id: ACCESS_KEY_ID.into(),
            secret_access_key: SECRET_ACCESS_KEY.into(),
        },
    )
    .await
}

fn configure_client(store: &StoreHandle) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(store.get_endpoint())
        .with_allow_http(true)
        .with_bucket_name(DEFAULT_BUCKET)
        .with_access_key_id(ACCESS_KEY_ID)
        .with_secret_access_key(SECRET_ACCESS_KEY)
        .with_unsigned_payload(true)
        .with_retry(RetryConfig {
            max_retries: 0,
            ..Default::default()
        })
}

impl Fixture {
    async fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap()).await
    }

    async fn start_in(directory: TempDir) -> Self {
        let store = start_store(StoreArgs::new(directory.path().join("data")))
            .await
            .unwrap();
        Self {
            client: configure_client(&store).build().unwrap(),
            store,
            directory,
        }
    }

    async fn restart(self) -> Self {
        self.store.stop().await;
        Self::start_in(self.directory).await
    }

    async fn put_text(
        &self,
        key: &str,
        text: &str,
        mode: PutMode,
    ) -> object_store::Result<PutResult> {
        self.client
            .put_opts(&key.into(), text.to_owned().into(), mode.into())
            .await
    }

    async fn get_text(&self, key: &str) -> Option<String> {
        match self.client.get(&key.into()).await {
            Err(Error::NotFound { .. }) => None,
            result => {
                Some(String::from_utf8(result.unwrap().bytes().await.unwrap().into()).unwrap())
            }
        }
    }

    async fn send_faults(&self, token: &str, body: &str) -> u16 {
        let request =
            reqwest::Client::new().put(format!("{}/_store/faults", self.store.get_endpoint()));
        request
            .bearer_auth(token)
            .body(body.to_owned())
            .send()
            .await
            .unwrap()
            .status()
            .as_u16()
    }

    async fn set_faults(&self, body: &str) {
        assert_eq!(self.send_faults(SECRET_ACCESS_KEY, body).await, 200);
    }

    /// Races 32 writers, checks that exactly one succeeds and that its body is stored, and returns its result.
    async fn race_writers(&self, key: &str, mode: PutMode) -> PutResult {
        let texts: Vec<_> = (0..32)
            .map(|writer| format!("{mode:?} by {writer}"))
            .collect();
        let results = join_all(
            texts
                .iter()
                .map(|text| self.put_text(key, text, mode.clone())),
        )
        .await;
        let mut successes = Vec::new();
        for (text, result) in texts.into_iter().zip(results) {
            match result {
                Ok(result) => successes.push((text, result)),
                Err(error) => {
                    assert!(
                        matches!(
                            error,
                            Error::AlreadyExists { .. } | Error::Precondition { .. }
                        ),
                        "{error}"
                    )
                }
            }
        }
        assert_eq!(successes.len(), 1);
        let (text, result) = successes.remove(0);
        assert_eq!(self.get_text(key).await, Some(text));
        result
    }
}

fn generate_bytes(size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    StdRng::seed_from_u64(size as u64).fill_bytes(&mut bytes);
    bytes.into()
}

#[tokio::test(flavor = "multi_thread")]
async fn exactly_one_of_32_conditional_writers_succeeds() {
    let fixture = Fixture::start().await;
    for round in 0..20 {
        let key = format!("race/{round}");
        let created = fixture.race_writers(&key, PutMode::Create).await;
        fixture
            .race_writers(&key, PutMode::Update(created.into()))
            .await;
    }
}

#[tokio::test]
async fn restart_preserves_objects_etags_and_deletions() {
    let fixture = Fixture::start().await;
    let kept = fixture
        .put_text("kept", "1", PutMode::Create)
        .await
        .unwrap();
    let deleted = fixture
        .put_text("deleted", "2", PutMode::Create)
        .await
        .unwrap();
    fixture
        .put_text("empty", "", PutMode::Create)
        .await
        .unwrap();
    fixture.client.delete(&"deleted".into()).await.unwrap();

    let fixture = fixture.restart().await;
    assert_eq!(fixture.get_text("kept").await.as_deref(), Some("1"));
    assert_eq!(fixture.get_text("empty").await.as_deref(), Some(""));
    assert_eq!(fixture.get_text("deleted").await, None);
    let options = GetOptions {
        if_none_match: kept.e_tag.clone(),
        ..Default::default()
    };
    assert!(matches!(
        fixture.client.get_opts(&"kept".into(), options).await,
        Err(Error::NotModified { .. })
    ));
    fixture
        .put_text("kept", "3", PutMode::Update(kept.into()))
        .await
        .unwrap();
    let result = fixture
        .put_text("deleted", "4", PutMode::Update(deleted.into()))
        .await;
    assert!(matches!(result, Err(Error::Precondition { .. })));
    fixture
        .put_text("deleted", "5", PutMode::Create)
        .await
        .unwrap();
}

#[tokio::test]
async fn second_store_on_the_same_directory_is_refused() {
    let fixture = Fixture::start().await;
    let error = start_store(StoreArgs::new(fixture.directory.path().join("data")))
        .await
        .err()
        .unwrap();
    assert!(
        format!("{error:#}").contains("another store process"),
        "{error:#}"
    );
}

#[tokio::test]
async fn multipart_object_appears_at_completion_and_serves_ranges_across_parts() {
    const PART_SIZE: usize = (5 << 20) + 3;
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let path = Path::from("large");
    let body = generate_bytes(2 * PART_SIZE + 100);
    let upload_id = client.create_multipart(&path).await.unwrap();
    let uploads = body.chunks(PART_SIZE).enumerate();
    let uploads = uploads.map(|(index, part)| {
        client.put_part(&path, &upload_id, index, body.slice_ref(part).into())
    });
    let parts: Vec<_> = join_all(uploads)
        .await
        .into_iter()
        .map(Result::unwrap)
        .collect();
    assert_eq!(fixture.get_text("large").await, None);
    let result = client
        .complete_multipart(&path, &upload_id, parts.clone())
        .await
        .unwrap();
    assert_eq!(
        client
            .complete_multipart(&path, &upload_id, parts)
            .await
            .unwrap()
            .e_tag,
        result.e_tag
    );

    let fixture = fixture.restart().await;
    assert_eq!(
        fixture.client.head(&path).await.unwrap().size,
        body.len() as u64
    );
    for range in [
        0..body.len(),
        7..8,
        PART_SIZE - 1..PART_SIZE + 1,
        PART_SIZE..body.len() - 1,
    ] {
        let bytes = fixture
            .client
            .get_range(&path, range.start as u64..range.end as u64)
            .await
            .unwrap();
        assert!(
            bytes == body.slice(range.clone()),
            "range {range:?} differs"
        );
    }
    assert!(
        fixture
            .client
            .get_range(&path, body.len() as u64..u32::MAX.into())
            .await
            .is_err()
    );
}

#[tokio::test]
async fn completion_refuses_small_parts_and_aborted_uploads() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let path = Path::from("large");
    let upload_id = client.create_multipart(&path).await.unwrap();
    let mut parts = Vec::new();
    for index in 0..2 {
        parts.push(
            client
                .put_part(&path, &upload_id, index, "small".into())
                .await
                .unwrap(),
        );
    }
    let error = client
        .complete_multipart(&path, &upload_id, parts.clone())
        .await
        .unwrap_err();
    assert!(error.to_string().contains("EntityTooSmall"), "{error}");
    client.abort_multipart(&path, &upload_id).await.unwrap();
    assert!(matches!(
        client.complete_multipart(&path, &upload_id, parts).await,
        Err(Error::NotFound { .. })
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn list_and_bulk_delete_cover_several_pages() {
    let fixture = Fixture::start().await;
    let keys: Vec<_> = (0..1100).map(|index| format!("wal/{index:04}")).collect();
    let puts = keys
        .iter()
        .map(String::as_str)
        .chain(["wa", "wal0"])
        .map(|key| fixture.put_text(key, "", PutMode::Create));
    futures::stream::iter(puts)
        .buffer_unordered(32)
        .try_collect::<Vec<_>>()
        .await
        .unwrap();

    let prefix = Path::from("wal");
    let listed = fixture
        .client
        .list(Some(&prefix))
        .map_ok(|object| object.location.to_string());
    assert_eq!(listed.try_collect::<Vec<_>>().await.unwrap(), keys);
    let listed = fixture
        .client
        .list_with_offset(Some(&prefix), &"wal/0049".into());
    assert_eq!(
        listed
            .map_ok(|object| object.location.to_string())
            .try_collect::<Vec<_>>()
            .await
            .unwrap(),
        keys[50..]
    );

    let paths = futures::stream::iter(keys)
        .map(|key| Ok(key.into()))
        .boxed();
    assert_eq!(
        fixture
            .client
            .delete_stream(paths)
            .try_collect::<Vec<_>>()
            .await
            .unwrap()
            .len(),
        1100
    );
    let stats = fixture.store.get_stats();
    assert_eq!(
        (
            stats.object_count,
            stats.list_requests,
            stats.delete_requests
        ),
        (2, 4, 2)
    );
}

#[tokio::test]
async fn paged_list_returns_each_common_prefix_once() {
    let fixture = Fixture::start().await;
    for key in ["a", "a/1", "a/2/3", "b", "c/1", "c/2"] {
        fixture.put_text(key, "", PutMode::Create).await.unwrap();
    }
    let mut entries = Vec::new();
    let mut page_token = None;
    loop {
        let options = PaginatedListOptions {
            delimiter: Some("/".into()),
            max_keys: Some(1),
            page_token,
            ..Default::default()
        };
        let page = fixture.client.list_paginated(None, options).await.unwrap();
        entries.extend(
            page.result
                .objects
                .iter()
                .map(|object| object.location.to_string()),
        );
        entries.extend(
            page.result
                .common_prefixes
                .iter()
                .map(|prefix| format!("{prefix}/")),
        );
        page_token = page.page_token;
        if page_token.is_none() {
            break;
        }
    }
    assert_eq!(entries, ["a", "a/", "b", "c/"]);
}

#[tokio::test]
async fn unusual_keys_round_trip_and_create_no_paths() {
    let fixture = Fixture::start().await;
    for key in ["..\\x", "..%2F..%2Fx", "é <&> +?#", &"k".repeat(1024)] {
        let path = Path::parse(key).unwrap();
        fixture
            .client
            .put(&path, key.to_owned().into())
            .await
            .unwrap();
        assert_eq!(
            fixture
                .client
                .get(&path)
                .await
                .unwrap()
                .bytes()
                .await
                .unwrap(),
            key
        );
    }
    assert!(
        fixture
            .put_text(&"k".repeat(1025), "", PutMode::Create)
            .await
            .is_err()
    );
    assert_eq!(
        std::fs::read_dir(fixture.directory.path()).unwrap().count(),
        1
    );
    assert_eq!(
        std::fs::read_dir(fixture.directory.path().join("data"))
            .unwrap()
            .count(),
        3
    );
}

#[tokio::test]
async fn requests_need_a_valid_signature_and_bucket() {
    let fixture = Fixture::start().await;
    let put_with = async |builder: AmazonS3Builder| {
        builder
            .build()
            .unwrap()
            .put(&"key".into(), "x".into())
            .await
    };
    let builder = configure_client(&fixture.store);
    for invalid in [
        builder.clone().with_secret_access_key("wrong"),
        builder.clone().with_skip_signature(true),
    ] {
        assert!(matches!(
            put_with(invalid).await,
            Err(Error::PermissionDenied { .. })
        ));
    }
    assert!(matches!(
        put_with(builder.clone().with_bucket_name("other")).await,
        Err(Error::NotFound { .. })
    ));
    assert_eq!(fixture.store.get_stats().object_count, 0);
    put_with(builder.with_unsigned_payload(false))
        .await
        .unwrap();
}

#[tokio::test]
async fn stats_count_requests_and_bytes() {
    let fixture = Fixture::start().await;
    fixture
        .put_text("key", "12345", PutMode::Overwrite)
        .await
        .unwrap();
    fixture
        .put_text("key", "123", PutMode::Overwrite)
        .await
        .unwrap();
    fixture.get_text("key").await.unwrap();
    let response = reqwest::get(format!("{}/_store/stats", fixture.store.get_endpoint()))
        .await
        .unwrap();
    let stats: Stats = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    let expected_stats = Stats {
        put_requests: 2,
        get_requests: 1,
        bytes_written: 8,
        bytes_read: 3,
        stored_bytes: 3,
        object_count: 1,
        ..Default::default()
    };
    assert_eq!(stats, expected_stats);
}

#[tokio::test]
async fn faults_endpoint_rejects_a_wrong_token_and_invalid_bodies() {
    let fixture = Fixture::start().await;
    assert_eq!(
        fixture.send_faults("wrong", r#"{"outage": "error"}"#).await,
        401
    );
    for body in [
        "",
        "[]",
        r#"{"unknown": 1}"#,
        r#"{"error_500_fraction": 1.5}"#,
        r#"{"put_latency": "2s..1s"}"#,
    ] {
        assert_eq!(
            fixture.send_faults(SECRET_ACCESS_KEY, body).await,
            400,
            "{body}"
        );
    }
    fixture.put_text("key", "x", PutMode::Create).await.unwrap();
}

#[tokio::test]
async fn injected_errors_and_outages_have_no_effect() {
    let fixture = Fixture::start().await;
    for (faults, expected_message) in [
        (r#"{"error_500_fraction": 1}"#, "InternalError"),
        (r#"{"error_503_fraction": 1}"#, "SlowDown"),
        (r#"{"outage": "error"}"#, "SlowDown"),
        (r#"{"outage": "disconnect"}"#, "error sending request"),
    ] {
        fixture.set_faults(faults).await;
        let error = fixture
            .put_text("key", "x", PutMode::Create)
            .await
            .unwrap_err();
        assert!(error.to_string().contains(expected_message), "{error}");
    }
    fixture.set_faults("{}").await;
    assert_eq!(fixture.get_text("key").await, None);
    assert_eq!(fixture.store.get_stats().injected_faults, 4);
}

#[tokio::test]
async fn write_with_a_lost_reply_is_committed() {
    let fixture = Fixture::start().await;
    fixture.set_faults(r#"{"lost_reply_fraction": 1}"#).await;
    assert!(matches!(
        fixture.put_text("key", "x", PutMode::Create).await,
        Err(Error::Generic { .. })
    ));
    assert_eq!(fixture.get_text("key").await.as_deref(), Some("x"));
}

#[tokio::test]
async fn late_write_fails_first_and_commits_afterward() {
    let fixture = Fixture::start().await;
    fixture
        .set_faults(r#"{"late_put_fraction": 1, "late_put_delay": "1h"}"#)
        .await;
    fixture
        .put_text("pending", "x", PutMode::Create)
        .await
        .unwrap_err();
    fixture
        .set_faults(r#"{"late_put_fraction": 1, "late_put_delay": "100ms"}"#)
        .await;
    fixture
        .put_text("late", "x", PutMode::Create)
        .await
        .unwrap_err();
    let wait_until_visible = async {
        while fixture.get_text("late").await.is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_until_visible)
        .await
        .unwrap();
    assert_eq!(fixture.get_text("pending").await, None);
}

#[tokio::test]
async fn request_during_a_hang_completes_when_the_outage_ends() {
    let fixture = Fixture::start().await;
    fixture.set_faults(r#"{"outage": "hang"}"#).await;
    let mut put = std::pin::pin!(fixture.put_text("key", "x", PutMode::Create));
    tokio::time::timeout(Duration::from_millis(100), &mut put)
        .await
        .unwrap_err();
    assert_eq!(fixture.store.get_stats().object_count, 0);
    fixture.set_faults("{}").await;
    put.await.unwrap();
}

#[tokio::test]
async fn put_is_refused_unless_the_body_has_the_checksum_of_its_header() {
    let fixture = Fixture::start().await;
    for (header, checksum) in [
        ("x-amz-checksum-crc32", "y/Q5Jg=="),
        ("x-amz-checksum-crc32c", "4waSgw=="),
        ("x-amz-checksum-crc64nvme", "rosUhgp5mIg="),
        ("x-amz-checksum-sha1", "98O8HYCOBHMq32eZZczDTKeuNEE="),
        (
            "x-amz-checksum-sha256",
            "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
        ),
        ("content-md5", "JfnnlDI7RTiF9RgfG2JNCw=="),
    ] {
        let mut headers = http::HeaderMap::new();
        headers.insert(header, checksum.parse().unwrap());
        let options = object_store::ClientOptions::new().with_default_headers(headers);
        let builder = configure_client(&fixture.store).with_client_options(options);
        let client = builder.with_allow_http(true).build().unwrap();
        let path = Path::from(header);
        let error = client.put(&path, "123456788".into()).await.unwrap_err();
        assert!(error.to_string().contains("BadDigest"), "{error}");
        assert_eq!(fixture.get_text(header).await, None);
        client.put(&path, "123456789".into()).await.unwrap();
    }
}
