"""Overwrites of a small index on a node with little memory."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest
from expected_failure import check_promise
from servers import Json

ROW_COUNT = 6000
LARGE_BULK_COUNT = 40


def create_row(generator: random.Random) -> Json:
    """The row has about 7 kB."""

    def create_text() -> str:
        return f"filler{generator.randrange(1000)} " * generator.choice([1, 280])

    return {"body": create_text(), "variants": [{"label": create_text(), "stock": stock} for stock in range(4)]}


class OverwriteTest(ClusterTest):
    def check_overwrites(self, memory_mib: int) -> None:
        cluster, is_finished, refusals = self.create_cluster(), threading.Event(), []
        cluster.memory_mib = memory_mib
        cluster.start_nodes()
        cluster.create_index("shop", 9, {"properties": {"body": {"type": "text"}, "variants": {"type": "nested"}}})

        def send_bulks(item_count: int) -> None:
            """The client with the largest bulks ends the load."""
            generator = random.Random(item_count)
            for _ in range(LARGE_BULK_COUNT * 1500 // item_count):
                lines: list[Json] = []
                for key in generator.sample(range(ROW_COUNT), item_count):
                    lines += [{"update": {"_id": key}}, {"doc": create_row(generator), "doc_as_upsert": True}]
                response = cluster.send_request("POST", "/shop/_bulk?filter_path=errors,error", lines)
                if "nearly exhausted its memory" in str(response.body):
                    refusals.append(response.status)
                if refusals or is_finished.is_set():
                    break
            is_finished.set()

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(send_bulks, [1500, 100, 30, 4]))
        check_promise(refusals, [])

    def test_overwrites_fit_2048_mib(self) -> None:
        self.check_overwrites(2048)

    def test_overwrites_fit_512_mib(self) -> None:
        self.check_overwrites(512)
