//! The state of the cluster and of this node.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use freshdex_core::Error;
use freshdex_core::catalog::{list_required_patterns, matches_name, select_names};
use freshdex_core::service::{ClusterStatus, Health, Index, NodeState};
use futures::FutureExt;
use http::StatusCode;
use serde::Serialize;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::time::{sleep, timeout};

use super::Request;
use super::active_shards::{ActiveShards, count_active_replicas, parse_deadline};
use super::selection::list_permitted_names;
use crate::error::ApiError;
use crate::index_permission::IndexPermission;
use crate::metrics::format_prometheus;
use crate::response::{JSON_CONTENT_TYPE, Response, create_json_response, create_response};

/// The OpenSearch version whose behavior this API follows. Clients choose their wire format by it.
const COMPATIBLE_VERSION: &str = "3.5.0";
const CLUSTER_NAME: &str = "freshdex";
const DEFAULT_HEALTH_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long one cluster status may take where a response is due also without it.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long health waits for the current catalog.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(1);

pub fn get_info(request: &Request<'_>) -> Response {
    create_json_response(&json!({
        "name": request.api.service.get_node_statistics().node_id,
        "cluster_name": CLUSTER_NAME,
        "cluster_uuid": "_na_",
        "version": {
            "distribution": "opensearch",
            "number": COMPATIBLE_VERSION,
            "build_type": "freshdex",
            "build_hash": env!("CARGO_PKG_VERSION"),
            "build_date": "1970-01-01T00:00:00Z",
            "build_snapshot": false,
            "lucene_version": "0.0.0",
            "minimum_wire_compatibility_version": COMPATIBLE_VERSION,
            "minimum_index_compatibility_version": COMPATIBLE_VERSION,
        },
        "tagline": concat!("Freshdex ", env!("CARGO_PKG_VERSION"), ", an OpenSearch-compatible API"),
    }))
}

pub fn list_methods() -> Response {
    let mut response = create_response(StatusCode::OK, "text/plain; charset=UTF-8", "");
    response.extra_headers.push(("allow", "GET,HEAD".into()));
    response
}

/// Answers when the named indexes exist and the `wait_for_` conditions hold, or with 408 after `timeout`.
pub async fn get_health(request: &Request<'_>) -> Result<Response, ApiError> {
    let parameters = &request.parameters;
    let required_health = match parameters.find_text("wait_for_status") {
        None => None,
        Some(text) => Some(
            serde_json::from_value::<Health>(text.to_ascii_lowercase().into()).map_err(|_| {
                ApiError::illegal_argument(format!(
                    "[wait_for_status] must be green, yellow or red, found [{text:.100}]"
                ))
            })?,
        ),
    };
    let required_node_counts = parameters
        .find_text("wait_for_nodes")
        .map(parse_node_counts)
        .transpose()?;
    let required_shards = ActiveShards::from_parameters(parameters)?;
    let waits_for_recoveries = parameters.get_flag("wait_for_no_initializing_shards")?;
    let deadline = parse_deadline(request, DEFAULT_HEALTH_TIMEOUT)?;
    let index_patterns = request.parse_index_patterns()?;
    let names = index_patterns.as_deref().unwrap_or_default();
    IndexPermission::get_current().filter_listing(&mut Vec::new(), names)?;
    let has_shard_condition =
        required_shards.is_some() || waits_for_recoveries || index_patterns.is_some();
    let has_condition =
        required_health.is_some() || required_node_counts.is_some() || has_shard_condition;
    let satisfies_shard_conditions = |status: &ClusterStatus| {
        let shards = &status.shards;
        let is_recovering = shards
            .iter()
            .any(|shard| !shard.recovering_standbys.is_empty());
        // A node outside the cluster lists no nodes, and knows nothing about shards.
        !status.nodes.is_empty()
            && required_shards.is_none_or(|required| required.is_satisfied_by(shards))
            && !(waits_for_recoveries && is_recovering)
    };
    loop {
        let status = fetch_index_status(request, index_patterns.as_deref()).await;
        let is_satisfied = status.as_ref().is_ok_and(|(status, has_named_indexes)| {
            *has_named_indexes
                && required_health.is_none_or(|health| status.health >= health)
                && required_node_counts
                    .as_ref()
                    .is_none_or(|counts| has_node_count(status, counts))
                && (!has_shard_condition || satisfies_shard_conditions(status))
        });
        let is_timed_out = Instant::now() >= deadline;
        if is_satisfied || is_timed_out || !has_condition {
            return Ok(create_health_response(&status?.0, !is_satisfied));
        }
        sleep(HEALTH_POLL_INTERVAL).await;
    }
}

/// Tells a load balancer whether to send requests to this node. Shard health is the same through every node, so it
/// does not count. A 503 is an answer here, so that a planned stop raises no alert on failed requests.
pub async fn get_readiness(request: &Request<'_>) -> Response {
    if request.api.is_stopping.load(Relaxed) {
        return ApiError::node_stopping().to_response();
    }
    if request.api.service.is_ready_for_stale_reads() {
        return create_json_response(&json!({"ready": true}));
    }
    if let Err(error) = request.api.service.check_readiness() {
        return ApiError::from(error).to_response();
    }
    match fetch_status_as_member(request).await {
        Ok(_) => create_json_response(&json!({"ready": true})),
        Err(error) => ApiError::from(error).to_response(),
    }
}

pub(super) async fn fetch_status_as_member(
    request: &Request<'_>,
) -> freshdex_core::Result<ClusterStatus> {
    let status = fetch_status(request).await?;
    if status.nodes.is_empty() {
        let cause = status
            .reason
            .map(|reason| format!(": {reason}"))
            .unwrap_or_default();
        return Err(Error::unavailable(format!(
            "the node has not joined the cluster, or reaches no coordinator{cause}"
        )));
    }
    Ok(status)
}

async fn fetch_status(request: &Request<'_>) -> freshdex_core::Result<ClusterStatus> {
    let create_error = |_| {
        Error::unavailable(format!(
            "the cluster status is not available within {STATUS_TIMEOUT:?}"
        ))
    };
    let mut status = timeout(STATUS_TIMEOUT, request.api.service.get_cluster_status())
        .await
        .map_err(create_error)??;
    if IndexPermission::get_current().is_restricted() {
        status.omit_deleted_indexes();
    }
    Ok(status)
}

/// The current catalog needs the store, and health must report its outage. It then uses this node's last catalog.
async fn list_reported_indexes(
    request: &Request<'_>,
    status: &ClusterStatus,
) -> freshdex_core::Result<Vec<Index>> {
    let service = &request.api.service;
    let list_cached_indexes = async {
        sleep(CATALOG_TIMEOUT).await;
        let mut indexes = Vec::new();
        for name in BTreeSet::from_iter(status.shards.iter().map(|shard| &shard.index)) {
            indexes.push(service.find_cached_index(name).await.ok()?);
        }
        Some(indexes)
    };
    tokio::select! {
        biased;
        result = service.list_indexes() => result,
        Some(indexes) = list_cached_indexes => Ok(indexes),
    }
}

/// Returns the status of the indexes that `patterns` select, and whether each pattern without a wildcard names one.
/// While one does not, the health is red.
async fn fetch_index_status(
    request: &Request<'_>,
    patterns: Option<&[&str]>,
) -> freshdex_core::Result<(ClusterStatus, bool)> {
    let mut status = fetch_status(request).await?;
    let permission = IndexPermission::get_current();
    (status.shards).retain(|shard| permission.permits_name(&shard.index));
    let Some(patterns) = patterns.or(permission.is_restricted().then_some(&["*"][..])) else {
        return Ok((status, true));
    };
    status.omit_deleted_indexes();
    let is_index_name = |name: &&str| status.shards.iter().any(|shard| shard.index == *name);
    let indexes = match status.nodes.is_empty() || patterns.iter().all(is_index_name) {
        true => Vec::new(),
        false => list_reported_indexes(request, &status).await?,
    };
    let indexes = BTreeMap::from_iter(
        indexes
            .iter()
            .map(|index| (index.definition.name.as_str(), index)),
    );
    let list_names = |name| match indexes.get(name) {
        Some(index) => Vec::from_iter(list_permitted_names(index)),
        None => vec![name],
    };
    let names =
        Vec::from_iter((status.shards.iter()).map(|shard| list_names(shard.index.as_str())));
    let has_named_indexes = list_required_patterns(patterns).all(|pattern| {
        pattern.contains('*') || (names.iter().flatten()).any(|name| matches_name(pattern, name))
    });
    let is_selected = |names: &Vec<&str>| !select_names(patterns, names, true).is_empty();
    let mut selections = Vec::from_iter(names.iter().map(is_selected)).into_iter();
    status.shards.retain(|_| selections.next() == Some(true));
    let cluster_health = status.reason.as_ref().map(|_| Health::Yellow);
    let lowest_health = status
        .shards
        .iter()
        .map(|shard| shard.health)
        .chain(cluster_health)
        .min();
    status.health = match has_named_indexes && !status.nodes.is_empty() {
        true => lowest_health.unwrap_or(Health::Green),
        false => Health::Red,
    };
    Ok((status, has_named_indexes))
}

/// A node that has received a stop signal stays a member for a moment after its exit, also beside its next process.
fn count_running_nodes(status: &ClusterStatus) -> usize {
    let is_running = |name: &&String| {
        (status.node_states.get(*name)).is_none_or(|node| {
            !matches!(
                node.state,
                NodeState::Draining | NodeState::Stopped | NodeState::Lost
            )
        })
    };
    BTreeSet::from_iter(status.nodes.iter().filter(is_running)).len()
}

/// A draining node may still own shards, or may have exited already. So `counts` must hold with it and without it.
fn has_node_count(status: &ClusterStatus, counts: &RangeInclusive<usize>) -> bool {
    counts.contains(&count_running_nodes(status)) && counts.contains(&status.nodes.len())
}

/// Parses `3`, `>=3`, `<3`, `ge(3)` and the like.
fn parse_node_counts(text: &str) -> Result<RangeInclusive<usize>, ApiError> {
    let (operator, operand) = text.split_at(
        text.find(|character: char| character.is_ascii_digit())
            .unwrap_or(0),
    );
    match (
        operator,
        operand
            .trim_end_matches(')')
            .parse::<u32>()
            .map(|count| count as usize),
    ) {
        ("", Ok(count)) => Ok(count..=count),
        (">=" | "ge(", Ok(count)) => Ok(count..=usize::MAX),
        (">" | "gt(", Ok(count)) => Ok(count + 1..=usize::MAX),
        ("<=" | "le(", Ok(count)) => Ok(0..=count),
        ("<" | "lt(", Ok(count)) => Ok(0..=count.saturating_sub(1)),
        _ => Err(ApiError::illegal_argument(format!(
            "[wait_for_nodes] must be like 3 or >=3, found [{text:.100}]"
        ))),
    }
}

fn create_health_response(status: &ClusterStatus, is_timed_out: bool) -> Response {
    let shards = &status.shards;
    let owner_count = shards
        .iter()
        .filter(|shard| shard.health > Health::Red)
        .count();
    let active_count = count_active_replicas(shards);
    let recovering_count: usize = shards
        .iter()
        .map(|shard| shard.recovering_standbys.len())
        .sum();
    let unassigned_standby_count: usize = shards
        .iter()
        .map(|shard| shard.unassigned_standby_count)
        .sum();
    let unassigned_count = shards.len() - owner_count + unassigned_standby_count;
    let total_count = active_count + recovering_count + unassigned_count;
    let mut body = json!({
        "cluster_name": CLUSTER_NAME,
        "status": status.health,
        "timed_out": is_timed_out,
        "number_of_nodes": count_running_nodes(status),
        "number_of_data_nodes": count_running_nodes(status),
        "discovered_cluster_manager": !status.nodes.is_empty(),
        "active_primary_shards": owner_count,
        "active_shards": active_count,
        "relocating_shards": 0,
        "initializing_shards": recovering_count,
        "unassigned_shards": unassigned_count,
        "delayed_unassigned_shards": 0,
        "number_of_pending_tasks": 0,
        "number_of_in_flight_fetch": 0,
        "task_max_waiting_in_queue_millis": 0,
        "active_shards_percent_as_number": if total_count == 0 { 100.0 } else { 100.0 * active_count as f64 / total_count as f64 },
    });
    let unhealthy_nodes = status.list_node_reasons().filter(|(state, _)| {
        matches!(
            state,
            NodeState::Slow | NodeState::StoreUnreachable | NodeState::CacheFailed
        )
    });
    let reasons: Vec<_> = unhealthy_nodes
        .map(|(_, reason)| reason)
        .chain(status.list_reasons())
        .collect();
    if !reasons.is_empty() {
        body["reasons"] = json!(reasons);
    }
    let mut response = create_json_response(&body);
    if is_timed_out {
        response.status = StatusCode::REQUEST_TIMEOUT;
    }
    response
}

pub async fn get_shards(request: &Request<'_>) -> Result<Response, ApiError> {
    let service = &request.api.service;
    let status = service.get_cluster_status().await?;
    let names = BTreeSet::from_iter(status.shards.iter().map(|shard| &shard.index));
    // The node's last catalog needs no store. A lookup that waits is of an index that it lacks.
    let is_closed = |name: &&String| {
        let index = service.find_cached_index(name).now_or_never();
        matches!(index, Some(Ok(index)) if index.definition.is_closed)
    };
    let mut body = json!(status);
    body["closed_indexes"] = json!(Vec::from_iter(names.into_iter().filter(is_closed)));
    Ok(create_json_response(&body))
}

pub async fn set_merges_paused(
    request: &Request<'_>,
    is_paused: bool,
) -> Result<Response, ApiError> {
    request.api.service.set_merges_paused(is_paused).await?;
    Ok(create_json_response(
        &json!({"acknowledged": true, "merges_paused": is_paused}),
    ))
}

pub fn get_statistics(request: &Request<'_>) -> Response {
    create_json_response(&request.api.collect_report().to_json())
}

pub async fn get_cluster_statistics(request: &Request<'_>) -> Response {
    #[derive(Serialize)]
    struct ClusterStatistics {
        node_id: String,
        nodes: BTreeMap<String, Option<Box<RawValue>>>,
    }
    let service = &request.api.service;
    let reports = service.collect_node_reports().await.into_iter();
    let parse_report = |report| RawValue::from_string(report).ok();
    let statistics = ClusterStatistics {
        node_id: service.get_node_statistics().node_id,
        nodes: reports
            .map(|(name, report)| (name, report.and_then(parse_report)))
            .collect(),
    };
    let body = serde_json::to_vec(&statistics).expect("all keys are strings");
    create_response(StatusCode::OK, JSON_CONTENT_TYPE, body)
}

/// A node that cannot reach the cluster still reports its own metrics.
pub async fn get_metrics(request: &Request<'_>) -> Result<Response, ApiError> {
    let status = fetch_status_as_member(request).await.ok();
    let text = format_prometheus(&request.api.collect_report(), status.as_ref())
        .map_err(|error| Error::internal(format!("cannot encode the metrics: {error}")))?;
    let content_type = "text/plain; version=0.0.4; charset=utf-8";
    Ok(create_response(StatusCode::OK, content_type, text))
}

/// There are no cluster settings. Data Prepper reads them to detect a plugin.
pub fn get_cluster_settings(request: &Request<'_>) -> Result<Response, ApiError> {
    let mut body = json!({"persistent": {}, "transient": {}});
    if request.parameters.get_flag("include_defaults")? {
        body["defaults"] = json!({});
    }
    Ok(create_json_response(&body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_that_may_have_exited_satisfies_no_wait_for_its_presence_or_absence() {
        for (state, running_count) in [
            ("healthy", 2),
            ("slow", 2),
            ("draining", 1),
            ("stopped", 1),
            ("lost", 1),
        ] {
            let status: ClusterStatus = serde_json::from_value(json!({
                "health": "green", "coordinator": "n0", "term": 1, "cluster_version": 4, "merges_paused": false,
                "shards": [], "nodes": ["n0", "n1"],
                "node_states": {"n0": {"state": "healthy"}, "n1": {"state": state}},
            }))
            .unwrap();
            assert_eq!(count_running_nodes(&status), running_count, "{state}");
            assert_eq!(
                ["2", ">=2", ">=1", "1"]
                    .map(|text| has_node_count(&status, &parse_node_counts(text).ok().unwrap())),
                [running_count == 2, running_count == 2, true, false],
                "{state}"
            );
        }
    }
}
