//! Retries and hedges: turns attempts that can fail or hang into one request that ends with an answer.

use std::future::Future;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;

use super::hedge_budget::ExhaustedBudget;
use super::{RequestDescriptor, Store, StoreOperation};

const MAX_CONCURRENT_ATTEMPTS: usize = 4;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(40);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// The hedge delay grows with the object's size at this rate.
pub(super) const MIN_BYTES_PER_SECOND: f64 = 16e6;
/// A request with a longer hedge delay moves much data or meets a slow store, and copies would add to the congestion.
/// It has at most two attempts at a time, and the delay doubles whenever one is replaced.
const BULK_HEDGE_DELAY: Duration = Duration::from_millis(400);
const MAX_BULK_HEDGE_DELAY: Duration = Duration::from_secs(16);
/// Without a budget of bytes, a request is still repeated after this many hedge delays, because its connection may be dead.
const MAX_DENIED_HEDGE_COUNT: u32 = 8;
const WARNING_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub(super) enum AttemptError {
    #[error(transparent)]
    Failed(#[from] object_store::Error),
    /// S3 answers 409 while another request on the key is in flight, which can be an attempt of the same request.
    #[error("the store reported a conflict for a PUT whose condition holds")]
    Contended,
}

/// When a request starts another attempt.
#[derive(Clone, Copy)]
pub(super) struct AttemptSchedule {
    size_bytes: usize,
    pub hedge_delay: Duration,
    min_retry_delay: Duration,
    max_retry_delay: Duration,
}

impl AttemptSchedule {
    /// A LIST is a series of requests.
    pub(super) const LIST: Self = Self {
        size_bytes: 0,
        hedge_delay: Duration::from_secs(2),
        min_retry_delay: MIN_RETRY_DELAY,
        max_retry_delay: MAX_RETRY_DELAY,
    };

    /// Nobody waits for a deletion, and each of its keys counts toward the rate limit that the WAL needs.
    pub(super) const DELETE: Self = Self {
        min_retry_delay: Duration::from_millis(100),
        max_retry_delay: Duration::from_secs(5),
        ..Self::LIST
    };
}

impl Store {
    /// Returns an estimate over the last few hundred PUTs of this store and its clones.
    pub fn get_median_put_latency(&self) -> Duration {
        Duration::from_micros(self.median_put_micros.load(Relaxed))
    }

    /// A request is hedged at 1.8 times the median PUT latency: 90 ms when latency is uniform in 20-80 ms.
    pub(super) fn get_schedule(&self, size_bytes: usize) -> AttemptSchedule {
        let median = self.get_median_put_latency();
        // With a limit per key, a hedge of a PUT that was merely slow gets a 429.
        let factor = if self.limits_key_writes { 2.5 } else { 1.8 };
        let latency = median
            .mul_f64(factor)
            .clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
        let paced_seconds = self
            .pacing_rate
            .map_or(0.0, |rate| size_bytes as f64 / rate.bytes_per_second);
        let transfer_time =
            Duration::from_secs_f64(size_bytes as f64 / MIN_BYTES_PER_SECOND + paced_seconds);
        AttemptSchedule {
            size_bytes,
            hedge_delay: latency + transfer_time,
            ..AttemptSchedule::LIST
        }
    }

    /// Moves the estimate by a fixed fraction toward the sample, which converges to the median whatever the tail is.
    pub(super) fn record_put_latency(&self, latency: Duration) {
        let median = self.median_put_micros.load(Relaxed);
        let step = median / 128 + 1;
        let estimate = match latency.as_micros() > u128::from(median) {
            true => median + step,
            false => median.saturating_sub(step),
        };
        self.median_put_micros.store(estimate, Relaxed);
    }

    /// Waits until the request's class has capacity, and then runs it.
    pub(super) async fn run_request<T, F>(
        &self,
        path: &str,
        schedule: AttemptSchedule,
        start_attempt: impl Fn() -> F,
    ) -> T
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let _permit = self.limits.acquire_permit(self.class, path).await;
        self.run_attempts(path, schedule, start_attempt).await
    }

    /// Like [`Self::run_request`], for a request that [`Self::get_pending_reads`] covers.
    pub(super) async fn run_read<T, F: Future<Output = Result<T, AttemptError>>>(
        &self,
        operation: StoreOperation,
        path: &str,
        schedule: AttemptSchedule,
        start_attempt: impl Fn() -> F,
    ) -> T {
        let descriptor = RequestDescriptor::new(operation, path, schedule.size_bytes);
        let _job_guard = self.track_job_request(&descriptor);
        let _permit = self.limits.acquire_permit(self.class, path).await;
        let transfer_time = schedule.hedge_delay * u32::from(schedule.size_bytes > 0);
        let now = self.runtime.get_time();
        let _guard = self
            .pending_reads
            .track_request(descriptor, now, now + transfer_time);
        self.run_attempts(path, schedule, start_attempt).await
    }

    /// Starts attempts until one succeeds: after a backoff when one fails, after the hedge delay when none answers.
    pub(super) async fn run_attempts<T, F>(
        &self,
        path: &str,
        schedule: AttemptSchedule,
        start_attempt: impl Fn() -> F,
    ) -> T
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let mut hedge_delay = schedule.hedge_delay;
        let (attempt_limit, delay_limit) = match hedge_delay >= BULK_HEDGE_DELAY {
            true => (2, MAX_BULK_HEDGE_DELAY),
            false => (MAX_CONCURRENT_ATTEMPTS, MAX_RETRY_DELAY * 2),
        };
        let double_delay = |delay: Duration| delay.max((delay * 2).min(delay_limit));
        let mut attempts = vec![Box::pin(start_attempt())];
        let mut timer = self.runtime.sleep(hedge_delay);
        let mut retry_delay = schedule.min_retry_delay;
        let mut denied_count = 0;
        let start_time = self.runtime.get_time();
        let request = self.counters.pending_requests.add_request(start_time);
        std::future::poll_fn(|context| {
            loop {
                let finished = attempts
                    .iter_mut()
                    .enumerate()
                    .find_map(|(index, attempt)| match attempt.poll_unpin(context) {
                        Poll::Ready(result) => Some((index, result)),
                        Poll::Pending => None,
                    });
                match finished {
                    Some((index, Ok(value))) => {
                        self.record_answer();
                        self.hedge_budget.record_answer(path, index == 0);
                        request.record_answer(self.runtime.get_time());
                        return Poll::Ready(value);
                    }
                    // The store is working on an earlier attempt, which must not be cancelled.
                    Some((index @ 1.., Err(AttemptError::Contended))) => {
                        drop(attempts.remove(index));
                        hedge_delay = double_delay(hedge_delay);
                        timer = self.runtime.sleep(hedge_delay);
                    }
                    Some((index, Err(error))) => {
                        drop(attempts.remove(index));
                        // A limit per key can refuse any PUT for one interval.
                        let is_expected = matches!(error, AttemptError::Contended)
                            && self.runtime.get_elapsed(start_time)
                                < 2 * self.get_key_write_interval();
                        if !is_expected {
                            self.report_failure(path, &error);
                            if let (0, Some(observer)) = (index, &self.restart_observer) {
                                observer();
                            }
                        }
                        timer = self.runtime.sleep(retry_delay);
                        retry_delay = (retry_delay * 2).min(schedule.max_retry_delay);
                    }
                    None => {
                        std::task::ready!(timer.poll_unpin(context));
                        let is_hedge = !attempts.is_empty();
                        if is_hedge
                            && denied_count < MAX_DENIED_HEDGE_COUNT
                            && let Err(budget) = self.hedge_budget.charge_hedge(
                                self.runtime.get_time(),
                                path,
                                schedule.size_bytes,
                            )
                        {
                            // The budget of requests refills with time, so it needs no exception.
                            denied_count += u32::from(matches!(budget, ExhaustedBudget::Bytes));
                            timer = self.runtime.sleep(hedge_delay);
                            continue;
                        }
                        denied_count = 0;
                        self.counters
                            .hedged_requests
                            .fetch_add(u64::from(is_hedge), Relaxed);
                        if attempts.len() == attempt_limit {
                            // The first attempt stays, so that a store that is slow for every request still answers.
                            drop(attempts.remove(1));
                            hedge_delay = double_delay(hedge_delay);
                        }
                        attempts.push(Box::pin(start_attempt()));
                        timer = self.runtime.sleep(hedge_delay);
                    }
                }
            }
        })
        .await
    }

    pub(super) fn record_answer(&self) {
        self.counters
            .last_answer_micros
            .store(self.runtime.get_time().as_micros() as u64, Relaxed);
    }

    fn report_failure(&self, path: &str, error: &AttemptError) {
        if let Some(observer) = &self.denial_observer
            && let AttemptError::Failed(
                object_store::Error::PermissionDenied { .. }
                | object_store::Error::Unauthenticated { .. },
            ) = error
        {
            observer(error.to_string());
        }
        if let Some(tracker) = &self.job_requests {
            tracker.record_failure(path, self.runtime.get_time(), error.to_string());
        }
        self.counters.failed_requests.fetch_add(1, Relaxed);
        let last_warning_time =
            Duration::from_micros(self.counters.last_warning_micros.load(Relaxed));
        if self.runtime.get_elapsed(last_warning_time) >= WARNING_INTERVAL {
            self.counters
                .last_warning_micros
                .store(self.runtime.get_time().as_micros() as u64, Relaxed);
            tracing::warn!(path, %error, "object store request failed; retrying");
        }
    }
}
