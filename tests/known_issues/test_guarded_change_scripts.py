"""A script's failure on a row that another clause excludes has no effect on a change by query."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase
from servers import Json

SCRIPT_QUERY = {"script": {"script": "doc.cost.value > doc.price.value"}}


class GuardedScriptTest(SharedNodeTestCase):
    def check_change(self, price_type: str, guard: Json) -> None:
        rows = [{"price": 0}, {"price": -1, "cost": 2}]
        self.create_index("shop", {"price": price_type, "cost": "double"}, rows)
        body = {"query": {"bool": {"filter": [guard, SCRIPT_QUERY]}}}
        self.assertEqual(self.require_success("POST", "/shop/_count", body)["count"], 1)
        response = self.node.send_request("POST", "/shop/_delete_by_query", body)
        check_promise((response.status, response.body.get("deleted")), (200, 1))

    def test_negated_zero_of_a_long_guards_a_script(self) -> None:
        self.check_change("long", {"bool": {"must_not": {"term": {"price": 0}}}})

    def test_negated_zero_of_a_double_guards_a_script(self) -> None:
        self.check_change("double", {"bool": {"must_not": {"term": {"price": 0}}}})

    def test_range_below_zero_guards_a_script(self) -> None:
        self.check_change("double", {"range": {"price": {"lt": 0}}})
