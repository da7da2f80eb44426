"""A scroll whose first id is sent while the store stalls."""

import time
from collections.abc import Callable

from cluster_harness import NO_RESPONSE, ClusterTest
from expected_failure import check_promise

ROW_COUNT = 50
CLIENT_TIMEOUT_SECONDS = 2


class StalledScrollTest(ClusterTest):
    def start_scroll(self, page_size: int = 10) -> None:
        """Node 0 holds the scroll."""
        self.cluster = self.create_cluster("--store-grace=2m")
        self.is_store_available = self.create_event()
        self.is_store_available.set()

        def hold_request(_method: str, _path: str, forward_request: Callable[[], bytes]) -> bytes:
            self.is_store_available.wait()
            return forward_request()

        self.cluster.intercept_requests(hold_request)
        self.cluster.start_nodes(2)
        self.cluster.create_index("shop")
        self.cluster.write_rows("shop", range(ROW_COUNT))
        page = self.cluster.fetch_json("POST", "/shop/_search?scroll=5m", {"size": page_size, "sort": ["price"]})
        self.row_ids = [int(hit["_id"]) for hit in page["hits"]["hits"]]
        self.body = {"scroll_id": page["_scroll_id"], "scroll": "5m"}

    def list_missing_rows(self, node: int, page_size: int = 10) -> list[int]:
        """The client keeps the first id, and repeats one request after its timeout. An error counts as no omission."""
        self.start_scroll(page_size)
        self.is_store_available.clear()
        response = self.cluster.send_request("POST", "/_search/scroll", self.body, node, CLIENT_TIMEOUT_SECONDS)
        time.sleep(1)
        self.is_store_available.set()
        time.sleep(2)
        while response.status == NO_RESPONSE or (response.status == 200 and response.body["hits"]["hits"]):
            if response.status == 200:
                self.row_ids += [int(hit["_id"]) for hit in response.body["hits"]["hits"]]
            response = self.cluster.send_request("POST", "/_search/scroll", self.body, node)
        return sorted(set(range(ROW_COUNT)) - set(self.row_ids)) if response.status == 200 else []

    def test_abandoned_request_through_another_node_skips_no_page(self) -> None:
        check_promise(self.list_missing_rows(node=1), [])

    def test_abandoned_request_does_not_end_a_scroll_of_two_pages_early(self) -> None:
        """Only the first id is ever sent, so a client that uses the id of the last response is affected too."""
        check_promise(self.list_missing_rows(node=1, page_size=30), [])

    def test_abandoned_request_to_the_holder_skips_no_page(self) -> None:
        self.assertEqual(self.list_missing_rows(node=0), [])

    def test_second_page_gets_a_retryable_status_during_a_stall(self) -> None:
        self.start_scroll()
        self.is_store_available.clear()
        check_promise(self.cluster.send_request("POST", "/_search/scroll", self.body).status in (200, 503), True)
