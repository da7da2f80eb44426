#!/usr/bin/env python3
"""Measures how failovers, restarts and a stalling standby delay the requests through the other nodes.

It starts a store and the nodes on this machine, and sends an open-loop load: bulks that patch 20 random rows, and
searches. Each run prints one JSON line. With several binaries, their runs alternate.
"""

import argparse
import asyncio
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

Json = Any
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]

ROW_COUNT = 10_000
BULK_ROW_COUNT = 20
MIN_PAUSE_SECONDS = 0.15
STALL_SECONDS = 0.2
GREEN_TIMEOUT_SECONDS = 120
# Hundreds of processes that start at once would saturate the machine and its store.
START_GROUP_SIZE = 16
SEARCH_BODY = json.dumps({"size": 1, "query": {"range": {"price": {"gte": 990}}}})


@dataclass
class Node:
    name: str
    port: int
    command: list[str]
    process: subprocess.Popen[bytes]
    receives_load: bool = True
    idle_connections: list[Connection] = field(default_factory=list)

    async def send_request(self, method: str, path: str, body: str = "") -> tuple[int, bytes]:
        if self.idle_connections:
            reader, writer = self.idle_connections.pop()
        else:
            reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        head = f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
        writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        response_head = (await reader.readuntil(b"\r\n\r\n")).lower()
        content = await reader.readexactly(int(response_head.split(b"content-length:")[1].split()[0]))
        self.idle_connections.append((reader, writer))
        return int(response_head.split()[1]), content


@dataclass(frozen=True)
class Call:
    start_time: float
    end_time: float
    is_success: bool


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.processes: list[subprocess.Popen[bytes]] = []
        self.nodes: list[Node] = []
        self.writes: list[Call] = []
        self.searches: list[Call] = []

    def start_process(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        environment = os.environ | {"AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": "local"}
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes.append(subprocess.Popen([self.binary, *command], stdout=log, stderr=log, env=environment))
        return self.processes[-1]

    async def start_cluster(self, options: argparse.Namespace) -> None:
        store_address = f"127.0.0.1:{options.port}"
        self.start_process("store", ["store", f"--listen={store_address}", f"--data-dir={self.directory}/store"])
        for index in range(options.nodes):
            name, port = f"node-{index}", options.port + 1 + 2 * index
            command = ["node", f"--node-id={name}", f"--cache-dir={self.directory}/{name}", "--cores=2"]
            command += ["--store=s3://freshdex/pauses", f"--store-endpoint=http://{store_address}"]
            command += [f"--listen=127.0.0.1:{port}", f"--peer-listen=127.0.0.1:{port + 1}", "--memory-mib=2048"]
            self.nodes.append(Node(name, port, command, self.start_process(name, command)))
            if len(self.nodes) % START_GROUP_SIZE == 0:
                await self.wait_until_green(self.nodes[-START_GROUP_SIZE:])
        await self.wait_until_green()
        settings = {"number_of_shards": options.shards, "number_of_replicas": 1}
        definition = {"settings": settings, "mappings": {"properties": {"price": {"type": "integer"}}}}
        await self.nodes[0].send_request("PUT", "/products", json.dumps(definition))
        await self.wait_until_green()

    async def wait_until_green(self, nodes: list[Node] | None = None) -> None:
        path = f"/_cluster/health?wait_for_status=green&wait_for_nodes={len(self.nodes)}&timeout=1s"
        async with asyncio.timeout(GREEN_TIMEOUT_SECONDS):
            for node in nodes or self.nodes:
                for request_path in ["/_freshdex/ready", path]:
                    while not await try_request(node, "GET", request_path):
                        await asyncio.sleep(0.1)

    async def restart_node(self, node: Node, stop_signal: signal.Signals, downtime_seconds: float) -> None:
        node.receives_load = False
        await asyncio.sleep(0.3 + random.random() * 0.2)
        node.process.send_signal(stop_signal)
        for _, writer in node.idle_connections:
            writer.close()
        await asyncio.to_thread(node.process.wait)
        await asyncio.sleep(downtime_seconds)
        node.idle_connections.clear()
        node.process = self.start_process(node.name, node.command)
        await self.wait_until_green()
        node.receives_load = True

    async def find_roles(self) -> tuple[Node, list[Node], list[Node]]:
        """Returns the coordinator, the other owners, and the other nodes that have only standbys."""
        status = json.loads((await self.nodes[0].send_request("GET", "/_freshdex/shards"))[1])
        shards = [shard for shard in status["shards"] if shard["index"] == "products"]
        owners = {shard["owner"] for shard in shards}
        standbys = {name for shard in shards for name in shard["standbys"]} - owners
        coordinator = next(node for node in self.nodes if node.name == status["coordinator"])
        others = [node for node in self.nodes if node is not coordinator]
        return (
            coordinator,
            [node for node in others if node.name in owners],
            [node for node in others if node.name in standbys],
        )

    async def send_load(self, rate: float, path: str, create_body: Callable[[], str], calls: list[Call]) -> None:
        async def send_call(start_time: float) -> None:
            node = random.choice([node for node in self.nodes if node.receives_load])
            is_success = await try_request(node, "POST", path, create_body())
            calls.append(Call(start_time, time.monotonic(), is_success))

        send_time = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            while True:
                send_time += 1 / rate
                await asyncio.sleep(send_time - time.monotonic())
                tasks.create_task(send_call(send_time))

    def list_write_gaps(self, start_time: float) -> list[float]:
        """Returns the seconds between successive acknowledgements."""
        end_times = [call.end_time for call in self.writes if call.is_success and call.end_time >= start_time]
        return [later - earlier for earlier, later in pairwise([start_time, *end_times, time.monotonic()])]


async def try_request(node: Node, method: str, path: str, body: str = "") -> bool:
    try:
        status, content = await node.send_request(method, path, body)
    except (OSError, asyncio.IncompleteReadError):
        return False
    return status == 200 and b'"errors":true' not in content


def create_bulk() -> str:
    lines: list[Json] = []
    for key in random.sample(range(ROW_COUNT), BULK_ROW_COUNT):
        lines += [{"update": {"_id": str(key)}}, {"doc": {"price": random.randrange(1000)}, "doc_as_upsert": True}]
    return "".join(f"{json.dumps(line)}\n" for line in lines)


def list_latencies(calls: list[Call], start_time: float) -> list[float]:
    return [call.end_time - call.start_time for call in calls if call.start_time >= start_time]


def get_percentile_ms(seconds: list[float], percent: int) -> int:
    return round(sorted(seconds)[(len(seconds) - 1) * percent // 100] * 1000)


async def measure_kills(cluster: Cluster, options: argparse.Namespace) -> Json:
    results: dict[str, list[int]] = {"write_pause_ms": [], "slowest_write_ms": [], "slowest_search_ms": []}
    for _ in range(options.faults):
        coordinator, owners, _ = await cluster.find_roles()
        start_time = time.monotonic()
        victim = coordinator if options.scenario == "kill-coordinator" else random.choice(owners)
        await cluster.restart_node(victim, signal.SIGKILL, downtime_seconds=2.5)
        await asyncio.sleep(2)
        results["write_pause_ms"].append(get_percentile_ms(cluster.list_write_gaps(start_time), 100))
        results["slowest_write_ms"].append(get_percentile_ms(list_latencies(cluster.writes, start_time), 100))
        results["slowest_search_ms"].append(get_percentile_ms(list_latencies(cluster.searches, start_time), 100))
    return results


async def measure_rolling_restart(cluster: Cluster, _options: argparse.Namespace) -> Json:
    start_time = time.monotonic()
    for node in cluster.nodes:
        await cluster.restart_node(node, signal.SIGTERM, downtime_seconds=0)
    # Includes the moves that balance the owners afterward.
    await asyncio.sleep(8)
    pauses = [gap for gap in cluster.list_write_gaps(start_time) if gap > MIN_PAUSE_SECONDS]
    return {
        "total_pause_ms": round(sum(pauses) * 1000),
        "pauses_ms": [round(pause * 1000) for pause in pauses],
        "slowest_write_ms": get_percentile_ms(list_latencies(cluster.writes, start_time), 100),
        "slowest_search_ms": get_percentile_ms(list_latencies(cluster.searches, start_time), 100),
    }


async def measure_stalling_standby(cluster: Cluster, options: argparse.Namespace) -> Json:
    """Alternates phases of 5 s without and with stalls."""
    _, _, standbys = await cluster.find_roles()
    if not standbys:
        raise SystemExit("no node other than the coordinator has only standbys; raise --nodes or lower --shards")
    standby = standbys[0]
    standby.receives_load = False
    latencies: dict[str, list[float]] = {}
    for phase in ["control", "stall"] * options.faults:
        start_time = time.monotonic()
        for _ in range(5):
            standby.process.send_signal(signal.SIGSTOP if phase == "stall" else signal.SIGCONT)
            await asyncio.sleep(STALL_SECONDS)
            standby.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(1 - STALL_SECONDS)
        latencies.setdefault(f"{phase}_write", []).extend(list_latencies(cluster.writes, start_time))
        latencies.setdefault(f"{phase}_search", []).extend(list_latencies(cluster.searches, start_time))
    return {
        f"{name}_p50_p99_ms": [get_percentile_ms(values, 50), get_percentile_ms(values, 99)]
        for name, values in latencies.items()
    }


SCENARIOS: dict[str, Callable[[Cluster, argparse.Namespace], Awaitable[Json]]] = {
    "kill-owner": measure_kills,
    "kill-coordinator": measure_kills,
    "rolling-restart": measure_rolling_restart,
    "stalling-standby": measure_stalling_standby,
}


async def run_scenario(cluster: Cluster, options: argparse.Namespace) -> Json:
    await cluster.start_cluster(options)
    async with asyncio.TaskGroup() as tasks:
        loads = [
            tasks.create_task(cluster.send_load(options.rate, "/products/_bulk", create_bulk, cluster.writes)),
            tasks.create_task(
                cluster.send_load(options.rate, "/products/_search", lambda: SEARCH_BODY, cluster.searches)
            ),
        ]
        await asyncio.sleep(3)
        results = await SCENARIOS[options.scenario](cluster, options)
        for load in loads:
            load.cancel()
    failure_count = sum(not call.is_success for call in cluster.writes + cluster.searches)
    return results | {"failure_count": failure_count, "load_average": round(os.getloadavg()[0], 1)}


def run_binaries(
    options: argparse.Namespace, run: Callable[[Cluster, argparse.Namespace], Coroutine[None, None, Json]]
) -> None:
    for binary in options.binaries * options.runs:
        with tempfile.TemporaryDirectory(prefix="freshdex-pauses-") as directory:
            cluster = Cluster(binary, Path(directory))
            try:
                print(json.dumps({"binary": binary} | asyncio.run(run(cluster, options))), flush=True)
            finally:
                for process in cluster.processes:
                    process.kill()
                    process.wait()
                if options.log_directory:
                    options.log_directory.mkdir(parents=True, exist_ok=True)
                    for path in Path(directory).glob("*.log"):
                        (options.log_directory / path.name).write_bytes(path.read_bytes())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("binaries", nargs="+", help="the freshdex executables to compare")
    parser.add_argument("--nodes", type=int, default=4, help="the node count")
    parser.add_argument("--shards", type=int, default=2, help="the shard count")
    parser.add_argument("--runs", type=int, default=3, help="the runs per binary")
    parser.add_argument("--faults", type=int, default=5, help="the kills, or the phases with stalls, per run")
    parser.add_argument("--rate", type=float, default=100, help="the bulks, and the searches, per second")
    parser.add_argument("--port", type=int, default=9400, help="the first of 1 + 2 * nodes loopback ports")
    parser.add_argument("--log-directory", type=Path, help="keeps the logs of the last run")
    run_binaries(parser.parse_args(), run_scenario)


if __name__ == "__main__":
    main()
