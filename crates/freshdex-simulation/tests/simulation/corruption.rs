//! A corrupt object stops its shard instead of being skipped.

use anyhow::{Context, ensure};
use freshdex_simulation::store::ObjectKind;
use tokio::time::sleep;

use crate::{SECOND, Topology, run_directed};

#[test]
fn shard_with_corrupt_object_answers_nothing_until_object_is_restored() {
    const KINDS: [ObjectKind; 4] = [
        ObjectKind::Segment,
        ObjectKind::Manifest,
        ObjectKind::TableFile,
        ObjectKind::Lease,
    ];
    run_directed(
        KINDS.len() as u64,
        Topology {
            node_count: 2,
            shard_count: 1,
            standby_count: 1,
        },
        async |fixture| {
            let workload = &fixture.workload;
            let cluster = &fixture.workload.cluster;
            let kind = KINDS[fixture.seed as usize];
            // Afterward recovery needs the last segment, and every file that the manifest names.
            sleep(10 * SECOND).await;
            ensure!(workload.send_write(&fixture.owner).await, "a write failed");
            cluster.kill_all_nodes();
            sleep(SECOND).await;
            let mut objects = cluster.store.list_objects();
            let manifest = &objects[&format!("indexes/{}/0/manifest", workload.index.id)];
            let manifest = String::from_utf8_lossy(manifest).into_owned();
            objects.retain(|path, _| {
                let name =
                    (path.split_once("/files/")).and_then(|(_, chunk)| chunk.split('/').next());
                name.is_none_or(|name| manifest.contains(&format!("\"{name}\"")))
            });
            let mut objects = objects.into_iter();
            let (path, content) = (objects
                .rfind(|(path, content)| ObjectKind::classify_object(path, content.len()) == kind))
            .with_context(|| format!("the store has no {kind:?}"))?;
            let mut corrupt_content = content.to_vec();
            corrupt_content[content.len() / 2] ^= 1;
            cluster.store.replace_object(&path, corrupt_content.into());
            for machine in cluster.list_machines() {
                cluster.clear_cache(machine);
                cluster.start_node(machine);
            }
            let gateway = cluster.choose_gateway().await;
            ensure!(
                !workload.send_read(&gateway).await,
                "a read succeeded although {path} is corrupt"
            );
            cluster.store.replace_object(&path, content);
            cluster.wait_until_green().await.map(drop)
        },
    );
}
