"""One client's consecutive chunks are shed behind the flushes of its earlier ones, although they could wait."""

import random
import string
import time
from collections.abc import Callable

from cluster_harness import ClusterTest
from expected_failure import check_promise
from servers import Json

# The default `chunk_size` of the helpers of opensearch-py, which do not retry by default.
ROW_COUNT = 500
CHUNK_COUNT = 6


class ConsecutiveChunkTest(ClusterTest):
    def check_chunks(self, word_count: int) -> None:
        cluster = self.create_cluster()
        cluster.memory_mib = 1024

        def delay_table_puts(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            """Makes a flush outlast the next chunk's admission on any machine."""
            if method == "PUT" and "/indexes/" in path and "/wal/" not in path:
                time.sleep(1)
            return forward_request()

        cluster.intercept_requests(delay_table_puts)
        cluster.start_nodes()
        cluster.create_index("shop", 2, {"properties": {"description": {"type": "search_as_you_type"}}})
        generator = random.Random(1)
        words = ["".join(generator.choices(string.ascii_lowercase, k=generator.randint(3, 9))) for _ in range(20_000)]
        for _ in range(CHUNK_COUNT):
            lines: list[Json] = []
            for _ in range(ROW_COUNT):
                lines += [{"index": {}}, {"description": " ".join(generator.choices(words, k=word_count))}]
            check_promise(cluster.send_request("POST", "/shop/_bulk", lines).status, 200)

    def test_chunks_of_short_descriptions_are_applied(self) -> None:
        self.check_chunks(20)

    def test_chunks_of_long_descriptions_are_applied(self) -> None:
        self.check_chunks(250)
