"""Rare differences of text queries. The expected results are those of OpenSearch 3.5."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

ANALYSIS = {
    "filter": {"synonyms": {"type": "synonym_graph", "synonyms": ["red, crimson", "ny, new york"]}},
    "analyzer": {"synonyms": {"tokenizer": "standard", "filter": ["synonyms"]}},
}
TYPES = {"title": "text", "color": "keyword", "sale": "boolean", "size": "integer"}
ROWS = [
    {"title": "true", "color": "crimson", "sale": False, "size": 42},
    {"title": "ny", "color": "red", "sale": True},
    {"title": "hat", "color": "red", "sale": True},
    {"title": "hat", "color": "red", "sale": True},
]


class TextQueryTest(SharedNodeTestCase):
    def setUp(self) -> None:
        properties = {name: {"type": type_name} for name, type_name in TYPES.items()}
        settings = {"number_of_shards": 1, "analysis": ANALYSIS}
        self.require_success("PUT", "/shop", {"settings": settings, "mappings": {"properties": properties}})
        self.write_rows("shop", ROWS)

    def search_rows(self, query: Json) -> Json:
        return self.require_success("POST", "/shop/_search", {"query": query})

    @expect_failure
    def test_synonyms_of_a_keyword_have_the_score_of_the_commonest(self) -> None:
        hits = self.search_rows({"match": {"color": {"query": "red", "analyzer": "synonyms"}}})["hits"]["hits"]
        check_promise({round(hit["_score"], 2) for hit in hits}, {0.16})

    @expect_failure
    def test_cross_fields_blends_a_boolean_with_a_text(self) -> None:
        options = {"fields": ["title", "sale"], "type": "cross_fields", "analyzer": "standard"}
        check_promise(list_ids(self.search_rows({"multi_match": {"query": "true", **options}}))[-1], "0")

    @expect_failure
    def test_minimum_applies_to_one_word_with_a_long_synonym(self) -> None:
        options = {"query": "ny", "analyzer": "synonyms", "minimum_should_match": 2}
        check_promise(list_ids(self.search_rows({"match": {"title": options}})), [])

    @expect_failure
    def test_analyzed_prefix_searches_a_number(self) -> None:
        options = {"fields": ["size"], "analyzer": "standard", "analyze_wildcard": True, "lenient": True}
        check_promise(list_ids(self.search_rows({"simple_query_string": {"query": "42-x*", **options}})), ["0"])

    @expect_failure
    def test_unliked_row_is_ignored_beside_liked_texts(self) -> None:
        options = {"fields": ["title"], "like": "ny", "unlike": {"_id": "1"}, "min_term_freq": 1, "min_doc_freq": 1}
        check_promise(list_ids(self.search_rows({"more_like_this": options})), ["1"])
