"""Open bugs of the `copy_to` of dynamic templates."""

import os
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, run_freshdex


class CopyTargetTest(unittest.TestCase):
    def index_document(self, dynamic: str, copy_to: str, source: Json) -> int:
        """Returns the status of writing `source` to an index whose template for `color` has `copy_to`."""
        [node] = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), ["--nodes", "1"]))
        connection = self.enterContext(closing(Connection(node.url)))
        templates = [{"colors": {"match": "color", "mapping": {"type": "keyword", "copy_to": copy_to}}}]
        mappings = {
            "dynamic": dynamic,
            "dynamic_templates": templates,
            "properties": {"color_all": {"type": "keyword"}},
        }
        self.assertEqual(connection.send_request(Request("PUT", "/shop", {"mappings": mappings})).status, 200)
        return connection.send_request(Request("PUT", "/shop/_doc/1", source)).status

    @expect_failure
    def test_strict_mapping_refuses_the_reserved_member(self) -> None:
        check_promise(self.index_document("strict", "color_all", {"\ufdd1copy_to": "red"}), 400)
