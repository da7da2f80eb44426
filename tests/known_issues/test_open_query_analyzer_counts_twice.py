"""A query string of 6 numbers over 100 numeric fields has 600 clauses. OpenSearch 3.5 finds the row."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase

FIELD_COUNT = 100


class AnalyzerClauseCountTest(SharedNodeTestCase):
    def search_numbers(self, **options: str) -> int:
        """Returns the status."""
        self.create_index("shop", {f"size{number}": "long" for number in range(FIELD_COUNT)}, [{"size0": 1}])
        query = {"simple_query_string": {"query": "1 2 3 4 5 6", **options}}
        return self.node.send_request("POST", "/shop/_search", {"query": query}).status

    def test_query_without_analyzer_is_within_the_clause_limit(self) -> None:
        self.assertEqual(self.search_numbers(), 200)

    @expect_failure
    def test_query_with_analyzer_is_within_the_clause_limit(self) -> None:
        check_promise(self.search_numbers(analyzer="standard"), 200)
