"""An owner's memory after the loss of its standby."""

import os
import re
import signal
import unittest
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from unittest import mock

from expected_failure import check_promise
from servers import Connection, Json, Node, Request, Response, run_freshdex


def send_request(node: Node, method: str, path: str, body: Json = None) -> Response:
    with closing(Connection(node.url)) as connection:
        return connection.send_request(Request(method, path, body))


def fetch_heap_bytes(node: Node) -> float:
    with closing(Connection(node.url)) as connection:
        _, metrics = connection.exchange_bytes("GET", "/metrics", None)
    return float(re.findall(rb"^freshdex_anonymous_bytes\S* (\S+)", metrics, re.MULTILINE)[0])


@contextmanager
def pause_node(node: Node) -> Iterator[None]:
    os.kill(node.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node.pid, signal.SIGCONT)


class OwnerMemoryTest(unittest.TestCase):
    def start_cluster(self, *arguments: str) -> None:
        self.nodes = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), arguments))
        for node in self.nodes:
            self.addCleanup(os.kill, node.pid, signal.SIGKILL)

    def require_success(self, node: Node, method: str, path: str, body: Json = None) -> Json:
        response = send_request(node, method, path, body)
        self.assertIn(response.status, (200, 201), response.body)
        return response.body

    def wait_until_green(self) -> list[Node]:
        """Returns the nodes, with the coordinator first."""
        path = f"/_cluster/health?wait_for_status=green&wait_for_nodes={len(self.nodes)}"
        self.require_success(self.nodes[0], "GET", path)
        name = self.require_success(self.nodes[0], "GET", "/_freshdex/shards")["coordinator"]
        index = int(name.removeprefix("node-"))
        return self.nodes[index:] + self.nodes[:index]

    def test_owner_without_its_standby_releases_flushed_writes(self) -> None:
        write_count, row_bytes = 100, 4 << 20
        self.enterContext(mock.patch.dict(os.environ, FRESHDEX_CORES="2", FRESHDEX_MEMORY_MIB="1024"))
        self.start_cluster("--nodes=2", "--put-latency=0")
        definition = {"settings": {"number_of_shards": 2}, "mappings": {"dynamic": False}}
        self.require_success(self.nodes[0], "PUT", "/shop", definition)
        owner, standby = self.wait_until_green()
        row = Request("PUT", "", {"html": "x" * row_bytes}).encode_body()

        def overwrite_row(count: int) -> None:
            for number in range(1, count + 1):
                self.require_success(owner, "PUT", "/shop/_doc/1", row)
                if number % 10 == 0:
                    self.require_success(owner, "POST", "/shop/_flush")

        overwrite_row(20)
        initial_bytes = fetch_heap_bytes(owner)
        with pause_node(standby):
            overwrite_row(write_count)
            check_promise(fetch_heap_bytes(owner) - initial_bytes < write_count * row_bytes, True)
