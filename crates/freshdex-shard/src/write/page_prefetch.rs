//! Starts the disk reads of batches before they are applied.
//!
//! A shard applies its operations in order, so one that waited for each window's pages would be limited by the disk's
//! latency instead of its throughput.

use freshdex_core::operation::{OperationDecoder, SemanticsVersion};

use super::window::Window;
use super::{BatchContext, ShardWriter};
use crate::stored::{MAX_SPECULATIVE_READ_BYTES, StoredSource};

impl ShardWriter {
    /// Requests the paged payloads that `encoded_operations` would read if they were applied now. It changes nothing,
    /// and leaves errors to [`Self::apply_batch`].
    pub fn prefetch_pages(&self, encoded_operations: &[u8]) {
        let sources = self.shard.timeline.lock().get_newest_sources().clone();
        let context = BatchContext {
            definition: &self.context.definition,
            layout: &self.context.directory.layout,
            sources: &sources,
            semantics: SemanticsVersion::CURRENT,
        };
        let request_payload = |source: &StoredSource, payload: &[u8]| {
            source.prefetch_pages(&payload[..payload.len().min(MAX_SPECULATIVE_READ_BYTES)]);
        };
        let mut decoder = OperationDecoder::new(encoded_operations);
        let mut window = Window::new();
        while let Ok(true) = window.decode_operations(&mut decoder, context.layout) {
            window.prefetch_rows(&self.rows, context, request_payload);
        }
    }
}
