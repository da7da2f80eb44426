"""Requests whose cost is out of proportion, or unknown before they are logged."""

import test_concurrent_growth
import test_write_limits
from cluster_harness import repeat_test
from expected_failure import check_promise, expect_failure


class ConcurrentChangeTest(test_concurrent_growth.ConcurrentWriteTestCase):
    @expect_failure
    @repeat_test
    def test_bulk_is_atomic_when_a_small_write_makes_its_scripts_expensive(self) -> None:
        script = "if (ctx._source.is_open) { ctx._source.history += 'e' } else { ctx.op = 'noop' }"
        self.check_scripts({"history": "h" * (1 << 20), "is_open": False}, {"is_open": True}, script)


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
