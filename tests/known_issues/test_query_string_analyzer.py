"""A query string omits a word that its `analyzer` removes. The expected results are those of OpenSearch 3.5."""

from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

ROWS = [{"title": "salt & pepper", "brand": "acme"}, {"title": "hat", "brand": "acme"}]


def create_query(fields: list[str]) -> Json:
    options = {"fields": fields, "analyzer": "standard", "default_operator": "and"}
    return {"simple_query_string": {"query": "salt & pepper", **options}}


class RemovedWordTest(SharedNodeTestCase):
    def setUp(self) -> None:
        self.create_index("shop", {"title": "text", "brand": "keyword"}, ROWS)

    def search_fields(self, fields: list[str]) -> list[str]:
        return list_ids(self.require_success("POST", "/shop/_search", {"query": create_query(fields)}))

    def test_word_without_a_token_is_omitted(self) -> None:
        self.assertEqual(self.search_fields(["title"]), ["0"])
        self.assertEqual(self.search_fields(["title", "brand"]), ["0"])

    def test_negated_delete_keeps_the_match(self) -> None:
        body = {"query": {"bool": {"must_not": create_query(["title", "brand"])}}}
        self.require_success("POST", "/shop/_delete_by_query", body)
        self.assertEqual(self.node.send_request("GET", "/shop/_doc/0").status, 200)
