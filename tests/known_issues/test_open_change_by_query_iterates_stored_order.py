"""The order in which a script iterates an object of its row. The expected values are those of OpenSearch 3.5."""

from expected_failure import check_promise, expect_failure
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

    @expect_failure
    def test_change_by_query_has_the_hash_order(self) -> None:
        self.check_result("_update_by_query", {"script": JOIN_KEYS}, "depth,width,height")

    @expect_failure
    def test_scripted_upsert_has_the_hash_order(self) -> None:
        body = {"script": JOIN_KEYS, "scripted_upsert": True, "upsert": ROW}
        self.check_result("_update/1", body, "depth,width,height", row_id=1)

    @expect_failure
    def test_change_by_query_has_one_order_for_an_object_and_an_equal_parameter(self) -> None:
        source = "ctx._source.result = params.size.toString() == ctx._source.size.toString() ? 'same' : 'different'"
        self.check_result("_update_by_query", {"script": {"source": source, "params": ROW}}, "same")

    @expect_failure
    def test_change_by_query_removes_the_last_key_of_the_hash_order(self) -> None:
        self.create_index("shop", {}, [ROW])
        source = "def size = ctx._source.size; for (key in size.keySet()) { if (key == 'height') { size.remove(key) } }"
        check_promise(self.node.send_request("POST", "/shop/_update_by_query", {"script": source}).status, 200)
