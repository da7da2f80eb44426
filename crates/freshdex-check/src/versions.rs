//! The sequential specification of `_version`.
//!
//! A deleted key keeps its `_version` for `gc_deletes`, and restarts from 0 at some later time. A key therefore has a set
//! of possible versions, which the next acknowledged write reduces to one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::model::{Batch, Condition, ItemResult, KEY_COUNT};

/// Half the default of `gc_deletes`, as a margin for the difference between the clocks of the cluster and the checker.
pub const MIN_TOMBSTONE_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct KeyVersions {
    /// In ascending order, and never empty.
    candidates: Arc<[u64]>,
    /// A lower bound of the time of the key's last write.
    write_time: Duration,
}

impl Default for KeyVersions {
    fn default() -> Self {
        Self {
            candidates: [0].into(),
            write_time: Duration::ZERO,
        }
    }
}

/// The possible `_version`s of each key of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Versions([KeyVersions; KEY_COUNT]);

impl Versions {
    /// Returns the possible versions of `key`, in ascending order.
    pub fn get_candidates(&self, key: usize) -> &[u64] {
        &self.0[key].candidates
    }

    /// Applies a batch that committed within `period` with `results`, and returns the highest possible version of each
    /// item (0 if it failed). Fails if an element of `reported_versions`, which is empty for an unacknowledged batch, is
    /// impossible.
    pub fn apply_batch(
        &mut self,
        batch: &Batch,
        results: &[ItemResult],
        reported_versions: &[u64],
        period: Range<Duration>,
    ) -> Result<Vec<u64>, String> {
        let mut versions = vec![0; results.len()];
        for (index, (item, result)) in batch.items.iter().zip(results).enumerate() {
            let previous = &self.0[item.key];
            let mut candidates = match (result, item.condition) {
                (ItemResult::Failed, _) => continue,
                (ItemResult::Noop, _) => previous.candidates.to_vec(),
                (_, Condition::External(version) | Condition::ExternalGte(version)) => {
                    vec![version]
                }
                _ => {
                    let can_restart = matches!(result, ItemResult::Created | ItemResult::NotFound)
                        && period.end > previous.write_time + MIN_TOMBSTONE_LIFETIME;
                    let continued_versions = previous.candidates.iter().map(|version| version + 1);
                    can_restart
                        .then_some(1)
                        .into_iter()
                        .chain(continued_versions)
                        .collect()
                }
            };
            if let Some(&version) = reported_versions.get(index) {
                if !candidates.contains(&version) {
                    return Err(format!(
                        "item {index} has _version {version}; expected one of {candidates:?}"
                    ));
                }
                candidates = vec![version];
            }
            candidates.dedup();
            versions[index] = candidates[candidates.len() - 1];
            self.0[item.key] = KeyVersions {
                candidates: candidates.into(),
                write_time: period.start,
            };
        }
        Ok(versions)
    }
}
