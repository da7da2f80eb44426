//! Stores with the latency of S3, and with a limit of one write per second and key.

use std::time::Duration;

use anyhow::{Context, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::{Cluster, create_config_without_packs, create_node_config};
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::scenario::run_seed_on_store;
use freshdex_simulation::store::StoreProfile;
use freshdex_simulation::workload::Workload;
use futures::FutureExt;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::random_faults::choose_seed_count;
use crate::{Fixture, SECOND, Topology, assert_seeds_pass, run_directed_on_store};

const S3_LATENCY: StoreProfile = StoreProfile {
    has_s3_latency: true,
    limits_key_writes: false,
};
const KEY_LIMIT: StoreProfile = StoreProfile {
    has_s3_latency: false,
    limits_key_writes: true,
};
const KEY_LIMIT_AND_S3_LATENCY: StoreProfile = StoreProfile {
    has_s3_latency: true,
    limits_key_writes: true,
};

/// Every node owns a shard, and flushes at the default interval.
fn run_on_store(
    seed_count: u64,
    node_count: usize,
    profile: StoreProfile,
    scenario: impl AsyncFn(&Fixture) -> anyhow::Result<()> + Sync,
) {
    let topology = Topology {
        node_count,
        shard_count: node_count as u32,
        standby_count: u32::from(node_count > 1),
    };
    let config = NodeConfig {
        freeze_interval: NodeConfig::default().freeze_interval,
        ..create_node_config()
    };
    run_directed_on_store(seed_count, topology, &config, profile, scenario);
}

fn assert_crash_pause(profile: StoreProfile, is_coordinator: bool, max_pause: Duration) {
    run_on_store(16, 3, profile, async |fixture| {
        let cluster = &fixture.workload.cluster;
        sleep(cluster.random.draw_duration(3000..13_000)).await;
        let coordinator = fixture.find_coordinator();
        let victim = match is_coordinator {
            true => coordinator,
            false => fixture.list_nodes_except(&coordinator).remove(0),
        };
        let machine = victim.process.machine;
        let crash = async {
            cluster.crash_process(machine);
            sleep(max_pause).await;
        };
        let pause = fixture.measure_write_pause(machine, crash).await?;
        ensure!(pause <= max_pause, "writes paused for {pause:?}");
        Ok(())
    });
}

#[test]
fn crashed_owner_pauses_writes_for_at_most_1500_ms_with_s3_latency() {
    assert_crash_pause(S3_LATENCY, false, SECOND * 3 / 2);
}

#[test]
fn crashed_owner_pauses_writes_for_at_most_3_s_with_the_key_limit() {
    assert_crash_pause(KEY_LIMIT, false, 3 * SECOND);
}

#[test]
fn crashed_coordinator_pauses_writes_for_at_most_6_s_with_the_key_limit() {
    assert_crash_pause(KEY_LIMIT_AND_S3_LATENCY, true, 6 * SECOND);
}

/// The coordinator drains in even seeds.
#[test]
fn drain_fails_no_write_and_pauses_them_no_longer_than_a_crash() {
    for (profile, max_pause) in [(S3_LATENCY, SECOND * 3 / 2), (KEY_LIMIT, 3 * SECOND)] {
        run_on_store(8, 3, profile, async |fixture| {
            sleep(5 * SECOND).await;
            let coordinator = fixture.find_coordinator();
            let victim = match fixture.seed.is_multiple_of(2) {
                true => coordinator,
                false => fixture.list_nodes_except(&coordinator).remove(0),
            };
            let drain = victim.call_node(|node| async move { node.drain_node().await });
            let pause = fixture
                .measure_write_pause(victim.process.machine, drain.map(drop))
                .await?;
            ensure!(pause <= max_pause, "writes paused for {pause:?}");
            Ok(())
        });
    }
}

#[test]
#[should_panic(expected = "a move paused writes for")]
fn known_issue_move_of_a_shard_pauses_writes_for_a_second_with_the_key_limit() {
    run_on_store(2, 3, KEY_LIMIT, async |fixture| {
        sleep(5 * SECOND).await;
        let victim = (fixture.list_nodes_except(&fixture.find_coordinator())).remove(0);
        let drain = victim.call_node(|node| async move { node.drain_node().await });
        let pause = fixture.measure_write_pause(victim.process.machine, drain.map(drop));
        let pause = pause.await?;
        ensure!(pause < SECOND, "a move paused writes for {pause:?}");
        Ok(())
    });
}

/// Splits an index under a load that exceeds its merge backlog limit, and fails if no write succeeds for 10 s.
fn check_writes_during_split(profile: StoreProfile) {
    let config = NodeConfig {
        max_merge_backlog_bytes: 8 << 10,
        freeze_interval: Duration::from_millis(400),
        ..create_config_without_packs()
    };
    assert_seeds_pass(4, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start_on_store(random, config.clone(), 3, profile);
            let workload = (Workload::create(cluster.clone(), 2, 2).await?).with_split_factor(6);
            let gateway = cluster.choose_gateway().await;
            let _clients = workload.start_clients(3, 60);
            sleep(10 * SECOND).await;
            let settings = json!({"number_of_shards": 12});
            let split = workload.update_settings(&gateway, &settings);
            split.await.context("the gateway was killed")??;
            let end_time = Instant::now() + 30 * SECOND;
            while Instant::now() < end_time {
                let start_time = Instant::now();
                while !workload.send_write(&gateway).await {
                    ensure!(
                        start_time.elapsed() <= 10 * SECOND,
                        "writes fail for over 10 s during the split"
                    );
                    sleep(SECOND / 10).await;
                }
                sleep(SECOND / 10).await;
            }
            Ok(())
        })
    });
}

#[test]
fn split_with_a_merge_backlog_fails_writes_for_at_most_10_s() {
    check_writes_during_split(S3_LATENCY);
}

#[test]
fn split_with_a_merge_backlog_fails_writes_for_at_most_10_s_with_the_key_limit() {
    check_writes_during_split(KEY_LIMIT_AND_S3_LATENCY);
}

#[test]
fn cluster_without_faults_keeps_its_roles_and_stays_below_the_key_limit() {
    for (node_count, profile) in [
        (3, S3_LATENCY),
        (1, KEY_LIMIT),
        (3, KEY_LIMIT),
        (4, KEY_LIMIT_AND_S3_LATENCY),
    ] {
        run_on_store(2, node_count, profile, async |fixture| {
            let store = &fixture.workload.cluster.store;
            let count_changes = async || {
                [
                    fixture.sum_counters("elections").await,
                    fixture.sum_counters("stragglers").await,
                ]
            };
            sleep(5 * SECOND).await;
            let (initial_counts, initial_limited_count) =
                (count_changes().await, store.count_rate_limited_puts());
            let clients = fixture.workload.start_clients(2, 250);
            sleep(30 * SECOND).await;
            drop(clients);
            let counts = count_changes().await;
            ensure!(
                counts == [initial_counts[0], 0],
                "elections and stragglers: {counts:?}, after {initial_counts:?}"
            );
            // With a tail of latencies, a hedge can arrive after its PUT has taken effect.
            let limited_count = store.count_rate_limited_puts() - initial_limited_count;
            ensure!(
                profile.has_s3_latency || limited_count == 0,
                "the store has refused {limited_count} PUTs"
            );
            Ok(())
        });
    }
}

#[test]
fn promises_hold_under_random_faults_on_each_store() {
    assert_seeds_pass((choose_seed_count() / 20).max(48), |seed| {
        let profile = [S3_LATENCY, KEY_LIMIT, KEY_LIMIT_AND_S3_LATENCY][(seed / 16 % 3) as usize];
        run_seed_on_store(seed, profile).map(drop)
    });
}
