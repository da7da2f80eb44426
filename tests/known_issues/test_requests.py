"""Open bugs that need no fault. The expected answers are those of OpenSearch 3.5."""

import os
import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, run_freshdex


class RequestTest(unittest.TestCase):
    def setUp(self) -> None:
        self.nodes = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"])))
        self.connection = self.enterContext(closing(Connection(self.nodes[0].url)))

    def fetch_status(self, method: str, path: str, body: Json) -> int:
        return self.connection.send_request(Request(method, path, body)).status

    def fetch_json(self, method: str, path: str, body: Json = None) -> Json:
        response = self.connection.send_request(Request(method, path, body))
        self.assertLess(response.status, 300, response.body)
        return response.body

    @expect_failure
    def test_scalar_for_an_empty_object_is_refused(self) -> None:
        self.fetch_json("PUT", "/shop", {"mappings": {"dynamic": False, "properties": {"size": {"type": "object"}}}})
        check_promise(self.fetch_status("PUT", "/shop/_doc/2", {"size": 1}), 400)

    @expect_failure
    def test_null_beside_a_dotted_key_is_accepted(self) -> None:
        self.fetch_json("PUT", "/shop", {})
        check_promise(self.fetch_status("PUT", "/shop/_doc/1", {"size": None, "size.width": 2}), 201)

    @expect_failure
    def test_large_mapping_change_causes_no_election(self) -> None:
        settings = {"number_of_shards": 1, "number_of_replicas": 0, "mapping.total_fields.limit": 10_000}
        for number in range(60):
            self.fetch_json("PUT", f"/shop-{number}", {"settings": settings})
        term = self.fetch_json("GET", "/_freshdex/shards")["term"]
        properties = {f"field_{number:04}": {"type": "keyword"} for number in range(9000)}
        request = Request("PUT", "/shop-*/_mapping", {"properties": properties})
        with closing(Connection(self.nodes[1].url)) as connection, ThreadPoolExecutor() as executor:
            change = executor.submit(connection.send_request, request)
            try:
                while not change.done():
                    time.sleep(0.1)
                    response = self.connection.send_request(Request("GET", "/_freshdex/shards"))
                    check_promise(response.body.get("term"), term)
                check_promise(change.result().status, 200)
            finally:
                # A blocked node would delay the end of the test.
                for node in self.nodes:
                    with suppress(ProcessLookupError):
                        os.kill(node.pid, signal.SIGKILL)
