"""Gets while short searches overload a cluster."""

import json
import os
import selectors
import socket
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

from servers import Connection, Request, run_freshdex

# A gateway sends 512 searches to other nodes at once.
CONNECTION_COUNT = 900
# A queue counts as standing after 4 s.
LOAD_SECONDS = 7


def repeat_searches(url: str, has_ended: threading.Event) -> None:
    body = json.dumps({"size": 0, "aggs": {"prices": {"histogram": {"field": "price", "interval": 10_000}}}})
    headers = f"Host: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    request = f"POST /shop/_search HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()
    address = urlsplit(url)
    with ExitStack() as stack:
        selector = stack.enter_context(selectors.DefaultSelector())
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(socket.create_connection((address.hostname, address.port), 120))
            connection.sendall(request)
            selector.register(connection, selectors.EVENT_READ, connection)
        while not has_ended.is_set():
            for key, _ in selector.select(0.1):
                if key.data.recv(65_536).startswith(b"HTTP"):
                    key.data.sendall(request)


class SearchOverloadTest(unittest.TestCase):
    def list_get_statuses(self, url: str) -> set[int]:
        statuses, has_ended = set(), threading.Event()
        with ThreadPoolExecutor(1) as pool, closing(Connection(url)) as connection:
            load, end_time = pool.submit(repeat_searches, url, has_ended), time.monotonic() + LOAD_SECONDS
            try:
                while time.monotonic() < end_time:
                    statuses.add(connection.send_request(Request("GET", "/shop/_doc/1")).status)
            finally:
                has_ended.set()
            load.result()
        return statuses

    def test_no_get_is_shed_by_the_shards_node_or_by_another(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, FRESHDEX_CORES="1"))
        arguments = ["--nodes", "2", "--put-latency", "0ms..0ms", "--get-latency", "0ms..0ms"]
        nodes = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), arguments))
        lines = [line for key in range(60_000) for line in ({"index": {"_id": key}}, {"price": key})]
        with closing(Connection(nodes[0].url)) as connection:
            settings = {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
            for request in Request("PUT", "/shop", settings), Request("POST", "/shop/_bulk", lines):
                self.assertEqual(connection.send_request(request).status, 200)
        self.assertEqual([self.list_get_statuses(node.url) for node in nodes], [{200}, {200}])
