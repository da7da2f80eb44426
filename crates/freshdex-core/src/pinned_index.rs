//! Reads of one timestamp over any length of time: points in time, scrolls and changes by query.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;

use crate::Result;
use crate::search::{Hit, SearchRequest, SearchResponse};

/// How long a read waits for the return of a node that holds a part of its snapshot. A paused node is removed from the
/// cluster like a stopped one, but keeps its memory.
pub const HOLDER_RETURN_TIMEOUT: Duration = Duration::from_secs(5);

/// The snapshots of all shards of an index at one timestamp. Dropping it releases them.
///
/// Once one of them is gone, reads fail with [`ErrorKind::SnapshotLost`](crate::ErrorKind).
#[async_trait]
pub trait PinnedIndex: Send + Sync {
    async fn search(&self, request: SearchRequest) -> Result<SearchResponse>;

    /// Returns whether the index was closed or deleted after it was pinned. The snapshots remain readable.
    fn has_index_ended(&self) -> bool {
        false
    }

    /// Makes a drain of a node that holds one of the snapshots wait until they are released.
    async fn delay_drains(&self) -> Result<()>;

    /// Starts to iterate over all matches of `request`. Without `is_ordered`, its sort is ignored.
    async fn open_scroll(
        self: Arc<Self>,
        request: SearchRequest,
        is_ordered: bool,
    ) -> Result<Box<dyn Scroll>>;
}

/// A position in the matches of a search.
#[async_trait]
pub trait Scroll: Send {
    fn get_match_count(&self) -> u64;

    /// Returns the hits at the position, which it does not change. The page is empty only after the last match.
    async fn read_page(&mut self, hit_limit: u32, limit_bytes: u64) -> Result<Vec<Hit>>;

    /// Moves past `hit_count` hits of the page that was read last.
    fn skip_hits(&mut self, hit_count: usize);
}
