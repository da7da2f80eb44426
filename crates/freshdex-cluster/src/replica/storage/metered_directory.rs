//! A view of a shard's cache directory for one job or download, which counts the written bytes against a limit.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use freshdex_shard::{FileReference, FileStore, MemoryFileStore, PageCache};

use super::cache::CacheDirectory;
use crate::replica::disk_budget::SpaceReservation;

/// Gets the size of each write before it starts, and fails if that exceeds the limit.
type WriteMeter = Arc<dyn Fn(u64) -> io::Result<()> + Send + Sync>;

pub(super) struct MeteredDirectory {
    cache: Arc<dyn CacheDirectory>,
    /// Takes the new files instead of `cache`.
    memory_files: Option<MemoryFileStore>,
    meter: WriteMeter,
}

impl MeteredDirectory {
    /// The reservation lasts as long as the view and its writers.
    pub(super) fn on_disk(
        cache: Arc<dyn CacheDirectory>,
        reservation: Arc<SpaceReservation>,
    ) -> Self {
        Self {
            cache,
            memory_files: None,
            meter: Arc::new(move |size_bytes| reservation.record_write(size_bytes)),
        }
    }

    pub(super) fn in_memory(cache: Arc<dyn CacheDirectory>, max_bytes: u64) -> Self {
        let written_bytes = AtomicU64::new(0);
        let record_write = move |size_bytes| {
            if written_bytes.fetch_add(size_bytes, Relaxed) + size_bytes <= max_bytes {
                return Ok(());
            }
            let message =
                format!("the output exceeds the {max_bytes} bytes of memory that it may take");
            Err(io::Error::new(io::ErrorKind::OutOfMemory, message))
        };
        Self {
            cache,
            memory_files: Some(MemoryFileStore::default()),
            meter: Arc::new(record_write),
        }
    }
}

struct MeteredWriter {
    file: Box<dyn Write + Send>,
    meter: WriteMeter,
}

impl Write for MeteredWriter {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        // A large buffer would be counted long before the disk has it.
        const MAX_WRITE_BYTES: usize = 2 << 20;
        let part = &buffer[..buffer.len().min(MAX_WRITE_BYTES)];
        (self.meter)(part.len() as u64)?;
        self.file.write_all(part).map(|()| part.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl FileStore for MeteredDirectory {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn Write + Send>> {
        let file = match &self.memory_files {
            Some(files) => files.create_file(name),
            None => self.cache.create_file(name),
        }?;
        let meter = self.meter.clone();
        Ok(Box::new(MeteredWriter { file, meter }))
    }

    fn open_file(&self, name: &str) -> io::Result<Bytes> {
        let memory_file = (self.memory_files.as_ref()).and_then(|files| files.open_file(name).ok());
        memory_file.map_or_else(|| self.cache.open_file(name), Ok)
    }

    fn open_file_on_demand(&self, name: &str) -> io::Result<Bytes> {
        self.cache.open_file_on_demand(name)
    }

    fn get_page_cache(&self) -> Option<&PageCache> {
        self.cache.get_page_cache()
    }
}

impl CacheDirectory for MeteredDirectory {
    fn list_cached_files(&self) -> Vec<String> {
        self.cache.list_cached_files()
    }

    fn remove_cached_file(&self, name: &str) {
        self.cache.remove_cached_file(name);
    }

    fn has_intact_file(&self, file: &FileReference) -> io::Result<bool> {
        self.cache.has_intact_file(file)
    }
}
