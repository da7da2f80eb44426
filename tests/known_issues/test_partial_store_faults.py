"""Outages while the store refuses one kind of request of one node."""

import http.client
import os
import re
import subprocess
import tempfile
import threading
import time
import unittest
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from expected_failure import check_promise
from servers import Connection, Json, Request, Response, run_process, wait_until

HOST = "127.0.0.1"
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "test-secret-0123456789abcdef",
    "AWS_REGION": "us-east-1",
}


class StoreProxy(ThreadingHTTPServer):
    """Forwards one node's requests to `store_address`."""

    request_queue_size = 256

    def __init__(self, store_address: str) -> None:
        super().__init__((HOST, 0), StoreRequestHandler)
        self.store_address = store_address
        self.refuses_index_puts = False
        self.refuses_downloads = False
        self.download_delay_seconds = 0.0


class StoreRequestHandler(BaseHTTPRequestHandler):
    server: StoreProxy
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with suppress(OSError, http.client.HTTPException):
            super().handle()

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_index_put = self.command == "PUT" and "/indexes/" in self.path
        is_download = self.command == "GET" and "/files/" in self.path
        if is_download:
            time.sleep(self.server.download_delay_seconds)
        if (is_index_put and self.server.refuses_index_puts) or (is_download and self.server.refuses_downloads):
            self.wfile.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
            return
        with closing(http.client.HTTPConnection(self.server.store_address)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.read())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


class PartialStoreFaultTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses: dict[str, str] = {}
        self.proxies: dict[str, StoreProxy] = {}
        arguments = ["store", f"--listen={HOST}:0", f"--data-dir={self.directory}/store"]
        store_address = self.start_process("store", arguments, r'endpoint="http://([\d.:]+)')
        for node_id in "node-0", "node-1", "node-2":
            self.start_node(node_id, store_address)
        self.wait_until_green()

    def start_process(self, name: str, arguments: list[str], address_pattern: str) -> str:
        log_path = self.directory / f"{name}.log"
        process = self.enterContext(run_process([os.environ["FRESHDEX_BINARY"], *arguments], log_path, env=ENVIRONMENT))
        self.addCleanup(process.kill)
        self.processes[name] = process
        wait_until(lambda: bool(re.search(address_pattern, log_path.read_text())), process, log_path)
        return str(re.findall(address_pattern, log_path.read_text())[0])

    def start_node(self, node_id: str, store_address: str) -> None:
        proxy = self.proxies[node_id] = self.enterContext(StoreProxy(store_address))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self.addCleanup(proxy.shutdown)
        arguments = ["node", f"--node-id={node_id}", "--cores=2", f"--cache-dir={self.directory}/{node_id}"]
        arguments += ["--store=s3://freshdex/test", f"--store-endpoint=http://{HOST}:{proxy.server_port}"]
        arguments += [f"--listen={HOST}:0", f"--peer-listen={HOST}:0", "--memtable-mib=2"]
        self.addresses[node_id] = self.start_process(node_id, arguments, r"http=(\S+) ")

    def send_request(self, request: Request) -> Response:
        with closing(Connection(f"http://{self.addresses['node-0']}")) as connection:
            return connection.send_request(request)

    def fetch_json(self, request: Request) -> Json:
        response = self.send_request(request)
        self.assertEqual(response.status, 200, response.body)
        return response.body

    def wait_until_green(self) -> None:
        self.fetch_json(Request("GET", "/_cluster/health?wait_for_status=green&wait_for_nodes=3"))

    def count_owned_shards(self, node_id: str) -> int:
        shards = self.fetch_json(Request("GET", "/_freshdex/shards"))["shards"]
        return [shard["owner"] for shard in shards].count(node_id)

    def test_drain_target_that_cannot_write_to_the_index_is_replaced(self) -> None:
        """No write precedes the handovers, so node-2 is still healthy when it gets a shard of node-1."""
        settings = {"number_of_shards": 12, "number_of_replicas": 0}
        self.fetch_json(Request("PUT", "/shop", {"settings": settings}))
        self.wait_until_green()
        self.assertEqual(self.count_owned_shards("node-1"), 4)
        time.sleep(1)
        self.proxies["node-2"].refuses_index_puts = True
        self.processes["node-1"].terminate()
        log_path = self.directory / "node-0.log"
        wait_until(lambda: self.count_owned_shards("node-1") == 0, self.processes["node-0"], log_path)
        response = self.send_request(Request("POST", "/shop/_bulk", ['{"index":{}}', "{}"] * 500))
        check_promise((response.status, response.body.get("errors")), (200, False))

    def test_writes_continue_if_only_the_standby_cannot_download_from_a_slow_store(self) -> None:
        self.fetch_json(Request("PUT", "/shop", {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}}))
        self.wait_until_green()
        standby_id = self.fetch_json(Request("GET", "/_freshdex/shards"))["shards"][0]["standbys"][0]
        for proxy in self.proxies.values():
            proxy.download_delay_seconds = 2.0
        self.proxies[standby_id].refuses_downloads = True
        end_time = time.monotonic() + 22
        last_success_time = 0.0
        while time.monotonic() < end_time:
            bulk = Request("POST", "/shop/_bulk", ['{"index":{}}', {"data": os.urandom(2000).hex()}] * 200)
            response = self.send_request(bulk)
            if response.status == 200 and not response.body["errors"]:
                last_success_time = time.monotonic()
            time.sleep(0.05)
        check_promise(last_success_time > end_time - 8, True)
