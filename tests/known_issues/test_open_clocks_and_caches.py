"""Full caches with a standby."""

from cluster_harness import (
    ClusterTest,
    load_concurrent_tests,
)
from expected_failure import check_promise
from test_open_rebuilds_and_disks import check_deletes_on_full_cache, send_bulk

load_tests = load_concurrent_tests


class FullCacheTest(ClusterTest):
    def check_deletes_after_bulk(self, node_count: int, row_count: int) -> None:
        """Each cache has 40 MiB, of which the first 1,000 rows take 24 MiB."""
        self.require_mounts()
        cluster = self.create_cluster()
        cluster.cache_mib = 40
        cluster.start_nodes(node_count)
        cluster.create_index("shop", 1, {"dynamic": False}, number_of_replicas=node_count - 1)
        cluster.wait_until_green()
        for first_id in range(0, 1000, 40):
            cluster.write_rows("shop", range(first_id, first_id + 40), blob_bytes=50_000)
        cluster.fetch_json("POST", "/shop/_flush")
        check_promise(send_bulk(cluster, range(1000, 1000 + row_count)), False)
        check_deletes_on_full_cache(cluster)

    def test_deletes_succeed_after_a_bulk_that_exceeds_the_free_space_of_owner_and_standby(self) -> None:
        self.check_deletes_after_bulk(2, 700)
