//! How the messages per write and per search, and the coordinator's share of them, grow with the cluster.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_core::IndexDefinition;
use freshdex_core::mapping::parse_index_definition;
use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::network::{LinkFault, MessageCounts};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{Fixture, SECOND, Topology, run_directed};

const MILLISECOND: Duration = Duration::from_millis(1);

impl Fixture {
    /// Sends `requests_per_ms` through random gateways for `duration_ms`, and checks that all succeed.
    async fn count_request_messages<F: Future<Output = bool>>(
        &self,
        requests_per_ms: u64,
        duration_ms: u64,
        send_request: impl Fn(&NodeHandle) -> F,
    ) -> Result<MessageCounts> {
        let cluster = &self.workload.cluster;
        let send_requests = async {
            let mut requests = Vec::new();
            for _ in 0..duration_ms {
                for _ in 0..requests_per_ms {
                    requests.push(send_request(&cluster.choose_gateway().await));
                }
                sleep(MILLISECOND).await;
            }
            join_all(requests).await
        };
        let (outcomes, counts) = cluster.network.count_messages(send_requests).await;
        ensure!(!outcomes.contains(&false), "a request failed");
        Ok(counts)
    }
}

/// Every node takes 250 requests a second, which is close to the reference workload.
#[test]
fn messages_per_write_and_of_the_coordinator_grow_slowly_with_the_cluster() {
    const DURATION_MS: u64 = 300;
    for (node_count, max_messages_per_write) in [(8, 6.5), (32, 10.5)] {
        let topology = Topology {
            node_count,
            shard_count: node_count as u32 / 2,
            standby_count: 1,
        };
        run_directed(1, topology, async |fixture| {
            let writes_per_ms = node_count as u64 / 4;
            let send_write = |gateway: &NodeHandle| fixture.workload.send_write(gateway);
            let counts = fixture
                .count_request_messages(writes_per_ms, DURATION_MS, send_write)
                .await?;
            let total_count: u64 = counts.by_type.values().sum();
            let messages_per_write = total_count as f64 / (writes_per_ms * DURATION_MS) as f64;
            let coordinator = fixture.find_coordinator().process.machine;
            ensure!(
                messages_per_write <= max_messages_per_write
                    && counts.sum_types(&["Decision", "StatusRequests"]) == 0
                    && counts.by_machine[&coordinator] <= 30 * DURATION_MS,
                "{messages_per_write} messages per write on {node_count} nodes: {counts:?}"
            );
            Ok(())
        });
    }
}

#[test]
fn search_asks_one_copy_of_the_index_also_after_growth_and_a_loss() {
    const READ_COUNT: u64 = 100;
    let topology = Topology {
        node_count: 4,
        shard_count: 16,
        standby_count: 1,
    };
    run_directed(2, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        for machine in 4..9 {
            cluster.start_node(machine);
            sleep(SECOND).await;
        }
        cluster.kill_node(fixture.owner.process.machine);
        sleep(20 * SECOND).await;
        cluster.wait_until_green().await?;
        let send_read = |gateway: &NodeHandle| fixture.workload.send_read(gateway);
        let counts = fixture
            .count_request_messages(1, READ_COUNT, send_read)
            .await?;
        // Four of the eight nodes hold a copy, and one of them is the gateway. Few searches need a second phase.
        ensure!(
            counts.by_type["Request"] <= READ_COUNT * 33 / 10,
            "{counts:?}"
        );
        Ok(())
    });
}

#[test]
fn participants_do_not_ask_each_other_while_all_commits_are_slow() {
    let topology = Topology {
        node_count: 12,
        shard_count: 12,
        standby_count: 0,
    };
    run_directed(1, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machines = cluster.list_machines();
        let fault = LinkFault::Delay(1.0, 500);
        let network = &cluster.network;
        network.add_selective_fault(&machines, &machines, Some("Statuses"), fault, 4 * SECOND);
        fixture.send_writes(&fixture.owner, 2 * SECOND).await;
        let writes = fixture.send_writes(&fixture.owner, 2 * SECOND);
        let ((), counts) = network.count_messages(writes).await;
        // The gateway asks each of the 11 other owners at most 25 times a second.
        ensure!(
            counts.sum_types(&["StatusRequests"]) <= 2 * 11 * 25,
            "{counts:?}"
        );
        Ok(())
    });
}

#[test]
fn idle_indexes_add_few_bytes_to_the_coordination_of_an_active_one() {
    const INDEX_COUNT: u64 = 40;
    let topology = Topology {
        node_count: 3,
        shard_count: 2,
        standby_count: 1,
    };
    run_directed(2, topology, async |fixture| {
        let send_write = |gateway: &NodeHandle| fixture.workload.send_write(gateway);
        let counts_alone = fixture.count_request_messages(1, 900, send_write).await?;
        let create_index = |number| {
            let definition = IndexDefinition {
                name: format!("idle-{number}"),
                ..IndexDefinition::clone(&fixture.workload.index.definition)
            };
            let node = &fixture.owner;
            node.call_node(|node| async move { node.create_index(definition).await })
        };
        for result in join_all((0..INDEX_COUNT).map(create_index)).await {
            result.context("the gateway has stopped")??;
        }
        sleep(12 * SECOND).await;
        for _ in 0..3 {
            let gateway = fixture.choose_other_node();
            let write = timeout(
                100 * MILLISECOND + crate::MAX_CONFIRMATION_LATENCY,
                send_write(&gateway),
            );
            ensure!(write.await == Ok(true), "a write to an idle index is slow");
            sleep(8 * SECOND).await;
        }
        let counts = fixture.count_request_messages(1, 900, send_write).await?;
        ensure!(
            counts.total_bytes <= counts_alone.total_bytes + INDEX_COUNT * 3000,
            "{counts:?} against {counts_alone:?}"
        );
        Ok(())
    });
}

#[test]
fn index_creation_sends_no_definition_of_another_index() {
    let topology = Topology {
        node_count: 3,
        shard_count: 1,
        standby_count: 1,
    };
    run_directed(2, topology, async |fixture| {
        let fields: serde_json::Map<_, _> = (0..900)
            .map(|number| {
                (
                    format!("field_{number:0100}"),
                    serde_json::json!({"type": "keyword"}),
                )
            })
            .collect();
        let body = serde_json::json!({"settings": {"number_of_shards": 1}, "mappings": {"properties": fields}});
        let mut byte_counts = Vec::new();
        for number in 0..8 {
            let definition =
                parse_index_definition(&format!("wide-{number}"), body.to_string().as_bytes())?;
            let creation = fixture
                .owner
                .call_node(|node| async move { node.create_index(definition).await });
            let (result, counts) = fixture
                .workload
                .cluster
                .network
                .count_messages(creation)
                .await;
            result.context("the gateway has stopped")??;
            byte_counts.push(counts.total_bytes);
        }
        ensure!(
            byte_counts[7] < 2 * byte_counts[0],
            "bytes per creation: {byte_counts:?}"
        );
        Ok(())
    });
}
