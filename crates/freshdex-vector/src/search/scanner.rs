//! One round of a search: a key for every entry of some cells, in every source of one quantizer.
//!
//! A cell of a source is a few cache lines at a random address, so each step first prefetches for all cells and then
//! reads them. Records that are not stored in blocks are gathered into blocks, so that one kernel scans everything.

use std::collections::HashSet;
use std::ops::Range;

use foldhash::fast::FixedState;

use super::Candidate;
use crate::kernels::factors::unpack_scale;
use crate::kernels::scan::{LookupTables, RangeScan};
use crate::kernels::select::clamp_key;
use crate::kernels::{LANE_COUNT, Lanes, prefetch_bytes};
use crate::quantizer::CellProbe;
use crate::segment::read_words;
use crate::{VectorSegment, VectorSource};

/// Where a key came from.
#[derive(Clone, Copy)]
struct Origin {
    source_index: u32,
    position: u32,
    /// The index of the cell among those of its round.
    probe_index: u32,
}

pub struct Scanner<'a> {
    sources: &'a [&'a VectorSource],
    lookup_tables: LookupTables,
    /// The keys of the stored blocks, then those of the gathered records.
    pub keys: Vec<Lanes>,
    ranges: Vec<RangeScan<'a>>,
    /// For each range, the index of its first key and the origin of that key.
    range_origins: Vec<(u32, Origin)>,
    /// The number of keys of stored blocks.
    block_key_count: u32,
    /// Grows while it is gathered, as each memtable node adds its successor.
    record_origins: Vec<Origin>,
    gathered_blocks: Vec<Lanes>,
    /// With their keys.
    candidate_origins: Vec<(f32, Origin)>,
    /// The source index in the high half, and the ordinal.
    resolved_entries: HashSet<u64, FixedState>,
}

impl<'a> Scanner<'a> {
    /// `sources` share one quantizer.
    pub fn new(
        sources: &'a [&'a VectorSource],
        lookup_tables: LookupTables,
        expected_candidate_count: usize,
    ) -> Self {
        Self {
            sources,
            lookup_tables,
            keys: Vec::new(),
            ranges: Vec::with_capacity(128),
            range_origins: Vec::with_capacity(128),
            block_key_count: 0,
            record_origins: Vec::with_capacity(256),
            gathered_blocks: Vec::new(),
            candidate_origins: Vec::with_capacity(32),
            resolved_entries: HashSet::with_capacity_and_hasher(
                expected_candidate_count,
                FixedState::default(),
            ),
        }
    }

    /// Replaces `keys` with those of the entries in the cells of `probes`.
    pub fn scan_cells(&mut self, probes: &[CellProbe]) {
        self.locate_records(probes);
        // Growing the buffer would copy the keys of the last round.
        let min_capacity =
            (self.block_key_count as usize + 2 * self.record_origins.len()) / LANE_COUNT;
        if self.keys.capacity() < min_capacity {
            self.keys = Vec::with_capacity(2 * min_capacity);
        }
        self.keys.clear();
        self.lookup_tables.scan_ranges(&self.ranges, &mut self.keys);
        let word_count = self.sources[0].get_quantizer().get_record_word_count();
        self.gather_records(word_count);
        let padding = [
            0,
            (self.record_origins.len().wrapping_neg() % LANE_COUNT) as u8,
        ];
        let gathered_range = RangeScan {
            blocks: bytemuck::cast_slice(&self.gathered_blocks),
            base: 0.0,
            margin: 0.0,
            padding,
        };
        self.lookup_tables
            .scan_ranges(&[gathered_range], &mut self.keys);

        // The lanes of a gathered block come from different cells, so the terms of a cell are added per key.
        let gathered_keys = self.keys[self.block_key_count as usize / LANE_COUNT..].iter_mut();
        let blocks = self
            .gathered_blocks
            .chunks_exact(word_count)
            .zip(self.record_origins.chunks(LANE_COUNT));
        for (keys, (block, origins)) in gathered_keys.zip(blocks) {
            for ((key, factors), origin) in
                keys.0.iter_mut().zip(&block[word_count - 1].0).zip(origins)
            {
                let probe = &probes[origin.probe_index as usize];
                *key =
                    clamp_key(*key + (probe.base - unpack_scale(factors.to_bits()) * probe.margin));
            }
        }
    }

    /// Replaces `candidates` with the entries of `keys`, which ascend by index, except those that an earlier call
    /// returned through their other record. `get_rank` converts the index of a probe to its rank.
    pub fn resolve_entries(
        &mut self,
        keys: &[(f32, u32)],
        get_rank: impl Fn(usize) -> u32,
        candidates: &mut Vec<Candidate>,
    ) {
        self.locate_keys(keys);
        let get_source = |origin: &Origin| self.sources[origin.source_index as usize];
        let origins = &mut self.candidate_origins;
        origins
            .iter()
            .for_each(|(_, origin)| get_source(origin).prefetch_ordinal(origin.position));
        self.resolved_entries.reserve(origins.len());
        origins.retain_mut(|(_, origin)| {
            // The position holds the ordinal from here on.
            origin.position = get_source(origin).get_ordinal(origin.position);
            get_source(origin).prefetch_entry(origin.position);
            self.resolved_entries
                .insert(u64::from(origin.source_index) << 32 | u64::from(origin.position))
        });
        candidates.clear();
        candidates.extend(origins.iter().map(|(key, origin)| Candidate {
            key: *key,
            entry: get_source(origin).get_entry(origin.position),
            probe_rank: get_rank(origin.probe_index as usize),
        }));
    }

    /// Replaces `candidate_origins` with those of `keys`, which ascend by index.
    fn locate_keys(&mut self, keys: &[(f32, u32)]) {
        let first_index = keys.first().map_or(0, |(_, key_index)| *key_index);
        let mut range_count = self
            .range_origins
            .partition_point(|(start, _)| *start <= first_index);
        self.candidate_origins.clear();
        self.candidate_origins
            .extend(keys.iter().map(|&(key, key_index)| {
                if let Some(record_index) = key_index.checked_sub(self.block_key_count) {
                    return (key, self.record_origins[record_index as usize]);
                }
                while self
                    .range_origins
                    .get(range_count)
                    .is_some_and(|(start, _)| *start <= key_index)
                {
                    range_count += 1;
                }
                let (start, origin) = self.range_origins[range_count - 1];
                (
                    key,
                    Origin {
                        position: origin.position + key_index - start,
                        ..origin
                    },
                )
            }));
    }

    fn locate_records(&mut self, probes: &[CellProbe]) {
        self.ranges.clear();
        self.range_origins.clear();
        self.block_key_count = 0;
        self.record_origins.clear();
        for source in self.sources {
            match source {
                VectorSource::Memtable(memtable) => probes
                    .iter()
                    .for_each(|probe| memtable.prefetch_cell(probe.cell)),
                VectorSource::Segment(segment) => probes
                    .iter()
                    .for_each(|probe| segment.prefetch_cell(probe.cell)),
            }
        }
        for (source_index, source) in (0..).zip(self.sources) {
            for (probe_index, probe) in (0..).zip(probes) {
                let create_origin = |position| Origin {
                    source_index,
                    position,
                    probe_index,
                };
                match source {
                    VectorSource::Memtable(memtable) => {
                        if let Some(position) = memtable.get_first_position(probe.cell) {
                            memtable.prefetch_node(position);
                            self.record_origins.push(create_origin(position));
                        }
                    }
                    VectorSource::Segment(segment) => {
                        let positions = segment.get_cell_range(probe.cell);
                        if positions.is_empty() {
                            continue;
                        } else if segment.is_blocked() {
                            self.add_range(segment, positions, probe, create_origin);
                        } else {
                            prefetch_bytes(segment.get_record_bytes(positions.clone()));
                            self.record_origins.extend(positions.map(create_origin));
                        }
                    }
                }
            }
        }
    }

    fn add_range(
        &mut self,
        segment: &'a VectorSegment,
        positions: Range<u32>,
        probe: &CellProbe,
        create_origin: impl Fn(u32) -> Origin,
    ) {
        const WIDTH: u32 = LANE_COUNT as u32;
        let (start, end) = (
            positions.start / WIDTH * WIDTH,
            positions.end.next_multiple_of(WIDTH),
        );
        let padding = [(positions.start - start) as u8, (end - positions.end) as u8];
        self.ranges.push(RangeScan {
            blocks: segment.get_record_bytes(start..end),
            base: probe.base,
            margin: probe.margin,
            padding,
        });
        self.range_origins
            .push((self.block_key_count, create_origin(start)));
        self.block_key_count += end - start;
    }

    /// Copies the records of `record_origins` into blocks.
    /// The lists of a memtable are followed breadth first, so that their cache misses overlap.
    fn gather_records(&mut self, word_count: usize) {
        self.gathered_blocks.clear();
        let mut index = 0;
        while let Some(&origin) = self.record_origins.get(index) {
            let (block_start, lane) = (index / LANE_COUNT * word_count, index % LANE_COUNT);
            if lane == 0 {
                self.gathered_blocks
                    .resize(block_start + word_count, Lanes::ZERO);
            }
            let block = &mut self.gathered_blocks[block_start..];
            match self.sources[origin.source_index as usize] {
                VectorSource::Memtable(memtable) => {
                    if let Some(position) = memtable.get_next_position(origin.position) {
                        memtable.prefetch_node(position);
                        self.record_origins.push(Origin { position, ..origin });
                    }
                    write_lane(block, lane, memtable.read_record(origin.position));
                }
                VectorSource::Segment(segment) => {
                    write_lane(
                        block,
                        lane,
                        read_words(segment.get_record_bytes(origin.position..origin.position + 1)),
                    );
                }
            }
            index += 1;
        }
    }
}

fn write_lane(block: &mut [Lanes], lane: usize, record: impl Iterator<Item = u32>) {
    block
        .iter_mut()
        .zip(record)
        .for_each(|(lanes, word)| lanes.0[lane] = f32::from_bits(word));
}
