"""Requests of client libraries and frameworks that OpenSearch answers."""

from contextlib import closing

from opensearchpy import Index, OpenSearch, RequestError, analyzer

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json


class FrameworkTest(SharedNodeTestCase):
    def send_search(self, body: Json) -> Json:
        rows = [{"tags": ["new", "H&M"], "title": "cable <5m", "price": "19.99"}]
        self.create_index("shop", {"tags": "keyword", "title": "text", "price": "text"}, rows)
        response = self.node.send_request("POST", "/shop/_search", body)
        self.assertIn(response.status, (200, 400), response.body)
        check_promise(response.status, 200)
        return response.body

    @expect_failure
    def test_python_client_saves_index_with_analyzer_twice(self) -> None:
        """`Document.init()` calls `Index.save()`."""
        client = self.enterContext(closing(OpenSearch(self.node.url, timeout=120)))
        index = Index("shop", using=client)
        index.analyzer(analyzer("folded", tokenizer="standard", filter=["lowercase", "asciifolding"]))
        index.save()
        try:
            index.save()
        except RequestError as error:
            check_promise(error.status_code, 200)

    @expect_failure
    def test_llama_index_filters_by_all_values(self) -> None:
        terms = {"terms": ["new", "H&M"], "minimum_should_match_script": {"source": "params.num_terms"}}
        check_promise(list_ids(self.send_search({"query": {"terms_set": {"tags": terms}}})), ["0"])

    @expect_failure
    def test_haystack_compares_text_field(self) -> None:
        """haystack maps a `DecimalField` as `text`, and does not escape a leading `<` or `>`."""
        query = {"query_string": {"query": 'price:({* TO "29"}) OR (<5m)', "default_field": "title"}}
        check_promise(list_ids(self.send_search({"query": query})), ["0"])

    @expect_failure
    def test_searchkit_searches_facet_for_ampersand(self) -> None:
        self.send_search({"aggs": {"tags": {"terms": {"field": "tags", "include": "H&.*"}}}})
