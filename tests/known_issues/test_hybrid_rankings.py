"""As in the neural-search plugin 3.5, `hybrid` omits the rows that a subquery scores 0 from that ranking."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase, list_ids

NEAREST_POSITION = 9
PIPELINE = {
    "phase_results_processors": [{"normalization-processor": {"combination": {"parameters": {"weights": [0.6, 0.4]}}}}]
}


class UnscoredRowTest(SharedNodeTestCase):
    def check_nearest_rows_are_returned(self, occurrence: str) -> None:
        properties = {"title": "text", "is_listed": "boolean", "embedding": {"type": "knn_vector", "dimension": 2}}
        rows = [{"title": "shoe", "is_listed": True, "embedding": [key, 0]} for key in range(NEAREST_POSITION + 1)]
        self.create_index("shop", properties, rows)
        text_query = {"bool": {occurrence: {"match": {"title": "sneaker"}}, "filter": {"term": {"is_listed": True}}}}
        vector_query = {"knn": {"embedding": {"vector": [NEAREST_POSITION, 0], "k": 2}}}
        body = {"size": 2, "query": {"hybrid": {"queries": [text_query, vector_query]}}, "search_pipeline": PIPELINE}
        check_promise(list_ids(self.require_success("POST", "/shop/_search", body)), ["9", "8"])

    def test_subquery_without_a_match_ranks_no_row(self) -> None:
        self.check_nearest_rows_are_returned("must")

    def test_rows_with_a_score_of_zero_are_not_ranked(self) -> None:
        self.check_nearest_rows_are_returned("should")
