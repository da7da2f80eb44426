//! What the nodes keep in the object store, and what they do when it is damaged.

use anyhow::{Context, Result, ensure};
use freshdex_check::cluster::{CacheFault, Cluster, ClusterOptions};
use freshdex_check::wait_until;
use object_store::ObjectStoreExt;

use crate::fixture::*;

const DOCUMENT_COUNT: usize = 200;

#[tokio::test]
async fn stored_bytes_level_off_under_churn() -> Result<()> {
    const ROUND_COUNT: usize = 20;
    let (_directory, options) = create_options(2, &["--flush-interval=1s"])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let store = connect_to_store(&cluster, 0)?;
    create_index(client).await?;
    for round in 0..ROUND_COUNT {
        write_documents(client, 0..DOCUMENT_COUNT, round).await?;
        client
            .post_json(
                if round % 4 == 3 {
                    "/items/_forcemerge"
                } else {
                    "/items/_flush"
                },
                "",
            )
            .await?;
    }
    // Without garbage collection, the WAL alone would hold `ROUND_COUNT` times the live bytes, and so would the runs.
    let live_bytes = (DOCUMENT_COUNT * PAYLOAD_BYTES) as u64;
    wait_until(TIMEOUT, async || {
        let stored_bytes: u64 = list_objects(&store)
            .await?
            .iter()
            .map(|object| object.size)
            .sum();
        ensure!(
            stored_bytes < 3 * live_bytes,
            "the store holds {stored_bytes} bytes for {live_bytes} live bytes"
        );
        Ok(())
    })
    .await?;
    assert_eq!(
        count_documents(client, ROUND_COUNT - 1).await?,
        DOCUMENT_COUNT
    );
    Ok(())
}

/// Flips a bit in the objects that hold a bulk and have `key_part` in their keys, then restarts without a cache.
async fn check_corrupt_object(key_part: &str, is_flushed: bool) -> Result<()> {
    let (_directory, options) = create_options(1, &["--flush-interval=1h", "--query-timeout=2s"])?;
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].clone();
    let store = connect_to_store(&cluster, 0)?;
    create_index(client).await?;
    write_documents(client, 0..DOCUMENT_COUNT, 0).await?;
    write_documents(client, DOCUMENT_COUNT..DOCUMENT_COUNT + 1, 1).await?;
    if is_flushed {
        client.post_json("/items/_flush", "").await?;
    }
    cluster.kill_nodes(&[0], CacheFault::Lost).await?;

    // A record may be repeated in several objects, so every object that is large enough for the bulk is damaged.
    let mut originals = Vec::new();
    for object in list_objects(&store).await? {
        if object.location.as_ref().contains(key_part)
            && object.size as usize > DOCUMENT_COUNT * PAYLOAD_BYTES / 2
        {
            let original = store.get(&object.location).await?.bytes().await?;
            let mut damaged = original.to_vec();
            damaged[original.len() / 2] ^= 1;
            store.put(&object.location, damaged.into()).await?;
            originals.push((object.location, original));
        }
    }
    originals
        .first()
        .with_context(|| format!("no large object has {key_part} in its key"))?;

    cluster.start_node(0)?;
    wait_until(TIMEOUT, async || {
        let log = std::fs::read_to_string(cluster.get_log_path("node-0"))?;
        ensure!(log.contains("corrupt"), "the log reports no corrupt object");
        Ok(())
    })
    .await?;
    let count = count_documents(client, 0).await;
    assert!(
        count.is_err(),
        "a shard with a corrupt object answered {count:?}"
    );

    // The node must not have deleted or bypassed anything, so restoring the objects restores every document.
    cluster.kill_nodes(&[0], CacheFault::Intact).await?;
    for (location, original) in originals {
        store.put(&location, original.into()).await?;
    }
    cluster.start_node(0)?;
    assert_eq!(
        wait_until(TIMEOUT, async || count_documents(client, 0).await).await?,
        DOCUMENT_COUNT
    );
    assert_eq!(count_documents(client, 1).await?, 1);
    Ok(())
}

#[tokio::test]
async fn corrupt_wal_object_is_reported_and_not_skipped() -> Result<()> {
    check_corrupt_object("/wal/", false).await
}

#[tokio::test]
async fn corrupt_table_file_is_reported_and_not_skipped() -> Result<()> {
    check_corrupt_object("/files/", true).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_spreads_objects_over_several_stores_and_recovers_from_them() -> Result<()> {
    let (_directory, options) = create_options(2, &["--flush-interval=1s"])?;
    let mut cluster = Cluster::start(ClusterOptions {
        store_count: 3,
        ..options
    })
    .await?;
    let workload = start_workload(&cluster, cluster.get_clients()).await?;
    wait_for_batches(&workload, 100).await?;
    for store in 0..3 {
        let objects = list_objects(&connect_to_store(&cluster, store)?).await?;
        assert!(
            objects
                .iter()
                .any(|object| object.location.as_ref().contains("/indexes/")),
            "store {store}: {objects:?}"
        );
    }
    cluster.kill_nodes(&[0, 1], CacheFault::Lost).await?;
    cluster.start_missing_nodes()?;
    workload.wait_for_progress().await?;
    check_history(workload).await
}
