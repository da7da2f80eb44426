"""Scrolls that keep their first id."""

import os
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, run_freshdex


class SingleNodeTest(unittest.TestCase):
    def setUp(self) -> None:
        [node] = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), ["--nodes", "1"]))
        self.connection = self.enterContext(closing(Connection(node.url)))

    def fetch_status(self, method: str, path: str, body: Json = None) -> int:
        return self.connection.send_request(Request(method, path, body)).status

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        response = self.connection.send_request(Request(method, path, body))
        self.assertIn(response.status, (200, 201), response.body)
        return response.body


class FirstScrollIdTest(SingleNodeTest):
    @expect_failure
    def test_reconnect_reports_a_lost_middle_page(self) -> None:
        row_count = 5
        self.require_success("PUT", "/shop")
        self.require_success("POST", "/shop/_bulk", [{"index": {}}, {"stock": 1}] * row_count)
        page = self.require_success("POST", "/shop/_search?scroll=1m", {"size": 1})
        body, hits = {"scroll_id": page["_scroll_id"]}, page["hits"]["hits"]
        # The client loses this response and its connection. The next request reconnects.
        self.require_success("POST", "/_search/scroll", body)
        self.connection.close()
        for _ in range(row_count):
            response = self.connection.send_request(Request("POST", "/_search/scroll", body))
            if response.status == 404:
                return
            hits += response.body["hits"]["hits"]
        check_promise(len(hits), row_count)
