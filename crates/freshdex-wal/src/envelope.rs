//! The framing of every stored object except table files: `magic:[u8; 4] format_version:u32 crc32:u32 body`.

use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use freshdex_core::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const HEADER_BYTES: usize = 12;

static CORRUPT_OBJECT_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns how often this process has decoded a corrupt object of any kind.
pub fn get_corrupt_object_count() -> u64 {
    CORRUPT_OBJECT_COUNT.load(Relaxed)
}

/// Counts the object or file at `path` as corrupt, and returns its error.
pub fn report_corrupt_object(path: &str, cause: impl Display) -> Error {
    CORRUPT_OBJECT_COUNT.fetch_add(1, Relaxed);
    Error::internal(format!("object {path} is corrupt: {cause}"))
}

/// One kind of stored object.
#[derive(Clone, Copy)]
pub struct Format {
    pub magic: [u8; 4],
    /// The version that is written. Every version from 1 up to it is read.
    pub version: u32,
}

impl Format {
    /// Fills in the first [`HEADER_BYTES`] of `object`, which the caller has reserved ahead of the body.
    pub fn finish_object(self, mut object: Vec<u8>) -> Bytes {
        let checksum = crc32fast::hash(&object[HEADER_BYTES..]);
        let header = [
            self.magic,
            self.version.to_le_bytes(),
            checksum.to_le_bytes(),
        ];
        object[..HEADER_BYTES].copy_from_slice(header.as_flattened());
        object.into()
    }

    /// Returns the format version of an object that [`Self::open_object`] has accepted.
    pub fn read_version(object: &[u8]) -> u32 {
        (&object[4..]).get_u32_le()
    }

    /// Returns the body of the object at `path` after checking its header.
    pub fn open_object(self, path: &str, object: &Bytes) -> Result<Bytes> {
        let ([magic, version, checksum, ..], _) = object.as_chunks::<4>() else {
            let cause = format!("it has only {} bytes", object.len());
            return Err(report_corrupt_object(path, cause));
        };
        let version = u32::from_le_bytes(*version);
        let body = object.slice(HEADER_BYTES..);
        if *magic != self.magic || u32::from_le_bytes(*checksum) != crc32fast::hash(&body) {
            let cause = "its magic number or checksum is wrong";
            return Err(report_corrupt_object(path, cause));
        }
        if !(1..=self.version).contains(&version) {
            let supported_version = self.version;
            return Err(Error::internal(format!(
                "object {path} has format version {version}, but this release reads versions 1 to {supported_version}"
            )));
        }
        Ok(body)
    }
}

/// A small object whose body is JSON.
pub trait Record: Serialize + DeserializeOwned {
    const FORMAT: Format;

    /// Returns the format version to write. It is below that of [`Self::FORMAT`] while older nodes must read the record.
    fn get_format_version(&self) -> u32 {
        Self::FORMAT.version
    }

    fn encode_record(&self) -> Bytes {
        let mut object = vec![0; HEADER_BYTES];
        serde_json::to_writer(&mut object, self)
            .expect("records have string or integer keys and finite numbers");
        let version = self.get_format_version();
        Format {
            version,
            ..Self::FORMAT
        }
        .finish_object(object)
    }

    fn decode_record(path: &str, object: &Bytes) -> Result<Self> {
        serde_json::from_slice(&Self::FORMAT.open_object(path, object)?)
            .map_err(|error| report_corrupt_object(path, error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_object_refuses_every_flipped_bit_and_truncation() {
        let format = Format {
            magic: *b"TEST",
            version: 1,
        };
        let object = format.finish_object([&[0; HEADER_BYTES][..], b"body"].concat());
        assert_eq!(format.open_object("path", &object).unwrap(), "body");
        for bit in 0..object.len() * 8 {
            let mut corrupt = object.to_vec();
            corrupt[bit / 8] ^= 1 << (bit % 8);
            assert!(
                format.open_object("path", &corrupt.into()).is_err(),
                "bit {bit}"
            );
            assert!(
                format
                    .open_object("path", &object.slice(..bit / 8))
                    .is_err(),
                "length {}",
                bit / 8
            );
        }
    }

    #[test]
    fn open_object_reads_older_versions_and_refuses_newer_ones() {
        let [older, newer] = [1, 2].map(|version| Format {
            magic: *b"TEST",
            version,
        });
        let older_object = older.finish_object(vec![0; HEADER_BYTES]);
        assert!(newer.open_object("path", &older_object).is_ok());
        assert_eq!(Format::read_version(&older_object), 1);
        let newer_object = newer.finish_object(vec![0; HEADER_BYTES]);
        let error = older.open_object("path", &newer_object).unwrap_err();
        assert!(error.message.contains("format version 2"), "{error}");
    }
}
