//! `freshdex status`: the cluster's health, its recoveries and one table row per shard, unhealthy ones first.

use std::io::Write;

use comfy_table::{CellAlignment, Row, Table, presets};
use freshdex_core::recovery::ReplicaRecovery;
use freshdex_core::service::{ClusterStatus, Health, ShardStatus};

use crate::client::ConnectionArgs;

const TEXT_COLUMNS: [&str; 5] = ["INDEX", "SHARD", "HEALTH", "OWNER", "STANDBYS"];
const NUMBER_COLUMNS: [&str; 6] = ["EPOCH", "ROWS", "MEMTABLE", "RUNS", "BASE", "MERGE LAG"];
const RECOVERY_TEXT_COLUMNS: [&str; 4] = ["INDEX", "SHARD", "RECOVERING", "STAGE"];
const RECOVERY_NUMBER_COLUMNS: [&str; 4] = ["DONE", "TOTAL", "ELAPSED", "LEFT"];

pub async fn run(args: ConnectionArgs) -> anyhow::Result<()> {
    let status = args.create_client()?.get_cluster_status().await?;
    Ok(std::io::stdout().write_all(format_status(&status).as_bytes())?)
}

fn format_status(status: &ClusterStatus) -> String {
    let summary = format!(
        "health: {}\nnodes: {}\ncoordinator: {} (term {})\nmerges: {}\n",
        format_health(status.health),
        status.nodes.join(", "),
        status.coordinator,
        status.term,
        if status.merges_paused {
            "paused"
        } else {
            "enabled"
        }
    );
    let node_reasons = status.list_node_reasons().map(|(_, reason)| reason);
    let reasons = node_reasons.chain(status.list_reasons());
    let reasons: String = reasons
        .map(|reason| format!("reason: {reason}\n"))
        .collect();
    let mut text = summary + &reasons;
    for (name, node) in &status.node_states {
        for (index, shard_ids) in &node.former_shards {
            text += &format!("{name} had: [{index}]{:?}\n", Vec::from_iter(shard_ids));
        }
    }
    let shards = status.list_shards_by_health();
    let recoveries = (shards.iter()).flat_map(|shard| {
        (shard.recoveries.iter()).map(|recovery| format_recovery(shard, recovery))
    });
    text += &format_table(&RECOVERY_TEXT_COLUMNS, &RECOVERY_NUMBER_COLUMNS, recoveries);
    text + &format_table(
        &TEXT_COLUMNS,
        &NUMBER_COLUMNS,
        shards.into_iter().map(format_shard),
    )
}

/// Returns nothing without `rows`.
fn format_table(
    text_columns: &[&str],
    number_columns: &[&str],
    rows: impl Iterator<Item = impl Into<Row>>,
) -> String {
    let mut table = Table::new();
    table
        .load_preset(presets::NOTHING)
        .set_header(text_columns.iter().chain(number_columns));
    if table.add_rows(rows).is_empty() {
        return String::new();
    }
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        if index >= text_columns.len() {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    format!("\n{}\n", table.trim_fmt())
}

fn format_mebibytes(size_bytes: u64) -> String {
    format!("{:.1} MiB", size_bytes as f64 / f64::from(1 << 20))
}

fn format_recovery(
    shard: &ShardStatus,
    ReplicaRecovery { node, progress }: &ReplicaRecovery,
) -> [String; RECOVERY_TEXT_COLUMNS.len() + RECOVERY_NUMBER_COLUMNS.len()] {
    [
        shard.index.clone(),
        shard.shard.to_string(),
        node.clone(),
        progress.stage.to_string(),
        format_mebibytes(progress.done_bytes),
        format_mebibytes(progress.total_bytes),
        format!("{} s", progress.elapsed_seconds),
        (progress.remaining_seconds).map_or("-".to_owned(), |seconds| format!("{seconds} s")),
    ]
}

fn format_shard(shard: &ShardStatus) -> [String; TEXT_COLUMNS.len() + NUMBER_COLUMNS.len()] {
    let recovering = shard
        .recovering_standbys
        .iter()
        .map(|node_id| format!("{node_id} (recovering)"));
    let standbys: Vec<_> = shard.standbys.iter().cloned().chain(recovering).collect();
    let hide_unknown = |text: String| {
        if shard.has_unknown_sizes {
            "-".to_owned()
        } else {
            text
        }
    };
    let format_size = |bytes: u64| hide_unknown(format_mebibytes(bytes));
    [
        shard.index.clone(),
        shard.shard.to_string(),
        format_health(shard.health).to_owned(),
        shard.owner.clone().unwrap_or_else(|| "-".to_owned()),
        if standbys.is_empty() {
            "-".to_owned()
        } else {
            standbys.join(", ")
        },
        shard.epoch.to_string(),
        hide_unknown(shard.tiers.row_count.to_string()),
        format_size(shard.tiers.memtable_bytes),
        format_size(shard.tiers.run_bytes),
        format_size(shard.tiers.base_bytes),
        hide_unknown(format!("{:.1} s", shard.tiers.merge_lag_seconds)),
    ]
}

fn format_health(health: Health) -> &'static str {
    match health {
        Health::Red => "red",
        Health::Yellow => "yellow",
        Health::Green => "green",
    }
}

#[cfg(test)]
mod tests {
    use freshdex_core::service::TierStatistics;
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn table_shows_owner_standbys_and_tiers() {
        let recoveries = json!([{"node": "b", "stage": "files", "done_bytes": 1 << 20, "total_bytes": 3 << 20, "elapsed_seconds": 4, "remaining_seconds": 8}]);
        let node_states = json!({"c": {"state": "lost", "former_shards": {"listings": [0, 1]}}});
        let shard = ShardStatus {
            index: "listings".into(),
            shard: 0,
            health: Health::Yellow,
            reason: Some("object x is missing".into()),
            epoch: 3,
            owner: Some("a".into()),
            standbys: vec![],
            recovering_standbys: vec!["b".into()],
            recoveries: from_value(recoveries).unwrap(),
            has_failed_owner: false,
            has_unknown_sizes: false,
            unassigned_standby_count: 0,
            read_timestamp: Default::default(),
            tiers: TierStatistics {
                row_count: 1500,
                base_bytes: 3 << 19,
                merge_lag_seconds: 4.0,
                ..Default::default()
            },
        };
        let green_shard = ShardStatus {
            shard: 1,
            health: Health::Green,
            reason: None,
            recovering_standbys: vec![],
            recoveries: vec![],
            ..shard.clone()
        };
        let status = ClusterStatus {
            node_states: from_value(node_states).unwrap(),
            reason: None,
            health: Health::Yellow,
            coordinator: "b".into(),
            term: 2,
            cluster_version: 2,
            nodes: vec!["a".into(), "b".into()],
            merges_paused: true,
            shards: vec![green_shard, shard],
        };
        let expected = "\
health: yellow
nodes: a, b
coordinator: b (term 2)
merges: paused
reason: [listings][0] object x is missing
c had: [listings][0, 1]

INDEX     SHARD  RECOVERING  STAGE     DONE    TOTAL  ELAPSED  LEFT
listings  0      b           files  1.0 MiB  3.0 MiB      4 s   8 s

INDEX     SHARD  HEALTH  OWNER  STANDBYS        EPOCH  ROWS  MEMTABLE     RUNS     BASE  MERGE LAG
listings  0      yellow  a      b (recovering)      3  1500   0.0 MiB  0.0 MiB  1.5 MiB      4.0 s
listings  1      green   a      -                   3  1500   0.0 MiB  0.0 MiB  1.5 MiB      4.0 s
";
        assert_eq!(format_status(&status), expected);
    }
}
