//! Queries, resolved against a schema: fields are ids, and values have their field's type.

pub mod function_score;
pub mod more_like_this;
pub mod nested;
pub mod scored_leaves;

use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::function_score::FunctionScore;
use crate::script::SearchScript;
use crate::value::Scalar;
use crate::{FieldId, RowId, ShardId};

/// A predicate over rows, with a score for each match. Scores follow OpenSearch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    MatchAll,
    MatchNone,
    /// Rows with one of these keys.
    Ids(Vec<String>),
    /// Rows whose [`compute_slice`] among `slice_count` is `slice_id`.
    Slice {
        slice_id: u32,
        slice_count: u32,
    },
    /// An attribute has one of these values.
    Terms {
        field_id: FieldId,
        values: Vec<Scalar>,
    },
    /// An attribute has a value in this range.
    Range {
        field_id: FieldId,
        lower: Bound<Scalar>,
        upper: Bound<Scalar>,
    },
    /// An attribute, text or vector field has a value.
    Exists {
        field_id: FieldId,
    },
    /// A keyword value or a text token starts with `prefix`.
    Prefix {
        field_id: FieldId,
        prefix: String,
    },
    /// A text field contains at least `minimum_match_count` (>= 1) of these analyzed tokens. Scored by BM25.
    /// From cluster version 5, the field can also be a `boolean`, with the only token `true` or `false`.
    Match {
        field_id: FieldId,
        tokens: Vec<String>,
        minimum_match_count: u32,
    },
    /// A text field contains these analyzed tokens at these relative positions. Scored by BM25.
    Phrase {
        field_id: FieldId,
        tokens: Vec<(u32, String)>,
    },
    /// Like [`Self::Phrase`], but the last token stands for the first `max_expansions` tokens that start with it.
    PhrasePrefix {
        field_id: FieldId,
        tokens: Vec<(u32, String)>,
        max_expansions: u32,
    },
    Fuzzy(FuzzyQuery),
    /// One of these text fields, each with a boost, contains `token`. All score it as if it were equally common.
    /// From cluster version 5, they can instead all be `boolean` fields.
    CrossFields {
        fields: Vec<(FieldId, f32)>,
        token: String,
        tie_breaker: f32,
    },
    Bool(BoolQuery),
    /// Any query matches. The score is the best one plus `tie_breaker` times the others.
    DisjunctionMax {
        queries: Vec<Query>,
        tie_breaker: f32,
    },
    ConstantScore {
        filter: Box<Query>,
        score: f32,
    },
    Boost {
        query: Box<Query>,
        factor: f32,
    },
    FunctionScore(FunctionScore),
    /// The matches of `query` whose score is at least `min_score`.
    MinScore {
        query: Box<Query>,
        min_score: f32,
    },
    /// The approximate `neighbor_count` nearest rows among those that match `filter`.
    Knn {
        field_id: FieldId,
        vector: Vec<f32>,
        neighbor_count: u32,
        filter: Option<Box<Query>>,
    },
    /// The rows that a [`Self::Knn`] clause has found on all shards, at the timestamp of the same search.
    Neighbors(Vec<Neighbor>),
    /// Every row that matches `filter` and has a vector, scored by its exact distance in `space`.
    /// A cosine scores `1 + cos`, as in every release. See [`Self::from_vector_script`].
    ExactVector {
        field_id: FieldId,
        vector: Vec<f32>,
        space: crate::schema::VectorSpace,
        filter: Box<Query>,
    },
    /// A text field contains one of `tokens`. They score as one term, with the highest of their document frequencies.
    ///
    /// This variant and all later ones need cluster version 4.
    Synonym {
        field_id: FieldId,
        tokens: Vec<String>,
    },
    MultiPhrase(MultiPhraseQuery),
    /// Like [`Self::CrossFields`], for any of `tokens`.
    CrossFieldSynonyms {
        fields: Vec<(FieldId, f32)>,
        tokens: Vec<String>,
        tie_breaker: f32,
    },
    /// A whole keyword value or text token matches `regex`, which has the syntax of the `regex` crate.
    Pattern {
        field_id: FieldId,
        regex: String,
    },
    /// The gateway replaces it with a query of terms.
    MoreLikeThis(Box<more_like_this::MoreLikeThis>),
    /// A `geo_point` has a value in `area`.
    Area {
        field_id: FieldId,
        area: crate::geo::Area,
    },
    Nested(nested::NestedQuery),
    /// Rows for which the script returns true.
    Script(Arc<SearchScript>),
    /// The matches of `query`, with the script's result as their score.
    ScriptScore {
        query: Box<Query>,
        script: Arc<SearchScript>,
    },
}

/// Returns the slice of a key. It uses the half of the hash that routing does not, so each slice spans all shards.
pub fn compute_slice(key: &str, slice_count: u32) -> u32 {
    xxhash_rust::xxh3::xxh3_64(key.as_bytes()) as u32 % slice_count
}

/// Expands to the listed subqueries and the boxed subquery of `$query`, borrowed as it is.
macro_rules! list_children {
    ($query:expr) => {{
        let mut lists = [None, None, None, None];
        let mut child = None;
        match $query {
            Query::Bool(BoolQuery {
                must,
                filter,
                should,
                must_not,
                ..
            }) => lists = [must, filter, should, must_not].map(Some),
            Query::DisjunctionMax { queries, .. } => lists[0] = Some(queries),
            Query::FunctionScore(FunctionScore { query, filters, .. }) => {
                lists[0] = Some(filters);
                child = Some(query);
            }
            Query::ConstantScore { filter: query, .. }
            | Query::MinScore { query, .. }
            | Query::Nested(nested::NestedQuery { query, .. })
            | Query::Boost { query, .. }
            | Query::ScriptScore { query, .. }
            | Query::Knn {
                filter: Some(query),
                ..
            }
            | Query::ExactVector { filter: query, .. } => child = Some(query),
            Query::MatchAll
            | Query::MatchNone
            | Query::Ids(_)
            | Query::Slice { .. }
            | Query::Terms { .. }
            | Query::Range { .. }
            | Query::Exists { .. }
            | Query::Prefix { .. }
            | Query::Match { .. }
            | Query::Phrase { .. }
            | Query::PhrasePrefix { .. }
            | Query::Fuzzy(_)
            | Query::CrossFields { .. }
            | Query::Synonym { .. }
            | Query::MultiPhrase(_)
            | Query::CrossFieldSynonyms { .. }
            | Query::Pattern { .. }
            | Query::MoreLikeThis(_)
            | Query::Area { .. }
            | Query::Script(_)
            | Query::Knn { filter: None, .. }
            | Query::Neighbors(_) => {}
        }
        (lists.into_iter().flatten().flatten(), child)
    }};
}

impl Query {
    /// Converts the score of a cosine from that of [`Self::ExactVector`] to that of [`Self::Knn`].
    pub const EXACT_COSINE_FACTOR: f32 = 0.5;

    /// Returns the query of the `knn_score` script: each match of `filter` has the score of [`Self::Knn`], or 0 without
    /// a vector. The shards of all releases score its clauses alike.
    pub fn from_vector_script(
        field_id: FieldId,
        vector: Vec<f32>,
        space: crate::schema::VectorSpace,
        filter: Self,
    ) -> Self {
        let mut clause = Self::ExactVector {
            field_id,
            vector,
            space,
            filter: Self::MatchAll.into(),
        };
        if space == crate::schema::VectorSpace::Cosine {
            clause = Self::Boost {
                query: clause.into(),
                factor: Self::EXACT_COSINE_FACTOR,
            };
        }
        Self::Bool(BoolQuery {
            filter: vec![filter],
            should: vec![clause],
            ..BoolQuery::default()
        })
    }

    /// Returns the direct subqueries.
    pub fn list_children(&self) -> impl Iterator<Item = &Self> {
        let (clauses, child) = list_children!(self);
        clauses.chain(child.map(Box::as_ref))
    }

    /// Returns the field of a leaf that has exactly one.
    pub fn find_field(&self) -> Option<FieldId> {
        match *self {
            Self::Terms { field_id, .. }
            | Self::Range { field_id, .. }
            | Self::Exists { field_id }
            | Self::Prefix { field_id, .. }
            | Self::Match { field_id, .. }
            | Self::Phrase { field_id, .. }
            | Self::PhrasePrefix { field_id, .. }
            | Self::Fuzzy(FuzzyQuery { field_id, .. })
            | Self::Synonym { field_id, .. }
            | Self::MultiPhrase(MultiPhraseQuery { field_id, .. })
            | Self::Area { field_id, .. }
            | Self::Pattern { field_id, .. } => Some(field_id),
            _ => None,
        }
    }

    /// Returns whether this query or one below it satisfies `predicate`.
    pub fn contains_clause(&self, predicate: fn(&Self) -> bool) -> bool {
        predicate(self)
            || self
                .list_children()
                .any(|child| child.contains_clause(predicate))
    }

    /// Describes a clause that a node below cluster version 4 cannot decode.
    pub fn find_version_4_feature(&self) -> Option<&'static str> {
        match self {
            Self::Synonym { .. } | Self::CrossFieldSynonyms { .. } => {
                Some("a query with several tokens at one position")
            }
            Self::Nested(_) => Some("[nested]"),
            Self::MultiPhrase(_) => Some("a phrase with [slop] or synonyms"),
            Self::Pattern { .. } => Some("[wildcard], [regexp] or [case_insensitive]"),
            _ => self.list_children().find_map(Self::find_version_4_feature),
        }
    }

    /// Like [`Self::list_children`], in the same order.
    pub fn list_children_mut(&mut self) -> impl Iterator<Item = &mut Self> {
        let (clauses, child) = list_children!(self);
        clauses.chain(child.map(Box::as_mut))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbor {
    pub shard_id: ShardId,
    pub row_id: RowId,
    pub score: f32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BoolQuery {
    pub must: Vec<Query>,
    pub filter: Vec<Query>,
    pub should: Vec<Query>,
    pub must_not: Vec<Query>,
    /// The number of `should` clauses that must match, with OpenSearch's default already applied.
    pub minimum_should_match: u32,
}

/// A keyword value, or one of the `max_expansions` most similar text tokens, is within `max_edits` of `token`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FuzzyQuery {
    pub field_id: FieldId,
    pub token: String,
    pub max_edits: u8,
    /// The number of leading characters that must be equal.
    pub prefix_length: u32,
    pub max_expansions: u32,
    /// Whether swapping two adjacent characters is one edit.
    pub has_transpositions: bool,
}

impl FuzzyQuery {
    /// Returns the query that matches only `token`. It gives a keyword the BM25 score of a term.
    pub fn from_exact_token(field_id: FieldId, token: String) -> Self {
        Self {
            field_id,
            prefix_length: token.chars().count() as u32,
            token,
            max_edits: 0,
            max_expansions: 1,
            has_transpositions: false,
        }
    }
}

/// A text field has one token of each position, in a sequence that at most `slop` moves turn into the phrase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MultiPhraseQuery {
    pub field_id: FieldId,
    /// Ascending relative positions, each with its alternative tokens.
    pub positions: Vec<(u32, Vec<String>)>,
    pub slop: u32,
    /// If set, the tokens of the last position are prefixes, which together stand for this many tokens.
    pub prefix_expansions: Option<u32>,
}

impl MultiPhraseQuery {
    /// The `prefix_expansions` that stands for all completions. From cluster version 5, they score as one term.
    pub const ALL_COMPLETIONS: u32 = u32::MAX;

    /// Returns the prefixes if they stand for [all completions](Self::ALL_COMPLETIONS).
    pub fn find_unlimited_prefixes(&self) -> Option<&[String]> {
        let (_, prefixes) = self.positions.last()?;
        (self.prefix_expansions == Some(Self::ALL_COMPLETIONS) && self.slop == 0)
            .then_some(prefixes)
    }
}
