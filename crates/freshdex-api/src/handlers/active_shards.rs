//! `wait_for_active_shards`, which counts owners and the standbys that answer queries.

use std::time::{Duration, Instant};

use freshdex_core::mapping::parse_duration;
use freshdex_core::service::{Health, ShardStatus};
use freshdex_core::{Error, Result};

use super::Request;
use super::cluster::{HEALTH_POLL_INTERVAL, fetch_status_as_member};
use crate::error::ApiError;
use crate::parameters::Parameters;

const PARAMETER: &str = "wait_for_active_shards";
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ActiveShards {
    All,
    AtLeast(usize),
}

impl ActiveShards {
    pub fn from_parameters(parameters: &Parameters) -> Result<Option<Self>> {
        let Some(value) = parameters.find_value(PARAMETER) else {
            return Ok(None);
        };
        Ok(Some(match value.get_scalar_text() {
            Some("all") => Self::All,
            _ => Self::AtLeast(value.expect_integer(PARAMETER, 0..=i32::MAX as usize)?),
        }))
    }

    /// Returns whether `shards` together have the required replicas.
    pub fn is_satisfied_by(self, shards: &[ShardStatus]) -> bool {
        match self {
            Self::All => shards.iter().all(|shard| shard.health == Health::Green),
            Self::AtLeast(count) => count_active_replicas(shards) >= count,
        }
    }
}

pub fn count_active_replicas(shards: &[ShardStatus]) -> usize {
    let count_replicas =
        |shard: &ShardStatus| usize::from(shard.health > Health::Red) + shard.standbys.len();
    shards.iter().map(count_replicas).sum()
}

/// Returns the end of the request's `timeout`.
pub fn parse_deadline(request: &Request<'_>, default_timeout: Duration) -> Result<Instant> {
    let timeout = match request.parameters.find_text("timeout") {
        None | Some("-1") => default_timeout,
        Some(text) => parse_duration("timeout", text)?,
    };
    Ok(request.start_time + timeout)
}

/// Returns when each shard of `index_name` has the `required` replicas, or fails at the request's `timeout`.
pub async fn wait_for_each_shard(
    request: &Request<'_>,
    index_name: &str,
    required: ActiveShards,
) -> Result<(), ApiError> {
    request
        .run_until_abandoned(poll_shards(request, index_name, required))
        .await
}

async fn poll_shards(
    request: &Request<'_>,
    index_name: &str,
    required: ActiveShards,
) -> Result<()> {
    let deadline = parse_deadline(request, DEFAULT_TIMEOUT)?;
    loop {
        if let Ok(mut status) = fetch_status_as_member(request).await {
            status.shards.retain(|shard| shard.index == index_name);
            if status
                .shards
                .chunks(1)
                .all(|shard| required.is_satisfied_by(shard))
            {
                return Ok(());
            }
        }
        if Instant::now() >= deadline {
            return Err(Error::unavailable(format!(
                "a shard of index [{index_name}] still has fewer replicas than [{PARAMETER}] after [timeout]"
            )));
        }
        tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
    }
}
