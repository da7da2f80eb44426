"""A long copy into another bucket that meets two brief errors."""

import time
from collections.abc import Callable

from cluster_harness import MANUAL_FLUSH, ClusterTest, encode_store_error, load_concurrent_tests, require_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

# Exceeds the two minutes for which the attempts of a snapshot may fail.
COPY_SECONDS = 125


class FailureTimerTest(ClusterTest):
    def check_long_copy(self, has_early_error: bool) -> None:
        is_armed, has_failed_early, has_failed_late = (self.create_event() for _ in range(3))
        is_copying, may_continue = self.create_event(), self.create_event()

        def intercept_request(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_armed.is_set() and method == "GET" and "/files/" in path and path.endswith(".pack/0"):
                if has_early_error and not has_failed_early.is_set():
                    has_failed_early.set()
                    return encode_store_error(404, "NoSuchKey")
                if not may_continue.is_set():
                    # The retries of this request stand for the copy of a large index.
                    is_copying.set()
                    return encode_store_error(503, "SlowDown")
                if not has_failed_late.is_set():
                    has_failed_late.set()
                    return encode_store_error(404, "NoSuchKey")
            return forward_request()

        cluster = self.create_cluster(MANUAL_FLUSH)
        cluster.intercept_requests(intercept_request)
        cluster.start_nodes()
        cluster.register_repository()
        cluster.create_index("shop")
        cluster.write_rows("shop", range(20))
        is_armed.set()
        cluster.fetch_json("PUT", "/_snapshot/backups/monday")
        require_result(is_copying.is_set, "the GET of a table file")
        time.sleep(COPY_SECONDS)
        may_continue.set()

        def get_final_state() -> str | None:
            state = cluster.fetch_json("GET", "/_snapshot/backups/monday")["snapshots"][0]["state"]
            return None if state == "IN_PROGRESS" else str(state)

        check_promise(require_result(get_final_state, "the end of the snapshot"), "SUCCESS")

    def test_long_copy_survives_two_wrong_404s(self) -> None:
        self.check_long_copy(has_early_error=True)

    def test_long_copy_survives_one_wrong_404(self) -> None:
        self.check_long_copy(has_early_error=False)
