"""Lost objects of the pools that release 0.3.0 has written. The binary under test runs after the first crash."""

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
    load_concurrent_tests,
    poll_result,
    repeat_test,
    require_result,
)
from expected_failure import check_promise, expect_failure
from servers import Json

load_tests = load_concurrent_tests

POOLING_INDEX_COUNT = 16
SEAL_BYTES = 36
# The time for a shard to store the outcome of its last write.
SETTLE_SECONDS = 2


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


class PoolTest(ClusterTest):
    def start_release(self, node_count: int = 1, shard_count: int = 1) -> Cluster:
        """Every node has a replica of every index, and therefore a pool."""
        cluster = self.create_cluster(MANUAL_FLUSH, "--store-grace=5s")
        cluster.binary = get_release_binary()
        cluster.start_nodes(node_count)
        self.directory = cluster.create_index("shop", shard_count, number_of_replicas=node_count - 1)
        for number in range(POOLING_INDEX_COUNT - 1):
            cluster.create_index(f"other-{number}", number_of_replicas=node_count - 1)
        cluster.wait_until_green()
        time.sleep(1)
        join_pool(cluster, "shop")
        if not all("log_pool" in manifest for manifest in read_manifests(cluster, self.directory)):
            raise SetupError("expected log_pool in each manifest of the index shop")
        return cluster

    @expect_failure
    @repeat_test
    def test_write_survives_the_loss_of_a_drained_pools_seals(self) -> None:
        cluster = self.start_release(node_count=3)
        store, coordinator = cluster.store, cluster.get_coordinator()
        paused_node = (coordinator + 1) % 3
        cluster.processes[paused_node].send_signal(signal.SIGSTOP)
        markers = require_result(
            lambda: store.list_objects(f"{cluster.directory}/pools/", "/drained"), "a drained pool"
        )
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
        cluster.restart_nodes()
        check_promise({name: cluster.read_row_ids(name) for name in names}, {name: {0, 1} for name in names})

    @expect_failure
    @repeat_test
    def test_documented_repair_of_a_pool_recovers_its_writes(self) -> None:
        cluster = self.start_release()
        store = cluster.store
        join_pool(cluster, "other-0")
        time.sleep(SETTLE_SECONDS)
        cluster.write_rows("other-0", [1])
        earlier_paths = write_single_rows(cluster, range(1, 11))
        cluster.kill_nodes(removes_caches=False)
        lost_objects = store.remove_objects(list_segments(cluster) - earlier_paths)
        cluster.restart_nodes()
        require_result(lambda: store.list_objects(self.directory, "/repair-pending"), "a repair marker")
        poll_result(lambda: store.list_objects(f"{cluster.directory}/pools/", "/drained"), 120)
        store.put_objects(reversed(lost_objects))
        accept_repair(cluster)
        check_promise(cluster.read_row_ids("shop", 60), set(range(11)))

    @expect_failure
    @repeat_test
    def test_pool_that_is_restored_in_name_order_keeps_its_writes(self) -> None:
        cluster = self.start_release()
        write_single_rows(cluster, range(1, 11))
        cluster.kill_nodes()
        lost_objects = cluster.store.remove_objects(path for path in list_segments(cluster) if "/pools/" in path)
        cluster.restart_nodes()
        cluster.wait_for_reason("pools/|/wal/")
        cluster.store.put_objects(lost_objects[:5])
        cluster.read_row_ids("shop", 30)
        cluster.store.put_objects(lost_objects[5:])
        accept_repair(cluster)
        check_promise(cluster.read_row_ids("shop", 60), set(range(11)))

    @expect_failure
    @repeat_test
    def test_pool_objects_that_return_after_the_seal_are_reported(self) -> None:
        cluster = self.start_release()
        write_single_rows(cluster, range(1, 2))
        earlier_paths = write_single_rows(cluster, range(2, 11))
        cluster.kill_nodes()
        lost_objects = cluster.store.remove_objects(list_segments(cluster) - earlier_paths)
        cluster.restart_nodes()
        require_result(lambda: cluster.read_row_ids("shop") == {0, 1}, "rows 0 and 1 after the loss")
        time.sleep(10)
        cluster.store.put_objects(reversed(lost_objects))
        first_path = lost_objects[0][0]

        def is_reported() -> bool:
            return first_path.removeprefix(f"{cluster.directory}/") in cluster.get_reasons()

        poll_result(lambda: is_reported() or not cluster.store.get_object(first_path), 130, 1)
        check_promise(is_reported(), True)

    @expect_failure
    @repeat_test
    def test_intact_caches_prove_the_loss_of_a_pools_end(self) -> None:
        cluster = self.start_release()
        write_single_rows(cluster, range(1, 2))
        earlier_paths = write_single_rows(cluster, range(2, 11))
        cluster.kill_nodes(removes_caches=False)
        cluster.store.remove_objects(list_segments(cluster) - earlier_paths)
        cluster.restart_nodes()
        check_loss_is_reported(cluster, set(range(11)))

    @expect_failure
    @repeat_test
    def test_loss_of_a_pools_end_does_not_tear_a_bulk(self) -> None:
        cluster = self.start_release(node_count=2, shard_count=2)
        owner, other_owner = (manifest["owner"] for manifest in read_manifests(cluster, self.directory))
        if owner == other_owner:
            raise SetupError(f"expected two owners, found {owner} for both shards")
        time.sleep(SETTLE_SECONDS)
        cluster.write_rows("shop", range(1, 40))
        time.sleep(SETTLE_SECONDS)
        earlier_paths = list_segments(cluster)
        cluster.write_rows("shop", range(40, 80))
        time.sleep(SETTLE_SECONDS)
        cluster.kill_nodes()
        directories = f"{self.directory}0/", f"{cluster.directory}/pools/{owner:016x}/"
        new_paths = list_segments(cluster) - earlier_paths
        cluster.store.remove_objects(path for path in new_paths if path.startswith(directories))
        cluster.restart_nodes()
        check_loss_is_reported(cluster, set(range(80)))

    @expect_failure
    @repeat_test
    def test_loss_of_a_pools_empty_newest_object_names_no_collected_object(self) -> None:
        cluster = self.start_release()
        write_single_rows(cluster, range(1, 2))
        # The writer deletes the pool's first object once a later one has a higher start.
        poll_result(lambda: not cluster.store.list_objects(f"{cluster.directory}/pools/", "/000000000000"), 30)
        cluster.kill_nodes()
        [(lost_path, _)] = cluster.store.remove_objects([max(list_segments(cluster))])
        cluster.restart_nodes()
        require_result(lambda: "is missing" in cluster.get_reasons() or cluster.is_green(), "a result of the recovery")
        if lost_path.removeprefix(f"{cluster.directory}/") not in cluster.get_reasons():
            check_promise(cluster.read_row_ids("shop", 20), {0, 1})
