"""A change by query whose `min_score` depends neither on term frequencies nor on `max_expansions`."""

from expected_failure import check_promise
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

    def test_phrase_prefix_with_one_completion_selects_its_row(self) -> None:
        self.check_change({"match_phrase_prefix": {"title": "red sh"}})

    def test_fuzzy_word_with_one_expansion_selects_its_row(self) -> None:
        self.check_change({"match": {"title": {"query": "shoo", "fuzziness": 1}}})

    def test_reached_expansions_refuse_a_function_that_raises_or_lowers_the_score(self) -> None:
        rows = [{"title": f"red sh{letter}", "parts": [{"title": f"red sh{letter}"}]} for letter in "abcdef"]
        parts = {"type": "nested", "properties": {"title": {"type": "text"}}}
        self.create_index("shop", {"title": "text", "parts": parts}, [*rows, {"title": "hat"}], shard_count=2)
        cases: dict[int, list[int | None]] = {1: [None, None], 6: [6, 1]}
        for max_expansions, expected_totals in cases.items():
            options = {"query": "red sh", "max_expansions": max_expansions}
            nested = {"nested": {"path": "parts", "query": {"match_phrase_prefix": {"parts.title": options}}}}
            for clause in [{"match_phrase_prefix": {"title": options}}, nested]:
                for (weight, min_score), total in zip([(5, 2), (0.1, 0.5)], expected_totals, strict=True):
                    query = {"functions": [{"filter": clause, "weight": weight}], "min_score": min_score}
                    response = self.node.send_request(
                        "POST", "/shop/_update_by_query", {"query": {"function_score": query}}
                    )
                    self.assertEqual(
                        (response.status, response.body.get("total")), (200 if total else 400, total), query
                    )
