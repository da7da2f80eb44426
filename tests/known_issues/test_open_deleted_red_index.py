"""A red index with a history keeps its red shards after its deletion. Health and `inspect` name them."""

from contextlib import suppress
from subprocess import TimeoutExpired

from cluster_harness import MANUAL_FLUSH, Cluster, ClusterTest
from expected_failure import check_promise, expect_failure

BATCH_COUNT = 8
DRAIN_TIMEOUT_SECONDS = 20
REASON_PATTERN = r"deleted index \[shop\]"


class DeletedRedIndexTest(ClusterTest):
    def delete_red_index(self) -> Cluster:
        cluster = self.create_cluster(MANUAL_FLUSH, "--store-grace=2s")
        cluster.start_nodes(2)
        directory = cluster.create_index("shop", 2, history_retention="1h")
        for _ in range(BATCH_COUNT):
            cluster.write_rows("shop", range(20))
        cluster.kill_nodes()
        cluster.store.remove_objects(list(cluster.store.list_objects(f"{directory}0/wal/"))[-7:-2])
        cluster.restart_nodes()
        cluster.wait_for_reason("repair-pending")
        cluster.fetch_json("DELETE", "/shop")
        cluster.wait_for_reason(REASON_PATTERN)
        return cluster

    def test_lost_log_is_reported_until_the_history_is_released(self) -> None:
        cluster = self.delete_red_index()
        self.assertEqual(cluster.run_command("inspect").returncode, 1)
        cluster.fetch_json("DELETE", "/_freshdex/history/shop")
        cluster.wait_until_green()
        self.assertEqual(cluster.run_command("inspect").returncode, 0)

    @expect_failure
    def test_nodes_drain(self) -> None:
        cluster = self.delete_red_index()
        for node in list(cluster.processes):
            process = cluster.processes[node]
            process.terminate()
            with suppress(TimeoutExpired):
                process.wait(DRAIN_TIMEOUT_SECONDS)
            check_promise(process.poll(), 0)
            cluster.start_node(node)
            cluster.wait_for_reason(REASON_PATTERN)
