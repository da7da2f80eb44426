"""Several threads of one client read a scroll with its first id, and each receives all its responses."""

from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, SetupError
from expected_failure import check_promise

ROW_COUNT = 2000
PAGE_SIZE = 20
# Whether one scroll repeats a page depends on how its requests overlap. The first one that does ends the test.
MAX_SCROLL_COUNT = 30


class SharedScrollTest(ClusterTest):
    def check_scrolls(self, thread_count: int, scroll_count: int, node: int = 0) -> None:
        """Node 0 holds the scrolls, and node 1 owns some of their shards."""
        cluster = self.create_cluster()
        cluster.start_nodes(2)
        cluster.create_index("shop", 4)
        cluster.write_rows("shop", range(ROW_COUNT))

        def read_pages(scroll_id: str) -> list[str]:
            row_ids: list[str] = []
            while True:
                body = {"scroll_id": scroll_id, "scroll": "5m"}
                response = cluster.send_request("POST", "/_search/scroll", body, node)
                if response.status not in (200, 429):
                    raise SetupError(f"expected a page, found {response}")
                if response.status == 200:
                    if not response.body["hits"]["hits"]:
                        return row_ids
                    row_ids += [hit["_id"] for hit in response.body["hits"]["hits"]]

        for _ in range(scroll_count):
            page = cluster.fetch_json("POST", "/shop/_search?scroll=5m", {"size": PAGE_SIZE, "sort": ["price"]})
            with ThreadPoolExecutor(thread_count) as pool:
                row_id_lists = list(pool.map(read_pages, [page["_scroll_id"]] * thread_count))
            check_promise(len(page["hits"]["hits"]) + sum(map(len, row_id_lists)), ROW_COUNT)
            cluster.fetch_json("DELETE", "/_search/scroll", {"scroll_id": [page["_scroll_id"]]})

    def test_one_thread_gets_each_row_once(self) -> None:
        self.check_scrolls(thread_count=1, scroll_count=1)

    def test_concurrent_threads_get_each_row_once(self) -> None:
        self.check_scrolls(thread_count=8, scroll_count=MAX_SCROLL_COUNT)

    def test_concurrent_threads_get_each_row_once_through_another_node(self) -> None:
        self.check_scrolls(thread_count=8, scroll_count=2, node=1)
