"""Snapshots, restores and deletions of snapshots end, also if their repository fails."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import (
    NO_RESPONSE,
    Cluster,
    ClusterTest,
    Interceptor,
    encode_store_error,
    load_concurrent_tests,
    poll_result,
    repeat_test,
    require_result,
)
from expected_failure import check_promise

load_tests = load_concurrent_tests

SNAPSHOT_PATH = "/_snapshot/backups/monday"
# A snapshot fails once its attempts have failed for two minutes.
FAILURE_TIMEOUT_SECONDS = 150


def is_table_file(path: str) -> bool:
    return path.startswith("/backups/snapshots/") and "/descriptor-" not in path


class SnapshotJobTest(ClusterTest):
    def start_source(self, history_retention: str = "0") -> Cluster:
        """`self.intercept_request` gets the requests to the repository's bucket."""
        self.intercept_request: Interceptor = lambda _method, _path, forward_request: forward_request()

        def route_request(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            is_repository = path.startswith("/backups")
            return self.intercept_request(method, path, forward_request) if is_repository else forward_request()

        cluster = self.create_cluster()
        cluster.intercept_requests(route_request)
        cluster.start_nodes()
        self.directory = cluster.create_index("shop", history_retention=history_retention)
        cluster.write_rows("shop", range(100))
        cluster.register_repository()
        return cluster

    def deny_methods(self, *methods: str) -> None:
        denial = encode_store_error(403, "AccessDenied")
        self.intercept_request = lambda method, _, forward_request: denial if method in methods else forward_request()

    def test_snapshot_fails_if_the_repository_denies_puts(self) -> None:
        cluster = self.start_source()
        self.deny_methods("PUT")
        cluster.fetch_json("PUT", SNAPSHOT_PATH)

        def get_state() -> str:
            return str(cluster.fetch_json("GET", SNAPSHOT_PATH)["snapshots"][0]["state"])

        poll_result(lambda: get_state() == "FAILED", FAILURE_TIMEOUT_SECONDS, 2)
        check_promise(get_state(), "FAILED")

    def test_deletion_returns_if_the_repository_denies_deletions(self) -> None:
        cluster = self.start_source()
        cluster.create_snapshot()
        self.deny_methods("POST", "DELETE")
        check_promise(cluster.send_request("DELETE", SNAPSHOT_PATH).status != NO_RESPONSE, True)

    def test_snapshot_whose_bucket_is_lost_releases_its_files(self) -> None:
        cluster, is_lost = self.start_source(), self.create_event()

        def lose_bucket(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and is_table_file(path):
                is_lost.set()
            return encode_store_error(404, "NoSuchBucket") if is_lost.is_set() else forward_request()

        self.intercept_request = lose_bucket
        cluster.fetch_json("PUT", SNAPSHOT_PATH)
        require_result(is_lost.is_set, "the start of the copy")
        cluster.fetch_json("DELETE", "/shop")

        def release_files() -> bool:
            for path in SNAPSHOT_PATH, "/_snapshot/backups":
                cluster.send_request("DELETE", path, timeout_seconds=30)
            return not cluster.store.list_objects(self.directory, "/files/")

        check_promise(poll_result(release_files, FAILURE_TIMEOUT_SECONDS, 2), True)

    @repeat_test
    def test_restore_and_deletion_of_its_snapshot_do_not_both_succeed(self) -> None:
        """The deletion runs while the restore waits for the store's response with the snapshot's descriptor."""
        cluster, is_read, is_deleted = self.start_source(), self.create_event(), self.create_event()
        cluster.create_snapshot()

        def delay_descriptor(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            response = forward_request()
            if method == "GET" and "/descriptor-" in path and not is_deleted.is_set():
                is_read.set()
                is_deleted.wait(15)
            return response

        self.intercept_request = delay_descriptor
        with ThreadPoolExecutor() as executor:
            restore = executor.submit(cluster.restore_snapshot)
            require_result(is_read.is_set, "a GET of the descriptor")
            cluster.send_request("DELETE", SNAPSHOT_PATH)
            is_deleted.set()
        if restore.result().status == 200:
            check_promise(cluster.read_row_ids("copy", 45), set(range(100)))

    def test_deletion_of_an_index_with_a_history_cancels_its_restore(self) -> None:
        cluster, is_copying = self.start_source(history_retention="35d"), self.create_event()
        cluster.create_snapshot()

        def refuse_table_files(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "GET" and is_table_file(path):
                is_copying.set()
                return encode_store_error(503, "SlowDown")
            return forward_request()

        self.intercept_request = refuse_table_files
        self.assertEqual(cluster.restore_snapshot().status, 200)
        require_result(is_copying.is_set, "the start of the copy")
        cluster.fetch_json("DELETE", "/copy")
        check_promise(poll_result(lambda: cluster.send_request("DELETE", SNAPSHOT_PATH).status == 200, 45, 2), True)

    @repeat_test
    def test_deleted_running_snapshot_leaves_no_file(self) -> None:
        """A PUT of the copy reaches the store after the deletion has returned."""
        cluster, is_copying, is_deleted = self.start_source(), self.create_event(), self.create_event()

        def delay_table_files(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and is_table_file(path):
                is_copying.set()
                is_deleted.wait(30)
            return forward_request()

        self.intercept_request = delay_table_files
        cluster.fetch_json("PUT", SNAPSHOT_PATH)
        require_result(is_copying.is_set, "the start of the copy")
        cluster.fetch_json("DELETE", SNAPSHOT_PATH)
        is_deleted.set()
        poll_result(lambda: cluster.store.list_objects("backups/snapshots/"), 10)
        poll_result(lambda: not cluster.store.list_objects("backups/snapshots/"), 130, 2)
        check_promise(cluster.store.list_objects("backups/snapshots/"), {})

    def test_flush_and_snapshot_end_if_the_manifest_is_missing(self) -> None:
        cluster = self.start_source()
        cluster.store.remove_objects([f"{self.directory}0/manifest"])
        cluster.fetch_json("PUT", SNAPSHOT_PATH)
        cluster.write_rows("shop", [100])
        check_promise(cluster.send_request("POST", "/shop/_flush", timeout_seconds=60).status, 429)

        def has_failed() -> bool:
            return "manifest is missing" in cluster.fetch_json("GET", SNAPSHOT_PATH)["snapshots"][0].get("reason", "")

        check_promise(poll_result(has_failed, FAILURE_TIMEOUT_SECONDS + 30), True)
