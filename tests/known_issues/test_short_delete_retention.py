"""A bulk deletes from an index with a short `gc_deletes`, and waits briefly for its other index."""

import time
from collections.abc import Callable

from cluster_harness import ClusterTest, SetupError, load_concurrent_tests

load_tests = load_concurrent_tests

PUT_DELAY_SECONDS = 0.7
BULK_COUNT = 5


class ShortDeleteRetentionTest(ClusterTest):
    def collect_delete_statuses(self, retention: str) -> set[int]:
        cluster = self.create_cluster()
        slow_directories: list[str] = []

        def delay_request(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/wal/" in path and any(directory in path for directory in slow_directories):
                time.sleep(PUT_DELAY_SECONDS)
            return forward_request()

        cluster.intercept_requests(delay_request)
        cluster.start_nodes()
        cluster.create_index("shop", gc_deletes=retention)
        cluster.write_rows("shop", range(BULK_COUNT))
        slow_directories.append(cluster.create_index("log"))
        statuses = set()
        for row_id in map(str, range(BULK_COUNT)):
            lines = [{"delete": {"_index": "shop", "_id": row_id}}, {"index": {"_index": "log"}}, {}]
            response = cluster.send_request("POST", "/_bulk", lines)
            if response.status != 200:
                raise SetupError(f"expected the status 200, found {response}")
            statuses.add(response.body["items"][0]["delete"]["status"])
        return statuses

    def test_delete_with_a_short_retention_is_acknowledged(self) -> None:
        self.assertEqual(self.collect_delete_statuses("1s"), {200})

    def test_delete_with_a_long_retention_is_acknowledged(self) -> None:
        self.assertEqual(self.collect_delete_statuses("60s"), {200})
