"""An export of the intact shards of an index that was restored from a snapshot with a missing table file."""

import pyarrow.parquet

from cluster_harness import ClusterTest, SetupError, load_concurrent_tests, repeat_test, require_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

ROW_COUNT = 90


class DamagedRestoreExportTest(ClusterTest):
    def check_partial_export(self, restarts_node: bool) -> None:
        """The repository has lost the table files of shard 0. A restart begins a new term of the coordinator."""
        cluster = self.start_cluster()
        store = cluster.store
        cluster.create_index("shop", 3)
        cluster.write_rows("shop", range(ROW_COUNT))
        cluster.fetch_json("POST", "/shop/_forcemerge")

        def list_row_counts() -> list[int] | None:
            counts = [shard["row_count"] for shard in cluster.fetch_json("GET", "/_freshdex/shards")["shards"]]
            return counts if sum(counts) == ROW_COUNT else None

        def count_restored_rows() -> int:
            shards = cluster.fetch_json("GET", "/_cat/shards/copy?format=json")
            return sum(int(shard["docs"] or 0) for shard in shards)

        def get_term() -> str:
            return cluster.run_command("inspect").stdout.partition("term ")[2].partition(",")[0]

        intact_count = sum(require_result(list_row_counts, f"{ROW_COUNT} rows in the shards")[1:])
        cluster.register_repository()
        cluster.create_snapshot()
        store.remove_objects(store.list_objects("backups/", "/0/files/"))
        term = require_result(get_term, "the term in the output of inspect")
        if (response := cluster.restore_snapshot()).status != 200:
            raise SetupError(f"expected the start of the restore, found {response}")
        require_result(lambda: count_restored_rows() == intact_count, "the rows of the intact shards")
        if restarts_node:
            cluster.kill_nodes(removes_caches=False)
            cluster.restart_nodes()
            require_result(lambda: count_restored_rows() == intact_count, "the rows of the intact shards")
        cluster.wait_for_reason(r"\[copy\]\[0\].*missing")
        path = store.directory / "copy.parquet"
        result = cluster.run_command("export", "--skip-red-shards", "--retry-timeout=20", "copy", path)
        if not restarts_node and get_term() != term:
            raise SetupError(f"expected no election since term {term}")
        check_promise(
            result.stderr if result.returncode else pyarrow.parquet.read_metadata(path).num_rows, intact_count
        )

    @repeat_test
    def test_export_skips_the_damaged_shard_after_a_restart(self) -> None:
        self.check_partial_export(restarts_node=True)

    @repeat_test
    def test_export_skips_the_damaged_shard_of_a_restore(self) -> None:
        self.check_partial_export(restarts_node=False)
