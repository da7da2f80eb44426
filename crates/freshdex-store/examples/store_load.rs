//! Loads a running store with WAL-sized PUTs, multipart uploads, ranged GETs and deletes, and prints the PUT latency.
//!
//! Usage: `store_load ENDPOINT PUTS_PER_SECOND LARGE_MIB_PER_SECOND SECONDS`, with the store's keys in the environment.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use freshdex_store::{Credentials, DEFAULT_BUCKET};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use rand::RngCore;
use tokio::task::JoinSet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PART_SIZE: usize = 12 << 20;
const PART_COUNT: usize = 4;
/// WAL segments are deleted in batches of this many, two batches behind the writer.
const DELETE_BATCH_SIZE: u64 = 1000;

/// Runs `operation` open-loop, and prints its latency from the send time. That leaves out this process's timer error.
async fn run_at_rate<F>(
    name: &str,
    rate: f64,
    seconds: f64,
    operation: impl Fn(u64) -> F,
) -> anyhow::Result<()>
where
    F: Future<Output = object_store::Result<()>> + Send + 'static,
{
    let start_time = Instant::now();
    let mut tasks = JoinSet::new();
    for index in 0..(rate * seconds) as u64 {
        tokio::time::sleep_until(
            (start_time + Duration::from_secs_f64(index as f64 / rate)).into(),
        )
        .await;
        let send_time = Instant::now();
        let future = operation(index);
        tasks.spawn(async move { future.await.map(|()| send_time.elapsed()) });
    }
    let mut histogram = hdrhistogram::Histogram::<u64>::new(3)?;
    for latency in tasks.join_all().await {
        histogram.record(latency?.as_micros() as u64)?;
    }
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
    let achieved_rate = histogram.len() as f64 / start_time.elapsed().as_secs_f64();
    println!(
        "{name}: {achieved_rate:.1}/s, p50 {p50:.1} ms, p99 {p99:.1} ms, p99.9 {p999:.1} ms, max {max:.1} ms"
    );
    Ok(())
}

async fn upload_read_and_delete(
    client: Arc<AmazonS3>,
    path: Path,
    part: Bytes,
) -> object_store::Result<()> {
    let mut upload = client.put_multipart(&path).await?;
    try_join_all((0..PART_COUNT).map(|_| upload.put_part(part.clone().into()))).await?;
    upload.complete().await?;
    for start in (0..(PART_COUNT * PART_SIZE) as u64).step_by(PART_SIZE) {
        assert!(
            client
                .get_range(&path, start..start + PART_SIZE as u64)
                .await?
                == part,
            "{path} differs at {start}"
        );
    }
    client.delete(&path).await
}

#[tokio::main(worker_threads = 3)]
async fn main() -> anyhow::Result<()> {
    let [endpoint, put_rate, large_rate, seconds] =
        <[String; 4]>::try_from(Vec::from_iter(std::env::args().skip(1)))
            .ok()
            .context("usage: store_load ENDPOINT PUTS_PER_SECOND LARGE_MIB_PER_SECOND SECONDS")?;
    let (put_rate, large_rate, seconds): (f64, f64, f64) =
        (put_rate.parse()?, large_rate.parse()?, seconds.parse()?);
    let credentials = Credentials::read_from_environment()?;
    let client = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_bucket_name(DEFAULT_BUCKET)
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .with_unsigned_payload(true)
        .build()
        .map(Arc::new)?;
    let mut part = vec![0; PART_SIZE];
    rand::rng().fill_bytes(&mut part);
    let part = Bytes::from(part);
    let run_id = rand::random::<u32>();
    let get_path =
        move |kind: &str, index: u64| Path::from(format!("load/{run_id}/{kind}/{index:08}"));

    let puts = run_at_rate("PUT", put_rate, seconds, |index| {
        let client = client.clone();
        let body = part.slice(..rand::random_range(40_000..400_000));
        async move {
            client
                .put_opts(&get_path("wal", index), body.into(), PutMode::Create.into())
                .await
                .map(drop)
        }
    });
    let deletes = run_at_rate(
        "DeleteObjects",
        put_rate / DELETE_BATCH_SIZE as f64,
        seconds,
        |batch| {
            let indexes = batch.saturating_sub(2) * DELETE_BATCH_SIZE
                ..batch.saturating_sub(1) * DELETE_BATCH_SIZE;
            let paths = futures::stream::iter(indexes).map(move |index| Ok(get_path("wal", index)));
            client
                .delete_stream(paths.boxed())
                .try_for_each(async |_| Ok(()))
        },
    );
    let upload_rate = large_rate / ((PART_COUNT * PART_SIZE) >> 20) as f64;
    let uploads = run_at_rate("48 MiB upload and read", upload_rate, seconds, |index| {
        upload_read_and_delete(client.clone(), get_path("large", index), part.clone())
    });
    tokio::try_join!(puts, deletes, uploads).map(drop)
}
