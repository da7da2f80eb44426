//! `highlight`. The node that answers analyzes the hits' sources again, so the indexes store no offsets.

mod matches;
mod plain;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use freshdex_core::json::JsonValue;
use freshdex_core::query::Query;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::source_filter::matches_wildcard;
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result, Schema};
use freshdex_text::{LocatedToken, TermPattern, split_fragments};

use self::matches::{
    append_clauses, append_matches, compile_patterns, get_string, list_spanning_matches,
    searches_field,
};
use super::query::Options;
use crate::limits::{MAX_HIGHLIGHTED_BYTES, MAX_NAME_BYTES, MAX_PATTERN_COUNT, check_limit};
use crate::response::JsonBuffer;

const MAX_TAG_BYTES: usize = 128;

#[derive(Clone, Debug)]
struct Style {
    /// Before and after a match.
    tags: [String; 2],
    fragment_length: u32,
    /// 0 returns whole values.
    fragment_count: u32,
    requires_field_match: bool,
    is_plain: bool,
    /// `fragmenter: simple`
    allows_short_last_fragment: bool,
    is_ordered_by_score: bool,
}

impl Style {
    /// Returns this style, overridden by `options`.
    fn take_options(mut self, options: &mut Options<'_, '_>) -> Result<Self> {
        for (tag, key) in self.tags.iter_mut().zip(["pre_tags", "post_tags"]) {
            if let Some(value) = options
                .take_optional(key)
                .and_then(|tags| tags.list_elements().first())
            {
                *tag = value.expect_text(key)?.to_owned();
                check_limit("bytes in a highlight tag", tag.len(), MAX_TAG_BYTES)?;
            }
        }
        for (number, key) in [
            (&mut self.fragment_length, "fragment_size"),
            (&mut self.fragment_count, "number_of_fragments"),
        ] {
            if let Some(value) = options.take_optional(key) {
                *number = value.expect_integer(key, 0..=u32::MAX)?;
            }
        }
        if let Some(value) = options.take_optional("require_field_match") {
            self.requires_field_match = value.expect_boolean("require_field_match")?;
        }
        for (flag, key, [default, alternative]) in [
            (&mut self.is_plain, "type", ["unified", "plain"]),
            (
                &mut self.allows_short_last_fragment,
                "fragmenter",
                ["span", "simple"],
            ),
            (&mut self.is_ordered_by_score, "order", ["none", "score"]),
        ] {
            *flag = options
                .take_choice(key, &[(default, false), (alternative, true)])?
                .unwrap_or(*flag);
        }
        options.take_default("no_match_size", "0")?;
        options.check_all_taken().map(|()| self)
    }
}

/// A part of a value, with its matches.
struct Fragment<'a> {
    value_index: usize,
    value: &'a str,
    range: Range<usize>,
    matches: Vec<Range<usize>>,
    score: usize,
}

#[derive(Clone, Debug)]
pub(super) struct Highlighter {
    styles: BTreeMap<FieldId, Style>,
    clauses: Vec<Query>,
    patterns: BTreeMap<String, TermPattern>,
    escapes_html: bool,
}

impl Highlighter {
    pub fn parse_options(schema: &Schema, body: &JsonValue<'_>, query: &Query) -> Result<Self> {
        let mut options = Options::new("highlight", body)?;
        let escapes_html =
            options.take_choice("encoder", &[("default", false), ("html", true)])? == Some(true);
        let field_lists = options
            .take_optional("fields")
            .map_or(&[][..], JsonValue::list_elements);
        let default_style = Style {
            tags: ["<em>", "</em>"].map(str::to_owned),
            fragment_length: 100,
            fragment_count: 5,
            requires_field_match: true,
            is_plain: false,
            allows_short_last_fragment: false,
            is_ordered_by_score: false,
        };
        let common_style = default_style.take_options(&mut options)?;
        let mut patterns = Vec::new();
        for list in field_lists {
            patterns.extend(list.expect_object("fields")?);
            check_limit("field patterns", patterns.len(), MAX_PATTERN_COUNT)?;
        }
        let mut styles = BTreeMap::new();
        for (pattern, body) in patterns {
            check_limit("bytes in a field pattern", pattern.len(), MAX_NAME_BYTES)?;
            let style = common_style
                .clone()
                .take_options(&mut Options::new("highlight", body)?)?;
            for (field_id, field) in (0..).zip(&schema.fields) {
                if matches!(
                    field.kind,
                    FieldKind::Text { .. } | FieldKind::Keyword { .. }
                ) && !field.is_hidden()
                    && matches_wildcard(pattern, &field.name)
                {
                    styles.insert(field_id, style.clone());
                }
            }
        }
        let mut clauses = Vec::new();
        append_clauses(query, &mut clauses);
        Ok(Self {
            styles,
            patterns: compile_patterns(&clauses),
            clauses,
            escapes_html,
        })
    }

    pub fn find_version_4_feature(&self) -> Option<&'static str> {
        let mut styles = self.styles.values();
        styles
            .any(|style| style.is_plain || style.is_ordered_by_score)
            .then_some("[type] or [order] of [highlight]")
    }

    pub fn list_fields(&self) -> impl Iterator<Item = FieldId> {
        self.styles.keys().copied()
    }

    /// Appends `highlight` to the open object of a hit with `values`, if any of them matches.
    pub fn write_highlight(
        &self,
        output: &mut JsonBuffer,
        schema: &Schema,
        values: &BTreeMap<FieldId, Vec<Scalar>>,
    ) -> Result<()> {
        let mut is_open = false;
        for (&field_id, style) in &self.styles {
            let field = schema.get_field(field_id);
            let clauses: Vec<_> = self
                .clauses
                .iter()
                .filter(|clause| !style.requires_field_match || searches_field(clause, field_id))
                .collect();
            let Some(values) = values.get(&field_id).filter(|_| !clauses.is_empty()) else {
                continue;
            };
            let fragments = select_fragments(
                output,
                schema,
                field,
                style,
                &clauses,
                &self.patterns,
                values,
            )?;
            if fragments.is_empty() {
                continue;
            }
            if !std::mem::replace(&mut is_open, true) {
                output.push_raw(r#","highlight":{"#);
            }
            output
                .push_separator()
                .push_string(&field.name)
                .push_raw(":[");
            for fragment in &fragments {
                self.write_fragment(output.push_separator(), style, fragment)?;
            }
            output.push_raw("]");
        }
        if is_open {
            output.push_raw("}");
        }
        Ok(())
    }

    /// Appends `fragment` as a string, without leading and trailing whitespace.
    fn write_fragment(
        &self,
        output: &mut JsonBuffer,
        style: &Style,
        fragment: &Fragment<'_>,
    ) -> Result<()> {
        let tag_bytes = fragment.matches.len() * (style.tags[0].len() + style.tags[1].len());
        let size_bytes = fragment.range.len() + tag_bytes;
        output.reserve_temporary(size_bytes as u64)?;
        let mut text = String::with_capacity(size_bytes);
        let mut offset = fragment.range.start;
        for range in &fragment.matches {
            for (end, tag) in [range.start, range.end].into_iter().zip(&style.tags) {
                self.append_text(&mut text, &fragment.value[offset..end]);
                text.push_str(tag);
                offset = end;
            }
        }
        self.append_text(
            &mut text,
            &fragment.value[offset..fragment.range.end.max(offset)],
        );
        output
            .push_string(if style.is_plain {
                &text
            } else {
                text.trim_ascii()
            })
            .check_budget()
    }

    fn append_text(&self, output: &mut String, text: &str) {
        for character in text.chars() {
            match character {
                _ if !self.escapes_html => output.push(character),
                '"' => output.push_str("&quot;"),
                '&' => output.push_str("&amp;"),
                '<' => output.push_str("&lt;"),
                '>' => output.push_str("&gt;"),
                '\'' => output.push_str("&#x27;"),
                '/' => output.push_str("&#x2F;"),
                _ => output.push(character),
            }
        }
    }
}

/// Returns the fragments with the most matches.
fn select_fragments<'a>(
    output: &JsonBuffer,
    schema: &Schema,
    field: &Field,
    style: &Style,
    clauses: &[&Query],
    patterns: &BTreeMap<String, TermPattern>,
    values: &'a [Scalar],
) -> Result<Vec<Fragment<'a>>> {
    let mut fragments = Vec::new();
    let texts = Vec::from_iter(values.iter().filter_map(get_string));
    check_limit(
        "bytes in a highlighted field",
        texts.iter().map(|text| text.len()).sum(),
        MAX_HIGHLIGHTED_BYTES,
    )?;
    let mut spanning_matches = match style.is_plain {
        true => Vec::new(),
        false => list_spanning_matches(schema, field, clauses, &texts, &|| output.check_budget())?,
    };
    for (value_index, value) in texts.into_iter().enumerate() {
        let whole_range = 0..value.len();
        let words = match field.kind {
            FieldKind::Text { .. } => schema.get_index_analyzer(field)?.list_tokens(value)?,
            _ => vec![LocatedToken {
                text: value.to_owned(),
                position: 0,
                range: whole_range.clone(),
            }],
        };
        let mut matches =
            (spanning_matches.get_mut(value_index)).map_or_else(Vec::new, std::mem::take);
        for clause in clauses {
            append_matches(clause, patterns, &words, &mut matches, &|| {
                output.check_budget()
            })?;
            matches.sort_by_key(|range| range.start);
            // The tokens of a pipeline can overlap.
            matches.dedup_by(|next, previous| {
                let overlaps = next.start < previous.end || next.start == previous.start;
                if overlaps {
                    previous.end = previous.end.max(next.end);
                }
                overlaps
            });
        }
        let is_whole = matches.is_empty()
            || words.len() == 1
            || style.fragment_count == 0
            || !(1..=value.len()).contains(&(style.fragment_length as usize));
        let ranges = match is_whole {
            true => vec![whole_range],
            false if style.is_plain => {
                let length = style.fragment_length as usize;
                plain::split_at_multiples(
                    value,
                    &words,
                    length,
                    if style.allows_short_last_fragment {
                        0
                    } else {
                        length / 2
                    },
                )
            }
            false => split_fragments(value, style.fragment_length as usize),
        };
        let mut remaining = &matches[..];
        for range in ranges {
            // OpenSearch highlights an empty keyword unless it is the last value.
            let includes_empty = value.is_empty() && value_index + 1 < values.len();
            let count =
                remaining.partition_point(|matched| matched.start < range.end || includes_empty);
            if let Some(matches @ [_, ..]) = remaining.split_off(..count) {
                fragments.push(Fragment {
                    value_index,
                    value,
                    range,
                    matches: matches.to_vec(),
                    score: if style.is_plain {
                        plain::count_distinct_words(value, matches)
                    } else {
                        matches.len()
                    },
                });
            }
        }
    }
    if style.fragment_count > 0 || style.is_ordered_by_score {
        // The `plain` highlighter takes the values in turn.
        let is_by_value = style.is_plain && !style.is_ordered_by_score;
        fragments.sort_by_key(|fragment| {
            (
                is_by_value.then_some(fragment.value_index),
                Reverse(fragment.score),
            )
        });
    }
    if style.fragment_count > 0 {
        fragments.truncate(style.fragment_count as usize);
    }
    if !style.is_plain && !style.is_ordered_by_score {
        fragments.sort_by_key(|fragment| (fragment.value_index, fragment.range.start));
    }
    Ok(fragments)
}
