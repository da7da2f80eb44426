"""A bulk in flight enlarges many rows, each of which a second bulk changes fewer than 16 times."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, repeat_test, require_result
from expected_failure import check_promise
from servers import Json

ROW_COUNT = 40


def create_replacements(history: str) -> list[Json]:
    return [line for key in range(ROW_COUNT) for line in ({"index": {"_id": key}}, {"history": history})]


class GrowthOfManyRowsTest(ClusterTest):
    def check_scripts(self, script_count: int) -> None:
        """Sends `script_count` scripts per row while the store delays a bulk that sets each row to 1 MiB."""
        cluster = self.create_cluster()
        cluster.memory_mib = 1024
        is_holding, has_held, is_released = self.create_event(), self.create_event(), self.create_event()

        def hold_log_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/wal/" in path and is_holding.is_set():
                has_held.set()
                is_released.wait(60)
            return forward_request()

        cluster.intercept_requests(hold_log_puts)
        cluster.start_nodes()
        cluster.create_index("shop", 1, {"dynamic": False})
        cluster.fetch_json("POST", "/shop/_bulk", create_replacements(""))
        script = {"script": "ctx._source.history += 'e'"}
        updates = [line for key in range(ROW_COUNT) for line in ({"update": {"_id": key}}, script)]
        is_holding.set()
        with ThreadPoolExecutor(2) as pool:
            pool.submit(cluster.send_request, "POST", "/shop/_bulk", create_replacements("h" * (1 << 20)))
            require_result(has_held.is_set, "a PUT of the log")
            time.sleep(1)
            pool.submit(cluster.send_request, "POST", "/shop/_bulk", updates * script_count)
            time.sleep(2)
            is_released.set()
        rows = [cluster.fetch_json("GET", f"/shop/_source/{key}") for key in range(ROW_COUNT)]
        check_promise({row["history"].count("e") for row in rows} in ({0}, {script_count}), True)

    @repeat_test
    def test_bulk_with_16_scripts_per_row_is_atomic(self) -> None:
        self.check_scripts(16)

    @repeat_test
    def test_bulk_with_15_scripts_per_row_is_atomic(self) -> None:
        self.check_scripts(15)
