"""Requests that take a node's CPU from other requests."""

import json
import os
import signal
import socket
import time
import unittest
from contextlib import closing
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

from expected_failure import check_promise
from servers import Connection, Json, Request, run_freshdex

SEARCH_COUNT = 400
ROUND_COUNT = 5


class ExpensiveRequestsTest(unittest.TestCase):
    """Each test has one node with one core."""

    def setUp(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, FRESHDEX_CORES="1"))
        arguments = ["--nodes", "1", "--put-latency", "0ms..0ms", "--get-latency", "0ms..0ms"]
        [self.node] = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), arguments))

    def send_request(self, method: str, path: str, body: Json) -> Json:
        with closing(Connection(self.node.url)) as connection:
            response = connection.send_request(Request(method, path, body))
        self.assertIn(response.status, (200, 201), response.body)
        return response.body

    def measure_get_share(self, requests: list[bytes]) -> float:
        """Returns the latency of the last of `requests`, which arrive at once, as a share of the highest latency."""
        address = urlsplit(self.node.url)
        connections = [socket.create_connection((address.hostname, address.port), 120) for _ in requests]
        for connection in connections:
            self.addCleanup(connection.close)
            connection.sendall(b"HEAD / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
            self.assertIn(b" 200 ", connection.recv(4096))
        os.kill(self.node.pid, signal.SIGSTOP)
        try:
            for connection, request in zip(connections, requests, strict=True):
                connection.sendall(request)
        finally:
            start_time = time.monotonic()
            os.kill(self.node.pid, signal.SIGCONT)
        latencies = []
        for connection in reversed(connections):
            self.assertTrue(connection.recv(4096))
            latencies.append(time.monotonic() - start_time)
        for connection in connections:
            connection.close()
        return latencies[0] / latencies[-1]

    def test_get_overtakes_a_backlog_of_short_searches(self) -> None:
        self.send_request("PUT", "/shop", {"settings": {"number_of_shards": 1}})
        lines = [line for key in range(2000) for line in ({"index": {"_id": key}}, {"price": key})]
        self.send_request("POST", "/shop/_bulk", lines)
        body = json.dumps({"size": 0, "aggs": {"prices": {"stats": {"field": "price"}}}})
        headers = f"Host: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
        search = f"POST /shop/_search HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()
        get = b"GET /shop/_doc/1 HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
        shares = [self.measure_get_share([search] * SEARCH_COUNT + [get]) for _ in range(ROUND_COUNT)]
        check_promise([share for share in shares if share > 0.5], [])
