"""`more_like_this` searches each word of a text in one field. The expected results are those of OpenSearch 3.5."""

from node_test_case import SharedNodeTestCase, list_ids

ROWS = [
    {"title": "leather boot", "summary": "warm"},
    {"title": "boot", "summary": "leather"},
    {"title": "leather hat", "summary": "nice"},
    {"title": "sandal", "summary": "leather boot"},
    {"title": "boot"},
    {"title": "sock", "summary": "boot"},
]


class LikedTextTest(SharedNodeTestCase):
    def search_fields(self, fields: list[str]) -> list[str]:
        options = {"fields": fields, "min_term_freq": 1, "min_doc_freq": 1, "minimum_should_match": "100%"}
        query = {"more_like_this": {"like": "leather boot", **options}}
        return list_ids(self.require_success("POST", "/shop/_search", {"query": query}))

    def test_word_is_one_clause_for_several_fields(self) -> None:
        self.create_index("shop", {"title": "text", "summary": "text"}, ROWS)
        self.assertEqual(self.search_fields(["title"]), ["0"])
        self.assertEqual(self.search_fields(["title", "summary"]), ["0"])
