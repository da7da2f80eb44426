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

    def create_row(self, field: Json, value: Json) -> None:
        self.fetch_json("PUT", "/shop", {"mappings": {"dynamic": False, "properties": {"value": field}}})
        self.fetch_json("PUT", "/shop/_doc/1", {"value": value})

    def fetch_bucket(self, kind: str, **options: Json) -> Json:
        body = {"aggs": {"values": {kind: {"field": "value", **options}}}}
        return self.fetch_json("POST", "/shop/_search", body)["aggregations"]["values"]["buckets"][0]

    @expect_failure
    def test_scaled_value_is_in_the_bucket_of_its_own_key(self) -> None:
        self.create_row({"type": "scaled_float", "scaling_factor": 1}, 4)
        check_promise(self.fetch_bucket("histogram", interval=0.25)["key"], 4)

    @expect_failure
    def test_hour_rounds_to_the_end_of_a_half_hour_gap(self) -> None:
        self.create_row({"type": "date"}, None)
        bucket = self.fetch_bucket(
            "date_histogram", fixed_interval="1m", time_zone="Australia/Lord_Howe", missing="2026-10-04T02:45||/h"
        )
        check_promise(bucket["key_as_string"][:16], "2026-10-04T02:30")

    @expect_failure
    def test_later_null_bound_removes_an_earlier_bound(self) -> None:
        self.create_row({"type": "long"}, 1)
        body = {"query": {"range": {"value": {"gt": 41, "from": None}}}}
        check_promise(self.fetch_json("POST", "/shop/_count", body)["count"], 1)

    @expect_failure
    def test_invalid_requests_are_refused(self) -> None:
        self.create_row({"type": "boolean"}, True)
        self.fetch_json("PUT", "/shop/_mapping", {"properties": {"size": {"type": "object"}}})
        statuses = [
            self.fetch_status("PUT", "/shop/_doc/2", {"size": 1}),
            self.fetch_status("POST", "/shop/_search", {"query": {"match_bool_prefix": {"value": "True"}}}),
            self.fetch_status("POST", "/shop/_msearch", "\n{}\n"),
        ]
        check_promise(statuses, [400, 400, 400])

    @expect_failure
    def test_valid_writes_are_accepted(self) -> None:
        self.fetch_json("PUT", "/shop", {})
        statuses = [
            self.fetch_status("PUT", "/shop/_doc/1", {"size": None, "size.width": 2}),
            self.fetch_status("PUT", "/shop/_doc/2?version=-4&op_type=create", {}),
        ]
        check_promise(statuses, [201, 201])

    @expect_failure
    def test_settings_omit_the_default_gc_deletes(self) -> None:
        self.fetch_json("PUT", "/shop", {})
        check_promise(self.fetch_json("GET", "/shop/_settings")["shop"]["settings"]["index"].get("gc_deletes"), None)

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
