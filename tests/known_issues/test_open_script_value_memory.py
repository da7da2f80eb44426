"""A lone aggregation whose script returns a long list for each row."""

from expected_failure import expect_failure
from test_read_memory import MemoryTestCase


class ScriptValueTest(MemoryTestCase):
    memory_mib = 2048

    @expect_failure
    def test_script_values_of_aggregation_fit_2_gib(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}] * 10_000)
        script = {"source": "params.values", "params": {"values": [1] * 65_536}}
        self.check_search({"size": 0, "aggs": {"total": {"sum": {"script": script}}}})
