"""Bulks that wait for a red index delay no bulk of another index."""

import random
import string
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ClusterTest, require_result
from servers import Json

MAPPINGS = {"properties": {"text": {"type": "search_as_you_type"}}}
CLIENT_COUNT = 3
BULK_ROW_COUNT = 1000
# A bulk waits 10 s for the owner of a red shard.
MAX_BULK_SECONDS = 7


def create_text_bulk() -> list[Json]:
    """The bulk has about 750 KB."""
    generator = random.Random(1)
    words = ["".join(generator.choices(string.ascii_lowercase, k=generator.randint(3, 10))) for _ in range(3000)]
    lines: list[Json] = []
    for row_id in range(BULK_ROW_COUNT):
        lines += [{"index": {"_id": str(row_id)}}, {"text": " ".join(generator.choices(words, k=100))}]
    return lines


class RedIndexTest(ClusterTest):
    def count_delayed_bulks(self, loses_manifest: bool) -> int:
        """Sends four bulks to `healthy`, while other clients repeat theirs to `damaged`. Counts the late ones."""
        cluster = self.start_cluster()
        directory = cluster.create_index("damaged", 1, MAPPINGS)
        cluster.create_index("healthy", 1, MAPPINGS)
        cluster.write_rows("damaged", [0])
        cluster.fetch_json("POST", "/damaged/_flush")
        cluster.kill_nodes(removes_caches=False)
        if loses_manifest:
            cluster.store.remove_objects(cluster.store.list_objects(directory, "/manifest"))
        cluster.restart_nodes()
        require_result(lambda: cluster.send_request("GET", "/healthy/_count").status == 200, "an open index")
        bulk, is_finished = create_text_bulk(), self.create_event()

        def repeat_bulks() -> None:
            while not is_finished.wait(1):
                cluster.send_request("POST", "/damaged/_bulk", bulk)

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for _ in range(CLIENT_COUNT):
                executor.submit(repeat_bulks)
            time.sleep(3)
            delayed_count = 0
            for _ in range(4):
                start_time = time.monotonic()
                status = cluster.send_request("POST", "/healthy/_bulk", bulk).status
                delayed_count += status != 200 or time.monotonic() - start_time > MAX_BULK_SECONDS
            is_finished.set()
        return delayed_count

    def test_healthy_index_accepts_bulks_beside_a_red_one(self) -> None:
        self.assertEqual(self.count_delayed_bulks(loses_manifest=True), 0)

    def test_healthy_index_accepts_bulks_beside_a_green_one(self) -> None:
        self.assertEqual(self.count_delayed_bulks(loses_manifest=False), 0)
