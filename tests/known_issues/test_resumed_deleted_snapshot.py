"""A snapshot that one cluster deletes while the cluster that writes it restarts."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import (
    SETUP_TIMEOUT_SECONDS,
    Cluster,
    ClusterTest,
    load_concurrent_tests,
    require_result,
)
from expected_failure import check_promise

load_tests = load_concurrent_tests

SNAPSHOT_PATH = "/_snapshot/backups/monday"


class ResumedSnapshotTest(ClusterTest):
    def check_resumed_snapshot(self, delays_deletions: bool) -> None:
        has_copied_files, is_killed, is_deleting, may_delete = (self.create_event() for _ in range(4))

        def drop_first_descriptor(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/descriptor-" in path and not is_killed.is_set():
                has_copied_files.set()
                is_killed.wait()
                return b""
            return forward_request()

        def delay_deletion(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method in ("POST", "DELETE") and path.startswith("/backups"):
                is_deleting.set()
                if delays_deletions:
                    may_delete.wait()
            return forward_request()

        cluster = self.create_cluster()
        other = Cluster(cluster.store, name="other")
        for member, interceptor in (cluster, drop_first_descriptor), (other, delay_deletion):
            member.intercept_requests(interceptor)
            member.start_nodes()
            member.register_repository()
        cluster.create_index("shop")
        cluster.write_rows("shop", range(20))
        cluster.fetch_json("PUT", SNAPSHOT_PATH)
        require_result(has_copied_files.is_set, "the PUT of the descriptor")
        cluster.kill_nodes(removes_caches=False)
        is_killed.set()

        def get_state() -> str:
            response = cluster.send_request("GET", SNAPSHOT_PATH)
            if response.status == 404:
                return "ABSENT"
            return str(response.body["snapshots"][0]["state"]) if response.status == 200 else "IN_PROGRESS"

        with ThreadPoolExecutor(1) as executor:
            deletion = executor.submit(other.send_request, "DELETE", SNAPSHOT_PATH)
            try:
                require_result(is_deleting.is_set, "a deletion in the repository")
                if not delays_deletions:
                    deletion.result(SETUP_TIMEOUT_SECONDS)
                cluster.start_nodes()
                require_result(lambda: get_state() != "IN_PROGRESS", "the end of the snapshot")
            finally:
                may_delete.set()
            self.assertEqual(deletion.result().status, 200)

        # A snapshot that has failed or is absent keeps the promise.
        if get_state() == "SUCCESS":
            body = {"rename_pattern": ".+", "rename_replacement": "copy"}
            response = cluster.send_request("POST", f"{SNAPSHOT_PATH}/_restore?wait_for_completion=true", body)
            check_promise(response.status == 200 or response.body, True)
            check_promise(cluster.read_row_ids("copy"), set(range(20)))

    def test_snapshot_that_resumes_during_its_deletion_is_restorable_or_fails(self) -> None:
        self.check_resumed_snapshot(delays_deletions=True)

    def test_snapshot_that_resumes_after_its_deletion_is_restorable_or_fails(self) -> None:
        self.check_resumed_snapshot(delays_deletions=False)
