//! The syntax of `simple_query_string`. It has no errors: a misplaced operator is skipped. Operators apply left to right.

use freshdex_core::Result;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::{BoolQuery, Query};

use super::lexer::{remove_escapes, split_unescaped};
use super::{ClauseBuilder, Fields, check_depth, combine_clauses};

/// Stands for the `~` after a phrase in a set of operators.
const SLOP: char = '≈';

const OPERATORS_BY_FLAG: [(&str, &str); 12] = [
    ("NONE", ""),
    ("AND", "+"),
    ("OR", "|"),
    ("NOT", "-"),
    ("PREFIX", "*"),
    ("PHRASE", "\""),
    ("PRECEDENCE", "()"),
    ("ESCAPE", "\\"),
    ("WHITESPACE", " \t\n\r"),
    ("FUZZY", "~"),
    ("NEAR", "≈"),
    ("SLOP", "≈"),
];

struct Parser<'s, 'p, 'a> {
    builder: &'s mut ClauseBuilder<'p, 'a>,
    fields: &'s Fields<'s>,
    /// The enabled ones.
    operators: String,
}

/// Returns `None` if `text` has no token.
pub(super) fn parse_text(
    builder: &mut ClauseBuilder<'_, '_>,
    patterns: &[JsonValue<'_>],
    text: &str,
    flags: &str,
) -> Result<Option<Query>> {
    let mut operators = std::collections::BTreeSet::new();
    for flag in flags.to_ascii_uppercase().split('|') {
        // Java's clients send the default as a number.
        let mut selected = OPERATORS_BY_FLAG
            .iter()
            .filter(|(name, _)| [*name, "ALL", "-1"].contains(&flag))
            .peekable();
        selected
            .peek()
            .ok_or_else(|| create_unsupported_error(flag, "flags"))?;
        operators.extend(selected.flat_map(|(_, characters)| characters.chars()));
    }
    if text.trim() == "*" {
        return Ok(Some(Query::MatchAll));
    }
    let text = if operators.contains(&'\\') {
        text
    } else {
        &text.replace('\\', r"\\")
    };
    let fields = &builder.parser.expand_field_patterns(patterns)?;
    Parser {
        builder,
        fields,
        operators: operators.into_iter().collect(),
    }
    .parse_group(text, 0)
}

impl Parser<'_, '_, '_> {
    fn ends_word(&self, character: char) -> bool {
        "\"|+() \t\n\r".contains(character) && self.operators.contains(character)
    }

    /// Takes `~` and its number, which is 2 if it is absent and 0 if it is invalid.
    fn take_distance(&self, text: &mut &str, operator: char) -> Option<u32> {
        let rest = text
            .strip_prefix('~')
            .filter(|_| self.operators.contains(operator))?;
        let number;
        (number, *text) = split_unescaped(rest, |character| self.ends_word(character));
        Some(if number.is_empty() {
            2
        } else {
            number.parse().unwrap_or(0)
        })
    }

    fn parse_word(&mut self, text: &mut &str) -> Result<Option<Query>> {
        let mut is_first = !text.starts_with('\\');
        let word;
        (word, *text) = split_unescaped(text, |character| {
            !std::mem::take(&mut is_first)
                && (self.ends_word(character) || character == '~' && self.operators.contains('~'))
        });
        let is_unescaped =
            |prefix: &&str| (prefix.len() - prefix.trim_end_matches('\\').len()).is_multiple_of(2);
        let prefix = word
            .strip_suffix('*')
            .filter(|prefix| !prefix.is_empty() && self.operators.contains('*'))
            .filter(is_unescaped);
        match (self.take_distance(text, '~'), prefix) {
            (Some(edit_count @ 1..), _) => {
                let fuzziness = self
                    .builder
                    .fuzziness
                    .with_edits(&JsonValue::Number(if edit_count == 1 { "1" } else { "2" }))?;
                self.builder
                    .match_fuzzy(self.fields, &remove_escapes(word), fuzziness)
            }
            (None, Some(prefix)) => self
                .builder
                .match_prefix(self.fields, &remove_escapes(prefix)),
            _ if word == "\\" => Ok(None),
            _ => self
                .builder
                .match_words(self.fields, &remove_escapes(word), 0),
        }
    }

    fn parse_group(&mut self, mut text: &str, mut depth: usize) -> Result<Option<Query>> {
        let mut clauses = Vec::new();
        let mut is_conjunction = false;
        // Whether the explicit operator before the next clause is `+`.
        let mut is_next_required = None;
        let mut is_negated = false;
        while let Some(character) = text.chars().next() {
            check_depth(depth)?;
            let rest = &text[character.len_utf8()..];
            let negates_clause = std::mem::take(&mut is_negated);
            let clause = match character {
                '(' | '"' if self.operators.contains(character) => {
                    let mut open_count = 1;
                    let (content, after) = split_unescaped(rest, |other| {
                        open_count += i32::from(other == '(') - i32::from(other == ')');
                        if character == '"' {
                            other == '"'
                        } else {
                            open_count == 0
                        }
                    });
                    text = after.get(1..).unwrap_or(rest);
                    if after.is_empty() {
                        continue;
                    } else if content.is_empty() {
                        is_next_required = None;
                        continue;
                    } else if character == '(' {
                        self.parse_group(content, depth + 1)?
                    } else {
                        let slop = self.take_distance(&mut text, SLOP).unwrap_or(0);
                        self.builder.match_phrase(
                            self.fields,
                            &remove_escapes(content),
                            slop,
                            0.0,
                        )?
                    }
                }
                _ if self.ends_word(character)
                    || character == '-' && self.operators.contains('-') =>
                {
                    is_negated = character == '-' && !negates_clause;
                    if matches!(character, '+' | '|') && !clauses.is_empty() {
                        is_next_required.get_or_insert(character == '+');
                    }
                    text = rest;
                    continue;
                }
                _ => self.parse_word(&mut text)?,
            };
            let Some(mut clause) = clause else { continue };
            if negates_clause {
                clause = Query::Bool(BoolQuery {
                    must_not: vec![clause],
                    should: vec![Query::MatchAll],
                    minimum_should_match: 1,
                    ..BoolQuery::default()
                });
            }
            let is_required = is_next_required.take().unwrap_or(self.builder.requires_all);
            if is_required != is_conjunction && clauses.len() > 1 {
                clauses = vec![combine_clauses(clauses, is_conjunction)];
                depth += 1;
            }
            is_conjunction = is_required;
            clauses.push(clause);
        }
        Ok((!clauses.is_empty()).then(|| combine_clauses(clauses, is_conjunction)))
    }
}
