"""A phrase prefix on a field with `index_prefixes`, when the prefix has many completions."""

from node_test_case import NodeTestCase, list_ids, run_node
from servers import Json

ROW_COUNT = 100_000


class IndexedPrefixTest(NodeTestCase):
    def setUp(self) -> None:
        self.node = self.enterContext(run_node(["--memory-mib=1024"]))

    def search_many_completions(self, mapping: Json) -> int:
        """Returns the status. The prefix has 400,000 completions."""
        rows = [{"title": f"sku{key} skx{key} sky{key} skz{key}"} for key in range(ROW_COUNT)]
        self.create_index("shop", {"title": mapping}, rows)
        self.require_success("POST", "/shop/_flush")
        body = {"query": {"match_phrase_prefix": {"title": "sk"}}}
        return self.node.send_request("POST", "/shop/_search", body).status

    def test_field_with_indexed_prefixes_answers(self) -> None:
        self.assertEqual(self.search_many_completions({"type": "text", "index_prefixes": {}}), 200)

    def test_score_does_not_grow_with_the_completion_count(self) -> None:
        """OpenSearch scores the prefix as one frequent term, so a rare word of another clause ranks first."""
        rows = [{"title": f"red sku{key}"} for key in range(1000)] + [{"title": "sandal"}]
        self.create_index("shop", {"title": {"type": "text", "index_prefixes": {}}}, rows)
        clauses = [
            {"match_phrase_prefix": {"title": "red sk"}},
            {"match": {"title": {"query": "sandal", "boost": 100}}},
        ]
        response = self.require_success("POST", "/shop/_search", {"size": 1, "query": {"bool": {"should": clauses}}})
        self.assertEqual(list_ids(response), ["1000"])
