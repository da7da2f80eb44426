"""A forwarded request for a scroll's second and last page waits for a paused shard, and its client repeats it."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import NO_RESPONSE, ClusterTest, get_release_binary, load_concurrent_tests

load_tests = load_concurrent_tests

ROW_COUNT = 50
PAGE_SIZE = 30
SCROLL_COUNT = 10
CLIENT_TIMEOUT_SECONDS = 0.4
# Node 0 is the coordinator.
HOLDER, GATEWAY, PAUSED_OWNER = 1, 2, 3


class UpgradeScrollTest(ClusterTest):
    def count_truncated_scrolls(self, old_nodes: set[int], pauses_gateway: bool) -> int:
        """Returns how many scrolls end with an empty page of status 200 in place of their second page."""
        cluster = self.create_cluster()
        new_binary = cluster.binary
        for node in range(4):
            cluster.binary = get_release_binary() if node in old_nodes else new_binary
            cluster.start_node(node)
            cluster.wait_until_green()
        cluster.create_index("shop", 4)
        cluster.write_rows("shop", range(ROW_COUNT))
        truncated_count = 0
        for _ in range(SCROLL_COUNT):
            cluster.wait_until_green()
            page = cluster.fetch_json("POST", "/shop/_search?scroll=5m", {"size": PAGE_SIZE, "sort": ["price"]}, HOLDER)
            body = {"scroll_id": page["_scroll_id"], "scroll": "5m"}
            with ThreadPoolExecutor(2) as pool:
                cluster.processes[PAUSED_OWNER].send_signal(signal.SIGSTOP)
                first = pool.submit(
                    cluster.send_request, "POST", "/_search/scroll", body, GATEWAY, CLIENT_TIMEOUT_SECONDS
                )
                time.sleep(CLIENT_TIMEOUT_SECONDS / 2)
                if pauses_gateway:
                    cluster.processes[GATEWAY].send_signal(signal.SIGSTOP)
                is_abandoned = first.result().status == NO_RESPONSE
                repetition = pool.submit(cluster.send_request, "POST", "/_search/scroll", body, HOLDER)
                for node in PAUSED_OWNER, GATEWAY:
                    time.sleep(0.2)
                    cluster.processes[node].send_signal(signal.SIGCONT)
            response = repetition.result()
            truncated_count += is_abandoned and response.status == 200 and not response.body["hits"]["hits"]
        return truncated_count

    def test_repetition_skips_no_page_after_a_new_gateway_during_an_upgrade(self) -> None:
        self.assertEqual(self.count_truncated_scrolls({0}, pauses_gateway=True), 0)

    def test_repetition_skips_no_page_after_an_old_gateway(self) -> None:
        self.assertEqual(self.count_truncated_scrolls({0, GATEWAY}, pauses_gateway=False), 0)

    def test_repetition_skips_no_page_after_the_upgrade(self) -> None:
        self.assertEqual(self.count_truncated_scrolls(set(), pauses_gateway=True), 0)
