//! Logs slow queries, and requests that end with 500 or 504.
//!
//! Text of a request is logged with `Debug`, which escapes line breaks and terminal sequences.

use std::time::{Duration, Instant};

use bytes::Bytes;
use http::StatusCode;
use parking_lot::Mutex;

use super::{CLASS_NAMES, RequestClass};
use crate::error::ApiError;
use crate::protocol::RequestHead;

/// An HTTP thread writes the log itself, and an outage makes every request slow.
const MAX_LINES_PER_SECOND: u32 = 10;
const MAX_TEXT_BYTES: usize = 1000;

/// What becomes known about a request while it runs.
pub struct RequestTrace {
    pub class: RequestClass,
    /// `None` unless the request is a read. The documents of a write are never logged.
    pub read_body: Option<Bytes>,
}

pub struct RequestLog {
    slow_query_threshold: Duration,
    slow_query_limiter: Mutex<RateLimiter>,
    timeout_limiter: Mutex<RateLimiter>,
    failure_limiter: Mutex<RateLimiter>,
}

impl RequestLog {
    pub fn new(slow_query_threshold: Duration) -> Self {
        Self {
            slow_query_threshold,
            slow_query_limiter: Mutex::default(),
            timeout_limiter: Mutex::default(),
            failure_limiter: Mutex::default(),
        }
    }

    pub fn record_request(
        &self,
        head: &RequestHead<'_>,
        trace: &RequestTrace,
        latency: Duration,
        error: Option<&ApiError>,
    ) {
        let status = error.map(|error| error.status);
        let is_slow_query = trace.read_body.is_some() && latency >= self.slow_query_threshold;
        let (limiter, message) = match status {
            Some(StatusCode::INTERNAL_SERVER_ERROR) => (&self.failure_limiter, "request failed"),
            Some(StatusCode::GATEWAY_TIMEOUT) => (&self.timeout_limiter, "request timed out"),
            _ if is_slow_query => (&self.slow_query_limiter, "slow query"),
            _ => return,
        };
        let Some(omitted_count) = limiter.lock().admit_line(Instant::now()) else {
            return;
        };
        macro_rules! log_request {
            ($level:ident) => {
                tracing::$level!(
                    class = CLASS_NAMES[trace.class as usize],
                    took_ms = latency.as_millis() as u64,
                    opaque_id = head.opaque_id.map(truncate_text),
                    path = truncate_text(head.path),
                    parameters = (!head.query.is_empty()).then(|| truncate_text(head.query)),
                    body = trace.read_body.as_ref().map(truncate_text),
                    reason = error.map(|error| truncate_text(&*error.reason)),
                    omitted_lines = (omitted_count > 0).then_some(omitted_count),
                    "{message}"
                )
            };
        }
        if status == Some(StatusCode::INTERNAL_SERVER_ERROR) {
            log_request!(error);
        } else {
            log_request!(warn);
        }
    }
}

fn truncate_text(text: impl AsRef<[u8]>) -> String {
    let bytes = text.as_ref();
    String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_TEXT_BYTES)]).into_owned()
}

#[derive(Default)]
struct RateLimiter {
    window_end_time: Option<Instant>,
    line_count: u32,
    omitted_count: u64,
}

impl RateLimiter {
    /// Returns the number of lines that were omitted before this one, or `None` to omit this one.
    fn admit_line(&mut self, now: Instant) -> Option<u64> {
        if self.window_end_time.is_none_or(|end_time| now >= end_time) {
            self.window_end_time = Some(now + Duration::from_secs(1));
            self.line_count = 0;
        }
        if self.line_count == MAX_LINES_PER_SECOND {
            self.omitted_count += 1;
            return None;
        }
        self.line_count += 1;
        Some(std::mem::take(&mut self.omitted_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limiter_reports_omitted_lines_in_next_second() {
        let mut limiter = RateLimiter::default();
        let start_time = Instant::now();
        let admitted: Vec<_> = (0..25)
            .filter_map(|_| limiter.admit_line(start_time))
            .collect();
        assert_eq!(admitted, [0; 10]);
        let later_time = start_time + Duration::from_secs(1);
        assert_eq!(limiter.admit_line(later_time), Some(15));
        assert_eq!(limiter.admit_line(later_time), Some(0));
    }
}
