"""Snapshots and deletions in a repository in which an earlier snapshot has unreadable objects."""

from collections.abc import Callable

from cluster_harness import Cluster, ClusterTest, encode_store_error, load_concurrent_tests
from expected_failure import check_promise

load_tests = load_concurrent_tests


def list_repository_paths(cluster: Cluster) -> set[str]:
    return set(cluster.store.list_objects("backups/snapshots/"))


class DamagedRepositoryTest(ClusterTest):
    def test_snapshot_copies_the_files_again_that_the_repository_denies(self) -> None:
        """The store answers like that for objects that a lifecycle rule has archived."""
        cluster, archived_paths = self.create_cluster(), set[str]()

        def deny_reads(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "GET" and path.removeprefix("/") in archived_paths:
                return encode_store_error(403, "InvalidObjectState")
            return forward_request()

        cluster.intercept_requests(deny_reads)
        cluster.start_nodes()
        cluster.create_index("shop", 2)
        cluster.write_rows("shop", range(100))
        cluster.fetch_json("POST", "/shop/_forcemerge")
        cluster.register_repository()
        cluster.create_snapshot()
        archived_paths.update(cluster.store.list_objects("backups/", "/files/"))
        response = cluster.send_request("PUT", "/_snapshot/backups/tuesday?wait_for_completion=true", {}, 0, 90)
        check_promise(response.status == 200 and response.body["snapshot"]["state"], "SUCCESS")
        cluster.restore_snapshot("/_snapshot/backups/tuesday")
        check_promise(cluster.read_row_ids("copy"), set(range(100)))

    def test_lost_descriptor_blocks_no_deletion_and_keeps_its_files(self) -> None:
        """`tuesday` loses its descriptor. It has the files of `monday`, and none of `other`."""
        cluster = self.start_cluster()
        for name in "shop", "other":
            cluster.create_index(name)
            cluster.write_rows(name, range(100))
            cluster.fetch_json("POST", f"/{name}/_forcemerge")
        cluster.register_repository()
        cluster.create_snapshot("/_snapshot/backups/monday", "shop")
        monday_paths = list_repository_paths(cluster)
        cluster.create_snapshot("/_snapshot/backups/tuesday", "shop")
        shop_paths = list_repository_paths(cluster)
        cluster.create_snapshot("/_snapshot/backups/other", "other")
        descriptors = cluster.store.remove_objects(path for path in shop_paths - monday_paths if "/descriptor-" in path)

        check_promise(cluster.send_request("DELETE", "/_snapshot/backups/monday,other").status, 200)
        check_promise(list_repository_paths(cluster) - shop_paths, set())
        cluster.store.put_objects(descriptors)
        cluster.restore_snapshot("/_snapshot/backups/tuesday")
        check_promise(cluster.read_row_ids("copy"), set(range(100)))
