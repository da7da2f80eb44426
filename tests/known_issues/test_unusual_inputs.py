"""Dotted keys below arrays."""

import os
import re
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise
from servers import Connection, Json, Request, run_freshdex


class UnusualInputTest(unittest.TestCase):
    def setUp(self) -> None:
        self.binary = Path(os.environ["FRESHDEX_BINARY"])
        [self.node] = self.enterContext(run_freshdex(self.binary, ["--nodes", "1"]))
        self.connection = self.enterContext(closing(Connection(self.node.url)))

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        response = self.connection.send_request(Request(method, f"/shop{path}", body))
        self.assertIn(response.status, (200, 201), response.body)
        return response.body

    def get_peak_memory_bytes(self) -> int:
        return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.node.pid}/status").read_text())[0]) << 10

    def test_dotted_key_of_a_shared_list_obeys_the_work_limit(self) -> None:
        object_count, element_count = 500, 60_000
        mappings = {"dynamic": False, "properties": {"offers.stores": {"type": "long"}}}
        self.require_success("PUT", "", {"mappings": mappings})
        self.require_success("PUT", "/_doc/1", {"offers": [{"stores": [1]}] * object_count})
        assignments = "".join(f"ctx._source.offers[{index}].stores = stores;" for index in range(object_count))
        source = f"def stores = params.stores; {assignments} ctx._source.count = ctx._source['offers.stores'].size()"
        body = {"script": {"source": source, "params": {"stores": [1] * element_count}}}
        initial_bytes = self.get_peak_memory_bytes()
        response = self.connection.send_request(Request("POST", "/shop/_update/1", body))
        self.assertIn("script exceeds the limit", str(response.body))
        check_promise(self.get_peak_memory_bytes() - initial_bytes < 320 << 20, True)
