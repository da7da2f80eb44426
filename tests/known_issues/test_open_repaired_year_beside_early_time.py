"""A search with a year number, in a new index that has a year and a real time in the first 10 seconds of 1970."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase
from servers import Json

EARLY_TIME = "1970-01-01T00:00:02Z"


class EarlyTimeTest(SharedNodeTestCase):
    def check_count(self, rows: list[Json]) -> None:
        self.create_index("shop", {"day": "date"}, rows)
        response = self.node.send_request("POST", "/shop/_count", {"query": {"range": {"day": {"gte": 2019}}}})
        check_promise((response.status, response.body.get("count")), (200, 1))

    def test_year_and_early_time_in_two_rows_refuse_no_search(self) -> None:
        self.check_count([{"day": 2020}, {"day": EARLY_TIME}])

    @expect_failure
    def test_year_and_early_time_in_one_row_refuse_no_search(self) -> None:
        self.check_count([{"day": [2020, EARLY_TIME]}])
