"""A purge after a cancelled rebuild, when a rebuild of another field has followed it."""

import time

from cluster_harness import Cluster, ClusterTest, SetupError, load_concurrent_tests, poll_result
from expected_failure import check_promise
from servers import Json

load_tests = load_concurrent_tests

SECRET = "secret-0123456789abcdef"
COLLECTION_TIMEOUT_SECONDS = 45


def start_rebuild(cluster: Cluster, properties: Json) -> str:
    body = {"mappings": {"properties": properties}}
    return str(cluster.fetch_json("POST", "/_freshdex/rebuild/shop?wait_for_completion=false", body)["task"])


class RetiredValueTest(ClusterTest):
    def find_replaced_value(self, starts_second_rebuild: bool) -> list[str]:
        """Returns the objects that have the replaced value after a purge. Merges are paused throughout."""
        cluster = self.start_cluster()
        properties = {"email": {"type": "keyword"}, "price": {"type": "long"}}
        directory = cluster.create_index("shop", 1, {"properties": properties})
        cluster.write_rows("shop", [0], email="other")
        cluster.fetch_json("POST", "/_freshdex/merges/pause")
        # The shard must know of the pause before the rebuild starts.
        time.sleep(1)
        task_id = start_rebuild(cluster, {"email": {"type": "keyword", "normalizer": "lowercase"}})
        cluster.write_rows("shop", [1], email=SECRET)
        cluster.fetch_json("POST", f"/_tasks/{task_id}/_cancel")
        if not cluster.store.find_text(SECRET, directory):
            raise SetupError("expected the value in the store before its replacement")
        cluster.fetch_json("POST", "/shop/_update/1", {"doc": {"email": "erased"}})
        if starts_second_rebuild:
            start_rebuild(cluster, {"price": {"type": "double"}})
            cluster.write_rows("shop", [0], email="another")
        cluster.purge_index("shop")
        poll_result(lambda: not cluster.store.find_text(SECRET, directory), COLLECTION_TIMEOUT_SECONDS, 2)
        return cluster.store.find_text(SECRET, directory)

    def test_purge_removes_replaced_value_during_the_next_rebuild(self) -> None:
        check_promise(self.find_replaced_value(starts_second_rebuild=True), [])

    def test_purge_removes_replaced_value_after_one_cancelled_rebuild(self) -> None:
        self.assertEqual(self.find_replaced_value(starts_second_rebuild=False), [])
