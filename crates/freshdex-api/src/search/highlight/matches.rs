//! The words of a value that the clauses of a query match.

use std::ops::{Bound, Range, RangeBounds};

use freshdex_core::query::Query;
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result};
use freshdex_text::{FuzzyMatcher, LocatedToken};

/// The words that are compared with one clause between two checks of the deadline.
const CHECK_INTERVAL_WORDS: usize = 64;

/// Appends the clauses on strings that can contribute to a match of `query`.
pub fn append_clauses(query: &Query, clauses: &mut Vec<Query>) {
    match query {
        Query::Bool(query) => {
            for child in [&query.must, &query.filter, &query.should]
                .into_iter()
                .flatten()
            {
                append_clauses(child, clauses);
            }
        }
        Query::FunctionScore(query) => append_clauses(&query.query, clauses),
        Query::Terms { field_id, values } if matches!(values.first(), Some(Scalar::String(_))) => {
            let mut values = values.clone();
            values.sort_unstable_by(|left, right| get_string(left).cmp(&get_string(right)));
            clauses.push(Query::Terms {
                field_id: *field_id,
                values,
            });
        }
        Query::Range { lower, upper, .. }
            if get_string_bound(lower)
                .and(get_string_bound(upper))
                .is_some() =>
        {
            clauses.push(query.clone())
        }
        Query::Match { .. }
        | Query::Phrase { .. }
        | Query::PhrasePrefix { .. }
        | Query::Prefix { .. }
        | Query::Fuzzy(_)
        | Query::CrossFields { .. } => clauses.push(query.clone()),
        _ => query
            .list_children()
            .for_each(|child| append_clauses(child, clauses)),
    }
}

pub fn get_string(value: &Scalar) -> Option<&str> {
    match value {
        Scalar::String(string) => Some(string),
        _ => None,
    }
}

fn get_string_bound(bound: &Bound<Scalar>) -> Option<Bound<&str>> {
    match bound {
        Bound::Included(value) => get_string(value).map(Bound::Included),
        Bound::Excluded(value) => get_string(value).map(Bound::Excluded),
        Bound::Unbounded => Some(Bound::Unbounded),
    }
}

pub fn searches_field(clause: &Query, expected_id: FieldId) -> bool {
    match clause {
        Query::Terms { field_id, .. }
        | Query::Range { field_id, .. }
        | Query::Match { field_id, .. }
        | Query::Phrase { field_id, .. }
        | Query::PhrasePrefix { field_id, .. }
        | Query::Prefix { field_id, .. } => *field_id == expected_id,
        Query::Fuzzy(query) => query.field_id == expected_id,
        Query::CrossFields { fields, .. } => fields.iter().any(|field| field.0 == expected_id),
        _ => false,
    }
}

/// Appends the ranges of the `words` that `clause`, a result of [`append_clauses`], matches.
pub fn append_matches(
    clause: &Query,
    words: &[LocatedToken],
    ranges: &mut Vec<Range<usize>>,
    check_budget: &dyn Fn() -> Result<()>,
) -> Result<()> {
    check_budget()?;
    let is_match: &dyn Fn(&String) -> bool = match clause {
        Query::Phrase { tokens, .. } => {
            return append_phrases(tokens, false, words, ranges, check_budget);
        }
        Query::PhrasePrefix { tokens, .. } => {
            return append_phrases(tokens, true, words, ranges, check_budget);
        }
        Query::Terms { values, .. } => &|word| {
            values
                .binary_search_by_key(&Some(word.as_str()), get_string)
                .is_ok()
        },
        Query::Range { lower, upper, .. } => {
            let bounds = get_string_bound(lower).zip(get_string_bound(upper));
            &move |word| {
                bounds.is_some_and(|bounds| RangeBounds::<str>::contains(&bounds, word.as_str()))
            }
        }
        Query::Match { tokens, .. } => &|word| tokens.contains(word),
        Query::Prefix { prefix, .. } => &move |word| word.starts_with(prefix),
        Query::CrossFields { token, .. } => &move |word| word == token,
        Query::Fuzzy(query) => {
            let matcher = FuzzyMatcher::new(query);
            &move |word| matcher.matches_term(word)
        }
        _ => return Ok(()),
    };
    for words in words.chunks(CHECK_INTERVAL_WORDS) {
        check_budget()?;
        let matched_words = words.iter().filter(|word| is_match(&word.text));
        ranges.extend(matched_words.map(|word| word.range.clone()));
    }
    Ok(())
}

fn append_phrases(
    tokens: &[(u32, String)],
    ends_with_prefix: bool,
    words: &[LocatedToken],
    ranges: &mut Vec<Range<usize>>,
    check_budget: &dyn Fn() -> Result<()>,
) -> Result<()> {
    let mut is_matched = vec![false; words.len()];
    for (word_index, first_word) in words.iter().enumerate() {
        if word_index % CHECK_INTERVAL_WORDS == 0 {
            check_budget()?;
        }
        let find_word = |(token_index, (offset, token)): (usize, &(u32, String))| {
            let position = first_word.position + offset;
            let is_prefix = ends_with_prefix && token_index + 1 == tokens.len();
            (words.partition_point(|word| word.position < position)..words.len())
                .take_while(|&index| words[index].position == position)
                .find(|&index| {
                    words[index]
                        .text
                        .strip_prefix(token)
                        .is_some_and(|rest| is_prefix || rest.is_empty())
                })
        };
        let indexes: Option<Vec<_>> = tokens.iter().enumerate().map(find_word).collect();
        indexes
            .into_iter()
            .flatten()
            .for_each(|index| is_matched[index] = true);
    }
    ranges.extend(
        words
            .iter()
            .zip(is_matched)
            .filter(|pair| pair.1)
            .map(|(word, _)| word.range.clone()),
    );
    Ok(())
}
