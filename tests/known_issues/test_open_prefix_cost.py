"""A phrase prefix of several words on a field with `index_prefixes`, when the prefix has many completions."""

from expected_failure import check_promise, expect_failure
from test_read_deadlines import CpuTimeTestCase

BULK_SIZE = 20_000


class PrefixCostTest(CpuTimeTestCase):
    def measure_search(self, row_count: int) -> float:
        """Returns the CPU time of a count of all rows, each of which has four completions."""
        name = f"shop-{row_count}"
        rows = [{"title": f"red sku{key} skx{key} sky{key} skz{key}"} for key in range(row_count)]
        self.create_index(name, {"title": {"type": "text", "index_prefixes": {}}})
        for first_id in range(0, row_count, BULK_SIZE):
            self.write_rows(name, rows[first_id : first_id + BULK_SIZE], first_id)
        self.require_success("POST", f"/{name}/_flush")
        start_seconds = self.wait_until_idle()
        self.require_success("POST", f"/{name}/_count", {"query": {"match_phrase_prefix": {"title": "red sk"}}})
        return self.measure_cpu_seconds() - start_seconds

    @expect_failure
    def test_time_is_linear_in_the_completion_count(self) -> None:
        check_promise(self.measure_search(160_000) < 2 * 8 * self.measure_search(20_000), True)
