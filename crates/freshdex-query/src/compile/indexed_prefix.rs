//! A phrase prefix that `index_prefixes` covers. As in OpenSearch, all its completions score as one term.

use freshdex_core::Result;
use freshdex_core::query::{MultiPhraseQuery, Query};
use freshdex_text::{Bm25, FieldStatistics};

use super::{CompiledQuery, Compiler};
use crate::filter::text::ScoreUsage;
use crate::filter::{Filter, get_field};
use crate::row_set::ScoredRows;

/// OpenSearch's average length is that of its field of prefixes, which has about this many tokens per word.
const PREFIX_COUNT_PER_WORD: u64 = 3;

/// Returns the token under which the statistics of all shards count the rows with one of `prefixes`. No term is equal
/// or similar to it.
pub(crate) fn create_prefix_token(prefixes: &[String]) -> String {
    format!("\0\0\0{}", prefixes.join("\0"))
}

impl<'a> Compiler<'a> {
    /// `prefixes` are the tokens of the last position of `query`.
    pub(super) fn compile_indexed_prefix(
        self,
        query: &MultiPhraseQuery,
        prefixes: &[String],
    ) -> Result<CompiledQuery<'a>> {
        let (field_id, budget) = (query.field_id, self.context.budget);
        let unscored = Self {
            score_usage: ScoreUsage::None,
            ..self
        };
        let is_alone = query.positions.len() == 1;
        if self.score_usage == ScoreUsage::None && is_alone {
            let filters = prefixes.iter().cloned();
            let filters =
                filters.map(|prefix| self.compile_filter(&Query::Prefix { field_id, prefix }));
            let filter = Filter::from_minimum_matches(1, filters.collect::<Result<_>>()?);
            return Ok(CompiledQuery::from_filter(filter));
        }
        let mut row_count = 0;
        if self.score_usage != ScoreUsage::None {
            let (_, searcher) = self.open_text_index(field_id)?;
            let mut statistics = searcher.get_statistics();
            budget.charge_memory(statistics.document_count as usize * size_of::<u16>())?;
            let frequencies = searcher.count_prefix_occurrences(prefixes)?;
            row_count = frequencies.len() as u64;
            if let Some(given) = self.find_statistics(field_id)? {
                (statistics.document_count, statistics.token_count) =
                    (given.document_count, given.token_count);
                let count = (given.document_frequencies).get(&create_prefix_token(prefixes));
                row_count = count.map_or(row_count, |&count| count);
            }
            if is_alone {
                let similarity = get_field(self.context.snapshot, field_id)?
                    .get_options()
                    .similarity;
                let bm25 = Bm25::new(FieldStatistics {
                    token_count: statistics.token_count * PREFIX_COUNT_PER_WORD,
                    ..statistics
                })
                .with_parameters(similarity.k1, similarity.b);
                let weight = bm25.compute_weight(row_count);
                budget.charge_memory(2 * size_of_val(&frequencies[..]))?;
                // That field has no norms.
                let (row_ids, scores): (Vec<_>, Vec<_>) = (frequencies.into_iter())
                    .map(|(row_id, count)| (row_id, bm25.compute_score(weight, count.into(), 1)))
                    .unzip();
                let block_count = self.context.snapshot.get_block_count();
                return Ok(CompiledQuery::from_rows(ScoredRows::new(
                    block_count,
                    &row_ids,
                    &scores,
                )));
            }
        }
        let positions = unscored.expand_phrase_prefix(query)?;
        self.compile_text(field_id, |searcher| {
            searcher.prepare_multi_phrase(&positions, 0, Some(row_count))
        })
    }
}
