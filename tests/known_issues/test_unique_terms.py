"""A bulk of plain text is refused as a whole if its postings exceed a node's memory, and applied otherwise."""

import random

from servers import Json
from test_read_memory import MemoryTestCase


class UniqueTermsTest(MemoryTestCase):
    memory_mib = 1024

    def check_bulk(self, term_bit_count: int, row_count: int, expected: tuple[int, int]) -> None:
        """Each row has 4 KB. Each term is one of 2^`term_bit_count`, and is indexed in eight fields.

        `expected` is the status and the number of stored rows.
        """
        generator = random.Random(1)
        fields = {f"copy{number}": {"type": "text"} for number in range(7)}
        self.create_index("shop", {"codes": {"type": "text", "fields": fields}})
        lines: list[Json] = []
        for key in range(row_count):
            codes = " ".join(f"{generator.getrandbits(term_bit_count):07x}" for _ in range(500))
            lines += [{"index": {"_id": key}}, {"codes": codes}]
        with self.check_memory():
            status = self.node.send_request("POST", "/shop/_bulk", lines).status
            self.require_success("POST", "/shop/_flush")
        self.assertEqual((status, self.require_success("GET", "/shop/_count")["count"]), expected)

    def test_bulk_of_repeated_terms_fits_memory(self) -> None:
        self.check_bulk(10, 5000, (200, 5000))

    def test_bulk_of_unique_terms_fits_memory(self) -> None:
        self.check_bulk(28, 5000, (413, 0))

    def test_largest_admitted_bulk_of_unique_terms_fits_memory(self) -> None:
        self.check_bulk(28, 1600, (200, 1600))
