//! A prefix query. Its matches in a source are a bitmap, which is built on first use, so preparing the query is cheap
//! and its memory does not depend on the number of terms with the prefix.

use std::sync::OnceLock;

use freshdex_core::Result;

use super::view::SourceView;
use crate::TextSource;
use crate::budget::Budget;
use crate::postings::WINDOW_BITS;

/// If a segment has more terms with the prefix, the estimate assumes that all its entries match.
const MAX_ESTIMATED_TERM_COUNT: usize = 256;

pub struct PrefixQuery {
    prefix: Vec<u8>,
    /// An upper bound.
    pub estimated_match_count: u64,
    /// By source.
    matches: Vec<OnceLock<Vec<u64>>>,
}

impl PrefixQuery {
    pub fn new(prefix: &[u8], views: &[SourceView]) -> Self {
        let estimate_matches = |view: &SourceView| {
            if let TextSource::Segment(segment) = view.source {
                let mut counts = segment
                    .find_prefix_postings(prefix)
                    .map(|list| list.get_posting_count() as u64);
                let count = counts.by_ref().take(MAX_ESTIMATED_TERM_COUNT).sum();
                if counts.next().is_none() {
                    return count;
                }
            }
            u64::from(view.visible_count)
        };
        Self {
            prefix: prefix.to_vec(),
            estimated_match_count: views.iter().map(estimate_matches).sum(),
            matches: vec![OnceLock::new(); views.len()],
        }
    }

    /// Returns the bitmap of the matches in `view`, which is source `source_index`. It covers all visible entries.
    pub fn get_matches(
        &self,
        source_index: usize,
        view: &SourceView,
        budget: &Budget,
    ) -> Result<&[u64]> {
        if let Some(bitmap) = self.matches[source_index].get() {
            return Ok(bitmap);
        }
        let entry_count = view.source.get_entry_count() as usize;
        let mut bitmap = vec![0; entry_count.div_ceil(64)];
        match view.source {
            TextSource::Memtable(memtable) => {
                let mut occurrences = Vec::new();
                for (_, list) in memtable.list_terms(&self.prefix) {
                    memtable.read_occurrences(
                        list,
                        view.visible_count,
                        &mut occurrences,
                        |work| budget.charge_work(work),
                    )?;
                    for ordinal in occurrences
                        .iter()
                        .map(|occurrence| occurrence.ordinal as usize)
                    {
                        bitmap[ordinal / 64] |= 1 << (ordinal % 64);
                    }
                }
            }
            TextSource::Segment(segment) => {
                for postings in segment.find_prefix_postings(&self.prefix) {
                    postings.mark_ordinals(0..entry_count.div_ceil(1 << WINDOW_BITS), &mut bitmap);
                    budget.charge_work(postings.get_posting_count())?;
                }
            }
        }
        Ok(self.matches[source_index].get_or_init(|| bitmap))
    }
}
