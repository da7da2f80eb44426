//! One simulated process: the environment of a node, with timed pauses and slow thread pools.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshdex_runtime::{Environment, Executor, Pool, SimulatedEnvironment, Time};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::Instrument;

use crate::random::Random;

/// Clock rates differ by less than the 5% that the lease allows.
const CLOCK_RATES: [f64; 3] = [0.977, 1.0, 1.023];

const WALL_CLOCK_ORIGIN_MICROS: i64 = 1_800_000_000_000_000;

/// Returns what a right wall clock with `origin` reads at `time`.
pub(crate) fn convert_to_wall_micros(origin: Instant, time: Instant) -> u64 {
    WALL_CLOCK_ORIGIN_MICROS as u64 + (time - origin).as_micros() as u64
}

pub struct Process {
    /// Identifies the machine, which outlives its processes.
    pub machine: usize,
    environment: Arc<SimulatedEnvironment>,
    span: tracing::Span,
    pause_count: Mutex<u32>,
    panics_in_next_query: AtomicBool,
    /// No job starts before this time.
    job_start_time: Mutex<Instant>,
    flush_delay: Mutex<Duration>,
    pool_delay: Mutex<Option<(Pool, Duration)>>,
    delayed_job_count: Mutex<u64>,
    clock_error: Arc<Mutex<ClockError>>,
    /// Set if the wall clock is right: the virtual time at which it reads [`WALL_CLOCK_ORIGIN_MICROS`].
    pub(crate) wall_clock_origin: OnceLock<Instant>,
    /// Is added to a wall clock with `wall_clock_origin`.
    wall_clock_error_seconds: Mutex<i64>,
}

/// How far the monotonic clock is from the environment's.
#[derive(Default)]
struct ClockError {
    /// The sum of the forward jumps.
    gained: Duration,
    /// The sum of the stops, the current one included.
    lost: Duration,
    /// The clock keeps this reading until the current stop ends.
    stop_reading: Time,
}

impl Process {
    pub(crate) fn new(machine: usize, random: &Random) -> Arc<Self> {
        let environment = SimulatedEnvironment::new(
            random.draw_value(0..u64::MAX),
            random.choose_element(&CLOCK_RATES),
        );
        let span = tracing::error_span!(parent: None, "node", machine);
        let process = Self {
            machine,
            environment,
            span,
            pause_count: Mutex::new(0),
            panics_in_next_query: false.into(),
            job_start_time: Instant::now().into(),
            flush_delay: Mutex::default(),
            pool_delay: Mutex::default(),
            delayed_job_count: Mutex::new(0),
            clock_error: Arc::default(),
            wall_clock_origin: OnceLock::new(),
            wall_clock_error_seconds: Mutex::new(0),
        };
        process.randomize_wall_clock(random);
        Arc::new(process)
    }

    /// Makes the wall clock wrong by up to a day, in either direction.
    pub(crate) fn randomize_wall_clock(&self, random: &Random) {
        let limit_ms = random.choose_element(&[10, 20_000, 86_400_000]);
        let offset_ms = random.draw_value(-limit_ms..limit_ms);
        self.environment
            .set_wall_clock_origin((WALL_CLOCK_ORIGIN_MICROS + offset_ms * 1000) as u64);
    }

    /// Puts a synchronized wall clock `error_seconds` ahead of the right time.
    pub fn set_wall_clock_error(&self, error_seconds: i64) {
        *self.wall_clock_error_seconds.lock() = error_seconds;
    }

    /// Moves the monotonic clock forward, which puts this node's timestamps ahead of the other nodes'.
    pub fn advance_clock(&self, amount: Duration) {
        let mut error = self.clock_error.lock();
        error.gained += amount;
        error.stop_reading += amount;
    }

    /// Stops the process and its monotonic clock for `duration`, as the pause of a virtual machine can.
    pub fn pause_with_stopped_clock(self: &Arc<Self>, duration: Duration) {
        let reading = self.get_lease_time();
        let mut error = self.clock_error.lock();
        let lost_at_end = self.environment.get_time() + duration + error.gained - reading;
        error.lost = error.lost.max(lost_at_end);
        error.stop_reading = reading;
        self.pause_process(duration);
    }

    pub fn panic_in_next_query(&self) {
        self.panics_in_next_query.store(true, Relaxed);
    }

    pub fn is_paused(&self) -> bool {
        *self.pause_count.lock() > 0
    }

    /// Stops the process for `duration`, like SIGSTOP and SIGCONT. Pauses may overlap.
    pub fn pause_process(self: &Arc<Self>, duration: Duration) {
        tracing::info!(machine = self.machine, ?duration, "pausing");
        *self.pause_count.lock() += 1;
        self.environment.set_paused(true);
        let process = self.clone();
        tokio::spawn(async move {
            sleep(duration).await;
            *process.pause_count.lock() -= 1;
            process.environment.set_paused(process.is_paused());
        });
    }

    /// Blocks the thread pools for `duration`, while the control loop keeps running.
    pub fn block_jobs(&self, duration: Duration) {
        *self.job_start_time.lock() = Instant::now() + duration;
    }

    /// Delays each later job of the flush and disk pools, as a slow cache disk does.
    pub fn set_flush_delay(&self, delay: Duration) {
        *self.flush_delay.lock() = delay;
    }

    /// Delays each later job of `pool`, as a long queue does.
    pub fn set_pool_delay(&self, pool: Pool, delay: Duration) {
        *self.pool_delay.lock() = Some((pool, delay));
    }

    /// Returns how many jobs [`Self::block_jobs`] has delayed.
    pub(crate) fn count_delayed_jobs(&self) -> u64 {
        *self.delayed_job_count.lock()
    }

    pub(crate) fn kill_process(&self) {
        self.environment.kill_process();
    }

    /// Starts `task` inside the process. The result is `None` if the process is killed first.
    pub fn run_task<T, F>(&self, task: F) -> impl Future<Output = Option<T>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn_task(
            Executor::Request,
            task.map(|result| drop(sender.send(result))).boxed(),
        );
        receiver.map(Result::ok)
    }
}

impl Environment for Process {
    fn get_time(&self) -> Time {
        if freshdex_runtime::is_panic_contained() && self.panics_in_next_query.swap(false, Relaxed)
        {
            panic!("{}", crate::runner::INJECTED_PANIC_MESSAGE);
        }
        self.get_lease_time()
    }

    fn get_lease_time(&self) -> Time {
        let error = self.clock_error.lock();
        (self.environment.get_time() + error.gained - error.lost).max(error.stop_reading)
    }

    fn get_wall_clock_micros(&self) -> u64 {
        match self.wall_clock_origin.get() {
            Some(origin) => convert_to_wall_micros(*origin, Instant::now())
                .saturating_add_signed(*self.wall_clock_error_seconds.lock() * 1_000_000),
            None => self.environment.get_wall_clock_micros(),
        }
    }

    fn get_core_count(&self) -> usize {
        self.environment.get_core_count()
    }

    fn is_simulated(&self) -> bool {
        true
    }

    fn generate_random(&self) -> u64 {
        self.environment.generate_random()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (environment, error) = (self.environment.clone(), self.clock_error.clone());
        let mut timer = environment.sleep(duration);
        let mut deadline = environment.get_time().saturating_add(duration);
        let mut known_lost = error.lock().lost;
        // A timer stops with its clock.
        Box::pin(async move {
            loop {
                timer.await;
                let lost = error.lock().lost;
                if lost == known_lost {
                    return;
                }
                deadline += lost - std::mem::replace(&mut known_lost, lost);
                timer = environment.sleep(deadline.saturating_sub(environment.get_time()));
            }
        })
    }

    fn spawn_task(&self, executor: Executor, task: BoxFuture<'static, ()>) {
        let task = if self.span.is_disabled() {
            task
        } else {
            task.instrument(self.span.clone()).boxed()
        };
        self.environment.spawn_task(executor, task);
    }

    fn spawn_job(&self, pool: Pool, job: Box<dyn FnOnce() + Send>) {
        let mut start_time = *self.job_start_time.lock();
        if matches!(pool, Pool::Flush | Pool::UrgentFlush | Pool::DiskRead) {
            start_time = start_time.max(Instant::now() + *self.flush_delay.lock());
        }
        if let Some((delayed_pool, delay)) = *self.pool_delay.lock()
            && delayed_pool == pool
        {
            start_time = start_time.max(Instant::now() + delay);
        }
        if start_time <= Instant::now() {
            return self.environment.spawn_job(pool, job);
        }
        *self.delayed_job_count.lock() += 1;
        let environment = self.environment.clone();
        self.spawn_task(
            Executor::Control,
            sleep_until(start_time)
                .map(move |()| environment.spawn_job(pool, job))
                .boxed(),
        );
    }
}
