//! A latency histogram that is serialized as base64 of the compressed HdrHistogram V2 format.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use serde::{Deserialize, Serialize};

use super::measurement::Merge;

/// Latencies in microseconds, with a relative error below 1%.
#[derive(Clone)]
pub struct LatencyHistogram(Histogram<u32>);

/// Percentiles, rounded up to the histogram's resolution.
#[derive(Clone, Copy, Serialize)]
pub struct Percentiles {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl LatencyHistogram {
    /// Records one latency.
    pub fn record_micros(&mut self, micros: u64) {
        self.0.record(micros).expect("the histogram resizes itself");
    }

    /// Returns the percentiles, which are 0 for an empty histogram.
    pub fn get_percentiles(&self) -> Percentiles {
        let [p50_ms, p99_ms, max_ms] =
            [0.5, 0.99, 1.0].map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1e3);
        Percentiles {
            p50_ms,
            p99_ms,
            max_ms,
        }
    }
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are valid"))
    }
}

impl Merge for LatencyHistogram {
    fn merge_from(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }
}

impl Serialize for LatencyHistogram {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2DeflateSerializer::new()
            .serialize(&self.0, &mut bytes)
            .map_err(serde::ser::Error::custom)?;
        serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
    }
}

impl<'de> Deserialize<'de> for LatencyHistogram {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        use serde::de::Error;
        let bytes = BASE64_STANDARD
            .decode(String::deserialize(deserializer)?)
            .map_err(Error::custom)?;
        let decoded: Histogram<u32> = Deserializer::new()
            .deserialize(&mut bytes.as_slice())
            .map_err(Error::custom)?;
        let mut histogram = Self::default();
        histogram.0.add(decoded).map_err(Error::custom)?;
        Ok(histogram)
    }
}
