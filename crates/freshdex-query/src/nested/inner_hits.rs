//! Ranks the matching children of some rows, and cuts their sources out of those of the rows.

use std::ops::Range;

use freshdex_core::inner_hits::{InnerHit, InnerHitList, InnerHits};
use freshdex_core::json::{JsonReader, JsonValue, decode_text};
use freshdex_core::operation::SourceValue;
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::search::{Document, Hit, SortKey, SortTarget, SortValue, SourceFilter};
use freshdex_core::value::Scalar;
use freshdex_core::value::nested::append_children;
use freshdex_core::{Error, Result, RowId};

use super::{ChildBatch, ChildField, ChildNode, NestedObject};
use crate::compile::{compile_child_query, compile_scored_child_query};
use crate::context::SearchContext;
use crate::filter::text::ScoreUsage;
use crate::order::compare_sort_values;
use crate::rank::compute_sort_value;
use crate::{Budget, fetch_documents};

const PARSE_NANOS_PER_BYTE: u64 = 9;

/// One [`InnerHits`], bound to a snapshot.
struct ChildRanker<'a> {
    request: &'a InnerHits,
    path: &'a str,
    object: NestedObject<'a>,
    node: ChildNode<'a>,
    named_nodes: Vec<ChildNode<'a>>,
    /// By sort key. `None` is the score.
    sort_fields: Vec<Option<ChildField<'a>>>,
    children: Vec<ChildRanker<'a>>,
}

/// Returns, for each of `row_ids`, one list per element of `requests`.
pub(crate) fn list_inner_hits<'a>(
    context: SearchContext<'a>,
    requests: &'a [InnerHits],
    statistics: &'a ScoringStatistics,
    row_ids: &[RowId],
) -> Result<Vec<Vec<InnerHitList>>> {
    if row_ids.is_empty() {
        return Ok(Vec::new());
    }
    let rankers = ChildRanker::open_all(context, requests, statistics)?;
    let mut filter = SourceFilter::default();
    for ranker in rankers.iter().filter(|ranker| ranker.needs_source()) {
        filter
            .includes
            .extend(ranker.path.split('.').next().map(str::to_owned));
    }
    filter.is_disabled = filter.includes.is_empty();
    let mut results = Vec::new();
    for row_ids in row_ids.chunks(1) {
        let mut document =
            fetch_documents(context.snapshot, row_ids, &filter, context.budget)?.remove(0);
        let json = std::mem::take(&mut document.source_json);
        context
            .budget
            .charge_work(json.len() as u64 * PARSE_NANOS_PER_BYTE)?;
        let source = match filter.is_disabled {
            true => JsonValue::Null,
            false => JsonValue::parse_source(decode_text(&json)?)?,
        };
        let rank_row = |ranker: &ChildRanker<'_>| {
            let children = ranker.read_row(row_ids, &source, context.budget);
            children.rank_children(context, &document, 0..children.scores.len())
        };
        results.push(rankers.iter().map(rank_row).collect::<Result<_>>()?);
    }
    Ok(results)
}

/// What one [`ChildRanker`] finds in one row. The lists are by child.
struct RowChildren<'r> {
    ranker: &'r ChildRanker<'r>,
    scores: Vec<f32>,
    /// The scores under each named query.
    named_scores: Vec<Vec<f32>>,
    sort_values: Vec<Vec<SortValue>>,
    /// For each nested object from the outermost one on: the index of the child's ancestor among its siblings.
    offsets: Vec<Vec<u32>>,
    sources: Vec<&'r JsonValue<'r>>,
    /// For each inner ranker: its findings, and the ancestors of its children in this object.
    children: Vec<(RowChildren<'r>, Vec<u32>)>,
}

impl<'a> ChildRanker<'a> {
    fn open_all(
        context: SearchContext<'a>,
        requests: &'a [InnerHits],
        statistics: &'a ScoringStatistics,
    ) -> Result<Vec<Self>> {
        let snapshot = context.snapshot;
        let open_ranker = |request: &'a InnerHits| {
            let object_id = request
                .object_id
                .ok_or_else(|| Error::internal("the inner hits of a group have no children"))?;
            let open_field = |key: &SortKey| match &key.target {
                SortTarget::Score => Ok(None),
                SortTarget::Field(field_id) => {
                    ChildField::open(context, *field_id, object_id).map(Some)
                }
                _ => Err(Error::invalid_request(
                    "[sort] of nested [inner_hits] supports only fields and [_score]",
                )),
            };
            let compile_name = |(_, query): &(_, _)| {
                Ok(compile_child_query(context, object_id, query, ScoreUsage::None)?.node)
            };
            Ok(Self {
                request,
                named_nodes: request
                    .named_queries
                    .iter()
                    .map(compile_name)
                    .collect::<Result<_>>()?,
                object: NestedObject::open(snapshot, object_id)?,
                path: snapshot.get_schema().get_nested_path(object_id),
                node: compile_scored_child_query(
                    context,
                    object_id,
                    &request.query,
                    ScoreUsage::Ranking,
                    statistics,
                )?
                .node,
                sort_fields: request.sort.iter().map(open_field).collect::<Result<_>>()?,
                children: Self::open_all(context, &request.children, statistics)?,
            })
        };
        requests.iter().map(open_ranker).collect()
    }

    fn needs_source(&self) -> bool {
        !self.request.source_filter.is_disabled || self.children.iter().any(Self::needs_source)
    }

    fn read_row<'r>(
        &'r self,
        row_ids: &[RowId],
        source: &'r JsonValue<'r>,
        budget: &Budget<'_>,
    ) -> RowChildren<'r> {
        let batch = self.object.read_children(row_ids);
        let scores = self.node.compute_checked_scores(&batch, budget);
        let mut sort_values = vec![Vec::new(); scores.len()];
        for (key, field) in self.request.sort.iter().zip(&self.sort_fields) {
            let mut cells = vec![Vec::new(); scores.len()];
            if let Some(field) = field {
                field.visit_runs(&batch, |first_child, run| {
                    cells[first_child..]
                        .iter_mut()
                        .zip(run)
                        .for_each(|(cells, &cell)| cells.push(cell));
                });
            }
            for ((values, mut cells), &score) in sort_values.iter_mut().zip(cells).zip(&scores) {
                values.push(match field {
                    Some(field) => compute_sort_value(key, &field.attribute, &mut cells, budget),
                    None => Some(Scalar::Float(score.into())),
                });
            }
        }
        let mut sources = Vec::new();
        append_children(
            source,
            &Vec::from_iter(self.path.split('.')),
            0,
            &mut sources,
        );
        let read_inner = |ranker: &'r ChildRanker<'r>| {
            let ancestors = ranker
                .object
                .list_ancestors(&ranker.object.read_children(row_ids), self.object.object_id);
            (ranker.read_row(row_ids, source, budget), ancestors)
        };
        RowChildren {
            ranker: self,
            scores,
            named_scores: Vec::from_iter(
                self.named_nodes
                    .iter()
                    .map(|node| node.compute_scores(&batch, budget)),
            ),
            sort_values,
            offsets: self.object.list_offsets(&batch),
            sources: sources.into_iter().map(|child| child.value).collect(),
            children: self.children.iter().map(read_inner).collect(),
        }
    }
}

impl NestedObject<'_> {
    /// See [`RowChildren::offsets`]. `batch` has one row.
    fn list_offsets(&self, batch: &ChildBatch<'_>) -> Vec<Vec<u32>> {
        let Some((parent, _)) = self.parent.as_deref() else {
            return (0..batch.count_children() as u32)
                .map(|offset| vec![offset])
                .collect();
        };
        let parent_offsets = parent.list_offsets(&parent.read_children(batch.row_ids));
        let mut offsets = Vec::new();
        for siblings in self
            .list_ancestors(batch, parent.object_id)
            .chunk_by(PartialEq::eq)
        {
            let prefix = &parent_offsets[siblings[0] as usize][..];
            offsets.extend((0..siblings.len() as u32).map(|offset| [prefix, &[offset]].concat()));
        }
        offsets
    }
}

impl RowChildren<'_> {
    fn rank_children(
        &self,
        context: SearchContext<'_>,
        document: &Document,
        candidates: Range<usize>,
    ) -> Result<InnerHitList> {
        let request = self.ranker.request;
        context
            .budget
            .charge_work(200 + 50 * candidates.len() as u64)?;
        let mut matches = Vec::from_iter(candidates.filter(|&child| self.scores[child] >= 0.0));
        matches.sort_by(|&left, &right| match request.sort[..] {
            [] => self.scores[right].total_cmp(&self.scores[left]),
            _ => compare_sort_values(
                &request.sort,
                &self.sort_values[left],
                &self.sort_values[right],
            ),
        });
        let shows_scores =
            request.sort.is_empty() || self.ranker.sort_fields.iter().any(Option::is_none);
        let create_hit = |&child: &usize| {
            let rank_inner = |(inner, ancestors): &(Self, Vec<u32>)| {
                let [start, end] = [child, child + 1].map(|index| {
                    ancestors.partition_point(|&ancestor| (ancestor as usize) < index)
                });
                inner.rank_children(context, document, start..end)
            };
            let source_json = self.filter_source(child)?;
            let document = Document {
                source_json: source_json.into(),
                ..document.clone()
            };
            context
                .budget
                .charge_memory(document.estimate_size_bytes())?;
            Ok(InnerHit {
                hit: Hit {
                    document,
                    score: shows_scores.then_some(self.scores[child]),
                    sort_values: self.sort_values[child].clone(),
                },
                offsets: self.offsets[child].clone(),
                matched_queries: (0..)
                    .zip(&self.named_scores)
                    .filter(|(_, scores)| scores[child] >= 0.0)
                    .map(|(index, _)| index)
                    .collect(),
                children: self
                    .children
                    .iter()
                    .map(rank_inner)
                    .collect::<Result<_>>()?,
            })
        };
        let page = matches
            .iter()
            .skip(request.offset as usize)
            .take(request.limit as usize);
        let has_max_score = request.sort.is_empty() && request.offset + request.limit > 0;
        Ok(InnerHitList {
            match_count: matches.len() as u64,
            max_score: matches
                .first()
                .filter(|_| has_max_score)
                .map(|&child| self.scores[child]),
            hits: page.map(create_hit).collect::<Result<_>>()?,
        })
    }

    /// The patterns of the filter are paths from the row's root.
    fn filter_source(&self, child: usize) -> Result<Vec<u8>> {
        let (filter, path) = (&self.ranker.request.source_filter, self.ranker.path);
        let Some(source) = self.sources.get(child).filter(|_| !filter.is_disabled) else {
            return Ok(Vec::new());
        };
        let mut wrapper = vec![b'{'];
        filter.write_member(
            &mut wrapper,
            path,
            filter.select_member(path),
            SourceValue::Json(&source.to_string()),
        )?;
        wrapper.push(b'}');
        let mut filtered = "{}";
        JsonReader::new(decode_text(&wrapper)?)
            .read_object(|reader, _| reader.read_value_text().map(|json| filtered = json))?;
        Ok(filtered.into())
    }
}
