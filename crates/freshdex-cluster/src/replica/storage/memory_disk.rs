//! The space of a [`MemoryCache`](super::cache::MemoryCache), which a simulation can limit like that of a disk.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use freshdex_shard::MemoryFileStore;
use parking_lot::Mutex;

use super::cache::ErrorCounter;

#[derive(Default)]
pub(super) struct MemoryDisk {
    capacity_bytes: Mutex<Option<u64>>,
    used_bytes: AtomicU64,
}

impl MemoryDisk {
    pub(super) fn set_capacity(&self, capacity_bytes: u64) {
        *self.capacity_bytes.lock() = Some(capacity_bytes);
    }

    pub(super) fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    pub(super) fn get_free_bytes(&self) -> u64 {
        (self.capacity_bytes.lock()).map_or(u64::MAX, |capacity_bytes| {
            capacity_bytes.saturating_sub(self.get_used_bytes())
        })
    }

    /// The file gets its name in `directory` when the writer is dropped, unless a write has failed.
    pub(super) fn create_file(
        self: &Arc<Self>,
        directory: Arc<MemoryFileStore>,
        name: &str,
        errors: ErrorCounter,
    ) -> Box<dyn Write + Send> {
        Box::new(MemoryDiskWriter {
            content: Some(FileContent {
                disk: self.clone(),
                bytes: Vec::new(),
            }),
            directory,
            name: name.to_owned(),
            errors,
        })
    }
}

/// Takes its space until the last name and the last reader are gone.
struct FileContent {
    disk: Arc<MemoryDisk>,
    bytes: Vec<u8>,
}

impl AsRef<[u8]> for FileContent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for FileContent {
    fn drop(&mut self) {
        (self.disk.used_bytes).fetch_sub(self.bytes.len() as u64, Relaxed);
    }
}

struct MemoryDiskWriter {
    /// `None` after a failed write.
    content: Option<FileContent>,
    directory: Arc<MemoryFileStore>,
    name: String,
    errors: ErrorCounter,
}

impl Write for MemoryDiskWriter {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        let size_bytes = buffer.len() as u64;
        (self.content).take_if(|content| content.disk.get_free_bytes() < size_bytes);
        let content = self
            .content
            .as_mut()
            .ok_or(io::ErrorKind::StorageFull.into());
        let content = self.errors.record_result(content)?;
        content.disk.used_bytes.fetch_add(size_bytes, Relaxed);
        content.bytes.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for MemoryDiskWriter {
    fn drop(&mut self) {
        if let Some(content) = self.content.take() {
            (self.directory).insert_file(&self.name, Bytes::from_owner(content));
        }
    }
}
