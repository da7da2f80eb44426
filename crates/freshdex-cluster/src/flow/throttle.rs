//! Limits the file chunks in flight, per series of transfers and per node, and the rate of each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use freshdex_wal::store::PacingRate;
use tokio::sync::Semaphore;

/// At this value, the node has no limit.
pub(crate) const MAX_CHUNK_LIMIT: u32 = 12;

/// The rate of a background chunk while flushes and merges keep up (`journal/pacing.md`).
const BASE_CHUNK_BYTES_PER_SECOND: f64 = 24e6;

/// Divisible by every limit.
const PERMIT_COUNT: u32 = 27_720;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Upload,
    Download,
}

/// The node's limit per direction, which follows the congestion of its link. A chunk takes more permits the lower the
/// limit is.
pub(crate) struct TransferThrottle {
    /// Indexed by [`Direction`].
    permits: [Semaphore; 2],
    permits_per_chunk: AtomicU32,
    chunk_bytes_per_second: AtomicU64,
}

impl TransferThrottle {
    pub(crate) fn new() -> Self {
        Self {
            permits: std::array::from_fn(|_| Semaphore::new(PERMIT_COUNT as usize)),
            permits_per_chunk: AtomicU32::new(0),
            chunk_bytes_per_second: AtomicU64::new(BASE_CHUNK_BYTES_PER_SECOND as u64),
        }
    }

    pub(crate) fn set_chunk_limit(&self, limit: u32) {
        self.permits_per_chunk.store(
            if limit < MAX_CHUNK_LIMIT {
                PERMIT_COUNT / limit
            } else {
                0
            },
            Relaxed,
        );
    }

    /// Each level of backlog doubles the rate of background chunks.
    pub(crate) fn set_backlog_level(&self, level: f64) {
        let rate = BASE_CHUNK_BYTES_PER_SECOND * level.exp2();
        self.chunk_bytes_per_second.store(rate as u64, Relaxed);
    }

    pub(crate) fn get_chunk_limit(&self) -> u32 {
        PERMIT_COUNT
            .checked_div(self.permits_per_chunk.load(Relaxed))
            .unwrap_or(MAX_CHUNK_LIMIT)
    }
}

/// The limit of the transfers that share it. A merge's whole output at once would fill the network's queues.
pub(crate) struct TransferLimit {
    permits: Semaphore,
    is_paced: bool,
    throttle: Arc<TransferThrottle>,
}

impl TransferLimit {
    /// For a replica that serves requests meanwhile.
    pub(crate) fn for_background(throttle: &Arc<TransferThrottle>) -> Self {
        Self {
            permits: Semaphore::new(3),
            is_paced: true,
            throttle: throttle.clone(),
        }
    }

    /// For a replica that serves nothing until the transfer has finished.
    pub(crate) fn for_recovery(throttle: &Arc<TransferThrottle>) -> Self {
        Self {
            permits: Semaphore::new(8),
            is_paced: false,
            throttle: throttle.clone(),
        }
    }

    pub(crate) fn get_pacing_rate(&self) -> Option<PacingRate> {
        let bytes_per_second = self.throttle.chunk_bytes_per_second.load(Relaxed) as f64;
        self.is_paced.then_some(PacingRate { bytes_per_second })
    }

    pub(crate) async fn run_transfer<T>(
        &self,
        direction: Direction,
        transfer: impl Future<Output = T>,
    ) -> T {
        let _permit = self.permits.acquire().await;
        let TransferThrottle {
            permits,
            permits_per_chunk,
            ..
        } = &*self.throttle;
        let _node_permits = permits[direction as usize]
            .acquire_many(permits_per_chunk.load(Relaxed))
            .await;
        transfer.await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn node_limit_applies_per_direction_across_all_series() {
        let throttle = Arc::new(TransferThrottle::new());
        let limits: [_; 8] = std::array::from_fn(|_| TransferLimit::for_background(&throttle));
        // Each direction has 24 transfers of one second, and the series allow 12 of them at once.
        for (chunk_limit, expected_seconds) in [(1, 24), (4, 6), (MAX_CHUNK_LIMIT, 2)] {
            throttle.set_chunk_limit(chunk_limit);
            let start_time = Instant::now();
            let series = limits
                .iter()
                .zip([Direction::Upload, Direction::Download].into_iter().cycle());
            let transfers = series.cycle().take(48).map(|(limit, direction)| {
                limit.run_transfer(direction, async { sleep(Duration::from_secs(1)).await })
            });
            join_all(transfers).await;
            assert_eq!(
                (throttle.get_chunk_limit(), start_time.elapsed().as_secs()),
                (chunk_limit, expected_seconds)
            );
        }
    }
}
