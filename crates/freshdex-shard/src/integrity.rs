//! Keeps the bytes of a file that has changed on the disk out of answers.
//!
//! A *copied* file is in the process's own memory and has been verified there, so its readers check nothing. Readers of
//! any other file verify each payload. Indexes have only the checksum of the whole file, which a read that selects rows
//! for a change verifies afterward. Whoever finds a mismatch records it, and no answer of that replica counts from then on.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use freshdex_core::{Error, Result};

/// Whether an opened file is copied. Its [`crate::FileStore`] can change that at any time.
#[derive(Clone, Default)]
pub struct CopyState(Arc<AtomicBool>);

impl CopyState {
    #[inline]
    pub fn is_copied(&self) -> bool {
        self.0.load(SeqCst)
    }

    pub fn set_copied(&self, is_copied: bool) {
        self.0.store(is_copied, SeqCst);
    }
}

/// The first corruption that was found in a replica's files. All of its tables and snapshots share it.
#[derive(Clone, Default)]
pub struct CorruptionState(Arc<OnceLock<Error>>);

impl CorruptionState {
    /// Records and returns `error`.
    #[cold]
    pub fn record_corruption(&self, error: Error) -> Error {
        self.0.get_or_init(|| error.clone());
        error
    }

    /// Fails with the recorded error, if there is one.
    pub fn check_corruption(&self) -> Result<()> {
        self.0.get().cloned().map_or(Ok(()), Err)
    }
}
