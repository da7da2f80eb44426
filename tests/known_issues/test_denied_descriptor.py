"""Deletions in a repository that refuses to return the descriptor of an earlier snapshot."""

from collections.abc import Callable

from cluster_harness import ClusterTest, encode_store_error, load_concurrent_tests
from expected_failure import check_promise

load_tests = load_concurrent_tests


class DeniedDescriptorTest(ClusterTest):
    def check_deletion(self, denied_substring: str) -> None:
        """GETs of the first snapshot's objects with `denied_substring` get 403, as archived objects do."""
        cluster, archived_paths = self.create_cluster(), set[str]()

        def deny_reads(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "GET" and path.removeprefix("/") in archived_paths:
                return encode_store_error(403, "InvalidObjectState")
            return forward_request()

        cluster.intercept_requests(deny_reads)
        cluster.start_nodes()
        for name in "shop", "other":
            cluster.create_index(name)
            cluster.write_rows(name, range(100))
        cluster.register_repository()
        cluster.create_snapshot("/_snapshot/backups/monday", "shop")
        monday_paths = set(cluster.store.list_objects("backups/snapshots/"))
        cluster.create_snapshot("/_snapshot/backups/tuesday", "other")
        archived_paths.update(path for path in monday_paths if denied_substring in path)
        status = cluster.send_request("DELETE", "/_snapshot/backups/tuesday").status
        check_promise((status, set(cluster.store.list_objects("backups/snapshots/"))), (200, monday_paths))

    def test_deletion_frees_its_files_beside_a_denied_descriptor(self) -> None:
        self.check_deletion("/descriptor-")

    def test_deletion_frees_its_files_beside_denied_files(self) -> None:
        self.check_deletion("/files/")
