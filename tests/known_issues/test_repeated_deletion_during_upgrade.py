"""A repeated deletion of a running snapshot, whose name another cluster has used in the shared repository."""

import time
from collections.abc import Callable

from cluster_harness import (
    Cluster,
    ClusterTest,
    SetupError,
    encode_store_error,
    get_release_binary,
    load_concurrent_tests,
)
from expected_failure import check_promise

load_tests = load_concurrent_tests

SNAPSHOT_PATH = "/_snapshot/backups/monday"


class RepeatedDeletionTest(ClusterTest):
    def check_repeated_deletion(self, is_upgrading: bool) -> None:
        """Node 0, which gets the requests, always has the binary under test."""
        first, is_failing = self.create_cluster(), self.create_event()
        second = Cluster(first.store, name="second")

        def fail_repository(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_failing.is_set() and path.startswith("/backups") and method == "PUT":
                return encode_store_error(503, "SlowDown")
            return forward_request()

        first.intercept_requests(fail_repository)
        if is_upgrading:
            first.binary = get_release_binary()
        first.start_node(1)
        first.wait_until_green()
        first.binary = second.binary
        for cluster in first, second:
            cluster.start_nodes()
            cluster.create_index("shop")
            cluster.write_rows("shop", range(10))
            cluster.register_repository()
        is_failing.set()
        first.fetch_json("PUT", SNAPSHOT_PATH)
        time.sleep(2)
        second.create_snapshot()
        statuses = [first.send_request("DELETE", SNAPSHOT_PATH).status]
        is_failing.clear()
        time.sleep(3)
        statuses.append(second.send_request("GET", SNAPSHOT_PATH).status)
        if statuses != [504, 200]:
            raise SetupError(f"expected a deletion with 504 that keeps the other snapshot, found {statuses}")
        statuses = [first.send_request("DELETE", SNAPSHOT_PATH).status for _ in range(2)]
        check_promise(second.restore_snapshot().status, 200)
        self.assertEqual(statuses, [400 if is_upgrading else 404] * 2)
        second.wait_until_green()
        second.fetch_json("DELETE", SNAPSHOT_PATH)
        self.assertEqual(first.send_request("DELETE", SNAPSHOT_PATH).status, 200 if is_upgrading else 404)
        self.assertEqual(first.fetch_json("GET", "/_snapshot/backups/_all")["snapshots"], [])

    def test_repeated_deletion_keeps_the_other_snapshot_during_an_upgrade(self) -> None:
        self.check_repeated_deletion(is_upgrading=True)

    def test_repeated_deletion_keeps_the_other_snapshot_at_cluster_version_5(self) -> None:
        self.check_repeated_deletion(is_upgrading=False)
