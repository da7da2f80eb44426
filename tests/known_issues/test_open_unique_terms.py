"""A bulk of plain text whose postings exceed a node's memory."""

import random

from expected_failure import expect_failure
from servers import Json
from test_read_memory import MemoryTestCase


class UniqueTermsTest(MemoryTestCase):
    memory_mib = 1024

    def check_bulk(self, term_bit_count: int) -> None:
        """The bulk has 20 MB. Each term is one of 2^`term_bit_count`, and is indexed in eight fields."""
        generator = random.Random(1)
        fields = {f"copy{number}": {"type": "text"} for number in range(7)}
        self.create_index("shop", {"codes": {"type": "text", "fields": fields}})
        lines: list[Json] = []
        for key in range(5000):
            codes = " ".join(f"{generator.getrandbits(term_bit_count):07x}" for _ in range(500))
            lines += [{"index": {"_id": key}}, {"codes": codes}]
        with self.check_memory():
            self.send_large_request("POST", "/shop/_bulk", lines)
            self.require_success("POST", "/shop/_flush")

    def test_bulk_of_repeated_terms_fits_memory(self) -> None:
        self.check_bulk(10)

    @expect_failure
    def test_bulk_of_unique_terms_fits_memory(self) -> None:
        self.check_bulk(28)
