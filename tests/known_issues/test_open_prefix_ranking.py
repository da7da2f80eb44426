"""The ranking of a phrase prefix in a field with `index_prefixes`."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json


class PrefixRankingTest(SharedNodeTestCase):
    def check_ranking(self, mapping: Json) -> None:
        """Each row has the phrase once, so the shorter one is first, as in OpenSearch 3.5."""
        self.create_index("shop", {"title": mapping}, [{"title": "red shoe"}, {"title": "red shirt red"}])
        body = {"query": {"match_phrase_prefix": {"title": "red sh"}}}
        check_promise(list_ids(self.require_success("POST", "/shop/_search", body)), ["0", "1"])

    def test_phrase_prefix_ranks_by_its_occurrences(self) -> None:
        self.check_ranking({"type": "text"})

    @expect_failure
    def test_indexed_phrase_prefix_ranks_by_its_occurrences(self) -> None:
        self.check_ranking({"type": "text", "index_prefixes": {}})
