"""A script's failure on a row that another clause excludes has no effect on a change by query."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase
from servers import Json

SCRIPT_QUERY = {"script": {"script": "doc.cost.value > doc.price.value"}}


class GuardedScriptTest(SharedNodeTestCase):
    def check_change(self, price_type: str, guard: Json, clause: Json = SCRIPT_QUERY) -> None:
        rows = [{"price": 0}, {"price": -1, "cost": 2}]
        self.create_index("shop", {"price": price_type, "cost": "double"}, rows)
        body = {"query": {"bool": {"filter": [guard, clause]}}}
        self.assertEqual(self.require_success("POST", "/shop/_count", body)["count"], 1)
        response = self.node.send_request("POST", "/shop/_delete_by_query", body)
        check_promise((response.status, response.body.get("deleted")), (200, 1))

    def test_negated_zero_of_a_long_guards_a_script(self) -> None:
        self.check_change("long", {"bool": {"must_not": {"term": {"price": 0}}}})

    def test_negated_zero_of_a_double_guards_a_script(self) -> None:
        self.check_change("double", {"bool": {"must_not": {"term": {"price": 0}}}})

    def test_range_below_zero_guards_a_script(self) -> None:
        self.check_change("double", {"range": {"price": {"lt": 0}}})

    def check_function(self, function: Json) -> None:
        clause = {"function_score": {"functions": [function], "min_score": 1}}
        self.check_change("double", {"range": {"price": {"lt": 0}}}, clause)

    def test_range_below_zero_guards_the_script_of_a_minimum_score(self) -> None:
        self.check_function({"script_score": {"script": "doc.cost.value"}})

    def test_range_below_zero_guards_the_value_factor_of_a_minimum_score(self) -> None:
        self.check_function({"field_value_factor": {"field": "cost"}})
