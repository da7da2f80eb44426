//! Builds the query for an analyzed text, as Lucene's `QueryBuilder` does.
//!
//! Tokens at one position are synonyms. An alternative of several words is a phrase.

use freshdex_analysis::{MAX_WORK, TextAnalyzer};
use freshdex_core::json::JsonValue;
use freshdex_core::query::{BoolQuery, MultiPhraseQuery, Query};
use freshdex_core::schema::FieldKind;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, FieldId, Result};

use super::fields::find_mapping;
use super::query::{QueryParser, apply_boost};
use super::text_query::{MatchKind, MatchOptions};
use super::token_graph::{Edge, Path, TokenGraph, visit_paths};
use crate::limits::{MAX_CLAUSE_COUNT, check_limit};
use crate::metrics::RequestClass;

/// The text bytes that are counted for a token that is no value of a field, instead of a clause.
const SKIPPED_TOKEN_BYTES: usize = 256;

/// What the tokens are searched in.
#[derive(Clone, Copy)]
pub(super) enum Target<'a> {
    /// A text or keyword field.
    Field(FieldId),
    /// The name of a field of any other type, in which a token is one value.
    Value(&'a str),
    /// Text fields and the names of other fields, with their boosts.
    CrossFields {
        fields: &'a [(FieldId, f32)],
        other_fields: &'a [(&'a str, f32)],
        tie_breaker: f32,
    },
}

fn combine_best(mut queries: Vec<Query>, tie_breaker: f32) -> Query {
    match queries.len() {
        0 | 1 => queries.pop().unwrap_or(Query::MatchNone),
        _ => Query::DisjunctionMax {
            queries,
            tie_breaker,
        },
    }
}

fn combine_sum(should: Vec<Query>, minimum_should_match: u32) -> Query {
    Query::Bool(BoolQuery {
        should,
        minimum_should_match,
        ..BoolQuery::default()
    })
}

fn create_phrase_error(name: &str) -> Error {
    Error::invalid_request(format!(
        "a phrase of several tokens needs a text field, but [{name}] is none"
    ))
}

impl QueryParser<'_> {
    pub(super) fn create_analyzed_query(
        &mut self,
        target: Target<'_>,
        analyzer: &TextAnalyzer,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Query> {
        let text = options.text.expect_text("query")?;
        let graph = self.analyze_query(analyzer, text)?;
        if !matches!(target, Target::Value(_)) {
            // The first token was counted as its clause.
            self.count_clauses(graph.token_count.saturating_sub(1))?;
        }
        if graph.edges.is_empty() {
            return Ok(options.create_empty_query());
        }
        if options.kind.is_phrase() {
            return self.create_graph_phrase(target, &graph, options);
        }
        if let Target::Field(field_id) = target
            && self.is_text_field(field_id)
            && options.kind == MatchKind::Tokens
            && !options.fuzziness.is_enabled()
            && !options.keeps_lucene_clauses
            && !graph.has_side_paths
            && graph.edges.len() == graph.token_count
        {
            let tokens = Vec::from_iter(graph.edges.into_iter().flat_map(|edge| edge.tokens));
            return Ok(match options.get_minimum_match_count(tokens.len())? {
                count if count as usize > tokens.len() => Query::MatchNone,
                minimum_match_count => Query::Match {
                    field_id,
                    tokens,
                    minimum_match_count,
                },
            });
        }
        // A token that is followed by any other character is complete.
        let ends_with_prefix = options.kind == MatchKind::BoolPrefix
            && (graph.has_side_paths
                || (analyzer.list_tokens(text)?.last())
                    .is_some_and(|token| token.range.end == text.len()));
        let mut clauses = Vec::new();
        let mut segments = graph.list_segments().peekable();
        while let Some(segment) = segments.next() {
            let is_prefix = ends_with_prefix && segments.peek().is_none();
            clauses.push(match segment {
                [edge] => self.create_position_clause(target, &edge.tokens, is_prefix, options)?,
                _ => self.create_segment_clause(target, segment, is_prefix, options)?,
            });
        }
        // Lucene counts a leading gap as a position, unless there is only one token.
        let has_one_position = clauses.len() == 1
            && !graph.has_side_paths
            && (graph.token_count == 1 || !graph.has_leading_gap());
        if options.keeps_lucene_clauses && has_one_position {
            return Ok(clauses.remove(0));
        }
        options.combine_clauses(clauses)
    }

    /// Applies the `normalizer` of a field, if it has one.
    pub(super) fn normalize_keyword(&mut self, field_id: FieldId, text: &str) -> Result<String> {
        let Some(name) = &self.schema.get_field(field_id).get_options().normalizer else {
            return Ok(text.to_owned());
        };
        let (keyword, work) = self
            .schema
            .settings
            .analysis
            .get_normalizer(name)?
            .normalize_keyword(text)?;
        self.count_analysis_work(work)
            .map(|()| keyword.into_owned())
    }

    pub(super) fn count_analysis_work(&mut self, work: u64) -> Result<()> {
        self.analysis_work += work;
        check_limit(
            "work units of analysis",
            self.analysis_work as usize,
            MAX_WORK as usize,
        )
    }

    pub(super) fn is_text_field(&self, field_id: FieldId) -> bool {
        matches!(self.schema.get_field(field_id).kind, FieldKind::Text { .. })
    }

    fn analyze_query(&mut self, analyzer: &TextAnalyzer, text: &str) -> Result<TokenGraph> {
        self.raise_class(RequestClass::Keyword);
        let mut graph = TokenGraph::default();
        let work = analyzer.visit_tokens(text, |position, position_length, token| {
            if graph.token_count <= MAX_CLAUSE_COUNT {
                graph.push_token(position, position_length, token);
            }
        })?;
        self.count_analysis_work(work)?;
        check_limit("tokens in a query", graph.token_count, MAX_CLAUSE_COUNT)?;
        graph.has_side_paths &= graph.token_count > 1;
        if graph.has_side_paths {
            graph.remove_dead_edges();
        }
        Ok(graph)
    }

    /// Returns the clause for the `tokens` of one position. Only a single one can be a prefix, or fuzzy.
    fn create_position_clause(
        &mut self,
        target: Target<'_>,
        tokens: &[String],
        is_prefix: bool,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Query> {
        let field_id = match target {
            Target::Field(field_id) => field_id,
            Target::Value(name) => {
                return match tokens {
                    [token] => self.create_value_clause(name, token, is_prefix, options),
                    // Lucene searches synonyms among terms, which such a field lacks.
                    _ => self
                        .count_text_bytes(SKIPPED_TOKEN_BYTES)
                        .map(|()| Query::MatchNone),
                };
            }
            Target::CrossFields {
                fields,
                other_fields,
                tie_breaker,
            } => {
                let mut clauses = Vec::new();
                if !fields.is_empty() {
                    self.count_clauses(tokens.len() * (fields.len() - 1))?;
                    let fields = fields.to_vec();
                    clauses.push(match tokens {
                        [token] => Query::CrossFields {
                            fields,
                            token: token.clone(),
                            tie_breaker,
                        },
                        _ => Query::CrossFieldSynonyms {
                            fields,
                            tokens: tokens.to_vec(),
                            tie_breaker,
                        },
                    });
                }
                for token in tokens {
                    let mut boolean_fields = Vec::new();
                    for &(name, factor) in other_fields {
                        match self.create_value_clause(name, token, false, options)? {
                            Query::MatchNone => {}
                            clause => match self.find_boolean_field(&clause) {
                                Some(field_id) => boolean_fields.push((field_id, factor)),
                                None => clauses.push(apply_boost(clause, factor)),
                            },
                        }
                    }
                    clauses.extend((!boolean_fields.is_empty()).then(|| Query::CrossFields {
                        fields: boolean_fields,
                        token: token.clone(),
                        tie_breaker,
                    }));
                }
                return Ok(combine_best(clauses, tie_breaker));
            }
        };
        let [token] = tokens else {
            if self.is_text_field(field_id) {
                return Ok(Query::Synonym {
                    field_id,
                    tokens: tokens.to_vec(),
                });
            }
            let options = MatchOptions::new(options.text, MatchKind::Tokens);
            let clauses = tokens
                .chunks(1)
                .map(|token| self.create_position_clause(target, token, false, &options));
            return Ok(combine_best(clauses.collect::<Result<_>>()?, 0.0));
        };
        let token = self.normalize_keyword(field_id, token)?;
        if is_prefix {
            return Ok(Query::Prefix {
                field_id,
                prefix: token,
            });
        }
        if let Some(query) = options.fuzziness.create_query(field_id, &token) {
            return self
                .count_expansions(options.fuzziness.max_expansions as usize)
                .map(|()| query);
        }
        if let Some(query) = self.create_exact_fuzzy_query(field_id, &token, options.fuzziness) {
            return Ok(query);
        }
        Ok(match self.is_text_field(field_id) {
            true => Query::Match {
                field_id,
                tokens: vec![token],
                minimum_match_count: 1,
            },
            false => Query::Terms {
                field_id,
                values: vec![Scalar::String(token)],
            },
        })
    }

    /// Returns the clause for `token` as the value of the field `name`. It is counted only if the type can hold it.
    fn create_value_clause(
        &mut self,
        name: &str,
        token: &str,
        is_prefix: bool,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Query> {
        if is_prefix && name != "_index" {
            return match options.is_lenient {
                true => Ok(Query::MatchNone),
                false => Err(Error::invalid_request(format!(
                    "a prefix needs a text or keyword field, but [{name}] is none"
                ))),
            };
        }
        let text = JsonValue::String(token.into());
        let kind = match is_prefix {
            true => MatchKind::BoolPrefix,
            false => MatchKind::Tokens,
        };
        let options = MatchOptions {
            fuzziness: options.fuzziness,
            is_lenient: options.is_lenient,
            ..MatchOptions::new(&text, kind)
        };
        match self.create_match_query(name, &options)? {
            Some(clause) => self.count_clauses(1).map(|()| clause),
            None => self
                .count_text_bytes(SKIPPED_TOKEN_BYTES)
                .map(|()| Query::MatchNone),
        }
    }

    /// Returns the clause that matches any path through `segment`.
    fn create_segment_clause(
        &mut self,
        target: Target<'_>,
        segment: &[Edge],
        is_prefix: bool,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Query> {
        // Without positions, a path needs all of its tokens.
        let has_positions = match target {
            Target::Field(field_id) => self.is_text_field(field_id),
            Target::Value(_) => false,
            Target::CrossFields { fields, .. } => !fields.is_empty(),
        };
        let mut alternatives = Vec::new();
        visit_paths(segment, true, &mut |path| {
            self.count_clauses(path.len() - 1)?;
            if path.len() > 1 && options.has_synonym_phrases && has_positions {
                alternatives.push(self.create_phrase(target, path, 0, is_prefix, options)?);
                return Ok(());
            }
            let clauses = (1..).zip(&path).map(|(length, (_, tokens))| {
                self.create_position_clause(
                    target,
                    tokens,
                    is_prefix && length == path.len(),
                    options,
                )
            });
            alternatives.push(combine_sum(
                clauses.collect::<Result<_>>()?,
                path.len() as u32,
            ));
            Ok(())
        })?;
        Ok(combine_sum(alternatives, 1))
    }

    fn create_graph_phrase(
        &mut self,
        target: Target<'_>,
        graph: &TokenGraph,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Query> {
        let is_prefix = options.kind == MatchKind::PhrasePrefix;
        // As in Lucene, the alternatives of a single position score as one term only if the text starts with them.
        let sums_paths = !is_prefix
            && match graph.has_side_paths {
                true => options.slop > 0,
                false => graph.edges.len() == 1 && graph.has_leading_gap(),
            };
        let mut phrases = Vec::new();
        visit_paths(&graph.edges, sums_paths, &mut |path| {
            if !phrases.is_empty() {
                self.count_clauses(path.iter().map(|(_, tokens)| tokens.len()).sum())?;
            }
            phrases.push(self.create_phrase(target, path, options.slop, is_prefix, options)?);
            Ok(())
        })?;
        Ok(match sums_paths {
            true => combine_sum(phrases, 1),
            false => combine_best(phrases, 0.0),
        })
    }

    fn create_phrase(
        &mut self,
        target: Target<'_>,
        path: Path,
        slop: u32,
        is_prefix: bool,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Query> {
        if let ([(_, tokens)], false) = (&path[..], is_prefix) {
            return self.create_position_clause(target, tokens, false, options);
        }
        let field_id = match target {
            Target::Field(field_id) if self.is_text_field(field_id) => field_id,
            Target::Field(_) | Target::Value(_) if options.is_lenient => {
                return Ok(Query::MatchNone);
            }
            Target::Field(field_id) => {
                return Err(create_phrase_error(&self.schema.get_field(field_id).name));
            }
            Target::Value(name) => return Err(create_phrase_error(name)),
            Target::CrossFields {
                other_fields: [(name, _), ..],
                ..
            } if !options.is_lenient => return Err(create_phrase_error(name)),
            Target::CrossFields {
                fields,
                tie_breaker,
                ..
            } => {
                self.count_clauses(path.len() * fields.len().saturating_sub(1))?;
                let phrases = fields.iter().map(|&(field_id, factor)| {
                    let phrase = self.create_phrase(
                        Target::Field(field_id),
                        path.clone(),
                        slop,
                        is_prefix,
                        options,
                    )?;
                    Ok(apply_boost(phrase, factor))
                });
                return Ok(combine_best(phrases.collect::<Result<_>>()?, tie_breaker));
            }
        };
        let max_expansions = options.fuzziness.max_expansions;
        if is_prefix {
            self.count_expansions(path.len() * max_expansions as usize)?;
            if let (0, Some((_, prefixes))) = (slop, path.last())
                && self.has_indexed_prefixes(field_id, prefixes)?
            {
                return Ok(Query::MultiPhrase(MultiPhraseQuery {
                    field_id,
                    positions: path,
                    slop,
                    prefix_expansions: Some(MultiPhraseQuery::ALL_COMPLETIONS),
                }));
            }
        }
        if slop > 0 || path.iter().any(|(_, tokens)| tokens.len() > 1) {
            return Ok(Query::MultiPhrase(MultiPhraseQuery {
                field_id,
                positions: path,
                slop,
                prefix_expansions: is_prefix.then_some(max_expansions),
            }));
        }
        let tokens = path
            .into_iter()
            .map(|(position, mut tokens)| (position, tokens.remove(0)))
            .collect();
        Ok(match is_prefix {
            true => Query::PhrasePrefix {
                field_id,
                tokens,
                max_expansions,
            },
            false => Query::Phrase { field_id, tokens },
        })
    }

    /// Returns whether the field's `index_prefixes` covers all `prefixes`. OpenSearch then applies no `max_expansions`.
    fn has_indexed_prefixes(&self, field_id: FieldId, prefixes: &[String]) -> Result<bool> {
        const KEY: &str = "index_prefixes";
        let definition = self.scope.and_then(|scope| scope.definition.as_ref());
        if !definition.is_some_and(|definition| definition.mappings_json.contains(KEY)) {
            return Ok(false);
        }
        let name = &self.schema.get_field(field_id).name;
        let options = self
            .find_mappings()?
            .and_then(|mappings| find_mapping(mappings, name)?.find_member(KEY));
        let Some(options @ JsonValue::Object(_)) = options else {
            return Ok(false);
        };
        let [min_length, max_length] =
            [("min_chars", 2), ("max_chars", 5)].map(|(key, default)| {
                (options.find_member(key))
                    .and_then(|value| value.get_scalar_text()?.parse().ok())
                    .unwrap_or(default)
            });
        Ok((prefixes.iter())
            .all(|prefix| (min_length..=max_length).contains(&prefix.encode_utf16().count())))
    }
}
