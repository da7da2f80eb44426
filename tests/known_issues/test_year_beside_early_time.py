"""A search with a year number, in an index that has a year and a real time in the first 10 seconds of 1970."""

from expected_failure import check_promise
from node_test_case import NodeTestCase, SharedNodeTestCase, run_node
from servers import Json

EARLY_TIME = "1970-01-01T00:00:02Z"


class EarlyTimeTest(SharedNodeTestCase):
    def check_count(self, rows: list[Json]) -> None:
        self.create_index("shop", {"day": "date"}, rows)
        response = self.node.send_request("POST", "/shop/_count", {"query": {"range": {"day": {"gte": 2019}}}})
        check_promise((response.status, response.body.get("count")), (200, 1))

    def test_year_and_early_time_in_two_rows_refuse_no_search(self) -> None:
        self.check_count([{"day": 2020}, {"day": EARLY_TIME}])

    def test_year_and_early_time_in_one_row_refuse_no_search(self) -> None:
        self.check_count([{"day": [2020, EARLY_TIME]}])

    def test_year_and_as_many_milliseconds_in_one_row_refuse_no_search(self) -> None:
        self.check_count([{"day": [2020, "1970-01-01T00:00:02.020Z"]}])

    def test_year_and_early_time_in_two_children_refuse_no_search(self) -> None:
        events = {"type": "nested", "properties": {"day": {"type": "date"}}}
        self.create_index("shop", {"events": events}, [{"events": [{"day": 2020}, {"day": EARLY_TIME}]}])
        query = {"nested": {"path": "events", "query": {"range": {"events.day": {"gte": 2019}}}}}
        self.assertEqual(self.require_success("POST", "/shop/_count", {"query": query})["count"], 1)


class EarlierVersionTest(NodeTestCase):
    def test_unrepaired_year_beside_any_other_value_refuses_the_search(self) -> None:
        self.node = self.enterContext(run_node(["--test-max-cluster-version=4"]))
        self.create_index("shop", {"day": "date"})
        for other_day in [EARLY_TIME, "1970-01-01T00:00:02.020Z", "2020"]:
            self.write_rows("shop", [{"day": [2020, other_day]}])
            response = self.node.send_request("POST", "/shop/_count", {"query": {"range": {"day": {"lt": 2019}}}})
            self.assertEqual(response.status, 400, other_day)
