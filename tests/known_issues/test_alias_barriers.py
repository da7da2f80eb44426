"""A move of an alias's write index is repeated while an earlier write to the former one is undecided."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, SetupError, load_concurrent_tests
from expected_failure import check_promise

load_tests = load_concurrent_tests

CLIENT_TIMEOUT_SECONDS = 2


class AliasBarrierTest(ClusterTest):
    def is_acknowledged_early(self, adds_third_index: bool) -> bool:
        """Returns whether the repetition gets 200 before a row appears in the former write index."""
        cluster, is_available, is_held = self.create_cluster(), self.create_event(), self.create_event()
        is_available.set()
        held_directories: list[str] = []

        def hold_request(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            is_segment = method == "PUT" and "/wal/" in path and any(name in path for name in held_directories)
            if is_segment and not is_available.is_set():
                is_held.set()
                is_available.wait()
            return forward_request()

        def add_alias(index_name: str, **options: bool) -> int:
            body = {"actions": [{"add": {"index": index_name, "alias": "shop", **options}}]}
            return cluster.send_request("POST", "/_aliases", body, timeout_seconds=CLIENT_TIMEOUT_SECONDS).status

        cluster.intercept_requests(hold_request)
        cluster.start_nodes()
        held_directories.append(cluster.create_index("old"))
        cluster.create_index("new")
        cluster.create_index("third")
        cluster.fetch_json("PUT", "/old/_alias/shop")
        is_available.clear()
        with ThreadPoolExecutor(1) as pool:
            write = pool.submit(cluster.send_request, "PUT", "/shop/_doc/1", {"price": 1})
            is_held.wait(CLIENT_TIMEOUT_SECONDS)
            time.sleep(0.5)
            first_status = add_alias("new", is_write_index=True)
            if adds_third_index:
                add_alias("third")
            status = add_alias("new", is_write_index=True)
            count = cluster.send_request("GET", "/old/_count")
            is_available.set()
        if first_status == 200 or write.result().status != 201 or write.result().body["_index"] != "old":
            raise SetupError(f"expected a waiting move and a write to [old], found {first_status}, {write.result()}")
        return status == 200 and count.status == 200 and count.body["count"] == 0

    def test_repeated_move_waits_although_a_third_index_has_the_alias(self) -> None:
        check_promise(self.is_acknowledged_early(adds_third_index=True), False)

    def test_repeated_move_waits_for_the_only_other_index(self) -> None:
        self.assertFalse(self.is_acknowledged_early(adds_third_index=False))
