"""Equal dates from before and after an upgrade to cluster version 5 are indexed alike."""

from cluster_harness import Cluster, ClusterTest, get_release_binary, load_concurrent_tests, require_result
from servers import Json

load_tests = load_concurrent_tests


def count_rows(cluster: Cluster, query: Json) -> int:
    return int(cluster.fetch_json("POST", "/shop/_count", {"query": query})["count"])


class UpgradedDateTest(ClusterTest):
    def write_equal_rows(self, options: Json, day: str) -> Cluster:
        """Row 0 precedes the upgrade, and row 1 follows it."""
        cluster = self.create_cluster()
        cluster.binary = get_release_binary()
        cluster.start_nodes()
        cluster.create_index("shop", mappings={"properties": {"day": {"type": "date", **options}}})
        cluster.write_rows("shop", [0], day=day)
        cluster.kill_nodes()
        cluster.restart_nodes()
        cluster.wait_until_green()
        require_result(lambda: cluster.fetch_json("GET", "/_freshdex/shards")["cluster_version"] == 5, "version 5")
        cluster.write_rows("shop", [1], day=day)
        return cluster

    def test_year_that_was_read_as_milliseconds_matches(self) -> None:
        cluster = self.write_equal_rows({"format": "date||epoch_millis"}, "2024")
        require_result(lambda: count_rows(cluster, {"term": {"day": "2024"}}) == 2, "both rows")

    def test_year_that_was_read_as_seconds_matches(self) -> None:
        cluster = self.write_equal_rows({"format": "date||epoch_second"}, "2024")
        require_result(lambda: count_rows(cluster, {"term": {"day": "2024"}}) == 2, "both rows")

    def test_single_digits_are_ignored_in_both_rows_or_in_neither(self) -> None:
        cluster = self.write_equal_rows({"format": "date_optional_time", "ignore_malformed": True}, "2024-2-9")
        self.assertIn(count_rows(cluster, {"exists": {"field": "day"}}), [0, 2])
