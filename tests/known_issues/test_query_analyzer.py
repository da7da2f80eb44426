"""A query's `analyzer` applies to a number. The expected results are those of OpenSearch 3.5."""

from node_test_case import SharedNodeTestCase, list_ids

ROWS = [{"title": "red shoe", "size": 42}, {"title": "red shoe", "size": 40}]
OPTIONS = {"fields": ["title", "size"], "type": "cross_fields", "operator": "and", "lenient": True}
QUERY = {"multi_match": {"query": "shoe 42", "analyzer": "standard", **OPTIONS}}


class QueryAnalyzerTest(SharedNodeTestCase):
    def setUp(self) -> None:
        self.create_index("shop", {"title": "text", "size": "integer"}, ROWS)

    def test_token_matches_a_number(self) -> None:
        self.assertEqual(list_ids(self.require_success("POST", "/shop/_search", {"query": QUERY})), ["0"])

    def test_negated_delete_keeps_the_match(self) -> None:
        self.require_success("POST", "/shop/_delete_by_query", {"query": {"bool": {"must_not": QUERY}}})
        self.assertEqual(self.node.send_request("GET", "/shop/_doc/0").status, 200)
