"""A `min_score` within a filter selects the same rows as in OpenSearch 3.5."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json

# The matches of the term score 0.43, so none passes.
MIN_SCORE_QUERY = {"function_score": {"query": {"term": {"is_new": True}}, "min_score": 0.8}}


class BooleanScoreTest(SharedNodeTestCase):
    def setUp(self) -> None:
        self.create_index("shop", {"is_new": "boolean"}, [{"is_new": key % 3 == 0} for key in range(8)])

    def check_matches(self, body: Json) -> None:
        check_promise(list_ids(self.require_success("POST", "/shop/_search", body)), [])

    def test_min_score_in_a_bool_filter_uses_the_score_of_a_boolean(self) -> None:
        self.check_matches({"query": {"bool": {"filter": MIN_SCORE_QUERY}}})

    def test_min_score_in_constant_score_uses_the_score_of_a_boolean(self) -> None:
        self.check_matches({"query": {"constant_score": {"filter": MIN_SCORE_QUERY}}})

    def test_min_score_in_post_filter_uses_the_score_of_a_boolean(self) -> None:
        self.check_matches({"post_filter": MIN_SCORE_QUERY})
