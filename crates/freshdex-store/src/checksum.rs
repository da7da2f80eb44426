//! Verifies the checksum headers of an upload.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::HeaderMap;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Md5};
use s3s::{S3Result, s3_error};

const CRC32_HEADER: &str = "x-amz-checksum-crc32";
const CRC32C_HEADER: &str = "x-amz-checksum-crc32c";
const CRC64NVME_HEADER: &str = "x-amz-checksum-crc64nvme";
const SHA1_HEADER: &str = "x-amz-checksum-sha1";
const SHA256_HEADER: &str = "x-amz-checksum-sha256";
const MD5_HEADER: &str = "content-md5";

/// Computes each checksum that a request has a header for.
pub(crate) struct ChecksumVerifier<'a> {
    headers: &'a HeaderMap,
    hasher: ChecksumHasher,
    md5: Option<Md5>,
}

impl<'a> ChecksumVerifier<'a> {
    pub fn new(headers: &'a HeaderMap) -> Self {
        let hasher = ChecksumHasher {
            crc32: headers.contains_key(CRC32_HEADER).then(Checksum::new),
            crc32c: headers.contains_key(CRC32C_HEADER).then(Checksum::new),
            crc64nvme: headers.contains_key(CRC64NVME_HEADER).then(Checksum::new),
            sha1: headers.contains_key(SHA1_HEADER).then(Checksum::new),
            sha256: headers.contains_key(SHA256_HEADER).then(Checksum::new),
        };
        let md5 = headers.contains_key(MD5_HEADER).then(Checksum::new);
        Self {
            headers,
            hasher,
            md5,
        }
    }

    pub fn add_chunk(&mut self, chunk: &[u8]) {
        self.hasher.update(chunk);
        if let Some(md5) = &mut self.md5 {
            md5.update(chunk);
        }
    }

    pub fn verify_checksums(self) -> S3Result<()> {
        let computed = self.hasher.finalize();
        let md5 = self.md5.map(|md5| BASE64_STANDARD.encode(md5.finalize()));
        for (header, checksum) in [
            (CRC32_HEADER, computed.checksum_crc32),
            (CRC32C_HEADER, computed.checksum_crc32c),
            (CRC64NVME_HEADER, computed.checksum_crc64nvme),
            (SHA1_HEADER, computed.checksum_sha1),
            (SHA256_HEADER, computed.checksum_sha256),
            (MD5_HEADER, md5),
        ] {
            if let Some(checksum) = checksum.filter(|checksum| self.headers[header] != checksum) {
                return Err(s3_error!(
                    BadDigest,
                    "{header} differs from the body's checksum {checksum}"
                ));
            }
        }
        Ok(())
    }
}
