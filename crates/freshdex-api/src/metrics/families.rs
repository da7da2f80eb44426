//! Maps a node's flat counters to Prometheus families, and describes each family.

/// Counters whose names are `prefix` followed by a value of `label`.
pub struct LabeledFamily {
    prefix: &'static str,
    pub name: &'static str,
    pub label: &'static str,
    /// Converts a counter to the family's base unit.
    pub divisor: f64,
}

const LABELED_FAMILIES: [LabeledFamily; 6] = [
    LabeledFamily::new("flow_bytes_", "flow_bytes", "flow", 1.0),
    LabeledFamily::new("peer_messages_", "peer_messages", "lane", 1.0),
    LabeledFamily::new(QUERY_CPU_PREFIX, "query_cpu_seconds", "class", 1e9),
    LabeledFamily::new("stage_nanoseconds_", "stage_seconds", "stage", 1e9),
    LabeledFamily::new("stage_requests_", "stage_requests", "stage", 1.0),
    LabeledFamily::new(
        "thread_cpu_nanoseconds_",
        "thread_cpu_seconds",
        "thread",
        1e9,
    ),
];

/// These counters were released under their flat names, which they keep beside their family.
pub const QUERY_CPU_PREFIX: &str = "query_cpu_nanoseconds_";

impl LabeledFamily {
    const fn new(
        prefix: &'static str,
        name: &'static str,
        label: &'static str,
        divisor: f64,
    ) -> Self {
        Self {
            prefix,
            name,
            label,
            divisor,
        }
    }
}

/// Returns the family of `counter_name`, and the value of its label.
pub fn find_labeled_family(counter_name: &str) -> Option<(&'static LabeledFamily, &str)> {
    LABELED_FAMILIES
        .iter()
        .find_map(|family| Some((family, counter_name.strip_prefix(family.prefix)?)))
}

/// Returns the help text of a family. `name` lacks `freshdex_` and `_total`.
pub fn get_help(name: &str) -> &str {
    match name {
        "index_cache_bytes" => {
            "The memory of the indexes that searches have built. The limit is a quarter of the node's memory."
        }
        "anonymous_bytes" => {
            "Resident memory that is not backed by files, except for the copies of table files."
        }
        "base_merges" => "Merges into the base.",
        "batches_aborted" => "Batches that this gateway had to form again.",
        "batches_committed" => "Batches that this gateway acknowledged.",
        "cluster_merges_paused" => "1 while merges are paused.",
        "cluster_node_state" => "1 for the current state of each node.",
        "cluster_nodes" => "Live nodes.",
        "cluster_reachable" => "1 if the node has the cluster status.",
        "cluster_shards" => "Shards of the cluster, by health.",
        "cluster_term" => "Increases when the coordinator changes.",
        "corrupt_objects" => "Stored objects that failed their checksum.",
        "elections" => "Times that this node became the coordinator.",
        "failovers" => "Shards taken over from an earlier owner.",
        "flow_bytes" => "Bytes of each flow, without TLS and TCP.",
        "flushes" => "Memtable flushes.",
        "http_connections" => "Open client connections.",
        "http_in_flight_bytes" => "Bodies of unanswered requests.",
        "http_response_bytes" => "Unsent responses to reads.",
        "ingested_bytes" => "Decompressed bodies of committed requests.",
        "is_coordinator" => "1 on the coordinator.",
        "merges" => "Merges, including those into the base.",
        "open_exports" => {
            "Exports, scrolls, points in time and changes by query that pin snapshots on this node."
        }
        "unflushed_bytes" => {
            "Memtables of all replicas on this node, or their log if that is larger."
        }
        "open_replicas" => "Owners and standbys on this node.",
        "failed_operations" => {
            "Operations of committed requests that failed, such as version conflicts."
        }
        "operations" => "Operations of committed requests.",
        "peer_messages" => "Messages received from other nodes.",
        "pending_queries" => "Queries on this node's thread pools.",
        "pending_write_bytes" => "Unanswered writes of this gateway.",
        "process_cpu_seconds" => "CPU time of the process.",
        "queries_paged" => "Queries that ran on the threads that may wait for the disk.",
        "queries_deprioritized" => "Queries that were too long to run without waiting for a core.",
        "queries_without_view" => "Queries that waited for the coordinator.",
        "query_cpu_seconds" => "CPU time of queries on this node's shards.",
        "hedged_reads" => "Reads that were also sent to a second replica.",
        "query_retries" => "Repetitions of a query.",
        "resident_bytes" => "Resident memory, with mapped cache files.",
        "running_flushes" => "Flushes that are being written or uploaded.",
        "resident_file_bytes" => "Bytes of table files that the node keeps in memory.",
        "copied_file_bytes" => {
            "Bytes of resident table files that are verified copies in anonymous memory."
        }
        "locked_file_bytes" => "Bytes of resident table files that the kernel cannot evict.",
        "paged_file_bytes" => "Bytes of table files that are read from the disk on demand.",
        "paged_index_bytes" => "Bytes of indexes that do not fit in memory.",
        "running_merges" => "Merges that are being written or uploaded.",
        "searches_with_second_phase" => "Searches that fetched hits separately.",
        "shard_epoch" => "Increases when the owner changes.",
        "shard_merge_lag_seconds" => "Age of the oldest write not in the base.",
        "shard_rows" => "Live rows.",
        "shard_tier_bytes" => "Size of each tier.",
        "shard_tier_entries" => "Index entries per tier, live or not.",
        "stage_requests" => "Requests that passed each stage.",
        "stage_seconds" => "Time that requests spent in each stage.",
        "splits" => "Splits that this coordinator has switched to their new shards.",
        "store_failed_requests" => "Store requests that failed.",
        "store_get_bytes" => "Bytes read from the store.",
        "store_get_requests" => "GET requests, with retries and hedges.",
        "store_hedged_requests" => "Copies of slow store requests.",
        "store_put_bytes" => "Bytes written to the store.",
        "store_put_requests" => "PUT requests, with retries and hedges.",
        "store_wait_seconds" => {
            "Time for which this node has sent requests to the store without any answer."
        }
        "store_silence_seconds" => "Time since the store last answered.",
        "stragglers" => "Nodes that this coordinator found unhealthy.",
        "catch_up_batches" => "Batches that standbys have read from the log in the store.",
        "standby_reopens" => "Standbys that could not catch up and have loaded their shard again.",
        "stream_starts" => "Starts and restarts of streams to standbys.",
        "thread_cpu_seconds" => "CPU time of each class of threads.",
        "transfer_chunk_limit" => "File chunks transferred at once.",
        "wal_segments" => "WAL segments of this node's shards.",
        "packet_loss_ratio" => {
            "The fraction of its packets to other nodes that this node steadily loses."
        }
        "write_pressure" => "Writes slow down above 0 and are refused at 1.",
        _ if name.starts_with(QUERY_CPU_PREFIX) => {
            "Deprecated: use freshdex_query_cpu_seconds_total."
        }
        _ => name,
    }
}
