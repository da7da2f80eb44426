"""Writes that cause refusals of unrelated writes, or keep an unrelated standby from opening."""

import os
import re
import signal
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from unittest import mock

from expected_failure import check_promise
from servers import Connection, Json, Request, Response, run_freshdex, run_process, wait_until

HOST = "127.0.0.1"
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "test-secret-0123456789abcdef",
    "AWS_REGION": "us-east-1",
}
ROW_BYTES = 20_000


class PeerProxy:
    """Forwards connections to `target_port`, each at `bytes_per_second` per direction."""

    def __init__(self) -> None:
        self.listener = socket.create_server((HOST, 0))
        self.target_port = 0
        self.bytes_per_second = float("inf")
        self.forwarded_bytes = 0

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self.forward_connection, args=self.listener.accept()[:1], daemon=True).start()

    def forward_connection(self, source: socket.socket) -> None:
        with suppress(OSError), source, socket.create_connection((HOST, self.target_port)) as target:
            reply_thread = threading.Thread(target=self.copy_stream, args=(target, source), daemon=True)
            reply_thread.start()
            self.copy_stream(source, target)
            reply_thread.join()

    def copy_stream(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                time.sleep(len(data) / self.bytes_per_second)
                self.forwarded_bytes += len(data)
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


def create_bulk(index_name: str, size_bytes: int) -> Request:
    rows = ({"data": os.urandom(ROW_BYTES // 2).hex()} for _ in range(size_bytes // ROW_BYTES))
    request = Request("POST", f"/{index_name}/_bulk", [line for row in rows for line in ('{"index":{}}', row)])
    return Request(request.method, request.path, request.encode_body())


class SlowLinkTest(unittest.TestCase):
    def setUp(self) -> None:
        self.executor = self.enterContext(ThreadPoolExecutor(max_workers=10))
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses: dict[str, str] = {}
        self.proxies: dict[str, PeerProxy] = {}
        arguments = ["store", f"--listen={HOST}:0", f"--data-dir={self.directory}/store"]
        store_url = self.start_process("store", arguments, r'endpoint="(\S+)"')
        for node_id in "node-0", "node-1":
            self.start_node(node_id, store_url)
        self.wait_until_green()

    def start_process(self, name: str, arguments: list[str], address_pattern: str) -> str:
        log_path = self.directory / f"{name}.log"
        process = self.enterContext(run_process([os.environ["FRESHDEX_BINARY"], *arguments], log_path, env=ENVIRONMENT))
        self.addCleanup(process.kill)
        self.processes[name] = process
        wait_until(lambda: bool(re.search(address_pattern, log_path.read_text())), process, log_path)
        return str(re.findall(address_pattern, log_path.read_text())[0])

    def start_node(self, node_id: str, store_url: str) -> None:
        proxy = self.proxies[node_id] = self.enterContext(closing(PeerProxy()))
        # With `--advertise` the log lacks the peer port. A bound socket that does not listen reserves one for the node.
        reservation = self.enterContext(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((HOST, 0))
        proxy.target_port = reservation.getsockname()[1]
        threading.Thread(target=proxy.accept_connections, daemon=True).start()
        arguments = ["node", f"--node-id={node_id}", "--cores=2", f"--cache-dir={self.directory}/{node_id}"]
        arguments += ["--store=s3://freshdex/test", f"--store-endpoint={store_url}", f"--listen={HOST}:0"]
        arguments += [f"--peer-listen={HOST}:{proxy.target_port}"]
        arguments += [f"--advertise={HOST}:{proxy.listener.getsockname()[1]}"]
        self.addresses[node_id] = self.start_process(node_id, arguments, r"http=(\S+) ")

    def send_request(self, node_id: str, request: Request) -> Response:
        with closing(Connection(f"http://{self.addresses[node_id]}")) as connection:
            return connection.send_request(request)

    def fetch_json(self, node_id: str, request: Request) -> Json:
        response = self.send_request(node_id, request)
        self.assertEqual(response.status, 200, response.body)
        return response.body

    def wait_until_green(self) -> None:
        for node_id in self.addresses:
            self.fetch_json(node_id, Request("GET", "/_cluster/health?wait_for_status=green&wait_for_nodes=2"))

    def test_large_bulk_causes_no_refusal_for_another_index(self) -> None:
        """The first transfer needs 20 s, and the second 2.2 s."""
        definition = {"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "mappings": {"dynamic": False}}
        for index_name in "first", "second", "third":
            self.fetch_json("node-0", Request("PUT", f"/{index_name}", definition))
        self.wait_until_green()
        shards = self.fetch_json("node-0", Request("GET", "/_freshdex/shards"))["shards"]
        gateway_id, owner_id = sorted(self.addresses, key=[shard["owner"] for shard in shards].count)
        index_names = [shard["index"] for shard in shards if shard["owner"] == owner_id]
        large_bulk, other_bulk = create_bulk(index_names[0], 40_000_000), create_bulk(index_names[1], 4_400_000)
        proxies = self.proxies.values()
        for proxy in proxies:
            proxy.bytes_per_second, proxy.forwarded_bytes = 2e6, 0
        self.executor.submit(self.send_request, gateway_id, large_bulk)
        owner, log_path = self.processes[owner_id], self.directory / f"{owner_id}.log"
        wait_until(lambda: sum(proxy.forwarded_bytes for proxy in proxies) > 1e6, owner, log_path)
        check_promise(self.send_request(gateway_id, other_bulk).status, 200)

    def create_indexes_behind_slow_link(self) -> tuple[str, list[str]]:
        """Returns a node's id, and the names of 10 indexes that the other node owns."""
        definition = {"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "mappings": {"dynamic": False}}
        for number in range(24):
            self.fetch_json("node-0", Request("PUT", f"/shop-{number}", definition))
        self.wait_until_green()
        shards = self.fetch_json("node-0", Request("GET", "/_freshdex/shards"))["shards"]
        gateway_id, owner_id = sorted(self.addresses, key=[shard["owner"] for shard in shards].count)
        for proxy in self.proxies.values():
            proxy.bytes_per_second = 1.5e6
        return gateway_id, [shard["index"] for shard in shards if shard["owner"] == owner_id][:10]

    def test_large_bulks_of_many_indexes_commit_in_order_until_the_write_timeout(self) -> None:
        """The transfers need 29 s in all, so the last ones wait for over 10 s."""
        gateway_id, index_names = self.create_indexes_behind_slow_link()
        bulks = [create_bulk(index_name, 4_400_000) for index_name in index_names]
        responses = [self.executor.submit(self.send_request, gateway_id, bulk) for bulk in bulks]
        self.assertEqual({response.result().status for response in responses}, {200, 429})

    def test_large_bulk_with_small_batches_for_several_indexes_commits(self) -> None:
        """The transfers need 13 s in all, which exceeds the age limit of a prepare."""
        gateway_id, index_names = self.create_indexes_behind_slow_link()
        lines: list[Json] = []
        for index_name in index_names * 100:
            lines += [{"index": {"_index": index_name}}, {"data": os.urandom(ROW_BYTES // 2).hex()}]
        response = self.fetch_json(gateway_id, Request("POST", "/_bulk", lines))
        self.assertEqual({item["index"]["status"] for item in response["items"]}, {201})


class NewStandbyTest(unittest.TestCase):
    def test_standby_of_a_busy_shard_opens_beside_many_written_shards(self) -> None:
        """Explicit flushes replace those of a high write rate, so that several occur during each open."""
        self.enterContext(mock.patch.dict(os.environ, FRESHDEX_CORES="2", FRESHDEX_MEMORY_MIB="1024"))
        arguments = ["--nodes=2", "--put-latency=0", "--get-latency=400ms"]
        nodes = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), arguments))
        for node in nodes:
            self.addCleanup(os.kill, node.pid, signal.SIGKILL)

        def send_request(method: str, path: str, body: Json = None) -> int:
            with closing(Connection(nodes[0].url)) as connection:
                return connection.send_request(Request(method, path, body)).status

        for index_name, shard_count, replica_count in ("busy", 1, 0), ("other", 96, 1):
            settings = {"number_of_shards": shard_count, "number_of_replicas": replica_count}
            definition = {"settings": settings, "mappings": {"dynamic": False}}
            self.assertEqual(send_request("PUT", f"/{index_name}", definition), 200)
        self.assertEqual(send_request("GET", "/_cluster/health?wait_for_status=green&wait_for_nodes=2"), 200)
        stop_event = threading.Event()

        def repeat_request(path: str, body: Json) -> None:
            while not stop_event.wait(0.15):
                send_request("POST", path, body)

        executor = self.enterContext(ThreadPoolExecutor(max_workers=3))
        self.addCleanup(stop_event.set)
        executor.submit(repeat_request, "/other/_bulk", ['{"index":{}}', "{}"] * 600)
        executor.submit(repeat_request, "/busy/_doc/1", {"html": "x" * (2 << 20)})
        executor.submit(repeat_request, "/busy/_flush", None)
        time.sleep(1)
        self.assertEqual(send_request("PUT", "/busy/_settings", {"number_of_replicas": 1}), 200)
        time.sleep(1)
        check_promise(send_request("GET", "/_cluster/health/busy?wait_for_status=green&timeout=8s"), 200)
