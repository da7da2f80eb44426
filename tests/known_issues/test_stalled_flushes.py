"""The store fails every PUT of one kind of object that a flush needs, and accepts all other requests."""

from collections.abc import Callable

from cluster_harness import ClusterTest, encode_store_error, load_concurrent_tests, poll_result, require_result

load_tests = load_concurrent_tests

# Health must report a PUT that has not completed for 10 s.
REPORT_TIMEOUT_SECONDS = 30


class StuckFlushTest(ClusterTest):
    def is_failure_reported(self, path_substring: str, error_response: bytes) -> bool:
        cluster = self.create_cluster("--flush-interval=2s")
        is_failing, has_failed = self.create_event(), self.create_event()

        def fail_upload(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_failing.is_set() and method == "PUT" and path_substring in path:
                has_failed.set()
                return error_response
            return forward_request()

        cluster.intercept_requests(fail_upload)
        cluster.start_nodes()
        cluster.create_index("shop", history_retention="1h")
        cluster.wait_until_green()
        is_failing.set()
        cluster.write_rows("shop", range(10))
        require_result(has_failed.is_set, f"a PUT of a path with {path_substring}")
        return poll_result(lambda: cluster.get_health().get("status") == "yellow", REPORT_TIMEOUT_SECONDS)

    def test_health_reports_throttled_table_files(self) -> None:
        self.assertTrue(self.is_failure_reported("/files/", encode_store_error(503, "SlowDown")))

    def test_health_reports_denied_history_objects(self) -> None:
        self.assertTrue(self.is_failure_reported("/history/", encode_store_error(403, "AccessDenied")))

    def test_health_reports_denied_table_files(self) -> None:
        self.assertTrue(self.is_failure_reported("/files/", encode_store_error(403, "AccessDenied")))
