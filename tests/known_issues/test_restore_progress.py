"""The progress of a restore in `_cat/recovery`."""

from collections.abc import Callable

from cluster_harness import SETUP_TIMEOUT_SECONDS, ClusterTest, poll_result, require_result


class RestoreProgressTest(ClusterTest):
    def test_recoveries_list_the_copy_from_a_repository(self) -> None:
        cluster, is_copying, is_finished = self.create_cluster(), self.create_event(), self.create_event()

        def delay_files(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "GET" and path.startswith("/backups/") and "/files/" in path:
                is_copying.set()
                is_finished.wait()
            return forward_request()

        cluster.intercept_requests(delay_files)
        cluster.start_nodes()
        cluster.create_index("shop")
        cluster.write_rows("shop", range(100))
        cluster.register_repository()
        cluster.create_snapshot()
        cluster.restore_snapshot()
        require_result(is_copying.is_set, "a GET of a table file in the repository")
        rows = poll_result(lambda: cluster.fetch_json("GET", "/_cat/recovery?format=json"), SETUP_TIMEOUT_SECONDS)
        self.assertEqual([row["stage"] for row in rows], ["index"])
        is_finished.set()
        cluster.wait_until_green()
        require_result(lambda: not cluster.fetch_json("GET", "/_cat/recovery?format=json"), "no recovery")
