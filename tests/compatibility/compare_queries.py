"""Measures the CPU time per query of Freshdex and OpenSearch under write load; see docs/query-performance.md."""

import argparse
import itertools
import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from query_features import INDEX_NAME, list_features
from servers import REPOSITORY_ROOT, Connection, Json, Node, Request, run_freshdex, run_opensearch, run_process

SYSTEMS = ["freshdex", "opensearch"]
PROFILE_NAME = "`search-heavy` profile"
SAMPLE_ROW_COUNT = 5000
REQUESTS_PER_FEATURE = 2000
CONNECTION_COUNT = 3
QUERY_SLICE_SECONDS = 0.4
BASELINE_SLICE_SECONDS = 0.15
PROFILE_SECONDS = 15
# OpenSearch's write, refresh, flush and merge pools, and the JIT compiler. Their bursts exceed the cost of the queries.
BACKGROUND_THREAD_PATTERN = re.compile(r"opensearch\[n\]\[[wrf\[]|C[12] Compiler")

EncodedRequest = tuple[str, str, bytes | None]


class CpuMeter:
    """Measures a node's CPU time since its creation, by default without the threads that never work for a query."""

    def __init__(self, node: Node, excluded_threads: re.Pattern[str] = BACKGROUND_THREAD_PATTERN) -> None:
        self._node = node
        self._excluded_threads = excluded_threads
        self._start_time, self._start_nanoseconds = time.monotonic(), self._read_thread_nanoseconds()

    def _read_thread_nanoseconds(self) -> dict[str, int]:
        nanoseconds = {}
        for thread in Path(f"/proc/{self._node.pid}/task").iterdir():
            # A thread can end at any time.
            with suppress(FileNotFoundError, ProcessLookupError):
                if not self._excluded_threads.match((thread / "comm").read_text()):
                    nanoseconds[thread.name] = int((thread / "schedstat").read_text().split()[0])
        return nanoseconds

    def read_cpu_seconds(self, baseline_cores: float) -> float:
        """Returns the CPU time above a constant use of `baseline_cores`."""
        elapsed_seconds, threads = time.monotonic() - self._start_time, self._read_thread_nanoseconds()
        nanoseconds = sum(value - self._start_nanoseconds.get(name, 0) for name, value in threads.items())
        return nanoseconds / 1e9 - baseline_cores * elapsed_seconds


def measure_core_usage(node: Node, duration_seconds: float) -> float:
    meter = CpuMeter(node)
    time.sleep(duration_seconds)
    return meter.read_cpu_seconds(0) / duration_seconds


def send_queries(connections: list[Connection], requests: Iterator[EncodedRequest]) -> int:
    """Keeps every connection busy for one slice, and returns the number of queries."""
    deadline = time.monotonic() + QUERY_SLICE_SECONDS

    def send_on_connection(connection: Connection) -> int:
        query_count = 0
        while query_count == 0 or time.monotonic() < deadline:
            request = next(requests)
            status, body = connection.exchange_bytes(*request)
            if status != 200 and b'"found":false' not in body:
                raise RuntimeError(f"{request} returned status {status}: {body[:500]!r}")
            query_count += 1
        return query_count

    with ThreadPoolExecutor(len(connections)) as pool:
        return sum(pool.map(send_on_connection, connections))


def measure_slice(node: Node, connections: list[Connection], requests: Iterator[EncodedRequest]) -> float:
    """Returns the CPU seconds per query above the cost of the writes, which is measured directly before."""
    baseline_cores = measure_core_usage(node, BASELINE_SLICE_SECONDS)
    meter = CpuMeter(node)
    query_count = send_queries(connections, requests)
    return meter.read_cpu_seconds(baseline_cores) / query_count


def generate_requests(node: Node, options: argparse.Namespace) -> dict[str, Iterator[EncodedRequest]]:
    generator = random.Random(options.seed)
    keys = [f"listing-{generator.randrange(options.rows)}" for _ in range(SAMPLE_ROW_COUNT)]
    with closing(Connection(node.url)) as connection:
        documents = connection.send_request(Request("POST", f"/{INDEX_NAME}/_mget", {"ids": keys})).body["docs"]
    rows = [document["_source"] | {"_id": document["_id"]} for document in documents]
    requests: dict[str, Iterator[EncodedRequest]] = {}
    for name, create_request in list_features(rows, generator).items():
        batch = [create_request() for _ in range(REQUESTS_PER_FEATURE)]
        if re.search(options.features, name):
            requests[name] = itertools.cycle([(item.method, item.path, item.encode_body()) for item in batch])
    return requests


@contextmanager
def run_system(system: str, options: argparse.Namespace) -> Iterator[Node]:
    """Starts `system` on CPUs of its own. A child process inherits the affinity."""
    all_cpus = sorted(os.sched_getaffinity(0))
    first_index = SYSTEMS.index(system) * options.cores
    server_cpus = all_cpus[first_index : first_index + options.cores]
    os.sched_setaffinity(0, server_cpus or all_cpus)
    client_cpus = all_cpus[len(SYSTEMS) * options.cores :] or all_cpus
    if system == "freshdex":
        with run_freshdex(options.freshdex, ["--nodes", "1"]) as nodes:
            os.sched_setaffinity(0, client_cpus)
            yield nodes[0]
    else:
        with run_opensearch("-Xms4g -Xmx4g") as node:
            os.sched_setaffinity(0, client_cpus)
            yield node


def measure_profile(node: Node, bench_command: list[str], baseline_cores: float) -> float:
    """Runs the whole profile, and returns its CPU seconds per search above `baseline_cores`."""
    command = [*bench_command, "--skip-load", "--warmup", "5s", "--duration", f"{PROFILE_SECONDS + 3}s", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        time.sleep(7)
        cores = measure_core_usage(node, PROFILE_SECONDS)
        report: Json = json.loads(process.communicate()[0])
    if process.returncode != 0:
        raise RuntimeError(f"{command} exited with status {process.returncode}: {report['violations']}")
    return (cores - baseline_cores) / float(report["total"]["searches_per_second"])


def measure_system(system: str, options: argparse.Namespace) -> dict[str, list[float]]:
    """Returns each feature's CPU seconds per query, one value per round."""
    with run_system(system, options) as node, tempfile.TemporaryDirectory() as directory:
        bench_command = (
            f"bench --system {system} --url {node.url} --profile search-heavy --no-vectors --rows {options.rows} "
            f"--seed {options.seed} --shards {options.shards} --replicas 0 --write-rate {options.write_rate} "
            f"--probe-rate 0 --load-concurrency {2 * options.cores}"
        ).split()
        bench_command.insert(0, str(options.freshdex))
        subprocess.run([*bench_command, "--load-only"], check=True, stdout=sys.stderr)
        with closing(Connection(node.url)) as connection:
            # Otherwise OpenSearch answers a repeated aggregation from its cache until the next refresh.
            request = Request("PUT", f"/{INDEX_NAME}/_settings", {"index.requests.cache.enable": False})
            if (response := connection.send_request(request)).status != 200:
                raise RuntimeError(f"{request} failed: {response}")
        requests = generate_requests(node, options)
        samples: dict[str, list[float]] = {name: [] for name in requests}
        log_path = Path(directory, "writer.log")
        with run_process([*bench_command, "--skip-load", "--search-rate", "0", "--duration", "1h"], log_path) as writer:
            time.sleep(options.settle_seconds)
            connections = [Connection(node.url) for _ in range(CONNECTION_COUNT)]
            # By count and not by time: on a busy machine, the JIT compiler needs much longer.
            query_count = 0
            while query_count < options.warmup_queries:
                query_count += sum(send_queries(connections, feature) for feature in requests.values())
                print(f"{system}: {query_count} warm-up queries", file=sys.stderr)
            for round_index in range(options.rounds):
                print(f"{system}: round {round_index + 1} of {options.rounds}", file=sys.stderr)
                for name, feature_requests in requests.items():
                    samples[name].append(measure_slice(node, connections, feature_requests))
            baseline_cores = measure_core_usage(node, 5)
            print(f"{system}: the baseline is {baseline_cores:.2f} cores", file=sys.stderr)
            if writer.poll() is not None:
                raise RuntimeError(f"the write load on {system} ended early:\n{log_path.read_text()[-2000:]}")
        if re.search(options.features, PROFILE_NAME):
            samples[PROFILE_NAME] = [measure_profile(node, bench_command, baseline_cores)]
        return samples


def format_samples(samples: list[float]) -> str:
    median, low, high = (f"{1e6 * value:,.0f}" for value in (statistics.median(samples), min(samples), max(samples)))
    return f"{median} ({low} to {high})" if len(samples) > 1 else median


def create_option_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--freshdex", type=Path, default=REPOSITORY_ROOT / "target/release/freshdex", help="the binary")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="run at the same time")
    parser.add_argument("--rows", type=int, default=200_000, help="rows in the index")
    parser.add_argument("--shards", type=int, default=1, help="number_of_shards on both systems")
    parser.add_argument("--cores", type=int, default=3, help="CPUs of each system")
    parser.add_argument("--features", default="", help="regular expression that selects features by name")
    parser.add_argument("--rounds", type=int, default=5, help="measured slices per feature")
    parser.add_argument("--seed", type=int, default=1, help="seed of the rows and the queries")
    return parser


def print_table(systems: list[str], results: list[dict[str, list[float]]]) -> None:
    has_ratio = len(results) == 2
    header = ["Feature", *systems, *(["Ratio"] if has_ratio else [])]
    print(f"| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for name in results[0]:
        cells = [name, *(format_samples(samples[name]) for samples in results)]
        if has_ratio:
            cells.append(f"{statistics.median(results[0][name]) / statistics.median(results[1][name]):.2f}")
        print(f"| {' | '.join(cells)} |")


def main() -> None:
    parser = create_option_parser(__doc__)
    parser.add_argument("--write-rate", type=int, default=500, help="writes per second during the queries")
    parser.add_argument("--warmup-queries", type=int, default=100_000, help="for the caches and the JIT compiler")
    parser.add_argument("--settle-seconds", type=float, default=10, help="time between the load and the first query")
    options = parser.parse_args()
    with ProcessPoolExecutor(len(options.systems)) as pool:
        results = list(pool.map(measure_system, options.systems, itertools.repeat(options)))
    print(f"{options.rows:,} rows; CPU time per query in µs, median (range)\n")
    print_table(options.systems, results)


if __name__ == "__main__":
    main()
