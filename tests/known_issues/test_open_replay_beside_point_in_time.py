"""A takeover's replay runs alone beside flushed memtables that a point in time keeps."""

import threading
from collections.abc import Callable

from cluster_harness import ClusterTest, poll_result, require_result
from expected_failure import check_promise, expect_failure
from test_takeover_memory import ROW_COUNT, create_descriptions

INDEX_NAMES = ("shop", "outlet")


class PinnedMemtableTest(ClusterTest):
    def check_takeover(self, opens_point_in_time: bool) -> None:
        """Each of two nodes owns one index. One is killed before either has uploaded the flush of its bulk."""
        cluster = self.create_cluster()
        cluster.memory_mib = 1024
        is_holding, is_released = threading.Event(), self.create_event()

        def hold_table_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/indexes/" in path and "/wal/" not in path and is_holding.is_set():
                is_released.wait(120)
            return forward_request()

        cluster.intercept_requests(hold_table_puts)
        cluster.start_nodes(2)
        for name in INDEX_NAMES:
            cluster.create_index(name, 1, {"properties": {"description": {"type": "search_as_you_type"}}})
        cluster.wait_until_green()
        is_holding.set()
        # The watcher's limit is below the nodes' memory and above the promised 80%, so that no result is marginal.
        cluster.memory_mib = 900
        is_killed = cluster.limit_memory()
        for name in INDEX_NAMES:
            cluster.fetch_json("POST", f"/{name}/_bulk", create_descriptions(770))
            if opens_point_in_time:
                cluster.fetch_json("POST", f"/{name}/_search/point_in_time?keep_alive=5m")
        cluster.processes[1].kill()
        is_released.set()

        def has_flushed_all_rows(name: str) -> bool:
            response = cluster.send_request("GET", f"/{name}/_count", timeout_seconds=5)
            has_all_rows = response.status == 200 and response.body["count"] == ROW_COUNT
            return has_all_rows and cluster.send_request("POST", f"/{name}/_flush").status == 200

        # A replay that waits for the end of the point in time keeps the promise too.
        def has_ended() -> bool:
            return is_killed.is_set() or all(map(has_flushed_all_rows, INDEX_NAMES))

        if opens_point_in_time:
            poll_result(has_ended, 90)
        else:
            require_result(has_ended, "the flushes or a kill")
        check_promise(is_killed.is_set(), False)

    def test_takeover_without_a_point_in_time_fits_memory(self) -> None:
        self.check_takeover(False)

    @expect_failure
    def test_takeover_beside_a_point_in_time_fits_memory(self) -> None:
        self.check_takeover(True)
