//! Searches that are composed of several reads of a whole index.
//!
//! Invariant: every cut and every statistic here is over all shards, so the number of shards changes only BM25 scores.

mod fusion;
mod inner_hits;
mod more_like_this;
mod phrase_suggester;
mod ranking;
mod term_suggester;

use freshdex_core::Result;
use freshdex_core::inner_hits::InnerHits;
use freshdex_core::phases::SearchPhases;
use freshdex_core::query::Query;
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::search::{PhaseResults, SearchRequest};
use freshdex_core::suggest::{Suggester, Suggestion};
use futures::future::try_join;

pub use self::more_like_this::{has_more_like_this, resolve_more_like_this};
use crate::{LookupResult, MergedResult, RankedRow, TermLookup};

/// All shards of an index at one timestamp.
pub trait IndexReader: Sync {
    /// `request` has no offset and no phases.
    fn rank_rows(
        &self,
        request: SearchRequest,
    ) -> impl Future<Output = Result<MergedResult>> + Send;

    /// Returns the statistics of all shards for the scores of `query`.
    fn collect_statistics(
        &self,
        query: Query,
    ) -> impl Future<Output = Result<ScoringStatistics>> + Send;

    /// Returns one result per lookup, summed over the shards.
    fn look_up_terms(
        &self,
        lookups: Vec<TermLookup>,
    ) -> impl Future<Output = Result<Vec<LookupResult>>> + Send;
}

/// Returns the result of `request` with `phases`, without the sources.
pub async fn run_phases(
    reader: &impl IndexReader,
    request: &SearchRequest,
    phases: &SearchPhases,
) -> Result<(MergedResult, PhaseResults)> {
    let ranking = async {
        let result = ranking::rank_page(reader, request, phases).await?;
        let details = describe_hits(
            reader,
            request,
            &phases.named_queries,
            &phases.inner_hits,
            &result.hits,
        )
        .await?;
        Ok((result, details))
    };
    let suggestions = async {
        let mut suggestions = Vec::new();
        for suggester in &phases.suggesters {
            suggestions.push(run_suggester(reader, suggester).await?);
        }
        Result::<_>::Ok(suggestions)
    };
    let ((result, details), suggestions) = try_join(ranking, suggestions).await?;
    Ok((
        result,
        PhaseResults {
            suggestions,
            ..details
        },
    ))
}

/// Returns the `matched_queries` and the `inner_hits` of `hits`.
pub async fn describe_hits(
    reader: &impl IndexReader,
    request: &SearchRequest,
    named_queries: &[Query],
    inner_hits: &[InnerHits],
    hits: &[RankedRow],
) -> Result<PhaseResults> {
    Ok(PhaseResults {
        matched_queries: ranking::match_named_queries(reader, request, named_queries, hits).await?,
        inner_hits: inner_hits::list_inner_hits(reader, request, inner_hits, hits).await?,
        ..PhaseResults::default()
    })
}

async fn run_suggester(
    reader: &impl IndexReader,
    suggester: &Suggester,
) -> Result<Vec<Vec<Suggestion>>> {
    Ok(match suggester {
        Suggester::Completion(suggester) => {
            let results = reader
                .look_up_terms(vec![TermLookup::Completion(suggester.clone())])
                .await?;
            let mut suggestions =
                Vec::from_iter(results.into_iter().flat_map(|result| result.completions));
            crate::completion::select_completions(suggester, &mut suggestions);
            vec![suggestions]
        }
        Suggester::Term(suggester) => term_suggester::suggest_terms(reader, suggester).await?,
        Suggester::Phrase(suggester) => {
            vec![phrase_suggester::suggest_phrases(reader, suggester).await?]
        }
    })
}
