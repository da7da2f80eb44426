//! The number of occurrences of a term or a prefix in the live entries.

use freshdex_core::{Result, RowId};

use super::TextSearcher;
use super::scan::MATCH_WORK;
use super::transcoder::ListUsage;
use crate::TextSource;
use crate::postings::{Cursor, Postings};
use crate::vocabulary::{PrefixAutomaton, Vocabulary};

impl TextSearcher<'_> {
    /// `document_count` is the result of [`Self::count_documents`].
    pub fn count_occurrences(&self, token: &str, document_count: u64) -> Result<u64> {
        let usage = ListUsage {
            needs_positions: true,
            requires_all_terms: false,
        };
        let (lists, _) = self.find_lists(&[token], usage)?;
        if lists
            .postings
            .iter()
            .flatten()
            .all(Postings::has_single_occurrences)
        {
            return Ok(document_count);
        }
        let mut occurrence_count = 0;
        for (view, postings) in self.views.iter().zip(&lists.postings) {
            let Some(postings) = postings else { continue };
            for (index, ordinal) in Cursor::new(postings).enumerate() {
                if ordinal >= view.visible_count {
                    break;
                }
                self.budget.charge_work(MATCH_WORK)?;
                if view.is_entry_live(ordinal, &*self.is_live) {
                    let norm = view.source.get_norm(ordinal);
                    occurrence_count += u64::from(postings.get_frequency(
                        index,
                        norm,
                        view.impact_scale,
                        &self.budget,
                    ));
                }
            }
        }
        Ok(occurrence_count)
    }

    /// Returns the row of each live entry that has tokens with one of `prefixes`, and their number, which saturates.
    pub fn count_prefix_occurrences(&self, prefixes: &[String]) -> Result<Vec<(RowId, u16)>> {
        let budget = &self.budget;
        let (mut rows, mut occurrences) = (Vec::new(), Vec::new());
        for view in &self.views {
            budget.charge_work(view.visible_count as usize / 8)?;
            let mut counts = vec![0u16; view.visible_count as usize];
            let mut add_occurrences = |ordinal: u32, added_count: u32| {
                if let Some(count) = counts.get_mut(ordinal as usize) {
                    *count = count.saturating_add(added_count.try_into().unwrap_or(u16::MAX));
                }
            };
            for prefix in prefixes.iter().map(String::as_bytes) {
                match view.source {
                    TextSource::Memtable(memtable) => {
                        let sources = self.views.iter().map(|view| view.source);
                        let vocabulary =
                            Vocabulary::load_terms(sources, TextSource::is_memtable, budget)?;
                        vocabulary.visit_accepted_terms(
                            PrefixAutomaton(prefix),
                            budget,
                            |matches| {
                                for list in matches
                                    .drain(..)
                                    .filter_map(|(term, ())| memtable.find_list(&term))
                                {
                                    let charge_work = |work| budget.charge_work(work);
                                    memtable.read_occurrences(
                                        list,
                                        view.visible_count,
                                        &mut occurrences,
                                        charge_work,
                                    )?;
                                    (occurrences.iter()).for_each(|occurrence| {
                                        add_occurrences(occurrence.ordinal, 1)
                                    });
                                }
                                Ok(())
                            },
                        )?;
                    }
                    TextSource::Segment(segment) => {
                        for postings in segment.find_prefix_postings(prefix, |_| true) {
                            for (index, ordinal) in Cursor::new(&postings).enumerate() {
                                budget.charge_work(MATCH_WORK)?;
                                let norm = view.source.get_norm(ordinal);
                                add_occurrences(
                                    ordinal,
                                    postings.get_frequency(index, norm, view.impact_scale, budget),
                                );
                            }
                        }
                    }
                }
            }
            for (ordinal, count) in (0..).zip(counts).filter(|&(_, count)| count > 0) {
                budget.charge_work(MATCH_WORK)?;
                if view.is_entry_live(ordinal, &*self.is_live) {
                    rows.push((view.get_row_id(ordinal), count));
                }
            }
        }
        Ok(rows)
    }
}
