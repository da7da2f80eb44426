//! The local copies of table files. Nothing here is synced or trusted: a file is verified before it is used.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use freshdex_shard::{CopyState, FileReference, FileStore, MemoryFileStore, PageCache};
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use super::copies::FileCopies;
use super::deletion::DeletionQueue;
use super::mapping::{FileMapping, FileMappings};
use super::memory::{MemoryUsage, start_page_cache};
use super::memory_disk::MemoryDisk;
use super::pages::Population;
use super::read_errors::{MappingKind, ReadErrorGuard};

use crate::catalog::NodeId;

/// The size of a huge page. Linux caches an aligned write of this size in one folio, and maps that with one TLB entry.
const WRITE_BUFFER_BYTES: usize = 2 << 20;
/// The buffer has this size until a file exceeds it, because a node can download thousands of small files at once.
const INITIAL_BUFFER_BYTES: usize = 32 << 10;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const MAX_PREDECESSOR_COUNT: usize = 64;
const TEMPORARY_PREFIX: &str = ".partial-";

/// Per shard, a directory of table files and an entry of `PersistentWords`.
pub trait Cache: Send + Sync + 'static {
    fn open_directory(&self, name: &str) -> io::Result<Arc<dyn CacheDirectory>>;
    fn list_directories(&self) -> Vec<String>;
    fn remove_directory(&self, name: &str);
    /// Makes the file `name` of one directory a file of another one too, without taking space.
    fn link_file(
        &self,
        name: &str,
        source_directory: &str,
        target_directory: &str,
    ) -> io::Result<()>;
    /// Returns how many more bytes fit.
    fn get_free_bytes(&self) -> u64;
    /// Returns how many more bytes the open replicas can write. It differs from the free bytes only in a simulation.
    fn get_writable_bytes(&self) -> u64 {
        self.get_free_bytes()
    }
    /// Returns how often creating or writing a table file has failed.
    fn count_write_errors(&self) -> u64;
    /// Returns `None` if the files are not mapped.
    fn get_page_cache(&self) -> Option<&PageCache> {
        None
    }
    /// Returns `None` if the node has no process of its own.
    fn measure_memory(&self) -> Option<MemoryUsage> {
        None
    }
    /// Opens an entry that is created with zeros.
    fn open_words(&self, name: &str) -> io::Result<Arc<dyn PersistentWords>>;
}

/// Memory that keeps its content when the process ends in any way.
pub trait PersistentWords: Send + Sync {
    fn get_words(&self) -> &[AtomicU64; 4];
}

struct MappedWords {
    _read_errors: ReadErrorGuard,
    memory: memmap2::MmapRaw,
}

impl PersistentWords for MappedWords {
    fn get_words(&self) -> &[AtomicU64; 4] {
        // SAFETY: `open_words` has mapped at least this size, writable and page-aligned, for the lifetime of `self`.
        // All access is atomic, a truncated file reads as zeros, and the cache's lock keeps other nodes out.
        unsafe { &*self.memory.as_mut_ptr().cast() }
    }
}

impl PersistentWords for [AtomicU64; 4] {
    fn get_words(&self) -> &[AtomicU64; 4] {
        self
    }
}

pub trait CacheDirectory: FileStore {
    fn list_cached_files(&self) -> Vec<String>;
    fn remove_cached_file(&self, name: &str);

    /// Continues the CRC-32 `checksum` with `range` of the file `name`, as far as the disk has it.
    fn extend_checksum(&self, name: &str, checksum: u32, range: Range<usize>) -> io::Result<u32> {
        let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
        hasher.update(self.open_file(name)?.get(range).unwrap_or_default());
        Ok(hasher.finalize())
    }

    /// Returns whether the cached copy of `file` has its size and checksum.
    fn has_intact_file(&self, file: &FileReference) -> io::Result<bool> {
        Ok(file.verify_content(&self.open_file(&file.name)?).is_ok())
    }
}

#[derive(Clone, Default)]
pub(super) struct ErrorCounter(Arc<AtomicU64>);

impl ErrorCounter {
    pub(super) fn record_result<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|_| _ = self.0.fetch_add(1, Relaxed))
    }
}

/// Files on a local disk, read through memory maps.
pub struct DiskCache {
    root: PathBuf,
    lock: File,
    memory_limit_bytes: Option<u64>,
    page_cache: Arc<PageCache>,
    mappings: Arc<FileMappings>,
    copies: Arc<FileCopies>,
    deletions: Arc<DeletionQueue>,
    errors: ErrorCounter,
}

impl Drop for DiskCache {
    /// Closing the file does not release the lock while a child process that is being started shares its descriptor.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

impl DiskCache {
    /// Opens the part of `directory` that belongs to `cluster_id`, and locks it against other processes.
    /// `memory_limit_bytes` is the process's share of the memory, if that is less than the machine and its cgroup allow.
    pub fn open(
        directory: &Path,
        cluster_id: u64,
        memory_limit_bytes: Option<u64>,
    ) -> io::Result<Self> {
        let root = directory.join(format!("cluster-{cluster_id:016x}"));
        fs::create_dir_all(&root)?;
        let lock = File::open(&root)?;
        lock.try_lock().map_err(|error| {
            io::Error::other(format!("another node uses this directory: {error}"))
        })?;
        for shard_directory in list_names(&root).into_iter().map(|name| root.join(name)) {
            for name in list_names(&shard_directory)
                .into_iter()
                .filter(|name| name.starts_with(TEMPORARY_PREFIX))
            {
                fs::remove_file(shard_directory.join(name))?;
            }
        }
        let copies = Arc::default();
        Ok(Self {
            page_cache: start_page_cache(&root, memory_limit_bytes, &copies)?,
            copies,
            root,
            lock,
            memory_limit_bytes,
            mappings: Arc::default(),
            deletions: DeletionQueue::start()?,
            errors: ErrorCounter::default(),
        })
    }

    /// Records `node_id` as the holder of the lock, and returns the latest processes that held it before.
    ///
    /// The lock proves that a process has ended only if that one locked the same file in the same running kernel. Each
    /// line therefore names the boot, the device and the inode: the processes of a cloned disk may still be running.
    pub fn register_process(&self, node_id: NodeId) -> io::Result<Vec<NodeId>> {
        let path = self.root.with_extension("processes");
        let boot_id = fs::read_to_string(BOOT_ID_PATH).unwrap_or_default();
        if boot_id.is_empty() {
            tracing::warn!(
                "cannot read {BOOT_ID_PATH}; a restart of all nodes waits for --store-grace"
            );
            return Ok(Vec::new());
        }
        let locked = self.lock.metadata()?;
        let prefix = format!("{} {} {} ", boot_id.trim(), locked.dev(), locked.ino());
        let text = fs::read_to_string(&path).unwrap_or_default();
        let parse_line = |line: &str| line.strip_prefix(&prefix)?.parse().ok().map(NodeId);
        let predecessor_ids: Vec<_> = text
            .lines()
            .filter_map(parse_line)
            .take(MAX_PREDECESSOR_COUNT)
            .collect();
        let lines: Vec<_> = [&node_id]
            .into_iter()
            .chain(&predecessor_ids)
            .map(|id| format!("{prefix}{}\n", id.0))
            .collect();
        // A full disk must not keep the node from starting. The next process only waits longer for the lease.
        if let Err(error) = fs::write(&path, lines.concat()) {
            tracing::warn!(path = %path.display(), %error, "cannot record the process id");
        }
        Ok(predecessor_ids)
    }
}

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .filter_map(|entry| entry.file_name().into_string().ok())
        .collect()
}

fn warn_if_not_removed(path: &Path, result: io::Result<()>) {
    if let Some(error) = result
        .err()
        .filter(|error| error.kind() != io::ErrorKind::NotFound)
    {
        tracing::warn!(path = %path.display(), %error, "cannot remove cached data");
    }
}

impl Cache for DiskCache {
    fn measure_memory(&self) -> Option<MemoryUsage> {
        MemoryUsage::measure_process(self.memory_limit_bytes)
    }

    fn get_page_cache(&self) -> Option<&PageCache> {
        Some(&self.page_cache)
    }

    fn count_write_errors(&self) -> u64 {
        self.errors.0.load(Relaxed)
    }

    fn open_words(&self, name: &str) -> io::Result<Arc<dyn PersistentWords>> {
        const ZEROS: [u8; 32] = [0; size_of::<[AtomicU64; 4]>()];
        let create_file = || {
            // Somebody may have emptied the cache directory.
            fs::create_dir_all(&self.root)?;
            let mut file = File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(self.root.join(name))?;
            if file.metadata()?.len() < ZEROS.len() as u64 {
                // A store into a sparse file would raise SIGBUS on a full disk.
                file.write_all(&ZEROS)?;
            }
            Ok(file)
        };
        let file = self.errors.record_result(create_file())?;
        let memory = memmap2::MmapRaw::map_raw(&file)?;
        // SAFETY: the guard is the first field, so it is dropped before `memory`.
        let _read_errors = unsafe {
            ReadErrorGuard::register_mapping(memory.as_ptr(), memory.len(), MappingKind::Marker)
        };
        Ok(Arc::new(MappedWords {
            _read_errors,
            memory,
        }))
    }

    fn open_directory(&self, name: &str) -> io::Result<Arc<dyn CacheDirectory>> {
        Ok(Arc::new(DiskDirectory {
            path: self.root.join(name),
            page_cache: self.page_cache.clone(),
            mappings: self.mappings.clone(),
            copies: self.copies.clone(),
            deletions: self.deletions.clone(),
            errors: self.errors.clone(),
        }))
    }

    fn list_directories(&self) -> Vec<String> {
        list_names(&self.root)
    }

    fn link_file(
        &self,
        name: &str,
        source_directory: &str,
        target_directory: &str,
    ) -> io::Result<()> {
        let target_directory = self.root.join(target_directory);
        fs::create_dir_all(&target_directory)?;
        fs::hard_link(
            self.root.join(source_directory).join(name),
            target_directory.join(name),
        )
    }

    fn remove_directory(&self, name: &str) {
        let path = self.root.join(name);
        let result = if path.is_dir() {
            // Freeing a whole shard at once would stall the machine.
            for file_path in list_names(&path).into_iter().map(|name| path.join(name)) {
                warn_if_not_removed(&file_path, self.deletions.remove_file(&file_path));
            }
            fs::remove_dir_all(&path)
        } else {
            fs::remove_file(&path)
        };
        warn_if_not_removed(&path, result);
    }

    fn get_free_bytes(&self) -> u64 {
        read_free_bytes(&self.root) + self.deletions.count_releasable_bytes()
    }
}

/// An absent directory is created when it is needed, in the file system of its nearest ancestor.
fn read_free_bytes(path: &Path) -> u64 {
    let path = Path::new(".").join(path);
    let mut results = path.ancestors().map(rustix::fs::statvfs);
    let result = results.find(|result| !matches!(result, Err(rustix::io::Errno::NOENT)));
    result
        .and_then(Result::ok)
        .map_or(0, |file_system| file_system.f_bavail * file_system.f_frsize)
}

struct DiskDirectory {
    path: PathBuf,
    page_cache: Arc<PageCache>,
    mappings: Arc<FileMappings>,
    copies: Arc<FileCopies>,
    deletions: Arc<DeletionQueue>,
    errors: ErrorCounter,
}

impl FileStore for DiskDirectory {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn Write + Send>> {
        let file = fs::create_dir_all(&self.path).and_then(|()| {
            tempfile::Builder::new()
                .prefix(TEMPORARY_PREFIX)
                .tempfile_in(&self.path)
        });
        let file = self.errors.record_result(file)?;
        let file = Some(BufWriter::with_capacity(
            INITIAL_BUFFER_BYTES,
            ReplacingFile {
                file,
                deletions: self.deletions.clone(),
                errors: self.errors.clone(),
            },
        ));
        Ok(Box::new(DiskFileWriter {
            file,
            path: self.path.join(name),
            is_flushed: false,
        }))
    }

    fn open_file(&self, name: &str) -> io::Result<Bytes> {
        self.map_file(name, Population::Immediate)
            .map(FileMapping::into_bytes)
    }

    fn get_page_cache(&self) -> Option<&PageCache> {
        Some(&self.page_cache)
    }

    fn open_file_on_demand(&self, name: &str) -> io::Result<Bytes> {
        self.map_file(name, Population::OnDemand)
            .map(FileMapping::into_bytes)
    }

    fn open_queried_file(&self, file: &FileReference) -> io::Result<(Bytes, CopyState)> {
        let mapping = self.map_file(&file.name, Population::OnDemand)?;
        (self.copies).add_file(&mapping, file, self.path.join(&file.name))?;
        let copy_state = mapping.copy_state.clone();
        Ok((mapping.into_bytes(), copy_state))
    }

    fn get_free_bytes(&self) -> u64 {
        read_free_bytes(&self.path) + self.deletions.count_releasable_bytes()
    }
}

impl DiskDirectory {
    fn map_file(&self, name: &str, population: Population) -> io::Result<Arc<FileMapping>> {
        self.mappings
            .map_file(&self.deletions, &self.path.join(name), population)
    }
}

/// Continues the CRC-32 `checksum` with all bytes of `reader`, about `expected_bytes`. Also returns their number.
fn hash_reader(
    mut reader: impl Read,
    expected_bytes: u64,
    checksum: u32,
) -> io::Result<(u32, u64)> {
    const READ_BUFFER_BYTES: u64 = 256 << 10;
    let mut buffer = vec![0; expected_bytes.clamp(1, READ_BUFFER_BYTES) as usize];
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    let mut size_bytes = 0;
    while let read_bytes @ 1.. = reader.read(&mut buffer)? {
        hasher.update(&buffer[..read_bytes]);
        size_bytes += read_bytes as u64;
    }
    Ok((hasher.finalize(), size_bytes))
}

impl CacheDirectory for DiskDirectory {
    fn extend_checksum(&self, name: &str, checksum: u32, range: Range<usize>) -> io::Result<u32> {
        let (mut file, _guard) = self.deletions.open_file(&self.path.join(name))?;
        file.seek(SeekFrom::Start(range.start as u64))?;
        let size_bytes = range.len() as u64;
        Ok(hash_reader(file.take(size_bytes), size_bytes, checksum)?.0)
    }

    /// Unlike page faults, sequential reads overlap with the disk, fill large folios, and mark no page as reused.
    fn has_intact_file(&self, reference: &FileReference) -> io::Result<bool> {
        let (file, _guard) = self.deletions.open_file(&self.path.join(&reference.name))?;
        _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Sequential);
        let (checksum, size_bytes) = hash_reader(file, reference.size_bytes, 0)?;
        Ok(reference.verify_checksum(size_bytes, checksum).is_ok())
    }

    fn list_cached_files(&self) -> Vec<String> {
        list_names(&self.path)
            .into_iter()
            .filter(|name| !name.starts_with(TEMPORARY_PREFIX))
            .collect()
    }

    fn remove_cached_file(&self, name: &str) {
        let path = self.path.join(name);
        warn_if_not_removed(&path, self.deletions.remove_file(&path));
    }
}

/// A new file that takes the space of deleted ones.
struct ReplacingFile {
    file: NamedTempFile,
    deletions: Arc<DeletionQueue>,
    errors: ErrorCounter,
}

impl Write for ReplacingFile {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.deletions.release_bytes(buffer.len() as u64);
        self.errors.record_result(self.file.write(buffer))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Writes a temporary file, which takes its name if the writer is dropped directly after a flush.
struct DiskFileWriter {
    file: Option<BufWriter<ReplacingFile>>,
    path: PathBuf,
    is_flushed: bool,
}

impl DiskFileWriter {
    fn get_file(&mut self) -> &mut BufWriter<ReplacingFile> {
        self.is_flushed = false;
        self.file.as_mut().expect("only drop takes the file")
    }

    /// Replaces the initial buffer unless `added_bytes` fit into it.
    fn reserve_buffer(&mut self, added_bytes: usize) -> io::Result<()> {
        let is_too_small = |file: &mut BufWriter<_>| {
            file.capacity() < WRITE_BUFFER_BYTES
                && file.buffer().len() + added_bytes >= file.capacity()
        };
        let Some((file, buffered)) = self.file.take_if(is_too_small).map(BufWriter::into_parts)
        else {
            return Ok(());
        };
        let file = (self.file).insert(BufWriter::with_capacity(WRITE_BUFFER_BYTES, file));
        file.write_all(&buffered.map_err(io::Error::other)?)
    }
}

impl Write for DiskFileWriter {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.reserve_buffer(buffer.len())?;
        // `BufWriter` would write a partly filled buffer that `buffer` overflows, and misalign all later writes.
        let file = self.get_file();
        let free_bytes = WRITE_BUFFER_BYTES - file.buffer().len() % WRITE_BUFFER_BYTES;
        file.write(&buffer[..buffer.len().min(free_bytes)])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.get_file().flush()?;
        self.is_flushed = true;
        Ok(())
    }
}

impl Drop for DiskFileWriter {
    fn drop(&mut self) {
        if let Some(file) = self.file.take().filter(|_| self.is_flushed)
            && let Err(error) = file.into_parts().0.file.persist(&self.path)
        {
            tracing::warn!(path = %self.path.display(), %error, "cannot name a cached file");
        }
    }
}

/// Files in memory, for simulations.
#[derive(Default)]
pub struct MemoryCache {
    directories: Mutex<BTreeMap<String, Arc<MemoryFileStore>>>,
    words: Mutex<BTreeMap<String, Arc<[AtomicU64; 4]>>>,
    /// Reports no free space, so the node opens no further replica. The writes of the open ones still succeed.
    pub is_full: AtomicBool,
    disk: Arc<MemoryDisk>,
    is_failing: Arc<AtomicBool>,
    errors: ErrorCounter,
}

impl MemoryCache {
    /// Makes writes fail beyond `capacity_bytes`. A removed file keeps its space while it is open.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.disk.set_capacity(capacity_bytes);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.disk.get_used_bytes()
    }

    /// Makes the creation of files fail, or succeed again.
    pub fn set_failing(&self, is_failing: bool) {
        self.is_failing.store(is_failing, Relaxed);
    }
}

impl Cache for MemoryCache {
    fn count_write_errors(&self) -> u64 {
        self.errors.0.load(Relaxed)
    }

    fn open_words(&self, name: &str) -> io::Result<Arc<dyn PersistentWords>> {
        Ok(self
            .words
            .lock()
            .entry(name.to_owned())
            .or_default()
            .clone())
    }

    fn open_directory(&self, name: &str) -> io::Result<Arc<dyn CacheDirectory>> {
        let mut directories = self.directories.lock();
        Ok(Arc::new(MemoryDirectory {
            files: directories.entry(name.to_owned()).or_default().clone(),
            disk: self.disk.clone(),
            is_failing: self.is_failing.clone(),
            errors: self.errors.clone(),
        }))
    }

    fn list_directories(&self) -> Vec<String> {
        self.directories.lock().keys().cloned().collect()
    }

    fn link_file(
        &self,
        name: &str,
        source_directory: &str,
        target_directory: &str,
    ) -> io::Result<()> {
        let mut directories = self.directories.lock();
        let source = directories
            .get(source_directory)
            .ok_or(io::ErrorKind::NotFound)?;
        let content = source.open_file(name)?;
        directories
            .entry(target_directory.to_owned())
            .or_default()
            .insert_file(name, content);
        Ok(())
    }

    fn remove_directory(&self, name: &str) {
        self.directories.lock().remove(name);
    }

    fn get_free_bytes(&self) -> u64 {
        if self.is_full.load(Relaxed) {
            0
        } else {
            self.disk.get_free_bytes()
        }
    }

    fn get_writable_bytes(&self) -> u64 {
        self.disk.get_free_bytes()
    }
}

struct MemoryDirectory {
    files: Arc<MemoryFileStore>,
    disk: Arc<MemoryDisk>,
    is_failing: Arc<AtomicBool>,
    errors: ErrorCounter,
}

impl FileStore for MemoryDirectory {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn Write + Send>> {
        if self.is_failing.load(Relaxed) {
            return self
                .errors
                .record_result(Err(io::ErrorKind::StorageFull.into()));
        }
        Ok(self
            .disk
            .create_file(self.files.clone(), name, self.errors.clone()))
    }

    fn open_file(&self, name: &str) -> io::Result<Bytes> {
        self.files.open_file(name)
    }
}

impl CacheDirectory for MemoryDirectory {
    fn list_cached_files(&self) -> Vec<String> {
        self.files.list_files()
    }

    fn remove_cached_file(&self, name: &str) {
        self.files.remove_file(name);
    }
}

#[cfg(test)]
impl CacheDirectory for MemoryFileStore {
    fn list_cached_files(&self) -> Vec<String> {
        self.list_files()
    }

    fn remove_cached_file(&self, name: &str) {
        self.remove_file(name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_file(directory: &dyn CacheDirectory, content: &[u8], is_flushed: bool) {
        let mut writer = directory.create_file("file").unwrap();
        writer.write_all(content).unwrap();
        if is_flushed {
            writer.flush().unwrap();
        }
    }

    #[test]
    fn entry_that_cannot_be_created_counts_as_a_write_error() {
        let directory = tempfile::tempdir().unwrap();
        let cache = DiskCache::open(directory.path(), 1, None).unwrap();
        assert!(cache.open_words("absent/marker").is_err());
        assert_eq!(cache.count_write_errors(), 1);
    }

    #[test]
    fn process_inherits_ids_from_its_own_directory_but_not_from_a_copy() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let start_process = |directory: &Path, id| {
            DiskCache::open(directory, 1, None)
                .unwrap()
                .register_process(NodeId(id))
                .unwrap()
        };
        assert_eq!(start_process(original.path(), 1), []);
        assert_eq!(start_process(original.path(), 2), [NodeId(1)]);
        assert_eq!(start_process(original.path(), 3), [NodeId(2), NodeId(1)]);
        let name = "cluster-0000000000000001.processes";
        fs::copy(original.path().join(name), copy.path().join(name)).unwrap();
        assert_eq!(start_process(copy.path(), 4), []);
    }

    /// A clone of a disk keeps the inode number, and differs in the device number or in the kernel that mounts it.
    #[test]
    fn process_inherits_no_id_from_a_cloned_disk() {
        let directory = tempfile::tempdir().unwrap();
        let cache = DiskCache::open(directory.path(), 1, None).unwrap();
        let path = cache.root.with_extension("processes");
        let boot_id = fs::read_to_string(BOOT_ID_PATH).unwrap();
        let device = format!(" {} ", cache.root.metadata().unwrap().dev());
        for (own_value, original_value) in [(boot_id.trim(), "another-boot"), (&device, " 0 ")] {
            cache.register_process(NodeId(1)).unwrap();
            let text = fs::read_to_string(&path).unwrap();
            fs::write(&path, text.replace(own_value, original_value)).unwrap();
            assert_eq!(cache.register_process(NodeId(2)).unwrap(), []);
        }
    }

    #[test]
    fn only_a_copy_with_the_same_size_and_checksum_is_intact() {
        let root = tempfile::tempdir().unwrap();
        let cache = DiskCache::open(root.path(), 1, None).unwrap();
        let directory = cache.open_directory("shard").unwrap();
        let reference = FileReference {
            name: "file".into(),
            size_bytes: 600_000,
            checksum: crc32fast::hash(&[1; 600_000]),
        };
        assert!(directory.has_intact_file(&reference).is_err());
        for (byte, length, expected) in [
            (1, 600_000, true),
            (2, 600_000, false),
            (1, 600_001, false),
            (1, 0, false),
        ] {
            write_file(&*directory, &vec![byte; length], true);
            assert_eq!(directory.has_intact_file(&reference).unwrap(), expected);
        }
    }

    #[test]
    fn removed_directory_is_freed_gradually() {
        let root = tempfile::tempdir().unwrap();
        let cache = DiskCache::open(root.path(), 1, None).unwrap();
        write_file(
            &*cache.open_directory("shard").unwrap(),
            &vec![1; 4 << 20],
            true,
        );
        cache.remove_directory("shard");
        assert!(!cache.list_directories().contains(&"shard".to_owned()));
        assert_eq!(cache.deletions.count_releasable_bytes(), 4 << 20);
    }

    #[test]
    fn mapping_keeps_its_content_when_file_is_replaced_and_removed() {
        let root = tempfile::tempdir().unwrap();
        let cache = DiskCache::open(root.path(), 1, None).unwrap();
        assert!(DiskCache::open(root.path(), 1, None).is_err());
        let directory = cache.open_directory("shard").unwrap();
        write_file(&*directory, b"unfinished", false);
        assert!(directory.list_cached_files().is_empty());
        write_file(&*directory, b"original", true);
        let mapping = directory.open_file("file").unwrap();
        write_file(&*directory, b"new", true);
        assert_eq!(directory.open_file("file").unwrap(), "new");
        assert_eq!(directory.open_file_on_demand("file").unwrap(), "new");
        cache.remove_directory("shard");
        assert_eq!(mapping, "original");
    }
}
