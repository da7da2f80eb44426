//! A static B-tree over the keys of a sorted array. A search of millions of entries waits for 6 cache misses in it,
//! against 21 in a binary search.

use crate::memory::prefetch_bytes;

pub const NODE_KEY_COUNT: usize = 16;
const NODE_BITS: u32 = NODE_KEY_COUNT.ilog2();

/// Level 0 is the array itself, and each higher level has the last key of each full node of the level below.
#[derive(Default)]
pub struct Fences {
    /// The levels from 1 on.
    keys: Box<[i128]>,
    entry_count: usize,
}

/// The node that a search reads next.
#[derive(Clone, Copy, Default)]
pub struct Node {
    pub level: u32,
    /// The index of the level's first key in [`Fences::keys`].
    level_start: usize,
    /// The index of the node's first key in its level.
    pub first_index: usize,
}

impl Fences {
    pub fn new(entry_count: usize, get_key: impl Fn(usize) -> i128) -> Self {
        let list_last_indexes = |count: usize| (NODE_KEY_COUNT - 1..count).step_by(NODE_KEY_COUNT);
        let key_counts =
            (1..usize::BITS / NODE_BITS).map(|level| entry_count >> (NODE_BITS * level));
        let mut keys = Vec::with_capacity(key_counts.sum());
        keys.extend(list_last_indexes(entry_count).map(get_key));
        let mut level = 0..keys.len();
        while !level.is_empty() {
            for index in list_last_indexes(level.len()) {
                keys.push(keys[level.start + index]);
            }
            level = level.end..keys.len();
        }
        Self {
            keys: keys.into(),
            entry_count,
        }
    }

    #[inline]
    fn count_keys(&self, level: u32) -> usize {
        self.entry_count >> (NODE_BITS * level)
    }

    /// The last key of a full node is omitted, because the level above has compared it.
    #[inline]
    fn get_keys(&self, node: Node) -> &[i128] {
        let end_index = self
            .count_keys(node.level)
            .min(node.first_index + NODE_KEY_COUNT - 1);
        &self.keys[node.level_start..][node.first_index..end_index]
    }

    /// `level_end` is the index after the last key of `level`.
    #[inline]
    fn prefetch_node(&self, level: u32, level_end: usize, first_index: usize) -> Node {
        let level_start = level_end.saturating_sub(self.count_keys(level));
        let node = Node {
            level,
            level_start,
            first_index,
        };
        if level > 0 {
            prefetch_bytes(bytemuck::cast_slice(self.get_keys(node)));
        }
        node
    }

    #[inline]
    pub fn prefetch_root(&self) -> Node {
        self.prefetch_node(
            self.entry_count.max(1).ilog2() / NODE_BITS,
            self.keys.len(),
            0,
        )
    }

    /// Returns the child of `node` with the first key that is not `is_before`, or with the end of the array.
    #[inline]
    pub fn prefetch_child(&self, node: Node, is_before: impl Fn(i128) -> bool) -> Node {
        let index = node.first_index + self.get_keys(node).partition_point(|&key| is_before(key));
        self.prefetch_node(node.level - 1, node.level_start, index * NODE_KEY_COUNT)
    }
}
