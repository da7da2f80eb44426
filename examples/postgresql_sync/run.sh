#!/usr/bin/env bash
# Starts a temporary PostgreSQL and Redis, and checks that pgsync brings each change of a table into Freshdex.
set -euo pipefail

example_directory=$(realpath "$(dirname "$0")")
directory=$(mktemp -d)
process_ids=()
readonly url=${FRESHDEX_URL:-http://127.0.0.1:9200} timeout_seconds=60
export PGHOST=127.0.0.1 PGPORT=${PGPORT:-54329} PGUSER=postgres PGPASSWORD=example
export PG_HOST=$PGHOST PG_PORT=$PGPORT PG_USER=$PGUSER PG_PASSWORD=$PGPASSWORD
export REDIS_HOST=127.0.0.1 REDIS_PORT=${REDIS_PORT:-63799}
export ELASTICSEARCH=false OPENSEARCH=true ELASTICSEARCH_URL=$url CHECKPOINT_PATH=$directory
# See docs/connectors.md.
export ELASTICSEARCH_STREAMING_BULK=true ELASTICSEARCH_RAISE_ON_ERROR=false ELASTICSEARCH_MAX_RETRIES=1000000
export ELASTICSEARCH_MAX_BACKOFF=30 ELASTICSEARCH_TIMEOUT=60

stop_processes() {
  ((${#process_ids[@]} == 0)) || kill "${process_ids[@]}" || true
  run_unprivileged pg_ctl --silent --pgdata postgresql --mode immediate stop || true
  wait
  rm -rf "$directory"
}

# PostgreSQL refuses to run as root.
run_unprivileged() {
  if ((EUID == 0)); then
    setpriv --reuid nobody "$@"
  else
    "$@"
  fi
}

# Waits until $1 rows match the query $2.
wait_for_count() {
  local deadline=$((SECONDS + timeout_seconds))
  until curl --silent --json "{\"query\": $2}" "$url/listings/_count" | grep --quiet "^{\"count\":$1,"; do
    if ((SECONDS > deadline)); then
      tail -n 40 pgsync.log
      echo "$2 did not match $1 rows within $timeout_seconds s" >&2
      exit 1
    fi
    sleep 0.1
  done
  echo "$1 rows match $2"
}

run_sql() {
  echo "$1"
  psql --quiet --dbname shop --command "$1"
}

# Waits until the replication slot has passed the log position $1, so that PostgreSQL can delete the log before it.
wait_for_slot() {
  local deadline=$((SECONDS + timeout_seconds)) query="SELECT confirmed_flush_lsn > '$1' FROM pg_replication_slots"
  until [[ $(read_sql "$query") == t ]]; do
    if ((SECONDS > deadline)); then
      echo "the replication slot did not pass $1 within $timeout_seconds s" >&2
      exit 1
    fi
    sleep 0.1
  done
}

read_sql() {
  psql --no-align --tuples-only --dbname shop --command "$1"
}

# Runs in the background, so that SIGTERM ends the wait.
run_pgsync() {
  pgsync --config "$example_directory/schema.json" "$@" &
  wait $!
}

# The first run loads the table or catches up, and the second follows the log. Unlike `--daemon`, both advance the
# replication slot only past the changes that the index has.
supervise_pgsync() {
  trap 'kill $! || true; wait; exit' TERM
  while true; do
    if run_pgsync; then
      run_pgsync --wal || true
    fi
    sleep 1
  done
}

cd "$directory"
trap stop_processes EXIT
((EUID != 0)) || chown nobody .
echo "$PGPASSWORD" >password
run_unprivileged initdb --username "$PGUSER" --pwfile password --auth scram-sha-256 --encoding UTF8 postgresql >initdb.log
run_unprivileged pg_ctl --silent --pgdata postgresql --log postgresql.log \
  --options "-c wal_level=logical -c listen_addresses=$PGHOST -c unix_socket_directories=" start
redis-server --bind "$REDIS_HOST" --port "$REDIS_PORT" --save '' >redis.log &
process_ids+=($!)
createdb shop
psql --quiet --dbname shop --file "$example_directory/tables.sql"

bootstrap --config "$example_directory/schema.json" >pgsync.log
supervise_pgsync >>pgsync.log 2>&1 &
process_ids+=($!)
wait_for_count 1000 '{"match_all": {}}'
wait_for_count 500 '{"match": {"title": "run"}}'

log_position=$(read_sql "SELECT pg_current_wal_lsn()")
run_sql "UPDATE listing SET stock = 0 WHERE id <= 10"
wait_for_count 10 '{"term": {"stock": 0}}'
wait_for_slot "$log_position"
run_sql "INSERT INTO listing VALUES (2000, 1, 'Cap', 'hats', 9, 1, '{}'); DELETE FROM listing WHERE id = 2000"
run_sql "DELETE FROM listing WHERE id > 900"
wait_for_count 900 '{"match_all": {}}'
run_sql "INSERT INTO listing VALUES (1001, 1, 'Rain jacket', 'jackets', 80, 2, '{\"color\": \"Dark Green\"}')"
wait_for_count 1 '{"term": {"attributes.color.keyword": "Dark Green"}}'
run_sql "UPDATE seller SET name = 'Northern Goods' WHERE id = 3"
wait_for_count 90 '{"match": {"seller.name": "northern"}}'
