//! The number of occurrences of a term in the live entries.

use freshdex_core::Result;

use super::TextSearcher;
use super::scan::MATCH_WORK;
use super::transcoder::ListUsage;
use crate::postings::{Cursor, Postings};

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
}
