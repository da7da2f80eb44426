"""elasticdump does not repeat an item that gets 429, and exits with 0. It needs `npm ci` in tests/javascript."""

import json
import random
import string
import subprocess
import tempfile
from pathlib import Path

from node_test_case import NodeTestCase, run_node
from servers import REPOSITORY_ROOT

ELASTICDUMP = REPOSITORY_ROOT / "tests/javascript/node_modules/.bin/elasticdump"
ROW_COUNT = 10_000
WORDS_PER_ROW = 80


def create_descriptions() -> list[str]:
    """Each description has about 600 bytes."""
    generator = random.Random(1)
    words = ["".join(generator.choices(string.ascii_lowercase, k=generator.randint(3, 10))) for _ in range(20_000)]
    return [" ".join(generator.choices(words, k=WORDS_PER_ROW)) for _ in range(ROW_COUNT)]


class ElasticdumpTest(NodeTestCase):
    def setUp(self) -> None:
        self.node = self.enterContext(run_node(["--memory-mib=2048"]))

    def run_elasticdump(self, source: str, field_type: str) -> int:
        self.create_index("shop", {"description": field_type})
        command = [str(ELASTICDUMP), f"--input={source}", f"--output={self.node.url}/shop", f"--limit={ROW_COUNT}"]
        return subprocess.run(command, check=False, capture_output=True, timeout=600).returncode

    def count_rows(self, index_name: str) -> int:
        return int(self.require_success("GET", f"/{index_name}/_count")["count"])

    def restore_dump(self, field_type: str) -> tuple[int, int]:
        """Returns the exit status and the number of rows."""
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "dump.json")
        hits = ({"_id": str(key), "_source": {"description": text}} for key, text in enumerate(create_descriptions()))
        path.write_text("".join(f"{json.dumps(hit)}\n" for hit in hits))
        return self.run_elasticdump(str(path), field_type), self.count_rows("shop")

    def test_restore_into_text_has_all_rows(self) -> None:
        self.assertEqual(self.restore_dump("text"), (0, ROW_COUNT))

    def test_restore_into_search_as_you_type_has_all_rows(self) -> None:
        self.assertEqual(self.restore_dump("search_as_you_type"), (0, ROW_COUNT))
