"""Scripts whose `putAll` copies the nested form of a dotted key that its destination has."""

import os
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, run_freshdex


class PutAllTest(unittest.TestCase):
    def setUp(self) -> None:
        [node] = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), ["--nodes", "1"]))
        self.connection = self.enterContext(closing(Connection(node.url)))

    @expect_failure
    def test_stored_value_overrides_the_default(self) -> None:
        self.create_index({"raw": {"type": "object", "enabled": False}})
        self.require_success("PUT", "/_doc/1", {"box": {"size.width": 7}})
        status = self.run_script(
            "merged.putAll(params.defaults); merged.putAll(ctx._source.box);"
            "ctx._source.box['size.width'] = merged['size.width'] + 1; ctx._source.raw = merged"
        )
        # The result depends on the row's original spelling, so status 400 with an unchanged row is also valid.
        expected_width = 7 if status == 400 else 8
        check_promise(self.count_rows("box.size.width", expected_width), 1)

    @expect_failure
    def test_row_with_a_stored_value_is_not_deleted(self) -> None:
        self.create_index({})
        self.require_success("PUT", "/_doc/1", {"box": {"size.width": 7}})
        status = self.run_script(
            "merged.putAll(params.defaults); merged.putAll(ctx._source.box);"
            "ctx._source.latest = merged; if (merged['size.width'] == 0) { ctx.op = 'delete' }"
        )
        check_promise((status, self.count_rows("box.size.width", 7)), (200, 1))

    @expect_failure
    def test_assigned_key_is_stored_in_an_object_without_dynamic_mapping(self) -> None:
        self.create_index({"raw": {"type": "object", "dynamic": False}})
        self.require_success("PUT", "/_doc/1", {"box": {"size": {"width": 7}}, "raw": {"size.width": 3}})
        status = self.run_script(
            "merged.putAll(ctx._source.raw); merged['size.width'] = ctx._source.box.size.width + 1;"
            "merged.putAll(ctx._source.box); ctx._source.raw = merged"
        )
        actual = (status, self.require_success("GET", "/_source/1")["raw"])
        check_promise(actual, (200, {"size.width": 8, "size": {"width": 7}}))

    @expect_failure
    def test_merged_map_is_stored_in_a_mapped_object_and_a_new_object(self) -> None:
        self.create_index({})
        self.require_success("PUT", "/_doc/1", {"box": {"size.width": 7}})
        status = self.run_script(
            "merged.putAll(params.defaults); merged.putAll(ctx._source.box);"
            "ctx._source.box = merged; ctx._source.latest = merged"
        )
        check_promise((status, self.count_rows("latest.size.width", 7)), (200, 1))

    @expect_failure
    def test_large_array_counts_once_toward_the_work_limit(self) -> None:
        self.create_index({"width": {"type": "long"}}, dynamic=False)
        raw = {"size.width": 3, "values": [1] * 1_200_000}
        self.require_success("PUT", "/_doc/1", {"box": {"size": {"width": 7}}, "raw": raw})
        status = self.run_script(
            "merged.putAll(ctx._source.raw); merged.putAll(ctx._source.box); ctx._source.width = merged.size.width"
        )
        check_promise((status, self.count_rows("width", 7)), (200, 1))

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        response = self.connection.send_request(Request(method, f"/shop{path}", body))
        self.assertLess(response.status, 300, response.body)
        return response.body

    def create_index(self, properties: dict[str, Json], *, dynamic: bool = True) -> None:
        """Creates an index that maps `box.size.width` and `properties`."""
        mappings = {"dynamic": dynamic, "properties": {"box.size.width": {"type": "long"}, **properties}}
        self.require_success("PUT", "", {"mappings": mappings})

    def run_script(self, statements: str) -> int:
        """Runs `statements` on row 1 with an empty map `merged` and `params.defaults`, and returns the HTTP status."""
        script = {"source": f"def merged = [:]; {statements}", "params": {"defaults": {"size.width": 0}}}
        response = self.connection.send_request(Request("POST", "/shop/_update/1", {"script": script}))
        self.assertIn(response.status, (200, 400), response.body)
        return response.status

    def count_rows(self, field: str, value: int) -> int:
        return int(self.require_success("POST", "/_count", {"query": {"term": {field: value}}})["count"])
