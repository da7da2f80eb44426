//! The checksum of a whole export file. See `docs/formats/export.md`.
//!
//! It is at a fixed offset and outside of the Parquet metadata, so it covers the footer, and a program that rewrites the
//! file drops it.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use xxhash_rust::xxh3::Xxh3;

/// Parquet's own magic number.
const MAGIC_BYTES: usize = 4;
const MARKER: &[u8; 8] = b"FDXXXH3\0";
const CHECKSUM_OFFSET: usize = MAGIC_BYTES + MARKER.len();
const CHECKSUM_BYTES: usize = size_of::<u64>();

/// Returns the bytes that follow the magic number while the checksum is computed.
pub fn create_header() -> Vec<u8> {
    [&MARKER[..], &[0; CHECKSUM_BYTES]].concat()
}

/// Hashes all bytes that it passes on.
pub struct ChecksumWriter<W> {
    output: W,
    hasher: Xxh3,
}

impl<W> ChecksumWriter<W> {
    pub fn new(output: W) -> Self {
        Self {
            output,
            hasher: Xxh3::new(),
        }
    }
}

impl ChecksumWriter<File> {
    /// Completes the header, after the last write.
    pub fn store_checksum(&self) -> io::Result<()> {
        self.output
            .write_all_at(&self.hasher.digest().to_le_bytes(), CHECKSUM_OFFSET as u64)
    }
}

impl<W: Write> Write for ChecksumWriter<W> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        let length = self.output.write(buffer)?;
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// Reads `file`, which is at its start, and fails if it has a checksum that differs from that of its content.
pub fn verify_checksum(mut file: &File) -> Result<()> {
    let mut header = [0; CHECKSUM_OFFSET + CHECKSUM_BYTES];
    match file.read_exact(&mut header) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
        result => result?,
    }
    if !header[MAGIC_BYTES..].starts_with(MARKER) {
        return Ok(());
    }
    let expected = u64::from_le_bytes(header[CHECKSUM_OFFSET..].try_into()?);
    header[CHECKSUM_OFFSET..].fill(0);
    let mut writer = ChecksumWriter::new(io::sink());
    io::copy(
        &mut BufReader::with_capacity(1 << 20, header.chain(file)),
        &mut writer,
    )?;
    let actual = writer.hasher.digest();
    ensure!(
        actual == expected,
        "the export is damaged or incomplete: its checksum is {actual:016x}, expected {expected:016x}"
    );
    Ok(())
}
