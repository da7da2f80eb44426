"""A node replays the log of a failed owner beside its own part of the same admitted bulk."""

import random
import string
import threading
from collections.abc import Callable

from cluster_harness import ClusterTest, poll_result, require_result
from expected_failure import check_promise
from servers import Json

ROW_COUNT = 500


def create_descriptions(word_count: int) -> list[Json]:
    generator = random.Random(1)
    words = ["".join(generator.choices(string.ascii_lowercase, k=generator.randint(3, 9))) for _ in range(20_000)]
    rows = [{"description": " ".join(generator.choices(words, k=word_count))} for _ in range(ROW_COUNT)]
    return [line for key, row in enumerate(rows) for line in ({"index": {"_id": key}}, row)]


class TakeoverMemoryTest(ClusterTest):
    def check_takeover(self, word_count: int) -> None:
        """Kills two of three nodes after a bulk, before they have uploaded its flush."""
        cluster = self.create_cluster()
        cluster.memory_mib = 1024
        is_holding, is_released = threading.Event(), self.create_event()

        def hold_table_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/indexes/" in path and "/wal/" not in path and is_holding.is_set():
                is_released.wait(120)
            return forward_request()

        cluster.intercept_requests(hold_table_puts)
        cluster.start_nodes(3)
        cluster.create_index("shop", 6, {"properties": {"description": {"type": "search_as_you_type"}}})
        cluster.wait_until_green()
        is_holding.set()
        is_killed = cluster.limit_memory()
        cluster.fetch_json("POST", "/shop/_bulk", create_descriptions(word_count))
        for node in 1, 2:
            cluster.processes[node].kill()
        is_released.set()

        def has_all_rows() -> bool:
            response = cluster.send_request("GET", "/shop/_count", timeout_seconds=5)
            return response.status == 200 and response.body["count"] == ROW_COUNT

        require_result(lambda: is_killed.is_set() or has_all_rows(), "the takeover or a kill")
        check_promise(poll_result(is_killed.is_set, 3), False)
        cluster.fetch_json("POST", "/shop/_flush")
        check_promise(is_killed.is_set(), False)

    def test_takeover_after_a_small_bulk_fits_memory(self) -> None:
        self.check_takeover(300)

    def test_takeover_after_a_large_bulk_fits_memory(self) -> None:
        self.check_takeover(1900)
