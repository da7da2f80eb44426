"""Concurrent writes fit a node's memory while they are analyzed, before they are refused."""

from concurrent.futures import ThreadPoolExecutor

from node_test_case import run_server, run_store
from servers import wait_until
from test_write_limits import LONG_TEXT, OutputTestCase

CORE_COUNT = 16


class ConcurrentAnalysisTest(OutputTestCase):
    def setUp(self) -> None:
        """Unlike `run_node`, this gives the node `CORE_COUNT` threads per pool."""
        store = self.enterContext(run_store())
        options = [f"--cores={CORE_COUNT}", f"--memory-mib={self.memory_mib}", "--peer-listen=127.0.0.1:0"]
        options += ["--node-id=node-0", "--store=s3://freshdex/test", f"--store-endpoint={store.url}"]
        self.node = node = self.enterContext(run_server("node", "--cache-dir", options, r"http=(\S+) "))
        wait_until(lambda: node.send_request("GET", "/_freshdex/ready").status == 200, node.process, node.log_path)

    def check_documents(self, client_count: int) -> None:
        self.create_text_index("grams")
        lines = [{"index": {}}, {"body": LONG_TEXT}]
        with self.check_memory(), ThreadPoolExecutor(client_count) as pool:
            responses = pool.map(lambda _: self.node.send_request("POST", "/shop/_bulk", lines), range(CORE_COUNT))
            self.assertEqual({response.status for response in responses}, {413})

    def test_consecutive_documents_fit_memory(self) -> None:
        self.check_documents(1)

    def test_concurrent_documents_fit_memory(self) -> None:
        self.check_documents(CORE_COUNT)
