#!/usr/bin/env bash
# Finds the sustained write rate of Freshdex, OpenSearch and PostgreSQL + pgvector, one after the other, on the same
# cores and the same workload. docs/benchmark.md describes the method and where the comparison is unequal.
set -euo pipefail
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

print_usage() {
    cat <<'USAGE'
Usage: scripts/compare-peers.sh [OPTION VALUE]...

  --peers-dir DIR      where the peers are, or get, installed    [/tmp/freshdex-peers]
  --output-dir DIR     reports and logs                          [a new temporary directory]
  --freshdex FILE      the binary                                [target/release/freshdex]
  --systems LIST       comma-separated; any name may end in -no-vectors, and OpenSearch's must
                       [freshdex,opensearch-no-vectors,postgresql,postgresql-no-vectors]
  --server-cpus LIST   CPUs of the system under test             [0-7]
  --client-cpus LIST   CPUs of the load generator                [8-13]
  --store-cpus LIST    CPUs of the object store of Freshdex      [14-17]
  --memory-gib N       Java heap, and PostgreSQL shared_buffers  [16]
  --rows N             rows in the table                         [2000000]
  --profile NAME       profile of freshdex bench                 [reference]
  --seed N             seed of the rows                          [random]
  --freshdex-rate N    first write rate tried on Freshdex        [100000]
  --peer-rate N        first write rate tried on a peer          [8000]
  --bisections N       trials between the last pass and failure  [3]
  --warmup-seconds N   length of the run before the first trial  [90]
  --trial-seconds N    measured length of a trial                [30]
  --final-seconds N    measured length of the confirming run     [180]
  --freshdex-limits X  "service-levels", or "peers" for the looser limits of the peers  [service-levels]
  --port N             first of four loopback ports              [12000]

Requires jq, taskset and, to install the peers, micromamba. As root, it runs the peers as the user nobody.
USAGE
}

declare -A options=(
    [peers-dir]=/tmp/freshdex-peers [output-dir]="" [freshdex]="$(dirname "$0")/../target/release/freshdex"
    [systems]="freshdex,opensearch-no-vectors,postgresql,postgresql-no-vectors"
    [server-cpus]=0-7 [client-cpus]=8-13 [store-cpus]=14-17 [memory-gib]=16
    [rows]=2000000 [profile]=reference [seed]=$RANDOM [freshdex-rate]=100000 [peer-rate]=8000
    [bisections]=3 [warmup-seconds]=90 [trial-seconds]=30 [final-seconds]=180 [freshdex-limits]=service-levels
    [port]=12000
)
readonly MAX_FINAL_ATTEMPTS=4

parse_options() {
    read_options "$@"
    ((${#operands[@]} == 0)) || exit_with_error "unknown option ${operands[0]}; see --help"
    IFS=, read -ra systems <<<"${options[systems]}"
    for system in "${systems[@]}"; do
        [[ $system =~ ^((freshdex|postgresql)(-no-vectors)?|opensearch-no-vectors)$ ]] ||
            exit_with_error "unknown system $system; see --help"
    done
    hash jq taskset
}

# install_peer NAME PACKAGE...
install_peer() {
    local prefix=$peers_directory/$1
    [[ -d $prefix/conda-meta ]] || micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "${@:2}"
}

# start_server CPUS COMMAND...
start_server() {
    taskset --cpu-list "$@" >>"$output_directory/$system-server.log" 2>&1 &
    server_pids=("$!" "${server_pids[@]}")
}

stop_servers() {
    for pid in "${server_pids[@]}"; do
        kill "$pid" 2>/dev/null || true
        wait "$pid" || true
    done
    server_pids=()
    [[ -z $data_directory ]] || rm -rf "$data_directory"
    data_directory=""
}

start_freshdex() {
    export_store_keys
    start_server "${options[store-cpus]}" "${options[freshdex]}" store --listen "127.0.0.1:$((port + 2))" \
        --data-dir "$data_directory/store" --put-latency 20ms..80ms --get-latency 10ms..30ms
    start_server "${options[server-cpus]}" "${options[freshdex]}" node --node-id node0 --store s3://freshdex/compare \
        --store-endpoint "http://127.0.0.1:$((port + 2))" --cache-dir "$data_directory/cache" \
        --listen "127.0.0.1:$port" --peer-listen "127.0.0.1:$((port + 1))"
    bench_arguments+=(--url "http://127.0.0.1:$port" --replicas 0)
}

start_opensearch() {
    install_peer opensearch opensearch=3.5
    local prefix=$peers_directory/opensearch heap=${options[memory-gib]}g
    local home=$prefix/libexec/opensearch
    mkdir -p "$home/plugins" "$data_directory/logs"
    cp -r "$home/config" "$data_directory/config"
    sed -i "s|logs/|$data_directory/logs/|; s|HeapDumpPath=.*|HeapDumpPath=$data_directory|" \
        "$data_directory/config/jvm.options"
    cat >"$data_directory/config/opensearch.yml" <<CONFIG
discovery.type: single-node
network.host: 127.0.0.1
http.port: $port
transport.port: $((port + 1))
path.data: $data_directory/data
path.logs: $data_directory/logs
indices.memory.index_buffer_size: 25%
cluster.routing.allocation.disk.threshold_enabled: false
CONFIG
    grant_data_directory
    start_server "${options[server-cpus]}" "${unprivileged[@]}" env OPENSEARCH_JAVA_HOME="$prefix/lib/jvm" \
        OPENSEARCH_PATH_CONF="$data_directory/config" OPENSEARCH_JAVA_OPTS="-Xms$heap -Xmx$heap" "$home/bin/opensearch"
    bench_arguments+=(--url "http://127.0.0.1:$port" --shards "$(((server_cpu_count + 1) / 2))" --replicas 0)
    bench_arguments+=(--load-concurrency "$((2 * server_cpu_count))")
}

start_postgresql() {
    install_peer postgresql postgresql=18 pgvector
    local bin=$peers_directory/postgresql/bin memory=${options[memory-gib]}
    grant_data_directory
    "${unprivileged[@]}" "$bin/initdb" --username bench --auth trust --no-locale --encoding UTF8 "$data_directory/data" \
        >>"$output_directory/$system-server.log"
    cat >>"$data_directory/data/postgresql.conf" <<CONFIG
listen_addresses = '127.0.0.1'
port = $((port + 3))
unix_socket_directories = ''
max_connections = 300
shared_buffers = ${memory}GB
effective_cache_size = $((2 * memory))GB
work_mem = 64MB
maintenance_work_mem = $((memory * 256))MB
max_worker_processes = $((server_cpu_count + 8))
max_parallel_maintenance_workers = $server_cpu_count
max_parallel_workers_per_gather = 0
random_page_cost = 1.1
jit = off
wal_level = minimal
max_wal_senders = 0
wal_buffers = 64MB
max_wal_size = ${memory}GB
checkpoint_timeout = 30min
autovacuum_naptime = 10s
autovacuum_vacuum_cost_limit = 2000
hnsw.ef_search = 100
hnsw.iterative_scan = strict_order
CONFIG
    start_server "${options[server-cpus]}" "${unprivileged[@]}" "$bin/postgres" -D "$data_directory/data"
    until "$bin/pg_isready" --quiet --host 127.0.0.1 --port "$((port + 3))" --username bench --dbname postgres; do
        kill -0 "${server_pids[0]}" || exit_with_error "postgres has exited; see $output_directory/$system-server.log"
        sleep 0.2
    done
    bench_arguments+=(--url "postgresql://bench@127.0.0.1:$((port + 3))/postgres" --recall-rate 0.2)
    bench_arguments+=(--connections "$((4 * server_cpu_count))" --load-concurrency "$((2 * server_cpu_count))")
}

grant_data_directory() {
    ((EUID != 0)) || chown -R nobody "$data_directory"
}

run_bench() {
    local log=$output_directory/$system-bench.log
    taskset --cpu-list "${options[client-cpus]}" "${options[freshdex]}" bench "${bench_arguments[@]}" "$@" >>"$log" 2>&1
}

# run_trial RATE SECONDS: sets $report, and succeeds if the system sustains RATE. A wrong answer ends the script.
run_trial() {
    local rate=$1 seconds=$2
    report=$output_directory/$system-$((++trial_count))-$rate.json
    run_bench --skip-load --write-rate "$rate" --duration "${seconds}s" --warmup "$(((options[trial-seconds] + 2) / 3))s" \
        --request-timeout 10s --json-file "$report" ||
        exit_with_error "$system failed at $rate writes/s; see $output_directory/$system-bench.log"
    local condition='[.total.classes | del(.probe, .exact_scan)[] | .refused + .failed == 0 and .p99_ms <= 1000] | all'
    if [[ $system == freshdex* && ${options[freshdex-limits]} != peers ]]; then
        # Recall does not depend on the rate, and a trial has too few samples of it. The summary shows it.
        condition='all(.violations[]; contains("recall"))'
    fi
    jq --raw-output --arg system "$system" "\"\(\$system): \(.settings.write_rate) writes/s for $seconds s: \(
        if $condition then \"sustained\" else \"not sustained\" end); \(.violations | join(\"; \"))\"" "$report" >&2
    jq --exit-status "$condition" "$report" >/dev/null
}

# find_sustained_rate FIRST_RATE: doubles or halves the rate, bisects, and confirms the result in a long run.
find_sustained_rate() {
    local rate=$1 passed=0 failed=0 index
    # The result is ignored: this run warms the caches and the JIT compiler, which takes OpenSearch over a minute.
    run_trial "$((rate / 2))" "${options[warmup-seconds]}" || true
    while ((passed == 0 || failed == 0)); do
        ((rate > $1 / 32)) || return 1
        if run_trial "$rate" "${options[trial-seconds]}"; then
            passed=$rate rate=$((rate * 2))
        else
            failed=$rate rate=$((rate / 2))
        fi
    done
    for ((index = 0; index < options[bisections]; index++)); do
        rate=$(((passed + failed) / 2))
        if run_trial "$rate" "${options[trial-seconds]}"; then passed=$rate; else failed=$rate; fi
    done
    for ((index = 0; index < MAX_FINAL_ATTEMPTS; index++)); do
        run_trial "$passed" "${options[final-seconds]}" && return
        passed=$((passed * 85 / 100))
    done
    return 1
}

# append_summary_row IS_SUSTAINED
append_summary_row() {
    jq --raw-output --arg system "$system" --arg sustained "$1" '
        def format_number(scale): if . then . * scale | round / scale else "-" end;
        .total as $total | [$system, $sustained, ($total.writes_per_second, $total.searches_per_second | round),
            ($total.classes[("write", "get", "filter", "keyword", "vector")].p99_ms | format_number(10)),
            ($total.recall.knn.recall | format_number(1000)), (if .meets_service_levels then "met" else "not met" end)]
        | "| " + (map(tostring) | join(" | ")) + " |"' "$report" >>"$summary"
}

parse_options "$@"
peers_directory=$(realpath -m "${options[peers-dir]}")
output_directory=${options[output-dir]:-$(mktemp -d)}
port=${options[port]}
server_cpu_count=$(taskset --cpu-list "${options[server-cpus]}" nproc)
summary=$output_directory/summary.md
server_pids=() data_directory="" unprivileged=() trial_count=0
((EUID != 0)) || unprivileged=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups env --chdir /)
trap stop_servers EXIT

mkdir -p "$output_directory"
cat >"$summary" <<HEADER
${options[rows]} rows, profile ${options[profile]}, seed ${options[seed]}, $server_cpu_count cores; p99 in ms

| System | Sustained | Writes/s | Searches/s | Write p99 | Get p99 | Filter p99 | Keyword p99 | Vector p99 | Recall@10 | Service levels |
|---|---|---|---|---|---|---|---|---|---|---|
HEADER
for system in "${systems[@]}"; do
    data_directory=$(mktemp -d)
    kind=${system%-no-vectors}
    bench_arguments=(--system "$kind" --rows "${options[rows]}" --profile "${options[profile]}" --seed "${options[seed]}")
    # Probes are extra queries; at the default rate they would be a large share of a peer's searches.
    bench_arguments+=(--probe-rate 2)
    [[ $system == "$kind" ]] || bench_arguments+=(--no-vectors)
    echo "$system: starting and loading" >&2
    "start_$kind"
    run_bench --load-only || exit_with_error "$system failed to load; see $output_directory/$system-bench.log"
    [[ $kind == freshdex ]] && first_rate=${options[freshdex-rate]} || first_rate=${options[peer-rate]}
    if find_sustained_rate "$first_rate"; then append_summary_row yes; else append_summary_row no; fi
    stop_servers
done
cat "$summary"
echo "reports and logs: $output_directory" >&2
