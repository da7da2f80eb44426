"""The store loses the end of a log, and the only cache that proves it returns after the takeover."""

import time

from cluster_harness import MANUAL_FLUSH, ClusterTest, load_concurrent_tests, poll_result
from expected_failure import check_promise, expect_failure

load_tests = load_concurrent_tests

# An idle owner lists its log every 16 s.
REPORT_TIMEOUT_SECONDS = 25


class ReturningCacheTest(ClusterTest):
    def is_loss_reported(self, has_failover: bool) -> bool:
        """Node 0 has the only replica. With `has_failover`, node 1 takes the shard over before node 0 restarts."""
        cluster = self.start_cluster(MANUAL_FLUSH)
        store, directory = cluster.store, cluster.create_index("shop")
        if has_failover:
            cluster.start_node(1)
            cluster.wait_until_green()
        cluster.write_rows("shop", range(10))
        time.sleep(2)
        earlier_paths = store.list_objects(directory, "/wal/")
        cluster.write_rows("shop", range(10, 20))
        time.sleep(2)
        store.remove_objects(store.list_objects(directory, "/wal/").keys() - earlier_paths.keys())
        cluster.processes[0].kill()
        cluster.processes[0].wait()
        if has_failover:
            cluster.fetch_json("GET", "/shop/_count", node=1)
        cluster.start_node(0)
        timeout_seconds = REPORT_TIMEOUT_SECONDS if has_failover else 120
        return poll_result(lambda: f"{directory.split('/')[-2]}/0/wal" in cluster.get_reasons(), timeout_seconds)

    @expect_failure
    def test_cache_that_returns_after_a_takeover_reports_the_loss(self) -> None:
        check_promise(self.is_loss_reported(has_failover=True), True)

    def test_cache_that_returns_before_a_takeover_reports_the_loss(self) -> None:
        self.assertTrue(self.is_loss_reported(has_failover=False))
