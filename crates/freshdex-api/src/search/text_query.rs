//! Parses the full-text queries: `match`, its phrase and prefix forms, and `multi_match`.

use freshdex_analysis::{Analyzer, TextAnalyzer};
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::source_filter::matches_wildcard;
use freshdex_core::{Error, FieldId, Result};

use super::analyzed_query::Target;
use super::fields::find_mapping;
use super::fuzziness::Fuzziness;
use super::query::{
    Options, QueryParser, apply_boost, check_field_name, expect_pattern, expect_single_member,
    is_searchable, parse_boost, parse_minimum_should_match, parse_tie_breaker,
};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum MatchKind {
    Tokens,
    /// The last token is a prefix.
    BoolPrefix,
    Phrase,
    PhrasePrefix,
}

impl MatchKind {
    pub fn is_phrase(self) -> bool {
        matches!(self, Self::Phrase | Self::PhrasePrefix)
    }
}

/// The `type` and the `tie_breaker` of a search of several fields.
#[derive(Clone, Copy)]
pub(super) struct FieldCombination {
    pub kind: MatchKind,
    pub is_cross_fields: bool,
    pub tie_breaker: f32,
}

impl FieldCombination {
    pub fn take_from(options: &mut Options<'_, '_>) -> Result<Self> {
        let type_name = options
            .take_optional("type")
            .map(|value| value.expect_text("type"))
            .transpose()?;
        let is_cross_fields = type_name == Some("cross_fields");
        let (kind, default_tie_breaker) = match type_name {
            None | Some("best_fields" | "cross_fields") => (MatchKind::Tokens, 0.0),
            Some("most_fields") => (MatchKind::Tokens, 1.0),
            Some("bool_prefix") => (MatchKind::BoolPrefix, 1.0),
            Some("phrase") => (MatchKind::Phrase, 0.0),
            Some("phrase_prefix") => (MatchKind::PhrasePrefix, 0.0),
            Some(other) => {
                return Err(create_unsupported_error(
                    &format!("type: {other}"),
                    "multi_match",
                ));
            }
        };
        Ok(Self {
            kind,
            is_cross_fields,
            tie_breaker: parse_tie_breaker(options, default_tie_breaker)?,
        })
    }

    pub fn combine_queries(self, mut queries: Vec<Query>) -> Query {
        match queries.len() {
            0 | 1 => queries.pop().unwrap_or(Query::MatchNone),
            _ => Query::DisjunctionMax {
                queries,
                tie_breaker: self.tie_breaker,
            },
        }
    }
}

/// Fields that are searched like one, with their boosts.
struct FieldGroup<'n> {
    analyzer_name: &'n str,
    analyzer: TextAnalyzer,
    fields: Vec<(FieldId, f32)>,
    /// Those that are not text. Only the `analyzer` of a query applies to them.
    other_fields: Vec<(&'n str, f32)>,
}

/// What the full-text queries have in common.
pub(super) struct MatchOptions<'v, 'a> {
    pub text: &'v JsonValue<'a>,
    pub kind: MatchKind,
    /// Replaces the search analyzer of a field of any type.
    pub analyzer: Option<&'v str>,
    pub slop: u32,
    /// `auto_generate_synonyms_phrase_query`.
    pub has_synonym_phrases: bool,
    pub fuzziness: Fuzziness,
    pub requires_all_tokens: bool,
    pub minimum_should_match: Option<&'v JsonValue<'a>>,
    /// `zero_terms_query: all`.
    pub matches_all_without_tokens: bool,
    /// Text that is not a value of a numeric, date or boolean field matches nothing instead of failing.
    pub is_lenient: bool,
    /// Whether the result is a [`Query::Bool`] exactly if Lucene's is a Boolean query, and has the same clauses.
    /// A query string splits and counts them.
    pub keeps_lucene_clauses: bool,
}

impl<'v, 'a> MatchOptions<'v, 'a> {
    pub fn new(text: &'v JsonValue<'a>, kind: MatchKind) -> Self {
        Self {
            text,
            kind,
            analyzer: None,
            slop: 0,
            has_synonym_phrases: true,
            fuzziness: Fuzziness::DISABLED,
            requires_all_tokens: false,
            minimum_should_match: None,
            matches_all_without_tokens: false,
            is_lenient: false,
            keeps_lucene_clauses: false,
        }
    }

    fn take_from(
        options: &mut Options<'v, 'a>,
        text: &'v JsonValue<'a>,
        kind: MatchKind,
    ) -> Result<Self> {
        text.expect_text("query")?;
        let slop = options
            .take_optional("slop")
            .map(|value| value.expect_integer("slop", 0..=i32::MAX as u32));
        let analyzer = options
            .take_optional("analyzer")
            .map(|value| value.expect_text("analyzer"));
        let fuzziness = Fuzziness::take_from(options)?;
        if fuzziness.is_enabled() && kind.is_phrase() {
            return Err(create_unsupported_error("fuzziness", "a phrase"));
        }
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
            kind,
            fuzziness,
            slop: slop.transpose()?.unwrap_or(0),
            analyzer: analyzer.transpose()?,
            has_synonym_phrases: !take_choice(
                "auto_generate_synonyms_phrase_query",
                "true",
                "false",
            )?,
            requires_all_tokens: take_choice("operator", "or", "and")?,
            matches_all_without_tokens: take_choice("zero_terms_query", "none", "all")?,
            is_lenient: take_choice("lenient", "false", "true")?,
            minimum_should_match: options.take_optional("minimum_should_match"),
            keeps_lucene_clauses: false,
        })
    }

    /// Fails if the query `is_change`, and would change rows that OpenSearch does not find.
    fn check_selection(&self, is_change: bool) -> Result<()> {
        match self.minimum_should_match {
            // OpenSearch applies it to zero optional clauses.
            Some(value)
                if is_change
                    && self.requires_all_tokens
                    && parse_minimum_should_match(value, 0)? > 0 =>
            {
                Err(create_unsupported_error(
                    "minimum_should_match",
                    "a change by query with [operator: and]",
                ))
            }
            _ => Ok(()),
        }
    }

    /// Returns the query for a text without tokens.
    pub fn create_empty_query(&self) -> Query {
        if self.matches_all_without_tokens {
            Query::MatchAll
        } else {
            Query::MatchNone
        }
    }

    pub fn get_minimum_match_count(&self, token_count: usize) -> Result<u32> {
        Ok(match self.minimum_should_match {
            _ if self.requires_all_tokens => token_count as u32,
            Some(value) if token_count > 1 => {
                parse_minimum_should_match(value, token_count)?.max(1)
            }
            _ => 1,
        })
    }

    /// Combines one clause per token.
    pub fn combine_clauses(&self, mut should: Vec<Query>) -> Result<Query> {
        if should.is_empty() {
            return Ok(self.create_empty_query());
        }
        if self.keeps_lucene_clauses && self.requires_all_tokens {
            return Ok(Query::Bool(BoolQuery {
                must: should,
                ..BoolQuery::default()
            }));
        }
        let minimum_should_match = self.get_minimum_match_count(should.len())?;
        if minimum_should_match == 1
            && !self.keeps_lucene_clauses
            && self.kind == MatchKind::Tokens
            && !self.fuzziness.is_enabled()
        {
            merge_token_clauses(&mut should);
        }
        Ok(Query::Bool(BoolQuery {
            minimum_should_match,
            should,
            ..BoolQuery::default()
        }))
    }
}

/// Joins the optional single tokens of one field into one clause, whose best rows the text index finds in one search.
fn merge_token_clauses(clauses: &mut Vec<Query>) {
    let matches = clauses.extract_if(.., |clause| matches!(clause, Query::Match { .. }));
    let merged = matches.reduce(|mut merged, next| {
        if let (
            Query::Match { tokens, .. },
            Query::Match {
                tokens: next_tokens,
                ..
            },
        ) = (&mut merged, next)
        {
            tokens.extend(next_tokens);
        }
        merged
    });
    clauses.extend(merged);
}

fn is_empty_clause(query: &Query) -> bool {
    match query {
        Query::Boost { query, .. } => is_empty_clause(query),
        _ => matches!(query, Query::MatchNone),
    }
}

impl<'a> QueryParser<'a> {
    pub(super) fn parse_match(&mut self, query_type: &str, body: &JsonValue<'_>) -> Result<Query> {
        let (name, body) = expect_single_member(body, query_type)?;
        let (mut options, text) = Options::with_main_value(query_type, "query", body)?;
        let kind = match query_type {
            "match_phrase" => MatchKind::Phrase,
            "match_phrase_prefix" => MatchKind::PhrasePrefix,
            "match_bool_prefix" => MatchKind::BoolPrefix,
            _ => MatchKind::Tokens,
        };
        // OpenSearch reads an empty name in the other two kinds as an unmapped field.
        if matches!(kind, MatchKind::Phrase | MatchKind::BoolPrefix) {
            check_field_name(name, query_type)?;
        }
        let match_options = MatchOptions::take_from(&mut options, text, kind)?;
        match_options.check_selection(self.selects_changed_rows())?;
        let query = self.create_match_query(name, &match_options)?;
        options.finish_query(query.unwrap_or(Query::MatchNone))
    }

    pub(super) fn parse_multi_match(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let combination = FieldCombination::take_from(&mut options)?;
        let text = options.take_required("query")?;
        let mut match_options = MatchOptions::take_from(&mut options, text, combination.kind)?;
        match_options.check_selection(self.selects_changed_rows())?;
        if combination.is_cross_fields && match_options.fuzziness.is_enabled() {
            return Err(create_unsupported_error("fuzziness", "cross_fields"));
        }
        let default_fields = self.list_default_fields();
        let patterns = options
            .take_optional("fields")
            .map(JsonValue::list_elements);
        let patterns = patterns
            .filter(|patterns| !patterns.is_empty())
            .unwrap_or(&default_fields);
        let is_leniency_explicit = options.take_optional("lenient").is_some();
        let is_all_fields = |pattern: &JsonValue<'_>| {
            pattern
                .get_scalar_text()
                .and_then(|text| text.split('^').next())
                == Some("*")
        };
        match_options.is_lenient |= !is_leniency_explicit && patterns.iter().any(is_all_fields);
        let factors_by_name = self.expand_field_patterns(patterns)?;
        if factors_by_name.is_empty() {
            return Err(Error::invalid_request(format!(
                "field {:.300} of [multi_match] is not in the mapping, or is not searchable",
                JsonValue::Array(patterns.to_vec())
            )));
        }
        let query = self.create_multi_match(&factors_by_name, &match_options, combination)?;
        if query.is_none() && !is_leniency_explicit {
            return Err(Error::invalid_request(format!(
                "[multi_match] finds no field in the mapping whose type can hold {text:.100}"
            )));
        }
        options.finish_query(query.unwrap_or(Query::MatchNone))
    }

    /// Returns `None` if a lenient query has a text that no field's type can hold.
    pub(super) fn create_multi_match(
        &mut self,
        factors_by_name: &[(&str, f32)],
        match_options: &MatchOptions<'_, '_>,
        combination: FieldCombination,
    ) -> Result<Option<Query>> {
        let FieldCombination {
            is_cross_fields,
            tie_breaker,
            ..
        } = combination;
        self.count_text_bytes(
            match_options.text.expect_text("query")?.len() * factors_by_name.len(),
        )?;
        let mut queries = Vec::with_capacity(factors_by_name.len());
        let mut has_searched_field = false;
        let mut has_empty_clause = false;
        let mut groups = Vec::<FieldGroup<'_>>::new();
        let mut boolean_fields = Vec::new();
        for &(name, factor) in factors_by_name {
            self.count_clauses(1)?;
            if is_cross_fields && self.add_to_group(&mut groups, name, factor, match_options)? {
                has_searched_field = true;
                continue;
            }
            let query = self.create_match_query(name, match_options)?;
            has_searched_field |= query.is_some();
            if is_cross_fields
                && let Some(query) = &query
                && let Some(field_id) = self.find_boolean_field(query)
            {
                boolean_fields.push((field_id, factor));
                continue;
            }
            match query {
                // Lucene omits only an unmapped field and a text without tokens.
                None | Some(Query::MatchNone) => {
                    has_empty_clause |= (self.schema.find_field(name))
                        .is_some_and(|field_id| !self.is_text_field(field_id))
                }
                Some(query) => queries.push(apply_boost(query, factor)),
            }
        }
        if !boolean_fields.is_empty() {
            queries.push(Query::CrossFields {
                fields: boolean_fields,
                token: match_options.text.expect_text("query")?.to_owned(),
                tie_breaker,
            });
        }
        for group in groups {
            queries.push(self.create_group_query(&group, tie_breaker, match_options)?);
        }
        if match_options.keeps_lucene_clauses {
            queries.retain(|query| !is_empty_clause(query));
            if has_empty_clause && queries.len() == 1 {
                return Ok(Some(Query::DisjunctionMax {
                    queries,
                    tie_breaker,
                }));
            }
        }
        Ok(has_searched_field.then(|| combination.combine_queries(queries)))
    }

    /// Returns the field of `query`, if that is a term of an indexed `boolean`.
    pub(super) fn find_boolean_field(&self, query: &Query) -> Option<FieldId> {
        let &Query::Terms { field_id, .. } = query else {
            return None;
        };
        let field = self.schema.get_field(field_id);
        (field.kind == FieldKind::Boolean && field.is_indexed).then_some(field_id)
    }

    /// Returns whether `name` is in the mapping, or is a searchable metadata field.
    pub(super) fn is_mapped_field(&self, name: &str) -> bool {
        matches!(name, "_id" | "_index") || self.schema.find_field(name).is_some()
    }

    /// Returns the name of the search analyzer of a text field. OpenSearch groups the fields of `cross_fields` by it.
    fn get_search_analyzer_name<'f>(&self, field: &'f Field) -> Result<&'f str> {
        let options = field.get_options();
        let name = match (options.search_analyzer.as_ref()).or(options.analyzer.as_ref()) {
            Some(name) => name,
            None if field.kind
                == (FieldKind::Text {
                    analyzer: Analyzer::English,
                }) =>
            {
                "english"
            }
            None => "standard",
        };
        // The schema has `standard` also for the analyzer `default`.
        let definition = self.scope.and_then(|scope| scope.definition.as_ref());
        if name != "standard" {
            return Ok(name);
        } else if !definition.is_some_and(|definition| definition.mappings_json.contains(name)) {
            return Ok("default");
        }
        let mapped_name = self.find_mappings()?.and_then(|mappings| {
            let mapping = find_mapping(mappings, &field.name)?;
            (mapping
                .find_member("search_analyzer")
                .or(mapping.find_member("analyzer")))?
            .get_scalar_text()
        });
        Ok(if mapped_name == Some(name) {
            name
        } else {
            "default"
        })
    }

    /// Adds the field `name` to the group of its analyzer. Returns `false` if no analyzer applies to it.
    fn add_to_group<'n>(
        &self,
        groups: &mut Vec<FieldGroup<'n>>,
        name: &'n str,
        factor: f32,
        options: &MatchOptions<'n, '_>,
    ) -> Result<bool>
    where
        'a: 'n,
    {
        let schema = self.schema;
        let text_field_id = schema.find_field(name).filter(|&id| self.is_text_field(id));
        let (analyzer_name, analyzer) = match (options.analyzer, text_field_id) {
            (Some(analyzer_name), _) if self.is_mapped_field(name) => {
                (analyzer_name, schema.find_analyzer(analyzer_name)?)
            }
            (None, Some(field_id)) => {
                let field = schema.get_field(field_id);
                let analyzer_name = match field.get_options().shingles {
                    Some(_) => "",
                    None => self.get_search_analyzer_name(field)?,
                };
                (analyzer_name, self.choose_analyzer(field, options)?)
            }
            _ => return Ok(false),
        };
        // The shingles of `search_as_you_type` have analyzers without a name.
        let index = groups.iter().position(|group| {
            group.analyzer_name == analyzer_name
                && (!analyzer_name.is_empty() || group.analyzer == analyzer)
        });
        let index = index.unwrap_or_else(|| {
            groups.push(FieldGroup {
                analyzer_name,
                analyzer,
                fields: Vec::new(),
                other_fields: Vec::new(),
            });
            groups.len() - 1
        });
        match text_field_id {
            Some(field_id) => groups[index].fields.push((field_id, factor)),
            None => groups[index].other_fields.push((name, factor)),
        }
        Ok(true)
    }

    fn create_group_query(
        &mut self,
        group: &FieldGroup<'_>,
        tie_breaker: f32,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Query> {
        let FieldGroup {
            analyzer,
            fields,
            other_fields,
            ..
        } = group;
        let (query, factor) = match (&fields[..], &other_fields[..], analyzer) {
            // The synonyms of a single field score as one term.
            (&[(field_id, factor)], [], TextAnalyzer::Pipeline(_)) => (
                self.create_analyzed_query(Target::Field(field_id), analyzer, options)?,
                factor,
            ),
            ([], &[(name, factor)], _) => (
                self.create_match_query(name, options)?
                    .unwrap_or(Query::MatchNone),
                factor,
            ),
            _ => {
                let target = Target::CrossFields {
                    fields,
                    other_fields,
                    tie_breaker,
                };
                let query = self.create_analyzed_query(target, analyzer, options)?;
                match (&query, &fields[..], &other_fields[..]) {
                    // OpenSearch boosts `zero_terms_query: all` only in a group of one field.
                    (Query::MatchAll, &[(_, factor)], []) => (query, factor),
                    _ => return Ok(query),
                }
            }
        };
        Ok(apply_boost(query, factor))
    }

    /// Returns the name and the boost of each field that `patterns` such as `title^2` and `name.*` select.
    pub(super) fn expand_field_patterns<'p>(
        &mut self,
        patterns: &'p [JsonValue<'_>],
    ) -> Result<Vec<(&'p str, f32)>>
    where
        'a: 'p,
    {
        self.count_clauses(patterns.len())?;
        // The last boost of a repeated pattern counts, and those of different patterns multiply.
        let mut factors_by_pattern = Vec::<(&str, f32)>::new();
        for pattern in patterns {
            let pattern = expect_pattern(pattern, "fields")?;
            let (pattern, factor) = match pattern.split_once('^') {
                Some((pattern, boost)) => (pattern, parse_boost(&JsonValue::Number(boost))?),
                None => (pattern, 1.0),
            };
            factors_by_pattern.retain(|(earlier, _)| *earlier != pattern);
            factors_by_pattern.push((pattern, factor));
        }
        let mut factors_by_name = Vec::<(&str, f32)>::new();
        for (pattern, factor) in factors_by_pattern {
            let mut add_field = |name| match factors_by_name
                .iter_mut()
                .find(|(existing, _)| *existing == name)
            {
                Some((_, existing_factor)) => {
                    *existing_factor = (*existing_factor * factor).min(f32::MAX)
                }
                None => factors_by_name.push((name, factor)),
            };
            if pattern.contains('*') {
                self.searches_all_fields |= pattern == "*";
                self.field_patterns
                    .extend((pattern != "*").then(|| pattern.to_owned()));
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
        Ok(factors_by_name)
    }

    pub(super) fn choose_analyzer(
        &self,
        field: &Field,
        options: &MatchOptions<'_, '_>,
    ) -> Result<TextAnalyzer> {
        match options.analyzer {
            Some(name) => self.schema.find_analyzer(name),
            None => self
                .schema
                .get_search_analyzer(field, options.kind.is_phrase()),
        }
    }

    /// Returns `None` if a lenient query has a text that the field's type cannot hold.
    pub(super) fn create_match_query(
        &mut self,
        name: &str,
        options: &MatchOptions<'_, '_>,
    ) -> Result<Option<Query>> {
        let earlier_operand = self.ambiguous_operand.clone();
        let query = self.match_field(name, options);
        // OpenSearch then skips a value beyond the type's range, which matches no row here either.
        if options.is_lenient {
            self.ambiguous_operand = earlier_operand;
        }
        query
    }

    fn match_field(&mut self, name: &str, options: &MatchOptions<'_, '_>) -> Result<Option<Query>> {
        let apply_leniency = |query: Result<Query>| match query {
            Err(_) if options.is_lenient => Ok(None),
            query => query.map(Some),
        };
        if let Some(analyzer_name) = options.analyzer
            && self.is_mapped_field(name)
        {
            let target = match name {
                "_id" | "_index" => Target::Value(name),
                _ => match self.find_searchable_field(name)? {
                    (
                        field_id,
                        Field {
                            kind: FieldKind::Text { .. } | FieldKind::Keyword { .. },
                            ..
                        },
                    ) => Target::Field(field_id),
                    _ => Target::Value(name),
                },
            };
            let analyzer = self.schema.find_analyzer(analyzer_name)?;
            return self
                .create_analyzed_query(target, &analyzer, options)
                .map(Some);
        }
        if matches!(name, "_id" | "_index") {
            return apply_leniency(match (options.kind, options.fuzziness.is_enabled()) {
                (MatchKind::PhrasePrefix, _) | (_, true) => Err(Error::invalid_request(format!(
                    "[{name}] supports neither [fuzziness] nor a phrase prefix"
                ))),
                (MatchKind::BoolPrefix, _) if name == "_index" => {
                    let prefix = options.text.expect_text("query")?;
                    self.create_index_query(&[JsonValue::String(format!("{prefix}*").into())])
                }
                _ => self.create_term_query(name, options.text),
            });
        }
        let (field_id, field) = self.find_searchable_field(name)?;
        let is_keyword = matches!(field.kind, FieldKind::Keyword { .. });
        if matches!(field.kind, FieldKind::Text { .. }) {
            let analyzer = self.choose_analyzer(field, options)?;
            return self
                .create_analyzed_query(Target::Field(field_id), &analyzer, options)
                .map(Some);
        }
        let text = &self.normalize_keyword(field_id, options.text.expect_text("query")?)?;
        let query = match (options.kind, options.fuzziness.is_enabled()) {
            (MatchKind::PhrasePrefix, _) if self.schema.find_field(name).is_none() => {
                Ok(Query::MatchNone)
            }
            (MatchKind::PhrasePrefix, _) => Err(Error::invalid_request(format!(
                "a phrase prefix needs a text field, but [{name}] is none; for a keyword, use [prefix] or [bool_prefix]"
            ))),
            (MatchKind::BoolPrefix, false) if !is_keyword => {
                self.create_term_query(name, options.text)
            }
            (MatchKind::Tokens, _)
                if options.fuzziness.create_query(field_id, text).is_none()
                    && let Some(query) =
                        self.create_exact_fuzzy_query(field_id, text, options.fuzziness) =>
            {
                Ok(query)
            }
            (MatchKind::Tokens | MatchKind::Phrase, false) => {
                self.create_term_query(name, options.text)
            }
            // As in OpenSearch, no other keyword is similar to the empty string.
            (MatchKind::Tokens, true) if is_keyword && text.is_empty() => {
                self.create_term_query(name, options.text)
            }
            (MatchKind::Tokens, true) if is_keyword => options
                .fuzziness
                .create_query(field_id, text)
                .map_or_else(|| self.create_term_query(name, options.text), Ok),
            _ if is_keyword => Ok(Query::Prefix {
                field_id,
                prefix: text.to_owned(),
            }),
            _ => Err(Error::invalid_request(format!(
                "[fuzziness] needs a text or keyword field, but [{name}] is none"
            ))),
        };
        apply_leniency(query)
    }
}
