//! `_stats`: the row counts and the stored sizes of indexes.

use std::time::Duration;

use freshdex_core::catalog::Access;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::Query;
use freshdex_core::search::SearchRequest;
use freshdex_core::service::{ClusterStatus, Index, Service, ShardStatus};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::Request;
use super::cluster::{HEALTH_POLL_INTERVAL, fetch_status_as_member};
use crate::error::ApiError;
use crate::response::{Response, create_json_response};

/// Limits the wait for the children of a split, so that a red index still has statistics.
const CHILD_START_TIMEOUT: Duration = Duration::from_secs(3);
const METRICS: [&str; 2] = ["docs", "store"];

/// Returns the shards of `index`, with the current sizes of those whose owner answers.
pub(super) async fn read_shards(
    service: &dyn Service,
    status: &ClusterStatus,
    index: &Index,
) -> Vec<ShardStatus> {
    let shards = status
        .shards
        .iter()
        .filter(|shard| shard.index == index.definition.name);
    // The status lists the children of a split before a lookup returns them.
    let find_listed_index = async {
        let mut listed = index.clone();
        while listed.definition.get_shard_count() < shards.clone().count() as u32 {
            sleep(HEALTH_POLL_INTERVAL).await;
            listed = service
                .resolve_index(&index.definition.name, Access::Read, false)
                .await
                .ok()?;
        }
        Some(listed)
    };
    let Ok(Some(index)) = &timeout(CHILD_START_TIMEOUT, find_listed_index).await else {
        return shards.cloned().collect();
    };
    // A child has no sizes until it is open, which a search waits for.
    if !index.definition.ancestor_ids.is_empty() {
        let search = service.search(index, SearchRequest::new(Query::MatchNone, 0));
        _ = timeout(CHILD_START_TIMEOUT, search).await;
    }
    join_all(shards.cloned().map(|mut shard| async move {
        let tiers = service.read_shard_tiers(index, shard.shard).await;
        // An owner that cannot read the log has only the flushed rows.
        shard.has_unknown_sizes =
            shard.has_failed_owner || (shard.has_unknown_sizes && tiers.is_none());
        shard.tiers = tiers.unwrap_or(shard.tiers);
        shard
    }))
    .await
}

pub(super) fn get_stored_bytes(shard: &ShardStatus) -> u64 {
    shard.tiers.run_bytes + shard.tiers.base_bytes
}

pub async fn get_index_statistics(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let metrics = match request.route.key.as_deref() {
        None | Some("_all") => METRICS.to_vec(),
        Some(names) => names.split(',').collect(),
    };
    if let Some(name) = metrics.iter().find(|name| !METRICS.contains(name)) {
        return Err(create_unsupported_error(name, "_stats").into());
    }
    let indexes = request.list_indexes().await?;
    let status = fetch_status_as_member(request).await?;
    let mut body = json!({"indices": {}});
    let mut all_shards = Vec::new();
    for index in &indexes {
        let shards = read_shards(&*request.api.service, &status, index).await;
        let mut summary = summarize_shards(&shards, &metrics);
        summary["uuid"] = index.get_original_id().to_string().into();
        body["indices"][&index.definition.name] = summary;
        all_shards.extend(shards);
    }
    let (failed_shards, successful_shards): (Vec<_>, Vec<_>) = all_shards
        .iter()
        .partition(|shard| shard.owner.is_none() || shard.has_unknown_sizes);
    let replica_count: u64 = successful_shards.into_iter().map(count_replicas).sum();
    let failed_count = failed_shards.len() as u64;
    body["_shards"] = json!({"total": replica_count + failed_count, "successful": replica_count, "failed": failed_count});
    body["_all"] = summarize_shards(&all_shards, &metrics);
    Ok(create_json_response(&body))
}

fn count_replicas(shard: &ShardStatus) -> u64 {
    u64::from(shard.owner.is_some()) + shard.standbys.len() as u64
}

fn summarize_shards(shards: &[ShardStatus], metrics: &[&str]) -> Value {
    let sum_copies = |count_copies: fn(&ShardStatus) -> u64| -> Value {
        let sum_values = |get_value: fn(&ShardStatus) -> u64| -> u64 {
            shards
                .iter()
                .map(|shard| get_value(shard) * count_copies(shard))
                .sum()
        };
        let sections = [
            json!({"count": sum_values(|shard| shard.tiers.row_count), "deleted": 0}),
            json!({"size_in_bytes": sum_values(get_stored_bytes), "reserved_in_bytes": 0}),
        ];
        METRICS
            .into_iter()
            .zip(sections)
            .filter(|(name, _)| metrics.contains(name))
            .collect()
    };
    json!({"primaries": sum_copies(|_| 1), "total": sum_copies(count_replicas)})
}
