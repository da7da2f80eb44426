"""A forwarding node fails while it writes a scroll's large second and last page to the client."""

import http.client
import json
import time
from contextlib import closing

from cluster_harness import HOST, SETUP_TIMEOUT_SECONDS, ClusterTest, SetupError, load_concurrent_tests
from expected_failure import check_promise

load_tests = load_concurrent_tests

# A page exceeds the buffers of both sockets.
PAGE_SIZE = 25
ROW_BYTES = 500_000
MAPPINGS = {"properties": {"blob": {"type": "keyword", "index": False, "doc_values": False}}}


class UnsentPageTest(ClusterTest):
    def ends_early(self, kills_gateway: bool, has_concurrent_request: bool = False) -> bool:
        """Returns whether the repetition gets an empty page. Node 0 holds the scroll and its shard."""
        cluster = self.start_cluster()
        cluster.create_index("shop", mappings=MAPPINGS)
        for first_id in range(0, 2 * PAGE_SIZE, 10):
            cluster.write_rows("shop", range(first_id, first_id + 10), blob_bytes=ROW_BYTES)
        cluster.start_node(1)
        cluster.wait_until_green()
        page = cluster.fetch_json("POST", "/shop/_search?scroll=5m", {"size": PAGE_SIZE, "sort": ["price"]})
        body = {"scroll_id": page["_scroll_id"], "scroll": "5m"}
        with closing(http.client.HTTPConnection(HOST, cluster.ports[1][0], SETUP_TIMEOUT_SECONDS)) as connection:
            connection.request("POST", "/_search/scroll", json.dumps(body), {"Content-Type": "application/json"})
            with connection.getresponse() as partial_response:
                if partial_response.status != 200:
                    raise SetupError(f"expected the status 200, found {partial_response.status}")
                time.sleep(0.5)
                if has_concurrent_request:
                    self.assertEqual(cluster.fetch_json("POST", "/_search/scroll", body)["hits"]["hits"], [])
                if kills_gateway:
                    cluster.processes[1].kill()
                    self.assertRaises((http.client.IncompleteRead, OSError), partial_response.read)
        time.sleep(1)
        response = cluster.send_request("POST", "/_search/scroll", body)
        return response.status == 200 and not response.body["hits"]["hits"]

    def test_page_that_a_killed_node_has_not_sent_is_not_skipped(self) -> None:
        check_promise(self.ends_early(kills_gateway=True), False)

    def test_page_that_a_concurrent_request_has_passed_is_not_skipped(self) -> None:
        self.assertFalse(self.ends_early(kills_gateway=True, has_concurrent_request=True))

    def test_page_that_the_client_has_not_read_is_not_skipped(self) -> None:
        self.assertFalse(self.ends_early(kills_gateway=False))
