"""Outages that do not end."""

from cluster_harness import (
    Cluster,
    ClusterTest,
    create_bulk,
    load_concurrent_tests,
    poll_result,
)
from expected_failure import check_promise

load_tests = load_concurrent_tests

ROW_BYTES = 50_000


def send_bulk(cluster: Cluster, row_ids: range, **fields: int) -> bool:
    """Returns whether every row was acknowledged."""
    response = cluster.send_request("POST", "/shop/_bulk", create_bulk(row_ids, fields), timeout_seconds=15)
    return response.status == 200 and not response.body["errors"]


class FullCacheTest(ClusterTest):
    def start_nodes(self, *cache_sizes_mib: int) -> Cluster:
        self.require_mounts()
        cluster = self.create_cluster()
        for node, cluster.cache_mib in enumerate(cache_sizes_mib):
            cluster.start_node(node)
        cluster.wait_until_green()
        cluster.create_index("shop", 3, {"dynamic": False}, number_of_replicas=1)
        cluster.wait_until_green()
        return cluster

    def test_standby_that_outgrows_a_small_cache_moves(self) -> None:
        """Each shard grows to 35 MiB."""
        cluster = self.start_nodes(600, 600, 50)
        for first_id in range(0, 4200, 100):
            cluster.write_rows("shop", range(first_id, first_id + 100), blob_bytes=ROW_BYTES)
            if first_id % 600 == 500:
                cluster.fetch_json("POST", "/shop/_flush")

        def is_green_for_ten_seconds() -> bool:
            return not poll_result(lambda: not cluster.is_green(), 10, 1)

        check_promise(poll_result(is_green_for_ten_seconds, 300, 1), True)

    def test_added_node_ends_the_refusals_of_full_caches(self) -> None:
        cluster, row_count = self.start_nodes(60, 60, 60), 0

        def write_new_rows() -> bool:
            return send_bulk(cluster, range(row_count, row_count + 100), blob_bytes=ROW_BYTES)

        while poll_result(write_new_rows, 20, 1):
            row_count += 100
        cluster.cache_mib = 900
        cluster.start_node(3)
        check_promise(poll_result(write_new_rows, 300, 2), True)
