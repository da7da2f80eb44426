"""A point in time whose node is cut off while its index is deleted."""

import signal
import time
from collections.abc import Callable

from cluster_harness import ClusterTest, SetupError, load_concurrent_tests, require_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

PARTITION_SECONDS = 20


class IsolatedPointInTimeTest(ClusterTest):
    def search_after_deletion(self, is_isolated: bool) -> int:
        """Returns the status of a search of the point in time, `PARTITION_SECONDS` after its index was deleted."""
        cluster = self.create_cluster()
        is_cut_off, is_healed = self.create_event(), self.create_event()

        def hold_request(_method: str, _path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_cut_off.is_set():
                is_healed.wait()
            return forward_request()

        cluster.start_nodes(2)
        cluster.intercept_requests(hold_request)
        cluster.start_node(2)
        cluster.wait_until_green()
        cluster.create_index("shop", number_of_replicas=2)
        cluster.wait_until_green()
        cluster.write_rows("shop", range(10))
        pit_id = cluster.fetch_json("POST", "/shop/_search/point_in_time?keep_alive=5m", node=2)["pit_id"]
        search = {"pit": {"id": pit_id}}
        cluster.fetch_json("POST", "/_search", search, node=2)
        if is_isolated:
            is_cut_off.set()
            cluster.processes[2].send_signal(signal.SIGSTOP)
            # A member would find the next state in its socket's buffer.
            require_result(lambda: cluster.get_health().get("number_of_nodes") == 2, "the removal of node 2")
            time.sleep(2)
        cluster.fetch_json("DELETE", "/shop")
        if (status := cluster.send_request("GET", "/shop/_count").status) != 404:
            raise SetupError(f"expected 404 for the deleted index, found {status}")
        if is_isolated:
            # Node 2 runs again, and reaches neither a peer nor the store.
            cluster.processes[0].send_signal(signal.SIGSTOP)
            cluster.processes[1].send_signal(signal.SIGSTOP)
            cluster.processes[2].send_signal(signal.SIGCONT)
        time.sleep(PARTITION_SECONDS)
        return cluster.send_request("POST", "/_search", search, node=2).status

    def test_isolated_node_serves_no_point_in_time_of_a_deleted_index(self) -> None:
        check_promise(self.search_after_deletion(is_isolated=True) == 200, False)

    def test_connected_node_ends_the_point_in_time(self) -> None:
        self.assertEqual(self.search_after_deletion(is_isolated=False), 404)
