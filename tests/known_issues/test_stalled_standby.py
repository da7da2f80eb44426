"""A bulk into n-grams while the shard's standby is paused."""

import random
import signal
import threading
import time

from cluster_harness import Cluster, ClusterTest, SetupError
from expected_failure import check_promise
from servers import Json

# Shorter than the 1 s after which the coordinator removes a node.
PAUSE_SECONDS = 0.9


def create_title_bulk(row_count: int) -> list[Json]:
    """Each row has 250 bytes, and a forecast of about 31 kB."""
    generator = random.Random(1)
    lines: list[Json] = []
    for key in range(row_count):
        title = " ".join(f"{generator.getrandbits(40):010x}" for _ in range(20))
        lines += [{"index": {"_id": key}}, {"title": title}]
    return lines


def choose_index(cluster: Cluster) -> tuple[str, int, int]:
    """Returns the name, the owner and the standby of an index whose standby is not on the coordinator's node."""
    nodes = {
        (replica["index"], replica["prirep"]): int(replica["node"].removeprefix("node-"))
        for replica in cluster.fetch_json("GET", "/_cat/shards?format=json")
        if replica["node"]
    }
    for (name, role), node in nodes.items():
        if role == "r" and node != cluster.get_coordinator() and (name, "p") in nodes:
            return name, nodes[name, "p"], node
    raise SetupError("expected a standby that is not on the coordinator's node")


class StalledStandbyTest(ClusterTest):
    def count_bulks_within_pause(self, row_count: int) -> int:
        """Pauses the standby five times, and returns how many of the five bulks are acknowledged within their pause."""
        cluster = self.create_cluster(store_flags=["--put-latency=0ms..0ms", "--get-latency=0ms..0ms"])
        # The larger bulk exceeds the share of this memory from which a standby gets a reservation.
        cluster.memory_mib = 512
        cluster.start_nodes(3)
        mappings = {"properties": {"title": {"type": "search_as_you_type"}}}
        for number in range(3):
            cluster.create_index(f"shop-{number}", mappings=mappings, number_of_replicas=1)
        bulk, bulk_count = create_title_bulk(row_count), 0
        for _ in range(5):
            cluster.wait_until_green()
            name, owner, standby = choose_index(cluster)
            cluster.fetch_json("POST", f"/{name}/_bulk", bulk, owner)
            process, start_time = cluster.processes[standby], time.monotonic()
            process.send_signal(signal.SIGSTOP)
            timer = threading.Timer(PAUSE_SECONDS, process.send_signal, [signal.SIGCONT])
            timer.start()
            cluster.fetch_json("POST", f"/{name}/_bulk", bulk, owner)
            bulk_count += time.monotonic() - start_time < PAUSE_SECONDS
            timer.join()
            time.sleep(2)
        return bulk_count

    def test_small_bulk_does_not_wait_for_paused_standby(self) -> None:
        check_promise(self.count_bulks_within_pause(2) >= 3, True)

    def test_bulk_with_reservation_does_not_wait_for_paused_standby(self) -> None:
        check_promise(self.count_bulks_within_pause(200) >= 3, True)
