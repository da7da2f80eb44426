"""Snapshots in shared or damaged repositories, and restores beside wrong clocks and red shards."""

import time
from collections.abc import Callable
from datetime import datetime, timedelta

from cluster_harness import (
    ENVIRONMENT,
    MANUAL_FLUSH,
    Cluster,
    ClusterTest,
    format_current_time,
    load_concurrent_tests,
    repeat_test,
    require_result,
)
from expected_failure import check_promise
from test_open_backups import offset_wall_clock

load_tests = load_concurrent_tests

LONG = {"type": "long"}


def get_earliest_time(cluster: Cluster) -> datetime:
    [history] = require_result(lambda: cluster.fetch_json("GET", "/_freshdex/history")["histories"], "a history")
    return datetime.fromisoformat(history["earliest_time"])


def restore_time(cluster: Cluster, time_text: str) -> int:
    """Restores `shop` as `copy`, and returns the status."""
    return cluster.send_request("POST", "/_freshdex/restore/shop/copy", {"time": time_text}, 0, 60).status


class RestoreTest(ClusterTest):
    @repeat_test
    def test_idle_shard_does_not_block_a_restore_beside_a_red_shard(self) -> None:
        """Only the shard of row 1 is written after the history has started."""
        cluster = self.start_cluster("--flush-interval=5s")
        store, directory = cluster.store, cluster.create_index("shop", 2, {"properties": {"price": LONG}})
        cluster.write_rows("shop", range(100))
        cluster.fetch_json("POST", "/shop/_forcemerge")
        time.sleep(7)
        cluster.fetch_json("PUT", "/shop/_settings", {"history_retention": "6h"})

        def write_and_wait_for_flush() -> None:
            time.sleep(2)
            earlier_paths = store.list_objects(directory, "/history/")
            cluster.write_rows("shop", [1])
            require_result(lambda: store.list_objects(directory, "/history/").keys() - earlier_paths, "a flush")
            time.sleep(2)

        write_and_wait_for_flush()
        time_text = format_current_time()
        write_and_wait_for_flush()
        earlier_paths = store.list_objects(directory, "/wal/")
        for _ in range(6):
            cluster.write_rows("shop", [1])
        cluster.kill_nodes()
        store.remove_objects(sorted(store.list_objects(directory, "/wal/").keys() - earlier_paths)[1:-1])
        cluster.restart_nodes()
        cluster.wait_for_reason("is missing")
        check_promise(restore_time(cluster, time_text), 200)
        check_promise(cluster.read_row_ids("copy"), set(range(100)))

    def test_failed_snapshots_deletion_keeps_another_clusters_snapshot(self) -> None:
        """The first snapshot fails, because its index is deleted before it can flush."""
        first, is_index_deleted = self.create_cluster(MANUAL_FLUSH), self.create_event()
        second = Cluster(first.store, name="second")

        def delay_flushes(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/files/" in path:
                is_index_deleted.wait()
            return forward_request()

        first.intercept_requests(delay_flushes)
        for cluster in first, second:
            cluster.start_nodes()
            cluster.register_repository()
            cluster.create_index("shop")
            cluster.write_rows("shop", range(10))
        path = "/_snapshot/backups/monday"
        first.fetch_json("PUT", path)
        first.fetch_json("DELETE", "/shop")
        is_index_deleted.set()
        require_result(lambda: first.fetch_json("GET", path)["snapshots"][0]["state"] == "FAILED", "a failed snapshot")
        second.create_snapshot()
        first.fetch_json("POST", f"{path}/_restore?wait_for_completion=true")
        first.fetch_json("DELETE", path)
        repeated_status = first.send_request("DELETE", path).status
        check_promise((repeated_status, second.restore_snapshot().status), (404, 200))
        second.read_row_ids("copy")
        first.fetch_json("DELETE", f"{path}*")
        check_promise(second.send_request("GET", path).status, 404)

    def test_restore_ends_for_an_index_from_a_cluster_whose_clock_was_ahead(self) -> None:
        source = self.create_cluster()
        target = Cluster(source.store, name="target")
        offset_wall_clock(source, 600)
        for cluster in source, target:
            cluster.start_nodes()
            cluster.register_repository()
        source.create_index("shop", history_retention="1h")
        source.write_rows("shop", range(10))
        source.create_snapshot()
        target.fetch_json("POST", "/_snapshot/backups/monday/_restore?wait_for_completion=true")
        time.sleep(3)
        target.write_rows("shop", [10])
        status = restore_time(target, (get_earliest_time(target) + timedelta(milliseconds=5)).isoformat())
        check_promise((status, target.read_row_ids("copy", 10)), (200, set(range(10))))

    def test_successful_snapshot_reuses_no_corrupt_file(self) -> None:
        cluster, path = self.start_cluster(), "/_snapshot/backups/tuesday"
        cluster.create_index("shop")
        cluster.write_rows("shop", range(100))
        cluster.fetch_json("POST", "/shop/_forcemerge")
        cluster.register_repository()
        cluster.create_snapshot()
        cluster.store.corrupt_objects(cluster.store.list_objects("backups/snapshots/", "/files/"))
        check_promise(cluster.fetch_json("PUT", f"{path}?wait_for_completion=true")["snapshot"]["state"], "SUCCESS")
        check_promise(cluster.restore_snapshot(path).status, 200)
        check_promise(cluster.read_row_ids("copy", 45), set(range(100)))

    @repeat_test
    def test_later_clock_that_is_slightly_behind_adds_no_write_to_a_restore(self) -> None:
        cluster = self.start_cluster()
        offset_wall_clock(cluster, -25)
        cluster.create_index("shop", history_retention="6h")
        cluster.write_rows("shop", range(10))
        time.sleep(2)
        time_text = format_current_time()
        time.sleep(2)
        cluster.write_rows("shop", [10])
        for _ in range(2):
            cluster.kill_nodes(removes_caches=False)
            cluster.start_nodes()
            time.sleep(3)
            cluster.environment = ENVIRONMENT
        cluster.fetch_json("POST", "/_freshdex/restore/shop/copy", {"time": time_text})
        check_promise(cluster.read_row_ids("copy"), set(range(10)))

    @repeat_test
    def test_clock_that_is_behind_after_an_outage_adds_no_write_to_a_restore(self) -> None:
        cluster = self.start_cluster()
        cluster.create_index("shop", history_retention="6h")
        cluster.write_rows("shop", range(10))
        cluster.kill_nodes(removes_caches=False)
        time.sleep(2)
        time_text = format_current_time()
        time.sleep(2)
        offset_wall_clock(cluster, -28)
        cluster.start_nodes()
        cluster.write_rows("shop", [10])
        time.sleep(30)
        cluster.fetch_json("POST", "/_freshdex/restore/shop/copy", {"time": time_text})
        check_promise(cluster.read_row_ids("copy"), set(range(10)))
