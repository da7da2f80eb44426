"""A restore from a repository, in a cluster of which one node has no cache space for a restored shard."""

from cluster_harness import Cluster, ClusterTest, load_concurrent_tests
from expected_failure import check_promise

load_tests = load_concurrent_tests

ROW_COUNT = 1000
# The two shards have about 20 MiB each.
BLOB_BYTES = 80_000
LARGE_CACHE_MIB = 256
RECOVERY_TIMEOUT_SECONDS = 40


class RestoreOnSmallCacheTest(ClusterTest):
    def restore_rows(self, second_cache_mib: int) -> set[int] | None:
        """Returns the ids in the restored index. The cache of node 0 has the space for both shards."""
        self.require_mounts()
        source = self.start_cluster()
        source.create_index("shop", 2, {"dynamic": False})
        for first_id in range(0, ROW_COUNT, 100):
            source.write_rows("shop", range(first_id, first_id + 100), blob_bytes=BLOB_BYTES)
        source.register_repository()
        source.create_snapshot()
        source.kill_nodes()

        cluster = Cluster(source.store, name="recovery")
        for node, cache_mib in enumerate([LARGE_CACHE_MIB, second_cache_mib]):
            cluster.cache_mib = cache_mib
            cluster.start_node(node)
        cluster.wait_until_green()
        cluster.register_repository()
        cluster.fetch_json("POST", "/_snapshot/backups/monday/_restore")
        return cluster.read_row_ids("shop", RECOVERY_TIMEOUT_SECONDS)

    def test_restored_shard_moves_to_a_node_with_space(self) -> None:
        check_promise(self.restore_rows(second_cache_mib=16) == set(range(ROW_COUNT)), True)

    def test_restore_succeeds_with_space_on_both_nodes(self) -> None:
        self.assertEqual(self.restore_rows(second_cache_mib=LARGE_CACHE_MIB), set(range(ROW_COUNT)))
