//! The tables of `_cat`, as aligned text or as JSON.

use std::collections::BTreeSet;

use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::recovery::{RecoveryStage, ReplicaRecovery};
use freshdex_core::service::{ClusterStatus, Health, Index, ShardStatus};

use http::StatusCode;
use serde_json::{Value, json};

use super::Request;
use super::aliases::{list_matches, parse_patterns};
use super::cluster::fetch_status_as_member;
use super::statistics::{get_stored_bytes, read_shards};
use crate::error::ApiError;
use crate::limits::{MAX_PATTERN_COUNT, check_limit};
use crate::response::{Response, create_json_response, create_response};
use crate::route::Endpoint;

const INDEX_COLUMNS: [&str; 8] = [
    "health",
    "status",
    "index",
    "uuid",
    "pri",
    "rep",
    "docs.count",
    "store.size",
];
const SHARD_COLUMNS: [&str; 7] = ["index", "shard", "prirep", "state", "docs", "store", "node"];
const RECOVERY_COLUMNS: [&str; 9] = [
    "index",
    "shard",
    "stage",
    "target_node",
    "time",
    "bytes_recovered",
    "bytes_percent",
    "bytes_total",
    "time_left",
];
const ALIAS_COLUMNS: [&str; 6] = [
    "alias",
    "index",
    "filter",
    "routing.index",
    "routing.search",
    "is_write_index",
];
const NODE_COLUMNS: [&str; 5] = [
    "name",
    "cluster_manager",
    "state",
    "zone",
    "max_cluster_version",
];
const SIZE_UNITS: [&str; 5] = ["b", "kb", "mb", "gb", "tb"];

pub async fn list_table(request: &mut Request<'_>) -> Result<Response, ApiError> {
    let parameters = &request.parameters;
    let size_unit = parameters.find_text("bytes").map(|name| {
        SIZE_UNITS
            .iter()
            .position(|unit| *unit == name)
            .ok_or_else(|| create_unsupported_error(name, "bytes"))
    });
    let size_unit = size_unit.transpose()?;
    let endpoint = request.route.endpoint;
    let all_columns: &[&str] = match endpoint {
        Endpoint::CatIndices => &INDEX_COLUMNS,
        Endpoint::CatAliases => &ALIAS_COLUMNS,
        Endpoint::CatNodes => &NODE_COLUMNS,
        Endpoint::CatRecovery => &RECOVERY_COLUMNS,
        _ => &SHARD_COLUMNS,
    };
    let columns: Vec<&str> = parameters
        .find_text("h")
        .map_or(all_columns.to_vec(), |names| names.split(',').collect());
    check_limit("columns of [h]", columns.len(), MAX_PATTERN_COUNT)?;
    let find_position = |name: &&str| {
        all_columns
            .iter()
            .position(|column| column == name)
            .ok_or_else(|| create_unsupported_error(name, "h"))
    };
    let positions = columns
        .iter()
        .map(find_position)
        .collect::<Result<Vec<_>, _>>()?;

    let indexes = request.list_indexes().await?;
    let mut rows = Vec::new();
    if endpoint == Endpoint::CatAliases {
        let patterns = parse_patterns(request)?;
        rows.extend(
            indexes
                .iter()
                .flat_map(|index| create_alias_rows(index, &patterns)),
        );
    } else if endpoint == Endpoint::CatNodes {
        rows.extend(create_node_rows(&fetch_status_as_member(request).await?));
    } else if endpoint == Endpoint::CatRecovery {
        let status = fetch_status_as_member(request).await?;
        let names: BTreeSet<_> = indexes.iter().map(|index| &index.definition.name).collect();
        for shard in status.list_shards_by_health() {
            if names.contains(&shard.index) {
                rows.extend(create_recovery_rows(&status, shard, size_unit));
            }
        }
    } else {
        let status = fetch_status_as_member(request).await?;
        for index in &indexes {
            let shards = read_shards(&*request.api.service, &status, index).await;
            match endpoint {
                Endpoint::CatIndices => rows.push(create_index_row(index, &shards, size_unit)),
                _ => rows.extend(
                    shards
                        .iter()
                        .flat_map(|shard| create_shard_rows(shard, size_unit)),
                ),
            }
        }
    }
    let mut rows: Vec<Vec<&str>> = rows
        .iter()
        .map(|row| {
            positions
                .iter()
                .map(|&position| row[position].as_str())
                .collect()
        })
        .collect();
    match parameters.find_text("format").unwrap_or("text") {
        "json" => {
            let to_object =
                |row: Vec<&str>| -> Value { columns.iter().copied().zip(row).collect() };
            Ok(create_json_response(
                &rows.into_iter().map(to_object).collect(),
            ))
        }
        "text" | "txt" => {
            if parameters.get_flag("v")? {
                rows.insert(0, columns);
            }
            Ok(create_response(
                StatusCode::OK,
                "text/plain; charset=UTF-8",
                align_columns(&rows),
            ))
        }
        format => Err(create_unsupported_error(format, "format").into()),
    }
}

fn create_node_rows(status: &ClusterStatus) -> impl Iterator<Item = Vec<String>> {
    status.nodes.iter().filter_map(|name| {
        let node = status.node_states.get(name)?;
        let cells = [
            Some(name.clone()),
            (*name == status.coordinator).then(|| "*".to_owned()),
            Some(node.state.to_string()),
            node.zone.clone(),
            node.max_cluster_version.map(|version| version.to_string()),
        ];
        Some(
            cells
                .map(|cell| cell.unwrap_or_else(|| "-".to_owned()))
                .into(),
        )
    })
}

fn create_index_row(
    index: &Index,
    shards: &[ShardStatus],
    size_unit: Option<usize>,
) -> Vec<String> {
    let health = shards
        .iter()
        .map(|shard| shard.health)
        .min()
        .unwrap_or(Health::Red);
    let [row_count, size] = format_totals(shards, size_unit);
    vec![
        json!(health).as_str().unwrap_or_default().to_owned(),
        if index.definition.is_closed {
            "close"
        } else {
            "open"
        }
        .to_owned(),
        index.definition.name.clone(),
        index.get_original_id().to_string(),
        index.definition.get_shard_count().to_string(),
        index.definition.replica_count.unwrap_or(1).to_string(),
        row_count,
        size,
    ]
}

/// Returns the row count and the stored size of `shards`, which are blank if any is unknown.
fn format_totals(shards: &[ShardStatus], size_unit: Option<usize>) -> [String; 2] {
    if shards.iter().any(|shard| shard.has_unknown_sizes) {
        return Default::default();
    }
    let row_count: u64 = shards.iter().map(|shard| shard.tiers.row_count).sum();
    let size_bytes = shards.iter().map(get_stored_bytes).sum();
    [row_count.to_string(), format_size(size_bytes, size_unit)]
}

fn create_shard_rows(
    shard: &ShardStatus,
    size_unit: Option<usize>,
) -> impl Iterator<Item = Vec<String>> {
    let owner_state = match shard.health {
        _ if shard.owner.is_none() || shard.has_failed_owner => "UNASSIGNED",
        Health::Red => "INITIALIZING",
        Health::Yellow | Health::Green => "STARTED",
    };
    let owner = ("p", owner_state, shard.owner.as_deref().unwrap_or_default());
    let standbys = shard
        .standbys
        .iter()
        .map(|node| ("r", "STARTED", node.as_str()));
    let recovering_standbys = shard
        .recovering_standbys
        .iter()
        .map(|node| ("r", "INITIALIZING", node.as_str()));
    std::iter::once(owner)
        .chain(standbys)
        .chain(recovering_standbys)
        .map(move |(role, state, node)| {
            let [row_count, size] = format_totals(std::slice::from_ref(shard), size_unit);
            vec![
                shard.index.clone(),
                shard.shard.to_string(),
                role.into(),
                state.into(),
                row_count,
                size,
                node.into(),
            ]
        })
}

/// Returns a row for each running recovery and, while the shard lacks a replica, for each node that has left with one.
fn create_recovery_rows(
    status: &ClusterStatus,
    shard: &ShardStatus,
    size_unit: Option<usize>,
) -> Vec<Vec<String>> {
    let create_row = |stage: &str, node: &str, figures: [Option<String>; 5]| {
        let labels = [&shard.index, &shard.shard.to_string(), stage, node].map(str::to_owned);
        let figures = figures.map(|figure| figure.unwrap_or_else(|| "-".to_owned()));
        labels.into_iter().chain(figures).collect()
    };
    let mut rows = Vec::new();
    for ReplicaRecovery { node, progress } in &shard.recoveries {
        let stage = match progress.stage {
            RecoveryStage::Files => "index",
            RecoveryStage::Load => "verify_index",
            RecoveryStage::Log => "translog",
        };
        let figures = [
            Some(format!("{}s", progress.elapsed_seconds)),
            Some(format_size(progress.done_bytes, size_unit)),
            Some(format!("{:.1}%", progress.get_percentage())),
            Some(format_size(progress.total_bytes, size_unit)),
            (progress.remaining_seconds).map(|seconds| format!("{seconds}s")),
        ];
        rows.push(create_row(stage, node, figures));
    }
    if shard.unassigned_standby_count > 0 || shard.owner.is_none() {
        for (name, node) in &status.node_states {
            if (node.former_shards.get(&shard.index)).is_some_and(|ids| ids.contains(&shard.shard))
            {
                rows.push(create_row("node_left", name, Default::default()));
            }
        }
    }
    rows
}

fn create_alias_rows(index: &Index, patterns: &[&str]) -> impl Iterator<Item = Vec<String>> {
    list_matches(index, patterns).map(|(name, alias)| {
        let is_write_index = alias
            .is_write_index
            .map_or("-".to_owned(), |flag| flag.to_string());
        let filter = alias.filter_json.as_ref().map_or("-", |_| "*");
        [
            name,
            &index.definition.name,
            filter,
            "-",
            "-",
            &is_write_index,
        ]
        .map(str::to_owned)
        .into()
    })
}

/// Formats a count of `SIZE_UNITS[unit]`, or without `unit` a size with the largest unit that fits.
fn format_size(size_bytes: u64, unit: Option<usize>) -> String {
    match (
        unit,
        (size_bytes.max(1).ilog2() as usize / 10).min(SIZE_UNITS.len() - 1),
    ) {
        (Some(unit), _) => (size_bytes >> (10 * unit)).to_string(),
        (None, 0) => format!("{size_bytes}b"),
        (None, unit) => format!(
            "{:.1}{}",
            size_bytes as f64 / (1_u64 << (10 * unit)) as f64,
            SIZE_UNITS[unit]
        ),
    }
}

fn align_columns(rows: &[Vec<&str>]) -> String {
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<usize> = (0..rows.first().map_or(0, Vec::len))
        .map(get_width)
        .collect();
    let format_row = |row: &Vec<&str>| {
        let line: String = row
            .iter()
            .zip(&widths)
            .map(|(cell, width)| format!("{cell:width$} "))
            .collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_row).collect()
}
