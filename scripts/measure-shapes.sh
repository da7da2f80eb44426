#!/usr/bin/env bash
# Runs `freshdex bench` with each workload shape on one node, at two table sizes, and prints the costs relative to the
# reference shape. journal/workload-shapes.md has earlier results.
set -euo pipefail
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

print_usage() {
    cat <<'USAGE'
Usage: scripts/measure-shapes.sh [OPTION VALUE]...

  --freshdex FILE      the binary                                        [target/release/freshdex]
  --output-dir DIR     reports, logs and, during the run, the data       [a new temporary directory]
  --rows LIST          comma-separated table sizes; 768-d has a tenth    [200000,2000000]
  --shapes REGEX       the shapes to measure besides the reference       [all]
  --write-rate N       writes per second                                 [10000]
  --search-rate N      searches per second                               [1000]
  --seconds N          measured length of a shape                        [6]
  --cores N            cores that the node is configured for             [4]
  --seed N             seed of the rows                                  [random]
  --port N             first of three loopback ports                     [18000]

Requires jq, column and, for 2M rows, 10 GB of disk. Exits non-zero if a shape had a wrong answer or did not finish.
USAGE
}

declare -A options=(
    [freshdex]="$(dirname "$0")/../target/release/freshdex" [output-dir]="" [rows]="200000,2000000" [shapes]=.
    [write-rate]=10000 [search-rate]=1000 [seconds]=6 [cores]=4 [seed]=$RANDOM [port]=18000
)
server_pids=()
reports=()
exit_status=0

parse_options() {
    read_options "$@"
    ((${#operands[@]} == 0)) || exit_with_error "unknown option ${operands[0]}; see --help"
    hash jq column
}

stop_servers() {
    for pid in "${server_pids[@]}"; do
        kill -KILL "$pid" 2>/dev/null || true
        wait "$pid" 2>/dev/null || true
    done
    server_pids=()
    rm -rf "$data_directory"
}

start_servers() {
    local port=${options[port]} log=$output_directory/server.log
    export_store_keys
    "${options[freshdex]}" store --listen "127.0.0.1:$((port + 2))" --data-dir "$data_directory/store" \
        --put-latency 20ms..80ms --get-latency 10ms..30ms >>"$log" 2>&1 &
    server_pids=("$!")
    "${options[freshdex]}" node --node-id node0 --store s3://freshdex/shapes --cores "${options[cores]}" \
        --store-endpoint "http://127.0.0.1:$((port + 2))" --cache-dir "$data_directory/cache" \
        --listen "127.0.0.1:$port" --peer-listen "127.0.0.1:$((port + 1))" >>"$log" 2>&1 &
    server_pids=("$!" "${server_pids[@]}")
}

run_bench() {
    "${options[freshdex]}" bench --url "http://127.0.0.1:${options[port]}" --seed "${options[seed]}" --replicas 0 \
        "${table_arguments[@]}" "$@" >>"$output_directory/bench.log" 2>&1
}

is_selected() {
    [[ $1 == reference || $1 =~ ${options[shapes]} ]]
}

# select_table ARGUMENT...: the first shape that is measured afterward loads this table into new servers.
select_table() {
    stop_servers
    table_arguments=("$@")
}

# measure_shape NAME ARGUMENT...
measure_shape() {
    is_selected "$1" || return 0
    echo "$(date +%T) $row_count rows: $1" >&2
    if ((${#server_pids[@]} == 0)); then
        start_servers
        run_bench --load-only || exit_with_error "the load failed; see $output_directory/bench.log"
        # Leaves the merges that follow the load out of the first measurement.
        run_bench --skip-load --write-rate 1000 --warmup 0s --duration "$((2 + row_count / 200000))s" || exit_status=1
    fi
    local report=$output_directory/$row_count-$1.json
    FRESHDEX_SEARCH_RATE=${options[search-rate]} run_bench --skip-load --write-rate "${options[write-rate]}" \
        --recall-rate 3 --warmup 1s --duration "${options[seconds]}s" --json-file "$report" "${@:2}" || exit_status=1
    [[ ! -s $report ]] || reports+=("$report")
}

measure_size() {
    select_table --rows "$row_count"
    measure_shape reference
    measure_shape hot-key --hot-key-fraction 0.2
    measure_shape key-ordered --key-ordered --bulk-size 5000
    for percent in 100 10 1 0.1 0.01; do
        measure_shape "knn-$percent%" --knn-selectivity "$(jq -n "$percent / 100")"
    done
    measure_shape count --search-mix count=1 --search-rate 250
    measure_shape facets --search-mix facets=1 --search-rate 250
    measure_shape sorted --search-mix sorted=1 --search-rate 250
    measure_shape burst --idle 8s
    measure_shape descriptions --key-ordered --write-mix description=1
    measure_shape vectors --key-ordered --write-mix vector=1
    measure_shape deletes --key-ordered --write-mix delete=1
    measure_shape re-creation --key-ordered --write-mix upsert=1

    select_table --rows "$row_count" --no-index-sort
    measure_shape any-attribute
    select_table --rows "$row_count" --key-length 400
    measure_shape long-keys
    select_table --rows "$((row_count / 10))" --dimension 768
    measure_shape 768-d
}

print_table() {
    jq --null-input --raw-output '
        def format_number: if . == null then "-" elif . < 100 then . * 10 | round / 10 else round end;
        def format_cost($reference):
            if . == null or $reference == null then format_number
            else "\(format_number) (\(. / $reference | format_number)x)" end;
        def list_costs: .total.server | [.cpu_micros_per_write, .cpu_micros_per_query["get", "filter", "keyword", "vector"]];
        [inputs | . + (input_filename | capture("/(?<size>[0-9]+)-(?<shape>[^/]+)[.]json$"))] as $reports
        | ["Rows", "Shape", "Write µs", "Get µs", "Filter µs", "Keyword µs", "knn µs", "Write p99 ms", "Search p99 ms",
           "Recall", "Failed", "Wrong"],
          ($reports[] as $report | $report
           | (first($reports[] | select(.size == $report.size and .shape == "reference")) | list_costs) as $reference
           | [.settings.rows, .shape, ([list_costs, $reference] | transpose[] | .[1] as $cost | .[0] | format_cost($cost)),
              (.total.classes.write.p99_ms | format_number),
              (.total.classes | del(.write, .probe, .exact_scan) | map(.p99_ms) | max | format_number),
              (.total.recall.knn.recall | if . then . * 1000 | round / 1000 else "-" end),
              (.total.classes | map(.refused + .failed) | add), .checks.wrong_answers])
        | @tsv' "${reports[@]}" | column --table --separator $'\t' --output-separator ' | '
}

parse_options "$@"
output_directory=${options[output-dir]:-$(mktemp -d)}
mkdir -p "$output_directory"
data_directory=$(mktemp -d "$output_directory/data.XXXXXX")
trap stop_servers EXIT
for row_count in ${options[rows]//,/ }; do
    measure_size
done
((${#reports[@]})) || exit_with_error "no shape finished; see $output_directory/bench.log"
print_table
echo "seed ${options[seed]}; reports and logs are in $output_directory" >&2
exit "$exit_status"
