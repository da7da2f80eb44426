//! An export that skips red shards has the rows of the intact ones.

use super::*;

const TOPOLOGY: Topology = Topology {
    node_count: 2,
    shard_count: 3,
    standby_count: 1,
};

impl Fixture {
    /// Returns the id and the row count of each exported shard.
    async fn export_served_shards(&self) -> Result<Vec<(u32, u32)>> {
        let index = self.workload.index.clone();
        let gateway = self.workload.cluster.choose_gateway().await;
        let call = gateway
            .call_node(|node| async move { node.get_service().open_export(&index, true).await });
        let shards = call.await.context("the gateway was killed")??.shards;
        Ok(Vec::from_iter((shards.iter()).map(|shard| {
            (shard.first_cursor.shard_id, shard.row_count)
        })))
    }
}

/// Replaces the objects of shard 0 below `prefix` by altered ones or removes them, exports, and puts them back.
fn check_partial_export(prefix: &'static str, is_corrupt: bool) {
    crate::run_directed(2, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.write_and_merge().await?;
        fixture.write_batches().await?;
        sleep(2 * SECOND).await;
        let expected = fixture.export_served_shards().await?;
        ensure!(expected.len() == 3 && expected.iter().all(|(_, row_count)| *row_count > 0));
        fixture.stop_nodes().await;
        let objects = fixture.replace_shard_objects(prefix, Objects::new());
        for (path, content) in objects.iter().filter(|_| is_corrupt) {
            let mut altered = content.to_vec();
            altered[content.len() / 2] ^= 1;
            cluster.store.replace_object(path, altered.into());
        }
        for machine in cluster.list_machines() {
            cluster.clear_cache(machine);
        }
        fixture.start_nodes();
        sleep(20 * SECOND).await;
        let actual = fixture.export_served_shards().await?;
        ensure!(actual == expected[1..], "{actual:?} of {expected:?}");
        fixture.put_objects(objects);
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn shard_with_corrupt_table_files_is_skipped() {
    check_partial_export("files/", true);
}

#[test]
fn shard_without_a_manifest_is_skipped() {
    check_partial_export("manifest", false);
}

#[test]
fn shard_with_a_corrupt_manifest_is_skipped() {
    check_partial_export("manifest", true);
}
