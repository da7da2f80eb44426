//! The exact token count of each live entry. A segment stores only rounded ones, so they are summed from its postings.

use super::TextSegment;
use super::renumbering::Renumbering;
use crate::bm25::decode_norm;
use crate::postings::{BATCH_CAPACITY, Cursor};

/// Omits the entries with initial marks, so that each child of a split holds only its own part of a shared file.
pub struct EntryLengths {
    renumbering: Renumbering,
    /// By renumbered ordinal, followed by one element that receives the tokens of the omitted entries.
    token_counts: Vec<u32>,
}

impl TextSegment {
    /// Makes [`Self::get_token_count`] exact for the entries of `live_bitmap`. Reads all postings, unless no norm is rounded.
    pub(crate) fn load_token_counts(&self, live_bitmap: &[u64]) {
        let totals = self.get_totals();
        let live_count: u32 = live_bitmap.iter().map(|word| word.count_ones()).sum();
        if live_count > 0 && totals.token_count != totals.rounded_token_count {
            self.lengths
                .get_or_init(|| self.sum_frequencies(live_bitmap, live_count));
        }
    }

    fn sum_frequencies(&self, live_bitmap: &[u64], live_count: u32) -> EntryLengths {
        let renumbering = Renumbering::new(live_bitmap, self.get_entry_count(), 0);
        let mut token_counts = vec![0u32; live_count as usize + 1];
        let mut ordinals = [0; BATCH_CAPACITY];
        for (_, postings) in self.list_terms() {
            self.verifier.verify_bytes(postings.get_bytes());
            let mut cursor = Cursor::new(&postings);
            let mut frequencies = postings.list_frequencies();
            while let length @ 1.. = cursor.read_ordinals(&mut ordinals) {
                renumbering.map_ordinals(&mut ordinals[..length]);
                for (&index, frequency) in ordinals[..length].iter().zip(&mut frequencies) {
                    let token_count = &mut token_counts[index.min(live_count) as usize];
                    *token_count = token_count.wrapping_add(frequency);
                }
            }
        }
        EntryLengths {
            renumbering,
            token_counts,
        }
    }

    /// Returns the number of tokens of an entry. It is rounded down if the entry has an initial mark.
    #[inline]
    pub(crate) fn get_token_count(&self, ordinal: u32) -> u32 {
        if let Some(lengths) = self.lengths.get()
            && let (true, index) = lengths.renumbering.map_ordinal(ordinal)
        {
            return lengths.token_counts[index as usize];
        }
        decode_norm(self.get_norm(ordinal))
    }
}
