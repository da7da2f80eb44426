"""Restores of little data fit in a node's memory and its cache."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, ClusterTest, format_current_time, poll_result
from expected_failure import check_promise

ROW_IDS = range(250)
ROW_BYTES = 32 * 1024
RESTORE_TIMEOUT_SECONDS = 300


def has_rows(cluster: Cluster, name: str, row_ids: range) -> bool:
    return cluster.read_row_ids(name, 0) == set(row_ids)


class RestoreResourceTest(ClusterTest):
    def write_history(self, shard_count: int, round_count: int, *flags: str) -> tuple[Cluster, str]:
        """Overwrites 8 MiB of rows `round_count` times, and kills the node. Returns a time after the writes."""
        cluster = self.start_cluster(*flags)
        cluster.create_index("shop", shard_count, {"dynamic": False}, history_retention="7d")
        for _ in range(round_count):
            cluster.write_rows("shop", ROW_IDS, blob_bytes=ROW_BYTES)
        time.sleep(2)
        time_text = format_current_time()
        time.sleep(2)
        cluster.purge_index("shop")
        cluster.kill_nodes()
        return cluster, time_text

    def start_restore(self, cluster: Cluster, time_text: str) -> None:
        cluster.send_request("POST", "/_freshdex/restore/shop/copy?wait_for_completion=false", {"time": time_text})

    def test_restore_of_many_small_indexes_fits_in_the_memory_of_their_source(self) -> None:
        source, names = self.create_cluster(), [f"tenant-{number}" for number in range(150)]
        target = Cluster(source.store, name="target")
        mappings = {"properties": {f"field_{number}": {"type": "keyword"} for number in range(150)}}
        for cluster in source, target:
            cluster.memory_mib = 512
            cluster.start_nodes()
            cluster.register_repository()
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda name: source.create_index(name, 1, mappings), names))
            list(executor.map(lambda name: source.write_rows(name, range(5)), names))
        source.create_snapshot()
        source.kill_nodes()
        is_killed = target.limit_memory()
        target.send_request("POST", "/_snapshot/backups/monday/_restore")
        poll_result(
            lambda: is_killed.is_set() or all(has_rows(target, name, range(5)) for name in names),
            RESTORE_TIMEOUT_SECONDS,
        )
        check_promise((is_killed.is_set(), target.is_green()), (False, True))

    def test_restore_to_a_time_stays_within_the_memory(self) -> None:
        cluster, time_text = self.write_history(12, 80)
        cluster.memory_mib = 256
        cluster.start_nodes()
        is_killed = cluster.limit_memory()
        self.start_restore(cluster, time_text)
        poll_result(lambda: is_killed.is_set() or has_rows(cluster, "copy", ROW_IDS), RESTORE_TIMEOUT_SECONDS)
        check_promise((is_killed.is_set(), has_rows(cluster, "copy", ROW_IDS)), (False, True))

    def test_restore_to_a_time_needs_no_cache_space_for_overwritten_rows(self) -> None:
        """The index has 4 MiB of files, and its history has 160 MiB."""
        self.require_mounts()
        cluster, time_text = self.write_history(1, 40, "--memtable-mib=8")
        cluster.cache_mib = 64
        cluster.start_nodes()
        self.start_restore(cluster, time_text)
        check_promise(cluster.read_row_ids("copy", 60), set(ROW_IDS))
