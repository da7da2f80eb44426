"""The options of a query string select the rows of OpenSearch 3.5."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

ANALYSIS = {
    "filter": {"synonyms": {"type": "synonym", "synonyms": ["tv, television"]}},
    "analyzer": {"default": {"tokenizer": "standard", "filter": ["synonyms", "stop"]}},
}
TITLES = ["red running shoe", "blue tv", "the"]


class QueryStringOptionTest(SharedNodeTestCase):
    def setUp(self) -> None:
        mappings = {"properties": {"title": {"type": "text"}, "description": {"type": "text"}}}
        self.require_success("PUT", "/shop", {"settings": {"analysis": ANALYSIS}, "mappings": mappings})
        self.write_rows("shop", [{"title": title} for title in TITLES])

    def check_matches(self, text: str, expected_ids: list[str], kind: str = "query_string", **options: Json) -> None:
        query = {kind: {"query": text, "fields": ["title"], **options}}
        response = self.require_success("POST", "/shop/_search", {"query": query})
        check_promise(sorted(list_ids(response)), expected_ids)

    def test_minimum_does_not_apply_to_one_word(self) -> None:
        self.check_matches("blue", ["1"], minimum_should_match=2)

    def test_minimum_does_not_apply_to_one_word_with_a_synonym(self) -> None:
        self.check_matches("tv", ["1"], minimum_should_match=2)

    def test_minimum_of_simple_query_does_not_apply_to_one_word_with_a_synonym(self) -> None:
        self.check_matches("tv", ["1"], "simple_query_string", minimum_should_match=2)

    def test_slop_applies_to_quoted_words(self) -> None:
        self.check_matches('"red shoe"', ["0"], type="phrase", phrase_slop=1)

    def test_slop_applies_to_words_without_quotes(self) -> None:
        self.check_matches("red shoe", ["0"], type="phrase", phrase_slop=1)

    def test_asterisk_tests_existence_of_one_field(self) -> None:
        self.check_matches("*", ["0", "1", "2"])

    def test_asterisk_tests_existence_of_several_fields(self) -> None:
        self.check_matches("*", ["0", "1", "2"], fields=["title", "description"])
