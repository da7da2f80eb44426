//! Fetches the documents of `top_hits` after the merge, when it is known which buckets the response has.

use freshdex_core::Result;
use freshdex_core::aggregation::add_hit_lists;
use freshdex_core::inner_hits::InnerHitList;
use freshdex_core::search::{PhaseResults, SearchRequest, SearchResponse, SourceFilter};
use freshdex_query::{RankedRow, describe_hits};

use super::Gateway;
use super::phases::PlanReader;
use super::scatter::ReadPlan;
use crate::replica::read::expect_document;

impl Gateway {
    /// The documents share the source limit of `request` with its hits.
    pub(super) async fn fetch_top_hits(
        &self,
        plan: &ReadPlan,
        request: &SearchRequest,
        response: &mut SearchResponse,
        retains_snapshots: bool,
    ) -> Result<()> {
        let mut payload_bytes = response.get_payload_bytes();
        let mut lists = Vec::new();
        add_hit_lists(
            &request.aggregations,
            &mut response.aggregations,
            &mut lists,
        );
        for (hit_request, mut results) in lists {
            let create_row = |&(shard_id, row_id)| RankedRow {
                shard_id,
                row_id,
                score: None,
                sort_values: Default::default(),
            };
            let rows = Vec::from_iter(results.iter().flat_map(|hits| &hits.rows).map(create_row));
            let _fetch_memory = self.reserve_fetch_memory(&rows)?;
            let filter = SourceFilter {
                limit_bytes: request.source_filter.limit_bytes,
                ..hit_request.source_filter.clone()
            };
            let mut documents = vec![None; rows.len()];
            self.fetch_missing_documents(plan, &filter, &rows, &mut documents)
                .await?;
            if let Some(phases) = &request.phases {
                let reader = PlanReader {
                    gateway: self,
                    plan,
                    retains_snapshots,
                };
                // The groups of `collapse` come last, and belong to the search's own hits.
                let nested_count = phases
                    .inner_hits
                    .partition_point(|inner| inner.object_id.is_some());
                let inner_hits = &phases.inner_hits[..nested_count];
                let details =
                    describe_hits(&reader, request, &phases.named_queries, inner_hits, &rows)
                        .await?;
                payload_bytes += details
                    .inner_hits
                    .iter()
                    .flatten()
                    .map(InnerHitList::estimate_size_bytes)
                    .sum::<usize>();
                let (mut matches, mut lists) = (
                    details.matched_queries.into_iter(),
                    details.inner_hits.into_iter(),
                );
                for hits in &mut results {
                    hits.response.phase_results = Some(Box::new(PhaseResults {
                        matched_queries: matches.by_ref().take(hits.rows.len()).collect(),
                        inner_hits: lists.by_ref().take(hits.rows.len()).collect(),
                        ..PhaseResults::default()
                    }));
                }
            }
            let hits = results.into_iter().flat_map(|hits| &mut hits.response.hits);
            for ((hit, document), row) in hits.zip(documents).zip(&rows) {
                hit.document = expect_document(row, document)?;
                payload_bytes += hit.document.get_payload_bytes();
            }
            filter.check_size(payload_bytes)?;
        }
        Ok(())
    }
}
