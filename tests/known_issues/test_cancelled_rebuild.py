"""The values of a rebuild that is cancelled just before the coordinator fails, on an index without further writes."""

import time
from collections.abc import Callable

from cluster_harness import ClusterTest, poll_result, require_result
from expected_failure import check_promise


class CancelledRebuildTest(ClusterTest):
    def test_next_coordinator_removes_the_values_of_a_cancelled_rebuild(self) -> None:
        cluster = self.create_cluster("--flush-interval=1s")
        is_cancelling, is_killed = self.create_event(), self.create_event()

        def delay_log(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/wal/" in path and is_cancelling.is_set() and not is_killed.is_set():
                is_killed.wait()
                raise ConnectionResetError
            return forward_request()

        cluster.intercept_requests(delay_log)
        cluster.start_nodes()
        directory = cluster.create_index("shop", 1, {"properties": {"email": {"type": "keyword"}}})
        cluster.fetch_json("POST", "/_freshdex/merges/pause")
        cluster.write_rows("shop", range(10), email="some words")
        # The shard must know of the pause before the rebuild starts.
        time.sleep(1)
        body = {"mappings": {"properties": {"email": {"type": "text"}}}}
        task_id = cluster.fetch_json("POST", "/_freshdex/rebuild/shop?wait_for_completion=false", body)["task"]
        cluster.write_rows("shop", range(10, 20), email="some words")
        cluster.fetch_json("POST", "/shop/_flush")

        def has_text_file() -> bool:
            return b".text-index-" in cluster.store.get_object(f"{directory}0/manifest")

        require_result(has_text_file, "a file of the pending field")
        is_cancelling.set()
        cluster.fetch_json("POST", f"/_tasks/{task_id}/_cancel")
        cluster.kill_nodes()
        is_killed.set()
        cluster.start_nodes()
        cluster.fetch_json("POST", "/_freshdex/merges/resume")
        check_promise(poll_result(lambda: not has_text_file(), 45), True)
