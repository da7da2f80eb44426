#!/usr/bin/env bash
# Prints the CPU time of scripted updates, scrolls, points in time and changes by query on Freshdex and OpenSearch.
# --help lists the options, and docs/query-performance.md describes the method. Requires what compare-queries.sh does.
exec python3 "$(dirname "$0")/../tests/compatibility/compare_pipelines.py" "$@"
