"""Clusters with different lists of `--store-endpoint` that share a repository."""

from cluster_harness import HOST, Cluster, ClusterTest, Store, load_concurrent_tests
from expected_failure import check_promise

load_tests = load_concurrent_tests


class RepositoryEndpointsTest(ClusterTest):
    def check_deletion_by_another_cluster(self, has_second_endpoint: bool) -> None:
        cluster = self.start_cluster()
        other = Cluster(cluster.store, name="other")
        if has_second_endpoint:
            other.flags = [f"--store-endpoint=http://{HOST}:{Store(cluster.store.resources, ()).port}"]
        other.start_nodes()
        other.register_repository()
        cluster.register_repository()
        # Each object is deleted with a probability of one half.
        cluster.create_index("shop", 16)
        cluster.write_rows("shop", range(200))
        cluster.create_snapshot()
        paths = set(cluster.store.list_objects("backups/snapshots/"))

        other.create_index("orders")
        other.write_rows("orders", range(5))
        # A refusal of either request keeps the promise.
        other.send_request("PUT", "/_snapshot/backups/orders?wait_for_completion=true")
        other.send_request("DELETE", "/_snapshot/backups/orders")
        check_promise(paths - set(cluster.store.list_objects("backups/snapshots/")), set())
        check_promise(cluster.restore_snapshot().status, 200)
        check_promise(cluster.read_row_ids("copy"), set(range(200)))

    def test_cluster_with_another_endpoint_list_deletes_no_foreign_object(self) -> None:
        self.check_deletion_by_another_cluster(has_second_endpoint=True)

    def test_cluster_with_the_same_endpoint_list_deletes_no_foreign_object(self) -> None:
        self.check_deletion_by_another_cluster(has_second_endpoint=False)
