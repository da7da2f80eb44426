//! Lists the best entries of a `completion` field that a row has: from each zone's index, and from the column for the
//! rows that it lacks.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use freshdex_core::value::completion::CompletionEntry;
use freshdex_core::{Result, RowId};
use freshdex_shard::ZONE_ROW_COUNT;

use super::matcher::KeyMatcher;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::attribute::Attribute;
use crate::row_set::RowSet;
use crate::zone::{CompletionOrder, OPEN_NANOS, ZoneReader};

/// Estimated cost of testing one entry of an index, one value of the column, and one row of an entry.
const ENTRY_NANOS: u64 = 200;
const VALUE_NANOS: u64 = 60;
const ROW_NANOS: u64 = 20;

#[derive(Clone, Copy)]
pub(super) struct EntrySelection<'s, 'a> {
    pub matchers: &'s [KeyMatcher<'a>],
    /// Adds to that of a matcher.
    pub boost: f32,
    /// A condition on an entry's own contexts. It fails without any.
    pub has_context: Option<&'s dyn Fn(CompletionEntry<'a>) -> bool>,
    pub row_filter: &'s Filter<'a>,
}

/// The bits of the score, the input and the keyword.
type EntryRank<'a> = (Reverse<u32>, &'a str, &'a str);

pub(super) struct BestEntries<'s, 'a> {
    context: SearchContext<'a>,
    attribute: Attribute<'a>,
    selection: EntrySelection<'s, 'a>,
    entry_limit: usize,
    /// An entry keeps this many of its lowest rows.
    row_limit: usize,
    entries: RefCell<BTreeMap<EntryRank<'a>, (CompletionEntry<'a>, Vec<RowId>)>>,
}

/// A `boost` of 0 leaves the weight as it is.
fn compute_score(weight: f32, boost: f32) -> f32 {
    if boost == 0.0 {
        weight
    } else {
        weight.max(1.0) * boost
    }
}

impl<'s, 'a> BestEntries<'s, 'a> {
    pub fn new(
        context: SearchContext<'a>,
        attribute: Attribute<'a>,
        selection: EntrySelection<'s, 'a>,
        entry_limit: usize,
        row_limit: usize,
    ) -> Self {
        Self {
            context,
            attribute,
            selection,
            entry_limit,
            row_limit,
            entries: RefCell::default(),
        }
    }

    /// Returns the score and the rows of each entry, from the best one on.
    pub fn list_entries(self) -> Result<Vec<(f32, CompletionEntry<'a>, Vec<RowId>)>> {
        let mut reader = ZoneReader::<CompletionOrder>::new();
        for zone_number in 0..self.context.count_zones() {
            self.context.budget.charge_work(2 * OPEN_NANOS)?;
            reader.open_zone(self.context, &self.attribute, zone_number);
            if let Some(index) = reader
                .get_content()
                .filter(|index| index.has_contexts || self.selection.has_context.is_none())
            {
                self.search_index(index, &reader, zone_number * ZONE_ROW_COUNT as u32)?;
            }
            let value_count = self.scan_rows(reader.list_unindexed_rows(self.context))?;
            reader.add_waste(&self.attribute, value_count * VALUE_NANOS);
        }
        let entries = self.entries.into_inner().into_iter();
        Ok(entries
            .map(|((Reverse(bits), ..), (entry, row_ids))| (f32::from_bits(bits), entry, row_ids))
            .collect())
    }

    /// Returns the rank that a further entry has to precede or equal.
    fn find_threshold(&self) -> Option<EntryRank<'a>> {
        let entries = self.entries.borrow();
        entries
            .keys()
            .next_back()
            .copied()
            .filter(|_| entries.len() >= self.entry_limit)
    }

    fn is_competitive(&self, score: f32) -> bool {
        self.find_threshold()
            .is_none_or(|(Reverse(bits), ..)| score.to_bits() >= bits)
    }

    /// `row_ids` ascend. Returns false if the entry is not competitive.
    fn offer_entry(
        &self,
        keyword: &'a str,
        entry: CompletionEntry<'a>,
        score: f32,
        row_ids: impl Iterator<Item = RowId>,
    ) -> bool {
        let rank = (Reverse(score.to_bits()), entry.input, keyword);
        if self
            .find_threshold()
            .is_some_and(|threshold| rank > threshold)
        {
            return false;
        } else if self
            .selection
            .has_context
            .is_some_and(|has_context| !has_context(entry))
        {
            return true;
        }
        let budget = self.context.budget;
        let row_ids = row_ids.take_while(|_| budget.charge_work(ROW_NANOS).is_ok());
        let mut row_ids = row_ids
            .filter(|&row_id| self.selection.row_filter.matches_row(row_id))
            .take(self.row_limit)
            .peekable();
        if row_ids.peek().is_some() {
            let mut entries = self.entries.borrow_mut();
            let (_, best_rows) = entries.entry(rank).or_insert((entry, Vec::new()));
            best_rows.extend(row_ids);
            best_rows.sort();
            best_rows.dedup();
            best_rows.truncate(self.row_limit);
            if entries.len() > self.entry_limit {
                entries.pop_last();
            }
        }
        true
    }

    fn search_index(
        &self,
        index: &CompletionOrder,
        reader: &ZoneReader<CompletionOrder>,
        first_row: RowId,
    ) -> Result<()> {
        let budget = self.context.budget;
        let [min_weight, max_weight] = index.get_weight_bounds();
        // A boost of 0 scores as one of 1 does, or lower.
        let is_competitive = |boost: f32| {
            self.is_competitive(compute_score(
                max_weight,
                (boost + self.selection.boost).max(1.0),
            ))
        };
        for matcher in self.selection.matchers {
            matcher.visit_ranges(index, budget, is_competitive, |range, boost| {
                let boost = boost + self.selection.boost;
                index.visit_best_entries(range, |indexed, key| {
                    let score = compute_score(indexed.weight, boost);
                    if !self.is_competitive(score) || budget.charge_work(ENTRY_NANOS).is_err() {
                        return ControlFlow::Break(());
                    }
                    let offsets = index
                        .get_rows(indexed)
                        .iter()
                        .filter(|&&offset| !reader.is_stale_row(offset));
                    let mut row_ids = offsets
                        .map(|&offset| first_row + RowId::from(offset))
                        .peekable();
                    let lower_weight = indexed.weight.next_down().min(indexed.weight - 1.0);
                    // Rounding can give a lower weight with an earlier input the same score.
                    let is_last_weight =
                        indexed.weight == min_weight || compute_score(lower_weight, boost) < score;
                    if row_ids.peek().is_some()
                        && matcher.find_boost(key, budget).is_some()
                        && let Some(keyword) = self.attribute.get_keyword(indexed.keyword_id.into())
                        && let Some(entry) = CompletionEntry::decode_keyword(keyword)
                        && !self.offer_entry(keyword, entry, score, row_ids)
                        && is_last_weight
                    {
                        return ControlFlow::Break(());
                    }
                    ControlFlow::Continue(())
                });
            })?;
        }
        Ok(())
    }

    /// Returns the number of the rows and their values.
    fn scan_rows(&self, row_ids: Vec<RowId>) -> Result<u64> {
        let (attribute, budget) = (self.attribute, self.context.budget);
        let mut item_count = row_ids.len() as u64;
        RowSet::Sparse(row_ids).visit_cell_batches(
            attribute.column,
            budget,
            |row_ids, cells| {
                attribute.prefetch_keywords(cells);
                attribute
                    .column
                    .visit_values(row_ids, cells, |row_id, ids| {
                        item_count += ids.len() as u64;
                        let keywords = ids.iter().filter_map(|&id| attribute.get_keyword(id));
                        for keyword in
                            keywords.take_while(|_| budget.charge_work(VALUE_NANOS).is_ok())
                        {
                            let Some(entry) = CompletionEntry::decode_keyword(keyword) else {
                                continue;
                            };
                            for boost in self.selection.matchers.iter().filter_map(|matcher| {
                                matcher.find_boost(entry.key.as_bytes(), budget)
                            }) {
                                let score = compute_score(
                                    entry.weight as f32,
                                    boost + self.selection.boost,
                                );
                                self.offer_entry(keyword, entry, score, [row_id].into_iter());
                            }
                        }
                    });
            },
        )?;
        Ok(item_count)
    }
}
