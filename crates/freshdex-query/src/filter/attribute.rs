//! Predicates on one attribute, translated into intervals of cell values.

use std::ops::Bound;

use freshdex_core::schema::FieldKind;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, FieldId, Result, RowId};
use freshdex_shard::{
    AttributeColumn, Cell, KeywordDictionary, KeywordId, MISSING_CELL, MULTIPLE_CELL,
    SPAN_BLOCK_COUNT, Snapshot, decode_float, encode_float,
};
use itertools::Itertools;
use smallvec::{SmallVec, smallvec};

use super::access::{BLOCK_NANOS, CELL_NANOS};
use crate::Budget;
use crate::context::SearchContext;
use crate::row_set::{BATCH_ROW_COUNT, BLOCK_SIZE};
use crate::span::{combine_masks, count_rows, filter_span_rows, has_rows};
use crate::zone::{PostingSelection, Postings, ValueIndex, ZoneFilter, ZonePredicate};

/// Estimated cost of reading one row's list of values as part of a batch.
pub(crate) const LIST_NANOS: u64 = 20;

/// Estimated cost of reading one keyword as part of a batch.
pub(crate) const KEYWORD_NANOS: u64 = 20;

/// Estimated cost of finding one interval in a zone's index.
pub(crate) const INTERVAL_NANOS: u64 = 30;

/// Inclusive bounds.
pub(crate) type Interval = (i64, i64);

/// Up to this many intervals, one SIMD comparison per interval beats a lookup per cell.
const MAX_SIMD_INTERVAL_COUNT: usize = 8;

/// Bounds the time for clearing [`AttributeFilter::value_bitmap`].
const MAX_BITMAP_BITS_PER_INTERVAL: usize = 1 << 15;

/// The number of dictionary lookups whose cache misses overlap, and the fewest for which that pays.
const LOOKUP_WINDOW_LENGTH: usize = 128;
const MIN_PREFETCHED_LOOKUP_COUNT: usize = 4;

/// An attribute's column, with the conversions between its cells and [`Scalar`]s.
#[derive(Clone, Copy)]
pub(crate) struct Attribute<'a> {
    pub field_id: FieldId,
    pub name: &'a str,
    pub kind: FieldKind,
    pub column: AttributeColumn<'a>,
    /// `Some` for a keyword field, whose cells are unordered ids.
    pub dictionary: Option<KeywordDictionary<'a>>,
}

impl<'a> Attribute<'a> {
    pub fn open(snapshot: &'a Snapshot, field_id: FieldId) -> Result<Self> {
        Self::from_column(snapshot, field_id, snapshot.get_attribute(field_id))
    }

    /// Like [`Self::open`], but a row has the values of all its children.
    pub fn open_nested(snapshot: &'a Snapshot, field_id: FieldId) -> Result<Self> {
        Self::from_column(snapshot, field_id, snapshot.get_nested_attribute(field_id))
    }

    fn from_column(
        snapshot: &'a Snapshot,
        field_id: FieldId,
        column: Option<AttributeColumn<'a>>,
    ) -> Result<Self> {
        let field = super::get_field(snapshot, field_id)?;
        let column = column.ok_or_else(|| {
            Error::invalid_request(format!(
                "field [{}] does not support filters, sorts or aggregations",
                field.name
            ))
        })?;
        Ok(Self {
            field_id,
            name: &field.name,
            kind: field.kind,
            column,
            dictionary: column.get_dictionary(),
        })
    }

    pub fn is_float(&self) -> bool {
        matches!(self.kind, FieldKind::Float | FieldKind::Double)
    }

    /// Converts a value of a numeric attribute to the user's units.
    #[inline(always)]
    pub fn convert_to_number(&self, value: i64) -> f64 {
        match self.kind {
            FieldKind::Float | FieldKind::Double => decode_float(value),
            FieldKind::ScaledFloat { scaling_factor } => value as f64 / scaling_factor,
            _ => value as f64,
        }
    }

    /// Returns the string of a keyword cell.
    #[inline]
    pub fn get_keyword(&self, cell: Cell) -> Option<&'a str> {
        self.dictionary?.get_value(cell as u32)
    }

    pub fn decode_cell(&self, cell: Cell) -> Scalar {
        match self.dictionary {
            Some(_) => Scalar::String(self.get_keyword(cell).unwrap_or_default().to_owned()),
            None if self.is_float() => Scalar::Float(decode_float(cell)),
            None => Scalar::Integer(cell),
        }
    }

    /// Returns the cell of a value of a numeric field.
    pub fn encode_number(&self, value: &Scalar) -> Result<Cell> {
        match (value, self.dictionary, self.is_float()) {
            (Scalar::Integer(integer), None, false) => Ok(*integer),
            (Scalar::Integer(integer), None, true) => Ok(encode_float(*integer as f64)),
            (Scalar::Float(float), None, true) => Ok(encode_float(*float)),
            _ => Err(self.report_type_mismatch(value)),
        }
    }

    /// Returns the string of a value of a keyword field.
    pub fn expect_string<'v>(&self, value: &'v Scalar) -> Result<&'v str> {
        match value {
            Scalar::String(string) => Ok(string),
            _ => Err(self.report_type_mismatch(value)),
        }
    }

    /// Visits each value that `cell`, the row's cell, stands for.
    #[inline]
    pub fn visit_values(&self, row_id: RowId, cell: Cell, mut visit: impl FnMut(i64)) {
        match cell {
            MISSING_CELL => {}
            MULTIPLE_CELL => self
                .column
                .get_values(row_id)
                .iter()
                .copied()
                .for_each(visit),
            value => visit(value),
        }
    }

    pub fn expect_dictionary(&self) -> Result<KeywordDictionary<'a>> {
        self.dictionary.ok_or_else(|| {
            Error::invalid_request(format!("field [{}] is not a keyword field", self.name))
        })
    }

    /// Starts loading what [`Self::get_keyword`] reads.
    pub fn prefetch_keywords(&self, cells: &[Cell]) {
        if let Some(dictionary) = self.dictionary {
            let ids = cells
                .iter()
                .filter_map(|&cell| KeywordId::try_from(cell).ok());
            ids.clone().for_each(|id| dictionary.prefetch_address(id));
            ids.for_each(|id| dictionary.prefetch_value(id));
        }
    }

    /// Returns whether most of the snapshot's `block_count` blocks have a row with several values.
    pub fn is_array(&self, block_count: u32) -> bool {
        self.column.count_multiple_blocks() > block_count / 2
    }

    /// Returns the estimated cost of reading one row's values as part of a batch.
    pub fn estimate_row_nanos(&self, block_count: u32) -> u64 {
        CELL_NANOS + u64::from(self.is_array(block_count)) * LIST_NANOS
    }

    /// Returns the cell of each row. Close rows are copied from whole blocks.
    pub fn read_cells(&self, row_ids: &[RowId]) -> Vec<Cell> {
        /// Gathering one cell costs about as much as reading this many of a block.
        const MAX_ROW_DISTANCE: usize = 4;
        let mut cells = vec![0; row_ids.len()];
        let (first_block, last_block) = match *row_ids {
            [first, .., last]
                if row_ids.is_sorted()
                    && (last - first) as usize <= MAX_ROW_DISTANCE * row_ids.len() =>
            {
                (first / BLOCK_SIZE, last / BLOCK_SIZE)
            }
            _ => {
                self.column.read_cells(row_ids, &mut cells);
                return cells;
            }
        };
        let mut blocks = vec![[0; BLOCK_SIZE as usize]; (last_block - first_block) as usize + 1];
        (first_block..)
            .zip(&mut blocks)
            .for_each(|(block, cells)| self.column.read_block(block, cells));
        for (cell, &row_id) in cells.iter_mut().zip(row_ids) {
            *cell = blocks.as_flattened()[(row_id - first_block * BLOCK_SIZE) as usize];
        }
        cells
    }

    /// Removes the rows that fail `predicate(row_id, cell)`. The cache misses overlap, and no branch depends on the result.
    #[inline]
    pub fn retain_rows(
        &self,
        row_ids: &mut Vec<RowId>,
        mut predicate: impl FnMut(RowId, Cell) -> bool,
    ) {
        let mut cells = [0; BATCH_ROW_COUNT];
        let mut retained_count = 0;
        let rows = &mut row_ids[..];
        for start in (0..rows.len()).step_by(BATCH_ROW_COUNT) {
            let indexes = start..rows.len().min(start + BATCH_ROW_COUNT);
            self.column.read_cells(&rows[indexes.clone()], &mut cells);
            for (index, &cell) in indexes.zip(&cells) {
                let row_id = rows[index];
                rows[retained_count] = row_id;
                retained_count += usize::from(predicate(row_id, cell));
            }
        }
        row_ids.truncate(retained_count);
    }

    /// Like [`Self::retain_rows`], for a predicate on all values of a row. `prefetch` first gets each batch of cells.
    #[inline]
    pub fn retain_rows_by_values(
        &self,
        row_ids: &mut Vec<RowId>,
        prefetch: impl Fn(&[Cell]),
        predicate: impl Fn(&[i64]) -> bool,
    ) {
        let mut cells = [0; BATCH_ROW_COUNT];
        let mut batch = [0; BATCH_ROW_COUNT];
        let mut retained_count = 0;
        let rows = &mut row_ids[..];
        for start in (0..rows.len()).step_by(BATCH_ROW_COUNT) {
            let length = BATCH_ROW_COUNT.min(rows.len() - start);
            let (batch, cells) = (&mut batch[..length], &mut cells[..length]);
            batch.copy_from_slice(&rows[start..start + length]);
            self.column.read_cells(batch, cells);
            prefetch(cells);
            self.column.visit_values(batch, cells, |row_id, values| {
                rows[retained_count] = row_id;
                retained_count += usize::from(predicate(values));
            });
        }
        row_ids.truncate(retained_count);
    }

    fn report_type_mismatch(&self, value: &Scalar) -> Error {
        Error::invalid_request(format!(
            "value {value:?} does not have the type of field [{}]",
            self.name
        ))
    }
}

/// Matches the rows in which an attribute has a value in one of some intervals.
pub(crate) struct AttributeFilter<'a> {
    pub attribute: Attribute<'a>,
    /// Ascending and disjoint.
    pub intervals: SmallVec<[Interval; 1]>,
    /// One bit per value from zero on, if there are several intervals and the values are small.
    value_bitmap: Vec<u64>,
    /// `None` if scans read only the column.
    zones: Option<ZoneFilter<'a, ValueIndex>>,
    /// See [`Attribute::is_array`]. It is only set together with `zones`.
    is_array: bool,
}

impl<'a> AttributeFilter<'a> {
    pub fn from_exists(attribute: Attribute<'a>) -> Self {
        Self::from_interval(attribute, Some((i64::MIN, i64::MAX)))
    }

    pub fn from_terms(attribute: Attribute<'a>, values: &[Scalar]) -> Result<Self> {
        let mut cells = SmallVec::<[Cell; 4]>::new();
        for (index, value) in values.iter().enumerate() {
            if let Some(dictionary) = attribute.dictionary
                && index % LOOKUP_WINDOW_LENGTH == 0
                && values.len() - index >= MIN_PREFETCHED_LOOKUP_COUNT
            {
                let window = values[index..].iter().take(LOOKUP_WINDOW_LENGTH);
                dictionary
                    .prefetch_lookups(window.flat_map(|value| attribute.expect_string(value)));
            }
            match attribute.dictionary {
                Some(dictionary) => cells.extend(
                    dictionary
                        .find_id(attribute.expect_string(value)?)
                        .map(Cell::from),
                ),
                None => cells.push(attribute.encode_number(value)?),
            }
        }
        cells.sort_unstable();
        Ok(Self::from_cells(attribute, &cells))
    }

    /// `attribute` is numeric.
    pub fn from_range(
        attribute: Attribute<'a>,
        lower: Bound<&Scalar>,
        upper: Bound<&Scalar>,
    ) -> Result<Self> {
        let convert_bound = |bound, inward_step: i64, extreme: i64| match bound {
            Bound::Included(value) => attribute.encode_number(value).map(Some),
            Bound::Excluded(value) => attribute
                .encode_number(value)
                .map(|cell| cell.checked_add(inward_step)),
            Bound::Unbounded => Ok(Some(extreme)),
        };
        let interval = convert_bound(lower, 1, i64::MIN)?.zip(convert_bound(upper, -1, i64::MAX)?);
        Ok(Self::from_interval(
            attribute,
            interval.filter(|(lower, upper)| lower <= upper),
        ))
    }

    /// Matches the keywords that start with `prefix` and satisfy `predicate`, in one pass over the dictionary.
    /// With several `prefixes`, `predicate` itself must reject the keywords that have none.
    pub fn from_keywords(
        attribute: Attribute<'a>,
        prefixes: &[impl AsRef<str>],
        predicate: impl Fn(&'a str) -> bool,
        budget: &Budget<'_>,
    ) -> Result<Self> {
        let dictionary = attribute.expect_dictionary()?;
        let mut candidate_ids = Vec::new();
        for prefix in prefixes {
            budget.charge_work(u64::from(dictionary.get_id_bound()) / 4)?;
            let ids = dictionary.list_prefix_candidates(prefix.as_ref().as_bytes());
            // Prefixes that differ only in letter case have the same candidates.
            if ids != candidate_ids {
                candidate_ids = match candidate_ids[..] {
                    [] => ids,
                    _ => candidate_ids.into_iter().merge(ids).dedup().collect(),
                };
            }
        }
        let is_match = |keyword: &'a str| {
            !matches!(prefixes, [prefix] if !keyword.starts_with(prefix.as_ref()))
                && predicate(keyword)
        };
        Self::from_candidates(attribute, &candidate_ids, is_match, budget)
    }

    /// Matches the keywords that have one of the ascending `candidate_ids` and satisfy `is_match`.
    pub fn from_candidates(
        attribute: Attribute<'a>,
        candidate_ids: &[KeywordId],
        is_match: impl Fn(&'a str) -> bool + Copy,
        budget: &Budget<'_>,
    ) -> Result<Self> {
        let dictionary = attribute.expect_dictionary()?;
        let mut cells = Vec::new();
        for ids in candidate_ids.chunks(BATCH_ROW_COUNT) {
            budget.charge_work(KEYWORD_NANOS * ids.len() as u64)?;
            ids.iter().for_each(|&id| dictionary.prefetch_address(id));
            ids.iter().for_each(|&id| dictionary.prefetch_value(id));
            let matches = ids
                .iter()
                .filter(|&&id| dictionary.get_value(id).is_some_and(is_match));
            cells.extend(matches.map(|&id| Cell::from(id)));
        }
        Ok(Self::from_cells(attribute, &cells))
    }

    pub fn from_interval(attribute: Attribute<'a>, interval: Option<Interval>) -> Self {
        Self {
            attribute,
            intervals: interval.into_iter().collect(),
            value_bitmap: Vec::new(),
            zones: None,
            is_array: false,
        }
    }

    /// Lets scans use and build zone indexes.
    pub fn with_zone_indexes(mut self, context: SearchContext<'a>) -> Self {
        self.zones = Some(ZoneFilter::new(context));
        self.is_array = self.attribute.is_array(context.snapshot.get_block_count());
        self
    }

    /// Continues a scan with another interval.
    pub fn replace_interval(&mut self, interval: Option<Interval>) {
        self.intervals = interval.into_iter().collect();
        self.value_bitmap.clear();
        if let Some(zones) = &mut self.zones {
            zones.discard_matches();
        }
    }

    pub fn from_cells(attribute: Attribute<'a>, ascending_cells: &[Cell]) -> Self {
        let mut intervals: SmallVec<[Interval; 1]> = smallvec![];
        for &cell in ascending_cells {
            match intervals.last_mut() {
                Some((_, upper)) if cell <= upper.saturating_add(1) => *upper = cell,
                _ => intervals.push((cell, cell)),
            }
        }
        let mut value_bitmap = Vec::new();
        let value_bound = (intervals.len() * MAX_BITMAP_BITS_PER_INTERVAL) as i64;
        if matches!(intervals[..], [(0.., _), .., (_, highest)] if highest < value_bound) {
            value_bitmap.resize(
                ascending_cells[ascending_cells.len() - 1] as usize / 64 + 1,
                0,
            );
            ascending_cells
                .iter()
                .for_each(|&cell| value_bitmap[cell as usize / 64] |= 1 << (cell % 64));
        }
        Self {
            intervals,
            value_bitmap,
            ..Self::from_interval(attribute, None)
        }
    }

    /// Returns whether a scan has to look up each cell, because there are too many intervals for SIMD comparisons.
    pub fn needs_cell_lookups(&self) -> bool {
        self.intervals.len() > MAX_SIMD_INTERVAL_COUNT
    }

    /// Returns the smallest interval that contains every matching value.
    pub fn get_hull(&self) -> Interval {
        self.intervals
            .first()
            .zip(self.intervals.last())
            .map_or((0, -1), |(first, last)| (first.0, last.1))
    }

    /// Returns whether every row that an index lists under [`Self::list_index_values`] matches. A keyword's key is its hash.
    pub fn has_exact_index_values(&self) -> bool {
        self.attribute
            .dictionary
            .is_none_or(|dictionary| !dictionary.may_have_hash_collision())
    }

    /// Returns the matching values as index key components, unless there are more than `value_limit`.
    pub fn list_index_values(&self, value_limit: usize) -> Option<SmallVec<[i64; 2]>> {
        let cells = self
            .intervals
            .iter()
            .flat_map(|&(lower, upper)| lower..=upper);
        let mut values: SmallVec<[i64; 2]> = cells.take(value_limit + 1).collect();
        if values.len() > value_limit {
            return None;
        }
        if let Some(dictionary) = self.attribute.dictionary {
            values
                .iter_mut()
                .for_each(|cell| *cell = dictionary.get_hash(*cell as KeywordId));
        }
        Some(values)
    }

    #[inline]
    pub fn matches_row(&self, row_id: RowId) -> bool {
        self.matches_cell(row_id, self.attribute.column.get_cell(row_id))
    }

    /// Removes the rows that do not match.
    pub fn retain_matches(&self, row_ids: &mut Vec<RowId>) {
        match self.intervals[..] {
            _ if self.is_array => (self.attribute).retain_rows_by_values(
                row_ids,
                |_| {},
                |values| self.matches_any_value(values),
            ),
            [(lower, upper)] => {
                let lower = lower.max(MISSING_CELL + 1);
                self.attribute
                    .retain_rows(row_ids, |row_id, cell| match cell {
                        MULTIPLE_CELL => self.matches_cell(row_id, cell),
                        value => (lower <= value) & (value <= upper),
                    });
            }
            _ => self
                .attribute
                .retain_rows(row_ids, |row_id, cell| self.matches_cell(row_id, cell)),
        }
    }

    /// Removes the rows that do not match from the span `masks`, which starts at `first_block`.
    pub fn filter_span(&self, first_block: u32, masks: &mut [u64]) {
        match &self.zones {
            _ if self.intervals.is_empty() => masks.fill(0),
            Some(zones) => zones.filter_span(self, first_block, masks),
            None => _ = self.scan_column(first_block, masks),
        }
    }

    /// Returns the estimated cost of SIMD comparisons of the blocks of `masks`, if that is below the cost of their rows.
    fn estimate_comparison_nanos(&self, masks: &[u64]) -> Option<u64> {
        if self.is_array || self.needs_cell_lookups() {
            return None;
        }
        let block_count = masks.iter().filter(|&&mask| mask != 0).count();
        let nanos = (block_count * self.intervals.len()) as u64 * BLOCK_NANOS;
        (nanos < u64::from(count_rows(masks)) * self.estimate_span_row_nanos()).then_some(nanos)
    }

    /// Returns the estimated cost of taking one row from a span, testing it and putting it back.
    fn estimate_span_row_nanos(&self) -> u64 {
        2 * CELL_NANOS + u64::from(self.is_array) * LIST_NANOS
    }

    #[inline]
    fn matches_cell(&self, row_id: RowId, cell: Cell) -> bool {
        match cell {
            MISSING_CELL => false,
            MULTIPLE_CELL => self.matches_any_value(&self.attribute.column.get_values(row_id)),
            value => self.matches_value(value),
        }
    }

    /// Looks up each element of the shorter list in the longer one, so that a row with many values stays cheap.
    #[inline]
    fn matches_any_value(&self, ascending_values: &[i64]) -> bool {
        const SHORT_LIST_LENGTH: usize = 16;
        if ascending_values.len() <= self.intervals.len().max(SHORT_LIST_LENGTH) {
            let add_value = |is_match, &value| is_match | self.matches_value(value);
            return ascending_values.iter().fold(false, add_value);
        }
        self.intervals.iter().any(|&(lower, upper)| {
            let index = ascending_values.partition_point(|&value| value < lower);
            ascending_values
                .get(index)
                .is_some_and(|&value| value <= upper)
        })
    }

    #[inline]
    pub fn matches_value(&self, value: i64) -> bool {
        if let [(lower, upper)] = self.intervals[..] {
            (lower <= value) & (value <= upper)
        } else if self.value_bitmap.is_empty() {
            let index = self.intervals.partition_point(|&(_, upper)| upper < value);
            self.intervals
                .get(index)
                .is_some_and(|&(lower, _)| lower <= value)
        } else {
            self.value_bitmap
                .get(value as usize / 64)
                .is_some_and(|word| word >> (value % 64) & 1 == 1)
        }
    }
}

impl ZonePredicate for AttributeFilter<'_> {
    type Index = ValueIndex;

    fn get_attribute(&self) -> &Attribute<'_> {
        &self.attribute
    }

    fn select_postings<'i>(
        &self,
        index: &'i ValueIndex,
        selection: &mut PostingSelection,
    ) -> &'i Postings {
        index.find_postings(&self.intervals, &mut selection.ranges);
        &index.postings
    }

    fn estimate_selection_nanos(&self) -> u64 {
        self.intervals.len() as u64 * INTERVAL_NANOS
    }

    fn retain_matches(&self, row_ids: &mut Vec<RowId>) {
        AttributeFilter::retain_matches(self, row_ids);
    }

    fn scan_column(&self, first_block: u32, masks: &mut [u64]) -> u64 {
        let filter_rows = |masks: &mut [u64]| {
            filter_span_rows(first_block, masks, |row_ids| self.retain_matches(row_ids))
        };
        let Some(comparison_nanos) = self.estimate_comparison_nanos(masks) else {
            return filter_rows(masks) * self.estimate_span_row_nanos();
        };
        let mut undecided_masks = [0; SPAN_BLOCK_COUNT];
        (self.attribute.column).compare_span(
            first_block,
            masks,
            &self.intervals,
            &mut undecided_masks,
        );
        if !has_rows(&undecided_masks) {
            return comparison_nanos;
        }
        let row_count = filter_rows(&mut undecided_masks);
        combine_masks(masks, &undecided_masks, |mask, matches| mask | matches);
        comparison_nanos + row_count * LIST_NANOS
    }

    fn estimate_scan_nanos(&self, masks: &[u64]) -> u64 {
        (self.estimate_comparison_nanos(masks))
            .unwrap_or_else(|| u64::from(count_rows(masks)) * self.estimate_span_row_nanos())
    }
}
