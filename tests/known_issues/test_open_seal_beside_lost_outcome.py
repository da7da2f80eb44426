"""The store loses the ends of two logs. One shard has flushed its part of the lost bulk, and keeps its replay point."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import (
    SETUP_TIMEOUT_SECONDS,
    ClusterTest,
    SetupError,
    load_concurrent_tests,
    poll_result,
    repeat_test,
    require_result,
)
from expected_failure import check_promise, expect_failure

load_tests = load_concurrent_tests

ROW_COUNT = 41
# The bulk's prepare, the segment that follows each batch within 0.5 s, and the one at the flush interval.
SURVIVING_SEGMENT_COUNT = 3


class SealBesideLostOutcomeTest(ClusterTest):
    def count_rows_after_repair(self, removes_caches: bool) -> int | None:
        """Follows the manual's repair. Returns None if the index does not serve."""
        cluster = self.create_cluster("--flush-interval=4s")
        is_log_released, is_killed = self.create_event(), self.create_event()
        store, held_paths = cluster.store, list[str]()

        def hold_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and any(substring in path for substring in held_paths):
                if path.endswith("/manifest"):
                    is_killed.wait(SETUP_TIMEOUT_SECONDS)
                    return b""
                is_log_released.wait(SETUP_TIMEOUT_SECONDS)
            return forward_request()

        cluster.intercept_requests(hold_puts)
        cluster.start_nodes()
        directory = cluster.create_index("shop", 2, {"properties": {"price": {"type": "long"}}})
        # This row is in shard 0, and starts its flush interval.
        cluster.write_rows("shop", [0])
        time.sleep(1)
        segment_count = len(store.list_objects(f"{directory}0/wal/")) + SURVIVING_SEGMENT_COUNT
        held_paths += [f"{directory}1/wal/", f"{directory}1/manifest"]
        with ThreadPoolExecutor() as executor:
            bulk = executor.submit(cluster.write_rows, "shop", range(40, 40 + ROW_COUNT - 1))
            poll_result(lambda: len(store.list_objects(f"{directory}0/wal/")) >= segment_count, 10, 0.02)
            surviving_paths = store.list_objects(directory, "/wal/").keys()
            is_log_released.set()
            bulk.result()
        require_result(lambda: b".pack" in store.get_object(f"{directory}0/manifest"), "a flush of shard 0")
        cluster.kill_nodes(removes_caches)
        held_paths.clear()
        is_killed.set()
        time.sleep(0.5)
        objects = store.remove_objects(store.list_objects(directory, "/wal/").keys() - surviving_paths)
        cluster.restart_nodes()
        cluster.wait_for_reason("repair-pending")
        if "it is the replay point" in (reasons := cluster.get_reasons()):
            raise SetupError(f"expected a replay point that has survived, found {reasons}")
        time.sleep(3)
        store.put_objects(objects)

        def confirm_repair() -> bool:
            for path in store.list_objects(directory, "repair-pending"):
                store.send_request("DELETE", path)
            return cluster.is_green() or "sealed" in cluster.get_reasons()

        poll_result(confirm_repair, 60, 1)
        row_ids = cluster.read_row_ids("shop", 15)
        return len(row_ids) if row_ids else None

    @expect_failure
    @repeat_test
    def test_flush_beyond_a_lost_outcome_keeps_a_log_repairable(self) -> None:
        check_promise(self.count_rows_after_repair(removes_caches=True), ROW_COUNT)

    @repeat_test
    def test_cache_keeps_a_log_repairable(self) -> None:
        self.assertEqual(self.count_rows_after_repair(removes_caches=False), ROW_COUNT)
