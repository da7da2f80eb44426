//! The reads of a search with `hybrid`, `rescore`, `_name`, `more_like_this` or suggesters. All use one plan, and so one
//! timestamp.

use std::sync::Arc;

use freshdex_core::Result;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::phases::SearchPhases;
use freshdex_core::query::Query;
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::search::{SearchRequest, SearchResponse};
use freshdex_flow::check_read_memory;
use freshdex_query::{
    IndexReader, LookupResult, MergedResult, RankedRow, TermLookup, add_lookup_results, run_phases,
};
use futures::FutureExt;
use futures::future::try_join_all;

use super::Gateway;
use super::scatter::ReadPlan;
use crate::replica::read::assemble_response;
use crate::replica::read_request::{ReadReply, ShardRead};
use crate::rpc::create_reply_error;

pub(super) struct PlanReader<'a> {
    pub gateway: &'a Gateway,
    pub plan: &'a ReadPlan,
    pub retains_snapshots: bool,
}

impl IndexReader for PlanReader<'_> {
    fn rank_rows(
        &self,
        request: SearchRequest,
    ) -> impl Future<Output = Result<MergedResult>> + Send {
        let Self {
            gateway,
            plan,
            retains_snapshots,
        } = *self;
        async move {
            // One poll can start many reads, each with a copy of the query.
            check_read_memory()?;
            let request = gateway
                .resolve_neighbors(plan, request.into(), None, retains_snapshots)
                .await?;
            let request = gateway.resolve_statistics(plan, &request).await?;
            gateway
                .rank_without_sources(plan, &request, retains_snapshots)
                .await
        }
        .boxed()
    }

    async fn collect_statistics(&self, query: Query) -> Result<ScoringStatistics> {
        if self.gateway.endpoint.state.load().get_cluster_version() < ClusterVersion::V5 {
            return Ok(ScoringStatistics::Shard);
        }
        let request = Arc::new(SearchRequest {
            statistics: ScoringStatistics::Index,
            ..SearchRequest::new(query, 1)
        });
        let request = self.gateway.resolve_statistics(self.plan, &request).await?;
        Ok(Arc::unwrap_or_clone(request).statistics)
    }

    async fn look_up_terms(&self, lookups: Vec<TermLookup>) -> Result<Vec<LookupResult>> {
        let lookups = Arc::new(lookups);
        let mut calls = Vec::new();
        for assignment in &self.plan.assignments {
            let read = ShardRead::Terms {
                shard_ids: assignment.shard_ids.clone(),
                lookups: lookups.clone(),
                retains_snapshots: self.retains_snapshots,
            };
            calls.push(self.gateway.read_from_node(self.plan, assignment, read));
        }
        let mut sums = Vec::new();
        for reply in try_join_all(calls).await? {
            match reply {
                ReadReply::Terms(results) => add_lookup_results(&mut sums, results),
                reply => return Err(create_reply_error(&reply)),
            }
        }
        Ok(sums)
    }
}

impl PlanReader<'_> {
    pub async fn search_in_phases(
        self,
        request: &SearchRequest,
        phases: &SearchPhases,
    ) -> Result<SearchResponse> {
        let (merged, mut results) = run_phases(&self, request, phases).await?;
        let mut rows = merged.hits.clone();
        for (shard_id, row_id) in results
            .suggestions
            .iter()
            .flatten()
            .flatten()
            .filter_map(|suggestion| suggestion.row)
        {
            rows.push(RankedRow {
                shard_id,
                row_id,
                score: None,
                sort_values: Default::default(),
            });
        }
        let filter = &request.source_filter;
        let _fetch_memory = self.gateway.reserve_fetch_memory(&rows)?;
        let mut documents = vec![None; rows.len()];
        self.gateway
            .fetch_missing_documents(self.plan, filter, &rows, &mut documents)
            .await?;
        filter.check_size(
            documents
                .iter()
                .flatten()
                .map(|document| document.get_payload_bytes())
                .sum(),
        )?;
        results.suggested_documents = documents.drain(merged.hits.len()..).flatten().collect();
        Ok(SearchResponse {
            phase_results: Some(Box::new(results)),
            ..assemble_response(merged, documents)?
        })
    }
}
