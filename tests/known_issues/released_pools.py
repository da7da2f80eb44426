"""Lets release 0.3.0 write a pool, and loses objects of it."""

import json
import re
import signal
import time

from cluster_harness import (
    MANUAL_FLUSH,
    Cluster,
    ClusterTest,
    SetupError,
    check_loss_is_reported,
    get_release_binary,
    require_result,
)
from servers import Json

POOLING_INDEX_COUNT = 16
# The time for a shard to store the outcome of its last write.
SETTLE_SECONDS = 2
SEAL_BYTES = 36


def list_segments(cluster: Cluster) -> set[str]:
    """Returns the segments of all pools, and of the logs of `shop`, which is the first index."""
    first_id = min(int(path.split("/")[3]) for path in cluster.store.list_objects(f"{cluster.directory}/indexes/"))
    paths = cluster.store.list_objects(cluster.directory)
    return {path for path in paths if re.search(rf"/(pools|indexes/{first_id})/.*/wal/(.*/)?\d+$", path)}


def read_manifests(cluster: Cluster, index_directory: str) -> list[Json]:
    paths = cluster.store.list_objects(index_directory, "/manifest")
    return [json.loads(cluster.store.get_object(path)[12:]) for path in paths]


def join_pool(cluster: Cluster, name: str) -> None:
    """Writes and flushes row 0. A quiet shard joins its node's pool at a flush."""
    cluster.write_rows(name, [0])
    cluster.fetch_json("POST", f"/{name}/_flush")


def write_single_rows(cluster: Cluster, row_ids: range) -> set[str]:
    """Returns the segments from before the writes."""
    time.sleep(SETTLE_SECONDS)
    earlier_paths = list_segments(cluster)
    for row_id in row_ids:
        cluster.write_rows("shop", [row_id])
    time.sleep(SETTLE_SECONDS)
    return earlier_paths


def accept_repair(cluster: Cluster) -> None:
    time.sleep(5)
    for path in cluster.store.list_objects(cluster.directory, "/repair-pending"):
        cluster.store.remove_objects([path])


def check_caches_prove_a_lost_end(cluster: Cluster) -> None:
    write_single_rows(cluster, range(1, 2))
    earlier_paths = write_single_rows(cluster, range(2, 11))
    cluster.kill_nodes(removes_caches=False)
    cluster.store.remove_objects(list_segments(cluster) - earlier_paths)
    cluster.restart_nodes()
    check_loss_is_reported(cluster, set(range(11)))


def write_into_drained_pool(cluster: Cluster) -> tuple[list[str], str, set[str]]:
    """A resumed node acknowledges row 1 into a pool whose seals are lost. Then all nodes restart with the new binary.

    Returns the written indexes, the pool's directory and its segments.
    """
    store, coordinator = cluster.store, cluster.get_coordinator()
    paused_node = (coordinator + 1) % 3
    cluster.processes[paused_node].send_signal(signal.SIGSTOP)
    markers = require_result(lambda: store.list_objects(f"{cluster.directory}/pools/", "/drained"), "a drained pool")
    sizes = store.list_objects(min(markers).removesuffix("drained"))
    store.remove_objects(path for path, size in sizes.items() if size == SEAL_BYTES)
    cluster.processes[paused_node].send_signal(signal.SIGCONT)

    def list_owned_indexes() -> list[str]:
        shards = cluster.fetch_json("GET", "/_freshdex/shards", node=coordinator)["shards"]
        return [shard["index"] for shard in shards if shard["owner"] == f"node-{paused_node}"]

    cluster.wait_until_green()
    names = require_result(list_owned_indexes, "a shard of the resumed node")
    time.sleep(SETTLE_SECONDS)
    for name in names:
        join_pool(cluster, name)
    time.sleep(SETTLE_SECONDS)
    for name in names:
        cluster.write_rows(name, [1])
    cluster.kill_nodes()
    directory = min(markers).removesuffix("drained")
    paths = {path for path in list_segments(cluster) if path.startswith(directory)}
    if not paths:
        raise SetupError(f"expected segments in {directory}, which the coordinator of release 0.3.0 deletes")
    cluster.restart_nodes()
    return names, directory, paths


class PoolTestCase(ClusterTest):
    def start_with_indexes(self, binary: str, node_count: int = 1, shard_count: int = 1) -> Cluster:
        """Every node has a replica of every index."""
        cluster = self.create_cluster(MANUAL_FLUSH, "--store-grace=5s")
        cluster.binary = binary
        cluster.start_nodes(node_count)
        self.directory = cluster.create_index("shop", shard_count, number_of_replicas=node_count - 1)
        for number in range(POOLING_INDEX_COUNT - 1):
            cluster.create_index(f"other-{number}", number_of_replicas=node_count - 1)
        cluster.wait_until_green()
        time.sleep(1)
        join_pool(cluster, "shop")
        return cluster

    def start_release(self, node_count: int = 1, shard_count: int = 1) -> Cluster:
        """Every node has a pool."""
        cluster = self.start_with_indexes(get_release_binary(), node_count, shard_count)
        if not all("log_pool" in manifest for manifest in read_manifests(cluster, self.directory)):
            raise SetupError("expected log_pool in each manifest of the index shop")
        return cluster
