"""A purge before the pass that removes the values of a cancelled rebuild."""

import time

from cluster_harness import ClusterTest, SetupError, load_concurrent_tests, poll_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

SECRET = "secret-0123456789abcdef"
COLLECTION_TIMEOUT_SECONDS = 45


class RetiredValueTest(ClusterTest):
    def find_replaced_value(self, cancels_rebuild: bool) -> list[str]:
        """Returns the objects that have the replaced value after a purge. Merges are paused throughout."""
        cluster = self.start_cluster()
        directory = cluster.create_index("shop", 1, {"properties": {"email": {"type": "keyword"}}})
        cluster.write_rows("shop", [0], email="other")
        cluster.fetch_json("POST", "/_freshdex/merges/pause")
        # The shard must know of the pause before the rebuild starts.
        time.sleep(1)
        if cancels_rebuild:
            body = {"mappings": {"properties": {"email": {"type": "keyword", "normalizer": "lowercase"}}}}
            task_id = cluster.fetch_json("POST", "/_freshdex/rebuild/shop?wait_for_completion=false", body)["task"]
        cluster.write_rows("shop", [1], email=SECRET)
        if cancels_rebuild:
            cluster.fetch_json("POST", f"/_tasks/{task_id}/_cancel")
        if not cluster.store.find_text(SECRET, directory):
            raise SetupError("expected the value in the store before its replacement")
        cluster.fetch_json("POST", "/shop/_update/1", {"doc": {"email": "erased"}})
        cluster.purge_index("shop")
        poll_result(lambda: not cluster.store.find_text(SECRET, directory), COLLECTION_TIMEOUT_SECONDS, 2)
        return cluster.store.find_text(SECRET, directory)

    def test_purge_removes_replaced_value_after_cancelled_rebuild(self) -> None:
        check_promise(self.find_replaced_value(cancels_rebuild=True), [])

    def test_purge_removes_replaced_value_without_rebuild(self) -> None:
        self.assertEqual(self.find_replaced_value(cancels_rebuild=False), [])
