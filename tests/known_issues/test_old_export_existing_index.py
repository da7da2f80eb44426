"""An export of a cluster of release 0.1.0, imported into an existing index with the exported index's mapping."""

import subprocess

from cluster_harness import HOST, ClusterTest, SetupError, load_concurrent_tests
from expected_failure import check_promise
from node_proxy import ProxyHandler, run_proxy

load_tests = load_concurrent_tests

MAPPINGS = {"dynamic": "strict", "properties": {"attributes": {"type": "object"}}}
DOCUMENT = {"attributes": {"color": "red"}}


class OldExportTest(ClusterTest):
    def check_import(self, has_existing_index: bool) -> None:
        cluster = self.start_cluster()
        path = cluster.store.directory / "shop.parquet"

        class Handler(ProxyHandler):
            """Omits `has_lenient_dates`, as release 0.1.0 does."""

            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.forward_body(f"http://{HOST}:{cluster.ports[0][0]}", body)

            def send_content(self, status: int, content: bytes) -> None:
                super().send_content(status, content.replace(b',"has_lenient_dates":false', b""))

        cluster.create_index("shop", 1, MAPPINGS)
        cluster.fetch_json("POST", "/shop/_bulk", [{"index": {"_id": "1", "restore_unchecked": True}}, DOCUMENT])
        with run_proxy(Handler) as url:
            result = subprocess.run([cluster.binary, "export", "--url", url, "shop", path], capture_output=True)
        if result.returncode != 0:
            raise SetupError(f"the export has failed: {result.stderr!r}")
        if has_existing_index:
            cluster.create_index("copy", 1, MAPPINGS)
        check_promise(cluster.run_command("import", "copy", path).returncode, 0)
        check_promise(cluster.fetch_json("GET", "/copy/_source/1"), DOCUMENT)

    def test_export_of_an_old_cluster_fits_an_existing_index_with_its_mapping(self) -> None:
        self.check_import(has_existing_index=True)

    def test_export_of_an_old_cluster_fits_a_new_index(self) -> None:
        self.check_import(has_existing_index=False)
