"""Requests whose cost is out of proportion, or unknown before they are logged."""

import test_concurrent_growth
from cluster_harness import repeat_test
from expected_failure import expect_failure


class ConcurrentChangeTest(test_concurrent_growth.ConcurrentWriteTestCase):
    @expect_failure
    @repeat_test
    def test_bulk_is_atomic_when_a_small_write_makes_its_scripts_expensive(self) -> None:
        script = "if (ctx._source.is_open) { ctx._source.history += 'e' } else { ctx.op = 'noop' }"
        self.check_scripts({"history": "h" * (1 << 20), "is_open": False}, {"is_open": True}, script)
