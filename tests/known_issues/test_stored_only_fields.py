"""Searches that skip stored-only values, because the index cannot tell that it has any."""

import os
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, run_freshdex


class StoredOnlyFieldTest(unittest.TestCase):
    def check_field_is_found_or_refused(self, definition: Request, source: Json, field: str) -> None:
        [node] = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), ["--nodes", "1"]))
        connection = self.enterContext(closing(Connection(node.url)))
        self.assertEqual(connection.send_request(definition).status, 200)
        self.assertEqual(connection.send_request(Request("PUT", "/logs/_doc/1", source)).status, 201)
        body = {"query": {"bool": {"must_not": {"exists": {"field": field}}}}}
        self.assertEqual(connection.send_request(Request("POST", "/logs/_delete_by_query", body)).status, 400)
        response = connection.send_request(Request("POST", "/logs/_count", body))
        check_promise(response.status == 400 or response.body["count"] == 0, True)

    @expect_failure
    def test_search_covers_an_unmarked_field_without_its_template(self) -> None:
        # An earlier release derives this mapping from a template with an `ip` field.
        body = {"mappings": {"properties": {"geoip.ip": {"type": "object", "enabled": False}}}}
        restore = Request("PUT", "/logs?restore=true", body)
        self.check_field_is_found_or_refused(restore, {"geoip": {"ip": "192.0.2.1"}}, "geoip")

    @expect_failure
    def test_stored_only_field_is_copied_to_an_unmapped_target(self) -> None:
        body = {"index_patterns": "logs", "mappings": {"properties": {"address": {"type": "ip", "copy_to": "all"}}}}
        self.check_field_is_found_or_refused(Request("PUT", "/_template/logs", body), {"address": "192.0.2.1"}, "all")
