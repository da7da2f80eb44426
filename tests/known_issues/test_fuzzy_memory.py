"""A fuzzy word on a field with two million distinct terms, whose tries fit the node's memory."""

import hashlib

from node_test_case import NodeTestCase, run_node

ROW_COUNT, BULK_SIZE, WORD_COUNT = 20_000, 2000, 100


def create_word(number: int) -> str:
    return hashlib.sha256(str(number).encode()).hexdigest()[:12]


class FuzzyRefusalTest(NodeTestCase):
    def setUp(self) -> None:
        self.node = self.enterContext(run_node(["--memory-mib=512", "--query-timeout=4m"]))

    def fill_heap(self, size_mb: int) -> None:
        """Keywords stay on the heap."""
        self.create_index("keywords", {"value": "keyword"})
        for first_id in range(0, size_mb * 100, 1000):
            rows = [{"value": f"{key:010000}"} for key in range(first_id, first_id + 1000)]
            self.write_rows("keywords", rows, first_id)
            self.require_success("POST", "/keywords/_flush")
        self.require_success("POST", "/keywords/_forcemerge")

    def load_titles(self) -> None:
        self.create_index("shop", {"title": "text"}, shard_count=2)
        for first_id in range(0, ROW_COUNT, BULK_SIZE):
            numbers = range(first_id * WORD_COUNT, (first_id + BULK_SIZE) * WORD_COUNT, WORD_COUNT)
            rows = [{"title": " ".join(map(create_word, range(number, number + WORD_COUNT)))} for number in numbers]
            self.write_rows("shop", rows, first_id)
            self.require_success("POST", "/shop/_flush")
        self.require_success("POST", "/shop/_forcemerge")

    def send_fuzzy_search(self) -> int:
        query = {"match": {"title": {"query": create_word(0), "fuzziness": "AUTO"}}}
        return self.node.send_request("POST", "/shop/_search", {"query": query}).status

    def test_search_succeeds_on_a_node_at_half_of_its_memory(self) -> None:
        self.load_titles()
        self.fill_heap(200)
        self.assertEqual([self.send_fuzzy_search() for _ in range(3)], [200] * 3)
