//! Parses `more_like_this`.

use std::collections::BTreeMap;

use freshdex_analysis::TextAnalyzer;
use freshdex_core::json::JsonValue;
use freshdex_core::query::more_like_this::{Examples, MoreLikeThis};
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::schema::FieldKind;
use freshdex_core::source_values::extract_source_values;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, FieldId, Result};

use super::attribute_query::create_field_type_error;
use super::query::{Options, QueryParser, parse_boost, parse_minimum_should_match};
use crate::limits::{MAX_CLAUSE_COUNT, MAX_TERM_COUNT, check_limit};
use crate::metrics::RequestClass;

impl QueryParser<'_> {
    pub(super) fn parse_more_like_this(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        self.raise_class(RequestClass::Keyword);
        let patterns = options
            .take_optional("fields")
            .map(JsonValue::list_elements);
        let refuses_other_types =
            options.take_flag("fail_on_unsupported_field")? != Some(false) && patterns.is_some();
        let default_patterns = self.list_default_fields();
        let (mut field_ids, mut keyword_field_ids) = (Vec::new(), Vec::new());
        let searched_patterns = patterns.unwrap_or(&default_patterns);
        let mut first_name = None;
        for (name, _) in self.expand_field_patterns(searched_patterns)? {
            let (field_id, field) = self.find_searchable_field(name)?;
            match field.kind {
                FieldKind::Text { .. } => {}
                FieldKind::Keyword { .. } => keyword_field_ids.push(field_id),
                _ if refuses_other_types => return Err(create_field_type_error(field)),
                _ => continue,
            }
            field_ids.push(field_id);
            first_name.get_or_insert(name);
        }
        let like = options.take_required("like")?.list_elements();
        if like.is_empty() || patterns.is_some_and(<[_]>::is_empty) {
            return Err(Error::invalid_request(
                "[like] and [fields] of [more_like_this] must not be empty",
            ));
        }
        let unlike = options
            .take_optional("unlike")
            .map_or(&[][..], JsonValue::list_elements);
        let analyzer = options
            .take_text("analyzer")?
            .map(|name| self.schema.find_analyzer(name))
            .transpose()?;
        // OpenSearch analyzes texts only as for the first field. It expands no pattern, whose fields have no order.
        let has_pattern = (searched_patterns.iter()).any(|pattern| {
            pattern
                .get_scalar_text()
                .is_some_and(|text| text.contains('*'))
        });
        let first_name = first_name.filter(|_| !has_pattern);
        let analyzer = match (analyzer, first_name) {
            (None, Some(name)) => Some(self.choose_text_analyzer(name)?),
            (analyzer, _) => analyzer,
        };
        let unliked_text_field_ids = first_name.map_or(&field_ids[..], |_| &field_ids[..1]);
        let max_term_count = options
            .take_integer("max_query_terms", 1..=MAX_CLAUSE_COUNT as u32)?
            .unwrap_or(25);
        self.count_clauses(field_ids.len().max(max_term_count as usize - 1))?;
        let default_minimum = JsonValue::String("30%".into());
        let minimum = options
            .take_optional("minimum_should_match")
            .unwrap_or(&default_minimum);
        let list_minimums = |max_count: usize| -> Result<Vec<_>> {
            (0..=max_count)
                .map(|count| parse_minimum_should_match(minimum, count))
                .collect()
        };
        let stop_words = options
            .take_optional("stop_words")
            .map_or(&[][..], JsonValue::list_elements);
        let mut take_count = |key, default| {
            options
                .take_integer(key, 0..=u32::MAX)
                .map(|count| count.unwrap_or(default))
        };
        let query = MoreLikeThis {
            min_term_frequency: take_count("min_term_freq", 2)?,
            document_frequencies: [
                take_count("min_doc_freq", 5)?,
                take_count("max_doc_freq", u32::MAX)?,
            ],
            word_lengths: match [
                take_count("min_word_length", 0)?,
                take_count("max_word_length", 0)?,
            ] {
                [lowest, 0] => [lowest, u32::MAX],
                lengths => lengths,
            },
            liked: Examples::default(),
            unliked: self.parse_examples(
                unlike,
                &field_ids,
                unliked_text_field_ids,
                analyzer.as_ref(),
            )?,
            field_ids,
            keyword_field_ids,
            max_term_count,
            stop_words: stop_words
                .iter()
                .map(|word| word.expect_text("stop_words").map(str::to_owned))
                .collect::<Result<_>>()?,
            minimum_match_counts: list_minimums(max_term_count as usize)?,
            term_boost: options
                .take_optional("boost_terms")
                .map_or(Ok(0.0), parse_boost)?,
            selects_commonest_field: false,
            scores_keywords: true,
        };
        let includes_liked_rows = options.take_flag("include")? == Some(true);
        // As in OpenSearch, the texts and the documents each have their own selection of terms.
        let (texts, documents): (Vec<_>, Vec<_>) = like
            .iter()
            .cloned()
            .partition(|item| item.get_scalar_text().is_some());
        let mut union = BoolQuery {
            minimum_should_match: 1,
            ..BoolQuery::default()
        };
        for items in [texts, documents].iter().filter(|items| !items.is_empty()) {
            let liked =
                self.parse_examples(items, &query.field_ids, &query.field_ids, analyzer.as_ref())?;
            let has_texts = items[0].get_scalar_text().is_some();
            // Each field of the documents has its own `max_query_terms`.
            let selection_count = if has_texts { 1 } else { query.field_ids.len() };
            let max_count = (selection_count * max_term_count as usize).min(MAX_CLAUSE_COUNT);
            if !includes_liked_rows && !liked.keys.is_empty() {
                union.must_not.push(Query::Ids(liked.keys.clone()));
            }
            union
                .should
                .push(Query::MoreLikeThis(Box::new(MoreLikeThis {
                    liked,
                    selects_commonest_field: first_name.is_some() && has_texts,
                    minimum_match_counts: list_minimums(max_count)?,
                    ..query.clone()
                })));
        }
        options.finish_query(Query::Bool(union))
    }

    /// Returns the search analyzer of the field `name`, or the default one if that is unmapped.
    fn choose_text_analyzer(&self, name: &str) -> Result<TextAnalyzer> {
        let schema = self.schema;
        match schema.find_field(name) {
            Some(field_id) => schema.get_search_analyzer(schema.get_field(field_id), false),
            None => (schema.find_analyzer("default_search"))
                .or_else(|_| schema.find_analyzer("default"))
                .or_else(|_| schema.find_analyzer("standard")),
        }
    }

    /// The terms of a document are those of `field_ids`, and the terms of a text those of `text_field_ids`.
    fn parse_examples(
        &mut self,
        items: &[JsonValue<'_>],
        field_ids: &[FieldId],
        text_field_ids: &[FieldId],
        analyzer: Option<&TextAnalyzer>,
    ) -> Result<Examples> {
        self.count_clauses(items.len() * field_ids.len())?;
        let schema = self.schema;
        let mut keys = Vec::new();
        let mut frequencies = BTreeMap::new();
        let mut add_text = |parser: &mut Self, field_id, analyzer: &TextAnalyzer, text: &str| {
            parser.count_text_bytes(text.len())?;
            let work = analyzer.visit_tokens(text, |_, _, term| {
                if frequencies.len() <= MAX_TERM_COUNT {
                    *frequencies.entry((field_id, term.to_owned())).or_default() += 1;
                }
            })?;
            check_limit(
                "terms in the texts of [more_like_this]",
                frequencies.len(),
                MAX_TERM_COUNT,
            )?;
            parser.count_analysis_work(work)
        };
        for item in items {
            if let Some(text) = item.get_scalar_text() {
                for &field_id in text_field_ids {
                    let field_analyzer =
                        schema.get_search_analyzer(schema.get_field(field_id), false)?;
                    add_text(self, field_id, analyzer.unwrap_or(&field_analyzer), text)?;
                }
                continue;
            }
            let mut options = Options::new("like", item)?;
            self.index_names
                .extend(options.take_text("_index")?.map(str::to_owned));
            if let Some(source) = options.take_optional("doc") {
                drop(source.expect_object("doc")?);
                let member_ids = Vec::from_iter((0..).take(schema.members.len()));
                for (field_id, values) in
                    extract_source_values(schema, &member_ids, |id| field_ids.contains(&id), source)
                {
                    let analyzer = schema.get_index_analyzer(schema.get_field(field_id))?;
                    for value in values {
                        if let Scalar::String(text) = value {
                            add_text(self, field_id, &analyzer, &text)?;
                        }
                    }
                }
            } else {
                keys.push(options.take_required("_id")?.expect_text("_id")?.to_owned());
            }
            options.check_all_taken()?;
        }
        let terms = frequencies
            .into_iter()
            .map(|((field_id, term), frequency)| (field_id, term, frequency));
        Ok(Examples {
            keys,
            terms: terms.collect(),
        })
    }
}
