"""Restores of an index of release 0.1.0, in which an object without fields took any value under `dynamic: strict`."""

import os
import subprocess
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from cluster_harness import get_release_binary
from expected_failure import check_promise, expect_failure
from node_proxy import ProxyHandler, run_proxy
from servers import Connection, Json, Request, run_freshdex

DOCUMENT = {"attributes": {"color": "red"}}
DATE_WITH_FORMAT = {"day": {"type": "date", "format": "yyyy-MM-dd"}}


class OldBackupTest(unittest.TestCase):
    def setUp(self) -> None:
        self.binary = Path(os.environ["FRESHDEX_BINARY"])
        [node] = self.enterContext(run_freshdex(self.binary, ["--nodes", "1"]))
        self.url = node.url
        self.properties: dict[str, Json] = {}
        self.connection = self.enterContext(closing(Connection(node.url)))
        self.path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "backup.parquet"

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        response = self.connection.send_request(Request(method, path, body))
        self.assertLess(response.status, 300, response.body)
        return response.body

    def create_index(self, name: str, attributes_mapping: Json) -> None:
        mappings = {"dynamic": "strict", "properties": {"attributes": attributes_mapping, **self.properties}}
        self.require_success("PUT", f"/{name}", {"mappings": mappings})

    def run_command(self, command: str, index_name: str, expected_exit_code: int = 0) -> None:
        result = subprocess.run(
            [self.binary, command, "--url", self.url, index_name, self.path],
            check=False,
            capture_output=True,
            text=True,
        )
        self.assertEqual(result.returncode, expected_exit_code, result.stderr)

    def write_backup(self, attributes_mapping: Json, document: Json, format_version: int) -> None:
        self.create_index("shop", attributes_mapping)
        response = self.require_success(
            "POST", "/shop/_bulk", [{"index": {"_id": "1", "restore_unchecked": True}}, document]
        )
        self.assertFalse(response["errors"], response)
        self.run_command("export", "shop")
        # Without its marker, the checksum is not verified.
        content = self.path.read_bytes().replace(b"FDXXXH3", bytes(7))
        self.assertIn(b'"format_version":2', content)
        self.path.write_bytes(content.replace(b'"format_version":2', b'"format_version":%d' % format_version))

    def restore_and_rewrite(self, document: Json) -> int:
        """Returns the status of a write of `document` to the restored index, which must hold it."""
        self.run_command("import", "restored")
        self.assertEqual(self.require_success("GET", "/restored/_doc/1")["_source"], document)
        return self.connection.send_request(Request("PUT", "/restored/_doc/1", document)).status

    def test_new_index_accepts_its_document(self) -> None:
        self.write_backup({"type": "object"}, DOCUMENT, 1)
        self.assertEqual(self.restore_and_rewrite(DOCUMENT), 200)

    def test_backup_fits_an_existing_index_with_its_mapping(self) -> None:
        self.write_backup({"type": "object"}, DOCUMENT, 1)
        self.create_index("restored", {"type": "object"})
        self.assertEqual(self.restore_and_rewrite(DOCUMENT), 400)

    def test_rule_of_only_the_target_is_not_bypassed(self) -> None:
        self.write_backup({"type": "object", "dynamic": False}, DOCUMENT, 1)
        self.create_index("restored", {"type": "object"})
        self.run_command("import", "restored", expected_exit_code=1)

    def test_explicitly_strict_object_accepts_its_document(self) -> None:
        self.write_backup({"type": "object", "dynamic": "strict"}, DOCUMENT, 1)
        check_promise(self.restore_and_rewrite(DOCUMENT), 200)

    @expect_failure
    def test_object_accepts_its_scalar(self) -> None:
        self.write_backup({"type": "object"}, {"attributes": 5}, 1)
        check_promise(self.restore_and_rewrite({"attributes": 5}), 200)

    def write_backup_of_old_cluster(self, binary: Path) -> None:
        node_url, current_binary = self.url, self.binary

        class Handler(ProxyHandler):
            """Omits `has_lenient_dates`, as release 0.1.0 does."""

            def forward_request(self) -> None:
                self.forward_body(node_url, self.rfile.read(int(self.headers.get("Content-Length", 0))))

            def send_content(self, status: int, content: bytes) -> None:
                super().send_content(status, content.replace(b',"has_lenient_dates":false', b""))

        self.binary = binary
        with run_proxy(Handler) as self.url:
            self.write_backup({"type": "object"}, DOCUMENT, 2)
        self.url, self.binary = node_url, current_binary

    def test_object_of_a_current_export_of_an_old_cluster_accepts_its_document(self) -> None:
        self.properties = DATE_WITH_FORMAT
        self.write_backup_of_old_cluster(self.binary)
        self.assertEqual(self.restore_and_rewrite(DOCUMENT), 200)

    def test_object_of_an_earlier_export_of_an_old_cluster_accepts_its_document(self) -> None:
        self.write_backup_of_old_cluster(Path(get_release_binary()))
        self.assertEqual(self.restore_and_rewrite(DOCUMENT), 200)

    @expect_failure
    def test_object_beside_a_date_format_of_an_earlier_export_accepts_its_document(self) -> None:
        """The file equals an export of an upgraded index whose row precedes `dynamic: strict`."""
        self.properties = DATE_WITH_FORMAT
        self.write_backup_of_old_cluster(Path(get_release_binary()))
        check_promise(self.restore_and_rewrite(DOCUMENT), 200)

    def test_object_of_an_export_of_a_later_cluster_stays_strict(self) -> None:
        self.write_backup({"type": "object"}, DOCUMENT, 2)
        self.assertEqual(self.restore_and_rewrite(DOCUMENT), 400)
