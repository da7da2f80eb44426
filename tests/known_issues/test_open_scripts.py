"""Scripts and changes by query that store or delete something else than OpenSearch 3.5, with status 200."""

from expected_failure import check_promise, expect_failure
from node_test_case import NodeTestCase, SharedNodeTestCase, list_ids, run_node
from servers import Json


class StoredValueTest(SharedNodeTestCase):
    def run_script(self, script: str, source: Json) -> Json:
        """Returns `ctx._source.r`, or `None` after a 400."""
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False}})
        self.write_rows("shop", [source])
        response = self.node.send_request("POST", "/shop/_update/0", {"script": script, "_source": True})
        self.assertIn(response.status, (200, 400), response.body)
        return response.body["get"]["_source"]["r"] if response.status == 200 else None

    @expect_failure
    def test_middle_key_of_the_source_is_that_of_its_document(self) -> None:
        key = self.run_script("ctx._source.r = new ArrayList(ctx._source.keySet())[1]", {"b": 1, "a": 2, "c": 3})
        check_promise(key in (None, "a"), True)

    @expect_failure
    def test_boxed_variable_refuses_an_integer_that_is_computed_from_a_def_variable(self) -> None:
        script = "def stock = ctx._source.stock; Double x = stock + 1; ctx._source.r = x"
        check_promise(self.run_script(script, {"stock": 3}), None)


class DeletionTestCase(NodeTestCase):
    def check_row_remains(self, field_type: str, value: Json, query: Json) -> None:
        self.create_index("shop", {"value": field_type}, [{"value": value}])
        response = self.node.send_request("POST", "/shop/_delete_by_query", {"query": query})
        self.assertIn(response.status, (200, 400), response.body)
        check_promise(list_ids(self.require_success("GET", "/shop/_search")), ["0"])


class EarlierVersionTest(DeletionTestCase):
    @expect_failure
    def test_year_number_that_was_indexed_before_version_5_is_a_year(self) -> None:
        self.node = self.enterContext(run_node(["--test-max-cluster-version=4"]))
        self.check_row_remains("date", 2022, {"range": {"value": {"lt": "2021-01-01"}}})
