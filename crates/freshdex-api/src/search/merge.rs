//! Merges the results that several indexes have returned for one search.
//!
//! Each index returns its first `from + size` hits. Ties between indexes go to the one whose name sorts first.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::aggregation::{Aggregation, AggregationResult};
use freshdex_core::json::JsonValue;
use freshdex_core::schema::FieldKind;
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::search::{SearchRequest, SearchResponse, SortKey, SortValue};
use freshdex_core::service::Service;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, IndexDefinition, Result};

use super::common_cursor::find_common_kinds;
use super::sort::get_value_kind;
use super::{ResponseFormat, Search};
use crate::response::JsonBuffer;

/// The result of one index.
pub struct IndexResult {
    pub definition: Arc<IndexDefinition>,
    pub format: ResponseFormat,
    pub response: SearchResponse,
}

/// The results of the indexes that have answered so far.
#[derive(Default)]
pub struct MergedResults {
    results: Vec<IndexResult>,
    /// For each of the first `from + size` hits, the position of its result and its position there.
    order: Vec<(usize, usize)>,
    /// The position of the result whose format applies, and the merged aggregations.
    aggregations: Option<(usize, Vec<AggregationResult>)>,
}

/// A sort value in the user's units, which fields of different numeric types share.
#[derive(Clone, Copy, Debug)]
pub(super) enum CommonValue<'a> {
    Integer(i64),
    Float(f64),
    String(&'a str),
}

impl<'a> CommonValue<'a> {
    pub fn new(scalar: &'a Scalar, kind: FieldKind) -> Self {
        match (scalar, kind) {
            (Scalar::Integer(scaled), FieldKind::ScaledFloat { scaling_factor }) => {
                Self::Float(*scaled as f64 / scaling_factor)
            }
            (Scalar::Integer(integer), _) => Self::Integer(*integer),
            (Scalar::Float(float), _) => Self::Float(*float),
            (Scalar::String(string), _) => Self::String(string),
        }
    }
}

impl Ord for CommonValue<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        use CommonValue::*;
        match (*self, *other) {
            (Integer(left), Integer(right)) => left.cmp(&right),
            (Float(left), Float(right)) => left.total_cmp(&right),
            // Where the conversion rounds, the float is an integer too.
            (Integer(left), Float(right)) => (left as f64)
                .total_cmp(&right)
                .then_with(|| i128::from(left).cmp(&(right as i128))),
            (String(left), String(right)) => left.cmp(right),
            (Integer(_) | Float(_), String(_)) => Ordering::Less,
            (Float(_) | String(_), _) => other.cmp(self).reverse(),
        }
    }
}

impl PartialOrd for CommonValue<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for CommonValue<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for CommonValue<'_> {}

/// The rank of a hit under one sort key. Lower ranks come first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank<'a> {
    MissingFirst,
    Ascending(CommonValue<'a>),
    Descending(std::cmp::Reverse<CommonValue<'a>>),
    MissingLast,
}

impl<'a> Rank<'a> {
    fn new(key: &SortKey, value: &'a SortValue, kind: FieldKind) -> Self {
        match value.as_ref().map(|scalar| CommonValue::new(scalar, kind)) {
            Some(value) if key.is_descending => Self::Descending(std::cmp::Reverse(value)),
            Some(value) => Self::Ascending(value),
            None if key.is_missing_first => Self::MissingFirst,
            None => Self::MissingLast,
        }
    }
}

impl IndexResult {
    /// Returns the types of the sort keys, and then that of the field of `collapse`.
    fn list_value_kinds(&self) -> impl Iterator<Item = FieldKind> {
        let schema = &self.definition.schema;
        let collapse_kind = (self.format.collapse_field).map(|id| schema.get_field(id).kind);
        (self.format.sort.iter())
            .map(|key| get_value_kind(schema, key))
            .chain(collapse_kind)
    }

    fn rank_hit(&self, hit_index: usize) -> Option<Vec<Rank<'_>>> {
        let hit = self.response.hits.get(hit_index)?;
        if self.format.sort.is_empty() {
            let score = CommonValue::Float(hit.score.unwrap_or_default().into());
            return Some(vec![Rank::Descending(std::cmp::Reverse(score))]);
        }
        let values = hit.sort_values.iter().zip(self.list_value_kinds());
        let ranks = (self.format.sort.iter().zip(values))
            .map(|(key, (value, kind))| Rank::new(key, value, kind));
        Some(ranks.collect())
    }

    /// Returns the group of a hit, if the search has `collapse`.
    fn find_group(&self, hit_index: usize) -> Option<Option<CommonValue<'_>>> {
        let kind = (self
            .definition
            .schema
            .get_field(self.format.collapse_field?))
        .kind;
        let value = self.response.hits[hit_index].sort_values.last()?;
        Some(value.as_ref().map(|scalar| CommonValue::new(scalar, kind)))
    }
}

/// Returns whether the sort values of `kind` are numbers.
pub(super) fn is_number(kind: FieldKind) -> bool {
    use FieldKind::*;
    matches!(
        kind,
        Integer | Long | Float | Double | ScaledFloat { .. } | Date | Boolean
    )
}

/// Returns whether values of the two types have a common order.
fn are_comparable(left: FieldKind, right: FieldKind) -> bool {
    std::mem::discriminant(&left) == std::mem::discriminant(&right)
        || (is_number(left) && is_number(right))
}

/// The aggregations of a search, as one of its indexes has resolved them.
#[derive(Debug)]
pub struct DeferredAggregations {
    aggregations: Vec<Aggregation>,
    /// The aggregated fields, and for each whether it has a `missing`.
    fields: BTreeMap<String, bool>,
}

/// Adds each `field` at any depth of `value`.
fn add_field_names(value: &JsonValue<'_>, fields: &mut BTreeMap<String, bool>) {
    match value {
        JsonValue::Array(elements) => {
            (elements.iter()).for_each(|element| add_field_names(element, fields))
        }
        JsonValue::Object(members) => {
            for (key, member) in members {
                match member.get_scalar_text() {
                    Some(name) if key == "field" => {
                        *fields.entry(name.to_owned()).or_default() |=
                            value.find_member("missing").is_some()
                    }
                    _ => add_field_names(member, fields),
                }
            }
        }
        _ => {}
    }
}

/// Returns whether an aggregation's parameters and bucket keys mean the same for fields of the two types.
fn have_same_values(left: FieldKind, right: FieldKind) -> bool {
    use FieldKind::*;
    matches!(
        (left, right),
        (Keyword { .. }, Keyword { .. }) | (Integer | Long, Integer | Long)
    ) || left == right
}

/// Fails if the results of `request` on several indexes cannot be merged.
pub fn check_mergeable(request: &SearchRequest) -> Result<()> {
    let phases = request.phases.as_deref();
    let option = match request.statistics {
        _ if phases.is_some_and(|phases| phases.hybrid.is_some()) => "hybrid",
        _ if phases.is_some_and(|phases| !phases.suggesters.is_empty()) => "suggest",
        _ if (phases.iter().flat_map(|phases| &phases.inner_hits))
            .any(|inner_hits| inner_hits.object_id.is_none()) =>
        {
            "collapse.inner_hits"
        }
        _ if request.has_top_hits() => "top_hits",
        ScoringStatistics::Shard => return Ok(()),
        _ => "dfs_query_then_fetch",
    };
    Err(Error::invalid_request(format!(
        "[{option}] is not supported in a search of several indexes"
    )))
}

impl Search {
    /// Makes the request return the hits before its page too, and aggregations that are not yet merged.
    pub(super) fn prepare_merge(&mut self, body: &JsonValue<'_>) {
        if !self.request.aggregations.is_empty() {
            self.version_4_feature = Some("an aggregation over several indexes");
            self.request.defer_aggregations();
            let mut fields = BTreeMap::new();
            for key in ["aggs", "aggregations"] {
                (body.find_member(key).into_iter())
                    .for_each(|value| add_field_names(value, &mut fields));
            }
            self.format.deferred_aggregations = Some(Arc::new(DeferredAggregations {
                aggregations: self.request.aggregations.clone(),
                fields,
            }));
        }
        self.format.merged_timeout = self.timeout;
        let keeps_query = body.find_member("highlight").is_some()
            || !(self.format.inner_hits.is_empty() && self.format.query_names.is_empty());
        let measure_member = |key| {
            body.find_member(key)
                .map_or(0, |value| 2 * value.to_string().len())
        };
        let hit_keys = ["highlight", "script_fields", "fields", "docvalue_fields"].into_iter();
        self.format.hit_format_bytes = (hit_keys
            .chain(keeps_query.then_some("query"))
            .map(measure_member))
        .sum();
        self.format.sort_bytes = measure_member("sort");
        let window_size = self.request.get_window_size();
        self.format.merged_page = self.request.offset as usize..window_size as usize;
        (self.request.offset, self.request.limit) = (0, window_size);
    }
}

impl MergedResults {
    /// Adds the results of indexes whose names sort after the earlier ones, and drops the hits that no page can have.
    pub fn add_results(&mut self, results: impl IntoIterator<Item = IndexResult>) -> Result<()> {
        for result in results {
            if let Some(first) = self.results.first()
                && !(first.list_value_kinds().zip(result.list_value_kinds()))
                    .all(|(left, right)| are_comparable(left, right))
            {
                return Err(Error::invalid_request(format!(
                    "a field of [sort] or [collapse] has incompatible types in the indexes [{}] and [{}]",
                    first.definition.name, result.definition.name
                )));
            }
            self.results.push(result);
        }
        self.order = self.order_hits();
        let mut hit_counts = vec![0; self.results.len()];
        for &(position, hit_index) in &self.order {
            hit_counts[position] = hit_index + 1;
        }
        let list_kinds = |result: &IndexResult| result.list_value_kinds().collect();
        let common_kinds = find_common_kinds(self.results.iter().map(list_kinds));
        let aggregating_position = self.find_aggregating_position();
        for (position, (result, hit_count)) in self.results.iter_mut().zip(hit_counts).enumerate() {
            // Each format has a copy of parts of the request, so only those stay that the response can need.
            let format = &mut result.format;
            if position > 0 && Some(position) != aggregating_position {
                (format.aggregations, format.deferred_aggregations) = (None, None);
            }
            if hit_count == 0 {
                format.query_names = Vec::new();
                (format.fields, format.inner_hits, format.hit_format_bytes) = (None, Vec::new(), 0);
            }
            result.format.common_kinds.clone_from(&common_kinds);
            result.response.hits.truncate(hit_count);
            result.response.hits.shrink_to_fit();
        }
        Ok(())
    }

    fn order_hits(&self) -> Vec<(usize, usize)> {
        let window_size = (self.results.first()).map_or(0, |result| result.format.merged_page.end);
        let create_cursor = |position: usize, hit_index| {
            let ranks = self.results[position].rank_hit(hit_index)?;
            Some(std::cmp::Reverse((ranks, position, hit_index)))
        };
        let mut cursors: BinaryHeap<_> = (0..self.results.len())
            .filter_map(|position| create_cursor(position, 0))
            .collect();
        let mut groups = BTreeSet::new();
        let mut order = Vec::new();
        while order.len() < window_size
            && let Some(std::cmp::Reverse((_, position, hit_index))) = cursors.pop()
        {
            let group = self.results[position].find_group(hit_index);
            if group.is_none_or(|group| groups.insert(group)) {
                order.push((position, hit_index));
            }
            cursors.extend(create_cursor(position, hit_index + 1));
        }
        order
    }

    /// Merges the aggregations of all indexes as the one does that has all their fields.
    pub async fn merge_aggregations(&mut self, service: &dyn Service) -> Result<()> {
        let Some(position) = self.choose_aggregating_index()? else {
            return Ok(());
        };
        let results = (self.results.iter_mut())
            .flat_map(|result| std::mem::take(&mut result.response.aggregations));
        let partials = results.map(|result| match result {
            AggregationResult::Partial(partial) => Ok(partial),
            _ => Err(Error::internal("an index has merged its aggregations")),
        });
        let partials = partials.collect::<Result<_>>()?;
        if let Some(deferred) = &self.results[position].format.deferred_aggregations {
            let merge = service.merge_aggregations(deferred.aggregations.clone(), partials);
            self.aggregations = Some((position, merge.await?));
        }
        Ok(())
    }

    fn find_deferred_aggregations(&self) -> Option<&DeferredAggregations> {
        self.results
            .first()?
            .format
            .deferred_aggregations
            .as_deref()
    }

    /// Returns the first of the results whose index has the most aggregated fields.
    fn find_aggregating_position(&self) -> Option<usize> {
        let names = self.find_deferred_aggregations()?.fields.keys();
        (0..self.results.len()).rev().max_by_key(|&position| {
            let schema = &self.results[position].definition.schema;
            names
                .clone()
                .filter_map(|name| schema.find_field(name))
                .count()
        })
    }

    fn choose_aggregating_index(&self) -> Result<Option<usize>> {
        let Some((deferred, position)) = self
            .find_deferred_aggregations()
            .zip(self.find_aggregating_position())
        else {
            return Ok(None);
        };
        let chosen = &self.results[position];
        let find_kind = |result: &IndexResult, name: &str| {
            let schema = &result.definition.schema;
            Some(schema.get_field(schema.find_field(name)?).kind)
        };
        for (result, (name, has_missing)) in self
            .results
            .iter()
            .flat_map(|result| deferred.fields.iter().map(move |field| (result, field)))
        {
            let problem = match (find_kind(chosen, name), find_kind(result, name)) {
                // An index without the field cannot give the value its type.
                (Some(kind), None)
                    if *has_missing && !matches!(kind, FieldKind::Keyword { .. }) =>
                {
                    "[missing] needs a keyword, or a field that every index has"
                }
                (None, Some(_)) => "no index has all aggregated fields",
                (Some(left), Some(right)) if !have_same_values(left, right) => {
                    "an aggregated field must have one type"
                }
                _ => continue,
            };
            return Err(Error::invalid_request(format!(
                "{problem}: [{name:.300}] differs between the indexes [{}] and [{}]",
                chosen.definition.name, result.definition.name
            )));
        }
        Ok(Some(position))
    }

    /// Returns about the size of the results in memory and in the response.
    pub fn estimate_size_bytes(&self) -> usize {
        let aggregations = self.aggregations.iter().flat_map(|(_, results)| results);
        let sizes = self
            .list_responses()
            .map(SearchResponse::estimate_size_bytes);
        sizes
            .chain(
                self.results
                    .iter()
                    .map(|result| result.format.hit_format_bytes + result.format.sort_bytes),
            )
            .chain(aggregations.map(AggregationResult::estimate_size_bytes))
            .sum()
    }

    pub fn list_responses(&self) -> impl Iterator<Item = &SearchResponse> {
        self.results.iter().map(|result| &result.response)
    }

    pub fn get_shard_count(&self) -> u32 {
        let results = self.results.iter();
        results
            .map(|result| result.definition.get_shard_count())
            .sum()
    }

    pub fn get_match_count(&self) -> u64 {
        self.list_responses()
            .map(|response| response.match_count)
            .sum()
    }

    /// Appends the members of the response to an open object. `empty_format` applies if no index was searched.
    pub fn write_response(
        &self,
        output: &mut JsonBuffer,
        empty_format: &ResponseFormat,
        elapsed: Duration,
    ) -> Result<()> {
        let format = (self.results.first()).map_or(empty_format, |result| &result.format);
        let scores = self
            .list_responses()
            .filter_map(|response| response.max_score);
        format.write_header(
            output,
            self.get_shard_count(),
            self.get_match_count(),
            scores.max_by(f32::total_cmp),
            elapsed,
        );
        for &(position, hit_index) in self.order.iter().skip(format.merged_page.start) {
            let result = &self.results[position];
            (result.format).write_whole_hit(
                output,
                &result.format,
                &result.definition,
                &result.response,
                hit_index,
            )?;
        }
        output.push_raw("]}");
        if let Some((position, results)) = &self.aggregations
            && let Some(formats) = &self.results[*position].format.aggregations
        {
            formats.write_aggregations(output, results, format)?;
        }
        Ok(())
    }
}
