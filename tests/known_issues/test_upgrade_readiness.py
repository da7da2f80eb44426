"""A node without a replica loses the store, and still reaches the coordinator."""

from collections.abc import Callable

from cluster_harness import ClusterTest, get_release_binary, load_concurrent_tests, poll_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

RECOVERY_TIMEOUT_SECONDS = 25


class GatewayWithoutStoreTest(ClusterTest):
    def serves_searches(self, is_upgrading: bool) -> bool:
        """Returns whether node 2 answers a search within `RECOVERY_TIMEOUT_SECONDS`."""
        cluster = self.create_cluster()
        new_binary = cluster.binary
        is_cut_off, is_healed = self.create_event(), self.create_event()

        def hold_request(_method: str, _path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_cut_off.is_set():
                is_healed.wait()
            return forward_request()

        if is_upgrading:
            cluster.binary = get_release_binary()
        cluster.start_nodes(2)
        cluster.create_index("shop", number_of_replicas=1)
        cluster.write_rows("shop", range(5))
        cluster.wait_until_green()
        cluster.intercept_requests(hold_request)
        cluster.binary = new_binary
        cluster.start_node(2)
        cluster.wait_until_green()
        is_cut_off.set()

        def check_node() -> bool:
            return cluster.send_request("GET", "/shop/_count", node=2).status == 200

        return poll_result(check_node, RECOVERY_TIMEOUT_SECONDS)

    def test_ready_node_answers_searches_during_an_upgrade(self) -> None:
        check_promise(self.serves_searches(is_upgrading=True), True)

    def test_ready_node_answers_searches_after_the_upgrade(self) -> None:
        self.assertTrue(self.serves_searches(is_upgrading=False))
