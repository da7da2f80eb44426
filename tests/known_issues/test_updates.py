"""Open bugs of scripts, dotted keys and the mapping of new fields."""

import os
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, Response, run_freshdex


class UpdatesTest(unittest.TestCase):
    def setUp(self) -> None:
        nodes = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), ["--nodes", "1"]))
        self.connection = self.enterContext(closing(Connection(nodes[0].url)))

    def send_request(self, method: str, path: str, body: Json = None) -> Response:
        return self.connection.send_request(Request(method, f"/shop{path}", body))

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        response = self.send_request(method, path, body)
        self.assertIn(response.status, (200, 201), response.body)
        return response.body

    @expect_failure
    def test_unused_upsert_of_large_rows_maps_no_field(self) -> None:
        keys = [str(number) for number in range(20)]
        properties = {"blob": {"type": "object", "enabled": False}, "kind": {"type": "keyword"}}
        self.require_success("PUT", "", {"mappings": {"properties": properties}})
        for key in keys:
            self.require_success("PUT", f"/_doc/{key}", {"blob": {"text": "x" * (6 << 20)}})
        update = {"doc": {"kind": "script"}, "upsert": {"price": 0}}
        lines = [line for key in keys for line in ({"update": {"_id": key}}, update)]
        self.assertFalse(self.require_success("POST", "/_bulk", lines)["errors"])
        mappings = self.require_success("GET", "/_mapping")["shop"]["mappings"]
        check_promise(mappings["properties"].get("price"), None)
