"""Stored-only fields of templates, and scrolls that keep their first id."""

import os
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, run_freshdex


class SingleNodeTest(unittest.TestCase):
    def setUp(self) -> None:
        [node] = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), ["--nodes", "1"]))
        self.connection = self.enterContext(closing(Connection(node.url)))

    def fetch_status(self, method: str, path: str, body: Json = None) -> int:
        return self.connection.send_request(Request(method, path, body)).status

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        response = self.connection.send_request(Request(method, path, body))
        self.assertIn(response.status, (200, 201), response.body)
        return response.body


class StoredOnlyFieldTest(SingleNodeTest):
    def put_template(self, properties: Json) -> None:
        body = {"index_patterns": ["logs"], "template": {"mappings": {"properties": properties}}}
        self.require_success("PUT", "/_index_template/logs", body)

    def check_row_survives(self, source: Json, field: str) -> None:
        """Writes `source`, which has a value for `field`, and deletes the rows without one."""
        self.require_success("PUT", "/logs/_doc/1", source)
        query = {"bool": {"must_not": {"exists": {"field": field}}}}
        self.assertIn(self.fetch_status("POST", "/logs/_delete_by_query", {"query": query}), (200, 400))
        check_promise(self.fetch_status("GET", "/logs/_doc/1"), 200)

    @expect_failure
    def test_index_without_markers_keeps_rows_with_stored_only_values(self) -> None:
        # An earlier build derives this mapping from the template.
        properties = {"geoip.ip": {"type": "object", "enabled": False}}
        self.require_success("PUT", "/logs", {"mappings": {"properties": properties}})
        self.put_template({"geoip.ip": {"type": "ip"}})
        self.check_row_survives({"geoip": {"ip": "192.0.2.1"}}, "geoip")

    @expect_failure
    def test_stored_only_field_is_copied_to_its_target(self) -> None:
        self.put_template({"address": {"type": "ip", "copy_to": "all"}, "all": {"type": "text"}})
        self.check_row_survives({"address": "192.0.2.1"}, "all")

    @expect_failure
    def test_template_with_an_ip_multi_field_is_accepted(self) -> None:
        properties = {"host": {"type": "keyword", "fields": {"address": {"type": "ip"}}}}
        body = {"index_patterns": ["logs"], "mappings": {"properties": properties}}
        check_promise(self.fetch_status("PUT", "/_template/logs", body), 200)

    @expect_failure
    def test_template_with_nanosecond_dates_is_accepted(self) -> None:
        body = {"index_patterns": ["spans-*"], "mappings": {"properties": {"start_time": {"type": "date_nanos"}}}}
        check_promise(self.fetch_status("PUT", "/_template/spans", body), 200)


class FirstScrollIdTest(SingleNodeTest):
    @expect_failure
    def test_reconnect_reports_a_lost_middle_page(self) -> None:
        row_count = 5
        self.require_success("PUT", "/shop")
        self.require_success("POST", "/shop/_bulk", [{"index": {}}, {"stock": 1}] * row_count)
        page = self.require_success("POST", "/shop/_search?scroll=1m", {"size": 1})
        body, hits = {"scroll_id": page["_scroll_id"]}, page["hits"]["hits"]
        # The client loses this response and its connection. The next request reconnects.
        self.require_success("POST", "/_search/scroll", body)
        self.connection.close()
        for _ in range(row_count):
            response = self.connection.send_request(Request("POST", "/_search/scroll", body))
            if response.status == 404:
                return
            hits += response.body["hits"]["hits"]
        check_promise(len(hits), row_count)
