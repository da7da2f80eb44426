//! Divides the nodes' bytes among flows, and their time among thread classes and request stages.

use serde::Serialize;

use super::measurement::ByName;
use super::summary::compute_ratio;

/// The bytes of one flow, summed over the nodes.
#[derive(Serialize)]
pub struct FlowSummary {
    pub bytes_per_second: f64,
    pub bytes_per_write: Option<f64>,
    /// Only of a lane between nodes.
    pub messages_per_second: Option<f64>,
}

/// The CPU time of one class of threads, summed over the nodes.
#[derive(Serialize)]
pub struct ThreadSummary {
    pub busy_cores: f64,
    /// Includes what these threads spend on searches.
    pub cpu_micros_per_write: Option<f64>,
}

/// The time that requests spend in one stage.
#[derive(Serialize)]
pub struct StageSummary {
    pub requests_per_second: f64,
    pub mean_ms: Option<f64>,
}

/// Each part is empty if the nodes lack its counters.
#[derive(Serialize)]
pub struct Breakdown {
    pub flows: ByName<FlowSummary>,
    pub threads: ByName<ThreadSummary>,
    pub stages: ByName<StageSummary>,
}

impl Breakdown {
    /// `counters` are the increases within `seconds`, in which `write_count` writes completed.
    pub fn new(counters: &ByName<u64>, seconds: f64, write_count: f64) -> Self {
        let find_counter = |name: String| counters.get(name.as_str()).map(|&value| value as f64);
        let summarize_flow = |flow: &str, bytes| {
            let lane = flow.strip_prefix("peer_");
            let message_count = lane.and_then(|lane| find_counter(format!("peer_messages_{lane}")));
            FlowSummary {
                bytes_per_second: bytes / seconds,
                bytes_per_write: compute_ratio(bytes, write_count),
                messages_per_second: message_count.map(|count| count / seconds),
            }
        };
        let summarize_threads = |_: &str, nanoseconds| ThreadSummary {
            busy_cores: nanoseconds / 1e9 / seconds,
            cpu_micros_per_write: compute_ratio(nanoseconds / 1e3, write_count),
        };
        let summarize_stage = |stage: &str, nanoseconds| {
            let request_count = find_counter(format!("stage_requests_{stage}")).unwrap_or(0.0);
            StageSummary {
                requests_per_second: request_count / seconds,
                mean_ms: compute_ratio(nanoseconds / 1e6, request_count),
            }
        };
        Self {
            flows: summarize_counters(counters, "flow_bytes_", summarize_flow),
            threads: summarize_counters(counters, "thread_cpu_nanoseconds_", summarize_threads),
            stages: summarize_counters(counters, "stage_nanoseconds_", summarize_stage),
        }
    }
}

/// Summarizes each counter whose name starts with `prefix`, under the rest of its name.
fn summarize_counters<T>(
    counters: &ByName<u64>,
    prefix: &str,
    summarize: impl Fn(&str, f64) -> T,
) -> ByName<T> {
    let summaries = counters.iter().filter_map(|(name, &value)| {
        let suffix = name.strip_prefix(prefix)?;
        Some((suffix.to_owned().into(), summarize(suffix, value as f64)))
    });
    summaries.collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn breakdown_divides_counters_by_seconds_writes_and_requests() {
        let counters = [
            ("flow_bytes_peer_write", 8_000),
            ("peer_messages_write", 10),
            ("thread_cpu_nanoseconds_apply", 1_000_000_000),
            ("stage_nanoseconds_write_commit", 200_000_000),
            ("stage_requests_write_commit", 4),
            ("flushes", 1),
        ];
        let counters = counters.map(|(name, value)| (name.into(), value)).into();
        let expected = json!({
            "flows": {"peer_write": {"bytes_per_second": 4e3, "bytes_per_write": 80.0, "messages_per_second": 5.0}},
            "threads": {"apply": {"busy_cores": 0.5, "cpu_micros_per_write": 1e4}},
            "stages": {"write_commit": {"requests_per_second": 2.0, "mean_ms": 50.0}},
        });
        assert_eq!(json!(Breakdown::new(&counters, 2.0, 100.0)), expected);
    }
}
