"""Deleted data that stays in the store beyond its deadline in docs/deleted-data.md."""

import time

from cluster_harness import Cluster, ClusterTest, load_concurrent_tests, poll_result, repeat_test, require_result
from expected_failure import check_promise, expect_failure

load_tests = load_concurrent_tests

SECRET = "jane.doe.5be1c0de@example.com"
MAPPINGS = {"properties": {"email": {"type": "keyword"}, "price": {"type": "long"}}}
# With this many replicas on a node, an idle shard collects its garbage every 6 to 13 minutes.
IDLE_SHARD_COUNT = 400


def check_secret_is_erased(cluster: Cluster, directory: str, timeout_seconds: float, substring: str = "") -> None:
    poll_result(lambda: not cluster.store.find_text(SECRET, directory, substring), timeout_seconds, 5)
    check_promise(cluster.store.find_text(SECRET, directory, substring), [])


def store_secret(cluster: Cluster, **settings: str) -> str:
    """Creates the index `people`, whose row 0 has SECRET in a table file, and returns its directory."""
    directory = cluster.create_index("people", 1, MAPPINGS, **settings)
    cluster.write_rows("people", range(1, 100), email="other")
    cluster.write_rows("people", [0], email=SECRET)
    cluster.fetch_json("POST", "/people/_forcemerge")
    require_result(lambda: cluster.store.find_text(SECRET, directory, "/files/"), "a table file with the value")
    return directory


class DeletedDataTest(ClusterTest):
    def start_node_with_idle_shards(self) -> Cluster:
        cluster = self.start_cluster()
        cluster.create_index("idle", IDLE_SHARD_COUNT)
        cluster.wait_until_green()
        return cluster

    @expect_failure
    @repeat_test
    def test_deleted_rows_leave_a_shared_log_on_a_node_with_many_replicas(self) -> None:
        """Shard 0, whose owner collects the shared logs, gets no write. The deadline is the flush interval and 20 s."""
        cluster = self.start_node_with_idle_shards()
        cluster.create_index("probe", 6, MAPPINGS)
        directory = cluster.create_index("people", 6, MAPPINGS)
        cluster.write_rows("probe", range(100))
        export = cluster.fetch_json("POST", "/_freshdex/export/probe")
        first_shard_rows = cluster.fetch_json("GET", f"/_freshdex/export/{export['cursors'][0]}")
        row_ids = [row_id for row_id in range(100) if f'"_id":"{row_id}"' not in first_shard_rows]
        # A new owner flushes once within the flush interval.
        time.sleep(20)

        def write_to_shared_log() -> list[str]:
            for _ in range(20):
                cluster.write_rows("people", row_ids, email=SECRET)
            return cluster.store.find_text(SECRET, directory, "/shared/")

        require_result(write_to_shared_log, "a shared log with the value")
        cluster.fetch_json("POST", "/people/_bulk", [{"delete": {"_id": str(row_id)}} for row_id in row_ids])
        check_secret_is_erased(cluster, directory, 60, "/wal/")

    @expect_failure
    @repeat_test
    def test_deleted_clone_releases_a_purged_value_on_a_node_with_many_replicas(self) -> None:
        cluster = self.start_node_with_idle_shards()
        directory = store_secret(cluster)
        cluster.fetch_json("POST", "/_freshdex/merges/pause")
        cluster.fetch_json("POST", "/people/_clone/copy")
        cluster.write_rows("people", [0], email="erased")
        cluster.purge_index("people")
        time.sleep(20)
        cluster.fetch_json("DELETE", "/copy")
        check_secret_is_erased(cluster, directory, 130)

    @expect_failure
    def test_purge_after_a_split_removes_the_row_while_merges_are_paused(self) -> None:
        cluster = self.start_cluster()
        store_secret(cluster)
        cluster.fetch_json("POST", "/_freshdex/merges/pause")
        cluster.fetch_json("PUT", "/people/_settings", {"number_of_shards": 2})
        cluster.fetch_json("DELETE", "/people/_doc/0")
        cluster.purge_index("people")
        check_secret_is_erased(cluster, cluster.directory, 60)

    @expect_failure
    def test_later_write_does_not_extend_the_history_of_a_purged_value(self) -> None:
        """The deadline is the retention, a 64th of it and two minutes, so only a longer retention shows the bug."""
        cluster, retention_seconds = self.start_cluster(), 180
        directory = store_secret(cluster, history_retention=f"{retention_seconds}s")
        cluster.write_rows("people", [0], email="erased")
        cluster.purge_index("people")
        deadline = time.monotonic() + retention_seconds * 65 / 64 + 120
        time.sleep(retention_seconds - 25)
        cluster.write_rows("people", [100], email="new")
        check_secret_is_erased(cluster, directory, deadline - time.monotonic())
