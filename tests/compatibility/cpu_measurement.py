"""What the comparisons of CPU time share: starting the systems, reading their CPU time, options and tables."""

import argparse
import os
import re
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from servers import REPOSITORY_ROOT, Node, run_freshdex, run_opensearch

SYSTEMS = ["freshdex", "opensearch"]
# OpenSearch's write, refresh, flush and merge pools, and the JIT compiler. Their bursts exceed the cost of the queries.
BACKGROUND_THREAD_PATTERN = re.compile(r"opensearch\[n\]\[[wrf\[]|C[12] Compiler")
COMPILER_THREAD_PATTERN = re.compile(r"C[12] Compiler")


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


@contextmanager
def run_system(system: str, options: argparse.Namespace) -> Iterator[Node]:
    """Starts `system` on CPUs of its own. A child process inherits the affinity."""
    all_cpus = sorted(os.sched_getaffinity(0))
    first_index = SYSTEMS.index(system) * options.cores
    server_cpus = all_cpus[first_index : first_index + options.cores]
    os.sched_setaffinity(0, server_cpus or all_cpus)
    client_cpus = all_cpus[len(SYSTEMS) * options.cores :] or all_cpus
    if system == "freshdex":
        # A single node confirms each search with a GET, where a cluster asks its peers.
        with run_freshdex(options.freshdex, ["--nodes", "1", "--get-latency", "0ms..0ms"]) as nodes:
            os.sched_setaffinity(0, client_cpus)
            yield nodes[0]
    else:
        with run_opensearch("-Xms4g -Xmx4g") as node:
            os.sched_setaffinity(0, client_cpus)
            yield node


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
