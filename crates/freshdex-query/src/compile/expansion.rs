//! The text queries whose terms or weights depend on the dictionary.

use std::cmp::Reverse;
use std::ops::Bound;

use freshdex_core::query::{FuzzyQuery, MultiPhraseQuery};
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, FieldId, Result};
use freshdex_text::{Bm25, TermPattern};

use super::{CompiledQuery, Compiler};
use crate::filter::attribute::{Attribute, AttributeFilter};
use crate::filter::text::ScoreUsage;
use crate::filter::{Filter, get_field};
use crate::scorer::Scorer;

const COMPILATION_NANOS_PER_BYTE: u64 = 20;

pub(super) fn compile_text_range(
    lower: Bound<&Scalar>,
    upper: Bound<&Scalar>,
) -> Result<TermPattern> {
    fn convert_bound(bound: Bound<&Scalar>) -> Result<Bound<&str>> {
        match bound {
            Bound::Included(Scalar::String(text)) => Ok(Bound::Included(text)),
            Bound::Excluded(Scalar::String(text)) => Ok(Bound::Excluded(text)),
            Bound::Unbounded => Ok(Bound::Unbounded),
            _ => Err(Error::invalid_request(
                "a bound of a text field must be a string",
            )),
        }
    }
    TermPattern::compile_range(convert_bound(lower)?, convert_bound(upper)?)
        .map_err(|problem| Error::invalid_request(format!("a range {problem}")))
}

/// Takes the document frequency of a token in each field, in descending order. Every field gets the highest one, plus one
/// for each higher frequency, so that the token's usual field wins. As in OpenSearch, none exceeds the number of tokens
/// in the smallest field.
pub(super) fn blend_counts(fields: impl Iterator<Item = (u64, Bm25)> + Clone) -> Vec<u64> {
    let token_counts = fields.clone().map(|(_, bm25)| bm25.get_token_count());
    let max_count = token_counts.min().unwrap_or(0);
    let mut previous = None;
    let blend_count = |(count, bm25): (u64, Bm25)| {
        let blended_count = previous.map_or(count, |(previous_count, blended_count)| {
            blended_count + u64::from(count < previous_count)
        });
        previous = Some((count, blended_count));
        bm25.get_document_count().min(blended_count).min(max_count)
    };
    fields.map(blend_count).collect()
}

impl<'a> Compiler<'a> {
    /// Replaces the statistics by the shard's, unless they [are complete](ScoringStatistics::Complete) and the clause is scored.
    pub(super) fn with_complete_statistics(self) -> Self {
        match self.statistics {
            ScoringStatistics::Complete(_) if self.score_usage != ScoreUsage::None => self,
            _ => Self {
                statistics: &ScoringStatistics::Shard,
                ..self
            },
        }
    }

    pub(super) fn compile_fuzzy(mut self, query: &FuzzyQuery) -> Result<CompiledQuery<'a>> {
        self = self.with_complete_statistics();
        if get_field(self.context.snapshot, query.field_id)?.is_attribute() {
            return self.compile_fuzzy_keyword(query);
        }
        // The expansion needs the counts of live entries, which only a scoring searcher has.
        let needs_scores = self.score_usage != ScoreUsage::None;
        if !needs_scores {
            self.score_usage = ScoreUsage::Ranking;
        }
        let compiled =
            self.compile_text(query.field_id, |searcher| searcher.prepare_fuzzy(query))?;
        if let (Filter::Text(clause), false) = (&compiled.filter, needs_scores) {
            clause.discard_scores();
        }
        Ok(compiled)
    }

    pub(super) fn compile_text_pattern(
        mut self,
        field_id: FieldId,
        pattern: TermPattern,
    ) -> Result<Filter<'a>> {
        self.score_usage = ScoreUsage::None;
        let compiled = self.compile_text(field_id, |searcher| searcher.prepare_pattern(pattern))?;
        Ok(compiled.filter)
    }

    pub(super) fn compile_pattern(self, field_id: FieldId, regex: &str) -> Result<Filter<'a>> {
        let budget = self.context.budget;
        let pattern = TermPattern::compile_regex(regex)
            .map_err(|problem| Error::invalid_request(format!("a pattern {problem}")))?;
        budget.charge_work(pattern.get_size_bytes() as u64 * COMPILATION_NANOS_PER_BYTE)?;
        if !get_field(self.context.snapshot, field_id)?.is_attribute() {
            return self.compile_text_pattern(field_id, pattern);
        }
        let attribute = Attribute::open_nested(self.context.snapshot, field_id)?;
        // The budget retains a failure.
        let is_match = |keyword: &str| {
            budget
                .charge_work(pattern.estimate_match_nanos(keyword.as_bytes()))
                .is_ok()
                && pattern.matches_term(keyword)
        };
        let (prefixes, caseless_prefix) = (pattern.list_prefixes(), pattern.find_caseless_prefix());
        let filter = if prefixes
            .iter()
            .all(|prefix| prefix.len() <= caseless_prefix.len())
        {
            let dictionary = attribute.expect_dictionary()?;
            budget.charge_work(dictionary.get_id_bound().into())?;
            let ids = dictionary.list_prefix_candidates(&caseless_prefix);
            AttributeFilter::from_candidates(attribute, &ids, is_match, budget)
        } else {
            AttributeFilter::from_keywords(attribute, prefixes, is_match, budget)
        };
        Ok(Filter::from_attribute(self.context, filter?))
    }

    /// Returns the positions of `query` with the tokens that its prefixes stand for.
    pub(super) fn expand_phrase_prefix(
        self,
        query: &MultiPhraseQuery,
    ) -> Result<Vec<(u32, Vec<String>)>> {
        let mut positions = query.positions.clone();
        if let (Some(limit), Some((_, tokens))) = (query.prefix_expansions, positions.last_mut()) {
            let (_, searcher) = self.open_scoring_searcher(query.field_id)?;
            for prefix in std::mem::take(tokens) {
                let completions = searcher.expand_prefix(&prefix, limit as usize - tokens.len())?;
                tokens.extend(completions);
                tokens.sort_unstable();
                tokens.dedup();
            }
        }
        Ok(positions)
    }

    pub(super) fn compile_multi_phrase(
        mut self,
        query: &MultiPhraseQuery,
    ) -> Result<CompiledQuery<'a>> {
        if query.prefix_expansions.is_some() {
            self = self.with_complete_statistics();
        }
        if let Some(prefixes) = query.find_unlimited_prefixes() {
            return self.compile_indexed_prefix(query, prefixes);
        }
        let positions = self.expand_phrase_prefix(query)?;
        self.compile_text(query.field_id, |searcher| match &positions[..] {
            [(_, tokens)] => searcher.prepare_match(tokens, 1),
            _ => searcher.prepare_multi_phrase(&positions, query.slop, None),
        })
    }

    pub(super) fn compile_cross_fields(
        self,
        fields: &[(FieldId, f32)],
        tokens: &[String],
        tie_breaker: f32,
    ) -> Result<CompiledQuery<'a>> {
        let mut counts = Vec::with_capacity(fields.len());
        // Only a score depends on the counts.
        let needs_counts = self.score_usage != ScoreUsage::None;
        for &(field_id, boost) in fields.iter().filter(|field| self.can_see_field(field.0)) {
            for token in tokens {
                let clause = self
                    .with_complete_statistics()
                    .create_text_clause(field_id, |searcher| searcher.prepare_match(&[token], 1))?;
                let (bm25, mut count) = clause.query.get_match_statistics();
                // The clause omits a token that this shard lacks.
                if let Some(statistics) =
                    self.with_complete_statistics().find_statistics(field_id)?
                {
                    count = (statistics.document_frequencies.get(token)).map_or(0, |&count| count);
                }
                counts.push((if needs_counts { count } else { 1 }, bm25, boost, clause));
            }
        }
        counts.retain(|&(count, ..)| count > 0);
        counts.sort_by_key(|&(count, ..)| Reverse(count));
        let mut scorers = Vec::with_capacity(counts.len());
        let blended_counts = blend_counts(counts.iter().map(|field| (field.0, field.1)));
        for (&(count, bm25, boost, ref clause), blended_count) in counts.iter().zip(blended_counts)
        {
            let factor = boost * bm25.compute_weight(blended_count) / bm25.compute_weight(count);
            scorers.push(Scorer::Text(clause.clone()).apply_boost(factor));
        }
        let filters = counts.into_iter().map(|(.., clause)| Filter::Text(clause));
        Ok(CompiledQuery {
            filter: Filter::from_minimum_matches(1, filters.collect()),
            scorer: Scorer::from_combination(tie_breaker, scorers),
        })
    }
}
