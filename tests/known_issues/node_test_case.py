"""Set-up for tests that need a store and one node, each as a child process."""

import os
import re
import subprocess
import tempfile
import time
import unittest
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

from servers import REQUEST_TIMEOUT_SECONDS, Connection, Json, Request, Response, run_process, wait_until

ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "test-secret-0123456789abcdef",
    "AWS_REGION": "us-east-1",
}


@dataclass(frozen=True)
class Server:
    url: str
    process: subprocess.Popen[bytes]
    log_path: Path

    def send_request(self, method: str, path: str, body: Json = None) -> Response:
        with closing(Connection(self.url)) as connection:
            return connection.send_request(Request(method, path, body))


@contextmanager
def run_server(command: str, directory_option: str, arguments: Sequence[str], address_pattern: str) -> Iterator[Server]:
    with tempfile.TemporaryDirectory(prefix="freshdex-") as directory:
        log_path = Path(directory, "output.log")
        arguments = [command, "--listen=127.0.0.1:0", f"{directory_option}={directory}/data", *arguments]
        with run_process([os.environ["FRESHDEX_BINARY"], *arguments], log_path, env=ENVIRONMENT) as process:
            try:
                wait_until(lambda: bool(re.search(address_pattern, log_path.read_text())), process, log_path)
                yield Server(f"http://{re.findall(address_pattern, log_path.read_text())[0]}", process, log_path)
            finally:
                process.kill()


@contextmanager
def run_store() -> Iterator[Server]:
    arguments = ["--put-latency=0ms..0ms", "--get-latency=0ms..0ms"]
    with run_server("store", "--data-dir", arguments, r'endpoint="http://(\S+)"') as store:
        yield store


@contextmanager
def run_node(arguments: Sequence[str] = (), store: Server | None = None, node_id: str = "node-0") -> Iterator[Server]:
    """Runs a node on the prefix `freshdex/test` of `store`, or of a new store."""
    with ExitStack() as stack:
        store = store or stack.enter_context(run_store())
        options = [f"--node-id={node_id}", "--cores=2", "--peer-listen=127.0.0.1:0"]
        options += ["--store=s3://freshdex/test", f"--store-endpoint={store.url}", *arguments]
        node = stack.enter_context(run_server("node", "--cache-dir", options, r"http=(\S+) "))
        # A node with API keys answers 401.
        wait_until(lambda: node.send_request("GET", "/_freshdex/ready").status != 503, node.process, node.log_path)
        yield node


def is_refused(response: Response) -> bool:
    items = response.body.get("items", []) if isinstance(response.body, dict) else []
    return response.status == 429 or any(result["status"] == 429 for item in items for result in item.values())


class NodeTestCase(unittest.TestCase):
    """Sends requests to `node`, which a subclass starts."""

    node: Server

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        """Repeats the request while it or one of its items gets 429, as when the node is briefly short of memory."""
        deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
        while is_refused(response := self.node.send_request(method, path, body)) and time.monotonic() < deadline:
            time.sleep(0.2)
        self.assertIn(response.status, (200, 201), response.body)
        return response.body

    def create_index(self, name: str, properties: Json, rows: Sequence[Json] = (), shard_count: int = 1) -> None:
        """`properties` maps each field to its type or its mapping."""
        fields = {field: {"type": value} if isinstance(value, str) else value for field, value in properties.items()}
        definition = {"settings": {"number_of_shards": shard_count}, "mappings": {"properties": fields}}
        self.require_success("PUT", f"/{name}", definition)
        if rows:
            self.write_rows(name, rows)

    def write_rows(self, index_name: str, rows: Sequence[Json], first_id: int = 0) -> None:
        """The ids are consecutive numbers."""
        lines = [line for key, row in enumerate(rows, first_id) for line in ({"index": {"_id": str(key)}}, row)]
        response = self.require_success("POST", f"/{index_name}/_bulk", lines)
        self.assertFalse(response["errors"], str(response)[:1000])


class SharedNodeTestCase(NodeTestCase):
    """The tests of a subclass share one node, and each starts without an index."""

    @classmethod
    def setUpClass(cls) -> None:
        cls.node = cls.enterClassContext(run_node(["--query-timeout=4m"]))

    def tearDown(self) -> None:
        for index in self.require_success("GET", "/_cat/indices?format=json"):
            self.require_success("DELETE", f"/{index['index']}")


def list_ids(response: Json) -> list[str]:
    return [hit["_id"] for hit in response["hits"]["hits"]]
