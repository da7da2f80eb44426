"""A change by query beside a row with -0.0, which its `min_score` excludes however that compares with 0."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase


class ExcludedZeroTest(SharedNodeTestCase):
    def check_change(self, price: float) -> None:
        rows = [{"price": price, "rating": 1}, {"price": 1, "rating": 5}]
        self.create_index("shop", {"price": "double", "rating": "long"}, rows)
        score = {"function_score": {"field_value_factor": {"field": "rating"}, "min_score": 3}}
        query = {"bool": {"filter": [{"range": {"price": {"gte": 0}}}, score]}}
        response = self.node.send_request("POST", "/shop/_delete_by_query", {"query": query})
        check_promise((response.status, response.body.get("deleted")), (200, 1))

    def test_zero_below_the_minimum_score_refuses_no_change(self) -> None:
        self.check_change(0.0)

    @expect_failure
    def test_negative_zero_below_the_minimum_score_refuses_no_change(self) -> None:
        self.check_change(-0.0)
