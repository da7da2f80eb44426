//! Lets a large bulk skip a second parse after a change of the definition that does not concern it.
//!
//! A parse can take longer than the interval at which other clients add fields, and would then never be current.
//!
//! Invariant: the operations are sent with a later definition only if parsing them with it would encode the same ones.

use std::collections::BTreeSet;

use bytes::Bytes;
use freshdex_core::Schema;
use freshdex_core::catalog::Access;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::service::{Index, IndexId};
use tokio::sync::OnceCell;

use crate::dispatch::Api;

/// A smaller body is parsed again in less time than a change of the catalog takes.
const MIN_BODY_BYTES: usize = 1 << 20;
/// Bounds the memory of a [`KeySet`].
const MAX_KEY_COUNT: usize = 1 << 16;

/// The segments of all object keys of a body.
type KeySet = BTreeSet<String>;

pub(super) struct ParsedBody {
    body: Bytes,
    /// Each index name of the body, with the index that it stood for.
    names: Vec<(String, IndexId)>,
    /// `None` if they cannot be listed.
    keys: OnceCell<Option<KeySet>>,
}

impl ParsedBody {
    pub fn from_large_body(body: &Bytes, names: Vec<(String, IndexId)>) -> Option<Self> {
        (body.len() >= MIN_BODY_BYTES).then(|| Self {
            body: body.clone(),
            names,
            keys: OnceCell::new(),
        })
    }

    /// Returns the current form of `index`, if the operations that were encoded for `index` are valid for that.
    pub async fn find_equivalent_index(&self, api: &Api, index: &Index) -> Option<Index> {
        let list_keys = async || {
            let body = self.body.clone();
            let work = api
                .body_reader
                .run_sized_work(body.len(), move || Ok(list_body_keys(&body)));
            work.await.ok()?
        };
        let keys = self.keys.get_or_init(list_keys).await.as_ref()?;
        let mut current = None::<Index>;
        for (name, _) in self.names.iter().filter(|(_, id)| *id == index.id) {
            let resolved = api
                .service
                .resolve_index(name, Access::Write, false)
                .await
                .ok()?;
            if resolved.id != index.id {
                return None;
            }
            // The write fails if this first version is replaced while the other names are resolved.
            current.get_or_insert(resolved);
        }
        current.filter(|current| {
            adds_only_other_paths(&index.definition.schema, &current.definition.schema, keys)
        })
    }
}

fn list_body_keys(body: &[u8]) -> Option<KeySet> {
    let mut keys = KeySet::new();
    for line in body.split(|&byte| byte == b'\n') {
        let line = decode_text(line).ok()?.trim_ascii();
        if line.len() > MAX_DOCUMENT_BYTES {
            return None;
        }
        if !line.is_empty() {
            add_keys(&JsonValue::parse_text(line).ok()?, &mut keys)?;
        }
    }
    Some(keys)
}

fn add_keys(value: &JsonValue<'_>, keys: &mut KeySet) -> Option<()> {
    match value {
        JsonValue::Array(elements) => elements
            .iter()
            .try_for_each(|element| add_keys(element, keys)),
        JsonValue::Object(members) => members.iter().try_for_each(|(key, child)| {
            for segment in key.split('.') {
                if !keys.contains(segment) {
                    (keys.len() < MAX_KEY_COUNT).then(|| keys.insert(segment.to_owned()))?;
                }
            }
            add_keys(child, keys)
        }),
        _ => Some(()),
    }
}

/// Returns whether `new` differs from `old` only by members, leaves and objects that no document with `keys` has.
fn adds_only_other_paths(old: &Schema, new: &Schema, keys: &KeySet) -> bool {
    let Some(changes) = new.changes.get(old.changes.len()..) else {
        return false;
    };
    let mut reverted = new.clone();
    reverted.revert_to_version(old.get_version());
    let is_absent = |path: &String| path.split('.').any(|segment| !keys.contains(segment));
    let adds_only_other_objects = changes.iter().all(|change| {
        change.field_kinds.is_empty()
            && change
                .objects
                .iter()
                .all(|(path, previous)| previous.is_none() && is_absent(path))
    });
    let adds_only_other_leaves = new.members.iter().enumerate().all(|(member_id, member)| {
        is_absent(&member.name)
            || old.members.get(member_id).is_some_and(|previous| {
                let mut added_inputs = member.inputs.iter().skip(previous.inputs.len());
                added_inputs.all(|input| input.path.iter().any(is_absent))
            })
    });
    reverted == *old && adds_only_other_objects && adds_only_other_leaves
}
