"""SIGHUP revokes each key that `--api-key-file` no longer has, whatever else the file contains."""

import http.client
import signal
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from cluster_harness import require_result
from node_test_case import run_node

REMOVED_SECRET = "removed-secret-0123456789"
REMAINING_SECRET = "remaining#secret-0123456789"


class KeyFileTest(unittest.TestCase):
    def start_node(self, *arguments: str) -> None:
        self.key_path = Path(self.enterContext(tempfile.TemporaryDirectory()), "keys")
        self.key_path.write_text(f"read:{REMOVED_SECRET}\n")
        self.node = self.enterContext(run_node([f"--api-key-file={self.key_path}", *arguments]))
        self.assertEqual(self.fetch_status(REMOVED_SECRET), 200)

    def fetch_status(self, secret: str | None) -> int:
        with closing(http.client.HTTPConnection(self.node.url.removeprefix("http://"), timeout=120)) as connection:
            connection.request("GET", "/", headers={"Authorization": f"Bearer {secret}"} if secret else {})
            return connection.getresponse().status

    def reload_keys(self, content: bytes, secret: str = REMOVED_SECRET, expected_status: int = 401) -> None:
        self.key_path.write_bytes(content)
        self.node.process.send_signal(signal.SIGHUP)
        require_result(lambda: self.fetch_status(secret) == expected_status, f"status {expected_status}")

    def test_last_key_of_file_is_revoked(self) -> None:
        self.start_node(f"--api-key=admin:{REMAINING_SECRET}")
        self.reload_keys(b"# No tenant is left.\n")
        self.assertEqual(self.fetch_status(REMAINING_SECRET), 200)

    def test_node_without_any_remaining_key_refuses_every_request(self) -> None:
        self.start_node()
        self.reload_keys(b"")
        self.assertEqual(self.fetch_status(None), 401)
        self.reload_keys(f"read:{REMAINING_SECRET}".encode(), REMAINING_SECRET, 200)

    def test_invalid_line_delays_no_revocation(self) -> None:
        self.start_node()
        self.reload_keys(f"reed:{REMOVED_SECRET}\n# caf\xe9\nread:{REMAINING_SECRET}\n".encode("latin-1"))
        self.assertEqual(self.fetch_status(REMAINING_SECRET), 200)

    def test_comment_can_follow_a_key(self) -> None:
        self.start_node()
        self.reload_keys(f"read:{REMAINING_SECRET}\t# instead of read:{REMOVED_SECRET}\r\n".encode())
        self.assertEqual(self.fetch_status(REMAINING_SECRET), 200)
