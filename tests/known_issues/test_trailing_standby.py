"""A standby that lacks an acknowledged bulk takes over, and the store has lost that bulk's segment."""

import signal
import socket
import socketserver
import threading
import time
from contextlib import suppress

from cluster_harness import HOST, MANUAL_FLUSH, Cluster, ClusterTest, SetupError, poll_result, repeat_test
from expected_failure import check_promise
from servers import reserve_port

BULK_ROW_COUNT = 20
# The coordinator removes a node that is silent for longer.
MAX_PARTITION_SECONDS = 0.5


class PeerProxy(socketserver.ThreadingTCPServer):
    """Forwards connections to `peer_port`. Those that begin after `has_standby` lose their bytes during a partition."""

    daemon_threads = True

    def __init__(self, peer_port: int, has_standby: threading.Event, is_connected: threading.Event) -> None:
        self.peer_port, self.has_standby, self.is_connected = peer_port, has_standby, is_connected
        super().__init__((HOST, 0), PeerProxyHandler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


class PeerProxyHandler(socketserver.BaseRequestHandler):
    server: PeerProxy

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        belongs_to_standby = self.server.has_standby.is_set()
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 16):
                if belongs_to_standby and not self.server.is_connected.is_set():
                    self.server.is_connected.wait()
                    break
                target.sendall(chunk)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def handle(self) -> None:
        with suppress(OSError), socket.create_connection((HOST, self.server.peer_port)) as peer:
            threading.Thread(target=self.copy_bytes, args=(peer, self.request), daemon=True).start()
            self.copy_bytes(self.request, peer)


def find_shard(cluster: Cluster, names: list[str]) -> tuple[str, int]:
    """Returns a shard of node 0 with its standby on node 2, whose sibling belongs to node 1."""
    rows = cluster.fetch_json("GET", "/_cat/shards?format=json")
    nodes = {(row["index"], int(row["shard"]), row["prirep"]): row["node"] for row in rows}
    for name in names:
        for shard in 0, 1:
            placement = nodes[name, shard, "p"], nodes[name, shard, "r"], nodes[name, 1 - shard, "p"]
            if placement == ("node-0", "node-2", "node-1") and cluster.get_coordinator() == 0:
                return name, shard
    raise SetupError(f"expected a shard of the coordinator node-0 with a standby on node-2, found {nodes}")


class TrailingStandbyTest(ClusterTest):
    def start_proxied_cluster(self, is_connected: threading.Event) -> Cluster:
        cluster, has_standby = self.create_cluster(), threading.Event()
        for node in range(3):
            if node == 2:
                # This opens the connections between the other two nodes.
                cluster.create_index("warm-up", 4, number_of_replicas=1)
                for gateway in 0, 1:
                    cluster.write_rows("warm-up", range(BULK_ROW_COUNT), gateway)
                cluster.read_row_ids("warm-up")
                time.sleep(1)
                has_standby.set()
            cluster.ports[node] = [self.enterContext(reserve_port()) for _ in range(2)]
            proxy = self.enterContext(PeerProxy(cluster.ports[node][1], has_standby, is_connected))
            cluster.flags = [MANUAL_FLUSH, f"--advertise={HOST}:{proxy.server_address[1]}"]
            cluster.start_node(node)
            cluster.wait_until_green()
        return cluster

    def count_missing_rows(self, cuts_standby: bool, loses_segments: bool) -> int:
        """Returns 0 if the index refuses reads."""
        is_connected = self.create_event()
        is_connected.set()
        cluster = self.start_proxied_cluster(is_connected)
        directories = {name: cluster.create_index(name, 2, number_of_replicas=1) for name in "abcdefghi"}
        cluster.wait_until_green()
        time.sleep(2)
        name, shard = find_shard(cluster, list(directories))
        cluster.write_rows(name, range(BULK_ROW_COUNT))
        time.sleep(1.5)
        earlier_paths = cluster.store.list_objects(directories[name], "/wal/").keys()

        def list_new_segments(shard_id: int) -> set[str]:
            return cluster.store.list_objects(f"{directories[name]}{shard_id}/wal/").keys() - earlier_paths

        start_time = time.monotonic()
        if cuts_standby:
            is_connected.clear()
        cluster.write_rows(name, range(BULK_ROW_COUNT, 2 * BULK_ROW_COUNT))
        cluster.processes[0].send_signal(signal.SIGSTOP)
        if (elapsed_seconds := time.monotonic() - start_time) > MAX_PARTITION_SECONDS:
            raise SetupError(f"expected a write within {MAX_PARTITION_SECONDS} s, found {elapsed_seconds} s")
        if loses_segments:
            cluster.store.remove_objects(list_new_segments(shard))
        if not poll_result(lambda: len(list_new_segments(1 - shard)) > 1, 1, 0.02):
            raise SetupError("expected a segment with the bulk's outcome in the other shard's log")
        cluster.processes[0].kill()
        is_connected.set()

        def count_rows() -> int:
            response = cluster.send_request("GET", f"/{name}/_count", node=1, timeout_seconds=3)
            return response.body["count"] if response.status == 200 else 0

        row_count = poll_result(count_rows, 10)
        return 2 * BULK_ROW_COUNT - row_count if row_count else 0

    @repeat_test
    def test_trailing_standby_detects_a_lost_segment(self) -> None:
        check_promise(self.count_missing_rows(cuts_standby=True, loses_segments=True), 0)

    @repeat_test
    def test_current_standby_detects_a_lost_segment(self) -> None:
        self.assertEqual(self.count_missing_rows(cuts_standby=False, loses_segments=True), 0)

    @repeat_test
    def test_trailing_standby_replays_a_stored_segment(self) -> None:
        self.assertEqual(self.count_missing_rows(cuts_standby=True, loses_segments=False), 0)
