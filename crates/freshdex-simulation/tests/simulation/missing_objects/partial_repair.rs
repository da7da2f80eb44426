//! Repairs in which a claimant sees only some of the objects that the operator puts back.

use anyhow::{Context, ensure};
use freshdex_simulation::store::{Method, StoreFault};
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
#[should_panic(expected = "known issue: segments that return after the seal are not replayed")]
fn known_issue_segments_that_return_after_the_seal_are_not_replayed() {
    run_with_shards(1, 1, async |fixture| {
        let remaining_segments = fixture.list_shard_objects("wal/");
        fixture.write_batches().await?;
        fixture.stop_nodes().await;
        let segments = fixture.replace_shard_objects("wal/", remaining_segments);
        fixture.start_nodes();
        sleep(25 * SECOND).await;
        fixture.put_objects(segments);
        fixture.confirm_repair();
        sleep(40 * SECOND).await;
        ensure!(
            fixture
                .check_red_reason("was put back after")
                .await
                .is_err(),
            "known issue: segments that return after the seal are not replayed"
        );
        Ok(())
    });
}
