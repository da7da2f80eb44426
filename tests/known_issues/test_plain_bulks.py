"""A bulk of small, whole documents that expand beyond a quarter of the node's memory."""

import random
import string

from cluster_harness import ClusterTest
from servers import Json

WORDS_PER_ROW = 100


def create_text_bulk(row_count: int) -> list[Json]:
    """Each row has about 750 bytes."""
    generator = random.Random(1)
    words = ["".join(generator.choices(string.ascii_lowercase, k=generator.randint(3, 10))) for _ in range(30_000)]
    lines: list[Json] = []
    for row_id in range(row_count):
        lines += [{"index": {"_id": str(row_id)}}, {"text": " ".join(generator.choices(words, k=WORDS_PER_ROW))}]
    return lines


class PlainBulkTest(ClusterTest):
    def send_bulk(self, row_count: int) -> tuple[int, int]:
        """The only client of an empty node with 2 GiB sends one bulk. Returns its status and the number of rows."""
        cluster = self.start_cluster()
        cluster.create_index("shop", 2, {"properties": {"text": {"type": "search_as_you_type"}}})
        status = cluster.send_request("POST", "/shop/_bulk", create_text_bulk(row_count)).status
        return status, int(cluster.fetch_json("GET", "/shop/_count")["count"])

    def test_large_bulk_appears_completely(self) -> None:
        self.assertEqual(self.send_bulk(6000), (200, 6000))

    def test_smaller_bulk_appears_completely(self) -> None:
        self.assertEqual(self.send_bulk(2000), (200, 2000))
