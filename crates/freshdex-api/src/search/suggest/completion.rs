//! The options of the `completion` suggester.

use freshdex_core::json::JsonValue;
use freshdex_core::query::{FuzzyQuery, Query};
use freshdex_core::schema::FieldKind;
use freshdex_core::schema::options::CompletionOptions;
use freshdex_core::suggest::{CompletionPrefix, CompletionSuggester, ContextCondition, Suggester};
use freshdex_core::value::completion::list_completion_keys;
use freshdex_core::{Error, FieldId, Result};
use freshdex_text::PatternSyntax;

use super::take_size;
use crate::search::query::{Options, QueryParser, find_field};

fn create_fuzzy_prefix(
    fuzzy: &JsonValue<'_>,
    field_id: FieldId,
    key: String,
) -> Result<CompletionPrefix> {
    let mut options = match fuzzy {
        JsonValue::Boolean(false) => return Ok(CompletionPrefix::Exact(key)),
        JsonValue::Boolean(true) => Options::default(),
        _ => Options::new("fuzzy", fuzzy)?,
    };
    // An edit always concerns a character, and no automaton is built.
    options.take_hints(&["unicode_aware", "max_determinized_states"]);
    let min_length = options
        .take_integer("min_length", 0..=u32::MAX)?
        .unwrap_or(3);
    let max_edits = options
        .take_choice("fuzziness", &[("0", 0), ("1", 1), ("2", 2), ("auto", 1)])?
        .unwrap_or(1);
    let query = FuzzyQuery {
        field_id,
        max_edits: if key.chars().count() < min_length as usize {
            0
        } else {
            max_edits
        },
        token: key,
        prefix_length: options
            .take_integer("prefix_length", 0..=u32::MAX)?
            .unwrap_or(1),
        max_expansions: u32::MAX,
        has_transpositions: options.take_flag("transpositions")? != Some(false),
    };
    options
        .check_all_taken()
        .map(|()| CompletionPrefix::Fuzzy(query))
}

impl QueryParser<'_> {
    pub(super) fn parse_completion_suggester(
        &mut self,
        options: &mut Options<'_, '_>,
        text: &str,
        is_regex: bool,
    ) -> Result<Suggester> {
        let name = options.take_required("field")?.expect_text("field")?;
        let (field_id, field) = find_field(self.schema, name)?;
        let field_options = (field.get_options().completion.as_ref()).ok_or_else(|| {
            Error::invalid_request(format!("field [{name}] is not a [completion] field"))
        })?;
        // An entry does not record its child, so a row could offer only one child, and with the contexts of all.
        if let Some((path, _)) = self.schema.list_nested_ancestors(name).next() {
            return Err(Error::invalid_request(format!(
                "the [completion] suggester does not support field [{name}] within the nested field [{path}]; \
                 put the inputs into a [completion] field outside of it"
            )));
        }
        let mut prefixes = Vec::new();
        if is_regex {
            let translate = |text: &str| {
                Ok(format!(
                    "(?:{}).*",
                    PatternSyntax::default().translate_regex(text)?
                ))
            };
            if let Query::Pattern { regex, .. } =
                self.create_pattern_query(field_id, text, translate)?
            {
                prefixes.push(CompletionPrefix::Regex(regex));
            }
        } else {
            let analyzer = options
                .take_text("analyzer")?
                .unwrap_or(&field_options.search_analyzer);
            let (keys, work) = list_completion_keys(
                &self.schema.settings.analysis,
                analyzer,
                field_options,
                text,
            )?;
            self.count_analysis_work(work)?;
            let fuzzy = options
                .take_optional("fuzzy")
                .unwrap_or(&JsonValue::Boolean(false));
            prefixes = keys
                .into_iter()
                .map(|key| create_fuzzy_prefix(fuzzy, field_id, key))
                .collect::<Result<_>>()?;
        }
        let contexts = options
            .take_optional("contexts")
            .map_or(Ok(Vec::new()), |value| {
                self.parse_contexts(field_options, value)
            })?;
        if contexts.is_empty() && !field_options.context_paths.is_empty() {
            return Err(Error::invalid_request(format!(
                "a suggester of field [{name}] needs [contexts]"
            )));
        }
        Ok(Suggester::Completion(CompletionSuggester {
            field_id,
            prefixes,
            contexts,
            size: take_size(options)?,
            skips_duplicates: options.take_flag("skip_duplicates")? == Some(true),
        }))
    }

    fn parse_contexts(
        &mut self,
        field_options: &CompletionOptions,
        contexts: &JsonValue<'_>,
    ) -> Result<Vec<ContextCondition>> {
        let mut conditions = Vec::new();
        for (name, values) in contexts.expect_object("contexts")? {
            let path_field = field_options
                .find_context(name)?
                .map(|path| self.find_searchable_field(path))
                .transpose()?;
            if path_field.is_some_and(|(_, field)| !matches!(field.kind, FieldKind::Keyword { .. }))
            {
                return Err(Error::invalid_request(format!(
                    "the [path] of context [{name}] must be a keyword field"
                )));
            }
            self.count_clauses(values.list_elements().len())?;
            for value in values.list_elements() {
                let (mut options, value) = Options::with_main_value("contexts", "context", value)?;
                conditions.push(ContextCondition {
                    name: name.to_owned(),
                    path_field_id: path_field.map(|(field_id, _)| field_id),
                    value: value.expect_text(name)?.to_owned(),
                    is_prefix: options.take_flag("prefix")? == Some(true),
                    boost: truncate_boost(options.take_boost()?)?,
                });
                options.check_all_taken()?;
            }
        }
        Ok(conditions)
    }
}

/// As in OpenSearch, the boost of a context is a positive integer, and a fraction is truncated.
fn truncate_boost(boost: f32) -> Result<f32> {
    match boost.trunc() {
        0.0 => Err(freshdex_core::Error::invalid_request(format!(
            "[boost] of a context must be at least 1, found [{boost}]"
        ))),
        integer => Ok(integer),
    }
}
