"""The memory of the indexes that searches build."""

import os
import re
import unittest
from contextlib import closing
from pathlib import Path
from unittest import mock

from servers import Connection, Json, Request, run_freshdex

MEMORY_MIB = 32
ROW_COUNT = 2000
# The index of each field copies 2 MB of keys.
KEY_LENGTH = 1000
FIELD_NAMES = [f"name{number}" for number in range(6)]


class IndexCacheTest(unittest.TestCase):
    def send_request(self, method: str, path: str, body: Json) -> Json:
        response = self.connection.send_request(Request(method, path, body))
        self.assertEqual(response.status, 200, response.body)
        return response.body

    def test_indexes_stay_within_a_quarter_of_the_memory_and_answers_stay_equal(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, FRESHDEX_MEMORY_MIB=str(MEMORY_MIB)))
        arguments = ["--nodes", "1", "--put-latency", "0ms..0ms", "--get-latency", "0ms..0ms"]
        [node] = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), arguments))
        self.connection = self.enterContext(closing(Connection(node.url)))
        completion = {"type": "completion", "analyzer": "keyword", "max_input_length": KEY_LENGTH}
        mappings = {"properties": dict.fromkeys(FIELD_NAMES, completion)}
        self.send_request("PUT", "/shop", {"settings": {"number_of_shards": 1}, "mappings": mappings})
        for start in range(0, ROW_COUNT, 200):
            lines: list[Json] = []
            for key in range(start, start + 200):
                entry = {"input": str(key).ljust(KEY_LENGTH, "x"), "weight": key}
                lines += [{"index": {"_id": key}}, dict.fromkeys(FIELD_NAMES, entry)]
            self.assertFalse(self.send_request("POST", "/shop/_bulk", lines)["errors"])
        sizes = []
        for name in [name for name in FIELD_NAMES * 2 for _ in range(3)]:
            suggester = {"prefix": "12", "completion": {"field": name, "size": 2}}
            body = self.send_request("POST", "/shop/_search", {"_source": False, "suggest": {"names": suggester}})
            self.assertEqual([option["_id"] for option in body["suggest"]["names"][0]["options"]], ["1299", "1298"])
            _, metrics = self.connection.exchange_bytes("GET", "/metrics", None)
            sizes.append(float(re.findall(rb"^freshdex_index_cache_bytes\S* (\S+)", metrics, re.MULTILINE)[0]))
        limit_bytes = MEMORY_MIB / 4 * 2**20
        self.assertTrue(limit_bytes / 2 < max(sizes) <= limit_bytes, sizes)
