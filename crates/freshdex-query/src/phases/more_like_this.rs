//! Replaces a `more_like_this` clause with a query of its most distinctive terms.

use std::collections::{BTreeMap, BTreeSet};

use freshdex_core::query::more_like_this::{Examples, MoreLikeThis};
use freshdex_core::query::{BoolQuery, FuzzyQuery, Query};
use freshdex_core::search::SearchRequest;
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result};

use super::IndexReader;
use crate::TermLookup;

pub fn has_more_like_this(request: &SearchRequest) -> bool {
    let mut is_found = false;
    request.visit_queries(&mut |query| {
        is_found |= query.contains_clause(|clause| matches!(clause, Query::MoreLikeThis(_)))
    });
    is_found
}

pub async fn resolve_more_like_this(
    reader: &impl IndexReader,
    request: &mut SearchRequest,
) -> Result<()> {
    let mut queries = request.list_queries_mut();
    while let Some(query) = queries.pop() {
        match query {
            Query::MoreLikeThis(clause) => *query = create_term_query(reader, clause).await?,
            _ => queries.extend(query.list_children_mut()),
        }
    }
    Ok(())
}

async fn count_terms(
    reader: &impl IndexReader,
    field_ids: &[FieldId],
    examples: &Examples,
) -> Result<BTreeMap<(FieldId, String), u64>> {
    let mut frequencies = BTreeMap::new();
    if !examples.keys.is_empty() {
        let lookups = Vec::from_iter(field_ids.iter().map(|&field_id| TermLookup::Rows {
            field_id,
            keys: examples.keys.clone(),
        }));
        for (result, &field_id) in reader
            .look_up_terms(lookups)
            .await?
            .into_iter()
            .zip(field_ids)
        {
            frequencies.extend(
                result
                    .terms
                    .into_iter()
                    .map(|(term, frequency)| ((field_id, term), frequency.occurrence_count)),
            );
        }
    }
    for (field_id, term, frequency) in &examples.terms {
        *frequencies.entry((*field_id, term.clone())).or_default() += frequency;
    }
    Ok(frequencies)
}

/// Returns the terms with the highest TF-IDF, in descending order of that. Each has its ratio to the lowest one of its
/// selection. Unless the terms are searched in their commonest fields, each field has its own selection.
async fn select_terms(
    reader: &impl IndexReader,
    clause: &MoreLikeThis,
) -> Result<Vec<(f32, FieldId, String)>> {
    let is_within =
        |[lowest, highest]: [u32; 2], value| (u64::from(lowest)..=highest.into()).contains(&value);
    let mut frequencies = count_terms(reader, &clause.field_ids, &clause.liked).await?;
    let unliked_terms = count_terms(reader, &clause.field_ids, &clause.unliked).await?;
    let stop_words = BTreeSet::from_iter(&clause.stop_words);
    let is_unliked = |term: &(FieldId, String)| match clause.selects_commonest_field {
        true => unliked_terms.contains_key(&(clause.field_ids[0], term.1.clone())),
        false => unliked_terms.contains_key(term),
    };
    frequencies.retain(|term, frequency| {
        *frequency >= clause.min_term_frequency.into()
            && is_within(clause.word_lengths, term.1.encode_utf16().count() as u64)
            && !is_unliked(term)
            && !stop_words.contains(&term.1)
    });
    let lookups = Vec::from_iter(clause.field_ids.iter().map(|&field_id| {
        TermLookup::Exact {
            field_id,
            terms: frequencies
                .keys()
                .filter(|term| term.0 == field_id)
                .map(|term| term.1.clone())
                .collect(),
            counts_occurrences: false,
        }
    }));
    let results = reader.look_up_terms(lookups).await?;
    // The highest document frequency of each term, and the first field with it.
    let mut commonest_fields = BTreeMap::<&str, (u64, FieldId)>::new();
    for (result, &field_id) in results.iter().zip(&clause.field_ids) {
        for (term, frequency) in &result.terms {
            let commonest = commonest_fields.entry(term).or_insert((0, field_id));
            if frequency.document_count > commonest.0 {
                *commonest = (frequency.document_count, field_id);
            }
        }
    }
    let mut terms = Vec::new();
    for (result, &field_id) in results.iter().zip(&clause.field_ids) {
        for (term, frequency) in &result.terms {
            if clause.selects_commonest_field && commonest_fields[term.as_str()].1 != field_id {
                continue;
            }
            if is_within(clause.document_frequencies, frequency.document_count) {
                let weight =
                    ((result.row_count + 1) as f64 / (frequency.document_count + 1) as f64).ln()
                        + 1.0;
                let term = (field_id, term.clone());
                terms.push((frequencies[&term] as f32 * weight as f32, field_id, term.1));
            }
        }
    }
    terms.sort_by(|left, right| right.0.total_cmp(&left.0));
    let get_selection = |field_id| (!clause.selects_commonest_field).then_some(field_id);
    let mut term_counts = BTreeMap::<_, u32>::new();
    terms.retain(|term| {
        let term_count = term_counts.entry(get_selection(term.1)).or_default();
        *term_count += 1;
        *term_count <= clause.max_term_count
    });
    terms.truncate(clause.minimum_match_counts.len() - 1);
    let mut lowest_scores = BTreeMap::new();
    for (score, field_id, _) in terms.iter_mut().rev() {
        *score /= *lowest_scores
            .entry(get_selection(*field_id))
            .or_insert(*score);
    }
    Ok(terms)
}

async fn create_term_query(reader: &impl IndexReader, clause: &MoreLikeThis) -> Result<Query> {
    let terms = select_terms(reader, clause).await?;
    let Some(&(_, last_field_id, _)) = terms.last() else {
        return Ok(Query::MatchNone);
    };
    let minimum_match_count = clause.minimum_match_counts[terms.len()].max(1);
    let is_keyword = |field_id| clause.keyword_field_ids.contains(&field_id);
    let is_one_text_clause = clause.term_boost == 0.0
        && !is_keyword(last_field_id)
        && terms.iter().all(|term| term.1 == last_field_id);
    let create_clause = |(score_ratio, field_id, term): (f32, _, _)| Query::Boost {
        query: Box::new(match is_keyword(field_id) {
            true if clause.scores_keywords => {
                Query::Fuzzy(FuzzyQuery::from_exact_token(field_id, term))
            }
            true => Query::Terms {
                field_id,
                values: vec![Scalar::String(term)],
            },
            false => Query::Match {
                field_id,
                tokens: vec![term],
                minimum_match_count: 1,
            },
        }),
        factor: if clause.term_boost == 0.0 {
            1.0
        } else {
            clause.term_boost * score_ratio
        },
    };
    Ok(match is_one_text_clause {
        true => Query::Match {
            field_id: last_field_id,
            tokens: terms.into_iter().map(|term| term.2).collect(),
            minimum_match_count,
        },
        false => Query::Bool(BoolQuery {
            should: terms.into_iter().map(create_clause).collect(),
            minimum_should_match: minimum_match_count,
            ..BoolQuery::default()
        }),
    })
}
