//! Maps cached files. Shards that share a file since a split share its mapping too, so its pages count once.

use std::collections::HashMap;
use std::io;
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use super::copyable_mapping::CopyableMapping;
use super::deletion::{ContentGuard, DeletionQueue};
use super::pages::{Pages, Population};
use super::read_errors::{MappingKind, ReadErrorGuard};

/// One mapping of each mapped file, by inode number. Only a releasable mapping keeps its file open while it is copied,
/// so the number of any other may have been reused.
#[derive(Default)]
pub(super) struct FileMappings(Mutex<HashMap<u64, Weak<FileMapping>>>);

impl FileMappings {
    pub(super) fn map_file(
        &self,
        deletions: &DeletionQueue,
        path: &Path,
        population: Population,
    ) -> io::Result<Arc<FileMapping>> {
        let (file, guard) = deletions.open_file(path)?;
        let metadata = file.metadata()?;
        let existing = self.0.lock().get(&metadata.ino()).and_then(Weak::upgrade);
        if let Some(mapping) = existing
            && metadata.nlink() > 1
            && !mapping.has_read_error()
            && metadata.len() == mapping.memory.len() as u64
            && (mapping.is_releasable() || std::fs::read(path)? == mapping.memory[..])
        {
            return Ok(mapping);
        }
        // SAFETY: a file gets its name only when it is complete, and is never written afterward. `guard` prevents its
        // truncation, the cache's lock keeps other nodes out, and a mapping outlives the file's name.
        let memory = unsafe { Pages::map_file(&file, metadata.len() as usize, population)? };
        // SAFETY: the guard is the first element of `content`, so it is dropped before `memory`.
        let read_errors = unsafe {
            ReadErrorGuard::register_mapping(memory.as_ptr(), memory.len(), MappingKind::TableFile)
        };
        let mapping = Arc::new(FileMapping {
            content: Some((read_errors, CopyableMapping::new(memory), guard)),
            is_tracked: AtomicBool::new(false),
        });
        let mut mappings = self.0.lock();
        if mappings.len() == mappings.capacity() {
            mappings.retain(|_, mapping| mapping.strong_count() > 0);
        }
        let entry = mappings.entry(metadata.ino()).or_default();
        if entry
            .upgrade()
            .is_none_or(|existing| !existing.is_releasable() || existing.has_read_error())
        {
            *entry = Arc::downgrade(&mapping);
        }
        Ok(mapping)
    }
}

struct MappedBytes(Arc<FileMapping>);

impl AsRef<[u8]> for MappedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0.memory
    }
}

/// Unmaps on a thread of its own. Unmapping a large deleted file frees its pages, which takes up to hundreds of
/// milliseconds, and the last reference is dropped by the apply loop or by a query.
pub(super) struct FileMapping {
    content: Option<(ReadErrorGuard, CopyableMapping, ContentGuard)>,
    /// `FileCopies` has it.
    pub is_tracked: AtomicBool,
}

impl FileMapping {
    fn has_read_error(&self) -> bool {
        (self.content.as_ref()).is_some_and(|(guard, ..)| guard.has_read_error())
    }

    pub(super) fn into_bytes(self: Arc<Self>) -> Bytes {
        Bytes::from_owner(MappedBytes(self))
    }
}

impl Deref for FileMapping {
    type Target = CopyableMapping;

    fn deref(&self) -> &CopyableMapping {
        &self
            .content
            .as_ref()
            .expect("only drop takes the content")
            .1
    }
}

impl Drop for FileMapping {
    fn drop(&mut self) {
        const MAX_INLINE_UNMAP_BYTES: usize = 1 << 20;
        if let Some((read_errors, mapping, content_guard)) = self
            .content
            .take()
            .filter(|(_, mapping, _)| mapping.memory.len() > MAX_INLINE_UNMAP_BYTES)
        {
            drop(read_errors);
            let close_mapping = move || {
                mapping.close_mapping();
                drop(content_guard);
            };
            // If no thread can start, the closure is dropped, which unmaps here.
            _ = std::thread::Builder::new()
                .name("unmap".to_owned())
                .spawn(close_mapping);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use freshdex_shard::FileReference;

    use super::{DeletionQueue, FileMappings};
    use crate::replica::storage::cache::{Cache, DiskCache};

    #[test]
    fn file_with_the_inode_number_of_a_copied_one_has_its_own_content() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["file", "link"].map(|name| directory.path().join(name));
        let mappings = FileMappings::default();
        let deletions = DeletionQueue::default();
        let map_file = || {
            mappings
                .map_file(&deletions, &path, Default::default())
                .unwrap()
        };
        std::fs::write(&path, b"old").unwrap();
        std::fs::hard_link(&path, link).unwrap();
        let copied = map_file();
        let reference = FileReference {
            name: "file".into(),
            size_bytes: 3,
            checksum: crc32fast::hash(b"old"),
        };
        copied.create_copy(&reference, &Default::default()).unwrap();
        assert_eq!(map_file().memory.as_ptr(), copied.memory.as_ptr());

        // Overwriting stands for the reuse of the number, which no file system guarantees.
        std::fs::write(&path, b"new").unwrap();
        assert_eq!(&map_file().memory[..], b"new");
    }

    #[test]
    fn linked_file_shares_its_mapping_and_survives_removal_of_its_first_name() {
        let root = tempfile::tempdir().unwrap();
        let cache = DiskCache::open(root.path(), 1, None).unwrap();
        let parent = cache.open_directory("parent").unwrap();
        let child = cache.open_directory("child").unwrap();
        let expected = vec![7; 4 << 20];
        let write_file = |name| {
            let mut writer = parent.create_file(name).unwrap();
            writer
                .write_all(&expected)
                .and_then(|()| writer.flush())
                .unwrap();
        };
        write_file("shared");
        let content = parent.open_file("shared").unwrap();
        cache.link_file("shared", "parent", "child").unwrap();
        assert_eq!(
            child.open_file("shared").unwrap().as_ptr(),
            content.as_ptr()
        );

        drop(content);
        parent.remove_cached_file("shared");
        // A write truncates the files that have been deleted.
        write_file("other");
        assert!(child.open_file("shared").unwrap() == expected);
    }
}
