//! Limits the file chunks in flight, per series of transfers and per node, and the rate of each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshdex_wal::store::PacingRate;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::congestion::Congestion;

/// At this value, the node has no limit.
pub(crate) const MAX_CHUNK_LIMIT: u32 = 12;

/// The rate of a background chunk while flushes and merges keep up (`journal/pacing.md`).
const BASE_CHUNK_BYTES_PER_SECOND: f64 = 24e6;

/// Smaller chunks wait for the store and not for the link, and do not count toward the node's limit.
const SMALL_CHUNK_BYTES: usize = 128 << 10;
/// On a congested link, this many small chunks count as one in a series, and any other chunk as one.
const SMALL_CHUNKS_PER_CHUNK: usize = 4;
/// Otherwise a chunk takes one share of its series per [`SMALL_CHUNK_BYTES`], and at most this many.
pub(crate) const SHARES_PER_CHUNK: usize = 8;

/// While [`Congestion::limits_recovery`] is set. One chunk at a time could be slower than the owner replaces files.
const LIMITED_RECOVERY_CHUNK_COUNT: u32 = 2;

/// Divisible by every limit.
const PERMIT_COUNT: u32 = 27_720;

pub(crate) fn count_shares(size_bytes: usize) -> u32 {
    size_bytes
        .div_ceil(SMALL_CHUNK_BYTES)
        .clamp(1, SHARES_PER_CHUNK) as u32
}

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
    congestion: Mutex<Congestion>,
    chunk_bytes_per_second: AtomicU64,
}

impl TransferThrottle {
    pub(crate) fn new() -> Self {
        Self {
            permits: std::array::from_fn(|_| Semaphore::new(PERMIT_COUNT as usize)),
            congestion: Congestion::NONE.into(),
            chunk_bytes_per_second: AtomicU64::new(BASE_CHUNK_BYTES_PER_SECOND as u64),
        }
    }

    pub(crate) fn set_congestion(&self, congestion: Congestion) {
        *self.congestion.lock() = congestion;
    }

    /// Each level of backlog doubles the rate of background chunks.
    pub(crate) fn set_backlog_level(&self, level: f64) {
        let rate = BASE_CHUNK_BYTES_PER_SECOND * level.exp2();
        self.chunk_bytes_per_second.store(rate as u64, Relaxed);
    }

    pub(crate) fn get_congestion(&self) -> Congestion {
        *self.congestion.lock()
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
            permits: Semaphore::new(3 * SHARES_PER_CHUNK),
            is_paced: true,
            throttle: throttle.clone(),
        }
    }

    /// For a replica that serves nothing until the transfer has finished.
    pub(crate) fn for_recovery(throttle: &Arc<TransferThrottle>) -> Self {
        Self {
            permits: Semaphore::new(8 * SHARES_PER_CHUNK),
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
        size_bytes: usize,
        transfer: impl Future<Output = T>,
    ) -> T {
        let is_small = size_bytes < SMALL_CHUNK_BYTES;
        let share_count = match self.throttle.get_congestion().chunk_limit {
            MAX_CHUNK_LIMIT => count_shares(size_bytes),
            _ if is_small => (SHARES_PER_CHUNK / SMALL_CHUNKS_PER_CHUNK) as u32,
            _ => SHARES_PER_CHUNK as u32,
        };
        let _shares = self.permits.acquire_many(share_count).await;
        if is_small {
            return transfer.await;
        }
        let congestion = self.throttle.get_congestion();
        let permit_count = match congestion.chunk_limit {
            chunk_limit if congestion.limits_recovery && !self.is_paced => {
                PERMIT_COUNT / chunk_limit.min(LIMITED_RECOVERY_CHUNK_COUNT)
            }
            MAX_CHUNK_LIMIT => 0,
            chunk_limit => PERMIT_COUNT / chunk_limit,
        };
        let node_permits = &self.throttle.permits[direction as usize];
        let _node_permits = node_permits.acquire_many(permit_count).await;
        transfer.await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    const LARGE_CHUNK_BYTES: usize = SHARES_PER_CHUNK * SMALL_CHUNK_BYTES;

    #[tokio::test(start_paused = true)]
    async fn node_limit_applies_from_the_size_of_a_small_chunk_on() {
        let throttle = Arc::new(TransferThrottle::new());
        throttle.set_congestion(Congestion {
            chunk_limit: 4,
            ..Congestion::NONE
        });
        let limit = TransferLimit::for_recovery(&throttle);
        let start_time = Instant::now();
        let transfer = || async { sleep(Duration::from_secs(1)).await };
        join_all(
            (0..24).map(|_| limit.run_transfer(Direction::Download, SMALL_CHUNK_BYTES, transfer())),
        )
        .await;
        assert_eq!(start_time.elapsed().as_secs(), 6);
    }

    #[tokio::test(start_paused = true)]
    async fn node_limit_applies_per_direction_across_all_series() {
        let throttle = Arc::new(TransferThrottle::new());
        let limits: [_; 8] = std::array::from_fn(|_| TransferLimit::for_background(&throttle));
        // Each direction has 24 transfers of one second, and the series allow 12 of them at once.
        for (chunk_limit, expected_seconds) in [(1, 24), (4, 6), (MAX_CHUNK_LIMIT, 2)] {
            throttle.set_congestion(Congestion {
                chunk_limit,
                ..Congestion::NONE
            });
            let start_time = Instant::now();
            let series = limits
                .iter()
                .zip([Direction::Upload, Direction::Download].into_iter().cycle());
            let transfers = series.cycle().take(48).map(|(limit, direction)| {
                limit.run_transfer(direction, LARGE_CHUNK_BYTES, async {
                    sleep(Duration::from_secs(1)).await
                })
            });
            join_all(transfers).await;
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_commits_limit_only_the_download_of_a_whole_shard() {
        let throttle = Arc::new(TransferThrottle::new());
        throttle.set_congestion(Congestion {
            limits_recovery: true,
            ..Congestion::NONE
        });
        for (limit, expected_seconds) in [
            (TransferLimit::for_recovery(&throttle), 12),
            (TransferLimit::for_background(&throttle), 8),
        ] {
            let start_time = Instant::now();
            let transfer = || async { sleep(Duration::from_secs(1)).await };
            join_all(
                (0..24).map(|_| {
                    limit.run_transfer(Direction::Download, LARGE_CHUNK_BYTES, transfer())
                }),
            )
            .await;
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    }
}
