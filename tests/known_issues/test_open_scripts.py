"""Scripts and changes by query that store or delete something else than OpenSearch 3.5, with status 200."""

from expected_failure import check_promise, expect_failure
from node_test_case import NodeTestCase, SharedNodeTestCase, list_ids, run_node
from servers import Json


class StoredValueTest(SharedNodeTestCase):
    def check_result(self, script: str, expected: Json) -> None:
        """The script must store `expected` as `$.r`, or get 400. `None` allows only the 400."""
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False}})
        self.write_rows("shop", [{"list": [3, 1, 2]}])
        body = {"script": script.replace("$", "ctx._source"), "_source": True}
        response = self.node.send_request("POST", "/shop/_update/0", body)
        self.assertIn(response.status, (200, 400), response.body)
        if response.status == 200:
            check_promise(response.body["get"]["_source"]["r"], expected)

    @expect_failure
    def test_created_map_iterates_in_hash_order(self) -> None:
        self.check_result("def m = [:]; m.b = 1; m.a = 2; $.r = new ArrayList(m.keySet())", ["a", "b"])

    @expect_failure
    def test_boxed_double_refuses_an_integer(self) -> None:
        self.check_result("Double d = $.list[0]; $.r = d", None)

    @expect_failure
    def test_loop_over_a_map_refuses_a_removal(self) -> None:
        self.check_result("def m = ['a': 1, 'b': 2]; for (k in m.keySet()) { m.remove(k) } $.r = m", None)


class DeletionTestCase(NodeTestCase):
    def check_row_remains(self, field_type: str, value: Json, query: Json) -> None:
        self.create_index("shop", {"value": field_type}, [{"value": value}])
        response = self.node.send_request("POST", "/shop/_delete_by_query", {"query": query})
        self.assertIn(response.status, (200, 400), response.body)
        check_promise(list_ids(self.require_success("GET", "/shop/_search")), ["0"])


class DeletedRowTest(DeletionTestCase, SharedNodeTestCase):
    @expect_failure
    def test_negative_zero_is_below_zero(self) -> None:
        self.check_row_remains("double", -0.0, {"range": {"value": {"gte": 0.0}}})


class EarlierVersionTest(DeletionTestCase):
    @expect_failure
    def test_year_number_that_was_indexed_before_version_5_is_a_year(self) -> None:
        self.node = self.enterContext(run_node(["--test-max-cluster-version=4"]))
        self.check_row_remains("date", 2022, {"range": {"value": {"lt": "2021-01-01"}}})
