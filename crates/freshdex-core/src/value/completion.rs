//! The values of a `completion` field. Each input becomes a keyword that starts with its analyzed form, so the keyword
//! dictionary finds it by a prefix. The encoding is a stored format.
//!
//! Every limit applies to one member of an object, so a merge of two valid objects is valid.

use freshdex_analysis::{AnalysisError, AnalysisSettings};

use crate::json::JsonValue;
use crate::schema::Field;
use crate::schema::options::CompletionOptions;
use crate::value_budget::ValueBudget;
use crate::{Error, Result, Schema};

const PART_SEPARATOR: char = '\0';
/// Between two tokens of a key, and between the name and the value of a context.
const TOKEN_SEPARATOR: char = '\x1f';
/// Stands for the position of a removed stop word.
const GAP_MARKER: char = '\x1e';
const MAX_KEY_BYTES: usize = 4096;
/// Of one input with synonyms. Further ones are dropped.
const MAX_KEY_COUNT: usize = 16;
/// The name and the values of one context in one object.
const MAX_CONTEXT_BYTES: usize = 2048;

/// A decoded keyword of a `completion` field.
#[derive(Clone, Copy)]
pub struct CompletionEntry<'a> {
    pub key: &'a str,
    pub weight: u32,
    pub input: &'a str,
    contexts: &'a str,
}

impl<'a> CompletionEntry<'a> {
    pub fn decode_keyword(keyword: &'a str) -> Option<Self> {
        let mut parts = keyword.splitn(4, PART_SEPARATOR);
        Some(Self {
            key: parts.next()?,
            weight: parts.next()?.parse().ok()?,
            input: parts.next()?,
            contexts: parts.next().unwrap_or_default(),
        })
    }

    /// Yields the name and the value of each context.
    pub fn list_contexts(self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.contexts
            .split(PART_SEPARATOR)
            .filter_map(|context| context.split_once(TOKEN_SEPARATOR))
    }
}

/// Returns one key per path through the tokens of `text`, and the work of the analysis.
pub fn list_completion_keys(
    analysis: &AnalysisSettings,
    analyzer_name: &str,
    options: &CompletionOptions,
    text: &str,
) -> Result<(Vec<String>, u64), AnalysisError> {
    analysis
        .get_analyzer(analyzer_name)?
        .analyze_text(text, |stream| {
            let tokens = Vec::from_iter(stream.list_tokens());
            let first_position = tokens.first().map_or(0, |token| token.0);
            // Analysis version 1 drops the positions before the first token.
            let has_leading_gaps = options.has_gaps() && analysis.has_latest_version();
            let gap_count = if has_leading_gaps {
                first_position as usize
            } else {
                0
            };
            let leading_gaps = String::from_iter(std::iter::repeat_n(
                GAP_MARKER,
                gap_count.min(MAX_KEY_BYTES),
            ));
            // Each key with the position after its last token.
            let mut paths = vec![(String::new(), first_position)];
            for alternatives in tokens.chunk_by(|left, right| left.0 == right.0) {
                let position = alternatives[0].0;
                for (mut key, end) in std::mem::take(&mut paths) {
                    if end > position || key.len() >= MAX_KEY_BYTES {
                        paths.push((key, end));
                        continue;
                    }
                    if options.preserves_separators && !key.is_empty() {
                        key.push(TOKEN_SEPARATOR);
                        key.extend(
                            (end..position)
                                .take_while(|_| options.preserves_gaps)
                                .map(|_| GAP_MARKER),
                        );
                    }
                    let alternatives = alternatives.iter().take(MAX_KEY_COUNT);
                    paths.extend(alternatives.map(|(_, token)| {
                        (
                            key.clone() + stream.get_text(token),
                            position + token.position_length,
                        )
                    }));
                }
                paths.truncate(MAX_KEY_COUNT);
            }
            let keys = (paths.iter().filter(|(key, _)| !key.is_empty())).map(|(key, _)| {
                let mut key = leading_gaps.clone() + key;
                key.truncate(key.floor_char_boundary(MAX_KEY_BYTES));
                key
            });
            (keys.collect(), stream.get_used_work())
        })
}

fn expect_plain_text<'v>(value: &'v JsonValue<'_>, parameter: &str) -> Result<&'v str> {
    let text = Some(value.expect_text(parameter)?)
        .filter(|text| !text.contains([PART_SEPARATOR, TOKEN_SEPARATOR, GAP_MARKER]));
    text.ok_or_else(|| {
        value.create_type_error(parameter, "a text without U+0000, U+001E and U+001F")
    })
}

fn encode_contexts(options: &CompletionOptions, contexts: &JsonValue<'_>) -> Result<String> {
    let mut encoded = String::new();
    for (name, values) in contexts.expect_object("contexts")? {
        options.find_context(name)?;
        let start = encoded.len();
        for value in values
            .list_elements()
            .iter()
            .filter(|value| **value != JsonValue::Null)
        {
            encoded += &format!(
                "{PART_SEPARATOR}{name}{TOKEN_SEPARATOR}{}",
                expect_plain_text(value, name)?
            );
            if encoded.len() - start > MAX_CONTEXT_BYTES {
                return Err(Error::invalid_request(format!(
                    "context [{name}] exceeds the limit of {MAX_CONTEXT_BYTES} bytes"
                )));
            }
        }
    }
    Ok(encoded)
}

/// Passes the keywords of `value`, which is a text or an object with `input`, to `sink`.
pub(super) fn encode_entries(
    schema: &Schema,
    field: &Field,
    options: &CompletionOptions,
    value: &JsonValue<'_>,
    budget: &mut ValueBudget,
    sink: &mut dyn FnMut(String),
) -> Result<()> {
    let mut encode_value = || {
        let (mut inputs, mut weight, mut contexts) =
            (std::slice::from_ref(value), 1, String::new());
        if let JsonValue::Object(members) = value {
            inputs = &[];
            for (key, value) in members
                .iter()
                .filter(|(_, value)| *value != JsonValue::Null)
            {
                match key.as_ref() {
                    "input" => inputs = value.list_elements(),
                    "weight" => weight = value.expect_integer(key, 0..=i32::MAX as u32)?,
                    "contexts" => contexts = encode_contexts(options, value)?,
                    _ => {
                        return Err(Error::invalid_request(format!(
                            "[{key:.100}] is not one of [input, weight, contexts]"
                        )));
                    }
                }
            }
        }
        let analysis = schema.get_analysis(field);
        for input in inputs.iter().filter(|input| **input != JsonValue::Null) {
            let input = String::from_iter(
                expect_plain_text(input, "input")?
                    .chars()
                    .take(options.max_input_length as usize),
            );
            for key in budget.charge_analysis(
                input.len(),
                list_completion_keys(analysis, &options.analyzer, options, &input),
            )? {
                let keyword =
                    format!("{key}{PART_SEPARATOR}{weight}{PART_SEPARATOR}{input}{contexts}");
                budget.charge_value(keyword.len(), 1)?;
                sink(keyword);
            }
        }
        Ok(())
    };
    encode_value().map_err(|error| {
        Error::invalid_request(format!("failed to parse field [{}]: {error}", field.name))
    })
}
