"""`cross_fields` with an `analyzer`, over a text and a keyword of nested children. OpenSearch 3.5 finds the row."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase


class NestedCrossFieldsTest(SharedNodeTestCase):
    def search_variants(self, fields: list[str]) -> int:
        """Returns the status."""
        properties = {"title": {"type": "text"}, "color": {"type": "keyword"}}
        rows = [{"variants": [{"title": "red shoe", "color": "red"}]}]
        self.create_index("shop", {"variants": {"type": "nested", "properties": properties}}, rows)
        query = {"multi_match": {"query": "red", "type": "cross_fields", "analyzer": "whitespace", "fields": fields}}
        body = {"query": {"nested": {"path": "variants", "query": query}}}
        return self.node.send_request("POST", "/shop/_search", body).status

    def test_text_alone_is_searched(self) -> None:
        self.assertEqual(self.search_variants(["variants.title"]), 200)

    @expect_failure
    def test_text_and_keyword_are_searched(self) -> None:
        check_promise(self.search_variants(["variants.title", "variants.color"]), 200)
