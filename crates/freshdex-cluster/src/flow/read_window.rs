//! Bounds the reads that a gateway has sent to other nodes, and sheds those that cannot start.
//!
//! When one replica or link is overloaded, the gateways are idle and their reads queue at that replica. Once they wait
//! there longer than snapshots are kept, each fails and starts again, which sustains the overload. With a window they
//! wait at the gateway instead, before they take a read timestamp.

use std::ops::RangeInclusive;
use std::pin::Pin;
use std::time::Duration;

use freshdex_core::{Error, Result};
use freshdex_flow::QueueController;
use freshdex_runtime::{Runtime, run_until_scheduled};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::BURST_TOLERANCE;

/// A read takes one permit per shard, within [`PERMITS_PER_READ`]. The window thereby holds 512 reads up to 8 shards,
/// and fewer beyond, where each read sends more messages.
const PERMIT_COUNT: usize = 4096;
const PERMITS_PER_READ: RangeInclusive<u32> = 8..=64;

/// The only node of a cluster sends no messages, and each of its reads first waits for a GET. Its window holds as many
/// reads as a node accepts pending queries.
const PERMITS_PER_LOCAL_READ: u32 = 4;

/// A read leaves the window after this long or once a query scheduler has it, so that expensive ones cannot keep cheap ones out.
const MAX_OCCUPANCY: Duration = Duration::from_secs(1);

/// How long a read waits in a standing queue.
const MAX_STANDING_DELAY: Duration = Duration::from_millis(100);

/// Gets have their own permits, so that an overload of searches neither delays nor sheds them.
pub(crate) struct ReadWindow {
    pub gets: ReadPermits,
    pub searches: ReadPermits,
}

impl ReadWindow {
    pub(crate) fn new() -> Self {
        Self {
            gets: ReadPermits::new(),
            searches: ReadPermits::new(),
        }
    }
}

pub(crate) struct ReadPermits {
    permits: Semaphore,
    controller: Mutex<QueueController>,
}

impl ReadPermits {
    fn new() -> Self {
        Self {
            permits: Semaphore::new(PERMIT_COUNT),
            controller: QueueController::new(BURST_TOLERANCE).into(),
        }
    }

    /// `shard_count` is `None` in a cluster of one node.
    pub(crate) async fn run_read<T>(
        &self,
        runtime: &Runtime,
        shard_count: Option<u32>,
        mut read: Pin<&mut impl Future<Output = Result<T>>>,
    ) -> Result<T> {
        let permit_count = shard_count.map_or(PERMITS_PER_LOCAL_READ, |count| {
            count.clamp(*PERMITS_PER_READ.start(), *PERMITS_PER_READ.end())
        });
        let permit = self.acquire_permits(runtime, permit_count).await?;
        let occupancy = run_until_scheduled(read.as_mut());
        if let Some(Some(result)) = runtime.run_with_timeout(MAX_OCCUPANCY, occupancy).await {
            return result;
        }
        drop(permit);
        read.await
    }

    async fn acquire_permits(&self, runtime: &Runtime, count: u32) -> Result<SemaphorePermit<'_>> {
        if let Ok(permit) = self.permits.try_acquire_many(count) {
            return Ok(permit);
        }
        let now = runtime.get_time();
        let timeout = {
            let mut controller = self.controller.lock();
            controller.record_backlog(now..now);
            controller
                .get_remaining_tolerance(now)
                .max(MAX_STANDING_DELAY)
        };
        let permit = runtime
            .run_with_timeout(timeout, self.permits.acquire_many(count))
            .await
            .and_then(|permit| permit.ok());
        permit.ok_or_else(|| {
            Error::overloaded("the node has its limit of reads that wait for other nodes")
        })
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use freshdex_core::ErrorKind;
    use freshdex_runtime::{SimulatedEnvironment, report_scheduled_query};
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    /// Offers `rate` reads a second for 10 s. Returns each one's latency, or `None` if it was refused.
    async fn offer_reads<F: Future>(
        runtime: &Runtime,
        rate: u32,
        serve_read: impl Fn() -> F,
    ) -> Vec<Option<Duration>> {
        let (window, serve_read) = (&ReadPermits::new(), &serve_read);
        let send_read = |index: u32| async move {
            runtime.sleep(Duration::from_secs(1) * index / rate).await;
            let start_time = runtime.get_time();
            let result = window
                .run_read(runtime, Some(1), pin!(serve_read().map(Ok)))
                .await;
            result
                .inspect_err(|error| assert_eq!(error.kind, ErrorKind::Overloaded))
                .ok()?;
            Some(runtime.get_elapsed(start_time))
        };
        join_all((0..rate * 10).map(send_read)).await
    }

    #[tokio::test(start_paused = true)]
    async fn reads_are_not_refused_during_a_stall_of_three_seconds() {
        let runtime = &Runtime::new(SimulatedEnvironment::new(1, 1.0));
        let end_time = runtime.get_time() + Duration::from_secs(3);
        let wait_for_end = || runtime.sleep(end_time.saturating_sub(runtime.get_time()));
        assert!(
            offer_reads(runtime, 2000, wait_for_end)
                .await
                .iter()
                .all(Option::is_some)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn scheduled_reads_do_not_occupy_the_window() {
        let runtime = &Runtime::new(SimulatedEnvironment::new(1, 1.0));
        let serve_read = || async {
            report_scheduled_query();
            runtime.sleep(MAX_OCCUPANCY).await;
        };
        let latencies = offer_reads(runtime, 2000, serve_read).await;
        let max_latency = MAX_OCCUPANCY + Duration::from_millis(5);
        assert!(
            latencies
                .iter()
                .all(|latency| latency.is_some_and(|latency| latency < max_latency))
        );
    }

    #[tokio::test(start_paused = true)]
    async fn standing_overload_is_shed_while_the_replica_stays_busy() {
        let (runtime, replica) = (
            &Runtime::new(SimulatedEnvironment::new(1, 1.0)),
            &Semaphore::new(10),
        );
        // The replica serves 1,000 reads a second, a third of those offered.
        let serve_read = || async {
            let _permit = replica.acquire().await;
            runtime.sleep(Duration::from_millis(10)).await;
        };
        let latencies = offer_reads(runtime, 3000, serve_read).await;
        let last_latencies: Vec<_> = latencies[latencies.len() / 2..].iter().flatten().collect();
        assert!(
            last_latencies.len() >= 4500,
            "{} reads were served in 5 s",
            last_latencies.len()
        );
        assert!(
            last_latencies
                .iter()
                .all(|latency| **latency < Duration::from_millis(750))
        );
    }
}
