//! The words of a value that the clauses of a query match.

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeBounds};

use freshdex_core::query::{MultiPhraseQuery, Query};
use freshdex_core::schema::options::DEFAULT_POSITION_GAP;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result, Schema};
use freshdex_text::{FuzzyMatcher, LocatedToken, TermPattern};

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
        // The terms of liked rows, and the final selection, are known only to the gateway.
        Query::MoreLikeThis(query) => {
            for &field_id in &query.field_ids {
                let terms =
                    query.liked.terms.iter().filter(|term| {
                        term.0 == field_id && term.2 >= query.min_term_frequency.into()
                    });
                let values = terms.map(|term| Scalar::String(term.1.clone())).collect();
                append_clauses(&Query::Terms { field_id, values }, clauses);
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
        | Query::Synonym { .. }
        | Query::MultiPhrase(_)
        | Query::CrossFieldSynonyms { .. }
        | Query::Pattern { .. }
        | Query::CrossFields { .. } => clauses.push(query.clone()),
        _ => query
            .list_children()
            .for_each(|child| append_clauses(child, clauses)),
    }
}

pub fn compile_patterns(clauses: &[Query]) -> BTreeMap<String, TermPattern> {
    let compile_clause = |clause: &Query| match clause {
        Query::Pattern { regex, .. } => {
            Some((regex.clone(), TermPattern::compile_regex(regex).ok()?))
        }
        _ => None,
    };
    clauses.iter().filter_map(compile_clause).collect()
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
        | Query::Synonym { field_id, .. }
        | Query::Pattern { field_id, .. }
        | Query::MultiPhrase(MultiPhraseQuery { field_id, .. })
        | Query::Prefix { field_id, .. } => *field_id == expected_id,
        Query::Fuzzy(query) => query.field_id == expected_id,
        Query::CrossFields { fields, .. } | Query::CrossFieldSynonyms { fields, .. } => {
            fields.iter().any(|field| field.0 == expected_id)
        }
        _ => false,
    }
}

/// Appends the ranges of the `words` that `clause`, a result of [`append_clauses`], matches.
pub fn append_matches(
    clause: &Query,
    patterns: &BTreeMap<String, TermPattern>,
    words: &[LocatedToken],
    ranges: &mut Vec<Range<usize>>,
    check_budget: &dyn Fn() -> Result<()>,
) -> Result<()> {
    check_budget()?;
    let is_match: &dyn Fn(&String) -> bool = match clause {
        Query::Phrase { tokens, .. } | Query::PhrasePrefix { tokens, .. } => {
            let slots = tokens
                .iter()
                .map(|(offset, token)| (*offset, std::slice::from_ref(token)));
            let ends_with_prefix = matches!(clause, Query::PhrasePrefix { .. });
            return append_phrases(slots, ends_with_prefix, 0, words, ranges, check_budget);
        }
        Query::MultiPhrase(query) => {
            let slots = query
                .positions
                .iter()
                .map(|(offset, tokens)| (*offset, &tokens[..]));
            let ends_with_prefix = query.prefix_expansions.is_some();
            return append_phrases(
                slots,
                ends_with_prefix,
                query.slop,
                words,
                ranges,
                check_budget,
            );
        }
        Query::Pattern { regex, .. } => {
            let pattern = patterns.get(regex);
            &move |word| pattern.is_some_and(|pattern| pattern.matches_term(word))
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
        Query::Match { tokens, .. }
        | Query::Synonym { tokens, .. }
        | Query::CrossFieldSynonyms { tokens, .. } => &|word| tokens.contains(word),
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

/// Returns for each of the `values` of `field` the matches of the phrases that can span several values, or nothing if
/// there is no such phrase.
pub fn list_spanning_matches(
    schema: &Schema,
    field: &Field,
    clauses: &[&Query],
    values: &[&str],
    check_budget: &dyn Fn() -> Result<()>,
) -> Result<Vec<Vec<Range<usize>>>> {
    let gap = field
        .get_options()
        .position_gap
        .unwrap_or(DEFAULT_POSITION_GAP);
    let phrases = Vec::from_iter(clauses.iter().filter(|clause| match clause {
        Query::MultiPhrase(query) => query.slop >= gap,
        Query::Phrase { .. } | Query::PhrasePrefix { .. } => gap == 0,
        _ => false,
    }));
    if phrases.is_empty() || values.len() < 2 || !matches!(field.kind, FieldKind::Text { .. }) {
        return Ok(Vec::new());
    }
    // The values form one text, with a byte between each two.
    let (mut words, mut offsets) = (Vec::new(), Vec::new());
    let (mut first_position, mut offset) = (0u32, 0);
    for value in values {
        check_budget()?;
        let tokens = schema.get_index_analyzer(field)?.list_tokens(value)?;
        let position_count = tokens.last().map_or(0, |word| word.position + 1);
        words.extend(tokens.into_iter().map(|word| LocatedToken {
            position: first_position.saturating_add(word.position),
            range: offset + word.range.start..offset + word.range.end,
            ..word
        }));
        offsets.push(offset);
        offset += value.len() + 1;
        first_position = first_position
            .saturating_add(position_count)
            .saturating_add(gap);
    }
    let mut ranges = Vec::new();
    for phrase in phrases {
        append_matches(phrase, &BTreeMap::new(), &words, &mut ranges, check_budget)?;
        ranges.sort_unstable_by_key(|range| (range.start, range.end));
        ranges.dedup();
    }
    let mut matches = vec![Vec::new(); values.len()];
    for range in ranges {
        let index = offsets.partition_point(|&offset| offset <= range.start) - 1;
        matches[index].push(range.start - offsets[index]..range.end - offsets[index]);
    }
    Ok(matches)
}

/// A word implies a start of the phrase. It matches if that lies in a window of `slop` positions with one of every slot.
fn append_phrases<'t>(
    slots: impl ExactSizeIterator<Item = (u32, &'t [String])> + Clone,
    ends_with_prefix: bool,
    slop: u32,
    words: &[LocatedToken],
    ranges: &mut Vec<Range<usize>>,
    check_budget: &dyn Fn() -> Result<()>,
) -> Result<()> {
    let slot_count = slots.len();
    let list_starts = |(slot_index, (offset, tokens)): (usize, (u32, &[String]))| {
        let is_prefix = ends_with_prefix && slot_index + 1 == slot_count;
        let mut starts = Vec::new();
        for (word_index, word) in words.iter().enumerate() {
            if word_index % CHECK_INTERVAL_WORDS == 0 {
                check_budget()?;
            }
            let mut suffixes = tokens
                .iter()
                .filter_map(|token| word.text.strip_prefix(token));
            if suffixes.any(|suffix| is_prefix || suffix.is_empty()) {
                starts.push((i64::from(word.position) - i64::from(offset), word_index));
            }
        }
        Result::<_>::Ok(starts)
    };
    let slop = i64::from(slop);
    // The disjoint, ascending intervals in which a window can begin.
    let mut windows = vec![(i64::MIN, i64::MAX)];
    for slot in slots.clone().enumerate() {
        let mut narrowed = Vec::new();
        let mut next_start = i64::MIN;
        for (start, _) in list_starts(slot)? {
            let lower = std::mem::replace(&mut next_start, start + 1).max(start - slop);
            let later = &windows[windows.partition_point(|window| window.1 < lower)..];
            let overlaps = later
                .iter()
                .take_while(|window| window.0.max(lower) <= start);
            narrowed.extend(overlaps.map(|window| (window.0.max(lower), window.1.min(start))));
        }
        if narrowed.is_empty() {
            return Ok(());
        }
        windows = narrowed;
    }
    let mut is_matched = vec![false; words.len()];
    for slot in slots.enumerate() {
        for (start, word_index) in list_starts(slot)? {
            let window = windows.get(windows.partition_point(|window| window.1 < start - slop));
            is_matched[word_index] |= window.is_some_and(|window| window.0 <= start);
        }
    }
    let matched_words = words.iter().zip(is_matched).filter(|pair| pair.1);
    ranges.extend(matched_words.map(|(word, _)| word.range.clone()));
    Ok(())
}
