"""The store loses the ends of an index's logs, although one shard has flushed its part of the lost bulks."""

import time

from cluster_harness import MANUAL_FLUSH, ClusterTest, create_bulk, load_concurrent_tests, poll_result, require_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

BULK_ROW_COUNT = 40
ROW_COUNT = 19 * BULK_ROW_COUNT
# The bulks write 1.4 MB to the shard of row 0, so only that shard flushes.
BLOB_BYTES = 80_000
MAPPINGS = {"properties": {"blob": {"type": "keyword", "index": False, "doc_values": False}}}


class FlushedSiblingTest(ClusterTest):
    def count_rows_after_repair(self, removes_caches: bool) -> int | None:
        """Follows the manual's repair. Returns None if the index stays red."""
        cluster = self.start_cluster(MANUAL_FLUSH, "--memtable-mib=1")
        store, directory = cluster.store, cluster.create_index("shop", 2, MAPPINGS)
        cluster.write_rows("shop", range(BULK_ROW_COUNT))
        # The next segment has the outcome of that bulk.
        time.sleep(2)
        earlier_paths = store.list_objects(directory, "/wal/")
        for first_id in range(BULK_ROW_COUNT, ROW_COUNT, BULK_ROW_COUNT):
            lines = create_bulk(range(first_id, first_id + BULK_ROW_COUNT), {})
            cluster.fetch_json("POST", "/shop/_bulk", lines + create_bulk([0], {"blob_bytes": BLOB_BYTES}))
        require_result(lambda: b".rows" in store.get_object(f"{directory}0/manifest"), "a flush of shard 0")
        time.sleep(1)
        cluster.kill_nodes(removes_caches)
        time.sleep(0.5)
        objects = store.remove_objects(store.list_objects(directory, "/wal/").keys() - earlier_paths.keys())
        cluster.restart_nodes()
        cluster.wait_for_reason("repair-pending")
        time.sleep(3)
        store.put_objects(objects)

        def confirm_repair() -> bool:
            for path in store.list_objects(directory, "repair-pending"):
                store.send_request("DELETE", path)
            return cluster.is_green() or "was sealed without" in cluster.get_reasons()

        poll_result(confirm_repair, 60, 1)
        return cluster.fetch_json("GET", "/shop/_count")["count"] if cluster.is_green() else None

    def test_flush_of_another_shard_keeps_a_log_repairable(self) -> None:
        check_promise(self.count_rows_after_repair(removes_caches=True), ROW_COUNT)

    def test_cache_keeps_a_log_repairable(self) -> None:
        self.assertEqual(self.count_rows_after_repair(removes_caches=False), ROW_COUNT)
