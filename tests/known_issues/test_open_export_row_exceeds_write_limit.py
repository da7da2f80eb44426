"""An export restores each row with one write, which can exceed a limit that the row's patches did not."""

from cluster_harness import ClusterTest
from expected_failure import check_promise, expect_failure

FIELD_COUNT = 8
WORD_COUNT = 70_000


class ExportRowLimitTest(ClusterTest):
    @expect_failure
    def test_row_that_patches_have_built_is_restored(self) -> None:
        cluster = self.create_cluster()
        cluster.memory_mib = 1024
        cluster.start_nodes()
        names = [f"title_{number}" for number in range(FIELD_COUNT)]
        cluster.create_index("shop", mappings={"properties": {name: {"type": "search_as_you_type"} for name in names}})
        text = " ".join(f"{number * 2654435761 % 2**24:06x}" for number in range(WORD_COUNT))
        for name in names:
            cluster.fetch_json("POST", "/shop/_update/1", {"doc": {name: text}, "doc_as_upsert": True})
            cluster.fetch_json("POST", "/shop/_flush")
        path = cluster.store.directory / "backup.parquet"
        cluster.run_command("export", "shop", path).check_returncode()
        cluster.fetch_json("DELETE", "/shop")

        result = cluster.run_command("import", "shop", path)
        check_promise((result.returncode, result.stderr), (0, ""))
