//! The forms of queries that all nodes of a cluster below version 5 execute, and score alike.

use std::ops::Bound;

use freshdex_core::Schema;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::query::more_like_this::MoreLikeThis;
use freshdex_core::query::{BoolQuery, MultiPhraseQuery, Query};
use freshdex_core::schema::FieldKind;
use freshdex_core::value::Scalar;
use freshdex_text::PatternSyntax;

use super::fuzziness::DEFAULT_MAX_EXPANSIONS;
use super::query::apply_boost;

/// The size of a pattern is quadratic in the length of its bound.
const MAX_BOUND_LENGTH: usize = 256;

/// Returns the replacement of `clause`, if it needs one.
pub(super) fn convert_for_version_4(
    schema: &Schema,
    clause: &Query,
    version: ClusterVersion,
) -> Option<Query> {
    let get_kind = |field_id| schema.get_field(field_id).kind;
    Some(match clause {
        Query::Fuzzy(fuzzy) if fuzzy.max_edits == 0 => Query::Terms {
            field_id: fuzzy.field_id,
            values: vec![Scalar::String(fuzzy.token.clone())],
        },
        Query::MoreLikeThis(query) => Query::MoreLikeThis(Box::new(MoreLikeThis {
            scores_keywords: false,
            ..(**query).clone()
        })),
        Query::Fuzzy(fuzzy) if schema.get_field(fuzzy.field_id).is_attribute() => {
            Query::ConstantScore {
                filter: clause.clone().into(),
                score: 1.0,
            }
        }
        Query::CrossFields {
            fields,
            token,
            tie_breaker,
        } if get_kind(fields.first()?.0) == FieldKind::Boolean => {
            let create_term = |&(field_id, factor)| {
                let values = vec![Scalar::Integer((token == "true").into())];
                apply_boost(Query::Terms { field_id, values }, factor)
            };
            Query::DisjunctionMax {
                queries: fields.iter().map(create_term).collect(),
                tie_breaker: *tie_breaker,
            }
        }
        // The first completions give the score.
        Query::MultiPhrase(query) if let Some(prefixes) = query.find_unlimited_prefixes() => {
            let field_id = query.field_id;
            let filter = match query.positions.len() {
                1 => Query::DisjunctionMax {
                    queries: (prefixes.iter().cloned())
                        .map(|prefix| Query::Prefix { field_id, prefix })
                        .collect(),
                    tie_breaker: 0.0,
                },
                _ => clause.clone(),
            };
            Query::Bool(BoolQuery {
                filter: vec![filter],
                should: vec![Query::MultiPhrase(MultiPhraseQuery {
                    prefix_expansions: Some(DEFAULT_MAX_EXPANSIONS),
                    ..query.clone()
                })],
                ..BoolQuery::default()
            })
        }
        &Query::Range {
            field_id,
            ref lower,
            ref upper,
        } if matches!(get_kind(field_id), FieldKind::Text { .. })
            && version >= ClusterVersion::V4 =>
        {
            let regex = match (lower, upper) {
                (_, Bound::Unbounded) => translate_comparison(lower, true)?,
                (Bound::Unbounded, _) => translate_comparison(upper, false)?,
                _ => return None,
            };
            Query::Pattern { field_id, regex }
        }
        _ => return None,
    })
}

/// Returns the regular expression for the terms above a `bound` that `is_lower`, or else for those below it.
fn translate_comparison(bound: &Bound<Scalar>, is_lower: bool) -> Option<String> {
    let (Bound::Included(Scalar::String(text)) | Bound::Excluded(Scalar::String(text))) = bound
    else {
        return None;
    };
    if text.chars().count() > MAX_BOUND_LENGTH {
        return None;
    }
    let translate_literal = |text| PatternSyntax::default().translate_literal(text);
    // No term is empty.
    let mut alternatives = vec![String::new()];
    for (offset, character) in text.char_indices() {
        let (start, code) = (translate_literal(&text[..offset]), u32::from(character));
        alternatives.push(match is_lower {
            true => format!(r"{start}[^\x00-\x{{{code:x}}}].*"),
            false => format!(r"{start}(?:[^\x{{{code:x}}}-\x{{10ffff}}].*)?"),
        });
    }
    alternatives.extend(is_lower.then(|| translate_literal(text) + ".+"));
    alternatives.extend(matches!(bound, Bound::Included(_)).then(|| translate_literal(text)));
    Some(format!("(?:{})", alternatives.join("|")))
}
