"""An aggregation's script runs on only as many rows at once as fill a batch of 131,072 values."""

from pathlib import Path

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase

ROW_COUNT = 4096


class ScriptRerunTest(SharedNodeTestCase):
    def read_cpu_ticks(self) -> int:
        return sum(map(int, Path(f"/proc/{self.node.process.pid}/stat").read_text().split()[13:15]))

    def measure_search(self, iteration_count: int, value_count: int) -> int:
        loop = f"double x = 0; for (int i = 0; i < {iteration_count}; i++) {{ x += doc['price'].value * i }}"
        script = {
            "source": f"{loop} return x >= 0 ? params.values : params.values",
            "params": {"values": [1] * value_count},
        }
        start_ticks = self.read_cpu_ticks()
        self.require_success("POST", "/shop/_search", {"size": 0, "aggs": {"total": {"sum": {"script": script}}}})
        return self.read_cpu_ticks() - start_ticks

    @expect_failure
    def test_cpu_time_is_that_of_the_runs_plus_that_of_the_values(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": price} for price in range(ROW_COUNT)])
        expected_ticks = self.measure_search(2000, 100) + self.measure_search(1, 4000)
        check_promise(self.measure_search(2000, 4000) < 1.4 * expected_ticks, True)
