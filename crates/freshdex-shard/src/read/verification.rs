//! Finds out whether the result of a read can depend on altered bytes. See [`freshdex_core::integrity`].

use freshdex_core::{EntryId, Error, Result};

use super::{Snapshot, report_missing_entry};
use crate::layout::FamilyId;

impl Snapshot {
    /// Fails if a file of the replica is known to be corrupt. The results of earlier reads are valid only otherwise.
    pub fn verify_reads(&self) -> Result<()> {
        self.sources.corruption.check_corruption()
    }

    #[cold]
    pub(super) fn record_corrupt_entry(&self, family_id: FamilyId, entry: EntryId) -> Error {
        let error = report_missing_entry(self.get_view(), family_id, entry);
        self.sources.corruption.record_corruption(error)
    }
}
