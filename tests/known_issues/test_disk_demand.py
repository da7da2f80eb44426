"""A bulk reserves the disk space of its files, which its memtables can exceed several times."""

import random

from cluster_harness import ClusterTest
from expected_failure import check_promise
from servers import Json

ROW_COUNT = 3000


class DiskDemandTest(ClusterTest):
    def check_rows(self, bulk_row_count: int) -> None:
        """The files of all rows take under half of the cache."""
        self.require_mounts()
        cluster = self.create_cluster()
        cluster.cache_mib = 200
        cluster.start_nodes()
        codes = {"type": "text", "fields": {"english": {"type": "text", "analyzer": "english"}}}
        cluster.create_index("shop", 1, {"properties": {"codes": codes}})
        generator = random.Random(1)
        for first_id in range(0, ROW_COUNT, bulk_row_count):
            lines: list[Json] = []
            for key in range(first_id, first_id + bulk_row_count):
                row = {"codes": " ".join(f"{generator.getrandbits(32):08x}" for _ in range(500))}
                lines += [{"index": {"_id": key}}, row]
            check_promise(cluster.send_request("POST", "/shop/_bulk", lines).status, 200)
            cluster.fetch_json("POST", "/shop/_flush")
        check_promise(cluster.fetch_json("GET", "/shop/_count")["count"], ROW_COUNT)

    def test_rows_of_six_bulks_fit_an_empty_cache(self) -> None:
        self.check_rows(ROW_COUNT // 6)

    def test_rows_of_one_bulk_fit_an_empty_cache(self) -> None:
        self.check_rows(ROW_COUNT)
