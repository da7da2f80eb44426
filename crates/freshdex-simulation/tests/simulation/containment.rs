//! A query that panics, or a batch that cannot be applied, affects nothing else.

use anyhow::{Context, ensure};
use bytes::Bytes;

use freshdex_core::search::SourceFilter;
use freshdex_core::service::{Health, ShardOperations};
use freshdex_core::{ErrorKind, IndexDefinition};
use tokio::time::sleep;

use crate::{SECOND, Topology, run_directed};

const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 3,
    standby_count: 1,
};

#[test]
fn panic_in_query_fails_only_that_query() {
    run_directed(1, TOPOLOGY, async |fixture| {
        fixture.owner.process.panic_in_next_query();
        let read = fixture.owner.call_node(|node| async move {
            let index = &node.list_indexes().await?[0];
            let keys = (0..20).map(|number| number.to_string()).collect();
            node.get_documents(index, keys, SourceFilter::default())
                .await
        });
        let error = read
            .await
            .and_then(Result::err)
            .context("the read did not fail")?;
        ensure!(
            error.kind == ErrorKind::Internal && error.message.contains("panicked"),
            "{error}"
        );
        for gateway in fixture.workload.cluster.list_gateways() {
            ensure!(
                fixture.workload.send_read(&gateway).await,
                "a later read failed"
            );
        }
        Ok(())
    });
}

#[test]
fn batch_that_cannot_be_applied_quarantines_its_shard_until_its_index_is_deleted() {
    const INDEX_NAME: &str = "poisoned";
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let write = fixture.owner.call_node(|node| async move {
            let template = IndexDefinition::clone(&node.list_indexes().await?[0].definition);
            let definition = IndexDefinition {
                name: INDEX_NAME.into(),
                shard_count: Some(1),
                ..template
            };
            let index = node.create_index(definition).await?;
            let malformed = ShardOperations {
                shard_id: 0,
                operation_count: 1,
                encoded: Bytes::from_static(&[0xFE; 9]),
            };
            node.write_batch(&index, vec![malformed]).await
        });
        let error = write
            .await
            .and_then(Result::err)
            .context("the write did not fail")?;
        ensure!(error.kind == ErrorKind::OutcomeUnknown, "{error}");
        cluster.kill_all_nodes();
        cluster
            .list_machines()
            .into_iter()
            .for_each(|machine| cluster.start_node(machine));
        sleep(10 * SECOND).await;

        let gateway = cluster.choose_gateway().await;
        ensure!(
            fixture.workload.send_write(&gateway).await,
            "a write to another index failed"
        );
        ensure!(
            fixture.workload.send_read(&gateway).await,
            "a read of another index failed"
        );
        let check_and_delete = gateway.call_node(|node| async move {
            let status = node.get_cluster_status().await?;
            let shard = status
                .shards
                .iter()
                .find(|shard| shard.index == INDEX_NAME)
                .context("the shard has no status")?;
            ensure!(shard.health == Health::Red, "{shard:?}");

            ensure!(
                shard
                    .reason
                    .as_ref()
                    .is_some_and(|reason| reason.contains("quarantined")),
                "{shard:?}"
            );
            let index = node.find_index(INDEX_NAME).await?;
            let read = node.get_documents(&index, vec!["key".into()], SourceFilter::default());
            ensure!(read.await.is_err(), "the shard answered without the batch");
            Ok(node.delete_index(INDEX_NAME).await?)
        });
        check_and_delete.await.context("the gateway stopped")??;
        cluster.wait_until_green().await.map(drop)
    });
}
