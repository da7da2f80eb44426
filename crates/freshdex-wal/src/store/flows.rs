//! Counts the bytes of store requests by the kind of their object.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The bytes of one direction, including retries and hedges.
#[derive(Default)]
pub struct FlowBytes {
    pub wal: AtomicU64,
    pub table_files: AtomicU64,
    /// Manifests and the cluster state.
    pub metadata: AtomicU64,
}

impl FlowBytes {
    pub(super) fn record_object(&self, path: &str, size_bytes: usize) {
        let counter = if path.contains("/wal/") {
            &self.wal
        } else if path.contains("/files/") {
            &self.table_files
        } else {
            &self.metadata
        };
        counter.fetch_add(size_bytes as u64, Relaxed);
    }

    pub fn get_total(&self) -> u64 {
        self.wal.load(Relaxed) + self.table_files.load(Relaxed) + self.metadata.load(Relaxed)
    }
}
