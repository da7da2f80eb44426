//! The bytes that hedged requests add.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshdex_runtime::{Runtime, SimulatedEnvironment};
use freshdex_wal::Store;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

const CHUNK_BYTES: usize = 8 << 20;

fn create_store(put_latency: Duration) -> (Store, Arc<ThrottledStore<InMemory>>) {
    let config = ThrottleConfig {
        wait_put_per_call: put_latency,
        ..ThrottleConfig::default()
    };
    let endpoint = Arc::new(ThrottledStore::new(InMemory::new(), config));
    (
        Store::new(
            vec![endpoint.clone()],
            Runtime::new(SimulatedEnvironment::new(1, 1.0)),
            Arc::default(),
        ),
        endpoint,
    )
}

async fn put_chunks(store: &Store, chunk_count: usize) {
    let content = Bytes::from(vec![0; CHUNK_BYTES]);
    for _ in 0..chunk_count {
        store.put_object("chunk", content.clone()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn hedges_add_few_bytes_when_every_request_is_slow() {
    let (store, _) = create_store(Duration::from_secs(3));
    put_chunks(&store, 100).await;
    let hedge_count = store.get_counters().hedged_requests.load(Relaxed);
    assert!(
        (2..=7).contains(&hedge_count),
        "{hedge_count} hedges for 100 requests"
    );
}

#[tokio::test(start_paused = true)]
async fn polling_for_a_missing_object_adds_no_budget() {
    let (store, _) = create_store(Duration::from_secs(3));
    let get_hedge_count = || store.get_counters().hedged_requests.load(Relaxed);
    put_chunks(&store, 2).await;
    let initial_count = get_hedge_count();
    for _ in 0..100 {
        assert!(store.get_object("missing", CHUNK_BYTES).await.is_none());
    }
    put_chunks(&store, 2).await;
    assert_eq!(get_hedge_count(), initial_count);
}

#[tokio::test(start_paused = true)]
async fn unanswered_request_is_repeated_without_budget() {
    let (store, endpoint) = create_store(Duration::from_secs(3));
    put_chunks(&store, 2).await;
    endpoint.config_mut(|config| config.wait_put_per_call = Duration::from_secs(3600));
    let restore_endpoint = async {
        tokio::time::sleep(Duration::from_millis(1)).await;
        endpoint.config_mut(|config| config.wait_put_per_call = Duration::ZERO);
    };
    let start_time = tokio::time::Instant::now();
    futures::join!(put_chunks(&store, 1), restore_endpoint);
    let elapsed_seconds = start_time.elapsed().as_secs();
    assert!(
        (4..10).contains(&elapsed_seconds),
        "the request took {elapsed_seconds} s"
    );
}
