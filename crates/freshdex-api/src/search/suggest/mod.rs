//! Parses `suggest`, and writes its part of the response.

mod completion;
mod spelling;

use freshdex_core::json::JsonValue;
use freshdex_core::suggest::{Suggester, Suggestion};
use freshdex_core::{Error, Result};

use super::query::{Options, QueryParser};
use crate::limits::{MAX_NAME_BYTES, check_limit};
use crate::metrics::RequestClass;
use crate::response::JsonBuffer;

const MAX_SUGGESTER_COUNT: usize = 32;
const MAX_TEXT_BYTES: usize = 10_000;
const DEFAULT_SIZE: u32 = 5;
const MAX_SIZE: u32 = 1000;

/// What the response repeats of one suggester.
#[derive(Clone, Debug)]
pub(super) struct SuggestFormat {
    name: String,
    type_name: &'static str,
    entries: Vec<Entry>,
}

/// A part of the input. `offset` and `length` count UTF-16 units.
#[derive(Clone, Debug)]
struct Entry {
    text: String,
    offset: usize,
    length: usize,
}

impl Entry {
    fn from_whole_text(text: &str) -> Self {
        Self {
            text: text.to_owned(),
            offset: 0,
            length: text.encode_utf16().count(),
        }
    }
}

impl QueryParser<'_> {
    pub(super) fn parse_suggesters(
        &mut self,
        body: &JsonValue<'_>,
    ) -> Result<(Vec<Suggester>, Vec<SuggestFormat>)> {
        self.version_4_feature = Some("[suggest]");
        self.raise_class(RequestClass::Keyword);
        let members = Vec::from_iter(
            body.expect_object("suggest")?
                .filter(|(name, value)| *name != "text" || matches!(value, JsonValue::Object(_))),
        );
        check_limit("suggesters", members.len(), MAX_SUGGESTER_COUNT)?;
        members
            .into_iter()
            .map(|(name, value)| self.parse_suggester(name, value, body.find_member("text")))
            .collect()
    }

    fn parse_suggester(
        &mut self,
        name: &str,
        body: &JsonValue<'_>,
        common_text: Option<&JsonValue<'_>>,
    ) -> Result<(Suggester, SuggestFormat)> {
        check_limit(
            "bytes in the name of a suggester",
            name.len(),
            MAX_NAME_BYTES,
        )?;
        let create_error =
            |expected| Error::invalid_request(format!("suggester [{name}] needs {expected}"));
        let mut outer_options = Options::new("suggest", body)?;
        let (type_name, body) = (["term", "phrase", "completion"].into_iter())
            .find_map(|type_name| Some((type_name, outer_options.take_optional(type_name)?)))
            .ok_or_else(|| create_error("one of [term, phrase, completion]"))?;
        let regex = if type_name == "completion" {
            outer_options.take_optional("regex")
        } else {
            None
        };
        let prefix = outer_options.take_optional("prefix");
        let regex = regex.filter(|_| prefix.is_none());
        let text = prefix
            .or(regex)
            .or(outer_options.take_optional("text"))
            .or(common_text);
        outer_options.check_all_taken()?;
        let text = text
            .ok_or_else(|| create_error("[text]"))?
            .expect_text("text")?;
        check_limit(
            "bytes in the text of a suggester",
            text.len(),
            MAX_TEXT_BYTES,
        )?;
        let mut options = Options::new(type_name, body)?;
        // Every shard returns all its candidates.
        options.take_hints(&["shard_size"]);
        let (suggester, entries) = match type_name {
            "completion" => (
                self.parse_completion_suggester(&mut options, text, regex.is_some())?,
                vec![Entry::from_whole_text(text)],
            ),
            "term" => self.parse_term_suggester(&mut options, text)?,
            _ => (
                self.parse_phrase_suggester(&mut options, text)?,
                vec![Entry::from_whole_text(text)],
            ),
        };
        options.check_all_taken()?;
        Ok((
            suggester,
            SuggestFormat {
                name: name.to_owned(),
                type_name,
                entries,
            },
        ))
    }
}

fn take_size(options: &mut Options<'_, '_>) -> Result<u32> {
    Ok(options
        .take_integer("size", 1..=MAX_SIZE)?
        .unwrap_or(DEFAULT_SIZE))
}

impl SuggestFormat {
    /// Appends the member of this suggester to an open object. `results` has the options of each entry.
    pub fn write_member(
        &self,
        output: &mut JsonBuffer,
        results: &[Vec<Suggestion>],
        has_typed_keys: bool,
        write_next_document: &mut impl FnMut(&mut JsonBuffer) -> Result<()>,
    ) -> Result<()> {
        match has_typed_keys {
            true => output.push_string(&format!("{}#{}", self.type_name, self.name)),
            false => output.push_string(&self.name),
        };
        output.push_raw(":[");
        for (entry, suggestions) in self.entries.iter().zip(results) {
            output
                .push_separator()
                .push_raw(r#"{"text":"#)
                .push_string(&entry.text)
                .push_raw(r#","offset":"#)
                .push_integer(entry.offset)
                .push_raw(r#","length":"#)
                .push_integer(entry.length)
                .push_raw(r#","options":["#);
            for suggestion in suggestions {
                output.check_budget()?;
                output
                    .push_separator()
                    .push_raw(r#"{"text":"#)
                    .push_string(&suggestion.text);
                if let Some(text) = &suggestion.highlighted_text {
                    output.push_raw(r#","highlighted":"#).push_string(text);
                }
                match suggestion.row {
                    Some(_) => write_next_document(
                        output.push_raw(r#","_score":"#).push_f32(suggestion.score),
                    )?,
                    None => _ = output.push_raw(r#","score":"#).push_f32(suggestion.score),
                }
                write_contexts(output, &suggestion.contexts);
                if let Some(frequency) = suggestion.document_frequency {
                    output.push_raw(r#","freq":"#).push_integer(frequency);
                }
                output.push_raw("}");
            }
            output.push_raw("]}");
        }
        output.push_raw("]");
        Ok(())
    }
}

/// `contexts` are sorted by name.
fn write_contexts(output: &mut JsonBuffer, contexts: &[(String, String)]) {
    if contexts.is_empty() {
        return;
    }
    output.push_raw(r#","contexts":{"#);
    for group in contexts.chunk_by(|left, right| left.0 == right.0) {
        output
            .push_separator()
            .push_string(&group[0].0)
            .push_raw(":[");
        for (_, value) in group {
            output.push_separator().push_string(value);
        }
        output.push_raw("]");
    }
    output.push_raw("}");
}
