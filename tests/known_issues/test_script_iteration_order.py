"""The order in which a script iterates its row and its objects. The expected values are those of OpenSearch 3.5."""

from expected_failure import check_promise
from node_test_case import SharedNodeTestCase
from servers import Json

ROW = {"size": {"width": 1, "height": 2, "depth": 3}}
JOIN_KEYS = "ctx._source.result = String.join(',', ctx._source.size.keySet())"


class ObjectOrderTest(SharedNodeTestCase):
    def check_result(self, endpoint: str, body: Json, expected: str, row_id: int = 0) -> None:
        self.create_index("shop", {"result": "keyword"}, [ROW])
        self.require_success("POST", f"/shop/{endpoint}", body)
        check_promise(self.require_success("GET", f"/shop/_source/{row_id}")["result"], expected)

    def test_update_has_the_stored_order(self) -> None:
        self.check_result("_update/0", {"script": JOIN_KEYS}, "width,height,depth")

    def test_change_by_query_has_the_hash_order(self) -> None:
        self.check_result("_update_by_query", {"script": JOIN_KEYS}, "depth,width,height")

    def test_scripted_upsert_has_the_hash_order(self) -> None:
        body = {"script": JOIN_KEYS, "scripted_upsert": True, "upsert": ROW}
        self.check_result("_update/1", body, "depth,width,height", row_id=1)

    def test_change_by_query_has_one_order_for_an_object_and_an_equal_parameter(self) -> None:
        source = "ctx._source.result = params.size.toString() == ctx._source.size.toString() ? 'same' : 'different'"
        self.check_result("_update_by_query", {"script": {"source": source, "params": ROW}}, "same")

    def test_change_by_query_removes_the_last_key_of_the_hash_order(self) -> None:
        self.create_index("shop", {}, [ROW])
        source = "def size = ctx._source.size; for (key in size.keySet()) { if (key == 'height') { size.remove(key) } }"
        check_promise(self.node.send_request("POST", "/shop/_update_by_query", {"script": source}).status, 200)

    def test_search_has_the_hash_order(self) -> None:
        self.create_index("shop", {}, [ROW])
        body = {"script_fields": {"keys": {"script": "String.join(',', params._source.size.keySet())"}}}
        [hit] = self.require_success("POST", "/shop/_search", body)["hits"]["hits"]
        self.assertEqual(hit["fields"]["keys"], ["depth,width,height"])


class SourceOrderTest(SharedNodeTestCase):
    def run_script(self, endpoint: str, script: str, row: Json) -> Json:
        """Returns the new row, or `None` after a 400 that has changed nothing. `$` stands for `ctx._source`."""
        self.write_rows("shop", [row])
        response = self.node.send_request("POST", f"/shop/{endpoint}", {"script": script.replace("$", "ctx._source")})
        source = self.require_success("GET", "/shop/_source/0")
        if response.status == 200:
            return source
        self.assertEqual((response.status, source), (400, row))
        self.assertIn("depends on the order", str(response.body))
        return None

    def setUp(self) -> None:
        self.require_success("PUT", "/shop", {"mappings": {"dynamic": False}})

    def test_update_that_depends_on_the_order_of_its_document_is_refused(self) -> None:
        for script in [
            "$.r = new ArrayList($.keySet())",
            "if (new ArrayList($.keySet())[0] == 'a') { ctx.op = 'delete' }",
        ]:
            self.assertIsNone(self.run_script("_update/0", script, {"b": 1, "a": 2}))

    def test_change_by_query_is_refused_only_for_keys_of_one_bucket(self) -> None:
        script = "$.r = String.join('', $.keySet())"
        self.assertEqual(self.run_script("_update_by_query", script, {"b": 1, "q": 2})["r"], "qb")
        self.assertIsNone(self.run_script("_update_by_query", script, {"q": 1, "a": 2}))

    def test_script_that_does_not_depend_on_the_order_is_applied(self) -> None:
        row = {"q": 1, "a": None}
        for endpoint in ["_update/0", "_update_by_query"]:
            for script, expected in [
                ("$.values().removeIf(value -> value == null)", {"q": 1}),
                ("def keys = new ArrayList($.keySet()); Collections.sort(keys); $.r = keys", row | {"r": ["a", "q"]}),
                ("def copy = [:]; for (e in $.entrySet()) { copy[e.key] = e.value } $.r = [copy]", row | {"r": [row]}),
            ]:
                self.assertEqual(self.run_script(endpoint, script, row), expected, script)
