//! The boolean part of a compiled query: which rows match.
//!
//! A filter is evaluated for one row or for a span of blocks. Both forms require that the rows exist.

pub(crate) mod access;
pub(crate) mod area;
pub(crate) mod attribute;
pub(crate) mod entry;
mod guarded;
pub(crate) mod keyword_range;
pub(crate) mod score;
pub(crate) mod subset;
pub(crate) mod text;
mod text_set;

use std::rc::Rc;

use freshdex_core::schema::Field;
use freshdex_core::{Error, FieldId, Result, RowId};
use freshdex_shard::{Liveness, Snapshot};
use smallvec::{SmallVec, smallvec};

use self::area::AreaFilter;
use self::attribute::AttributeFilter;
use self::guarded::GuardedFilter;
use self::keyword_range::KeywordRangeFilter;
use self::score::ScoreFilter;
use self::text::TextClause;
use crate::context::SearchContext;
use crate::nested::NestedClause;
use crate::row_set::{ScoredRows, filter_mask, retain_rows};
use crate::span::{SpanMasks, combine_masks, filter_blocks, has_rows};
use crate::zone::ZonePredicate;

/// Returns a field of the snapshot's schema, or an error for an id that another schema resolved.
pub(crate) fn get_field(snapshot: &Snapshot, field_id: FieldId) -> Result<&Field> {
    (snapshot.get_schema().find_field_by_id(field_id)).ok_or_else(|| {
        Error::invalid_request(format!("field_id {field_id} is not in the index's mapping"))
    })
}

/// Keeps the rows that match at least `match_count` of `filters`. Each filter sees only the rows that are still undecided.
fn retain_minimum_matches(match_count: u32, filters: &[Filter<'_>], row_ids: &mut Vec<RowId>) {
    let mut missing_counts = vec![match_count; row_ids.len()];
    let mut matches = Vec::new();
    for (remaining_count, filter) in (1..=filters.len() as u32).rev().zip(filters) {
        let is_undecided = |missing_count: &u32| (1..=remaining_count).contains(missing_count);
        let mut counts = missing_counts.iter();
        matches.clone_from(row_ids);
        retain_rows(&mut matches, |_| counts.next().is_some_and(is_undecided));
        filter.retain_matches(&mut matches);
        // The matches are a subsequence, and repeated rows have one outcome.
        let mut match_index = 0;
        for (row_id, missing_count) in row_ids.iter().zip(&mut missing_counts) {
            let is_match = matches.get(match_index) == Some(row_id);
            match_index += usize::from(is_match);
            *missing_count -= u32::from(is_match);
        }
    }
    let mut counts = missing_counts.into_iter();
    retain_rows(row_ids, |_| counts.next() == Some(0));
}

#[derive(Clone)]
pub(crate) enum Filter<'a> {
    Attribute(Rc<AttributeFilter<'a>>),
    KeywordRange(Rc<KeywordRangeFilter<'a>>),
    Area(Rc<AreaFilter<'a>>),
    Text(Rc<TextClause<'a>>),
    Rows(Rc<ScoredRows>),
    Score(Rc<ScoreFilter<'a>>),
    Nested(Rc<NestedClause<'a>>),
    Guarded(Rc<GuardedFilter<'a>>),
    /// The row has a value in a text or vector field.
    HasEntry(Liveness<'a>),
    Not(Box<Filter<'a>>),
    /// Never directly contains another `And`. Empty matches every row.
    And(Vec<Filter<'a>>),
    /// At least `match_count` (>= 1) of `filters` match. Empty matches no row.
    AtLeast {
        match_count: u32,
        filters: Vec<Filter<'a>>,
    },
}

impl<'a> Filter<'a> {
    pub const ALL: Self = Self::And(Vec::new());
    pub const NONE: Self = Self::AtLeast {
        match_count: 1,
        filters: Vec::new(),
    };

    pub fn from_attribute(context: SearchContext<'a>, filter: AttributeFilter<'a>) -> Self {
        if filter.intervals.is_empty() {
            Self::NONE
        } else {
            Self::Attribute(Rc::new(filter.with_zone_indexes(context)))
        }
    }

    /// Returns the conjunction of `filters`, flattened, with the cheapest ones first.
    pub fn from_conjuncts(filters: impl IntoIterator<Item = Self>) -> Self {
        let mut conjuncts = SmallVec::<[Self; 4]>::new();
        for filter in filters {
            match filter {
                Self::And(nested) => conjuncts.extend(nested),
                filter if filter.is_none() => return Self::NONE,
                filter => conjuncts.push(filter),
            }
        }
        conjuncts.sort_by_key(Self::get_evaluation_rank);
        if conjuncts.len() == 1 {
            conjuncts.remove(0)
        } else {
            Self::And(conjuncts.into_vec())
        }
    }

    pub fn from_minimum_matches(match_count: u32, mut filters: Vec<Self>) -> Self {
        filters.retain(|filter| !filter.is_none());
        // The plans for text look for their clauses among the direct alternatives.
        if match_count == 1
            && filters
                .iter()
                .any(|filter| filter.get_alternatives().len() > 1)
        {
            filters = filters
                .iter()
                .flat_map(Self::get_alternatives)
                .cloned()
                .collect();
        }
        match match_count as usize {
            0 => Self::ALL,
            count if count > filters.len() => Self::NONE,
            count if count == filters.len() => Self::from_conjuncts(filters),
            _ => Self::AtLeast {
                match_count,
                filters,
            },
        }
    }

    pub fn negate_filter(self) -> Self {
        if self.is_none() {
            Self::ALL
        } else {
            Self::Not(Box::new(self))
        }
    }

    pub fn is_all(&self) -> bool {
        self.get_conjuncts().is_empty()
    }

    pub fn is_none(&self) -> bool {
        matches!(self, Self::AtLeast { filters, .. } if filters.is_empty())
    }

    /// Returns true only if both are clones of one text clause or attribute filter.
    pub fn is_same_leaf(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Attribute(left), Self::Attribute(right)) => Rc::ptr_eq(left, right),
            (Self::Text(left), Self::Text(right)) => Rc::ptr_eq(left, right),
            _ => false,
        }
    }

    /// Returns the filters that a row must all satisfy.
    pub fn get_conjuncts(&self) -> &[Self] {
        match self {
            Self::And(conjuncts) => conjuncts,
            filter => std::slice::from_ref(filter),
        }
    }

    /// Returns the filters of which a row must satisfy one.
    pub fn get_alternatives(&self) -> &[Self] {
        match self {
            Self::AtLeast {
                match_count: 1,
                filters,
            } => filters,
            filter => std::slice::from_ref(filter),
        }
    }

    /// Returns the conjuncts that constrain the attribute `field_id`.
    pub fn list_attribute_conjuncts(
        &self,
        field_id: FieldId,
    ) -> impl Iterator<Item = &AttributeFilter<'a>> {
        self.get_conjuncts()
            .iter()
            .filter_map(move |conjunct| match conjunct {
                Self::Attribute(filter) if filter.attribute.field_id == field_id => Some(&**filter),
                _ => None,
            })
    }

    /// Returns this filter without the conjuncts that are `is_removed`.
    pub fn remove_conjuncts(&self, is_removed: impl Fn(&Self) -> bool) -> Self {
        Self::from_conjuncts(
            self.get_conjuncts()
                .iter()
                .filter(|conjunct| !is_removed(conjunct))
                .cloned(),
        )
    }

    /// Like [`Self::remove_conjuncts`], for the conjuncts that constrain one attribute.
    pub fn remove_attribute_conjuncts(
        &self,
        is_removed: impl Fn(&AttributeFilter<'a>) -> bool,
    ) -> Self {
        self.remove_conjuncts(
            |conjunct| matches!(conjunct, Self::Attribute(filter) if is_removed(filter)),
        )
    }

    /// Returns the text clauses at all levels.
    pub fn list_text_clauses(&self) -> Vec<&TextClause<'a>> {
        match self {
            Self::Text(clause) => vec![clause],
            Self::And(filters) | Self::AtLeast { filters, .. } => {
                filters.iter().flat_map(Self::list_text_clauses).collect()
            }
            Self::Not(filter) => filter.list_text_clauses(),
            Self::Guarded(filter) => filter.fallible.list_text_clauses(),
            _ => Vec::new(),
        }
    }

    /// Returns the number of leaves, to which the cost of evaluation is proportional.
    pub fn count_leaves(&self) -> u64 {
        match self {
            Self::And(filters) | Self::AtLeast { filters, .. } => {
                filters.iter().map(Self::count_leaves).sum()
            }
            Self::Not(filter) => filter.count_leaves(),
            Self::Guarded(filter) => filter.fallible.count_leaves(),
            _ => 1,
        }
    }

    /// Starts loading what [`Self::matches_row`] reads from the row directory.
    #[inline(always)]
    pub fn prefetch_rows(&self, row_ids: &[RowId]) {
        for conjunct in self.get_conjuncts().iter().take(3) {
            let row_ids = row_ids.iter().copied();
            match conjunct {
                Self::Attribute(filter) => {
                    row_ids.for_each(|row_id| filter.attribute.column.prefetch_cell(row_id))
                }
                Self::HasEntry(liveness) => {
                    row_ids.for_each(|row_id| liveness.prefetch_row(row_id))
                }
                _ => {}
            }
        }
    }

    pub fn matches_row(&self, row_id: RowId) -> bool {
        match self {
            Self::Attribute(filter) => filter.matches_row(row_id),
            Self::KeywordRange(filter) => filter.get_range().matches_row(row_id),
            Self::Area(filter) => filter.matches_row(row_id),
            Self::Text(clause) => clause.matches_row(row_id),
            Self::Rows(set) => set.rows.contains_row(row_id),
            Self::Score(filter) => filter.matches_row(row_id),
            Self::Guarded(filter) => filter.matches_row(row_id),
            Self::Nested(clause) => clause.matches_row(row_id),
            Self::HasEntry(liveness) => liveness.get_entry(row_id).is_some(),
            Self::Not(filter) => !filter.matches_row(row_id),
            Self::And(filters) => filters.iter().all(|filter| filter.matches_row(row_id)),
            Self::AtLeast {
                match_count,
                filters,
            } => filters
                .iter()
                .filter(|filter| filter.matches_row(row_id))
                .nth(*match_count as usize - 1)
                .is_some(),
        }
    }

    /// Removes the rows that do not match. One conjunct at a time, so that its cache misses overlap.
    pub fn retain_matches(&self, row_ids: &mut Vec<RowId>) {
        for conjunct in self.get_conjuncts() {
            match conjunct {
                Self::KeywordRange(filter) => filter.get_range().retain_matches(row_ids),
                Self::Attribute(filter) => filter.retain_matches(row_ids),
                Self::Area(filter) => filter.retain_matches(row_ids),
                Self::Score(filter) => filter.retain_matches(row_ids),
                Self::Guarded(filter) => filter.retain_matches(row_ids),
                Self::Nested(clause) => clause.retain_matches(row_ids),
                Self::Text(clause) => clause.retain_matches(row_ids),
                Self::AtLeast {
                    match_count,
                    filters,
                } => retain_minimum_matches(*match_count, filters, row_ids),
                Self::Not(filter) => {
                    let mut excluded_rows = row_ids.clone();
                    filter.retain_matches(&mut excluded_rows);
                    // The excluded rows are a subsequence, and repeated rows have one outcome.
                    let mut excluded_count = 0;
                    retain_rows(row_ids, |row_id| {
                        let is_excluded = excluded_rows.get(excluded_count) == Some(&row_id);
                        excluded_count += usize::from(is_excluded);
                        !is_excluded
                    });
                }
                conjunct => {
                    conjunct.prefetch_rows(row_ids);
                    retain_rows(row_ids, |row_id| conjunct.matches_row(row_id));
                }
            }
        }
    }

    /// Returns those of `row_ids` that match, and their positions.
    pub fn locate_matches(&self, row_ids: &[RowId]) -> (Vec<RowId>, Vec<usize>) {
        let mut matching_rows = row_ids.to_vec();
        self.retain_matches(&mut matching_rows);
        if matching_rows.len() == row_ids.len() {
            return (matching_rows, (0..row_ids.len()).collect());
        }
        // The matching rows are a subsequence, and repeated rows have one outcome.
        let mut remaining_positions = 0..row_ids.len();
        let find_position =
            |&row_id: &RowId| remaining_positions.find(|&position| row_ids[position] == row_id);
        let positions = matching_rows.iter().filter_map(find_position).collect();
        (matching_rows, positions)
    }

    /// Like [`Self::filter_span`], for rows that need not exist. Attributes can be read for any row, and only existing
    /// rows have values, so a leading attribute conjunct replaces the check of existence.
    pub fn scan_span(&self, snapshot: &Snapshot, first_block: u32, masks: &mut [u64]) {
        if !matches!(
            self.get_conjuncts(),
            [
                Self::Attribute(_) | Self::KeywordRange(_) | Self::Area(_),
                ..
            ]
        ) {
            snapshot.retain_existing_rows(first_block, masks);
        }
        self.filter_span(first_block, masks);
    }

    /// Removes the rows that do not match from the span `masks`, which starts at `first_block`.
    pub fn filter_span(&self, first_block: u32, masks: &mut [u64]) {
        if !has_rows(masks) {
            return;
        }
        match self {
            Self::Attribute(filter) => filter.filter_span(first_block, masks),
            Self::KeywordRange(filter) => filter.filter_span(first_block, masks),
            Self::Area(filter) => filter.filter_span(first_block, masks),
            Self::Score(filter) => filter.filter_span(first_block, masks),
            Self::Nested(clause) => score::filter_span_rows(first_block, masks, |row_ids| {
                clause.retain_matches(row_ids)
            }),
            Self::Guarded(filter) => score::filter_span_rows(first_block, masks, |row_ids| {
                filter.retain_matches(row_ids)
            }),
            Self::Text(clause) => clause.filter_span(first_block, masks),
            Self::Rows(set) => filter_blocks(first_block, masks, |block, mask| {
                mask & set.rows.get_block_mask(block)
            }),
            Self::HasEntry(liveness) => filter_blocks(first_block, masks, |block, mask| {
                filter_mask(block, mask, |row_id| liveness.get_entry(row_id).is_some())
            }),
            Self::Not(filter) => {
                let mut excluded_rows = SpanMasks::from_slice(masks);
                filter.filter_span(first_block, &mut excluded_rows);
                combine_masks(masks, &excluded_rows, |mask, excluded| mask & !excluded);
            }
            Self::And(filters) => filters
                .iter()
                .for_each(|filter| filter.filter_span(first_block, masks)),
            Self::AtLeast {
                match_count,
                filters,
            } => {
                // `levels[n]` holds the rows that more than `n` of the filters so far match.
                let mut levels: SmallVec<[SpanMasks; 1]> =
                    smallvec![smallvec![0; masks.len()]; *match_count as usize];
                let last_level = levels.len() - 1;
                for filter in filters {
                    let mut matches = SpanMasks::from_slice(masks);
                    combine_masks(&mut matches, &levels[last_level], |mask, decided| {
                        mask & !decided
                    });
                    filter.filter_span(first_block, &mut matches);
                    for (offset, mask) in matches
                        .into_iter()
                        .enumerate()
                        .filter(|&(_, mask)| mask != 0)
                    {
                        (1..=last_level).rev().for_each(|level| {
                            levels[level][offset] |= levels[level - 1][offset] & mask
                        });
                        levels[0][offset] |= mask;
                    }
                }
                masks.copy_from_slice(&levels[last_level]);
            }
        }
    }

    fn get_evaluation_rank(&self) -> u8 {
        match self {
            Self::Rows(_) => 0,
            // Equality is usually more selective than a range.
            Self::Attribute(filter)
                if filter.intervals.iter().all(|(lower, upper)| lower == upper) =>
            {
                1
            }
            Self::Attribute(_) => 2,
            Self::HasEntry(_) | Self::KeywordRange(_) | Self::Area(_) => 3,
            Self::Not(filter) => filter.get_evaluation_rank().max(3),
            Self::And(_) | Self::AtLeast { .. } => 4,
            Self::Text(_) => 5,
            Self::Nested(_) => 6,
            Self::Score(_) => 7,
            Self::Guarded(_) => 8,
        }
    }
}
