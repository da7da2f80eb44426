//! Lets the replicas of one index share its definition and its layout, which both grow with the mapping.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use freshdex_core::IndexDefinition;
use parking_lot::Mutex;

use crate::layout::Layout;

type CacheEntry = (Weak<IndexDefinition>, Weak<Layout>);

/// By index name. Clones share their entries. An entry lasts while a shard uses it.
#[derive(Clone, Debug, Default)]
pub struct SchemaCache(Arc<Mutex<HashMap<String, Vec<CacheEntry>>>>);

impl SchemaCache {
    /// Returns a definition that equals `definition`, and its layout.
    pub(crate) fn intern_definition(
        &self,
        definition: Arc<IndexDefinition>,
    ) -> (Arc<IndexDefinition>, Arc<Layout>) {
        // Threads of all priorities take the lock, so the comparisons run without it. A race only adds a duplicate.
        let entries = self.0.lock().get(&definition.name).cloned();
        let cached = entries.iter().flatten().find_map(|(other, layout)| {
            (other.upgrade().filter(|other| *other == definition)).zip(layout.upgrade())
        });
        cached.unwrap_or_else(|| {
            let layout = Arc::new(Layout::new(&definition.schema));
            let is_used = |(_, layout): &CacheEntry| layout.strong_count() > 0;
            let mut indexes = self.0.lock();
            if indexes.len() == indexes.capacity() {
                indexes.retain(|_, entries| entries.iter().any(is_used));
            }
            let entries = indexes.entry(definition.name.clone()).or_default();
            entries.retain(is_used);
            entries.push((Arc::downgrade(&definition), Arc::downgrade(&layout)));
            (definition, layout)
        })
    }
}
