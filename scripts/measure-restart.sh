#!/usr/bin/env bash
# Prints how long a node with a complete cache takes from its start until it counts all rows of a large shard.
set -euo pipefail
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

print_usage() {
    cat <<'USAGE'
Usage: scripts/measure-restart.sh --data-dir DIR [OPTION VALUE]...

The first call with a DIR loads one shard and changes it for 30 s. Every call then times one start of the node.

  --data-dir DIR    the store and the cache, which take 3 KB per row
  --freshdex FILE   the binary                        [target/release/freshdex]
  --node-cpus LIST  CPUs of the node, as for taskset  [0-7]
  --rows N          rows in the shard                 [7500000]
  --port N          first of three loopback ports     [19000]
USAGE
}

declare -A options=(
    [data-dir]="" [freshdex]="$(dirname "$0")/../target/release/freshdex" [node-cpus]=0-7 [rows]=7500000 [port]=19000
)
read_options "$@"
[[ -n ${options[data-dir]} ]] || exit_with_error "--data-dir is required; see --help"
freshdex=${options[freshdex]} data_directory=${options[data-dir]} port=${options[port]}
url=http://127.0.0.1:$((port + 1))
store_pid="" node_pid=""

stop_process() {
    kill -KILL "$1" 2>/dev/null || true
    wait "$1" 2>/dev/null || true
}

start_node() {
    taskset -c "${options[node-cpus]}" "$freshdex" node --node-id node0 --store s3://freshdex/node \
        --store-endpoint "http://127.0.0.1:$port" --cache-dir "$data_directory/cache" \
        --listen "127.0.0.1:$((port + 1))" --peer-listen "127.0.0.1:$((port + 2))" >>"$data_directory/server.log" 2>&1 &
    node_pid=$!
}

run_bench() {
    "$freshdex" bench --url "$url" --rows "${options[rows]}" --seed 1 "$@" >>"$data_directory/bench.log" 2>&1
}

mkdir -p "$data_directory"
trap 'stop_process "$node_pid"; stop_process "$store_pid"' EXIT
export_store_keys
"$freshdex" store --listen "127.0.0.1:$port" --data-dir "$data_directory/store" >>"$data_directory/server.log" 2>&1 &
store_pid=$!
if [[ ! -d $data_directory/cache ]]; then
    start_node
    run_bench --load-only --shards 1 --replicas 0
    run_bench --skip-load --write-rate 62500 --duration 30s
    # The last writes are flushed within 10 s, so that the start replays none.
    sleep 12
    stop_process "$node_pid"
fi
until curl --silent --output /dev/null "http://127.0.0.1:$port"; do
    kill -0 "$store_pid"
    sleep 0.05
done
start_millis=$(date +%s%3N)
start_node
until count=$(curl --silent --fail --max-time 1 "$url/listings/_count" | jq .count); do
    kill -0 "$node_pid"
    sleep 0.05
done
echo "restart: $(($(date +%s%3N) - start_millis)) ms for $count rows"
