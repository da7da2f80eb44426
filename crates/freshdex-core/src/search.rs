//! Search requests and their results.

pub mod aggregation;
pub mod inner_hits;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::aggregation::{
    Aggregation, AggregationKind, AggregationResult, Computation, OrderedTerms, list_aggregations,
};
use crate::phases::SearchPhases;
use crate::query::Query;
use crate::schema::FieldKind;
use crate::scoring::ScoringStatistics;
use crate::script::SearchScript;
pub use crate::source_selection::SourceFilter;
use crate::suggest::Suggestion;
use crate::value::Scalar;
pub use crate::value_mode::ValueMode;
use crate::{FieldId, Version};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchRequest {
    pub query: Query,
    /// Restricts the hits and their count, but not the aggregations. It has no `knn` clause.
    pub post_filter: Option<Box<Query>>,
    /// Only the first hit with each value of this attribute is returned. The value follows the hit's sort values.
    pub collapse_field: Option<FieldId>,
    pub statistics: ScoringStatistics,
    /// `from`.
    pub offset: u32,
    /// `size`.
    pub limit: u32,
    /// Empty means by descending score. Ties have the same order on every replica and in every tier.
    pub sort: Vec<SortKey>,
    /// One value per sort key; only hits that sort strictly after it are returned.
    /// From cluster version 5, it may have fewer values than `sort` has keys. It then follows every row that has those values.
    /// If its last value is infinite, and that of a later key with integers, it precedes every row that has the other values.
    pub search_after: Option<Vec<SortValue>>,
    /// Matches are counted up to this number: 0 for no count, `u64::MAX` for an exact one.
    pub count_limit: u64,
    pub source_filter: SourceFilter,
    pub aggregations: Vec<Aggregation>,
    #[serde(skip)]
    pub phases: Option<Box<SearchPhases>>,
    /// See [`Self::defer_aggregations`].
    #[serde(skip)]
    pub defers_aggregations: bool,
}

impl SearchRequest {
    /// Returns a request for the best `limit` hits and nothing else.
    pub fn new(query: Query, limit: u32) -> Self {
        Self {
            query,
            post_filter: None,
            collapse_field: None,
            statistics: ScoringStatistics::Shard,
            offset: 0,
            limit,
            sort: Vec::new(),
            search_after: None,
            count_limit: 0,
            source_filter: SourceFilter::default(),
            aggregations: Vec::new(),
            phases: None,
            defers_aggregations: false,
        }
    }

    /// Makes the response have one [`AggregationResult::Partial`] per shard, which can be merged with other indexes'.
    pub fn defer_aggregations(&mut self) {
        self.defers_aggregations = true;
        let mut aggregations = Vec::from_iter(&mut self.aggregations);
        while let Some(Aggregation { kind, children, .. }) = aggregations.pop() {
            aggregations.extend(children);
            let kind = match kind {
                AggregationKind::Computed(computed) => &mut computed.kind,
                kind => kind,
            };
            // The only shard of an index would return just its own first terms.
            if let AggregationKind::Terms(terms) = kind {
                *kind = AggregationKind::OrderedTerms(Box::new(OrderedTerms {
                    terms: terms.clone(),
                    criteria: Vec::new(),
                }));
            }
        }
    }

    /// Visits the query, the post filter and the filters of the aggregations.
    pub fn visit_queries(&self, visit: &mut impl FnMut(&Query)) {
        visit(&self.query);
        self.post_filter
            .as_deref()
            .into_iter()
            .for_each(&mut *visit);
        for aggregation in list_aggregations(&self.aggregations) {
            aggregation.kind.get_queries().iter().for_each(&mut *visit);
        }
    }

    pub fn has_top_hits(&self) -> bool {
        list_aggregations(&self.aggregations)
            .any(|aggregation| matches!(aggregation.kind, AggregationKind::TopHits(_)))
    }

    /// Returns the requests of the `top_hits` aggregations.
    pub fn list_top_hits_mut(&mut self) -> Vec<&mut Self> {
        let mut requests = Vec::new();
        let mut aggregations = Vec::from_iter(&mut self.aggregations);
        while let Some(Aggregation { kind, children, .. }) = aggregations.pop() {
            aggregations.extend(children);
            if let AggregationKind::TopHits(request) = kind {
                requests.push(&mut **request);
            }
        }
        requests
    }

    /// Describes a part of the request that a node below cluster version 5 cannot execute.
    pub fn find_version_5_feature(&self) -> Option<&'static str> {
        let has_doubles = list_aggregations(&self.aggregations).any(|aggregation| {
            matches!(&aggregation.kind, AggregationKind::Computed(computed)
                if matches!(computed.computation, Computation::Double { .. }))
        });
        (self.has_partial_cursor())
            .then_some("[search_after] on a field whose numeric type differs between indexes")
            .or(has_doubles.then_some("a [missing] value that its field's type cannot represent"))
    }

    /// Returns the queries that [`Self::visit_queries`] visits.
    pub fn list_queries_mut(&mut self) -> Vec<&mut Query> {
        let mut queries = vec![&mut self.query];
        queries.extend(self.post_filter.as_deref_mut());
        let mut aggregations: Vec<_> = self.aggregations.iter_mut().collect();
        while let Some(aggregation) = aggregations.pop() {
            aggregations.extend(&mut aggregation.children);
            queries.extend(aggregation.kind.get_queries_mut());
        }
        queries
    }

    /// Visits each clause in any part of the request, after the clauses within it.
    pub fn visit_clauses_mut(&mut self, visit: &mut impl FnMut(&mut Query)) {
        fn visit_query(query: &mut Query, visit: &mut impl FnMut(&mut Query)) {
            (query.list_children_mut()).for_each(|child| visit_query(child, visit));
            visit(query);
        }
        fn visit_sort(keys: &mut [SortKey], visit: &mut impl FnMut(&mut Query)) {
            for key in keys {
                if let SortTarget::Nested(sort) = &mut key.target {
                    (sort.levels.iter_mut()).for_each(|(_, filter)| visit_query(filter, visit));
                }
            }
        }
        (self.list_queries_mut().into_iter()).for_each(|query| visit_query(query, visit));
        visit_sort(&mut self.sort, visit);
        (self.list_top_hits_mut().into_iter())
            .for_each(|request| visit_sort(&mut request.sort, visit));
        let Some(phases) = &mut self.phases else {
            return;
        };
        (phases
            .rescorers
            .iter_mut()
            .map(|rescorer| &mut rescorer.query))
        .chain(&mut phases.named_queries)
        .for_each(|query| visit_query(query, visit));
        let mut inner_hits = Vec::from_iter(&mut phases.inner_hits);
        while let Some(request) = inner_hits.pop() {
            visit_query(&mut request.query, visit);
            (request.named_queries.iter_mut()).for_each(|(_, query)| visit_query(query, visit));
            visit_sort(&mut request.sort, visit);
            inner_hits.extend(&mut request.children);
        }
    }

    /// Returns whether `search_after` has fewer values than `sort` has keys.
    pub fn has_partial_cursor(&self) -> bool {
        (self.search_after.as_ref()).is_some_and(|values| values.len() < self.sort.len())
    }

    /// Returns how many hits have to be ranked: those of the page and those before it.
    pub fn get_window_size(&self) -> u32 {
        if self.limit == 0 {
            0
        } else {
            self.offset.saturating_add(self.limit)
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    pub target: SortTarget,
    pub is_descending: bool,
    /// `missing: _first`. Otherwise rows without a value sort last in both directions.
    pub is_missing_first: bool,
    /// `None` selects the lowest value when ascending, and the highest when descending.
    pub mode: Option<ValueMode>,
}

impl SortKey {
    pub fn get_mode(&self) -> ValueMode {
        self.mode.unwrap_or(if self.is_descending {
            ValueMode::Max
        } else {
            ValueMode::Min
        })
    }

    /// Returns the type of the sort values of a field of type `kind`. An average of scaled values is not one itself,
    /// and a sum of `integer` values can exceed their type.
    pub fn get_value_kind(&self, kind: FieldKind) -> FieldKind {
        match (kind, self.mode) {
            (FieldKind::ScaledFloat { .. }, Some(ValueMode::Average | ValueMode::Median)) => {
                FieldKind::Double
            }
            (FieldKind::Integer, Some(ValueMode::Sum)) => FieldKind::Long,
            _ => kind,
        }
    }

    /// Returns whether a missing value sorts like the highest value, and not like the lowest.
    pub fn is_missing_highest(&self) -> bool {
        self.is_descending == self.is_missing_first
    }

    /// Returns the integer that a hit shows for a missing value of type `kind`. A cursor cannot tell it from the same
    /// value in a row, so such a row ties with the rows without a value, as in OpenSearch.
    #[inline]
    pub fn get_missing_integer(&self, kind: FieldKind) -> Option<i64> {
        let highest = match self.get_value_kind(kind) {
            FieldKind::Integer | FieldKind::Boolean => i32::MAX.into(),
            FieldKind::Long | FieldKind::Date => i64::MAX,
            _ => return None,
        };
        Some(if self.is_missing_highest() {
            highest
        } else {
            -highest - 1
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SortTarget {
    Score,
    /// `_id`.
    Key,
    /// An attribute.
    Field(FieldId),
    /// It needs cluster version 4.
    Distance(DistanceSort),
    /// `_script`, whose values are floats unless `is_string`. This variant and all later ones need cluster version 4.
    Script {
        script: Arc<SearchScript>,
        is_string: bool,
    },
    Nested(Box<crate::query::nested::NestedSort>),
}

/// The distance of a `geo_point` from `origin`, as a [`Scalar::Float`] in a unit of `unit_meters`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DistanceSort {
    pub field_id: FieldId,
    pub origin: crate::geo::DistanceOrigin,
    pub unit_meters: f64,
}

/// A hit's value for one sort key. `None` is a missing value; a score is a [`Scalar::Float`].
pub type SortValue = Option<Scalar>;

/// One row at the read timestamp.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Document {
    pub key: String,
    /// `_version`.
    pub document_version: u64,
    /// `_seq_no`.
    pub sequence_number: Version,
    /// The filtered `_source` as a JSON object; empty if the filter is disabled.
    pub source_json: Bytes,
    /// `None` without [`SourceFilter::doc_value_fields`], or from another node below cluster version 3.
    #[serde(skip)]
    pub doc_values: Option<DocValues>,
}

/// Values from the columns of one row, as a sequence of encoded pairs of a [`FieldId`] and a [`Scalar`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DocValues(Vec<u8>);

impl DocValues {
    pub fn push_value(&mut self, field_id: FieldId, value: Scalar) {
        self.0 = postcard::to_extend(&(field_id, value), std::mem::take(&mut self.0))
            .expect("a scalar is serializable");
    }

    pub fn list_values(&self) -> impl Iterator<Item = (FieldId, Scalar)> {
        let mut remainder = &self.0[..];
        std::iter::from_fn(move || {
            let pair;
            (pair, remainder) = postcard::take_from_bytes(remainder).ok()?;
            Some(pair)
        })
    }

    pub fn get_size_bytes(&self) -> usize {
        self.0.len()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    pub document: Document,
    /// `None` if the sort does not use the score.
    pub score: Option<f32>,
    pub sort_values: Vec<SortValue>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SearchResponse {
    pub hits: Vec<Hit>,
    /// Exact if it is at most the request's `count_limit`; otherwise the true count exceeds `count_limit` too.
    pub match_count: u64,
    /// The best score of all matches, if hits are sorted by score.
    pub max_score: Option<f32>,
    /// One result per requested aggregation.
    pub aggregations: Vec<AggregationResult>,
    #[serde(skip)]
    pub phase_results: Option<Box<PhaseResults>>,
}

/// The results of [`SearchPhases`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PhaseResults {
    /// For each hit, the indexes of the named queries that it matches. Empty without named queries.
    pub matched_queries: Vec<Vec<u16>>,
    /// For each suggester, the options of each of its entries.
    pub suggestions: Vec<Vec<Vec<Suggestion>>>,
    /// Those of the suggestions that have a row, in their order.
    pub suggested_documents: Vec<Document>,
    /// For each hit, one list per [`SearchPhases::inner_hits`]. Empty without those.
    pub inner_hits: Vec<Vec<crate::inner_hits::InnerHitList>>,
}

impl Document {
    /// Returns about the size of the document in a message or a response.
    pub fn estimate_size_bytes(&self) -> usize {
        128 + self.key.len() + self.get_payload_bytes()
    }

    /// Returns the bytes that count towards [`SourceFilter::limit_bytes`].
    pub fn get_payload_bytes(&self) -> usize {
        self.source_json.len()
            + self
                .doc_values
                .as_ref()
                .map_or(0, DocValues::get_size_bytes)
    }
}

impl SearchResponse {
    /// Returns about the size of the hits and aggregations in a message or a response.
    pub fn estimate_size_bytes(&self) -> usize {
        let hit_sizes = self.hits.iter().map(|hit| {
            let sort_sizes = hit.sort_values.iter().flatten().map(get_string_bytes);
            hit.document.estimate_size_bytes() + sort_sizes.sum::<usize>()
        });
        let aggregation_sizes = self
            .aggregations
            .iter()
            .map(AggregationResult::estimate_size_bytes);
        256 + hit_sizes.chain(aggregation_sizes).sum::<usize>()
    }

    /// Returns the bytes that count towards [`SourceFilter::limit_bytes`].
    pub fn get_payload_bytes(&self) -> usize {
        let hit_sizes = self.hits.iter().map(|hit| hit.document.get_payload_bytes());
        let aggregation_sizes = self
            .aggregations
            .iter()
            .map(AggregationResult::get_payload_bytes);
        hit_sizes.chain(aggregation_sizes).sum()
    }
}

/// Returns the heap memory of `value`.
pub fn get_string_bytes(value: &Scalar) -> usize {
    match value {
        Scalar::String(string) => string.len(),
        Scalar::Integer(_) | Scalar::Float(_) => 0,
    }
}
