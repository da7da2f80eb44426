"""An aggregation that fits the searches' budget, on an idle node whose data take about 60% of its memory."""

import random

from node_test_case import NodeTestCase, run_node

ROW_COUNT, BULK_SIZE = 200_000, 10_000


class FacetRefusalTest(NodeTestCase):
    def list_statuses(self, keyword_mb: int) -> list[int]:
        """Keywords of another index fill the heap."""
        self.node = self.enterContext(run_node(["--memory-mib=1024", "--query-timeout=4m"]))
        generator, tags = random.Random(1), [f"tag{number}" for number in range(500)]
        self.create_index("shop", {"tags": "keyword", "price": "double"}, shard_count=8)
        for first_id in range(0, ROW_COUNT, BULK_SIZE):
            rows = [{"tags": generator.sample(tags, 20), "price": generator.random()} for _ in range(BULK_SIZE)]
            self.write_rows("shop", rows, first_id)
        self.require_success("POST", "/shop/_flush")
        self.create_index("keywords", {"value": "keyword"})
        for first_id in range(0, keyword_mb * 100, 1000):
            keywords = [{"value": f"{key:010000}"} for key in range(first_id, first_id + 1000)]
            self.write_rows("keywords", keywords, first_id)
            self.require_success("POST", "/keywords/_flush")
        self.require_success("POST", "/keywords/_forcemerge")
        facet = {"terms": {"field": "tags"}, "aggs": {"prices": {"percentiles": {"field": "price"}}}}
        body = {"size": 0, "aggs": {"tags": facet}}
        return [self.node.send_request("POST", "/shop/_search", body).status for _ in range(5)]

    def test_facet_succeeds_on_an_empty_heap(self) -> None:
        self.assertIn(200, self.list_statuses(0))

    def test_facet_succeeds_on_a_node_with_data(self) -> None:
        self.assertEqual(self.list_statuses(400), [200] * 5)
