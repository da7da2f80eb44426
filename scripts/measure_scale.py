#!/usr/bin/env python3
"""Measures what many nodes or many indexes cost at a fixed, small load.

It starts a store and the nodes on this machine. `nodes` sends bulks that patch 20 random rows of one index. `indexes`
writes single rows to Zipf-distributed indexes, creates further indexes, and kills a node. `kills` measures the idle
nodes, and runs `freshdex check` while it kills the coordinator and nine others. A run prints a JSON line.
"""

import argparse
import asyncio
import json
import os
import random
import re
import signal
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from itertools import accumulate
from pathlib import Path

from measure_pauses import (
    Call,
    Cluster,
    Json,
    Node,
    create_bulk,
    get_percentile_ms,
    list_latencies,
    run_binaries,
    try_request,
)

CREATION_CONCURRENCY = 64
KILL_COUNT = 10
MAPPINGS = {"properties": {"price": {"type": "integer"}, "brand": {"type": "keyword"}, "title": {"type": "text"}}}


async def read_totals(cluster: Cluster) -> dict[str, float]:
    """Returns the sum of each metric over all nodes and labels, and the time as `seconds`."""
    totals: dict[str, float] = defaultdict(float, seconds=time.monotonic())
    nodes = [node for node in cluster.nodes if node.receives_load]
    for _, content in await asyncio.gather(*(node.send_request("GET", "/metrics") for node in nodes)):
        for name, value in re.findall(r"^freshdex_(\w+)_total\S* (\S+)$", content.decode(), re.MULTILINE):
            totals[name] += float(value)
    store = Node("store", cluster.nodes[0].port - 1, [], cluster.processes[0])
    totals["store_list_requests"] = json.loads((await store.send_request("GET", "/_store/stats"))[1])["list_requests"]
    return totals


async def measure_rates(cluster: Cluster, seconds: float) -> dict[str, float]:
    before = await read_totals(cluster)
    await asyncio.sleep(seconds)
    after = await read_totals(cluster)
    names = {"cores": "process_cpu_seconds", "messages": "peer_messages"}
    names |= {"puts": "store_put_requests", "lists": "store_list_requests", "gets": "store_get_requests"}
    names |= {"put_bytes": "store_put_bytes"}
    duration = after["seconds"] - before["seconds"]
    return {label: round((after[name] - before[name]) / duration, 2) for label, name in names.items()}


def summarize_calls(calls: list[Call], start_time: float) -> Json:
    latencies = list_latencies(calls, start_time)
    failure_count = sum(not call.is_success for call in calls if call.start_time >= start_time)
    percentiles = [get_percentile_ms(latencies, percent) for percent in [50, 99, 100]]
    return {"p50_p99_max_ms": percentiles, "failure_count": failure_count}


def read_memory_mib(cluster: Cluster) -> list[int]:
    """Returns the peak resident size of each running node."""
    paths = [Path(f"/proc/{node.process.pid}/status") for node in cluster.nodes if node.process.poll() is None]
    return [int(path.read_text().split("VmHWM:")[1].split()[0]) // 1024 for path in paths]


async def measure_nodes(cluster: Cluster, options: argparse.Namespace) -> Json:
    await asyncio.sleep(5)
    idle = await measure_rates(cluster, options.seconds)
    load = asyncio.create_task(cluster.send_load(options.rate, "/products/_bulk", create_bulk, cluster.writes))
    await asyncio.sleep(5)
    start_time = time.monotonic()
    busy = await measure_rates(cluster, options.seconds)
    load.cancel()
    return {
        "idle": idle,
        "busy": busy,
        "messages_per_bulk": round(busy["messages"] / options.rate, 1),
        "cpu_micros_per_row": round(busy["cores"] * 1e6 / options.rate / 20),
        "writes": summarize_calls(cluster.writes, start_time),
    }


async def measure_kills(cluster: Cluster, options: argparse.Namespace) -> Json:
    await asyncio.sleep(5)
    idle = await measure_rates(cluster, options.seconds)
    coordinator, _, _ = await cluster.find_roles()
    gateways = [node for node in cluster.nodes if node is not coordinator][:4]
    urls = ",".join(f"http://127.0.0.1:{node.port}" for node in gateways)
    checker = cluster.start_process("check", ["check", f"--url={urls}", f"--duration={round(options.seconds * 2)}s"])
    await asyncio.sleep(options.seconds)
    status = json.loads((await gateways[0].send_request("GET", "/_freshdex/shards"))[1])
    owners = {shard["owner"] for shard in status["shards"] if shard["index"] != "products"}
    candidates = [node for node in cluster.nodes if node not in gateways]
    candidates.sort(key=lambda node: (node.name != status["coordinator"], node.name not in owners))
    for node in candidates[:KILL_COUNT]:
        node.process.kill()
    exit_status = await asyncio.to_thread(checker.wait)
    summary = (cluster.directory / "check.log").read_text().splitlines()[-3:]
    return {"idle": idle, "check_exit_status": exit_status, "check_summary": summary}


async def create_indexes(cluster: Cluster, numbers: range, shard_count: int) -> None:
    """Creates each index with one row."""
    definition = json.dumps({"settings": {"number_of_shards": shard_count}, "mappings": MAPPINGS})
    pending_numbers = iter(numbers)

    async def create_pending() -> None:
        for number in pending_numbers:
            node = random.choice(cluster.nodes)
            for path, body in [(f"/tenant-{number}", definition), (f"/tenant-{number}/_doc/0", create_row())]:
                status, content = await node.send_request("PUT", path, body)
                while status in (429, 503, 504):
                    cluster.writes.append(Call(0, 0, is_success=False))
                    await asyncio.sleep(1)
                    status, content = await node.send_request("PUT", path, body)
                if status >= 300 and b"already_exists" not in content:
                    raise SystemExit(f"PUT {path} has failed: {content.decode()}")

    await asyncio.gather(*(create_pending() for _ in range(CREATION_CONCURRENCY)))


def create_row() -> str:
    return json.dumps({"price": random.randrange(1000), "brand": f"b{random.randrange(50)}", "title": "red wool scarf"})


async def send_zipf_load(cluster: Cluster, options: argparse.Namespace) -> None:
    """Sends one search for every ten writes."""
    weights = list(accumulate(1 / rank for rank in range(1, options.indexes + 1)))
    numbers = random.sample(range(options.indexes), options.indexes)

    async def send_call(start_time: float, endpoint: str, body: str, calls: list[Call]) -> None:
        node = random.choice([node for node in cluster.nodes if node.receives_load])
        path = f"/tenant-{random.choices(numbers, cum_weights=weights)[0]}/{endpoint}"
        is_success = await try_request(node, "POST", path, body)
        calls.append(Call(start_time, time.monotonic(), is_success))

    send_time = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        while True:
            send_time += 1 / options.rate
            await asyncio.sleep(send_time - time.monotonic())
            bulk = f'{{"index": {{"_id": "{random.randrange(1000)}"}}}}\n{create_row()}\n'
            tasks.create_task(send_call(send_time, "_bulk", bulk, cluster.writes))
            if random.random() < 0.1:
                tasks.create_task(send_call(send_time, "_search", "{}", cluster.searches))


async def measure_failover(cluster: Cluster, options: argparse.Namespace) -> Json:
    coordinator, owners, _ = await cluster.find_roles()
    others = [node for node in cluster.nodes if node is not coordinator]
    victim = coordinator if options.victim == "coordinator" else random.choice(owners or others)
    victim.receives_load = False
    await asyncio.sleep(1)
    start_time = time.monotonic()
    victim.process.send_signal(signal.SIGKILL)
    await asyncio.sleep(options.seconds)
    return {name: summarize_calls(getattr(cluster, name), start_time) for name in ["writes", "searches"]}


async def measure_indexes(cluster: Cluster, options: argparse.Namespace) -> Json:
    start_time = time.monotonic()
    await create_indexes(cluster, range(options.indexes), options.shards)
    results: Json = {"setup_seconds": round(time.monotonic() - start_time), "setup_refusal_count": len(cluster.writes)}
    await asyncio.sleep(options.settling_seconds)
    results["idle"] = await measure_rates(cluster, options.seconds)
    before = await read_totals(cluster)
    await create_indexes(cluster, range(options.indexes, options.indexes + 1), options.shards)
    after = await read_totals(cluster)
    idle_bytes = results["idle"]["put_bytes"] * (after["seconds"] - before["seconds"])
    results["creation_put_bytes"] = round(after["store_put_bytes"] - before["store_put_bytes"] - idle_bytes)
    load = asyncio.create_task(send_zipf_load(cluster, options))
    await asyncio.sleep(5)
    start_time = time.monotonic()
    results["busy"] = await measure_rates(cluster, options.load_seconds or options.seconds)
    results["writes"] = summarize_calls(cluster.writes, start_time)
    results["creation_and_write_ms"] = []
    for number in range(options.indexes + 1, options.indexes + 6):
        start_time = time.monotonic()
        await create_indexes(cluster, range(number, number + 1), options.shards)
        results["creation_and_write_ms"].append(round((time.monotonic() - start_time) * 1000))
    results["memory_mib"] = read_memory_mib(cluster)
    results["failover"] = await measure_failover(cluster, options)
    load.cancel()
    results["elections"] = (await read_totals(cluster))["elections"]
    return results | {"memory_mib_after_failover": read_memory_mib(cluster)}


SCENARIOS: dict[str, Callable[[Cluster, argparse.Namespace], Awaitable[Json]]] = {
    "nodes": measure_nodes,
    "kills": measure_kills,
    "indexes": measure_indexes,
}


async def run_scenario(cluster: Cluster, options: argparse.Namespace) -> Json:
    await cluster.start_cluster(options)
    return await SCENARIOS[options.scenario](cluster, options) | {"load_average": round(os.getloadavg()[0], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("binaries", nargs="+", help="the freshdex executables to compare")
    parser.add_argument("--nodes", type=int, default=3, help="the node count")
    parser.add_argument("--shards", type=int, default=1, help="the shard count of each index")
    parser.add_argument("--indexes", type=int, default=1000, help="the index count")
    parser.add_argument("--victim", choices=["owner", "coordinator"], default="owner", help="the node to kill")
    parser.add_argument("--runs", type=int, default=1, help="the runs per binary")
    parser.add_argument("--rate", type=float, default=100, help="the write requests per second")
    parser.add_argument("--seconds", type=float, default=15, help="the length of each phase")
    parser.add_argument("--load-seconds", type=float, help="replaces --seconds for the Zipf load before the failover")
    parser.add_argument("--settling-seconds", type=float, default=30, help="the wait after creating the indexes")
    parser.add_argument("--port", type=int, default=9400, help="the first of 1 + 2 * nodes loopback ports")
    parser.add_argument("--log-directory", type=Path, help="keeps the logs of the last run")
    run_binaries(parser.parse_args(), run_scenario)


if __name__ == "__main__":
    main()
