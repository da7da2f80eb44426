//! Requests against a store with the less common behaviors of S3.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshdex_runtime::{Runtime, SimulatedEnvironment};
use freshdex_wal::Store;
use freshdex_wal::store::{PutOutcome, RequestClass};
use futures::future::join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const PUT_LATENCY: Duration = Duration::from_millis(300);
const GET_INTERVAL: Duration = Duration::from_millis(8);

/// Answers 409 to a PUT while another one on its key is in flight, drops a PUT whose client disconnects, and refuses
/// every hundredth key of a DeleteObjects request.
#[derive(Debug, Default)]
struct StrictStore {
    objects: InMemory,
    paths_in_flight: Mutex<BTreeSet<Path>>,
    max_put_count: AtomicUsize,
    requested_deletion_count: Arc<AtomicUsize>,
    /// If set, GETs are served in arrival order, one per [`GET_INTERVAL`], also after their client has disconnected.
    queue_end_time: Mutex<Option<Instant>>,
}

struct PutGuard<'a>(&'a StrictStore, &'a Path);

impl Drop for PutGuard<'_> {
    fn drop(&mut self) {
        self.0.paths_in_flight.lock().remove(self.1);
    }
}

#[async_trait]
impl ObjectStore for StrictStore {
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        if !self.paths_in_flight.lock().insert(path.clone()) {
            return Err(Error::AlreadyExists {
                path: path.to_string(),
                source: "409".into(),
            });
        }
        let _guard = PutGuard(self, path);
        let put_count = self.paths_in_flight.lock().len();
        self.max_put_count.fetch_max(put_count, Relaxed);
        sleep(PUT_LATENCY).await;
        self.objects.put_opts(path, body, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let count = self.requested_deletion_count.clone();
        let throttle_path = move |path| {
            std::future::ready(match count.fetch_add(1, Relaxed) % 100 {
                0 => Err(Error::Generic {
                    store: "strict",
                    source: "SlowDown".into(),
                }),
                _ => Ok(path),
            })
        };
        self.objects
            .delete_stream(paths.and_then(throttle_path).boxed())
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let reply_time = self.queue_end_time.lock().as_mut().map(|end_time| {
            *end_time = Instant::now().max(*end_time) + GET_INTERVAL;
            *end_time
        });
        if let Some(reply_time) = reply_time {
            sleep_until(reply_time).await;
        }
        self.objects.get_opts(path, options).await
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

impl fmt::Display for StrictStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("strict store")
    }
}

fn create_store() -> (Store, Arc<StrictStore>) {
    let endpoint = Arc::<StrictStore>::default();
    let runtime = Runtime::new(SimulatedEnvironment::new(1, 1.0));
    let store = Store::new(vec![endpoint.clone()], runtime, Arc::default());
    (store, endpoint)
}

async fn put_objects(store: &Store, object_count: usize) -> Vec<String> {
    let paths: Vec<_> = (0..object_count)
        .map(|index| format!("objects/{index}"))
        .collect();
    join_all(
        paths
            .iter()
            .map(|path| store.put_object(path, Bytes::new())),
    )
    .await;
    paths
}

#[tokio::test(start_paused = true)]
async fn hedge_that_gets_409_does_not_cancel_the_first_attempt() {
    let (store, _) = create_store();
    let mut version = None;
    for content in ["created", "replaced"] {
        let put = store.put_object_if("key", content.into(), version.as_ref());
        match timeout(PUT_LATENCY * 11 / 10, put).await {
            Ok(PutOutcome::Written(written)) => version = Some(written),
            outcome => panic!("the PUT of {content:?} ended with {outcome:?}"),
        }
    }
    assert!(store.get_counters().hedged_requests.load(Relaxed) >= 2);
    assert!(store.get_counters().put_requests.load(Relaxed) <= 6);
}

#[tokio::test(start_paused = true)]
async fn deletion_repeats_only_the_refused_keys() {
    let (store, endpoint) = create_store();
    let paths = put_objects(&store, 2500).await;
    let deletion = timeout(Duration::from_secs(10), store.delete_objects(&paths));
    deletion.await.unwrap();
    assert_eq!(store.list_objects("objects").await, []);
    assert!(endpoint.requested_deletion_count.load(Relaxed) <= 2530);
}

#[tokio::test(start_paused = true)]
async fn deletion_does_not_start_after_its_deadline() {
    let (store, _) = create_store();
    let paths = put_objects(&store, 3).await;
    assert!(!store.delete_objects_before(&paths, Duration::ZERO).await);
    assert_eq!(store.list_objects("objects").await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn recovery_requests_are_bounded_and_delay_no_other_class() {
    let (store, endpoint) = create_store();
    let recovery_store = store.with_class(RequestClass::Recovery);
    let measure_other_classes = async {
        for class in [RequestClass::General, RequestClass::Log] {
            let start_time = Instant::now();
            store
                .with_class(class)
                .put_object("key", Bytes::new())
                .await;
            assert!(start_time.elapsed() < PUT_LATENCY * 11 / 10, "{class:?}");
        }
    };
    futures::join!(put_objects(&recovery_store, 2000), measure_other_classes);
    assert_eq!(endpoint.max_put_count.load(Relaxed), 256 + 1);
}

#[tokio::test(start_paused = true)]
async fn large_put_on_a_slow_link_counts_as_no_latency() {
    let (store, endpoint) = create_store();
    endpoint.paths_in_flight.lock().insert("key".into());
    let transfer_time = Duration::from_secs(10);
    for (size_bytes, is_overdue) in [(20 << 20, false), (512 << 10, true)] {
        let mut put = Box::pin(store.put_object("key", vec![0; size_bytes].into()));
        timeout(transfer_time, &mut put).await.unwrap_err();
        let pending = store.get_put_latency().pending.unwrap();
        assert_eq!(!pending.is_zero(), is_overdue, "{size_bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn failing_requests_of_some_indexes_delay_no_other_index() {
    let (store, endpoint) = create_store();
    let store = store.with_class(RequestClass::Log);
    let paths = Vec::from_iter((0..2000).map(|number| format!("indexes/{}/{number}", number % 4)));
    (endpoint.paths_in_flight.lock()).extend(paths.iter().map(|path| path.as_str().into()));
    let puts = (paths.iter()).map(|path| store.put_object(path, Bytes::new()));
    let mut failing_puts = join_all(puts);
    timeout(PUT_LATENCY, &mut failing_puts).await.unwrap_err();
    let put = store.put_object("indexes/4/0", Bytes::new());
    timeout(PUT_LATENCY * 11 / 10, put).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn hedges_do_not_saturate_a_store_with_a_limited_request_rate() {
    let (store, endpoint) = create_store();
    *endpoint.queue_end_time.lock() = Some(Instant::now());
    let (reader_count, read_count) = (64, 20);
    let read_objects = async |_| {
        for _ in 0..read_count {
            store.get_object("indexes/1/0/manifest", 0).await;
        }
    };
    let unhedged_duration = GET_INTERVAL * reader_count * read_count;
    let reads = join_all((0..reader_count).map(&read_objects));
    timeout(3 * unhedged_duration, reads).await.unwrap();
}
