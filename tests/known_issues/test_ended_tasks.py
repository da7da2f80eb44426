"""A task's node is killed while the store holds the log segment with the task's batch."""

from collections.abc import Callable

from cluster_harness import (
    SETUP_TIMEOUT_SECONDS,
    ClusterTest,
    get_release_binary,
    load_concurrent_tests,
    repeat_test,
    require_result,
)
from expected_failure import check_promise

load_tests = load_concurrent_tests

# A node that does not wait for the batch answers within this time.
ANSWER_TIMEOUT_SECONDS = 3


class EndedTaskTestCase(ClusterTest):
    def check_ended_task(self, cancels: bool = False, is_upgrading: bool = False) -> None:
        is_stalled, has_held_put, is_released = self.create_event(), self.create_event(), self.create_event()

        def hold_log_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_stalled.is_set() and method == "PUT" and "/wal/" in path:
                has_held_put.set()
                is_released.wait(SETUP_TIMEOUT_SECONDS)
            return forward_request()

        cluster = self.create_cluster()
        cluster.intercept_requests(hold_log_puts)
        for node, binary in enumerate(
            [get_release_binary() if is_upgrading else cluster.binary, *[cluster.binary] * 2]
        ):
            cluster.binary = binary
            cluster.start_node(node)
            cluster.wait_until_green()
        cluster.create_index("shop", mappings={"properties": {"price": {"type": "long"}}})
        cluster.write_rows("shop", range(10), price=1)
        [shard] = cluster.fetch_json("GET", "/_cat/shards?format=json")
        owner = int(shard["node"].removeprefix("node-"))
        gateway = max({0, 1, 2} - {owner, cluster.get_coordinator()})
        node = max({0, 1, 2} - {gateway})
        is_stalled.set()
        path, body = "/shop/_update_by_query?wait_for_completion=false", {"script": "ctx._source.price = 2"}
        task_id = cluster.fetch_json("POST", path, body, gateway)["task"]
        require_result(has_held_put.is_set, "a PUT of the log")
        cluster.processes[gateway].kill()
        require_result(lambda: len(cluster.fetch_json("GET", "/_cat/nodes?format=json", node=node)) == 2, "2 nodes")

        def is_task_missing() -> bool:
            method, path = ("POST", f"/_tasks/{task_id}/_cancel") if cancels else ("GET", f"/_tasks/{task_id}")
            response = cluster.send_request(method, path, None, node, ANSWER_TIMEOUT_SECONDS)
            return response.status == (200 if cancels else 404)

        def count_changed_rows() -> int:
            return int(cluster.fetch_json("POST", "/shop/_count", {"query": {"term": {"price": 2}}}, node)["count"])

        if not is_task_missing():
            is_released.set()
            require_result(is_task_missing, "a missing task")
        first_count = count_changed_rows()
        is_released.set()
        cluster.fetch_json("POST", "/shop/_flush", node=node)
        check_promise(count_changed_rows(), first_count)


class EndedTaskTest(EndedTaskTestCase):
    @repeat_test
    def test_no_row_changes_after_the_task_is_missing(self) -> None:
        self.check_ended_task()

    @repeat_test
    def test_no_row_changes_after_a_cancellation_has_missed_the_task(self) -> None:
        self.check_ended_task(cancels=True)
