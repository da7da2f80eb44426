//! Access to full vectors, which the index does not hold.

use freshdex_core::EntryId;

use crate::kernels::prefetch_bytes;

const BATCH_SIZE: usize = 256;
const PREFETCH_DISTANCE_BYTES: usize = 8192;

/// The full vectors of one field, for reranking, training and re-encoding.
pub trait VectorStore {
    /// Pushes one element per entry, in order: its little-endian `f32` components, or `None` if a merge dropped it
    /// as dead. Implementations only locate the slices; the caller prefetches them. At most 256 entries are passed.
    fn get_vectors<'a>(&'a self, entries: &[EntryId], vectors: &mut Vec<Option<&'a [u8]>>);
}

/// Returns how many vectors of `dimension` components to prefetch ahead of the one that is read.
pub(crate) fn compute_prefetch_distance(dimension: usize) -> usize {
    PREFETCH_DISTANCE_BYTES.div_ceil(4 * dimension.max(1))
}

/// Calls `visit` with the index and the vector of each of `entries` that has a vector of `dimension` components.
pub(crate) fn visit_vectors(
    store: &dyn VectorStore,
    dimension: usize,
    entries: &[EntryId],
    mut visit: impl FnMut(usize, &[u8]),
) {
    let prefetch_distance = compute_prefetch_distance(dimension);
    let mut vectors = Vec::with_capacity(entries.len().min(BATCH_SIZE));
    for (batch_index, batch) in entries.chunks(BATCH_SIZE).enumerate() {
        vectors.clear();
        store.get_vectors(batch, &mut vectors);
        vectors
            .iter()
            .take(prefetch_distance)
            .flatten()
            .for_each(|vector| prefetch_bytes(vector));
        for (index, vector) in vectors.iter().enumerate() {
            if let Some(Some(later_vector)) = vectors.get(index + prefetch_distance) {
                prefetch_bytes(later_vector);
            }
            if let Some(vector) = vector.filter(|vector| vector.len() == 4 * dimension) {
                visit(batch_index * BATCH_SIZE + index, vector);
            }
        }
    }
}
