"""The ranking of a phrase prefix in a field with `index_prefixes`."""

from expected_failure import check_promise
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

    def test_indexed_phrase_prefix_ranks_by_its_occurrences(self) -> None:
        self.check_ranking({"type": "text", "index_prefixes": {}})

    def test_indexed_prefix_alone_ranks_by_its_occurrences(self) -> None:
        titles = ["shoe", "shoe shirt shelf hat", "hat", "shoe hat shirt"]
        self.create_index(
            "shop", {"title": {"type": "text", "index_prefixes": {}}}, [{"title": text} for text in titles]
        )
        body = {"query": {"match_phrase_prefix": {"title": "sh"}}}
        self.assertEqual(list_ids(self.require_success("POST", "/shop/_search", body)), ["1", "3", "0"])
        self.require_success("POST", "/shop/_flush")
        self.write_rows("shop", [{"title": "hat"}], first_id=3)
        self.assertEqual(list_ids(self.require_success("POST", "/shop/_search", body)), ["1", "0"])
