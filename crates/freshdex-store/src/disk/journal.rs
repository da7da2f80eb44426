//! The journal, which maps names to bodies. `docs/formats/store.md` specifies its files.
//!
//! The state is the newest snapshot plus every log of the same or a later generation. Each record replaces or deletes
//! a name unconditionally, so a snapshot may be taken while commits continue: replaying the log over it is idempotent.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::pack::Location;
use super::{Attributes, Index, Object, format_file_name, list_file_numbers, sync_directory};

const FILE_MAGIC: [u8; 4] = *b"FDXS";
const FORMAT_VERSION: u32 = 1;
const FILE_HEADER_SIZE: usize = 8;
/// Starts each frame. It is not valid UTF-8, so no name or attribute contains it.
const FRAME_MAGIC: [u8; 4] = [0xff, 0xfd, 0xff, 0xfd];
const FRAME_HEADER_SIZE: usize = 12;
const LOG_EXTENSION: &str = "log";
const SNAPSHOT_EXTENSION: &str = "snapshot";
const SNAPSHOT_FRAME_RECORD_COUNT: usize = 1000;

#[derive(Serialize, Deserialize)]
pub(super) struct ObjectRecord {
    pub attributes: Attributes,
    pub locations: Vec<Location>,
}

/// A name and its new object, or `None` for a deletion.
pub(super) type Record = (String, Option<ObjectRecord>);

pub(super) fn create_record(name: String, object: Option<&Object>) -> Record {
    let object_record = object.map(|object| ObjectRecord {
        attributes: object.attributes.clone(),
        locations: object
            .extents
            .iter()
            .map(|extent| extent.location)
            .collect(),
    });
    (name, object_record)
}

/// The log that receives new records.
pub(super) struct Journal {
    directory: PathBuf,
    generation: u64,
    file: File,
    durable_size: u64,
    /// The records in the logs since the last snapshot was started.
    record_count: usize,
}

impl Journal {
    /// Replays `directory`, discards a torn last frame, and returns the objects by name.
    pub fn recover(directory: &Path) -> anyhow::Result<(Self, BTreeMap<String, ObjectRecord>)> {
        let mut objects = BTreeMap::new();
        let snapshot_generation = list_file_numbers(directory, SNAPSHOT_EXTENSION)?.pop();
        if let Some(generation) = snapshot_generation {
            replay_file(
                &directory.join(format_file_name(generation, SNAPSHOT_EXTENSION)),
                false,
                &mut objects,
            )?;
        }
        let first_generation = snapshot_generation.unwrap_or(0);
        let generation = match list_file_numbers(directory, LOG_EXTENSION)?.pop() {
            None if snapshot_generation.is_none() => create_log(directory, 0).map(|_| 0)?,
            last_generation => last_generation.unwrap_or(0).max(first_generation),
        };

        let get_log_path = |generation| directory.join(format_file_name(generation, LOG_EXTENSION));
        let mut durable_size = 0;
        let mut record_count = 0;
        for log_generation in first_generation..=generation {
            let replay = replay_file(
                &get_log_path(log_generation),
                log_generation == generation,
                &mut objects,
            )?;
            durable_size = replay.valid_size;
            record_count += replay.record_count;
        }
        let file = File::options().write(true).open(get_log_path(generation))?;
        let journal = Self {
            directory: directory.to_owned(),
            generation,
            file,
            durable_size,
            record_count,
        };
        // This also syncs frames that a killed process left in the page cache, before they become visible.
        journal.truncate_to_durable_size()?;
        sync_directory(directory)?;
        Ok((journal, objects))
    }

    pub fn get_record_count(&self) -> usize {
        self.record_count
    }

    /// Appends `records` atomically and durably. After an error, call `truncate_to_durable_size`.
    pub fn append_records(&mut self, records: &[Record]) -> io::Result<()> {
        let frame = encode_frame(records)?;
        self.file.write_all_at(&frame, self.durable_size)?;
        self.file.sync_data()?;
        self.durable_size += frame.len() as u64;
        self.record_count += records.len();
        Ok(())
    }

    pub fn truncate_to_durable_size(&self) -> io::Result<()> {
        self.file.set_len(self.durable_size)?;
        self.file.sync_all()
    }

    /// Continues in a new log, and returns the job that replaces the earlier files with a snapshot.
    pub fn start_generation(&mut self) -> io::Result<Compaction> {
        self.record_count = 0;
        self.file = create_log(&self.directory, self.generation + 1)?;
        self.generation += 1;
        self.durable_size = FILE_HEADER_SIZE as u64;
        Ok(Compaction {
            directory: self.directory.clone(),
            generation: self.generation,
        })
    }
}

/// A snapshot that is yet to be written.
pub(super) struct Compaction {
    directory: PathBuf,
    generation: u64,
}

impl Compaction {
    pub fn write_snapshot(self, index: &RwLock<Index>) -> io::Result<()> {
        create_file_atomically(
            &self.directory,
            self.generation,
            SNAPSHOT_EXTENSION,
            |file| {
                let mut last_name = String::new();
                loop {
                    let entries: Vec<_> = index
                        .read()
                        .list_entries("", "", &last_name)
                        .take(SNAPSHOT_FRAME_RECORD_COUNT)
                        .collect();
                    let Some(last_entry) = entries.last() else {
                        return Ok(());
                    };
                    last_name = last_entry.name.clone();
                    let records: Vec<_> = entries
                        .into_iter()
                        .map(|entry| create_record(entry.name, entry.object.as_deref()))
                        .collect();
                    file.write_all(&encode_frame(&records)?)?;
                }
            },
        )?;
        for extension in [LOG_EXTENSION, SNAPSHOT_EXTENSION] {
            for generation in list_file_numbers(&self.directory, extension)? {
                if generation < self.generation {
                    fs::remove_file(self.directory.join(format_file_name(generation, extension)))?;
                }
            }
        }
        Ok(())
    }
}

fn create_log(directory: &Path, generation: u64) -> io::Result<File> {
    create_file_atomically(directory, generation, LOG_EXTENSION, |_| Ok(()))
}

fn create_file_atomically(
    directory: &Path,
    generation: u64,
    extension: &str,
    write_frames: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    let temporary_path = directory.join(format!("{extension}.tmp"));
    let mut file = File::create(&temporary_path)?;
    file.write_all(&[FILE_MAGIC, FORMAT_VERSION.to_le_bytes()].concat())?;
    write_frames(&mut file)?;
    file.sync_all()?;
    fs::rename(
        temporary_path,
        directory.join(format_file_name(generation, extension)),
    )?;
    sync_directory(directory)?;
    Ok(file)
}

fn encode_frame(records: &[Record]) -> io::Result<Vec<u8>> {
    let payload = postcard::to_stdvec(records).map_err(io::Error::other)?;
    let size = u32::try_from(payload.len()).map_err(io::Error::other)?;
    Ok([
        &FRAME_MAGIC[..],
        &size.to_le_bytes(),
        &crc32fast::hash(&payload).to_le_bytes(),
        &payload,
    ]
    .concat())
}

/// Returns the payload of the frame at the start of `bytes`, if it is complete and its checksum matches.
fn decode_frame(bytes: &[u8]) -> Option<&[u8]> {
    let (size, rest) = bytes.strip_prefix(&FRAME_MAGIC)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let payload = rest.get(..u32::from_le_bytes(*size) as usize)?;
    (!payload.is_empty() && crc32fast::hash(payload) == u32::from_le_bytes(*checksum))
        .then_some(payload)
}

struct Replay {
    valid_size: u64,
    record_count: usize,
}

fn replay_file(
    path: &Path,
    is_last_log: bool,
    objects: &mut BTreeMap<String, ObjectRecord>,
) -> anyhow::Result<Replay> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let Some(version) = bytes
        .strip_prefix(&FILE_MAGIC)
        .and_then(<[u8]>::first_chunk)
    else {
        bail!("{} is not a store journal file", path.display());
    };
    let version = u32::from_le_bytes(*version);
    ensure!(
        version == FORMAT_VERSION,
        "{} has format version {version}, but this build reads only version {FORMAT_VERSION}",
        path.display()
    );

    let mut offset = FILE_HEADER_SIZE;
    let mut record_count = 0;
    let describe_corruption = |offset| format!("{} is corrupt at offset {offset}", path.display());
    while let Some(payload) = decode_frame(&bytes[offset..]) {
        let records: Vec<Record> =
            postcard::from_bytes(payload).with_context(|| describe_corruption(offset))?;
        record_count += records.len();
        for (name, object) in records {
            match object {
                Some(object) => objects.insert(name, object),
                None => objects.remove(&name),
            };
        }
        offset += FRAME_HEADER_SIZE + payload.len();
    }
    // A frame is synced before the next is written, so a crash can damage only the last frame of the last log.
    let has_later_frame =
        (offset..bytes.len()).any(|start| decode_frame(&bytes[start..]).is_some());
    ensure!(
        offset == bytes.len() || (is_last_log && !has_later_frame),
        describe_corruption(offset)
    );
    Ok(Replay {
        valid_size: offset as u64,
        record_count,
    })
}
