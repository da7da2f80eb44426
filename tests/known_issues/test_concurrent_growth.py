"""A write in flight changes the row of a bulk of scripts, which their forecast cannot see."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, repeat_test, require_result
from expected_failure import check_promise
from servers import Json


class ConcurrentWriteTestCase(ClusterTest):
    def check_scripts(self, row: Json, patch: Json, script: str, delay_seconds: float = 1) -> None:
        """Sends a bulk with `script`, which appends to the history of `row`, while the store delays `patch`."""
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
        cluster.fetch_json("PUT", "/shop/_doc/0", row)
        is_holding.set()
        update, update_count = [{"update": {"_id": "0"}}, {"script": script}], 600
        with ThreadPoolExecutor(2) as pool:
            pool.submit(cluster.send_request, "POST", "/shop/_update/0", {"doc": patch})
            require_result(has_held.is_set, "a PUT of the log")
            time.sleep(delay_seconds)
            pool.submit(cluster.send_request, "POST", "/shop/_bulk", update * update_count)
            time.sleep(3)
            is_released.set()
        history = cluster.fetch_json("GET", "/shop/_source/0")["history"]
        check_promise(history.count("e") in (0, update_count), True)


class ConcurrentGrowthTest(ConcurrentWriteTestCase):
    @repeat_test
    def test_bulk_is_atomic_when_another_write_enlarges_its_row(self) -> None:
        self.check_scripts({"history": ""}, {"history": "h" * (1 << 20)}, "ctx._source.history += 'e'")

    @repeat_test
    def test_reservation_lasts_while_its_write_is_in_flight(self) -> None:
        """The bulk arrives after the lease of 3 s, which the gateway must have renewed."""
        self.check_scripts({"history": ""}, {"history": "h" * (1 << 20)}, "ctx._source.history += 'e'", 3.5)
