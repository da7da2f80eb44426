"""The store fails the GETs of one of three nodes, and completes its PUTs."""

from collections.abc import Callable
from functools import partial

from cluster_harness import ClusterTest, create_bulk, encode_store_error, load_concurrent_tests, poll_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

NODE_COUNT = 3
ROW_COUNT = 40
RECOVERY_TIMEOUT_SECONDS = 15


class FailedGetTest(ClusterTest):
    def is_write_acknowledged(self, fails_coordinator: bool) -> bool:
        """Returns whether a bulk through a healthy node succeeds; the control gets more time."""
        cluster = self.create_cluster()
        failing_nodes: set[int] = set()

        def fail_get(node: int, method: str, _path: str, forward_request: Callable[[], bytes]) -> bytes:
            is_failed = method == "GET" and node in failing_nodes
            return encode_store_error(500, "InternalError") if is_failed else forward_request()

        for node in range(NODE_COUNT):
            cluster.intercept_requests(partial(fail_get, node))
            cluster.start_node(node)
        cluster.wait_until_green()
        cluster.create_index("shop", NODE_COUNT, number_of_replicas=1)
        cluster.write_rows("shop", range(ROW_COUNT))
        cluster.wait_until_green()
        coordinator = cluster.get_coordinator()
        failing_nodes.add(coordinator if fails_coordinator else (coordinator + 2) % NODE_COUNT)

        def send_bulk() -> bool:
            bulk = create_bulk(range(ROW_COUNT), {})
            response = cluster.send_request("POST", "/shop/_bulk", bulk, (coordinator + 1) % NODE_COUNT)
            return response.status == 200 and not response.body["errors"]

        return poll_result(send_bulk, RECOVERY_TIMEOUT_SECONDS if fails_coordinator else 45)

    def test_writes_continue_while_the_gets_of_the_coordinator_fail(self) -> None:
        check_promise(self.is_write_acknowledged(fails_coordinator=True), True)

    def test_writes_continue_while_the_gets_of_another_node_fail(self) -> None:
        self.assertTrue(self.is_write_acknowledged(fails_coordinator=False))
