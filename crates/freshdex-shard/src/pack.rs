//! A *pack* holds all files of one small job, so that they share one object, one cached file and one mapping.
//!
//! The file `JOB.FAMILY` with a pack offset is a range of the file `JOB.pack`. See `journal/packs.md`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use freshdex_core::{Error, Result};

use crate::file_store::{Residency, read_file, write_file};
use crate::manifest::SourceFile;
use crate::{
    CopyState, FileContent, FileReference, FileStore, MemoryFileStore, Priority, TableManifest,
};

/// Segments expect their content to start at a cache line.
const ALIGNMENT_BYTES: usize = 64;
const PACK_EXTENSION: &str = "pack";

fn format_pack_name(job_name: &str) -> String {
    format!("{job_name}.{PACK_EXTENSION}")
}

fn get_job_name(file: &FileReference) -> Option<&str> {
    Some(file.name.rsplit_once('.')?.0)
}

impl SourceFile {
    pub fn is_packed(&self) -> bool {
        self.pack_offset.is_some()
    }

    pub fn is_in_pack(&self, pack: &FileReference) -> bool {
        let prefix = pack.name.strip_suffix(PACK_EXTENSION);
        self.is_packed() && prefix.is_some_and(|prefix| self.file.name.starts_with(prefix))
    }
}

/// Receives the files of one job. It keeps them in memory while they fit in a pack, and writes the others to `store`.
#[derive(Clone)]
pub struct PackBuffer {
    files: Arc<MemoryFileStore>,
    store: Arc<dyn FileStore>,
    written_bytes: Arc<AtomicU64>,
    max_pack_bytes: u64,
}

impl PackBuffer {
    pub fn new(store: Arc<dyn FileStore>, max_pack_bytes: u64) -> Self {
        Self {
            files: Arc::default(),
            store,
            written_bytes: Arc::default(),
            max_pack_bytes,
        }
    }

    fn has_overflowed(&self) -> bool {
        self.written_bytes.load(Relaxed) > self.max_pack_bytes
    }
}

impl FileStore for PackBuffer {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn Write + Send>> {
        Ok(Box::new(BufferedFile {
            name: name.to_owned(),
            buffer: self.clone(),
            content: Vec::new(),
            stored_file: None,
        }))
    }

    fn open_file(&self, name: &str) -> io::Result<Bytes> {
        self.files.open_file(name)
    }
}

struct BufferedFile {
    name: String,
    buffer: PackBuffer,
    content: Vec<u8>,
    /// Replaces `content` once the buffer has overflowed.
    stored_file: Option<Box<dyn Write + Send>>,
}

impl Write for BufferedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer
            .written_bytes
            .fetch_add(bytes.len() as u64, Relaxed);
        if self.stored_file.is_none() && self.buffer.has_overflowed() {
            let file = self.buffer.store.create_file(&self.name)?;
            self.stored_file
                .insert(file)
                .write_all(&std::mem::take(&mut self.content))?;
        }
        match &mut self.stored_file {
            Some(file) => file.write_all(bytes)?,
            None => self.content.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stored_file.as_mut().map_or(Ok(()), Write::flush)
    }
}

impl Drop for BufferedFile {
    fn drop(&mut self) {
        if self.stored_file.is_none() {
            let content = std::mem::take(&mut self.content);
            self.buffer.files.insert_file(&self.name, content.into());
        }
    }
}

/// Copies `files` from `buffer` to its store: as one pack unless it has overflowed, and otherwise one by one.
pub fn write_buffered_files(
    buffer: &PackBuffer,
    job_name: &str,
    mut files: Vec<&mut SourceFile>,
) -> Result<Option<FileReference>> {
    let store = &*buffer.store;
    if files.is_empty() || buffer.has_overflowed() {
        for name in buffer.files.list_files() {
            write_file(store, name.clone(), |output| {
                output.write_all(&buffer.open_file(&name)?)
            })?;
        }
        return Ok(None);
    }
    let pack = write_file(store, format_pack_name(job_name), |output| {
        let mut end_offset = 0usize;
        for source in &mut files {
            let content = buffer.open_file(&source.file.name)?;
            let offset = end_offset.next_multiple_of(ALIGNMENT_BYTES);
            output.write_all(&[0; ALIGNMENT_BYTES][..offset - end_offset])?;
            output.write_all(&content)?;
            source.pack_offset = Some(offset as u64);
            end_offset = offset + content.len();
        }
        Ok(())
    });
    pack.map(Some)
}

#[derive(Clone)]
pub struct OpenedPack {
    bytes: Bytes,
    pub content: FileContent,
}

/// By file name.
pub type OpenedPacks = BTreeMap<String, OpenedPack>;

/// Opens the packs of `manifest` that are not among `previous`.
pub fn open_packs(
    manifest: &TableManifest,
    store: &dyn FileStore,
    previous: Option<&OpenedPacks>,
) -> Result<OpenedPacks> {
    let open_pack = |file: &FileReference| {
        let pack = match previous.and_then(|packs| packs.get(&file.name)) {
            Some(pack) => pack.clone(),
            None => read_file(store, file, Residency::Queried, |bytes, copy_state| {
                let content = FileContent::for_index(bytes.clone(), Priority::TextIndex)
                    .with_copy_state(copy_state);
                Ok(OpenedPack { bytes, content })
            })?,
        };
        Ok((file.name.clone(), pack))
    };
    manifest.packs.iter().map(open_pack).collect()
}

/// A store in which the packed files of one manifest can be opened too.
pub struct UnpackedStore<'a> {
    store: &'a dyn FileStore,
    packed_files: BTreeMap<&'a str, (Bytes, CopyState)>,
}

impl<'a> UnpackedStore<'a> {
    pub fn new(
        store: &'a dyn FileStore,
        manifest: &'a TableManifest,
        packs: &OpenedPacks,
    ) -> Result<Self> {
        let find_content = |source: &SourceFile| {
            let pack = packs.get(&format_pack_name(get_job_name(&source.file)?))?;
            let suffix = pack.bytes.get(source.pack_offset? as usize..)?;
            let content = suffix.get(..source.file.size_bytes as usize)?;
            Some((
                pack.bytes.slice_ref(content),
                pack.content.copy_state.clone(),
            ))
        };
        let mut packed_files = BTreeMap::new();
        for source in manifest.list_sources().filter(|source| source.is_packed()) {
            let name = source.file.name.as_str();
            let content = find_content(source).ok_or_else(|| {
                Error::internal(format!("file {name} is in no pack of the manifest"))
            })?;
            packed_files.insert(name, content);
        }
        Ok(Self {
            store,
            packed_files,
        })
    }
}

impl FileStore for UnpackedStore<'_> {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn Write + Send>> {
        self.store.create_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Bytes> {
        let content = self.packed_files.get(name).map(|file| file.0.clone());
        content.map_or_else(|| self.store.open_file(name), Ok)
    }

    fn open_queried_file(&self, file: &FileReference) -> io::Result<(Bytes, CopyState)> {
        let opened = self.packed_files.get(file.name.as_str()).cloned();
        opened.map_or_else(|| self.store.open_queried_file(file), Ok)
    }

    fn open_file_on_demand(&self, name: &str) -> io::Result<Bytes> {
        let content = self.packed_files.get(name).map(|file| file.0.clone());
        content.map_or_else(|| self.store.open_file_on_demand(name), Ok)
    }
}
