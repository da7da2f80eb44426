//! The measurements of the REST layer, and the reports that combine them with the node's and the process's.

mod exposition;
mod families;
mod report;
mod request_log;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use http::StatusCode;
use prometheus::{Histogram, HistogramVec, IntCounter, IntCounterVec, histogram_opts, opts};

pub use self::exposition::format_prometheus;
pub use self::report::Report;
pub use self::request_log::{RequestLog, RequestTrace};
use crate::protocol::Traffic;
use crate::route::Endpoint;

/// Upper bucket bounds in microseconds. They include the service levels of 20 ms and 100 ms, and resolve failovers.
const LATENCY_BOUNDS_MICROS: [u64; 31] = [
    100, 250, 500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 30_000, 50_000,
    70_000, 80_000, 90_000, 100_000, 125_000, 175_000, 250_000, 350_000, 500_000, 750_000,
    1_000_000, 1_250_000, 1_500_000, 2_000_000, 2_500_000, 3_000_000, 5_000_000, 10_000_000,
];
const BATCH_SIZE_BOUNDS: [u32; 10] = [1, 5, 20, 50, 100, 200, 500, 1_000, 5_000, 20_000];

/// The class of a request. The search classes are in the order of their cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestClass {
    Write,
    Get,
    Filter,
    Keyword,
    Vector,
    ExactVector,
    MultiSearch,
    Other,
}

const CLASS_NAMES: [&str; 8] = [
    "write",
    "get",
    "filter",
    "keyword",
    "vector",
    "exact_vector",
    "multi_search",
    "other",
];
const FAILURE_NAMES: [&str; 6] = [
    "invalid",
    "denied",
    "overloaded",
    "unavailable",
    "timeout",
    "internal",
];

impl RequestClass {
    pub fn from_endpoint(endpoint: Endpoint) -> Self {
        match endpoint {
            Endpoint::Bulk | Endpoint::WriteDocument(_) => Self::Write,
            Endpoint::GetDocument | Endpoint::GetSource | Endpoint::MultiGet => Self::Get,
            Endpoint::Search | Endpoint::Count => Self::Filter,
            Endpoint::MultiSearch => Self::MultiSearch,
            _ => Self::Other,
        }
    }
}

/// One class's members of the families, so that a request needs no lookup by label.
struct ClassMetrics {
    latency_seconds: Histogram,
    /// In the order of [`FAILURE_NAMES`].
    failure_counts: [IntCounter; FAILURE_NAMES.len()],
}

pub struct Metrics {
    pub connection_count: AtomicU64,
    /// Of the requests that did not fail, so that quick refusals do not improve it.
    latency_family: HistogramVec,
    failure_family: IntCounterVec,
    classes: [ClassMetrics; CLASS_NAMES.len()],
    /// Its sum is the number of operations.
    batch_sizes: Histogram,
    failed_operation_count: AtomicU64,
    ingested_bytes: AtomicU64,
    received_bytes: AtomicU64,
    sent_bytes: AtomicU64,
    start_time: Instant,
}

impl Metrics {
    pub fn new() -> prometheus::Result<Self> {
        let latency_options = histogram_opts!(
            "request_duration_seconds",
            "Latency of the requests that did not fail.",
            LATENCY_BOUNDS_MICROS
                .map(|micros| micros as f64 / 1e6)
                .into()
        );
        let failure_options = opts!("request_failures_total", "Refused and failed requests.");
        let batch_options = histogram_opts!(
            "batch_operations",
            "Operations per committed batch.",
            BATCH_SIZE_BOUNDS.map(f64::from).into()
        );
        let latency_family = HistogramVec::new(latency_options, &["class"])?;
        let failure_family = IntCounterVec::new(failure_options, &["class", "reason"])?;
        let classes = CLASS_NAMES.map(|class| ClassMetrics {
            latency_seconds: latency_family.with_label_values(&[class]),
            failure_counts: FAILURE_NAMES
                .map(|reason| failure_family.with_label_values(&[class, reason])),
        });
        Ok(Self {
            connection_count: AtomicU64::new(0),
            latency_family,
            failure_family,
            classes,
            batch_sizes: Histogram::with_opts(batch_options)?,
            failed_operation_count: AtomicU64::new(0),
            ingested_bytes: AtomicU64::new(0),
            received_bytes: AtomicU64::new(0),
            sent_bytes: AtomicU64::new(0),
            start_time: Instant::now(),
        })
    }

    pub fn record_request(
        &self,
        class: RequestClass,
        latency: Duration,
        error_status: Option<StatusCode>,
    ) {
        let metrics = &self.classes[class as usize];
        let failure_index = match error_status.map(|status| status.as_u16()) {
            // A version conflict or a missing document is an answer.
            None | Some(404 | 409) => {
                return metrics.latency_seconds.observe(latency.as_secs_f64());
            }
            Some(401 | 403) => 1,
            Some(429) => 2,
            Some(503) => 3,
            Some(504) => 4,
            Some(500..) => 5,
            Some(_) => 0,
        };
        metrics.failure_counts[failure_index].inc();
    }

    pub fn record_traffic(&self, traffic: Traffic) {
        self.received_bytes
            .fetch_add(traffic.received_bytes as u64, Ordering::Relaxed);
        self.sent_bytes
            .fetch_add(traffic.sent_bytes as u64, Ordering::Relaxed);
    }

    /// Records a committed batch, whose decompressed request body had `body_bytes`.
    pub fn record_batch(&self, operation_count: u64, failed_count: u64, body_bytes: u64) {
        self.failed_operation_count
            .fetch_add(failed_count, Ordering::Relaxed);
        self.batch_sizes.observe(operation_count as f64);
        self.ingested_bytes.fetch_add(body_bytes, Ordering::Relaxed);
    }
}
