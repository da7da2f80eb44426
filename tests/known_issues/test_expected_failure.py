"""An expected failure is only that of the promise."""

import unittest

from expected_failure import check_promise, expect_failure


class ExpectedFailureTest(unittest.TestCase):
    def test_only_a_broken_promise_passes(self) -> None:
        expect_failure(lambda: check_promise(1, 2))()
        with self.assertRaisesRegex(AssertionError, "make it a regular test"):
            expect_failure(lambda: check_promise(1, 1))()
        with self.assertRaisesRegex(AssertionError, "set-up"):
            expect_failure(lambda: self.fail("set-up"))()
