//! A probe can write to a shard's directory before its first owner does.

use anyhow::{Context, ensure};
use freshdex_core::mapping::parse_index_definition;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use tokio::time::sleep;

use super::run_with_shards;
use crate::SECOND;

#[test]
fn probe_file_before_the_first_manifest_proves_no_loss() {
    run_with_shards(4, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        cluster.store.add_rule(2 * SECOND, |request| {
            (request.method == Method::Put && request.object_kind == ObjectKind::Manifest)
                .then_some(StoreFault::Fail)
        });
        let definition = parse_index_definition("new", br#"{"settings":{"number_of_shards":1}}"#)?;
        let gateway = cluster.choose_gateway().await;
        drop(gateway.call_node(|node| async move { node.create_index(definition).await }));
        sleep(SECOND).await;
        let listing = gateway.call_node(|node| async move { node.list_indexes().await });
        let mut indexes = listing
            .await
            .context("the gateway was killed")??
            .into_iter();
        let index = indexes.find(|index| index.definition.name == "new");
        let directory = format!("indexes/{}/0", index.context("no new index")?.id);
        fixture.stop_nodes().await;
        let mut paths = cluster.store.list_objects().into_keys();
        ensure!(
            !paths.any(|path| path.starts_with(&directory)),
            "incomplete schedule: {directory} has an object"
        );
        let probe_path = format!("{directory}/files/0-0-probe/0");
        cluster
            .store
            .replace_object(&probe_path, Default::default());
        fixture.start_nodes();
        cluster.wait_until_green().await.map(drop)
    });
}
