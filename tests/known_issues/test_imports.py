"""An import that exits with 0 has altered and omitted no row."""

import json
import os
import queue
import socket
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow
import pyarrow.parquet

from expected_failure import check_promise
from node_proxy import ProxyHandler, run_proxy
from node_test_case import SharedNodeTestCase, list_ids
from servers import REQUEST_TIMEOUT_SECONDS, Json

DELIVERY_ATTEMPT_COUNT = 10


@contextmanager
def run_holding_proxy(node_url: str, held_requests: queue.Queue[bytes]) -> Iterator[str]:
    """Yields the URL of a proxy that forwards all requests except bulks, like a network that starts to drop packets.

    For each bulk, `held_requests` gets an empty item on its arrival. When the client has disconnected, it gets what the
    kernel would retransmit: the request, or nothing after a reset.
    """

    class Handler(ProxyHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if "/_bulk" in self.path:
                held_requests.put(b"")
                headers = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
                try:
                    self.rfile.read()
                    held_requests.put(f"{self.requestline}\r\n{headers}\r\n".encode() + body)
                except ConnectionResetError:
                    held_requests.put(b"")
                return
            self.forward_body(node_url, body)

    with run_proxy(Handler) as url:
        yield url


@contextmanager
def run_limiting_proxy(node_url: str, max_bulk_bytes: int) -> Iterator[str]:
    """Yields the URL of a proxy that answers a bulk above `max_bulk_bytes` with 413."""

    class Handler(ProxyHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if "/_bulk" in self.path and len(body) > max_bulk_bytes:
                self.send_content(413, b"request too large")
            else:
                self.forward_body(node_url, body)

    with run_proxy(Handler) as url:
        yield url


class ImportTest(SharedNodeTestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def write_file(self, name: str, rows: Sequence[Json]) -> Path:
        path = self.directory / name
        path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
        return path

    def create_command(self, url: str, arguments: Sequence[str | Path]) -> list[str | Path]:
        return [os.environ["FRESHDEX_BINARY"], "import", f"--url={url}", "shop", *arguments]

    def run_import(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = self.create_command(self.node.url, arguments)
        return subprocess.run(command, check=False, capture_output=True, text=True, timeout=REQUEST_TIMEOUT_SECONDS)

    def import_unless_ambiguous(self, path: Path, field: str) -> bool:
        """Returns false if the import asks for the type of `field`."""
        result = self.run_import(path)
        self.assertTrue(result.returncode == 0 or field in result.stderr, result.stderr)
        return result.returncode == 0

    def interrupt_import(self, arguments: Sequence[str | Path]) -> bytes:
        """Interrupts an import whose first bulk has not arrived, and returns what the network still delivers."""
        held_requests = queue.Queue[bytes]()
        with run_holding_proxy(self.node.url, held_requests) as url:
            command = self.create_command(url, arguments)
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
                try:
                    held_requests.get(timeout=REQUEST_TIMEOUT_SECONDS)
                finally:
                    process.terminate()
            return held_requests.get(timeout=REQUEST_TIMEOUT_SECONDS)

    def deliver_request(self, request: bytes) -> None:
        """Sends `request` and the end of its stream, and waits until the node has closed the connection."""
        address = urlsplit(self.node.url)
        with socket.create_connection((address.hostname, address.port), REQUEST_TIMEOUT_SECONDS) as connection:
            connection.sendall(request)
            connection.shutdown(socket.SHUT_WR)
            with suppress(ConnectionResetError):
                connection.makefile("rb").read()

    def test_interrupted_import_does_not_revert_its_rerun(self) -> None:
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False}})
        # The catalog exceeds one bulk of 4 MiB, so the first bulk has no change.
        rows = [{"id": key, "price": 100, "description": "x" * 100_000} for key in range(50)]
        paths = [self.write_file("catalog.jsonl", rows), self.write_file("changes.jsonl", [{"id": 0, "price": 80}])]
        arguments: list[str | Path] = ["--connections=1", *paths]
        # A node drops the bulk of a disconnected client after 250 ms, which a loaded machine can exceed.
        for _ in range(DELIVERY_ATTEMPT_COUNT):
            request = self.interrupt_import(arguments)
            self.run_import(*arguments).check_returncode()
            self.assertEqual(self.require_success("GET", "/shop/_source/0")["price"], 80)
            self.deliver_request(request)
            self.require_success("POST", "/shop/_doc", {})
            check_promise(self.require_success("GET", "/shop/_source/0")["price"], 80)

    def test_max_errors_skips_a_row_that_exceeds_the_request_limit(self) -> None:
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False}})
        path = self.write_file("rows.jsonl", [{"id": key, "text": "x" * (1000 * (key == 4))} for key in range(10)])
        with run_limiting_proxy(self.node.url, 1000) as url:
            results = [
                subprocess.run(self.create_command(url, [flag, path]), check=False, capture_output=True, text=True)
                for flag in ("--max-errors=0", "--max-errors=1")
            ]
        check_promise([(result.returncode, "413" in result.stderr) for result in results], [(1, True), (0, True)])
        check_promise(self.require_success("GET", "/shop/_count")["count"], 9)

    def test_import_keeps_digits_of_decimal_list(self) -> None:
        amounts = [Decimal("1234567.89") + 10_000_000 * month for month in range(12)]
        column = pyarrow.array([amounts], pyarrow.list_(pyarrow.decimal128(12, 2)))
        path = self.directory / "sellers.parquet"
        pyarrow.parquet.write_table(pyarrow.table({"id": [1], "revenues": column}), path)
        if self.import_unless_ambiguous(path, "revenues"):
            check_promise(self.require_success("GET", "/shop/_source/1")["revenues"], list(map(float, amounts)))

    def test_import_does_not_index_blank_as_false(self) -> None:
        rows = [{"id": key, "in_stock": value} for key, value in enumerate(["true", "false", ""])]
        if self.import_unless_ambiguous(self.write_file("catalog.jsonl", rows), "in_stock"):
            response = self.require_success("POST", "/shop/_search", {"query": {"term": {"in_stock": "false"}}})
            check_promise(list_ids(response), ["1"])

    def test_max_errors_does_not_skip_blocked_rows(self) -> None:
        self.require_success("PUT", "/shop", {"settings": {"blocks.write": True}})
        result = self.run_import("--max-errors=10", self.write_file("changes.jsonl", [{"id": 1, "price": 80}]))
        check_promise(result.returncode == 0, self.require_success("GET", "/shop/_count")["count"] == 1)

    def test_only_lists_without_amounts_are_vectors(self) -> None:
        row = {
            "amounts": [1234567.89 + number for number in range(8)],
            "coordinates": [52.5200081] * 8,
            "rounded": [0.123456789, 20.5] * 4,
            "computed": [100 / 3] * 32,
        }
        parquet_path = self.directory / "rows.parquet"
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), parquet_path)
        for path in self.write_file("rows.jsonl", [row]), parquet_path:
            result = self.run_import("--print-mapping", path)
            properties = json.loads(result.stdout)["mappings"]["properties"]
            types = [properties[name]["type"] for name in row]
            self.assertEqual(types, ["double", "double", "knn_vector", "knn_vector"])
            self.assertIn("[amounts] has numbers that would lose digits", result.stderr)
