"""Year numbers in a `date` field that release 0.3.0 has rebuilt."""

from cluster_harness import ClusterTest, get_release_binary, poll_result, require_result
from expected_failure import check_promise

ROW_COUNT = 10
REPAIR_TIMEOUT_SECONDS = 120


class RebuildYearTest(ClusterTest):
    def count_rows_after_upgrade(self, writes_after_rebuild: bool, timeout_seconds: float) -> int:
        """Returns how many rows match their year after the repair, or after `timeout_seconds`."""
        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_nodes()
        cluster.create_index("shop", 1, {"properties": {"day": {"type": "long"}}})
        cluster.write_rows("shop", range(ROW_COUNT), day=2020)
        cluster.fetch_json("POST", "/_freshdex/rebuild/shop", {"mappings": {"properties": {"day": {"type": "date"}}}})
        if writes_after_rebuild:
            cluster.write_rows("shop", [0], day=2020)
        cluster.processes[0].terminate()
        cluster.processes[0].wait()
        cluster.restart_nodes()
        require_result(lambda: cluster.fetch_json("GET", "/_freshdex/shards")["cluster_version"] == 5, "version 5")

        def count_rows() -> int:
            return int(cluster.fetch_json("POST", "/shop/_count", {"query": {"term": {"day": "2020"}}})["count"])

        poll_result(lambda: count_rows() == ROW_COUNT, timeout_seconds)
        return count_rows()

    def test_upgrade_repairs_the_years_of_a_shard_without_a_write_since_its_rebuild(self) -> None:
        check_promise(self.count_rows_after_upgrade(False, REPAIR_TIMEOUT_SECONDS), ROW_COUNT)

    def test_upgrade_repairs_the_years_of_a_shard_with_a_write_since_its_rebuild(self) -> None:
        self.assertEqual(self.count_rows_after_upgrade(True, REPAIR_TIMEOUT_SECONDS), ROW_COUNT)
