//! Repairs in which a claimant sees only some of the objects that the operator puts back.

use anyhow::{Context, ensure};
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use serde_json::json;
use tokio::time::sleep;

use super::{Objects, REPAIR_MARKER_SUFFIX, run_with_shards};
use crate::SECOND;

#[test]
fn log_that_was_lost_with_its_manifest_is_replayed_completely() {
    // The proof of the loss is a table file, an empty directory, or a commit of another shard.
    for (seed_count, shard_count, is_flushed) in [(2, 1, true), (1, 1, false), (2, 3, false)] {
        run_with_shards(seed_count, shard_count, async |fixture| {
            if is_flushed {
                fixture.write_and_merge().await?;
            }
            fixture.write_batches().await?;
            fixture.stop_nodes().await;
            let mut damaged_manifest = fixture.list_shard_objects("manifest");
            match fixture.seed {
                0 => damaged_manifest.clear(),
                _ => (damaged_manifest.values_mut()).for_each(|content| content.truncate(20)),
            }
            let manifest = fixture.replace_shard_objects("manifest", damaged_manifest);
            let segments = fixture.replace_shard_objects("wal/", Objects::new());
            fixture.start_nodes();
            sleep(25 * SECOND).await;
            fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
            fixture.put_objects(manifest);
            fixture.put_objects(segments.clone().into_iter().take(5).collect());
            sleep(10 * SECOND).await;
            fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
            fixture.put_objects(segments);
            fixture.confirm_repair();
            fixture.workload.cluster.wait_until_green().await.map(drop)
        });
    }
}

#[test]
fn listing_that_omits_all_objects_needs_no_confirmation() {
    run_with_shards(2, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.write_and_merge().await?;
        fixture.stop_nodes().await;
        // Each object is hidden before a listing that follows its PUT takes effect.
        cluster.store.add_rule(40 * SECOND, |request| {
            (request.method == Method::List).then_some(StoreFault::DelayRequest(SECOND / 10))
        });
        let mut hidden_objects = Objects::new();
        fixture.start_nodes();
        for _ in 0..600 {
            hidden_objects.extend(fixture.replace_shard_objects("", Objects::new()));
            sleep(SECOND / 20).await;
        }
        fixture.check_red_reason("manifest is missing").await?;
        let has_marker = (hidden_objects.keys()).any(|path| path.ends_with(REPAIR_MARKER_SUFFIX));
        ensure!(!has_marker, "a repair marker was stored");
        fixture.put_objects(hidden_objects);
        let status = cluster.wait_until_green().await;
        status.map(drop).context("all objects are visible again")
    });
}

#[test]
fn empty_listings_of_an_intact_log_need_no_confirmation() {
    for shard_count in [1, 3] {
        run_with_shards(24, shard_count, async |fixture| {
            let (cluster, seed) = (&fixture.workload.cluster, fixture.seed);
            fixture.write_and_merge().await?;
            fixture.write_batches().await?;
            fixture.stop_nodes().await;
            // The fault ends after each possible listing of the first attempts.
            let mut remaining_count = (seed / 4 + 1) * u64::from(shard_count);
            let (affects_gets, affects_all_listings) = (seed % 2 == 1, seed % 4 >= 2);
            cluster.store.add_rule(20 * SECOND, move |request| {
                match (request.method, request.object_kind == ObjectKind::Segment) {
                    _ if remaining_count == 0 => None,
                    (Method::Get, true) => affects_gets.then_some(StoreFault::NotFound),
                    (Method::List, true) => {
                        remaining_count -= 1;
                        Some(StoreFault::EmptyListing)
                    }
                    _ => affects_all_listings.then_some(StoreFault::EmptyListing),
                }
            });
            fixture.start_nodes();
            sleep(20 * SECOND).await;
            cluster.wait_until_green().await.map(drop)
        });
    }
}

#[test]
fn unwritten_child_of_a_split_opens_when_its_manifest_is_back() {
    run_with_shards(2, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.write_and_merge().await?;
        let unsplit_objects = cluster.store.list_objects();
        // Not even a maintenance step reaches the log of a child.
        let mut has_claim = false;
        cluster.store.add_rule(10 * SECOND, move |request| {
            let is_put = |kind| request.method == Method::Put && request.object_kind == kind;
            has_claim |= request.is_control && is_put(ObjectKind::Manifest);
            (has_claim && is_put(ObjectKind::Segment)).then_some(StoreFault::Discard)
        });
        let gateway = cluster.choose_gateway().await;
        let split = (fixture.workload).update_settings(&gateway, &json!({"number_of_shards": 2}));
        split.await.context("the gateway was killed")??;
        sleep(2 * SECOND).await;
        fixture.stop_nodes().await;
        let mut manifests = cluster.store.list_objects();
        manifests.retain(|path, _| path.ends_with("/manifest"));
        match fixture.seed {
            0 => (manifests.keys()).for_each(|path| drop(cluster.store.remove_object(path))),
            _ => cluster.store.add_rule(25 * SECOND, |request| {
                (request.object_kind == ObjectKind::Manifest).then_some(StoreFault::NotFound)
            }),
        }
        fixture.start_nodes();
        sleep(24 * SECOND).await;
        fixture.check_red_reason("manifest is missing").await?;
        fixture.put_objects(manifests);
        cluster.wait_until_green().await?;
        // The workload's history is checked against the original shard count.
        fixture.stop_nodes().await;
        cluster.store.set_objects(unsplit_objects);
        Ok(())
    });
}

/// In some seeds, the absent segment has the last batch that the other shard has committed.
#[test]
fn brief_absence_of_a_manifest_and_a_segment_needs_no_repair() {
    run_with_shards(12, 2, async |fixture| {
        fixture.write_batches().await?;
        fixture.stop_nodes().await;
        let mut segments = Vec::from_iter(fixture.list_shard_objects("wal/"));
        segments.remove(segments.len() - 2 - fixture.seed as usize % 2);
        let mut objects = fixture.replace_shard_objects("wal/", segments.into_iter().collect());
        objects.extend(fixture.replace_shard_objects("manifest", Default::default()));
        fixture.start_nodes();
        sleep(5 * SECOND).await;
        fixture.put_objects(objects);
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}
