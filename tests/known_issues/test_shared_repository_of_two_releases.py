"""A cluster of release 0.3.0 and one at cluster version 5 store snapshots in one repository."""

import itertools
import time
from collections.abc import Callable

from cluster_harness import Cluster, ClusterTest, get_release_binary, poll_result, require_result

SNAPSHOT_TIMEOUT_SECONDS = 30


def has_succeeded(cluster: Cluster, path: str) -> bool:
    state: str = cluster.fetch_json("GET", path)["snapshots"][0]["state"]
    return state == "SUCCESS"


class SharedRepositoryTest(ClusterTest):
    def test_old_cluster_stores_and_deletes_a_snapshot_beside_a_danish_field(self) -> None:
        upgraded, may_upload, numbers = self.create_cluster(), self.create_event(), itertools.count()

        def delay_upload(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/files/" in path:
                may_upload.wait()
            return forward_request()

        def store_snapshot_with_history() -> str | None:
            """A snapshot has a history object if the flush of its freeze includes a later one."""
            path = f"/_snapshot/backups/monday-{next(numbers)}"
            may_upload.clear()
            flush = ("POST", "/articles/_flush", 1)
            for method, request_path, timeout_seconds in [flush, ("PUT", path, 30), flush]:
                upgraded.write_rows("articles", range(5), title="lampe")
                upgraded.send_request(method, request_path, timeout_seconds=timeout_seconds)
                time.sleep(0.5)
            may_upload.set()
            require_result(lambda: has_succeeded(upgraded, path), "a complete snapshot")
            return path if upgraded.store.list_objects("backups/", "/history/") else None

        may_upload.set()
        upgraded.intercept_requests(delay_upload)
        upgraded.start_nodes()
        upgraded.register_repository()
        upgraded.create_index("articles", mappings={"properties": {"title": {"type": "text", "analyzer": "danish"}}})
        snapshot_path = require_result(store_snapshot_with_history, "a snapshot with a history object")

        old = Cluster(upgraded.store, name="old")
        old.binary = get_release_binary()
        old.start_nodes()
        old.create_index("shop")
        old.write_rows("shop", range(5))
        old.register_repository()
        old.fetch_json("PUT", "/_snapshot/backups/tuesday")
        self.assertTrue(poll_result(lambda: has_succeeded(old, "/_snapshot/backups/tuesday"), SNAPSHOT_TIMEOUT_SECONDS))
        # The deletion collects the garbage of the whole repository.
        old.fetch_json("DELETE", "/_snapshot/backups/tuesday")
        self.assertTrue(upgraded.store.list_objects("backups/", "/history/"))
        self.assertEqual(upgraded.restore_snapshot(snapshot_path).status, 200)
        self.assertEqual(upgraded.read_row_ids("copy"), set(range(5)))
