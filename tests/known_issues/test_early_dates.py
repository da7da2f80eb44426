"""A search with a year number, beside a real time in the first 10 seconds of 1970."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase


class EarlyDateTest(SharedNodeTestCase):
    def count_recent_rows(self, other_day: str) -> tuple[int, int | None]:
        """Returns the status and the count."""
        self.create_index("shop", {"day": "date"}, [{"day": "2020-01-01"}, {"day": other_day}])
        response = self.node.send_request("POST", "/shop/_count", {"query": {"range": {"day": {"gte": 2019}}}})
        return response.status, response.body.get("count")

    def test_first_second_of_1970_refuses_no_search(self) -> None:
        check_promise(self.count_recent_rows("1970-01-01T00:00:01Z"), (200, 1))

    @expect_failure
    def test_second_that_resembles_a_year_refuses_no_search(self) -> None:
        check_promise(self.count_recent_rows("1970-01-01T00:00:02Z"), (200, 1))

    def test_later_time_refuses_no_search(self) -> None:
        self.assertEqual(self.count_recent_rows("1970-01-01T00:00:10Z"), (200, 1))
