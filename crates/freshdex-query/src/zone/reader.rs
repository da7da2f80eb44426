//! Opens zone indexes for a search, and decides when to build them.

use std::sync::Arc;

use freshdex_core::RowId;
use freshdex_core::bitmap::list_set_bits;
use freshdex_core::index_cache::{CachedIndex, INDEX_CACHE};
use freshdex_shard::{
    BLOCK_ROW_COUNT, ZONE_BLOCK_COUNT, ZONE_ROW_COUNT, ZoneIndex, ZoneMasks, ZoneSlot,
};

use super::{
    MAX_VALUE_COUNT, OPEN_NANOS, READ_VALUE_NANOS, ZoneContent, ZoneValues, create_masks,
    insert_rows,
};
use crate::context::SearchContext;
use crate::filter::attribute::Attribute;
use crate::simd::run_vectorized;
use crate::span::count_rows;

/// Estimated cost of any build.
const BUILD_NANOS: u64 = 20_000;

/// The assumed number of values per row of an array attribute without an index.
const TYPICAL_ARRAY_LENGTH: usize = 4;

/// A first index saves far more than a later one, so it is due when the waste reaches its cost divided by this.
const FIRST_BUILD_DIVISOR: u64 = 16;

/// A reader starts builds for this long, plus this many times its own waste.
const MIN_BUILD_ALLOWANCE_NANOS: i64 = 2_000_000;
const BUILD_TIME_FACTOR: i64 = 2;

/// Like [`FIRST_BUILD_DIVISOR`], for a delta. Most of its cost is a read that the search would do anyway.
const DELTA_BUILD_DIVISOR: u64 = 2;

/// A delta has at most one of this many rows of its zone.
const ROWS_PER_DELTA_ROW: usize = 8;

/// With [`SearchContext::forces_zone_indexes`], an index with more stale rows is replaced.
const MAX_FORCED_STALE_ROW_COUNT: usize = 4;

/// A [`ZoneIndex`] has a [`CachedIndex`] of this as its content.
struct Layers<T> {
    base: Arc<T>,
    delta: Option<Delta<T>>,
}

/// An index of the rows that have changed since the base was built.
pub(crate) struct Delta<T> {
    /// Ascending. `content` knows a row by its position in this list.
    pub row_offsets: Box<[u16]>,
    pub content: T,
}

/// Opens the indexes of one kind and one attribute for one search, a zone at a time, and builds those that are due.
pub(crate) struct ZoneReader<T> {
    /// Otherwise, the rows of a delta count as stale.
    reads_deltas: bool,
    zone_number: u32,
    index: Option<(Arc<ZoneIndex>, Arc<Layers<T>>)>,
    /// An old snapshot, such as that of a scroll, must not replace the index that newer ones use.
    can_improve_index: bool,
    stale_rows: Box<ZoneMasks>,
    has_stale_rows: bool,
    /// The waste that no zone has received yet.
    wasted_nanos: u64,
    /// No build starts while this is negative.
    build_allowance_nanos: i64,
}

impl<T: ZoneContent> ZoneReader<T> {
    /// Returns a reader for a caller that takes the rows of [`Self::get_delta`] from there.
    pub fn with_deltas() -> Self {
        Self {
            reads_deltas: true,
            ..Self::new()
        }
    }

    pub fn new() -> Self {
        Self {
            reads_deltas: false,
            zone_number: 0,
            index: None,
            can_improve_index: false,
            stale_rows: create_masks(),
            has_stale_rows: false,
            wasted_nanos: 0,
            build_allowance_nanos: MIN_BUILD_ALLOWANCE_NANOS,
        }
    }

    pub fn open_zone(
        &mut self,
        context: SearchContext<'_>,
        attribute: &Attribute<'_>,
        zone_number: u32,
    ) {
        self.report_waste(attribute);
        let slot = attribute.column.open_zone_slot(zone_number, T::SLOT_NUMBER);
        self.zone_number = zone_number;
        let index = slot.load_index();
        self.can_improve_index = index
            .as_ref()
            .is_none_or(|index| !slot.is_older_than(index));
        self.index = index.and_then(|index| {
            let handle: Option<&CachedIndex<_>> = index.content.downcast_ref();
            let layers = handle
                .expect("each kind of index has its own SLOT_NUMBER")
                .load_index()?;
            Some((index, layers))
        });
        self.find_stale_rows(slot);
        if self.can_improve_index
            && let Some(layers) = self.build_due_layers(context, attribute, slot)
        {
            let delta_bytes =
                (layers.delta.as_ref()).map_or(0, |delta| delta.content.get_size_bytes());
            let (size_bytes, layers) =
                (layers.base.get_size_bytes() + delta_bytes, Arc::new(layers));
            let handle = INDEX_CACHE.insert_index(&layers, size_bytes);
            self.index = Some((slot.store_index(Box::new(handle)), layers));
            self.find_stale_rows(slot);
        }
    }

    fn find_stale_rows(&mut self, slot: ZoneSlot<'_>) {
        self.has_stale_rows = (self.index.as_ref())
            .is_some_and(|(index, _)| slot.find_stale_rows(index, &mut self.stale_rows));
        if !self.reads_deltas {
            self.mark_delta_as_stale();
        }
    }

    fn mark_delta_as_stale(&mut self) {
        if let Some(Layers {
            delta: Some(delta), ..
        }) = Self::get_layers(&self.index)
        {
            if !std::mem::replace(&mut self.has_stale_rows, true) {
                self.stale_rows.fill(0);
            }
            insert_rows(&mut self.stale_rows, delta.row_offsets.iter().copied());
        }
    }

    /// Returns the next index of the open zone, if that is due.
    fn build_due_layers(
        &mut self,
        context: SearchContext<'_>,
        attribute: &Attribute<'_>,
        slot: ZoneSlot<'_>,
    ) -> Option<Layers<T>> {
        let zone_row_count = slot.get_rows().len();
        let stale_count = match self.index {
            None => zone_row_count,
            Some(_) if self.has_stale_rows => count_rows(&self.stale_rows[..]) as usize,
            Some(_) => return None,
        };
        let changed_count =
            stale_count + self.get_delta().map_or(0, |delta| delta.row_offsets.len());
        let is_delta = self.reads_deltas
            && self.index.is_some()
            && changed_count <= zone_row_count / ROWS_PER_DELTA_ROW;
        let (row_count, divisor) = match self.index {
            None => (zone_row_count, FIRST_BUILD_DIVISOR),
            Some(_) if is_delta => (changed_count, DELTA_BUILD_DIVISOR),
            Some(_) => (zone_row_count, 1),
        };
        let value_count = match self.get_content() {
            Some(content) => {
                row_count.max(row_count * content.get_value_count() / zone_row_count.max(1))
            }
            None if attribute.is_array(context.snapshot.get_block_count()) => {
                row_count * TYPICAL_ARRAY_LENGTH
            }
            None => row_count,
        };
        let build_nanos = BUILD_NANOS + value_count as u64 * (READ_VALUE_NANOS + T::VALUE_NANOS);
        let is_forced = context.forces_zone_indexes()
            && (self.index.is_none()
                || self.reads_deltas && stale_count > MAX_FORCED_STALE_ROW_COUNT);
        if !(is_forced
            || self.build_allowance_nanos >= 0 && slot.claim_build(build_nanos / divisor))
        {
            return None;
        }
        self.build_allowance_nanos -= build_nanos as i64;
        let build_content = |row_ids: &[RowId]| {
            let values = ZoneValues::read_rows::<T>(
                value_count.min(MAX_VALUE_COUNT),
                *attribute,
                row_ids,
                context.budget,
            )?;
            T::build_index(values, *attribute, context.budget)
        };
        if !is_delta {
            let base = build_content(&Vec::from_iter(slot.get_rows()))?.into();
            return Some(Layers { base, delta: None });
        }
        self.mark_delta_as_stale();
        let row_ids = self.list_stale_rows();
        let delta = Delta {
            content: build_content(&row_ids)?,
            row_offsets: row_ids.iter().map(|&row_id| row_id as u16).collect(),
        };
        let base = Self::get_layers(&self.index)?.base.clone();
        Some(Layers {
            base,
            delta: Some(delta),
        })
    }

    fn get_layers(index: &Option<(Arc<ZoneIndex>, Arc<Layers<T>>)>) -> Option<&Layers<T>> {
        index.as_ref().map(|(_, layers)| &**layers)
    }

    /// Returns the base of the open zone's index, if it has one.
    pub fn get_content(&self) -> Option<&T> {
        Some(&Self::get_layers(&self.index)?.base)
    }

    pub fn get_delta(&self) -> Option<&Delta<T>> {
        Self::get_layers(&self.index)?.delta.as_ref()
    }

    /// Returns the stale rows of the open zone's index.
    pub fn list_stale_rows(&self) -> Vec<RowId> {
        let masks = if self.has_stale_rows {
            &self.stale_rows[..]
        } else {
            &[]
        };
        list_set_bits(
            self.zone_number * ZONE_BLOCK_COUNT as u32,
            masks,
            &mut Vec::new(),
        )
        .to_vec()
    }

    /// Returns whether the index may be wrong for the row at `row_offset`.
    #[inline]
    pub fn is_stale_row(&self, row_offset: u16) -> bool {
        let offset = usize::from(row_offset);
        self.has_stale_rows
            && self.stale_rows[offset / BLOCK_ROW_COUNT] >> (offset % BLOCK_ROW_COUNT) & 1 == 1
    }

    /// Returns the rows of the open zone that have to be read from the column.
    pub fn list_unindexed_rows(&self, context: SearchContext<'_>) -> Vec<RowId> {
        let rows = self.zone_number * ZONE_ROW_COUNT as u32..context.snapshot.get_row_id_bound();
        match self.index {
            Some(_) => self.list_stale_rows(),
            None => rows.take(ZONE_ROW_COUNT).collect(),
        }
    }

    /// Moves the rows for which the index may be wrong from `masks` to `stale_masks`, which start `block_offset`
    /// blocks into the zone. Returns whether there is one; otherwise `stale_masks` is unspecified.
    #[inline]
    pub fn move_stale_rows(
        &self,
        block_offset: usize,
        masks: &mut [u64],
        stale_masks: &mut [u64],
    ) -> bool {
        let move_rows = |union, ((mask, stale_mask), stale): ((&mut u64, &mut u64), &u64)| {
            (*mask, *stale_mask) = (*mask & !stale, *mask & stale);
            union | *stale_mask
        };
        let blocks = masks
            .iter_mut()
            .zip(stale_masks)
            .zip(&self.stale_rows[block_offset..]);
        self.has_stale_rows && run_vectorized(|| blocks.fold(0, move_rows)) != 0
    }

    /// Records time that was spent on the open zone's stale rows, or on any rows if it has no index.
    pub fn add_waste(&mut self, attribute: &Attribute<'_>, nanos: u64) {
        self.wasted_nanos += nanos;
        self.build_allowance_nanos += nanos as i64 * BUILD_TIME_FACTOR;
        if self.wasted_nanos >= OPEN_NANOS {
            self.report_waste(attribute);
        }
    }

    fn report_waste(&mut self, attribute: &Attribute<'_>) {
        let nanos = std::mem::take(&mut self.wasted_nanos);
        if nanos > 0 && self.can_improve_index {
            let slot = attribute
                .column
                .open_zone_slot(self.zone_number, T::SLOT_NUMBER);
            slot.add_waste(nanos);
        }
    }
}
