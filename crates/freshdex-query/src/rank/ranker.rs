//! Keeps the first hits, in the request's order, of the rows that a plan offers.
//!
//! Plans differ only in which rows they offer. Sort values, `search_after` and ties are decided here, once.

use std::cmp::Ordering;

use freshdex_core::search::{SearchRequest, SortKey, SortTarget};
use freshdex_core::value::Scalar;
use freshdex_core::{Result, RowId, ShardId};
use freshdex_shard::{Snapshot, decode_float, encode_float};
use smallvec::SmallVec;

use super::collapse::Groups;
use super::competitive::{CompetitiveRange, SpanFilters};
use super::distance::{CompetitiveCircle, read_distance};
use super::sort_value::{encode_search_after, find_inclusive_cursor, is_derived, read_sort_cell};
use super::sparse_range::SortRange;
use super::text_ranking::TextRanking;
use super::top_buffer::TopBuffer;
use crate::Budget;
use crate::RankedRow;
use crate::context::SearchContext;
use crate::filter::attribute::Attribute;
use crate::nested::ChildSelection;
use crate::order::{
    compare_by_key, get_sort_keys, has_descending_ties, is_sorted_by_score, uses_score,
};
use crate::scorer::Scorer;
use crate::script::RowScript;

/// A sort value that borrows from the snapshot. A number is a cell, so scores and floats compare as integers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SortCell<'a> {
    Number(i64),
    String(&'a str),
}

pub(super) type SortCells<'a> = SmallVec<[Option<SortCell<'a>>; 2]>;

#[derive(Clone, Copy)]
pub(super) enum SortSource<'a> {
    Score,
    Key,
    /// One of the row's values.
    Attribute(Attribute<'a>),
    /// A sum or an average of the row's values.
    Derived(Attribute<'a>),
    /// The values of some children. The column has those of all.
    Nested(Attribute<'a>),
    /// The distance of the row's points from the origin of the sort key.
    Distance(Attribute<'a>),
    Script {
        is_string: bool,
    },
}

#[derive(Clone)]
struct Candidate<'a> {
    cells: SortCells<'a>,
    /// Orders candidates with equal cells, ascending.
    tie_rank: u64,
    row_id: RowId,
    score: f32,
}

pub(crate) struct Ranker<'a> {
    pub(super) snapshot: &'a Snapshot,
    request: &'a SearchRequest,
    pub(super) sort_keys: &'a [SortKey],
    pub(super) sources: SmallVec<[SortSource<'a>; 2]>,
    /// Parallel to `sources`, or empty if none is a script.
    pub(super) scripts: Vec<Option<RowScript<'a>>>,
    /// Parallel to `sources`, or empty if none is nested.
    pub(super) selections: Vec<Option<ChildSelection<'a>>>,
    /// `None` if the sort does not use the score.
    pub(super) scorer: Option<&'a Scorer<'a>>,
    /// `Some` if the text index's top-k search can rank the hits. Its order of ties then holds for every plan.
    pub(super) text_ranking: Option<TextRanking<'a>>,
    search_after: Option<SortCells<'a>>,
    /// Whether the rows that tie with `search_after` follow it.
    is_cursor_inclusive: bool,
    pub(super) hit_limit: usize,
    /// Set by a plan that has counted the matches up to the request's limit.
    pub(super) match_count: Option<u64>,
    /// Set by an index scan that has passed many entries without a match.
    pub(super) sparse_range: Option<Box<SortRange<'a>>>,
    best: TopBuffer<Candidate<'a>>,
    /// With `collapse`, rows are offered to this, and `best` is its last selection.
    groups: Option<Box<Groups<'a, Candidate<'a>>>>,
    max_score: Option<f32>,
    scores: Vec<f32>,
    pub(super) span_filters: SpanFilters<'a>,
    pub(super) competitive_circle: CompetitiveCircle<'a>,
    pub(super) context: SearchContext<'a>,
}

impl<'a> Ranker<'a> {
    /// `hit_limit` must be positive.
    pub fn new(
        context: SearchContext<'a>,
        request: &'a SearchRequest,
        scorer: &'a Scorer<'a>,
        hit_limit: usize,
    ) -> Result<Self> {
        let snapshot = context.snapshot;
        let sort_keys = get_sort_keys(request);
        let create_groups = |field_id| Groups::new(context, field_id, hit_limit).map(Box::new);
        let open_source = |key: &SortKey| match key.target {
            SortTarget::Score => Ok(SortSource::Score),
            SortTarget::Key => Ok(SortSource::Key),
            SortTarget::Nested(ref sort) => {
                Attribute::open_nested(snapshot, sort.field_id).map(SortSource::Nested)
            }
            SortTarget::Distance(sort) => {
                Attribute::open(snapshot, sort.field_id).map(SortSource::Distance)
            }
            SortTarget::Script { is_string, .. } => Ok(SortSource::Script { is_string }),
            SortTarget::Field(field_id) => {
                let attribute = Attribute::open(snapshot, field_id)?;
                Ok(match is_derived(key, &attribute) {
                    true => SortSource::Derived(attribute),
                    false => SortSource::Attribute(attribute),
                })
            }
        };
        let sources: SmallVec<_> = sort_keys.iter().map(open_source).collect::<Result<_>>()?;
        let open_script = |key: &SortKey| match &key.target {
            SortTarget::Script { script, .. } => Some(RowScript::new(context, script)),
            _ => None,
        };
        let scripts = match sources
            .iter()
            .any(|source| matches!(source, SortSource::Script { .. }))
        {
            true => sort_keys.iter().map(open_script).collect(),
            false => Vec::new(),
        };
        let mut selections = Vec::new();
        for (index, key) in sort_keys.iter().enumerate() {
            if let SortTarget::Nested(sort) = &key.target {
                selections.resize_with(sort_keys.len(), || None);
                selections[index] = Some(ChildSelection::open(context, sort)?);
            }
        }
        let cursor = request.search_after.as_deref();
        let inclusive_cursor =
            cursor.and_then(|values| find_inclusive_cursor(sort_keys, &sources, values));
        let search_after = inclusive_cursor
            .or(cursor)
            .map(|values| encode_search_after(sort_keys, &sources, values))
            .transpose()?;
        Ok(Self {
            snapshot,
            request,
            sort_keys,
            sources,
            selections,
            scripts,
            scorer: uses_score(request).then_some(scorer),
            text_ranking: is_sorted_by_score(request)
                .then(|| TextRanking::from_scorer(scorer))
                .flatten(),
            search_after,
            is_cursor_inclusive: inclusive_cursor.is_some(),
            hit_limit,
            match_count: None,
            sparse_range: None,
            best: TopBuffer::new(hit_limit),
            groups: request.collapse_field.map(create_groups).transpose()?,
            max_score: None,
            scores: Vec::new(),
            span_filters: Default::default(),
            competitive_circle: None,
            context,
        })
    }

    /// Forgets all offered rows, for a plan that gives up.
    pub(super) fn clear_rows(&mut self) {
        self.best = TopBuffer::new(self.hit_limit);
        self.competitive_circle = None;
        if let Some(groups) = &mut self.groups {
            groups.clear_hits();
        }
    }

    /// Returns whether `hit_limit` rows were accepted.
    pub(super) fn is_full(&self) -> bool {
        self.best.get_threshold().is_some()
    }

    /// Returns the rows of the hits so far, and maybe some that follow them.
    pub(super) fn list_rows(&self) -> Vec<RowId> {
        self.best
            .get_items()
            .iter()
            .map(|candidate| candidate.row_id)
            .collect()
    }

    /// Returns whether an accepted row can replace a hit, so that their number says nothing about the hits.
    pub(super) fn is_collapsed(&self) -> bool {
        self.groups.is_some()
    }

    fn select_group_hits(&mut self) {
        if let Some(groups) = &mut self.groups {
            self.best =
                groups.select_hits(|left, right| compare_candidates(self.sort_keys, left, right));
        }
    }

    pub(super) fn has_aggregations(&self) -> bool {
        !self.request.aggregations.is_empty()
    }

    pub(super) fn has_search_after(&self) -> bool {
        self.search_after.is_some()
    }

    /// Returns the attribute of the first sort key, if it is numeric.
    pub(super) fn get_numeric_sort_attribute(&self) -> Option<Attribute<'a>> {
        match self.sources[0] {
            SortSource::Attribute(attribute) if attribute.dictionary.is_none() => Some(attribute),
            _ => None,
        }
    }

    /// Returns the number that ties with a missing value of the first sort key.
    #[inline]
    fn get_missing_number(&self) -> Option<i64> {
        self.sort_keys[0].get_missing_integer(self.get_numeric_sort_attribute()?.kind)
    }

    /// Returns the first sort value that a further hit has to precede or equal, if that is a number.
    #[inline]
    pub(super) fn get_threshold_number(&self) -> Option<i64> {
        get_first_number(&self.best.get_threshold()?.cells)
    }

    /// Returns the score of the last hit so far, if the hits are complete and ordered by score first.
    pub(super) fn find_last_score(&mut self) -> Option<f32> {
        self.select_group_hits();
        self.best
            .tighten_threshold(|left, right| compare_candidates(self.sort_keys, left, right));
        self.best.get_threshold().map(|candidate| candidate.score)
    }

    /// Returns the tie rank that a further hit with `score` has to precede, if the score is the only sort key.
    pub(super) fn get_last_tie_rank(&self, score: f32) -> Option<u64> {
        let threshold = self.best.get_threshold()?;
        (self.sort_keys.len() == 1 && threshold.score == score).then_some(threshold.tie_rank)
    }

    /// Returns how many matches the request's count or aggregations need.
    pub(super) fn get_needed_match_count(&self) -> u64 {
        if self.request.aggregations.is_empty() {
            self.request.count_limit
        } else {
            u64::MAX
        }
    }

    /// Returns the number of matches if a plan has finished, and has counted them or all of them are hits.
    pub fn get_complete_match_count(&self) -> Option<u64> {
        let has_all_matches = !self.is_full() && !self.has_search_after() && !self.is_collapsed();
        (self.match_count).or(has_all_matches.then(|| self.best.get_item_count() as u64))
    }

    /// `excludes_ties` states that a row that ties with the threshold's first sort value follows the threshold.
    pub(super) fn get_competitive_range(&self, excludes_ties: bool) -> CompetitiveRange<'a> {
        CompetitiveRange {
            sort_key: &self.sort_keys[0],
            source: self.sources[0],
            first: self.search_after.as_ref().map(|cells| cells[0]),
            last: self
                .best
                .get_threshold()
                .map(|candidate| candidate.cells[0]),
            excludes_last: excludes_ties,
        }
    }

    /// Returns the values of the second sort key that a hit can have if it ties with the threshold in the first.
    pub(super) fn get_tie_range(&self) -> Option<CompetitiveRange<'a>> {
        let sort_key = self.sort_keys.get(1)?;
        let last = &self.best.get_threshold()?.cells;
        let first = self
            .search_after
            .as_ref()
            .filter(|first| first[0] == last[0]);
        let has_score = self.sources[..2]
            .iter()
            .any(|source| matches!(source, SortSource::Score | SortSource::Script { .. }));
        (!has_score).then(|| CompetitiveRange {
            sort_key,
            source: self.sources[1],
            first: first.and_then(|cells| cells.get(1).copied()),
            last: Some(last[1]),
            excludes_last: false,
        })
    }

    /// Returns the first value of `search_after`, if that is a number.
    pub(super) fn get_search_after_number(&self) -> Option<i64> {
        get_first_number(self.search_after.as_ref()?)
    }

    pub(super) fn get_threshold_cells(&self) -> Option<SortCells<'a>> {
        Some(self.best.get_threshold()?.cells.clone())
    }

    /// Returns the first value of `search_after`.
    pub(super) fn get_search_after_cell(&self) -> Option<Option<SortCell<'a>>> {
        Some(self.search_after.as_ref()?[0])
    }

    /// Returns the estimated cost of offering one row.
    pub(super) fn estimate_row_nanos(&self) -> u64 {
        let selections = self.selections.iter().flatten();
        10 + self.scorer.map_or(0, Scorer::estimate_row_nanos)
            + selections
                .map(ChildSelection::estimate_row_nanos)
                .sum::<u64>()
    }

    /// Offers matching rows. No row may be offered twice.
    pub(super) fn offer_rows(&mut self, row_ids: &[RowId]) {
        let selected_rows;
        let mut row_ids = row_ids;
        if let SortSource::Nested(_) = self.sources[0] {
            selected_rows = self.select_by_nested_cell(row_ids, self.get_competitive_range(false));
            row_ids = &selected_rows;
        }
        let mut scores = std::mem::take(&mut self.scores);
        scores.resize(row_ids.len(), 0.0);
        if let Some(scorer) = self.scorer {
            scorer.compute_scores(row_ids, &mut scores);
        }
        if self.scripts.is_empty() {
            for (&row_id, &score) in row_ids.iter().zip(&scores) {
                self.offer_scored_row(row_id, score);
            }
        } else {
            self.max_score = scores
                .iter()
                .copied()
                .chain(self.max_score)
                .reduce(f32::max);
            self.offer_script_rows(row_ids, &scores);
        }
        self.scores = scores;
        self.shrink_competitive_circle();
    }

    /// Like [`Self::offer_row`]; under a sort by score, one comparison rejects a row below the threshold.
    #[inline]
    pub(super) fn offer_scored_row(&mut self, row_id: RowId, score: f32) {
        if self
            .get_min_score()
            .is_none_or(|min_score| score >= min_score)
        {
            self.offer_row(row_id, score, None);
        }
    }

    /// Returns a score below which no row becomes a hit.
    #[inline]
    pub(super) fn get_min_score(&self) -> Option<f32> {
        let is_sorted_by_score =
            matches!(self.sources[0], SortSource::Score) && self.sort_keys[0].is_descending;
        let threshold = self.best.get_threshold().filter(|_| is_sorted_by_score)?;
        Some(threshold.score)
    }

    /// Offers one matching row, and returns whether it follows `search_after`. `tie_rank` saves a lookup.
    #[inline]
    pub(super) fn offer_row(&mut self, row_id: RowId, score: f32, tie_rank: Option<u64>) -> bool {
        self.max_score = Some(
            self.max_score
                .map_or(score, |max_score| max_score.max(score)),
        );
        let first_cell = self.read_cell(0, row_id, score);
        let is_competitive = |threshold: &Candidate<'_>| {
            compare_by_key(
                &self.sort_keys[0],
                first_cell,
                threshold.cells[0],
                |left, right| left.cmp(&right),
            )
            .is_le()
        };
        !self.best.get_threshold().is_none_or(is_competitive)
            || self.insert_row(row_id, score, tie_rank, first_cell)
    }

    /// Like [`Self::offer_row`] without a score, for a row whose first sort value is known to be `number`.
    #[inline]
    pub(super) fn offer_row_with_number(&mut self, row_id: RowId, number: i64) -> bool {
        let cell = (Some(number) != self.get_missing_number()).then_some(SortCell::Number(number));
        self.insert_row(row_id, 0.0, None, cell)
    }

    fn insert_row(
        &mut self,
        row_id: RowId,
        score: f32,
        tie_rank: Option<u64>,
        first_cell: Option<SortCell<'a>>,
    ) -> bool {
        let mut cells = SortCells::new();
        cells.push(first_cell);
        (1..self.sources.len())
            .for_each(|key_index| cells.push(self.read_cell(key_index, row_id, score)));
        self.insert_cells(row_id, score, tie_rank, cells)
    }

    /// Like [`Self::offer_row`], for a row with all its sort values.
    #[inline]
    pub(super) fn insert_cells(
        &mut self,
        row_id: RowId,
        score: f32,
        tie_rank: Option<u64>,
        cells: SortCells<'a>,
    ) -> bool {
        let sort_keys = self.sort_keys;
        if self.search_after.as_ref().is_some_and(|after| {
            match compare_cells(sort_keys, &cells, after) {
                Ordering::Equal => !self.is_cursor_inclusive,
                ordering => ordering.is_lt(),
            }
        }) {
            return false;
        }
        let tie_rank = tie_rank.unwrap_or_else(|| match &self.text_ranking {
            Some(ranking) => ranking.compute_tie_rank(row_id, |clause| clause.get_score(row_id)),
            None if has_descending_ties(sort_keys) => u64::from(!row_id),
            None => u64::from(row_id),
        });
        let candidate = Candidate {
            cells,
            tie_rank,
            row_id,
            score,
        };
        let compare = |left: &Candidate<'_>, right: &Candidate<'_>| {
            compare_candidates(sort_keys, left, right)
        };
        match &mut self.groups {
            None => self.best.offer_item(candidate, compare),
            Some(groups) => {
                let is_competitive = self
                    .best
                    .get_threshold()
                    .is_none_or(|threshold| compare(&candidate, threshold).is_lt());
                if is_competitive && groups.offer_hit(row_id, candidate, compare) {
                    self.select_group_hits();
                }
            }
        }
        true
    }

    #[inline]
    pub(super) fn read_cell(
        &self,
        key_index: usize,
        row_id: RowId,
        score: f32,
    ) -> Option<SortCell<'a>> {
        match &self.sources[key_index] {
            SortSource::Score => Some(SortCell::Number(encode_float(score.into()))),
            SortSource::Nested(_) => self.read_nested_cell(key_index, row_id),
            SortSource::Key => self.snapshot.get_key(row_id).map(SortCell::String),
            SortSource::Distance(attribute) => read_distance(
                &self.sort_keys[key_index],
                attribute,
                row_id,
                self.context.budget,
            )
            .map(SortCell::Number),
            SortSource::Script { .. } => self.read_script_cell(key_index, row_id, score),
            SortSource::Attribute(attribute) | SortSource::Derived(attribute) => read_sort_cell(
                &self.sort_keys[key_index],
                attribute,
                row_id,
                self.context.budget,
            ),
        }
    }

    /// Returns the hits in order, and the best score if the first sort key is the descending score.
    pub fn into_hits(
        mut self,
        shard_id: ShardId,
        budget: &Budget<'_>,
    ) -> Result<(Vec<RankedRow>, Option<f32>)> {
        self.select_group_hits();
        if let Some(range) = self.sparse_range.take().filter(|_| !self.is_collapsed()) {
            range.save_hits(&mut self)?;
        }
        let candidates = self
            .best
            .into_sorted_items(|left, right| compare_candidates(self.sort_keys, left, right));
        let decode_cell = |(index, cell): (usize, &Option<SortCell<'_>>)| {
            cell.map(|cell| {
                match (
                    cell,
                    self.sources[index].get_value_attribute(&self.sort_keys[index]),
                ) {
                    (SortCell::String(string), _) => Scalar::String(string.to_owned()),
                    (SortCell::Number(number), Some(attribute)) => attribute.decode_cell(number),
                    (SortCell::Number(number), _) => Scalar::Float(decode_float(number)),
                }
            })
        };
        let shows_score = (self.sources.iter()).any(|source| matches!(source, SortSource::Score));
        let convert_candidate = |candidate: &Candidate<'_>| RankedRow {
            shard_id,
            row_id: candidate.row_id,
            score: shows_score.then_some(candidate.score),
            sort_values: candidate
                .cells
                .iter()
                .enumerate()
                .take(self.request.sort.len())
                .map(decode_cell)
                .chain(
                    self.groups
                        .as_ref()
                        .map(|groups| groups.read_value(candidate.row_id)),
                )
                .collect(),
        };
        let reports_max_score =
            self.sort_keys[0].target == SortTarget::Score && self.sort_keys[0].is_descending;
        let mut hits = Vec::with_capacity(candidates.len());
        for hit in candidates.iter().map(convert_candidate) {
            budget.charge_memory(hit.estimate_memory_bytes())?;
            hits.push(hit);
        }
        Ok((hits, self.max_score.filter(|_| reports_max_score)))
    }
}

impl<'a> SortSource<'a> {
    /// Returns the attribute, with the type of its sort values under `key`.
    #[inline]
    pub fn get_value_attribute(&self, key: &SortKey) -> Option<Attribute<'a>> {
        match *self {
            Self::Attribute(attribute) => Some(attribute),
            Self::Derived(attribute) | Self::Nested(attribute) => Some(Attribute {
                kind: key.get_value_kind(attribute.kind),
                ..attribute
            }),
            _ => None,
        }
    }
}

fn get_first_number(cells: &SortCells<'_>) -> Option<i64> {
    if let Some(SortCell::Number(number)) = cells[0] {
        Some(number)
    } else {
        None
    }
}

#[inline]
fn compare_cells(
    sort_keys: &[SortKey],
    left: &[Option<SortCell<'_>>],
    right: &[Option<SortCell<'_>>],
) -> Ordering {
    (sort_keys.iter().zip(left).zip(right))
        .map(|((key, &left), &right)| {
            compare_by_key(key, left, right, |left, right| left.cmp(&right))
        })
        .find(|ordering| ordering.is_ne())
        .unwrap_or(Ordering::Equal)
}

#[inline]
fn compare_candidates(
    sort_keys: &[SortKey],
    left: &Candidate<'_>,
    right: &Candidate<'_>,
) -> Ordering {
    if let ([key], Some(first), Some(second)) = (
        sort_keys,
        get_first_number(&left.cells),
        get_first_number(&right.cells),
    ) {
        let flip = -i64::from(key.is_descending);
        return (first ^ flip, left.tie_rank).cmp(&(second ^ flip, right.tie_rank));
    }
    compare_cells(sort_keys, &left.cells, &right.cells).then(left.tie_rank.cmp(&right.tie_rank))
}
