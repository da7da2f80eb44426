"""Overlapping bulks of counters keep every write of a large document away from their row."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest
from expected_failure import check_promise

CLIENT_COUNT = 8


class RowConflictTest(ClusterTest):
    def check_replacement(self, body_bytes: int) -> None:
        cluster = self.create_cluster(store_flags=["--put-latency=100ms..200ms"])
        cluster.start_nodes()
        cluster.create_index("shop", 1, {"dynamic": False})
        row = {"views": 0, "body": "x" * body_bytes}
        cluster.fetch_json("PUT", "/shop/_doc/0", row)
        has_ended = threading.Event()

        def send_counters(number: int) -> None:
            lines = [{"update": {"_id": "0"}}, {"script": "ctx._source.views += 1"}] * 50
            while not has_ended.wait(0.02 * number):
                cluster.send_request("POST", "/shop/_bulk", lines)

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            pool.map(send_counters, range(CLIENT_COUNT))
            time.sleep(1)
            status = cluster.send_request("PUT", "/shop/_doc/0", row).status
            has_ended.set()
        check_promise(status, 200)

    def test_small_document_replaces_a_row_with_counters(self) -> None:
        self.check_replacement(60_000)

    def test_large_document_replaces_a_row_with_counters(self) -> None:
        self.check_replacement(70_000)
