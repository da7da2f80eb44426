//! Multipart uploads in progress.
//!
//! Parts are durable, but the list of them is in memory: a restart aborts every upload. Completion commits the parts'
//! extents as one object and copies nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use s3s::dto::CompletedPart;
use s3s::{S3Result, s3_error};

use crate::disk::{Attributes, Extent, Object};

const MIN_PART_SIZE_BYTES: u64 = 5 << 20;
const MAX_PART_NUMBER: i32 = 10_000;
/// An upload without a new part for this long is aborted when another is created, so killed clients leak no space.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15 * 60);

struct Part {
    etag: String,
    extent: Option<Arc<Extent>>,
}

struct Upload {
    attributes: Attributes,
    parts: HashMap<i32, Part>,
    last_activity: Instant,
}

/// An object name and an upload id. The id becomes the object's ETag.
pub(crate) type UploadKey = (String, String);

#[derive(Default)]
pub(crate) struct Uploads(HashMap<UploadKey, Upload>);

impl Uploads {
    /// Returns the id of a new upload.
    pub fn create_upload(&mut self, name: String, attributes: Attributes) -> String {
        self.0
            .retain(|_, upload| upload.last_activity.elapsed() < IDLE_TIMEOUT);
        let upload_id = attributes.etag.clone();
        let upload = Upload {
            attributes,
            parts: HashMap::new(),
            last_activity: Instant::now(),
        };
        self.0.insert((name, upload_id.clone()), upload);
        upload_id
    }

    /// Adds or replaces a part, and returns its ETag.
    pub fn add_part(
        &mut self,
        key: &UploadKey,
        part_number: i32,
        extent: Option<Arc<Extent>>,
    ) -> S3Result<String> {
        if !(1..=MAX_PART_NUMBER).contains(&part_number) {
            return Err(s3_error!(
                InvalidArgument,
                "partNumber {part_number} is not between 1 and {MAX_PART_NUMBER}"
            ));
        }
        let upload = self.0.get_mut(key).ok_or_else(|| s3_error!(NoSuchUpload))?;
        let etag = format!("{:032x}", rand::random::<u128>());
        upload.parts.insert(
            part_number,
            Part {
                etag: etag.clone(),
                extent,
            },
        );
        upload.last_activity = Instant::now();
        Ok(etag)
    }

    /// Returns the object that consists of `completed_parts`.
    pub fn assemble_object(
        &self,
        key: &UploadKey,
        completed_parts: &[CompletedPart],
    ) -> S3Result<Object> {
        let upload = self.0.get(key).ok_or_else(|| s3_error!(NoSuchUpload))?;
        if completed_parts.is_empty() {
            return Err(s3_error!(MalformedXML, "the list of parts is empty"));
        }
        if !completed_parts.is_sorted_by(|left, right| left.part_number < right.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let mut extents = Vec::new();
        for (index, completed_part) in completed_parts.iter().enumerate() {
            let part_number = completed_part.part_number.unwrap_or(0);
            let part = upload
                .parts
                .get(&part_number)
                .filter(|part| {
                    completed_part
                        .e_tag
                        .as_ref()
                        .is_some_and(|etag| etag.value() == part.etag)
                })
                .ok_or_else(|| {
                    s3_error!(
                        InvalidPart,
                        "part {part_number} is absent or has another ETag"
                    )
                })?;
            let size = part.extent.as_ref().map_or(0, |extent| extent.get_size());
            if size < MIN_PART_SIZE_BYTES && index + 1 < completed_parts.len() {
                return Err(s3_error!(
                    EntityTooSmall,
                    "part {part_number} has {size} bytes, under {MIN_PART_SIZE_BYTES}"
                ));
            }
            extents.extend(part.extent.clone());
        }
        let attributes = Attributes {
            last_modified: SystemTime::now(),
            ..upload.attributes.clone()
        };
        Ok(Object {
            attributes,
            extents,
        })
    }

    /// Returns whether the upload existed.
    pub fn remove_upload(&mut self, key: &UploadKey) -> bool {
        self.0.remove(key).is_some()
    }
}
