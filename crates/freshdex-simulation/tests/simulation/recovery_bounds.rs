//! The time bounds of recoveries and of writes, on nodes with little spare bandwidth or CPU.

use std::cell::Cell;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_core::service::{Health, Index};
use freshdex_runtime::Pool;
use freshdex_simulation::catalog_changes::write_rows;
use freshdex_simulation::cluster::{Cluster, NodeHandle, create_node_config};
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::{Fixture, SECOND, Topology, assert_seeds_pass, run_directed};

const ROW_BYTES: usize = 20_000;
const SMALL_ROW_BYTES: usize = 4_000;
const ROWS_PER_SECOND: u32 = 10;
const LOAD_BYTES_PER_SECOND: f64 = ROW_BYTES as f64 * ROWS_PER_SECOND as f64;

/// From the end of a fault until health is green.
const RECOVERY_LIMIT: Duration = Duration::from_secs(60);

/// From the start of a fault until writes take at most [`HEALTHY_WRITE_LATENCY`] again.
const REACTION_LIMIT: Duration = Duration::from_secs(5);

/// Two PUTs of 80 ms, and the transfer of one row.
const HEALTHY_WRITE_LATENCY: Duration = Duration::from_millis(300);

/// An index, with the machines of the replicas of its first shard.
struct LoadedIndex {
    index: Index,
    owner: usize,
    standby: usize,
}

impl LoadedIndex {
    async fn create(cluster: &Cluster, shard_count: u32) -> Result<Self> {
        cluster.wait_until_green().await?;
        let creation = cluster
            .choose_gateway()
            .await
            .call_node(move |node| async move {
                let settings =
                    serde_json::json!({"number_of_shards": shard_count, "number_of_replicas": 1});
                let body =
                    serde_json::json!({"settings": settings, "mappings": {"dynamic": false}})
                        .to_string();
                node.create_index(parse_index_definition("large", body.as_bytes())?)
                    .await
            });
        let index = creation.await.context("the gateway was killed")??;
        let shard = &cluster.wait_until_green().await?.shards[0];
        let owner = shard.owner.as_ref().context("a green shard has no owner")?;
        Ok(Self {
            index,
            owner: owner.parse()?,
            standby: shard.standbys[0].parse()?,
        })
    }

    /// Writes [`LOAD_BYTES_PER_SECOND`] for `duration` in an open loop. Returns each write's start offset and latency.
    async fn send_load(
        &self,
        gateway: &NodeHandle,
        duration: Duration,
    ) -> Result<Vec<(Duration, Duration)>> {
        let start_time = Instant::now();
        let mut calls = Vec::new();
        while start_time.elapsed() < duration {
            let (index, key) = (self.index.clone(), (calls.len() % 16).to_string());
            let offset = start_time.elapsed();
            calls.push(gateway.call_node(move |node| async move {
                let source = serde_json::json!({"html": "x".repeat(ROW_BYTES)});
                write_rows(&node, &index, OperationKind::Index, &[&key], &source).await?;
                Ok((offset, start_time.elapsed() - offset))
            }));
            sleep(SECOND / ROWS_PER_SECOND).await;
        }
        let results = join_all(calls).await.into_iter();
        results
            .map(|result| result.context("the gateway was killed")?)
            .collect()
    }
}

/// Returns the longest result of `scenario` in 4 seeds, with the default periods of flushes and standby replacements.
fn measure_max_duration(
    node_count: usize,
    scenario: impl AsyncFn(&Cluster, LoadedIndex) -> Result<Duration> + Sync,
) -> Duration {
    let defaults = NodeConfig::default();
    let config = NodeConfig {
        freeze_interval: defaults.freeze_interval,
        standby_replacement_delay: defaults.standby_replacement_delay,
        ..create_node_config()
    };
    let durations = Mutex::new(Vec::new());
    assert_seeds_pass(4, |seed| {
        let duration = run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, config.clone(), node_count);
            scenario(&cluster, LoadedIndex::create(&cluster, 1).await?).await
        })?;
        println!("seed {seed}: {duration:?}");
        durations.lock().push(duration);
        Ok(())
    });
    durations.into_inner().into_iter().max().unwrap()
}

/// Returns the time until health is green after a pause of 25 s of a standby, whose link carries `bandwidth_factor`
/// times its stream. The load ends 73 s after the pause.
fn measure_standby_recovery(node_count: usize, bandwidth_factor: f64) -> Duration {
    measure_max_duration(node_count, async |cluster, index| {
        let (machines, load_duration) = (cluster.list_machines(), 100 * SECOND);
        let limit = LinkFault::LimitWriteBandwidth(LOAD_BYTES_PER_SECOND * bandwidth_factor);
        cluster.network.add_selective_fault(
            &machines,
            &machines,
            Some("Replication"),
            limit,
            2 * load_duration,
        );
        let [owner, standby] =
            [index.owner, index.standby].map(|machine| cluster.find_node(machine).unwrap());
        let measure_recovery = async {
            sleep(2 * SECOND).await;
            standby.process.pause_process(25 * SECOND);
            sleep(25 * SECOND).await;
            let start_time = Instant::now();
            while cluster.wait_until_green().await.is_err() {}
            start_time.elapsed()
        };
        let (writes, duration) =
            futures::join!(index.send_load(&owner, load_duration), measure_recovery);
        writes.map(|_| duration)
    })
}

#[test]
fn paused_standby_catches_up_within_a_minute_at_one_and_a_half_times_its_stream() {
    let duration = measure_standby_recovery(2, 1.5);
    assert!(duration <= RECOVERY_LIMIT, "green after {duration:?}");
}

#[test]
fn idle_node_replaces_a_paused_standby_within_a_minute_on_a_nearly_full_link() {
    let duration = measure_standby_recovery(3, 1.15);
    assert!(duration <= RECOVERY_LIMIT, "green after {duration:?}");
}

#[test]
#[should_panic(expected = "known issue: a standby on a nearly full link")]
fn known_issue_standby_on_a_nearly_full_link_needs_over_a_minute_to_catch_up() {
    let duration = measure_standby_recovery(2, 1.15);
    assert!(
        duration <= RECOVERY_LIMIT,
        "known issue: a standby on a nearly full link catches up after {duration:?}"
    );
}

async fn get_write_pressure(node: &NodeHandle) -> Result<f64> {
    let call =
        node.call_node(|node| async move { node.get_node_statistics().gauges["write_pressure"] });
    call.await.context("the node was killed")
}

impl LoadedIndex {
    /// Keeps `client_count` writes in flight until the future is dropped, and counts them. It ends only with an error.
    async fn send_closed_loop_load(
        &self,
        gateway: &NodeHandle,
        client_count: usize,
        write_count: &Cell<u32>,
    ) -> Result<Infallible> {
        let run_client = async |client_index: usize| -> Result<Infallible> {
            loop {
                let index = self.index.clone();
                let call = gateway.call_node(move |node| async move {
                    let source = serde_json::json!({"html": "x".repeat(SMALL_ROW_BYTES)});
                    write_rows(
                        &node,
                        &index,
                        OperationKind::Index,
                        &[&client_index.to_string()],
                        &source,
                    )
                    .await
                });
                call.await.context("the gateway was killed")??;
                write_count.set(write_count.get() + 1);
            }
        };
        Ok(try_join_all((0..client_count).map(run_client)).await?[0])
    }
}

/// Limits the stream to the standby to `bandwidth_factor` times the write rate, and returns whether health is green
/// again within 400 s of load. The standby must slow writes down if and only if `expects_pressure`.
fn is_green_beside_slow_standby(
    node_count: usize,
    bandwidth_factor: f64,
    expects_pressure: bool,
) -> bool {
    const LOAD_DURATION: Duration = Duration::from_secs(400);
    const RATE_PERIOD: Duration = Duration::from_secs(5);
    let duration = measure_max_duration(node_count, async |cluster, index| {
        let owner = cluster
            .find_node(index.owner)
            .context("the owner has stopped")?;
        let write_count = Cell::new(0);
        let measure_recovery = async {
            sleep(RATE_PERIOD).await;
            let unthrottled_count = write_count.take();
            let write_rate =
                f64::from(unthrottled_count) * SMALL_ROW_BYTES as f64 / RATE_PERIOD.as_secs_f64();
            cluster.network.add_selective_fault(
                &[index.owner],
                &[index.standby],
                Some("Replication"),
                LinkFault::LimitWriteBandwidth(write_rate * bandwidth_factor),
                2 * LOAD_DURATION,
            );
            let (start_time, mut has_pressure) = (Instant::now(), false);
            while start_time.elapsed() < LOAD_DURATION {
                sleep(RATE_PERIOD).await;
                let (elapsed, count) = (start_time.elapsed(), write_count.take());
                ensure!(
                    count > unthrottled_count / 3,
                    "{count} of {unthrottled_count} writes after {elapsed:?}"
                );
                has_pressure |= get_write_pressure(&owner).await? > 0.0;
                ensure!(
                    !has_pressure || elapsed > 55 * SECOND,
                    "pressure after {elapsed:?}"
                );
                let status = owner.call_node(|node| async move { node.get_cluster_status().await });
                if status.await.context("the owner was killed")??.health == Health::Green
                    && elapsed > 20 * SECOND
                {
                    break;
                }
            }
            ensure!(
                has_pressure == expects_pressure,
                "has_pressure is {has_pressure}"
            );
            let duration = start_time.elapsed();
            sleep(12 * SECOND).await;
            ensure!(
                get_write_pressure(&owner).await? == 0.0,
                "the pressure outlasts the backlog"
            );
            if node_count > 2 {
                let shard = &cluster.wait_until_green().await?.shards[0];
                ensure!(
                    !shard.standbys.contains(&index.standby.to_string()),
                    "{shard:?}"
                );
            }
            Ok(duration)
        };
        tokio::select! {
            biased;
            Err(error) = index.send_closed_loop_load(&owner, 8, &write_count) => Err(error),
            result = measure_recovery => result,
        }
    });
    duration < LOAD_DURATION
}

#[test]
fn standby_that_does_not_gain_slows_writes_until_it_serves() {
    assert!(is_green_beside_slow_standby(2, 0.8, true));
}

#[test]
fn free_node_replaces_a_standby_that_does_not_gain() {
    assert!(is_green_beside_slow_standby(3, 0.8, true));
    assert!(is_green_beside_slow_standby(3, 0.3, false));
}

#[test]
#[should_panic(expected = "known issue: a standby below half the write rate")]
fn known_issue_standby_below_half_the_write_rate_stays_behind_without_a_free_node() {
    assert!(
        is_green_beside_slow_standby(2, 0.3, false),
        "known issue: a standby below half the write rate stays behind"
    );
}

/// A memtable fills in 5 s, as at a shard's share of the peak.
#[test]
fn owner_with_slow_flushes_loses_its_shard_before_it_exerts_pressure() {
    let config = NodeConfig {
        freeze_interval: NodeConfig::default().freeze_interval,
        freeze_bytes: 5 * LOAD_BYTES_PER_SECOND as u64,
        ..create_node_config()
    };
    assert_seeds_pass(6, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, config.clone(), 3);
            let index = LoadedIndex::create(&cluster, 1).await?;
            let [owner, gateway] =
                [index.owner, index.standby].map(|machine| cluster.find_node(machine).unwrap());
            let (machine, duration) = (index.owner, 60 * SECOND);
            match [
                None,
                Some(StoreFault::Fail),
                Some(StoreFault::DelayRequest(20 * SECOND)),
            ][seed as usize % 3]
            {
                None => owner.process.set_flush_delay(20 * SECOND),
                Some(fault) => cluster.store.add_rule(duration, move |request| {
                    let is_upload = (request.method, request.object_kind)
                        == (Method::Put, ObjectKind::TableFile);
                    (is_upload && request.machine == machine).then_some(fault)
                }),
            }
            let check_pressure = async {
                for _ in 0..duration.as_secs() * 10 {
                    let status =
                        gateway.call_node(|node| async move { node.get_cluster_status().await });
                    let shards = status.await.context("the gateway was killed")??.shards;
                    let pressure = get_write_pressure(&gateway).await?;
                    ensure!(pressure == 0.0, "the write pressure is {pressure}");
                    if shards[0].owner != Some(machine.to_string()) {
                        return Ok(());
                    }
                    sleep(SECOND / 10).await;
                }
                anyhow::bail!("the owner has kept its shard")
            };
            let (writes, ()) =
                futures::try_join!(index.send_load(&gateway, duration), check_pressure)?;
            let slow_write = writes.iter().find(|(_, latency)| *latency > SECOND);
            ensure!(slow_write.is_none(), "a write was delayed: {slow_write:?}");
            Ok(())
        })
    });
}

/// Slows the flushes of the first shard's owner, or of all nodes, so that no request and no probe exceeds its timeout.
/// With `starts_at_commit`, that begins during the owner's PUT of a manifest. Returns whether a shard has changed its owner.
fn has_new_owner_after_slow_flushes(
    seed: u64,
    is_shared: bool,
    starts_at_commit: bool,
) -> Result<bool> {
    let config = NodeConfig {
        freeze_interval: NodeConfig::default().freeze_interval,
        freeze_bytes: LOAD_BYTES_PER_SECOND as u64 / 2,
        ..create_node_config()
    };
    run_simulation(seed, async |random| {
        let cluster = Cluster::start(random, config, 3 + 2 * (seed as usize % 2));
        let index = LoadedIndex::create(&cluster, 3).await?;
        let list_epochs = async || {
            let shards = cluster.wait_until_green().await?.shards;
            anyhow::Ok(Vec::from_iter(shards.iter().map(|shard| shard.epoch)))
        };
        let epochs = list_epochs().await?;
        let gateway = cluster.find_node(index.standby).unwrap();
        // The former owner's first exclusion ends within the longer duration.
        let load_duration = if is_shared { 35 * SECOND } else { 60 * SECOND };
        let slow_down = async {
            sleep(8 * SECOND).await;
            if starts_at_commit {
                let (owner, commit) = (index.owner, Arc::new(Notify::new()));
                let rule_commit = commit.clone();
                cluster.store.add_rule(load_duration, move |request| {
                    if (request.machine, request.method, request.object_kind)
                        == (owner, Method::Put, ObjectKind::Manifest)
                    {
                        rule_commit.notify_one();
                    }
                    None
                });
                commit.notified().await;
            }
            for node in cluster.list_gateways() {
                if is_shared || node.process.machine == index.owner {
                    node.process.set_pool_delay(
                        Pool::Flush,
                        if is_shared { 6 * SECOND } else { 60 * SECOND },
                    );
                }
            }
        };
        let (writes, ()) = futures::join!(index.send_load(&gateway, load_duration), slow_down);
        if !is_shared {
            let slow_write = writes?.into_iter().find(|(_, latency)| *latency > SECOND);
            ensure!(slow_write.is_none(), "a write was delayed: {slow_write:?}");
        }
        for node in cluster.list_gateways() {
            node.process.set_pool_delay(Pool::Flush, Duration::ZERO);
        }
        // The delayed jobs end.
        sleep(load_duration).await;
        Ok(list_epochs().await? != epochs)
    })
}

#[test]
fn owner_with_starved_flushes_loses_its_shard_before_a_write_is_delayed() {
    assert_seeds_pass(4, |seed| {
        ensure!(has_new_owner_after_slow_flushes(seed, false, false)?);
        Ok(())
    });
}

#[test]
fn owner_that_starves_while_it_installs_a_manifest_loses_its_shard() {
    assert_seeds_pass(4, |seed| {
        ensure!(has_new_owner_after_slow_flushes(seed, false, true)?);
        Ok(())
    });
}

#[test]
fn equally_starved_flushes_replace_no_owner() {
    assert_seeds_pass(4, |seed| {
        ensure!(!has_new_owner_after_slow_flushes(seed, true, false)?);
        Ok(())
    });
}

/// Returns when the last slow write starts after the owner has lost its route to the store. The gateway's links carry
/// `bandwidth_factor` times its writes.
fn measure_slow_period(bandwidth_factor: f64) -> Duration {
    measure_max_duration(4, async |cluster, index| {
        let (machines, owner) = (cluster.list_machines(), index.owner);
        let gateway = (cluster.list_gateways().into_iter())
            .find(|node| ![owner, index.standby].contains(&node.process.machine))
            .context("every node has a replica")?;
        let limit = LinkFault::LimitWriteBandwidth(LOAD_BYTES_PER_SECOND * bandwidth_factor);
        cluster
            .network
            .add_fault(&machines, &machines, limit, 60 * SECOND);
        for (_, latency) in index.send_load(&gateway, 5 * SECOND).await? {
            ensure!(
                latency <= HEALTHY_WRITE_LATENCY,
                "a write took {latency:?} before the fault"
            );
        }
        cluster.store.add_rule(25 * SECOND, move |request| {
            (request.machine == owner).then_some(StoreFault::Discard)
        });
        let writes = index.send_load(&gateway, 30 * SECOND).await?;
        let last_slow_write = writes
            .iter()
            .rfind(|(_, latency)| *latency > HEALTHY_WRITE_LATENCY);
        Ok(last_slow_write.context("the fault delayed no write")?.0)
    })
}

#[test]
fn owner_without_a_store_route_stops_delaying_writes_at_half_load() {
    let duration = measure_slow_period(2.0);
    assert!(
        duration < REACTION_LIMIT,
        "writes are slow for {duration:?}"
    );
}

#[test]
#[should_panic(expected = "known issue: the backlog of a failover")]
fn known_issue_backlog_of_a_failover_delays_writes_on_a_nearly_full_link() {
    let duration = measure_slow_period(1.15);
    assert!(
        duration < REACTION_LIMIT,
        "known issue: the backlog of a failover delays writes for {duration:?}"
    );
}

const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 3,
    standby_count: 1,
};

impl Fixture {
    /// Checks that every write has got a result or an error within `limit`.
    fn check_response_times(&self, limit: Duration) -> Result<()> {
        for call in self.workload.history.lock().summarize_writes() {
            ensure!(
                call.latency <= limit,
                "a write exceeded {limit:?}: {call:?}"
            );
        }
        Ok(())
    }

    /// Writes through each of `nodes` for 60 s, while each runs for only 1/40 of the duration of its last pause.
    async fn write_between_pauses(&self, nodes: &[NodeHandle], pause_ms: std::ops::Range<u64>) {
        let end_time = Instant::now() + 60 * SECOND;
        let run_node = async |node: &NodeHandle| {
            while Instant::now() < end_time {
                let pause = self.workload.cluster.random.draw_duration(pause_ms.clone());
                node.process.pause_process(pause);
                drop(self.workload.send_write(node));
                sleep(pause + pause / 40).await;
            }
        };
        join_all(nodes.iter().map(run_node)).await;
        sleep(40 * SECOND).await;
    }
}

#[test]
fn repeatedly_paused_gateway_refuses_writes_within_the_write_timeout() {
    run_directed(4, TOPOLOGY, async |fixture| {
        fixture
            .write_between_pauses(&[fixture.choose_other_node()], 1200..1500)
            .await;
        // One pause precedes the receipt, and one the response.
        fixture.check_response_times(10 * SECOND + 2 * Duration::from_millis(1700))
    });
}

#[test]
fn cluster_without_spare_cpu_answers_writes_within_their_timeouts() {
    run_directed(12, TOPOLOGY, async |fixture| {
        let max_pause_ms = [400, 900, 1500, 3000][fixture.seed as usize % 4];
        let nodes = fixture.workload.cluster.list_gateways();
        fixture.write_between_pauses(&nodes, 50..max_pause_ms).await;
        // 10 s in the queue and 20 s for the outcome, between two pauses.
        fixture.check_response_times(30 * SECOND + 2 * Duration::from_millis(max_pause_ms))
    });
}

#[test]
fn confirmation_of_a_late_commit_ends_within_the_outcome_timeout() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let gateway = (cluster.list_gateways().into_iter())
            .find(|node| !node.is_coordinator())
            .context("every node is the coordinator")?;
        fixture.block_messages(
            &[gateway.process.machine],
            &cluster.list_machines(),
            "Request",
            40 * SECOND,
        );
        fixture.fail_lease_gets(vec![gateway.process.machine], 40 * SECOND);
        cluster.store.add_rule(17 * SECOND, |request| {
            (request.object_kind == ObjectKind::Segment).then_some(StoreFault::Hold)
        });
        ensure!(
            !fixture.workload.send_write(&gateway).await,
            "the write was confirmed without the store"
        );
        sleep(30 * SECOND).await;
        // The gateway's clock can be 2.3% slow.
        fixture.check_response_times(21 * SECOND)
    });
}
