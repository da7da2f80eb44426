"""Open bugs of scripted upserts whose result depends on the fields that they add."""

import os
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Request, run_freshdex


class DottedUpsertTest(unittest.TestCase):
    @expect_failure
    def test_removed_dotted_key_maps_no_field(self) -> None:
        body = {"script": "ctx._source.remove('offer')", "scripted_upsert": True, "upsert": {"offer.price": 0}}
        binary = Path(os.environ["FRESHDEX_BINARY"])
        with run_freshdex(binary, ["--nodes", "1"]) as nodes, closing(Connection(nodes[0].url)) as connection:
            self.assertEqual(connection.send_request(Request("PUT", "/shop", {})).status, 200)
            self.assertEqual(connection.send_request(Request("POST", "/shop/_update/1", body)).status, 201)
            source = connection.send_request(Request("GET", "/shop/_doc/1")).body["_source"]
            mappings = connection.send_request(Request("GET", "/shop/_mapping")).body["shop"]["mappings"]
        check_promise(bool(mappings.get("properties")), bool(source))
