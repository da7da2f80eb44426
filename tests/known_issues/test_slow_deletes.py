"""Continuous deletes on a slow store, and the expiry of one of them."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, load_concurrent_tests, poll_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

RETENTION_SECONDS = 30
# The documented growth is one write or one second. The rest allows for the probe's own writes.
MAX_GROWTH_SECONDS = 7
CLIENT_COUNT = 3
ROW_PATH = "/shop/_doc/1?version_type=external&version="


class SlowDeleteTest(ClusterTest):
    def expires_in_time(self, method: str) -> bool:
        """Other clients continuously send `method` for their own keys."""
        cluster = self.create_cluster(store_flags=["--put-latency=600ms..700ms"])
        is_stopped = self.create_event()
        cluster.start_nodes()
        cluster.create_index("shop", gc_deletes=f"{RETENTION_SECONDS}s")

        def send_writes(client: int) -> None:
            while not is_stopped.is_set():
                cluster.send_request(method, f"/shop/_doc/client-{client}", {} if method == "PUT" else None)
                time.sleep(0.01)

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            try:
                for client in range(CLIENT_COUNT):
                    pool.submit(send_writes, client)
                cluster.fetch_json("PUT", f"{ROW_PATH}1", {})
                cluster.fetch_json("DELETE", f"{ROW_PATH}5")
                return poll_result(
                    lambda: cluster.send_request("PUT", f"{ROW_PATH}3", {}).status == 201,
                    RETENTION_SECONDS + MAX_GROWTH_SECONDS,
                )
            finally:
                is_stopped.set()

    def test_delete_expires_beside_slow_deletes(self) -> None:
        check_promise(self.expires_in_time("DELETE"), True)

    def test_delete_expires_beside_slow_writes(self) -> None:
        self.assertTrue(self.expires_in_time("PUT"))
