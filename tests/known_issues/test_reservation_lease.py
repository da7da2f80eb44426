"""The capacity that a gateway has reserved on an owner, after that gateway is killed."""

import random
import threading
import time
from collections.abc import Callable

from cluster_harness import ClusterTest, SetupError, repeat_test
from expected_failure import check_promise
from servers import Json

BULK_PATH = "/shop/_bulk?filter_path=errors,error"


def create_title_bulk() -> list[Json]:
    """The bulk has 1.5 MB, and a forecast of 187 MB, which is 70% of what a node of 1 GiB admits."""
    generator = random.Random(1)
    lines: list[Json] = []
    for key in range(6000):
        title = " ".join(f"{generator.getrandbits(40):010x}" for _ in range(20))
        lines += [{"index": {"_id": key}}, {"title": title}]
    return lines


class LeakedReservationTest(ClusterTest):
    def check_bulk_after_kill(self, is_write_in_flight: bool) -> None:
        """The killed node has no replica, and is not the coordinator."""
        cluster, is_armed, is_logged = self.create_cluster(), threading.Event(), threading.Event()
        is_killed = self.create_event()

        def intercept_request(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            response = forward_request()
            if method == "PUT" and "/wal/" in path and is_armed.is_set():
                is_logged.set()
                is_killed.wait()
            return response

        cluster.intercept_requests(intercept_request)
        cluster.memory_mib = 1024
        cluster.start_nodes(3)
        cluster.create_index("shop", mappings={"properties": {"title": {"type": "search_as_you_type"}}})
        cluster.wait_until_green()
        owner = int(cluster.fetch_json("GET", "/_cat/shards?format=json")[0]["node"].removeprefix("node-"))
        gateway = min({0, 1, 2} - {owner, cluster.get_coordinator()})
        bulk = create_title_bulk()
        time.sleep(2)
        is_armed.set()
        sender = threading.Thread(target=cluster.send_request, args=("POST", BULK_PATH, bulk, gateway))
        sender.start()
        if not is_logged.wait(60):
            raise SetupError("expected a PUT of the log within 60 s")
        if not is_write_in_flight:
            is_killed.set()
            sender.join()
            time.sleep(1)
        cluster.processes[gateway].kill()
        is_killed.set()
        sender.join()
        cluster.fetch_json("POST", "/shop/_flush", node=owner)
        check_promise(cluster.send_request("POST", BULK_PATH, bulk, owner).status, 200)

    @repeat_test
    def test_bulk_succeeds_after_kill_of_idle_gateway(self) -> None:
        self.check_bulk_after_kill(False)

    @repeat_test
    def test_bulk_succeeds_after_kill_of_gateway_with_reservation(self) -> None:
        self.check_bulk_after_kill(True)
