//! Segments that only the next object holds.

use anyhow::ensure;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use freshdex_wal::LogPosition;
use freshdex_wal::envelope::Format;
use tokio::time::sleep;

use crate::{Fixture, SECOND, Topology, run_directed, run_directed_with_config};

impl Fixture {
    fn count_acknowledged_writes(&self) -> usize {
        let writes = self.workload.history.lock().summarize_writes();
        writes.iter().filter(|call| call.is_success).count()
    }
}

#[test]
fn acknowledged_segment_survives_without_its_own_object() {
    for standby_count in [0, 1] {
        let topology = Topology {
            node_count: 3,
            shard_count: 1,
            standby_count,
        };
        run_directed(12, topology, async |fixture| {
            let (cluster, owner) = (&fixture.workload.cluster, fixture.owner.process.machine);
            let mut put_count = 0;
            cluster.store.add_rule(SECOND, move |request| {
                let is_segment_put =
                    (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
                put_count += u32::from(is_segment_put);
                (is_segment_put && put_count % 2 == 0).then_some(StoreFault::Discard)
            });
            let initial_count = fixture.count_acknowledged_writes();
            fixture
                .send_writes(&fixture.owner, SECOND / 10 * (2 + fixture.seed as u32 % 4))
                .await;
            cluster.kill_node(owner);
            ensure!(
                fixture.count_acknowledged_writes() > initial_count,
                "incomplete schedule: no write was acknowledged"
            );
            sleep(3 * SECOND).await;
            ensure!(
                fixture
                    .workload
                    .send_read(&fixture.choose_other_node())
                    .await,
                "a read failed"
            );
            Ok(())
        });
    }
}

/// The other shards commit the batches for which the former owner votes while its successor seals the log.
#[test]
fn seal_of_a_busy_log_excludes_no_voted_segment() {
    // Without confirmations, only the seals fence the owner.
    for (min_sharing_shard_count, confirms_stored_segments) in [
        (2, true),
        (2, false),
        (usize::MAX, true),
        (usize::MAX, false),
    ] {
        let topology = Topology {
            node_count: 3,
            shard_count: 6,
            standby_count: 1,
        };
        let mut config = create_node_config();
        config.min_sharing_shard_count = min_sharing_shard_count;
        config.confirms_stored_segments = confirms_stored_segments;
        // Few seeds seal a segment whose repetition the owner stores afterward.
        let is_seal_decisive = min_sharing_shard_count == 2 && !confirms_stored_segments;
        let seed_count = if is_seal_decisive { 96 } else { 8 };
        run_directed_with_config(seed_count, topology, &config, async |fixture| {
            let (cluster, owner) = (&fixture.workload.cluster, fixture.owner.process.machine);
            let writes = tokio::spawn(fixture.send_writes(&fixture.owner, 2 * SECOND));
            sleep(SECOND / 2).await;
            let random = cluster.random.clone();
            cluster.store.add_rule(2 * SECOND, move |request| {
                let is_segment_put =
                    (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
                (is_segment_put && request.machine == owner && random.draw_bool(0.3))
                    .then_some(StoreFault::Discard)
            });
            fixture.start_unannounced_handover(2 * SECOND);
            writes.await?;
            sleep(3 * SECOND).await;
            Ok(())
        });
    }
}

#[test]
fn repetition_hides_slow_puts_from_acknowledgements() {
    for (repeats_wal_segments, slow_fraction) in
        [(false, 0.0), (false, 0.01), (true, 0.0), (true, 0.01)]
    {
        let topology = Topology {
            node_count: 4,
            shard_count: 4,
            standby_count: 0,
        };
        let mut config = create_node_config();
        config.repeats_wal_segments = repeats_wal_segments;
        run_directed_with_config(3, topology, &config, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let random = cluster.random.clone();
            cluster.store.add_rule(15 * SECOND, move |request| {
                let is_segment_put =
                    (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
                (is_segment_put && random.draw_bool(slow_fraction))
                    .then_some(StoreFault::DelayRequest(SECOND))
            });
            fixture.send_writes(&fixture.owner, 15 * SECOND).await;
            sleep(SECOND).await;
            let writes = fixture.workload.history.lock().summarize_writes();
            let mut latencies = Vec::from_iter(writes.iter().map(|call| call.latency));
            latencies.sort_unstable();
            let [median, p95, p99] =
                [50, 95, 99].map(|percent| latencies[latencies.len() * percent / 100]);
            println!(
                "repetition {repeats_wal_segments}, {slow_fraction} slow: {median:?} {p95:?} {p99:?}"
            );
            let is_delay_expected = slow_fraction > 0.0 && !repeats_wal_segments;
            ensure!(
                (p95 > SECOND * 11 / 100 + crate::MAX_CONFIRMATION_LATENCY / 2)
                    == is_delay_expected,
                "the p95 is {p95:?}"
            );
            Ok(())
        });
    }
}

#[test]
fn log_has_version_3_only_from_cluster_version_4_on() {
    for (max_cluster_version, expected_version) in [(3, 2), (4, 3)] {
        let topology = Topology {
            node_count: 2,
            shard_count: 8,
            standby_count: 1,
        };
        let mut config = create_node_config();
        config.max_cluster_version = max_cluster_version;
        run_directed_with_config(1, topology, &config, async |fixture| {
            fixture.send_writes(&fixture.owner, SECOND).await;
            let mut objects = fixture.workload.cluster.store.list_objects();
            objects.retain(|path, content| {
                ObjectKind::classify_object(path, content.len()) == ObjectKind::Segment
                    && LogPosition::parse_path(path).is_some()
            });
            let version = objects
                .values()
                .map(|object| Format::read_version(object))
                .max();
            ensure!(
                version == Some(expected_version),
                "the version is {version:?}"
            );
            Ok(())
        });
    }
}
