"""Concurrent forecasts of scripts exhaust a node's memory before their bulks are refused."""

from concurrent.futures import ThreadPoolExecutor

from node_test_case import run_server, run_store
from servers import wait_until
from test_read_memory import MemoryTestCase

CORE_COUNT = 16
ROW_COUNT = 600


class ConcurrentForecastTest(MemoryTestCase):
    memory_mib = 1024

    def setUp(self) -> None:
        """Unlike `run_node`, this gives the node `CORE_COUNT` threads per pool."""
        store = self.enterContext(run_store())
        options = [f"--cores={CORE_COUNT}", f"--memory-mib={self.memory_mib}", "--peer-listen=127.0.0.1:0"]
        options += ["--node-id=node-0", "--store=s3://freshdex/test", f"--store-endpoint={store.url}"]
        self.node = node = self.enterContext(run_server("node", "--cache-dir", options, r"http=(\S+) "))
        wait_until(lambda: node.send_request("GET", "/_freshdex/ready").status == 200, node.process, node.log_path)

    def check_scripts(self, client_count: int) -> None:
        """Each bulk changes each row twice, so its forecast keeps the first result."""
        self.create_index("shop", {"history": {"type": "keyword", "index": False, "doc_values": False}})
        self.load_rows(lambda _: {"history": "h" * 500_000}, ROW_COUNT, 50)
        script = {"script": "ctx._source.history += 'e'"}
        lines = [line for key in range(ROW_COUNT) for line in ({"update": {"_id": key}}, script)] * 2
        with self.check_memory(), ThreadPoolExecutor(client_count) as pool:
            list(pool.map(lambda _: self.send_large_request("POST", "/shop/_bulk", lines), range(2 * CORE_COUNT)))

    def test_consecutive_bulks_fit_memory(self) -> None:
        self.check_scripts(1)

    def test_concurrent_bulks_fit_memory(self) -> None:
        self.check_scripts(CORE_COUNT)
