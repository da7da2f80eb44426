//! The model of a search: every row is evaluated, sorted and aggregated in the most direct way.
//!
//! From the engine it takes only row ids, which order ties, and BM25 corpus statistics, which include dead entries.

use std::cmp::Ordering;
use std::ops::RangeBounds;

use freshdex_core::FieldId;
use freshdex_core::query::{MultiPhraseQuery, Query};
use freshdex_core::schema::{FieldKind, VectorSpace};
use freshdex_core::search::{SortKey, SortTarget, SortValue, ValueMode};
use freshdex_core::value::Scalar;
use freshdex_shard::Snapshot;
use freshdex_text::Bm25;
use freshdex_vector::ExactScorer;

use crate::function_score::evaluate_functions;
use crate::generate::DEFINITION;
use crate::scripts::{
    evaluate_factor_script, evaluate_filter_script, evaluate_score_script, evaluate_string_script,
};
use crate::table::{Row, convert_to_f64};

/// Returns the row's score, or `None` if it does not match. A `knn` clause matches regardless of its `k`.
pub fn evaluate_query(snapshot: &Snapshot, query: &Query, key: &str, row: &Row) -> Option<f32> {
    let evaluate_child = |child: &Query| evaluate_query(snapshot, child, key, row);
    let score_vector = |field_id, vector: &[f32]| {
        row.get_vector(field_id)
            .map(|stored| ExactScorer::new(VectorSpace::L2, vector).compute_score(&stored))
    };
    match query {
        Query::MatchAll => Some(1.0),
        Query::MatchNone => None,
        Query::Neighbors(_) | Query::MoreLikeThis(_) => {
            unreachable!("the model evaluates the clauses of the client, and resolves its examples")
        }
        Query::Nested(_) => unreachable!("the table has no nested object"),
        Query::Slice {
            slice_id,
            slice_count,
        } => (freshdex_core::query::compute_slice(key, *slice_count) == *slice_id).then_some(1.0),
        // These three are generated only as filters, and without a limit on their expansions.
        Query::PhrasePrefix {
            field_id, tokens, ..
        } => {
            let phrase = Vec::from_iter(tokens.iter().map(|(_, token)| token.as_str())).join(" ");
            row.list_tokens(*field_id)
                .iter()
                .flat_map(|words| words.windows(tokens.len()))
                .any(|window| window.join(" ").starts_with(&phrase))
                .then_some(1.0)
        }
        Query::Fuzzy(query) => row
            .list_tokens(query.field_id)
            .concat()
            .iter()
            .any(|word| is_within_edits(word.as_bytes(), query.token.as_bytes(), query.max_edits))
            .then_some(1.0),
        Query::CrossFields { fields, token, .. } => fields
            .iter()
            .any(|field| {
                row.list_tokens(field.0)
                    .concat()
                    .iter()
                    .any(|word| word == token)
            })
            .then_some(1.0),
        Query::CrossFieldSynonyms { fields, tokens, .. } => (fields.iter())
            .flat_map(|field| row.list_tokens(field.0).concat())
            .any(|word| tokens.iter().any(|token| token == word))
            .then_some(1.0),
        Query::MultiPhrase(query) => (row.list_tokens(query.field_id).iter())
            .any(|words| matches_multi_phrase(query, words, &[]))
            .then_some(1.0),
        // The generated patterns are literals around one `.*`.
        Query::Pattern { field_id, regex } => {
            let (prefix, suffix) = regex.split_once(".*").unwrap();
            (row.list_tokens(*field_id).concat().iter())
                .any(|token| {
                    token
                        .strip_prefix(prefix)
                        .is_some_and(|rest| rest.ends_with(suffix))
                })
                .then_some(1.0)
        }
        Query::Synonym { field_id, tokens } => score_synonyms(snapshot, *field_id, tokens, row),
        Query::Ids(keys) => keys.iter().any(|candidate| candidate == key).then_some(1.0),
        Query::Terms { field_id, values } => row
            .get_values(*field_id)
            .iter()
            .any(|value| values.contains(value))
            .then_some(1.0),
        Query::Range {
            field_id,
            lower,
            upper,
        } => row
            .get_values(*field_id)
            .iter()
            .any(|value| (lower.as_ref(), upper.as_ref()).contains(value))
            .then_some(1.0),
        Query::Exists { field_id } => (!row.get_values(*field_id).is_empty()).then_some(1.0),
        Query::Prefix { field_id, prefix } => row
            .list_tokens(*field_id)
            .concat()
            .iter()
            .any(|token| token.starts_with(prefix))
            .then_some(1.0),
        Query::Match {
            field_id,
            tokens,
            minimum_match_count,
        } => {
            let scores: Vec<f32> = tokens
                .iter()
                .filter_map(|token| score_phrase(snapshot, *field_id, &[token], row))
                .collect();
            (scores.len() >= *minimum_match_count as usize).then(|| sum_scores(scores) as f32)
        }
        Query::Phrase { field_id, tokens } => score_phrase(
            snapshot,
            *field_id,
            &tokens
                .iter()
                .map(|(_, token)| token.as_str())
                .collect::<Vec<_>>(),
            row,
        ),
        Query::Bool(query) => {
            let required_scores: Vec<f32> = query
                .must
                .iter()
                .map(evaluate_child)
                .collect::<Option<_>>()?;
            let optional_scores: Vec<f32> =
                query.should.iter().filter_map(evaluate_child).collect();
            let has_required_clause = !query.must.is_empty() || !query.filter.is_empty();
            let is_match = query
                .filter
                .iter()
                .all(|clause| evaluate_child(clause).is_some())
                && query
                    .must_not
                    .iter()
                    .all(|clause| evaluate_child(clause).is_none())
                && optional_scores.len() >= query.minimum_should_match as usize
                && (has_required_clause || query.should.is_empty() || !optional_scores.is_empty());
            let is_empty =
                !has_required_clause && query.should.is_empty() && query.must_not.is_empty();
            is_match.then(|| {
                if is_empty {
                    1.0
                } else {
                    sum_scores([required_scores, optional_scores].concat()) as f32
                }
            })
        }
        Query::DisjunctionMax {
            queries,
            tie_breaker,
        } => {
            let scores: Vec<f32> = queries.iter().filter_map(evaluate_child).collect();
            let best = f64::from(scores.iter().copied().reduce(f32::max)?);
            Some((best + f64::from(*tie_breaker) * (sum_scores(scores) - best)) as f32)
        }
        Query::ConstantScore { filter, score } => evaluate_child(filter).map(|_| *score),
        Query::Boost { query, factor } => evaluate_child(query).map(|score| score * factor),
        Query::FunctionScore(query) => {
            let score = evaluate_child(&query.query)?;
            let is_applied = query
                .filters
                .iter()
                .map(|filter| evaluate_child(filter).is_some());
            Some(evaluate_functions(query, is_applied, row, score))
        }
        Query::Script(_) => evaluate_filter_script(row).then_some(1.0),
        Query::ScriptScore { query, .. } => {
            Some(evaluate_score_script(row, evaluate_child(query)?))
        }
        Query::MinScore { query, min_score } => {
            evaluate_child(query).filter(|score| score >= min_score)
        }
        Query::Knn {
            field_id,
            vector,
            filter,
            ..
        } => evaluate_child(filter.as_deref().unwrap_or(&Query::MatchAll))
            .and_then(|_| score_vector(*field_id, vector)),
        Query::ExactVector {
            field_id,
            vector,
            filter,
            ..
        } => evaluate_child(filter).and_then(|_| score_vector(*field_id, vector)),
        Query::Area { .. } => unreachable!("only the model of geo_points.rs has points"),
    }
}

/// Tries each unused word for the position after those that have the words at `chosen_indexes`.
fn matches_multi_phrase(query: &MultiPhraseQuery, words: &[&str], chosen_indexes: &[i64]) -> bool {
    let Some((_, tokens)) = query.positions.get(chosen_indexes.len()) else {
        let starts = (chosen_indexes.iter().zip(&query.positions))
            .map(|(index, (offset, _))| index - i64::from(*offset));
        return starts.clone().max().unwrap() - starts.min().unwrap() <= query.slop.into();
    };
    let is_prefix =
        query.prefix_expansions.is_some() && chosen_indexes.len() + 1 == query.positions.len();
    (0..).zip(words).any(|(index, word)| {
        tokens
            .iter()
            .any(|token| word == token || is_prefix && word.starts_with(token))
            && !chosen_indexes.contains(&index)
            && matches_multi_phrase(query, words, &[chosen_indexes, &[index]].concat())
    })
}

fn score_synonyms(
    snapshot: &Snapshot,
    field_id: FieldId,
    tokens: &[String],
    row: &Row,
) -> Option<f32> {
    let words = row.list_tokens(field_id).concat();
    let count_token = |token: &String| words.iter().filter(|word| *word == token).count() as u32;
    let frequency = tokens.iter().map(count_token).sum();
    (frequency > 0).then(|| {
        let searcher = snapshot
            .get_text_index(field_id)
            .unwrap()
            .create_searcher(|| false);
        let bm25 = Bm25::new(searcher.get_statistics());
        let counts = tokens
            .iter()
            .map(|token| searcher.count_documents(token).unwrap());
        bm25.compute_score(
            bm25.compute_weight(counts.max().unwrap()),
            frequency,
            words.len() as u32,
        )
    })
}

fn is_within_edits(left: &[u8], right: &[u8], max_edits: u8) -> bool {
    let ([left_byte, left_rest @ ..], [right_byte, right_rest @ ..]) = (left, right) else {
        return left.len() + right.len() <= max_edits.into();
    };
    if left_byte == right_byte {
        return is_within_edits(left_rest, right_rest, max_edits);
    }
    max_edits > 0
        && [
            (left_rest, right),
            (left, right_rest),
            (left_rest, right_rest),
        ]
        .iter()
        .any(|(left, right)| is_within_edits(left, right, max_edits - 1))
}

fn sum_scores(scores: impl IntoIterator<Item = f32>) -> f64 {
    scores
        .into_iter()
        .fold(0.0, |sum, score| sum + f64::from(score))
}

/// Returns the BM25 score of consecutive tokens.
fn score_phrase(snapshot: &Snapshot, field_id: FieldId, phrase: &[&str], row: &Row) -> Option<f32> {
    let values = row.list_tokens(field_id);
    let frequency = values
        .iter()
        .flat_map(|tokens| tokens.windows(phrase.len()))
        .filter(|window| *window == phrase)
        .count();
    (frequency > 0).then(|| {
        let searcher = snapshot
            .get_text_index(field_id)
            .unwrap()
            .create_searcher(|| false);
        let bm25 = Bm25::new(searcher.get_statistics());
        let weight = sum_scores(
            phrase
                .iter()
                .map(|token| bm25.compute_weight(searcher.count_documents(token).unwrap())),
        );
        bm25.compute_score(
            weight as f32,
            frequency as u32,
            values.concat().len() as u32,
        )
    })
}

pub fn compare_scalars(left: &Scalar, right: &Scalar) -> Ordering {
    left.partial_cmp(right).unwrap()
}

/// Converts an indexed value to the user's units.
pub fn convert_to_number(field_id: FieldId, value: &Scalar) -> f64 {
    match DEFINITION.schema.get_field(field_id).kind {
        FieldKind::ScaledFloat { scaling_factor } => convert_to_f64(value) / scaling_factor,
        _ => convert_to_f64(value),
    }
}

pub fn list_numbers(row: &Row, field_id: FieldId) -> Vec<f64> {
    row.get_values(field_id)
        .iter()
        .map(|value| convert_to_number(field_id, value))
        .collect()
}

pub fn reduce_numbers(mode: ValueMode, mut numbers: Vec<f64>) -> Option<f64> {
    numbers.sort_by(f64::total_cmp);
    let last_index = numbers.len().checked_sub(1)?;
    Some(match mode {
        ValueMode::Min => numbers[0],
        ValueMode::Max => numbers[last_index],
        ValueMode::Sum => numbers.iter().sum(),
        ValueMode::Average => numbers.iter().sum::<f64>() / numbers.len() as f64,
        ValueMode::Median => numbers[last_index / 2].midpoint(numbers[numbers.len() / 2]),
    })
}

pub fn get_sort_value(sort_key: &SortKey, key: &str, row: &Row, score: f32) -> SortValue {
    match sort_key.target {
        SortTarget::Score => Some(Scalar::Float(score.into())),
        SortTarget::Distance(_) => unreachable!("only the model of geo_points.rs has points"),
        SortTarget::Nested(_) => unreachable!("the table has no nested object"),
        SortTarget::Key => Some(Scalar::String(key.to_owned())),
        SortTarget::Script {
            is_string: true, ..
        } => Some(evaluate_string_script(key, row)),
        SortTarget::Script { .. } => Some(Scalar::Float(evaluate_factor_script(row))),
        SortTarget::Field(field_id) => {
            let mut values = row.get_values(field_id).to_vec();
            values.sort_by(compare_scalars);
            let mode = sort_key.get_mode();
            let kind = sort_key.get_value_kind(DEFINITION.schema.get_field(field_id).kind);
            let value = Some(match mode {
                ValueMode::Min => values.first()?.clone(),
                ValueMode::Max => values.last()?.clone(),
                _ if kind == FieldKind::Double => {
                    Scalar::Float(reduce_numbers(mode, list_numbers(row, field_id))?)
                }
                _ => {
                    let number = reduce_numbers(mode, values.iter().map(convert_to_f64).collect())?;
                    Scalar::Integer((number + 0.5).floor() as i64)
                }
            });
            let missing = sort_key.get_missing_integer(kind).map(Scalar::Integer);
            if value == missing { None } else { value }
        }
    }
}

pub fn compare_sort_values(
    sort_keys: &[SortKey],
    left: &[SortValue],
    right: &[SortValue],
) -> Ordering {
    let compare_key = |(index, sort_key): (usize, &SortKey)| {
        let (ordering, is_reversed) = match (&left[index], &right[index]) {
            (Some(left), Some(right)) => (compare_scalars(left, right), sort_key.is_descending),
            (left, right) => (
                left.is_none().cmp(&right.is_none()),
                sort_key.is_missing_first,
            ),
        };
        if is_reversed {
            ordering.reverse()
        } else {
            ordering
        }
    };
    sort_keys
        .iter()
        .enumerate()
        .map(compare_key)
        .fold(Ordering::Equal, Ordering::then)
}
