//! The additional first phase of a `dfs_query_then_fetch` search.

use std::sync::Arc;

use freshdex_core::Result;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::scoring::{ScoringStatistics, TextStatistics};
use freshdex_core::search::SearchRequest;
use freshdex_query::check_shared_statistics;
use futures::future::try_join_all;

use super::Gateway;
use super::scatter::ReadPlan;
use crate::replica::read_request::{ReadReply, ShardRead};
use crate::rpc::create_reply_error;

impl Gateway {
    /// Returns `request`, with the statistics of all shards at the timestamp of `plan` if it asks for them.
    pub(super) async fn resolve_statistics(
        &self,
        plan: &ReadPlan,
        request: &Arc<SearchRequest>,
    ) -> Result<Arc<SearchRequest>> {
        if request.statistics != ScoringStatistics::Index {
            return Ok(request.clone());
        }
        let shard_counts = plan
            .assignments
            .iter()
            .map(|assignment| assignment.shard_ids.len());
        let is_complete = self.endpoint.state.load().get_cluster_version() >= ClusterVersion::V5;
        if !is_complete && shard_counts.sum::<usize>() > 1 {
            check_shared_statistics(request)?;
        }
        let mut calls = Vec::new();
        for assignment in &plan.assignments {
            let read = ShardRead::Statistics {
                shard_ids: assignment.shard_ids.clone(),
                request: request.clone(),
            };
            calls.push(self.read_from_node(plan, assignment, read));
        }
        let mut statistics = TextStatistics::default();
        for reply in try_join_all(calls).await? {
            match reply {
                ReadReply::Statistics(part) => statistics.add_statistics(part),
                reply => return Err(create_reply_error(&reply)),
            }
        }
        Ok(Arc::new(SearchRequest {
            statistics: match is_complete {
                true => ScoringStatistics::Complete(statistics),
                false => ScoringStatistics::Collected(statistics),
            },
            ..SearchRequest::clone(request)
        }))
    }
}
