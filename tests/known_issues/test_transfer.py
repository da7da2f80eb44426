"""Open bugs of `freshdex import` and `freshdex export`."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from expected_failure import check_promise, expect_failure


class TransferTest(unittest.TestCase):
    @expect_failure
    def test_import_memory_does_not_follow_the_decoded_size_of_a_row_group(self) -> None:
        row_count, value_bytes = 2048, 256 << 10
        column = pa.DictionaryArray.from_arrays([0] * row_count, ["x" * value_bytes])
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "repeated.parquet")
            pq.write_table(pa.table({"description": column}), path)
            command = [os.environ["FRESHDEX_BINARY"], "import", "--print-mapping", "shop", str(path)]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
                _, status, usage = os.wait4(process.pid, 0)
        self.assertEqual(status, 0)
        check_promise(usage.ru_maxrss * 1024 < row_count * value_bytes, True)
