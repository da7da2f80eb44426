//! Reads of a shard's terms and their frequencies in live rows. The results of all shards add up to those of the index.

use std::collections::BTreeMap;

use freshdex_core::inner_hits::{InnerHitList, InnerHits};
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::query::nested::{ChildScoreMode, NestedQuery};
use freshdex_core::query::{FuzzyQuery, Query};
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::search::{Document, SearchRequest, SourceFilter};
use freshdex_core::source_values::extract_source_values;
use freshdex_core::suggest::{CompletionSuggester, Suggestion};
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result, RowId, ShardId};
use freshdex_shard::Snapshot;
use freshdex_text::{FuzzyMatcher, TextSearcher};
use serde::{Deserialize, Serialize};

use crate::completion::CompletionSearch;
use crate::context::SearchContext;
use crate::filter::attribute::{Attribute, AttributeFilter};
use crate::filter::get_field;
use crate::nested::list_inner_hits;
use crate::text_statistics::create_searcher;
use crate::{Budget, PlanHint, fetch_documents, get_documents, search_shard};

/// The most similar terms that one shard returns for one token.
const MAX_SIMILAR_TERM_COUNT: usize = 1024;
/// The memory of a term in a result, without its text.
const TERM_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TermLookup {
    Exact {
        field_id: FieldId,
        terms: Vec<String>,
        counts_occurrences: bool,
    },
    /// The token of `query`, and the `max_expansions` most similar other terms of each of its inspection passes.
    Similar {
        query: FuzzyQuery,
        min_similarity: f32,
        /// Whether a shard that has the token returns nothing else.
        skips_known_token: bool,
        counts_occurrences: bool,
    },
    Completion(CompletionSuggester),
    /// The terms of the rows with `keys`. Only their occurrences in those rows are counted.
    Rows {
        field_id: FieldId,
        keys: Vec<String>,
    },
    /// The inner hits that `rows` have in nested objects.
    InnerHits {
        rows: Vec<(ShardId, RowId)>,
        requests: Vec<InnerHits>,
    },
    Documents {
        rows: Vec<(ShardId, RowId)>,
        source_filter: SourceFilter,
    },
    /// Like [`Self::InnerHits`], with the statistics of all shards. It needs cluster version 5.
    ScoredInnerHits {
        rows: Vec<(ShardId, RowId)>,
        requests: Vec<InnerHits>,
        statistics: ScoringStatistics,
    },
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermFrequency {
    pub document_count: u64,
    pub occurrence_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LookupResult {
    /// Each is in a live row.
    pub(crate) terms: BTreeMap<String, TermFrequency>,
    /// The best ones of each shard.
    pub(crate) completions: Vec<Suggestion>,
    /// These two have the index of each row in its lookup.
    pub(crate) inner_hits: Vec<(u32, Vec<InnerHitList>)>,
    pub(crate) documents: Vec<(u32, Document)>,
    pub(crate) row_count: u64,
    /// The occurrences of all terms of the field.
    pub(crate) token_count: u64,
}

impl LookupResult {
    pub(crate) fn get_frequency(&self, term: &str) -> TermFrequency {
        self.terms.get(term).copied().unwrap_or_default()
    }

    pub fn estimate_size_bytes(&self) -> usize {
        self.terms
            .keys()
            .chain(self.completions.iter().map(|suggestion| &suggestion.text))
            .map(|term| TERM_OVERHEAD_BYTES + term.len())
            .chain(
                self.inner_hits
                    .iter()
                    .flat_map(|(_, lists)| lists)
                    .map(InnerHitList::estimate_size_bytes),
            )
            .chain(
                self.documents
                    .iter()
                    .map(|(_, document)| document.estimate_size_bytes()),
            )
            .sum()
    }
}

/// Adds the results of further shards to `sums`, which is empty at first.
pub fn add_lookup_results(sums: &mut Vec<LookupResult>, results: Vec<LookupResult>) {
    sums.resize_with(results.len(), LookupResult::default);
    for (sum, result) in sums.iter_mut().zip(results) {
        sum.completions.extend(result.completions);
        sum.inner_hits.extend(result.inner_hits);
        sum.documents.extend(result.documents);
        sum.row_count += result.row_count;
        sum.token_count += result.token_count;
        for (term, frequency) in result.terms {
            let sum = sum.terms.entry(term).or_default();
            sum.document_count += frequency.document_count;
            sum.occurrence_count += frequency.occurrence_count;
        }
    }
}

/// Returns the queries with which Lucene's `DirectSpellChecker` inspects terms. The second is used only if the first has
/// too few. Two edits never change the first character.
pub(crate) fn list_inspection_passes(query: &FuzzyQuery) -> [FuzzyQuery; 2] {
    [
        FuzzyQuery {
            max_edits: 1,
            ..query.clone()
        },
        FuzzyQuery {
            prefix_length: query.prefix_length.max(1),
            ..query.clone()
        },
    ]
}

/// Returns one result per lookup.
pub fn look_up_terms(
    snapshot: &Snapshot,
    shard_id: ShardId,
    lookups: &[TermLookup],
    budget: &Budget<'_>,
) -> Result<Vec<LookupResult>> {
    let results = lookups
        .iter()
        .map(|lookup| run_lookup(snapshot, shard_id, lookup, budget))
        .collect();
    budget.check_never_exceeded().and(results)
}

fn run_lookup(
    snapshot: &Snapshot,
    shard_id: ShardId,
    lookup: &TermLookup,
    budget: &Budget<'_>,
) -> Result<LookupResult> {
    let context = SearchContext {
        snapshot,
        budget,
        plan_hint: PlanHint::Cheapest,
    };
    let select_rows = |rows: &[(ShardId, RowId)]| -> (Vec<u32>, Vec<RowId>) {
        (0..)
            .zip(rows)
            .filter(|(_, row)| row.0 == shard_id)
            .map(|(index, row)| (index, row.1))
            .unzip()
    };
    match lookup {
        TermLookup::InnerHits { rows, requests }
        | TermLookup::ScoredInnerHits { rows, requests, .. } => {
            let statistics = match lookup {
                TermLookup::ScoredInnerHits { statistics, .. } => statistics,
                _ => &ScoringStatistics::Shard,
            };
            let (indexes, row_ids) = select_rows(rows);
            let inner_hits = indexes
                .into_iter()
                .zip(list_inner_hits(context, requests, statistics, &row_ids)?)
                .collect();
            Ok(LookupResult {
                inner_hits,
                ..LookupResult::default()
            })
        }
        TermLookup::Documents {
            rows,
            source_filter,
        } => {
            let (indexes, row_ids) = select_rows(rows);
            let documents = fetch_documents(snapshot, &row_ids, source_filter, budget)?;
            budget.charge_memory(documents.iter().map(Document::estimate_size_bytes).sum())?;
            Ok(LookupResult {
                documents: indexes.into_iter().zip(documents).collect(),
                ..LookupResult::default()
            })
        }
        TermLookup::Exact {
            field_id,
            terms,
            counts_occurrences,
        } => {
            let mut reader = TermReader::open(snapshot, *field_id, *counts_occurrences, budget);
            terms.iter().try_for_each(|term| reader.add_term(term))?;
            Ok(reader.result)
        }
        TermLookup::Similar {
            query,
            min_similarity,
            skips_known_token,
            counts_occurrences,
        } => {
            let mut reader =
                TermReader::open(snapshot, query.field_id, *counts_occurrences, budget);
            reader.add_term(&query.token)?;
            if query.max_edits == 0 || *skips_known_token && !reader.result.terms.is_empty() {
                return Ok(reader.result);
            }
            for pass in list_inspection_passes(query) {
                if reader.add_similar_terms(&pass, *min_similarity)? == query.max_expansions {
                    break;
                }
            }
            Ok(reader.result)
        }
        TermLookup::Completion(suggester) => {
            let completions = CompletionSearch {
                context,
                shard_id,
                suggester,
            }
            .find_completions()?;
            Ok(LookupResult {
                completions,
                ..LookupResult::default()
            })
        }
        TermLookup::Rows { field_id, keys } => list_row_terms(snapshot, *field_id, keys, budget),
    }
}

struct TermReader<'a> {
    snapshot: &'a Snapshot,
    budget: &'a Budget<'a>,
    field_id: FieldId,
    /// `None` for a keyword field.
    searcher: Option<TextSearcher<'a>>,
    counts_occurrences: bool,
    result: LookupResult,
}

impl<'a> TermReader<'a> {
    fn open(
        snapshot: &'a Snapshot,
        field_id: FieldId,
        counts_occurrences: bool,
        budget: &'a Budget<'a>,
    ) -> Self {
        let searcher = snapshot
            .get_text_index(field_id)
            .map(|index| create_searcher(index, budget));
        let row_count = snapshot.get_row_count().into();
        let result = LookupResult {
            row_count,
            token_count: searcher
                .as_ref()
                .map_or(row_count, |searcher| searcher.get_statistics().token_count),
            ..LookupResult::default()
        };
        Self {
            snapshot,
            budget,
            field_id,
            searcher,
            counts_occurrences,
            result,
        }
    }

    /// Has no effect if no live row has `term`.
    fn add_term(&mut self, term: &str) -> Result<()> {
        let document_count = match &self.searcher {
            Some(searcher) => searcher.count_documents(term)?,
            None => {
                let mut query = Query::Terms {
                    field_id: self.field_id,
                    values: vec![Scalar::String(term.to_owned())],
                };
                let schema = self.snapshot.get_schema();
                // As for a text field, the rows count that have the term in any child.
                if !schema.is_visible_in(self.field_id, None)
                    && let Some(object_id) =
                        schema.find_nested_parent(&get_field(self.snapshot, self.field_id)?.name)
                {
                    query = Query::Nested(NestedQuery {
                        object_id,
                        query: query.into(),
                        score_mode: ChildScoreMode::None,
                    });
                }
                let request = SearchRequest {
                    count_limit: u64::MAX,
                    ..SearchRequest::new(query, 0)
                };
                search_shard(self.snapshot, 0, &request, self.budget)?.match_count
            }
        };
        let occurrence_count = match &self.searcher {
            _ if document_count == 0 => return Ok(()),
            Some(searcher) if self.counts_occurrences => {
                searcher.count_occurrences(term, document_count)?
            }
            _ => document_count,
        };
        self.budget
            .charge_memory(TERM_OVERHEAD_BYTES + term.len())?;
        self.result.terms.insert(
            term.to_owned(),
            TermFrequency {
                document_count,
                occurrence_count,
            },
        );
        Ok(())
    }

    /// Adds up to `max_expansions` matches of `query` other than its token, most similar first, and returns their number.
    fn add_similar_terms(&mut self, query: &FuzzyQuery, min_similarity: f32) -> Result<u32> {
        let mut candidates = self.list_similar_terms(&FuzzyMatcher::new(query))?;
        candidates
            .retain(|(term, similarity)| *similarity >= min_similarity && *term != query.token);
        FuzzyMatcher::sort_candidates(&mut candidates);
        let mut match_count = 0;
        for (term, _) in candidates {
            if match_count == query.max_expansions
                || self.result.terms.len() > MAX_SIMILAR_TERM_COUNT
            {
                break;
            }
            if !self.result.terms.contains_key(&term) {
                self.add_term(&term)?;
            }
            match_count += u32::from(self.result.terms.contains_key(&term));
        }
        Ok(match_count)
    }

    /// Returns distinct terms, also those of replaced and deleted rows.
    fn list_similar_terms(&self, matcher: &FuzzyMatcher) -> Result<Vec<(String, f32)>> {
        if let Some(searcher) = &self.searcher {
            return searcher.list_similar_terms(matcher);
        }
        let attribute = Attribute::open_nested(self.snapshot, self.field_id)?;
        let is_match = |keyword: &str| matcher.matches_term(keyword);
        let filter = AttributeFilter::from_keywords(
            attribute,
            &[matcher.get_prefix()],
            is_match,
            self.budget,
        )?;
        let cells = filter
            .intervals
            .iter()
            .flat_map(|&(lower, upper)| lower..=upper);
        let keywords = cells.filter_map(|cell| attribute.get_keyword(cell));
        Ok(keywords
            .filter_map(|keyword| Some((keyword.to_owned(), matcher.compute_similarity(keyword)?)))
            .collect())
    }
}

fn list_row_terms(
    snapshot: &Snapshot,
    field_id: FieldId,
    keys: &[String],
    budget: &Budget<'_>,
) -> Result<LookupResult> {
    const ANALYSIS_NANOS_PER_BYTE: u64 = 20;
    let schema = snapshot.get_schema();
    let analyzer = schema.get_index_analyzer(get_field(snapshot, field_id)?)?;
    let members = (0..).zip(&schema.members);
    let members =
        members.filter(|(_, member)| member.inputs.iter().any(|input| input.field_id == field_id));
    let (member_ids, includes): (Vec<_>, _) = members
        .map(|(id, member)| (id, member.name.clone()))
        .unzip();
    let filter = SourceFilter {
        includes,
        ..SourceFilter::default()
    };
    let mut result = LookupResult::default();
    for key in keys.chunks(1) {
        let Some(Some(document)) = get_documents(snapshot, key, &filter, budget)?.pop() else {
            continue;
        };
        let source = JsonValue::parse_source(decode_text(&document.source_json)?)?;
        let values = extract_source_values(schema, &member_ids, |id| id == field_id, &source);
        for value in values.into_values().flatten() {
            let Scalar::String(text) = value else {
                continue;
            };
            let mut outcome = budget.charge_work(text.len() as u64 * ANALYSIS_NANOS_PER_BYTE);
            analyzer.visit_tokens(&text, |_, _, term| {
                if outcome.is_ok() {
                    let frequency = result.terms.entry(term.to_owned()).or_insert_with(|| {
                        outcome = budget.charge_memory(TERM_OVERHEAD_BYTES + term.len());
                        TermFrequency::default()
                    });
                    frequency.occurrence_count += 1;
                }
            })?;
            outcome?;
        }
    }
    Ok(result)
}
