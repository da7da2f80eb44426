//! Verifies the files that a merge copies. Its output gets a new checksum, which would hide their corruption.

use std::sync::Arc;

use freshdex_core::Result;

use super::job::{JobContext, JobKind};
use crate::layout::{FamilyId, FamilyKind};
use crate::table::TableFile;
use crate::{CorruptionState, FileStore};

/// The files that a [`Job`](super::Job) merges or moves into the base, and the vectors that it trains on or encodes.
pub struct JobInputs {
    files: Vec<(FamilyId, TableFile)>,
    /// The job maps row records again from here.
    store: Arc<dyn FileStore>,
    corruption: CorruptionState,
}

impl JobInputs {
    pub(super) fn new(context: &JobContext, kind: &JobKind) -> Self {
        let mut inputs = Self {
            files: Vec::new(),
            store: context.store.clone(),
            corruption: context.table.corruption.clone(),
        };
        inputs.add_job(context, kind);
        inputs
    }

    fn add_job(&mut self, context: &JobContext, kind: &JobKind) {
        let (family_id, inputs) = match kind {
            JobKind::Flush { .. } => return,
            JobKind::Pack(job) => {
                return (job.parts.iter()).for_each(|part| self.add_job(context, part));
            }
            JobKind::Merge {
                family_id, inputs, ..
            }
            | JobKind::Purge { family_id, inputs }
            | JobKind::Promotion { family_id, inputs } => (*family_id, inputs.clone()),
            JobKind::Training { family_id, .. } => (*family_id, 0..0),
        };
        let families = &context.table.families;
        let files = &families[family_id].files[inputs];
        self.add_files(family_id, files);
        let quantizer_file = &families[family_id].quantizer_file;
        let reads_vectors = matches!(kind, JobKind::Training { .. })
            || (files.iter()).any(|file| file.description.quantizer != *quantizer_file);
        if let FamilyKind::VectorIndex { vectors, .. } = context.layout.families[family_id].kind
            && reads_vectors
        {
            self.add_files(vectors, &families[vectors].files);
        }
    }

    fn add_files(&mut self, family_id: FamilyId, files: &[TableFile]) {
        let files = files.iter().map(|file| (family_id, file.clone()));
        self.files.extend(files);
    }

    /// Compares the bytes that the job reads with the checksums of the manifest.
    pub fn verify_files(&self) -> Result<()> {
        for (family_id, file) in &self.files {
            file.verify_content(*family_id, &*self.store)?;
        }
        // The job may have read another mapping of the same file.
        self.corruption.check_corruption()
    }
}
