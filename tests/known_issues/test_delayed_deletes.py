"""A delete that has committed, and whose acknowledgement waits for the store."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, SetupError, load_concurrent_tests, repeat_test
from expected_failure import check_promise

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

    @repeat_test
    def test_delete_outlasts_a_stall_of_the_cluster_state(self) -> None:
        self.check_stalled_delete("/cluster/state")

    @repeat_test
    def test_delete_outlasts_a_stall_of_another_index_of_its_bulk(self) -> None:
        """The stall ends within the retention, and the older version follows once that has passed since the commit."""
        cluster, is_available = self.create_cluster(), self.create_event()
        is_available.set()
        held_directories: list[str] = []

        def hold_request(_method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if "/wal/" in path and any(directory in path for directory in held_directories):
                is_available.wait()
            return forward_request()

        cluster.intercept_requests(hold_request)
        cluster.start_nodes()
        cluster.create_index("shop", gc_deletes=f"{RETENTION_SECONDS}s")
        held_directories.append(cluster.create_index("log"))
        delete = {"delete": {"_index": "shop", "_id": "1", "version": 5, "version_type": "external"}}
        is_available.clear()
        with ThreadPoolExecutor(1) as pool:
            bulk = pool.submit(
                cluster.send_request, "POST", "/_bulk", [delete, {"delete": {"_index": "log", "_id": "1"}}]
            )
            time.sleep(RETENTION_SECONDS / 2)
            was_delayed, release_time = not bulk.done(), time.monotonic()
            is_available.set()
        if not was_delayed or bulk.result().status != 200 or bulk.result().body["errors"]:
            raise SetupError(f"expected a bulk without errors after the stall, found {bulk.result()}")
        time.sleep(RETENTION_SECONDS - 1.5)
        response = cluster.send_request("PUT", f"{ROW_PATH}3", {"price": 3})
        if response.status not in (201, 409) or time.monotonic() - release_time >= RETENTION_SECONDS:
            raise SetupError(f"expected a definite result within {RETENTION_SECONDS} s, found {response}")
        check_promise(response.status, 409)
