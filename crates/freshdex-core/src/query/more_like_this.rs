//! The parameters of a `more_like_this` query.

use serde::{Deserialize, Serialize};

use crate::FieldId;

/// Rows with the most distinctive terms of some texts and rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MoreLikeThis {
    /// Text and keyword fields.
    pub field_ids: Vec<FieldId>,
    /// Those of `field_ids` that are keywords.
    pub keyword_field_ids: Vec<FieldId>,
    pub liked: Examples,
    /// Their terms are never selected.
    pub unliked: Examples,
    pub max_term_count: u32,
    pub min_term_frequency: u32,
    pub document_frequencies: [u32; 2],
    pub word_lengths: [u32; 2],
    pub stop_words: Vec<String>,
    /// By the number of selected terms, how many a match needs.
    pub minimum_match_counts: Vec<u32>,
    /// If not 0, each term is boosted by this times its score relative to the worst selected one.
    pub term_boost: f32,
    /// Whether each liked term is searched only in the first of the fields in which the most rows have it.
    /// Like the next option, it is no part of a message: the gateway that parses the clause resolves it.
    #[serde(skip)]
    pub selects_commonest_field: bool,
    /// Whether a keyword has its BM25 score instead of 1.
    #[serde(skip)]
    pub scores_keywords: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Examples {
    pub keys: Vec<String>,
    /// The analyzed terms of texts, with their frequencies.
    pub terms: Vec<(FieldId, String, u64)>,
}
