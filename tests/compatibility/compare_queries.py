"""Compares the CPU time, latency and answers of searches on Freshdex and OpenSearch; see docs/query-performance.md."""

import argparse
import itertools
import json
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, nullcontext
from pathlib import Path
from typing import TypedDict

from aggregation_searches import SHOPS, list_aggregation_searches
from comparison import copy_close_distances, find_mismatches, normalize_value
from cpu_measurement import SYSTEMS, CpuMeter, create_option_parser, run_system
from generated_indexes import load_index
from nested_searches import PRODUCTS, list_nested_searches
from place_searches import PLACES, list_place_searches
from query_features import ALIAS_NAME, IN_STOCK, INDEX_NAME, list_features
from servers import Connection, Json, Node, Request, run_process
from shop_searches import list_shop_searches

SAMPLE_ROW_COUNT = 5000
BASELINE_SECONDS = 2
GROUPS = {
    "Shop searches": list_shop_searches,
    "Single features": list_features,
    "Aggregations": list_aggregation_searches,
    "Nested variants": list_nested_searches,
    "Places": list_place_searches,
}
PHASES = ["merged", "writes"]


class Measurement(TypedDict):
    # One value per round.
    mean_cpu_seconds: list[float]
    latency_seconds: list[float]
    answers: list[Json]


# By phase and kind of search.
Results = dict[str, dict[str, Measurement]]


def fetch_sample_rows(node: Node, options: argparse.Namespace) -> list[Json]:
    generator = random.Random(options.seed)
    keys = [f"listing-{generator.randrange(options.rows)}" for _ in range(SAMPLE_ROW_COUNT)]
    with closing(Connection(node.url)) as connection:
        documents = connection.send_request(Request("POST", f"/{INDEX_NAME}/_mget", {"ids": keys})).body["docs"]
    return [document["_source"] | {"_id": document["_id"]} for document in documents if document["found"]]


def replace_hybrid_search(request: Request) -> Request:
    """The conda-forge build of OpenSearch lacks `hybrid`. An `_msearch` of its queries omits only the fusion."""
    if not isinstance(request.body, dict) or "hybrid" not in request.body.get("query", {}):
        return request
    queries = request.body["query"]["hybrid"]["queries"]
    # Only one list of hits is fetched.
    searches = [
        {"query": query} | ({"stored_fields": "_none_"} if index else {}) for index, query in enumerate(queries)
    ]
    return Request("POST", f"/{INDEX_NAME}/_msearch", [line for search in searches for line in ({}, search)])


def generate_round(rows: list[Json], round_name: str, options: argparse.Namespace) -> dict[str, list[Request]]:
    """Returns the requests of each selected kind, which depend only on the seed, the kind and `round_name`."""
    generator = random.Random()
    requests = {}
    for list_kinds in GROUPS.values():
        for kind, create_request in list_kinds(rows, generator).items():
            if re.search(options.features, kind):
                generator.seed(f"{options.seed} {round_name} {kind}")
                requests[kind] = [create_request() for _ in range(options.requests)]
                if options.system == "opensearch":
                    requests[kind] = list(map(replace_hybrid_search, requests[kind]))
    return requests


def send_requests(node: Node, requests: list[Request]) -> tuple[list[float], list[bytes]]:
    """Sends `requests` in sequence, and returns their latencies in seconds and their responses."""
    latencies, bodies = [], []
    with closing(Connection(node.url)) as connection:
        for request in requests:
            request_body = request.encode_body()
            start_time = time.perf_counter()
            status, body = connection.exchange_bytes(request.method, request.path, request_body)
            latencies.append(time.perf_counter() - start_time)
            if status != 200 and b'"found":false' not in body:
                raise RuntimeError(f"{request} returned status {status}: {body[:500]!r}")
            bodies.append(body)
    return latencies, bodies


def summarize_answer(body: bytes) -> Json:
    """Reduces each hit to its sort values or its score, because the systems order ties differently."""
    response = json.loads(body)
    answer = {name: response[name] for name in ("count", "aggregations", "suggest", "_source") if name in response}
    if "hits" in response:
        answer["total"] = response["hits"].get("total", {}).get("value")
        answer["ranks"] = [hit.get("sort") or {"_score": hit["_score"]} for hit in response["hits"]["hits"]]
    for entry in answer.get("suggest", {}).get("names", []):
        entry["options"] = [{"_score": option["_score"]} for option in entry["options"]]
    return normalize_value(answer, is_search=True, compares_scores=True)


def measure_phase(node: Node, phase: str, rows: list[Json], options: argparse.Namespace) -> dict[str, Measurement]:
    measurements: dict[str, Measurement] = {}
    for round_index in range(options.rounds):
        baseline_meter = CpuMeter(node)
        time.sleep(BASELINE_SECONDS)
        baseline_cores = baseline_meter.read_cpu_seconds(0) / BASELINE_SECONDS
        for kind, requests in generate_round(rows, f"{phase} {round_index}", options).items():
            meter = CpuMeter(node)
            latencies, _ = send_requests(node, requests)
            cpu_seconds = meter.read_cpu_seconds(baseline_cores)
            result = measurements.setdefault(kind, Measurement(mean_cpu_seconds=[], latency_seconds=[], answers=[]))
            result["mean_cpu_seconds"].append(cpu_seconds / len(requests))
            result["latency_seconds"] += latencies
    return measurements


def fetch_answers(system: str, node: Node, requests: dict[str, list[Request]]) -> dict[str, list[Json]]:
    def set_concurrent_search(mode: str | None) -> None:
        if system == "opensearch":
            settings = {"index.search.concurrent_segment_search.mode": mode}
            send_requests(node, [Request("PUT", "/_all/_settings", settings)])

    # In the default mode, OpenSearch's `terms` buckets are approximate even on one shard.
    set_concurrent_search("none")
    answers = {kind: list(map(summarize_answer, send_requests(node, batch)[1])) for kind, batch in requests.items()}
    answers.pop("`hybrid`", None)
    set_concurrent_search(None)
    return answers


def warm_up_node(node: Node, phase: str, rows: list[Json], round_count: int, options: argparse.Namespace) -> None:
    with ThreadPoolExecutor(options.cores) as pool:
        for round_index in range(round_count):
            requests = generate_round(rows, f"{phase} warm-up {round_index}", options).values()
            list(pool.map(send_requests, itertools.repeat(node), requests))


def measure_system(system: str, options: argparse.Namespace) -> Results:
    options.system = system
    running_node = Node(options.node[0], int(options.node[1])) if options.node else None
    with nullcontext(running_node) if running_node else run_system(system, options) as node:
        arguments = (
            f"bench --system {system} --url {node.url} --profile storefront --no-vectors --rows {options.rows} "
            f"--seed {options.seed} --shards {options.shards} --replicas 0 --probe-rate 0 --search-rate 0 "
            f"--load-concurrency {2 * options.cores} --request-timeout 5m"
        )
        bench_command = [str(options.freshdex), *arguments.split()]
        with closing(Connection(node.url)) as connection:
            is_loaded = connection.send_request(Request("HEAD", f"/{INDEX_NAME}")).status == 200
        if not is_loaded:
            subprocess.run([*bench_command, "--load-only"], check=True, stdout=sys.stderr)
        rows = fetch_sample_rows(node, options)
        paths = [requests[0].path for requests in generate_round(rows, "", options).values()]
        for index in (SHOPS, PRODUCTS, PLACES):
            if any(index.name in path for path in paths):
                load_index(node, index, options.rows, options)
        send_requests(node, [Request("PUT", f"/{INDEX_NAME}/_alias/{ALIAS_NAME}", {"filter": IN_STOCK})])
        # Otherwise OpenSearch answers a repeated aggregation from its cache until the next refresh.
        send_requests(node, [Request("PUT", f"/{INDEX_NAME}/_settings", {"index.requests.cache.enable": False})])
        results: Results = {}
        warmup_rounds = options.warmup_rounds if system == "opensearch" else 1
        write_command = [*bench_command, "--skip-load", "--write-rate", str(options.write_rate), "--duration", "10h"]
        for phase in options.phases:
            with (
                tempfile.NamedTemporaryFile() as log,
                run_process(write_command, Path(log.name)) if phase == "writes" else nullcontext() as writer,
            ):
                time.sleep(options.settle_seconds if writer else 0)
                print(f"{system}, {phase}: warming up", file=sys.stderr)
                warm_up_node(node, phase, rows, 1 if results else warmup_rounds, options)
                print(f"{system}, {phase}: measuring", file=sys.stderr)
                results[phase] = measure_phase(node, phase, rows, options)
                if writer and writer.poll() is not None:
                    raise RuntimeError(f"the write load on {system} ended early:\n{log.read().decode()[-2000:]}")
            if phase == "merged":
                for kind, answers in fetch_answers(system, node, generate_round(rows, "answers", options)).items():
                    results[phase][kind]["answers"] = answers
            if options.results_directory:
                (options.results_directory / f"{system}-{phase}.json").write_text(json.dumps(results[phase]))
        return results


def compute_mean_cpu_seconds(measurement: Measurement, round_count: int) -> float:
    # The baseline is noisy, so a difference from it can be negative.
    return max(1e-6, statistics.mean(measurement["mean_cpu_seconds"][:round_count]))


def find_first_mismatch(actual: Json, expected: Json, kind: str) -> str | None:
    sorted_hits = (
        [{"sort": rank} for rank in answer.get("ranks", []) if isinstance(rank, list)] for answer in (actual, expected)
    )
    if "distance" in kind or "nearest" in kind:
        copy_close_distances(*({"hits": {"hits": hits}} for hits in sorted_hits))
    return next(find_mismatches(actual, expected, kind), None)


def print_group(title: str, pairs: dict[str, list[Measurement]], min_ratio: float) -> None:
    print(f"\n| {title} | CPU µs | OpenSearch | Ratio | Median latency µs | OpenSearch | Different answers |")
    print("|---" * 7 + "|")
    ratios = []
    for kind, pair in pairs.items():
        round_count = min(len(side["mean_cpu_seconds"]) for side in pair)
        request_count = min(len(side["latency_seconds"]) for side in pair)
        cpu = [1e6 * compute_mean_cpu_seconds(side, round_count) for side in pair]
        latency = [1e6 * statistics.median(side["latency_seconds"][:request_count]) for side in pair]
        answers = zip(pair[0]["answers"], pair[1]["answers"], strict=False)
        first_mismatches = (find_first_mismatch(actual, expected, kind) for actual, expected in answers)
        mismatches = [(index, mismatch) for index, mismatch in enumerate(first_mismatches) if mismatch]
        for index, mismatch in mismatches[:2]:
            print(f"request {index} of {mismatch}", file=sys.stderr)
        ratios.append(cpu[0] / cpu[1])
        if ratios[-1] < min_ratio and latency[0] <= latency[1]:
            continue
        print(
            f"| {kind} | {cpu[0]:,.0f} | {cpu[1]:,.0f} | {ratios[-1]:.2f} "
            f"| {latency[0]:,.0f} | {latency[1]:,.0f} | {len(mismatches) if pair[0]['answers'] else ''} |"
        )
    print(f"\nGeometric mean of {len(ratios)} CPU ratios: {statistics.geometric_mean(ratios):.3f}")


def print_comparison(results: dict[str, Results], options: argparse.Namespace) -> None:
    for phase in options.phases:
        sides = []
        for system in SYSTEMS:
            path = options.results_directory and options.results_directory / f"{system}-{phase}.json"
            if system in results:
                sides.append(results[system][phase])
            elif path and path.exists():
                sides.append(json.loads(path.read_text()))
        if len(sides) == 1:
            for kind, measurement in sides[0].items():
                print(f"{phase}, {kind}: {1e6 * compute_mean_cpu_seconds(measurement, options.rounds):,.0f} µs")
            continue
        for title, list_kinds in GROUPS.items():
            kinds = [kind for kind in list_kinds([], random.Random()) if all(kind in side for side in sides)]
            if kinds:
                print_group(
                    f"{title}, {phase}", {kind: [side[kind] for side in sides] for kind in kinds}, options.min_ratio
                )


def main() -> None:
    parser = create_option_parser(__doc__)
    parser.set_defaults(rounds=3)
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES, help="without and with a write load")
    parser.add_argument("--requests", type=int, default=30, help="requests per kind and round")
    parser.add_argument("--write-rate", type=int, default=1000, help="writes per second of the phase `writes`")
    parser.add_argument("--warmup-rounds", type=int, default=20, help="for OpenSearch's JIT compiler")
    parser.add_argument("--settle-seconds", type=float, default=120, help="duration of the writes before the searches")
    parser.add_argument(
        "--summary",
        dest="min_ratio",
        action="store_const",
        const=0.5,
        default=0.0,
        help="prints only the kinds above half of OpenSearch's CPU time, or above its latency",
    )
    parser.add_argument("--node", nargs=2, metavar=("URL", "PID"), help="a running node, instead of a new one")
    parser.add_argument("--results-directory", type=Path, help="stores results, and provides those of a system not run")
    options = parser.parse_args()
    if options.node and len(options.systems) > 1:
        parser.error("--node requires --systems with one system")
    with ProcessPoolExecutor(len(options.systems)) as pool:
        results = pool.map(measure_system, options.systems, itertools.repeat(options))
        print_comparison(dict(zip(options.systems, results, strict=True)), options)


if __name__ == "__main__":
    main()
