"""A request for a scroll's last page passes a node of 0.3.0, and ends between its timeout and its repetition."""

import signal
import time

from cluster_harness import NO_RESPONSE, ClusterTest, SetupError, get_release_binary, repeat_test
from expected_failure import check_promise, expect_failure

CLIENT_TIMEOUT_SECONDS = 0.4
GATEWAY, HOLDER, PAUSED_OWNER = 0, 1, 2


class AbandonedScrollRequestTest(ClusterTest):
    @expect_failure
    @repeat_test
    def test_late_repetition_skips_no_page_after_an_old_gateway(self) -> None:
        cluster = self.create_cluster()
        for node, binary in enumerate([get_release_binary(), cluster.binary, cluster.binary]):
            cluster.binary = binary
            cluster.start_node(node)
            cluster.wait_until_green()
        cluster.create_index("shop", 3)
        cluster.write_rows("shop", range(50))
        cluster.wait_until_green()
        page = cluster.fetch_json("POST", "/shop/_search?scroll=5m", {"size": 30, "sort": ["price"]}, HOLDER)
        body = {"scroll_id": page["_scroll_id"], "scroll": "5m"}
        cluster.processes[PAUSED_OWNER].send_signal(signal.SIGSTOP)
        first = cluster.send_request("POST", "/_search/scroll", body, GATEWAY, CLIENT_TIMEOUT_SECONDS)
        cluster.processes[PAUSED_OWNER].send_signal(signal.SIGCONT)
        time.sleep(2)
        response = cluster.send_request("POST", "/_search/scroll", body, HOLDER)
        if first.status != NO_RESPONSE or response.status != 200:
            raise SetupError(f"expected a timeout and then the status 200, found {first.status} and {response}")
        check_promise(len(response.body["hits"]["hits"]), 20)
