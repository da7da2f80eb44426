"""A bulk that fits a node's memory, and that release 0.3.0 applies, is refused."""

import itertools
import random
import string

from expected_failure import check_promise, expect_failure
from servers import Json
from test_read_memory import MemoryTestCase

# The default `chunk_size` of the bulk helpers of opensearch-py.
ROW_COUNT = 500


class SearchAsYouTypeTest(MemoryTestCase):
    memory_mib = 1024

    def check_bulk(self, word_count: int) -> None:
        """The words have a Zipf distribution, and 8 bytes on average."""
        generator = random.Random(1)
        words = ["".join(generator.choices(string.ascii_lowercase, k=generator.randint(3, 11))) for _ in range(30_000)]
        weights = list(itertools.accumulate(1 / rank for rank in range(1, len(words) + 1)))
        self.create_index("shop", {"description": "search_as_you_type"})
        lines: list[Json] = []
        for key in range(ROW_COUNT):
            text = " ".join(generator.choices(words, cum_weights=weights, k=word_count))
            lines += [{"index": {"_id": key}}, {"description": text}]
        with self.check_memory():
            self.send_large_request("POST", "/shop/_bulk", lines)
        check_promise(self.require_success("GET", "/shop/_count")["count"], ROW_COUNT)

    def test_bulk_of_short_descriptions_is_applied(self) -> None:
        self.check_bulk(250)

    @expect_failure
    def test_bulk_of_long_descriptions_is_applied(self) -> None:
        self.check_bulk(600)
