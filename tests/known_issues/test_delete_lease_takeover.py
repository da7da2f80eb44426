"""A bulk's delete waits for another index, and its shard gets a new owner after the response."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, ClusterTest, SetupError, load_concurrent_tests, repeat_test

load_tests = load_concurrent_tests

RETENTION_SECONDS = 20
STALL_SECONDS = 15
PROBE_DELAY_SECONDS = 14
DELETE = {"delete": {"_index": "shop", "_id": "1", "version": 5, "version_type": "external"}}


def restart_owner(cluster: Cluster) -> None:
    cluster.kill_nodes(removes_caches=False)
    cluster.restart_nodes()
    cluster.wait_until_green()


def split_index(cluster: Cluster) -> None:
    cluster.fetch_json("PUT", "/shop/_settings", {"number_of_shards": 2})


class DeleteLeaseTakeoverTest(ClusterTest):
    def check_older_version(self, stall_seconds: int, change_owner: Callable[[Cluster], None]) -> None:
        """The store holds the log of the bulk's other index for `stall_seconds`."""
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
        is_available.clear()
        with ThreadPoolExecutor(1) as pool:
            lines = [DELETE, {"delete": {"_index": "log", "_id": "1"}}]
            bulk = pool.submit(cluster.send_request, "POST", "/_bulk", lines)
            time.sleep(stall_seconds)
            release_time = time.monotonic()
            is_available.set()
        if bulk.result().status != 200 or bulk.result().body["errors"]:
            raise SetupError(f"expected a bulk without errors, found {bulk.result()}")
        # This write stores the shard's steady time.
        cluster.write_rows("shop", [2])
        change_owner(cluster)
        time.sleep(max(0, release_time + PROBE_DELAY_SECONDS - time.monotonic()))
        response = cluster.send_request("PUT", "/shop/_doc/1?version_type=external&version=3", {"price": 3})
        if response.status not in (201, 409) or time.monotonic() - release_time >= RETENTION_SECONDS:
            raise SetupError(f"expected a definite result within {RETENTION_SECONDS} s, found {response}")
        self.assertEqual(response.status, 409)

    @repeat_test
    def test_delayed_delete_outlasts_a_restart(self) -> None:
        self.check_older_version(STALL_SECONDS, restart_owner)

    @repeat_test
    def test_delayed_delete_outlasts_a_split(self) -> None:
        self.check_older_version(STALL_SECONDS, split_index)

    @repeat_test
    def test_delayed_delete_lasts_under_the_same_owner(self) -> None:
        self.check_older_version(STALL_SECONDS, lambda _cluster: None)

    @repeat_test
    def test_prompt_delete_outlasts_a_restart(self) -> None:
        self.check_older_version(0, restart_owner)
