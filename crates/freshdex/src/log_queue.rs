//! Keeps a stalled reader of standard error from stopping a server.
//!
//! One thread writes the lines, and those that do not fit into its queue are dropped and counted.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::fs::FileType;

const MAX_QUEUED_BYTES: usize = 4 << 20;
/// How long an exit waits for the queued lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

struct Queue {
    lines: Vec<u8>,
    dropped_line_count: u64,
    is_writing: bool,
}

static IS_QUEUE_ENABLED: AtomicBool = AtomicBool::new(false);
static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    lines: Vec::new(),
    dropped_line_count: 0,
    is_writing: false,
});
static QUEUE_CHANGED: Condvar = Condvar::new();

fn lock_queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Queues the log and the messages of panics from here on, unless standard error is a file, which has no reader.
pub fn start_log_queue() -> io::Result<()> {
    let status = rustix::fs::fstat(io::stderr());
    if status.is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_file()) {
        return Ok(());
    }
    std::thread::Builder::new()
        .name("log".into())
        .spawn(write_queued_lines)?;
    IS_QUEUE_ENABLED.store(true, Relaxed);
    std::panic::set_hook(Box::new(|information| {
        let thread = std::thread::current();
        let mut message = format!(
            "thread '{}' {information}\n",
            thread.name().unwrap_or_default()
        );
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            message += &backtrace.to_string();
        }
        write_log(message.as_bytes());
        if !freshdex_runtime::is_panic_contained() {
            flush_log();
        }
    }));
    Ok(())
}

fn write_queued_lines() {
    loop {
        let queue = QUEUE_CHANGED.wait_while(lock_queue(), |queue| queue.lines.is_empty());
        let mut queue = queue.unwrap_or_else(PoisonError::into_inner);
        let lines = std::mem::take(&mut queue.lines);
        let dropped_line_count = std::mem::take(&mut queue.dropped_line_count);
        queue.is_writing = true;
        drop(queue);
        if dropped_line_count > 0 {
            tracing::warn!(dropped_line_count, "the reader of the log was too slow");
        }
        // Several processes can share a pipe, in which only a short write is atomic.
        for line in lines.split_inclusive(|byte| *byte == b'\n') {
            _ = io::stderr().write_all(line);
        }
        lock_queue().is_writing = false;
        QUEUE_CHANGED.notify_all();
    }
}

/// Writes whole `lines` to standard error, or queues them. Errors are ignored.
pub fn write_log(lines: &[u8]) {
    if !IS_QUEUE_ENABLED.load(Relaxed) {
        _ = io::stderr().write_all(lines);
        return;
    }
    let mut queue = lock_queue();
    match queue.lines.len() < MAX_QUEUED_BYTES {
        true => queue.lines.extend_from_slice(lines),
        false => queue.dropped_line_count += 1,
    }
    QUEUE_CHANGED.notify_all();
}

/// Waits up to [`FLUSH_TIMEOUT`] until the queued lines are written.
pub fn flush_log() {
    let is_pending = |queue: &mut Queue| queue.is_writing || !queue.lines.is_empty();
    drop(QUEUE_CHANGED.wait_timeout_while(lock_queue(), FLUSH_TIMEOUT, is_pending));
}

/// Passes each write to [`write_log`].
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        write_log(lines);
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
