"""A change by query whose `min_score` depends neither on term frequencies nor on `max_expansions`."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase
from servers import Json


class WeightedFilterTest(SharedNodeTestCase):
    def check_change(self, clause: Json) -> None:
        self.create_index("shop", {"title": "text"}, [{"title": "red shoe"}, {"title": "hat"}], shard_count=2)
        query = {"function_score": {"functions": [{"filter": clause, "weight": 5}], "min_score": 2}}
        response = self.node.send_request("POST", "/shop/_update_by_query", {"query": query})
        check_promise((response.status, response.body.get("total")), (200, 1))

    def test_word_selects_its_row(self) -> None:
        self.check_change({"match": {"title": "shoe"}})

    @expect_failure
    def test_phrase_prefix_with_one_completion_selects_its_row(self) -> None:
        self.check_change({"match_phrase_prefix": {"title": "red sh"}})
