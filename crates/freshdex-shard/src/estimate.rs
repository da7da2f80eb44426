//! Estimates how many of a file's bytes are live, from a sample of its entries.
//!
//! An entry is sampled in proportion to its size, so a few large rows count for what they hold.

use std::sync::OnceLock;
use std::time::Duration;

use freshdex_core::integrity::run_verified_read;
use freshdex_core::{EntryId, Timestamp, Version};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::directory::CommitPoint;
use crate::layout::{FamilyId, ROWS_FAMILY};
use crate::sources::Source;
use crate::stored::StoredSource;

const SAMPLE_SIZE: u64 = 256;
const ENTRY_OVERHEAD_BYTES: u64 = 10;
const TOKEN_BYTES: u64 = 3;
/// After this time, a single flushed version outdates an estimate.
const MAX_ESTIMATE_AGE: Duration = Duration::from_secs(20);

/// Returns whether an entry is the record of a free row id, which only hides the older records of that id.
pub fn is_free_record(family_id: FamilyId, file: &Source, ordinal: u32) -> bool {
    // Compression gives an empty payload one byte, and any other record more.
    family_id == ROWS_FAMILY
        && matches!(file, Source::Stored(source) if source.get_payload(ordinal).len() <= 1)
}

/// `last_change` is [`crate::Liveness::get_last_change`]. A directory forgets the version at which a row id became free.
#[inline]
pub fn is_current_entry(
    entry: EntryId,
    last_change: Version,
    is_free_record: impl FnOnce() -> bool,
) -> bool {
    last_change == entry.version || (last_change == 0 && is_free_record())
}

/// Fractions of the bytes of a file.
#[derive(Clone, Copy, Default)]
pub struct Fractions {
    /// What any merge would keep. A value below 1 means that it would drop an entry.
    pub live: f64,
    /// The part of `live` that is records of free row ids.
    pub free: f64,
}

/// The state of a family that estimates refer to.
pub struct FamilyState<'a> {
    pub point: &'a CommitPoint,
    pub family_id: FamilyId,
    pub flushed_version: Version,
    /// This many versions do not outdate a recent estimate.
    pub ignored_version_count: u64,
    pub now: Timestamp,
}

struct SampledEntry {
    entry: EntryId,
    /// How often it was drawn.
    weight: u16,
    is_free_record: bool,
}

struct Estimate {
    fractions: Fractions,
    flushed_version: Version,
    time: Timestamp,
}

/// Caches the sample and the last estimate of one file.
#[derive(Default)]
pub struct FileEstimator {
    sample: OnceLock<Box<[SampledEntry]>>,
    estimate: Mutex<Option<Estimate>>,
}

impl FileEstimator {
    pub(super) fn estimate_fractions(&self, file: &Source, state: &FamilyState<'_>) -> Fractions {
        let mut cached_estimate = self.estimate.lock();
        if let Some(estimate) = &*cached_estimate {
            let is_recent = state.now.duration_since(estimate.time) < MAX_ESTIMATE_AGE;
            let ignored_count = if is_recent {
                state.ignored_version_count
            } else {
                0
            };
            if state.flushed_version <= estimate.flushed_version + ignored_count {
                return estimate.fractions;
            }
        }
        let fractions = evaluate_sample(self.get_sample(state.family_id, file), state);
        *cached_estimate = Some(Estimate {
            fractions,
            flushed_version: state.flushed_version,
            time: state.now,
        });
        fractions
    }

    /// Returns the fraction that a purge would keep. It also drops the entries that unflushed writes have replaced.
    pub(super) fn estimate_current_fraction(
        &self,
        file: &Source,
        family_id: FamilyId,
        point: &CommitPoint,
    ) -> f64 {
        let state = FamilyState {
            point,
            family_id,
            flushed_version: Version::MAX,
            ignored_version_count: 0,
            now: Timestamp::ZERO,
        };
        evaluate_sample(self.get_sample(family_id, file), &state).live
    }

    fn get_sample(&self, family_id: FamilyId, file: &Source) -> &[SampledEntry] {
        // The verification of its inputs fails a job that is planned from a corrupt file.
        (self.sample)
            .get_or_init(|| run_verified_read(|| draw_sample(family_id, file)).unwrap_or_default())
    }
}

fn evaluate_sample(sample: &[SampledEntry], state: &FamilyState<'_>) -> Fractions {
    let liveness = state.point.get_view().get_liveness(state.family_id);
    for sampled in sample {
        liveness.prefetch_row(sampled.entry.row_id);
    }
    let mut fractions = Fractions::default();
    for sampled in sample {
        let current_version = liveness.get_last_change(sampled.entry.row_id);
        let fraction = f64::from(sampled.weight) / SAMPLE_SIZE as f64;
        if current_version > state.flushed_version
            || is_current_entry(sampled.entry, current_version, || sampled.is_free_record)
        {
            fractions.live += fraction;
            fractions.free += fraction * f64::from(sampled.is_free_record);
        }
    }
    fractions
}

fn draw_sample(family_id: FamilyId, file: &Source) -> Box<[SampledEntry]> {
    let describe_entry = |(weight, ordinal)| SampledEntry {
        entry: file.get_entry(ordinal),
        weight: weight as u16,
        is_free_record: is_free_record(family_id, file, ordinal),
    };
    draw_ordinals(file)
        .into_iter()
        .dedup_with_count()
        .map(describe_entry)
        .collect()
}

/// Returns [`SAMPLE_SIZE`] ascending ordinals. The entries of attribute and vector indexes have equal sizes.
fn draw_ordinals(file: &Source) -> Vec<u32> {
    let entry_count = file.get_entry_count();
    match file {
        _ if entry_count == 0 => Vec::new(),
        Source::Stored(source) => {
            let total_bytes = measure_entries_through(source, entry_count - 1);
            draw_offsets(total_bytes)
                .map(|offset| find_stored_entry(source, offset))
                .collect()
        }
        Source::Text(source) => {
            let measure_entry = |ordinal| {
                ENTRY_OVERHEAD_BYTES + TOKEN_BYTES * u64::from(source.estimate_token_count(ordinal))
            };
            let mut offsets = draw_offsets((0..entry_count).map(measure_entry).sum()).peekable();
            let mut ordinals = Vec::new();
            let mut end_offset = 0;
            for ordinal in 0..entry_count {
                end_offset += measure_entry(ordinal);
                while offsets.next_if(|&offset| offset < end_offset).is_some() {
                    ordinals.push(ordinal);
                }
            }
            ordinals
        }
        _ => draw_offsets(entry_count.into())
            .map(|offset| offset as u32)
            .collect(),
    }
}

/// Returns an offset in each of [`SAMPLE_SIZE`] equal parts of `0..length`. Equal steps would miss periodic patterns.
fn draw_offsets(length: u64) -> impl Iterator<Item = u64> {
    (0..SAMPLE_SIZE).map(move |part| {
        let random = xxhash_rust::xxh3::xxh3_64_with_seed(&part.to_le_bytes(), length);
        (part * length + random % length) / SAMPLE_SIZE
    })
}

/// The payloads of a file are consecutive.
fn measure_entries_through(file: &StoredSource, ordinal: u32) -> u64 {
    let start_address = file.get_payload(0).as_ptr().addr();
    let end_address = file.get_payload(ordinal).as_ptr_range().end.addr();
    end_address.saturating_sub(start_address) as u64
        + (u64::from(ordinal) + 1) * ENTRY_OVERHEAD_BYTES
}

fn find_stored_entry(file: &StoredSource, offset: u64) -> u32 {
    let mut first = 0;
    let mut last = file.get_entry_count() - 1;
    while first < last {
        let middle = first.midpoint(last);
        if measure_entries_through(file, middle) <= offset {
            first = middle + 1;
        } else {
            last = middle;
        }
    }
    first
}
