//! Applies a patch to the copy of a row in a dry run.

use std::collections::BTreeMap;

use freshdex_core::json::JsonValue;

/// Like [`JsonValue::merge_patch`], but an object that only dotted keys have named applies to each object of an array.
pub(super) struct PatchMerger {
    pub implied_objects: Vec<String>,
    pub patch_bytes: usize,
    /// The result is incomplete once this exceeds `max_work_bytes`.
    pub work_bytes: usize,
    pub max_work_bytes: usize,
    pub has_changed: bool,
}

impl PatchMerger {
    pub fn merge_value<'a>(
        &mut self,
        value: &mut JsonValue<'a>,
        patch: &JsonValue<'a>,
        path: &str,
    ) {
        if !self.merge_objects(value, patch, path) && value != patch {
            self.has_changed = true;
            *value = patch.clone();
        }
    }

    /// Returns whether `value` has an object that takes `patch`.
    fn merge_objects<'a>(
        &mut self,
        value: &mut JsonValue<'a>,
        patch: &JsonValue<'a>,
        path: &str,
    ) -> bool {
        match (value, patch) {
            _ if self.work_bytes > self.max_work_bytes => true,
            (JsonValue::Object(members), JsonValue::Object(patches)) => {
                let mut patches =
                    BTreeMap::from_iter(patches.iter().map(|(key, patch)| (key.clone(), patch)));
                for (key, value) in members.iter_mut() {
                    if let Some(patch) = patches.remove(&*key) {
                        self.work_bytes += path.len();
                        self.merge_value(value, patch, &format!("{path}.{key}"));
                    }
                }
                self.has_changed |= !patches.is_empty();
                members.extend(patches.into_iter().map(|(key, patch)| (key, patch.clone())));
                true
            }
            (JsonValue::Array(elements), _)
                if self.implied_objects.iter().any(|other| *other == path[1..]) =>
            {
                self.work_bytes += elements.len() * self.patch_bytes;
                (elements.iter_mut()).fold(false, |is_found, element| {
                    is_found | self.merge_objects(element, patch, path)
                })
            }
            _ => false,
        }
    }
}
