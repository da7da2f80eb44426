//! Parses the full-text queries: `match`, `match_phrase` and `multi_match`.

use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::Query;
use freshdex_core::schema::{Analyzer, FieldKind};
use freshdex_core::source_filter::matches_wildcard;
use freshdex_core::{Error, FieldId, Result};

use super::query::{
    Options, QueryParser, apply_boost, expect_pattern, expect_single_member, is_searchable,
    parse_boost, parse_minimum_should_match, parse_tie_breaker,
};
use crate::limits::MAX_CLAUSE_COUNT;
use crate::metrics::RequestClass;

/// What the full-text queries have in common.
struct MatchOptions<'v, 'a> {
    text: &'v JsonValue<'a>,
    is_phrase: bool,
    requires_all_tokens: bool,
    minimum_should_match: Option<&'v JsonValue<'a>>,
    /// `zero_terms_query: all`.
    matches_all_without_tokens: bool,
    /// Text that is not a value of a numeric, date or boolean field matches nothing instead of failing.
    is_lenient: bool,
}

impl<'v, 'a> MatchOptions<'v, 'a> {
    fn take_from(
        options: &mut Options<'v, 'a>,
        text: &'v JsonValue<'a>,
        is_phrase: bool,
    ) -> Result<Self> {
        text.expect_text("query")?;
        options.take_default("slop", "0")?;
        options.take_default("fuzziness", "0")?;
        // Generated clients send these by default. They apply only to fuzziness and synonyms.
        options.take_hints(&[
            "prefix_length",
            "max_expansions",
            "fuzzy_transpositions",
            "auto_generate_synonyms_phrase_query",
        ]);
        let mut take_choice = |key, default: &str, alternative: &str| match options
            .take_optional(key)
        {
            Some(value) if value.expect_text(key)?.eq_ignore_ascii_case(alternative) => Ok(true),
            Some(value) if !value.expect_text(key)?.eq_ignore_ascii_case(default) => {
                Err(value.create_type_error(key, &format!("{default} or {alternative}")))
            }
            _ => Ok(false),
        };
        Ok(Self {
            text,
            is_phrase,
            requires_all_tokens: take_choice("operator", "or", "and")?,
            matches_all_without_tokens: take_choice("zero_terms_query", "none", "all")?,
            is_lenient: take_choice("lenient", "false", "true")?,
            minimum_should_match: options.take_optional("minimum_should_match"),
        })
    }
}

impl QueryParser<'_> {
    /// `query_type` is `match` or `match_phrase`.
    pub(super) fn parse_match(&mut self, query_type: &str, body: &JsonValue<'_>) -> Result<Query> {
        let (name, body) = expect_single_member(body, query_type)?;
        let (mut options, text) = Options::with_main_value(query_type, "query", body)?;
        let match_options =
            MatchOptions::take_from(&mut options, text, query_type == "match_phrase")?;
        let query = self.create_match_query(name, &match_options)?;
        options.finish_query(query.unwrap_or(Query::MatchNone))
    }

    pub(super) fn parse_multi_match(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let (is_phrase, default_tie_breaker) = match options
            .take_optional("type")
            .map(|value| value.expect_text("type"))
            .transpose()?
        {
            None | Some("best_fields") => (false, 0.0),
            Some("most_fields") => (false, 1.0),
            Some("phrase") => (true, 0.0),
            Some(other) => {
                return Err(create_unsupported_error(
                    &format!("type: {other}"),
                    "multi_match",
                ));
            }
        };
        let text = options.take_required("query")?;
        let mut match_options = MatchOptions::take_from(&mut options, text, is_phrase)?;
        let all_fields = [JsonValue::String("*".into())];
        let patterns = options
            .take_optional("fields")
            .map(JsonValue::list_elements);
        let patterns = patterns
            .filter(|patterns| !patterns.is_empty())
            .unwrap_or(&all_fields);
        self.count_clauses(patterns.len())?;
        let is_leniency_explicit = options.take_optional("lenient").is_some();
        let mut factors_by_name = Vec::<(&str, f32)>::new();
        for pattern in patterns {
            let pattern = expect_pattern(pattern, "fields")?;
            let (pattern, factor) = match pattern.split_once('^') {
                Some((pattern, boost)) => (pattern, parse_boost(&JsonValue::Number(boost))?),
                None => (pattern, 1.0),
            };
            match_options.is_lenient |= pattern == "*" && !is_leniency_explicit;
            let mut add_field = |name| match factors_by_name
                .iter_mut()
                .find(|(existing, _)| *existing == name)
            {
                Some((_, existing_factor)) => *existing_factor *= factor,
                None => factors_by_name.push((name, factor)),
            };
            if pattern.contains('*') {
                let fields = self
                    .schema
                    .fields
                    .iter()
                    .filter(|field| matches_wildcard(pattern, &field.name));
                let fields = fields.filter(|field| {
                    is_searchable(field) && !matches!(field.kind, FieldKind::Vector { .. })
                });
                let mut names = fields.map(|field| field.name.as_str()).peekable();
                if names.peek().is_none()
                    && self.schema.choose_placeholder(pattern, "keyword").is_some()
                {
                    add_field(pattern);
                }
                names.for_each(add_field);
            } else {
                add_field(pattern);
            }
        }
        if factors_by_name.is_empty() {
            return Err(Error::invalid_request(format!(
                "field {:.300} of [multi_match] is not in the mapping, or is not searchable",
                JsonValue::Array(patterns.to_vec())
            )));
        }
        let mut queries = Vec::with_capacity(factors_by_name.len());
        let mut has_searched_field = false;
        for (name, factor) in factors_by_name {
            self.count_clauses(1)?;
            let query = self.create_match_query(name, &match_options)?;
            has_searched_field |= query.is_some();
            let query = query.filter(|query| !matches!(query, Query::MatchNone));
            queries.extend(query.map(|query| apply_boost(query, factor.min(f32::MAX))));
        }
        if !has_searched_field && !is_leniency_explicit {
            return Err(Error::invalid_request(format!(
                "[multi_match] finds no field in the mapping whose type can hold {text:.100}"
            )));
        }
        let tie_breaker = parse_tie_breaker(&mut options, default_tie_breaker)?;
        options.finish_query(match queries.len() {
            0 | 1 => queries.pop().unwrap_or(Query::MatchNone),
            _ => Query::DisjunctionMax {
                queries,
                tie_breaker,
            },
        })
    }

    /// Returns `None` if a lenient query has a text that the field's type cannot hold.
    fn create_match_query(
        &mut self,
        name: &str,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Option<Query>> {
        if name == "_id" {
            return self.create_term_query(name, options.text).map(Some);
        }
        let (field_id, field) = self.find_searchable_field(name)?;
        if let FieldKind::Text { analyzer } = field.kind {
            return self
                .create_text_query(field_id, analyzer, options)
                .map(Some);
        }
        match self.create_term_query(name, options.text) {
            Err(_) if options.is_lenient => Ok(None),
            query => query.map(Some),
        }
    }

    fn create_text_query(
        &mut self,
        field_id: FieldId,
        analyzer: Analyzer,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Query> {
        self.raise_class(RequestClass::Keyword);
        let mut tokens = Vec::new();
        freshdex_text::analyze(
            analyzer,
            options.text.expect_text("query")?,
            |position, token| {
                if tokens.len() <= MAX_CLAUSE_COUNT {
                    tokens.push((position, token.to_owned()));
                }
            },
        );
        self.count_clauses(tokens.len())?;
        let minimum_match_count = match (tokens.first(), options.minimum_should_match) {
            (None, _) => {
                return Ok(if options.matches_all_without_tokens {
                    Query::MatchAll
                } else {
                    Query::MatchNone
                });
            }
            _ if tokens.len() == 1 => 1,
            (Some(&(first_position, _)), _) if options.is_phrase => {
                tokens
                    .iter_mut()
                    .for_each(|(position, _)| *position -= first_position);
                return Ok(Query::Phrase { field_id, tokens });
            }
            _ if options.requires_all_tokens => tokens.len() as u32,
            (_, Some(value)) => parse_minimum_should_match(value, tokens.len())?.max(1),
            (_, None) => 1,
        };
        if minimum_match_count as usize > tokens.len() {
            return Ok(Query::MatchNone);
        }
        Ok(Query::Match {
            field_id,
            tokens: tokens.into_iter().map(|(_, token)| token).collect(),
            minimum_match_count,
        })
    }
}
