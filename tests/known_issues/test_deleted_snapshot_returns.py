"""A snapshot that is deleted just as its copy into another bucket starts."""

import time
from collections.abc import Callable

from cluster_harness import MANUAL_FLUSH, ClusterTest, load_concurrent_tests, poll_result, require_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

# The coordinator cancels the copy up to 0.2 s after the deletion, which can preempt the trigger.
SNAPSHOT_COUNT = 12


class DeletedSnapshotTest(ClusterTest):
    def check_deletion(self, waits_for_completion: bool) -> None:
        is_copy_starting, is_entry_removed = self.create_event(), self.create_event()

        def delay_copy(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "GET" and "/checkpoints/" in path and not waits_for_completion:
                is_copy_starting.set()
                is_entry_removed.wait(5)
            response = forward_request()
            if method == "PUT" and path == "/backups/index":
                is_entry_removed.set()
            return response

        cluster = self.create_cluster(MANUAL_FLUSH, store_flags=["--put-latency=1ms..4ms", "--get-latency=1ms..2ms"])
        cluster.intercept_requests(delay_copy)
        cluster.start_nodes()
        cluster.register_repository()
        cluster.create_index("shop")
        for number in range(SNAPSHOT_COUNT):
            path = f"/_snapshot/backups/snapshot-{number}"
            cluster.write_rows("shop", [number])
            is_copy_starting.clear()
            is_entry_removed.clear()
            if waits_for_completion:
                cluster.create_snapshot(path)
            else:
                cluster.fetch_json("PUT", path)
                require_result(is_copy_starting.is_set, "the GET of a restore point")
            cluster.fetch_json("DELETE", path)
            time.sleep(0.5)

        def get_states() -> list[str]:
            snapshots = cluster.fetch_json("GET", "/_snapshot/backups/_all")["snapshots"]
            return [snapshot["state"] for snapshot in snapshots]

        poll_result(lambda: not get_states(), 15)
        check_promise(get_states(), [])

    def test_deleted_running_snapshot_is_not_listed_again(self) -> None:
        self.check_deletion(waits_for_completion=False)

    def test_deleted_complete_snapshot_is_not_listed_again(self) -> None:
        self.check_deletion(waits_for_completion=True)
