"""Requests that the manual promises, or that supported client libraries and frameworks send."""

from contextlib import closing

from opensearchpy import Index, OpenSearch, analyzer

from node_test_case import SharedNodeTestCase, list_ids
from servers import Json


class FrameworkTest(SharedNodeTestCase):
    def send_search(self, body: Json) -> Json:
        rows = [{"tags": ["new", "H&M"], "title": "cable <5m", "price": "19.99"}, {"tags": ["new", "H"], "price": "30"}]
        self.create_index("shop", {"tags": "keyword", "title": "text", "price": "text"}, rows)
        return self.require_success("POST", "/shop/_search", body)

    def test_python_client_saves_index_with_analyzer_twice(self) -> None:
        """`Document.init()` calls `Index.save()`."""
        client = self.enterContext(closing(OpenSearch(self.node.url, timeout=120)))
        index = Index("shop", using=client)
        index.analyzer(analyzer("folded", tokenizer="standard", filter=["lowercase", "asciifolding"]))
        index.save()
        index.save()
        self.assertFalse(index.is_closed())
        index.close()
        self.assertTrue(index.is_closed())
        index.save()

    def test_llama_index_filters_by_all_values(self) -> None:
        terms = {"terms": ["new", "H&M"], "minimum_should_match_script": {"source": "params.num_terms"}}
        self.assertEqual(list_ids(self.send_search({"query": {"terms_set": {"tags": terms}}})), ["0"])

    def test_haystack_compares_text_field(self) -> None:
        """haystack maps a `DecimalField` as `text`, and does not escape a leading `<` or `>`."""
        query = {"query_string": {"query": 'price:({* TO "29"}) OR (<5m)', "default_field": "title"}}
        self.assertEqual(list_ids(self.send_search({"query": query})), ["0"])

    def test_searchkit_searches_facet_for_ampersand(self) -> None:
        """Searchkit does not escape `&`, which is an intersection."""
        response = self.send_search({"aggs": {"tags": {"terms": {"field": "tags", "include": "H&.*"}}}})
        self.assertEqual(response["aggregations"]["tags"]["buckets"], [{"key": "H", "doc_count": 1}])
