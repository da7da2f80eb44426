"""The memory budgets of requests."""

import os
import re
import subprocess
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise
from servers import Connection, Json, Request, run_process, wait_until

HOST = "127.0.0.1"
# The operating system selects free ports.
STORE_PORT, HTTP_PORT, PEER_PORT = 0, 0, 0
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "test-secret-0123456789abcdef",
    "AWS_REGION": "us-east-1",
}
MEMORY_MIB = 512


class BudgetTest(unittest.TestCase):
    """Each test has a store, one node with `MEMORY_MIB`, and the index `shop` with one shard."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        arguments = ["store", f"--listen={HOST}:{STORE_PORT}", f"--data-dir={self.directory}/store"]
        _, store_url = self.start_process(arguments, r'endpoint="(\S+)"')
        arguments = ["node", "--node-id=node-0", "--cores=2", f"--memory-mib={MEMORY_MIB}", "--query-timeout=60s"]
        arguments += ["--store=s3://freshdex/test", f"--store-endpoint={store_url}"]
        arguments += [f"--cache-dir={self.directory}/cache"]
        arguments += [f"--listen={HOST}:{HTTP_PORT}", f"--peer-listen={HOST}:{PEER_PORT}"]
        node, address = self.start_process(arguments, r"http=(\S+) ")
        self.connection = self.enterContext(closing(Connection(f"http://{address}")))
        readiness = Request("GET", "/_freshdex/ready")
        wait_until(lambda: self.connection.send_request(readiness).status == 200, node, self.directory / "node.log")
        mappings = {"properties": {"url": {"type": "keyword"}}}
        self.send_request("PUT", "/shop", {"settings": {"number_of_shards": 1}, "mappings": mappings})

    def start_process(self, arguments: list[str], address_pattern: str) -> tuple[subprocess.Popen[bytes], str]:
        log_path = self.directory / f"{arguments[0]}.log"
        process = self.enterContext(run_process([os.environ["FRESHDEX_BINARY"], *arguments], log_path, env=ENVIRONMENT))
        self.addCleanup(process.kill)
        wait_until(lambda: bool(re.search(address_pattern, log_path.read_text())), process, log_path)
        return process, re.findall(address_pattern, log_path.read_text())[0]

    def send_request(self, method: str, path: str, body: Json) -> Json:
        response = self.connection.send_request(Request(method, path, body))
        self.assertEqual(response.status, 200, response.body)
        return response.body

    def write_rows(self, row_count: int, url_length: int) -> None:
        lines = [line for key in range(row_count) for line in ('{"index":{}}', {"url": str(key).zfill(url_length)})]
        self.assertFalse(self.send_request("POST", "/shop/_bulk", lines)["errors"])

    def test_some_sorted_scroll_advances_when_their_budget_is_full(self) -> None:
        self.write_rows(row_count=3200, url_length=4000)
        body = {"size": 100, "sort": "url", "_source": False}
        scroll_ids = [self.send_request("POST", "/shop/_search?scroll=10m", body)["_scroll_id"] for _ in range(40)]
        refusal_count = 0
        while scroll_ids and refusal_count < 3 * len(scroll_ids):
            scroll_id = scroll_ids.pop(0)
            path = "/_search/scroll?filter_path=_scroll_id,hits.hits._id"
            page = self.connection.send_request(Request("POST", path, {"scroll_id": scroll_id}))
            self.assertIn(page.status, (200, 429), page.body)
            refusal_count = refusal_count + 1 if page.status == 429 else 0
            if page.status == 429 or "hits" in page.body:
                scroll_ids.append(page.body.get("_scroll_id", scroll_id))
            else:
                self.send_request("DELETE", "/_search/scroll", {"scroll_id": scroll_id})
        check_promise(len(scroll_ids), 0)
