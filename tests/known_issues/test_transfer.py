"""Open bugs of `freshdex import`."""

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
    def test_import_memory_does_not_follow_delta_encoded_strings(self) -> None:
        row_count, value_bytes = 2048, 256 << 10
        column = pa.chunked_array([pa.array(["x" * value_bytes])] * row_count)
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "repeated.parquet")
            pq.write_table(
                pa.table({"description": column}), path, use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY"
            )
            command = [os.environ["FRESHDEX_BINARY"], "import", "--print-mapping", "shop", str(path)]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
                _, status, usage = os.wait4(process.pid, 0)
        self.assertEqual(status, 0)
        check_promise(usage.ru_maxrss * 1024 < row_count * value_bytes, True)
