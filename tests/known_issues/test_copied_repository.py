"""A repository that an operator has copied to another location, so that both have snapshots with the same ids."""

from cluster_harness import Cluster, ClusterTest, load_concurrent_tests
from expected_failure import check_promise

load_tests = load_concurrent_tests


def register_location(cluster: Cluster, name: str) -> None:
    cluster.fetch_json(
        "PUT", f"/_snapshot/{name}", {"type": "s3", "settings": {"bucket": "backups", "base_path": name}}
    )


class CopiedRepositoryTest(ClusterTest):
    def start_with_copy(self) -> Cluster:
        """The repositories `old` and `new` both have the snapshot `monday`."""
        cluster = self.start_cluster()
        store = cluster.store
        cluster.create_index("shop")
        cluster.write_rows("shop", range(10))
        register_location(cluster, "old")
        cluster.create_snapshot("/_snapshot/old/monday")
        paths = store.list_objects("backups/old/")
        store.put_objects((path.replace("/old/", "/new/", 1), store.get_object(path)) for path in paths)
        register_location(cluster, "new")
        cluster.fetch_json("GET", "/_snapshot/new/monday")
        return cluster

    def test_deletion_in_one_repository_keeps_the_snapshot_in_its_copy(self) -> None:
        """The second snapshot starts within the 30 s for which the deletion is pending."""
        cluster = self.start_with_copy()
        cluster.fetch_json("DELETE", "/_snapshot/old/monday")
        cluster.create_snapshot("/_snapshot/new/tuesday")
        snapshots = cluster.fetch_json("GET", "/_snapshot/new/_all")["snapshots"]
        check_promise(sorted(snapshot["snapshot"] for snapshot in snapshots), ["monday", "tuesday"])

    def test_deletion_in_one_repository_allows_a_restore_from_its_copy(self) -> None:
        cluster = self.start_with_copy()
        cluster.fetch_json("DELETE", "/_snapshot/old/monday")
        check_promise(cluster.restore_snapshot("/_snapshot/new/monday").status, 200)
        check_promise(cluster.read_row_ids("copy"), set(range(10)))
