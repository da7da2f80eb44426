"""`more_like_this` scores a keyword by BM25. The expected results are those of OpenSearch 3.5."""

from node_test_case import SharedNodeTestCase, list_ids

ROWS = [{"tags": ["waterproof", "sale", "new"]}, {"tags": ["waterproof"]}, *[{"tags": ["sale", "new"]}] * 10]


class SimilarRowsTest(SharedNodeTestCase):
    def find_best_row(self, index_name: str) -> list[str]:
        options = {"fields": ["tags"], "like": [{"_id": "0"}], "min_term_freq": 1, "min_doc_freq": 1}
        body = {"size": 1, "query": {"more_like_this": options}}
        return list_ids(self.require_success("POST", f"/{index_name}/_search", body))

    def test_rare_keyword_outweighs_common_ones(self) -> None:
        self.create_index("texts", {"tags": "text"}, ROWS)
        self.assertEqual(self.find_best_row("texts"), ["1"])
        self.create_index("keywords", {"tags": "keyword"}, ROWS)
        self.assertEqual(self.find_best_row("keywords"), ["1"])
