//! `inner_hits`: the matching children of a hit, or the rows of its collapsed group.

use serde::{Deserialize, Serialize};

use crate::FieldId;
use crate::query::Query;
use crate::search::{Hit, SortKey, SourceFilter};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InnerHits {
    pub name: String,
    /// The nested object whose children are the hits. `None` for the rows of a group.
    pub object_id: Option<FieldId>,
    /// What a child has to match. For a group, it replaces the request's query unless it is [`Query::MatchNone`].
    pub query: Query,
    pub offset: u32,
    pub limit: u32,
    /// Empty means by descending score. Children with equal values are in source order.
    pub sort: Vec<SortKey>,
    pub source_filter: SourceFilter,
    pub shows_version: bool,
    /// The clauses with a `_name` that a hit can match.
    pub named_queries: Vec<(String, Query)>,
    /// Those of the objects within `object_id`, or within the rows of a group.
    pub children: Vec<InnerHits>,
}

/// The result of one [`InnerHits`] for one hit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InnerHitList {
    pub match_count: u64,
    pub max_score: Option<f32>,
    pub hits: Vec<InnerHit>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InnerHit {
    /// A child has its own source, and the rest of its row's document.
    pub hit: Hit,
    /// For each nested object from the outermost to the child's own: the index among its parent's children.
    pub offsets: Vec<u32>,
    /// Indexes of [`InnerHits::named_queries`].
    pub matched_queries: Vec<u16>,
    /// One list for each of [`InnerHits::children`].
    pub children: Vec<InnerHitList>,
}

impl InnerHitList {
    /// Returns about the size of the list in a message or a response.
    pub fn estimate_size_bytes(&self) -> usize {
        let estimate_hit = |hit: &InnerHit| {
            hit.hit.document.estimate_size_bytes()
                + hit
                    .children
                    .iter()
                    .map(Self::estimate_size_bytes)
                    .sum::<usize>()
        };
        64 + self.hits.iter().map(estimate_hit).sum::<usize>()
    }
}
