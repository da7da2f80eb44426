//! Searches with several phases, which all have to read the same snapshot.

use anyhow::{Context, ensure};
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::search::SearchRequest;
use freshdex_simulation::network::LinkFault;
use tokio::time::{Instant, sleep};

use crate::{SECOND, Topology, run_directed};

const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 3,
    standby_count: 1,
};

#[test]
fn knn_clauses_that_outlast_the_snapshot_retention_match_the_same_rows() {
    run_directed(1, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let _clients = fixture.workload.start_clients(2, 100);
        sleep(SECOND).await;
        let machines = cluster.list_machines();
        cluster
            .network
            .add_partition(&machines, &machines, LinkFault::Delay(1.0, 20), 12 * SECOND);
        let start_time = Instant::now();
        let search = fixture.owner.call_node(|node| async move {
            let index = &node.list_indexes().await?[0];
            let clause = Query::Knn {
                field_id: index
                    .definition
                    .schema
                    .find_field("embedding")
                    .expect("the field is mapped"),
                vector: vec![0.0, 1.0],
                neighbor_count: 2,
                filter: None,
            };
            let request = SearchRequest {
                query: Query::Bool(BoolQuery {
                    should: vec![clause; 1000],
                    ..BoolQuery::default()
                }),
                offset: 0,
                limit: 10,
                sort: Vec::new(),
                search_after: None,
                statistics: Default::default(),
                post_filter: None,
                collapse_field: None,
                count_limit: u64::MAX,
                source_filter: Default::default(),
                aggregations: Vec::new(),
            };
            node.search(index, request).await
        });
        let response = search.await.context("the node stopped")??;
        ensure!(
            start_time.elapsed() > 4 * SECOND,
            "two attempts took only {:?}",
            start_time.elapsed()
        );
        ensure!(
            response.match_count == 2 && response.hits.len() == 2,
            "{response:?}"
        );
        Ok(())
    });
}
