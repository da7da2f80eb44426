"""A new standby applies the unflushed bulk of its owner beside its node's own part of that bulk."""

import threading
from collections.abc import Callable

from cluster_harness import Cluster, ClusterTest, poll_result
from expected_failure import check_promise, expect_failure
from test_takeover_memory import create_descriptions

FLUSH_DELAY_SECONDS = 60


def drain_other_node(cluster: Cluster) -> None:
    cluster.processes[1].terminate()


def add_standbys(cluster: Cluster) -> None:
    cluster.fetch_json("PUT", "/shop/_settings", {"number_of_replicas": 1})


class NewStandbyTest(ClusterTest):
    def check_change(self, change_cluster: Callable[[Cluster], None], flushes_first: bool = False) -> None:
        """The delay of the flush only removes a race."""
        cluster = self.create_cluster()
        cluster.memory_mib = 1024
        is_holding, is_released = threading.Event(), self.create_event()

        def hold_file_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/files/" in path and is_holding.is_set():
                is_released.wait(120)
            return forward_request()

        cluster.intercept_requests(hold_file_puts)
        cluster.start_nodes(2)
        cluster.create_index("shop", 2, {"properties": {"description": {"type": "search_as_you_type"}}})
        cluster.wait_until_green()
        if not flushes_first:
            is_holding.set()
        # The watcher's limit is below the nodes' memory and above the promised 80%, so that no result is marginal.
        cluster.memory_mib = 900
        is_killed = cluster.limit_memory()
        cluster.fetch_json("POST", "/shop/_bulk", create_descriptions(1500))
        if flushes_first:
            cluster.fetch_json("POST", "/shop/_flush")
        change_cluster(cluster)
        if not flushes_first:
            poll_result(is_killed.is_set, FLUSH_DELAY_SECONDS)
        is_released.set()
        check_promise(poll_result(is_killed.is_set, 15), False)

    def test_drain_after_a_flush_fits_memory(self) -> None:
        self.check_change(drain_other_node, flushes_first=True)

    @expect_failure
    def test_drain_after_a_bulk_fits_memory(self) -> None:
        self.check_change(drain_other_node)

    @expect_failure
    def test_standbys_that_are_added_after_a_bulk_fit_memory(self) -> None:
        self.check_change(add_standbys)
