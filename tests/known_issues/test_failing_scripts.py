"""The cost of a search whose script fails."""

import test_write_limits


class CpuTimeTest(test_write_limits.CpuTimeTestCase):
    def test_failing_script_runs_once_per_row(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}])
        source = (
            "long sum = doc.price.value; for (int i = 0; i < 200000; i++) { sum += i } return sum / params.divisor > 0"
        )
        ticks = []
        for divisor, status in [(1, 200), (0, 400)]:
            body = {"query": {"script": {"script": {"source": source, "params": {"divisor": divisor}}}}}
            ticks.append(sum(self.measure_request("/shop/_search", body, status).total() for _ in range(5)))
        self.assertLess(ticks[1], 2 * ticks[0])
