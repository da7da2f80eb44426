#!/usr/bin/env bash
# Starts a store and pinned nodes, loads a table, runs `freshdex bench` once per phase, and prints one line per phase.
# docs/performance.md has the results.
set -euo pipefail
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

print_usage() {
    cat <<'USAGE'
Usage: scripts/measure-node.sh [OPTION VALUE]... PHASE...

A PHASE is one argument: a name, then flags of `freshdex bench`, such as "peak --write-rate 150000 --duration 180s".
The phases run in order on the same table. A name that starts with one of these words adds an operation:

  paused                stops each node for 20-100 ms at random; see --pause-percent
  retention             sets index.history_retention for the phase
  restart, replace      kills a standby that gets no requests, and starts it with its cache, or with an empty one
  snapshot, clone, restore, rebuild    sends that request

The last two groups begin 10 s into the phase, and print their duration and the growth of the store.

  --freshdex FILE       the binary of the store and the load generator     [target/release/freshdex]
  --node-binary FILE    the binary of the nodes                            [that of --freshdex]
  --node-flags FLAGS    further flags of `freshdex node`
  --store-flags FLAGS   further flags of `freshdex store`
  --load-flags FLAGS    further flags of the load, such as "--shards 4"
  --node-cpus LISTS     CPUs of each node for taskset, such as "0-3 4-7"   [0-7]
  --standby-cpus LIST   CPUs of a further node. With two or more nodes, each shard has a standby
  --client-cpus LIST    CPUs of the load generator                         [16-27]
  --store-cpus LIST     CPUs of the store                                  [28-31]
  --rows N              rows in the table                                  [2000000]
  --pause-percent N     share of the time that a "paused" phase stops a node  [15]
  --details LIST        further lines per phase: threads, windows
  --output-dir DIR      reports, logs and, during the run, the data        [a new temporary directory]
  --seed N              seed of the rows and the requests                  [random]
  --port N              first loopback port; two per node                  [19000]

Columns: writes/s; write p50/p99 and get/filter/keyword/knn p99 in ms; the highest write/search p99 of a 30 s window;
busy cores; CPU µs per write and per get/filter/keyword/knn; PUT/s; write amplification; anonymous GiB; merge lag in s;
recall; refused/failed/wrong; p99 of the generator's scheduling error in ms; whether the service levels hold.
Requires curl, jq, taskset and 15 GB of disk. Exits non-zero if a phase had a wrong answer or did not finish.
USAGE
}

declare -A options=(
    [freshdex]="$(dirname "$0")/../target/release/freshdex" [node-binary]="" [node-flags]="" [store-flags]=""
    [load-flags]="" [node-cpus]=0-7 [standby-cpus]="" [client-cpus]=16-27 [store-cpus]=28-31 [rows]=2000000
    [pause-percent]=15 [details]="" [output-dir]="" [seed]=$RANDOM [port]=19000
)
phases=()
node_pids=()
store_pids=()
pauser_pids=()
node_urls=()
exit_status=0

parse_options() {
    read_options "$@"
    ((${#operands[@]})) || exit_with_error "no PHASE is given; see --help"
    phases=("${operands[@]}")
    hash curl jq taskset
}

stop_servers() {
    for pid in "${pauser_pids[@]}" "${node_pids[@]}" "${store_pids[@]}"; do
        kill -KILL "$pid" 2>/dev/null || true
        wait "$pid" 2>/dev/null || true
    done
    rm -rf "$data_directory"
}

start_store() {
    local flags
    read -ra flags <<<"${options[store-flags]}"
    export_store_keys
    taskset -c "${options[store-cpus]}" "${options[freshdex]}" store --listen "127.0.0.1:${options[port]}" \
        --data-dir "$data_directory/store" "${flags[@]}" >>"$output_directory/server.log" 2>&1 &
    store_pids=("$!")
}

# start_node INDEX
start_node() {
    local index=$1 flags
    local port=$((options[port] + 1 + 2 * index))
    read -ra flags <<<"${options[node-flags]}"
    taskset -c "${cpu_lists[index]}" "${options[node-binary]:-${options[freshdex]}}" node --node-id "node$index" \
        --store s3://freshdex/node --store-endpoint "http://127.0.0.1:${options[port]}" \
        --cache-dir "$data_directory/cache$index" --listen "127.0.0.1:$port" --peer-listen "127.0.0.1:$((port + 1))" \
        "${flags[@]}" >>"$output_directory/server.log" 2>&1 &
    node_pids[index]=$!
    node_urls[index]=http://127.0.0.1:$port
}

# An index that is created before all nodes have joined would move its shards during the load.
wait_for_nodes() {
    until [[ $(curl --silent "${node_urls[0]}/_cluster/health" | jq .number_of_nodes) == "${#node_pids[@]}" ]]; do
        ((SECONDS < 60)) || exit_with_error "the nodes did not form a cluster; see $output_directory/server.log"
        sleep 0.2
    done
}

sleep_milliseconds() {
    sleep "$1e-3"
}

# pause_repeatedly PID: runs until SIGTERM.
pause_repeatedly() {
    local pid=$1 mean_run_milliseconds=$((60 * (100 - options[pause-percent]) / options[pause-percent]))
    trap 'kill -CONT "$pid"; exit' TERM
    while true; do
        sleep_milliseconds $((SRANDOM % (2 * mean_run_milliseconds + 1)))
        kill -STOP "$pid"
        sleep_milliseconds $((20 + SRANDOM % 81))
        kill -CONT "$pid"
    done
}

start_pausers() {
    for pid in "${node_pids[@]}"; do
        pause_repeatedly "$pid" &
        pauser_pids+=("$!")
    done
}

stop_pausers() {
    for pid in "${pauser_pids[@]}"; do
        kill "$pid"
        wait "$pid" || true
    done
    pauser_pids=()
}

# send_request METHOD PATH [BODY]
send_request() {
    curl --silent --show-error --fail-with-body --request "$1" "${client_urls[0]}$2" \
        --header 'Content-Type: application/json' --data "${3-}"
}

set_retention() {
    send_request PUT /listings/_settings "{\"index.history_retention\": $1}" >/dev/null
}

find_standby_index() {
    send_request GET /_freshdex/shards | jq --raw-output '.shards[0].standbys[0] | ltrimstr("node")'
}

# wait_for_status STATUS
wait_for_status() {
    until [[ $(send_request GET /_cluster/health | jq --raw-output .status) == "$1" ]]; do
        sleep 0.1
    done
}

# kill_standby PHASE_NAME INDEX
kill_standby() {
    kill -KILL "${node_pids[$2]}"
    wait "${node_pids[$2]}" 2>/dev/null || true
    [[ $1 != replace* ]] || rm -rf "$data_directory/cache$2"
    wait_for_status yellow
}

# run_operation PHASE_NAME STANDBY_INDEX
run_operation() {
    case $1 in
    restart* | replace*) start_node "$2" && wait_for_status green ;;
    snapshot*)
        send_request PUT /_snapshot/local '{"type": "store"}' &&
            send_request PUT "/_snapshot/local/$1?wait_for_completion=true" '{"indices": "listings"}'
        ;;
    clone*) send_request POST /listings/_clone/copy '{}' ;;
    restore*) send_request POST /_freshdex/restore/listings/copy "{\"time\": \"$(date -u -d '2 seconds ago' +%FT%TZ)\"}" ;;
    rebuild*)
        send_request POST /_freshdex/rebuild/listings \
            '{"mappings": {"properties": {"text": {"type": "text", "analyzer": "whitespace"}}}}'
        ;;
    esac
}

get_store_mib() {
    { du --summarize --block-size=1M "$data_directory/store" 2>/dev/null || true; } | cut -f 1
}

# measure_operation PHASE_NAME STANDBY_INDEX
measure_operation() {
    local start_mib start_millis response
    sleep 10
    [[ -z $2 ]] || kill_standby "$1" "$2"
    start_mib=$(get_store_mib) start_millis=$(date +%s%3N) response=$output_directory/$1.response
    run_operation "$1" "$2" >"$response" || { exit_status=1; cat "$response"; }
    echo " $1 took $(($(date +%s%3N) - start_millis)) ms; the store grew by $(($(get_store_mib) - start_mib)) of $start_mib MiB"
}

run_bench() {
    taskset -c "${options[client-cpus]}" "${options[freshdex]}" bench --url "${client_urls[@]}" --seed "${options[seed]}" \
        --rows "${options[rows]}" "$@" >>"$output_directory/bench.log" 2>&1
}

# Prints "SIGN THREAD_NAME USER_TICKS SYSTEM_TICKS" for every thread of the nodes.
list_thread_ticks() {
    for pid in "${node_pids[@]}"; do
        cat "/proc/$pid"/task/*/stat 2>/dev/null || true
    done | awk -v sign="$1" '{ print sign, substr($2, 2, length($2) - 2), $14, $15 }'
}

# Prints each pool's user+system percentage of the nodes' CPU time between the two listings in the input.
print_thread_shares() {
    awk '{ user[$2] += $1 * $3; kernel[$2] += $1 * $4; total += $1 * ($3 + $4) }
        END {
            printf " user+system %%:"
            for (name in user) if (user[name] + kernel[name] > total / 200)
                printf " %s %.0f+%.0f", name, 100 * user[name] / total, 100 * kernel[name] / total
            print ""
        }'
}

# print_report NAME FILE
print_report() {
    jq --raw-output --arg name "$1" --arg details "${options[details]}" '
        def round_to($scale): if . == null then "-" else . * $scale | round / $scale | tostring end;
        def round_all($scale): map(round_to($scale)) | join("/");
        def list_searches: [.["get", "filter", "keyword", "vector"]];
        def format_period:
            "\(.writes_per_second | round) w=\(.classes.write | [.p50_ms, .p99_ms] | round_all(1))"
            + " q=\(.classes | list_searches | map(.p99_ms) | round_all(10))";
        def format_memory: .server.max_anonymous_bytes // 0 | . / pow(2; 30) | round_to(10);
        def sum_classes(field): .classes | map(field) | add;
        ([.windows[].classes] | [map(.write.p99_ms), map(list_searches[].p99_ms)] | map(max)) as $highest
        | .total.server as $server
        | "\($name) \(.total | format_period) max=\($highest | round_all(10)) cores=\($server.busy_cores | round_to(100))"
          + " us=\($server.cpu_micros_per_write | round_to(10)),\($server.cpu_micros_per_query | list_searches | round_all(1))"
          + " put=\($server.puts_per_second | round_to(1)) amp=\($server.write_amplification | round_to(10))"
          + " gib=\(.total | format_memory) lag=\($server.max_merge_lag_seconds | round_to(1))"
          + " rec=\(.total.recall.knn.recall | round_to(1000))"
          + " bad=\([(.total | sum_classes(.refused), sum_classes(.failed)), .checks.wrong_answers] | round_all(1))"
          + " gen=\(.scheduling_error.p99_ms | round_to(10)) \(if .meets_service_levels then "HELD" else "MISSED" end)",
          (select($details | contains("windows")) | .windows[]
           | " \(.start_second)s \(format_period) gib=\(format_memory) refused=\(sum_classes(.refused))"
             + " backlog=\(.server.mean_backlog_entries // 0 | . / 1e6 | round_to(10))M"
             + " lag=\(.server.max_merge_lag_seconds | round_to(1))")' "$2"
}

# measure_phase NAME FLAG...
measure_phase() {
    local report=$output_directory/$1.json ticks bench_pid standby_index="" client_urls=("${node_urls[@]}")
    if [[ $1 =~ ^(restart|replace) ]]; then
        ((${#node_urls[@]} > 1)) || exit_with_error "phase $1 needs two nodes; see --standby-cpus"
        standby_index=$(find_standby_index)
        client_urls=("${node_urls[@]:0:standby_index}" "${node_urls[@]:standby_index+1}")
    fi
    [[ ! $1 =~ ^(retention|restore) ]] || set_retention '"1h"'
    ticks=$(list_thread_ticks -1)
    rm -f "$report"
    [[ $1 != paused* ]] || start_pausers
    run_bench --skip-load --json-file "$report" "${@:2}" &
    bench_pid=$!
    [[ ! $1 =~ ^(restart|replace|snapshot|clone|restore|rebuild) ]] || measure_operation "$1" "$standby_index"
    wait "$bench_pid" || { exit_status=1; tail -n 1 "$output_directory/bench.log"; }
    stop_pausers
    [[ ! -s $report ]] || print_report "$1" "$report"
    [[ ${options[details]} != *threads* ]] || { echo "$ticks"; list_thread_ticks 1; } | print_thread_shares
    [[ ! $1 =~ ^(retention|restore) ]] || set_retention null
    [[ ! $1 =~ ^(clone|restore) ]] || send_request DELETE '/copy?ignore_unavailable=true' >/dev/null
    [[ $1 != snapshot* ]] || send_request DELETE "/_snapshot/local/$1" >/dev/null
}

parse_options "$@"
output_directory=${options[output-dir]:-$(mktemp -d)}
mkdir -p "$output_directory"
data_directory=$(mktemp -d "$output_directory/data.XXXXXX")
trap stop_servers EXIT
start_store
read -ra cpu_lists <<<"${options[node-cpus]} ${options[standby-cpus]}"
for node_index in "${!cpu_lists[@]}"; do
    start_node "$node_index"
done
client_urls=("${node_urls[@]}")
wait_for_nodes
read -ra load_flags <<<"${options[load-flags]}"
run_bench --load-only --replicas "$((${#node_pids[@]} > 1))" "${load_flags[@]}" ||
    exit_with_error "the load failed: $(tail -n 1 "$output_directory/bench.log")"
echo "seed ${options[seed]}, loaded in $SECONDS s, output in $output_directory"
for phase in "${phases[@]}"; do
    read -ra phase_arguments <<<"$phase"
    measure_phase "${phase_arguments[@]}"
done
exit "$exit_status"
