//! The searches that are composed of several reads, against the model.

use std::collections::BTreeMap;

use freshdex_core::Result;
use freshdex_core::phases::{Combination, Fusion, Hybrid, Normalization, Rescorer, SearchPhases};
use freshdex_core::query::Query;
use freshdex_core::query::function_score::ScoreMode;
use freshdex_core::query::more_like_this::{Examples, MoreLikeThis};
use freshdex_core::scoring::{ScoringStatistics, TextStatistics};
use freshdex_core::search::{PhaseResults, SearchRequest};
use freshdex_core::suggest::{
    CandidateGenerator, CompletionPrefix, CompletionSuggester, PhraseSuggester, Smoothing,
    SuggestMode, Suggester, Suggestion, TermSuggester,
};
use freshdex_query::{
    Budget, IndexReader, LookupResult, MergedResult, PlanHint, TermLookup, add_lookup_results,
    look_up_terms, resolve_more_like_this, run_phases,
};
use futures::FutureExt;
use rand::Rng;

use crate::check::{ShardView, run_search};
use crate::evaluate::evaluate_query;
use crate::generate::{Generator, build_request, get_field_id};
use crate::table::Row;

struct Index<'a>(&'a [ShardView]);

/// The snapshots without the model's tables, which are not `Sync`.
pub struct Reader(pub Vec<freshdex_shard::Snapshot>);

impl IndexReader for Reader {
    async fn rank_rows(&self, request: SearchRequest) -> Result<MergedResult> {
        let views = self.0.iter().map(|snapshot| ShardView {
            snapshot: snapshot.clone(),
            table: Default::default(),
        });
        Ok(run_search(
            &Vec::from_iter(views),
            &request,
            PlanHint::Cheapest,
        ))
    }

    async fn collect_statistics(&self, query: Query) -> Result<ScoringStatistics> {
        let request = SearchRequest::new(query, 1);
        let mut statistics = TextStatistics::default();
        for snapshot in &self.0 {
            statistics.add_statistics(freshdex_query::collect_text_statistics(
                snapshot,
                &request,
                &Budget::unlimited(),
            )?);
        }
        Ok(ScoringStatistics::Complete(statistics))
    }

    async fn look_up_terms(&self, lookups: Vec<TermLookup>) -> Result<Vec<LookupResult>> {
        let mut sums = Vec::new();
        for (shard_id, snapshot) in (0..).zip(&self.0) {
            add_lookup_results(
                &mut sums,
                look_up_terms(snapshot, shard_id, &lookups, &Budget::unlimited())?,
            );
        }
        Ok(sums)
    }
}

pub fn check_phases(shards: &[ShardView], generator: &mut Generator) {
    let index = Index(shards);
    match generator.rng.random_range(0..5) {
        0 => index.check_rescoring_and_names(generator),
        1 => index.check_hybrid(generator),
        2 => index.check_spelling(generator),
        3 => index.check_completion(generator),
        _ => index.check_more_like_this(generator),
    }
}

impl Index<'_> {
    fn create_reader(&self) -> Reader {
        Reader(self.0.iter().map(|shard| shard.snapshot.clone()).collect())
    }

    fn search_all_hits(&self, query: Query, phases: &SearchPhases) -> (MergedResult, PhaseResults) {
        let request = build_request(query, self.list_rows().count() as u32 + 1);
        run_phases(&self.create_reader(), &request, phases)
            .now_or_never()
            .unwrap()
            .unwrap()
    }

    fn list_rows(&self) -> impl Iterator<Item = (&ShardView, &str, &Row)> {
        self.0.iter().flat_map(|shard| {
            shard
                .table
                .rows
                .iter()
                .map(move |(key, row)| (shard, key.as_str(), &**row))
        })
    }

    fn score_rows(&self, query: &Query) -> BTreeMap<&str, f64> {
        self.list_rows()
            .filter_map(|(shard, key, row)| {
                Some((
                    key,
                    evaluate_query(&shard.snapshot, query, key, row)?.into(),
                ))
            })
            .collect()
    }

    fn get_key(&self, shard_id: u32, row_id: u32) -> &str {
        self.0[shard_id as usize].snapshot.get_key(row_id).unwrap()
    }

    fn assert_scores(&self, result: &MergedResult, mut expected: BTreeMap<&str, f64>) {
        assert!(
            result
                .hits
                .is_sorted_by(|left, right| left.score >= right.score)
        );
        for hit in &result.hits {
            let score = expected
                .remove(self.get_key(hit.shard_id, hit.row_id))
                .unwrap();
            assert!(
                (f64::from(hit.score.unwrap()) - score).abs() <= 1e-4 * score.max(0.01),
                "{hit:?} {score}"
            );
        }
        assert_eq!(expected, BTreeMap::new());
    }

    fn check_rescoring_and_names(&self, generator: &mut Generator) {
        let [first, second] = [(); 2].map(|()| generator.generate_query(0));
        let (mut expected, second_scores) = (self.score_rows(&first), self.score_rows(&second));
        for (key, score) in &mut expected {
            *score = 0.5 * *score + 2.0 * second_scores.get(key).unwrap_or(&0.0);
        }
        let phases = SearchPhases {
            rescorers: vec![Rescorer {
                window_size: expected.len() as u32,
                query: second,
                query_weight: 0.5,
                rescore_weight: 2.0,
                score_mode: ScoreMode::Sum,
            }],
            named_queries: generator.generate_list(1, 30, |generator| generator.generate_query(0)),
            ..SearchPhases::default()
        };
        let (result, mut phase_results) = self.search_all_hits(first, &phases);
        self.assert_scores(&result, expected);
        let matches = Vec::from_iter(
            phases
                .named_queries
                .iter()
                .map(|query| self.score_rows(query)),
        );
        for hit in result.hits.iter().rev() {
            let key = self.get_key(hit.shard_id, hit.row_id);
            let indexes = (0..matches.len() as u16)
                .filter(|&index| matches[usize::from(index)].contains_key(key));
            assert_eq!(phase_results.matched_queries.pop(), Some(indexes.collect()));
        }
    }

    fn check_hybrid(&self, generator: &mut Generator) {
        let mut queries = generator.generate_list(1, 3, |generator| generator.generate_query(0));
        if generator.rng.random_bool(0.5) {
            // The rows that match only the filter score 0.
            queries[0] = Query::Bool(freshdex_core::query::BoolQuery {
                filter: vec![Query::MatchAll],
                should: vec![queries[0].clone()],
                ..Default::default()
            });
        }
        let mut expected = BTreeMap::new();
        for scores in queries.iter().map(|query| self.score_rows(query)) {
            let length = scores
                .values()
                .map(|score| score * score)
                .sum::<f64>()
                .sqrt();
            for (key, score) in scores.into_iter().filter(|&(_, score)| score > 0.0) {
                *expected.entry(key).or_default() += score / length;
            }
        }
        let fusion = Fusion {
            normalization: Normalization::L2,
            combination: Combination::Sum,
            weights: Vec::new(),
        };
        let phases = SearchPhases {
            hybrid: Some(Hybrid {
                depth: None,
                fusion,
            }),
            ..SearchPhases::default()
        };
        let (result, _) = self.search_all_hits(
            Query::DisjunctionMax {
                queries,
                tie_breaker: 0.0,
            },
            &phases,
        );
        self.assert_scores(&result, expected);
    }

    fn run_suggester(&self, suggester: Suggester) -> Vec<Suggestion> {
        let phases = SearchPhases {
            suggesters: vec![suggester],
            ..SearchPhases::default()
        };
        self.search_all_hits(Query::MatchNone, &phases)
            .1
            .suggestions
            .concat()
            .concat()
    }

    fn check_spelling(&self, generator: &mut Generator) {
        let field_id = get_field_id("text");
        let word = generator.generate_word();
        let texts = Vec::from_iter(
            self.list_rows()
                .map(|(.., row)| row.list_tokens(field_id).concat()),
        );
        let document_count = texts
            .iter()
            .filter(|words| words.contains(&word.as_str()))
            .count() as u64;
        let generator = CandidateGenerator {
            field_id,
            size: 5,
            mode: SuggestMode::Missing,
            sorts_by_frequency: false,
            min_similarity: 0.5,
            max_edits: 1,
            max_inspections: 5,
            prefix_length: 1,
            min_word_length: 1,
            min_document_frequency: 0.0,
            max_document_frequency: 0.01,
        };
        for size in 1..4 {
            // A minimum frequency that every term reaches makes each shard return all its similar terms.
            let [actual, expected] = [0.0, f32::MIN_POSITIVE].map(|min_document_frequency| {
                self.run_suggester(Suggester::Term(TermSuggester {
                    tokens: vec![word.clone(), format!("{word}x")],
                    generator: CandidateGenerator {
                        size,
                        mode: SuggestMode::Always,
                        sorts_by_frequency: true,
                        min_similarity: 0.0,
                        max_edits: 2,
                        max_inspections: 2,
                        prefix_length: 0,
                        min_document_frequency,
                        max_document_frequency: f32::MAX,
                        ..generator.clone()
                    },
                }))
            });
            assert_eq!(actual, expected);
        }
        let tokens = vec![format!("{word}x")];
        let suggestions = self.run_suggester(Suggester::Term(TermSuggester {
            tokens: tokens.clone(),
            generator: generator.clone(),
        }));
        let actual = Vec::from_iter(
            suggestions
                .iter()
                .map(|suggestion| (&suggestion.text, suggestion.document_frequency)),
        );
        assert_eq!(
            actual,
            Vec::from_iter((document_count > 0).then_some((&word, Some(document_count))))
        );
        let suggestions = self.run_suggester(Suggester::Phrase(PhraseSuggester {
            field_id,
            tokens,
            generators: vec![generator],
            size: 5,
            gram_size: 1,
            separator: " ".to_owned(),
            real_word_likelihood: 0.95,
            confidence: 1.0,
            max_error_count: 1,
            smoothing: Smoothing::StupidBackoff { discount: 0.4 },
            highlight_tags: None,
        }));
        let actual = Vec::from_iter(suggestions.iter().map(|suggestion| &suggestion.text));
        assert_eq!(
            actual,
            Vec::from_iter((document_count > 0).then_some(&word))
        );
    }

    fn check_completion(&self, generator: &mut Generator) {
        let prefix = &generator.generate_word()[..2];
        let size = generator.choose_item(&[1, 3, 1000]);
        let first_titles = BTreeMap::from_iter(self.list_rows().filter_map(|(_, key, row)| {
            let titles = row
                .list_tokens(get_field_id("title"))
                .into_iter()
                .map(|words| words.join(" "));
            Some((key, titles.filter(|title| title.starts_with(prefix)).min()?))
        }));
        let suggestions = self.run_suggester(Suggester::Completion(CompletionSuggester {
            field_id: get_field_id("title.suggest"),
            prefixes: vec![CompletionPrefix::Exact(prefix.to_owned())],
            contexts: Vec::new(),
            size,
            skips_duplicates: false,
        }));
        let mut expected = Vec::from_iter(first_titles.values());
        expected.sort();
        expected.truncate(size as usize);
        assert_eq!(
            Vec::from_iter(suggestions.iter().map(|suggestion| &suggestion.text)),
            expected
        );
        for suggestion in suggestions {
            let (shard_id, row_id) = suggestion.row.unwrap();
            assert_eq!(
                suggestion.text,
                first_titles[self.get_key(shard_id, row_id)]
            );
        }
    }

    fn check_more_like_this(&self, generator: &mut Generator) {
        let (field_id, liked_key) = (get_field_id("text"), generator.generate_key());
        let liked_row = self.list_rows().find(|(_, key, _)| *key == liked_key);
        let mut expected =
            liked_row.map_or(Vec::new(), |(.., row)| row.list_tokens(field_id).concat());
        expected.sort();
        expected.dedup();
        let query = MoreLikeThis {
            field_ids: vec![field_id],
            keyword_field_ids: Vec::new(),
            liked: Examples {
                keys: vec![liked_key],
                terms: Vec::new(),
            },
            unliked: Examples::default(),
            max_term_count: 25,
            min_term_frequency: 1,
            document_frequencies: [1, u32::MAX],
            word_lengths: [0, u32::MAX],
            stop_words: Vec::new(),
            minimum_match_counts: vec![1; 26],
            term_boost: 0.0,
            selects_commonest_field: false,
            scores_keywords: true,
        };
        let mut request = build_request(Query::MoreLikeThis(query.into()), 10);
        resolve_more_like_this(&self.create_reader(), &mut request)
            .now_or_never()
            .unwrap()
            .unwrap();
        let mut tokens = match request.query {
            Query::Match { tokens, .. } => tokens,
            Query::MatchNone => Vec::new(),
            query => panic!("unexpected {query:?}"),
        };
        tokens.sort();
        assert_eq!(tokens, expected);
    }
}
