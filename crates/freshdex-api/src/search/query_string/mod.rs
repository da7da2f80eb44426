//! `query_string` and `simple_query_string`: their options, and the queries of the words that their syntaxes find.

mod lexer;
mod lucene;
mod simple;

use freshdex_core::json::JsonValue;
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::schema::FieldKind;
use freshdex_core::{Error, FieldId, Result};
use freshdex_text::PatternSyntax;

use super::fuzziness::Fuzziness;
use super::pattern_query::take_rewrite;
use super::query::{Options, QueryParser, apply_boost, parse_minimum_should_match};
use super::text_query::{FieldCombination, MatchKind, MatchOptions};
use crate::limits::check_limit;

const MAX_QUERY_STRING_BYTES: usize = 32_000;
const MAX_DEPTH: usize = 32;

/// Names with boosts.
type Fields<'f> = [(&'f str, f32)];

/// Builds the queries of the words, phrases and patterns of one query string.
struct ClauseBuilder<'p, 'a> {
    parser: &'p mut QueryParser<'a>,
    combination: FieldCombination,
    /// `default_operator: and`
    requires_all: bool,
    is_lenient: bool,
    analyzer: Option<&'p str>,
    quote_analyzer: Option<&'p str>,
    quote_field_suffix: Option<&'p str>,
    analyzes_prefixes: bool,
    has_synonym_phrases: bool,
    fuzziness: Fuzziness,
}

impl QueryParser<'_> {
    pub(super) fn parse_query_string(
        &mut self,
        mut options: Options<'_, '_>,
        is_simple: bool,
    ) -> Result<Query> {
        let text = options.take_required("query")?.expect_text("query")?;
        check_limit(
            "bytes in a query string",
            text.len(),
            MAX_QUERY_STRING_BYTES,
        )?;
        let default_patterns = self.list_default_fields();
        let listed_patterns = options
            .take_optional("fields")
            .map(JsonValue::list_elements);
        let default_field = if is_simple {
            None
        } else {
            options.take_optional("default_field")
        };
        let patterns = match (
            listed_patterns.filter(|patterns| !patterns.is_empty()),
            default_field,
        ) {
            (Some(_), Some(_)) => {
                return Err(Error::invalid_request(
                    "[query_string] has both [fields] and [default_field]",
                ));
            }
            (patterns, field) => patterns
                .or(field.map(std::slice::from_ref))
                .unwrap_or(&default_patterns),
        };
        let has_all_fields = patterns
            .iter()
            .any(|pattern| pattern.get_scalar_text() == Some("*"));
        let fuzzy_keys = [
            "fuzzy_prefix_length",
            "fuzzy_max_expansions",
            "fuzzy_transpositions",
        ];
        let mut builder = ClauseBuilder {
            parser: self,
            combination: FieldCombination {
                kind: MatchKind::Tokens,
                is_cross_fields: false,
                tie_breaker: 1.0,
            },
            requires_all: options
                .take_choice("default_operator", &[("or", false), ("and", true)])?
                == Some(true),
            is_lenient: options.take_flag("lenient")?.unwrap_or(has_all_fields),
            analyzer: options.take_text("analyzer")?,
            quote_analyzer: None,
            quote_field_suffix: options.take_text("quote_field_suffix")?,
            analyzes_prefixes: options.take_flag("analyze_wildcard")? == Some(true),
            has_synonym_phrases: options.take_flag("auto_generate_synonyms_phrase_query")?
                != Some(false),
            fuzziness: Fuzziness::AUTO.take_options(&mut options, fuzzy_keys)?,
        };
        let query = if is_simple {
            simple::parse_text(
                &mut builder,
                patterns,
                text,
                options.take_text("flags")?.unwrap_or("ALL"),
            )?
        } else {
            builder.combination = FieldCombination::take_from(&mut options)?;
            builder.quote_analyzer = options.take_text("quote_analyzer")?;
            take_rewrite(&mut options)?;
            options.take_hints(&["max_determinized_states"]);
            options.take_default("enable_position_increments", "true")?;
            options.take_default("escape", "false")?;
            lucene::parse_text(&mut builder, patterns, text, &mut options)?
        };
        let mut query = query.unwrap_or(Query::MatchNone);
        if let Some(minimum) = options.take_optional("minimum_should_match") {
            // Only `query_string` applies it below a boost.
            let mut root = &mut query;
            while !is_simple && matches!(root, Query::Boost { .. }) {
                root = root
                    .list_children_mut()
                    .next()
                    .expect("a boost has a child");
            }
            let (count, clause_count) = match root {
                Query::Bool(query) => (&mut query.minimum_should_match, query.should.len()),
                _ => (&mut 0, 0),
            };
            *count = parse_minimum_should_match(minimum, clause_count)?.max(*count);
        }
        merge_token_clauses(&mut query);
        options.finish_query(query)
    }
}

fn check_depth(depth: usize) -> Result<()> {
    check_limit("levels of a query string", depth, MAX_DEPTH)
}

/// Merges the clauses on one text field, so that the text index prunes among them.
fn merge_token_clauses(query: &mut Query) {
    query.list_children_mut().for_each(merge_token_clauses);
    let Query::Bool(bool_query) = query else {
        return;
    };
    let merge_list = |clauses: &mut Vec<Query>, requires_all: bool| {
        clauses.dedup_by(|next, previous| {
            let (
                Query::Match {
                    field_id,
                    tokens,
                    minimum_match_count,
                },
                Query::Match {
                    field_id: next_id,
                    tokens: next_tokens,
                    minimum_match_count: next_count,
                },
            ) = (previous, next)
            else {
                return false;
            };
            let count_required =
                |tokens: &[String]| if requires_all { tokens.len() as u32 } else { 1 };
            let is_merged = field_id == next_id
                && *minimum_match_count == count_required(tokens)
                && *next_count == count_required(next_tokens);
            if is_merged {
                tokens.append(next_tokens);
                *minimum_match_count = count_required(tokens);
            }
            is_merged
        })
    };
    merge_list(&mut bool_query.must, true);
    if bool_query.minimum_should_match <= 1 {
        merge_list(&mut bool_query.should, false);
    }
    if let ([clause], [], 0) | ([], [clause], 1) = (
        &mut bool_query.must[..],
        &mut bool_query.should[..],
        bool_query.minimum_should_match,
    ) && bool_query.must_not.is_empty()
        && bool_query.filter.is_empty()
    {
        *query = std::mem::replace(clause, Query::MatchNone);
    }
}

impl<'a> ClauseBuilder<'_, 'a> {
    /// Returns `None` if `text` has no token in any field.
    fn match_text(
        &mut self,
        fields: &Fields<'_>,
        text: &str,
        combination: FieldCombination,
        slop: u32,
        analyzer: Option<&str>,
    ) -> Result<Option<Query>> {
        let text = JsonValue::String(text.into());
        let options = MatchOptions {
            analyzer,
            slop,
            has_synonym_phrases: self.has_synonym_phrases,
            requires_all_tokens: self.requires_all,
            is_lenient: self.is_lenient,
            keeps_lucene_clauses: true,
            ..MatchOptions::new(&text, combination.kind)
        };
        let is_analyzed = match analyzer {
            Some(_) => (fields.iter()).any(|field| self.parser.is_mapped_field(field.0)),
            None => self.list_text_fields(fields).is_some(),
        };
        let mut searched_fields = Vec::with_capacity(fields.len());
        for &(name, factor) in fields {
            // The clause of an unmapped field matches nothing, but would keep a stop word from being omitted.
            match is_analyzed && !self.parser.is_mapped_field(name) {
                true => drop(self.parser.create_multi_match(
                    &[(name, factor)],
                    &options,
                    combination,
                )?),
                false => searched_fields.push((name, factor)),
            }
        }
        let query = self
            .parser
            .create_multi_match(&searched_fields, &options, combination)?
            .unwrap_or(Query::MatchNone);
        let is_omitted = is_analyzed
            && query == Query::MatchNone
            && match analyzer {
                // A token that no field's type can hold also matches nothing.
                Some(name) => (self
                    .parser
                    .schema
                    .find_analyzer(name)?
                    .list_tokens(text.expect_text("query")?)?)
                .is_empty(),
                None => true,
            };
        Ok((!is_omitted).then_some(query))
    }

    /// Returns the mapped ones of `fields`, if there are some and all are text. Only then can their own analyzers remove a clause.
    fn list_text_fields(&self, fields: &Fields<'_>) -> Option<Vec<FieldId>> {
        let schema = self.parser.schema;
        let mapped_fields = (fields.iter()).filter(|field| self.parser.is_mapped_field(field.0));
        let field_ids: Vec<_> = mapped_fields
            .map(|field| {
                schema
                    .find_field(field.0)
                    .filter(|&id| self.parser.is_text_field(id))
            })
            .collect::<Option<_>>()?;
        (!field_ids.is_empty()).then_some(field_ids)
    }

    /// `slop` applies if the `type` is a phrase.
    fn match_words(&mut self, fields: &Fields<'_>, text: &str, slop: u32) -> Result<Option<Query>> {
        self.match_text(fields, text, self.combination, slop, self.analyzer)
    }

    fn match_phrase(
        &mut self,
        fields: &Fields<'_>,
        text: &str,
        slop: u32,
        tie_breaker: f32,
    ) -> Result<Option<Query>> {
        let schema = self.parser.schema;
        let fields = Vec::from_iter(fields.iter().map(|&(name, factor)| {
            let field_id = self
                .quote_field_suffix
                .and_then(|suffix| schema.find_field(&format!("{name}{suffix}")));
            (
                field_id.map_or(name, |field_id| &schema.get_field(field_id).name),
                factor,
            )
        }));
        self.match_text(
            &fields,
            text,
            FieldCombination {
                kind: MatchKind::Phrase,
                is_cross_fields: false,
                tie_breaker,
            },
            slop,
            self.quote_analyzer.or(self.analyzer),
        )
    }

    fn match_existence(&mut self, name: &str) -> Result<Query> {
        let options = JsonValue::Object(vec![("field".into(), JsonValue::String(name.into()))]);
        self.parser.parse_exists(Options::new("exists", &options)?)
    }

    /// Returns the query for `*`. Unlike in `exists`, the name of an object stands for no field.
    fn match_any_value(&mut self, fields: &Fields<'_>) -> Result<Option<Query>> {
        self.match_each_field(fields, |this, name| {
            match this.parser.schema.find_field(name) {
                Some(_) => this.match_existence(name),
                None => Ok(Query::MatchNone),
            }
        })
    }

    /// A lenient query skips the fields that are not strings if `create_query` fails for them.
    fn match_each_field(
        &mut self,
        fields: &Fields<'_>,
        create_query: impl Fn(&mut Self, &str) -> Result<Query>,
    ) -> Result<Option<Query>> {
        self.parser.count_clauses(fields.len())?;
        let mut queries = Vec::new();
        for &(name, factor) in fields {
            let kind = self.parser.find_searchable_field(name)?.1.kind;
            let earlier_operand = self.parser.ambiguous_operand.clone();
            let query = create_query(self, name);
            if self.is_lenient {
                self.parser.ambiguous_operand = earlier_operand;
            }
            match query {
                Err(_)
                    if self.is_lenient
                        && !matches!(kind, FieldKind::Text { .. } | FieldKind::Keyword { .. }) =>
                {
                    // As in Lucene, the field still has a clause, so a minimum does not apply to that of another one.
                    queries.push(Query::MatchNone)
                }
                query => queries.push(apply_boost(query?, factor)),
            }
        }
        Ok(Some(self.combination.combine_queries(queries)))
    }

    fn choose_analyzer(&self, field_id: FieldId) -> Result<freshdex_analysis::TextAnalyzer> {
        let schema = self.parser.schema;
        self.analyzer.map_or_else(
            || schema.get_search_analyzer(schema.get_field(field_id), false),
            |name| schema.find_analyzer(name),
        )
    }

    /// The `normalizer` of a keyword also applies after the `analyzer` of the query.
    fn normalize_text(&mut self, field_id: FieldId, text: &str) -> Result<String> {
        let text = self.choose_analyzer(field_id)?.normalize_text(text)?;
        match self.analyzer {
            Some(_) => self.parser.normalize_keyword(field_id, &text),
            None => Ok(text.into_owned()),
        }
    }

    /// Like [`Self::match_each_field`], for a query on `text` that each field's analyzer has normalized.
    fn match_normalized(
        &mut self,
        fields: &Fields<'_>,
        text: &str,
        create_query: impl Fn(&mut QueryParser<'a>, &str, FieldId, &str) -> Result<Query>,
    ) -> Result<Option<Query>> {
        self.match_each_field(fields, |this, name| {
            let (field_id, _) = this.parser.find_string_field(name, "query_string")?;
            let text = this.normalize_text(field_id, text)?;
            create_query(this.parser, name, field_id, &text)
        })
    }

    fn match_fuzzy(
        &mut self,
        fields: &Fields<'_>,
        text: &str,
        fuzziness: Fuzziness,
    ) -> Result<Option<Query>> {
        self.match_normalized(fields, text, |parser, name, field_id, text| {
            parser.create_fuzzy_query(name, field_id, text, fuzziness)
        })
    }

    fn match_regex(&mut self, fields: &Fields<'_>, pattern: &str) -> Result<Option<Query>> {
        self.match_normalized(fields, pattern, |parser, _, field_id, pattern| {
            parser.create_pattern_query(field_id, pattern, |pattern| {
                PatternSyntax::default().translate_regex(pattern)
            })
        })
    }

    /// Each bound has its key in a `range` query.
    fn match_range(
        &mut self,
        fields: &Fields<'_>,
        bounds: &[(&str, String)],
    ) -> Result<Option<Query>> {
        self.match_each_field(fields, |this, name| {
            let (field_id, field) = this.parser.find_searchable_field(name)?;
            let mut members = Vec::new();
            for (key, bound) in bounds {
                let bound = match field.kind {
                    FieldKind::Text { .. } => {
                        this.choose_analyzer(field_id)?.normalize_text(bound)?
                    }
                    _ => bound.into(),
                };
                members.push(((*key).into(), JsonValue::String(bound)));
            }
            let body = JsonValue::Object(vec![(name.into(), JsonValue::Object(members))]);
            this.parser.parse_range(&body)
        })
    }

    fn match_wildcard(&mut self, fields: &Fields<'_>, pattern: &str) -> Result<Option<Query>> {
        self.match_each_field(fields, |this, name| {
            let (field_id, _) = this.parser.find_string_field(name, "query_string")?;
            let analyzer = this.choose_analyzer(field_id)?;
            this.parser.create_wildcard_query(
                field_id,
                pattern,
                PatternSyntax::default(),
                |_, part| Ok(analyzer.normalize_text(part)?.into_owned()),
            )
        })
    }

    /// Like [`Self::match_prefix`], but as in `query_string`, a prefix without a token in any field is omitted, and
    /// no analyzer applies to a keyword.
    fn match_optional_prefix(&mut self, fields: &Fields<'_>, text: &str) -> Result<Option<Query>> {
        let query = self.match_each_field(fields, |this, name| {
            let (field_id, _) = this.parser.find_string_field(name, "query_string")?;
            if this.analyzer.is_none() || this.parser.is_text_field(field_id) {
                return this.match_field_prefix(name, text);
            }
            let prefix = this.parser.normalize_keyword(field_id, text)?;
            Ok(this.parser.create_prefix_query(field_id, &prefix))
        })?;
        let field_ids = self.list_text_fields(fields);
        let Some(field_ids) = field_ids.filter(|_| self.analyzes_prefixes) else {
            return Ok(query);
        };
        for field_id in field_ids {
            if !self
                .choose_analyzer(field_id)?
                .list_tokens(text)?
                .is_empty()
            {
                return Ok(query);
            }
        }
        Ok(None)
    }

    fn match_prefix(&mut self, fields: &Fields<'_>, text: &str) -> Result<Option<Query>> {
        self.match_each_field(fields, |this, name| this.match_field_prefix(name, text))
    }

    fn match_field_prefix(&mut self, name: &str, text: &str) -> Result<Query> {
        let (field_id, _) = self.parser.find_string_field(name, "query_string")?;
        if !self.analyzes_prefixes {
            let prefix = self.normalize_text(field_id, text)?;
            return Ok(self.parser.create_prefix_query(field_id, &prefix));
        }
        let tokens = self.choose_analyzer(field_id)?.list_tokens(text)?;
        self.parser.count_clauses(tokens.len())?;
        let last_position = tokens.last().map(|token| token.position);
        let mut clauses = Vec::new();
        for alternatives in tokens.chunk_by(|left, right| left.position == right.position) {
            let queries =
                alternatives
                    .iter()
                    .map(|token| match Some(token.position) == last_position {
                        true => Ok(Query::Prefix {
                            field_id,
                            prefix: token.text.clone(),
                        }),
                        false => self.parser.create_term_query(
                            name,
                            &JsonValue::String(token.text.as_str().into()),
                        ),
                    });
            clauses.push(combine_clauses(queries.collect::<Result<_>>()?, false));
        }
        // Lucene nests the alternatives of a single position too, so a minimum counts them as one clause.
        Ok(match tokens.len() {
            0 | 1 => combine_clauses(clauses, self.requires_all),
            _ => create_boolean_query(clauses, self.requires_all),
        })
    }
}

fn combine_clauses(mut clauses: Vec<Query>, requires_all: bool) -> Query {
    match clauses.len() {
        0 | 1 => clauses.pop().unwrap_or(Query::MatchNone),
        _ => create_boolean_query(clauses, requires_all),
    }
}

fn create_boolean_query(clauses: Vec<Query>, requires_all: bool) -> Query {
    Query::Bool(match requires_all {
        true => BoolQuery {
            must: clauses,
            ..BoolQuery::default()
        },
        false => BoolQuery {
            should: clauses,
            minimum_should_match: 1,
            ..BoolQuery::default()
        },
    })
}
