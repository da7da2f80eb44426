"""Lost and late segments of shared logs and of a shard's own log."""

import threading
import time
from collections.abc import Callable
from functools import partial

from cluster_harness import (
    MANUAL_FLUSH,
    ClusterTest,
    SetupError,
    check_loss_is_reported,
    create_bulk,
    load_concurrent_tests,
    poll_result,
    repeat_test,
    require_result,
)
from expected_failure import check_promise

load_tests = load_concurrent_tests

SECRET = "secret-0123456789abcdef"


class LogTest(ClusterTest):
    @repeat_test
    def test_shared_log_proves_the_loss_of_a_link_and_its_marker(self) -> None:
        cluster = self.start_cluster(MANUAL_FLUSH)
        directory = cluster.create_index("shop", 5)
        row_ids: set[int] = set()

        def write_single_rows() -> None:
            for row_id in range(len(row_ids), len(row_ids) + 60):
                cluster.write_rows("shop", [row_id])
                row_ids.add(row_id)

        def list_final_markers() -> set[str]:
            """A shard that has left the shared log has later segments of its own, which prove the loss."""
            last_paths = {path.rsplit("/", 1)[0]: path for path in cluster.store.list_objects(directory)}
            return {path for path in last_paths.values() if path.endswith("-linked")}

        def join_shared_log() -> set[str]:
            earlier_markers = list_final_markers()
            write_single_rows()
            return earlier_markers & list_final_markers()

        markers = require_result(join_shared_log, "a shard that stays in a shared log")
        cluster.kill_nodes()
        if not (marker := min(markers & list_final_markers(), default=None)):
            raise SetupError("expected a log that ends with a link")
        cluster.store.remove_objects([marker.removesuffix("-linked"), marker])
        cluster.restart_nodes()
        check_loss_is_reported(cluster, row_ids)

    @repeat_test
    def test_segment_that_returns_just_after_the_seal_is_not_green(self) -> None:
        cluster = self.start_cluster(MANUAL_FLUSH)
        store, directory = cluster.store, cluster.create_index("shop")
        cluster.write_rows("shop", [0])
        time.sleep(2)
        earlier_paths = store.list_objects(directory, "/wal/")
        cluster.write_rows("shop", range(1, 11))
        cluster.kill_nodes()
        time.sleep(1)
        lost_objects = store.remove_objects(store.list_objects(directory, "/wal/").keys() - earlier_paths)
        cluster.restart_nodes()
        require_result(lambda: cluster.read_row_ids("shop"), "an open shard")
        store.put_objects(lost_objects)
        if cluster.read_row_ids("shop") == set(range(11)):
            raise SetupError("expected a shard without the rows of the lost segments")
        cluster.wait_for_reason(lost_objects[0][0].removeprefix(f"{cluster.directory}/"))
        check_promise(cluster.is_green(), False)
        check_promise(cluster.run_command("inspect").returncode, 1)

    @repeat_test
    def test_partition_leaves_no_false_reason_and_no_deleted_row(self) -> None:
        """The store accepts a node's PUT to a shared log. The node is cut off until that object has been collected."""
        cluster = self.create_cluster("--flush-interval=2s")
        store, is_healed, is_load_finished = cluster.store, self.create_event(), self.create_event()
        candidate_nodes: set[int] = set()
        unanswered_puts: list[tuple[int, str]] = []

        def cut_off_node(node: int, method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            def is_cut_off() -> bool:
                return bool(unanswered_puts) and unanswered_puts[0][0] == node and not is_healed.is_set()

            is_shared_put = node in candidate_nodes and method == "PUT" and "/shared/" in path
            response = b"" if is_cut_off() else forward_request()
            if is_shared_put and not unanswered_puts:
                unanswered_puts.append((node, path.removeprefix("/")))
            if response and not is_cut_off():
                return response
            is_healed.wait()
            # The node's own retry races with its fencing, so the proxy delivers that duplicate.
            if response and method == "PUT" and "/shared/" in path:
                forward_request()
            raise ConnectionResetError

        for node in range(3):
            cluster.intercept_requests(partial(cut_off_node, node))
            cluster.start_node(node)
        cluster.wait_until_green()
        directory, coordinator = cluster.create_index("shop", 6, number_of_replicas=1), cluster.get_coordinator()
        cluster.wait_until_green()

        def generate_load() -> None:
            while not is_load_finished.wait(0.005):
                cluster.send_request("POST", "/shop/_bulk", create_bulk(range(60), {"title": SECRET}), coordinator)

        writers = [threading.Thread(target=generate_load, daemon=True) for _ in range(4)]
        for writer in writers:
            writer.start()
        require_result(lambda: store.list_objects(directory, "/shared/"), "a shared log")
        time.sleep(3)
        candidate_nodes.update({0, 1, 2} - {coordinator})
        path = require_result(lambda: unanswered_puts, "a PUT to a shared log")[0][1]
        time.sleep(20)
        require_result(lambda: not store.get_object(path), f"the collection of {path}")
        is_healed.set()
        time.sleep(5)
        is_load_finished.set()
        for writer in writers:
            writer.join()
        cluster.wait_until_green()
        cluster.fetch_json("POST", "/shop/_bulk", [{"delete": {"_id": str(row_id)}} for row_id in range(60)])
        cluster.purge_index("shop")

        def list_remnants() -> list[str]:
            reasons = [reason for reason in cluster.get_reasons().splitlines() if "/wal/" in reason]
            return reasons or store.find_text(SECRET, directory, "/wal/")

        poll_result(lambda: not list_remnants(), 60, 5)
        check_promise(list_remnants(), [])
