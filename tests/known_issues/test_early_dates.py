"""A search with a year number, beside a real time in the first 10 seconds of 1970."""

from expected_failure import check_promise
from node_test_case import NodeTestCase, SharedNodeTestCase, run_node


class EarlyDateTest(SharedNodeTestCase):
    def count_recent_rows(self, other_day: str) -> tuple[int, int | None]:
        """Returns the status and the count."""
        self.create_index("shop", {"day": "date"}, [{"day": "2020-01-01"}, {"day": other_day}])
        response = self.node.send_request("POST", "/shop/_count", {"query": {"range": {"day": {"gte": 2019}}}})
        return response.status, response.body.get("count")

    def test_first_second_of_1970_refuses_no_search(self) -> None:
        check_promise(self.count_recent_rows("1970-01-01T00:00:01Z"), (200, 1))

    def test_second_that_resembles_a_year_refuses_no_search(self) -> None:
        check_promise(self.count_recent_rows("1970-01-01T00:00:02Z"), (200, 1))

    def test_later_time_refuses_no_search(self) -> None:
        self.assertEqual(self.count_recent_rows("1970-01-01T00:00:10Z"), (200, 1))


class EarlierVersionTest(NodeTestCase):
    def test_unrepaired_year_is_found_behind_many_real_times(self) -> None:
        self.node = self.enterContext(run_node(["--test-max-cluster-version=4"]))
        self.create_index("shop", {"day": "date"}, [{"day": "1970-01-01T00:00:02Z"}] * 1500)
        body = {"query": {"range": {"day": {"gte": 2019}}}}
        self.assertEqual(self.require_success("POST", "/shop/_count", body)["count"], 0)
        self.require_success("PUT", "/shop/_doc/last", {"day": 2020})
        self.assertEqual(self.node.send_request("POST", "/shop/_count", body).status, 400)
