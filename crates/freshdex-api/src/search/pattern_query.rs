//! Parses the queries that stand for many terms: `prefix`, `wildcard`, `regexp` and `fuzzy`.

use freshdex_analysis::NULL_REPLACEMENT;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::Query;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::{Error, FieldId, Result};
use freshdex_text::{PatternSyntax, TermPattern};

use super::attribute_query::create_field_type_error;
use super::fuzziness::Fuzziness;
use super::query::{Options, QueryParser, check_field_name, expect_single_member};
use crate::limits::{MAX_REGEX_LENGTH, check_limit};
use crate::metrics::RequestClass;

/// The automata of one search, which every shard builds.
const MAX_PATTERN_BYTES: usize = 2 << 20;

/// The optional operators of a regular expression, by their flags.
const OPERATORS: [(&str, char); 5] = [
    ("ANYSTRING", '@'),
    ("COMPLEMENT", '~'),
    ("EMPTY", '#'),
    ("INTERSECTION", '&'),
    ("INTERVAL", '<'),
];

/// Accepts the methods that match every term with a constant score.
pub(super) fn take_rewrite(options: &mut Options<'_, '_>) -> Result<()> {
    options.take_default("rewrite", "constant_score")
}

fn list_disabled_operators(flags: &str) -> Result<String> {
    let mut operators = Vec::from(OPERATORS);
    for flag in flags.to_ascii_uppercase().split('|') {
        match flag {
            "ALL" | "" => operators.clear(),
            "NONE" => {}
            _ if OPERATORS.iter().any(|operator| operator.0 == flag) => {
                operators.retain(|operator| operator.0 != flag)
            }
            _ => return Err(create_unsupported_error(flag, "flags")),
        }
    }
    Ok(operators.iter().map(|operator| operator.1).collect())
}

fn create_pattern_error(pattern: &str, problem: &str) -> Error {
    Error::invalid_request(format!("the pattern [{pattern:.300}] {problem}"))
}

impl<'a> QueryParser<'a> {
    /// Finds a text or keyword field.
    pub(super) fn find_string_field(
        &mut self,
        name: &str,
        query_type: &str,
    ) -> Result<(FieldId, &'a Field)> {
        check_field_name(name, query_type)?;
        if name == "_id" {
            return Err(create_unsupported_error(name, query_type));
        }
        let (field_id, field) = self.find_searchable_field(name)?;
        match field.kind {
            FieldKind::Keyword { .. } => {}
            FieldKind::Text { .. } => self.raise_class(RequestClass::Keyword),
            _ => return Err(create_field_type_error(field)),
        }
        Ok((field_id, field))
    }

    /// Also parses a `term` with `case_insensitive`.
    pub(super) fn parse_pattern(
        &mut self,
        query_type: &str,
        body: &JsonValue<'_>,
    ) -> Result<Query> {
        let (name, body) = expect_single_member(body, query_type)?;
        let has_alias = query_type == "wildcard" && body.find_member("wildcard").is_some();
        let (mut options, value) = Options::with_main_value(
            query_type,
            if has_alias { "wildcard" } else { "value" },
            body,
        )?;
        let text = value.expect_text(name)?;
        take_rewrite(&mut options)?;
        if name == "_index" && matches!(query_type, "prefix" | "wildcard") {
            let suffix = if query_type == "prefix" { "*" } else { "" };
            let pattern = JsonValue::String(format!("{text}{suffix}").into());
            return options.finish_query(self.create_index_query(&[pattern])?);
        }
        let (field_id, _) = self.find_string_field(name, query_type)?;
        let syntax = PatternSyntax {
            is_case_insensitive: options.take_flag("case_insensitive")? == Some(true),
            ..PatternSyntax::default()
        };
        let query = match query_type {
            "regexp" => {
                // Java's clients send the default flags as a number. No state is built before a term reaches it.
                let flag_bits = options.take_integer("flags_value", 0..=u32::MAX)?;
                options.take_hints(&["max_determinized_states"]);
                let flags = match flag_bits.map(|bits| bits as u8) {
                    None | Some(u8::MAX) => "ALL",
                    Some(0) => "NONE",
                    Some(_) => return Err(create_unsupported_error("flags_value", query_type)),
                };
                let disabled_operators =
                    &list_disabled_operators(options.take_text("flags")?.unwrap_or(flags))?;
                let text = &self.normalize_keyword(field_id, text)?;
                self.create_pattern_query(field_id, text, |text| {
                    PatternSyntax {
                        disabled_operators,
                        ..syntax
                    }
                    .translate_regex(text)
                })?
            }
            "wildcard" => self.create_wildcard_query(field_id, text, syntax, |parser, part| {
                parser.normalize_keyword(field_id, part)
            })?,
            "prefix" if !syntax.is_case_insensitive => {
                let prefix = self.normalize_keyword(field_id, text)?;
                self.create_prefix_query(field_id, &prefix)
            }
            _ => {
                let text = self.normalize_keyword(field_id, text)?;
                let suffix = if query_type == "prefix" { ".*" } else { "" };
                self.create_pattern_query(field_id, &text, |text| {
                    Ok(syntax.translate_literal(text) + suffix)
                })?
            }
        };
        options.finish_query(query)
    }

    /// Returns what stands for U+0000 in the terms of a field.
    fn get_null_character(&self, field_id: FieldId) -> &'static str {
        match self.schema.get_field(field_id).kind {
            FieldKind::Text { .. } => NULL_REPLACEMENT,
            _ => "\0",
        }
    }

    pub(super) fn create_prefix_query(&self, field_id: FieldId, prefix: &str) -> Query {
        Query::Prefix {
            field_id,
            prefix: prefix.replace('\0', self.get_null_character(field_id)),
        }
    }

    /// `normalize` converts the text between two wildcards.
    pub(super) fn create_wildcard_query(
        &mut self,
        field_id: FieldId,
        pattern: &str,
        syntax: PatternSyntax<'_>,
        normalize: impl Fn(&mut Self, &str) -> Result<String>,
    ) -> Result<Query> {
        check_limit(
            "characters in a pattern",
            pattern.chars().count(),
            MAX_REGEX_LENGTH,
        )?;
        // Each literal with the wildcard or the case-sensitive letter after it, in the syntax of a regular expression.
        let mut parts = Vec::<(String, &str)>::new();
        let mut literal = String::new();
        let mut characters = pattern.chars();
        while let Some(character) = characters.next() {
            match character {
                '*' if literal.is_empty() && parts.last().is_some_and(|part| part.1 == ".*") => {}
                '*' => parts.push((std::mem::take(&mut literal), ".*")),
                '?' => parts.push((std::mem::take(&mut literal), ".")),
                // As in OpenSearch, an escaped letter matches only its own case.
                '\\' if syntax.is_case_insensitive
                    && let rest = characters.as_str()
                    && rest.starts_with(|next: char| next.is_ascii_alphabetic()) =>
                {
                    characters.next();
                    parts.push((std::mem::take(&mut literal), &rest[..1]));
                }
                '\\' => literal.push(characters.next().unwrap_or(character)),
                _ => literal.push(character),
            }
        }
        parts.extend((!literal.is_empty()).then_some((literal, "")));
        for (literal, _) in parts.iter_mut().filter(|part| !part.0.is_empty()) {
            *literal = normalize(self, literal)?;
        }
        match &parts[..] {
            [(prefix, ".*")]
                if prefix.is_empty() && self.schema.get_field(field_id).is_attribute() =>
            {
                Ok(Query::Exists { field_id })
            }
            // Unlike a prefix, a wildcard pattern spans no words of a `search_as_you_type` field.
            [(prefix, ".*")]
                if !syntax.is_case_insensitive
                    && self.schema.find_prefix_field(field_id, prefix).is_none() =>
            {
                Ok(self.create_prefix_query(field_id, prefix))
            }
            _ => self.create_pattern_query(field_id, pattern, |_| {
                Ok(parts
                    .iter()
                    .map(|(literal, wildcard)| syntax.translate_literal(literal) + wildcard)
                    .collect())
            }),
        }
    }

    pub(super) fn create_pattern_query(
        &mut self,
        field_id: FieldId,
        pattern: &str,
        translate: impl FnOnce(&str) -> Result<String, &'static str>,
    ) -> Result<Query> {
        check_limit(
            "characters in a pattern",
            pattern.chars().count(),
            MAX_REGEX_LENGTH,
        )?;
        let regex = translate(pattern).map_err(|problem| create_pattern_error(pattern, problem))?;
        let [null, indexed_null] = ["\0", self.get_null_character(field_id)]
            .map(|text| PatternSyntax::default().translate_literal(text));
        let regex = regex.replace(&null, &indexed_null);
        let automaton = TermPattern::compile_regex(&regex)
            .map_err(|problem| create_pattern_error(pattern, problem))?;
        self.pattern_bytes += automaton.get_size_bytes();
        check_limit(
            "bytes of compiled patterns",
            self.pattern_bytes,
            MAX_PATTERN_BYTES,
        )?;
        Ok(Query::Pattern { field_id, regex })
    }

    pub(super) fn parse_fuzzy(&mut self, body: &JsonValue<'_>) -> Result<Query> {
        let (name, body) = expect_single_member(body, "fuzzy")?;
        let (field_id, _) = self.find_string_field(name, "fuzzy")?;
        let (mut options, value) = Options::with_main_value("fuzzy", "value", body)?;
        let fuzziness = Fuzziness::AUTO.take_options(
            &mut options,
            ["prefix_length", "max_expansions", "transpositions"],
        )?;
        let token = self.normalize_keyword(field_id, value.expect_text(name)?)?;
        options.finish_query(self.create_fuzzy_query(name, field_id, &token, fuzziness)?)
    }

    pub(super) fn create_fuzzy_query(
        &mut self,
        name: &str,
        field_id: FieldId,
        token: &str,
        fuzziness: Fuzziness,
    ) -> Result<Query> {
        match fuzziness.create_query(
            field_id,
            &token.replace('\0', self.get_null_character(field_id)),
        ) {
            Some(query) => self
                .count_expansions(fuzziness.max_expansions as usize)
                .map(|()| query),
            None => {
                let keyword = self.normalize_keyword(field_id, token)?;
                match self.create_exact_fuzzy_query(field_id, &keyword, fuzziness) {
                    Some(query) => Ok(query),
                    None => self.create_term_query(name, &JsonValue::String(token.into())),
                }
            }
        }
    }
}
