"""A partition delays the acknowledgement of a delete, and its shard gets a new owner after the response."""

import socket
import socketserver
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from cluster_harness import HOST, Cluster, ClusterTest, SetupError, repeat_test
from expected_failure import check_promise, expect_failure
from servers import reserve_port

RETENTION_SECONDS = 14
PARTITION_SECONDS = 7
PROBE_DELAY_SECONDS = 11
ROW_PATH = "/shop/_doc/deleted-key?version_type=external&version="


class PeerProxy(socketserver.ThreadingTCPServer):
    """Forwards connections to `peer_port`, and holds their bytes while `is_connected` is clear."""

    daemon_threads = True

    def __init__(self, peer_port: int, is_connected: threading.Event) -> None:
        self.peer_port, self.is_connected = peer_port, is_connected
        super().__init__((HOST, 0), PeerProxyHandler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


class PeerProxyHandler(socketserver.BaseRequestHandler):
    server: PeerProxy

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 16):
                self.server.is_connected.wait()
                target.sendall(chunk)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def handle(self) -> None:
        with suppress(OSError), socket.create_connection((HOST, self.server.peer_port)) as peer:
            threading.Thread(target=self.copy_bytes, args=(peer, self.request), daemon=True).start()
            self.copy_bytes(self.request, peer)


class PartitionedDeleteTest(ClusterTest):
    def start_proxied_node(self, cluster: Cluster, node: int, is_connected: threading.Event) -> None:
        cluster.ports[node] = [self.enterContext(reserve_port()) for _ in range(2)]
        proxy = self.enterContext(PeerProxy(cluster.ports[node][1], is_connected))
        cluster.flags = [f"--advertise={HOST}:{proxy.server_address[1]}"]
        cluster.start_node(node)
        cluster.wait_until_green()

    def check_older_version(self) -> None:
        """Node 0 is the coordinator and the owner. The partition starts when it logs the delete of node 1."""
        cluster, is_connected, is_armed = self.create_cluster(), self.create_event(), threading.Event()
        is_connected.set()

        def start_partition(method: str, path: str, forward_request: Callable[[], bytes]) -> bytes:
            if method == "PUT" and "/wal/" in path and is_armed.is_set():
                is_armed.clear()
                is_connected.clear()
            return forward_request()

        cluster.intercept_requests(start_partition)
        self.start_proxied_node(cluster, 0, is_connected)
        cluster.create_index("shop", gc_deletes=f"{RETENTION_SECONDS}s")
        cluster.write_rows("shop", [1])
        self.start_proxied_node(cluster, 1, is_connected)
        cluster.fetch_json("PUT", f"{ROW_PATH}1", {"price": 1}, node=1)
        # The log gets one more segment after 0.5 s.
        time.sleep(2)
        is_armed.set()
        with ThreadPoolExecutor(1) as pool:
            delete = pool.submit(cluster.send_request, "DELETE", f"{ROW_PATH}5", node=1)
            time.sleep(PARTITION_SECONDS)
            is_armed.clear()
            is_committed = cluster.send_request("GET", "/shop/_doc/deleted-key").status == 404
            was_delayed, release_time = not delete.done(), time.monotonic()
            is_connected.set()
        if delete.result().status != 200 or not (was_delayed and is_committed):
            raise SetupError(f"expected the status 200 after the partition, found {delete.result()}")
        # This write stores the shard's steady time.
        cluster.write_rows("shop", [2], node=1)
        cluster.wait_until_green()
        cluster.processes[0].terminate()
        time.sleep(max(0, release_time + PROBE_DELAY_SECONDS - time.monotonic()))
        response = cluster.send_request("PUT", f"{ROW_PATH}3", {"price": 3}, node=1)
        if response.status not in (201, 409) or time.monotonic() - release_time >= RETENTION_SECONDS:
            raise SetupError(f"expected a definite result within {RETENTION_SECONDS} s, found {response}")
        check_promise(response.status, 409)

    @expect_failure
    @repeat_test
    def test_delete_that_a_partition_has_delayed_outlasts_a_handover(self) -> None:
        self.check_older_version()
