"""A bulk reserves what its flushes take, so it does not exceed the free space of a cache."""

import base64
import random

from cluster_harness import Cluster, ClusterTest, poll_result
from expected_failure import check_promise
from servers import Json


class UnreservedSpaceTest(ClusterTest):
    def start_small_node(self) -> Cluster:
        self.require_mounts()
        cluster = self.create_cluster()
        cluster.memory_mib, cluster.cache_mib = 1024, 40
        cluster.start_nodes()
        return cluster

    def check_writes_after_bulk(self, cluster: Cluster, lines: list[Json]) -> None:
        """The bulk may be refused."""

        def is_writable() -> bool:
            requests: list[tuple[str, Json]] = [("/_flush", None), ("/shop-0/_doc/later", {})]
            return all(cluster.send_request("POST", path, body, 0, 30).status in (200, 201) for path, body in requests)

        self.assertIn(cluster.send_request("POST", "/_bulk", lines).status, (200, 413, 429))
        check_promise(poll_result(is_writable, 20, 1), True)

    def check_terms(self, term_bit_count: int) -> None:
        """The bulk has 8 MB. Each term is one of 2^`term_bit_count`, and is indexed in four fields."""
        cluster, generator = self.start_small_node(), random.Random(1)
        fields = {f"copy{number}": {"type": "text"} for number in range(3)}
        cluster.create_index("shop-0", 1, {"properties": {"codes": {"type": "text", "fields": fields}}})
        lines: list[Json] = []
        for key in range(2000):
            codes = " ".join(f"{generator.getrandbits(term_bit_count):07x}" for _ in range(500))
            lines += [{"index": {"_index": "shop-0", "_id": key}}, {"codes": codes}]
        self.check_writes_after_bulk(cluster, lines)

    def check_indexes(self, index_count: int) -> None:
        """The bulk has 71 MB."""
        cluster, generator = self.start_small_node(), random.Random(1)
        for number in range(index_count):
            cluster.create_index(f"shop-{number}", 1, {"dynamic": False})
        lines: list[Json] = []
        for key in range(1440):
            row = {"image": base64.b64encode(generator.randbytes(37_000)).decode()}
            lines += [{"index": {"_index": f"shop-{key % index_count}", "_id": key}}, row]
        self.check_writes_after_bulk(cluster, lines)

    def test_bulk_of_repeated_terms_blocks_no_later_write(self) -> None:
        self.check_terms(4)

    def test_bulk_of_unique_terms_blocks_no_later_write(self) -> None:
        self.check_terms(28)

    def test_bulk_for_one_index_blocks_no_later_write(self) -> None:
        self.check_indexes(1)

    def test_bulk_for_many_indexes_blocks_no_later_write(self) -> None:
        self.check_indexes(40)
