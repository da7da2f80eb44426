"""A restarted node replays its own shard beside the shard of a node that stays down."""

import threading
from collections.abc import Callable

from cluster_harness import ClusterTest, require_result
from expected_failure import check_promise
from test_takeover_memory import ROW_COUNT, create_descriptions


class RestartReplayTest(ClusterTest):
    def test_replays_of_a_restarted_node_fit_memory(self) -> None:
        """Kills both nodes before they have uploaded the flush of a bulk, and then starts only one."""
        cluster = self.create_cluster()
        cluster.memory_mib = 1024
        is_holding, is_released = threading.Event(), self.create_event()

        def hold_table_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/indexes/" in path and "/wal/" not in path and is_holding.is_set():
                is_released.wait(120)
            return forward_request()

        cluster.intercept_requests(hold_table_puts)
        cluster.start_nodes(2)
        cluster.create_index("shop", 2, {"properties": {"description": {"type": "search_as_you_type"}}})
        cluster.wait_until_green()
        is_holding.set()
        cluster.fetch_json("POST", "/shop/_bulk", create_descriptions(1500))
        cluster.kill_nodes()
        is_released.set()
        cluster.start_node(0)
        is_killed = cluster.limit_memory()

        def has_flushed_all_rows() -> bool:
            response = cluster.send_request("GET", "/shop/_count", timeout_seconds=5)
            has_all_rows = response.status == 200 and response.body["count"] == ROW_COUNT
            return has_all_rows and cluster.send_request("POST", "/shop/_flush").status == 200

        require_result(lambda: is_killed.is_set() or has_flushed_all_rows(), "a flush or a kill")
        check_promise(is_killed.is_set(), False)
