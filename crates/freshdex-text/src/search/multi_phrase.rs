//! A phrase with a slop, or with alternative terms at a position.
//!
//! Its frequency can exceed those of its terms, so impacts alone give no bound. The sum of those frequencies does, before any
//! position is read.

use freshdex_core::Result;
use freshdex_core::bitmap::list_set_bits;
use smallvec::SmallVec;

use super::address::SourceBatch;
use super::leads::LeadSink;
use super::query::Matcher;
use super::scan::{Interruption, MatchWriter};
use super::term_query::TermLists;
use super::transcoder::ListUsage;
use super::{Precision, TextQuery, TextSearcher};
use crate::budget::Budget;
use crate::postings::positions::read_positions;
use crate::postings::{BATCH_CAPACITY, Cursor, Hits, PositionReader, Postings, WINDOW_BITS};

/// Marking this many postings in a bitmap costs as much as one probe.
const POSTINGS_PER_PROBE: u64 = 3;

/// One position of the phrase.
#[derive(Default)]
pub(super) struct Slot {
    pub offset: u32,
    /// For each alternative, the index of its list in the first source.
    pub first_lists: Vec<usize>,
    pub posting_count: u64,
    /// Whether another slot has one of its terms.
    pub is_repeated: bool,
}

pub struct MultiPhrase<'a> {
    /// In ascending order of posting count.
    slots: Vec<Slot>,
    lists: TermLists<'a>,
    slop: u32,
    weight: f32,
}

/// The index of an entry in its batch, above a position in it.
pub(super) type Occurrence = u64;

impl<'a> TextSearcher<'a> {
    /// Matches entries that have one token of each element of `positions`, at most `slop` moves from its relative position.
    /// With `last_document_count`, the tokens of the last element score as one term that so many entries have.
    pub fn prepare_multi_phrase(
        self,
        positions: &[(u32, Vec<String>)],
        slop: u32,
        last_document_count: Option<u64>,
    ) -> Result<TextQuery<'a>> {
        let usage = ListUsage {
            needs_positions: true,
            requires_all_terms: positions.iter().all(|(_, tokens)| tokens.len() == 1),
        };
        let tokens = (0..).zip(positions).flat_map(|(slot_index, (_, tokens))| {
            tokens.iter().map(move |token| (slot_index, token.as_str()))
        });
        let (terms, lists) = self.resolve_terms(tokens, usage)?;
        let mut slots = Vec::from_iter(positions.iter().map(|&(offset, _)| Slot {
            offset,
            first_lists: Vec::new(),
            posting_count: 0,
            is_repeated: false,
        }));
        let mut weight =
            last_document_count.map_or(0.0, |count| self.bm25.compute_weight(count).into());
        for term in &terms {
            for &slot_index in &term.positions {
                let slot = &mut slots[slot_index as usize];
                slot.first_lists.push(term.first_list);
                slot.posting_count += term.posting_count;
                slot.is_repeated |= term.positions.len() > 1;
                let is_counted =
                    last_document_count.is_some() && slot_index as usize + 1 == positions.len();
                // As in Lucene, an alternative that no entry has adds nothing.
                if !is_counted && term.weight != self.bm25.compute_weight(0) {
                    weight += f64::from(term.weight);
                }
            }
        }
        slots.sort_by_key(|slot| slot.posting_count);
        Ok(self.build_query(Matcher::MultiPhrase(MultiPhrase {
            slots,
            lists,
            slop,
            weight: weight as f32,
        })))
    }
}

impl<'a> MultiPhrase<'a> {
    pub fn estimate_match_count(&self) -> u64 {
        self.slots.first().map_or(0, |slot| slot.posting_count)
    }

    fn list_postings(
        &self,
        slot: &Slot,
        source_index: usize,
    ) -> impl Iterator<Item = &Postings<'a>> {
        (slot.first_lists.iter())
            .filter_map(move |first| self.lists.postings[first + source_index].as_ref())
    }

    pub fn get_max_score(&self) -> f32 {
        self.weight
    }

    pub fn count_lead_lists(&self) -> usize {
        self.slots.first().map_or(0, |slot| slot.first_lists.len())
    }

    pub fn scan_sources(
        &self,
        searcher: &TextSearcher,
        writer: &mut MatchWriter,
    ) -> Result<(), Interruption> {
        self.visit_candidates(searcher, |batch, hits| {
            let view = &searcher.views[batch.source_index];
            let scores = self.score_candidates(searcher, batch, hits)?;
            for (&ordinal, score) in batch.ordinals.iter().zip(scores) {
                writer.add_match(view, ordinal, score)?;
            }
            writer.flush_block(view)
        })
    }

    /// See [`TextQuery::visit_lead`]. The bounds are the scores.
    pub fn visit_matches(
        &self,
        searcher: &TextSearcher,
        mut threshold: f32,
        sink: &mut LeadSink,
    ) -> Result<()> {
        let result = self.visit_candidates(searcher, |batch, hits| {
            if threshold > 0.0 {
                let bounds = self.compute_bounds(searcher, batch, hits)?;
                let positions = (0..).zip(bounds).filter(|&(_, bound)| bound >= threshold);
                batch.retain_positions(&Vec::from_iter(positions.map(|(position, _)| position)));
            }
            let scores = self.score_candidates(searcher, batch, hits)?;
            threshold = sink(batch.source_index, &batch.ordinals, &scores);
            if threshold > self.weight {
                Err(Interruption::StoppedBySink)
            } else {
                Ok(())
            }
        });
        result.or_else(Interruption::into_result)
    }

    /// Writes the result for each match of `batch` to its index in `scores`. The budget retains a failure.
    pub fn probe_batch(
        &self,
        searcher: &TextSearcher,
        batch: &mut SourceBatch,
        precision: Precision,
        hits: &mut Hits,
        scores: &mut [f32],
    ) {
        let results = self
            .retain_candidates(searcher, self.slots.iter(), batch, hits)
            .and_then(|()| match precision {
                Precision::Bound { .. } => self.compute_bounds(searcher, batch, hits),
                _ => self.score_candidates(searcher, batch, hits),
            });
        for (&index, score) in batch.indexes.iter().zip(results.unwrap_or_default()) {
            scores[index as usize] = score;
        }
    }

    /// Visits the entries that have a term of every slot, in ascending order.
    fn visit_candidates<E: From<freshdex_core::Error>>(
        &self,
        searcher: &TextSearcher,
        mut visit: impl FnMut(&mut SourceBatch, &mut Hits) -> Result<(), E>,
    ) -> Result<(), E> {
        let Some((lead, later_slots)) = self.slots.split_first() else {
            return Ok(());
        };
        let mut batch = SourceBatch {
            is_ascending: true,
            ..SourceBatch::default()
        };
        let mut hits = Box::new(Hits::new());
        for source_index in 0..searcher.views.len() {
            // A slot with many short lists is cheaper to read whole than to probe.
            let is_wide = |slot: &&Slot| {
                slot.first_lists.len() > 1
                    && slot.posting_count
                        < POSTINGS_PER_PROBE * lead.posting_count * slot.first_lists.len() as u64
            };
            let probed_slots = later_slots.iter().filter(|slot| !is_wide(slot));
            let wide_slots = later_slots.iter().filter(is_wide);
            let (mut buffer, mut cursor) = (Vec::new(), None);
            let mut ordinals = match Vec::from_iter(self.list_postings(lead, source_index))[..] {
                [] => continue,
                [postings] if wide_slots.clone().count() == 0 => {
                    cursor = Some(Cursor::new(postings));
                    &[]
                }
                _ => {
                    let mut bitmap = self.mark_slot(searcher, lead, source_index)?;
                    for slot in wide_slots {
                        let words = self.mark_slot(searcher, slot, source_index)?;
                        bitmap
                            .iter_mut()
                            .zip(words)
                            .for_each(|(word, other)| *word &= other);
                    }
                    list_set_bits(0, &bitmap, &mut buffer)
                }
            };
            loop {
                batch.source_index = source_index;
                batch.ordinals.clear();
                if let Some(cursor) = &mut cursor {
                    let mut chunk = [0; BATCH_CAPACITY];
                    let length = cursor.read_ordinals(&mut chunk);
                    batch.ordinals.extend_from_slice(&chunk[..length]);
                } else {
                    batch
                        .ordinals
                        .extend_from_slice(&ordinals[..ordinals.len().min(BATCH_CAPACITY)]);
                    ordinals = &ordinals[batch.ordinals.len()..];
                }
                if batch.ordinals.is_empty() {
                    break;
                }
                batch.indexes.resize(batch.ordinals.len(), 0);
                self.retain_candidates(searcher, probed_slots.clone(), &mut batch, &mut hits)?;
                if !batch.ordinals.is_empty() {
                    visit(&mut batch, &mut hits)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the bitmap of the entries with a term of `slot`.
    fn mark_slot(
        &self,
        searcher: &TextSearcher,
        slot: &Slot,
        source_index: usize,
    ) -> Result<Vec<u64>> {
        let entry_count = searcher.views[source_index].visible_count as usize;
        let mut bitmap = vec![0; entry_count.div_ceil(64)];
        searcher.budget.charge_work(bitmap.len() / 8)?;
        for postings in self.list_postings(slot, source_index) {
            postings.mark_ordinals(0..entry_count.div_ceil(1 << WINDOW_BITS), &mut bitmap);
            searcher.budget.charge_work(postings.get_posting_count())?;
        }
        Ok(bitmap)
    }

    /// Keeps the entries that have a term of each of `slots`.
    fn retain_candidates<'s>(
        &self,
        searcher: &TextSearcher,
        slots: impl Iterator<Item = &'s Slot>,
        batch: &mut SourceBatch,
        hits: &mut Hits,
    ) -> Result<()> {
        let mut positions = Vec::new();
        for slot in slots {
            let mut is_present = [0u64; BATCH_CAPACITY / 64];
            for postings in self.list_postings(slot, batch.source_index) {
                searcher.budget.charge_work(1 + batch.ordinals.len())?;
                batch.find_postings(postings, hits);
                for &position in hits.get_probe_indexes() {
                    is_present[position as usize / 64] |= 1 << (position % 64);
                }
            }
            batch.retain_positions(list_set_bits(0, &is_present, &mut positions));
            if batch.ordinals.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Returns a bound for each candidate. Every match but the last one advances a slot to another occurrence.
    fn compute_bounds(
        &self,
        searcher: &TextSearcher,
        batch: &SourceBatch,
        hits: &mut Hits,
    ) -> Result<Vec<f32>> {
        let (view, budget) = (&searcher.views[batch.source_index], &searcher.budget);
        view.source.prefetch_entries(&batch.ordinals);
        let norms = Vec::from_iter(
            batch
                .ordinals
                .iter()
                .map(|&ordinal| view.source.get_norm(ordinal)),
        );
        // The highest number of matches, and of those without a move, which each need another occurrence of every slot.
        let mut match_counts = vec![(1.0, f32::MAX); norms.len()];
        let mut frequencies = vec![0.0; norms.len()];
        for slot in &self.slots {
            for postings in self.list_postings(slot, batch.source_index) {
                budget.charge_work(1 + norms.len())?;
                batch.find_postings(postings, hits);
                for (&position, &index) in hits
                    .get_probe_indexes()
                    .iter()
                    .zip(hits.get_posting_indexes())
                {
                    let norm = norms[position as usize];
                    frequencies[position as usize] +=
                        postings.get_frequency(index as usize, norm, view.impact_scale, budget)
                            as f32;
                    budget.check_never_cancelled()?;
                }
            }
            for ((count, exact_count), frequency) in match_counts.iter_mut().zip(&mut frequencies) {
                *count += *frequency - 1.0;
                *exact_count = exact_count.min(std::mem::take(frequency));
            }
        }
        let compute_bound = |((count, exact_count), norm): ((f32, f32), u8)| {
            // A match with a move counts at most half.
            let frequency = if self.slop > 0 {
                count.midpoint(exact_count)
            } else {
                count
            };
            searcher
                .bm25
                .compute_fractional_score(self.weight, frequency, norm)
        };
        Ok(match_counts
            .into_iter()
            .zip(norms)
            .map(compute_bound)
            .collect())
    }

    /// Keeps the matches among the candidates of `batch`, and returns their scores.
    fn score_candidates(
        &self,
        searcher: &TextSearcher,
        batch: &mut SourceBatch,
        hits: &mut Hits,
    ) -> Result<Vec<f32>> {
        let budget = &searcher.budget;
        let (source_index, ordinals) = (batch.source_index, &batch.ordinals);
        let source = searcher.views[source_index].source;
        source.prefetch_entries(ordinals);
        let mut occurrences = SmallVec::<[Vec<Occurrence>; 4]>::new();
        for slot in &self.slots {
            let mut list = Vec::with_capacity(2 * ordinals.len());
            for postings in self.list_postings(slot, source_index) {
                budget.charge_work(1 + ordinals.len())?;
                batch.find_postings(postings, hits);
                let mut reader = PositionReader::new(postings, budget);
                for &posting_index in hits.get_posting_indexes() {
                    reader.prefetch_posting(posting_index as usize);
                }
                for (&index, &posting_index) in hits
                    .get_probe_indexes()
                    .iter()
                    .zip(hits.get_posting_indexes())
                {
                    let frequency = read_positions(
                        &mut reader.seek_posting(posting_index as usize),
                        |position| list.push(u64::from(index) << 32 | u64::from(position)),
                    );
                    budget.charge_work(frequency as usize)?;
                }
            }
            if slot.first_lists.len() > 1 {
                list.sort_unstable();
            }
            if self.slop > 0 {
                list.dedup();
            }
            occurrences.push(list);
        }
        let mut remainders: SmallVec<[_; 4]> = occurrences.iter().map(Vec::as_slice).collect();
        let mut cursors = Vec::with_capacity(self.slots.len());
        let (mut positions, mut scores) = (Vec::new(), Vec::new());
        for (index, &ordinal) in (0..).zip(ordinals) {
            cursors.clear();
            for (slot, remainder) in self.slots.iter().zip(&mut remainders) {
                let count = remainder
                    .iter()
                    .take_while(|&&occurrence| occurrence >> 32 == index)
                    .count();
                let occurrences;
                (occurrences, *remainder) = remainder.split_at(count);
                cursors.push(SlotCursor { slot, occurrences });
            }
            let frequency = match self.slop {
                slop if cursors
                    .iter()
                    .all(|cursor| cursor.occurrences.len() == 1 && !cursor.slot.is_repeated) =>
                {
                    let starts = cursors.iter().map(SlotCursor::get_start);
                    let move_count =
                        starts.clone().fold(i64::MIN, i64::max) - starts.fold(i64::MAX, i64::min);
                    f32::from(move_count <= slop.into()) / (1.0 + move_count as f32)
                }
                0 => count_exact_matches(&mut cursors) as f32,
                slop => compute_frequency(&mut cursors, slop.into(), budget),
            };
            budget.check_never_cancelled()?;
            if frequency > 0.0 {
                let norm = source.get_norm(ordinal);
                positions.push(index as u32);
                scores.push(
                    searcher
                        .bm25
                        .compute_fractional_score(self.weight, frequency, norm),
                );
            }
        }
        batch.retain_positions(&positions);
        Ok(scores)
    }
}

/// The remaining occurrences of one slot in one entry.
pub(super) struct SlotCursor<'s> {
    pub slot: &'s Slot,
    pub occurrences: &'s [Occurrence],
}

impl SlotCursor<'_> {
    /// Returns the position at which the current occurrence lets the phrase start.
    fn get_start(&self) -> i64 {
        i64::from(self.occurrences[0] as u32) - i64::from(self.slot.offset)
    }

    /// Returns false if no occurrence is left.
    fn skip_occurrence(&mut self) -> bool {
        self.occurrences = &self.occurrences[1..];
        !self.occurrences.is_empty()
    }
}

/// While cursor `index` shares its occurrence with another slot, advances the later slot. Returns false at the end of one.
fn resolve_collisions(cursors: &mut [SlotCursor], mut index: usize, budget: &Budget) -> bool {
    while cursors[index].slot.is_repeated {
        let SlotCursor { slot, occurrences } = cursors[index];
        let Some(other_index) = cursors.iter().position(|other| {
            other.slot.is_repeated
                && other.slot.offset != slot.offset
                && other.occurrences[0] == occurrences[0]
        }) else {
            break;
        };
        if cursors[other_index].slot.offset > slot.offset {
            index = other_index;
        }
        if !cursors[index].skip_occurrence() || budget.charge_work(cursors.len()).is_err() {
            return false;
        }
    }
    true
}

/// As in Lucene, a match counts once for each token of the first slot that its position has.
pub(super) fn count_exact_matches(cursors: &mut [SlotCursor]) -> usize {
    cursors.sort_unstable_by_key(|cursor| cursor.slot.offset);
    let [first, others @ ..] = cursors else {
        return 0;
    };
    let mut match_count = 0;
    while !first.occurrences.is_empty() {
        let start = first.get_start();
        match_count += usize::from(others.iter_mut().all(|cursor| {
            while !cursor.occurrences.is_empty() && cursor.get_start() < start {
                cursor.skip_occurrence();
            }
            !cursor.occurrences.is_empty() && cursor.get_start() == start
        }));
        first.skip_occurrence();
    }
    match_count
}

/// Sums `1 / (1 + moves)` over the locally closest matches that need at most `slop` moves, as Lucene does.
pub(super) fn compute_frequency(cursors: &mut [SlotCursor], slop: i64, budget: &Budget) -> f32 {
    let mut has_next = cursors.iter().all(|cursor| !cursor.occurrences.is_empty())
        && (0..cursors.len()).all(|index| resolve_collisions(cursors, index, budget));
    let mut frequency = 0.0;
    while has_next {
        let get_order = |&index: &usize| (cursors[index].get_start(), cursors[index].slot.offset);
        let Some(first) = (0..cursors.len()).min_by_key(get_order) else {
            break;
        };
        let other_indexes = (0..cursors.len()).filter(|&index| index != first);
        let second_start = other_indexes.map(|index| cursors[index].get_start()).min();
        let mut move_count = i64::MAX;
        loop {
            let last_start = cursors
                .iter()
                .map(SlotCursor::get_start)
                .fold(i64::MIN, i64::max);
            move_count = move_count.min(last_start - cursors[first].get_start());
            has_next = cursors[first].skip_occurrence()
                && resolve_collisions(cursors, first, budget)
                && budget.charge_work(cursors.len()).is_ok();
            if !has_next || Some(cursors[first].get_start()) > second_start {
                break;
            }
        }
        if move_count <= slop {
            frequency += 1.0 / (1.0 + move_count as f32);
        }
    }
    frequency
}
