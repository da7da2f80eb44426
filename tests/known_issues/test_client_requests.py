"""Requests that the manual promises, or that supported client libraries and frameworks send."""

from contextlib import closing

from opensearchpy import Index, OpenSearch, analyzer

from node_test_case import SharedNodeTestCase, list_ids
from servers import Json


class DocumentedRequestTest(SharedNodeTestCase):
    def test_point_in_time_sorts_by_shard_doc(self) -> None:
        self.create_index("shop", {"price": "long"}, [{"price": 1}] * 6, shard_count=3)
        pit_id = self.require_success("POST", "/shop/_search/point_in_time?keep_alive=5m")["pit_id"]
        for key in ("_shard_doc", {"_shard_doc": {"unmapped_type": "long"}}):
            body: Json = {"pit": {"id": pit_id}, "size": 3, "sort": ["price", key]}
            ids = []
            for _ in range(2):
                response = self.require_success("POST", "/_search", body)
                ids += list_ids(response)
                body["search_after"] = response["hits"]["hits"][-1]["sort"]
            self.assertEqual(ids, list("012345"))

    def test_update_by_query_replaces_point_and_completion_objects(self) -> None:
        properties = {"location": {"type": "geo_point"}, "suggestion": {"type": "completion"}}
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": "strict", "properties": properties}})
        self.write_rows("shop", [{"location": {"lat": 1, "lon": 2}, "suggestion": {"input": ["old"], "weight": 3}}])
        values = {"location": {"lat": 5, "lon": 6}, "suggestion": {"input": ["new"]}}
        for name, value in values.items():
            script = {"source": f"ctx._source.{name} = params.value", "params": {"value": value}}
            self.require_success("POST", "/shop/_update_by_query", {"script": script})
        self.assertEqual(self.require_success("GET", "/shop/_source/0"), values)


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
