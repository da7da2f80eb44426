"""An HTTP proxy on loopback between a command and a node."""

import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from servers import Connection


class ProxyHandler(BaseHTTPRequestHandler):
    def forward_request(self) -> None:
        raise NotImplementedError

    def forward_body(self, node_url: str, body: bytes) -> None:
        with closing(Connection(node_url)) as connection:
            self.send_content(*connection.exchange_bytes(self.command, self.path, body or None))

    def send_content(self, status: int, content: bytes) -> None:
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(content)

    def do_GET(self) -> None:
        self.forward_request()

    do_DELETE = do_HEAD = do_POST = do_PUT = do_GET


@contextmanager
def run_proxy(handler: type[ProxyHandler]) -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
