"""A repository whose transfers are slow, and that refuses some other requests meanwhile."""

import itertools
from collections.abc import Callable

from cluster_harness import ClusterTest, encode_store_error
from expected_failure import check_promise

TRANSFER_SECONDS = 24
ERROR_INTERVAL = 10


class SlowRepositoryTest(ClusterTest):
    def test_restore_ends_although_some_requests_to_a_slow_repository_fail(self) -> None:
        """Each GET of a table file takes `TRANSFER_SECONDS`, and one in `ERROR_INTERVAL` gets 503 at once."""
        cluster, request_numbers = self.create_cluster(), itertools.count(1)
        is_restoring, is_finished = self.create_event(), self.create_event()

        def delay_files(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_restoring.is_set() and method == "GET" and path.startswith("/backups/") and "/files/" in path:
                if next(request_numbers) % ERROR_INTERVAL == 0:
                    return encode_store_error(503, "SlowDown")
                is_finished.wait(TRANSFER_SECONDS)
            return forward_request()

        cluster.intercept_requests(delay_files)
        cluster.start_nodes()
        cluster.create_index("shop", 8)
        cluster.write_rows("shop", range(100))
        cluster.register_repository()
        cluster.create_snapshot()
        is_restoring.set()
        cluster.restore_snapshot()
        check_promise(cluster.read_row_ids("copy", 60), set(range(100)))
