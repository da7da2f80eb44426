"""Runs examples/postgresql_sync through a proxy that refuses bulks and items with 429, and makes pgsync exit once.

FRESHDEX_BINARY names the binary. pgsync, PostgreSQL's programs, redis-server and curl are on PATH.
"""

import itertools
import json
import os
import subprocess
import threading
import time
import unittest
from contextlib import closing
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from servers import REPOSITORY_ROOT, Connection, reserve_port, run_freshdex

REFUSAL = {"status": 429, "error": {"type": "rejected_execution_exception", "reason": "overloaded"}}
UNAVAILABLE = {"status": 503, "error": {"type": "unavailable_exception", "reason": "the node is stopping"}}
# With `--daemon`, pgsync truncates its replication slot at this interval, whatever it has yet to send.
SLOT_CLEANUP_INTERVAL_SECONDS = 1
INTERRUPTED_KEY = "950"


class RefusingProxy(HTTPServer):
    """Of three bulks, refuses the first as a whole and each item of the second, and forwards the third.

    The delete of `INTERRUPTED_KEY` outlasts a truncation of the slot, and then gets 503 until pgsync has restarted.
    """

    def __init__(self, node_url: str) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.node_url = node_url
        self.phases = itertools.cycle(["request", "items", "forward"])
        self.has_interrupted = False
        self.has_seen_restart = False

    def is_unavailable(self, method: str, path: str, body: bytes) -> bool:
        if "/_bulk" not in path:
            # A starting pgsync tests whether its index exists.
            self.has_seen_restart |= self.has_interrupted and method == "HEAD"
            return False
        actions = [json.loads(line).get("delete", {}) for line in body.splitlines()]
        if not self.has_interrupted and any(action.get("_id") == INTERRUPTED_KEY for action in actions):
            time.sleep(3 * SLOT_CLEANUP_INTERVAL_SECONDS)
            self.has_interrupted = True
        return self.has_interrupted and not self.has_seen_restart

    def create_response(self, method: str, path: str, body: bytes) -> tuple[int, bytes]:
        if self.is_unavailable(method, path, body):
            return 503, json.dumps(UNAVAILABLE).encode()
        phase = next(self.phases) if "/_bulk" in path else "forward"
        if phase == "request":
            return 429, json.dumps(REFUSAL).encode()
        if phase == "items":
            names = [next(iter(json.loads(line))) for line in body.splitlines()]
            items = [{name: REFUSAL} for name in names if name in ("index", "delete")]
            return 200, json.dumps({"errors": True, "items": items}).encode()
        with closing(Connection(self.node_url)) as connection:
            return connection.exchange_bytes(method, path, body or None)


class ProxyHandler(BaseHTTPRequestHandler):
    server: RefusingProxy

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, response = self.server.create_response(self.command, self.path, body)
        self.send_response_only(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(response)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


class PgsyncTest(unittest.TestCase):
    def test_example_follows_every_change_despite_refusals_and_a_restart(self) -> None:
        with run_freshdex(Path(os.environ["FRESHDEX_BINARY"])) as nodes, RefusingProxy(nodes[0].url) as proxy:
            threading.Thread(target=proxy.serve_forever).start()
            environment = os.environ | {
                "FRESHDEX_URL": f"http://127.0.0.1:{proxy.server_port}",
                "PGPORT": str(self.enterContext(reserve_port())),
                "REDIS_PORT": str(self.enterContext(reserve_port())),
                "ELASTICSEARCH_HTTP_COMPRESS": "false",
                "REPLICATION_SLOT_CLEANUP_INTERVAL": str(SLOT_CLEANUP_INTERVAL_SECONDS),
            }
            try:
                result = subprocess.run([REPOSITORY_ROOT / "examples/postgresql_sync/run.sh"], env=environment)
            finally:
                proxy.shutdown()
            self.assertEqual(result.returncode, 0)
            self.assertTrue(proxy.has_seen_restart)


if __name__ == "__main__":
    unittest.main()
