"""Open bugs that comparisons of clients with OpenSearch 3.5 have shown."""

from collections.abc import Callable

from cluster_harness import SETUP_TIMEOUT_SECONDS, ClusterTest, poll_result, repeat_test, require_result
from expected_failure import check_promise, expect_failure
from node_test_case import SharedNodeTestCase


class ClientRequestTest(SharedNodeTestCase):
    @expect_failure
    def test_scroll_accepts_an_alias_of_two_indexes(self) -> None:
        """Wagtail's `ATOMIC_REBUILD` adds the alias to the new index before it deletes the old one."""
        for name in ["old", "new"]:
            self.create_index(name, {"title": "text"}, [{"title": "shoe"}])
            self.require_success("PUT", f"/{name}/_alias/pages")
        check_promise(self.node.send_request("POST", "/pages/_search?scroll=2m", {}).status, 200)


class EndedTaskTest(ClusterTest):
    @expect_failure
    @repeat_test
    def test_no_row_changes_after_the_task_is_missing(self) -> None:
        is_stalled, has_held_put, is_released = self.create_event(), self.create_event(), self.create_event()

        def hold_log_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if is_stalled.is_set() and method == "PUT" and "/wal/" in path:
                has_held_put.set()
                is_released.wait(SETUP_TIMEOUT_SECONDS)
            return forward_request()

        cluster = self.create_cluster()
        cluster.intercept_requests(hold_log_puts)
        cluster.start_nodes(3)
        cluster.create_index("shop", mappings={"properties": {"price": {"type": "long"}}})
        cluster.write_rows("shop", range(10), price=1)
        [shard] = cluster.fetch_json("GET", "/_cat/shards?format=json")
        owner = int(shard["node"].removeprefix("node-"))
        gateway = min({0, 1, 2} - {owner, cluster.get_coordinator()})
        is_stalled.set()
        path, body = "/shop/_update_by_query?wait_for_completion=false", {"script": "ctx._source.price = 2"}
        task_id = cluster.fetch_json("POST", path, body, gateway)["task"]
        require_result(has_held_put.is_set, "a PUT of the log")
        cluster.processes[gateway].kill()
        require_result(lambda: cluster.send_request("GET", f"/_tasks/{task_id}", node=owner).status == 404, "a 404")

        def count_changed_rows() -> int:
            return int(cluster.fetch_json("POST", "/shop/_count", {"query": {"term": {"price": 2}}}, owner)["count"])

        first_count = count_changed_rows()
        is_released.set()
        check_promise(poll_result(lambda: count_changed_rows() != first_count, 30), False)
