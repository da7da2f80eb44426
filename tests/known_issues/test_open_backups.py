"""Exports, restores and `inspect` that give a wrong result or none."""

import subprocess
import time
from collections.abc import Callable

import pyarrow.parquet

from cluster_harness import (
    ENVIRONMENT,
    MANUAL_FLUSH,
    NO_RESPONSE,
    Cluster,
    ClusterTest,
    SetupError,
    create_bulk,
    load_concurrent_tests,
    repeat_test,
    require_result,
)
from expected_failure import check_promise, expect_failure
from servers import Json

load_tests = load_concurrent_tests

LONG = {"type": "long"}
NESTED = {"type": "nested", "properties": {"stock": LONG}}
CLOCK_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += OFFSET_SECONDS;
    return result;
}
"""


def offset_wall_clock(cluster: Cluster, offset_seconds: int) -> None:
    """Applies to the nodes that start afterward."""
    path = str(cluster.store.directory / "clock.so")
    command = ["cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={offset_seconds}", "-o", path, "-x", "c", "-"]
    subprocess.run(command, input=CLOCK_LIBRARY_SOURCE, text=True, check=True)
    cluster.environment = ENVIRONMENT | {"LD_PRELOAD": path}


def sum_numbers(value: Json) -> int:
    """Takes a struct of lists as well as a list of structs."""
    if isinstance(value, dict | list):
        return sum(map(sum_numbers, value.values() if isinstance(value, dict) else value))
    return int(value or 0)


class ExportTest(ClusterTest):
    def check_partial_export(
        self, damage_shard: Callable[[Cluster, str], object], restart_count: int = 1, has_undecided_batch: bool = False
    ) -> None:
        cluster = self.create_cluster(*[MANUAL_FLUSH] * has_undecided_batch)
        is_writing, is_killed = self.create_event(), self.create_event()

        def delay_log(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/0/wal/" in path and is_writing.is_set() and not is_killed.is_set():
                is_killed.wait()
                raise ConnectionResetError
            return forward_request()

        if has_undecided_batch:
            cluster.intercept_requests(delay_log)
        cluster.start_nodes()
        directory, path = cluster.create_index("shop", 3), cluster.store.directory / "shop.parquet"
        cluster.write_rows("shop", range(90))
        cluster.fetch_json("POST", "/shop/_forcemerge")

        def list_row_counts() -> list[int] | None:
            counts = [shard["row_count"] for shard in cluster.fetch_json("GET", "/_freshdex/shards")["shards"]]
            return counts if sum(counts) == 90 else None

        intact_count = sum(require_result(list_row_counts, "90 rows in the shards")[1:])
        if has_undecided_batch:
            is_writing.set()
            if cluster.send_request("POST", "/shop/_bulk", create_bulk(range(90), {}), 0, 3).status != NO_RESPONSE:
                raise SetupError("expected a bulk that waits for the log of shard 0")
        for restart_number in range(restart_count):
            cluster.kill_nodes()
            is_killed.set()
            if restart_number == 0:
                damage_shard(cluster, f"{directory}0/")
            cluster.restart_nodes()
            cluster.wait_for_reason(r"\[shop\]\[0\].*(missing|corrupt)")
        result = cluster.run_command("export", "--skip-red-shards", "--retry-timeout=30", "shop", path)
        check_promise(
            result.stderr if result.returncode else pyarrow.parquet.read_metadata(path).num_rows, intact_count
        )

    def test_export_skips_a_shard_with_a_corrupt_table_file(self) -> None:
        self.check_partial_export(
            lambda cluster, directory: cluster.store.corrupt_objects(cluster.store.list_objects(directory, "/files/"))
        )

    def test_export_skips_a_shard_without_a_manifest(self) -> None:
        self.check_partial_export(lambda cluster, directory: cluster.store.remove_objects([f"{directory}manifest"]))

    @expect_failure
    def test_export_skips_a_shard_with_a_repair_marker(self) -> None:
        """The other shards find the marker of the first restart in the second one."""

        def remove_directory(cluster: Cluster, directory: str) -> None:
            cluster.store.remove_objects(cluster.store.list_objects(directory))

        self.check_partial_export(remove_directory, restart_count=2)

    @expect_failure
    @repeat_test
    def test_export_has_the_shards_with_an_undecided_batch(self) -> None:
        self.check_partial_export(
            lambda cluster, directory: cluster.store.remove_objects([f"{directory}manifest"]), has_undecided_batch=True
        )

    def check_round_trip(self, settings: Json, mappings: Json, row: Json, mapping_change: Json = None) -> None:
        cluster = self.start_cluster()
        cluster.create_index("shop", 1, mappings, **settings)
        cluster.fetch_json("PUT", "/shop/_doc/1", row)
        if mapping_change:
            cluster.fetch_json("PUT", "/shop/_mapping", mapping_change)
        path, source = cluster.store.directory / "shop.parquet", cluster.fetch_json("GET", "/shop/_doc/1")["_source"]
        cluster.run_command("export", "shop", path).check_returncode()
        result = cluster.run_command("import", "copy", path)
        check_promise(
            result.stderr if result.returncode else cluster.fetch_json("GET", "/copy/_doc/1")["_source"], source
        )

    def test_import_respects_the_limit_of_nested_fields(self) -> None:
        mappings = {"properties": {f"field_{number}": NESTED for number in range(51)}}
        self.check_round_trip({"mapping.nested_fields.limit": 100}, mappings, {"field_1": [{"stock": 1}]})

    def test_import_with_ignore_malformed_keeps_the_source(self) -> None:
        self.check_round_trip(
            {"mapping.ignore_malformed": True},
            {"dynamic": False, "properties": {"price": LONG}},
            {"price": "n/a", "size.width": 3},
            {"properties": {"size": {"properties": {"width": LONG}}}},
        )

    def test_exported_column_has_every_nested_child(self) -> None:
        cluster = self.start_cluster()
        cluster.create_index("shop", 1, {"properties": {"variants": NESTED}})
        cluster.write_rows("shop", [1], variants=[{"stock": 1}, {"stock": 20}])
        path = cluster.store.directory / "shop.parquet"
        cluster.run_command("export", "shop", path).check_returncode()
        check_promise(sum_numbers(pyarrow.parquet.read_table(path).column("variants").to_pylist()), 21)


class RestoreTest(ClusterTest):
    def test_inspect_checks_the_snapshot_of_a_deleted_index(self) -> None:
        cluster = self.start_cluster()
        directory = cluster.create_index("shop")
        cluster.write_rows("shop", range(100))
        cluster.fetch_json("POST", "/shop/_forcemerge")
        cluster.fetch_json("PUT", "/_snapshot/local", {"type": "store"})
        cluster.create_snapshot("/_snapshot/local/monday")
        cluster.fetch_json("DELETE", "/shop")
        time.sleep(3)
        cluster.kill_nodes()
        cluster.run_command("inspect").check_returncode()
        cluster.store.remove_objects(cluster.store.list_objects(directory, "/files/"))
        check_promise(cluster.run_command("inspect").returncode, 1)
