"""The alert's counter and `_cat` show a shard that a corrupt object keeps from opening."""

import re
import time

from cluster_harness import (
    MANUAL_FLUSH,
    Cluster,
    ClusterTest,
    load_concurrent_tests,
    poll_result,
    require_result,
)
from expected_failure import check_promise

load_tests = load_concurrent_tests


class CorruptObjectTest(ClusterTest):
    def restart_with_corrupt_manifest(self) -> Cluster:
        cluster = self.start_cluster()
        directory = cluster.create_index("shop")
        cluster.write_rows("shop", range(10))
        cluster.fetch_json("POST", "/shop/_flush")
        cluster.kill_nodes()
        cluster.store.corrupt_objects(cluster.store.list_objects(directory, "/manifest"))
        cluster.restart_nodes()
        cluster.wait_for_reason("corrupt")
        time.sleep(10)
        return cluster

    def test_corrupt_manifest_counts_as_a_corrupt_object(self) -> None:
        metrics = self.restart_with_corrupt_manifest().fetch_json("GET", "/metrics")
        [count] = re.findall(r"^freshdex_corrupt_objects_total (\d+)", metrics, re.MULTILINE)
        check_promise(int(count) > 0, True)

    def test_shard_that_cannot_open_is_not_listed_as_started(self) -> None:
        cluster = self.restart_with_corrupt_manifest()

        def is_started() -> bool:
            return any(row["state"] == "STARTED" for row in cluster.fetch_json("GET", "/_cat/shards?format=json"))

        check_promise(poll_result(is_started, 30), False)

    def test_corrupt_log_is_counted_and_hides_the_row_count(self) -> None:
        cluster = self.start_cluster(MANUAL_FLUSH)
        directory = cluster.create_index("shop")
        for row_id in range(8):
            cluster.write_rows("shop", [row_id])
        cluster.kill_nodes()
        cluster.store.corrupt_objects(sorted(cluster.store.list_objects(directory, "/wal/"))[-6:-2])
        cluster.restart_nodes()
        cluster.wait_for_reason("corrupt")
        metrics = cluster.fetch_json("GET", "/metrics")
        self.assertRegex(metrics, r"(?m)^freshdex_corrupt_objects_total [1-9]")

        def list_shards() -> list[tuple[str, str]]:
            return [(row["state"], row["docs"]) for row in cluster.fetch_json("GET", "/_cat/shards?format=json")]

        require_result(lambda: list_shards() == [("UNASSIGNED", "")], "an unassigned shard without a row count")
