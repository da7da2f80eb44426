//! The distinct values of each row of a zone, in a fixed number of slots of the narrowest type that holds them.
//!
//! Counting waits for memory, so a row is one load whose address depends on no other. The few rows with more values than
//! slots are left to the column.

use std::sync::Arc;

use freshdex_core::Result;
use freshdex_core::bitmap::list_set_bits;
use freshdex_core::prefetch::prefetch_line;
use freshdex_shard::ZoneMasks;

use super::{ZoneContent, ZoneValues, create_masks, insert_rows};
use crate::Budget;
use crate::filter::attribute::Attribute;
use crate::row_set::BATCH_ROW_COUNT;
use crate::simd::run_vectorized;
use crate::span::{combine_masks, count_rows, has_rows};

/// The slots per row are a power of two up to this.
const MAX_SLOT_COUNT: usize = 32;

/// The slots suffice for all but one of this many rows, if [`MAX_SLOT_COUNT`] allows that.
const ROWS_PER_LONG_ROW: usize = 32;

/// A zone with more slots per value has no index, which would be far larger than its sparse column.
const MAX_SLOTS_PER_VALUE: usize = 16;

/// The most values that are counted in one call.
const BUFFER_VALUE_COUNT: usize = 2048;

/// Rows between a prefetch and the load.
const PREFETCH_ROW_COUNT: usize = 64;

/// Totals are computed only for values below this.
const TOTAL_VALUE_BOUND: i64 = 1 << 20;

/// Distinct values with their counts.
pub(crate) type Totals = Arc<[(u32, u32)]>;

/// Receives the values of an aggregation.
pub(crate) trait ValueCounter {
    /// Adds each increment to the count of its value. The addition wraps, so that an increment can be negative.
    fn add_counts(&mut self, increments: impl Iterator<Item = (i64, u32)>);
}

pub(crate) struct PackedValues {
    slots: SlotArray,
    slot_count: usize,
    /// The rows that have values in `slots`.
    packed_rows: Box<ZoneMasks>,
    packed_row_count: u32,
    long_rows: Option<Box<ZoneMasks>>,
    value_count: usize,
    /// Of the packed rows, if their values repeat enough.
    totals: Option<Totals>,
}

enum SlotArray {
    U8(Box<[u8]>),
    U16(Box<[u16]>),
    U32(Box<[u32]>),
    I64(Box<[i64]>),
}

trait Slot: Copy + Eq + Into<i64> + TryFrom<i64> {
    const EMPTY: Self;
}

impl Slot for u8 {
    const EMPTY: Self = Self::MAX;
}

impl Slot for u16 {
    const EMPTY: Self = Self::MAX;
}

impl Slot for u32 {
    const EMPTY: Self = Self::MAX;
}

impl Slot for i64 {
    const EMPTY: Self = Self::MAX;
}

impl ZoneContent for PackedValues {
    const SLOT_NUMBER: usize = 2;
    const VALUE_NANOS: u64 = 3;

    fn build_index(zone: ZoneValues, _: Attribute<'_>, budget: &Budget<'_>) -> Option<Self> {
        let (row_count, value_count) = (zone.row_starts.len() - 1, zone.values.len());
        budget
            .charge_work(value_count as u64 * Self::VALUE_NANOS)
            .ok()?;
        let lengths = zone
            .row_starts
            .windows(2)
            .map(|starts| (starts[1] - starts[0]) as usize);
        let mut slot_count = 1;
        while slot_count < MAX_SLOT_COUNT
            && lengths
                .clone()
                .filter(|&length| length > slot_count)
                .count()
                > row_count / ROWS_PER_LONG_ROW
        {
            slot_count *= 2;
        }
        if row_count * slot_count > value_count * MAX_SLOTS_PER_VALUE {
            return None;
        }
        let [mut packed_rows, mut long_rows] = [create_masks(), create_masks()];
        for (offset, length) in lengths.enumerate().filter(|&(_, length)| length > 0) {
            let masks = if length > slot_count {
                &mut long_rows
            } else {
                &mut packed_rows
            };
            insert_rows(masks, [offset as u16]);
        }
        let entries = (0..).zip(&zone.row_offsets).zip(&zone.values).filter_map(
            |((index, &offset), &value)| {
                let row = usize::from(offset);
                let [start, end] = [row, row + 1].map(|row| zone.row_starts[row] as usize);
                (end - start <= slot_count).then_some((row * slot_count + index - start, value))
            },
        );
        let (min, max) = zone.find_bounds();
        let totals = (min >= 0 && max < TOTAL_VALUE_BOUND).then(|| {
            let mut counts = vec![0; max as usize + 1];
            entries
                .clone()
                .for_each(|(_, value)| counts[value as usize] += 1);
            Totals::from_iter((0..).zip(counts).filter(|&(_, count)| count > 0))
        });
        let length = row_count * slot_count;
        Some(Self {
            slots: match (min, max) {
                (0.., ..0xff) => SlotArray::U8(fill_slots(length, entries)),
                (0.., ..0xffff) => SlotArray::U16(fill_slots(length, entries)),
                (0.., ..0xffff_ffff) => SlotArray::U32(fill_slots(length, entries)),
                (_, ..i64::MAX) => SlotArray::I64(fill_slots(length, entries)),
                (_, i64::MAX) => return None,
            },
            slot_count,
            packed_row_count: count_rows(&packed_rows[..]),
            packed_rows,
            long_rows: has_rows(&long_rows[..]).then_some(long_rows),
            value_count,
            totals: totals.filter(|totals| 2 * totals.len() <= value_count),
        })
    }

    fn get_size_bytes(&self) -> usize {
        let slot_bytes = match &self.slots {
            SlotArray::U8(slots) => size_of_val(&**slots),
            SlotArray::U16(slots) => size_of_val(&**slots),
            SlotArray::U32(slots) => size_of_val(&**slots),
            SlotArray::I64(slots) => size_of_val(&**slots),
        };
        slot_bytes + self.totals.as_deref().map_or(0, size_of_val) + 2 * size_of::<ZoneMasks>()
    }

    fn get_value_count(&self) -> usize {
        self.value_count
    }

    fn get_excluded_rows(&self) -> Option<&ZoneMasks> {
        self.long_rows.as_deref()
    }
}

/// `entries` are slot indexes with values below [`Slot::EMPTY`].
fn fill_slots<V: Slot>(length: usize, entries: impl Iterator<Item = (usize, i64)>) -> Box<[V]> {
    let mut slots = vec![V::EMPTY; length];
    entries.for_each(|(index, value)| slots[index] = value.try_into().unwrap_or(V::EMPTY));
    slots.into()
}

impl PackedValues {
    /// Counts the values of the rows in `masks`, which it overwrites. If those are most rows, it subtracts the others and
    /// appends the zone's totals to `unadded_totals`. `buffer` is scratch space. Returns the number of rows with a value.
    pub fn count_values(
        &self,
        masks: &mut ZoneMasks,
        buffer: &mut Vec<u32>,
        counter: &mut impl ValueCounter,
        unadded_totals: &mut Vec<Totals>,
        budget: &Budget<'_>,
    ) -> Result<u32> {
        let packed_rows = &self.packed_rows[..];
        run_vectorized(|| combine_masks(masks, packed_rows, |mask, packed| mask & packed));
        let row_nanos = 1 + self.slot_count as u64;
        let row_count = count_rows(masks);
        let mut cost_nanos = u64::from(row_count) * row_nanos;
        let mut increment = 1_u32;
        if let Some(totals) = &self.totals {
            let complement_nanos =
                totals.len() as u64 + u64::from(self.packed_row_count - row_count) * row_nanos;
            if complement_nanos < cost_nanos {
                unadded_totals.push(totals.clone());
                run_vectorized(|| combine_masks(masks, packed_rows, |mask, packed| packed & !mask));
                (cost_nanos, increment) = (complement_nanos, increment.wrapping_neg());
            }
        }
        let rows = list_set_bits(0, masks, buffer);
        match &self.slots {
            SlotArray::U8(slots) => self.count_bytes(slots, rows, increment, counter),
            SlotArray::U16(slots) => self.count_each(slots, rows, increment, counter),
            SlotArray::U32(slots) => self.count_each(slots, rows, increment, counter),
            SlotArray::I64(slots) => self.count_each(slots, rows, increment, counter),
        }
        budget.charge_work(cost_nanos).map(|()| row_count)
    }

    fn count_each(
        &self,
        slots: &[impl Slot],
        rows: &[u32],
        increment: u32,
        counter: &mut impl ValueCounter,
    ) {
        self.gather_values(slots, rows, &mut |values| {
            counter.add_counts(values.iter().map(|&value| (value.into(), increment)));
        });
    }

    /// Counts in several tables, because consecutive increments of one counter wait for each other.
    fn count_bytes(
        &self,
        slots: &[u8],
        rows: &[u32],
        increment: u32,
        counter: &mut impl ValueCounter,
    ) {
        const TABLE_COUNT: usize = 4;
        if rows.len() < BATCH_ROW_COUNT {
            return self.count_each(slots, rows, increment, counter);
        }
        let mut counts = [[0_u32; TABLE_COUNT]; 1 << u8::BITS];
        self.gather_values(slots, rows, &mut |values| {
            let (chunks, remainder) = values.as_chunks::<TABLE_COUNT>();
            for chunk in chunks {
                for (table, &value) in chunk.iter().enumerate() {
                    counts[usize::from(value)][table] += 1;
                }
            }
            (remainder.iter()).for_each(|&value| counts[usize::from(value)][0] += 1);
        });
        let totals = (0..).zip(counts.iter().map(|counts| counts.iter().sum::<u32>()));
        let totals = totals.filter(|&(_, count)| count > 0);
        counter.add_counts(totals.map(|(value, count)| (value, count.wrapping_mul(increment))));
    }

    /// Visits the values of `rows`, which are offsets of packed rows, in flat batches.
    fn gather_values<V: Slot>(&self, slots: &[V], rows: &[u32], visit: &mut dyn FnMut(&[V])) {
        match self.slot_count {
            1 => gather_rows::<V, 1>(slots, rows, visit),
            2 => gather_rows::<V, 2>(slots, rows, visit),
            4 => gather_rows::<V, 4>(slots, rows, visit),
            8 => gather_rows::<V, 8>(slots, rows, visit),
            16 => gather_rows::<V, 16>(slots, rows, visit),
            _ => gather_rows::<V, MAX_SLOT_COUNT>(slots, rows, visit),
        }
    }
}

fn gather_rows<V: Slot, const SLOT_COUNT: usize>(
    slots: &[V],
    rows: &[u32],
    visit: &mut dyn FnMut(&[V]),
) {
    let row_slots = slots.as_chunks::<SLOT_COUNT>().0;
    let prefetch_row = |&row: &u32| prefetch_line(row_slots.as_ptr().wrapping_add(row as usize));
    let mut later_rows = rows.iter();
    later_rows
        .by_ref()
        .take(PREFETCH_ROW_COUNT)
        .for_each(prefetch_row);
    let mut buffer = [V::EMPTY; BUFFER_VALUE_COUNT];
    // Short batches keep prefetches in flight while values are counted.
    for rows in rows.chunks(BUFFER_VALUE_COUNT / MAX_SLOT_COUNT) {
        let mut length = 0;
        for &row in rows {
            later_rows.next().map(prefetch_row);
            let slots = row_slots[row as usize];
            buffer[length..length + SLOT_COUNT].copy_from_slice(&slots);
            length += match SLOT_COUNT {
                1 => 1,
                _ => slots
                    .iter()
                    .map(|&slot| u8::from(slot != V::EMPTY))
                    .sum::<u8>()
                    .into(),
            };
        }
        visit(&buffer[..length]);
    }
}
