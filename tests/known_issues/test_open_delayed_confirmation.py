"""A delete that has committed, and whose acknowledgement waits for a GET of `cluster/state`."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, SetupError, load_concurrent_tests, repeat_test
from expected_failure import check_promise, expect_failure

load_tests = load_concurrent_tests

RETENTION_SECONDS = 6
STALL_SECONDS = 9
ROW_PATH = "/shop/_doc/1?version_type=external&version="


class DelayedConfirmationTest(ClusterTest):
    def check_stalled_delete(self, path_substring: str) -> None:
        """The store holds the requests whose path has `path_substring`. An older version follows the delete's reply."""
        cluster, is_available = self.create_cluster(), self.create_event()
        is_available.set()

        def hold_request(_method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if path_substring in path:
                is_available.wait()
            return forward_request()

        cluster.intercept_requests(hold_request)
        cluster.start_nodes()
        cluster.create_index("shop", gc_deletes=f"{RETENTION_SECONDS}s")
        cluster.fetch_json("PUT", f"{ROW_PATH}1", {"price": 1})
        is_available.clear()
        with ThreadPoolExecutor(1) as pool:
            delete = pool.submit(cluster.send_request, "DELETE", f"{ROW_PATH}5")
            time.sleep(STALL_SECONDS)
            was_delayed, release_time = not delete.done(), time.monotonic()
            is_available.set()
        if not was_delayed or delete.result().status != 200:
            raise SetupError(f"expected the status 200 after the stall, found {delete.result()}")
        response = cluster.send_request("PUT", f"{ROW_PATH}3", {"price": 3})
        if response.status not in (201, 409) or time.monotonic() - release_time >= RETENTION_SECONDS:
            raise SetupError(f"expected a definite result within {RETENTION_SECONDS} s, found {response}")
        check_promise(response.status, 409)

    @repeat_test
    def test_delete_outlasts_a_stall_of_its_log(self) -> None:
        self.check_stalled_delete("/wal/")

    @expect_failure
    @repeat_test
    def test_delete_outlasts_a_stall_of_the_cluster_state(self) -> None:
        self.check_stalled_delete("/cluster/state")
