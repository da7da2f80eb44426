"""Requests whose cost is out of proportion, or unknown before they are logged."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import test_write_limits
from cluster_harness import ClusterTest, repeat_test, require_result
from expected_failure import check_promise, expect_failure


class ConcurrentGrowthTest(ClusterTest):
    @expect_failure
    @repeat_test
    def test_bulk_is_atomic_when_another_write_enlarges_its_row(self) -> None:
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
        cluster.fetch_json("PUT", "/shop/_doc/0", {"history": ""})
        is_holding.set()
        update, update_count = [{"update": {"_id": "0"}}, {"script": "ctx._source.history += 'e'"}], 600
        with ThreadPoolExecutor(2) as pool:
            pool.submit(cluster.send_request, "PUT", "/shop/_doc/0", {"history": "h" * (1 << 20)})
            require_result(has_held.is_set, "a PUT of the log")
            time.sleep(1)
            pool.submit(cluster.send_request, "POST", "/shop/_bulk", update * update_count)
            time.sleep(3)
            is_released.set()
        history = cluster.fetch_json("GET", "/shop/_source/0")["history"]
        check_promise(history.count("e") in (0, update_count), True)


class CpuTimeTest(test_write_limits.CpuTimeTestCase):
    @expect_failure
    def test_failing_script_runs_once_per_row(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        source = (
            "long sum = doc.price.value; for (int i = 0; i < 200000; i++) { sum += i } return sum / params.divisor > 0"
        )
        ticks = []
        for divisor, status in [(1, 200), (0, 400)]:
            body = {"query": {"script": {"script": {"source": source, "params": {"divisor": divisor}}}}}
            ticks.append(sum(self.measure_request("/shop/_search", body, status).total() for _ in range(5)))
        check_promise(ticks[1] < 2 * ticks[0], True)
