//! The BM25 statistics that a search scores with.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::FieldId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum ScoringStatistics {
    /// Each shard uses its own (`query_then_fetch`).
    #[default]
    Shard,
    /// Those of all shards (`dfs_query_then_fetch`). The gateway replaces this by [`Self::Collected`].
    Index,
    Collected(TextStatistics),
    /// Like [`Self::Collected`], but also for `cross_fields` and nested text, and with the terms that fuzzy words and
    /// prefixes stand for. It needs cluster version 5.
    Complete(TextStatistics),
}

/// The statistics of the fields and tokens that a query scores. Those of a text field's nested children have the id of
/// its spans, and count children in place of rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TextStatistics(pub BTreeMap<FieldId, TokenStatistics>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenStatistics {
    /// The number of rows with at least one token in the field.
    pub document_count: u64,
    pub token_count: u64,
    pub document_frequencies: BTreeMap<String, u64>,
}

impl TextStatistics {
    /// Adds the statistics of other shards.
    pub fn add_statistics(&mut self, other: Self) {
        for (field_id, field) in other.0 {
            let sum = self.0.entry(field_id).or_default();
            sum.document_count += field.document_count;
            sum.token_count += field.token_count;
            for (token, frequency) in field.document_frequencies {
                *sum.document_frequencies.entry(token).or_default() += frequency;
            }
        }
    }
}
