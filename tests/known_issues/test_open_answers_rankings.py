"""Searches whose hits have another order than the exact one, or than in OpenSearch."""

from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase, list_ids
from servers import Json


class RankingTest(SharedNodeTestCase):
    @expect_failure
    def test_rare_boolean_of_a_child_outranks_a_common_one(self) -> None:
        variants = {"type": "nested", "properties": {"on_sale": {"type": "boolean"}, "is_new": {"type": "boolean"}}}
        rows = [{"variants": [{"on_sale": key < 3, "is_new": key == 3}]} for key in range(4)]
        self.create_index("shop", {"variants": variants}, rows)
        should = [{"term": {f"variants.{name}": True}} for name in ("on_sale", "is_new")]
        query = {"nested": {"path": "variants", "query": {"bool": {"should": should}}}}
        response = self.require_success("POST", "/shop/_search", {"query": query, "sort": ["_score", "_id"]})
        check_promise(list_ids(response), ["3", "0", "1", "2"])

    @expect_failure
    def test_sort_by_sum_exceeds_long_range(self) -> None:
        self.create_index("shop", {"sizes": "long"}, [{"sizes": [size * 10**18] * 2} for size in (6, 8, 5)])
        body: Json = {"sort": [{"sizes": {"order": "desc", "mode": "sum"}}, "_id"]}
        response = self.node.send_request("POST", "/shop/_search", body)
        check_promise(response.status == 400 or list_ids(response.body) == ["1", "0", "2"], True)
