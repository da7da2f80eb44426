"""The history of a deleted index whose owner crashes just before the index is retired."""

import threading
from collections.abc import Callable
from functools import partial

from cluster_harness import (
    MANUAL_FLUSH,
    Cluster,
    ClusterTest,
    SetupError,
    format_current_time,
    load_concurrent_tests,
    poll_result,
    repeat_test,
    require_result,
)
from expected_failure import check_promise

load_tests = load_concurrent_tests

MAX_DELAY_SECONDS = 5


def create_index_without_coordinator(cluster: Cluster) -> tuple[str, str, int]:
    """Returns the name, the directory and the owner of an index of which the coordinator has no replica."""
    for number in range(12):
        name = f"shop-{number}"
        directory = cluster.create_index(name, number_of_replicas=1, history_retention="1h")
        cluster.wait_until_green()
        status = cluster.fetch_json("GET", "/_freshdex/shards")
        [shard] = [shard for shard in status["shards"] if shard["index"] == name]
        if status["coordinator"] not in (shard["owner"], *shard["standbys"]):
            return name, directory, int(shard["owner"].removeprefix("node-"))
    raise SetupError("expected an index without a replica on the coordinator")


class RetiredHistoryTest(ClusterTest):
    def check_restore_after_takeover(self, delays_requests: bool) -> None:
        cluster = self.create_cluster(MANUAL_FLUSH)
        is_deleted, is_killed, has_history, is_committing, is_collected = (self.create_event() for _ in range(5))
        first_read = threading.Lock()

        def intercept_request(node: int, method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if not is_deleted.is_set():
                return forward_request()
            is_manifest = path.endswith(f"{directory}0/manifest")
            if node == coordinator and is_manifest and not is_committing.is_set():
                response = forward_request()
                if b'"is_terminal":true' in response and first_read.acquire(blocking=False):
                    cluster.processes[owner].kill()
                    is_killed.set()
                    is_committing.wait(MAX_DELAY_SECONDS * delays_requests)
                elif first_read.locked():
                    # The repetitions of the slow GET are slow too.
                    is_collected.wait(MAX_DELAY_SECONDS * delays_requests)
                return response
            if node != coordinator and method == "PUT" and is_manifest and has_history.is_set():
                is_committing.set()
                is_collected.wait(MAX_DELAY_SECONDS * delays_requests)
            response = forward_request()
            if method == "PUT" and f"{directory}0/history/" in path and is_killed.is_set():
                has_history.set()
            if node == coordinator and method == "POST" and is_committing.is_set():
                is_collected.set()
            return response

        for node in range(3):
            cluster.intercept_requests(partial(intercept_request, node))
            cluster.start_node(node)
        cluster.wait_until_green()
        name, directory, owner = create_index_without_coordinator(cluster)
        coordinator = cluster.get_coordinator()
        cluster.write_rows(name, range(5))
        is_deleted.set()
        cluster.fetch_json("DELETE", f"/{name}", node=coordinator)
        require_result(is_killed.is_set, "a terminal manifest")
        if not poll_result(is_collected.is_set, 4 * MAX_DELAY_SECONDS) and delays_requests:
            raise SetupError("expected a flush of the next owner during the collection")
        cluster.processes[owner].wait()
        cluster.start_node(owner)
        cluster.wait_until_green()
        is_deleted.clear()

        response = cluster.send_request("POST", f"/_freshdex/restore/{name}/copy", {"time": format_current_time()})
        check_promise(response.status == 200 or response.body, True)
        check_promise(cluster.read_row_ids("copy"), set(range(5)))

    @repeat_test
    def test_late_flush_keeps_the_last_state_of_a_deleted_index(self) -> None:
        self.check_restore_after_takeover(delays_requests=True)

    def test_takeover_keeps_the_last_state_of_a_deleted_index(self) -> None:
        self.check_restore_after_takeover(delays_requests=False)
