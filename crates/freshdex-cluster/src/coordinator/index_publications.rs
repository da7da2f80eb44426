//! The indexes' part of a publication, and its deltas.
//!
//! A delta has every index that changed after a publication which the receiver has reported. It therefore applies to
//! that publication and to every later one, whichever messages were lost.

use freshdex_core::service::IndexId;
use serde::{Deserialize, Serialize};

use super::message::PublicationId;
use crate::catalog::IndexPublication;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexPublications {
    /// In ascending order of ids.
    entries: Vec<Entry>,
    /// The last publication that added or removed an index.
    index_set_id: PublicationId,
    is_delta: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    index_id: IndexId,
    /// The last publication that changed `value`.
    publication_id: PublicationId,
    value: IndexPublication,
}

impl IndexPublications {
    /// `first_id` is a term's first publication, which has no index.
    pub(super) fn new(first_id: PublicationId) -> Self {
        Self {
            index_set_id: first_id,
            ..Self::default()
        }
    }

    fn find_position(&self, index_id: IndexId) -> Option<usize> {
        self.entries
            .binary_search_by_key(&index_id, |entry| entry.index_id)
            .ok()
    }

    pub(crate) fn get(&self, index_id: &IndexId) -> Option<&IndexPublication> {
        Some(&self.entries[self.find_position(*index_id)?].value)
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &IndexPublication> {
        self.entries.iter().map(|entry| &entry.value)
    }

    pub(super) fn has_index_set_changed(&self, known_id: PublicationId) -> bool {
        self.index_set_id > known_id
    }

    pub(super) fn list_changes(
        &self,
        known_id: PublicationId,
    ) -> impl Iterator<Item = (IndexId, &IndexPublication)> {
        let changes = self.list_changed_entries(known_id);
        changes.map(|entry| (entry.index_id, &entry.value))
    }

    fn list_changed_entries(&self, known_id: PublicationId) -> impl Iterator<Item = &Entry> {
        let entries = self.entries.iter();
        entries.filter(move |entry| entry.publication_id > known_id)
    }

    /// Returns the content of the next publication, or `None` if `values` change nothing. Their ids must ascend.
    pub(super) fn create_successor(
        &self,
        publication_id: PublicationId,
        values: impl Iterator<Item = (IndexId, IndexPublication)>,
    ) -> Option<Self> {
        let mut entries = Vec::with_capacity(self.entries.len());
        let mut has_same_ids = true;
        let mut has_same_values = true;
        for (index_id, value) in values {
            let previous = self.entries.get(entries.len());
            let previous = previous.filter(|entry| entry.index_id == index_id);
            let unchanged = previous.filter(|entry| entry.value == value);
            has_same_ids &= previous.is_some();
            has_same_values &= unchanged.is_some();
            entries.push(Entry {
                index_id,
                publication_id: unchanged.map_or(publication_id, |entry| entry.publication_id),
                value,
            });
        }
        has_same_ids &= entries.len() == self.entries.len();
        let index_set_id = match has_same_ids {
            true if has_same_values => return None,
            true => self.index_set_id,
            false => publication_id,
        };
        Some(Self {
            entries,
            index_set_id,
            is_delta: false,
        })
    }

    /// Returns `None` if a receiver that has `known_id` needs all entries.
    pub(super) fn create_delta(&self, known_id: PublicationId) -> Option<Self> {
        let is_known = |entry: &Entry| entry.publication_id <= known_id;
        let is_useful = !self.has_index_set_changed(known_id) && self.entries.iter().any(is_known);
        is_useful.then(|| Self {
            entries: self.list_changed_entries(known_id).copied().collect(),
            index_set_id: self.index_set_id,
            is_delta: true,
        })
    }

    /// Returns `None` if `received` is complete already.
    pub(super) fn apply_delta(&self, received: &Self) -> Option<Self> {
        received.is_delta.then(|| {
            let mut complete = self.clone();
            for entry in &received.entries {
                let position = self
                    .find_position(entry.index_id)
                    .expect("no delta spans a change of the set of indexes");
                complete.entries[position] = *entry;
            }
            complete
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn receiver_has_every_publication_whole_whichever_deltas_and_reports_are_lost() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut values = BTreeMap::<IndexId, IndexPublication>::new();
        let mut sent = IndexPublications::default();
        let mut received = IndexPublications::default();
        let mut reported_id = (0, 0);
        let mut delta_count = 0;
        for step in 100..5000 {
            let publication_id = (step / 100, step % 100);
            let index_id = random.random_range(0..6);
            if random.random_bool(0.05) {
                values.remove(&index_id);
            } else {
                values.entry(index_id).or_default().definition_version = step;
            }
            if publication_id.1 == 0 {
                sent = IndexPublications::new(publication_id);
            } else {
                let successor = sent.create_successor(publication_id, values.clone().into_iter());
                sent = successor.unwrap_or(sent);
                assert!(sent.values().eq(values.values()));
            }
            if random.random_bool(0.7) {
                let message = sent.create_delta(reported_id).unwrap_or(sent.clone());
                delta_count += usize::from(message.is_delta);
                received = received.apply_delta(&message).unwrap_or(message);
                assert_eq!(received, sent);
                if random.random_bool(0.3) {
                    reported_id = publication_id;
                }
            }
        }
        assert!(delta_count > 1000, "{delta_count}");
    }
}
