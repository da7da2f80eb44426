//! Lucene's query syntax. Its operators have no precedence: each only makes its neighbors required or optional.

use freshdex_core::Result;
use freshdex_core::json::JsonValue;
use freshdex_core::query::{BoolQuery, Query};

use super::lexer::Token::{self, *};
use super::lexer::{create_syntax_error, decode_escapes, list_tokens, split_unescaped};
use super::{ClauseBuilder, Fields, check_depth};
use crate::search::query::{Options, apply_boost, parse_boost, parse_tie_breaker};

#[derive(Clone, Copy, PartialEq)]
enum Occurrence {
    Optional,
    Required,
    Prohibited,
}

struct Parser<'s, 'p, 'a> {
    builder: &'s mut ClauseBuilder<'p, 'a>,
    tokens: &'s [Token<'s>],
    default_patterns: &'s [JsonValue<'s>],
    /// Resolved on first use, so that a query that names its fields does not count as a search of all.
    default_fields: Option<Vec<(&'s str, f32)>>,
    /// Whether a text without a field name can be a comparison such as `>5`. As in OpenSearch, it cannot with `fields`.
    has_default_field: bool,
    allows_leading_wildcard: bool,
    phrase_slop: u32,
    phrase_tie_breaker: f32,
}

/// Returns `None` if `text` has no token.
pub(super) fn parse_text(
    builder: &mut ClauseBuilder<'_, '_>,
    default_patterns: &[JsonValue<'_>],
    text: &str,
    options: &mut Options<'_, '_>,
) -> Result<Option<Query>> {
    let has_fields =
        (options.take_optional("fields")).is_some_and(|fields| !fields.list_elements().is_empty());
    let has_default_field = options.take_optional("default_field").is_some()
        || !has_fields && default_patterns == [JsonValue::String("*".into())];
    let mut parser = Parser {
        has_default_field,
        builder,
        tokens: &list_tokens(text)?,
        default_patterns,
        default_fields: None,
        allows_leading_wildcard: options.take_flag("allow_leading_wildcard")? != Some(false),
        phrase_slop: options
            .take_integer("phrase_slop", 0..=i32::MAX as u32)?
            .unwrap_or(0),
        phrase_tie_breaker: parse_tie_breaker(options, 0.0)?,
    };
    if parser.tokens.is_empty() {
        return Ok(None);
    }
    let query = parser.parse_clauses(None, 0)?;
    match parser.tokens {
        [] => Ok(query),
        _ => Err(create_syntax_error("a [)] closes no group")),
    }
}

/// Returns one clause per position of the analyzed text of one field.
fn split_positions(query: Query) -> Vec<Query> {
    match query {
        Query::Bool(query) => [query.must, query.should].into_iter().flatten().collect(),
        query => vec![query],
    }
}

impl<'s> Parser<'s, '_, '_> {
    fn take_token(&mut self, expected: &[Token<'_>]) -> Option<Token<'s>> {
        self.tokens
            .first()
            .filter(|token| expected.contains(token))?;
        self.tokens.split_off_first().copied()
    }

    /// Takes two or more words to which no operator applies. They are analyzed together, so a synonym can span them.
    fn take_words(&mut self) -> Option<String> {
        let mut words = Vec::new();
        while let [Word(word), rest @ ..] = &self.tokens[words.len()..]
            && !matches!(
                rest,
                [
                    Colon | Wildcard("*") | Distance(_) | Boost(_) | And | Or,
                    ..
                ]
            )
        {
            words.push(*word);
        }
        (words.len() > 1).then(|| {
            self.tokens = &self.tokens[words.len()..];
            words.join(" ")
        })
    }

    fn parse_clauses(&mut self, field: Option<&str>, depth: usize) -> Result<Option<Query>> {
        use Occurrence::*;
        check_depth(depth)?;
        let requires_all = self.builder.requires_all;
        let default_occurrence = if requires_all { Required } else { Optional };
        let mut clauses = Vec::<(Occurrence, Query)>::new();
        let initial_token_count = self.tokens.len();
        let mut is_first_plain = false;
        while self.tokens.len() == initial_token_count || !matches!(self.tokens, [] | [Close, ..]) {
            let is_first = self.tokens.len() == initial_token_count;
            if let Some(text) = self.take_words() {
                // As in OpenSearch, all of the words are the bound of a comparison.
                let query = self.create_leaf(field, Word(&text), None)?;
                // Lucene does not split the only clause of a group.
                if is_first && matches!(self.tokens, [] | [Close, ..]) {
                    return Ok(query);
                }
                is_first_plain |= is_first && query.is_some();
                clauses.extend(
                    query
                        .into_iter()
                        .flat_map(split_positions)
                        .map(|query| (default_occurrence, query)),
                );
                continue;
            }
            let conjunction = if is_first {
                None
            } else {
                self.take_token(&[And, Or])
            };
            let modifier = self.take_token(&[Plus, Not]);
            let query = self.parse_clause(field, depth)?;
            is_first_plain |= is_first && modifier.is_none() && query.is_some();
            match (clauses.last_mut(), conjunction) {
                (Some((previous @ Optional, _)), Some(And)) => *previous = Required,
                (Some((previous @ Required, _)), Some(Or)) if requires_all => *previous = Optional,
                _ => {}
            }
            let occurrence = match (modifier, conjunction) {
                (Some(Not), _) => Prohibited,
                (_, Some(Or)) if requires_all => Optional,
                (Some(Plus), _) | (_, Some(And)) => Required,
                _ => default_occurrence,
            };
            clauses.extend(query.map(|query| (occurrence, query)));
        }
        if clauses.len() <= usize::from(is_first_plain) {
            return Ok(clauses.pop().map(|(_, query)| query));
        }
        let mut query = BoolQuery::default();
        for (occurrence, clause) in clauses {
            match occurrence {
                Optional => query.should.push(clause),
                Required => query.must.push(clause),
                Prohibited => query.must_not.push(clause),
            }
        }
        query.minimum_should_match = (query.must.is_empty() && !query.should.is_empty()).into();
        Ok(Some(Query::Bool(query)))
    }

    fn parse_clause(&mut self, field: Option<&str>, depth: usize) -> Result<Option<Query>> {
        let mut own_field = None;
        if let [Word(name) | Wildcard(name @ "*"), Colon, rest @ ..] = self.tokens {
            (own_field, self.tokens) = (Some(decode_escapes(name)), rest);
        }
        let field = own_field.as_deref().or(field);
        let token = *self
            .tokens
            .split_off_first()
            .ok_or_else(|| create_syntax_error("it ends where a term is expected"))?;
        let mut query = None;
        if token == Open {
            query = self.parse_clauses(field, depth + 1)?;
            self.take_token(&[Close])
                .ok_or_else(|| create_syntax_error("a [(] is not closed"))?;
        }
        let (mut factor, mut distance) = (None, None);
        loop {
            match self.tokens {
                [Boost(text), ..] if factor.is_none() => {
                    factor = Some(parse_boost(&JsonValue::String((*text).into()))?)
                }
                [Distance(text), ..] if distance.is_none() && !matches!(token, Open | Range(_)) => {
                    distance = Some(*text)
                }
                _ => break,
            }
            self.tokens = &self.tokens[1..];
        }
        if token != Open {
            query = self.create_leaf(field, token, distance)?;
        }
        Ok(query.map(|query| apply_boost(query, factor.unwrap_or(1.0))))
    }

    fn search_fields(
        &mut self,
        field: Option<&str>,
        search: impl FnOnce(&mut ClauseBuilder<'_, '_>, &Fields<'_>) -> Result<Option<Query>>,
    ) -> Result<Option<Query>> {
        if let Some(pattern) = field {
            let patterns = [JsonValue::String(pattern.into())];
            let fields = self.builder.parser.expand_field_patterns(&patterns)?;
            return search(self.builder, &fields);
        }
        let fields = match &self.default_fields {
            Some(fields) => fields,
            None => self.default_fields.insert(
                self.builder
                    .parser
                    .expand_field_patterns(self.default_patterns)?,
            ),
        };
        search(self.builder, fields)
    }

    fn match_existence(&mut self, name: &str) -> Result<Option<Query>> {
        self.builder.parser.count_clauses(1)?;
        self.builder.match_existence(name).map(Some)
    }

    /// Each bound has its key in a `range` query.
    fn match_range<'b>(
        &mut self,
        field: Option<&str>,
        bounds: impl IntoIterator<Item = (&'b str, &'b str)>,
    ) -> Result<Option<Query>> {
        let bounds = Vec::from_iter(
            bounds
                .into_iter()
                .map(|(key, bound)| (key, decode_escapes(bound))),
        );
        self.search_fields(field, |builder, fields| {
            builder.match_range(fields, &bounds)
        })
    }

    /// Returns the name or the pattern of the fields of a clause, unless there are several or it has a boost.
    fn find_only_field<'f>(&self, field: Option<&'f str>) -> Option<&'f str>
    where
        's: 'f,
    {
        field.or(match self.default_patterns {
            [pattern] => pattern
                .get_scalar_text()
                .filter(|pattern| !pattern.contains('^')),
            _ => None,
        })
    }

    /// Returns the bound of a comparison such as `>5`, with its key in a `range` query.
    fn find_comparison<'t>(
        &self,
        field: Option<&str>,
        text: &'t str,
    ) -> Option<(&'static str, &'t str)> {
        (self.find_only_field(field)).filter(|_| field.is_some() || self.has_default_field)?;
        let operators = [(">=", "gte"), ("<=", "lte"), (">", "gt"), ("<", "lt")];
        operators.into_iter().find_map(|(operator, key)| {
            Some((
                key,
                text.strip_prefix(operator)
                    .filter(|bound| !bound.is_empty())?,
            ))
        })
    }

    fn create_leaf(
        &mut self,
        field: Option<&str>,
        token: Token<'_>,
        distance: Option<&str>,
    ) -> Result<Option<Query>> {
        // As in OpenSearch, `fields` are expanded first, so that none of them stands for an object or for every row.
        let only_field = (self.find_only_field(field)).filter(|&name| {
            field.is_some() || self.has_default_field || matches!(name, "_id" | "_index")
        });
        match (token, distance) {
            (Word(text), Some(distance)) => {
                let fuzziness = match distance {
                    "" => self.builder.fuzziness,
                    _ => self
                        .builder
                        .fuzziness
                        .with_edits(&JsonValue::String(distance.into()))?,
                };
                self.search_fields(field, |builder, fields| {
                    builder.match_fuzzy(fields, &decode_escapes(text), fuzziness)
                })
            }
            (Word(name) | Phrase(name), _) if field == Some("_exists_") => {
                self.match_existence(&decode_escapes(name))
            }
            (Word(text), _) if let Some(bound) = self.find_comparison(field, text) => {
                self.match_range(field, [bound])
            }
            (Word(text), _) => {
                let slop = self.phrase_slop;
                self.search_fields(field, |builder, fields| {
                    builder.match_words(fields, &decode_escapes(text), slop)
                })
            }
            (Phrase(text), _) => {
                let slop = distance
                    .and_then(|text| text.parse::<f32>().ok())
                    .map_or(self.phrase_slop, |slop| slop as u32);
                let tie_breaker = self.phrase_tie_breaker;
                self.search_fields(field, |builder, fields| {
                    builder.match_phrase(fields, &decode_escapes(text), slop, tie_breaker)
                })
            }
            (Wildcard("*"), _) if only_field == Some("*") => self
                .builder
                .parser
                .count_clauses(1)
                .map(|()| Some(Query::MatchAll)),
            (Wildcard("*"), _) if let Some(name) = only_field => self.match_existence(name),
            (Wildcard("*"), _) => {
                self.search_fields(field, |builder, fields| builder.match_any_value(fields))
            }
            (Wildcard(pattern), _) => {
                match split_unescaped(pattern, |character| "*?".contains(character)) {
                    ("", _) if !self.allows_leading_wildcard => Err(create_syntax_error(
                        "a leading wildcard needs [allow_leading_wildcard]",
                    )),
                    (prefix, "*") if !prefix.is_empty() => {
                        self.search_fields(field, |builder, fields| {
                            builder.match_optional_prefix(fields, &decode_escapes(prefix))
                        })
                    }
                    _ => self.search_fields(field, |builder, fields| {
                        builder.match_wildcard(fields, pattern)
                    }),
                }
            }
            (Regex(pattern), _) => self.search_fields(field, |builder, fields| {
                builder.match_regex(fields, pattern)
            }),
            (Range(bounds), _) => {
                let bounds = bounds.into_iter().zip([["gt", "gte"], ["lt", "lte"]]);
                self.match_range(
                    field,
                    bounds.filter_map(|((bound, is_inclusive), keys)| {
                        Some((keys[usize::from(is_inclusive)], bound?))
                    }),
                )
            }
            _ => Err(create_syntax_error(&format!(
                "a term is expected, but the operator [{token:?}] follows"
            ))),
        }
    }
}
