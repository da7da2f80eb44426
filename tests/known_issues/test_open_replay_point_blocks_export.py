"""The store has lost the log of a flushed shard for good, and the operator saves the other shards."""

import pyarrow.parquet

from cluster_harness import MANUAL_FLUSH, ClusterTest, load_concurrent_tests, require_result
from expected_failure import check_promise, expect_failure

load_tests = load_concurrent_tests

ROW_COUNT = 90


class ReplayPointBlocksExportTest(ClusterTest):
    def check_partial_export(self, lost_substring: str) -> None:
        cluster = self.start_cluster(MANUAL_FLUSH)
        directory, path = cluster.create_index("shop", 3), cluster.store.directory / "shop.parquet"
        cluster.write_rows("shop", range(ROW_COUNT))
        cluster.fetch_json("POST", "/shop/_flush")

        def list_row_counts() -> list[int] | None:
            counts = [shard["row_count"] for shard in cluster.fetch_json("GET", "/_freshdex/shards")["shards"]]
            return counts if sum(counts) == ROW_COUNT else None

        intact_count = sum(require_result(list_row_counts, f"{ROW_COUNT} rows in the shards")[1:])
        cluster.kill_nodes()
        cluster.store.remove_objects(cluster.store.list_objects(f"{directory}0/", lost_substring))
        cluster.restart_nodes()
        cluster.wait_for_reason(r"\[shop\]\[0\].*missing")
        result = cluster.run_command("export", "--skip-red-shards", "--retry-timeout=15", "shop", path)
        check_promise(
            result.stderr if result.returncode else pyarrow.parquet.read_metadata(path).num_rows, intact_count
        )

    @expect_failure
    def test_export_skips_a_shard_with_a_lost_log(self) -> None:
        self.check_partial_export("/wal/")

    def test_export_skips_a_shard_with_a_lost_table_file(self) -> None:
        self.check_partial_export("/files/")
