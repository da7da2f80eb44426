"""Open bugs in the recovery of a shard from missing objects."""

import hashlib
import hmac
import http.client
import os
import re
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Iterable
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, run_process, wait_until

HOST = "127.0.0.1"
# The operating system selects free ports.
STORE_PORT, PROXY_PORT, HTTP_PORT, PEER_PORT = 0, 0, 0, 0
ACCESS_KEY, SECRET_KEY, REGION = "test", "test-secret-0123456789abcdef", "us-east-1"
ENVIRONMENT = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY, "AWS_REGION": REGION}
EMPTY_LISTING = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
MAX_FAULT_SECONDS = 20


def sign_request(method: str, address: str, path: str, query: str, body: bytes) -> dict[str, str]:
    """Returns the headers of AWS Signature Version 4."""
    timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = {"host": address, "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
    header_names, scope = ";".join(headers), f"{timestamp[:8]}/{REGION}/s3/aws4_request"
    header_lines = [f"{name}:{value}" for name, value in headers.items()]
    request = "\n".join([method, path, query, *header_lines, "", header_names, body_hash])
    string_to_sign = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
    digest = f"AWS4{SECRET_KEY}".encode()
    for message in [*scope.split("/"), string_to_sign]:
        digest = hmac.digest(digest, message.encode(), "sha256")
    fields = f"Credential={ACCESS_KEY}/{scope}, SignedHeaders={header_names}, Signature={digest.hex()}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}


class StoreProxy(ThreadingHTTPServer):
    """Returns empty listings below `indexes/` while `hides_objects` is set."""

    request_queue_size = 128
    store_address = ""
    hides_objects = False

    def handle_error(self, request: object, client_address: object) -> None:
        """Ignores the connections that a killed node resets."""


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: StoreProxy

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        with closing(http.client.HTTPConnection(self.server.store_address)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            content = response.read()
        if self.server.hides_objects and "list-type" in self.path and "indexes" in self.path:
            content = EMPTY_LISTING
        self.send_response_only(response.status)
        for name, value in (dict(response.getheaders()) | {"content-length": str(len(content))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = forward_request


class RecoveryTest(unittest.TestCase):
    """Each test has a store, one node without periodic flushes, and the empty index `shop` with one shard."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        arguments = ["store", f"--listen={HOST}:{STORE_PORT}", f"--data-dir={self.directory}/store"]
        _, self.store_address = self.start_process(arguments, r'endpoint="http://(\S+)"')
        self.proxy = self.enterContext(StoreProxy((HOST, PROXY_PORT), ProxyHandler))
        self.proxy.store_address = self.store_address
        threading.Thread(target=self.proxy.serve_forever).start()
        self.addCleanup(self.proxy.shutdown)
        self.start_node()
        self.wait_for_health("green")
        mappings = {"properties": {"price": {"type": "long"}}}
        self.send_request("PUT", "/shop", {"settings": {"number_of_shards": 1}, "mappings": mappings})

    def start_process(self, arguments: list[str], address_pattern: str) -> tuple[subprocess.Popen[bytes], str]:
        log_path = self.directory / f"{arguments[0]}.log"
        process = self.enterContext(run_process([os.environ["FRESHDEX_BINARY"], *arguments], log_path, env=ENVIRONMENT))
        self.addCleanup(process.kill)
        wait_until(lambda: bool(re.search(address_pattern, log_path.read_text())), process, log_path)
        return process, re.findall(address_pattern, log_path.read_text())[0]

    def start_node(self) -> None:
        arguments = ["node", "--node-id=node-0", "--cores=2", "--flush-interval=1h", "--store=s3://freshdex/test"]
        arguments += [f"--store-endpoint=http://{HOST}:{self.proxy.server_port}", f"--cache-dir={self.directory}/cache"]
        arguments += [f"--listen={HOST}:{HTTP_PORT}", f"--peer-listen={HOST}:{PEER_PORT}"]
        self.node, self.node_address = self.start_process(arguments, r"http=(\S+) ")

    def kill_node(self) -> None:
        self.node.kill()
        self.node.wait()

    def send_request(self, method: str, path: str, body: Json = None) -> Json:
        with closing(Connection(f"http://{self.node_address}")) as connection:
            response = connection.send_request(Request(method, path, body))
        self.assertIn(response.status, (200, 201), response.body)
        return response.body

    def match_health(self, pattern: str) -> bool:
        with closing(Connection(f"http://{self.node_address}")) as connection:
            return bool(re.search(pattern, str(connection.send_request(Request("GET", "/_cluster/health")).body)))

    def wait_for_health(self, pattern: str) -> None:
        wait_until(lambda: self.match_health(pattern), self.node, self.directory / "node.log")

    def wait_for_repair_marker(self) -> None:
        """Also returns after `MAX_FAULT_SECONDS`, because a correct node stores no marker."""
        deadline = time.monotonic() + MAX_FAULT_SECONDS
        while time.monotonic() < deadline and not self.match_health("repair-pending"):
            time.sleep(0.1)

    def send_store_request(self, method: str, key: str, body: bytes = b"", query: str = "") -> bytes:
        path = f"/freshdex/{key}".rstrip("/")
        headers = sign_request(method, self.store_address, path, query, body)
        with closing(http.client.HTTPConnection(self.store_address)) as connection:
            connection.request(method, f"{path}?{query}".rstrip("?"), body, headers)
            response = connection.getresponse()
            self.assertIn(response.status, (200, 204), f"{method} {path}")
            return response.read()

    def list_keys(self, substring: str) -> list[str]:
        listing = self.send_store_request("GET", "", query="list-type=2").decode()
        return [key for key in re.findall("<Key>(.*?)</Key>", listing) if substring in key]

    def remove_objects(self, keys: Iterable[str]) -> dict[str, bytes]:
        objects = {key: self.send_store_request("GET", key) for key in keys}
        for key in objects:
            self.send_store_request("DELETE", key)
        return objects

    def put_objects(self, objects: dict[str, bytes]) -> None:
        for key, content in objects.items():
            self.send_store_request("PUT", key, content)

    def seal_log_without_segments(self, write_count: int) -> dict[str, bytes]:
        """Returns the segments of `write_count` writes, which the store lacked during a restart."""
        for price in range(write_count):
            self.send_request("PUT", "/shop/_doc/before-seal", {"price": price})
        # The owner appends one more segment after its last batch. No PUT may be in flight at the kill.
        wait_until(lambda: len(self.list_keys("/wal/")) > write_count, self.node, self.directory / "node.log")
        time.sleep(1)
        self.kill_node()
        segments = self.remove_objects(self.list_keys("/wal/"))
        self.start_node()
        self.wait_for_health("green")
        return segments

    def check_price_after_restart(self, expected_price: int) -> None:
        self.kill_node()
        self.start_node()
        self.wait_for_health("green|was put back after|is missing")
        check_promise(self.match_health("is missing"), False)
        check_promise(self.send_request("GET", "/shop/_doc/after-seal")["_source"], {"price": expected_price})

    @expect_failure
    def test_segment_that_replaced_a_seal_reverts_no_conditional_write(self) -> None:
        segments = self.seal_log_without_segments(write_count=1)
        result = self.send_request("PUT", "/shop/_doc/after-seal", {"price": 1})
        condition = f"if_seq_no={result['_seq_no']}&if_primary_term={result['_primary_term']}"
        self.send_request("PUT", f"/shop/_doc/after-seal?{condition}", {"price": 2})
        self.put_objects(segments)
        self.check_price_after_restart(2)

    @expect_failure
    def test_shard_opens_after_segments_replaced_all_seals_of_an_epoch(self) -> None:
        segments = self.seal_log_without_segments(write_count=10)
        self.send_request("PUT", "/shop/_doc/after-seal", {"price": 1})
        self.put_objects(segments)
        self.check_price_after_restart(1)

    @expect_failure
    def test_child_of_a_split_opens_when_its_manifest_is_back(self) -> None:
        for price in range(20):
            self.send_request("PUT", f"/shop/_doc/{price}", {"price": price})
        self.send_request("PUT", "/shop/_settings", {"index": {"number_of_shards": 2}})
        wait_until(lambda: bool(self.list_keys("/1/files/")), self.node, self.directory / "node.log")
        # The deletion of the parent shows that the split is complete.
        wait_until(lambda: len(self.list_keys("/manifest")) == 2, self.node, self.directory / "node.log")
        self.kill_node()
        manifest = self.remove_objects(self.list_keys("/1/manifest"))
        self.start_node()
        self.wait_for_repair_marker()
        self.put_objects(manifest)
        self.wait_for_health("green|the log has lost segments")
        check_promise(self.list_keys("repair-pending"), [])

    @expect_failure
    def test_shard_opens_after_empty_listings_of_its_log(self) -> None:
        self.send_request("PUT", "/shop/_doc/1", {"price": 1})
        self.send_request("POST", "/shop/_flush")
        self.kill_node()
        self.proxy.hides_objects = True
        self.start_node()
        self.wait_for_repair_marker()
        self.proxy.hides_objects = False
        self.wait_for_health("green|the log has lost segments")
        check_promise(self.list_keys("repair-pending"), [])
