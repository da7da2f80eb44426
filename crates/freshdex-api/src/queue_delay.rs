//! Measures how long a connection's task has waited for a thread: the time from its wake-up to its poll.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

const NOT_WOKEN: u64 = u64::MAX;

/// The waker of one task, which records the time of each wake-up.
pub struct WakeClock {
    origin: Instant,
    /// The first wake-up since the start of the latest poll, in microseconds after `origin`.
    pending_wake_micros: AtomicU64,
    /// The wake-up that caused the latest poll.
    polled_wake_micros: AtomicU64,
    task_waker: OnceLock<Waker>,
}

impl Wake for WakeClock {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.pending_wake_micros.fetch_min(self.origin.elapsed().as_micros() as u64, Relaxed);
        if let Some(task_waker) = self.task_waker.get() {
            task_waker.wake_by_ref();
        }
    }
}

impl WakeClock {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            origin: Instant::now(),
            pending_wake_micros: AtomicU64::new(NOT_WOKEN),
            polled_wake_micros: AtomicU64::new(NOT_WOKEN),
            task_waker: OnceLock::new(),
        })
    }

    /// Polls `future` with this waker. The returned future must stay in the task that polls it first.
    pub fn observe_future<F: Future>(self: &Arc<Self>, mut future: Pin<&mut F>) -> impl Future<Output = F::Output> {
        let waker = Waker::from(self.clone());
        poll_fn(move |context| {
            self.task_waker.get_or_init(|| context.waker().clone());
            self.polled_wake_micros.store(self.pending_wake_micros.swap(NOT_WOKEN, Relaxed), Relaxed);
            future.as_mut().poll(&mut Context::from_waker(&waker))
        })
    }

    /// Returns the time from the wake-up that caused the current poll until `now`, or zero if there was none.
    pub fn get_queue_delay(&self, now: Instant) -> Duration {
        let wake_offset = Duration::from_micros(self.polled_wake_micros.load(Relaxed));
        now.saturating_duration_since(self.origin).saturating_sub(wake_offset)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn queue_delay_counts_from_wake_up_that_caused_poll() {
        let clock = WakeClock::new();
        let future = pin!(std::future::pending::<()>());
        let mut observed = clock.observe_future(future);
        (&mut observed).now_or_never();
        assert_eq!(clock.get_queue_delay(Instant::now()), Duration::ZERO);
        let before_wake = Instant::now();
        clock.wake_by_ref();
        let after_wake = Instant::now();
        (&mut observed).now_or_never();
        let (delay, resolution) = (Duration::from_secs(5), Duration::from_micros(1));
        assert!(clock.get_queue_delay(before_wake + delay) <= delay + resolution);
        assert!(clock.get_queue_delay(after_wake + delay) >= delay);
    }
}
