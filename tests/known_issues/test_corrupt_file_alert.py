"""A table file is corrupt in the cluster's store, and intact in the cache of its only replica."""

import re
from collections.abc import Callable

from cluster_harness import ClusterTest, load_concurrent_tests, poll_result, require_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

REPORT_TIMEOUT_SECONDS = 20


class CorruptFileAlertTest(ClusterTest):
    def is_corruption_counted(self, takes_snapshot: bool) -> bool:
        """Either a snapshot into another bucket or a node without a cache reads the corrupt file."""
        cluster = self.create_cluster("--store-grace=3s")
        is_corrupt, read_paths = self.create_event(), []

        def record_read(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_corrupt.is_set() and method == "GET" and path.startswith("/freshdex/") and "/files/" in path:
                read_paths.append(path)
            return forward_request()

        def has_counted_corruption() -> bool:
            metrics = str(cluster.send_request("GET", "/metrics").body)
            return bool(re.search(r"^freshdex_corrupt_objects_total [1-9]", metrics, re.MULTILINE))

        cluster.intercept_requests(record_read)
        cluster.start_nodes()
        cluster.register_repository()
        directory = cluster.create_index("shop")
        cluster.write_rows("shop", range(100))
        cluster.fetch_json("POST", "/shop/_forcemerge")
        cluster.store.corrupt_objects(cluster.store.list_objects(directory, "/files/"))
        is_corrupt.set()
        if takes_snapshot:
            cluster.fetch_json("PUT", "/_snapshot/backups/monday")
        else:
            cluster.kill_nodes()
            cluster.restart_nodes()
        require_result(lambda: read_paths, "a GET of a table file")
        return poll_result(has_counted_corruption, REPORT_TIMEOUT_SECONDS)

    def test_corrupt_file_that_a_snapshot_reads_is_counted(self) -> None:
        check_promise(self.is_corruption_counted(takes_snapshot=True), True)

    def test_corrupt_file_that_a_replica_reads_is_counted(self) -> None:
        self.assertTrue(self.is_corruption_counted(takes_snapshot=False))
