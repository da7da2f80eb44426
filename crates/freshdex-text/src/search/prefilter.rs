//! Finds the postings of a lead that the next lists share, where that is cheaper than probing each of them.

use std::ops::Range;

use super::batch::Clause;
use crate::postings::{BLOCK_LENGTH, Cursor, ImpactFilter, Selection};

/// The range of blocks that are intersected at once grows between these lengths, while the threshold rises.
const MIN_BLOCK_COUNT: usize = 64;
const MAX_BLOCK_COUNT: usize = 512;
/// Reading this many impacts in order costs as much as finding those of one common entry.
const IMPACTS_PER_MATCH: usize = 400;

pub struct Prefilter {
    /// The blocks of the lead that `masks` covers.
    blocks: Range<usize>,
    /// The number of clauses after the lead that `masks` covers.
    clause_count: usize,
    /// The postings that one of these clauses shares.
    masks: [u64; MAX_BLOCK_COUNT],
    /// Whether the last intersection had so many entries that the next one should read all impacts.
    pub has_many_matches: bool,
}

impl Prefilter {
    pub fn new() -> Self {
        Self {
            blocks: 0..0,
            clause_count: 0,
            masks: [0; MAX_BLOCK_COUNT],
            has_many_matches: false,
        }
    }

    /// Returns which of the postings after `cursor` can match and reach `threshold`, and the work done, in postings.
    /// A scan must call this at the start of its list.
    pub fn select_postings(
        &mut self,
        cursor: &Cursor,
        clauses: &[Clause],
        minimum_match_count: u32,
        threshold: f32,
    ) -> (Selection<'_>, usize) {
        let lead = &clauses[0];
        // The impact that a posting needs if the first `absent_count` clauses after the lead lack it.
        let compute_min_impact = |absent_count: usize| {
            let rest = &clauses[absent_count];
            let can_match = lead.multiplicity + rest.later_match_count >= minimum_match_count;
            can_match.then(|| lead.compute_min_impact(threshold - rest.later_bound))
        };
        let min_impact = lead.compute_min_impact(threshold - lead.later_bound);
        let first_block = cursor.get_index() / BLOCK_LENGTH;
        let mut work = 0;
        if first_block == 0 || first_block >= self.blocks.end {
            let count_selected =
                |impact: Option<u8>| impact.map_or(0, |impact| cursor.count_in_next_block(impact));
            let posting_count = lead.postings.get_posting_count();
            let mut cost = 0;
            self.clause_count = 0;
            self.blocks = 0..0;
            while let Some(clause) = clauses.get(self.clause_count + 1)
                && compute_min_impact(self.clause_count)
                    .is_some_and(|impact| impact <= lead.postings.get_max_impact())
                && let Some(clause_cost) = lead.postings.estimate_intersection_cost(clause.postings)
                && clause_cost < posting_count
            {
                self.clause_count += 1;
                cost = clause_cost;
            }
            let is_cheaper = self.clause_count > 0 && {
                let saved_count = count_selected(Some(min_impact))
                    - count_selected(compute_min_impact(self.clause_count));
                cost * BLOCK_LENGTH < saved_count * posting_count
            };
            if !is_cheaper {
                return (Selection::from_min_impact(min_impact), 0);
            }
            let block_count = first_block.clamp(MIN_BLOCK_COUNT, MAX_BLOCK_COUNT);
            self.blocks = first_block
                ..posting_count
                    .div_ceil(BLOCK_LENGTH)
                    .min(first_block + block_count);
            let masks = &mut self.masks[..self.blocks.len()];
            masks.fill(0);
            let reads_impacts = std::mem::take(&mut self.has_many_matches);
            for clause in &clauses[1..=self.clause_count] {
                let other_bound = lead.later_bound
                    - clause.bound_unit * f32::from(clause.postings.get_max_impact());
                let filter = match reads_impacts {
                    true => ImpactFilter::new(
                        [lead.bound_unit, clause.bound_unit],
                        threshold - other_bound,
                    ),
                    false => ImpactFilter::default(),
                };
                let match_count =
                    lead.postings
                        .mark_common_postings(clause.postings, first_block, filter, masks);
                let total_count = posting_count + clause.postings.get_posting_count();
                let read_count =
                    total_count.min(total_count * masks.len() * BLOCK_LENGTH / posting_count);
                self.has_many_matches |= match_count * IMPACTS_PER_MATCH > read_count;
                work += cost * masks.len() * BLOCK_LENGTH / posting_count;
            }
        }
        let selection = Selection {
            masks: Some(&self.masks[first_block - self.blocks.start..self.blocks.len()]),
            min_marked_impact: min_impact,
            min_impact: compute_min_impact(self.clause_count),
        };
        (selection, work)
    }
}
