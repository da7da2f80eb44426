"""Rows that precede a field of their mapping."""

import os
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Request, run_freshdex


class AddedFieldTest(unittest.TestCase):
    @expect_failure
    def test_older_row_has_no_doc_value_of_an_added_field(self) -> None:
        [node] = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), ["--nodes", "1"]))
        connection = self.enterContext(closing(Connection(node.url)))
        for request in (
            Request("PUT", "/shop", {"mappings": {"dynamic": False}}),
            Request("PUT", "/shop/_doc/1", {"color": "red"}),
            Request("PUT", "/shop/_mapping", {"properties": {"color": {"type": "keyword"}}}),
        ):
            self.assertIn(connection.send_request(request).status, (200, 201))
        response = connection.send_request(Request("POST", "/shop/_search", {"docvalue_fields": ["color"]}))
        [hit] = response.body["hits"]["hits"]
        check_promise(hit.get("fields"), None)
