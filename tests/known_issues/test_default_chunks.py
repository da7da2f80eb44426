"""A bulk that fits a node's memory, and that release 0.3.0 applies, is applied."""

import itertools
import random
import string

from expected_failure import check_promise
from servers import Json
from test_read_memory import MemoryTestCase

# The default `chunk_size` of the bulk helpers of opensearch-py.
ROW_COUNT = 500


class DefaultChunkTest(MemoryTestCase):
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
            self.require_success("POST", "/shop/_flush")
        check_promise(self.require_success("GET", "/shop/_count")["count"], ROW_COUNT)

    def test_bulk_of_short_descriptions_is_applied(self) -> None:
        self.check_bulk(250)

    def test_bulk_of_long_descriptions_is_applied(self) -> None:
        self.check_bulk(600)

    def test_bulk_of_unchanged_titles_is_applied(self) -> None:
        """A changed title would index its description again."""
        text = {"type": "text", "copy_to": "all"}
        row = {"title": "lamp", "description": "brass " * 50_000}
        self.create_index("shop", {"title": text, "description": text, "all": "text"})
        self.load_rows(lambda _: row, 600, 100)
        lines = [line for key in range(600) for line in ({"update": {"_id": key}}, {"doc": {"title": "lamp"}})]
        items = self.require_success("POST", "/shop/_bulk", lines)["items"]
        self.assertEqual({item["update"]["result"] for item in items}, {"noop"})
