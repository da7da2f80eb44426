//! Finds out whether the result of a read can depend on altered bytes. See [`crate::integrity`].

use std::sync::Arc;

use freshdex_core::{EntryId, Error, Result};

use super::{Snapshot, report_missing_entry};
use crate::layout::FamilyId;

impl Snapshot {
    /// Makes [`Self::verify_reads`] cover the indexes too. It then reads each of their files that is not copied.
    pub fn with_index_verification(self) -> Self {
        Self {
            used_indexes: Some(Arc::default()),
            ..self
        }
    }

    /// Fails if a file of the replica is known to be corrupt. The results of earlier reads are valid only otherwise.
    pub fn verify_reads(&self) -> Result<()> {
        let corruption = &self.sources.corruption;
        corruption.check_corruption()?;
        let Some(used_indexes) = &self.used_indexes else {
            return Ok(());
        };
        let family_ids = std::mem::take(&mut *used_indexes.lock());
        let files = family_ids
            .into_iter()
            .flat_map(|id| &self.sources.get_family(id).index_files);
        files
            .filter(|(_, content)| !content.copy_state.is_copied())
            .try_for_each(|(file, content)| content.verify_file(file))
            .map_err(|error| corruption.record_corruption(error))
    }

    #[inline]
    pub(super) fn record_index_use(&self, family_id: FamilyId) {
        if let Some(used_indexes) = &self.used_indexes {
            used_indexes.lock().insert(family_id);
        }
    }

    #[cold]
    pub(super) fn record_corrupt_entry(&self, family_id: FamilyId, entry: EntryId) -> Error {
        let error = report_missing_entry(self.get_view(), family_id, entry);
        self.sources.corruption.record_corruption(error)
    }
}
