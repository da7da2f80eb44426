"""`cross_fields` joins the fields that have one search analyzer. The expected results are those of OpenSearch 3.5."""

from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

ANALYSIS = {
    "filter": {"prefixes": {"type": "edge_ngram", "min_gram": 2, "max_gram": 8}},
    "analyzer": {"autocomplete": {"tokenizer": "standard", "filter": ["lowercase", "prefixes"]}},
}
PROPERTIES = {
    "title": {"type": "text", "analyzer": "autocomplete", "search_analyzer": "standard"},
    "brand": {"type": "text", "analyzer": "standard"},
    "summary": {"type": "text", "analyzer": "standard"},
    "color": {"type": "keyword"},
}


def create_query(text: str, fields: list[str], **options: str) -> Json:
    return {"multi_match": {"query": text, "fields": fields, "type": "cross_fields", "operator": "and", **options}}


class CrossFieldsGroupTest(SharedNodeTestCase):
    def setUp(self) -> None:
        self.require_success(
            "PUT", "/shop", {"settings": {"analysis": ANALYSIS}, "mappings": {"properties": PROPERTIES}}
        )
        self.write_rows("shop", [{"title": "shoe", "summary": "shoe", "brand": "acme", "color": "red"}])

    def search_rows(self, query: Json) -> list[str]:
        return list_ids(self.require_success("POST", "/shop/_search", {"query": query}))

    def test_search_analyzer_joins_the_fields_with_that_analyzer(self) -> None:
        self.assertEqual(self.search_rows(create_query("acme shoe", ["summary", "brand"])), ["0"])
        self.assertEqual(self.search_rows(create_query("acme shoe", ["title", "brand"])), ["0"])

    def test_analyzer_of_the_query_joins_a_keyword(self) -> None:
        self.assertEqual(self.search_rows(create_query("red shoe", ["summary", "color"], analyzer="standard")), ["0"])

    def test_negated_delete_keeps_the_match(self) -> None:
        body = {"query": {"bool": {"must_not": create_query("acme shoe", ["title", "brand"])}}}
        self.require_success("POST", "/shop/_delete_by_query", body)
        self.assertEqual(self.node.send_request("GET", "/shop/_doc/0").status, 200)
