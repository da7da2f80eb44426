//! Verifies the files that a merge copies. Its output gets a new checksum, which would hide their corruption.

use std::sync::Arc;

use freshdex_core::Result;

use crate::FileStore;
use crate::table::TableFile;

/// The files that a [`Job`](super::Job) merges or moves into the base, and the vectors that it trains on or encodes.
#[derive(Default)]
pub struct JobInputs {
    pub(super) files: Vec<TableFile>,
    /// Set for row records, which the job maps again from here.
    pub(super) store: Option<Arc<dyn FileStore>>,
}

impl JobInputs {
    /// Compares the bytes that the job reads with the checksums of the manifest.
    pub fn verify_files(&self) -> Result<()> {
        for file in &self.files {
            let reference = &file.description.file;
            let reopened =
                (self.store.as_ref()).and_then(|store| store.open_file(&reference.name).ok());
            let range = 0..reference.size_bytes as usize;
            match reopened {
                Some(content) => reference.verify_content(&content)?,
                None => reference.verify_checksum(
                    reference.size_bytes,
                    file.content.extend_checksum(0, range),
                )?,
            }
        }
        Ok(())
    }
}
