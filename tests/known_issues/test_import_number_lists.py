"""The mapping that an import proposes for equally long lists of numbers."""

import json
import os
import random
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase


class NumberListTest(SharedNodeTestCase):
    def import_lists(self, lists: Sequence[Sequence[float]]) -> None:
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "rows.jsonl")
        path.write_text("".join(json.dumps({"id": key, "values": values}) + "\n" for key, values in enumerate(lists)))
        command = [os.environ["FRESHDEX_BINARY"], "import", f"--url={self.node.url}", "shop", str(path)]
        subprocess.run(command, check=True, capture_output=True, timeout=120)

    def fetch_imported_values(self, values: Sequence[float]) -> list[float]:
        self.import_lists([values])
        return list(self.require_success("GET", "/shop/_source/0")["values"])

    def fetch_embedding_type(self, deviation: float) -> str:
        generator = random.Random(0)
        self.import_lists([[round(generator.gauss(0, deviation), 6) for _ in range(64)] for _ in range(500)])
        return str(self.require_success("GET", "/shop/_mapping")["shop"]["mappings"]["properties"]["values"]["type"])

    def test_import_keeps_digits_of_computed_amounts(self) -> None:
        amounts = [(10_000_000 + 3 * month) / 3 for month in range(12)]
        check_promise(self.fetch_imported_values(amounts), amounts)

    def test_import_keeps_digits_of_coordinates_below_16(self) -> None:
        longitudes = [13.4049541, 13.4049547] * 4
        check_promise(self.fetch_imported_values(longitudes), longitudes)

    def test_import_keeps_digits_of_amounts_with_two_decimals(self) -> None:
        amounts = [round((10_000_000 + 3 * month) / 3, 2) for month in range(12)]
        self.assertEqual(self.fetch_imported_values(amounts), amounts)

    def test_embedding_with_six_decimals_and_components_above_16_is_a_vector(self) -> None:
        check_promise(self.fetch_embedding_type(5), "knn_vector")

    def test_embedding_with_small_components_is_a_vector(self) -> None:
        self.assertEqual(self.fetch_embedding_type(1), "knn_vector")
