//! The durable objects, ordered by name. A name is `<bucket>/<key>`.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::Extent;

/// Everything about an object except its body.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attributes {
    /// Random and different for every write, so that it costs no hash of the body.
    pub etag: String,
    pub last_modified: SystemTime,
    pub content_type: Option<String>,
    pub metadata: Option<HashMap<String, String>>,
}

impl Attributes {
    pub fn new(content_type: Option<String>, metadata: Option<HashMap<String, String>>) -> Self {
        let etag = format!("{:032x}", rand::random::<u128>());
        Self {
            etag,
            last_modified: SystemTime::now(),
            content_type,
            metadata,
        }
    }
}

/// One immutable version of an object. Its body is the concatenation of `extents`.
pub(crate) struct Object {
    pub attributes: Attributes,
    pub extents: Vec<Arc<Extent>>,
}

impl Object {
    pub fn get_size(&self) -> u64 {
        self.extents.iter().map(|extent| extent.get_size()).sum()
    }
}

/// An object, or with `object: None` a common prefix of several.
pub(crate) struct ListEntry {
    pub name: String,
    pub object: Option<Arc<Object>>,
}

#[derive(Default)]
pub(crate) struct Index {
    objects: BTreeMap<String, Arc<Object>>,
    stored_bytes: u64,
}

impl Index {
    pub fn get_object(&self, name: &str) -> Option<Arc<Object>> {
        self.objects.get(name).cloned()
    }

    pub fn get_object_count(&self) -> usize {
        self.objects.len()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    /// Replaces the object at `name`, or with `None` deletes it.
    pub(super) fn set_object(&mut self, name: String, object: Option<Arc<Object>>) {
        let previous = match object {
            Some(object) => {
                self.stored_bytes += object.get_size();
                self.objects.insert(name, object)
            }
            None => self.objects.remove(&name),
        };
        self.stored_bytes -= previous.map_or(0, |object| object.get_size());
    }

    /// Lists, in order, the entries that start with `prefix` and sort after `start_after`. Names that contain a
    /// non-empty `delimiter` after `prefix` are grouped into common prefixes.
    pub fn list_entries<'a>(
        &'a self,
        prefix: &'a str,
        delimiter: &'a str,
        start_after: &str,
    ) -> impl Iterator<Item = ListEntry> + use<'a> {
        let mut cursor = if start_after < prefix {
            Bound::Included(prefix.to_owned())
        } else {
            Bound::Excluded(start_after.to_owned())
        };
        let mut skipped_prefix = Some(start_after.to_owned());
        std::iter::from_fn(move || {
            loop {
                let (name, object) = self
                    .objects
                    .range::<String, _>((cursor.as_ref(), Bound::Unbounded))
                    .next()?;
                let suffix = name.strip_prefix(prefix)?;
                let Some(offset) = suffix.find(delimiter).filter(|_| !delimiter.is_empty()) else {
                    cursor = Bound::Excluded(name.clone());
                    return Some(ListEntry {
                        name: name.clone(),
                        object: Some(object.clone()),
                    });
                };
                let common_prefix = &name[..prefix.len() + offset + delimiter.len()];
                // Skips the group in one step, except names that continue with `char::MAX`, which the loop skips.
                cursor = Bound::Excluded(format!("{common_prefix}{}", char::MAX).max(name.clone()));
                if skipped_prefix.as_deref() != Some(common_prefix) {
                    skipped_prefix = Some(common_prefix.to_owned());
                    return Some(ListEntry {
                        name: common_prefix.to_owned(),
                        object: None,
                    });
                }
            }
        })
    }
}
