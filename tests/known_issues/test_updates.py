"""Open bugs of scripts, dotted keys and the mapping of new fields."""

import json
import os
import unittest
from contextlib import closing
from pathlib import Path

from expected_failure import check_promise, expect_failure
from servers import Connection, Json, Request, Response, run_freshdex


class UpdatesTest(unittest.TestCase):
    def setUp(self) -> None:
        nodes = self.enterContext(run_freshdex(Path(os.environ["FRESHDEX_BINARY"]), ["--nodes", "1"]))
        self.connection = self.enterContext(closing(Connection(nodes[0].url)))

    def send_request(self, method: str, path: str, body: Json = None) -> Response:
        return self.connection.send_request(Request(method, f"/shop{path}", body))

    def require_success(self, method: str, path: str, body: Json = None) -> Json:
        response = self.send_request(method, path, body)
        self.assertIn(response.status, (200, 201), response.body)
        return response.body

    def store_unmapped_row(self, source: Json) -> None:
        self.require_success("PUT", "", {"mappings": {"dynamic": False}})
        self.require_success("PUT", "/_doc/1", source)

    def map_long_fields(self, *paths: str) -> None:
        self.require_success("PUT", "/_mapping", {"properties": {path: {"type": "long"} for path in paths}})

    def update_row(self, body: Json) -> bool:
        """Returns whether the update of row 1 was acknowledged. A refusal with 400 breaks no promise here."""
        response = self.send_request("POST", "/_update/1", body)
        self.assertIn(response.status, (200, 400), response.body)
        return response.status == 200

    def get_source_json(self) -> str:
        return json.dumps(self.require_success("GET", "/_doc/1")["_source"])

    @expect_failure
    def test_script_keeps_an_old_dotted_key_of_another_field(self) -> None:
        self.store_unmapped_row({"size": [{"height": 1}], "size.width": 77})
        self.map_long_fields("size.height", "size.width")
        self.update_row({"script": "ctx._source.size[0].height = 5"})
        check_promise("77" in self.get_source_json(), True)

    @expect_failure
    def test_script_keeps_an_array_under_an_old_dotted_key(self) -> None:
        self.store_unmapped_row({"size.parts": [{"width": 77, "height": 1}]})
        self.map_long_fields("size.parts.height", "size.parts.width")
        self.update_row({"script": "ctx._source['size.parts.height'] = 5"})
        check_promise("77" in self.get_source_json(), True)

    @expect_failure
    def test_patch_keeps_an_array_under_an_old_dotted_key_of_an_array(self) -> None:
        self.store_unmapped_row({"offers": [{"seller": "bob"}], "offers.tiers": [{"price": 1, "quantity": 77}]})
        self.map_long_fields("offers.tiers.price")
        self.update_row({"doc": {"offers.tiers.price": 5}})
        check_promise("77" in self.get_source_json(), True)

    @expect_failure
    def test_script_removes_an_old_dotted_key_by_its_full_path(self) -> None:
        self.store_unmapped_row({"offer": {"price.amount": 77}})
        self.map_long_fields("offer.price.amount")
        is_acknowledged = self.update_row({"script": "ctx._source.remove('offer.price.amount')"})
        check_promise("77" not in self.get_source_json(), is_acknowledged)

    @expect_failure
    def test_array_with_an_old_dotted_key_has_doc_values(self) -> None:
        self.store_unmapped_row({"offers": [{"price.amount": 3, "stock": 7}]})
        self.map_long_fields("offers.price.amount", "offers.stock")
        self.require_success("POST", "/_update_by_query")
        search = {"query": {"term": {"offers.stock": 7}}, "docvalue_fields": ["offers.stock"]}
        [hit] = self.require_success("POST", "/_search", search)["hits"]["hits"]
        check_promise(hit.get("fields"), {"offers.stock": [7]})

    @expect_failure
    def test_unused_upsert_of_large_rows_maps_no_field(self) -> None:
        keys = [str(number) for number in range(20)]
        properties = {"blob": {"type": "object", "enabled": False}, "kind": {"type": "keyword"}}
        self.require_success("PUT", "", {"mappings": {"properties": properties}})
        for key in keys:
            self.require_success("PUT", f"/_doc/{key}", {"blob": {"text": "x" * (6 << 20)}})
        update = {"doc": {"kind": "script"}, "upsert": {"price": 0}}
        lines = [line for key in keys for line in ({"update": {"_id": key}}, update)]
        self.assertFalse(self.require_success("POST", "/_bulk", lines)["errors"])
        mappings = self.require_success("GET", "/_mapping")["shop"]["mappings"]
        check_promise(mappings["properties"].get("price"), None)

    @expect_failure
    def test_script_removes_a_dotted_key_below_an_array_that_it_assigned(self) -> None:
        self.require_success("PUT", "")
        self.require_success("PUT", "/_doc/1", {"offers": [{"price": 77}]})
        script = "def o = ctx._source.offers; o.add([:]); ctx._source.offers = o; ctx._source.remove('offers.price')"
        is_acknowledged = self.update_row({"script": script})
        check_promise("77" in self.get_source_json(), not is_acknowledged)
